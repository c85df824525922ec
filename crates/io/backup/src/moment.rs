//! Which of a backup's items make up the database at one moment.

use tally_ledger::user_keys::may_have_written;
use tally_types::{Item, Key, Map, Timestamp, is_collected};

use crate::{cluster, manifest::Manifest};

/// Learns what a moment needs from one pass over a backup, and then picks those items in another.
pub struct Moment {
    at: Timestamp,
    rows_since: Timestamp,
    /// The checksum of all the history that is kept for good, and of its part up to the moment.
    pub whole_checksum: u64,
    pub checksum: u64,
    /// When each collected row was last written by the moment, if that was after `rows_since`.
    rewritten: Map<Key, Timestamp>,
    /// The last write to collected rows between the moment and `rows_since`. If there is any, the
    /// backup cannot tell what those rows were at the moment. If it has no such rows, any write counts.
    pub unknown_write: Option<Timestamp>,
}

impl Moment {
    pub fn new(at: Timestamp, backup: &Manifest) -> Self {
        let (whole_checksum, checksum, rewritten, unknown_write) = Default::default();
        Self {
            at,
            rows_since: backup.rows_since,
            whole_checksum,
            checksum,
            rewritten,
            unknown_write,
        }
    }

    /// Takes a part of the history that is kept for good.
    pub fn survey_history(&mut self, items: Vec<Item>) {
        let (earlier, later): (Vec<_>, Vec<_>) =
            items.into_iter().partition(|item| item.timestamp() <= self.at);
        let sums = [&earlier, &later].map(|items| cluster::checksum_of(items));
        self.checksum = self.checksum.wrapping_add(sums[0]);
        self.whole_checksum = self.whole_checksum.wrapping_add(sums[0]).wrapping_add(sums[1]);
        let unknown = if self.rows_since == Manifest::NO_ROWS { earlier } else { later };
        for item in unknown {
            if let Item::Record(key, record) = item
                && record.timestamp <= self.rows_since
                && may_have_written(&key, &record)
            {
                self.unknown_write = self.unknown_write.max(Some(record.timestamp));
            }
        }
    }

    /// Takes a part of the collected rows.
    pub fn survey_rows(&mut self, items: Vec<Item>) {
        for item in items {
            let written = item.timestamp();
            // A torn transaction may have left no record of this.
            if self.at < written && written <= self.rows_since {
                self.unknown_write = self.unknown_write.max(Some(written));
            }
            if let Item::Version(key, _) = item
                && self.rows_since < written
                && written <= self.at
            {
                let newest = self.rewritten.entry(key).or_default();
                *newest = written.max(*newest);
            }
        }
    }

    /// Whether to restore an item. A collected row gets only one version: given several, in no
    /// order, garbage collection could remove a deletion before the version that it hides had come.
    pub fn needs(&self, item: &Item) -> bool {
        match item {
            _ if item.timestamp() > self.at => false,
            Item::Version(key, version) if is_collected(key) => {
                let is_newest =
                    self.rewritten.get(key).is_none_or(|at| *at == version.head.written);
                is_newest && version.head.row.is_some() && self.unknown_write.is_none()
            }
            _ => true,
        }
    }
}

#[test]
fn a_key_that_was_written_after_the_moment_is_unknown_even_without_its_record() {
    use tally_types::{COLLECTED_PREFIX, Head, Row, Value, Version};

    let (at, rows_since) = (Timestamp(5), Timestamp(9));
    let backup = Manifest {
        gaps: Vec::new(),
        timestamp: rows_since,
        cluster: None,
        began: Timestamp::ZERO,
        base: None,
        checksum: 0,
        history: Vec::new(),
        rows: Vec::new(),
        rows_since,
    };
    let unknown_write = |written| {
        let head =
            Head { written: Timestamp(written), row: Some(Row::new(Value::default(), 0, 0)) };
        let mut moment = Moment::new(at, &backup);
        let key = Key::new(&[COLLECTED_PREFIX, 0]);
        moment.survey_rows(vec![Item::Version(key, Version::new(head, 0, None))]);
        moment.unknown_write
    };
    assert_eq!([5, 6, 10].map(unknown_write), [None, Some(Timestamp(6)), None]);
}
