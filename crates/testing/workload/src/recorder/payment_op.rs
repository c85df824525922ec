//! Composed payments: generating them, and recording their answers.

use std::time::Duration;

use futures::future::try_join_all;
use rand::{Rng, RngExt, seq::IndexedRandom};
use tally_checker::{self as check, Act, Fact, Failure, Links, Op, Request};
use tally_client::{
    AccountId, AtomicBatch, Capture, Client, Cluster, Error, Hold, Leg, Portion, Reason, Receipt,
    Reference, Status, Transfer, TransferId, TransferKey, When, in_order,
};

use super::{
    AccountOp, AccountOpResult,
    account_op::{HOLD_DURATIONS_MS, digest},
    debited, entry, failure, identity, last_debited, legs, outcome, payer_behind, translate_legs,
};

/// How many of each kind of thing are kept for later operations to meet.
const REMEMBERED: usize = 8;
/// How many pages of a statement are read.
const PAGES: usize = 4;

/// A transfer whose original, if it has one, has yet to be looked up.
#[derive(Clone, Debug, PartialEq)]
pub struct Draft {
    /// All the rest of it.
    pub transfer: Transfer,
    /// The original.
    pub reverses: Option<TransferKey>,
}

/// A request that uses references, reversals, named captures, batches or a statement's options.
#[derive(Clone, Debug, PartialEq)]
pub enum PaymentOp {
    /// One transfer.
    Send(Draft),
    /// An ordered batch, whose ids nothing else sends.
    Ordered(Vec<Draft>),
    /// An atomic batch, and whether other requests may take its ids.
    Atomic(Vec<Draft>, bool),
    /// A hold, which may have a reference.
    Hold(Hold),
    /// Captures this transfer from this hold, and perhaps gives the rest back.
    Capture(Transfer, TransferKey, bool),
    /// Captures all that is left of this hold, under this id, and perhaps ends the hold.
    CaptureRest(Transfer, TransferId, bool),
    /// Looks up a transfer that is no capture, under any account.
    Find(TransferKey),
    /// Looks up a hold's captures.
    Captures(TransferKey),
    /// Asks what has a reference.
    Owner(Reference),
    /// Reads a statement from its oldest entry on, with details, this many entries at a time.
    Statement(AccountId, u32),
}

impl From<Transfer> for Draft {
    fn from(transfer: Transfer) -> Self {
        Self { transfer, reverses: None }
    }
}

impl Draft {
    pub(super) async fn resolve<C: Cluster>(&self, client: &Client<C>) -> Result<Transfer, Error> {
        match &self.reverses {
            Some(original) => {
                // Whatever a reversal credits, its original debited.
                let payer = self.transfer.legs().last().expect("it has legs").account;
                let original = TransferKey { payer, id: original.id.clone() };
                client.reversal(self.transfer.clone(), &original).await
            }
            None => Ok(self.transfer.clone()),
        }
    }

    async fn send<C: Cluster>(&self, client: &Client<C>) -> Result<Receipt, Error> {
        client.transfer(&self.resolve(client).await?).await
    }

    pub(super) fn request(&self) -> Request {
        let mut request = request(&self.transfer, Act::Pay);
        request.links.reverses = self.reverses.as_ref().map(key);
        request
    }
}

pub(super) fn key(key: &TransferKey) -> check::TransferId {
    identity(key.payer, &key.id)
}

pub(super) fn request(transfer: &Transfer, act: Act) -> Request {
    let reference = transfer.reference().map(|reference| digest(reference.as_str()));
    let links = Links {
        reference,
        reverses: transfer.reverses().map(key),
        is_forced: transfer.is_forced(),
        sweeps: transfer.is_sweep().then_some(false),
        ..super::dated_op::dated(transfer.date())
    };
    Request { id: key(&transfer.key()), act, legs: translate_legs(&transfer.asked_legs()), links }
}

pub(super) fn sent(request: Request, result: &Result<Receipt, Error>) -> Op {
    let answer = result.as_ref().map(|receipt| vec![outcome(receipt)]).map_err(failure);
    Op::Send { requests: vec![request], answer }
}

