//! Moments that people choose: reading them from text, and refusing those before the books began.
//!
//! Nothing existed before the books began, so a read of such a moment would find no account, and an
//! audit would balance. That is true, but nobody means to ask it: it comes from a timestamp in the
//! wrong unit. A read that finds an account has proved its moment, so only an empty answer is
//! checked.

use std::sync::atomic::Ordering::Relaxed;

use chrono::{DateTime, SecondsFormat};
use tally_ledger::{Error, Invalid, keys};
use tally_types::{RangeRequest, Response, Timestamp};

use crate::{Client, Cluster};

/// What [`parse_moment`] takes, for error messages.
pub const MOMENT_FORMATS: &str =
    "nanoseconds since 1970, or an RFC 3339 time such as 2027-01-04T09:30:00Z";

/// Reads nanoseconds since the Unix epoch, or an RFC 3339 time. A time that no timestamp can hold
/// becomes the first timestamp or the last.
pub fn parse_moment(text: &str) -> Option<Timestamp> {
    if text.bytes().all(|byte| byte.is_ascii_digit()) {
        return text.parse().ok().map(Timestamp);
    }
    let time = DateTime::parse_from_rfc3339(text).ok()?;
    let nanos =
        i128::from(time.timestamp()) * 1_000_000_000 + i128::from(time.timestamp_subsec_nanos());
    Some(Timestamp(nanos.clamp(0, u64::MAX.into()) as u64))
}

/// What [`parse_date`] takes, for error messages.
pub const DATE_FORMATS: &str =
    "a date such as 2027-01-04, an RFC 3339 time, or nanoseconds since 1970";

/// Reads a business date: a moment, or a day, which stands for its start in UTC.
pub fn parse_date(text: &str) -> Option<Timestamp> {
    parse_moment(text).or_else(|| parse_moment(&format!("{text}T00:00:00Z")))
}

/// Blames `field` if its `moment` is before the books `began`.
pub fn refuse_before(began: Timestamp, field: &str, moment: Timestamp) -> Result<(), Invalid> {
    if moment >= began {
        return Ok(());
    }
    let time = DateTime::from_timestamp_nanos(began.0.try_into().unwrap_or(i64::MAX));
    let time = time.to_rfc3339_opts(SecondsFormat::Nanos, true);
    let mut problem = format!("is before the books began, at {time}");
    // In each unit, these are the years from 1973 to 5138.
    let unit = match moment.0.checked_ilog10() {
        Some(8..=10) => Some("seconds"),
        Some(11..=13) => Some("milliseconds"),
        Some(14..=16) => Some("microseconds"),
        _ => None,
    };
    if let Some(unit) = unit {
        problem += &format!("; it looks like {unit}, but timestamps are nanoseconds");
    }
    Err(Invalid::new(field, problem))
}

impl<C: Cluster> Client<C> {
    /// When the books began: when the cluster first served, or if it was restored from a backup,
    /// when the books in that backup began.
    pub async fn beginning(&self) -> Result<Timestamp, Error> {
        let Response::Beginning(began) =
            self.call(RangeRequest::Beginning(keys::span().start)).await?
        else {
            return Err(Error::Unintelligible);
        };
        if let Some(cache) = self.cluster.cached_beginning() {
            cache.store(began.0, Relaxed);
        }
        Ok(began)
    }

    /// Blames `field` if its `moment` is before the books began.
    pub async fn check_moment(&self, field: &str, moment: Timestamp) -> Result<(), Error> {
        // A restore can move the beginning back, so the cache is never a reason to refuse.
        if self.cluster.cached_beginning().is_some_and(|began| moment.0 >= began.load(Relaxed)) {
            return Ok(());
        }
        Ok(refuse_before(self.beginning().await?, field, moment)?)
    }
}

#[test]
fn a_moment_is_nanoseconds_or_rfc_3339() {
    for (text, nanos) in [
        ("1799000000000000001", Some(1_799_000_000_000_000_001)),
        ("1970-01-01T00:00:01.000000002Z", Some(1_000_000_002)),
        ("1970-01-01T00:00:00-01:00", Some(3_600_000_000_000)),
        ("1969-12-31T00:00:00Z", Some(0)),
        ("9999-12-31T00:00:00Z", Some(u64::MAX)),
        ("2027-01-04T09:30:00", None),
        ("18446744073709551616", None),
        ("+1", None),
        ("", None),
    ] {
        assert_eq!(parse_moment(text), nanos.map(Timestamp), "{text}");
    }
}
