//! What a card issuer sends: generating it, and recording its answers.

use std::time::Duration;

use rand::{Rng, RngExt, seq::IndexedRandom};
use tally_checker::{Act, Fact, Links, Op, Request};
use tally_client::{
    AccountId, Capture, CaptureOptions, Change, Client, Cluster, Error, Hold, HoldState, Leg,
    Portion, Transfer, TransferId, Via, When,
};
use tally_ledger::imported;
use tally_types::{Outcome, Refusal};

use super::{
    AccountOp, AccountOpResult, Draft, PaymentOp,
    account_op::{HOLD_DURATIONS_MS, only},
    identity, last_debited, moment,
    payment_op::{answered, key, part_of, recall, remember, request},
    translate_legs,
};

/// An account that is never opened.
const NOBODY: AccountId = AccountId(u64::MAX);

/// A request that adjusts, exceeds or disputes a hold, closes an account with a sweep, or is an import's.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum CardOp {
    /// A hold, which may reverse a transfer.
    Hold(Draft, Duration),
    /// Adjusts the hold of `held`. The legs are in its order.
    Adjust { held: Transfer, id: TransferId, legs: Option<Vec<Leg>>, lasts: Option<Duration> },
    /// Captures `part` from the hold of `held`.
    Capture { held: Transfer, part: Transfer, is_final: bool, options: CaptureOptions },
    /// Closes the payer of this transfer of two legs, and sweeps it to the payee.
    Close(Transfer),
    /// Looks up the terms of the hold of this transfer.
    Terms(Transfer, When),
    /// Imports this sweep as one that asked for all there is, and so is capped.
    ImportSweep(Transfer),
    /// Imports the decline of this transfer, whose last leg is on an unknown account.
    ImportDecline(Transfer),
    /// The client's own retry of such a transfer. Like the import's record, it never gets a business date.
    RetryImported(Transfer),
}

impl From<CardOp> for AccountOp {
    fn from(op: CardOp) -> Self {
        Self::Card(op.into())
    }
}

pub(super) fn adjusting(lasts: Option<Duration>) -> Act {
    Act::Adjust { lasts: lasts.unwrap_or_default().as_nanos() as u64 }
}

impl CardOp {
    /// As [`AccountOp::run`].
    pub(super) async fn run<C: Cluster>(&self, client: &Client<C>) -> AccountOpResult {
        match self {
            Self::Hold(draft, lasts) => {
                let place =
                    async { client.hold(&Hold::new(draft.resolve(client).await?, *lasts)?).await };
                let request = Request {
                    act: Act::Hold { lasts: lasts.as_nanos() as u64 },
                    ..draft.request()
                };
                answered(request, place.await.map(|placed| placed.receipt))
            }
            Self::Adjust { held, id, legs, lasts } => {
                let request = Request {
                    id: identity(held.payer(), id),
                    act: adjusting(*lasts),
                    legs: legs.as_deref().map_or(only(held.payer()), translate_legs),
                    links: Links { captures: Some((key(&held.key()), false)), ..Links::default() },
                };
                let result = client
                    .adjust((last_debited(held), held.id()), id, legs.as_deref(), *lasts)
                    .await;
                answered(request, result.map(|adjusted| adjusted.receipt))
            }
            Self::Capture { held, part, is_final, options } => {
                let links = Links {
                    captures: Some((key(&held.key()), *is_final)),
                    is_over: options.over,
                    is_forced: options.force,
                    ..super::dated_op::dated(options.date())
                };
                let (id, legs) = (identity(held.payer(), part.id()), translate_legs(part.legs()));
                let capture =
                    Capture::new(Some(part.id().clone()), *is_final).expect("it has an id");
                let portion = Portion::Legs(part.legs().to_vec());
                let result = client.capture_with(
                    last_debited(held),
                    held.id(),
                    capture,
                    &portion,
                    options.clone(),
                );
                answered(Request { id, act: Act::Pay, legs, links }, result.await)
            }
            Self::Close(between) => close(between, client).await,
            Self::ImportSweep(capped) => import_sweep(capped, client).await,
            Self::ImportDecline(declined) => import_decline(declined, client).await,
            Self::RetryImported(sent) => {
                answered(request(sent, Act::Pay), client.transfer(sent).await)
            }
            Self::Terms(held, when) => {
                let seen = terms(held, *when, client).await;
                AccountOpResult {
                    ops: seen.clone().unwrap_or_default(),
                    result: seen.map(|_| None),
                }
            }
        }
    }
}

