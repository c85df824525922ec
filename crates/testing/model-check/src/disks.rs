//! One range's Raft log, among voters that reboot, lose their disks, and are replaced.
//!
//! Any voter may reboot at any time. It then has no boot token, and counts only towards a quorum of
//! every voter until it is admitted again. A volume may be put back to an image of any earlier moment,
//! which looks just like a reboot. A machine may be replaced, and come back later with its token. A
//! process that restarts with its token has lost nothing, so there is no step for it.
//!
//! An election is one step, since the vote check makes all of a candidate's votes stand at one moment,
//! and so is the round of heartbeats by which a leader vouches. A store is admitted once it has applied
//! the log of the leader that vouched for it. The entry that admits it in the code comes later still.
//! An acknowledgement goes on counting after the store that sent it is lost, as one in flight would.
//!
//! An operator may order the running processes to presume some nodes lost, whether or not those run too. An order
//! that reaches only some processes, or that ends, allows only fewer quorums. So here it reaches all, and never ends.
//!
//! The replicas, being alike, are sorted after every step, so their indices in a trace are places
//! and not names.

use std::mem;

use stateright::{Model, Property};

type Term = u8;
/// A set of replacements, of orders or of places, with one bit for each.
type Bits = u8;

const MAX_TERMS: usize = 3;

/// Every leader has all that was committed, and commits nothing else in its place.
pub const DURABLE: &str = "a committed entry is never lost";
/// No two leaders have one term.
pub const ONE_LEADER: &str = "a term has one leader";

/// A wrong rule in place of a right one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The boot token is stored late, or outlasts a reboot, so an image passes for the disk.
    TokenProvesAnImage,
    /// A store counts in full once it has a token, though the range has yet to admit it.
    TokenBeforeAdmission,
    /// A store counts in full once a leader has vouched for it.
    VouchingAdmits,
    /// A majority of stores that are not blank needs one more voter, and not every voter.
    OneExtraVoter,
    /// Blank stores make a majority if every voter is present.
    BlankMajority,
    /// A doubted replica takes entries.
    NoVouching,
    /// A candidate takes a replaced store's word for what it is worth.
    NoSuccessors,
    /// Voters do not tell their candidate of the successors that they know.
    VotersKeepQuiet,
    /// A leader does not tell a new store of its peers' successors.
    NewStoresHearNothing,
    /// A quorum leaves out a node if any of its voters presumes that node lost.
    OneHolderIsEnough,
    /// The order to presume a node lost passes to the next process on the machine.
    OrderOutlivesProcess,
    /// A node that is presumed lost does not count among those that have forgotten.
    PresumedIsWhole,
}

/// The model, and its size.
#[derive(Clone, Copy, Debug)]
pub struct Disks {
    /// How many voters there are.
    pub voters: usize,
    /// The highest term, which is at most three. The first has a leader from the start.
    pub terms: Term,
    /// How many entries may be logged, besides the one with which each leader begins.
    pub writes: u8,
    /// Whether machines reboot with their disks intact, any number of times.
    pub reboots: bool,
    /// How many disks may be emptied or rolled back in all.
    pub losses: u8,
    /// How many machines may be replaced in all. Each may come back.
    pub replacements: u8,
    /// How many orders to presume nodes lost may be given.
    pub orders: u8,
    /// How many nodes may have forgotten at one time. The fault model allows a minority.
    pub at_once: usize,
    /// Whether every loss shows, so that no store which has forgotten is more than blank.
    pub losses_show: bool,
    /// The wrong rule, if any.
    pub flaw: Option<Flaw>,
}

/// The replicas, and what an observer has seen of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: Vec<Node>,
    writes: u8,
    losses: u8,
    replacements: u8,
    orders: u8,
    committed: Vec<Term>,
    had_leader: [bool; MAX_TERMS + 1],
    lost_entry: bool,
    two_leaders: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    now: Replica,
    /// An earlier state of its volume.
    image: Option<Disk>,
    /// The process on the machine that was replaced.
    replaced: Option<Replica>,
    /// Only the observer knows this.
    has_forgotten: bool,
    /// The orders that name it.
    named_by: Bits,
    /// How much of the log the leader of each term has been told that the node holds.
    acknowledged: [u8; MAX_TERMS + 1],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    disk: Disk,
    trust: Trust,
    /// If it leads, how much of its log it has committed.
    lead: Option<u8>,
    /// The replacement that it is, or comes after.
    follows: Bits,
    /// The replacement that took its place, which it does not know.
    successor: Bits,
    /// The orders that its process holds.
    holds: Bits,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    term: Term,
    log: Vec<Term>,
    is_blank: bool,
    /// The replacements that it has been told of.
    knows: Bits,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Trust {
    Doubted,
    /// With the length of the log of the leader that vouched.
    Vouched(u8),
    #[default]
    Admitted,
}

