//! Committing plain transfers in order, so that one which would be declined leaves its id free.
//!
//! They go as [`Sequence`]s, which commit whole or leave nothing.

use std::cell::Cell;

use tally_client::{
    Account, Client, Cluster, Error, Leg, PeriodClosing, Reason, State, Status, Transfer, Via,
    When, with_retries,
};
use tally_ledger::{MAX_BATCH_TRANSFERS, Sequence, Sequenced};
use tally_types::{Map, Response};

use super::{send, sweeps};

/// After a success, the next sequence may be this many times as long.
const GROWTH: usize = 4;

/// A [line](super::line::Line) that is a plain transfer.
pub struct Plain {
    pub number: u64,
    pub transfer: Transfer,
    pub is_dated: bool,
    pub is_sweep: bool,
}

/// What has come of one try at the transfers that are left.
enum Step {
    /// This many are in.
    Done(usize),
    /// None is in, but this many may go together.
    Shorten(usize),
    /// The first would be declined. But its id stays free, so a lost copy may yet commit it.
    InDoubt,
}

/// Tells `done` how many more are in. Stops at the first that fails, and gives its line's number.
pub async fn commit_in_order(
    client: &Client<impl Cluster>,
    mut lines: &[Plain],
    done: impl Fn(usize),
) -> Result<(), (u64, Error)> {
    let (mut length, is_in_doubt) = (MAX_BATCH_TRANSFERS, Cell::new(false));
    while let Some(first) = lines.first() {
        let step =
            with_retries(|| step(client, &lines[..length.min(lines.len())], &is_in_doubt)).await;
        match step.map_err(|error| (first.number, error))? {
            Step::Done(count) => {
                (lines, length) = (&lines[count..], MAX_BATCH_TRANSFERS.min(GROWTH * count));
                // Any lost copy needs the id of the first of these.
                is_in_doubt.set(false);
                done(count);
            }
            Step::Shorten(shorter) => length = shorter.max(1),
            Step::InDoubt => return Err((first.number, Error::OutcomeUnknown)),
        }
    }
    Ok(())
}

/// An error is the first line's. `is_in_doubt` says whether a lost copy of an earlier try may yet commit that line.
async fn step(
    client: &Client<impl Cluster>,
    lines: &[Plain],
    is_in_doubt: &Cell<bool>,
) -> Result<Step, Error> {
    let Some(sequence) = Sequence::longest(lines.iter().map(|line| &line.transfer)) else {
        // The forecast comes first, or it could meet the same line, made meanwhile by another run.
        let forecast = foresee(client, &lines[0].transfer).await?;
        if already_in(client, &lines[..1]).await? == 0 {
            forecast.require_commit()?;
            send_alone(client, &lines[0]).await?;
        }
        return Ok(Step::Done(1));
    };
    let lines = &lines[..sequence.transfers().len()];
    let transfers = Vec::from_iter(lines.iter().map(|line| (&line.transfer, line.is_sweep)));
    if let Some(place) = sweeps::first_on_credit(client, &transfers).await? {
        return match already_in(client, lines).await? {
            0 if place > 0 => Ok(Step::Shorten(place)),
            0 if is_in_doubt.get() => Ok(Step::InDoubt),
            0 => Err(sweeps::refusal().into()),
            count => Ok(Step::Done(count)),
        };
    }
    let answer = client.cluster().call(sequence.request(), Via::Route).await.map_err(Error::from);
    is_in_doubt.set(is_in_doubt.get() || Sequence::is_in_doubt(&answer));
    let response = match answer {
        // It may be too wide to find all its accounts free.
        Err(_) if lines.len() > 1 => return Ok(Step::Shorten(1)),
        response => response?,
    };
    match sequence.outcome(&response)? {
        Sequenced::Committed(_) => Ok(Step::Done(lines.len())),
        Sequenced::StoppedAt(place, _) if lines.len() > 1 => Ok(Step::Shorten(place)),
        Sequenced::StoppedAt(..) if is_in_doubt.get() => Ok(Step::InDoubt),
        Sequenced::StoppedAt(_, decline) => {
            decline.ok_or(Error::Unintelligible)?.require_commit()?;
            Err(Error::Unintelligible)
        }
        Sequenced::IdInUse => match already_in(client, lines).await? {
            0 if lines.len() > 1 => Ok(Step::Shorten(lines.len() / 2)),
            // Its id is taken under another account that it debits, as the answer will say.
            0 => send_alone(client, &lines[0]).await.map(|()| Step::Done(1)),
            count => Ok(Step::Done(count)),
        },
    }
}

async fn send_alone(client: &Client<impl Cluster>, line: &Plain) -> Result<(), Error> {
    Ok(send::pay(client, &line.transfer, line.is_dated).await?.status.require_commit()?)
}