async fn close<C: Cluster>(between: &Transfer, client: &Client<C>) -> AccountOpResult {
    let [from, to] = [between.legs()[0], between.legs()[1]];
    let legs = translate_legs(&[Leg { amount: -i64::MAX, ..from }, Leg { amount: i64::MAX, ..to }]);
    let links = Links { sweeps: Some(true), ..Links::default() };
    let mut request = Request { id: key(&between.key()), act: Act::Pay, legs, links };
    let send = async {
        // The sweep is in the account's own currency.
        let Some(account) = client.balance(from.account, When::Now).await?.value else {
            return Ok(None);
        };
        request.legs.iter_mut().for_each(|leg| leg.currency = super::currency(account.currency));
        client.change_account(from.account, between.id(), Change::CloseInto(to.account)).await
    };
    match send.await.transpose() {
        Some(result) => answered(request, result),
        None => AccountOpResult { ops: Vec::new(), result: Ok(None) },
    }
}

async fn import_sweep<C: Cluster>(capped: &Transfer, client: &Client<C>) -> AccountOpResult {
    let all =
        capped.legs().iter().map(|leg| Leg { amount: leg.amount.signum() * i64::MAX, ..*leg });
    let asked = with_legs(capped, all).up_to().expect("it has two legs");
    let write = imported::capped_sweep(&asked, capped.legs()[1].amount);
    let send = async { asked.receipt(client.cluster().call(write, Via::Route).await?) };
    answered(request(capped, Act::Pay), send.await)
}

async fn import_decline<C: Cluster>(declined: &Transfer, client: &Client<C>) -> AccountOpResult {
    let own = declined.transaction();
    let claims =
        own.ops.iter().filter_map(|op| Some((op.key.clone(), op.action.claimed_memo()?.clone())));
    let outcome = Outcome::Refused { op: declined.legs().len() as u32 - 1, why: Refusal::Absent };
    let records = claims.chain([(own.id.clone(), own.memo.clone())]).collect();
    let write = imported::Decline::new(outcome, records).expect("those are its records").request();
    let send = async { declined.receipt(client.cluster().call(write, Via::Route).await?) };
    answered(request(declined, Act::Pay), send.await)
}

async fn terms<C: Cluster>(
    held: &Transfer,
    when: When,
    client: &Client<C>,
) -> Result<Vec<Op>, Error> {
    let read = client.find_hold(held.payer(), held.id(), when).await?;
    let placed = read.value.filter(|found| !matches!(found.state, HoldState::Declined(_)));
    let seen = placed.map(|found| {
        let (amount, expires) = (found.terms.legs()[0].amount, found.terms.expires().0);
        let fact = Fact::HoldTerms { id: key(&held.key()), amount, expires };
        Op::Seen { when: moment(when), timestamp: read.timestamp.0, fact }
    });
    Ok(seen.into_iter().collect())
}

/// Generates the steps of cards' lives, forced transfers and sweeps, which race with each other.
#[derive(Debug, Default)]
pub struct CardOpGenerator {
    holds: Vec<Transfer>,
    originals: Vec<Transfer>,
    /// Writes that may be repeated.
    sent: Vec<AccountOp>,
}