/// One step. The first node acts on the second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the module's documentation names them")]
pub enum Step {
    /// With the term, and the voters.
    Elect(usize, Term, Bits),
    /// With those that answer the round.
    Vouch(usize, usize, Bits),
    Append(usize, usize),
    Write(usize),
    Reboot(usize),
    Image(usize),
    RollBack(usize),
    Empty(usize),
    /// By a clone of its volume, or else by an empty machine.
    Replace(usize, bool),
    BringBack(usize),
    /// With the nodes that the order names.
    Presume(Bits),
}

impl Replica {
    fn rebooted(disk: Disk, follows: Bits) -> Self {
        Self { disk, trust: Trust::Doubted, follows, ..Self::default() }
    }

    fn enter(&mut self, term: Term) {
        if term > self.disk.term {
            (self.disk.term, self.lead) = (term, None);
        }
    }

    fn len(&self) -> u8 {
        self.disk.log.len() as u8
    }

    fn last(&self) -> (Term, u8) {
        (self.disk.log.last().copied().unwrap_or(0), self.len())
    }
}

impl Node {
    fn acknowledge(&mut self) {
        self.acknowledged[usize::from(self.now.disk.term)] = self.now.len();
    }

    fn log_entry(&mut self) {
        self.now.disk.log.push(self.now.disk.term);
        self.acknowledge();
    }

    fn apply(&mut self, committed: u8) {
        if matches!(self.now.trust, Trust::Vouched(end) if end <= committed) {
            (self.now.trust, self.now.disk.is_blank) = (Trust::Admitted, false);
            self.has_forgotten = false;
        }
    }
}

impl State {
    fn among(&mut self, places: Bits) -> impl Iterator<Item = &mut Replica> {
        let nodes = self.nodes.iter_mut().enumerate();
        nodes.filter(move |(place, _)| places & (1 << place) != 0).map(|(_, node)| &mut node.now)
    }

    /// For each node that is not among `places`, the orders that name it.
    fn absent(&self, places: Bits) -> Vec<Bits> {
        let others = self.nodes.iter().enumerate().filter(|(place, _)| places & (1 << place) == 0);
        others.map(|(_, node)| node.named_by).collect()
    }

    /// Every leader commits what a majority has acknowledged.
    fn settle(&mut self) {
        // Acknowledgements that can commit nothing more would only multiply the states.
        let mut spent = [u8::MAX; MAX_TERMS + 1];
        for index in 0..self.nodes.len() {
            let Some(committed) = self.nodes[index].now.lead else { continue };
            let term = usize::from(self.nodes[index].now.disk.term);
            let mut held = Vec::from_iter(self.nodes.iter().map(|it| it.acknowledged[term]));
            held.sort_unstable();
            let leader = &mut self.nodes[index];
            spent[term] = held[(held.len() - 1) / 2].min(leader.now.len()).max(committed);
            leader.now.lead = Some(spent[term]);
            leader.apply(spent[term]);
            let entries = &leader.now.disk.log[..spent[term].into()];
            self.lost_entry |= entries.iter().zip(&self.committed).any(|(new, old)| new != old);
            if entries.len() > self.committed.len() {
                self.committed = entries.to_vec();
            }
        }
        for node in &mut self.nodes {
            for (held, spent) in node.acknowledged.iter_mut().zip(spent) {
                *held = if *held > spent { *held } else { 0 };
            }
        }
        self.nodes.sort();
    }
}

impl Disks {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Whether a node that `knows` these replacements drops the frames of `sender`.
    fn drops(&self, knows: Bits, sender: &Replica) -> bool {
        knows & sender.successor != 0 && !self.has(Flaw::NoSuccessors)
    }

