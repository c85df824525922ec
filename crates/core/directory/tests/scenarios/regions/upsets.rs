//! Generated histories of a cluster that always lies in three places or more, none with most of the zones.
//!
//! Zones move, fail, slow down, join and leave. Links break and slow down, and the directory is replaced. No change of
//! voters may add to a place's majority, and when all is well again no place has one.
//!
//! Left out is what no round trip can show: a zone that comes to lie only beside silent or slow ones.

use std::{cell::RefCell, collections::BTreeMap};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IteratorRandom};
use tally_types::{Duty, NodeId, Order, RangeId};

use super::{hazard, lose_directory, most_votes, set_link, set_zones, unstarted};
use crate::toy::{Toy, seconds};

type Routes = [[u64; 4]; 4];

/// Round trips between four places: uneven, with shortcuts, all equal, and through a hub in the first.
const ROUTES: [Routes; 4] = [
    [[2, 12, 60, 30], [12, 2, 60, 30], [60, 60, 2, 60], [30, 30, 60, 2]],
    [[2, 12, 60, 90], [12, 2, 20, 14], [60, 20, 2, 70], [90, 14, 70, 2]],
    [[2, 30, 30, 30], [30, 2, 30, 30], [30, 30, 2, 30], [30, 30, 30, 2]],
    [[2, 22, 42, 32], [22, 2, 62, 52], [42, 62, 2, 72], [32, 52, 72, 2]],
];

#[derive(Clone, Debug, Default)]
struct Map {
    routes: Routes,
    /// The place of each zone that there ever was.
    places: BTreeMap<u16, usize>,
    slow_zone: Option<u16>,
    slow_link: Option<[u16; 2]>,
}

thread_local! {
    static MAP: RefCell<Map> = RefCell::default();
}

impl Map {
    fn delay(&self, a: u16, b: u16) -> u64 {
        let is_link_slow = self.slow_link.is_some_and(|it| it == [a, b] || it == [b, a]);
        let is_zone_slow = self.slow_zone.is_some_and(|it| it == a || it == b);
        25 * u64::from(is_link_slow) + 100 * u64::from(is_zone_slow)
    }
}

fn by_map(a: u16, b: u16) -> u64 {
    MAP.with_borrow(|map| map.routes[map.places[&a]][map.places[&b]] + map.delay(a, b))
}

#[derive(Clone, Copy, Debug)]
enum Upset {
    Move(u16, usize),
    Join(u16, usize),
    Decommission(u16),
    FailOrReturn(u16),
    SlowZone(Option<u16>),
    SlowLink(Option<[u16; 2]>),
    BrokenLink(Option<[u16; 2]>),
    LoseDirectory,
}

