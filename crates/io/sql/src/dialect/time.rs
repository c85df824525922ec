//! Dates, times and time zones.

use bigdecimal::BigDecimal;
use chrono::{
    Datelike, Months, NaiveDate, NaiveDateTime, NaiveTime, Offset, TimeDelta, TimeZone, Timelike,
};
use chrono_tz::Tz;
use datafusion::common::Result;

use super::{
    cast,
    function::{Overload, Returns, overload},
    interval::Interval,
    invalid, out_of_range, template, unsupported,
    value::{
        Type::{self, Date, Double, Integer, Numeric, Text, Timestamp, Timestamptz},
        Value,
    },
};

/// These four are in microseconds.
pub const SECOND: i64 = 1_000_000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = 24 * HOUR;

/// Builds of the time zone database differ before 1970, and chrono-tz's rules end with 2099.
const YEARS_WITH_ZONES: std::ops::RangeInclusive<i32> = 1970..=2099;

/// `timestamptz` comes first, because PostgreSQL converts a date to that if it has the choice.
pub fn overloads() -> Vec<Overload> {
    let span = Type::Interval;
    let mut all = Vec::new();
    for time in [Timestamptz, Timestamp] {
        all.extend([
            overload("+", [time, span], time, |it| add(it[0].time(), it[1].interval(), 1)),
            overload("+", [span, time], time, |it| add(it[1].time(), it[0].interval(), 1)),
            overload("-", [time, span], time, |it| add(it[0].time(), it[1].interval(), -1)),
            overload("-", [time, time], Returns::Elapsed, |it| {
                Ok(Interval::elapsed(micros(it[0].time()) - micros(it[1].time())))
            }),
            overload("age", [time, time], span, |it| age(it[0].time(), it[1].time())),
            overload("date_trunc", [Text, time], time, |it| truncate(it[0].text(), it[1].time())),
            overload("date_bin", [span, time, time], time, bin),
            overload("to_char", [time, Text], Text, move |it| {
                template::format(it[0].time(), it[1].text(), time == Timestamptz)
            }),
        ]);
    }
    for source in [Timestamptz, Timestamp, Date, span] {
        let returns = if source == Date { Returns::Scale(0) } else { Returns::FieldScale };
        all.push(overload("extract", [Text, source], returns, extract));
        all.push(overload("date_part", [Text, source], Double, |it| {
            cast::convert(extract(it)?.into(), Numeric, Double)
        }));
    }
    let midnight = |it: &Value| it.date().and_time(NaiveTime::MIN);
    let add_days = |date: &Value, days: i64| {
        date.date().checked_add_signed(TimeDelta::days(days)).ok_or_else(|| out_of_range("date"))
    };
    all.extend([
        overload("+", [Date, Integer], Date, move |it| add_days(&it[0], *it[1].integer())),
        overload("+", [Integer, Date], Date, move |it| add_days(&it[1], *it[0].integer())),
        overload("-", [Date, Integer], Date, move |it| add_days(&it[0], -it[1].integer())),
        overload("-", [Date, Date], Integer, |it| Ok((*it[0].date() - *it[1].date()).num_days())),
        overload("+", [Date, span], Timestamp, move |it| {
            add(&midnight(&it[0]), it[1].interval(), 1)
        }),
        overload("+", [span, Date], Timestamp, move |it| {
            add(&midnight(&it[1]), it[0].interval(), 1)
        }),
        overload("-", [Date, span], Timestamp, move |it| {
            add(&midnight(&it[0]), it[1].interval(), -1)
        }),
        overload("timezone", [Text, Timestamptz], Timestamp, |it| {
            to_local(it[0].text(), it[1].time())
        }),
        overload("timezone", [Text, Timestamp], Timestamptz, |it| {
            to_utc(it[0].text(), it[1].time())
        }),
        overload("date_trunc", [Text, Timestamptz, Text], Timestamptz, truncate_in_zone),
        overload("make_date", [Integer; 3], Date, |it| {
            let [year, month, day] = [0, 1, 2].map(|index| *it[index].integer());
            date(year, month, day).ok_or_else(|| out_of_range("date"))
        }),
        overload("to_timestamp", [Double], Timestamptz, |it| from_epoch(&it[0])),
        overload("to_timestamp", [Numeric], Timestamptz, |it| {
            from_epoch(&cast::convert(it[0].clone(), Numeric, Double)?)
        }),
        overload("to_timestamp", [Text, Text], Timestamptz, |it| {
            template::parse(it[0].text(), it[1].text())
        }),
        overload("to_date", [Text, Text], Date, |it| {
            Ok(template::parse(it[0].text(), it[1].text())?.date())
        }),
    ]);
    all
}