    /// The quorum rule. `is_trusted` says which of those present count in full.
    fn is_safe_quorum(
        &self,
        present: &[&mut Replica],
        absent: &[Bits],
        is_trusted: impl Fn(Trust) -> bool,
    ) -> bool {
        let majority = self.voters / 2 + 1;
        let counts_in_full = |it: &Replica| {
            is_trusted(it.trust) || (self.has(Flaw::TokenBeforeAdmission) && !it.disk.is_blank)
        };
        let is_whole =
            |it: &Replica| counts_in_full(it) || !it.disk.is_blank || self.has(Flaw::BlankMajority);
        let needed = if self.has(Flaw::OneExtraVoter) { majority + 1 } else { self.voters };
        let held = if self.has(Flaw::OneHolderIsEnough) {
            present.iter().fold(0, |any, it| any | it.holds)
        } else {
            present.iter().fold(Bits::MAX, |all, it| all & it.holds)
        };
        let presumed = absent.iter().filter(|named_by| *named_by & held != 0).count();
        let whole = present.iter().filter(|it| is_whole(it)).count()
            + if self.has(Flaw::PresumedIsWhole) { presumed } else { 0 };
        present.iter().filter(|it| counts_in_full(it)).count() >= majority
            || (present.len() + presumed >= needed && whole >= majority)
    }

    /// The operator's word is that the nodes in all orders, with those that have forgotten by now, are no more than
    /// may forget. It is not needed if none has forgotten, or if every loss shows.
    fn presume(&self, state: &mut State, places: Bits) -> Option<()> {
        let order = 1 << state.orders;
        state.orders += 1;
        for (place, node) in state.nodes.iter_mut().enumerate() {
            if places & (1 << place) != 0 {
                node.named_by |= order;
            } else {
                node.now.holds |= order;
            }
        }
        let lost = state.nodes.iter().filter(|it| it.has_forgotten || it.named_by != 0);
        let is_needless = self.losses_show || state.nodes.iter().all(|it| !it.has_forgotten);
        (is_needless || lost.count() <= self.at_once).then_some(())
    }

    fn elect(&self, state: &mut State, index: usize, term: Term, places: Bits) -> Option<()> {
        let (candidate, absent) = (state.nodes[index].now.clone(), state.absent(places));
        let mut voters = Vec::from_iter(state.among(places));
        let told = voters.iter().filter(|_| !self.has(Flaw::VotersKeepQuiet));
        let knows = told.fold(candidate.disk.knows, |all, voter| all | voter.disk.knows);
        let refuses = |voter: &&mut Replica| {
            voter.disk.term >= term
                || voter.last() > candidate.last()
                || self.drops(voter.disk.knows, &candidate)
                || self.drops(knows, voter)
        };
        let is_trusted = |trust| match trust {
            Trust::Vouched(_) => self.has(Flaw::VouchingAdmits),
            _ => trust == Trust::Admitted,
        };
        if voters.iter().any(refuses) || !self.is_safe_quorum(&voters, &absent, is_trusted) {
            return None;
        }
        for voter in &mut voters {
            voter.enter(term);
            // A leader names its own store in the round that grants its lease.
            voter.disk.knows |= candidate.follows;
        }
        state.two_leaders |= mem::replace(&mut state.had_leader[usize::from(term)], true);
        state.lost_entry |= !candidate.disk.log.starts_with(&state.committed);
        let leader = &mut state.nodes[index];
        leader.log_entry();
        (leader.now.lead, leader.now.disk.knows) = (Some(0), knows | candidate.follows);
        if leader.now.trust != Trust::Admitted {
            leader.now.trust = Trust::Vouched(leader.now.len());
        }
        Some(())
    }

    fn follows(&self, follower: &Replica, leader: &Replica) -> bool {
        follower.disk.term <= leader.disk.term
            && !self.drops(follower.disk.knows, leader)
            && !self.drops(leader.disk.knows, follower)
    }

