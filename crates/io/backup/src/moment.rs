//! Which of a part's items make up the database at one moment, and what a pass over them shows.

use serde::{Deserialize, Serialize};
use tally_ledger::user_keys::may_have_written;
use tally_storage::summary::Checksum;
use tally_types::{Item, Key, Position, Timestamp, Version, is_collected};

use crate::{Result, manifest::Manifest, part::Items};

/// A survey samples a place once in this many bytes.
const SAMPLE_BYTES: u64 = 1 << 20;
/// And a time once in this many.
const TIME_SAMPLE_BYTES: u64 = 128 << 10;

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
    /// Whether the cluster has the collected rows as of `rows_since`, and so needs their deletions too.
    pub has_rows: bool,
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
    /// Some places where a range may start, the first item's among them, each with the bytes that the
    /// moment needs up to the next.
    pub samples: Vec<(Position, u64)>,
    /// The same for the times at which items were written.
    pub times: Vec<(Timestamp, u64)>,
    /// When the first and the last of the items that the moment needs were written.
    pub written: Option<(Timestamp, Timestamp)>,
}

impl Moment {
    /// One that needs all history.
    pub const LAST: Self = Self {
        at: Timestamp::MAX,
        after: None,
        rows_since: Timestamp::MAX,
        rewritten: Vec::new(),
        has_rows: false,
    };

    /// Whether to restore an item. A collected row gets only one version: given several, in no
    /// order, garbage collection could remove a deletion before the version that it hides had come.
    pub fn needs(&self, item: &Item) -> bool {
        let written = item.timestamp();
        match item {
            _ if written > self.at || Some(written) <= self.after => false,
            Item::Version(key, version) if is_collected(key) => {
                let place = self.rewritten.binary_search_by(|(other, _)| other.cmp(key));
                let is_newest = place.ok().is_none_or(|place| self.rewritten[place].1 == written);
                is_newest && (self.has_rows || version.head.row.is_some())
            }
            _ => true,
        }
    }

    pub fn survey(&self, items: Items) -> Result<Survey> {
        let (mut survey, mut next_sample, mut next_time) = (Survey::default(), 0, 0);
        let [mut needed, mut rest] = [(); 2].map(|()| Checksum::up_to(Timestamp::MAX));
        for item in items {
            let item = &item?;
            let (key, written) = (item.key(), item.timestamp());
            if Some(written) <= self.after {
                continue;
            }
            survey.items += 1;
            if survey.last_write.as_ref().is_none_or(|(last, _)| *last < written) {
                survey.last_write = Some((written, key.clone()));
            }
            self.note_collected_rows(item, &mut survey);
            let is_needed = self.needs(item);
            if is_needed && needed.hashed_bytes() >= next_sample {
                survey.samples.push((cut_near(item), needed.hashed_bytes()));
                next_sample = needed.hashed_bytes() + SAMPLE_BYTES;
            }
            if is_needed && needed.hashed_bytes() >= next_time {
                survey.times.push((written, needed.hashed_bytes()));
                next_time = needed.hashed_bytes() + TIME_SAMPLE_BYTES;
            }
            if is_needed {
                let (first, last) = survey.written.unwrap_or((written, written));
                survey.written = Some((first.min(written), last.max(written)));
            }
            let checksum = if is_needed { &mut needed } else { &mut rest };
            match item {
                Item::Version(key, version) => checksum.add_version(key, version),
                Item::Record(key, record) => checksum.add_record(key, record),
            }
        }
        weigh(&mut survey.times, needed.hashed_bytes());
        weigh(&mut survey.samples, needed.hashed_bytes());
        spare_short_histories(&mut survey.samples);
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

/// Where a range may start: just below this version if its row's history may be cut there, and otherwise
/// at its key. The log of a row's reservations must stay with the row's head.
fn cut_near(item: &Item) -> Position {
    match item {
        Item::Version(key, Version { head, .. })
            if !is_collected(key)
                && head.written > Timestamp::ZERO
                && head.row.as_ref().is_some_and(|row| row.reserved.logged_from().is_none()) =>
        {
            Position { key: key.clone(), at: head.written.previous() }
        }
        _ => Position::of(item.key().clone()),
    }
}

/// Takes samples that each have the bytes before them, of `total`, and gives each the bytes up to the next.
fn weigh<T>(samples: &mut [(T, u64)], total: u64) {
    let mut end = total;
    for (_, bytes) in samples.iter_mut().rev() {
        (*bytes, end) = (end - *bytes, *bytes);
    }
}

/// A history is cheaper to read when it is whole, so only one that has several samples keeps them.
fn spare_short_histories(samples: &mut [(Position, u64)]) {
    for of_one_key in samples.chunk_by_mut(|a, b| a.0.key == b.0.key) {
        if let [(only, _)] = of_one_key {
            only.at = Timestamp::MAX;
        }
    }
}

#[test]
fn only_a_long_history_that_is_kept_for_good_is_cut_and_just_below_a_version() {
    use tally_types::{COLLECTED_PREFIX, Head, Row, Value};

    let versions = [(1, 9), (2, 30), (2, 20), (COLLECTED_PREFIX, 30), (COLLECTED_PREFIX, 20)];
    let items = versions.map(|(key, written)| {
        let row = Some(Row::new(Value::new(&[0; SAMPLE_BYTES as usize]), 0, 0));
        let head = Head { written: Timestamp(written), row };
        Ok(Item::Version(Key::new(&[key]), Version::new(head, 0, None)))
    });
    let samples = Moment::LAST.survey(Box::new(items.into_iter())).unwrap().samples;
    let cuts = Vec::from_iter(samples.iter().map(|(cut, _)| cut.at.0));
    assert_eq!(cuts, [u64::MAX, 29, 19, u64::MAX, u64::MAX]);
}

#[test]
fn a_key_that_was_written_after_the_moment_is_unknown_even_without_its_record() {
    use tally_types::{COLLECTED_PREFIX, Head, Row, Value};

    let moment = Moment { at: Timestamp(5), rows_since: Timestamp(9), ..Moment::LAST };
    let unknown_write = |written| {
        let head =
            Head { written: Timestamp(written), row: Some(Row::new(Value::default(), 0, 0)) };
        let item = Item::Version(Key::new(&[COLLECTED_PREFIX, 0]), Version::new(head, 0, None));
        moment.survey(Box::new(std::iter::once(Ok(item)))).unwrap().unknown_write
    };
    assert_eq!([5, 6, 10].map(unknown_write), [None, Some(Timestamp(6)), None]);
}
