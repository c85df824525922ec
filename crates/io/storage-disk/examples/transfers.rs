//! Writes what one replica writes for the standard mix, and reports what that costs.
//!
//!     cargo run --release -p tally-storage-disk --example transfers -- --seconds 60
//!
//! The process's CPU time includes flushes and compactions, and leaves out making up the workload.

use std::{
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use clap::{Parser, ValueEnum};
use procfs::process::Process;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::{Distribution, Zipf};
use rustix::time::{ClockId, clock_gettime};
use tally_storage::{Answer, Change, Changes, Engine, Query, Result, Write};
use tally_storage_disk::{DiskEngine, EngineOptions};
use tally_types::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BEGINNING: Timestamp = Timestamp(1_800_000_000_000_000_000);
/// With `--stages`, a new id is looked up for one transfer in this many.
const LED_SHARE: u64 = 4;

#[derive(Parser)]
struct Settings {
    /// Where to make the store, which is removed afterwards.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    #[arg(long, default_value_t = 5_000_000)]
    accounts: u64,
    /// Transfers a second.
    #[arg(long, default_value_t = 150_000)]
    rate: u64,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Writes as fast as it can, with the timestamps and the batches that the rate would give.
    // Gains a large store sooner; how much sooner was not measured. Off because the run then says
    // nothing of latency at the rate. Turn it on to measure sizes. No journal entry covers the
    // flag; journal/storage-engine.md covers this example.
    #[arg(long)]
    hurry: bool,
    #[arg(long, default_value = "hex")]
    ids: Ids,
    #[arg(long, default_value_t = 10)]
    batch_ms: u64,
    /// Transfers between two flushes.
    #[arg(long, default_value_t = 1_300_000)]
    flush_after: u64,
    #[arg(long, default_value_t = 8)]
    epoch_ratio: u64,
    #[arg(long, default_value_t = 1536)]
    memory_mib: usize,
    /// Writes for `--seconds` this many times, and after each times the look-up of a new id. As it
    /// writes it looks up some new ids too, as a leaseholder does.
    #[arg(long)]
    stages: Option<u64>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Ids {
    /// Sixteen random hexadecimal digits.
    Hex,
    /// Random UUIDs.
    Uuid,
    /// UUIDs in order of time.
    Uuid7,
}

struct Workload {
    ids: Ids,
    rng: SmallRng,
    popularity: Zipf<f64>,
    balances: Vec<i64>,
    now: Timestamp,
    gap: Duration,
    /// A few of the ids that have been written.
    sample: Vec<Key>,
}

fn account_key(account: u64, kind: u8, id: &[u8]) -> Key {
    Key::concat(&[&[1], &account.to_be_bytes(), &[kind], id])
}

impl Workload {
    fn new(settings: &Settings) -> Self {
        Self {
            ids: settings.ids,
            rng: SmallRng::seed_from_u64(1),
            popularity: Zipf::new(settings.accounts as f64, 0.9).expect("there are accounts"),
            balances: vec![100_000_000; settings.accounts as usize],
            now: BEGINNING,
            gap: Duration::from_nanos(1_000_000_000 / settings.rate),
            sample: Vec::new(),
        }
    }

    fn account(&mut self) -> u64 {
        self.popularity.sample(&mut self.rng) as u64 * 2_654_435_761 % self.balances.len() as u64
    }

    fn past_moment(&mut self) -> Timestamp {
        Timestamp(self.rng.random_range(BEGINNING.0..self.now.0))
    }

    /// A record's key.
    fn id(&mut self, payer: u64) -> Key {
        let (random, millisecond) = (self.rng.random::<u128>(), self.now.0 / 1_000_000);
        let mut id = match self.ids {
            Ids::Hex => format!("{:016x}", random as u64),
            Ids::Uuid => format!("{random:032x}"),
            Ids::Uuid7 => format!("{millisecond:012x}{:020x}", random >> 48),
        };
        if id.len() == 32 {
            [8, 13, 18, 23].into_iter().for_each(|place| id.insert(place, '-'));
        }
        account_key(payer, 0, id.as_bytes())
    }

    fn new_ids(&mut self, count: u64) -> Vec<Key> {
        let payers: Vec<_> = (0..count).map(|_| self.account()).collect();
        payers.into_iter().map(|payer| self.id(payer)).collect()
    }

    fn add(&mut self, account: u64, delta: i64, cause: Option<Key>) -> Change {
        let total = &mut self.balances[account as usize];
        *total += delta;
        let row = Row::new(Value::new(b"USD\0"), *total, 0);
        let head = Head { written: self.now, row: Some(row) };
        Change::Version(account_key(account, 1, &[]), Version::new(head, delta, cause))
    }

    fn transfer(&mut self) -> Vec<Change> {
        const MERCHANT: u64 = 7;
        const FEES: u64 = 1_000_003;
        self.now = self.now + self.gap;
        let (payer, accounts) = (self.account(), self.balances.len() as u64);
        let payee = if self.rng.random_bool(0.3) { MERCHANT } else { self.account() };
        let (id, amount) = (self.id(payer), self.rng.random_range(100..3000));
        let mut legs = vec![(payer, -amount), (payee, amount)];
        if self.rng.random_bool(0.1) {
            legs = vec![(payer, -amount - 30), (payee, amount), (FEES % accounts, 30)];
        }
        // Two legs on one account would be two versions at one timestamp.
        if legs[1..].iter().any(|leg| leg.0 == payer) || payee == FEES % accounts {
            return self.transfer();
        }
        if self.rng.random_bool(0.0005) {
            self.sample.push(id.clone());
        }
        // A busy payee often pushes the commit's timestamp up.
        let pushed = if payee == MERCHANT { self.rng.random_range(0..2_000_000) } else { 0 };
        let attempt = Attempt { began: self.now - Duration::from_nanos(pushed), incarnation: 7 };
        let (last, others) = legs.split_last().expect("there are legs");
        let memo = Value::new(&wire::encode(&(others, last.0)));
        let record = Record { timestamp: self.now, attempt, outcome: Outcome::Committed, memo };
        let versions = legs.into_iter().map(|leg| self.add(leg.0, leg.1, Some(id.clone())));
        [Change::Record(id.clone(), record)].into_iter().chain(versions).collect()
    }

    /// As many log entries, of 8 transfers each.
    fn batch(&mut self, transfers: u64) -> Vec<Write> {
        let entry = |first| {
            let changes = (first..transfers.min(first + 8)).flat_map(|_| self.transfer());
            Write::Changes(Changes::encode(changes))
        };
        (0..transfers).step_by(8).map(entry).collect()
    }

    fn open_accounts(&mut self, engine: &dyn Engine) -> Result<()> {
        let accounts = self.balances.len() as u64;
        for first in (0..accounts).step_by(20_000) {
            let opened = (first..accounts.min(first + 20_000)).map(|it| self.add(it, 0, None));
            engine.write(&[Write::Changes(Changes::encode(opened))])?;
        }
        engine.flush()
    }
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("it is not negative")
}

fn size_on_disk(dir: &Path) -> u64 {
    let files = dir.read_dir().expect("the store is there").flatten();
    files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
}

fn bytes_written() -> u64 {
    Process::myself().and_then(|me| me.io()).expect("Linux has /proc").write_bytes
}

fn await_compactions() {
    loop {
        let before = cpu(ClockId::ProcessCPUTime);
        thread::sleep(Duration::from_secs(2));
        if cpu(ClockId::ProcessCPUTime) - before < Duration::from_millis(20) {
            return;
        }
    }
}

fn write(engine: &dyn Engine, workload: &mut Workload, settings: &Settings) -> Result<()> {
    let batches = settings.seconds * 1000 / settings.batch_ms;
    let per_batch = settings.rate * settings.batch_ms / 1000;
    let before = bytes_written();
    let (began, process) = (Instant::now(), cpu(ClockId::ProcessCPUTime));
    let [mut making, mut writing, mut looking, mut slowest] = [Duration::ZERO; 4];
    thread::scope(|scope| {
        let (flush, flushes) = mpsc::sync_channel(0);
        scope.spawn(move || flushes.iter().for_each(|()| engine.flush().expect("a flush works")));
        (0..batches).try_for_each(|number| {
            if (number + 1) % (settings.flush_after / per_batch) == 0 {
                flush.send(()).expect("the flusher is there");
            }
            let due = began + Duration::from_millis(number * settings.batch_ms);
            if !settings.hurry {
                thread::sleep(due.saturating_duration_since(Instant::now()));
            }
            let idle = cpu(ClockId::ThreadCPUTime);
            if settings.stages.is_some() {
                let (ids, start) =
                    (workload.new_ids(per_batch / LED_SHARE), cpu(ClockId::ThreadCPUTime));
                look_up(engine, &ids)?;
                looking += cpu(ClockId::ThreadCPUTime) - start;
            }
            let batch = workload.batch(per_batch);
            let (made, start) = (cpu(ClockId::ThreadCPUTime), Instant::now());
            let written = engine.write(&batch);
            slowest = slowest.max(start.elapsed());
            writing += cpu(ClockId::ThreadCPUTime) - made;
            making += made - idle;
            written
        })
    })?;
    let transfers = (batches * per_batch) as f64;
    println!(
        "{:.0} transfers/s; slowest batch {slowest:.0?}",
        transfers / began.elapsed().as_secs_f64()
    );
    engine.flush()?;
    await_compactions();
    let all = cpu(ClockId::ProcessCPUTime) - process - making;
    let [all, writing] = [all, writing].map(|time| time.as_secs_f64() * 1e6 / transfers);
    println!("per transfer: {all:.2} µs of CPU, {writing:.2} of them on the writer's thread");
    if settings.stages.is_some() {
        println!(
            "a new id meanwhile: {:.2?} of CPU",
            looking.mul_f64(LED_SHARE as f64 / transfers)
        );
    }
    let written = (bytes_written() - before) as f64 / transfers;
    println!("per transfer: {written:.0} bytes written");
    Ok(())
}

fn time(what: &str, count: u32, mut work: impl FnMut() -> Result<()>) -> Result<()> {
    let start = cpu(ClockId::ThreadCPUTime);
    (0..count).try_for_each(|_| work())?;
    println!("{what}: {:.1?} of CPU", (cpu(ClockId::ThreadCPUTime) - start) / count);
    Ok(())
}

/// Checks new ids as commits do, in groups. Returns how many the record filter could not vouch for.
fn look_up(engine: &dyn Engine, ids: &[Key]) -> Result<usize> {
    let (filter, mut queries) = (engine.record_filter(), 0);
    for group in ids.chunks(16) {
        for (id, _) in
            group.iter().zip(filter.are_absent(group)).filter(|(_, is_absent)| !is_absent)
        {
            assert_eq!(engine.query(&Query::Record(id.clone()))?, Answer::Record(None));
            queries += 1;
        }
    }
    Ok(queries)
}

/// Times the look-up of new ids, and checks that old ones are still found.
fn time_ids(engine: &dyn Engine, workload: &mut Workload) -> Result<()> {
    let (ids, mut queries) = (workload.new_ids(300_000), 0);
    let mut groups = ids.chunks(1000);
    time("1,000 new ids", 300, || {
        queries += look_up(engine, groups.next().expect("there are so many"))?;
        Ok(())
    })?;
    println!("{:.1}% of them needed a query", queries as f64 / 3000.0);
    time("a missing record, by a query alone", 300_000, || {
        let payer = workload.account();
        engine.query(&Query::Record(workload.id(payer))).map(drop)
    })?;
    let mut old = workload.sample.iter();
    time("an old id", old.len() as u32, || {
        let found = engine.query(&Query::Record(old.next().expect("there are so many").clone()))?;
        assert!(matches!(found, Answer::Record(Some(_))), "a stored id was missed");
        Ok(())
    })
}

fn audit(engine: &dyn Engine, at: Timestamp, expected: i128) -> Result<()> {
    let (mut span, mut total) = (Span::of_prefix(1), 0);
    loop {
        let answer = engine.query(&Query::Scan { span: span.clone(), at, kind: ScanKind::Sum })?;
        let Answer::Scanned { result: Scanned::Sums(sums), next } = answer else { unreachable!() };
        total += sums.iter().map(|sum| sum.total).sum::<i128>();
        let Some(next) = next else { break };
        span.start = next;
    }
    assert_eq!(total, expected, "the books do not balance");
    Ok(())
}

fn read(engine: &dyn Engine, workload: &mut Workload) -> Result<()> {
    let (now, money) = (workload.now, workload.balances.iter().map(|&b| i128::from(b)).sum());
    let mut ask = |what, count, query: fn(&mut Workload, u64) -> Query| {
        time(what, count, || {
            let account = workload.account();
            engine.query(&query(workload, account)).map(drop)
        })
    };
    ask("a missing record", 300_000, |workload, payer| Query::Record(workload.id(payer)))?;
    ask("a head", 100_000, |_, account| Query::Head(account_key(account, 1, &[])))?;
    ask("a past head", 20_000, |workload, account| Query::HeadAt {
        key: account_key(account, 1, &[]),
        at: workload.past_moment(),
    })?;
    ask("a statement of 20", 20_000, |workload, account| Query::History {
        key: account_key(account, 1, &[]),
        at: workload.past_moment(),
        above: Timestamp::ZERO,
        limit: 21,
    })?;
    ask("measuring everything", 3, |_, _| Query::Measure(Span::of_prefix(1)))?;
    let (mut ids, filter, mut absent) =
        (workload.new_ids(300_000).into_iter(), engine.record_filter(), 0);
    time("the record filter", 300_000, || {
        absent += u32::from(ids.next().is_some_and(|id| filter.is_absent(&id)));
        Ok(())
    })?;
    println!("it spared {:.1}% of look-ups", f64::from(absent) / 3000.0);
    time("an audit of the present", 1, || audit(engine, now, money))?;
    for _ in 0..6 {
        let at = workload.past_moment();
        let what = format!("an audit of {:.0?} ago", Duration::from_nanos(now.0 - at.0));
        time(&what, 1, || audit(engine, at, money))?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let settings = Settings::parse();
    let dir = tempfile::tempdir_in(&settings.dir).expect("the directory can be written");
    let mut options = EngineOptions::with_memory(settings.memory_mib << 20);
    options.paged.epoch_ratio = settings.epoch_ratio;
    let engine = DiskEngine::open(&dir, options)?;
    let mut workload = Workload::new(&settings);
    workload.open_accounts(&engine)?;
    let before = size_on_disk(dir.path());
    let mut transfers = 0;
    for _ in 0..settings.stages.unwrap_or(1) {
        write(&engine, &mut workload, &settings)?;
        transfers += settings.rate * settings.seconds;
        if settings.stages.is_some() {
            println!("with {transfers} transfers stored:");
            time_ids(&engine, &mut workload)?;
        }
    }
    read(&engine, &mut workload)?;
    let kept = size_on_disk(dir.path()).saturating_sub(before) / transfers;
    println!("per transfer: {kept} bytes kept");
    let peak = Process::myself().and_then(|me| me.status()).expect("Linux has /proc").vmhwm;
    println!("peak resident memory: {} MiB", peak.unwrap_or(0) >> 10);
    Ok(())
}
