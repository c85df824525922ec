//! One range's leases, among three replicas whose clocks are uncertain.
//!
//! Time may tick between any two steps, so a process can pause anywhere. Each step reads its clock
//! anew, and gets an interval with the true time at one end or the other.
//!
//! The real lease duration adapts, and real elections wait for timers. Here each heartbeat asks for
//! any duration, and an election may come at any time, so safety is shown to rest on neither. A
//! tenure outlives a lapse of its lease, and serves again if the lease is renewed.
//!
//! Two things keep the states few. The present is always the same number, and a tick moves all
//! else into the past, so time need never stop. And the replicas, being alike, are sorted after
//! every step, so their indices in a trace are places and not names.

use stateright::{Model, Property};

type Time = u8;
type Term = u8;

const REPLICAS: usize = 3;
/// How far beyond its `latest` a leader's heartbeat may ask its followers to promise.
const MIN_LEASE_DURATION: Time = 0;
const MAX_LEASE_DURATION: Time = 2;
/// The width of a clock's interval.
const ERROR: Time = 2;
/// The true time. Zero stands for every time that no clock can still take for the present.
const NOW: Time = ERROR + 1;
/// A leader asks for nothing further than this beyond its `earliest`.
const MAX_LEASE_AHEAD: Time = MAX_LEASE_DURATION + ERROR;

/// No tenure acts once a later one has begun.
pub const DISJOINT: &str = "leases are disjoint";
/// A tenure's floor is at least the highest timestamp served before it.
pub const ABOVE: &str = "a tenure starts above all that was served";

/// A rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A new leader does not wait for its predecessors' leases to pass.
    NoWait,
    /// It waits only until they *may* have passed.
    WaitsOnLatest,
    /// A leader serves for as long as its lease *may* not have ended.
    ServesOnEarliest,
    /// A restarted replica believes that it has promised nothing.
    ForgetsPromises,
    /// It believes that it has promised no more than the shortest lease, which is the usual one.
    AssumesShortestLease,
}

/// The model, and its size.
#[derive(Clone, Copy, Debug)]
pub struct Leases {
    /// How many elections there may be.
    pub terms: Term,
    /// How many restarts there may be.
    pub restarts: u8,
    /// The rule to leave out, if any.
    pub flaw: Option<Flaw>,
}

/// The replicas, their log, and what an observer has seen of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; REPLICAS],
    restarts: u8,
    /// All that matters of the log: whether the last tenure has not closed, and the last `Close`.
    is_open: bool,
    closed_at: Time,
    /// The highest timestamp served.
    served: Time,
    overlapped: bool,
    started_low: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    term: Term,
    promised: Time,
    promised_before_term: Time,
    leader: Option<Leader>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Leader {
    /// The most that it and a follower have both promised. Two of three are a quorum.
    lease_end: Time,
    /// The least that any quorum says it promised to earlier leaders.
    predecessors_end: Option<Time>,
    tenure: Option<Tenure>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Tenure {
    /// Its floor, or the highest timestamp that it has served since.
    high: Time,
    /// Whether a later one has begun. Only the observer knows.
    is_succeeded: bool,
}

/// One step. The first replica acts, and the second completes its quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names are those of the protocol")]
pub enum Step {
    Tick,
    Elect(usize, usize),
    Renew(usize, usize, Clock, Time),
    Open(usize, usize, Clock),
    Serve(usize, Clock),
    Close(usize, usize),
    Restart(usize),
}

/// A reading of a clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Clock {
    earliest: Time,
    latest: Time,
}

impl Replica {
    fn enter(&mut self, term: Term) {
        if term > self.term {
            (self.term, self.promised_before_term, self.leader) = (term, self.promised, None);
        }
    }
}

impl State {
    fn tick(&mut self) {
        let mut times = vec![&mut self.closed_at, &mut self.served];
        for replica in &mut self.replicas {
            times.extend([&mut replica.promised, &mut replica.promised_before_term]);
            if let Some(Leader { lease_end, predecessors_end, tenure }) = &mut replica.leader {
                times.push(lease_end);
                times.extend(predecessors_end);
                times.extend(tenure.as_mut().map(|tenure| &mut tenure.high));
            }
        }
        times.into_iter().for_each(|time| *time = time.saturating_sub(1));
    }

    fn tenures(&self) -> impl Iterator<Item = (Leader, Tenure)> {
        self.replicas.iter().filter_map(|replica| Some((replica.leader?, replica.leader?.tenure?)))
    }

    /// The leader at `index`, if `follower` has not moved on to a later term.
    fn lead(&mut self, index: usize, follower: usize) -> Option<&mut Leader> {
        let term = self.replicas[index].term;
        if self.replicas[follower].term > term {
            return None;
        }
        self.replicas[follower].enter(term);
        self.replicas[index].leader.as_mut()
    }

