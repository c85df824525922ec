//! Moments that people choose: reading them from text, and refusing those before the books began.
//!
//! Nothing existed before the books began, so a read of such a moment would find no account, and an
//! audit would balance. That is true, but nobody means to ask it: it comes from a timestamp in the
//! wrong unit.

use chrono::{DateTime, SecondsFormat};
use tally_ledger::{
    AsOf, BusinessDate, Cursor, Day, Error, Invalid, Listing, Receipt, keys, wrong_unit,
};
use tally_types::{DataRequest, Head, Key, Position, Response, Timestamp, When};

use crate::{Client, Cluster, Via, history::refuse_gap, reservations::Sighting};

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

/// A moment at which the books may be read. Only this module makes one: of a timestamp that it checks, or of one
/// that the cluster has given. So a read that takes one cannot forget the check.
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

impl From<&Receipt> for Moment {
    fn from(receipt: &Receipt) -> Self {
        Self(receipt.timestamp)
    }
}

impl From<&Sighting> for Moment {
    fn from(sighting: &Sighting) -> Self {
        Self(sighting.at)
    }
}

/// A [`When`] that is a [`Moment`], or that leaves the choice to the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CheckedWhen(When);

impl CheckedWhen {
    pub const NOW: Self = Self(When::Now);

    pub fn get(self) -> When {
        self.0
    }

    /// The moment, if it is fixed already.
    pub fn moment(self) -> Option<Moment> {
        if let When::At(at) = self.0 { Some(Moment(at)) } else { None }
    }
}

impl From<Moment> for CheckedWhen {
    fn from(moment: Moment) -> Self {
        Self(When::At(moment.0))
    }
}

impl<C: Cluster> Client<C> {
    /// Runs `read`, which needs only the range at `near`. A moment that the caller chose is checked once the read has its
    /// answer, since that may have waited through a restore. The check also explains a refusal better than a node can.
    pub(crate) async fn read_when<T, F: Future<Output = Result<T, Error>>>(
        &self,
        near: Position,
        when: When,
        read: impl FnOnce(CheckedWhen) -> F,
    ) -> Result<T, Error> {
        let read = read(CheckedWhen(when)).await;
        let When::At(at) = when else { return read.map_err(Error::at_picked_timestamp) };
        if matches!(read, Ok(_) | Err(Error::Invalid(_))) {
            // Boxed, so that the future of a plain read stays small.
            Box::pin(check_moment_near(self, near, "at", at)).await?;
        }
        read
    }

    /// The same at `chosen`, or else at a moment that the range at `near` picks.
    pub(crate) async fn read_at<T, F: Future<Output = Result<T, Error>>>(
        &self,
        near: Position,
        chosen: Option<Timestamp>,
        read: impl FnOnce(Moment) -> F,
    ) -> Result<AsOf<T>, Error> {
        let when = chosen.map_or(When::Now, When::At);
        let read = |_| async {
            let at = match chosen {
                Some(at) => Moment(at),
                None => present_at(self, near.clone()).await?,
            };
            Ok(AsOf { timestamp: at.0, value: read(at).await? })
        };
        self.read_when(near.clone(), when, read).await
    }

    /// Reads a row. From then on, it does not change at or below the moment that this returns.
    pub(crate) async fn read_row(
        &self,
        key: Key,
        when: impl Into<CheckedWhen>,
    ) -> Result<(Moment, Head), Error> {
        seen(self.call(DataRequest::Read { key, when: when.into().0 }).await?)
    }

    /// Where the statement that gave a `cursor` ends, whose row is at `position`.
    pub(crate) async fn end_of(
        &self,
        cursor: Option<Cursor>,
        position: Position,
    ) -> Result<Option<Moment>, Error> {
        let end = self.moment_of(cursor.map(Cursor::at_end), Listing::Entries, position).await?;
        Ok(end.map(Moment))
    }

    /// When the [books began](tally_types::History::began).
    pub async fn beginning(&self) -> Result<Timestamp, Error> {
        Ok(self.history().await?.began)
    }

    /// Blames `field` if its `moment` is before the books began, or in a gap of their history.
    pub async fn check_moment(&self, field: &str, moment: Timestamp) -> Result<(), Error> {
        check_moment_near(self, keys::span().start, field, moment).await
    }
}

/// A moment after every commit acknowledged so far, by the clock of the range at `position`.
pub(crate) async fn present_at<C: Cluster>(
    client: &Client<C>,
    position: Position,
) -> Result<Moment, Error> {
    Ok(Moment(client.clock_at(position).await?.latest))
}

/// The same, for a read that needs only the range at `position`.
pub(crate) async fn check_moment_near<C: Cluster>(
    client: &Client<C>,
    position: Position,
    field: &str,
    moment: Timestamp,
) -> Result<(), Error> {
    let history = client.history_from(position, Via::Route).await?;
    refuse_before(history.began, field, moment)?;
    refuse_gap(client, &history, field, moment)
}

/// Reads the answer to a read of a row.
pub(crate) fn seen(response: Response) -> Result<(Moment, Head), Error> {
    let Response::Row { at, head } = response else { return Err(Error::Unintelligible) };
    Ok((Moment(at), head))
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
