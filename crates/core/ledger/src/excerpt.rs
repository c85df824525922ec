//! Excerpts: what a [`Tenant`] is shown of a write that debits its accounts, and has a leg outside its span.
//!
//! A gateway gives out a memo of the same kind that has only the tenant's own legs. So an excerpt reads as any other
//! transfer or hold does, but its legs need not sum to zero, and its payer may be in none of them. It is never stored,
//! and no write may have one.
//!
//! If the payer is an outsider, the record lies under that account, and the gateway reads it for the tenant. Otherwise the
//! tenant asks for it, and the answer is [redacted](Tenant::redact_records) on its way.

mod redaction;

use tally_types::{Key, Value, Version, wire};

use crate::{
    AccountId, Leg, Tenant, Transfer, TransferId,
    feed::Kind,
    hold::NewTerms,
    keys,
    memo::{self, Adjusted, EndingMemo, Extras, Mark, Membership, Memo, Options, Reversal},
    pointer,
};

/// The excerpt of one transfer, and which of the transfer's legs it has.
struct Cut {
    payer: AccountId,
    legs: Vec<Leg>,
    metadata: String,
    extras: Extras,
    is_kept: Vec<bool>,
}

impl Cut {
    /// `None` unless the transfer with this memo debits one of the tenant's accounts.
    fn of_memo(tenant: Tenant, id: &TransferId, memo: &[u8]) -> Option<Self> {
        Self::of(tenant, &Transfer::from_memo(id.clone(), memo).ok()?)
    }

    fn of(tenant: Tenant, whole: &Transfer) -> Option<Self> {
        whole.debits().iter().find(|leg| tenant.has(leg.account))?;
        let Extras {
            reference,
            reversal,
            effective_at,
            batch,
            hold: _,
            excerpt_payer: _,
            excerpt_mark: _,
            is_plain_day: _,
            options,
        } = whole.extras.as_deref().cloned().unwrap_or_default();
        let mut cut = Self {
            payer: whole.payer(),
            legs: whole.legs().iter().filter(|leg| tenant.has(leg.account)).copied().collect(),
            metadata: whole.metadata().into(),
            extras: Extras::default(),
            is_kept: whole.legs().iter().map(|leg| tenant.has(leg.account)).collect(),
        };
        let reversal = reversal.map(|Reversal { original, mut allowances }| {
            cut.apply(&mut allowances);
            Reversal { original, allowances }
        });
        let batch =
            batch.map(|it| Membership { digest: [0; 16], place: it.place, steps: Vec::new() });
        let excerpt_mark = options.sweep.map(|_| Mark::Sweep);
        let options = Options { two_sided: Vec::new(), sweep: None, ..options };
        cut.extras = Extras {
            reference,
            reversal,
            effective_at,
            batch,
            excerpt_mark,
            options,
            ..Extras::default()
        };
        Some(cut)
    }

    fn memo(&self) -> Value {
        memo::encode_excerpt(self.payer, self.legs.iter(), &self.metadata, self.extras.clone())
    }

    /// Cuts a list that has an item for each leg.
    fn apply<T>(&self, items: &mut Vec<T>) {
        let mut is_kept = self.is_kept.iter();
        items.retain(|_| is_kept.next() == Some(&true));
    }

    fn apply_to_terms(&self, adjusted: &mut Option<Adjusted>) {
        adjusted.iter_mut().for_each(|it| self.apply(&mut it.amounts));
    }

    fn apply_to_ending(&mut self, ending: &mut EndingMemo) {
        let shows_all = ending.amounts.iter().zip(&self.is_kept).all(|it| *it.0 == 0 || *it.1);
        // A hold's first leg is its payer's.
        self.extras.excerpt_mark = (shows_all && self.is_kept[0]).then_some(Mark::WholeCapture);
        ending.transfer = self.memo();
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
        self.excerpt_under(&keys::parse_record(key)?.1, memo)
    }

    fn excerpt_under(self, id: &TransferId, memo: &[u8]) -> Option<Value> {
        let replace =
            |held: &mut Value| Cut::of_memo(self, id, held).inspect(|it| *held = it.memo());
        let mut parsed = Memo::parse(memo).ok()?;
        match &mut parsed {
            Memo::Transfer(_) => return Some(Cut::of_memo(self, id, memo)?.memo()),
            Memo::Hold(hold) => drop(replace(&mut hold.transfer)?),
            Memo::Ending(ending, adjusted, options) => {
                let mut cut = Cut::of_memo(self, id, &ending.transfer)?;
                cut.apply_to_ending(ending);
                cut.apply_to_terms(adjusted);
                options.over &= !ending.is_rest;
            }
            Memo::Adjustment(adjustment, _) => {
                let cut = replace(&mut adjustment.transfer)?;
                cut.apply_to_terms(&mut adjustment.adjusted);
                cut.apply(&mut adjustment.captured);
                adjustment.amounts.iter_mut().for_each(|amounts| cut.apply(amounts));
            }
            Memo::Change { .. } | Memo::Opening(_) | Memo::Period(_) | Memo::Pointer { .. } => {
                return None;
            }
        }
        Some(parsed.encode())
    }

    /// The excerpt of the row with the `terms` of the hold whose record has this key and memo.
    pub fn excerpt_of_terms(self, key: &[u8], memo: &[u8], terms: &[u8]) -> Option<Value> {
        let Memo::Hold(hold) = Memo::parse(memo).ok()? else { return None };
        let mut terms: NewTerms = wire::decode(terms).ok()?;
        Cut::of_memo(self, &keys::parse_transfer(key)?.1, &hold.transfer)?
            .apply(&mut terms.amounts);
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
        let payer = pointer::target(memo).filter(|_| !pointer::is_backfilled(memo))?;
        Some(keys::transfer(payer, &keys::parse_transfer(key)?.1)).filter(|it| self.may_share(it))
    }
}

/// The one key at which scans list the excerpt of an outsider's record. Every such excerpt has one: the first row that it writes, of the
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
        Kind::Opening(_) | Kind::Amendment(_) | Kind::Period(_) => None,
    }
}
