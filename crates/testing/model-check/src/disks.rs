//! One range's Raft log, among voters whose disks are emptied, restored, or rolled back unnoticed.
//!
//! A leader logs one entry when it is elected, and one for each store that it admits. An election
//! is one step, since the vote check makes all of a candidate's votes stand at one moment, and so is
//! the round of heartbeats by which a leader vouches. An acknowledgement goes on counting after the
//! store that sent it is lost, as one that is still in flight would.
//!
//! A restart that loses nothing only makes a replica count for less, so there is no step for it.
//! The replicas, being alike, are sorted after every step, so their indices in a trace are places
//! and not names.

use stateright::{Model, Property};

type Term = u8;
/// Zero is the store that a node was founded with.
type Store = u8;

const MAX_TERMS: usize = 3;

/// Every leader has all that was committed, and commits nothing else in its place.
pub const DURABLE: &str = "a committed entry is never lost";
/// No two leaders have one term.
pub const ONE_LEADER: &str = "a term has one leader";

/// A rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A store that was emptied or restored keeps its id.
    KeepsStoreId,
    /// A new store counts as the node's own once a leader vouches for it.
    OwnBeforeAdmission,
    /// A majority of doubted replicas needs no further voter.
    NoExtraVoter,
    /// A doubted replica takes entries.
    NoVouching,
    /// A candidate takes a voter's word for what its store is worth.
    SenderJudgesItself,
    /// Stores that know that they have forgotten make a majority if every voter is present.
    ForgetfulMajority,
    /// A store that is known to have been put back can be the further voter.
    PutBackIsExtraVoter,
    /// A doubted store counts as the node's own before it has met a quorum.
    OwnBeforeMeeting,
    /// A copy of files is tolerated beside a rollback that nobody can prove. No rule could keep that
    /// promise, and serve beside a plain restart.
    CopyBesideUnnoticed,
}

/// The model, and its size.
#[derive(Clone, Copy, Debug)]
pub struct Disks {
    /// How many voters there are.
    pub voters: usize,
    /// The highest term, which is at most three. The first has a leader from the start.
    pub terms: Term,
    /// How many disks may be lost in all. At any one time, either a minority are lost and know it,
    /// or one is rolled back unnoticed.
    pub losses: u8,
    /// Whether any number of disks may be emptied at once, and replaced processes may come back.
    pub is_harsh: bool,
    /// Whether every loss is a rollback, and volumes that are found out may overlap with one that cannot be.
    pub puts_back: bool,
    /// The rule to leave out, if any.
    pub flaw: Option<Flaw>,
}

/// The replicas, and what an observer has seen of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    replicas: Vec<Replica>,
    losses: u8,
    committed: Vec<Entry>,
    had_leader: [bool; MAX_TERMS + 1],
    lost_entry: bool,
    two_leaders: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Entry {
    term: Term,
    admits: Option<Store>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    term: Term,
    has_voted: bool,
    leads: bool,
    log: Vec<Entry>,
    applied: usize,
    store: Store,
    trust: Trust,
    /// How the disk was lost, until the replica is confirmed.
    loss: Option<Loss>,
    /// The store that was admitted in place of this one, which this one does not know.
    successor: Option<Store>,
    /// How much of the log the leader of each term has been told that the node holds.
    acknowledged: [usize; MAX_TERMS + 1],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Trust {
    Doubted,
    /// With the length of the log of the leader that vouched.
    Vouched(usize),
    #[default]
    Confirmed,
}

/// A way to lose a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[allow(missing_docs, reason = "the module's documentation names them")]
pub enum Loss {
    /// Or known to be an old copy, which a snapshot makes of it.
    Emptied,
    /// A copy of files, or a disk that had been replaced. It is no more than blank.
    Copied,
    /// A volume that is known to have been rolled back, and is marked as one.
    PutBack,
    /// A rollback that any quorum can prove. The node has yet to meet one, and so does not know.
    Provable,
    /// Rolled back on a node that takes every start for a possible rollback.
    Restored,
    Unnoticed,
    /// The node's first process comes back, after the others have applied its store's replacement.
    Replaced,
}

/// What a replica's word is worth in a quorum, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Worth {
    PutBack,
    Blank,
    Restored,
    Own,
    Trusted,
}

