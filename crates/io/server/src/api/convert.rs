//! Between the messages and the client's types. The command line prints these messages too.

use std::time::Duration;

use tally_client::{
    self as client, AccountId, Currency, FoundHold, HoldState, Invalid, Placed, Reference, Status,
    Tag, Timestamp, TransferId, When,
};
use tally_types::limits::transaction_weight;

use crate::proto::*;

impl TryFrom<Transfer> for client::Transfer {
    type Error = Invalid;

    /// A reversal or a name needs a look-up, and so `Transfer::resolve`.
    fn try_from(transfer: Transfer) -> Result<Self, Invalid> {
        let Transfer {
            id,
            legs,
            metadata,
            reference,
            reverses,
            effective_at,
            effective_day,
            force,
            up_to,
            tags,
        } = transfer;
        assert!(reverses.is_none(), "a reversal would be sent as a plain transfer");
        let mut made = Self::new(TransferId::new(&id)?, parse_legs(legs)?)?
            .with_unchecked_metadata(metadata.unwrap_or_default())
            .with_tags(parse_tags(tags)?)?;
        if let Some(reference) = reference {
            made = made.with_reference(Reference::try_from(reference)?);
        }
        if force == Some(true) {
            made = made.forced()?;
        }
        if up_to == Some(true) {
            made = made.up_to()?;
        }
        match business_date(effective_at, effective_day.as_deref())? {
            Some(date) => made.with_date(date),
            None => Ok(made),
        }
    }
}

impl Transfer {
    /// The client's transfer. Its names are looked up, and its original if it is a reversal.
    pub(crate) async fn resolve(
        mut self,
        client: &client::Client,
    ) -> Result<client::Transfer, client::Error> {
        super::accounts::resolve(client, &mut self.legs).await?;
        let Some(TransferKey { payer, id }) = self.reverses.take() else {
            return Ok(self.try_into()?);
        };
        let id = TransferId::new(&id).map_err(|it| Invalid::new("reverses.id", it.problem))?;
        let original = client::TransferKey { payer: AccountId(payer), id };
        // Boxed, so that the future of a plain transfer stays small.
        Box::pin(client.reversal(self.try_into()?, &original)).await
    }

    pub(crate) fn weight(&self) -> usize {
        transaction_weight(
            self.legs.len() + self.tags.len(),
            self.metadata.as_ref().map_or(0, String::len),
        )
    }
}

impl From<&client::TransferKey> for TransferKey {
    fn from(key: &client::TransferKey) -> Self {
        Self { payer: key.payer.0, id: key.id.to_string() }
    }
}

pub fn parse_legs(legs: Vec<Leg>) -> Result<Vec<client::Leg>, Invalid> {
    let legs = legs.into_iter().enumerate().map(|(index, leg)| {
        if leg.name.is_some() {
            return Err(Invalid::new(
                format!("legs[{index}].name"),
                "cannot stand for an account here; give its number",
            ));
        }
        let currency = currency(leg.currency)
            .map_err(|wrong| Invalid::new(format!("legs[{index}].currency"), wrong.problem))?;
        Ok(client::Leg { account: AccountId(leg.account), amount: leg.amount, currency })
    });
    legs.collect()
}

fn parse_tags(tags: Vec<String>) -> Result<Vec<Tag>, Invalid> {
    let tags = tags.into_iter().enumerate().map(|(index, tag)| {
        Tag::try_from(tag).map_err(|wrong| Invalid::new(format!("tags[{index}]"), wrong.problem))
    });
    tags.collect()
}

pub fn tags(transfer: &client::Transfer) -> Vec<String> {
    transfer.tags().iter().map(Tag::to_string).collect()
}

pub fn currency(code: Option<String>) -> Result<Currency, Invalid> {
    code.map_or(Ok(Currency::USD), |code| code.parse())
}

pub fn when(at: Option<u64>, max_staleness_ms: Option<u64>) -> Result<When, Invalid> {
    match (at, max_staleness_ms) {
        (None, None | Some(0)) => Ok(When::Now),
        (None, Some(ms)) => Ok(When::Within(Duration::from_millis(ms))),
        (Some(at), None) => Ok(When::At(Timestamp(at))),
        (Some(_), Some(_)) => Err(Invalid::new("max_staleness_ms", "cannot go with `at`")),
    }
}

pub fn effective_through(day: Option<&str>) -> Result<Option<client::Day>, Invalid> {
    parse_day("effective_through", day)
}

pub fn parse_day(field: &str, day: Option<&str>) -> Result<Option<client::Day>, Invalid> {
    day.map(str::parse).transpose().map_err(|problem| Invalid::new(field, problem))
}

