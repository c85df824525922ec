//! Granting and freeing lanes of timestamps, with the real [`LaneTable`].
//!
//! There are two nodes and two ranges. A node may get a new store at any time, and its old stores run on.
//! A store can commit in a range for as long as it is the last of its node's that the range has
//! admitted. Its clock may say anything, so it may choose any timestamp of its lane that it has not used,
//! above its grant's bound and the range's log. Any request may reach the directory at any later time,
//! and again.
//!
//! The first node may leave the second range. The second node votes only in the first.

use std::collections::BTreeSet;

use stateright::{Model, Property};
use tally_range::{LaneChange, LaneTable};
use tally_types::{LaneGrant, LaneRequest, NodeId, Timestamp, TimestampLane};

/// No two commits have one timestamp.
pub const UNIQUE: &str = "no timestamp commits twice";
/// No two stores that can commit have one lane.
pub const ONE_HOLDER: &str = "a lane has one holder";
const REUSED: &str = "two nodes commit in one lane";

const RANGES: usize = 2;

/// Another rule in place of the right one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A new store goes on in the lane of the one before it.
    KeepsLane,
    /// A store takes a range's bound before that range has admitted it.
    BoundBeforeAdmission,
    /// A store asks only the ranges that its node is still a member of.
    NoRollCall,
    /// A store frees the lanes of all its node's other stores, even later ones.
    FreesLaterStores,
}

/// The model, and its size.
#[derive(Clone, Copy, Debug)]
pub struct Lanes {
    /// How many lanes there are.
    pub lanes: u16,
    /// How many timestamps each lane has.
    pub slots: u64,
    /// How many new stores there may be, after each node's first.
    pub reboots: usize,
    /// The wrong rule, if any.
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    node: usize,
    generation: u64,
    grant: Option<LaneGrant>,
    /// The slots that it has used, as its blocks tell it.
    used: BTreeSet<u64>,
    /// What it has learned of each range's log.
    bounds: [Option<u64>; RANGES],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Range {
    /// The generation of each node's admitted store. `None` if the node is no member.
    admitted: [Option<u64>; 2],
    high: u64,
}

/// The directory, the ranges, every store that there has been, and what has committed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    table: LaneTable,
    ranges: [Range; RANGES],
    stores: Vec<Store>,
    /// The lane, the slot and the node of each commit.
    commits: BTreeSet<(TimestampLane, u64, usize)>,
    has_tie: bool,
}

/// One step. All but the first two are those of a store, by its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// This node gets a new store.
    Reboot(usize),
    /// The first node leaves the second range.
    Leave,
    /// The directory applies a request, which has the store's bound or is from before it had one.
    Request(usize, bool),
    /// The store hears of its lane.
    Hear(usize),
    /// This range admits the store.
    Admit(usize, usize),
    /// The store learns how far this range's log reaches.
    Learn(usize, usize),
    /// The store commits in this range, in this slot.
    Commit(usize, usize, u64),
}

impl State {
    fn can_commit(&self, store: &Store, range: usize) -> bool {
        self.ranges[range].admitted[store.node] == Some(store.generation)
    }

    fn lanes_have_one_holder(&self) -> bool {
        let live =
            self.stores.iter().filter(|it| (0..RANGES).any(|range| self.can_commit(it, range)));
        let mut lanes = BTreeSet::new();
        live.filter_map(|store| store.grant).all(|grant| lanes.insert(grant.lane))
    }

    fn has_shared_a_lane(&self) -> bool {
        let users = BTreeSet::from_iter(self.commits.iter().map(|(lane, _, node)| (lane, node)));
        users.iter().any(|(lane, node)| **node == 0 && users.contains(&(lane, &1)))
    }

