//! Keeps this process from harming the node that started it.

use std::{fs, sync::mpsc, thread, time::Duration};

use anyhow::ensure;
use rustix::process::{self, Pid, Resource, Rlimit, Signal};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::{Args, planning};

const LOWEST_PRIORITY: i32 = 19;
/// Planning and running recurse as deep as the query nests, which `size` bounds.
const STACK_MIB: usize = 64;
/// For what DataFusion does not count: pages on their way, plans, and the allocator's reserve.
const HEADROOM_MIB: usize = 1536;
/// For how many seconds every thread may be stuck in a computation that nothing can interrupt.
const MAX_STUCK_SECONDS: usize = 120;

/// Sets the process's limits, and returns a runtime whose threads are under them.
pub fn confine(args: &Args) -> anyhow::Result<Runtime> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(process::getppid() == Pid::from_raw(args.parent), "the node has gone");
    close_inherited_files()?;
    process::nice(LOWEST_PRIORITY)?;

    let mib = args.memory_mib * 2 + (args.threads + planning::THREADS) * STACK_MIB + HEADROOM_MIB;
    for (resource, limit) in [(Resource::Data, (mib as u64) << 20), (Resource::Core, 0)] {
        let limit = Some(limit.min(process::getrlimit(resource).maximum.unwrap_or(u64::MAX)));
        process::setrlimit(resource, Rlimit { current: limit, maximum: limit })?;
    }
    // Should the machine run out of memory all the same, this is the process to kill.
    for (setting, value) in [("oom_score_adj", "1000"), ("comm", "tallydb-sql")] {
        if let Err(error) = fs::write(format!("/proc/self/{setting}"), value) {
            tracing::warn!(%error, "cannot set {setting}");
        }
    }
    let runtime = Builder::new_multi_thread()
        .worker_threads(args.threads)
        .thread_name("tally-query")
        .thread_stack_size(STACK_MIB << 20)
        .enable_all()
        .build()?;
    let watched = runtime.handle().clone();
    thread::Builder::new().name("tally-watchdog".into()).spawn(move || {
        wait_until_stuck(&watched, Duration::from_secs(1));
        tracing::error!("every thread is stuck in a query");
        tally_system::stderr::flush();
        std::process::exit(1);
    })?;
    Ok(runtime)
}

/// A watchdog. It counts its own ticks, so a process that was paused is not taken for stuck.
fn wait_until_stuck(runtime: &Handle, tick: Duration) {
    let (answer, answers) = mpsc::channel();
    let mut missed = 0;
    while missed < MAX_STUCK_SECONDS {
        let answer = answer.clone();
        runtime.spawn(async move { answer.send(()) });
        thread::sleep(tick);
        missed = if answers.try_iter().count() == 0 { missed + 1 } else { 0 };
    }
}

/// The log's files are open across `exec`, and would keep their space after the node deleted them.
fn close_inherited_files() -> anyhow::Result<()> {
    let names = fs::read_dir("/proc/self/fd")?.flatten().map(|entry| entry.file_name());
    let open: Vec<i32> = names.filter_map(|name| name.to_str()?.parse().ok()).collect();
    // One of them was the listing's own, and has gone.
    let is_open = |descriptor| fs::read_link(format!("/proc/self/fd/{descriptor}")).is_ok();
    for descriptor in open.into_iter().filter(|it| *it > 2 && is_open(*it)) {
        #[allow(unsafe_code, reason = "nothing owns an inherited descriptor")]
        // SAFETY: it is open, and this process has yet to open a file of its own.
        unsafe {
            rustix::io::close(descriptor);
        }
    }
    Ok(())
}

#[test]
fn the_watchdog_notices_when_no_thread_is_free() {
    let runtime = Builder::new_multi_thread().worker_threads(1).build().unwrap();
    let (_release, released) = mpsc::channel::<()>();
    runtime.spawn(async move { released.recv() });
    wait_until_stuck(runtime.handle(), Duration::from_millis(1));
}
