//! Placement alone, with every move done at once but for one that never ends.

use std::{sync::Arc, time::Duration};

use tally_directory::{
    Policy,
    placement::{ChangeKind, Freedom, NodeState, NodeView, RangeView, Usage, View, plan},
};
use tally_types::{
    AdoptionStage, Descriptor, NodeId, RangeId, RangeStatus, Route, Span, Timestamp,
};

use crate::toy::at;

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
    RangeStatus { route, lease_expires: Timestamp::MAX, size: None, load: None, is_shut: false }
}

/// Nodes 3, 4 and 5 are alone in their zones, so they count as members of whichever cell has more
/// ranges.
#[test]
fn a_large_range_that_is_stuck_between_two_cells_does_not_chase_the_others_back_and_forth() {
    let node = |id| NodeView {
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
            RangeView { status, usage, hot_key: None, pending: None, freedom, age: Duration::MAX }
        });
        let view =
            View { nodes: (1..=7).map(node).collect(), ranges: views.collect(), anchor_zone: None };
        let mut moves = 0;
        for change in plan(&Policy::default(), &view).changes {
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
