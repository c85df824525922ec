//! One thread of load. It has connections of its own, and shares nothing per request.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::{RngExt, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use tally_checker::{Event, Failure, Op, Recorder};
use tally_client::{
    Account, AccountId, AsOf, Client, Counters, Error, Receipt, Status, Timestamp, Transfer, When,
};
use tally_clock::Timer;
use tally_ledger::keys;
use tally_types::DataRequest;
use tally_workload::recorder::{self as record, AccountOp, AccountOpResult};

use crate::{
    WAIT_TIMEOUT,
    distributed::HostClock,
    gateway::{Gateways, translate},
    meter::{Ending, Meter},
    workload::{Action, HistoryKind, Moment},
};

/// The most requests sent before answers get a turn.
const BURST: usize = 2048;
/// How many refused transfers are looked up afterwards. Any other shows in the final balances.
const REFUSALS_KEPT: usize = 2000;
const PARALLEL_SETTLING: usize = 2048;
/// What a thread has yet to send of a surge this long after its end stays unsent, or the surge would go on.
const MAX_SURGE_OVERRUN: Duration = Duration::from_millis(50);

/// When the load starts, on this machine's clock and roughly on the cluster's.
#[derive(Clone)]
pub struct Origin {
    pub instant: Instant,
    pub timestamp: Timestamp,
    /// The history's clock, if several machines share the run.
    pub host: Option<HostClock>,
}

impl Origin {
    /// Bounds, on the history's clock, on a request that was `sent` and has ended `now`, and how far
    /// that clock may be wrong.
    #[inline]
    pub fn span(&self, sent: Duration, now: Duration) -> ([u64; 2], Duration) {
        match &self.host {
            None => ([sent.as_nanos() as u64, now.as_nanos() as u64], Duration::ZERO),
            Some(host) => host.since(self.instant + sent).unwrap_or(([0, u64::MAX], Duration::MAX)),
        }
    }
}

/// Where one worker records its answers. Only its own thread takes the lock.
pub struct WorkerLog {
    origin: Origin,
    meter: Meter,
    recorder: Recorder,
    /// How many of the schedule's requests have ended.
    ended: usize,
    unknown: Vec<Transfer>,
    refused: Vec<Transfer>,
    /// The account operations whose outcome is unknown.
    account_ops: Vec<AccountOp>,
    findings: Findings,
}

impl WorkerLog {
    pub fn new(origin: &Origin, meter: Meter, recorder: Recorder) -> Self {
        let (ended, unknown, refused, account_ops, findings) = Default::default();
        let origin = origin.clone();
        Self { origin, meter, recorder, ended, unknown, refused, account_ops, findings }
    }

    /// Returns when the request ended.
    #[inline(always)]
    fn record(&mut self, sent: Duration, op: Op) -> Duration {
        let now = self.origin.instant.elapsed();
        let ([start, end], error) = self.origin.span(sent, now);
        self.findings.clock_error = self.findings.clock_error.max(error);
        self.recorder.record(Event { start, end, op });
        now
    }
}

/// A request under way.
struct PendingRequest {
    log: Arc<Mutex<WorkerLog>>,
    /// When it was due and when it was sent, in nanoseconds. With `Duration`s, a read's callback would
    /// take two lines of the processor's cache.
    times: [u64; 2],
    kind: Option<HistoryKind>,
}

impl PendingRequest {
    fn start(&self) -> Duration {
        Duration::from_nanos(self.times[1])
    }

    #[inline(always)]
    fn close(self, op: Result<Op, Error>, done: Ending, failed: Ending) {
        let mut log = self.log.lock();
        log.ended += 1;
        log.findings.unintelligible += u64::from(matches!(op, Err(Error::Unintelligible)));
        let (ending, now) = match op {
            Ok(op) => (done, log.record(self.start(), op)),
            Err(_) => (failed, log.origin.instant.elapsed()),
        };
        log.meter.count(ending.of_kind(self.kind), Duration::from_nanos(self.times[0]), now);
    }

    fn read(self, op: Result<Op, Error>) {
        self.close(op, Ending::Read, Ending::ReadFailed);
    }

