//! What replicas have applied, and the engine has not been given yet.
//!
//! Ranges take turns to write, which keeps batches small, so an urgent write never waits behind
//! much. Reordering ranges is safe because each range's changes go with its own state, and touch no
//! other range's keys. Any other write, such as clearing a span, makes the next batch take
//! everything, in order.

use std::{mem, sync::Arc};

use bytes::Bytes;
use tally_storage::{Implied, Write};
use tally_txn::ImpliedChanges;
use tally_types::{Map, RangeId};

/// Writes for the engine.
#[derive(Debug, Default)]
pub struct Writes {
    /// Each write, with the range that it concerns if it concerns only one.
    waiting: Vec<(Option<RangeId>, Write)>,
    /// What each range's redos have implied since the last write that concerned more than one range, and the index
    /// of the last of them.
    implied: Map<RangeId, (ImpliedChanges, u64)>,
    hurried: Vec<RangeId>,
    needs_every_range: bool,
}

impl Writes {
    /// Adds changes to one range's rows and records.
    pub(crate) fn change(&mut self, range: RangeId, changes: Bytes) {
        self.waiting.push((Some(range), Write::Changes(changes)));
    }

    /// Where to add the changes that the redo at `index` implies. The range's last redo was at `previous`.
    pub(crate) fn implied(
        &mut self,
        range: RangeId,
        previous: u64,
        index: u64,
    ) -> &mut ImpliedChanges {
        let (changes, last) = self.implied.entry(range).or_default();
        // A snapshot may have taken the replica past some redos, whose locks this one refers to.
        if mem::replace(last, index) != previous && !changes.is_empty() {
            self.waiting.push(close(range, changes));
        }
        changes
    }

    /// Makes writes of the implied changes of the `chosen` ranges, and forgets those that have had none.
    fn close_implied(&mut self, chosen: impl Fn(RangeId) -> bool) {
        self.implied.retain(|&range, (changes, _)| {
            if !chosen(range) {
                return true;
            }
            let is_busy = !changes.is_empty();
            self.waiting.extend(is_busy.then(|| close(range, changes)));
            is_busy
        });
    }

    /// Adds any other write. The next batch then has every range.
    pub fn push(&mut self, write: Write) {
        self.close_implied(|_| true);
        self.waiting.push((None, write));
        self.needs_every_range = true;
    }

    /// Puts a range in the next batch, and asks for that to be soon.
    pub fn hurry(&mut self, range: RangeId) {
        if !self.hurried.contains(&range) {
            self.hurried.push(range);
        }
    }

    /// Whether some range has asked for the next batch to be soon.
    pub fn is_hurried(&self) -> bool {
        !self.hurried.is_empty()
    }

    /// Takes the next batch, which has at least the ranges whose turn it is. Also returns a test
    /// for which ranges the batch has, since their states must be added to it.
    pub fn take<F: Fn(RangeId) -> bool>(
        &mut self,
        has_turn: F,
    ) -> (Vec<Write>, impl Fn(RangeId) -> bool + use<F>) {
        let (all, hurried) = (mem::take(&mut self.needs_every_range), mem::take(&mut self.hurried));
        let goes = move |range| all || has_turn(range) || hurried.contains(&range);
        self.close_implied(&goes);
        let taken = self.waiting.extract_if(.., |(range, _)| range.is_none_or(&goes));
        (taken.map(|(_, write)| write).collect(), goes)
    }
}

fn close(range: RangeId, changes: &mut ImpliedChanges) -> (Option<RangeId>, Write) {
    (Some(range), Write::Implied(Implied(Arc::new(changes.take()))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_wait_their_turn_unless_hurried_or_a_write_needs_every_range() {
        let change = |range: u8| Write::Changes(vec![range].into());
        let mut writes = Writes::default();
        (1..=4).for_each(|range| writes.change(RangeId(range.into()), vec![range].into()));
        writes.hurry(RangeId(3));
        assert_eq!(writes.take(|range| range == RangeId(2)).0, [change(2), change(3)]);

        writes.push(Write::State(RangeId(1), None));
        let (batch, goes) = writes.take(|_| false);
        assert_eq!(batch, [change(1), change(4), Write::State(RangeId(1), None)]);
        assert!(goes(RangeId(9)));
    }
}
