//! Requests about holds and the state of accounts: generating them, and recording their answers.

use std::time::Duration;

use rand::{Rng, RngExt, seq::IndexedRandom};
use tally_checker::{self as check, Act, Fact, Op, Stage};
use tally_client::{
    AccountId, Change, Client, Cluster, Error, Hold, HoldState, Leg, Portion, Reason, Receipt,
    State, Status, Transfer, TransferId, When,
};
use tally_types::Timestamp;

use crate::recorder::{PaymentOp, failure, identity, last_debited, legs, moment, outcome};

/// How many holds are kept to be ended and looked up.
const REMEMBERED: usize = 32;
const MAX_PAGE_OF_HOLDS: u32 = 32;
/// Some holds expire before they are acknowledged, and many while an ending is under way.
pub(super) const HOLD_DURATIONS_MS: [u64; 8] = [1, 15, 30, 60, 120, 400, 1500, 4000];

/// A request about a hold, about an account's state, credit limit or metadata, or for a composed
/// payment.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "each is the client's operation of that name")]
pub enum AccountOp {
    Hold(Hold),
    /// Captures this transfer's legs from the hold that has the same payer and id.
    Capture(Transfer),
    Void(AccountId, TransferId),
    Change(AccountId, TransferId, Change),
    FindHold(AccountId, TransferId, When),
    OpenHolds(AccountId),
    Balance(AccountId, When),
    Metadata(AccountId, When),
    /// Reads an account for its limits.
    Limits(AccountId, When),
    Payment(PaymentOp),
    Dated(super::DatedOp),
    Card(Box<super::CardOp>),
}

/// How an [`AccountOp`] ended.
#[derive(Debug)]
pub struct AccountOpResult {
    /// What to add to the history; none if the answer shows nothing.
    pub ops: Vec<Op>,
    /// The answer; `None` for a read or a batch, or if there was no such account.
    pub result: Result<Option<Receipt>, Error>,
}

impl AccountOp {
    /// If the operation is a read, makes it read at `moment`.
    pub fn read_at(&mut self, moment: When) {
        if let Self::FindHold(.., when) | Self::Balance(_, when) | Self::Metadata(_, when) = self {
            *when = moment;
        }
    }

    /// Sends the operation. After an unknown outcome the caller must run it again, until the
    /// outcome is known.
    pub async fn run<C: Cluster>(&self, client: &Client<C>) -> AccountOpResult {
        let (id, act, legs, result) = match self {
            Self::Hold(hold) => {
                let (held, lasts) = (hold.transfer(), hold.lasts().as_nanos() as u64);
                let result = client.hold(hold).await.map(|placed| Some(placed.receipt));
                (identity(held.payer(), held.id()), Act::Hold { lasts }, legs(held), result)
            }
            Self::Capture(part) => {
                let portion = Portion::Legs(part.legs().to_vec());
                let result =
                    client.capture(last_debited(part), part.id(), &portion).await.map(Some);
                (identity(part.payer(), part.id()), Act::Capture, legs(part), result)
            }
            Self::Void(payer, id) => {
                let result = client.void(*payer, id).await.map(Some);
                (identity(*payer, id), Act::Void, only(*payer), result)
            }
            Self::Change(account, id, change) => {
                let result = client.change_account(*account, id, change.clone()).await;
                (identity(*account, id), act(change), only(*account), result)
            }
            Self::Payment(payment) => return payment.run(client).await,
            Self::Dated(dated) => return dated.run(client).await,
            Self::Card(card) => return card.run(client).await,
            Self::OpenHolds(account) => {
                let seen = open_holds(*account, client).await;
                return AccountOpResult {
                    ops: seen.clone().unwrap_or_default(),
                    result: seen.map(|_| None),
                };
            }
            _ => {
                let seen = self.look(client).await;
                return AccountOpResult {
                    ops: seen.iter().cloned().collect(),
                    result: seen.map(|_| None),
                };
            }
        };
        let op = match &result {
            Ok(Some(Receipt {
                timestamp,
                status: Status::Declined { reason: Reason::UnknownHold, account },
                ..
            })) => {
                let (when, fact) =
                    (check::When::Strong, Fact::UnknownHold { id, account: account.0 });
                Some(Op::Seen { when, timestamp: timestamp.0, fact })
            }
            Ok(receipt) => receipt.map(|it| Op::Act { id, act, legs, answer: Ok(outcome(&it)) }),
            Err(error) => Some(Op::Act { id, act, legs, answer: Err(failure(error)) }),
        };
        AccountOpResult { ops: op.into_iter().collect(), result }
    }

