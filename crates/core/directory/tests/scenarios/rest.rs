//! Placement alone, with every move done at once but for one that never ends.

use std::{sync::Arc, time::Duration};

use tally_directory::{
    Policy,
    placement::{ChangeKind, Freedom, NodeState, NodeView, RangeView, Usage, View, plan},
};
use tally_types::{
    AdoptionStage, Descriptor, NodeId, Position, RangeId, RangeStatus, Reshape, Route, Span,
    Timestamp,
};

use crate::toy::{Heat, KEYS, Toy, at, seconds};

fn range(id: u64, voters: [u16; 5]) -> RangeStatus {
    let descriptor = Descriptor {
        id: RangeId(id),
        generation: 1,
        span: Span { start: at(id), end: at(id + 1) },
        voters: voters.map(NodeId).to_vec(),
        outgoing: Vec::new(),
        learners: Vec::new(),
        pinned: true,
        retired: RangeId::FIRST_DATA,
        standing: AdoptionStage::Adopted,
        gaps: Vec::new(),
        lost_after: None,
    };
    let route = Route { descriptor: descriptor.into(), term: 1, leader: Some(NodeId(3)) };
    RangeStatus {
        route,
        lease_expires: Timestamp::MAX,
        size: None,
        load: None,
        is_shut: false,
        fence: None,
    }
}

/// Nodes 3, 4 and 5 are alone in their zones, so they count as members of whichever cell has more
/// ranges.
#[test]
fn a_large_range_that_is_stuck_between_two_cells_does_not_chase_the_others_back_and_forth() {
    let node = |id| NodeView {
        room: None,
        id: NodeId(id),
        zone: Some((id - 1) % 5),
        cores: 1,
        state: NodeState::Fit,
        suitability: Default::default(),
    };
    let cells = [[1, 3, 4, 5, 7], [2, 3, 4, 5, 6]];
    let mut ranges = vec![range(RangeId::DIRECTORY.0, [1, 3, 4, 5, 6])];
    ranges.extend((2..21).map(|id| range(id, cells[id as usize % 2])));

    let mut rounds = (0..100).map(|_| {
        let views = ranges.iter().map(|status| {
            let is_stuck = status.route.descriptor.id == RangeId::DIRECTORY;
            let mut usage = Usage::default();
            usage.bytes = if is_stuck { 600_000 } else { 8_000 };
            let freedom = if is_stuck { Freedom::Stuck } else { Freedom::LeaseJustMoved };
            RangeView {
                status,
                usage,
                hot_key: None,
                pending: None,
                freedom,
                age: Duration::MAX,
                lease_age: Duration::MAX,
                displaced: None,
            }
        });
        let view = View {
            is_redealing: false,
            nodes: (1..=7).map(node).collect(),
            ranges: views.collect(),
            regions: Default::default(),
            anchor_zone: None,
        };
        let mut moves = 0;
        for (change, _) in plan(&Policy::default(), &view).changes {
            let ChangeKind::Move { from, to } = change.kind else { continue };
            let moved = &mut ranges[change.range.0 as usize - 1].route.descriptor;
            let voters = &mut Arc::make_mut(moved).voters;
            voters.retain(|voter| Some(*voter) != from);
            voters.extend(to);
            moves += 1;
        }
        moves
    });
    assert!(rounds.any(|moves| moves == 0), "it never came to rest");
}

/// One cell has too many bytes and too little load. It must not keep swapping a range that seems idle for
/// one that seems busy.
#[test]
fn a_large_idle_range_under_light_load_does_not_keep_the_others_moving() {
    let mut toy = Toy::new(
        Policy { split_bytes: 8 << 30, merge_after: seconds(3600), ..Policy::default() },
        25,
        5,
    );
    let (small, mut start) =
        (KEYS / 550, toy.range(RangeId::FIRST_DATA).descriptor().span.start.clone());
    for index in 0..=500 {
        let end = if index < 500 { at((index + 1) * small) } else { Position::last() };
        let voters = (1..=5).map(|zone| NodeId(index as u16 % 5 * 5 + zone)).collect();
        toy.ranges.create(
            RangeId(1000 + index),
            std::mem::replace(&mut start, end.clone()),
            end,
            voters,
        );
    }
    (toy.traffic.bytes_per_key, toy.traffic.heats) = (10, vec![Heat(0..500 * small, 700.0)]);
    toy.run(seconds(120));
    toy.asked.clear();
    toy.run(seconds(300));
    let moves = toy.asked.iter().filter(|change| matches!(change, Reshape::Move { .. })).count();
    assert!(moves <= 10, "{moves} replicas moved");
}
