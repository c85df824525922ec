//! The versions that rows had a moment ago, kept in memory.
//!
//! A read of several rows reaches most of them a little after its timestamp, and by then a busy row
//! has a newer version. The engine could answer, but only after catching up with the log.

use std::{borrow::Cow, collections::VecDeque, num::NonZeroU64, time::Duration};

use tally_types::{Head, Row, Timestamp, prefetch_after};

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
    written: Timestamp,
    until: Timestamp,
    before: Link,
    row: EarlierRow,
}

#[derive(Debug)]
enum EarlierRow {
    /// It had this total, and was otherwise like the row that replaced it.
    Total(i64),
    Whole(Box<Option<Row>>),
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
        self.add(head.written, EarlierRow::Whole(head.row.into()), until, link);
    }

    /// The same for a head that was `written` with this `total`, and of which nothing else has changed.
    #[inline]
    pub fn keep_total(
        &mut self,
        (written, total): (Timestamp, i64),
        until: Timestamp,
        link: &mut Link,
    ) {
        self.add(written, EarlierRow::Total(total), until, link);
    }

    #[inline]
    fn add(&mut self, written: Timestamp, row: EarlierRow, until: Timestamp, link: &mut Link) {
        if *link == Link::LACKS_VALUE {
            return *link = Link::default();
        }
        self.heads.push_back(Replaced { written, until, before: *link, row });
        *link = Link(NonZeroU64::new(self.forgotten + self.heads.len() as u64));
    }

    /// A row as of `at`, given its present `head` and its link.
    #[inline]
    pub fn find<'a>(&self, head: &'a Head, link: Link, at: Timestamp) -> Option<Cow<'a, Head>> {
        match link {
            Link::LACKS_VALUE => None,
            _ if head.written <= at => Some(Cow::Borrowed(head)),
            _ => self.find_earlier(head, link, at).map(Cow::Owned),
        }
    }

    fn find_earlier(&self, head: &Head, mut link: Link, at: Timestamp) -> Option<Head> {
        let (mut written, mut row, mut total) = (head.written, &head.row, None);
        while written > at {
            let replaced = &self.heads[(link.0?.get() - 1).checked_sub(self.forgotten)? as usize];
            assert_eq!(replaced.until, written, "a row's history has a gap");
            (written, link) = (replaced.written, replaced.before);
            match &replaced.row {
                EarlierRow::Total(earlier) => total = Some(*earlier),
                EarlierRow::Whole(earlier) => (row, total) = (earlier, None),
            }
        }
        let row = row.clone().map(|row| Row { total: total.unwrap_or(row.total), ..row });
        Some(Head { written, row })
    }

    pub fn prefetch_end(&self) {
        prefetch_after(self.heads.back());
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

    #[test]
    fn an_earlier_total_comes_with_the_rest_of_the_row_as_it_was_then() {
        let head = |written, total, minimum| Head {
            written: Timestamp(written),
            row: Some(Row::new(Default::default(), total, minimum)),
        };
        let heads = [head(10, 1, 0), head(20, 2, 0), head(30, 3, -5), head(40, 4, -5)];
        let (mut recent, mut link) = <(Recent, Link)>::default();
        recent.keep_total((Timestamp(10), 1), Timestamp(20), &mut link);
        recent.keep(heads[1].clone(), Timestamp(30), &mut link);
        recent.keep_total((Timestamp(30), 3), Timestamp(40), &mut link);
        for head in &heads {
            assert_eq!(recent.find(&heads[3], link, head.written).as_deref(), Some(head));
        }
    }
}
