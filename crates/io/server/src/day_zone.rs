//! Making a ledger's calendar from the name of a time zone.

use anyhow::Context;
use jiff::{Timestamp, tz};
use tally_ledger::{Calendar, Day};

/// The calendar of a zone such as `America/New_York`, by this machine's table of zones, or else by the one that is built in.
pub fn calendar_of(zone: &str) -> anyhow::Result<Calendar> {
    let found = tz::db().get(zone).or_else(|_| tz::TimeZoneDatabase::bundled().get(zone));
    let found = found.ok().filter(|found| !found.is_unknown());
    let found = found.with_context(|| {
        format!("{zone:?} is no time zone; give a name such as America/New_York or UTC")
    })?;
    let (first, end) = (Timestamp::UNIX_EPOCH, (Day::LAST.end().0 / 1_000_000_000) as i64);
    let changes =
        found.following(first).map(|it| (it.timestamp().as_second(), it.offset().seconds()));
    let mut offsets = vec![(0, found.to_offset(first).seconds())];
    offsets.extend(changes.take_while(|(from, _)| *from <= end));
    offsets.dedup_by_key(|(_, offset)| *offset);
    Ok(Calendar::new(found.iana_name().unwrap_or(zone), offsets)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_zones_days_begin_where_the_table_has_them() {
        for name in tz::db().available() {
            let (calendar, zone) =
                (calendar_of(name.as_str()).unwrap(), tz::db().get(name.as_str()).unwrap());
            for year in [1971, 2011, 2026, 2261] {
                for date in
                    jiff::civil::date(year, 1, 1).series(jiff::Span::new().days(1)).take(365)
                {
                    let start = zone.to_timestamp(date.into()).unwrap().as_nanosecond();
                    let ours = calendar.start_of(date.to_string().parse().unwrap());
                    assert_eq!(i128::from(ours.0), start, "{date} in {name}");
                }
            }
        }
    }

    #[test]
    fn each_zones_days_end_at_the_same_moments_for_a_daily_limit() {
        for name in tz::db().available() {
            let calendar = calendar_of(name.as_str()).unwrap();
            let days = calendar.days();
            let mut moment = calendar.start_of("2020-01-02".parse().unwrap());
            while moment < calendar.start_of(Day::LAST) {
                let end = calendar.end_of(calendar.day_of(moment));
                assert_eq!([moment, end].map(|at| days.next_start(at)), [end.next(); 2], "{name}");
                // Every day of the first ten years, and of the years around a century that is no leap year.
                moment = match calendar.day_of(end).to_string().as_str() {
                    "2030-01-01" => calendar.start_of("2096-01-01".parse().unwrap()),
                    "2104-01-01" => calendar.start_of("2260-01-01".parse().unwrap()),
                    _ => end.next(),
                };
            }
        }
        for name in ["America/New_York", "Europe/Berlin", "Australia/Sydney", "Asia/Tokyo"] {
            let encoded = tally_types::wire::encode(&calendar_of(name).unwrap().days());
            assert!(encoded.len() < 32, "{name} takes {} bytes", encoded.len());
        }
    }

    #[test]
    fn a_name_is_taken_in_any_case_and_anything_else_is_refused() {
        assert_eq!(calendar_of("america/new_york").unwrap().zone(), "America/New_York");
        assert!(calendar_of("UTC").unwrap().is_default());
        for wrong in ["", "New York", "+02:00", "Etc/Unknown", "../passwd"] {
            assert!(calendar_of(wrong).is_err(), "{wrong}");
        }
    }
}
