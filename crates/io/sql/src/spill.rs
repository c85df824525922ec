//! The memory and the disk that all queries share.
//!
//! A sort that does not fit in memory is an external merge sort: DataFusion writes sorted runs to
//! disk, and merges them. Grouping spills in the same way. Windows cannot, and joins must
//! not: see [`without_disk`].
//!
//! An operator spills when the pool refuses it more memory, but spilling and merging need memory
//! too. So [`Pool`] refuses at half full, and keeps the rest for those who have no choice.

mod checked;

use std::{fmt, fs, io, sync::Arc};

use datafusion::{
    common::{Result, resources_err},
    execution::{
        TaskContext,
        disk_manager::{DiskManager, DiskManagerBuilder, DiskManagerMode},
        memory_pool::{GreedyMemoryPool, MemoryLimit, MemoryPool, MemoryReservation},
        runtime_env::RuntimeEnvBuilder,
    },
};
use tally_system::reserve::is_no_space;

use crate::Args;

/// The rows in a batch. A merge holds about four batches of each run, so DataFusion's 8192 would
/// leave room only for narrow rows.
pub const BATCH_ROWS: usize = 1024;
/// How many runs a thread merges at once. Left alone, it would take runs until the pool was empty.
const MAX_MERGED_RUNS: usize = 8;
/// An operator may always hold this share of the pool, so that its runs are not tiny.
const SMALL_SHARE: usize = 128;

pub fn runtime(args: &Args) -> io::Result<RuntimeEnvBuilder> {
    let files = match files(args) {
        // Queries that fit in memory can go on.
        Err(error) if is_no_space(&error) => DiskManagerBuilder::default()
            .with_mode(DiskManagerMode::Disabled)
            .build()
            .map_err(io::Error::other)?,
        files => files?,
    };
    let files = checked::Files(Arc::new(files));
    let disk = DiskManagerBuilder::default()
        .with_temp_file_factory(Arc::new(files))
        .with_max_spill_merge_fan_in(MAX_MERGED_RUNS);
    let limit = args.memory_mib << 20;
    let memory = Arc::new(Pool { limit, inner: GreedyMemoryPool::new(limit) });
    Ok(RuntimeEnvBuilder::new().with_memory_pool(memory).with_disk_manager_builder(disk))
}

fn files(args: &Args) -> io::Result<DiskManager> {
    // A process that was killed leaves its files behind.
    if args.spill_dir.exists() {
        fs::remove_dir_all(&args.spill_dir)?;
    }
    fs::create_dir(&args.spill_dir)?;
    // The disk is the node's, which must not find it full.
    let space = rustix::fs::statvfs(&args.spill_dir)?;
    let max_bytes = (args.spill_mib << 20).min(space.f_bavail * space.f_frsize / 4);
    DiskManagerBuilder::default()
        .with_mode(DiskManagerMode::Directories(vec![args.spill_dir.clone()]))
        .with_max_temp_directory_size(max_bytes)
        .build()
        .map_err(io::Error::other)
}

/// `context`, but an operator that runs out of memory in it fails, and does not spill.
///
/// Given a disk, DataFusion's nested loop join starts again when its left side does not fit, and then
/// loses rows. It executes that side a second time, though outer joins and `LIMIT`s there keep state from
/// the first. It can also skip the unmatched rows of its right side.
pub fn without_disk(context: &TaskContext) -> Result<TaskContext> {
    let disk = DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled).build()?;
    let mut runtime = (*context.runtime_env()).clone();
    runtime.disk_manager = Arc::new(disk);
    Ok(TaskContext::new(
        context.task_id(),
        context.session_id(),
        context.session_config().clone(),
        context.scalar_functions().clone(),
        context.higher_order_functions().clone(),
        context.aggregate_functions().clone(),
        context.window_functions().clone(),
        Arc::new(runtime),
    ))
}

#[derive(Debug)]
struct Pool {
    limit: usize,
    inner: GreedyMemoryPool,
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "tallydb"
    }

    fn try_grow(&self, reservation: &MemoryReservation, additional: usize) -> Result<()> {
        let should_spill = reservation.consumer().can_spill()
            && reservation.size() > self.limit / SMALL_SHARE
            && self.reserved() + additional > self.limit / 2;
        if should_spill {
            return resources_err!("half of the memory for queries is in use");
        }
        self.inner.try_grow(reservation, additional)
    }

    fn grow(&self, reservation: &MemoryReservation, additional: usize) {
        self.inner.grow(reservation, additional);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.inner.shrink(reservation, bytes);
    }

    fn reserved(&self) -> usize {
        self.inner.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.inner.memory_limit()
    }
}

impl fmt::Display for Pool {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.inner.fmt(formatter)
    }
}