pub fn is_in_range(date: &impl Datelike) -> bool {
    (1..=9999).contains(&date.year())
}

/// Since 1970.
pub fn micros(time: &NaiveDateTime) -> i64 {
    time.and_utc().timestamp_micros()
}

pub fn date(year: i64, month: i64, day: i64) -> Option<NaiveDate> {
    NaiveDate::from_ymd_opt(year.try_into().ok()?, month.try_into().ok()?, day.try_into().ok()?)
}

fn shift(time: &NaiveDateTime, micros: i64) -> Result<NaiveDateTime> {
    time.checked_add_signed(TimeDelta::microseconds(micros)).ok_or_else(|| out_of_range("time"))
}

/// PostgreSQL counts from 2000, which decides how the double is rounded.
fn from_epoch(seconds: &Value) -> Result<NaiveDateTime> {
    let start = date(2000, 1, 1).expect("it is a date").and_time(NaiveTime::MIN);
    let since_start = seconds.double() - (micros(&start) / SECOND) as f64;
    shift(&start, (since_start * 1e6).round_ties_even() as i64)
}

pub fn add(time: &NaiveDateTime, interval: &Interval, sign: i128) -> Result<NaiveDateTime> {
    let interval = Interval::default().plus(interval, sign)?;
    let months = Months::new(interval.months.unsigned_abs());
    let moved = if interval.months < 0 {
        time.checked_sub_months(months)
    } else {
        time.checked_add_months(months)
    };
    let moved = moved.and_then(|it| it.checked_add_signed(TimeDelta::days(interval.days.into())));
    shift(&moved.ok_or_else(|| out_of_range("time"))?, interval.micros)
}

/// Subtracts field by field. A borrowed month is as long as the earlier time's month.
fn age(end: &NaiveDateTime, start: &NaiveDateTime) -> Result<Interval> {
    if end < start {
        return Interval::default().plus(&age(start, end)?, -1);
    }
    let clock = micros(end).rem_euclid(DAY) - micros(start).rem_euclid(DAY);
    let mut days = end.day() as i32 - start.day() as i32 - i32::from(clock < 0);
    let mut months = (end.year() - start.year()) * 12 + end.month() as i32 - start.month() as i32;
    if days < 0 {
        days += i32::from(start.num_days_in_month());
        months -= 1;
    }
    Ok(Interval { months, days, micros: clock.rem_euclid(DAY) })
}

fn bin(arguments: &[Value]) -> Result<NaiveDateTime> {
    let (stride, time, origin) =
        (arguments[0].interval(), arguments[1].time(), arguments[2].time());
    match i64::try_from(stride.length()) {
        Ok(length) if length > 0 && stride.months == 0 => {
            shift(time, -(micros(time) - micros(origin)).rem_euclid(length))
        }
        _ => Err(unsupported(format!("date_bin with a stride of {stride}"))),
    }
}

/// In lower case, and singular.
pub fn unit_name(unit: &str) -> String {
    let unit = unit.to_ascii_lowercase();
    unit.strip_suffix('s').unwrap_or(&unit).into()
}

fn truncate(unit: &str, time: &NaiveDateTime) -> Result<NaiveDateTime> {
    let days_back = |days: u32| micros(time).rem_euclid(DAY) + i64::from(days) * DAY;
    let excess = match unit_name(unit).as_str() {
        "microsecond" => 0,
        "millisecond" => micros(time).rem_euclid(1000),
        "second" => micros(time).rem_euclid(SECOND),
        "minute" => micros(time).rem_euclid(MINUTE),
        "hour" => micros(time).rem_euclid(HOUR),
        "day" => days_back(0),
        "week" => days_back(time.weekday().num_days_from_monday()),
        "month" => days_back(time.day0()),
        "quarter" => {
            let first = date(time.year().into(), (time.month0() / 3 * 3 + 1).into(), 1);
            days_back(time.ordinal() - first.expect("every month has a first day").ordinal())
        }
        "year" => days_back(time.ordinal0()),
        _ => return Err(unsupported(format!("date_trunc to '{unit}'"))),
    };
    shift(time, -excess)
}

