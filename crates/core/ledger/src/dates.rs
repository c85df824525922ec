//! Books by business date.
//!
//! An entry counts on the day of its `effective_at`, or else on the day of its commit. For the second kind, the
//! account's own history has the balance at the end of any day. So only *dated* entries need an index, and a
//! plain transfer pays nothing. Each is also added to a *tally*: a counter for its account and its day.
//!
//! ```text
//! balance through a day  =  the balance as the day ended
//!                         − all the account's tallies as the day ended
//!                         + its tallies up to that day, now
//! ```
//!
//! A tally's versions are the list of its entries. Format 9 kept no tallies. Its dated entries get a
//! [`Correction`] each, from the [backfill](crate::pointer::backfill).

use std::{fmt, ops::RangeInclusive, str::FromStr};

use serde::{Deserialize, Serialize};
use tally_types::{
    Action, DataRequest, Expect, Key, Op, Position, Request, Span, Sum, Timestamp, Value, When,
    wire,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    AccountId, Currency, Error, Leg, Transfer,
    keys::{self, CORRECTION_PREFIX, TALLY_PREFIX},
    period,
    receipt::Blame,
};

const NANOS_PER_DAY: u64 = 24 * 3600 * 1_000_000_000;

/// A day in UTC, from 1970 to 2262.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Day(u32);

impl Day {
    /// The last that a business date can be in.
    pub const LAST: Self = Self((i64::MAX as u64 / NANOS_PER_DAY) as u32);

    /// The day that `moment` is in.
    pub fn of(moment: Timestamp) -> Self {
        Self((moment.0 / NANOS_PER_DAY) as u32).min(Self::LAST)
    }

    /// Its last nanosecond.
    pub fn end(self) -> Timestamp {
        Timestamp((u64::from(self.0) + 1).saturating_mul(NANOS_PER_DAY) - 1)
    }

    /// How many days came before it, since 1970 began.
    pub fn number(self) -> u32 {
        self.0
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

fn key(prefix: u8, account: AccountId, day: Day) -> Key {
    Key::concat(&[&[prefix], &account.0.to_be_bytes(), &day.to_bytes()])
}

/// An account's keys with this prefix, from the day `first` on.
fn span(prefix: u8, account: AccountId, first: Day) -> Span {
    let [start, end] = [first, Day(u32::MAX)].map(|day| Position::of(key(prefix, account, day)));
    Span { start, end }
}

/// Where an account's tallies lie.
pub fn tallies_of(account: AccountId) -> Span {
    span(TALLY_PREFIX, account, Day(0))
}

/// Where the tallies of these accounts lie.
pub fn tallies_among(accounts: RangeInclusive<AccountId>) -> Span {
    keys::under(TALLY_PREFIX, accounts)
}

/// Whether `span` has only tallies, or only corrections, of one account.
pub fn is_of_one_account(span: &Span) -> bool {
    let [start, end] = [&span.start, &span.end].map(|position| position.key.first_chunk::<9>());
    start == end && matches!(start, Some([TALLY_PREFIX | CORRECTION_PREFIX, ..]))
}

/// The account and the day of the tally with this key.
pub fn parse_tally(key: &[u8]) -> Result<(AccountId, Day), Error> {
    let (stem, day) = Day::ending(key)?;
    let account = stem.last_chunk().ok_or(Error::Unintelligible)?;
    Ok((AccountId(u64::from_be_bytes(*account)), day))
}

/// The currency and the day of the tallies in a sum. Those are a tally's value, by which sums are grouped.
pub fn of_sum(sum: &Sum) -> Result<(Currency, Day), Error> {
    let (currency, day) = Day::ending(&sum.value)?;
    Ok((Currency::from_bytes(currency).ok_or(Error::Unintelligible)?, day))
}

impl Transfer {
    /// If it is dated, the operations that check its period and tally its legs. `cause` is its record's key.
    pub(crate) fn dating(&self, cause: impl FnOnce() -> Key) -> Vec<(Op, Blame)> {
        let Some(day) = self.effective_at().filter(|_| self.is_tallied()).map(Day::of) else {
            return Vec::new();
        };
        let cause = cause();
        let tallies = self.legs().iter().map(|&Leg { account, amount, currency }| {
            let value = Value::concat(&[currency.as_bytes(), &day.to_bytes()]);
            let action = Action::Tally { value, additions: [(amount, cause.clone())].into() };
            (
                Op { key: key(TALLY_PREFIX, account, day), expect: Expect::Anything, action },
                account.into(),
            )
        });
        std::iter::once(period::check_open(day, self.payer())).chain(tallies).collect()
    }

    /// False if it was stored by format 9, whatever its date.
    pub(crate) fn is_tallied(&self) -> bool {
        self.extras.as_ref().is_some_and(|extras| extras.options.is_tallied)
    }
}

/// An entry of format 9 that was dated on another day than that of its commit.
///
/// It is an index entry that was written later than what it tells of. So it is always read as it is now, and
/// has its own timestamp. Its key has the later of its two days, from which on it makes no difference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Correction {
    /// When its transfer committed.
    pub timestamp: Timestamp,
    /// The day that it is dated on.
    pub day: Day,
    /// The account's leg.
    pub amount: i64,
    /// The key of its transfer's record.
    pub cause: Key,
}

impl Correction {
    /// The writes that give a committed transfer its corrections, if it needs any. Each is idempotent.
    pub(crate) fn requests(transfer: &Transfer, cause: &Key, timestamp: Timestamp) -> Vec<Request> {
        let dated = transfer.effective_at().filter(|_| !transfer.is_tallied()).map(Day::of);
        let Some(day) = dated.filter(|day| *day != Day::of(timestamp)) else { return Vec::new() };
        let put = |key, value| {
            let op = Op { key, expect: Expect::Absent, action: Action::Put { value, minimum: 0 } };
            DataRequest::Write(op.into()).into()
        };
        let writes = transfer.legs().iter().flat_map(|&Leg { account, amount, .. }| {
            let stem = key(CORRECTION_PREFIX, account, day.max(Day::of(timestamp)));
            let key =
                Key::concat(&[&stem, &timestamp.0.to_be_bytes(), &xxh3_64(cause).to_be_bytes()]);
            let value =
                Value::new(&wire::encode(&Self { timestamp, day, amount, cause: cause.clone() }));
            [put(key, value), put(Self::mark(account), Value::default())]
        });
        writes.collect()
    }

