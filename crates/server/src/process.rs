//! Threads, and the end of the process.
//!
//! The stores recover from a crash at any point, so every stop is a crash to them. Nothing is
//! unwound or destroyed, and no thread outlives a fault to act on half-changed state.

use std::{io, panic, thread};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::{Builder, Runtime};

/// Ends the process at once. `std::process::exit` would run the engine's static destructors under
/// threads that still use it.
pub fn exit(code: i32) -> ! {
    signal_hook::low_level::exit(code)
}

/// Makes a panic on any thread end the process, and allows as many sockets as the system does.
pub fn prepare() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        report(info);
        exit(101)
    }));
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) {
    thread::Builder::new()
        .name(format!("tally-{name}"))
        .spawn(work)
        .expect("cannot start a thread");
}

pub fn runtime(name: &str, threads: usize) -> io::Result<Runtime> {
    let name = format!("tally-{name}");
    Builder::new_multi_thread().worker_threads(threads).thread_name(name).enable_all().build()
}
