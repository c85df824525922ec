//! Excerpts: what a [`Tenant`] is shown of a commit that debits its accounts, and whose payer is an outsider.
//!
//! The record of such a commit lies under the outsider. A gateway reads it for the tenant, and gives out a memo of
//! the same kind that has only the tenant's own legs. So an excerpt reads as any other transfer or hold does,
//! but its legs need not sum to zero, and its payer is in none of them. It is never stored, and no write may have one.

use serde::{Deserialize, Serialize};
use tally_types::{Key, Value, Version, wire};

use crate::{
    AccountId, Currency, Invalid, Leg, Legs, Tenant, Transfer, TransferId,
    extras::{Extras, Options},
    feed::Kind,
    hold::{Adjusted, NewTerms},
    keys,
    memo::{self, EndingMemo, IS_EXCERPT, Special},
    pointer,
};

/// The memo of a transfer's excerpt, after its first byte.
#[derive(Debug, Serialize, Deserialize)]
struct ExcerptMemo {
    payer: AccountId,
    legs: Vec<(AccountId, i64, String)>,
    metadata: String,
    extras: Extras,
    options: Options,
}

/// The excerpt of one transfer, and which of the transfer's legs it has.
struct Cut {
    memo: Value,
    is_kept: Vec<bool>,
}

impl Cut {
    /// `None` unless the transfer with this memo debits one of the tenant's accounts.
    fn of(tenant: Tenant, id: TransferId, memo: &[u8]) -> Option<Self> {
        let whole = Transfer::from_memo(id, memo).ok()?;
        whole.debits().iter().find(|leg| tenant.has(leg.account))?;
        let Extras { reference, reversal, effective_at, batch, options, .. } =
            whole.extras.as_deref().cloned().unwrap_or_default();
        let own = whole.legs().iter().filter(|leg| tenant.has(leg.account));
        let excerpt = ExcerptMemo {
            payer: whole.payer(),
            legs: own.map(|leg| (leg.account, leg.amount, leg.currency.to_string())).collect(),
            metadata: whole.metadata().into(),
            extras: Extras {
                reference,
                reversal: reversal.map(|it| it.without_amounts()),
                effective_at,
                batch: batch.map(|it| it.without_others()),
                ..Extras::default()
            },
            options: Options { two_sided: Vec::new(), ..options },
        };
        let is_kept = whole.legs().iter().map(|leg| tenant.has(leg.account)).collect();
        Some(Self { memo: Value::concat(&[&[IS_EXCERPT], &wire::encode(&excerpt)]), is_kept })
    }

    /// Cuts a list that has an item for each leg.
    fn apply<T>(&self, items: &mut Vec<T>) {
        let mut is_kept = self.is_kept.iter();
        items.retain(|_| is_kept.next() == Some(&true));
    }

    fn apply_to_terms(&self, adjusted: &mut Option<Adjusted>) {
        adjusted.iter_mut().for_each(|it| self.apply(&mut it.amounts));
    }

    fn apply_to_ending(&self, ending: &mut EndingMemo) {
        let moves = |amounts: &[i64]| amounts.iter().any(|amount| *amount != 0);
        let is_capture = moves(&ending.amounts);
        self.apply(&mut ending.amounts);
        // Only a capture of the rest can move nothing, and not be a void.
        ending.is_rest |= is_capture && !moves(&ending.amounts);
    }
}

impl Tenant {
    /// The excerpt of the commit whose record has this key and memo. `None` unless it is a transfer, a hold or a
    /// step of a hold that debits one of the tenant's accounts.
    pub fn excerpt(self, key: &[u8], memo: &[u8]) -> Option<Value> {
        let (_, id, _) = keys::parse_record(key)?;
        if !memo::is_special(memo) {
            return Some(Cut::of(self, id, memo)?.memo);
        }
        let replace =
            |held: &mut Value| Cut::of(self, id, held).inspect(|it| *held = it.memo.clone());
        let mut special = Special::decode(memo)?;
        match &mut special {
            Special::Hold { transfer, .. } | Special::ImportedHold { transfer, .. } => {
                drop(replace(transfer)?)
            }
            Special::Ending(ending) => replace(&mut ending.transfer)?.apply_to_ending(ending),
            Special::EndingWith(ending, adjusted, options) => {
                let cut = replace(&mut ending.transfer)?;
                cut.apply_to_ending(ending);
                cut.apply_to_terms(adjusted);
                options.over &= !ending.is_rest;
            }
            Special::Adjustment(adjustment)
            | Special::ImportedAdjustment { memo: adjustment, .. } => {
                let cut = replace(&mut adjustment.transfer)?;
                cut.apply_to_terms(&mut adjustment.adjusted);
                cut.apply(&mut adjustment.captured);
                adjustment.amounts.iter_mut().for_each(|amounts| cut.apply(amounts));
            }
            _ => return None,
        }
        Some(special.encode())
    }