    /// The key of a row that exists if the account has any corrections. Most have none, and a read is quicker than a scan.
    fn mark(account: AccountId) -> Key {
        Key::concat(&[&[CORRECTION_PREFIX], &account.0.to_be_bytes()])
    }

    /// The read of that row. A node holds it back until the backfill is done, so all corrections exist at its timestamp.
    pub fn barrier(account: AccountId) -> Request {
        DataRequest::Read { key: Self::mark(account), when: When::Now }.into()
    }

    /// Whether this is such a read.
    pub fn is_barrier(request: &Request) -> bool {
        matches!(request, Request::Data(DataRequest::Read { key, .. }) if key.first() == Some(&CORRECTION_PREFIX))
    }

    /// Where those lie that may change an account's balance through `day`.
    pub fn span(account: AccountId, day: Day) -> Span {
        span(CORRECTION_PREFIX, account, Day(day.0 + 1))
    }

    /// Where all those of these accounts lie.
    pub fn among(accounts: RangeInclusive<AccountId>) -> Span {
        keys::under(CORRECTION_PREFIX, accounts)
    }

    /// A scan that has reached `key` finds no correction of a commit in `times` before this position.
    pub fn next_within(key: &[u8], times: &RangeInclusive<Timestamp>) -> Option<Position> {
        let account = Self::account_of(key)?;
        let (rest, _hash) = key.split_last_chunk::<8>()?;
        let (stem, timestamp) = rest.split_last_chunk()?;
        let is_past = u64::from_be_bytes(*timestamp) > times.end().0;
        let day = Day(Day::ending(stem).ok()?.1.0 + u32::from(is_past));
        let stem = self::key(CORRECTION_PREFIX, account, day.max(Day::of(*times.start())));
        Some(Position::of(Key::concat(&[&stem, &times.start().0.to_be_bytes()])))
    }

    /// The account of the correction with this key. `None` for the row that only marks an account as having some.
    pub fn account_of(key: &[u8]) -> Option<AccountId> {
        let (account, rest) = key.strip_prefix(&[CORRECTION_PREFIX])?.split_first_chunk()?;
        (!rest.is_empty()).then(|| AccountId(u64::from_be_bytes(*account)))
    }

    /// Reads the value of its row.
    pub fn from_value(value: &[u8]) -> Result<Self, Error> {
        wire::decode(value).or(Err(Error::Unintelligible))
    }

    /// What it adds to the balance through `day`, as of `at`, if that has counted it on the day of its commit.
    pub fn change(&self, day: Day, at: Timestamp) -> i128 {
        let [by_date, by_commit] =
            [self.day, Day::of(self.timestamp)].map(|it| i128::from(it <= day));
        if self.timestamp <= at { (by_date - by_commit) * i128::from(self.amount) } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_is_read_in_one_form_only() {
        let day: Day = "2026-12-31".parse().unwrap();
        assert_eq!(
            (day.to_string(), day.end().next()),
            ("2026-12-31".into(), Timestamp(1_798_761_600_000_000_000))
        );
        assert_eq!("9999-12-31".parse(), Ok(Day::LAST));
        for text in ["20261231", "2026-2-3", "2026-02-30", "1969-12-31", "2026-12-31T00:00:00Z", ""]
        {
            assert!(text.parse::<Day>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_scan_of_corrections_skips_to_the_next_one_of_its_times() {
        let at = |day: u64, nanos: u64| Timestamp(day * NANOS_PER_DAY + nanos);
        let position = |day, at: Timestamp, hash: &[u8]| {
            let stem = key(CORRECTION_PREFIX, AccountId(7), Day(day));
            Position::of(Key::concat(&[&stem, &at.0.to_be_bytes(), hash]))
        };
        let times = at(5, 100)..=at(6, 100);
        for (day, committed, next) in
            [(2, at(2, 0), 5), (5, at(5, 99), 5), (6, at(6, 100), 6), (6, at(6, 101), 7)]
        {
            let reached = position(day, committed, &[9; 8]).key;
            let expected = position(next, *times.start(), &[]);
            assert_eq!(Correction::next_within(&reached, &times), Some(expected));
        }
        assert_eq!(Correction::next_within(&Correction::mark(AccountId(7)), &times), None);
    }

    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<Correction>("date-correction");
    }
}
