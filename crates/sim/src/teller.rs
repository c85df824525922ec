//! A client that writes down all that it asks and is told, for the checker.

use std::{cell::RefCell, rc::Rc, time::Duration};

use tally_check::{self as check, Event, Op};
use tally_client::{
    AccountId, AsOf, Audit, Client, Cluster, Currency, Entry, Error, NewAccount, Opened, Reason,
    Receipt, Status, Transfer, TransferId, Via,
};
use tally_ledger::keys;
use tally_types::{Request, Response, Timestamp, When};

use crate::Terminal;

/// What all tellers have seen.
#[derive(Debug, Default)]
pub(crate) struct History {
    pub events: Vec<Event>,
    /// Every transfer that was sent, and whether its outcome stayed unknown.
    pub sent: Vec<(Transfer, bool)>,
    pub accounts: Vec<AccountId>,
}

/// The production client, with a pen.
#[derive(Clone)]
pub struct Teller {
    /// For what need not be recorded, such as an operator's orders.
    pub client: Client<Terminal>,
    pub(crate) history: Rc<RefCell<History>>,
}

impl Teller {
    /// Its clock, and its way to start tasks.
    pub fn terminal(&self) -> &Terminal {
        self.client.cluster()
    }

    /// A clone that gives each request at most this long.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { client: Client::over(self.terminal().with_timeout(timeout)), ..self.clone() }
    }

    /// Opens an account.
    pub async fn open(&self, new: NewAccount) -> Result<Opened, Error> {
        self.history.borrow_mut().accounts.push(new.id);
        let start = self.terminal().time();
        let result = self.client.open_account(new).await;
        let terms =
            check::Terms { currency: currency(new.currency), allow_negative: new.allow_negative };
        let answer = result.as_ref().map_err(failure).map(|opened| match opened.created {
            true => check::Opened::Created(opened.timestamp.0),
            false => check::Opened::Existed(opened.timestamp.0),
        });
        self.record(start, Op::Open { account: new.id.0, terms, answer });
        result
    }

    /// Sends a transfer.
    pub async fn transfer(&self, transfer: &Transfer) -> Result<Receipt, Error> {
        let start = self.terminal().time();
        let result = self.client.transfer(transfer).await;
        let (id, legs) = (identity(transfer.payer(), transfer.id()), legs(transfer));
        let answer = result.as_ref().map(outcome).map_err(failure);
        self.record(start, Op::Transfer { id, legs, answer });
        let unknown = answer == Err(check::Failure::Unknown);
        self.history.borrow_mut().sent.push((transfer.clone(), unknown));
        result
    }

    /// Looks up the identity of a transfer.
    pub async fn find(&self, sought: &Transfer) -> Result<Option<Receipt>, Error> {
        let start = self.terminal().time();
        let found = understood(self.client.find_transfer(sought.payer(), sought.id()).await)?;
        let id = identity(sought.payer(), sought.id());
        let legs = found.as_ref().map(|(transfer, _)| legs(transfer)).unwrap_or_default();
        let receipt = found.map(|(_, receipt)| receipt);
        self.record(start, Op::Lookup { id, legs, answer: receipt.as_ref().map(outcome) });
        Ok(receipt)
    }

    /// Reads balances at one moment.
    pub async fn read(&self, ids: &[AccountId], when: When) -> Result<Vec<Option<i64>>, Error> {
        self.read_as(ids, when, moment(when)).await
    }

    pub(crate) async fn read_as(
        &self,
        ids: &[AccountId],
        when: When,
        recorded: check::When,
    ) -> Result<Vec<Option<i64>>, Error> {
        let start = self.terminal().time();
        let AsOf { timestamp, value } = understood(self.client.balances(ids, when).await)?;
        let found: Vec<_> = value.iter().map(|found| found.map(|found| found.balance)).collect();
        let balances = ids.iter().map(|id| id.0).zip(found.iter().copied()).collect();
        self.record(start, Op::Read { when: recorded, timestamp: timestamp.0, balances });
        Ok(found)
    }

    /// Reads up to `pages` pages of an account's entries.
    pub async fn statement(&self, id: AccountId, limit: u32, pages: u32) -> Result<(), Error> {
        // A statement does not tell its moment, so the first page is asked for by hand.
        let start = self.terminal().time();
        let request = Request::History { key: keys::account(id), when: When::Now, limit };
        let Response::History { at, versions, next } =
            self.terminal().call(request, Via::Route).await?
        else {
            panic!("a statement was answered with something else");
        };
        let entries = versions.iter().filter_map(|v| Entry::from_version(v).expect("an entry"));
        self.record_page(start, id, (check::When::Strong, at), entries.collect(), next);

        let mut cursor = next;
        for _ in 1..pages {
            let Some(at) = cursor else { break };
            let start = self.terminal().time();
            let page = understood(self.client.statement(id, limit, cursor).await)?;
            let page = page.unwrap_or_default();
            self.record_page(start, id, (check::When::At(at.0), at), page.entries, page.next);
            cursor = page.next;
        }
        Ok(())
    }

    /// Sums the books.
    pub async fn audit(&self, at: Option<Timestamp>) -> Result<Audit, Error> {
        let start = self.terminal().time();
        let audit = understood(self.client.audit(at).await)?;
        let totals = audit.totals.iter().map(|(code, total)| (currency(*code), *total)).collect();
        let (when, timestamp) = (moment(at.map_or(When::Now, When::At)), audit.timestamp.0);
        self.record(start, Op::Audit { when, timestamp, accounts: audit.accounts, totals });
        Ok(audit)
    }

    fn record_page(
        &self,
        start: Timestamp,
        account: AccountId,
        (when, at): (check::When, Timestamp),
        entries: Vec<Entry>,
        next: Option<Timestamp>,
    ) {
        let entries = entries.iter().map(|entry| check::Entry {
            transfer: identity(entry.payer, &entry.id),
            amount: entry.amount,
            balance: entry.balance,
            timestamp: entry.timestamp.0,
        });
        let (entries, complete) = (entries.collect(), next.is_none());
        let page = Op::Statement { account: account.0, when, timestamp: at.0, entries, complete };
        self.record(start, page);
    }

    fn record(&self, start: Timestamp, op: Op) {
        // What a task starts on getting an answer comes after it, though no time has passed.
        let (start, end) = (start.0 + 1, self.terminal().time().0);
        self.history.borrow_mut().events.push(Event { start, end: end.max(start), op });
    }
}

