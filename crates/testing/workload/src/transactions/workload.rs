//! Running random transactions, and learning how each ended.

mod kinds;

use std::{
    cell::{Cell, RefCell},
    ops::Range,
    time::Duration,
};

use tally_client::{
    Client, Cluster, Commit, Ending, Error, KeyRange, NodeId, Receipt, Runtime, Status, Timestamp,
    Unfinished, Via, When,
};
use tally_types::{Failure, Request, Response};

use self::kinds::TxnKind;
use crate::transactions::{
    Payment, Report, Run, RunOutcome, Step,
    recording_txn::{OpenRun, RecordingTxn, text, texts},
};

/// Keys, after the workload's root, at which a split would cut through its transactions. The
/// registers are under `cell/`.
pub const SPLIT_POINTS: [&str; 8] =
    ["cell/", "cell/3", "list/1", "list/2/0002", "order/", "shift/0/3", "shift/0/6", "shift/1/5"];

/// What a workload must know of its surroundings.
pub struct Environment {
    /// The prefix of all the workload's keys and transfer ids. Nothing else may use the prefix.
    pub root: String,
    /// Payments are between accounts 1 to this, which must be at least 2.
    pub accounts: u64,
    /// Nodes are numbered 1 to this.
    pub nodes: u16,
    /// The cluster's retention window.
    pub retention: Duration,
    /// The time, in nanoseconds from any start.
    pub now: Box<dyn Fn() -> u64>,
}

/// Random transactions for any number of clients on one thread, and their history.
pub struct Workload {
    environment: Environment,
    padding: usize,
    /// How many unique numbers have been given out.
    numbers: Cell<u64>,
    /// The number of the order that is being paid.
    orders: Cell<u64>,
    runs: RefCell<Vec<Run>>,
    payments: RefCell<Vec<Payment>>,
    in_doubt: RefCell<Vec<(OpenRun, Commit)>>,
}

/// Sends everything to one node, which is how a follower gets to be asked.
struct Only<C>(C, NodeId);

impl<C: Cluster> Cluster for Only<C> {
    async fn call(&self, request: Request, _: Via) -> Result<Response, Failure> {
        self.0.call(request, Via::Node(self.1)).await
    }
}

fn below(runtime: &impl Runtime, bound: u64) -> u64 {
    runtime.random() as u64 % bound
}

/// Whether a read fell out of the retention window.
fn is_expired(error: &Error) -> bool {
    matches!(error, Error::Invalid(invalid) if invalid.problem.starts_with("is older"))
}

impl Workload {
    /// A workload with an empty history.
    pub fn new(environment: Environment) -> Self {
        let (numbers, orders, runs, payments, in_doubt) = Default::default();
        Self { environment, padding: 0, numbers, orders, runs, payments, in_doubt }
    }

    /// The same workload, but most of its values are longer by this many bytes.
    pub fn with_padding(self, padding: usize) -> Self {
        Self { padding, ..self }
    }

    /// Runs a random transaction or a historical read, or resends a commit whose outcome is
    /// unknown.
    pub async fn step<C: Runtime>(&self, client: &Client<C>) {
        match below(client.cluster(), 8) {
            0 => self.read_historical(client).await,
            1 => _ = self.resolve_one(client).await,
            _ => _ = self.transact(client, &self.draw(client.cluster())).await,
        }
    }

    /// Learns every outcome, and then reads everything. If it fails, it can be called again.
    pub async fn close<C: Runtime>(&self, client: &Client<C>) -> Result<(), Error> {
        while self.resolve_one(client).await? {}
        match self.transact(client, &[TxnKind::ReadAll]).await {
            // A scan visits one range after another, and so can outlast a short window every time.
            Err(error) if is_expired(&error) => {
                self.transact(client, &[TxnKind::ReadAllInParallel]).await
            }
            result => result,
        }
    }

    /// Checks the history so far, which must be closed.
    pub fn report(&self) -> Report {
        self.report_with_lying_clocks(0..0)
    }

    /// As [`Self::report`], if the database's clocks may have lied `during` some time. Runs that
    /// overlap that time must be serializable, but need not keep real-time order or get their whole
    /// retention window.
    pub fn report_with_lying_clocks(&self, during: Range<u64>) -> Report {
        assert!(self.in_doubt.borrow().is_empty(), "some outcomes are still unknown");
        let mut runs = self.runs.borrow().clone();
        for run in runs.iter_mut().filter(|run| run.start < during.end && run.end >= during.start) {
            run.start = 0;
            run.historical = run.historical.map(|_| 0);
            // A commit on a fast clock can have a timestamp that truly lies in the future. A user
            // who asks to read there may be told so. `Environment::now` must be true time for this.
            let asked_for_the_future =
                run.historical.is_some() && run.snapshot > Some(Timestamp(run.end));
            if asked_for_the_future && run.outcome == RunOutcome::TooFarAhead {
                run.outcome = RunOutcome::Failed;
            }
        }
        crate::transactions::check(&runs, self.environment.retention)
    }

    /// Takes the transfers that have been tried, and how each try ended.
    pub fn payments(&self) -> Vec<Payment> {
        self.payments.take()
    }

    fn begin(&self) -> OpenRun {
        let run = Run { start: (self.environment.now)(), ..Run::default() };
        OpenRun::new(RefCell::new((run, None)))
    }

