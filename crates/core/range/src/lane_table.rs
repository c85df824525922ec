//! Which store holds each lane of timestamps, as agreed in the log of the directory's range.
//!
//! ```text
//! entry    4            5               9               12
//!          Open(t₀)     Request(a)      Request(b)      Request(b, earlier stores reached t₁)
//! lane 1   free > t₀    store a         store a         free > t₁
//! lane 2   free > t₀    free > t₀       store b         store b
//!                                 ▲ the node reboots, and store b replaces store a
//! ```
//!
//! Store `b` cannot know which timestamps `a` gave out, and need not: it has another lane. Lane 1 stays
//! held until `b` has learned a bound on them, which takes an answer from every range. Nobody waits for
//! that unless the lanes run out.
//!
//! The table is part of the range's state, and not a row, so that a grant needs no timestamp and
//! waits for no clock.

use serde::{Deserialize, Serialize};
use tally_types::{
    LaneGrant, LaneRequest, LaneResponse, NodeId, Timestamp, TimestampLane, testhooks::reached,
};

/// A node whose stores hold this many lanes gets more only while over half of all are free. So a
/// machine that reboots over and over cannot take the lanes that a blackout would need.
const FAIR_SHARE: usize = 4;

/// A change to the [`LaneTable`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LaneChange {
    /// Grants begin.
    Open {
        /// How many lanes there are for stores.
        lanes: u16,
        /// The highest timestamp in any range's log, which may be of any lane.
        above: Timestamp,
    },
    /// A store frees the lanes that it may, and gets one if it has none.
    Request(NodeId, LaneRequest),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Holder {
    node: NodeId,
    ticket: u64,
    generation: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Lane {
    holder: Option<Holder>,
    /// See [`LaneGrant::above`].
    above: Timestamp,
}

impl Lane {
    fn is_held_by(&self, node: NodeId) -> bool {
        self.holder.is_some_and(|holder| holder.node == node)
    }

    fn is_held_before(&self, node: NodeId, request: &LaneRequest) -> bool {
        self.is_held_by(node)
            && self.holder.is_some_and(|holder| {
                holder.generation < request.generation && holder.ticket != request.ticket
            })
    }
}

/// The grants of lanes. The default grants none until it is [opened](LaneChange::Open).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LaneTable {
    /// The bound that the table was opened with.
    opened_above: Option<Timestamp>,
    /// The lanes that have ever had a holder, from lane 1 up.
    used: Vec<Lane>,
    /// How many more there are.
    unused: u16,
}

impl LaneTable {
    /// Whether grants have begun.
    pub fn is_open(&self) -> bool {
        self.opened_above.is_some()
    }

    /// What to tell a node, which may have asked for nothing.
    pub fn respond(&self, node: NodeId, request: Option<&LaneRequest>) -> LaneResponse {
        LaneResponse {
            grant: request.and_then(|request| self.grant_of(node, request.ticket)),
            has_lanes_to_free: request.is_some_and(|it| self.has_lanes_before(node, it)),
            free: self.is_open().then(|| self.free()),
        }
    }

    /// Whether a request would change the table, and so is worth logging.
    pub fn is_changed_by(&self, node: NodeId, request: &LaneRequest) -> bool {
        let frees =
            request.earlier_stores_reached.is_some() && self.has_lanes_before(node, request);
        frees || self.should_grant(node, request)
    }

    /// Makes a change. One that is repeated, or late, does no harm.
    pub fn apply(&mut self, change: LaneChange) {
        match change {
            LaneChange::Open { .. } if self.is_open() => {}
            LaneChange::Open { lanes, above } => {
                assert!(lanes < TimestampLane::COUNT, "a timestamp cannot name so many lanes");
                (self.opened_above, self.unused) = (Some(above), lanes);
            }
            LaneChange::Request(node, request) => {
                self.free_earlier_lanes(node, &request);
                if self.should_grant(node, &request) {
                    let LaneRequest { ticket, generation, .. } = request;
                    self.next_lane().holder = Some(Holder { node, ticket, generation });
                }
            }
        }
    }

    fn grant_of(&self, node: NodeId, ticket: u64) -> Option<LaneGrant> {
        let is_its = |holder: Holder| (holder.node, holder.ticket) == (node, ticket);
        let (lane, number) =
            self.used.iter().zip(1..).find(|(it, _)| it.holder.is_some_and(is_its))?;
        Some(LaneGrant { ticket, lane: TimestampLane(number), above: lane.above })
    }

    fn free(&self) -> u16 {
        self.unused + self.used.iter().filter(|lane| lane.holder.is_none()).count() as u16
    }

