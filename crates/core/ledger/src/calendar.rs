//! The ledger's calendar, which says when each of its days begins.
//!
//! Books that are founded with a time zone store that zone's offsets from UTC, for all time to come. So no later change to
//! the zone's rules, or to a machine's table of them, can move a day. The row never changes once it exists:
//!
//! | Who writes it | When |
//! |---|---|
//! | `init` | If it is given a zone, before the cluster first serves |
//! | An import | Before an export's first line, in books that are empty |
//! | Whoever first dates a write, closes a period or sets a daily limit | In books that still have none, which thereby stay in UTC |
//!
//! See `journal/time-zone.md`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tally_types::{
    Action, DataRequest, Days, Expect, Op, Refusal, Request, Response, Timestamp, Value, When, wire,
};

use crate::{BusinessDate, Day, Error, Invalid, ids::check_label, keys};

const NANOS_PER_SECOND: i128 = 1_000_000_000;
const SECONDS_PER_DAY: i64 = 24 * 3600;
/// A zone with daylight saving has about 600 until the last day.
const MAX_OFFSETS: usize = 4096;

/// A time zone's name, and its offsets from UTC.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Calendar {
    zone: String,
    /// From each of these seconds since 1970 on, local time is so many seconds ahead of UTC.
    offsets: Vec<(i64, i32)>,
}

impl Default for Calendar {
    /// That of UTC.
    fn default() -> Self {
        Self { zone: "UTC".into(), offsets: vec![(0, 0)] }
    }
}

impl Calendar {
    /// Takes a zone's offsets in seconds, each with the second since 1970 from which it holds. The first holds from zero.
    pub fn new(zone: &str, offsets: Vec<(i64, i32)>) -> Result<Self, Invalid> {
        Self { zone: zone.into(), offsets }.checked()
    }

    /// Checks one that was decoded.
    pub fn checked(self) -> Result<Self, Invalid> {
        check_label("day_zone", &self.zone)?;
        let offsets = &self.offsets;
        let is_possible = (1..=MAX_OFFSETS).contains(&offsets.len())
            && offsets[0].0 == 0
            && offsets.is_sorted_by(|a, b| a.0 < b.0)
            && offsets.iter().all(|(_, offset)| i64::from(*offset).abs() < SECONDS_PER_DAY);
        if !is_possible {
            return Err(Invalid::new("day_zone", "has offsets that no time zone can have"));
        }
        Ok(self)
    }

    /// The name of its zone, such as `America/New_York`.
    pub fn zone(&self) -> &str {
        &self.zone
    }

    /// Whether it is that of books which were given no zone.
    pub fn is_default(&self) -> bool {
        self.zone == "UTC" && self.offsets == [(0, 0)]
    }

    /// The first second at which the local date is `day` or later. Where clocks go back across midnight, the hour that comes
    /// again thus counts to the new day, and days never overlap.
    fn first_second(&self, day: u32) -> i64 {
        let midnight = i64::from(day) * SECONDS_PER_DAY;
        let earliest =
            self.offsets.partition_point(|(from, _)| *from <= midnight - SECONDS_PER_DAY);
        let mut spells = self.offsets[earliest.saturating_sub(1)..].iter().peekable();
        loop {
            let &(from, offset) = spells.next().expect("the last spell has no end");
            let first = from.max(midnight - i64::from(offset));
            if spells.peek().is_none_or(|(next, _)| first < *next) {
                return first;
            }
        }
    }

    fn first_nanosecond(&self, day: u32) -> Timestamp {
        let nanos = i128::from(self.first_second(day)) * NANOS_PER_SECOND;
        Timestamp(nanos.try_into().unwrap_or(u64::MAX))
    }

    /// The first nanosecond of `day`.
    pub fn start_of(&self, day: Day) -> Timestamp {
        self.first_nanosecond(day.0)
    }

    /// The last nanosecond of `day`.
    pub fn end_of(&self, day: Day) -> Timestamp {
        self.first_nanosecond(day.0.saturating_add(1)).previous()
    }

    /// The day that `moment` is in. It is never more than one from its day in UTC.
    pub fn day_of(&self, moment: Timestamp) -> Day {
        let Day(in_utc) = Day::of(moment);
        let begun =
            [in_utc + 1, in_utc].into_iter().find(|day| self.first_nanosecond(*day) <= moment);
        Day(begun.unwrap_or(in_utc.saturating_sub(1))).min(Day::LAST)
    }

    /// The starts of its days from 2020 on, for a row that has a daily limit. No commit is older.
    pub fn days(&self) -> Days {
        const FIRST: u32 = 18_262;
        let near =
            self.offsets.iter().filter_map(|(from, _)| u32::try_from(from / SECONDS_PER_DAY).ok());
        let near = near.flat_map(|day| day.saturating_sub(1)..=day.saturating_add(2));
        let days = BTreeSet::from_iter(near.chain([FIRST]));
        let mut changes = Vec::from_iter(days.range(FIRST..=Day::LAST.0).map(|day| {
            let number = i64::from(*day);
            (number, (number * SECONDS_PER_DAY - self.first_second(*day)) as i32)
        }));
        changes.dedup_by_key(|(_, offset)| *offset);
        Days::new(changes, Day::LAST.0.into())
    }

    /// The moment that a date stands for, and its day unless that is its day in UTC. A write stores those two.
    pub(crate) fn place(&self, date: BusinessDate) -> Result<(Timestamp, Option<Day>), Invalid> {
        let moment = match date {
            BusinessDate::At(moment) => moment,
            BusinessDate::Day(day) if self.day_of(self.start_of(day)) == day => self.start_of(day),
            BusinessDate::Day(day) => {
                let problem =
                    format!("is {day}, a day that the calendar of {} leaves out", self.zone);
                return Err(Invalid::new("effective_at", problem));
            }
        };
        Ok((moment, Some(self.day_of(moment)).filter(|day| *day != Day::of(moment))))
    }