    fn renew(&mut self, index: usize, follower: usize, until: Time) -> Option<()> {
        self.lead(index, follower)?;
        let mut before = 0;
        for backer in [index, follower] {
            let backer = &mut self.replicas[backer];
            backer.promised = backer.promised.max(until);
            before = before.max(backer.promised_before_term);
        }
        let leader = self.lead(index, follower)?;
        leader.lease_end = leader.lease_end.max(until);
        leader.predecessors_end = Some(leader.predecessors_end.unwrap_or(before).min(before));
        Some(())
    }
}

impl Leases {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn open(&self, state: &mut State, index: usize, follower: usize, clock: Clock) -> Option<()> {
        let leader = *state.lead(index, follower)?;
        if leader.tenure.is_some() || clock.latest >= leader.lease_end {
            return None;
        }
        let mut floor = state.closed_at;
        if state.is_open {
            let end = leader.predecessors_end?;
            let passed = if self.has(Flaw::WaitsOnLatest) { clock.latest } else { clock.earliest };
            // The last tenure did not close, so its lease must first have ended for certain.
            if passed <= end && !self.has(Flaw::NoWait) {
                return None;
            }
            floor = floor.max(end);
        }
        state.started_low |= floor < state.served;
        state.is_open = true;
        let leaders = state.replicas.iter_mut().filter_map(|replica| replica.leader.as_mut());
        for tenure in leaders.filter_map(|leader| leader.tenure.as_mut()) {
            tenure.is_succeeded = true;
        }
        state.lead(index, follower)?.tenure = Some(Tenure { high: floor, is_succeeded: false });
        Some(())
    }

    fn serve(&self, state: &mut State, index: usize, clock: Clock) -> Option<()> {
        let leader = state.replicas[index].leader.as_mut()?;
        let now = if self.has(Flaw::ServesOnEarliest) { clock.earliest } else { clock.latest };
        if now >= leader.lease_end {
            return None;
        }
        let tenure = leader.tenure.as_mut()?;
        tenure.high = tenure.high.max(clock.latest);
        state.served = state.served.max(clock.latest);
        state.overlapped |= tenure.is_succeeded;
        Some(())
    }
}

impl Model for Leases {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let clocks = [(NOW - ERROR, NOW), (NOW, NOW + ERROR)];
        let clocks = clocks.map(|(earliest, latest)| Clock { earliest, latest });
        steps.push(Step::Tick);
        for index in 0..REPLICAS {
            steps.extend((state.restarts < self.restarts).then_some(Step::Restart(index)));
            steps.extend(clocks.map(|clock| Step::Serve(index, clock)));
            for other in (0..REPLICAS).filter(|&other| other != index) {
                steps.extend([Step::Elect(index, other), Step::Close(index, other)]);
                for duration in MIN_LEASE_DURATION..=MAX_LEASE_DURATION {
                    steps.extend(clocks.map(|clock| Step::Renew(index, other, clock, duration)));
                }
                steps.extend(clocks.map(|clock| Step::Open(index, other, clock)));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Tick => state.tick(),
            Step::Elect(index, voter) => {
                let term = state.replicas[index].term.max(state.replicas[voter].term) + 1;
                if term > self.terms {
                    return None;
                }
                state.replicas[voter].enter(term);
                state.replicas[index].enter(term);
                state.replicas[index].leader = Some(Leader::default());
            }
            Step::Renew(index, follower, clock, duration) => {
                state.renew(index, follower, clock.latest + duration)?
            }
            Step::Open(index, follower, clock) => self.open(&mut state, index, follower, clock)?,
            Step::Serve(index, clock) => self.serve(&mut state, index, clock)?,
            Step::Close(index, follower) => {
                let tenure = state.lead(index, follower)?.tenure.take()?;
                (state.is_open, state.closed_at) = (false, tenure.high);
            }
            Step::Restart(index) => {
                let promised = match self.flaw {
                    Some(Flaw::ForgetsPromises) => 0,
                    Some(Flaw::AssumesShortestLease) => NOW + MIN_LEASE_DURATION + ERROR,
                    _ => NOW + MAX_LEASE_AHEAD,
                };
                let replica = &mut state.replicas[index];
                (replica.promised, replica.promised_before_term) = (promised, promised);
                replica.leader = None;
                state.restarts += 1;
            }
        }
        state.replicas.sort();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DISJOINT, |_, state: &State| !state.overlapped),
            Property::always(ABOVE, |_, state: &State| !state.started_low),
            Property::sometimes("a closed range opens at once", |_, state: &State| {
                state.tenures().any(|(leader, _)| leader.predecessors_end > Some(NOW))
            }),
            Property::sometimes("a paused leader is succeeded", |_, state: &State| {
                state.tenures().any(|(_, tenure)| tenure.is_succeeded)
            }),
        ]
    }
}
