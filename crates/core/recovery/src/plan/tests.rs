mod earlier_plans;
mod moments;
mod restores;

use std::{sync::Arc, time::Duration};

use tally_node::ClusterId;
use tally_range::{Proof, StoreId};
use tally_types::{Key, Position};

use super::*;

const CELL: [u16; 5] = [1, 2, 3, 4, 5];
const OTHER_CELL: [u16; 5] = [6, 7, 8, 9, 10];

fn nodes<T: FromIterator<NodeId>>(ids: &[u16]) -> T {
    ids.iter().copied().map(NodeId).collect()
}

/// `a` is the start of the data, and `z` its end.
fn span(bounds: &str) -> Span {
    let [start, end] = [0, 1].map(|index| match bounds.as_bytes()[index] {
        b'a' => Span::of_schemas().start,
        b'z' => Position::last(),
        letter => Position::of(Key::new(&[letter])),
    });
    Span { start, end }
}

/// A replica whose log ends at this term and index. It has every write up to `index` seconds.
fn replica(id: u64, bounds: &str, generation: u64, (term, index): (u64, u64)) -> Replayed {
    replica_on(&CELL, id, bounds, generation, (term, index))
}

fn replica_on(voters: &[u16], id: u64, bounds: &str, generation: u64, end: (u64, u64)) -> Replayed {
    let descriptor = Descriptor::new(RangeId(id), span(bounds), nodes(voters));
    let mut state = RangeState::first(Descriptor { generation, ..descriptor });
    state.applied = LogPoint { term: end.0, index: end.1 };
    (state.closed, state.high) = (second(end.1), second(end.1 + 1));
    state.contents = tally_types::Contents::Written;
    Replayed::proven(state)
}

fn second(seconds: u64) -> Timestamp {
    Timestamp::ZERO + Duration::from_secs(seconds)
}

/// `replica`, whose last change is not known to have committed, and was made to `before`.
fn unproven(replica: Replayed, before: &[&Replayed]) -> Replayed {
    let proofs: Vec<Proof> = before.iter().flat_map(|it| it.proofs.clone()).collect();
    Replayed { proofs, ..replica }
}

fn store(node: u16, replicas: &[&Replayed]) -> Inspection {
    Inspection {
        cluster: "old".into(),
        founded: Some(ClusterId(1)),
        node: NodeId(node),
        seeds: Vec::new(),
        peers: Vec::new(),
        denylist: Default::default(),
        earlier_plan: None,
        store: Some(StoreId::FOUNDING),
        is_current: true,
        stop_note: None,
        runs: 1,
        replicas: replicas.iter().copied().cloned().collect(),
        orphans: Vec::new(),
    }
}

fn plan_with(stores: &[Inspection], orders: Orders) -> Result<Plan, Refusal> {
    let plan = Plan::new("new".into(), stores, &orders);
    if plan.is_ok() {
        let reversed = Vec::from_iter(stores.iter().rev().cloned());
        assert_eq!(Plan::new("new".into(), &reversed, &orders), plan, "the order matters");
    }
    plan
}

/// Every other node of both cells is lost.
fn plan(stores: &[Inspection]) -> Result<Plan, Refusal> {
    let is_lost = |node: &NodeId| stores.iter().all(|store| store.node != *node);
    let lost = (1..=10).map(NodeId).filter(is_lost).collect();
    plan_with(stores, Orders { lost, ..Orders::default() })
}

/// Each range's id, its bounds, and the nodes that it is taken from.
#[track_caller]
fn assert_ranges(stores: &[Inspection], expected: &[(u64, &str, &[u16])]) -> Plan {
    let plan = plan(stores).unwrap();
    let found = plan.ranges.iter().map(|it| (it.id.0, it.span.clone(), it.holders.clone()));
    let expected = expected.iter().map(|(id, bounds, holders)| (*id, span(bounds), nodes(holders)));
    assert_eq!(Vec::from_iter(found), Vec::from_iter(expected));
    plan
}

