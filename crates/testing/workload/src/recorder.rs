//! Translates the ledger's requests and answers into operations of [`tally_checker`]'s history.
//!
//! The checker shares no code with the database, so something has to translate. The simulator and
//! the benchmark both use this module, and draw their holds and changes to accounts from an
//! [`AccountOpGenerator`], and their composed payments from a [`PaymentOpGenerator`].

mod account_op;
mod card_op;
mod dated_op;
mod payment_op;

pub use account_op::{AccountOp, AccountOpGenerator, AccountOpResult};
use account_op::{act, only};
pub use card_op::{CardOp, CardOpGenerator};
pub use dated_op::DatedOp;
pub use payment_op::{Draft, PaymentOp, PaymentOpGenerator};
use tally_checker::{self as check, Act, Failure, Op, Outcome};
use tally_client::{
    Account, AccountId, Audit, Change, Currency, Entry, Error, Leg, NewAccount, Opened, Reason,
    Receipt, Status, Timestamp, Transfer, TransferId, When,
    feed::{Event, Kind},
};
use tally_types::Response;

/// The opening of an account.
pub fn open(account: NewAccount, answer: &Result<Opened, Error>) -> Op {
    let answer = answer.as_ref().map_err(failure).map(opened);
    let terms = terms(account.currency, account.allow_negative);
    Op::Open { account: account.id.0, terms, answer }
}

/// How an opening succeeded.
pub fn opened(opened: &Opened) -> check::Opened {
    match opened.created {
        true => check::Opened::Created(opened.timestamp.0),
        false => check::Opened::Existed(opened.timestamp.0),
    }
}

/// The sending of a transfer.
#[inline]
pub fn transfer(transfer: &Transfer, answer: &Result<Receipt, Error>) -> Op {
    let answer = answer.as_ref().map(outcome).map_err(failure);
    Op::Transfer { id: identity(transfer.payer(), transfer.id()), legs: legs(transfer), answer }
}

/// The accounts that a transfer debits. The first is its payer, unless it is a capture.
pub fn debited(transfer: &Transfer) -> Vec<AccountId> {
    let mut accounts = Vec::from_iter(transfer.debits().iter().map(|leg| leg.account));
    accounts.dedup();
    accounts
}

/// The account that stands in for a transfer's payer, to show that any debited account will do.
fn last_debited(transfer: &Transfer) -> AccountId {
    debited(transfer).pop().unwrap_or(transfer.payer())
}

/// The look-up of a transfer under `account`. An answer that does not debit that account is put down to
/// it all the same, so that the checker finds that nobody sent it.
pub fn lookup(account: AccountId, id: &TransferId, found: Option<(Transfer, Receipt)>) -> Op {
    let payer = found.as_ref().map_or(account, |(found, _)| payer_behind(account, found));
    let (legs, answer) = found.map(|(it, receipt)| (legs(&it), outcome(&receipt))).unzip();
    Op::Lookup { id: identity(payer, id), legs: legs.unwrap_or_default(), answer }
}

/// A read of balances.
#[inline]
pub fn read(
    when: When,
    at: Timestamp,
    accounts: impl IntoIterator<Item = (AccountId, Option<Account>)>,
) -> Op {
    let balances = accounts.into_iter().map(|(id, found)| (id.0, found.map(|it| it.balance)));
    Op::Read { when: moment(when), timestamp: at.0, balances: balances.collect() }
}

/// The same for one account.
#[inline]
pub fn balance(when: When, at: Timestamp, id: AccountId, found: Option<&Account>) -> Op {
    let balances = [(id.0, found.map(|it| it.balance))].into();
    Op::Read { when: moment(when), timestamp: at.0, balances }
}

/// A statement, from the answer to a `DataRequest::History`.
pub fn statement(account: AccountId, when: When, response: Response) -> Result<Op, Error> {
    let Response::History { at, versions, next } = response else {
        return Err(Error::Unintelligible);
    };
    let mut entries = Vec::new();
    for version in &versions {
        entries.extend(Entry::from_version(version)?.iter().map(entry));
    }
    let (when, complete) = (moment(when), next.is_none());
    Ok(Op::Statement { account: account.0, when, timestamp: at.0, entries, complete })
}

/// One line of a statement.
pub fn entry(entry: &Entry) -> check::Entry {
    check::Entry {
        transfer: identity(entry.payer, &entry.id),
        amount: entry.amount,
        balance: entry.balance,
        timestamp: entry.timestamp.0,
    }
}

/// An audit.
pub fn audit(when: When, audit: Audit) -> Op {
    let totals = audit.totals.into_iter().map(|(code, total)| (currency(code), total)).collect();
    Op::Audit { when: moment(when), timestamp: audit.timestamp.0, accounts: audit.accounts, totals }
}

