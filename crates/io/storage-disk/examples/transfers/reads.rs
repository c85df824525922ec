//! Times the reads of a store that the workload has written, and checks their answers.

use std::time::Duration;

use rand::seq::SliceRandom;
use tally_storage::{Answer, Engine, Query, Result};
use tally_types::*;

use crate::{
    meter::time,
    workload::{Workload, row_key},
};

/// About as many rows as a cold leaseholder asks for at once.
const ROWS_PER_TURN: usize = 20;

/// Checks new ids as commits do, in groups. Returns how many the record filter could not vouch for.
pub fn look_up(engine: &dyn Engine, ids: &[Key]) -> Result<usize> {
    let (filter, mut queries) = (engine.record_filter(), 0);
    for group in ids.chunks(16) {
        let doubtful = group.iter().zip(filter.are_absent(group)).filter(|it| !it.1);
        for (id, _) in doubtful {
            assert_eq!(engine.query(&Query::Record(id.clone()))?, Answer::Record(None));
            queries += 1;
        }
    }
    Ok(queries)
}

/// Times the look-up of new ids, and checks that old ones are still found.
pub fn ids(engine: &dyn Engine, workload: &mut Workload) -> Result<()> {
    let (ids, mut queries) = (workload.new_ids(300_000), 0);
    time("1,000 new ids", &Vec::from_iter(ids.chunks(1000)), |group| {
        queries += look_up(engine, group)?;
        Ok(())
    })?;
    println!("{:.1}% of them needed a query", queries as f64 / 3000.0);
    time("an old id", &workload.sample, |id| {
        let found = engine.query(&Query::Record(id.clone()))?;
        assert!(matches!(found, Answer::Record(Some(_))), "a stored id was missed");
        Ok(())
    })
}

/// Loads each row of the ranges that the node leads once, in no order, as a new leaseholder does.
pub fn cold_rows(engine: &dyn Engine, workload: &mut Workload) -> Result<()> {
    let mut accounts = Vec::from_iter((0..workload.accounts()).filter(|it| workload.is_led(*it)));
    accounts.shuffle(&mut workload.rng);
    let row = |account: &u64| (row_key(*account), workload.balances[*account as usize]);
    let rows = Vec::from_iter(accounts.iter().take(1_000_000).map(row));
    let (first, rest) = rows.split_at(rows.len() / 10);
    for (which, rows) in [("first", first), ("next", rest)] {
        let what = format!("{ROWS_PER_TURN} cold rows, of the {which} {}", rows.len());
        time(&what, &Vec::from_iter(rows.chunks(ROWS_PER_TURN)), |rows| {
            engine.prefetch_heads(&Vec::from_iter(rows.iter().map(|(key, _)| key)));
            for (key, balance) in *rows {
                let Answer::Head(head) = engine.query(&Query::Head(key.clone()))? else {
                    unreachable!()
                };
                assert_eq!(head.row.map(|row| row.total), Some(*balance));
            }
            Ok(())
        })?;
    }
    Ok(())
}

pub fn history(engine: &dyn Engine, workload: &mut Workload) -> Result<()> {
    let mut ask = |what, query: fn(Key, Timestamp) -> Query| {
        let queries =
            (0..20_000).map(|_| query(row_key(workload.led_account()), workload.past_moment()));
        time(what, &Vec::from_iter(queries), |query| engine.query(query).map(drop))
    };
    ask("a past head", |key, at| Query::HeadAt { key, at })?;
    ask("a statement of 20", |key, at| Query::History {
        key,
        at,
        above: Timestamp::ZERO,
        limit: 21,
    })?;
    let (accounts, now) = (workload.accounts(), workload.now);
    let start_of = |part: u64| Position::of(row_key(accounts * part / 64));
    let parts =
        Vec::from_iter((0..64).map(|it| Span { start: start_of(it), end: start_of(it + 1) }));
    time("measuring a 64th", &parts, |span| engine.query(&Query::Measure(span.clone())).map(drop))?;
    let kind = ScanKind::Commits(now - Duration::from_millis(100));
    time("the last 100 ms of a 64th, for the feed", &parts, |span| {
        scan(engine, span, now, kind, drop)
    })
}

pub fn audits(engine: &dyn Engine, workload: &mut Workload) -> Result<()> {
    let money: i128 = workload.balances.iter().map(|&it| i128::from(it)).sum();
    let audit = |at: &Timestamp| {
        let mut total = 0;
        scan(engine, &Span::of_prefix(1), *at, ScanKind::Sum, |result| {
            let Scanned::Sums(sums) = result else { unreachable!() };
            total += sums.iter().map(|sum| sum.total).sum::<i128>();
        })?;
        assert_eq!(total, money, "the books do not balance");
        Ok(())
    };
    time("an audit of the present", &[workload.now], audit)?;
    time("an audit of the past", &[(); 4].map(|()| workload.past_moment()), audit)
}

fn scan(
    engine: &dyn Engine,
    span: &Span,
    at: Timestamp,
    kind: ScanKind,
    mut take: impl FnMut(Scanned),
) -> Result<()> {
    let mut from = Some(span.start.clone());
    while let Some(start) = from {
        let span = Span { start, end: span.end.clone() };
        let Answer::Scanned { result, next } = engine.query(&Query::Scan { span, at, kind })?
        else {
            unreachable!()
        };
        take(result);
        from = next;
    }
    Ok(())
}