impl CardOpGenerator {
    /// The next operation. `fresh` supplies accounts, small amounts, and ids that no account has used. Only
    /// `closable` is ever closed. A read is of the moment `when`.
    pub fn next(
        &mut self,
        rng: &mut impl Rng,
        [fresh, other]: [Transfer; 2],
        closable: AccountId,
        when: When,
    ) -> AccountOp {
        let send = |transfer: Transfer| AccountOp::Payment(PaymentOp::Send(transfer.into()));
        let lasts =
            Duration::from_millis(*HOLD_DURATIONS_MS[2..].choose(rng).expect("there are some"));
        let write = match (rng.random_range(0..100), recall(&self.holds, rng)) {
            (0..22, Some(held)) => {
                let legs = rng.random_bool(0.75).then(|| scaled(&held, rng));
                let lasts = (legs.is_none() || rng.random_bool(0.3)).then_some(lasts);
                AccountOp::from(CardOp::Adjust { held, id: fresh.id().clone(), legs, lasts })
            }
            (22..36, Some(held)) if held.legs()[0].amount < 0 => {
                AccountOp::from(capture(held, &fresh, rng))
            }
            (36..39, Some(held)) => AccountOp::Payment(PaymentOp::CaptureRest(
                held,
                fresh.id().clone(),
                rng.random_bool(0.4),
            )),
            (39..41, Some(held)) => AccountOp::Void(held.payer(), held.id().clone()),
            (41..45, Some(held)) => return AccountOp::from(CardOp::Terms(held, when)),
            (45..48, _) => return AccountOp::Balance(fresh.payer(), when),
            (48..50, _) => return AccountOp::OpenHolds(fresh.payer()),
            (50..56, _) => recall(&self.sent, rng).unwrap_or(send(fresh)),
            (56..60, _) => send(irregular(&fresh, &other, rng).forced().expect("it is no sweep")),
            (60..68, _) => {
                let Draft { transfer, reverses } = self.draft(fresh, rng);
                let transfer =
                    part_of(&transfer, &transfer, 1, rng).up_to().expect("it has two legs");
                AccountOp::Payment(PaymentOp::Send(Draft { transfer, reverses }))
            }
            (68..70, _) if fresh.payer() == closable => {
                AccountOp::from(CardOp::Close(part_of(&fresh, &fresh, 1, rng)))
            }
            (70..73, _) => {
                let drafts = [irregular(&fresh, &other, rng), other].map(Draft::from);
                AccountOp::Payment(PaymentOp::Atomic(drafts.into(), false))
            }
            (73..83, _) => {
                let draft = self.draft(irregular(&fresh, &other, rng), rng);
                remember(&mut self.originals, &draft.transfer);
                AccountOp::Payment(PaymentOp::Send(draft))
            }
            (83..85, _) => {
                let capped = part_of(&fresh, &fresh, 1, rng).up_to().expect("it has two legs");
                AccountOp::from(CardOp::ImportSweep(capped))
            }
            (85..87, _) => {
                let mut legs = fresh.legs().to_vec();
                legs.last_mut().expect("it has legs").account = NOBODY;
                let declined = with_legs(&fresh, legs);
                remember(&mut self.sent, &CardOp::RetryImported(declined.clone()).into());
                AccountOp::from(CardOp::ImportDecline(declined))
            }
            _ => {
                let mut draft = self.draft(fresh, rng);
                if draft.reverses.is_none() && rng.random_bool(0.1) {
                    draft.transfer = with_legs(
                        &draft.transfer,
                        draft.transfer.legs().iter().map(|leg| Leg { amount: 0, ..*leg }),
                    );
                }
                remember(&mut self.holds, &draft.transfer);
                AccountOp::from(CardOp::Hold(draft, lasts))
            }
        };
        remember(&mut self.sent, &write);
        write
    }

    /// `fresh`, or else a reversal that has its id.
    fn draft(&self, fresh: Transfer, rng: &mut impl Rng) -> Draft {
        let Some(original) = recall(&self.originals, rng).filter(|_| rng.random_bool(0.35)) else {
            return fresh.into();
        };
        let (debit, credits) = original.legs().split_first().expect("it has legs");
        let is_apart = |leg: &&Leg| {
            leg.amount > 0 && leg.account != debit.account && leg.currency == debit.currency
        };
        let Some(credit) = credits.iter().rfind(is_apart) else { return fresh.into() };
        let amount = rng.random_range(1..=credit.amount);
        let transfer =
            with_legs(&fresh, [Leg { amount, ..*debit }, Leg { amount: -amount, ..*credit }]);
        Draft { transfer, reverses: Some(original.key()) }
    }
}

fn with_legs(named: &Transfer, legs: impl IntoIterator<Item = Leg>) -> Transfer {
    Transfer::new(named.id().clone(), legs).expect("a valid transfer")
}

/// The legs of `held`, in its order: a multiple of them, with a little less between its payer and one payee.
fn scaled(held: &Transfer, rng: &mut impl Rng) -> Vec<Leg> {
    let factor = *[0, 1, 1, 1, 2, 2, 3].choose(rng).expect("there are some");
    let mut legs =
        Vec::from_iter(held.legs().iter().map(|leg| Leg { amount: leg.amount * factor, ..*leg }));
    if let Some(payee) =
        legs.iter().rposition(|leg| leg.amount > 0 && leg.currency == legs[0].currency)
    {
        let less = rng.random_range(0..=legs[payee].amount.min(-legs[0].amount)) / 2;
        legs[0].amount += less;
        legs[payee].amount -= less;
    }
    legs
}

fn capture(held: Transfer, named: &Transfer, rng: &mut impl Rng) -> CardOp {
    let (over, force) = (rng.random_bool(0.3), rng.random_bool(0.25));
    let part = part_of(
        &held,
        named,
        if over || rng.random_bool(0.2) { rng.random_range(1..=4) } else { 1 },
        rng,
    );
    let options = CaptureOptions { over, force, ..CaptureOptions::default() };
    CardOp::Capture { held, part, is_final: over || rng.random_bool(0.15), options }
}

/// `fresh`, with the legs of `other` too, or with those as legs of zero. Either may repeat its accounts.
fn irregular(fresh: &Transfer, other: &Transfer, rng: &mut impl Rng) -> Transfer {
    let factor = i64::from(rng.random_bool(0.7));
    let more = other.legs().iter().map(|leg| Leg { amount: leg.amount * factor, ..*leg });
    // It is invalid if they give an account two currencies.
    Transfer::new(fresh.id().clone(), fresh.legs().iter().copied().chain(more))
        .unwrap_or(fresh.clone())
}
