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
//! [`Correction`] each, from the [backfill](crate::backfill).

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tally_types::{
    Action, DataRequest, Expect, Key, Op, Position, Request, Span, Sum, Timestamp, Value, When,
    wire,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    AccountId, Currency, Day, Error, Leg, Transfer,
    keys::{self, CORRECTION_PREFIX, TALLY_PREFIX},
};

/// An account's keys with this prefix, from the day `first` on.
fn span(prefix: u8, account: AccountId, first: Day) -> Span {
    let [start, end] =
        [first, Day(u32::MAX)].map(|day| Position::of(keys::of_day(prefix, account, day)));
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
            let stem = keys::of_day(CORRECTION_PREFIX, account, day.max(Day::of(timestamp)));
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
        let stem = keys::of_day(CORRECTION_PREFIX, account, day.max(Day::of(*times.start())));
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
    use crate::day::NANOS_PER_DAY;

    #[test]
    fn a_scan_of_corrections_skips_to_the_next_one_of_its_times() {
        let at = |day: u64, nanos: u64| Timestamp(day * NANOS_PER_DAY + nanos);
        let position = |day, at: Timestamp, hash: &[u8]| {
            let stem = keys::of_day(CORRECTION_PREFIX, AccountId(7), Day(day));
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
