//! Between the public messages and what the history records. An answer that is of the wrong kind,
//! or that contradicts its request, is unintelligible, and costs the run its verdict.

use tally_checker::Op;
use tally_client::{
    AccountId, Denial, Difference, Entry, Error, Invalid, Leg, NewAccount, Opened, Reason, Receipt,
    State, Status, Timestamp, Transfer, TransferId, When,
};
use tally_server::proto::{self, stream_answer::Reply, stream_request::Call};
use tally_workload::recorder as record;

const NOT_FOUND: &str = "not_found";

pub fn create_transfer(transfer: &Transfer) -> Call {
    let leg = |leg: &Leg| proto::Leg {
        name: None,
        account: leg.account.0,
        amount: leg.amount,
        currency: (leg.currency != tally_client::Currency::USD).then(|| leg.currency.to_string()),
    };
    let (id, legs) = (transfer.id().as_str().into(), transfer.legs().iter().map(leg).collect());
    Call::CreateTransfer(proto::Transfer { id, legs, ..Default::default() })
}

pub fn receipt(transfer: &Transfer, reply: Reply) -> Result<Receipt, Error> {
    let Reply::Receipt(it) = reply else { return Err(error(reply)) };
    require(it.payer == Some(transfer.payer().0))?;
    let status = status(&it.status, it.reason, it.account)?;
    Ok(Receipt { payer: transfer.payer(), timestamp: Timestamp(it.timestamp), status, swept: None })
}

pub fn open_account(account: NewAccount) -> Call {
    let (currency, allow_negative) =
        (Some(account.currency.to_string()), Some(account.allow_negative));
    Call::OpenAccount(proto::NewAccount {
        id: Some(account.id.0),
        currency,
        allow_negative,
        ..Default::default()
    })
}

pub fn opened(account: NewAccount, reply: Reply) -> Result<Opened, Error> {
    let Reply::Opened(it) = reply else { return Err(error(reply)) };
    require(it.id == account.id.0 && ["created", "exists"].contains(&&*it.status))?;
    let states = [State::Open, State::Frozen, State::Closed];
    let state = states.into_iter().find(|state| state.as_str() == it.state);
    let (timestamp, created) = (Timestamp(it.timestamp), it.status == "created");
    Ok(Opened { timestamp, created, state: state.ok_or(Error::Unintelligible)? })
}

pub fn get_transfer(payer: AccountId, id: &TransferId) -> Call {
    Call::GetTransfer(proto::GetTransferRequest { payer: payer.0, id: id.as_str().into() })
}

pub fn lookup(payer: AccountId, id: &TransferId, reply: Reply) -> Result<Op, Error> {
    let it = match reply {
        Reply::Transfer(it) => it,
        Reply::Problem(it) if it.code == NOT_FOUND => return Ok(record::lookup(payer, id, None)),
        other => return Err(error(other)),
    };
    let transfer = proto::Transfer { id: id.as_str().into(), legs: it.legs, ..Default::default() };
    let transfer = Transfer::try_from(transfer).map_err(|_| Error::Unintelligible)?;
    require(it.payer == payer.0)?;
    let status = status(&it.status, it.reason, it.account)?;
    let receipt = Receipt { payer, timestamp: Timestamp(it.timestamp), status, swept: None };
    Ok(record::lookup(payer, id, Some((transfer, receipt))))
}

/// "Not found" has no timestamp to check it at. So an account is read by itself only if it is
/// `known` to exist.
pub fn read(ids: &[AccountId], when: When, is_known: impl Fn(AccountId) -> bool) -> Call {
    let (at, max_staleness_ms) = match when {
        When::Now => (None, None),
        When::At(at) => (Some(at.0), None),
        When::Within(staleness) => (None, Some(staleness.as_millis() as u64)),
    };
    match *ids {
        [id] if when == When::Now && is_known(id) => Call::GetAccount(proto::GetAccountRequest {
            id: id.0,
            at,
            details: None,
            effective_through: None,
        }),
        _ => {
            let accounts = ids.iter().map(|id| id.0).collect();
            Call::GetBalances(proto::GetBalancesRequest {
                accounts,
                at,
                max_staleness_ms,
                effective_through: None,
            })
        }
    }
}

pub fn balances(ids: &[AccountId], when: When, reply: Reply) -> Result<Op, Error> {
    let (timestamp, balances): (_, tally_checker::Balances) = match reply {
        Reply::Account(it) => (it.timestamp, [(it.id, Some(it.balance))].into_iter().collect()),
        Reply::Balances(it) => {
            (it.timestamp, it.balances.iter().map(|it| (it.account, it.balance)).collect())
        }
        other => return Err(error(other)),
    };
    require(balances.iter().map(|(id, _)| *id).eq(ids.iter().map(|id| id.0)))?;
    Ok(Op::Read { when: record::moment(when), timestamp, balances })
}

pub fn list_entries(account: AccountId, limit: u32, through: Timestamp) -> Call {
    let (account, limit, through) = (account.0, Some(limit), Some(through.0));
    Call::ListEntries(proto::ListEntriesRequest { account, limit, through, ..Default::default() })
}

pub fn statement(account: AccountId, through: Timestamp, reply: Reply) -> Result<Op, Error> {
    let Reply::Statement(page) = reply else { return Err(error(reply)) };
    let entries = page.entries.iter().map(|it| {
        let id = TransferId::new(&it.id).map_err(|_| Error::Unintelligible)?;
        let (payer, timestamp) = (AccountId(it.payer), Timestamp(it.timestamp));
        Ok(record::entry(&Entry {
            payer,
            id,
            amount: it.amount,
            balance: it.balance,
            timestamp,
            transfer: None,
            legs: None,
        }))
    });
    Ok(Op::Statement {
        account: account.0,
        when: record::moment(When::At(through)),
        timestamp: through.0,
        entries: entries.collect::<Result<_, Error>>()?,
        complete: page.next.is_none(),
    })
}

fn status(status: &str, reason: Option<String>, account: Option<u64>) -> Result<Status, Error> {
    use Reason::*;
    match (status, reason, account) {
        ("committed", None, None) => Ok(Status::Committed),
        ("declined", Some(name), Some(account)) => {
            let reasons = [
                InsufficientFunds,
                UnknownAccount,
                AccountFrozen,
                AccountClosed,
                CurrencyMismatch,
                Overflow,
                LimitExceeded,
            ];
            let reason = reasons.into_iter().find(|reason| reason.as_str() == name);
            Ok(Status::Declined {
                account: AccountId(account),
                reason: reason.ok_or(Error::Unintelligible)?,
            })
        }
        _ => Err(Error::Unintelligible),
    }
}

/// What a reply means, if it is not the answer that was asked for.
fn error(reply: Reply) -> Error {
    let Reply::Problem(problem) = reply else { return Error::Unintelligible };
    let errors = [
        Error::Overloaded,
        Error::Unavailable,
        Error::ClockUncertain,
        Error::OutcomeUnknown,
        Error::IdConflict(Difference::Other),
        Denial::Unauthenticated.into(),
        Denial::Forbidden.into(),
        Invalid::new(problem.field(), &*problem.detail).into(),
    ];
    errors.into_iter().find(|error| error.code() == problem.code).unwrap_or(Error::Unintelligible)
}

fn require(condition: bool) -> Result<(), Error> {
    condition.then_some(()).ok_or(Error::Unintelligible)
}