    fn vouch(&self, state: &mut State, index: usize, other: usize, places: Bits) -> Option<()> {
        let (leader, named) = (state.nodes[index].now.clone(), state.nodes[other].now.follows);
        let absent = state.absent(places);
        let mut quorum = Vec::from_iter(state.among(places));
        if !quorum.iter().all(|it| self.follows(it, &leader))
            || !self.is_safe_quorum(&quorum, &absent, |trust| trust != Trust::Doubted)
        {
            return None;
        }
        quorum.iter_mut().for_each(|it| it.disk.knows |= named);
        let follower = &mut state.nodes[other].now;
        follower.enter(leader.disk.term);
        follower.trust = Trust::Vouched(leader.len());
        if !self.has(Flaw::NewStoresHearNothing) {
            follower.disk.knows |= leader.disk.knows;
        }
        Some(())
    }

    fn append(&self, state: &mut State, index: usize, other: usize) {
        let (leader, follower) = (state.nodes[index].now.clone(), &mut state.nodes[other]);
        follower.now.enter(leader.disk.term);
        if let Trust::Vouched(end) = &mut follower.now.trust {
            // Entries that a later leader lacks can never commit.
            *end = leader.len().min(*end);
        }
        follower.now.disk.log = leader.disk.log;
        follower.acknowledge();
        follower.apply(leader.lead.expect("it leads"));
    }

    /// Has a node go on with `replica`, which may lack what the node has acknowledged.
    fn forget(&self, state: &mut State, index: usize, replica: Replica) -> Option<()> {
        (state.nodes[index].now, state.nodes[index].has_forgotten) = (replica, true);
        (state.nodes.iter().filter(|it| it.has_forgotten).count() <= self.at_once).then_some(())
    }

    fn boot_on(&self, state: &mut State, index: usize, mut disk: Disk) -> Option<()> {
        let old = &state.nodes[index].now;
        disk.is_blank |= self.losses_show;
        let mut replica = Replica::rebooted(disk, old.follows);
        if self.has(Flaw::TokenProvesAnImage) && !replica.disk.is_blank {
            replica.trust = old.trust;
        }
        if self.has(Flaw::OrderOutlivesProcess) {
            replica.holds = old.holds;
        }
        self.forget(state, index, replica)
    }

    /// The sets of places that include `index`, and are a majority.
    fn majorities(&self, index: usize) -> impl Iterator<Item = Bits> {
        let with_it = (0..1 << self.voters).filter(move |set: &Bits| set & (1 << index) != 0);
        with_it.filter(|set| set.count_ones() as usize * 2 > self.voters)
    }

    fn leaders_steps(&self, state: &State, index: usize, steps: &mut Vec<Step>) {
        let leader = &state.nodes[index].now;
        for (other, Node { now: follower, .. }) in state.nodes.iter().enumerate() {
            if other == index || !self.follows(follower, leader) {
                continue;
            }
            if follower.trust == Trust::Doubted {
                steps.extend(self.majorities(index).map(|it| Step::Vouch(index, other, it)));
            }
            if follower.trust != Trust::Doubted || self.has(Flaw::NoVouching) {
                steps.push(Step::Append(index, other));
            }
        }
        steps.extend((state.writes < self.writes).then_some(Step::Write(index)));
    }

    fn faults(&self, state: &State, index: usize, steps: &mut Vec<Step>) {
        let node = &state.nodes[index];
        let may_reboot = self.reboots && node.now.trust != Trust::Doubted;
        steps.extend(may_reboot.then_some(Step::Reboot(index)));
        steps.extend(node.image.is_some().then_some(Step::RollBack(index)));
        steps.extend(node.replaced.is_some().then_some(Step::BringBack(index)));
        // An image counts as a loss when it is made, so that no more are made than can be used.
        if state.losses < self.losses {
            steps.push(Step::Empty(index));
            steps.extend(node.image.is_none().then_some(Step::Image(index)));
        }
        if state.replacements < self.replacements && node.replaced.is_none() {
            steps.extend([false, true].map(|is_clone| Step::Replace(index, is_clone)));
        }
    }
}