/// A change in the feed, with its timestamp.
pub fn change(event: &Event) -> (u64, check::Change) {
    let of = |transfer: &Transfer, act, legs| check::Change::Act {
        id: identity(transfer.payer(), transfer.id()),
        act,
        legs,
    };
    let change = match &event.kind {
        Kind::Transfer(transfer) | Kind::Capture { transfer, .. } => {
            paid((transfer.payer(), transfer.id()), transfer.legs(), transfer.hold())
        }
        Kind::Hold(hold) => {
            let lasts = hold.lasts().as_nanos() as u64;
            of(hold.transfer(), Act::Hold { lasts }, legs(hold.transfer()))
        }
        Kind::Adjustment(made) => check::Change::Act {
            id: identity(event.account(), made.id()),
            act: card_op::adjusting(made.lasts()),
            legs: translate_legs(&made.terms_at(event.timestamp).legs()),
        },
        Kind::Period(closing) => {
            let check::Request { id, act, legs, .. } = dated_op::closing(closing);
            check::Change::Act { id, act, legs }
        }
        Kind::Void(hold) => of(hold.transfer(), Act::Void, only(event.account())),
        Kind::Opening(new) => check::Change::Open {
            account: new.id.0,
            terms: terms(new.currency, new.allow_negative),
        },
        Kind::Amendment(made) => amendment(made.account(), made.id(), made.change()),
    };
    (event.timestamp.0, change)
}

/// A transfer as the feed tells of it, with the hold that it captures. To the checker, a capture that
/// has an id of its own is a transfer.
pub fn paid(
    (payer, id): (AccountId, &TransferId),
    moved: &[Leg],
    hold: Option<&TransferId>,
) -> check::Change {
    let act = if hold == Some(id) { Act::Capture } else { Act::Pay };
    check::Change::Act { id: identity(payer, id), act, legs: translate_legs(moved) }
}

/// A change to an account, as the feed tells of it.
pub fn amendment(account: AccountId, id: &TransferId, change: &Change) -> check::Change {
    check::Change::Act { id: identity(account, id), act: act(change), legs: only(account) }
}

/// What an account was opened with.
pub fn terms(code: Currency, allow_negative: bool) -> check::Terms {
    check::Terms { currency: currency(code), allow_negative }
}

/// Whether a write that failed with `error` may have taken effect.
pub fn failure(error: &Error) -> Failure {
    match error {
        Error::OutcomeUnknown | Error::ReasonArchived(_) | Error::Unintelligible => {
            Failure::Unknown
        }
        Error::IdConflict(_) => Failure::Conflict,
        Error::Invalid(_)
        | Error::Denied(_)
        | Error::HistoryChanged(_)
        | Error::Overloaded
        | Error::DiskFull
        | Error::Unavailable
        | Error::Archive(_)
        | Error::Importing
        | Error::Fenced(_)
        | Error::ClockUncertain => Failure::Refused,
    }
}

fn payer_behind(account: AccountId, found: &Transfer) -> AccountId {
    if debited(found).contains(&account) { found.payer() } else { account }
}

fn identity(payer: AccountId, id: &TransferId) -> check::TransferId {
    check::TransferId::new(payer.0, id.as_bytes())
}

fn currency(code: Currency) -> check::Currency {
    if code == Currency::USD { check::Currency::USD } else { check::Currency::new(code.as_str()) }
}

fn legs(transfer: &Transfer) -> check::Legs {
    translate_legs(transfer.legs())
}

fn translate_legs(legs: &[Leg]) -> check::Legs {
    let legs = legs.iter().map(|leg| check::Leg {
        account: leg.account.0,
        amount: leg.amount,
        currency: currency(leg.currency),
    });
    legs.collect()
}

/// Which moment a read asked for.
#[inline]
pub fn moment(when: When) -> check::When {
    match when {
        When::Now => check::When::Strong,
        When::At(at) => check::When::At(at.0),
        When::Within(staleness) => check::When::Within(staleness.as_nanos() as u64),
    }
}

fn outcome(receipt: &Receipt) -> Outcome {
    let declined = match receipt.status {
        Status::Committed => None,
        Status::Declined { reason, .. } => Some(match reason {
            Reason::InsufficientFunds => check::Reason::InsufficientFunds,
            Reason::UnknownAccount => check::Reason::UnknownAccount,
            Reason::AccountFrozen => check::Reason::AccountFrozen,
            Reason::AccountClosed => check::Reason::AccountClosed,
            Reason::CurrencyMismatch => check::Reason::CurrencyMismatch,
            Reason::Overflow => check::Reason::Overflow,
            Reason::TooManyHolds => check::Reason::TooManyHolds,
            Reason::UnknownHold => check::Reason::UnknownHold,
            Reason::HoldCaptured => check::Reason::HoldCaptured,
            Reason::HoldVoided => check::Reason::HoldVoided,
            Reason::HoldExpired => check::Reason::HoldExpired,
            Reason::AccountNotEmpty => check::Reason::AccountNotEmpty,
            Reason::ReferenceTaken => check::Reason::ReferenceTaken,
            Reason::ExceedsOriginal => check::Reason::ExceedsOriginal,
            Reason::ExceedsHold => check::Reason::ExceedsHold,
            Reason::TooManyCaptures => check::Reason::TooManyCaptures,
            Reason::PeriodClosed => check::Reason::PeriodClosed,
            Reason::LimitExceeded => check::Reason::LimitExceeded,
            Reason::BatchDeclined => check::Reason::BatchDeclined,
        }),
    };
    let blamed = match receipt.status {
        Status::Committed => None,
        Status::Declined { account, .. } => Some(account.0),
    };
    Outcome { timestamp: receipt.timestamp.0, declined, blamed }
}
