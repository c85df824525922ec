//! Task packing: under a light load, the threads that every request passes through share one core.
//!
//! Those threads wake each other thousands of times a second. Linux gives each an idle core, and on a virtual
//! machine it costs more to wake a core than to do the work. On one core a wake-up is only a context switch, and
//! the messages stay in its cache.
//!
//! A thread that is never packed watches, and spreads the others out again as soon as they fill their core, or
//! something else does. Nothing here bears on safety. See journal/light-load.md.

use std::{
    fs::{self, File},
    mem,
    ops::Range,
    os::unix::fs::FileExt,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rustix::{
    process::{Pid, getpid},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

use crate::{
    idle_times::{IdleTimes, Niced},
    process,
};

const PACKED_THREADS: [&str; 6] =
    ["tally-node", "tally-frames", "tally-sessions", "tally-streams", "tally-calls", "tally-log"];
/// They are packed if they take this many cores. They then need about a third less.
const LIGHT_LOAD: Range<f64> = 0.15..0.95;
/// They go only to a core of which other work takes less than this share.
const MAX_OTHER_WORK: f64 = 0.15;

/// They are spread out once they take this share of the core between two looks.
const MAX_OWN_SHARE: f64 = 0.9;
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// Or once the core is idle for less than this share. Linux counts that in hundredths of a second, so
/// it takes several looks.
const MIN_IDLE_SHARE: f64 = 0.15;
const LOOKS_PER_IDLE_SHARE: u32 = 5;

/// The load is measured for this long before each try. That doubles while stays on a core are short.
const PAUSES: Range<Duration> = Duration::from_millis(250)..Duration::from_secs(16);
const SHORT_STAY: Duration = Duration::from_secs(2);

/// Held while threads are being packed.
static PACKING: Mutex<()> = Mutex::new(());

/// Starts the watching thread. Call it once the others have been started.
pub fn start() {
    process::spawn("packing", || {
        let mut pause = PAUSES.start;
        // A thread takes its name only as it begins to run.
        thread::sleep(pause);
        loop {
            pause = match pack_when_light(pause) {
                Ok(None) => pause,
                Ok(Some(stay)) if stay < SHORT_STAY => PAUSES.end.min(pause * 2),
                Ok(Some(_)) => PAUSES.start,
                Err(error) => {
                    tracing::debug!(%error, "cannot pack the threads");
                    PAUSES.end.min(pause * 2)
                }
            };
        }
    });
}

/// Runs `work` with the calling thread free to use every core. A thread or a program that is started by a
/// packed thread would otherwise inherit its one core.
pub fn unpacked<T>(work: impl FnOnce() -> T) -> T {
    let _packing = PACKING.lock();
    let _ = allowed_cores().and_then(|cores| sched_setaffinity(None, &cores));
    work()
}

/// The main thread is never packed, so it has the cores that the operator has chosen.
pub fn allowed_cores() -> rustix::io::Result<CpuSet> {
    sched_getaffinity(Some(getpid()))
}

/// Waits until the load has been light for `pause`. If a core is free, packs the threads for as long as they fit,
/// and returns how long that was.
fn pack_when_light(pause: Duration) -> Result<Option<Duration>> {
    let mut threads = Threads::find()?;
    thread::sleep(pause);
    while !LIGHT_LOAD.contains(&threads.take_load()?) {
        thread::sleep(pause);
    }
    let (mut threads, mut idle) = (Threads::find()?, IdleTimes::read(Niced::Busy)?);
    thread::sleep(LOOK_INTERVAL * LOOKS_PER_IDLE_SHARE);
    let core = choose_core(threads.take_load()?, &allowed_cores()?, &idle.take_shares()?);
    let Some(core) = core else { return Ok(None) };

    let (began, _packed) = (Instant::now(), Packed::on(core, threads.ids())?);
    loop {
        for _ in 0..LOOKS_PER_IDLE_SHARE {
            thread::sleep(LOOK_INTERVAL);
            if threads.take_load()? > MAX_OWN_SHARE {
                return Ok(Some(began.elapsed()));
            }
        }
        if !idle.take_shares()?.iter().any(|it| it.0 == core && it.1 >= MIN_IDLE_SHARE) {
            return Ok(Some(began.elapsed()));
        }
    }
}

/// Picks at random, since other nodes on the machine may be choosing too.
fn choose_core(load: f64, allowed: &CpuSet, idle_shares: &[(usize, f64)]) -> Option<usize> {
    let own_work = load / f64::from(allowed.count());
    let is_free = |(core, idle): &&(usize, f64)| {
        *core < CpuSet::MAX_CPU && allowed.is_set(*core) && 1.0 - idle - own_work < MAX_OTHER_WORK
    };
    let free = idle_shares.iter().filter(is_free).map(|(core, _)| *core);
    let core = rand::seq::IteratorRandom::choose(free, &mut rand::rng());
    core.filter(|_| LIGHT_LOAD.contains(&load) && allowed.count() > 1)
}

/// The threads to pack, each with its file `schedstat`, and how long they had run when last asked.
struct Threads {
    all: Vec<(Pid, File)>,
    last: (Instant, Duration),
}

impl Threads {
    fn find() -> Result<Self> {
        let mut all = Vec::new();
        for id in thread_ids()? {
            let path = |name| format!("/proc/self/task/{}/{name}", id.as_raw_nonzero());
            if fs::read_to_string(path("comm")).is_ok_and(|it| PACKED_THREADS.contains(&it.trim()))
            {
                all.push((id, File::open(path("schedstat"))?));
            }
        }
        let mut threads = Self { all, last: (Instant::now(), Duration::ZERO) };
        threads.take_load()?;
        Ok(threads)
    }

    fn ids(&self) -> Vec<Pid> {
        self.all.iter().map(|(id, _)| *id).collect()
    }

    /// How many cores they have taken since the last call.
    fn take_load(&mut self) -> Result<f64> {
        let (now, mut run) = (Instant::now(), Duration::ZERO);
        for (_, file) in &self.all {
            let mut line = [0; 64];
            file.read_at(&mut line, 0)?;
            let nanos = str::from_utf8(&line)?.split(' ').next().unwrap_or_default();
            run += Duration::from_nanos(nanos.parse()?);
        }
        let (then, before) = mem::replace(&mut self.last, (now, run));
        Ok(run.saturating_sub(before).div_duration_f64(now - then))
    }
}

fn thread_ids() -> Result<impl Iterator<Item = Pid>> {
    let is_ours = fs::read_link("/proc/self")?.to_str() == Some(&std::process::id().to_string());
    ensure!(is_ours, "/proc is of another pid namespace");
    let names = fs::read_dir("/proc/self/task")?.flatten().map(|entry| entry.file_name());
    Ok(names.filter_map(|name| Pid::from_raw(name.to_str()?.parse().ok()?)))
}

/// Keeps threads on one core until it is dropped.
struct Packed {
    core: CpuSet,
    threads: Vec<Pid>,
}

impl Packed {
    fn on(core: usize, threads: Vec<Pid>) -> Result<Self> {
        tracing::debug!(core, "packing the threads");
        let mut packed = Self { core: CpuSet::new(), threads };
        packed.core.set(core);
        let _packing = PACKING.lock();
        packed.threads.iter().try_for_each(|id| sched_setaffinity(Some(*id), &packed.core))?;
        Ok(packed)
    }
}

impl Drop for Packed {
    /// Also frees the threads that have been started on the core meanwhile.
    fn drop(&mut self) {
        tracing::debug!("spreading the threads out");
        for id in self.threads.iter().copied().chain(thread_ids().into_iter().flatten()).map(Some) {
            if sched_getaffinity(id) == Ok(self.core) {
                let _ = allowed_cores().and_then(|cores| sched_setaffinity(id, &cores));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cores(all: &[usize]) -> CpuSet {
        let mut set = CpuSet::new();
        all.iter().for_each(|core| set.set(*core));
        set
    }

    #[test]
    fn only_a_light_load_is_packed_and_only_on_an_allowed_core_that_others_leave_free() {
        let idle = [(0, 1.0), (1, 0.3), (2, 0.7), (3, 0.0)];
        assert_eq!(choose_core(0.6, &cores(&[1, 2, 3]), &idle), Some(2));
        assert_eq!(choose_core(0.6, &cores(&[1, 3]), &idle), None);
        assert_eq!(choose_core(0.6, &cores(&[0]), &idle), None);
        for load in [0.01, 1.5] {
            assert_eq!(choose_core(load, &cores(&[0, 1]), &idle), None);
        }
    }

    #[test]
    fn nothing_that_a_packed_thread_starts_stays_on_its_core() {
        let (own_cores, all) = (|| sched_getaffinity(None).unwrap(), allowed_cores().unwrap());
        let core = rustix::thread::sched_getcpu();
        assert!(
            IdleTimes::read(Niced::Busy)
                .unwrap()
                .cores
                .iter()
                .any(|(number, idle)| *number == core && *idle > 0)
        );
        let work = move || {
            let packed = Packed::on(core, vec![rustix::thread::gettid()]).unwrap();
            assert_eq!(own_cores(), cores(&[core]));
            let (go_on, wait) = std::sync::mpsc::channel();
            let started_meanwhile = thread::spawn(move || wait.recv().map(|()| own_cores()));
            assert_eq!(unpacked(own_cores), all);
            drop(packed);
            go_on.send(()).unwrap();
            assert_eq!(started_meanwhile.join().unwrap(), Ok(all));
        };
        thread::spawn(work).join().unwrap();
    }
}