    fn commit(&mut self, index: usize, range: usize, slot: u64) -> Option<()> {
        let (grant, node) = (self.stores[index].grant?, self.stores[index].node);
        let is_high_enough = slot > grant.above.0.max(self.ranges[range].high);
        if !is_high_enough || !self.can_commit(&self.stores[index], range) {
            return None;
        }
        self.stores[index].used.insert(slot).then_some(())?;
        self.ranges[range].high = slot;
        self.has_tie |= self.commits.iter().any(|it| (it.0, it.1) == (grant.lane, slot));
        self.commits.insert((grant.lane, slot, node));
        Some(())
    }
}

impl Lanes {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn request(&self, store: &Store, has_bound: bool) -> Option<(NodeId, LaneRequest)> {
        let bound = store.bounds.iter().try_fold(0, |highest, bound| Some(highest.max((*bound)?)));
        let is_reckless = has_bound && self.has(Flaw::FreesLaterStores);
        let request = LaneRequest {
            ticket: if self.has(Flaw::KeepsLane) { 0 } else { store.generation },
            generation: if is_reckless { u64::MAX } else { store.generation },
            earlier_stores_reached: if has_bound { Some(Timestamp(bound?)) } else { None },
        };
        Some((NodeId(store.node as u16 + 1), request))
    }

    /// What a store may take for a range's bound at present.
    fn bound(&self, range: Range, store: &Store) -> Option<u64> {
        match range.admitted[store.node] {
            None if self.has(Flaw::NoRollCall) => Some(0),
            Some(other) if other != store.generation && !self.has(Flaw::BoundBeforeAdmission) => {
                None
            }
            _ => Some(range.high),
        }
    }
}

impl Model for Lanes {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut table = LaneTable::default();
        table.apply(LaneChange::Open { lanes: self.lanes, above: Timestamp::ZERO });
        let ranges = [[Some(0); 2], [Some(0), None]].map(|admitted| Range { admitted, high: 0 });
        let stores = Vec::from_iter((0..2).map(|node| Store { node, ..Store::default() }));
        vec![State { table, ranges, stores, commits: BTreeSet::new(), has_tie: false }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.stores.len() < 2 + self.reboots {
            steps.extend((0..2).map(Step::Reboot));
        }
        steps.push(Step::Leave);
        for (index, store) in state.stores.iter().enumerate() {
            steps.extend([
                Step::Request(index, false),
                Step::Request(index, true),
                Step::Hear(index),
            ]);
            for range in 0..RANGES {
                steps.extend((1..=self.slots).map(|slot| Step::Commit(index, range, slot)));
                if store.generation > 0 {
                    steps.extend([Step::Admit(index, range), Step::Learn(index, range)]);
                }
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Reboot(node) => {
                let generation = state.stores.iter().filter(|it| it.node == node).count() as u64;
                state.stores.push(Store { node, generation, ..Store::default() });
            }
            Step::Leave => state.ranges[1].admitted[0] = None,
            Step::Request(index, has_bound) => {
                let (node, request) = self.request(&state.stores[index], has_bound)?;
                state.table.apply(LaneChange::Request(node, request));
            }
            Step::Hear(index) => {
                let (node, request) = self.request(&state.stores[index], false)?;
                state.stores[index].grant = Some(state.table.respond(node, Some(&request)).grant?);
            }
            Step::Admit(index, range) => {
                let Store { node, generation, .. } = state.stores[index];
                let admitted = state.ranges[range].admitted[node].as_mut()?;
                *admitted = generation.max(*admitted);
            }
            Step::Learn(index, range) => {
                let bound = self.bound(state.ranges[range], &state.stores[index])?;
                state.stores[index].bounds[range].get_or_insert(bound);
            }
            Step::Commit(index, range, slot) => state.commit(index, range, slot)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(UNIQUE, |_, state: &State| !state.has_tie),
            Property::always(ONE_HOLDER, |_, state: &State| state.lanes_have_one_holder()),
            Property::sometimes(REUSED, |_, state: &State| state.has_shared_a_lane()),
        ]
    }
}
