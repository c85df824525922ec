//! The versions that rows had a moment ago, kept in memory.
//!
//! A read of several rows reaches most of them a little after its timestamp, and by then a busy row
//! has a newer version. The engine could answer, but only after catching up with the log.

use std::{collections::VecDeque, num::NonZeroU64, time::Duration};

use tally_types::{Head, Timestamp};

/// How far below the range's floor a replaced head is kept.
const KEPT_FOR: Duration = Duration::from_millis(200);

/// Points to a row's previous head, for as long as that head is kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Link(Option<NonZeroU64>);

impl Link {
    /// Says that the present head's value has been dropped, so that only the engine can answer a read.
    pub const LACKS_VALUE: Self = Self(Some(NonZeroU64::MAX));
}

#[derive(Debug)]
struct Replaced {
    head: Head,
    until: Timestamp,
    before: Link,
}

/// The heads that were replaced lately, of all rows, in that order.
#[derive(Debug, Default)]
pub(super) struct Recent {
    heads: VecDeque<Replaced>,
    forgotten: u64,
}

impl Recent {
    /// Keeps a row's `head`, which was replaced at `until`, and moves the row's link on to it.
    pub fn keep(&mut self, head: Head, until: Timestamp, link: &mut Link) {
        if *link == Link::LACKS_VALUE {
            return *link = Link::default();
        }
        self.heads.push_back(Replaced { head, until, before: *link });
        *link = Link(NonZeroU64::new(self.forgotten + self.heads.len() as u64));
    }

    /// A row as of `at`, given its present `head` and its link.
    pub fn find<'a>(
        &'a self,
        mut head: &'a Head,
        mut link: Link,
        at: Timestamp,
    ) -> Option<&'a Head> {
        if link == Link::LACKS_VALUE {
            return None;
        }
        while head.written > at {
            let replaced = &self.heads[(link.0?.get() - 1).checked_sub(self.forgotten)? as usize];
            assert_eq!(replaced.until, head.written, "a row's history has a gap");
            (head, link) = (&replaced.head, replaced.before);
        }
        Some(head)
    }

    pub fn forget(&mut self, floor: Timestamp) {
        while self.heads.pop_front_if(|oldest| oldest.until + KEPT_FOR < floor).is_some() {
            self.forgotten += 1;
        }
        self.heads.shrink_to(self.heads.len() * 4);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_is_found_as_it_was_until_that_is_forgotten() {
        let head = |written| Head { written: Timestamp(written), row: None };
        let (mut recent, mut ours, mut other) = <(Recent, Link, Link)>::default();
        recent.keep(head(10), Timestamp(20), &mut ours);
        recent.keep(head(15), Timestamp(25), &mut other);
        recent.keep(head(20), Timestamp(30), &mut ours);
        let seen = |recent: &Recent| {
            [9, 10, 19, 20, 30]
                .map(|at| Some(recent.find(&head(30), ours, Timestamp(at))?.written.0))
        };
        assert_eq!(seen(&recent), [None, Some(10), Some(10), Some(20), Some(30)]);
        recent.forget(Timestamp(21) + KEPT_FOR);
        assert_eq!(seen(&recent), [None, None, None, Some(20), Some(30)]);
    }
}