    async fn transact<C: Runtime>(
        &self,
        client: &Client<C>,
        kinds: &[TxnKind],
    ) -> Result<(), Error> {
        let mut last: Option<OpenRun> = None;
        let result = client.transact(|transaction| {
            let txn = RecordingTxn { transaction, open_run: self.begin(), padding: self.padding };
            if let Some(earlier) = last.replace(txn.open_run.clone()) {
                self.end(&earlier, Ok(Ending::Conflict));
            }
            async move { self.act(&txn, kinds).await }
        });
        let ending = match result.await {
            Ok(done) => Ok(Ending::Committed(done.timestamp)),
            Err(Unfinished::Declined(receipt)) => Ok(Ending::Declined(receipt)),
            Err(Unfinished::Duplicate(at)) => Ok(Ending::Duplicate(at)),
            Err(Unfinished::Contended) => Ok(Ending::Conflict),
            Err(Unfinished::Abandoned(error) | Unfinished::Failed(error)) => Err(error),
            Err(Unfinished::InDoubt(commit)) => {
                self.in_doubt.borrow_mut().push((last.expect("it ran"), commit));
                return Err(Error::OutcomeUnknown);
            }
        };
        self.end(&last.expect("it ran"), ending.clone());
        ending.map(drop)
    }

    /// Returns whether there was anything to resolve.
    async fn resolve_one<C: Runtime>(&self, client: &Client<C>) -> Result<bool, Error> {
        let Some((open_run, commit)) = self.in_doubt.borrow_mut().pop() else { return Ok(false) };
        match client.commit(&commit).await {
            Ok(ending) => self.end(&open_run, Ok(ending)),
            Err(error) => {
                // The refusal of this retry says nothing about the original request.
                self.in_doubt.borrow_mut().push((open_run, commit));
                return Err(error);
            }
        }
        Ok(true)
    }

    /// Reads registers at or just before an earlier commit, from the leaseholder or from any node.
    async fn read_historical<C: Runtime>(&self, client: &Client<C>) {
        let runtime = client.cluster();
        let back = below(runtime, 1 << below(runtime, 11)) as usize;
        let earlier =
            self.runs.borrow().iter().rev().skip(back).find_map(|run| match run.outcome {
                RunOutcome::Committed(at) => Some((run.start, at)),
                _ => None,
            });
        let Some((before, at)) = earlier else { return };
        let (open_run, at) = (self.begin(), Timestamp(at.0 - below(runtime, 2)));
        let (node, register) =
            (below(runtime, u64::from(self.environment.nodes) * 2), below(runtime, 12));
        let step = match u16::try_from(node).ok().filter(|node| *node < self.environment.nodes) {
            Some(node) => {
                self.read_registers(
                    &Client::over(Only(runtime.clone(), NodeId(node + 1))),
                    register,
                    at,
                )
                .await
            }
            None => self.read_registers(client, register, at).await,
        };
        {
            let run = &mut open_run.borrow_mut().0;
            (run.historical, run.snapshot) = (Some(before), Some(at));
            run.steps.extend(step.clone());
        }
        self.end(&open_run, step.map(|_| Ending::Committed(at)));
    }

    /// Gets a register, or scans all the registers if none has this number.
    async fn read_registers(
        &self,
        client: &Client<impl Cluster>,
        register: u64,
        at: Timestamp,
    ) -> Result<Step, Error> {
        if register < kinds::REGISTERS {
            let key = self.key(format_args!("cell/{register}"));
            let value = client.get(key.as_bytes(), When::At(at)).await?.value;
            return Ok(Step::Get(key, value.map(text)));
        }
        let range = KeyRange::prefix(self.key("cell/"));
        let page = client.page(&range, at, 100).await?;
        Ok(Step::Scan(range, 100, texts(page.items)))
    }

    fn key(&self, name: impl std::fmt::Display) -> String {
        format!("{}{name}", self.environment.root)
    }

    fn end(&self, open_run: &OpenRun, ending: Result<Ending, Error>) {
        let (mut run, transfer) = open_run.take();
        run.end = (self.environment.now)();
        let wrote = run.steps.iter().any(|step| matches!(step, Step::Write(..)));
        run.outcome = match &ending {
            _ if matches!(run.outcome, RunOutcome::Anomalous(_)) => run.outcome,
            Ok(Ending::Committed(at)) if wrote => RunOutcome::Committed(*at),
            Ok(Ending::Committed(_)) => RunOutcome::Read,
            Ok(Ending::Declined(receipt)) => RunOutcome::Declined(receipt.timestamp),
            Ok(_)
            | Err(
                Error::Overloaded
                | Error::DiskFull
                | Error::Unavailable
                | Error::ClockUncertain
                | Error::Archive(_),
            ) => RunOutcome::Failed,
            Err(error) if is_expired(error) => RunOutcome::Expired,
            Err(Error::Invalid(invalid)) if invalid.is_too_far_ahead => RunOutcome::TooFarAhead,
            Err(error) => RunOutcome::Anomalous(format!("it was told: {error}")),
        };
        if let Some(transfer) = transfer {
            let answer = ending.and_then(|ending| match ending {
                Ending::Committed(timestamp) | Ending::Duplicate(timestamp) => Ok(Receipt {
                    payer: transfer.payer(),
                    timestamp,
                    status: Status::Committed,
                    swept: None,
                }),
                Ending::Declined(receipt) => Ok(receipt),
                Ending::Conflict => Err(Error::Unavailable),
            });
            // To the ledger, whatever had no effect was refused.
            let answer = answer.or(Err(Error::Unavailable));
            self.payments.borrow_mut().push(Payment {
                start: run.start,
                end: run.end,
                transfer,
                answer,
            });
        }
        self.runs.borrow_mut().push(run);
    }
}
