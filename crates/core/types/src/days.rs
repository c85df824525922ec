//! When days begin in a time zone, in few enough bytes for a row to carry.
//!
//! A zone with daylight saving changes its offset some 470 times before timestamps run out. But nearly all those changes
//! follow two yearly rules, as in a POSIX `TZ` string. So the rules are inferred from the changes, and only the changes
//! that they do not give are listed.

use serde::{Deserialize, Serialize};

use crate::Timestamp;

const SECONDS_PER_DAY: i64 = 24 * 3600;
const NANOS_PER_SECOND: i128 = 1_000_000_000;
/// A rule is inferred from this many years, in which its date falls on every day of the week.
const SAMPLE_YEARS: usize = 40;

/// From this day on, counted from 1970, days begin so many seconds before they do in UTC.
type Change = (i64, i32);

/// The starts of days.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Days {
    /// In order. The first also holds for all earlier days.
    listed: Vec<Change>,
    /// If there are rules, they hold from the last listed change on.
    rules: Option<[Rule; 2]>,
}

/// A change that comes each year, on the first such `weekday` that is at least `earliest` days after 1 March.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Rule {
    earliest: u16,
    /// The day's number, modulo seven.
    weekday: u8,
    offset: i32,
}

impl Days {
    /// The days that have these `changes`, which are in order, and are all that there are up to the day `last`.
    pub fn new(mut changes: Vec<Change>, last: i64) -> Self {
        let Some(rules) = infer(&changes) else { return Self { listed: changes, rules: None } };
        let mut before = last;
        let follows = changes.iter().rev().take_while(|change| {
            latest(&rules, std::mem::replace(&mut before, change.0 - 1)) == **change
        });
        match follows.count() {
            0 => Self { listed: changes, rules: None },
            count => {
                changes.truncate(changes.len() - count + 1);
                Self { listed: changes, rules: Some(rules) }
            }
        }
    }

    /// The first timestamp after `at` at which a day begins.
    pub fn next_start(&self, at: Timestamp) -> Timestamp {
        let in_utc = (i128::from(at.0) / NANOS_PER_SECOND) as i64 / SECONDS_PER_DAY;
        let starts = (in_utc..=in_utc + 2).map(|day| {
            i128::from(day * SECONDS_PER_DAY - i64::from(self.offset_on(day))) * NANOS_PER_SECOND
        });
        let next = starts.filter_map(|start| u64::try_from(start).ok()).find(|start| *start > at.0);
        next.map_or(Timestamp::MAX, Timestamp)
    }

    fn offset_on(&self, day: i64) -> i32 {
        let begun = self.listed.partition_point(|(from, _)| *from <= day);
        match &self.rules {
            Some(rules) if begun == self.listed.len() => latest(rules, day).1,
            _ => self.listed.get(begun.saturating_sub(1)).map_or(0, |(_, offset)| *offset),
        }
    }

    /// About how much room its list takes.
    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&*self.listed)
    }
}

/// The rules that the last changes would follow, if they followed any.
fn infer(changes: &[Change]) -> Option<[Rule; 2]> {
    let sample = changes.last_chunk::<{ 2 * SAMPLE_YEARS }>()?;
    Some([0, 1].map(|first| {
        let days = sample[first..].iter().step_by(2).map(|(day, _)| day - march(year_of(*day)));
        let (day, offset) = sample[first];
        Rule { earliest: days.min().unwrap_or(0) as u16, weekday: day.rem_euclid(7) as u8, offset }
    }))
}

/// The last change that the `rules` make up to `day`.
fn latest(rules: &[Rule; 2], day: i64) -> Change {
    let changes = (year_of(day) - 2..=year_of(day)).flat_map(|year| {
        rules.map(|Rule { earliest, weekday, offset }| {
            let earliest = march(year) + i64::from(earliest);
            (earliest + (i64::from(weekday) - earliest).rem_euclid(7), offset)
        })
    });
    changes.filter(|(from, _)| *from <= day).max().unwrap_or_default()
}

/// The number of a year's 1 March. Counted from there, no leap day comes before another date.
fn march(year: i64) -> i64 {
    const FROM_YEAR_ZERO: i64 = 719_468;
    365 * year + year / 4 - year / 100 + year / 400 - FROM_YEAR_ZERO
}

/// The year of the last 1 March up to `day`.
fn year_of(day: i64) -> i64 {
    let most = 1970 + day / 365;
    (most - 3..=most).rfind(|year| march(*year) <= day).unwrap_or(most - 3)
}