    /// The request that reads the books' calendar.
    pub fn request() -> Request {
        DataRequest::Read { key: keys::calendar(), when: When::Now }.into()
    }

    /// Reads the answer to [`Self::request`]. Books that have none count their days in UTC.
    pub fn from_response(response: Response) -> Result<Option<Self>, Error> {
        let Response::Row { head, .. } = response else { return Err(Error::Unintelligible) };
        head.row.map(|row| Self::from_value(&row.value).ok_or(Error::Unintelligible)).transpose()
    }

    /// The write that gives it to books that have no calendar.
    pub fn adoption(&self) -> Request {
        DataRequest::Write(Box::new(self.op())).into()
    }

    /// Reads the answer to [`Self::adoption`]: the calendar that the books now have for good.
    pub fn adopted(self, response: Response) -> Result<Self, Error> {
        match response {
            Response::Written { refusal: None, .. } => Ok(self),
            Response::Written { refusal: Some(Refusal::Mismatch { value, .. }), .. } => {
                Self::from_value(&value).ok_or(Error::Unintelligible)
            }
            _ => Err(Error::Unintelligible),
        }
    }

    /// The calendar that `op` stores, if it is the operation of an [adoption](Self::adoption).
    pub fn adopted_by(op: &Op) -> Option<Self> {
        let Action::Put { value, .. } = &op.action else { return None };
        Self::from_value(value).filter(|calendar| calendar.op() == *op)
    }

    fn op(&self) -> Op {
        let action = Action::Put { value: self.to_value(), minimum: 0 };
        Op { key: keys::calendar(), expect: Expect::Absent, action }
    }

    pub(crate) fn to_value(&self) -> Value {
        Value::new(&wire::encode(self))
    }

    fn from_value(value: &[u8]) -> Option<Self> {
        wire::decode::<Self>(value).ok()?.checked().ok()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const HOUR: i32 = 3600;

    /// The moment so many hours after day 100 began in UTC.
    fn at(hours: i64) -> Timestamp {
        Timestamp((100 * SECONDS_PER_DAY + hours * 3600) as u64 * 1_000_000_000)
    }

    /// A zone that changes from one offset to another at such an hour.
    fn changing(before: i32, hour: i64, after: i32) -> Calendar {
        Calendar::new(
            "z",
            vec![(0, before * HOUR), (100 * SECONDS_PER_DAY + hour * 3600, after * HOUR)],
        )
        .unwrap()
    }

    #[test]
    fn a_day_begins_when_its_date_first_shows() {
        for (calendar, starts, why) in [
            (changing(-5, 7, -4), [5, 28], "a day of 23 hours"),
            (changing(-4, 6, -5), [4, 29], "a day of 25 hours"),
            (changing(-5, 5, -4), [5, 28], "its midnight is skipped"),
            (changing(-2, 2, -3), [3, 27], "the day before has its last hour twice"),
            (changing(-2, 3, -4), [2, 28], "the day before comes back for an hour"),
            (changing(-10, 10, 14), [10, 10], "the whole day is skipped"),
        ] {
            assert_eq!([100, 101].map(|day| calendar.start_of(Day(day))), starts.map(at), "{why}");
        }
        assert_eq!(changing(-2, 3, -4).day_of(at(3)), Day(100));
        assert!(changing(-10, 10, 14).place(BusinessDate::Day(Day(100))).is_err());
    }

    #[test]
    fn a_write_stores_its_day_only_if_that_differs_from_utcs() {
        let (tokyo, utc) = (changing(9, 0, 9), Calendar::default());
        assert_eq!(tokyo.place(BusinessDate::Day(Day(100))), Ok((at(-9), Some(Day(100)))));
        assert_eq!(tokyo.place(BusinessDate::At(at(1))), Ok((at(1), None)));
        assert_eq!(utc.place(BusinessDate::Day(Day(100))), Ok((at(0), None)));
        assert_eq!(
            [Day(0), Day::LAST].map(|day| utc.end_of(day)),
            [Day(0), Day::LAST].map(Day::end)
        );
    }

    #[test]
    fn only_a_sound_calendar_can_be_stored_and_none_can_be_replaced() {
        let admit = |op| crate::admit(&DataRequest::Write(Box::new(op)).into()).is_ok();
        let sound = changing(1, 0, 2);
        assert!(admit(sound.op()) && !admit(Op { expect: Expect::Anything, ..sound.op() }));
        for offsets in
            [vec![], vec![(1, 0)], vec![(0, 0), (0, 1)], vec![(0, 24 * HOUR)], vec![(0, i32::MIN)]]
        {
            assert!(!admit(Calendar { zone: "z".into(), offsets }.op()));
        }
    }

    proptest! {
        #[test]
        fn every_moment_lies_within_its_day(
            changes in prop::collection::btree_map(-72..72i64, -86_399..86_400i32, 0..6),
            first in -86_399..86_400i32,
            hour in -96..96i64,
        ) {
            let later = changes.into_iter().map(|(hour, offset)| (100 * SECONDS_PER_DAY + hour * 3600, offset));
            let calendar = Calendar::new("z", [(0, first)].into_iter().chain(later).collect()).unwrap();
            let day = calendar.day_of(at(hour));
            prop_assert!((calendar.start_of(day)..=calendar.end_of(day)).contains(&at(hour)));
        }
    }

    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<Calendar>("calendar");
    }
}
