//! With three regions or more, every entry that commits is on disks in two of them.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use tally_range::RangeState;
use tally_storage::{LogPoint, StoredLog};
use tally_types::{Contents, Map, NodeId, RangeId};

use crate::{Layout, invariants::describe};

/// For each range and term, the last entry that each node has ever had synced. A disk may be lost just after its
/// node has acknowledged an entry, so the disks themselves would not do.
#[derive(Clone, Debug, Default)]
pub(crate) struct SyncedEntries(Rc<RefCell<Map<(RangeId, u64), LastIndexes>>>);

type LastIndexes = BTreeMap<NodeId, u64>;

impl SyncedEntries {
    pub fn note(&self, node: NodeId, range: RangeId, LogPoint { index, term }: LogPoint) {
        let mut terms = self.0.borrow_mut();
        let last = terms.entry((range, term)).or_default().entry(node).or_default();
        *last = index.max(*last);
    }

    /// Notes what a node finds when it starts, since writes that were never synced may have survived.
    pub fn note_log(&self, node: NodeId, range: RangeId, log: &StoredLog) {
        let ends = log.terms.iter().skip(1).map(|next| next.index - 1).chain([log.last_index]);
        for (first, index) in log.terms.iter().zip(ends) {
            self.note(node, range, LogPoint { index, term: first.term });
        }
    }

    /// Checks the last entry that a replica has applied, and with it all before.
    pub fn check(&self, layout: &Layout, state: &RangeState) {
        let (descriptor, LogPoint { index, term }) = (&state.descriptor, state.applied);
        if !layout.regions.commit_in_two() {
            return;
        }
        if layout.are_confined(&descriptor.voters) {
            // Only a recovery can give such a range data.
            let may_be_confined = descriptor.id == RangeId::DIRECTORY
                || state.contents == Contents::Blank
                || !descriptor.gaps.is_empty();
            return assert!(may_be_confined, "one region has all of {}", describe(descriptor));
        }
        // The entry that begins a joint configuration was committed by the outgoing voters alone.
        if descriptor.is_joint() && layout.are_confined(&descriptor.outgoing) {
            return;
        }
        let terms = self.0.borrow();
        // A range's first state comes from no entry.
        let Some(nodes) = terms.get(&(descriptor.id, term)) else { return };
        let holders =
            Vec::from_iter(nodes.iter().filter(|(_, it)| **it >= index).map(|(id, _)| *id));
        assert!(
            !layout.are_confined(&holders),
            "entry {index} committed in one region, on {holders:?}: {}",
            describe(descriptor)
        );
    }
}