/// What the answer to one write shows.
pub(super) fn answered(request: Request, result: Result<Receipt, Error>) -> AccountOpResult {
    let ops = match (result.clone(), request.links.captures) {
        (
            Ok(Receipt {
                timestamp,
                status: Status::Declined { reason: Reason::UnknownHold, account },
                ..
            }),
            Some((id, _)),
        ) => {
            vec![seen(timestamp.0, Fact::UnknownHold { id, account: account.0 })]
        }
        (Ok(Receipt { timestamp, swept: amount @ Some(_), .. }), _) => {
            let (when, fact) =
                (check::When::At(timestamp.0), Fact::Swept { id: request.id, amount });
            vec![sent(request, &result), Op::Seen { when, timestamp: timestamp.0, fact }]
        }
        (Err(Error::Invalid(_)), Some(_)) => {
            vec![sent(request.clone(), &result), Op::Invalid(request.into())]
        }
        _ => vec![sent(request, &result)],
    };
    AccountOpResult { ops, result: result.map(Some) }
}

impl PaymentOp {
    /// As [`AccountOp::run`].
    pub(super) async fn run<C: Cluster>(&self, client: &Client<C>) -> AccountOpResult {
        let (request, result) = match self {
            Self::Send(draft) => (draft.request(), draft.send(client).await),
            Self::Ordered(drafts) => return send_in_order(drafts, client).await,
            Self::Atomic(drafts, is_contested) => {
                return send_atomically(drafts, *is_contested, client).await;
            }
            Self::Hold(hold) => {
                let act = Act::Hold { lasts: hold.lasts().as_nanos() as u64 };
                (request(hold.transfer(), act), client.hold(hold).await.map(|it| it.receipt))
            }
            Self::Capture(part, hold, is_final) => {
                let mut request = request(part, Act::Pay);
                request.id = identity(hold.payer, part.id());
                request.links.captures = Some((key(hold), *is_final));
                let capture =
                    Capture::new(Some(part.id().clone()), *is_final).expect("it has an id");
                let portion = Portion::Legs(part.legs().to_vec());
                (request, client.capture_as(part.payer(), &hold.id, capture, &portion).await)
            }
            Self::CaptureRest(held, id, is_final) => {
                let (payer, captures) = (held.payer(), Some((key(&held.key()), *is_final)));
                let links = Links { captures, is_rest: true, ..Links::default() };
                let request =
                    Request { id: identity(payer, id), act: Act::Pay, legs: legs(held), links };
                let capture = Capture::new(Some(id.clone()), *is_final).expect("it has an id");
                (
                    request,
                    client
                        .capture_as(last_debited(held), held.id(), capture, &Portion::Whole)
                        .await,
                )
            }
            _ => {
                let seen = self.look(client).await;
                return AccountOpResult {
                    ops: seen.iter().cloned().collect(),
                    result: seen.map(|_| None),
                };
            }
        };
        answered(request, result)
    }

    async fn look<C: Cluster>(&self, client: &Client<C>) -> Result<Op, Error> {
        Ok(match self {
            Self::Find(sought) => match client.find_transfer(sought.payer, &sought.id).await? {
                Some((found, receipt)) => {
                    let mut request = Box::new(request(&found, Act::Pay));
                    request.id = identity(payer_behind(sought.payer, &found), &sought.id);
                    Op::Find { request, answer: Some(outcome(&receipt)) }
                }
                None => super::lookup(sought.payer, &sought.id, None),
            },
            Self::Captures(hold) => {
                let read = client.find_hold(hold.payer, &hold.id, When::Now).await?;
                let (count, taken) = read.value.map_or((0, 0), |found| {
                    let payers = found.captured().into_iter().find(|leg| leg.account == hold.payer);
                    (found.captures.len() as u32, payers.map_or(0, |leg| -leg.amount))
                });
                seen(read.timestamp.0, Fact::Captures { id: key(hold), count, taken })
            }
            Self::Owner(reference) => {
                let read = client.owner_of(reference).await?;
                let (digest, owner) = (digest(reference.as_str()), read.value.as_ref().map(key));
                seen(read.timestamp.0, Fact::Reference { digest, owner })
            }
            Self::Statement(account, limit) => read_from_oldest(*account, *limit, client).await?,
            _ => unreachable!("the others write"),
        })
    }
}

pub(super) fn seen(timestamp: u64, fact: Fact) -> Op {
    Op::Seen { when: check::When::Strong, timestamp, fact }
}