#[test]
fn the_best_log_is_that_of_the_latest_term_and_then_the_longest() {
    let ends = [(3, 7), (2, 9), (3, 6), (3, 7)].map(|end| replica(2, "az", 1, end));
    let stores = Vec::from_iter((1..).zip(&ends).map(|(node, it)| store(node, &[it])));
    assert_ranges(&stores, &[(2, "az", &[1, 4])]);
}

#[test]
fn a_range_has_every_commit_only_if_most_voters_have_stores_that_remember() {
    let range = replica(2, "az", 1, (1, 7));
    let lost_after = |third: Inspection| {
        plan(&[store(4, &[&range]), store(5, &[&range]), third]).unwrap().lost_after()
    };
    assert_eq!(lost_after(store(3, &[&replica(2, "az", 1, (1, 2))])), None);
    let cut_short = Replayed { is_cut_short: true, ..range.clone() };
    let forgetful = Inspection { store: None, ..store(3, &[&range]) };
    let rebooted = Inspection { is_current: false, ..store(3, &[&range]) };
    for third in [forgetful, rebooted, store(3, &[&cut_short]), store(3, &[]), store(6, &[&range])]
    {
        assert_eq!(lost_after(third), Some(second(7)));
    }
}

#[test]
fn a_range_between_two_sets_of_voters_needs_most_of_each_and_ends_on_the_new_one() {
    let mut range = replica_on(&[3, 4, 5, 6, 7], 2, "az", 1, (1, 7));
    Arc::make_mut(&mut range.state.descriptor).outgoing = nodes(&CELL);
    let range = Replayed::proven(range.state);
    for (survivors, is_whole) in [([3, 4, 5], true), ([5, 6, 7], false), ([1, 2, 3], false)] {
        let plan = plan(&survivors.map(|node| store(node, &[&range]))).unwrap();
        assert_eq!(plan.lost_after().is_none(), is_whole, "{survivors:?}");
        assert_eq!(plan.ranges[0].voters, nodes::<Vec<_>>(&[3, 4, 5, 6, 7]));
    }
}

#[test]
fn a_subsumed_range_may_have_lost_what_its_neighbour_served() {
    let (left, mut right) =
        (replica(2, "am", 2, (1, 3)), replica_on(&OTHER_CELL, 3, "mz", 2, (1, 7)));
    right.state.subsumed = true;
    let mut stores = Vec::from(OTHER_CELL.map(|node| store(node, &[&right])));
    stores.push(store(5, &[&left]));
    assert_eq!(plan(&stores).unwrap().ranges[1].lost_after, Some(second(7)));
}

#[test]
fn a_range_that_missed_a_split_gives_up_the_keys_that_moved_away() {
    let (old, right) = (replica(2, "az", 1, (1, 7)), replica_on(&OTHER_CELL, 3, "mz", 9, (1, 20)));
    let mut stores = Vec::from(OTHER_CELL.map(|node| store(node, &[&right])));
    stores.push(store(5, &[&old]));
    let plan = assert_ranges(&stores, &[(2, "am", &[5]), (3, "mz", &OTHER_CELL)]);
    assert_eq!([0, 1].map(|it| plan.ranges[it].lost_after), [Some(second(7)), None]);
    assert_eq!(plan.empty_voters(), nodes(&[1, 2, 3, 4]));
}

#[test]
fn keys_whose_newer_range_is_lost_come_from_an_older_one_under_a_new_id() {
    let old = replica(2, "az", 1, (1, 7));
    let (left, middle) = (replica(2, "ag", 3, (1, 9)), replica(8, "mt", 4, (1, 2)));
    assert_ranges(
        &[store(4, &[&left, &middle]), store(5, &[&old])],
        &[(2, "ag", &[4]), (9, "gm", &[5]), (8, "mt", &[4]), (10, "tz", &[5])],
    );
}