    #[inline]
    fn balance(self, id: AccountId, when: When, answer: Result<AsOf<Option<Account>>, Error>) {
        match answer {
            Ok(AsOf { timestamp, ref value }) => {
                let op = record::balance(when, timestamp, id, value.as_ref());
                self.close(Ok(op), Ending::Read, Ending::ReadFailed);
            }
            Err(error) => self.read(Err(error)),
        }
    }

    fn transfer(self, transfer: Transfer, answer: Result<Receipt, Error>, first: bool) {
        let op = record::transfer(&transfer, &answer);
        let ending = match &answer {
            Ok(_) if !first => Ending::Other,
            Err(_) if !first => Ending::RepeatFailed,
            Ok(Receipt { status: Status::Committed, .. }) => Ending::Committed,
            Ok(_) => Ending::Declined,
            Err(Error::IdConflict(_)) => Ending::IdConflict,
            Err(error) => Ending::Failed(error.code()),
        };
        if let Err(error) = answer {
            let mut log = self.log.lock();
            log.findings.unintelligible += u64::from(error == Error::Unintelligible);
            match record::failure(&error) {
                Failure::Unknown => log.unknown.push(transfer),
                Failure::Refused if log.refused.len() < REFUSALS_KEPT => log.refused.push(transfer),
                Failure::Refused | Failure::Conflict | Failure::Excluded => {}
            }
        }
        self.close(Ok(op), ending, ending);
    }
}

/// Sends an account operation and records it. Fails if the operation got no answer.
async fn run_account_op(
    log: &Mutex<WorkerLog>,
    client: &Client,
    account_op: &AccountOp,
) -> Result<(), Error> {
    let start = log.lock().origin.instant.elapsed();
    let AccountOpResult { ops, result } = account_op.run(client).await;
    let mut log = log.lock();
    log.findings.unintelligible += u64::from(result == Err(Error::Unintelligible));
    for op in ops {
        log.record(start, op);
    }
    result.map(drop)
}

/// What a worker has to tell, beyond its meter and its history.
#[derive(Default, Serialize, Deserialize)]
pub struct Findings {
    /// Of each client.
    pub counters: Vec<Counters>,
    /// Answers that made no sense, and so cannot go into the history.
    pub unintelligible: u64,
    /// The most that any time in the history may be wrong by.
    pub clock_error: Duration,
}

impl Findings {
    pub fn add(&mut self, other: Self) {
        self.counters.extend(other.counters);
        self.unintelligible += other.unintelligible;
        self.clock_error = self.clock_error.max(other.clock_error);
    }
}

pub struct Worker {
    pub clients: Vec<Client>,
    /// The way for most requests, unless that is through `clients`.
    pub gateways: Option<Gateways>,
    /// Accounts from 1 to this exist throughout.
    pub funded: u64,
    pub log: Arc<Mutex<WorkerLog>>,
    pub origin: Origin,
    pub tick: Duration,
    pub timeout: Duration,
    pub surge_end: Option<Duration>,
}