struct History {
    toy: Toy,
    rng: Xoshiro256PlusPlus,
    map: Map,
    /// The zones that have not been told to leave.
    zones: Vec<u16>,
    broken_link: Option<[u16; 2]>,
    /// What has happened, for the message of a failure.
    log: String,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let count = rng.random_range(5..=7);
        let places = (1..=count).zip([0, 0, 1, 1, 2, 2, 3]).collect();
        let map = Map { routes: ROUTES[seed as usize % 4], places, ..Map::default() };
        MAP.set(map.clone());
        let mut toy = unstarted(2 * count, count, by_map);
        toy.settle();
        let log = format!("seed {seed}, {count} zones");
        Self { toy, rng, map, zones: Vec::from_iter(1..=count), broken_link: None, log }
    }

    fn nodes_of(&self, zone: u16) -> Vec<NodeId> {
        let nodes = self.toy.nodes.values().filter(|it| it.member.zone == zone);
        nodes.map(|it| it.member.id).collect()
    }

    fn is_up(&self, zone: u16) -> bool {
        self.toy.nodes.values().any(|it| it.member.zone == zone && it.up)
    }

    fn is_quick(&self) -> bool {
        self.map.slow_zone.is_none() && self.map.slow_link.is_none()
    }

    fn leavers(&self) -> Vec<NodeId> {
        let zones = self.map.places.keys().filter(|zone| !self.zones.contains(zone));
        zones.flat_map(|zone| self.nodes_of(*zone)).collect()
    }

    fn draw(&mut self) -> Upset {
        let rng = &mut self.rng;
        let [zone, other] = [(); 2].map(|()| *self.zones.iter().choose(rng).unwrap());
        let (place, link) = (rng.random_range(0..4), (zone != other).then_some([zone, other]));
        // A link within a place matters most.
        let is_beside = |it: &&u16| **it != zone && self.map.places[it] == self.map.places[&zone];
        let inner = self.zones.iter().find(is_beside).map(|it| [zone, *it]);
        let link = if rng.random() { inner } else { link };
        match rng.random_range(0..12) {
            0..3 => Upset::Move(zone, place),
            3 => Upset::Join(self.map.places.len() as u16 + 1, place),
            4 => Upset::Decommission(zone),
            5 => Upset::SlowZone(self.map.slow_zone.xor(Some(zone))),
            6 => Upset::SlowLink(link.filter(|_| self.map.slow_link.is_none())),
            7 => Upset::BrokenLink(link.filter(|_| self.broken_link.is_none())),
            8 => Upset::LoseDirectory,
            _ => Upset::FailOrReturn(zone),
        }
    }

    /// Whether the layout stays one to keep apart, if `zone` comes to lie in this place or in none.
    fn stays_laid_out(&self, zone: u16, to: Option<usize>) -> bool {
        let others = self.zones.iter().filter(|it| **it != zone).map(|it| self.map.places[it]);
        let places = Vec::from_iter(others.chain(to));
        let sizes = [0, 1, 2, 3].map(|place| places.iter().filter(|it| **it == place).count());
        places.len() >= 4
            && sizes.iter().filter(|size| **size > 0).count() >= 3
            && sizes.iter().all(|size| 2 * size <= places.len())
    }

    /// Whether round trips would show that `zone` lies with the others in this place.
    fn would_be_seen(&self, zone: u16, place: usize) -> bool {
        let mut there = self.zones.iter().filter(|it| **it != zone && self.map.places[it] == place);
        there.clone().count() == 0
            || there.any(|it| self.is_up(*it) && self.map.delay(zone, *it) == 0)
    }

    fn allows(&self, upset: Upset) -> bool {
        let leavers = self.leavers();
        let have_all_left = self.toy.voters_on(|node| leavers.contains(&node)) == 0;
        match upset {
            Upset::Move(zone, to) | Upset::Join(zone, to) => {
                have_all_left && self.would_be_seen(zone, to) && self.stays_laid_out(zone, Some(to))
            }
            Upset::Decommission(zone) => have_all_left && self.stays_laid_out(zone, None),
            // The directory may never have measured it.
            Upset::FailOrReturn(zone) if !self.is_up(zone) => {
                self.is_quick() || self.would_be_seen(zone, self.map.places[&zone])
            }
            Upset::FailOrReturn(_) => self.zones.iter().filter(|it| !self.is_up(**it)).count() < 2,
            // A zone that neither reports nor votes would be no part of the new cluster.
            Upset::LoseDirectory => {
                let is_known =
                    |zone: &u16| self.is_up(*zone) || most_votes(&self.toy, &[*zone]) > 0;
                have_all_left && self.is_quick() && self.zones.iter().all(is_known)
            }
            Upset::SlowZone(_) | Upset::SlowLink(_) | Upset::BrokenLink(_) => true,
        }
    }

    fn apply(&mut self, upset: Upset) {
        self.log += &format!(", {upset:?}");
        match upset {
            Upset::Move(zone, to) => {
                set_zones(&mut self.toy, &[zone], false);
                self.watch(5);
                self.map.places.insert(zone, to);
                set_zones(&mut self.toy, &[zone], true);
            }
            Upset::Join(zone, to) => {
                self.map.places.insert(zone, to);
                self.zones.push(zone);
                (0..2).for_each(|_| self.toy.join(zone));
            }
            Upset::Decommission(zone) => {
                self.zones.retain(|it| *it != zone);
                // A new directory knows only the nodes that have reported to it.
                let was_up = self.is_up(zone);
                set_zones(&mut self.toy, &[zone], true);
                self.watch(2);
                set_zones(&mut self.toy, &[zone], was_up);
                for node in self.nodes_of(zone) {
                    self.toy.order(Order::Assign(node, Duty::Decommission)).unwrap();
                }
            }
            Upset::FailOrReturn(zone) => {
                let up = !self.is_up(zone);
                set_zones(&mut self.toy, &[zone], up);
            }
            Upset::SlowZone(zone) => self.map.slow_zone = zone,
            Upset::SlowLink(link) => self.map.slow_link = link,
            Upset::BrokenLink(link) => self.broken_link = link,
            Upset::LoseDirectory => {
                let leavers = self.leavers();
                lose_directory(&mut self.toy, &leavers);
            }
        }
    }

    /// Lets some seconds pass, in which no change of voters may add to a majority.
    fn watch(&mut self, count: u64) {
        MAP.set(self.map.clone());
        self.toy.nodes.values_mut().for_each(|node| node.broken_links.clear());
        if let Some(link) = self.broken_link.filter(|it| it.iter().all(|zone| self.is_up(*zone))) {
            set_link(&mut self.toy, link, false);
        }
        for _ in 0..count {
            let before = self.votes_by_place();
            self.toy.run(seconds(1));
            for (at, votes) in self.votes_by_place() {
                let is_added = before.get(&at).is_none_or(|before| votes > *before);
                assert!(votes <= 2 || !is_added, "a majority at {at:?}: {}", self.log);
            }
        }
    }

    fn votes_by_place(&self) -> BTreeMap<(RangeId, usize), usize> {
        let mut votes = BTreeMap::new();
        for range in self.toy.ranges.iter().map(|range| range.descriptor()) {
            for zone in range.voters.iter().map(|node| self.toy.nodes[node].member.zone) {
                *votes.entry((range.id, self.map.places[&zone])).or_default() += 1;
            }
        }
        votes
    }

    fn run(mut self) {
        for _ in 0..12 {
            let mut upset = self.draw();
            while !self.allows(upset) {
                upset = self.draw();
            }
            self.apply(upset);
            let first = self.rng.random_range(1..90);
            self.watch(first);
            if self.rng.random() {
                self.toy.replace_directory_leader();
            }
            self.watch(90 - first);
        }
        (self.map.slow_zone, self.map.slow_link, self.broken_link) = (None, None, None);
        self.toy.nodes.values_mut().for_each(|node| node.up = true);
        self.watch(30);
        // A zone that leaves with no successor gives up its votes only once it is lost.
        self.leavers().into_iter().for_each(|node| self.toy.node(node.0).up = false);
        self.watch(120);
        let most = self.votes_by_place().into_values().max();
        assert_eq!((hazard(&mut self.toy), most), (None, Some(2)), "{}", self.log);
        // A zone that has moved to a place of its own passes for slow, and so makes no room for them.
        if !self.log.contains("Move") {
            let leavers = self.leavers();
            assert_eq!(self.toy.voters_on(|node| leavers.contains(&node)), 0, "{}", self.log);
        }
    }
}

#[test]
fn no_upsets_lead_placement_to_give_a_region_a_majority() {
    (0..8).chain([572, 1163, 1287]).for_each(|seed| History::new(seed).run());
}