#[test]
fn the_halves_of_a_merge_that_was_missed_are_left_out() {
    let (left, right) = (replica(2, "am", 2, (1, 7)), replica(3, "mz", 2, (5, 90)));
    let merged = replica(2, "az", 3, (1, 9));
    assert_ranges(&[store(4, &[&merged]), store(5, &[&left, &right])], &[(2, "az", &[4])]);
}

#[test]
fn a_replica_that_missed_its_move_is_left_out_and_its_voters_are_not_needed() {
    let (old, moved) = (replica(2, "az", 1, (1, 7)), replica_on(&OTHER_CELL, 2, "az", 9, (2, 30)));
    let mut stores = Vec::from(OTHER_CELL.map(|node| store(node, &[&moved])));
    stores.push(store(5, &[&old]));
    let plan = plan_with(&stores, Orders::default()).unwrap();
    assert_eq!((plan.lost_after(), plan.empty_voters()), (None, BTreeSet::new()));
}

#[test]
fn a_leaver_that_alone_has_the_best_log_joins_five_voters_or_replaces_a_lost_one_of_three() {
    let left = replica_on(&[2, 3, 4, 5, 6], 2, "az", 3, (1, 9));
    let stores = [store(1, &[&left]), store(2, &[&replica(2, "az", 1, (1, 7))])];
    let plan = assert_ranges(&stores, &[(2, "az", &[1])]);
    assert_eq!(plan.ranges[0].voters, nodes::<Vec<_>>(&[1, 2, 3, 4, 5, 6]));

    let [old, left] = [(&[1, 2, 3], 1), (&[2, 3, 4], 3)]
        .map(|(voters, generation)| replica_on(voters, 2, "az", generation, (1, 6 + generation)));
    let plan = assert_ranges(&[store(1, &[&left]), store(2, &[&old])], &[(2, "az", &[1])]);
    assert_eq!(plan.ranges[0].voters, nodes::<Vec<_>>(&[1, 2, 4]));
}

#[test]
fn a_split_that_never_committed_loses_to_one_that_did() {
    let before = replica(2, "az", 1, (1, 8));
    let halves = [(2, "ag", (1, 8)), (7, "gz", (1, 1))];
    let halves = halves.map(|(id, bounds, end)| unproven(replica(id, bounds, 2, end), &[&before]));
    let real = replica(3, "mz", 2, (1, 1));
    assert_ranges(
        &[store(4, &[&real]), store(5, &halves.each_ref())],
        &[(2, "ag", &[5]), (7, "gm", &[5]), (3, "mz", &[4])],
    );
    // A later leader has put something else in its place.
    let later = replica(2, "az", 1, (2, 8));
    assert_ranges(&[store(4, &[&later]), store(5, &halves.each_ref())], &[(2, "az", &[4])]);
}

#[test]
fn a_merge_that_never_committed_loses_to_the_range_that_went_on() {
    let (left, right) = (replica(2, "am", 50, (1, 8)), replica(3, "mz", 2, (1, 4)));
    let merged = unproven(replica(2, "az", 51, (1, 8)), &[&left, &right]);
    let reopened = replica(3, "mz", 3, (1, 9));
    assert_ranges(
        &[store(4, &[&reopened]), store(5, &[&merged])],
        &[(2, "am", &[5]), (3, "mz", &[4])],
    );
    assert_ranges(&[store(4, &[&right]), store(5, &[&merged])], &[(2, "az", &[5])]);
}

#[test]
fn a_longer_log_wins_though_only_a_shorter_one_knows_that_their_change_committed() {
    let longer = unproven(replica(2, "az", 2, (1, 12)), &[&replica(2, "az", 1, (1, 12))]);
    let shorter = replica(2, "az", 2, (1, 11));
    assert_ranges(&[store(4, &[&shorter]), store(5, &[&longer])], &[(2, "az", &[5])]);
}