impl Worker {
    /// Sends each request as it falls due, and returns when all have ended.
    pub async fn offer(
        &self,
        schedule: impl Iterator<Item = (Duration, Action)>,
    ) -> anyhow::Result<()> {
        let (mut timer, mut schedule) = (Timer::default(), schedule.peekable());
        let (mut rng, mut begun): (SmallRng, _) = (rand::make_rng(), 0);
        tokio::time::sleep_until(self.origin.instant.into()).await;
        loop {
            let now = self.origin.instant.elapsed();
            let mut burst = 0;
            while let Some((due, action)) = schedule.next_if(|next| next.0 <= now && burst < BURST)
            {
                let client = match &self.clients[..] {
                    [only] => only,
                    all => &all[rng.random_range(0..all.len())],
                };
                self.send(client, action, due, now);
                burst += 1;
            }
            begun += burst;
            let Some((due, _)) = schedule.peek() else { break };
            let wake = if *due <= now { now } else { (now + self.tick).max(*due) };
            if wake > self.origin.instant.elapsed() {
                timer.sleep_until(self.origin.instant + wake).await?;
            } else {
                // Answers need their turn too.
                tokio::task::yield_now().await;
            }
        }
        while self.log.lock().ended < begun {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    }

    #[inline]
    fn send(&self, client: &Client, action: Action, due: Duration, now: Duration) {
        let (kind, action) = match action {
            Action::History(kind, action) => (Some(kind), *action),
            action => (None, action),
        };
        let is_left_over =
            self.surge_end.is_some_and(|end| due < end && end + MAX_SURGE_OVERRUN < now);
        if now - due > self.timeout || is_left_over {
            let mut log = self.log.lock();
            log.ended += 1;
            return log.meter.count(unsent(&action).of_kind(kind), due, now);
        }
        let times = [due.as_nanos() as u64, now.as_nanos() as u64];
        let pending = PendingRequest { log: self.log.clone(), times, kind };
        match &self.gateways {
            Some(gateways) => self.send_to_gateway(gateways, client, action, pending),
            None => self.send_routed(client, action, pending),
        }
    }

    /// The moment to ask for, in a request that is sent at `now`.
    fn when(&self, moment: Moment, now: Duration) -> When {
        match moment {
            Moment::Now => When::Now,
            Moment::Ago(age) => When::At(self.origin.timestamp + now - age),
            Moment::Within(staleness) => When::Within(staleness),
        }
    }

    /// What cannot be checked this way still goes through `client`. A statement's first page, for
    /// one, does not say which moment it is of.
    fn send_to_gateway(
        &self,
        gateways: &Gateways,
        client: &Client,
        action: Action,
        pending: PendingRequest,
    ) {
        let first = matches!(action, Action::Transfer(_));
        match action {
            Action::Transfer(transfer) | Action::Repeat(transfer) => {
                gateways.send(translate::create_transfer(&transfer), move |reply| {
                    let receipt = reply.and_then(|reply| translate::receipt(&transfer, reply));
                    pending.transfer(*transfer, receipt, first);
                });
            }
            Action::Open(account) => {
                gateways.send(translate::open_account(account), move |reply| {
                    let opened = reply.and_then(|reply| translate::opened(account, reply));
                    pending.close(Ok(record::open(account, &opened)), Ending::Other, Ending::Other);
                })
            }
            Action::Lookup(payer, id) => {
                gateways.send(translate::get_transfer(payer, &id), move |reply| {
                    pending.read(reply.and_then(|reply| translate::lookup(payer, &id, reply)));
                })
            }
            Action::Read(ids, moment) => {
                let when = self.when(moment, pending.start());
                let call = translate::read(&ids, when, |id| (1..=self.funded).contains(&id.0));
                gateways.send(call, move |reply| {
                    pending.read(reply.and_then(|reply| translate::balances(&ids, when, reply)));
                });
            }
            Action::Statement(id, limit, Moment::Ago(age)) => {
                let through = self.origin.timestamp + pending.start() - age;
                gateways.send(translate::list_entries(id, limit, through), move |reply| {
                    pending.read(reply.and_then(|reply| translate::statement(id, through, reply)));
                });
            }
            action => self.send_routed(client, action, pending),
        }
    }

    #[inline]
    fn send_routed(&self, client: &Client, action: Action, pending: PendingRequest) {
        let now = pending.start();
        let when = |moment| self.when(moment, now);
        match action {
            Action::Transfer(transfer) => {
                client.submit_transfer(*transfer, |it, answer| pending.transfer(it, answer, true));
            }
            Action::Repeat(transfer) => {
                client.submit_transfer(*transfer, |it, answer| pending.transfer(it, answer, false));
            }
            Action::Open(account) => client.submit_opening(account, move |answer| {
                pending.close(Ok(record::open(account, &answer)), Ending::Other, Ending::Other);
            }),
            Action::Lookup(payer, id) => {
                client.submit(Transfer::find_request(payer, &id), move |answer| {
                    let found = answer.map_err(Error::from).and_then(|it| Transfer::found(&id, it));
                    pending.read(found.map(|found| record::lookup(payer, &id, found)));
                })
            }
            Action::Read(ids, moment) => read(client, &ids, when(moment), pending),
            Action::Statement(id, limit, moment) => {
                // `Client::statement` does not tell the timestamp, which the checker needs.
                let when = when(moment);
                let request = DataRequest::History { key: keys::account(id), when, limit }.into();
                client.submit(request, move |answer| {
                    pending.read(
                        answer.map_err(Error::from).and_then(|it| record::statement(id, when, it)),
                    );
                });
            }
            Action::AccountOp(mut account_op, moment) => {
                account_op.read_at(when(moment));
                let client = client.clone();
                tokio::spawn(async move {
                    let result = run_account_op(&pending.log, &client, &account_op).await;
                    let mut log = pending.log.lock();
                    log.ended += 1;
                    log.account_ops
                        .extend((result == Err(Error::OutcomeUnknown)).then_some(*account_op));
                });
            }
            Action::Audit(moment) => {
                let (client, when) = (client.with_timeout(WAIT_TIMEOUT / 4), when(moment));
                tokio::spawn(async move {
                    let op = audit(&client, when).await;
                    pending.close(op, Ending::Audited, Ending::AuditFailed);
                });
            }
            Action::History(..) => unreachable!("kinds are not nested"),
        }
    }

    /// Learns the outcome of every transfer in doubt, and makes sure of some that were refused.
    pub async fn settle(self) -> Findings {
        let mut counters = Vec::new();
        for client in &self.clients {
            counters.push(client.counters().await);
        }
        let (client, deadline) = (&self.clients[0], Instant::now() + WAIT_TIMEOUT);
        let unknown = std::mem::take(&mut self.log.lock().unknown);
        let resends =
            stream::iter(unknown).for_each_concurrent(PARALLEL_SETTLING, async |transfer| {
                while Instant::now() < deadline {
                    let start = self.origin.instant.elapsed();
                    let answer = client.transfer(&transfer).await;
                    self.log.lock().record(start, record::transfer(&transfer, &answer));
                    if !answer.is_err_and(|error| error.is_passing()) {
                        break;
                    }
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            });
        resends.await;
        let account_ops = std::mem::take(&mut self.log.lock().account_ops);
        let resends =
            stream::iter(account_ops).for_each_concurrent(PARALLEL_SETTLING, async |account_op| {
                while Instant::now() < deadline
                    && run_account_op(&self.log, client, &account_op)
                        .await
                        .is_err_and(|error| error.is_passing())
                {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            });
        resends.await;
        let refused = std::mem::take(&mut self.log.lock().refused);
        let lookups =
            stream::iter(refused).for_each_concurrent(PARALLEL_SETTLING, async |transfer| {
                let (start, payer, id) =
                    (self.origin.instant.elapsed(), transfer.payer(), transfer.id());
                if let Ok(found) = client.find_transfer(payer, id).await {
                    self.log.lock().record(start, record::lookup(payer, id, found));
                }
            });
        lookups.await;
        let mut findings = Findings { counters, ..self.log.lock().findings };
        findings.unintelligible += self.gateways.as_ref().map_or(0, Gateways::strays);
        findings
    }
}

fn read(client: &Client, ids: &[AccountId], when: When, pending: PendingRequest) {
    if let ([id], When::Now) = (ids, when) {
        let id = *id;
        // The usual read's callback is kept small.
        return client
            .submit_balance(id, when, move |answer| pending.balance(id, When::Now, answer));
    }
    if let [id] = *ids {
        return client.submit_balance(id, when, move |answer| pending.balance(id, when, answer));
    }
    let (client, ids) = (client.clone(), ids.to_vec());
    tokio::spawn(async move {
        let answer = client.balances(&ids, when).await;
        pending
            .read(answer.map(|it| record::read(when, it.timestamp, ids.into_iter().zip(it.value))));
    });
}

/// How a request counts when this thread is too far behind even to send it.
fn unsent(action: &Action) -> Ending {
    match action {
        Action::Transfer(_) => Ending::Failed("unsent"),
        Action::Repeat(_) => Ending::RepeatFailed,
        Action::Open(_) | Action::AccountOp(..) => Ending::Other,
        Action::Lookup(..) | Action::Read(..) | Action::Statement(..) => Ending::ReadFailed,
        Action::Audit(_) => Ending::AuditFailed,
        Action::History(kind, _) => Ending::HistoryFailed(*kind),
    }
}

/// A run on a new cluster may ask for an age greater than the cluster's, and then gets its
/// beginning.
async fn audit(client: &Client, when: When) -> Result<Op, Error> {
    let at = match when {
        When::At(at) => Some(at.max(client.beginning().await?)),
        _ => None,
    };
    Ok(record::audit(at.map_or(when, When::At), client.audit(at).await?))
}
