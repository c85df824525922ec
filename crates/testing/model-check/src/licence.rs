//! How a new cluster's range gives up its licence (`tally_range`'s `adoption.rs`).
//!
//! The log has at most two entries that matter: `Adopt`, and then a commit that a client was told of.
//! Any disk may be emptied at any time, in any number, and the founder's may go back to how `init`
//! left it. Every election follows a blackout, so it needs every voter. `disks.rs` has the rest of the
//! quorum rule, and terms.

use stateright::{Model, Property};

/// A range that has served never begins again without what it committed.
pub const ONE_HISTORY: &str = "no leader lacks a commit";
/// While no disk is lost, no blackout leaves the range unable to elect a leader.
pub const NEVER_STUCK: &str = "a founding can always go on";

const ADOPTED: u8 = 1;
const SERVED: u8 = 2;

/// Another rule in place of the right one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The range serves as soon as its leader has applied `Adopt`.
    ServesAtOnce,
    /// The leader logs `Adopt` before every store is admitted.
    AdoptsAtOnce,
    /// The licence needs only a majority of the voters.
    SomeVoters,
}

/// The model, and its size.
#[derive(Clone, Copy, Debug)]
pub struct Licence {
    /// How many voters there are.
    pub voters: usize,
    /// The wrong rule, if any.
    pub flaw: Option<Flaw>,
}

/// The disks, and what an observer has seen of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// `None` for an empty disk.
    replicas: Vec<Option<Replica>>,
    leader: Option<usize>,
    has_served: bool,
    has_lost_disk: bool,
    was_rolled_back: bool,
    lost_commit: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    logged: u8,
    flushed: u8,
    is_blank: bool,
}

/// One step, which names the node that it changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names are those of the protocol")]
pub enum Step {
    /// The first node sends the second a snapshot.
    Rescue(usize, usize),
    /// With the voters as a set of bits.
    Elect(usize, u8),
    Propose,
    Append(usize),
    Admit(usize),
    Flush(usize),
    Blackout,
    Empty(usize),
    RollBackFounder,
}

impl State {
    fn count(&self, counts: impl Fn(&Replica) -> bool) -> usize {
        self.replicas.iter().flatten().filter(|it| counts(it)).count()
    }

    fn is_committed(&self, entry: u8) -> bool {
        2 * self.count(|it| it.logged >= entry) > self.replicas.len()
    }

    fn lose(&mut self, node: usize, replica: Option<Replica>) {
        (self.replicas[node], self.leader, self.has_lost_disk) = (replica, None, true);
    }
}

impl Licence {
    fn everyone(&self) -> u8 {
        (1 << self.voters) - 1
    }

    fn wins(&self, state: &State, node: usize, voters: u8) -> bool {
        let Some(own) = state.replicas[node] else { return false };
        let present = (0..self.voters).filter(|voter| voters & (1 << voter) != 0);
        let votes = present.map(|voter| state.replicas[voter].filter(|it| it.logged <= own.logged));
        let Some(votes) = votes.collect::<Option<Vec<_>>>() else { return false };
        let whole = votes.iter().filter(|it| !it.is_blank).count();
        let is_licensed = own.flushed < ADOPTED && whole > 0;
        if voters == self.everyone() {
            return is_licensed || 2 * whole > self.voters;
        }
        is_licensed && self.flaw == Some(Flaw::SomeVoters) && 2 * votes.len() > self.voters
    }

    fn may_propose(&self, state: &State, leader: Replica) -> bool {
        let all = |counts: fn(&Replica) -> bool| state.count(counts) == self.voters;
        match (leader.logged, self.flaw) {
            (0, Some(Flaw::AdoptsAtOnce)) => true,
            (0, _) => all(|it| !it.is_blank),
            (ADOPTED, Some(Flaw::ServesAtOnce)) => leader.flushed == ADOPTED,
            (ADOPTED, _) => all(|it| it.flushed == ADOPTED),
            _ => false,
        }
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        let leader = state.leader.and_then(|node| state.replicas[node]);
        match step {
            Step::Rescue(from, to) => {
                let sent =
                    state.replicas[from].filter(|it| !it.is_blank || it.flushed >= ADOPTED)?;
                let new = Replica { logged: sent.flushed, is_blank: true, ..sent };
                state.replicas[to].get_or_insert(new);
            }
            Step::Elect(node, voters) => {
                self.wins(state, node, voters).then_some(())?;
                state.lost_commit |= state.has_served && state.replicas[node]?.logged < SERVED;
                state.leader = Some(node);
            }
            Step::Propose => {
                self.may_propose(state, leader?).then_some(())?;
                state.replicas[state.leader?].as_mut()?.logged += 1;
            }
            Step::Append(node) => state.replicas[node].as_mut()?.logged = leader?.logged,
            Step::Admit(node) => {
                let replica = state.replicas[node].as_mut()?;
                (replica.logged, replica.is_blank) = (leader?.logged, false);
            }
            Step::Flush(node) => {
                let next = state.replicas[node]?.flushed + 1;
                let replica = state.is_committed(next).then_some(node)?;
                state.replicas[replica].as_mut().filter(|it| it.logged >= next)?.flushed = next;
            }
            Step::Blackout => state.leader = None,
            Step::Empty(node) => state.lose(node, None),
            Step::RollBackFounder => {
                state.lose(0, Some(Replica::default()));
                state.was_rolled_back = true;
            }
        }
        state.has_served |= state.leader.is_some() && state.is_committed(SERVED);
        // Nothing tells a rollback with no witness left from a founding, so the model leaves that out.
        let is_witnessed = !state.has_served || state.count(|it| it.logged == SERVED) > 0;
        (is_witnessed || !state.was_rolled_back).then_some(())
    }
}

impl Model for Licence {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut replicas = vec![None; self.voters];
        replicas[0] = Some(Replica::default());
        let (leader, has_served, has_lost_disk, was_rolled_back, lost_commit) = Default::default();
        vec![State { replicas, leader, has_served, has_lost_disk, was_rolled_back, lost_commit }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Propose, Step::Blackout]);
        steps.extend((!state.was_rolled_back).then_some(Step::RollBackFounder));
        for node in 0..self.voters {
            steps.extend([Step::Append, Step::Admit, Step::Flush, Step::Empty].map(|it| it(node)));
            steps.extend((0..self.voters).map(|to| Step::Rescue(node, to)));
            let with_it = (0..=self.everyone()).filter(|voters| voters & (1 << node) != 0);
            steps.extend(with_it.map(|voters| Step::Elect(node, voters)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        self.take(&mut state, step).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_HISTORY, |_, state: &State| !state.lost_commit),
            Property::always(NEVER_STUCK, |model: &Self, state: &State| {
                let can_elect = (0..model.voters).any(|it| model.wins(state, it, model.everyone()));
                can_elect || state.has_lost_disk || state.replicas.contains(&None)
            }),
            Property::sometimes("the range serves", |_, state: &State| state.has_served),
        ]
    }
}
