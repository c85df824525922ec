//! Moments that people choose: reading them from text, and refusing those before the books began.
//!
//! Nothing existed before the books began, so a read of such a moment would find no account, and an
//! audit would balance. That is true, but nobody means to ask it: it comes from a timestamp in the
//! wrong unit.

use chrono::{DateTime, SecondsFormat};
use tally_ledger::{AsOf, BusinessDate, Day, Error, Invalid, keys, wrong_unit};
use tally_types::{Position, Timestamp};

use crate::{Client, Cluster, Via};

const MOMENT_FORMATS: &str =
    "nanoseconds since 1970, or an RFC 3339 time such as 2027-01-04T09:30:00Z";

/// Reads nanoseconds since the Unix epoch, or an RFC 3339 time, or else says what is wrong with the text.
/// A time that no timestamp can hold becomes the first timestamp or the last.
pub fn parse_moment(text: &str) -> Result<Timestamp, String> {
    read_moment(text).ok_or_else(|| match read_day(text) {
        Some(_) => format!("is a whole day; give a moment in it, such as {text}T00:00:00Z"),
        None => misfit(text, MOMENT_FORMATS),
    })
}

/// Reads a business date: a moment, or a plain day.
pub fn parse_date(text: &str) -> Result<BusinessDate, String> {
    // A day that no date can have stays a moment, and is refused as one.
    let as_day = |start| match Day::of(start) {
        day if day.start() == start => BusinessDate::Day(day),
        _ => BusinessDate::At(start),
    };
    let date = read_moment(text).map(BusinessDate::At).or_else(|| read_day(text).map(as_day));
    date.ok_or_else(|| misfit(text, &format!("a day such as 2027-01-04, {MOMENT_FORMATS}")))
}

fn read_moment(text: &str) -> Option<Timestamp> {
    if text.bytes().all(|byte| byte.is_ascii_digit()) {
        return text.parse().ok().map(Timestamp);
    }
    let time = DateTime::parse_from_rfc3339(text).ok()?;
    // Chrono gives a leap second as a second's worth of extra nanoseconds. It must stay in its day.
    let fraction = time.timestamp_subsec_nanos().min(999_999_999);
    let nanos = i128::from(time.timestamp()) * 1_000_000_000 + i128::from(fraction);
    Some(Timestamp(nanos.clamp(0, u64::MAX.into()) as u64))
}

fn read_day(text: &str) -> Option<Timestamp> {
    read_moment(&format!("{text}T00:00:00Z"))
}

/// Why `text` is in none of these `formats`.
fn misfit(text: &str, formats: &str) -> String {
    match read_moment(&format!("{text}Z")) {
        Some(_) => "has no time zone; end it with Z for UTC, or an offset such as -05:00".into(),
        None => format!("must be {formats}"),
    }
}

/// Blames `field` if its `moment` is before the books `began`.
pub fn refuse_before(began: Timestamp, field: &str, moment: Timestamp) -> Result<(), Invalid> {
    if moment >= began {
        return Ok(());
    }
    let time = spell(began);
    let hint = wrong_unit(moment).unwrap_or_default();
    Err(Invalid::new(field, format!("is before the books began, at {time}{hint}")))
}

/// A moment as people read it, and as [`parse_moment`] takes it back.
pub(crate) fn spell(moment: Timestamp) -> String {
    let time = DateTime::from_timestamp_nanos(moment.0.try_into().unwrap_or(i64::MAX));
    time.to_rfc3339_opts(SecondsFormat::Nanos, true)
}

/// The moment of a snapshot. Only [`Client::read_at`] makes one, so a read that takes one cannot forget the check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Moment(Timestamp);

impl Moment {
    pub fn timestamp(self) -> Timestamp {
        self.0
    }

    /// The same, or `earlier`, as a step towards an answer that is about this moment. That needs no check of its own.
    pub fn or_earlier(self, earlier: Timestamp) -> Self {
        Self(self.0.min(earlier))
    }
}

impl<C: Cluster> Client<C> {
    /// Runs `read` at `chosen`, or else at a moment that the range at `near` picks. A chosen moment is
    /// checked once the read has its answer, since that may have waited through a restore.
    pub(crate) async fn read_at<T, F: Future<Output = Result<T, Error>>>(
        &self,
        near: Position,
        chosen: Option<Timestamp>,
        read: impl FnOnce(Moment) -> F,
    ) -> Result<AsOf<T>, Error> {
        let at = match chosen {
            Some(at) => at,
            None => self.clock_at(near.clone()).await?.latest,
        };
        let value = read(Moment(at)).await.map_err(|error| error.at_timestamp(chosen.is_some()))?;
        if chosen.is_some() {
            self.check_moment_near(near, "at", at).await?;
        }
        Ok(AsOf { timestamp: at, value })
    }

    /// When the [books began](tally_types::History::began).
    pub async fn beginning(&self) -> Result<Timestamp, Error> {
        Ok(self.history().await?.began)
    }

    /// Blames `field` if its `moment` is before the books began, or in a gap of their history.
    pub async fn check_moment(&self, field: &str, moment: Timestamp) -> Result<(), Error> {
        self.check_moment_near(keys::span().start, field, moment).await
    }

    /// The same, for a read that needs only the range at `position`.
    pub(crate) async fn check_moment_near(
        &self,
        position: Position,
        field: &str,
        moment: Timestamp,
    ) -> Result<(), Error> {
        let history = self.history_from(position, Via::Route).await?;
        refuse_before(history.began, field, moment)?;
        self.refuse_gap(&history, field, moment)
    }
}

#[test]
fn a_moment_is_nanoseconds_or_rfc_3339() {
    for (text, nanos) in [
        ("1799000000000000001", Some(1_799_000_000_000_000_001)),
        ("1970-01-01T00:00:01.000000002Z", Some(1_000_000_002)),
        ("1970-01-01T00:00:00-01:00", Some(3_600_000_000_000)),
        ("1970-01-01T23:59:60Z", Some(86_399_999_999_999)),
        ("1969-12-31T00:00:00Z", Some(0)),
        ("9999-12-31T00:00:00Z", Some(u64::MAX)),
        ("2027-01-04T09:30:00", None),
        ("18446744073709551616", None),
        ("+1", None),
        ("", None),
    ] {
        assert_eq!(parse_moment(text).ok(), nanos.map(Timestamp), "{text}");
    }
}