    /// The excerpt of the row with the `terms` of the hold whose record has this key and memo.
    pub fn excerpt_of_terms(self, key: &[u8], memo: &[u8], terms: &[u8]) -> Option<Value> {
        let (Special::Hold { transfer, .. } | Special::ImportedHold { transfer, .. }) =
            Special::decode(memo)?
        else {
            return None;
        };
        let mut terms: NewTerms = wire::decode(terms).ok()?;
        Cut::of(self, keys::parse_transfer(key)?.1, &transfer)?.apply(&mut terms.amounts);
        Some(Value::new(&wire::encode(&terms)))
    }

    /// The outsiders' records that may have debited one of the tenant's accounts in this version of its row, or have
    /// changed what is held against it.
    pub fn outside_causes(self, version: &Version) -> Vec<Key> {
        let causes = version.writes().filter(|(delta, _)| *delta <= 0).filter_map(|it| it.1);
        let mut causes = Vec::from_iter(causes.filter(|it| self.may_share(it)).cloned());
        causes.sort_unstable();
        causes.dedup();
        causes
    }

    /// The outsider's record that the record with this key and memo points to, if it was made with that.
    pub fn outside_target(self, key: &[u8], memo: &[u8]) -> Option<Key> {
        let payer = pointer::target(memo).filter(|_| !pointer::backfill::is_backfilled(memo))?;
        Some(keys::transfer(payer, &keys::parse_transfer(key)?.1)).filter(|it| self.may_share(it))
    }
}

/// The one key at which scans list the excerpt of this record. Every excerpt has one: the first row that it writes, of the
/// accounts that it debits. A capture that is not final may write none of those, and is then listed at its first pointer.
pub fn listed_at(key: &[u8], excerpt: &[u8]) -> Option<Key> {
    let first = |transfer: &Transfer| Some(keys::account(transfer.payers_leg().account));
    match Kind::of_record(key, excerpt).ok()? {
        Kind::Capture { transfer, is_final: false } => Some(match transfer.legs().first() {
            Some(leg) if leg.amount < 0 => keys::account(leg.account),
            _ => keys::transfer(transfer.payers_leg().account, transfer.id()),
        }),
        Kind::Transfer(transfer) | Kind::Capture { transfer, .. } => first(&transfer),
        Kind::Hold(hold) | Kind::Void(hold) => first(hold.transfer()),
        Kind::Adjustment(adjustment) => first(adjustment.before().hold().transfer()),
        _ => None,
    }
}

/// Reads the legs, the metadata and the extras of a transfer's excerpt.
pub(crate) fn decode(memo: &[u8]) -> Result<(Legs, String, Extras), Invalid> {
    let ExcerptMemo { payer, legs, metadata, extras, options } =
        wire::decode(memo).map_err(|_| memo::malformed())?;
    let legs = legs.into_iter().map(|(account, amount, code)| {
        Ok(Leg { account, amount, currency: code.parse::<Currency>()? })
    });
    let legs = legs.collect::<Result<Legs, Invalid>>()?;
    if legs.is_empty() || options.sweep.is_some() {
        return Err(memo::malformed());
    }
    Ok((legs, metadata, Extras { outside_payer: Some(payer), options, ..extras }))
}

impl Transfer {
    /// Whether it has only a tenant's own legs, because its payer is an outsider.
    pub fn is_excerpt(&self) -> bool {
        self.extras.as_ref().is_some_and(|extras| extras.outside_payer.is_some())
    }

    /// Checks that it is no excerpt, whose legs nothing has checked.
    pub(crate) fn check_whole(&self) -> Result<(), Invalid> {
        if self.is_excerpt() {
            return Err(Invalid::new("legs", "are only a part of the transfer's"));
        }
        Ok(())
    }
}