impl Model for Disks {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut founder = Node::default();
        founder.now.disk.term = 1;
        let mut nodes = vec![founder; self.voters];
        nodes[0].now.lead = Some(0);
        nodes[0].log_entry();
        vec![State { nodes, had_leader: [false, true, false, false], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (index, node) in state.nodes.iter().enumerate() {
            if index > 0 && *node == state.nodes[index - 1] {
                continue;
            }
            for term in node.now.disk.term + 1..=self.terms {
                steps.extend(self.majorities(index).map(|voters| Step::Elect(index, term, voters)));
            }
            if node.now.lead.is_some() {
                self.leaders_steps(state, index, steps);
            }
            self.faults(state, index, steps);
        }
        if state.orders < self.orders {
            let is_minority = |set: &Bits| set.count_ones() as usize * 2 < self.voters;
            steps.extend((1..1 << self.voters).filter(is_minority).map(Step::Presume));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let empty = Disk { is_blank: true, ..Disk::default() };
        next.losses += u8::from(matches!(step, Step::Image(_) | Step::Empty(_)));
        match step {
            Step::Elect(index, term, voters) => self.elect(&mut next, index, term, voters)?,
            Step::Vouch(index, other, quorum) => self.vouch(&mut next, index, other, quorum)?,
            Step::Append(index, other) => self.append(&mut next, index, other),
            Step::Write(index) => {
                next.writes += 1;
                next.nodes[index].log_entry();
            }
            Step::Reboot(index) => {
                let Replica { disk, follows, .. } = mem::take(&mut next.nodes[index].now);
                next.nodes[index].now = Replica::rebooted(disk, follows);
            }
            Step::Image(index) => {
                next.nodes[index].image = Some(state.nodes[index].now.disk.clone())
            }
            Step::RollBack(index) => {
                let image = next.nodes[index].image.take()?;
                self.boot_on(&mut next, index, image)?;
            }
            Step::Empty(index) => self.boot_on(&mut next, index, empty)?,
            Step::Replace(index, is_clone) => {
                let (old, successor) = (state.nodes[index].now.clone(), 1 << state.replacements);
                let disk = if is_clone { old.disk.clone() } else { empty };
                next.replacements += 1;
                self.forget(&mut next, index, Replica::rebooted(disk, old.follows | successor))?;
                next.nodes[index].replaced =
                    Some(Replica { successor: old.successor | successor, ..old });
            }
            Step::Presume(places) => self.presume(&mut next, places)?,
            Step::BringBack(index) => {
                let old = next.nodes[index].replaced.take()?;
                self.forget(&mut next, index, old)?;
            }
        }
        next.settle();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABLE, |_, state: &State| !state.lost_entry),
            Property::always(ONE_LEADER, |_, state: &State| !state.two_leaders),
            // A candidate that has applied what such a majority lacks takes itself for a copy's.
            Property::always(
                "every admitted majority has each commit",
                |model: &Self, state: &State| {
                    let replicas = state.nodes.iter().map(|node| &node.now);
                    let lacking = replicas.filter(|it| {
                        (it.trust, it.successor) == (Trust::Admitted, 0)
                            && !it.disk.log.starts_with(&state.committed)
                    });
                    lacking.count() * 2 <= model.voters
                },
            ),
            Property::sometimes("a store leads before it is admitted", |_, state: &State| {
                state
                    .nodes
                    .iter()
                    .any(|it| it.now.lead.is_some() && it.now.trust != Trust::Admitted)
            }),
            Property::sometimes("an order elects a leader", |model: &Self, state: &State| {
                let is_left_out = |it: &Node| it.named_by != 0 && it.now.disk.term == 1;
                let leads_unadmitted = |it: &Node| {
                    it.now.lead.is_some() && it.now.trust != Trust::Admitted && it.now.holds != 0
                };
                let admitted = state.nodes.iter().filter(|it| it.now.trust == Trust::Admitted);
                model.orders == 0
                    || (state.nodes.iter().any(is_left_out)
                        && state.nodes.iter().any(leads_unadmitted)
                        && admitted.count() == 0)
            }),
            Property::sometimes(
                "every node is admitted after the faults",
                |model: &Self, state: &State| {
                    let is_whole = |it: &Node| {
                        it.now.trust == Trust::Admitted && !it.has_forgotten && it.image.is_none()
                    };
                    (state.losses, state.replacements) == (model.losses, model.replacements)
                        && state.nodes.iter().all(is_whole)
                },
            ),
        ]
    }
}