    async fn look<C: Cluster>(&self, client: &Client<C>) -> Result<Op, Error> {
        let (when, timestamp, fact) = match *self {
            Self::FindHold(payer, ref id, when) => {
                let read = client.find_hold(payer, id, when).await?;
                let stage = read.value.and_then(|found| match found.state {
                    HoldState::Declined(_) => None,
                    HoldState::Held => Some(Stage::Held),
                    HoldState::Captured(at) => Some(Stage::Captured(at.0)),
                    HoldState::Voided(at) => Some(Stage::Voided(at.0)),
                    HoldState::Expired => Some(Stage::Expired),
                });
                (when, read.timestamp, Fact::Hold { id: identity(payer, id), stage })
            }
            Self::Balance(id, when) => {
                let read = client.balance(id, when).await?;
                let fact = read.value.map(|found| Fact::AccountStatus {
                    account: id.0,
                    available: found.available,
                    credit_limit: found.credit_limit,
                    state: match found.state {
                        State::Open => check::State::Open,
                        State::Frozen => check::State::Frozen,
                        State::Closed => check::State::Closed,
                    },
                });
                let Some(fact) = fact else { return Ok(absent(id, when, read.timestamp)) };
                (when, read.timestamp, fact)
            }
            Self::Limits(id, when) => {
                let read = client.balance(id, when).await?;
                let Some(found) = read.value else { return Ok(absent(id, when, read.timestamp)) };
                let (limits, debited) = (limits(found.limits), found.debited_today.unwrap_or(0));
                (when, read.timestamp, Fact::Limits { account: id.0, limits, debited })
            }
            Self::Metadata(id, when) => {
                let read = client.metadata(id, when).await?;
                let Some(text) = read.value else { return Ok(absent(id, when, read.timestamp)) };
                (when, read.timestamp, Fact::Metadata { account: id.0, digest: digest(&text) })
            }
            _ => unreachable!("the others write"),
        };
        Ok(Op::Seen { when: moment(when), timestamp: timestamp.0, fact })
    }
}

/// Each hold that is listed must be in force, and together they must be all that are.
async fn open_holds<C: Cluster>(account: AccountId, client: &Client<C>) -> Result<Vec<Op>, Error> {
    let read = client.open_holds(account, MAX_PAGE_OF_HOLDS, None).await?;
    let Some(page) = read.value else {
        return Ok(vec![absent(account, When::Now, read.timestamp)]);
    };
    let (mut facts, mut held) = (Vec::new(), 0);
    let own = |legs: &[Leg]| -> i128 {
        legs.iter().filter(|leg| leg.account == account).map(|leg| i128::from(leg.amount)).sum()
    };
    for found in &page.holds {
        let transfer = found.placed.hold.transfer();
        let id = identity(transfer.payer(), transfer.id());
        facts.push(Fact::Hold { id, stage: Some(Stage::Held) });
        held += own(&found.captured()) - own(&found.terms.legs());
    }
    if page.next.is_none() {
        facts.push(Fact::OpenHolds { account: account.0, count: page.holds.len() as u32, held });
    }
    let seen = |fact| Op::Seen { when: check::When::Strong, timestamp: read.timestamp.0, fact };
    Ok(facts.into_iter().map(seen).collect())
}

/// "No such account" is judged as a read that found no balance.
fn absent(account: AccountId, when: When, at: Timestamp) -> Op {
    super::read(when, at, [(account, None)])
}

