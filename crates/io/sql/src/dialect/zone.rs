//! A session's time zone, where it is not UTC.
//!
//! The overloads and casts are written for UTC. This module stands in front of those that take or
//! give a `timestamptz`, and shifts it to local time and back. One that it does not know is refused.

use std::sync::Arc;

use chrono::NaiveDateTime;
use datafusion::common::Result;

use super::{
    cast,
    function::Overload,
    interval::Interval,
    time::{self, HOUR, MINUTE, SECOND},
    unsupported,
    value::{Type, Type::*, Value},
};

const UTC: [&str; 2] = ["utc", "etc/utc"];

/// The zone of the time zone database that has this name, in whatever case.
fn find(name: &str) -> Option<&'static str> {
    chrono_tz::TZ_VARIANTS.iter().map(|it| it.name()).find(|it| it.eq_ignore_ascii_case(name))
}

/// A zone other than UTC, as [`time::to_local`] takes it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Zone(Arc<str>);

impl Zone {
    /// The zone of a session whose `timezone` has this value, or `None` for UTC. It need not be supported.
    pub fn named(name: &str) -> Option<Self> {
        if UTC.contains(&&*name.to_lowercase()) {
            return None;
        }
        // Java names a zone with no rules like `GMT-01:00`, and JDBC gives that POSIX's sign.
        // PostgreSQL names one like `<+01>-01`.
        let whole_hours = || {
            let labelled = name.strip_prefix('<').and_then(|it| Some(it.split_once('>')?.1));
            let offset = name.strip_prefix("GMT").or(name.strip_prefix("UTC")).or(labelled)?;
            let hours: i8 = offset.strip_suffix(":00").unwrap_or(offset).parse().ok()?;
            find(&format!("Etc/GMT{hours:+}"))
        };
        // Here, unlike in `AT TIME ZONE`, `CET` is a zone of the database and no abbreviation.
        let known = find(name).or_else(whole_hours);
        Some(Self(known.map_or(name.into(), |it| format!("{}{it}", time::ZONE_FILE).into())))
    }

    /// How PostgreSQL shows a `timezone` with this value.
    pub fn spell(name: &str) -> &str {
        find(name).unwrap_or(name)
    }

    /// Refuses a zone that is not supported. Any moment will do to see that.
    pub fn check(&self) -> Result<()> {
        time::to_local(&self.0, &NaiveDateTime::default()).map(drop)
    }

    fn local(&self, utc: &Value) -> Result<Value> {
        Ok(time::to_local(&self.0, utc.time())?.into())
    }

    fn utc(&self, local: &Value) -> Result<Value> {
        Ok(time::to_utc(&self.0, local.time())?.into())
    }

    /// A `timestamptz` as text, such as `2027-01-31 09:30:00+05:30`.
    pub fn print(&self, utc: &Value) -> Result<String> {
        let local = self.local(utc)?;
        let offset = time::micros(local.time()) - time::micros(utc.time());
        let (sign, offset) = (if offset < 0 { '-' } else { '+' }, offset.abs());
        let (hours, minutes) = (offset / HOUR, offset % HOUR / MINUTE);
        let rest = format!(":{minutes:02}:{:02}", offset % MINUTE / SECOND);
        let local = cast::print(&local, Timestamp);
        Ok(format!("{local}{sign}{hours:02}{}", rest.trim_end_matches(":00")))
    }

    pub fn convert(&self, value: Value, source: Type, target: Type) -> Result<Value> {
        match (source, target) {
            (Timestamptz, Text) => Ok(self.print(&value)?.into()),
            (Timestamptz, Date | Timestamp) => {
                cast::convert(self.local(&value)?, Timestamp, target)
            }
            (Date | Timestamp, Timestamptz) => self.utc(&cast::convert(value, source, Timestamp)?),
            (Text, Timestamptz) => {
                let parsed = time::parse(value.text().trim_ascii())?;
                parsed.utc.map_or_else(|| self.utc(&parsed.local.into()), |utc| Ok(utc.into()))
            }
            _ => cast::convert(value, source, target),
        }
    }

    /// Calls an overload whose result is of type `result`.
    pub fn call(
        &self,
        overload: &Overload,
        mut arguments: Vec<Value>,
        result: Type,
    ) -> Result<Option<Value>> {
        let (name, parameters) = (overload.name.as_str(), &overload.parameters[..]);
        let refused = |what: &str| unsupported(format!("{what} in a session that is not in UTC"));
        match (name, parameters) {
            _ if result != Timestamptz && !parameters.contains(&Timestamptz) => {}
            // These name a zone of their own, or need none.
            ("timezone" | "date_bin", _)
            | ("date_trunc", [_, _, _])
            | ("to_timestamp", [_])
            | ("-", [Timestamptz, Timestamptz]) => {}
            ("extract" | "date_part", _) if time::unit_name(arguments[0].text()) == "epoch" => {}

            ("extract" | "date_part", _) => arguments[1] = self.local(&arguments[1])?,
            ("to_char", _)
                if ["TZ", "tz", "OF"].iter().any(|it| arguments[1].text().contains(it)) =>
            {
                return Err(refused("TZ or OF in a template"));
            }
            ("to_char", _) => arguments[0] = self.local(&arguments[0])?,
            ("concat" | "||", _) => {
                let times = arguments.iter_mut().zip(parameters).filter(|it| *it.1 == Timestamptz);
                for (time, _) in times {
                    *time = self.print(time)?.into();
                }
            }

            ("to_timestamp", _) => {
                return overload.call(&arguments)?.map(|it| self.utc(&it)).transpose();
            }
            ("date_trunc", _) => {
                arguments.push(self.0.to_string().into());
                return Ok(Some(time::truncate_in_zone(&arguments)?.into()));
            }
            ("+" | "-", [first, _]) => {
                if *first != Timestamptz {
                    arguments.reverse();
                }
                let sign = if name == "+" { 1 } else { -1 };
                return Ok(Some(
                    self.add(*arguments[0].time(), arguments[1].interval(), sign)?.into(),
                ));
            }
            (_, &[source]) if name == cast::name(result) => {
                return self.convert(arguments.remove(0), source, result).map(Some);
            }
            _ => return Err(refused(&overload.signature())),
        }
        overload.call(&arguments)
    }

    /// Months, and then days, keep the time on the local clock. The rest is time elapsed.
    fn add(
        &self,
        mut utc: NaiveDateTime,
        interval: &Interval,
        sign: i128,
    ) -> Result<NaiveDateTime> {
        let (Interval { months, days, micros }, zero) = (*interval, Interval::default());
        for step in [Interval { months, ..zero }, Interval { days, ..zero }] {
            if step.length() != 0 {
                let local = time::add(&time::to_local(&self.0, &utc)?, &step, sign)?;
                utc = time::to_utc(&self.0, &local)?;
            }
        }
        time::add(&utc, &Interval { micros, ..zero }, sign)
    }
}
