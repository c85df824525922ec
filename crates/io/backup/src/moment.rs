//! Which of a part's items make up the database at one moment, and what a pass over them shows.

use serde::{Deserialize, Serialize};
use tally_ledger::user_keys::may_have_written;
use tally_storage::summary::Checksum;
use tally_types::{Item, Key, Timestamp, is_collected};

use crate::{Result, manifest::Manifest, part::Items};

/// A survey samples a key once in this many bytes.
const SAMPLE_BYTES: u64 = 1 << 20;

/// A moment, as the reader of one part needs to know it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Moment {
    pub at: Timestamp,
    /// The layers below have all up to here. Some of that may be in this part too.
    pub after: Option<Timestamp>,
    /// The first moment at which the backup has the collected rows.
    pub rows_since: Timestamp,
    /// What [`Survey::rewritten`] of all parts together says of this part's keys, in order of key.
    pub rewritten: Vec<(Key, Timestamp)>,
}

/// What a part holds, beyond the layers below it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    pub items: u64,
    /// The checksum of the items that the moment needs, and of them all.
    pub checksum: u64,
    pub whole_checksum: u64,
    pub last_write: Option<(Timestamp, Key)>,
    /// The lowest and the highest key of a collected row.
    pub collected: Option<(Key, Key)>,
    /// When collected rows were written by the moment, if that was after `rows_since`.
    pub rewritten: Vec<(Key, Timestamp)>,
    /// The last write to collected rows between the moment and `rows_since`. If there is any, the
    /// backup cannot tell what those rows were at the moment. If it has no such rows, any write counts.
    pub unknown_write: Option<Timestamp>,
    /// Some keys that the moment needs, the first among them, each with the bytes up to the next.
    pub samples: Vec<(Key, u64)>,
}

impl Moment {
    /// One that needs all history.
    pub const LAST: Self =
        Self { at: Timestamp::MAX, after: None, rows_since: Timestamp::MAX, rewritten: Vec::new() };

    /// Whether to restore an item. A collected row gets only one version: given several, in no
    /// order, garbage collection could remove a deletion before the version that it hides had come.
    pub fn needs(&self, item: &Item) -> bool {
        let written = item.timestamp();
        match item {
            _ if written > self.at || Some(written) <= self.after => false,
            Item::Version(key, version) if is_collected(key) => {
                let place = self.rewritten.binary_search_by(|(other, _)| other.cmp(key));
                let is_newest = place.ok().is_none_or(|place| self.rewritten[place].1 == written);
                is_newest && version.head.row.is_some()
            }
            _ => true,
        }
    }

    pub fn survey(&self, items: Items) -> Result<Survey> {
        let mut survey = Survey::default();
        let [mut needed, mut rest] = [(); 2].map(|()| Checksum::up_to(Timestamp::MAX));
        for item in items {
            let (item, bytes) = &item?;
            let (Item::Version(key, _) | Item::Record(key, _)) = item;
            let written = item.timestamp();
            if Some(written) <= self.after {
                continue;
            }
            survey.items += 1;
            if survey.last_write.as_ref().is_none_or(|(last, _)| *last < written) {
                survey.last_write = Some((written, key.clone()));
            }
            self.note_collected_rows(item, &mut survey);
            let is_needed = self.needs(item);
            if is_needed {
                survey.sample(key, *bytes as u64);
            }
            let checksum = if is_needed { &mut needed } else { &mut rest };
            match item {
                Item::Version(key, version) => checksum.add_version(key, version),
                Item::Record(key, record) => checksum.add_record(key, record),
            }
        }
        survey.checksum = needed.sum();
        survey.whole_checksum = needed.sum().wrapping_add(rest.sum());
        Ok(survey)
    }

    fn note_collected_rows(&self, item: &Item, survey: &mut Survey) {
        let written = item.timestamp();
        let is_uncovered = self.at < written && written <= self.rows_since;
        let is_unknown = match item {
            Item::Record(key, record) => {
                let has_rows = self.rows_since != Manifest::NO_ROWS;
                let counts = if has_rows { is_uncovered } else { written <= self.at };
                counts && may_have_written(key, record)
            }
            Item::Version(key, _) if is_collected(key) => {
                let bounds = survey.collected.get_or_insert_with(|| (key.clone(), key.clone()));
                if *key < bounds.0 {
                    bounds.0 = key.clone();
                } else if *key > bounds.1 {
                    bounds.1 = key.clone();
                }
                if self.rows_since < written && written <= self.at {
                    survey.rewritten.push((key.clone(), written));
                }
                // A torn transaction may have left no record of this.
                is_uncovered
            }
            Item::Version(..) => false,
        };
        if is_unknown {
            survey.unknown_write = survey.unknown_write.max(Some(written));
        }
    }
}

impl Survey {
    fn sample(&mut self, key: &Key, bytes: u64) {
        match self.samples.last_mut() {
            Some((_, weight)) if *weight < SAMPLE_BYTES => *weight += bytes,
            _ => self.samples.push((key.clone(), bytes)),
        }
    }
}

#[test]
fn a_key_that_was_written_after_the_moment_is_unknown_even_without_its_record() {
    use tally_types::{COLLECTED_PREFIX, Head, Row, Value, Version};

    let moment = Moment { at: Timestamp(5), rows_since: Timestamp(9), ..Moment::LAST };
    let unknown_write = |written| {
        let head =
            Head { written: Timestamp(written), row: Some(Row::new(Value::default(), 0, 0)) };
        let item = Item::Version(Key::new(&[COLLECTED_PREFIX, 0]), Version::new(head, 0, None));
        moment.survey(Box::new(std::iter::once(Ok((item, 0))))).unwrap().unknown_write
    };
    assert_eq!([5, 6, 10].map(unknown_write), [None, Some(Timestamp(6)), None]);
}