/// One step. The first replica acts on the second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names are those of the protocol")]
pub enum Step {
    /// The voters are a set of bits.
    Elect(usize, u8),
    Vouch(usize, usize),
    Append(usize, usize),
    Admit(usize, usize),
    /// Any replica may send one, however stale it is.
    Snapshot(usize, usize),
    /// A copy dates from the founding. A snapshot can make it as recent as any other.
    Lose(usize, Loss),
}

impl Replica {
    fn enter(&mut self, term: Term) {
        if term > self.term {
            (self.term, self.has_voted, self.leads) = (term, false, false);
        }
    }

    fn last(&self) -> (Term, usize) {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len())
    }

    fn is_admitted_within(&self, entries: &[Entry]) -> bool {
        self.store == 0 || entries.iter().any(|entry| entry.admits == Some(self.store))
    }

    fn is_admitted(&self) -> bool {
        self.is_admitted_within(&self.log[..self.applied])
    }

    fn knows_successor_of(&self, other: &Self) -> bool {
        other.successor.is_some_and(|store| self.has_applied_admission_of(store))
    }

    fn has_applied_admission_of(&self, store: Store) -> bool {
        self.log[..self.applied].iter().any(|entry| entry.admits == Some(store))
    }

    fn acknowledge(&mut self) {
        self.acknowledged[usize::from(self.term)] = self.log.len();
    }

    fn log_entry(&mut self, admits: Option<Store>) {
        self.log.push(Entry { term: self.term, admits });
        self.acknowledge();
    }
}

impl State {
    /// Every leader commits what a majority has acknowledged, and every replica that has caught up
    /// is confirmed.
    fn settle(&mut self) {
        for index in 0..self.replicas.len() {
            let Replica { term, leads: true, .. } = self.replicas[index] else { continue };
            let mut held: Vec<_> =
                self.replicas.iter().map(|it| it.acknowledged[usize::from(term)]).collect();
            held.sort_unstable();
            let (held, leader) = (held[(held.len() - 1) / 2], &mut self.replicas[index]);
            let held = held.min(leader.log.len());
            if held > leader.applied && leader.log[held - 1].term == term {
                leader.applied = held;
                let entries = &leader.log[..held];
                self.lost_entry |= entries.iter().zip(&self.committed).any(|(new, old)| new != old);
                if held > self.committed.len() {
                    self.committed = entries.to_vec();
                }
            }
        }
        // Acknowledgements that can commit nothing more would only multiply the states.
        let mut spent = [usize::MAX; MAX_TERMS + 1];
        for leader in self.replicas.iter().filter(|replica| replica.leads) {
            spent[usize::from(leader.term)] = leader.applied;
        }
        for replica in &mut self.replicas {
            for (held, spent) in replica.acknowledged.iter_mut().zip(spent) {
                *held = if *held > spent { *held } else { 0 };
            }
            if matches!(replica.trust, Trust::Vouched(end) if replica.applied >= end)
                && replica.is_admitted()
            {
                (replica.trust, replica.loss) = (Trust::Confirmed, None);
            }
        }
        self.replicas.sort();
    }

    /// The leader at `index`, if `follower` has not moved on to a later term.
    fn lead(&mut self, index: usize, follower: usize) -> Option<Replica> {
        let leader = self.replicas[index].clone();
        if !leader.leads || self.replicas[follower].term > leader.term {
            return None;
        }
        self.replicas[follower].enter(leader.term);
        Some(leader)
    }
}

impl Disks {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn worth(&self, replica: &Replica, is_trusted: bool) -> Worth {
        let is_own = replica.is_admitted()
            || (self.has(Flaw::OwnBeforeAdmission) && replica.trust != Trust::Doubted);
        match replica.loss {
            _ if is_trusted => Worth::Trusted,
            Some(Loss::Provable) if !self.has(Flaw::OwnBeforeMeeting) => Worth::Blank,
            _ if is_own => Worth::Own,
            Some(Loss::Restored) => Worth::Restored,
            Some(Loss::PutBack) => Worth::PutBack,
            _ => Worth::Blank,
        }
    }

    fn worth_to(&self, receiver: &Replica, sender: &Replica, is_trusted: bool) -> Worth {
        if receiver.knows_successor_of(sender) && !self.has(Flaw::SenderJudgesItself) {
            return Worth::Blank;
        }
        self.worth(sender, is_trusted)
    }

