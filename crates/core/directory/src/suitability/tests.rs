//! Verdicts under overload, which the simulator's nodes never feel.

use Suitability::{Far, Preferred, Probation, Slow, Standby};
use tally_types::{
    Descriptor, Health, Load, Member, PeerTiming, RangeId, RangeStatus, Route, Span, Timestamp,
};

use super::*;

/// What five nodes report. Times are in milliseconds.
#[derive(Default)]
struct Cell {
    /// Where each node lies on a line. A round trip is the distance, and at least 2.
    places: [u64; 5],
    stalls: [u64; 5],
    loads: [f64; 5],
    overloaded: [bool; 5],
    verdicts: Verdicts,
    now: Uptime,
}

impl Cell {
    fn table(&self) -> NodeTable {
        let (mut table, id) = (NodeTable::default(), |index: usize| NodeId(index as u16 + 1));
        for own in 0..5 {
            let timing = |peer: usize| PeerTiming {
                peer: id(peer),
                round_trip: Some(Duration::from_millis(
                    self.places[own].abs_diff(self.places[peer]).max(2),
                )),
                added_delay: Duration::ZERO,
                stalls: Duration::from_millis(self.stalls[peer]),
            };
            let peers = (0..5).filter(|peer| *peer != own).map(timing).collect();
            let health = Health {
                fit: true,
                is_overloaded: self.overloaded[own],
                peers,
                ..Health::default()
            };
            let descriptor =
                Descriptor::new(RangeId::FIRST_DATA, Span::of_schemas(), vec![id(own)]);
            let lease = RangeStatus {
                route: Route { descriptor: descriptor.into(), term: 1, leader: Some(id(own)) },
                lease_expires: Timestamp::MAX,
                size: None,
                load: Some(Load { rate: self.loads[own], middle: None, hottest: None }),
                is_shut: false,
                fence: None,
            };
            let [peer, grpc, http] = Default::default();
            table.describe(&Member { id: id(own), zone: id(own).0, cores: 1, peer, grpc, http });
            let node = table.get_or_insert(id(own));
            (node.heard, node.leases) = (Some((self.now, health)), Some((0, vec![lease])));
        }
        table
    }

    fn after(&mut self, seconds: u32) -> [Suitability; 5] {
        for _ in 0..seconds {
            self.now = self.now + Duration::from_secs(1);
            let table = self.table();
            self.verdicts.review(&Policy::default(), &table, self.now);
        }
        [1, 2, 3, 4, 5].map(|id| self.verdicts.of(NodeId(id)).unwrap())
    }
}

#[test]
fn leases_spill_from_an_overloaded_home_until_the_load_has_fallen() {
    let mut cell = Cell { places: [0, 0, 12, 12, 72], loads: [100.0; 5], ..Cell::default() };
    let at_home = [Preferred, Preferred, Standby, Standby, Far];
    let spilled = [Preferred, Preferred, Preferred, Preferred, Far];
    cell.overloaded[..2].fill(true);
    assert_eq!(cell.after(6), at_home, "the backlog of a failover hides no region");
    assert_eq!(cell.after(5), spilled);
    cell.overloaded = [false; 5];
    assert_eq!(cell.after(600), spilled);
    cell.loads = [50.0; 5];
    assert_eq!(cell.after(7), at_home);
}

#[test]
fn a_node_is_not_slow_if_its_load_explains_its_stalls() {
    for (load, verdict) in [(300.0, Preferred), (100.0, Slow)] {
        let mut cell = Cell { loads: [100.0; 5], ..Cell::default() };
        (cell.stalls[0], cell.overloaded[0], cell.loads[0]) = (500, true, load);
        assert_eq!(cell.after(1)[0], verdict);
    }
}

#[test]
fn only_a_minority_is_ever_slow_and_overloaded_peers_end_a_probation() {
    let mut cell = Cell { stalls: [500, 500, 500, 0, 0], ..Cell::default() };
    assert_eq!(cell.after(5), [Preferred; 5]);
    cell.stalls[2] = 0;
    assert_eq!(cell.after(1), [Slow, Slow, Preferred, Preferred, Preferred]);
    cell.stalls = [0; 5];
    assert_eq!(cell.after(1), [Probation, Probation, Preferred, Preferred, Preferred]);
    cell.overloaded[4] = true;
    assert_eq!(cell.after(1), [Preferred; 5]);
}

#[test]
fn a_node_that_stalls_a_little_is_slow_only_if_that_goes_on() {
    for (stalls, verdict) in [([200, 175, 150], Preferred), ([100, 150, 190], Slow)] {
        let mut cell = Cell::default();
        let verdicts = stalls.map(|stalls| {
            cell.stalls[0] = stalls;
            cell.after(1)[0]
        });
        assert_eq!(verdicts, [Preferred, Preferred, verdict]);
    }
}

#[test]
fn a_node_is_not_slow_for_stalls_that_all_have_in_turn() {
    let mut cell = Cell { stalls: [300; 5], ..Cell::default() };
    cell.after(5);
    for turn in 0..20 {
        cell.stalls = [0; 5];
        cell.stalls[turn % 5] = 400;
        assert_eq!(cell.after(4), [Preferred; 5], "in turn {turn}");
        cell.stalls = [200; 5];
        cell.after(2);
    }
    cell.stalls = [400, 0, 0, 0, 0];
    assert_eq!(cell.after(30), [Slow, Preferred, Preferred, Preferred, Preferred]);
}
