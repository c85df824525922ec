//! What is judged only once every shard has been replayed: the audits' counts of accounts.

use serde::{Deserialize, Serialize};

use crate::{Report, Violation};

/// An audit, and how many of the history's accounts it must and may have counted.
#[derive(Serialize, Deserialize)]
pub struct Headcount {
    pub at: u64,
    pub found: u64,
    pub certain: u64,
    pub possible: u64,
}

/// What the replay of one shard has found, or of several.
#[derive(Serialize, Deserialize)]
pub struct Replayed {
    pub report: Report,
    /// Every shard has the same audits, in the same order.
    pub audits: Vec<Headcount>,
    /// Timestamps, and how many accounts lay outside the history then. In order.
    pub untouched: Vec<(u64, u64)>,
}

impl Replayed {
    pub fn merge(mut self, other: Self) -> Self {
        assert_eq!(self.audits.len(), other.audits.len());
        for (sum, more) in self.audits.iter_mut().zip(other.audits) {
            assert_eq!((sum.at, sum.found), (more.at, more.found));
            (sum.certain, sum.possible) =
                (sum.certain + more.certain, sum.possible + more.possible);
        }
        self.report.absorb(other.report);
        self
    }

    pub fn verdict(self) -> Report {
        let Self { mut report, audits, untouched } = self;
        for Headcount { at, found, certain, possible } in audits {
            report.counts.audits += 1;
            let before = untouched.iter().rfind(|count| count.0 <= at).map_or(0, |count| count.1);
            let after = untouched.iter().find(|count| count.0 >= at).map_or(before, |it| it.1);
            let (least, most) = (certain + before, possible + after);
            if !(least..=most).contains(&found) {
                report.add(Violation::WrongCount { at, found, least, most });
            }
        }
        report
    }
}