    fn has_lanes_before(&self, node: NodeId, request: &LaneRequest) -> bool {
        self.used.iter().any(|lane| lane.is_held_before(node, request))
    }

    fn should_grant(&self, node: NodeId, request: &LaneRequest) -> bool {
        let held = self.used.iter().filter(|lane| lane.is_held_by(node)).count();
        let all = self.unused + self.used.len() as u16;
        let reserve = if held < FAIR_SHARE { 0 } else { all / 2 };
        self.grant_of(node, request.ticket).is_none() && self.free() > reserve
    }

    fn free_earlier_lanes(&mut self, node: NodeId, request: &LaneRequest) {
        let Some(bound) = request.earlier_stores_reached else { return };
        for lane in self.used.iter_mut().filter(|lane| lane.is_held_before(node, request)) {
            reached("lane freed");
            *lane = Lane { holder: None, above: lane.above.max(bound) };
        }
    }

    /// The free lane with the lowest bound, since a bound from a fast clock makes its holder wait.
    fn next_lane(&mut self) -> &mut Lane {
        if self.unused > 0 {
            self.unused -= 1;
            let above = self.opened_above.expect("only an open table has lanes");
            self.used.push(Lane { holder: None, above });
            return self.used.last_mut().expect("it was just added");
        }
        reached("lane granted again");
        let free = self.used.iter_mut().filter(|lane| lane.holder.is_none());
        free.min_by_key(|lane| lane.above).expect("one is free")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OPENED: Timestamp = Timestamp(100);

    fn open(lanes: u16) -> LaneTable {
        let mut table = LaneTable::default();
        table.apply(LaneChange::Open { lanes, above: OPENED });
        table
    }

    /// Has a node's store of some generation ask, and returns its lane and that lane's bound.
    fn ask(
        table: &mut LaneTable,
        node: u16,
        generation: u64,
        bound: Option<u64>,
    ) -> Option<(u16, u64)> {
        let ticket = u64::from(node) << 32 | generation;
        let request =
            LaneRequest { ticket, generation, earlier_stores_reached: bound.map(Timestamp) };
        let (node, before) = (NodeId(node), table.clone());
        table.apply(LaneChange::Request(node, request));
        assert_eq!(before.is_changed_by(node, &request), before != *table);
        table.respond(node, Some(&request)).grant.map(|grant| (grant.lane.0, grant.above.0))
    }

    #[test]
    fn nothing_is_granted_until_the_table_is_opened_and_it_opens_once() {
        let mut table = LaneTable::default();
        assert_eq!(ask(&mut table, 1, 1, Some(0)), None);
        for above in [OPENED, Timestamp::ZERO] {
            table.apply(LaneChange::Open { lanes: 1, above });
        }
        assert_eq!(ask(&mut table, 1, 1, None), Some((1, OPENED.0)));
    }

    #[test]
    fn a_store_that_asks_again_gets_the_same_lane() {
        let mut table = open(3);
        assert_eq!(ask(&mut table, 1, 1, None), ask(&mut table, 1, 1, None));
        assert_eq!(table.free(), 2);
    }

    #[test]
    fn with_none_free_a_store_waits_for_a_bound_on_its_predecessors_lane() {
        let mut table = open(2);
        ask(&mut table, 1, 1, None);
        ask(&mut table, 2, 1, None);
        assert_eq!(ask(&mut table, 1, 2, None), None);
        assert_eq!(ask(&mut table, 1, 2, Some(500)), Some((1, 500)));
    }

    #[test]
    fn a_late_request_from_a_replaced_store_frees_no_lane_of_its_successor() {
        let mut table = open(2);
        let held = ask(&mut table, 1, 2, None);
        ask(&mut table, 1, 1, Some(500));
        assert_eq!((ask(&mut table, 1, 2, None), table.free()), (held, 0));
    }

    #[test]
    fn the_lane_with_the_lowest_bound_goes_first() {
        let mut table = open(5);
        for (node, bound) in [(1, 9000), (2, 500)] {
            ask(&mut table, node, 1, None);
            ask(&mut table, node, 2, Some(bound));
        }
        let grants = [3, 4, 5].map(|node| ask(&mut table, node, 1, None));
        assert_eq!(grants, [Some((5, OPENED.0)), Some((3, 500)), Some((1, 9000))]);
    }

    #[test]
    fn a_machine_that_keeps_rebooting_leaves_half_of_the_lanes() {
        let mut table = open(20);
        (1..100).for_each(|generation| _ = ask(&mut table, 1, generation, None));
        assert_eq!(table.free(), 10);
        assert!(ask(&mut table, 2, 1, None).is_some());
        assert!(ask(&mut table, 1, 99, Some(500)).is_some());
    }
}