/// Below a day the offset stays as it was, so that a repeated hour is two hours.
pub fn truncate_in_zone(arguments: &[Value]) -> Result<NaiveDateTime> {
    let (unit, time, zone) = (arguments[0].text(), arguments[1].time(), arguments[2].text());
    let local = to_local(zone, time)?;
    let truncated = truncate(unit, &local)?;
    if matches!(unit_name(unit).as_str(), "day" | "week" | "month" | "quarter" | "year") {
        return to_utc(zone, &truncated);
    }
    shift(time, micros(&truncated) - micros(&local))
}

/// The decimal places with which `extract` gives a field of a time or an interval.
pub fn field_scale(field: &str) -> i64 {
    match unit_name(field).as_str() {
        "epoch" | "second" => 6,
        "millisecond" => 3,
        _ => 0,
    }
}

fn extract(arguments: &[Value]) -> Result<BigDecimal> {
    let field = unit_name(arguments[0].text());
    let digits = match &arguments[1] {
        Value::Date(date) => time_field(&field, &date.and_time(NaiveTime::MIN)),
        Value::Time(time) => time_field(&field, time),
        other => interval_field(&field, other.interval()),
    };
    let digits = digits.ok_or_else(|| unsupported(format!("extracting '{field}'")))?;
    Ok(BigDecimal::new(digits.into(), field_scale(&field)))
}

fn time_field(field: &str, time: &NaiveDateTime) -> Option<i128> {
    Some(match field {
        "epoch" => micros(time).into(),
        "year" => time.year().into(),
        "isoyear" => time.iso_week().year().into(),
        "quarter" => time.quarter().into(),
        "month" => time.month().into(),
        "week" => time.iso_week().week().into(),
        "day" => time.day().into(),
        "doy" => time.ordinal().into(),
        "dow" => time.weekday().num_days_from_sunday().into(),
        "isodow" => time.weekday().number_from_monday().into(),
        "hour" => time.hour().into(),
        "minute" => time.minute().into(),
        "second" | "millisecond" | "microsecond" => micros(time).rem_euclid(MINUTE).into(),
        _ => return None,
    })
}

fn interval_field(field: &str, interval: &Interval) -> Option<i128> {
    Some(match field {
        // Here a year has 365.25 days: 126 hours more than twelve months.
        "epoch" => interval.length() + i128::from(interval.months / 12) * i128::from(126 * HOUR),
        "year" => (interval.months / 12).into(),
        "month" => (interval.months % 12).into(),
        "day" => interval.days.into(),
        "hour" => (interval.micros / HOUR).into(),
        "minute" => (interval.micros % HOUR / MINUTE).into(),
        "second" | "millisecond" | "microsecond" => (interval.micros % MINUTE).into(),
        _ => return None,
    })
}

/// As in POSIX, a zone's name that begins with this is of the time zone database, whatever else it could mean.
pub const ZONE_FILE: char = ':';

/// The zone's offset from UTC at a moment, in microseconds. Only full names are taken: to
/// PostgreSQL `CET` has no summer time, and `+02` is two hours west.
fn offset(zone: &str, utc: &NaiveDateTime) -> Result<i64> {
    let file = zone.strip_prefix(ZONE_FILE);
    if ["utc", "gmt"].iter().any(|it| file.unwrap_or(zone).eq_ignore_ascii_case(it)) {
        return Ok(0);
    }
    let full_name = file.or(zone.contains('/').then_some(zone));
    let Some(rules) = full_name.and_then(|it| it.parse::<Tz>().ok()) else {
        return Err(unsupported(format!("the time zone '{zone}' (write 'Europe/Paris' or 'UTC')")));
    };
    if !YEARS_WITH_ZONES.contains(&utc.year()) {
        return Err(unsupported(format!("a time zone in the year {}", utc.year())));
    }
    Ok(i64::from(rules.offset_from_utc_datetime(utc).fix().local_minus_utc()) * SECOND)
}

