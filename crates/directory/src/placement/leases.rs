//! The rule that hands leases over.
//!
//! A hot key needs no rule of its own. Its range is too heavy to be worth moving, so everything
//! else leaves its leaseholder instead.

use super::{
    Freedom, Standing, Step,
    draft::{Draft, NodeIndex, RangeIndex, Share},
};

/// How many hand-overs a node is a party to at once.
const HAND_OVERS: u32 = 4;

/// Evens out the load on each core, and takes every lease from a node that is leaving.
pub fn balance(draft: &mut Draft) {
    let mut leases = vec![Vec::new(); draft.nodes.len()];
    let mut is_stirred = vec![false; draft.nodes.len()];
    for (index, range) in draft.ranges.iter().enumerate() {
        if range.view.freedom == Freedom::Resting {
            range.voters.iter().for_each(|&voter| is_stirred[voter] = true);
        }
        // Handing the directory over would end this keeper, and cost the next its warm-up.
        if let Some(leader) = range.leader.filter(|_| !range.is_directory()) {
            leases[leader].push(index);
        }
    }
    let mut busiest: Vec<NodeIndex> = (0..draft.nodes.len()).collect();
    busiest.sort_by(|&a, &b| share(draft, b).level().total_cmp(&share(draft, a).level()));
    for from in busiest {
        // Once begun, go on for as long as it does good. Nodes left at the very edge of the
        // tolerance would be pushed over it by noise, again and again.
        let least_gap = if is_stirred[from] { 0.0 } else { draft.load_tolerance };
        while let Some((range, to)) = best_hand_over(draft, from, &leases[from], least_gap) {
            draft.propose(range, Step::Lease(draft.nodes[to].id));
        }
    }
}

fn best_hand_over(
    draft: &Draft,
    from: NodeIndex,
    leases: &[RangeIndex],
    least_gap: f64,
) -> Option<(RangeIndex, NodeIndex)> {
    let is_leaving = draft.nodes[from].standing == Standing::Leaving;
    let is_ready = |node: NodeIndex| draft.nodes[node].handing < HAND_OVERS;
    let is_fit = |node: NodeIndex| draft.nodes[node].standing == Standing::Fit;
    // An unfit node sheds its leases by itself.
    if !is_ready(from) || !(is_fit(from) || is_leaving) {
        return None;
    }
    let source = share(draft, from);
    let mut best = None;
    for &index in leases.iter().filter(|&&index| draft.ranges[index].is(Freedom::Free)) {
        let range = &draft.ranges[index];
        for &to in range.voters.iter().filter(|&&to| is_fit(to) && is_ready(to)) {
            let target = share(draft, to);
            let gain = source.gain(target, range.load, draft.load_tolerance);
            let is_good = is_leaving || gain > 0.0 && source.exceeds(target, least_gap);
            if is_good && best.is_none_or(|(most, _)| gain > most) {
                best = Some((gain, (index, to)));
            }
        }
    }
    best.map(|(_, hand_over)| hand_over)
}

fn share(draft: &Draft, node: NodeIndex) -> Share {
    Share { amount: draft.nodes[node].load, capacity: draft.nodes[node].cores }
}
