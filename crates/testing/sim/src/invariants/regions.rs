//! With three regions or more, every entry that commits is on disks in two of them.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

use tally_range::{Command, RangeState};
use tally_storage::{Entry, LogPoint, StoredLog};
use tally_types::{Contents, Descriptor, Map, NodeId, RangeId};

use crate::{Layout, invariants::describe};

/// For each range and term, the last entry that each node has ever had synced. A disk may be lost just after its
/// node has acknowledged an entry, so the disks themselves would not do.
#[derive(Clone, Debug, Default)]
pub(crate) struct SyncedEntries {
    terms: Rc<RefCell<Map<(RangeId, u64), LastIndexes>>>,
    writes: Rc<RefCell<Writes>>,
}

type LastIndexes = BTreeMap<NodeId, u64>;

/// Tells which keys have taken a write. Books with a time zone are never blank, so their contents cannot.
#[derive(Debug, Default)]
struct Writes {
    /// For each range and term, the first entry that has a write.
    first: BTreeMap<(RangeId, u64), u64>,
    /// Each range and generation that has been seen with a write applied.
    written: BTreeMap<(RangeId, u64), Arc<Descriptor>>,
}

impl Writes {
    fn note_applied(&mut self, RangeState { descriptor, applied, .. }: &RangeState) {
        let mut terms = self.first.range((descriptor.id, 0)..=(descriptor.id, applied.term));
        if terms.any(|(_, first)| *first <= applied.index) {
            self.written.insert((descriptor.id, descriptor.generation), descriptor.clone());
        }
    }

    /// Whether the range has taken one, or has keys from a range that had.
    fn are_in(&self, range: &Descriptor) -> bool {
        let mut written = self.written.values();
        written.any(|it| it.generation <= range.generation && it.span.overlaps(&range.span))
    }
}

/// Whether it has a redo with a body. Any fragment counts, since only data makes a command so large.
fn has_write(entry: &Entry) -> bool {
    if !Command::is_all_in(entry) {
        return entry.entry_type == Default::default() && !entry.data.is_empty();
    }
    matches!(Command::decode(&entry.data), Ok(Command::Redo { redo, .. }) if !redo.body.is_empty())
}

impl SyncedEntries {
    /// Notes the writes among entries that a node appends.
    pub fn note_writes(&self, range: RangeId, entries: &[Entry]) {
        let first = &mut self.writes.borrow_mut().first;
        for entry in entries {
            let is_earliest = first.get(&(range, entry.term)).is_none_or(|it| entry.index < *it);
            if is_earliest && has_write(entry) {
                first.insert((range, entry.term), entry.index);
            }
        }
    }

    pub fn note(&self, node: NodeId, range: RangeId, LogPoint { index, term }: LogPoint) {
        let mut terms = self.terms.borrow_mut();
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
        let mut writes = self.writes.borrow_mut();
        writes.note_applied(state);
        if layout.are_confined(&descriptor.voters) {
            // Only a recovery can give such a range data.
            let may_be_confined = descriptor.id == RangeId::DIRECTORY
                || state.contents == Contents::Blank
                || (!layout.zone.0.is_empty() && !writes.are_in(descriptor))
                || !descriptor.gaps.is_empty();
            return assert!(may_be_confined, "one region has all of {}", describe(descriptor));
        }
        // The entry that begins a joint configuration was committed by the outgoing voters alone.
        if descriptor.is_joint() && layout.are_confined(&descriptor.outgoing) {
            return;
        }
        let terms = self.terms.borrow();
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
