//! One transfer, through two-phase commit with parallel commits, recovery, retries and a split. The
//! coordinator logs a *staging record* while the rows log their intents, and the transfer has
//! committed once all of those are durable. A successor that finds a staging record *recovers* it
//! by sending each row an intent query.
//!
//! There are three keys: the transfer's id, the payer's row and the payee's. Each range has a
//! tenure that runs ahead of its log. A message, once sent, may arrive at any time, any number of
//! times, or never. A row may refuse any prepare, as if other transfers had changed it, and a
//! coordinator may give up on any vote, or ignore it and ask again. An attempt may prepare a row in
//! another range before all else, and go on with or without that row's vote. If money is scarce, the
//! payee is told of an *implicit commit*, and spends the credit while that is still an intent.
//!
//! With [`Clocks::Honest`] a tenure has stopped before the next begins. With [`Clocks::Any`] leases
//! overlap: a *deposed* tenure goes on acting on its old state for as long as it likes. It can send
//! any message that does not wait for its log, in which nothing commits any more. Four rules keep a
//! deposed tenure harmless, and each can be left out by a [`Flaw`]:
//!
//! 1. An intent query *bars* its attempt, found or not: the range makes no new intent for another
//!    range's attempt at or below that timestamp. The bar is logged, and a new tenure starts with
//!    it.
//! 2. The answer to an intent query waits for a new log entry.
//! 3. So does the answer "abort" to a decision query, unless it comes from a durable record.
//! 4. An attempt's name has more in it than its timestamp, which a restarted node may repeat.
//!
//! If the payee [revokes](Commit::revokes), it may drop an intent that it has voted for, until the coordinator
//! asks it to *confirm*. It then shows the credit to a reader, which counts as telling the client.
//!
//! If the payee [settles early](Commit::settles_early), a confirmation or an implicit commit lets it make the credit's
//! version before the record is durable. The intent stays, and the log does not say that it has settled. Another payer's
//! credit may then settle too. A successor takes a commit at or below the row's newest version to have settled.

mod promises;
mod story;
mod tenure;

use std::{collections::BTreeSet, ops::RangeInclusive};

use stateright::{Model, Property};

pub use self::promises::{
    ACKNOWLEDGED, ATOMIC, BALANCED, CERTAIN, COVERED, EXACTLY_ONCE, READS_HOLD,
};
use self::tenure::Tenure;

type Time = u8;

const MAX_ATTEMPTS: usize = 2;
const ROWS: [usize; 2] = [0, 1];
const PAYER: usize = 0;
const PAYEE: usize = 1;
/// The timestamp of the one read, which is as high as any clock stamps an attempt.
const READ_AT: Time = MAX_ATTEMPTS as Time;

/// What clocks may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clocks {
    /// Leases are as [`crate::lease`] shows them to be. Clocks are as slow as that allows.
    Honest,
    /// Leases overlap, a tenure starts above only what was logged, and attempts get their
    /// timestamps in any order, or the same one.
    Any,
}

/// A rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Rules 1 to 3 are all left out, so the lease is the only fence.
    LeaseOnly,
    /// Rule 1: an intent query is logged, but the tenure that took it bars nothing.
    IntentQueryDoesNotBar,
    /// Rule 1: an intent query bars its attempt only if it finds no intent.
    BarsOnlyIfAbsent,
    /// Rule 1: an intent query's log entry does not carry the attempt's timestamp.
    BarIsNotLogged,
    /// Rule 1: a new tenure starts with nothing barred.
    SuccessorForgetsBar,
    /// Rule 2: an intent query is answered as soon as all earlier work is durable.
    IntentQueryNeedsNoEntry,
    /// Rule 3: so is a decision query that finds no record.
    AbortNeedsNoEntry,
    /// Rule 4: attempts that have one timestamp are taken for one attempt.
    NoIncarnation,
    /// A withdrawal takes no account of the payer's undecided debits.
    IgnoresIntents,
    /// An intent that is stamped above its commit timestamp is settled like any other.
    KeepsLateCopies,
    /// Rows are told the decision before the record is durable.
    ResolvesEarly,
    /// A row is told of an implicit commit before the staging record is durable.
    AnnouncesEarly,
    /// A new tenure does not start above what the last one served.
    ForgetsFloor,
    /// A coordinator takes a revocable vote for a firm one.
    SkipsConfirmation,
    /// It asks for the confirmation before its staging record is durable.
    ConfirmsEarly,
    /// It aborts if the confirmation gets no answer.
    ConfirmationTimesOut,
    /// A tenure revokes a vote that an earlier tenure gave.
    RevokesInherited,
    /// A vote stays revocable after an intent query has found it.
    RevokesQueried,
    /// A revocation does not bar its attempt.
    RevocationDoesNotBar,
    /// An intent that settles early is removed as any other is.
    SettledIntentGoes,
    /// A successor settles every intent that it inherits, once that has committed.
    SettlesAgain,
    /// It takes an intent to have settled if its *prepare* timestamp is at or below the row's newest version.
    ComparesPrepareTimestamp,
}