/// Reads a request's `effective_at` and `effective_day`.
pub fn business_date(
    at: Option<u64>,
    day: Option<&str>,
) -> Result<Option<client::BusinessDate>, Invalid> {
    let Some(text) = day else { return Ok(at.map(|at| client::BusinessDate::At(Timestamp(at)))) };
    match client::parse_date(text) {
        Ok(date @ client::BusinessDate::Day(day)) if at.is_none_or(|at| at == day.start().0) => {
            Ok(Some(date))
        }
        Ok(client::BusinessDate::Day(_)) => {
            Err(Invalid::new("effective_day", "cannot go with another `effective_at`"))
        }
        _ => Err(Invalid::new(
            "effective_day",
            "must be a day such as 2027-01-04, from 1971 to 2262-04-11",
        )),
    }
}

pub fn legs(legs: &[client::Leg]) -> Vec<Leg> {
    let legs = legs.iter().map(|leg| Leg {
        account: leg.account.0,
        amount: leg.amount,
        currency: Some(leg.currency.to_string()),
        name: None,
    });
    legs.collect()
}

pub fn metadata(text: &str) -> Option<String> {
    (!text.is_empty()).then(|| text.to_owned())
}

/// A flag that is present only if it is true.
pub fn flag(is_set: bool) -> Option<bool> {
    is_set.then_some(true)
}

impl Receipt {
    /// `done` is the status, unless it was declined.
    pub fn new(done: &str, receipt: client::Receipt) -> Self {
        let (status, reason, account) = match receipt.status {
            Status::Committed => (done, None, None),
            Status::Declined { account, reason } => {
                ("declined", Some(reason.to_string()), Some(account.0))
            }
        };
        let (timestamp, payer) = (receipt.timestamp.0, Some(receipt.payer.0));
        Self { status: status.into(), timestamp, reason, payer, account, amount: receipt.swept }
    }

    /// That of a change to an account, which nobody pays.
    pub fn of_change(receipt: client::Receipt) -> Self {
        Self { payer: None, ..Self::new("committed", receipt) }
    }
}

impl RecordedTransfer {
    /// A transfer that was looked up.
    pub fn new(transfer: &client::Transfer, receipt: client::Receipt) -> Self {
        let Receipt { status, timestamp, reason, account, .. } = Receipt::new("committed", receipt);
        Self {
            status,
            timestamp,
            reason,
            legs: legs(transfer.legs()),
            metadata: metadata(transfer.metadata()),
            payer: receipt.payer.0,
            account,
            id: transfer.id().to_string(),
            reference: transfer.reference().map(Reference::to_string),
            reverses: transfer.reverses().map(TransferKey::from),
            effective_at: transfer.effective_at().map(|date| date.0),
            hold: transfer.hold().map(TransferId::to_string),
            tags: tags(transfer),
            force: flag(transfer.is_forced()),
            up_to: flag(transfer.is_sweep()),
            amount: receipt.swept,
        }
    }
}

impl HoldReceipt {
    fn new(done: &str, receipt: client::Receipt, expires: Option<Timestamp>) -> Self {
        let Receipt { status, timestamp, reason, account, .. } = Receipt::new(done, receipt);
        let expires_at = expires.filter(|_| reason.is_none()).map(|expires| expires.0);
        Self { status, timestamp, reason, expires_at, payer: receipt.payer.0, account }
    }
}

impl From<&Placed> for HoldReceipt {
    fn from(placed: &Placed) -> Self {
        Self::new("held", placed.receipt, Some(placed.expires()))
    }
}

impl From<&client::Adjusted> for HoldReceipt {
    fn from(adjusted: &client::Adjusted) -> Self {
        Self::new(
            "adjusted",
            adjusted.receipt,
            adjusted.terms.as_ref().map(|terms| terms.expires()),
        )
    }
}

impl RecordedHold {
    /// A hold that was looked up as of `at`.
    pub fn new(found: &FoundHold, at: Timestamp) -> Self {
        let FoundHold { placed, terms, state, captures } = found;
        let HoldReceipt { timestamp, reason, expires_at, payer, account, .. } =
            HoldReceipt::new("held", placed.receipt, Some(terms.expires()));
        let ended_at = match state {
            HoldState::Declined(_) | HoldState::Held => None,
            HoldState::Captured(at) | HoldState::Voided(at) => Some(at.0),
            HoldState::Expired => expires_at,
        };
        let captures = captures.iter().map(|(capture, receipt)| Capture {
            id: capture.id().to_string(),
            timestamp: receipt.timestamp.0,
            legs: legs(capture.legs()),
        });
        let transfer = placed.hold.transfer();
        Self {
            status: state.as_str().into(),
            as_of: at.0,
            timestamp,
            reason,
            expires_at,
            ended_at,
            legs: legs(&terms.legs()),
            reverses: transfer.reverses().map(TransferKey::from),
            adjusted_at: terms.adjusted_at().map(|at| at.0),
            captured: legs(&found.captured()),
            captures: captures.collect(),
            tags: tags(transfer),
            id: transfer.id().to_string(),
            reference: transfer.reference().map(Reference::to_string),
            payer,
            account,
            metadata: metadata(transfer.metadata()),
        }
    }
}