async fn send_in_order<C: Cluster>(drafts: &[Draft], client: &Client<C>) -> AccountOpResult {
    let results = if drafts.iter().any(|draft| draft.reverses.is_some()) {
        in_order((0..drafts.len()).map(|i| drafts[i].send(client))).await
    } else {
        let transfers: Vec<_> = drafts.iter().map(|draft| draft.transfer.clone()).collect();
        client.transfers_in_sequences(&transfers).await
    };
    let (mut ops, mut timestamps) = (Vec::new(), Vec::new());
    for (draft, result) in drafts.iter().zip(&results) {
        timestamps.extend(result.iter().map(|it| (key(&draft.transfer.key()), it.timestamp.0)));
        ops.push(sent(draft.request(), result));
    }
    ops.push(Op::Sequence { timestamps });
    // What follows an unknown original is not worth sending again, since that may never come.
    let unanswered = (results.into_iter().filter_map(Result::err))
        .take_while(|it| !matches!(it, Error::Invalid(invalid) if invalid.is_premature))
        .find(|it| !matches!(it, Error::Invalid(_)));
    AccountOpResult { ops, result: unanswered.map_or(Ok(None), Err) }
}

async fn send_atomically<C: Cluster>(
    drafts: &[Draft],
    is_contested: bool,
    client: &Client<C>,
) -> AccountOpResult {
    let send = async {
        let transfers = try_join_all((0..drafts.len()).map(|i| drafts[i].resolve(client))).await?;
        client.transfer_atomically(&AtomicBatch::new(transfers)?).await
    };
    let result = send.await;
    let answer = match &result {
        Ok(receipts) => Ok(receipts.iter().map(outcome).collect()),
        Err(Error::IdConflict(_)) if is_contested => Err(Failure::Excluded),
        Err(error) => Err(failure(error)),
    };
    let op = Op::Send { requests: drafts.iter().map(Draft::request).collect(), answer };
    AccountOpResult { ops: vec![op], result: result.map(|_| None) }
}

/// To the checker, the oldest entries are a whole statement as of the last of them.
async fn read_from_oldest<C: Cluster>(
    account: AccountId,
    limit: u32,
    client: &Client<C>,
) -> Result<Op, Error> {
    let mut at = client.balance(account, When::Now).await?.timestamp;
    let (mut entries, mut cursor) = (Vec::new(), None);
    for _ in 0..PAGES {
        let page = client.statement_from_oldest(account, (None, Some(at)), limit, cursor).await?;
        let page = client.with_details(account, page.unwrap_or_default()).await?;
        for it in &page.entries {
            let legs = it.transfer.iter().flat_map(|transfer| transfer.legs());
            if !legs.map(|leg| (leg.account, leg.amount)).any(|leg| leg == (account, it.amount)) {
                return Err(Error::Unintelligible);
            }
        }
        entries.extend(page.entries.iter().map(entry));
        cursor = page.next;
        if cursor.is_none() {
            break;
        }
    }
    at = cursor.map_or(at, |next| next.moment().previous());
    entries.reverse();
    let when = check::When::At(at.0);
    Ok(Op::Statement { account: account.0, when, timestamp: at.0, entries, complete: true })
}

/// Generates composed payments that race with each other.
#[derive(Debug, Default)]
pub struct PaymentOpGenerator {
    /// Transfers and captures, which may be reversed.
    originals: Vec<Transfer>,
    references: Vec<Reference>,
    holds: Vec<Transfer>,
    /// Transfers that may be looked up, sent again, and put in other batches.
    shared: Vec<Draft>,
    /// Transfers whose ids are sent again with other payers.
    contested: Vec<Transfer>,
    /// Writes that may be repeated.
    sent: Vec<PaymentOp>,
}

pub(super) fn remember<T: Clone>(all: &mut Vec<T>, item: &T) {
    all.drain(..all.len().saturating_sub(REMEMBERED));
    all.push(item.clone());
}

/// The last is the likeliest, since it may still be under way.
pub(super) fn recall<T: Clone>(all: &[T], rng: &mut impl Rng) -> Option<T> {
    let back = rng.random_range(0..REMEMBERED) >> rng.random_range(0..4);
    all.iter().rev().nth(back).cloned()
}

impl PaymentOpGenerator {
    /// How many transfers [`Self::next`] takes.
    pub const FRESH: usize = 4;