    fn is_safe_quorum(&self, present: &[Worth]) -> bool {
        let majority = self.voters / 2 + 1;
        let has_majority = |least| present.iter().filter(|it| **it >= least).count() >= majority;
        let may_be_extra =
            |it: &&Worth| **it > Worth::PutBack || self.has(Flaw::PutBackIsExtraVoter);
        let has_extra =
            present.iter().filter(may_be_extra).count() > majority || self.has(Flaw::NoExtraVoter);
        has_majority(Worth::Trusted)
            || (has_majority(Worth::Own) && has_extra)
            || (present.len() == self.voters
                && (has_majority(Worth::Restored) || self.has(Flaw::ForgetfulMajority)))
    }

    /// Whether a replica's campaign could be taken for that of a disk from a copy of the cluster.
    fn is_unknown_to_voters(&self, state: &State, candidate: &Replica) -> bool {
        let applied = &candidate.log[..candidate.applied];
        let applied = (applied.last().map_or(0, |entry| entry.term), applied.len());
        let lacking = state.replicas.iter().filter(|voter| {
            self.worth_to(candidate, voter, voter.trust == Trust::Confirmed) == Worth::Trusted
                && voter.last() < applied
        });
        lacking.count() * 2 > self.voters
    }

    fn elect(&self, state: &mut State, index: usize, voters: u8) -> Option<()> {
        let (term, last) = (state.replicas[index].term + 1, state.replicas[index].last());
        let (mut votes, candidate) = (Vec::new(), state.replicas[index].clone());
        for (place, voter) in state.replicas.iter_mut().enumerate() {
            if voters & (1 << place) == 0 {
                continue;
            }
            voter.enter(term);
            if voter.term > term || voter.has_voted || voter.last() > last {
                return None;
            }
            voter.has_voted = true;
            votes.push(self.worth_to(&candidate, voter, voter.trust == Trust::Confirmed));
        }
        if term > self.terms || !self.is_safe_quorum(&votes) {
            return None;
        }
        let leader = &mut state.replicas[index];
        state.two_leaders |= std::mem::replace(&mut state.had_leader[usize::from(term)], true);
        state.lost_entry |= !leader.log.starts_with(&state.committed);
        leader.leads = true;
        leader.log_entry(None);
        if leader.trust != Trust::Confirmed {
            leader.trust = Trust::Vouched(leader.log.len());
        }
        Some(())
    }

    fn vouch(&self, state: &mut State, index: usize, follower: usize) -> Option<()> {
        let leader = state.lead(index, follower)?;
        let following = state.replicas.iter().filter(|replica| replica.term <= leader.term);
        let promises: Vec<_> =
            following.map(|it| self.worth_to(&leader, it, it.trust != Trust::Doubted)).collect();
        let follower = &mut state.replicas[follower];
        if follower.trust != Trust::Doubted || !self.is_safe_quorum(&promises) {
            return None;
        }
        follower.trust = Trust::Vouched(leader.log.len());
        Some(())
    }

    fn append(&self, state: &mut State, index: usize, follower: usize) -> Option<()> {
        let leader = state.lead(index, follower)?;
        let follower = &mut state.replicas[follower];
        if follower.trust == Trust::Doubted && !self.has(Flaw::NoVouching) {
            return None;
        }
        follower.applied = follower.applied.max(leader.applied).min(leader.log.len());
        follower.log = leader.log;
        follower.acknowledge();
        Some(())
    }

    fn lose(&self, state: &mut State, index: usize, loss: Loss) -> Option<()> {
        state.losses += 1;
        let store = state.replicas[index].store;
        let is_known = state.replicas.iter().all(|it| it.has_applied_admission_of(store));
        if loss == Loss::Replaced && !is_known {
            return None;
        }
        let replica = &mut state.replicas[index];
        // A copy of a store that began empty is worth no more than that store.
        let loss = match replica.loss {
            Some(Loss::Emptied) if loss == Loss::Restored => Loss::Emptied,
            _ => loss,
        };
        let keeps_id =
            matches!(loss, Loss::Unnoticed | Loss::Provable) || self.has(Flaw::KeepsStoreId);
        *replica = Replica {
            store: if keeps_id { 0 } else { state.losses },
            trust: Trust::Doubted,
            loss: Some(loss),
            acknowledged: replica.acknowledged,
            ..Replica::default()
        };
        if loss == Loss::Replaced {
            (replica.store, replica.successor, replica.trust) = (0, Some(store), Trust::Confirmed);
            (replica.term, replica.has_voted) = (1, true);
        }

        let lost: Vec<_> = state.replicas.iter().filter_map(|replica| replica.loss).collect();
        let unnoticed = lost.iter().filter(|loss| **loss == Loss::Unnoticed).count();
        let shows_nothing = |loss: &Loss| {
            *loss == Loss::Provable
                || (*loss == Loss::Copied && !self.has(Flaw::CopyBesideUnnoticed))
        };
        let is_marked = self.puts_back && !lost.iter().any(shows_nothing);
        let is_tolerated = lost.len() == 1 || unnoticed <= usize::from(is_marked);
        let all_know = self.is_harsh && lost.iter().all(|loss| *loss == Loss::Emptied);
        (all_know || (is_tolerated && lost.len() * 2 < self.voters)).then_some(())
    }
}

