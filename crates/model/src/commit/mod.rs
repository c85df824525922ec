//! One transfer, through commit, recovery, retries and a split.
//!
//! There are three keys: the transfer's id, the payer's row and the payee's. Each range has a
//! tenure that runs ahead of its log. A message, once sent, may arrive at any time, any number of
//! times, or never. A row may refuse any prepare, as if other transfers had changed it, and a
//! coordinator may give up on any vote, or ignore it and ask again. A second attempt may prepare a row
//! in another range before all else. Clocks are as slow as can be, so that a row's floor is
//! all that pushes a timestamp up.

mod promises;
mod tenure;

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub use self::promises::{ACKNOWLEDGED, ATOMIC, EXACTLY_ONCE, READS_HOLD};
use self::tenure::Tenure;

type Time = u8;
/// Counted from 1, and also the timestamp that the attempt offers to its rows.
type Attempt = u8;

const MOST_ATTEMPTS: usize = 2;
const ROWS: [usize; 2] = [0, 1];
/// The timestamp of the one read, which is above what any attempt offers.
const READ_AT: Time = MOST_ATTEMPTS as Time;

/// A rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A deposed tenure goes on acting beside its successor, though it can log nothing.
    NoFence,
    /// An intent that is stamped above its commit timestamp is settled like any other.
    KeepsLateCopies,
    /// Rows are told the verdict before the record is durable.
    ResolvesEarly,
    /// A new tenure does not start above what the last one served.
    ForgetsFloor,
}

/// The model, and its size.
#[derive(Clone, Copy, Debug)]
pub struct Commit {
    /// Whether the payee's row starts out in a range of its own.
    pub payee_apart: bool,
    /// How many attempts there may be, up to two.
    pub attempts: Attempt,
    /// How many tenures may end without warning.
    pub failures: u8,
    /// How many splits there may be.
    pub splits: u8,
    /// Whether the payee's row may be read, which pushes its timestamps above the payer's.
    pub reads: bool,
    /// The rule to leave out, if any.
    pub flaw: Option<Flaw>,
}

/// What ranges keep in their logs. Each uses the parts that belong to its keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Data {
    claim: Option<Attempt>,
    record: Option<Record>,
    rows: [Row; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Row {
    /// Each attempt's prepare timestamp.
    intents: [Option<Time>; MOST_ATTEMPTS],
    /// How often the transfer has been applied, and at what timestamp it last was.
    versions: u8,
    written: Time,
}

impl Row {
    fn intent(&mut self, attempt: Attempt) -> &mut Option<Time> {
        &mut self.intents[usize::from(attempt) - 1]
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
    /// Zero for the attempt itself, and then one more for each tenure that recovers it.
    recovery: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Vote {
    Prepared(Time),
    Refused,
    Unprepared,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Prepare(Attempt, usize),
    Probe(RoundId, usize),
    Vote(RoundId, usize, Vote),
    /// To any row: the commit timestamp, or `None` for an abort.
    Verdict(Attempt, Option<Time>),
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
    attempts: Attempt,
    failures: u8,
    splits: u8,
    /// Whether the payee's row was read at [`READ_AT`], and found unchanged.
    was_read: bool,
}

/// One step, of the tenure with this index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step(usize, Deed);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Deed {
    /// The client sends the transfer, perhaps again.
    Submit {
        refuse: bool,
    },
    /// The same, but an earlier attempt gave way at this row, in another range, so it goes first.
    Lead(usize),
    Receive {
        message: Message,
        row: usize,
        refuse: bool,
    },
    /// Some row asks how an attempt ended.
    Inquire(Attempt),
    GiveUp,
    Read,
    /// The oldest entry in the log commits.
    Replicate,
    Fail,
    /// The keys from this row on become a range of their own.
    Split(usize),
}

impl State {
    /// What has been committed, over all ranges.
    fn durable(&self) -> Data {
        let mut data = Data::default();
        self.tenures.iter().for_each(|tenure| tenure.add_durable_to(&mut data));
        data
    }

    /// Drops the messages of rounds that are over, so that states which differ only in those are one.
    fn tidy(&mut self) {
        let rounds: Vec<_> = self.tenures.iter().filter_map(Tenure::round).collect();
        let matters = |message: &Message| match message {
            Message::Probe(round, _) | Message::Vote(round, ..) => rounds.contains(round),
            _ => true,
        };
        self.network.retain(matters);
        self.tenures.iter_mut().for_each(|tenure| tenure.retain_messages(matters));
    }
}

impl Commit {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// A tenure for `keys`, on what `old` committed.
    fn succeed(&self, state: &mut State, old: &Tenure, keys: [bool; 3]) -> Tenure {
        let floor = if state.was_read && !self.has(Flaw::ForgetsFloor) { READ_AT } else { 0 };
        old.successor(keys, floor, state.failures + state.splits, &mut state.network)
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
            let mut may = |deed| steps.push(Step(index, deed));
            for &message in &state.network {
                for row in ROWS.into_iter().filter(|&row| tenure.is_for_it(message, row)) {
                    may(Deed::Receive { message, row, refuse: false });
                    let frees_the_rest =
                        matches!(message, Message::Vote(..)) && tenure.is_leading();
                    if matches!(message, Message::Prepare(..)) || frees_the_rest {
                        may(Deed::Receive { message, row, refuse: true });
                    }
                }
            }
            if tenure.holds_id() {
                [false, true].into_iter().for_each(|refuse| may(Deed::Submit { refuse }));
                ROWS.into_iter().for_each(|row| may(Deed::Lead(row)));
                (1..=state.attempts).for_each(|attempt| may(Deed::Inquire(attempt)));
                may(Deed::GiveUp);
            }
            if self.reads && !state.was_read && tenure.holds(1) {
                may(Deed::Read);
            }
            if !tenure.is_deposed {
                may(Deed::Replicate);
                if state.failures < self.failures {
                    may(Deed::Fail);
                }
                if state.splits < self.splits {
                    ROWS.into_iter().for_each(|row| may(Deed::Split(row)));
                }
            }
        }
    }

    fn next_state(&self, state: &State, Step(index, deed): Step) -> Option<State> {
        let mut state = state.clone();
        let (tenure, network) = (&mut state.tenures[index], &mut state.network);
        match deed {
            Deed::Submit { refuse } => {
                let next = (state.attempts < self.attempts).then_some(state.attempts + 1);
                state.attempts += u8::from(tenure.submit(self, next, refuse, network)?);
            }
            Deed::Lead(row) => {
                state.attempts += 1;
                (2..=self.attempts).contains(&state.attempts).then_some(())?;
                tenure.lead(state.attempts, row, network)?;
            }
            Deed::Receive { message, row, refuse } => {
                tenure.receive(self, message, row, refuse, network)?;
            }
            Deed::Inquire(attempt) => tenure.inquire(attempt, network)?,
            Deed::GiveUp => tenure.give_up(self, network)?,
            Deed::Read => state.was_read = tenure.read(1).then_some(true)?,
            Deed::Replicate => tenure.replicate(network)?,
            Deed::Fail => {
                let mut old = tenure.clone();
                state.failures += 1;
                state.tenures[index] = self.succeed(&mut state, &old, old.keys);
                old.is_deposed = true;
                state.tenures.extend(self.has(Flaw::NoFence).then_some(old));
            }
            Deed::Split(row) => {
                let (old, [left, right]) = (tenure.clone(), tenure.halves(row)?);
                state.splits += 1;
                state.tenures[index] = self.succeed(&mut state, &old, left);
                let right = self.succeed(&mut state, &old, right);
                state.tenures.insert(index + 1, right);
            }
        }
        state.tidy();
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