/// The model, and its size.
#[derive(Clone, Copy, Debug)]
pub struct Commit {
    /// What clocks may do.
    pub clocks: Clocks,
    /// Whether the payee's row starts out in a range of its own.
    pub payee_apart: bool,
    /// How many attempts there may be, up to two.
    pub attempts: u8,
    /// How many tenures may end without warning.
    pub failures: u8,
    /// How many splits there may be.
    pub splits: u8,
    /// Whether the payee's row may be read, which pushes its timestamps above the payer's.
    pub reads: bool,
    /// Whether the payer can pay only once, and a rival withdrawal wants the same money.
    pub scarce: bool,
    /// Whether the payee's votes are revocable.
    pub revokes: bool,
    /// Whether the payee may settle a credit before its record is durable. The payer's row may then be read too.
    pub settles_early: bool,
    /// The rule to leave out, if any.
    pub flaw: Option<Flaw>,
}

/// One try at the transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Attempt {
    /// Counted from 1. It stands for the timestamp together with the node's incarnation.
    name: u8,
    /// What it offers to its rows.
    timestamp: Time,
}

/// What ranges keep in their logs. Each uses the parts that belong to its keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Data {
    staging_record: Option<Attempt>,
    record: Option<Record>,
    rows: [Row; 2],
    /// The highest timestamp that has been logged.
    high: Time,
    /// Whether the rival withdrawal has taken the payer's money.
    is_withdrawn: bool,
    /// The commit timestamp that the payee counted on, if it has spent its credit.
    spent_above: Option<Time>,
}

impl Data {
    fn note_timestamp(&mut self, timestamp: Time) {
        self.high = self.high.max(timestamp);
    }

