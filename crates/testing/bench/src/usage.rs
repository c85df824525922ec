//! What processes cost, as Linux counts it.

use std::{collections::BTreeMap, fs, path::Path};

use procfs::{
    FromRead,
    process::{Io, Stat},
};
use serde::{Deserialize, Serialize};

/// The kernel reports processor time to programs in hundredths of a second, on every platform.
const TICKS_PER_SECOND: f64 = 100.0;

/// What one node, or the load generator, used while it was measured.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// User and system time.
    pub cpu_seconds: f64,
    /// The highest resident memory that was sampled.
    pub peak_rss_mib: u64,
    /// Bytes that it sent to the disk.
    pub written_bytes: u64,
    /// By how much a node's storage engine's files grew. What is still in memory does not count,
    /// and what awaits compaction does, so this means little in a short run.
    pub engine_growth_bytes: i64,
}

/// The counts of one process, since it began.
#[derive(Clone, Copy, Default)]
struct Reading {
    ticks: u64,
    written_bytes: u64,
}

/// Follows one role through the processes that play it, since a node may be restarted.
#[derive(Default)]
pub struct Gauge {
    /// The first and the last reading of each process.
    readings: BTreeMap<u32, (Reading, Reading)>,
    /// The first and the last size of the engine.
    engine_bytes: Option<(u64, u64)>,
    peak_kib: u64,
    begun: bool,
}

impl Gauge {
    pub fn sample(&mut self, pid: u32) {
        // A process that appears after the first sample spent all its time within the run.
        let newborn = std::mem::replace(&mut self.begun, true);
        if let Some((reading, resident_kib)) = read(pid) {
            let first = if newborn { Reading::default() } else { reading };
            self.readings.entry(pid).or_insert((first, reading)).1 = reading;
            self.peak_kib = self.peak_kib.max(resident_kib);
        }
    }

    pub fn sample_engine(&mut self, data_dir: &Path) {
        let bytes = size_of_files(&data_dir.join("store/engine"));
        self.engine_bytes.get_or_insert((bytes, bytes)).1 = bytes;
    }

    pub fn usage(&self) -> Usage {
        let rise = |count: fn(&Reading) -> u64| -> u64 {
            self.readings
                .values()
                .map(|(first, last)| count(last).saturating_sub(count(first)))
                .sum()
        };
        Usage {
            cpu_seconds: rise(|it| it.ticks) as f64 / TICKS_PER_SECOND,
            peak_rss_mib: self.peak_kib >> 10,
            written_bytes: rise(|it| it.written_bytes),
            engine_growth_bytes: self
                .engine_bytes
                .map_or(0, |(first, last)| last as i64 - first as i64),
        }
    }
}

fn read(pid: u32) -> Option<(Reading, u64)> {
    let Stat { utime, stime, .. } = Stat::from_file(format!("/proc/{pid}/stat")).ok()?;
    // Not every kernel keeps this count.
    let written_bytes = Io::from_file(format!("/proc/{pid}/io")).map_or(0, |io| io.write_bytes);
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    let resident_kib = resident.split_whitespace().next()?.parse().ok()?;
    Some((Reading { ticks: utime + stime, written_bytes }, resident_kib))
}

/// Files come and go meanwhile, so one that cannot be read counts for nothing. So does a node's reserve.
fn size_of_files(dir: &Path) -> u64 {
    let sizes = fs::read_dir(dir).into_iter().flatten().flatten().filter_map(|entry| {
        let metadata = entry.metadata().ok().filter(|_| entry.file_name() != "reserve")?;
        Some(if metadata.is_dir() { size_of_files(&entry.path()) } else { metadata.len() })
    });
    sizes.sum()
}
