//! Over how many partitions a name spreads its events.
//!
//! Partitions take their shares of a batch one by one. If the rest of a batch were placed by another count, an event could
//! first arrive behind a later one. So the count is a function of the event's timestamp, on which all of a name's processes agree.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use tally_types::Timestamp;

/// The count for each event beyond a name's cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partitions {
    count: NonZeroU32,
    /// Events that are later than this moment have this count instead.
    next: Option<(Timestamp, NonZeroU32)>,
}

impl Partitions {
    /// The same count for every event.
    pub fn new(count: NonZeroU32) -> Self {
        Self { count, next: None }
    }

    /// That of an event with this timestamp.
    pub fn count_at(self, timestamp: Timestamp) -> NonZeroU32 {
        self.next.filter(|(after, _)| *after < timestamp).map_or(self.count, |(_, count)| count)
    }

    /// Changes to `count` after a `moment` that no batch has passed. It changes nothing while an earlier change is still
    /// ahead of the `cursor`.
    pub fn changing_to(self, count: NonZeroU32, moment: Timestamp, cursor: Timestamp) -> Self {
        if self.next.is_some_and(|(after, _)| cursor < after) {
            return self;
        }
        let present = self.count_at(cursor.next());
        Self { count: present, next: (count != present).then_some((moment, count)) }
    }
}

#[test]
fn an_event_that_may_have_been_sent_keeps_its_count() {
    let count = |it| NonZeroU32::new(it).unwrap();
    let change = |it: Partitions, to, moment, cursor| {
        it.changing_to(count(to), Timestamp(moment), Timestamp(cursor))
    };
    let counts = |it: Partitions| [20, 21, 40, 41].map(|at| it.count_at(Timestamp(at)).get());
    let two = Partitions::new(count(2));
    assert_eq!(change(two, 2, 20, 10), two);
    let three = change(two, 3, 20, 10);
    assert_eq!(counts(three), [2, 3, 3, 3]);
    assert_eq!(change(three, 4, 40, 19), three);
    assert_eq!(counts(change(three, 4, 40, 20))[1..], [3, 3, 4]);
}