impl HoldPage {
    /// A page that was read as of `at`.
    pub fn new(page: &client::HoldPage, at: Timestamp) -> Self {
        let holds = page.holds.iter().map(|found| RecordedHold::new(found, at));
        Self {
            holds: holds.collect(),
            next: page.next.map(|next| next.to_string()),
            continues: page.next.map(|_| true),
        }
    }
}

impl Account {
    /// The answer to a read of the account `id`.
    pub(crate) fn found(
        id: u64,
        read: client::AsOf<Option<client::Account>>,
    ) -> Result<Self, Problem> {
        Ok(Self::new(&read.value.ok_or_else(|| Problem::no_account(id))?, read.timestamp))
    }

    /// An account that was read as of `at`.
    pub fn new(account: &client::Account, at: Timestamp) -> Self {
        Self {
            id: account.id.0,
            balance: account.balance,
            available: account.available,
            timestamp: at.0,
            currency: account.currency.to_string(),
            allow_negative: account.allow_negative,
            state: account.state.as_str().into(),
            credit_limit: account.credit_limit,
            name: None,
            metadata: None,
            min_balance: account.limits.min_balance,
            max_balance: account.limits.max_balance,
            block_debits: flag(account.limits.block_debits),
            daily_debits: account.limits.daily_debits,
            debited_today: account.debited_today,
        }
    }
}

/// A page of entries cannot part those of one transfer. Once it is this large, it stops repeating metadata.
const MAX_REPEATED_METADATA_BYTES: usize = 3 << 20;
/// The entries of one transfer repeat this much of its legs and tags.
const MAX_REPEATED_LEG_BYTES: usize = 1 << 18;

impl From<client::Statement> for Statement {
    fn from(page: client::Statement) -> Self {
        let (mut bytes, mut leg_bytes, mut last) = (0, 0, None);
        let entries = page.entries.iter().map(|entry| {
            let transfer = entry.transfer.as_deref();
            let is_repeat =
                last.replace((entry.payer, &entry.id)) == Some((entry.payer, &entry.id));
            let all_legs = entry.legs.as_deref().unwrap_or_default();
            if !is_repeat {
                bytes += std::mem::take(&mut leg_bytes).min(MAX_REPEATED_LEG_BYTES);
            }
            bytes += transfer.map_or(0, |it| it.metadata().len());
            leg_bytes += transfer
                .map_or(size_of_val(all_legs), |it| it.detail_bytes() - it.metadata().len());
            let has_room = !is_repeat || bytes <= MAX_REPEATED_METADATA_BYTES;
            let has_legs = !is_repeat || leg_bytes <= MAX_REPEATED_LEG_BYTES;
            Entry::of(entry, has_room, has_legs)
        });
        Self {
            entries: entries.collect(),
            next: page.next.map(|next| next.to_string()),
            continues: page.next.map(|_| true),
            through: page.through.map(|through| through.0),
            opening: page.opening,
            closing: page.closing,
            currency: page.currency.to_string(),
        }
    }
}

impl Entry {
    /// With the details that `entry` has. It may leave out the metadata, and the legs and tags.
    pub fn of(entry: &client::Entry, has_metadata: bool, has_lists: bool) -> Self {
        let transfer = entry.transfer.as_deref();
        Self {
            payer: entry.payer.0,
            id: entry.id.to_string(),
            amount: entry.amount,
            balance: entry.balance,
            timestamp: entry.timestamp.0,
            metadata: transfer.filter(|_| has_metadata).and_then(|it| metadata(it.metadata())),
            reference: transfer.and_then(|it| Some(it.reference()?.to_string())),
            effective_at: transfer.and_then(|it| Some(it.effective_at()?.0)),
            legs: entry.legs.as_deref().filter(|_| has_lists).map(legs).unwrap_or_default(),
            reverses: transfer.and_then(|it| Some(it.reverses()?.into())),
            hold: transfer.and_then(|it| Some(it.hold()?.to_string())),
            tags: transfer.filter(|_| has_lists).map(tags).unwrap_or_default(),
        }
    }
}

impl From<client::TrialBalance> for Audit {
    fn from(balance: client::TrialBalance) -> Self {
        let totals = |audit: &client::Audit| {
            audit.totals.iter().map(|(code, sum)| (code.to_string(), sum.to_string())).collect()
        };
        let groups = balance.groups().map(|(prefix, class)| AuditGroup {
            prefix: prefix.map(Into::into),
            accounts: class.accounts,
            totals: totals(class),
        });
        let audit = &balance.audit;
        Self {
            timestamp: audit.timestamp.0,
            accounts: audit.accounts,
            totals: totals(audit),
            balanced: audit.balanced(),
            digest: None,
            groups: groups.collect(),
        }
    }
}

impl From<KeyRange> for client::KeyRange {
    fn from(KeyRange { start, end }: KeyRange) -> Self {
        Self { start, end }
    }
}

impl From<client::KeyRange> for KeyRange {
    fn from(client::KeyRange { start, end }: client::KeyRange) -> Self {
        Self { start, end }
    }
}