pub fn to_local(zone: &str, utc: &NaiveDateTime) -> Result<NaiveDateTime> {
    shift(utc, offset(zone, utc)?)
}

/// A local time that is repeated has the offset from after the change. One that is skipped has the
/// offset from before it.
pub fn to_utc(zone: &str, local: &NaiveDateTime) -> Result<NaiveDateTime> {
    let after = offset(zone, &shift(local, DAY)?)?;
    let utc = shift(local, -after)?;
    if offset(zone, &utc)? == after {
        return Ok(utc);
    }
    shift(local, -offset(zone, &shift(local, -DAY)?)?)
}

pub struct Parsed {
    /// As it was written, ignoring any zone.
    pub local: NaiveDateTime,
    /// If it has an offset or a zone.
    pub utc: Option<NaiveDateTime>,
}

/// Reads ISO 8601: a date, then perhaps a time of day, then perhaps an offset or a zone.
pub fn parse(text: &str) -> Result<Parsed> {
    let refused = || unsupported(format!("the time '{text}' (write '2027-01-31 09:30:00+00')"));
    let (day, rest) = text.split_once([' ', 'T']).unwrap_or((text, "00:00"));
    let fields: Vec<_> = day.split('-').collect();
    let day = match fields.iter().map(|it| unsigned(it)).collect::<Vec<_>>()[..] {
        [Some(year), Some(month), Some(day)] if fields[0].len() == 4 => date(year, month, day),
        _ => return Err(refused()),
    };
    let day = day.ok_or_else(|| invalid(format!("there is no such date as '{text}'")))?;
    let zone_start = rest.find(|it: char| !it.is_ascii_digit() && it != ':' && it != '.');
    let (clock, zone) = rest.split_at(zone_start.unwrap_or(rest.len()));
    let clock = parse_clock(clock).filter(|it| *it < DAY).ok_or_else(refused)?;
    let local = shift(&day.and_time(NaiveTime::MIN), clock)?;
    let zone = zone.trim_ascii();
    let utc = match zone.strip_prefix(['+', '-']) {
        Some(digits) => {
            let clock = match digits.len() {
                1 | 2 => format!("{digits}:00"),
                4 if unsigned(digits).is_some() => format!("{}:{}", &digits[..2], &digits[2..]),
                _ => digits.into(),
            };
            let offset = parse_clock(&clock).filter(|it| *it < 16 * HOUR).ok_or_else(refused)?;
            shift(&local, if zone.starts_with('-') { offset } else { -offset })?
        }
        None if zone.is_empty() => return Ok(Parsed { local, utc: None }),
        None if zone == "Z" => local,
        None => to_utc(zone, &local)?,
    };
    Ok(Parsed { local, utc: Some(utc) })
}

pub fn unsigned(digits: &str) -> Option<i64> {
    digits.parse::<u32>().ok().filter(|_| !digits.starts_with('+')).map(i64::from)
}

/// Reads `HH:MM` or `HH:MM:SS.FFFFFF` as microseconds.
pub fn parse_clock(text: &str) -> Option<i64> {
    let (hours, minutes, seconds) = match text.split(':').collect::<Vec<_>>()[..] {
        [hours, minutes] => (hours, minutes, "0"),
        [hours, minutes, seconds] => (hours, minutes, seconds),
        _ => return None,
    };
    let (seconds, fraction) = seconds.split_once('.').unwrap_or((seconds, "0"));
    unsigned(fraction)?;
    let fraction = (format!("0.{fraction}").parse::<f64>().ok()? * 1e6).round_ties_even() as i64;
    let sixtieths = |digits| unsigned(digits).filter(|it| *it < 60);
    let within_hour = sixtieths(minutes)? * MINUTE + sixtieths(seconds)? * SECOND + fraction;
    unsigned(hours)?.checked_mul(HOUR)?.checked_add(within_hour)
}

/// `.25` for a quarter of a second, and nothing for none.
pub fn print_fraction(micros: i64) -> String {
    format!(".{micros:06}").trim_end_matches('0').trim_end_matches('.').into()
}