/// How many of these, from the first on, have committed before. Fails if the first one's id has any other record.
async fn already_in(client: &Client<impl Cluster>, lines: &[Plain]) -> Result<usize, Error> {
    let find = |it: &Transfer| Transfer::find_request(it.payer(), it.id());
    let found = client.cluster().call_all((0..lines.len()).map(|i| find(&lines[i].transfer))).await;
    for (place, (line, found)) in lines.iter().zip(found).enumerate() {
        let record @ Response::Record(Some(_)) = found? else { return Ok(place) };
        let receipt = send::receipt(&line.transfer, line.is_dated, record);
        match receipt.and_then(|it| Ok(it.status.require_commit()?)) {
            Ok(()) => {}
            Err(error) if place == 0 => return Err(error),
            Err(_) => return Ok(place),
        }
    }
    Ok(lines.len())
}

/// How a transfer would end, as the books stand. No sequence takes one that is forced or has an account in two
/// legs, and by itself it would be declined for good.
async fn foresee(client: &Client<impl Cluster>, transfer: &Transfer) -> Result<Status, Error> {
    if let Some(reference) = transfer.reference()
        && client.owner_of(reference).await?.value.is_some()
    {
        return Ok(Status::Declined { account: transfer.payer(), reason: Reason::ReferenceTaken });
    }
    if let Some(date) = transfer.effective_at() {
        let last =
            client.cluster().call(PeriodClosing::last_request(When::Now), Via::Route).await?;
        let day = client.calendar().await?.day_of(date);
        if PeriodClosing::last(last)?.value.is_some_and(|closed| day <= closed) {
            return Ok(Status::Declined {
                account: transfer.payer(),
                reason: Reason::PeriodClosed,
            });
        }
    }
    let mut sums = Map::<_, [i128; 2]>::default();
    for leg in transfer.legs() {
        sums.entry(leg.account).or_default()[usize::from(leg.amount < 0)] += i128::from(leg.amount);
    }
    let ids = Vec::from_iter(transfer.legs().iter().map(|leg| leg.account));
    let accounts = client.balances(&ids, When::Now).await?.value;
    let decline = transfer.legs().iter().zip(accounts).find_map(|(leg, account)| {
        let reason = obstacle(leg, sums[&leg.account], account, transfer.is_forced())?;
        Some(Status::Declined { account: leg.account, reason })
    });
    Ok(decline.unwrap_or(Status::Committed))
}

/// Why an account would decline a leg, given the sum of all its credits and that of its debits, which follow them.
fn obstacle(
    leg: &Leg,
    [credits, debits]: [i128; 2],
    account: Option<Account>,
    is_forced: bool,
) -> Option<Reason> {
    let Some(account) = account else { return Some(Reason::UnknownAccount) };
    let (Account { balance, available, limits, debited_today, .. }, sum) =
        (account, credits + debits);
    let is_above =
        |amount, limit: Option<i64>| limit.is_some_and(|limit| amount > i128::from(limit));
    let used = i128::from(debited_today.unwrap_or(0)) + i128::from(balance) - i128::from(available);
    let breaks_limit = match leg.amount {
        0 => false,
        1.. => is_above(i128::from(balance) + credits, limits.max_balance),
        _ => {
            limits.block_debits
                || limits
                    .min_balance
                    .is_some_and(|least| i128::from(available) + sum < least.into())
                || is_above(used - debits, limits.daily_debits)
        }
    };
    let is_overdrawn = i128::from(account.available) + sum < -i128::from(account.credit_limit);
    match account.state {
        State::Closed => Some(Reason::AccountClosed),
        State::Frozen if !is_forced => Some(Reason::AccountFrozen),
        _ if account.currency != leg.currency => Some(Reason::CurrencyMismatch),
        _ if leg.amount < 0 && is_overdrawn && !account.allow_negative && !is_forced => {
            Some(Reason::InsufficientFunds)
        }
        _ if breaks_limit && !is_forced => Some(Reason::LimitExceeded),
        _ => i64::try_from(i128::from(account.balance) + sum).is_err().then_some(Reason::Overflow),
    }
}

#[tokio::test]
async fn a_line_is_not_called_declined_while_a_lost_copy_may_commit_it() {
    use tally_client::{AccountId, TransferId};
    use tally_types::{Failure, Lead, Obstacle, Refusal, Request};

    /// Stops every sequence at its first member. A copy of the longer one was lost.
    struct Poor;

    impl Cluster for Poor {
        async fn call(&self, request: Request, _: Via) -> Result<Response, Failure> {
            let Request::Data(tally_types::DataRequest::Commit(sent)) = request else { panic!() };
            let (lead, row) =
                (sent.first_lead().unwrap(), tally_ledger::keys::account(AccountId(1)));
            let at = Some(Obstacle { lead, row, why: Refusal::BelowMinimum }.into());
            Ok(Response::Stopped { at, has_lost_copy: lead > Lead(0) })
        }
    }

    let lines = [1, 2].map(|number: u64| {
        let legs = [Leg::new(AccountId(1), -5), Leg::new(AccountId(2), 5)];
        let transfer = Transfer::new(TransferId::new(&number.to_string()).unwrap(), legs).unwrap();
        Plain { number, transfer, is_dated: false, is_sweep: false }
    });
    let import = async |lines| commit_in_order(&Client::over(Poor), lines, drop).await;
    assert_eq!(import(&lines[..]).await, Err((1, Error::OutcomeUnknown)));
    assert!(matches!(import(&lines[..1]).await, Err((1, Error::Invalid(_)))));
}
