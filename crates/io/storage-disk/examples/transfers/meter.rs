//! What the process has spent: CPU by thread, and reads and writes of files.

use std::{collections::BTreeMap, thread, time::Duration};

use procfs::process::Process;
use rustix::time::{ClockId, clock_gettime};
use tally_storage::Result;

pub fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("it is not negative")
}

fn me() -> Process {
    Process::myself().expect("Linux has /proc")
}

pub fn bytes_written() -> u64 {
    me().io().expect("Linux counts them").wchar
}

pub fn peak_memory_mib() -> u64 {
    me().status().expect("Linux has it").vmhwm.unwrap_or(0) >> 10
}

/// The CPU time of the living threads with each name.
pub fn threads() -> BTreeMap<String, Duration> {
    let mut times = BTreeMap::<_, Duration>::new();
    for task in me().tasks().expect("Linux lists them").flatten() {
        if let (Ok(stat), Ok(scheduled)) = (task.stat(), task.schedstat()) {
            *times.entry(stat.comm).or_default() +=
                Duration::from_nanos(scheduled.sum_exec_runtime);
        }
    }
    times
}

pub fn await_compactions() {
    loop {
        let before = cpu(ClockId::ProcessCPUTime);
        thread::sleep(Duration::from_secs(1));
        if cpu(ClockId::ProcessCPUTime) - before < Duration::from_millis(10) {
            return;
        }
    }
}

/// Does `work` on each item. Prints the CPU time for one, and its reads that the store's cache missed.
pub fn time<T>(what: &str, items: &[T], work: impl FnMut(&T) -> Result<()>) -> Result<()> {
    let reads = || me().io().expect("Linux counts them").syscr;
    let (count, before, start) = (items.len().max(1) as u32, reads(), cpu(ClockId::ThreadCPUTime));
    items.iter().try_for_each(work)?;
    let each = (cpu(ClockId::ThreadCPUTime) - start) / count;
    let reads = (reads() - before) as f64 / f64::from(count);
    println!("{what}: {each:.2?} of CPU, {reads:.2} reads of files");
    Ok(())
}
