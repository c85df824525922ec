//! The leader check for each pair of nodes (`tally_range`'s `leader_checks.rs`).
//!
//! One node leads a range of three voters, and never learns that it was deposed, as if it had been
//! suspended. It has one strong read to serve. One follower has left it already. The other may vote in
//! a newer term, defect in some other range, close its replica and open it again, and restart.
//! The leader may take any message that was ever sent, at any time, and again. `disks.rs` has the rule
//! for voters that forget their terms.

use std::collections::BTreeSet;

use stateright::{Model, Property};

/// A read that arrived after a successor was elected is never served.
pub const NO_STALE_READ: &str = "no deposed leader serves a read";
/// A defection in another range keeps no read waiting for good.
pub const SERVES_AGAIN: &str = "a read is served after a defection";

const MAX_DEFECTIONS: u8 = 1;
const MAX_RESTARTS: u8 = 1;
const MAX_ROUNDS: u8 = 2;
const MAX_MESSAGES: usize = 4;

/// Another rule in place of the right one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A read makes do with a round that had begun when it arrived.
    EarlierRound,
    /// A newer term is not counted as a defection.
    UncountedVote,
    /// Nor is the closing of a replica, whose successor knows nothing of its promise.
    UncountedClose,
    /// The leader keeps a promise of a follower that has restarted.
    KeepsPromise,
}

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct LeaderChecks {
    /// The wrong rule, if any.
    pub flaw: Option<Flaw>,
}

/// The leader, and the follower that decides both the election and the read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    leader: Leader,
    follower: Follower,
    /// Everything that the follower has sent.
    sent: BTreeSet<Message>,
    /// The round that the read waits for, and whether a successor had been elected when it arrived.
    read: Option<(u8, bool)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    round: u8,
    /// The follower's incarnation, as last heard.
    heard: u8,
    promise: Option<Message>,
    answer: Option<Message>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Follower {
    incarnation: u8,
    defections: u8,
    has_allegiance: bool,
    has_voted: bool,
}

/// A promise of a lease, or the answer to a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Message {
    incarnation: u8,
    defections: u8,
    /// `None` for a promise.
    round: Option<u8>,
}

/// One step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names are those of the protocol")]
pub enum Step {
    ReadArrives,
    BeginRound,
    Promise,
    Answer(u8),
    Vote,
    DefectElsewhere,
    Reopen,
    Restart,
    Receive(Message),
}

impl State {
    fn may_serve(&self) -> bool {
        let Leader { promise: Some(promise), answer: Some(answer), .. } = self.leader else {
            return false;
        };
        self.read.is_some_and(|(round, _)| answer.round >= Some(round))
            && answer.defections <= promise.defections
    }
}

impl Follower {
    fn defect(&mut self, is_counted: bool) {
        self.defections += u8::from(self.has_allegiance && is_counted);
        self.has_allegiance = false;
    }

    fn message(self, round: Option<u8>) -> Message {
        Message { incarnation: self.incarnation, defections: self.defections, round }
    }
}

impl Model for LeaderChecks {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, State { leader, follower, sent, read }: &State, steps: &mut Vec<Step>) {
        let possible = [
            (Step::ReadArrives, read.is_none()),
            (Step::BeginRound, leader.round < MAX_ROUNDS),
            (Step::Promise, !follower.has_voted),
            (Step::Vote, !follower.has_voted),
            (Step::DefectElsewhere, follower.defections < MAX_DEFECTIONS),
            (Step::Reopen, follower.has_allegiance && follower.defections < MAX_DEFECTIONS),
            (Step::Restart, follower.incarnation < MAX_RESTARTS),
        ];
        steps.extend(possible.into_iter().filter_map(|(step, may)| may.then_some(step)));
        steps.extend((1..=leader.round).map(Step::Answer));
        steps.extend(sent.iter().copied().map(Step::Receive));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let State { leader, follower, sent, read } = &mut next;
        let lacks = |flaw| self.flaw != Some(flaw);
        match step {
            Step::ReadArrives => {
                let round = leader.round + u8::from(lacks(Flaw::EarlierRound));
                *read = Some((round, follower.has_voted));
            }
            Step::BeginRound => leader.round += 1,
            Step::Promise => {
                follower.has_allegiance = true;
                sent.insert(follower.message(None));
            }
            Step::Answer(round) => _ = sent.insert(follower.message(Some(round))),
            Step::Vote => {
                follower.has_voted = true;
                follower.defect(lacks(Flaw::UncountedVote));
            }
            Step::DefectElsewhere => follower.defections += 1,
            Step::Reopen => follower.defect(lacks(Flaw::UncountedClose)),
            Step::Restart => {
                let (incarnation, has_voted) = (follower.incarnation + 1, follower.has_voted);
                *follower = Follower { incarnation, has_voted, ..Follower::default() };
            }
            Step::Receive(message) => {
                if message.incarnation != leader.heard {
                    (leader.heard, leader.answer) = (message.incarnation, None);
                    leader.promise.take_if(|_| lacks(Flaw::KeepsPromise));
                }
                match message.round {
                    None => leader.promise = Some(message),
                    Some(_) => leader.answer = Some(message),
                }
            }
        }
        (next.sent.len() <= MAX_MESSAGES).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_STALE_READ, |_, state: &State| {
                !(state.may_serve() && matches!(state.read, Some((_, true))))
            }),
            Property::sometimes(SERVES_AGAIN, |_, state: &State| {
                state.may_serve() && state.leader.answer.is_some_and(|it| it.defections > 0)
            }),
        ]
    }
}