    /// The next operation. `fresh` supplies accounts, amounts, and ids that no account has used. The
    /// operation may hold their debits.
    pub fn next(&mut self, rng: &mut impl Rng, fresh: [Transfer; Self::FRESH]) -> AccountOp {
        let (first, hold) = (fresh[0].clone(), recall(&self.holds, rng));
        let write = match (rng.random_range(0..100), hold, recall(&self.shared, rng)) {
            (0..3, Some(hold), _) => {
                PaymentOp::CaptureRest(hold, first.id().clone(), rng.random_bool(0.4))
            }
            (3..6, Some(hold), _) => {
                PaymentOp::Capture(share_of(&hold, &first, rng), hold.key(), false)
            }
            (6..16, Some(hold), _) => {
                let part = part_of(&hold, &first, 1, rng);
                remember(&mut self.originals, &part);
                PaymentOp::Capture(part, hold.key(), rng.random_bool(0.15))
            }
            (16..18, Some(hold), _) => return AccountOp::Capture(part_of(&hold, &hold, 1, rng)),
            (18..19, Some(hold), _) => return AccountOp::Void(hold.payer(), hold.id().clone()),
            (19..22, Some(hold), _) => return AccountOp::Payment(PaymentOp::Captures(hold.key())),
            (22..24, Some(hold), _) => return AccountOp::Balance(hold.payer(), When::Now),
            (24..30, _, Some(draft)) => {
                return AccountOp::Payment(PaymentOp::Find(draft.transfer.key()));
            }
            (30..36, _, Some(draft)) => PaymentOp::Send(draft),
            (36..40, ..) => {
                return AccountOp::Payment(PaymentOp::Owner(self.reference(&first, rng)));
            }
            (40..42, ..) => {
                return AccountOp::Payment(PaymentOp::Statement(
                    first.payer(),
                    rng.random_range(1..=12),
                ));
            }
            (42..48, ..) => recall(&self.sent, rng).unwrap_or(PaymentOp::Send(first.into())),
            (48..54, ..) => {
                remember(&mut self.holds, &first);
                let lasts = Duration::from_millis(
                    *HOLD_DURATIONS_MS[4..].choose(rng).expect("there are some"),
                );
                let held = self.perhaps_with_reference(first, rng);
                PaymentOp::Hold(Hold::new(held, lasts).expect("a valid duration"))
            }
            (54..59, ..) => PaymentOp::Ordered(self.chain(fresh, rng)),
            (59..68, ..) => PaymentOp::Atomic(self.chain(fresh, rng), false),
            (68..80, _, rival) => {
                let mut drafts = self.chain(fresh, rng);
                drafts.iter().for_each(|draft| remember(&mut self.shared, draft));
                if let Some(rival) = rival.filter(|_| rng.random_bool(0.4)) {
                    drafts.insert(rng.random_range(0..=drafts.len()), rival);
                }
                PaymentOp::Atomic(drafts, true)
            }
            (80..87, ..) => match self.rival(fresh, rng) {
                PaymentOp::Find(sought) => return AccountOp::Payment(PaymentOp::Find(sought)),
                write => write,
            },
            _ => {
                let draft = self.draft(first, rng);
                remember(&mut self.shared, &draft);
                PaymentOp::Send(draft)
            }
        };
        remember(&mut self.sent, &write);
        AccountOp::Payment(write)
    }

    /// A request under an id that others contest, most of which share a debited account but not their payer.
    fn rival(
        &mut self,
        [first, second, ..]: [Transfer; Self::FRESH],
        rng: &mut impl Rng,
    ) -> PaymentOp {
        let earlier = recall(&self.contested, rng).filter(|_| rng.random_bool(0.7));
        let named = earlier.as_ref().unwrap_or(&first);
        let (id, shared) = (named.id().clone(), last_debited(named));
        // A look-up of a transfer finds no hold, so each id is for look-ups or else for holds.
        let is_for_holds = id.as_bytes().last().is_some_and(|last| last % 4 == 0);
        if earlier.is_some() && !is_for_holds && rng.random_bool(0.3) {
            let payer = *debited(named).choose(rng).expect("a transfer has a debit");
            return PaymentOp::Find(TransferKey { payer, id });
        }
        let transfer = also_debiting(shared, id, &first);
        remember(&mut self.contested, &transfer);
        match rng.random_range(0..4) {
            0 => PaymentOp::Atomic(vec![second.into(), transfer.into()], true),
            1 if is_for_holds => {
                let lasts = Duration::from_millis(HOLD_DURATIONS_MS[4]);
                PaymentOp::Hold(Hold::new(transfer, lasts).expect("a valid duration"))
            }
            _ => PaymentOp::Send(transfer.into()),
        }
    }