impl Model for Disks {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let founder = Replica { term: 1, has_voted: true, ..Replica::default() };
        let mut replicas = vec![founder; self.voters];
        replicas[0].leads = true;
        replicas[0].log_entry(None);
        let (losses, committed, lost_entry, two_leaders) = Default::default();
        let had_leader = [false, true, false, false];
        vec![State { replicas, losses, committed, had_leader, lost_entry, two_leaders }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (index, replica) in state.replicas.iter().enumerate() {
            if replica.term < self.terms {
                let with_it = (0..1u8 << self.voters).filter(|set| set & (1 << index) != 0);
                let majorities = with_it.filter(|set| set.count_ones() as usize * 2 > self.voters);
                steps.extend(majorities.map(|voters| Step::Elect(index, voters)));
            }
            for (other, follower) in state.replicas.iter().enumerate() {
                if replica.leads && other != index {
                    steps.extend([Step::Vouch(index, other), Step::Append(index, other)]);
                }
                if replica.leads && !follower.is_admitted_within(&replica.log) {
                    steps.push(Step::Admit(index, other));
                }
                if follower.loss.is_some()
                    && !follower.leads
                    && follower.log.len() < replica.applied
                {
                    steps.push(Step::Snapshot(index, other));
                }
            }
            if state.losses < self.losses {
                let losses: &[_] = if self.puts_back {
                    &[Loss::Copied, Loss::PutBack, Loss::Provable, Loss::Unnoticed]
                } else {
                    &[Loss::Emptied, Loss::Restored, Loss::Unnoticed]
                };
                steps.extend(losses.iter().map(|loss| Step::Lose(index, *loss)));
                steps.extend(self.is_harsh.then_some(Step::Lose(index, Loss::Replaced)));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Elect(index, voters) => self.elect(&mut state, index, voters)?,
            Step::Vouch(index, follower) => self.vouch(&mut state, index, follower)?,
            Step::Append(index, follower) => self.append(&mut state, index, follower)?,
            Step::Admit(index, follower) => {
                let Replica { store, trust, .. } = state.replicas[follower];
                if trust == Trust::Doubted {
                    return None;
                }
                state.replicas[index].log_entry(Some(store));
            }
            Step::Snapshot(index, receiver) => {
                let Replica { mut log, applied, .. } = state.replicas[index].clone();
                log.truncate(applied);
                let receiver = &mut state.replicas[receiver];
                (receiver.log, receiver.applied) = (log, applied);
                receiver.enter(receiver.last().0);
            }
            Step::Lose(index, loss) => self.lose(&mut state, index, loss)?,
        }
        state.settle();
        // A process that applies its own replacement halts, which is a loss like any other.
        state.replicas.iter().all(|it| !it.knows_successor_of(it)).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABLE, |_, state: &State| !state.lost_entry),
            Property::always(ONE_LEADER, |_, state: &State| !state.two_leaders),
            Property::always("no replica is taken for a copy's", |model: &Self, state: &State| {
                state.replicas.iter().all(|it| {
                    state.committed.starts_with(&it.log[..it.applied])
                        && !model.is_unknown_to_voters(state, it)
                })
            }),
            Property::sometimes("a new store is confirmed", |_, state: &State| {
                state.replicas.iter().any(|it| it.store != 0 && it.trust == Trust::Confirmed)
            }),
            Property::sometimes("a store leads before it is admitted", |_, state: &State| {
                state.replicas.iter().any(|replica| replica.leads && !replica.is_admitted())
            }),
        ]
    }
}
