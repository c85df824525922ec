//! Threads, and the end of the process.
//!
//! The design is crash-only: the stores recover from a crash at any point, so every stop is a crash
//! to them. Nothing is unwound or destroyed, and no thread outlives a fault to act on half-changed
//! state.

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    env, io,
    os::{fd::AsFd, unix::process::CommandExt},
    panic,
    process::Command,
    thread,
};

use signal_hook::{consts::SIGHUP, iterator::Signals};
use tally_system::stderr;
use tokio::{
    net::TcpStream,
    runtime::{Builder, Runtime},
};

/// Why a lock of the standard library can always be taken.
pub const NEVER_POISONED: &str = "a panic ends the process";

use crate::packing;

/// Ends the process at once. `std::process::exit` would run the engine's static destructors under
/// threads that still use it.
pub fn exit(code: i32) -> ! {
    stderr::flush();
    signal_hook::low_level::exit(code)
}

/// Runs the program afresh in this process, which is a crash and a start that needs no supervisor.
pub fn restart() -> ! {
    let mut arguments = env::args_os();
    let name = arguments.next().unwrap_or_default();
    // The link is the node's own program even after an upgrade has replaced the file.
    let program = env::current_exe().ok().filter(|path| path.exists());
    let program = program.unwrap_or_else(|| "/proc/self/exe".into());
    stderr::flush();
    let error = packing::unpacked(|| Command::new(program).arg0(name).args(arguments).exec());
    tracing::error!(%error, "cannot restart");
    exit(1)
}

/// Makes a panic that is not contained, on any thread, end the process, whether or not its report is read.
pub fn end_on_panic() {
    panic::set_hook(Box::new(|info| {
        if tally_system::panics::is_contained() {
            return;
        }
        let (thread, backtrace) = (thread::current(), Backtrace::capture());
        let mut report = format!("thread '{}' {info}\n", thread.name().unwrap_or("<unnamed>"));
        if backtrace.status() == BacktraceStatus::Captured {
            report += &backtrace.to_string();
        }
        stderr::write_last(&report);
        signal_hook::low_level::exit(101)
    }));
}

/// Has the process go on after SIGHUP, which tools send to a daemon to have it reload or reopen its
/// files.
pub fn outlive_hangups() -> io::Result<()> {
    let mut hangups = Signals::new([SIGHUP])?;
    spawn("signals", move || {
        for _ in hangups.forever() {
            tracing::info!(
                "ignoring SIGHUP: settings are read only at a start, and certificates whenever they change"
            );
        }
    });
    Ok(())
}

pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) {
    thread::Builder::new()
        .name(format!("tally-{name}"))
        .spawn(work)
        .expect("cannot start a thread");
}

pub fn runtime(name: &str, threads: usize) -> io::Result<Runtime> {
    runtime_builder(name, threads).build()
}

pub fn runtime_builder(name: &str, threads: usize) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).thread_name(format!("tally-{name}")).enable_all();
    builder
}

/// Has the current runtime watch the socket, in place of the one that accepted it.
pub fn adopt_socket(socket: &mut TcpStream) -> io::Result<()> {
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The hook is for a whole process, so the test runs itself again with this set.
    const CHILD: &str = "PANICKING_CHILD";

    #[test]
    fn a_panic_on_any_thread_ends_the_process() {
        if env::var_os(CHILD).is_some() {
            end_on_panic();
            return drop(thread::spawn(|| panic!("any")).join());
        }
        let mut again = Command::new(env::current_exe().unwrap());
        again.args([thread::current().name().unwrap(), "--nocapture"]).env(CHILD, "yes");
        assert_eq!(again.output().unwrap().status.code(), Some(101));
    }
}
