//! Writes what one replica writes for the standard mix, reads it back, and reports what all that costs.
//!
//!     cargo run --release -p tally-storage-disk --example transfers -- --seconds 60
//!
//! The CPU time of writing includes flushes and compactions, and leaves out making up the workload.

mod meter;
mod reads;
mod workload;

use std::{
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use clap::{Parser, ValueEnum};
use rustix::time::ClockId;
use tally_storage::{Engine, Result, Write};
use tally_storage_disk::{DiskEngine, EngineOptions};

use self::{
    meter::cpu,
    workload::{Ids, LED_SHARE, Workload},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How often a node writes a batch.
const BATCH_EVERY: Duration = Duration::from_millis(10);

#[derive(Parser)]
struct Settings {
    /// Where to make the store, which is removed afterwards.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    #[arg(long, default_value_t = 5_000_000)]
    accounts: u64,
    #[arg(long, default_value_t = 64)]
    ranges: usize,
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
    /// The size of the changes between two flushes.
    #[arg(long, default_value_t = 128)]
    flush_mib: usize,
    #[arg(long, default_value_t = 8)]
    epoch_ratio: u64,
    #[arg(long, default_value_t = 1536)]
    memory_mib: usize,
    /// Writes for `--seconds` this many times, and reads after each.
    #[arg(long, default_value_t = 1)]
    stages: u64,
    #[arg(long, value_delimiter = ',', default_value = "ids,cold-rows,history,audits")]
    reads: Vec<Reads>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Reads {
    Ids,
    ColdRows,
    History,
    Audits,
}

/// Writes to an engine, and has another thread flush it, as a node does.
struct Node {
    engine: Arc<DiskEngine>,
    flush: mpsc::SyncSender<()>,
    flush_bytes: usize,
    unflushed_bytes: usize,
    /// The CPU time of the writes.
    writing: Duration,
}

impl Node {
    fn start(engine: Arc<DiskEngine>, flush_bytes: usize) -> Self {
        let ((flush, flushes), flushed) = (mpsc::sync_channel(0), Arc::downgrade(&engine));
        let flusher = move || {
            for engine in flushes.iter().filter_map(|()| flushed.upgrade()) {
                engine.flush().expect("a flush works");
            }
        };
        thread::Builder::new().name("tally-flush".into()).spawn(flusher).expect("it starts");
        Self { engine, flush, flush_bytes, unflushed_bytes: 0, writing: Duration::ZERO }
    }

    fn write(&mut self, batch: &[Write]) -> Result<()> {
        let start = cpu(ClockId::ThreadCPUTime);
        self.engine.write(batch)?;
        self.writing += cpu(ClockId::ThreadCPUTime) - start;
        let bytes = |write: &Write| if let Write::Changes(it) = write { it.len() } else { 0 };
        self.unflushed_bytes += batch.iter().map(bytes).sum::<usize>();
        if self.unflushed_bytes >= self.flush_bytes {
            self.unflushed_bytes = 0;
            self.flush.send(()).expect("the flusher is there");
        }
        Ok(())
    }
}

fn size_on_disk(dir: &Path) -> u64 {
    let files = dir.read_dir().expect("the store is there").flatten();
    files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
}

/// Writes one stage's transfers. Meanwhile it looks up new ids, as a leaseholder does.
fn write(node: &mut Node, workload: &mut Workload, settings: &Settings) -> Result<()> {
    let batches = settings.seconds * 1000 / BATCH_EVERY.as_millis() as u64;
    let per_batch = settings.rate * settings.seconds / batches;
    let (began, bytes, threads) = (Instant::now(), meter::bytes_written(), meter::threads());
    let (mut looking, mut queries) = (Duration::ZERO, 0);
    node.writing = Duration::ZERO;
    for number in 0..batches {
        if !settings.hurry {
            let due = began + BATCH_EVERY * number as u32;
            thread::sleep(due.saturating_duration_since(Instant::now()));
        }
        let (ids, start) = (workload.new_ids(per_batch / LED_SHARE), cpu(ClockId::ThreadCPUTime));
        queries += reads::look_up(&*node.engine, &ids)?;
        looking += cpu(ClockId::ThreadCPUTime) - start;
        (0..per_batch).for_each(|_| workload.transfer());
        node.write(&workload.batch(Some(number).filter(|it| it + 1 < batches)))?;
    }
    let transfers = (batches * per_batch) as f64;
    println!("{:.0} transfers/s", transfers / began.elapsed().as_secs_f64());
    meter::await_compactions();

    let micros = |time: Duration| time.as_secs_f64() * 1e6 / transfers;
    let since = meter::threads().into_iter().filter(|(name, _)| name.contains(['-', ':']));
    let spent = since
        .map(|(name, time)| (micros(time - threads.get(&name).copied().unwrap_or_default()), name));
    let spent = Vec::from_iter(spent.chain([(micros(node.writing), "the writer".into())]));
    let each = Vec::from_iter(spent.iter().map(|(micros, name)| format!("{name} {micros:.3}")));
    let all: f64 = spent.iter().map(|it| it.0).sum();
    println!("a transfer: {all:.3} µs of CPU ({})", each.join(", "));
    println!(
        "a transfer: {:.1} bytes written",
        (meter::bytes_written() - bytes) as f64 / transfers
    );
    let (micros, share) = (micros(looking), queries as f64 * 100.0 / transfers);
    let [micros, share] = [micros, share].map(|it| it * LED_SHARE as f64);
    println!("a new id meanwhile: {micros:.2} µs of CPU; {share:.1}% needed a query");
    Ok(())
}

fn main() -> Result<()> {
    let settings = Settings::parse();
    let dir = tempfile::tempdir_in(&settings.dir).expect("the directory can be written");
    let mut options = EngineOptions::with_memory(settings.memory_mib << 20);
    options.paged.epoch_ratio = settings.epoch_ratio;
    let engine = Arc::new(DiskEngine::open(&dir, options)?);
    let mut node = Node::start(Arc::clone(&engine), settings.flush_mib << 20);
    let mut workload = Workload::new(&settings);
    for firsts in workload.openings().chunks(8) {
        firsts.iter().for_each(|first| workload.open(*first));
        node.write(&workload.batch(None))?;
    }
    meter::await_compactions();
    let before = size_on_disk(dir.path());
    for stage in 1..=settings.stages {
        let transfers = stage * settings.rate * settings.seconds;
        println!("up to {transfers} transfers:");
        write(&mut node, &mut workload, &settings)?;
        let kept = size_on_disk(dir.path()).saturating_sub(before) as f64 / transfers as f64;
        println!("a transfer: {kept:.1} bytes kept");
        for reads in &settings.reads {
            let read = match reads {
                Reads::Ids => reads::ids,
                Reads::ColdRows => reads::cold_rows,
                Reads::History => reads::history,
                Reads::Audits => reads::audits,
            };
            read(&*engine, &mut workload)?;
        }
    }
    println!("peak resident memory: {} MiB", meter::peak_memory_mib());
    Ok(())
}
