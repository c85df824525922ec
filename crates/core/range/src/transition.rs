//! What each command does to a range's state and to its data, whether a replica applies it or a
//! recovery [replays](crate::replay()) it.

use std::sync::Arc;

use tally_storage::Write;
use tally_types::{COLLECTED_PREFIX, Contents, Descriptor, Span, Timestamp, testhooks::reached};

use crate::{ArchiveStep, Command, MergeData, RangeState, Writes};

/// What a command has done that a running replica must act on.
#[derive(Debug)]
pub(crate) enum Transition {
    /// A tenure has opened.
    Opened,
    /// A restore has taken the range on to other contents.
    Advanced,
    /// A restore's history has reached the archive, and more waits for its room.
    Evictable,
    /// The store table may have changed.
    Admission,
    /// The range has another commit rule.
    CommitRule,
    /// The range has closed for a merge.
    Subsumed,
    /// The range has split, and this is the right half.
    Split(Box<RangeState>),
    /// The range has taken over this right neighbour.
    Absorbed(Arc<Descriptor>),
    /// The range has given up these keys, in a log of format 9. They are still to be cleared.
    GaveUp(Span),
}

impl RangeState {
    /// Applies the command of the entry `self.applied`, and adds what the engine must do to `writes`.
    pub(crate) fn apply(&mut self, command: Command, writes: &mut Writes) -> Option<Transition> {
        let is_for_subsumed =
            matches!(command, Command::Offer | Command::AbortMerge | Command::Revival(_));
        assert!(!self.subsumed || is_for_subsumed, "a subsumed range logged {command:?}");
        match command {
            Command::Redo { opened, redo } => {
                // Bounds change only between tenures, so this also shows that every key is in
                // bounds.
                assert_eq!(self.opened, Some(opened), "work of a tenure that is not open");
                self.high = self.high.max(redo.high);
                let (range, index) = (self.descriptor.id, self.applied.index);
                let implied = writes.implied(range, self.eras.write(index), index);
                if !redo.body.is_empty() && self.contents == Contents::Blank {
                    self.contents = Contents::Written;
                }
                self.horizon = self.horizon.max(redo.horizon);
                let changes = redo.apply_to(&mut self.locks, implied);
                if !changes.is_empty() {
                    writes.change(range, changes);
                }
            }
            Command::OldRedo { .. } => unreachable!("it is converted as it is decoded"),
            Command::Open(proposed) | Command::OpenEra(proposed) => {
                if !matches!(command, Command::Open(_)) {
                    self.eras.begin(self.applied.index, proposed);
                }
                self.open(proposed);
                return Some(Transition::Opened);
            }
            Command::Close(high) => self.close(high),
            Command::Ceiling(time) => self.ceiling = self.ceiling.max(time),
            Command::Pin => self.pin(),
            Command::Advance(contents) if self.contents.leads_to(contents) => {
                if self.contents.keeps_tenure_for(contents) {
                    self.contents = contents;
                    return None;
                }
                if self.contents.drops_rows_for(contents) {
                    self.drop_collected_rows(writes);
                }
                self.advance(contents, Vec::new());
                return Some(Transition::Advanced);
            }
            Command::Finish(contents, gaps) if self.contents.leads_to(contents) => {
                self.advance(contents, gaps);
                return Some(Transition::Advanced);
            }
            Command::Advance(_) | Command::Finish(..) => reached("restore overtaken by a write"),
            Command::Fence(fence) => self.advance_fence(fence),
            Command::Barrier => {}
            Command::Closed(time) => self.closed = self.closed.max(time),
            Command::Lanes(change) => self.lanes.apply(change),
            Command::Revival(step) => return self.apply_revival(step).map(Transition::GaveUp),
            Command::Adopt => self.end_licence(),
            Command::Resume(at) => self.resume(at),
            Command::Archive(step) => {
                let makes_room = self.contents.is_shut() && matches!(step, ArchiveStep::Publish(_));
                self.archive
                    .apply(step, &self.descriptor.span)
                    .into_iter()
                    .for_each(|it| writes.push(it));
                return makes_room.then_some(Transition::Evictable);
            }
            Command::Admit(admission) => {
                self.stores.admit(admission, &self.descriptor);
                return Some(Transition::Admission);
            }
            Command::CommitRule(rule) => {
                self.set_commit_rule(rule);
                return Some(Transition::CommitRule);
            }
            Command::Subsume => {
                self.subsumed = true;
                return Some(Transition::Subsumed);
            }
            Command::Offer => self.offer(),
            Command::AbortMerge => {
                reached(if self.offered { "merge undone after a refusal" } else { "merge undone" });
                self.abort_merge();
            }
            Command::Refuse(generation) => self.refused = self.refused.max(generation),
            Command::Split { at, id, pinned } => {
                reached(if at.at == Timestamp::MAX { "range split" } else { "history split" });
                return Some(Transition::Split(Box::new(self.split(at, id, pinned))));
            }
            Command::Absorb(merge_data) => {
                reached("range absorbed");
                let MergeData { state: right, chunks } = *merge_data;
                let absorbed = right.descriptor.clone();
                writes.push(Write::Clear(absorbed.span.clone()));
                chunks.into_iter().map(Write::Import).for_each(|it| writes.push(it));
                let behind = self.contents.min(right.contents);
                self.absorb(right);
                // Nothing is loaded for a stage until both halves have it.
                if behind.drops_rows_for(self.contents) {
                    self.drop_collected_rows(writes);
                }
                return Some(Transition::Absorbed(absorbed));
            }
        }
        None
    }

    fn drop_collected_rows(&self, writes: &mut Writes) {
        if let Some(rows) = self.descriptor.span.within(&Span::of_prefix(COLLECTED_PREFIX)) {
            writes.push(Write::Clear(rows));
        }
    }
}