    /// Two or more transfers, of which some give back what the one before paid.
    fn chain(&mut self, fresh: [Transfer; Self::FRESH], rng: &mut impl Rng) -> Vec<Draft> {
        let mut drafts = Vec::<Draft>::new();
        for transfer in fresh.into_iter().take(rng.random_range(2..=Self::FRESH)) {
            drafts.push(match drafts.last().filter(|_| rng.random_bool(0.4)) {
                Some(before) => part_of(&before.transfer, &transfer, -1, rng).into(),
                None => self.draft(transfer, rng),
            });
        }
        drafts
    }

    fn draft(&mut self, fresh: Transfer, rng: &mut impl Rng) -> Draft {
        let original = self.originals.choose(rng).filter(|_| rng.random_bool(0.5));
        let reverses = original.map(Transfer::key);
        let transfer = original.map_or(fresh.clone(), |original| {
            // This pays back any one debit, and not always the payer's.
            let debited = share_of(original, &fresh, rng);
            part_of(&debited, &fresh, -1, rng)
        });
        if reverses.is_none() && rng.random_bool(0.3) {
            remember(&mut self.originals, &transfer);
        }
        Draft { transfer: self.perhaps_with_reference(transfer, rng), reverses }
    }

    fn perhaps_with_reference(&mut self, transfer: Transfer, rng: &mut impl Rng) -> Transfer {
        let reference = rng.random_bool(0.3).then(|| self.reference(&transfer, rng));
        reference.into_iter().fold(transfer, Transfer::with_reference)
    }

    fn reference(&mut self, fresh: &Transfer, rng: &mut impl Rng) -> Reference {
        let used = recall(&self.references, rng).filter(|_| rng.random_bool(0.4));
        used.unwrap_or_else(|| {
            let reference = Reference::new(fresh.id().as_str()).expect("an id will do");
            remember(&mut self.references, &reference);
            reference
        })
    }
}

/// A transfer with the id of `named`, which does part of what `whole` does between its payer and one
/// payee. With a `sign` of -1 it goes the other way.
pub(super) fn part_of(
    whole: &Transfer,
    named: &Transfer,
    sign: i64,
    rng: &mut impl Rng,
) -> Transfer {
    let debit = whole.legs()[0];
    let credits =
        whole.legs().iter().filter(|leg| leg.amount > 0 && leg.currency == debit.currency);
    let credit = **credits.collect::<Vec<_>>().choose(rng).expect("the legs sum to zero");
    let amount = sign * (credit.amount.min(-debit.amount) / rng.random_range(1..=4)).max(1);
    let legs = [Leg { amount: -amount, ..debit }, Leg { amount, ..credit }];
    Transfer::new(named.id().clone(), legs).expect("a valid transfer")
}

/// A transfer with this `id`, in which `shared` pays along with the payer of `like`, and one of its payees
/// is paid.
fn also_debiting(shared: AccountId, id: TransferId, like: &Transfer) -> Transfer {
    let (debit, credit) = (like.legs()[0], *like.legs().last().expect("it has legs"));
    let mut legs =
        vec![Leg { amount: -1, ..debit }, Leg { amount: 1, account: credit.account, ..debit }];
    if legs.iter().all(|leg| leg.account != shared) {
        legs[1].amount = 2;
        legs.push(Leg { account: shared, amount: -1, ..debit });
    }
    Transfer::new(id, legs).expect("a valid transfer")
}

/// A transfer with the id of `named`, which takes as much as it can of any one of the `held` debits.
fn share_of(held: &Transfer, named: &Transfer, rng: &mut impl Rng) -> Transfer {
    let (debits, credits): (Vec<Leg>, Vec<Leg>) =
        held.legs().iter().partition(|leg| leg.amount < 0);
    let debit = *debits.choose(rng).expect("a transfer has a debit");
    let credit = credits.into_iter().find(|leg| leg.currency == debit.currency);
    let credit = credit.expect("the legs sum to zero");
    let amount = credit.amount.min(-debit.amount);
    let legs = [Leg { amount: -amount, ..debit }, Leg { amount, ..credit }];
    Transfer::new(named.id().clone(), legs).expect("a valid transfer")
}
