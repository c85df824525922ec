//! Days, by which the books are dated and closed.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use tally_types::Timestamp;

use crate::Error;

pub(crate) const NANOS_PER_DAY: u64 = 24 * 3600 * 1_000_000_000;

/// When a transfer or a capture is to count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BusinessDate {
    /// On the day that this moment is in, by the ledger's [calendar](crate::Calendar).
    At(Timestamp),
    /// On this day. It is stored as the day's first moment in that calendar.
    Day(Day),
}

/// A date, from 1970 to 2262. The ledger's [calendar](crate::Calendar) says when it begins and ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Day(pub(crate) u32);

impl Day {
    /// The last that a business date can be in.
    pub const LAST: Self = Self((i64::MAX as u64 / NANOS_PER_DAY) as u32);

    /// The day that `moment` is in, in UTC.
    pub fn of(moment: Timestamp) -> Self {
        Self((moment.0 / NANOS_PER_DAY) as u32).min(Self::LAST)
    }

    /// Its first nanosecond in UTC.
    pub fn start(self) -> Timestamp {
        Timestamp(u64::from(self.0).saturating_mul(NANOS_PER_DAY))
    }

    /// Its last nanosecond in UTC.
    pub fn end(self) -> Timestamp {
        Timestamp((u64::from(self.0) + 1).saturating_mul(NANOS_PER_DAY) - 1)
    }

    /// How many days came before it, since 1970 began.
    pub fn number(self) -> u32 {
        self.0
    }

    /// Whether a time zone could put `moment` on this day, though UTC does not.
    pub(crate) fn is_beside(self, moment: Timestamp) -> bool {
        self.0.abs_diff(Self::of(moment).0) == 1 && self <= Self::LAST
    }

    /// These sort as the days do.
    pub(crate) fn to_bytes(self) -> [u8; 4] {
        self.0.to_be_bytes()
    }

    /// The day that `bytes` end with, and the rest of them.
    pub(crate) fn ending(bytes: &[u8]) -> Result<(&[u8], Self), Error> {
        let (rest, day) = bytes.split_last_chunk().ok_or(Error::Unintelligible)?;
        Ok((rest, Self(u32::from_be_bytes(*day))))
    }
}

impl FromStr for Day {
    type Err = &'static str;

    /// Reads a day such as `2026-12-31`. A later one than the last stands for the last.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let date = text.parse::<chrono::NaiveDate>().ok().filter(|date| date.to_string() == text);
        let number = date.and_then(|date| u32::try_from(date.to_epoch_days()).ok());
        number
            .map(|number| Self(number).min(Self::LAST))
            .ok_or("must be a day such as 2026-12-31, from 1970 on")
    }
}

impl fmt::Display for Day {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let date = chrono::NaiveDate::from_epoch_days(self.0.min(Self::LAST.0) as i32);
        date.expect("the last day is in the calendar").fmt(f)
    }
}

#[test]
fn a_day_is_read_in_one_form_only() {
    let day: Day = "2026-12-31".parse().unwrap();
    assert_eq!(
        (day.to_string(), day.end().next()),
        ("2026-12-31".into(), Timestamp(1_798_761_600_000_000_000))
    );
    assert_eq!("9999-12-31".parse(), Ok(Day::LAST));
    for text in ["20261231", "2026-2-3", "2026-02-30", "1969-12-31", "2026-12-31T00:00:00Z", ""] {
        assert!(text.parse::<Day>().is_err(), "{text}");
    }
}
