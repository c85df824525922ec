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

use clap::Parser;
use procfs::process::Process;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::{Distribution, Zipf};
use rustix::time::{ClockId, clock_gettime};
use tally_storage::{Answer, Change, Engine, Query, Result, Write};
use tally_storage_disk::{DiskEngine, EngineOptions};
use tally_types::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
    #[arg(long, default_value_t = 100)]
    batch_ms: u64,
    #[arg(long, default_value_t = 5)]
    flush_seconds: u64,
    #[arg(long, default_value_t = 1536)]
    memory_mib: usize,
}

struct Workload {
    rng: SmallRng,
    popularity: Zipf<f64>,
    balances: Vec<i64>,
    now: Timestamp,
    gap: Duration,
}

fn account_key(account: u64, kind: u8, id: &[u8]) -> Key {
    Key::concat(&[&[1], &account.to_be_bytes(), &[kind], id])
}

impl Workload {
    fn new(settings: &Settings) -> Self {
        Self {
            rng: SmallRng::seed_from_u64(1),
            popularity: Zipf::new(settings.accounts as f64, 0.9).expect("there are accounts"),
            balances: vec![100_000_000; settings.accounts as usize],
            now: Timestamp(1_800_000_000_000_000_000),
            gap: Duration::from_nanos(1_000_000_000 / settings.rate),
        }
    }

    fn account(&mut self) -> u64 {
        self.popularity.sample(&mut self.rng) as u64 * 2_654_435_761 % self.balances.len() as u64
    }

    /// A record's key, with an id of 12 to 36 random hexadecimal digits.
    fn id(&mut self, payer: u64) -> Key {
        let digits = self.rng.random::<[u8; 36]>().map(|n| b"0123456789abcdef"[n as usize % 16]);
        account_key(payer, 0, &digits[..self.rng.random_range(12..=36)])
    }

    fn add(&mut self, account: u64, delta: i64, cause: Option<Key>) -> Change {
        let total = &mut self.balances[account as usize];
        *total += delta;
        let row = Row::new(Value::new(b"USD\0"), *total, 0);
        let head = Head { written: self.now, row: Some(row) };
        Change::Version(account_key(account, 1, &[]), Version::new(head, delta, cause))
    }

    fn transfer(&mut self, out: &mut Vec<u8>) {
        self.now = self.now + self.gap;
        let payer = self.account();
        let payee = if self.rng.random_bool(0.3) { 7 } else { self.account() };
        let payee = if payee == payer { payer ^ 1 } else { payee } % self.balances.len() as u64;
        let (id, amount) = (self.id(payer), self.rng.random_range(100..3000));
        self.add(payer, -amount, Some(id.clone())).append_to(out);
        self.add(payee, amount, Some(id.clone())).append_to(out);
        let attempt = Attempt {
            began: self.now - Duration::from_nanos(self.rng.random_range(0..2_000_000)),
            incarnation: 7,
        };
        let memo = Value::new(&self.rng.random::<[u8; 20]>());
        let record = Record { timestamp: self.now, attempt, outcome: Outcome::Committed, memo };
        Change::Record(id, record).append_to(out);
    }

    /// As many log entries, of 32 transfers each.
    fn batch(&mut self, transfers: u64) -> Vec<Write> {
        let entry = |first| {
            let mut encoded = Vec::new();
            (first..transfers.min(first + 32)).for_each(|_| self.transfer(&mut encoded));
            Write::Changes(encoded.into())
        };
        (0..transfers).step_by(32).map(entry).collect()
    }

    fn open_accounts(&mut self, engine: &dyn Engine) -> Result<()> {
        let accounts = self.balances.len() as u64;
        for first in (0..accounts).step_by(20_000) {
            let mut encoded = Vec::new();
            for account in first..accounts.min(first + 20_000) {
                self.add(account, 0, None).append_to(&mut encoded);
            }
            engine.write(&[Write::Changes(encoded.into())])?;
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

fn write(engine: &dyn Engine, workload: &mut Workload, settings: &Settings) -> Result<()> {
    let batches = settings.seconds * 1000 / settings.batch_ms;
    let per_batch = settings.rate * settings.batch_ms / 1000;
    let before = bytes_written();
    let (began, process) = (Instant::now(), cpu(ClockId::ProcessCPUTime));
    let [mut making, mut writing, mut slowest] = [Duration::ZERO; 3];
    thread::scope(|scope| {
        let (_running, stopped) = mpsc::channel::<()>();
        scope.spawn(move || {
            let period = Duration::from_secs(settings.flush_seconds);
            while stopped.recv_timeout(period) == Err(mpsc::RecvTimeoutError::Timeout) {
                engine.flush().expect("the flush works");
            }
        });
        (0..batches).try_for_each(|number| {
            let due = began + Duration::from_millis(number * settings.batch_ms);
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let idle = cpu(ClockId::ThreadCPUTime);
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
    let all = cpu(ClockId::ProcessCPUTime) - process - making;
    let [all, writing] = [all, writing].map(|time| time.as_secs_f64() * 1e6 / transfers);
    println!("per transfer: {all:.2} µs of CPU, {writing:.2} of them on the writer's thread");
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
        at: workload.now,
    })?;
    ask("measuring everything", 3, |_, _| Query::Measure(Span::of_prefix(1)))?;
    time("an audit of the present", 1, || audit(engine, now, money))?;
    time("an audit of half a second ago", 1, || {
        audit(engine, now - Duration::from_millis(500), money)
    })
}

fn main() -> Result<()> {
    let settings = Settings::parse();
    let dir = tempfile::tempdir_in(&settings.dir).expect("the directory can be written");
    let options = EngineOptions::with_memory(settings.memory_mib << 20);
    let engine = DiskEngine::open(&dir, options)?;
    let mut workload = Workload::new(&settings);
    workload.open_accounts(&engine)?;
    let before = size_on_disk(dir.path());
    write(&engine, &mut workload, &settings)?;
    read(&engine, &mut workload)?;
    // Closing removes the output of any compaction that is under way.
    drop(engine);
    let kept = size_on_disk(dir.path()).saturating_sub(before) / (settings.rate * settings.seconds);
    println!("per transfer: {kept} bytes kept");
    let peak = Process::myself().and_then(|me| me.status()).expect("Linux has /proc").vmhwm;
    println!("peak resident memory: {} MiB", peak.unwrap_or(0) >> 10);
    Ok(())
}