fn understood<T>(result: Result<T, Error>) -> Result<T, Error> {
    assert!(!matches!(result, Err(Error::Unintelligible)), "a node's answer made no sense");
    result
}

fn identity(payer: AccountId, id: &TransferId) -> check::TransferId {
    check::TransferId::new(payer.0, id.as_bytes())
}

fn currency(currency: Currency) -> check::Currency {
    check::Currency::new(currency.as_str())
}

fn legs(transfer: &Transfer) -> check::Legs {
    let legs = transfer.legs().iter().map(|leg| check::Leg {
        account: leg.account.0,
        amount: leg.amount,
        currency: currency(leg.currency),
    });
    legs.collect()
}

fn moment(when: When) -> check::When {
    match when {
        When::Now => check::When::Strong,
        When::At(at) => check::When::At(at.0),
        When::Within(staleness) => check::When::Within(staleness.as_nanos() as u64),
    }
}

fn outcome(receipt: &Receipt) -> check::Outcome {
    let declined = match receipt.status {
        Status::Committed => None,
        Status::Declined { reason, .. } => Some(match reason {
            Reason::InsufficientFunds => check::Reason::InsufficientFunds,
            Reason::UnknownAccount => check::Reason::UnknownAccount,
            Reason::AccountFrozen => check::Reason::AccountFrozen,
            Reason::AccountClosed => check::Reason::AccountClosed,
            Reason::CurrencyMismatch => check::Reason::CurrencyMismatch,
            Reason::Overflow => check::Reason::Overflow,
        }),
    };
    check::Outcome { timestamp: receipt.timestamp.0, declined }
}

fn failure(error: &Error) -> check::Failure {
    match error {
        Error::IdConflict => check::Failure::Conflict,
        Error::OutcomeUnknown => check::Failure::Unknown,
        Error::Overloaded | Error::Unavailable | Error::ClockUncertain => check::Failure::Refused,
        Error::Invalid(_) | Error::Denied(_) | Error::Unintelligible => {
            panic!("a valid write failed: {error}")
        }
    }
}
