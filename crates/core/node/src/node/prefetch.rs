//! Taking calls and answers in groups, with their memory prefetched. This changes only the speed.

use tally_txn::PREFETCH_GROUP;
use tally_types::{Call, RangeId, prefetch, prefetch_requests};

use super::Node;

impl Node {
    /// Gives each item to `take`, in order, and shows each group of them to `prefetch` first.
    pub(super) fn take_in_groups<T>(
        &mut self,
        items: &mut Vec<T>,
        prefetch: impl Fn(&Self, &[T]),
        mut take: impl FnMut(&mut Self, T),
    ) {
        let mut items = items.drain(..);
        while let Some(group) = items.as_slice().chunks(PREFETCH_GROUP).next() {
            prefetch(self, group);
            items.by_ref().take(PREFETCH_GROUP).for_each(|item| take(self, item));
        }
    }

    /// Gives each item to `take`, in order, with the replica of its `range` prefetched.
    pub(super) fn take_by_range<T>(
        &mut self,
        mut items: Vec<T>,
        range: impl Fn(&T) -> RangeId,
        take: impl FnMut(&mut Self, T),
    ) {
        let prefetch = |node: &Self, group: &[T]| node.replicas.prefetch(group.iter().map(&range));
        self.take_in_groups(&mut items, prefetch, take);
    }

    pub(super) fn prefetch_calls(&self, calls: &[Call]) {
        // Another thread decoded the calls, so even they are not in this core's cache.
        prefetch(calls);
        prefetch_requests(calls.iter().map(|call| &call.request));
    }
}