#[test]
fn keys_with_no_replica_are_refused_but_the_directory_needs_none() {
    let (left, right) = (replica(2, "ag", 3, (1, 7)), replica(3, "mt", 3, (1, 7)));
    let holes = vec![span("gm"), span("tz")];
    assert_eq!(plan(&[store(5, &[&left, &right])]), Err(Refusal::NoReplica(holes)));
    let whole = plan(&[store(5, &[&replica(2, "az", 1, (1, 7))])]).unwrap();
    assert_eq!(whole.directory, nodes::<Vec<_>>(&CELL));
}

#[test]
fn the_directory_begins_on_the_seeds_and_on_some_store_that_was_inspected() {
    let (first, last) = (replica_on(&OTHER_CELL, 2, "am", 2, (1, 7)), replica(3, "mz", 2, (1, 7)));
    let directory = |seeds| {
        let stores = [store(10, &[&first]), store(5, &[&last])];
        plan(&stores.map(|it| Inspection { seeds: nodes(seeds), ..it })).unwrap().directory
    };
    assert_eq!(directory(&CELL), nodes::<Vec<_>>(&CELL));
    assert_eq!(directory(&[1, 2, 9]), nodes::<Vec<_>>(&[1, 2, 6, 7, 9, 10]));
    assert_eq!(directory(&[1, 2, 3, 4, 6, 7, 8, 9, 10]), nodes::<Vec<_>>(&OTHER_CELL));
}

#[test]
fn every_voter_and_every_node_that_a_store_has_heard_of_must_be_inspected_or_lost() {
    let range = replica(2, "az", 1, (1, 7));
    let stores = [store(4, &[&range]), Inspection { peers: nodes(&[4, 8]), ..store(5, &[&range]) }];
    let without = |lost| plan_with(&stores, Orders { lost: nodes(lost), ..Orders::default() });
    assert_eq!(without(&[1, 2]), Err(Refusal::Unaccounted(nodes(&[3, 8]))));
    assert_eq!(without(&[1, 2, 3, 5, 8]), Err(Refusal::NotEmpty(NodeId(5))));
    assert!(without(&[1, 2, 3, 8]).is_ok());
}

#[test]
fn stores_must_be_of_one_cluster_and_of_different_nodes() {
    let range = replica(2, "az", 1, (1, 7));
    let beside_4 = |other| plan(&[store(4, &[&range]), other]).unwrap_err();
    let rehearsed = Inspection { cluster: "rehearsal".into(), ..store(5, &[&range]) };
    assert!(beside_4(rehearsed).to_string().contains("node 5's of \"rehearsal\""));
    let namesake = Inspection { founded: Some(ClusterId(2)), ..store(5, &[&range]) };
    assert_eq!(beside_4(namesake), Refusal::Namesakes([NodeId(4), NodeId(5)]));
    assert_eq!(beside_4(store(4, &[])), Refusal::InspectedTwice(NodeId(4)));
    assert_eq!(plan(&[]), Err(Refusal::NoStore));
}

#[test]
fn only_a_cluster_of_one_grows_and_only_to_between_three_and_five_voters() {
    let alone = [store(1, &[&replica_on(&[1], 2, "az", 1, (1, 7))])];
    let grow = |added| plan_with(&alone, Orders { added: nodes(added), ..Orders::default() });
    for added in [&[][..], &[2, 3], &[2, 3, 4, 5]] {
        let plan = grow(added).unwrap();
        let voters: Vec<_> = nodes(&[&[1], added].concat());
        assert_eq!((&plan.ranges[0].voters, &plan.directory), (&voters, &voters));
        assert_eq!((plan.lost_after(), plan.empty_voters()), (None, nodes(added)));
    }
    assert_eq!(grow(&[2]), Err(Refusal::Voters(2)));
    assert_eq!(grow(&[2, 3, 4, 5, 6]), Err(Refusal::Voters(6)));
    let five = CELL.map(|node| store(node, &[&replica(2, "az", 1, (1, 7))]));
    let orders = Orders { added: nodes(&[6, 7]), ..Orders::default() };
    assert_eq!(plan_with(&five, orders), Err(Refusal::NotAlone));
}
