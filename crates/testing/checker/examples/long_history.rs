//! Makes up a sound history with the standard mix's shape, far faster than a cluster could give one, and
//! times a check of it that is shared among threads which stand for machines. It leaves the whole history
//! in `DIR/history`, for `tallydb check`. It needs about 400 bytes of disk for a transfer.
//!
//!     scripts/cargo run --release -p tally-checker --example long_history -- DIR

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/common/machines.rs"]
mod machines;

use std::{
    fs::{self, File},
    path::PathBuf,
    time::Instant,
};

use anyhow::ensure;
use clap::Parser;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;
use tally_checker::*;

/// In nanoseconds. With 14 reads for 3 transfers, that is 600,000 transfers a second.
const SPACING: u64 = 294;
const BEGINNING: u64 = 1 << 30;
const OPENING_BALANCE: i64 = 1 << 50;
const MERCHANT: u64 = 0;
const EVENTS_PER_ROUND: usize = 1 << 20;
const ACCOUNTS_PER_PAGE: usize = 10_000;
const RECORDERS_PER_MACHINE: usize = 3;

#[derive(Parser)]
struct Args {
    dir: PathBuf,
    #[arg(long, default_value_t = 100_000_000)]
    transfers: u64,
    #[arg(long, default_value_t = 60_000_000)]
    accounts: u64,
    #[arg(long, default_value_t = 4)]
    machines: usize,
    /// Of each machine
    #[arg(long, default_value_t = 8)]
    cores: usize,
}

/// A read's answer is filled in later.
fn request(number: u64, accounts: u64) -> Event {
    let mut rng = SmallRng::seed_from_u64(number);
    // Zipf's law with an exponent of 0.9, by the inverse of its integral.
    let top = (accounts as f64).powf(0.1) - 1.0;
    let mut popular = || ((1.0 + top * rng.random::<f64>()).powi(10) as u64).min(accounts - 1);
    let (payer, other, timestamp) = (popular(), popular(), BEGINNING + number * SPACING);
    let op = if number % 17 < 3 {
        let payee = if other == payer || rng.random_bool(0.3) { MERCHANT } else { other };
        let (amount, id) = (rng.random_range(1..3000), TransferId { payer, id: rng.random() });
        let leg = |(account, amount)| Leg { account, amount, currency: Currency::USD };
        let legs = [(payer, -amount), (payee, amount)].into_iter().map(leg).collect();
        Op::Transfer { id, legs, answer: Ok(Outcome { timestamp, declined: None, blamed: None }) }
    } else {
        Op::Read { when: When::Strong, timestamp, balances: [(payer, None)].into() }
    };
    let [before, after] = [(); 2].map(|()| rng.random_range(1_000_000..20_000_000));
    Event { start: timestamp - before, end: timestamp + after, op }
}

fn record(recorders: &mut [Recorder], events: &[Event]) {
    let count = recorders.len();
    recorders.par_iter_mut().enumerate().for_each(|(place, recorder)| {
        events.iter().skip(place).step_by(count).for_each(|it| recorder.record(it.clone()));
    });
}

/// Records an event for each page of the books.
fn record_pages(recorders: &mut [Recorder], books: &[i64], event: impl Fn(&[(u64, i64)]) -> Event) {
    for (place, page) in books.chunks(ACCOUNTS_PER_PAGE).enumerate() {
        let page: Vec<_> =
            ((place * ACCOUNTS_PER_PAGE) as u64..).zip(page.iter().copied()).collect();
        recorders[place % recorders.len()].record(event(&page));
    }
}

fn make_up(args: &Args, recorders: &mut [Recorder]) {
    let mut books = vec![OPENING_BALANCE; args.accounts as usize];
    record_pages(recorders, &books, |page| {
        let accounts = page.iter().map(|&(id, balance)| (id, Terms::default(), balance)).collect();
        Event { start: 0, end: 0, op: Op::Baseline { timestamp: 1, accounts } }
    });
    let (count, mut events) = (args.transfers as usize * 17 / 3, Vec::new());
    for first in (0..count).step_by(EVENTS_PER_ROUND) {
        let numbers = (first..count.min(first + EVENTS_PER_ROUND)).into_par_iter();
        events.clear();
        events.par_extend(numbers.map(|number| request(number as u64, args.accounts)));
        for event in &mut events {
            match &mut event.op {
                Op::Transfer { legs, .. } => {
                    legs.iter().for_each(|leg| books[leg.account as usize] += leg.amount);
                }
                Op::Read { balances, .. } => balances[0].1 = Some(books[balances[0].0 as usize]),
                _ => unreachable!(),
            }
        }
        record(recorders, &events);
    }
    let timestamp = 2 * BEGINNING + count as u64 * SPACING;
    record_pages(recorders, &books, |page| {
        let balances = page.iter().map(|&(id, balance)| (id, Some(balance))).collect();
        let op = Op::Read { when: When::Closing, timestamp, balances };
        Event { start: timestamp, end: timestamp, op }
    });
}

/// The most memory that this process has held since it last asked.
fn peak_memory() -> anyhow::Result<String> {
    let status = fs::read_to_string("/proc/self/status")?;
    fs::write("/proc/self/clear_refs", "5")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    Ok(peak.unwrap_or_default().trim().into())
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let paths: Vec<_> = (0..args.machines).map(|it| args.dir.join(format!("part{it}"))).collect();
    let files = paths.iter().map(|path| HistoryFile::new(File::create(path)?));
    let files = files.collect::<Result<Vec<_>, _>>()?;
    let recorders = files.iter().cycle().take(RECORDERS_PER_MACHINE * args.machines);
    make_up(&args, &mut recorders.map(HistoryFile::recorder).collect::<Vec<_>>());
    files.into_iter().try_for_each(HistoryFile::finish)?;

    peak_memory()?;
    let began = Instant::now();
    let report = machines::check_together(&paths, args.cores, |_| &args.dir).swap_remove(0)?;
    ensure!(report.passed(), "{report}");
    let (Counts { events, committed, .. }, took) = (report.counts, began.elapsed());
    println!("{committed} transfers in {events} events: {took:.1?}, {} in all", peak_memory()?);

    let whole = File::options().write(true).open(&paths[0])?;
    for path in &paths[1..] {
        append(&whole, File::open(path)?, fs::metadata(path)?.len())?;
        fs::remove_file(path)?;
    }
    Ok(fs::rename(&paths[0], args.dir.join("history"))?)
}