    /// How often the payer's money has been taken.
    fn debits(&self) -> u8 {
        self.rows[PAYER].versions + u8::from(self.is_withdrawn)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Row {
    /// Each attempt's prepare timestamp.
    intents: [Option<Time>; MAX_ATTEMPTS],
    /// How often the transfer has been applied, and at what timestamp it last was.
    versions: u8,
    written: Time,
    /// The timestamp of another payer's credit, or zero if that has not come.
    other_credit: Time,
}

impl Row {
    fn intent(&mut self, attempt: Attempt) -> &mut Option<Time> {
        &mut self.intents[usize::from(attempt.name) - 1]
    }

    /// The timestamp of its newest version.
    fn newest(&self) -> Time {
        self.written.max(self.other_credit)
    }

    fn has_intents(&self) -> bool {
        self.intents.iter().any(Option::is_some)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Record {
    attempt: Attempt,
    /// `None` if it was refused.
    committed: Option<Time>,
}

/// Names a round, whose votes no other round counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct RoundId {
    attempt: Attempt,
    kind: RoundKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum RoundKind {
    /// The attempt itself, which was the transfer's first or its second.
    Original(u8),
    /// Its recovery, by the tenure that began with this many failures and splits behind it.
    Recovery(u8),
    /// The last step of the attempt itself, if it has a revocable vote.
    Confirmation,
}

impl RoundId {
    fn is_recovery(self) -> bool {
        matches!(self.kind, RoundKind::Recovery(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Vote {
    Prepared(Time),
    Revocable(Time),
    Refused,
    Unprepared,
    /// The range makes no new intent for an attempt at or below this timestamp.
    Barred(Time),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Prepare(RoundId, usize),
    QueryIntent(RoundId, usize),
    Vote(RoundId, usize, Vote),
    /// To the payee: the attempt commits at this timestamp if the payee still has its intent.
    Confirm(RoundId, Time),
    /// To any row: the commit timestamp, or `None` for an abort.
    Decision(Attempt, Option<Time>),
    /// To the payee: the staging record and all intents are durable, and make this timestamp.
    ImplicitCommit(Attempt, Time),
    /// To the client.
    Outcome(Record),
    /// To the client: this attempt changed nothing, and never will.
    Unavailable(Attempt),
}

/// The ranges, and every message that has been sent and could still matter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    tenures: Vec<Tenure>,
    network: BTreeSet<Message>,
    attempts: Vec<Attempt>,
    failures: u8,
    splits: u8,
    /// Whether the payee's row was read at [`READ_AT`], and found unchanged.
    was_read: bool,
}

/// One step, of one tenure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    index: usize,
    kind: StepKind,
    /// These two only describe the tenure to whoever reads a counterexample.
    holds_id: bool,
    is_deposed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum StepKind {
    /// The client sends the transfer, perhaps again.
    Submit {
        clock: Time,
        refuse: bool,
    },
    /// The same, but an earlier attempt aborted at this row (wait-die), which is in another range,
    /// so this attempt prepares the row first.
    Lead {
        clock: Time,
        row: usize,
    },
    /// The row that was asked first has said that it admitted its operation. That promises nothing,
    /// so the model lets the coordinator hear it at any time.
    GoOn,
    Receive {
        message: Message,
        row: usize,
        refuse: bool,
    },
    /// Some row asks how an attempt ended.
    QueryDecision(Attempt),
    TimeOut,
    Read,
    Withdraw,
    Revoke(Attempt),
    SettleEarly(Attempt),
    /// Another payer's credit settles into the payee's row, at this timestamp.
    OtherCredit(Time),
    /// The payer's row is read, which pushes its timestamps above the payee's.
    ReadPayer,
    /// The oldest entry in the log commits.
    Replicate,
    Fail,
    /// The keys from this row on become a range of their own.
    Split(usize),
}

impl StepKind {
    /// Whether it serves another range or the rival, and so moves no round on.
    fn is_request(self) -> bool {
        match self {
            Self::Receive { message, .. } => !matches!(message, Message::Vote(..)),
            Self::QueryDecision(_) | Self::Withdraw => true,
            _ => false,
        }
    }
}

impl State {
    /// What has been committed, over all ranges.
    fn durable(&self) -> Data {
        let mut data = Data::default();
        self.tenures.iter().for_each(|tenure| tenure.add_durable_to(&mut data));
        data
    }

    /// Drops what can no longer matter, so that states which differ only in that are one.
    fn tidy(&mut self, model: &Commit) {
        let may_start = self.attempts.len() < usize::from(model.attempts);
        self.tenures.retain(|tenure| tenure.can_still_send(may_start));
        let awaited: Vec<_> = self.tenures.iter().flat_map(Tenure::awaited_votes).collect();
        let matters = |message: &Message| match *message {
            Message::QueryIntent(round, row) | Message::Vote(round, row, _) => {
                awaited.contains(&(round, row))
            }
            _ => true,
        };
        self.network.retain(matters);
        let may_end = self.failures < model.failures || self.splits < model.splits;
        self.tenures.iter_mut().for_each(|tenure| tenure.tidy(may_start, may_end, matters));
    }
}

impl Commit {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// A tenure for `keys`, on what `old` committed.
    fn succeed(&self, state: &mut State, old: &Tenure, keys: [bool; 3]) -> Tenure {
        let knows_reads = self.clocks == Clocks::Honest && !self.has(Flaw::ForgetsFloor);
        let served = if state.was_read && knows_reads { READ_AT } else { 0 };
        let mut next =
            old.successor(self, keys, served, state.failures + state.splits, &mut state.network);
        if self.has(Flaw::RevokesInherited) {
            next.adopt_votes(&state.attempts);
        }
        next
    }

    /// What a clock may read when the next attempt starts.
    fn readings(&self, state: &State) -> RangeInclusive<Time> {
        let next = state.attempts.len() as Time + 1;
        match self.clocks {
            Clocks::Any if next <= self.attempts => 1..=self.attempts,
            _ => next..=next,
        }
    }

    /// Names the next attempt's round, if there may be another.
    fn next_round(&self, attempts: &[Attempt], timestamp: Time) -> Option<RoundId> {
        let number = attempts.len() as u8 + 1;
        if number > self.attempts {
            return None;
        }
        let namesake = attempts.iter().find(|earlier| earlier.timestamp == timestamp);
        let attempt = match namesake {
            Some(&earlier) if self.has(Flaw::NoIncarnation) => earlier,
            _ => Attempt { name: number, timestamp },
        };
        Some(RoundId { attempt, kind: RoundKind::Original(number) })
    }
}

impl Model for Commit {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut tenures = vec![Tenure::new([true, true, !self.payee_apart])];
        tenures.extend(self.payee_apart.then(|| Tenure::new([false, false, true])));
        vec![State { tenures, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (index, tenure) in state.tenures.iter().enumerate() {
            let (holds_id, is_deposed) = (tenure.holds_id(), tenure.is_deposed);
            let mut may = |kind| steps.push(Step { index, kind, holds_id, is_deposed });
            for &message in &state.network {
                for row in ROWS.into_iter().filter(|&row| tenure.is_for_it(message, row)) {
                    may(StepKind::Receive { message, row, refuse: false });
                    let frees_the_rest =
                        matches!(message, Message::Vote(..)) && tenure.is_leading();
                    if matches!(message, Message::Prepare(..)) || frees_the_rest {
                        may(StepKind::Receive { message, row, refuse: true });
                    }
                }
            }
            if tenure.holds_id() {
                for clock in self.readings(state) {
                    for refuse in [false, true] {
                        may(StepKind::Submit { clock, refuse });
                    }
                    // Even the first attempt may be the retry of an aborted attempt that the model
                    // leaves out.
                    let is_first = state.attempts.is_empty();
                    if !is_first || self.clocks == Clocks::Any {
                        ROWS.into_iter().for_each(|row| may(StepKind::Lead { clock, row }));
                    }
                }
                state.attempts.iter().for_each(|&attempt| may(StepKind::QueryDecision(attempt)));
                may(StepKind::TimeOut);
                may(StepKind::GoOn);
            }
            if self.reads && !state.was_read && tenure.holds(PAYEE) {
                may(StepKind::Read);
            }
            if self.scarce && tenure.holds(PAYER) {
                may(StepKind::Withdraw);
            }
            if !tenure.is_deposed {
                may(StepKind::Replicate);
                state.attempts.iter().for_each(|&attempt| may(StepKind::Revoke(attempt)));
                if self.settles_early {
                    state.attempts.iter().for_each(|&attempt| may(StepKind::SettleEarly(attempt)));
                    [READ_AT, READ_AT + 2]
                        .into_iter()
                        .for_each(|at| may(StepKind::OtherCredit(at)));
                    if state.attempts.is_empty() && tenure.holds(PAYER) {
                        may(StepKind::ReadPayer);
                    }
                }
                if state.failures < self.failures {
                    may(StepKind::Fail);
                }
                if state.splits < self.splits {
                    ROWS.into_iter().for_each(|row| may(StepKind::Split(row)));
                }
            }
        }
    }

    fn next_state(&self, state: &State, Step { index, kind, .. }: Step) -> Option<State> {
        let before = &state.tenures[index];
        let mut state = state.clone();
        let (tenure, network) = (&mut state.tenures[index], &mut state.network);
        match kind {
            StepKind::Submit { clock, refuse } => {
                let next = self.next_round(&state.attempts, tenure.next_timestamp(clock));
                state.attempts.extend(tenure.submit(self, next, refuse, network)?);
            }
            StepKind::Lead { clock, row } => {
                let next = self.next_round(&state.attempts, tenure.next_timestamp(clock))?;
                tenure.lead(next, row, network)?;
                state.attempts.push(next.attempt);
            }
            StepKind::GoOn => tenure.go_on(self, network)?,
            StepKind::Receive { message, row, refuse } => {
                tenure.receive(self, message, row, refuse, network)?;
            }
            StepKind::QueryDecision(attempt) => tenure.query_decision(self, attempt, network)?,
            StepKind::TimeOut => tenure.time_out(self, network)?,
            StepKind::Read => {
                if !tenure.read(PAYEE) {
                    return None;
                }
                state.was_read = true;
            }
            StepKind::Withdraw => tenure.withdraw(self)?,
            StepKind::Revoke(attempt) => tenure.revoke(self, attempt)?,
            StepKind::SettleEarly(attempt) => tenure.settle_early(self, attempt)?,
            StepKind::OtherCredit(at) => tenure.settle_other_credit(at)?,
            StepKind::ReadPayer => _ = tenure.read(PAYER),
            StepKind::Replicate => tenure.replicate(network)?,
            StepKind::Fail => {
                let mut old = tenure.clone();
                state.failures += 1;
                state.tenures[index] = self.succeed(&mut state, &old, old.keys);
                // A timestamp is repeated only by a restart, which leaves no old tenure behind.
                if self.clocks == Clocks::Any && !self.has(Flaw::NoIncarnation) {
                    old.is_deposed = true;
                    state.tenures.push(old);
                }
            }
            StepKind::Split(row) => {
                let (old, [left, right]) = (tenure.clone(), tenure.halves(row)?);
                state.splits += 1;
                state.tenures[index] = self.succeed(&mut state, &old, left);
                let right = self.succeed(&mut state, &old, right);
                state.tenures.insert(index + 1, right);
            }
        }
        // An entry that never commits only holds back later answers, as a slow network can too.
        // So a deposed tenure is left free to answer other requests as if this one had not come.
        if before.is_deposed && kind.is_request() {
            state.tenures[index] = before.clone();
        }
        state.tidy(self);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::all(self)
    }

    /// A flaw could apply the transfer without end.
    fn within_boundary(&self, state: &State) -> bool {
        state.tenures.iter().all(|tenure| tenure.memory().rows.iter().all(|row| row.versions <= 2))
    }
}