pub(super) fn only(account: AccountId) -> check::Legs {
    let leg = check::Leg { account: account.0, amount: 0, currency: check::Currency::USD };
    [leg].into_iter().collect()
}

pub(super) fn digest(text: &str) -> u64 {
    if text.is_empty() { 0 } else { check::TransferId::new(0, text.as_bytes()).id }
}

pub(super) fn act(change: &Change) -> Act {
    match change {
        Change::Freeze => Act::Freeze,
        Change::Unfreeze => Act::Unfreeze,
        Change::Close | Change::CloseInto(_) => Act::Close,
        Change::CreditLimit(limit) => Act::Limit(*limit),
        Change::Metadata(text) => Act::Annotate(digest(text)),
        Change::Limits(new) => Act::Restrict(limits(*new)),
    }
}

fn limits(it: tally_client::Limits) -> check::Limits {
    check::Limits::new([it.min_balance, it.max_balance, it.daily_debits], it.block_debits)
}

/// Generates operations that race with each other.
#[derive(Debug, Default)]
pub struct AccountOpGenerator {
    recent: Vec<Hold>,
}

impl AccountOpGenerator {
    /// The next operation. `fresh` supplies an unused id, accounts and amounts. The operation may
    /// hold those debits, or freeze or close the payer.
    pub fn next(&mut self, rng: &mut impl Rng, fresh: Transfer) -> AccountOp {
        let (account, id, when) = (fresh.payer(), fresh.id().clone(), When::Now);
        let change = |change| AccountOp::Change(account, id.clone(), change);
        // Recent holds are the likeliest, since they may still be under way.
        let back = rng.random_range(0..REMEMBERED) >> rng.random_range(0..8);
        let earlier = self.recent.iter().rev().nth(back);
        match (rng.random_range(0..200), earlier.map(|hold| (hold, hold.transfer()))) {
            (0..40, Some((_, held))) => AccountOp::Capture(portion(held, rng)),
            (40..60, Some((_, held))) => AccountOp::Void(held.payer(), held.id().clone()),
            (60..65, Some((hold, _))) => AccountOp::Hold(hold.clone()),
            (65..85, Some((_, held))) => AccountOp::FindHold(held.payer(), held.id().clone(), when),
            (85..90, Some((_, held))) => AccountOp::OpenHolds(last_debited(held)),
            (90..110, Some((_, held))) => AccountOp::Balance(held.payer(), when),
            (110..115, _) => AccountOp::Balance(account, when),
            (115..119, _) => AccountOp::Metadata(account, when),
            (119..122, _) => change(Change::Freeze),
            (122..137, _) => change(Change::Unfreeze),
            (137..139, _) if account.0 % 4 == 0 => change(Change::Close),
            (139..143, _) => {
                change(Change::CreditLimit(rng.random_range(0..2) * fresh.legs()[0].amount.abs()))
            }
            (143..147, _) => change(Change::Metadata(id.to_string())),
            _ => {
                let lasts =
                    Duration::from_millis(*HOLD_DURATIONS_MS.choose(rng).expect("there are some"));
                let hold = Hold::new(fresh, lasts).expect("a valid duration");
                self.recent.drain(..self.recent.len().saturating_sub(REMEMBERED));
                self.recent.push(hold.clone());
                AccountOp::Hold(hold)
            }
        }
    }
}

/// The whole, or as much as can go from the payer to one payee, or half of that.
fn portion(held: &Transfer, rng: &mut impl Rng) -> Transfer {
    let debit = held.legs()[0];
    let credit = *held.legs().iter().find(|leg| leg.amount > 0).expect("the legs sum to zero");
    let amount = (credit.amount.min(-debit.amount) / rng.random_range(1..=2)).max(1);
    let part = [Leg { amount: -amount, ..debit }, Leg { amount, ..credit }];
    match Transfer::new(held.id().clone(), part) {
        Ok(part) if rng.random_bool(0.4) => part,
        _ => held.clone(),
    }
}
