//! The SQL port, which a child process serves.
//!
//! A query engine runs whatever an auditor types, so it gets a process of its own, where running
//! out of memory or stack costs no lease. The node keeps the listening socket and sleeps on it. At
//! the first connection it starts `tallydb sql-server` with that socket as its standard input, and
//! when the child has been idle for a while, and has exited, it sleeps on the socket again.

use std::{
    io,
    net::TcpListener,
    os::{fd::OwnedFd, unix::process::CommandExt},
    process::{Command, ExitStatus},
    thread,
    time::Duration,
};

use rustix::event::{PollFd, PollFlags, poll};

use crate::{Config, process};

const NO_SUCH_COMMAND: i32 = 2;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(200);

/// Has every connection to `listener`, which must not block, served from now on.
pub fn watch(listener: TcpListener, config: &Config) {
    let member = config.member();
    let mut arguments = vec![
        format!("--id={}", config.id),
        format!("--max-connections={}", config.max_connections),
        format!("--client-timeout={}", humantime::format_duration(config.client_timeout)),
        format!("--node={}", member.grpc),
        format!("--memory-mib={}", config.sql_memory_mib),
        format!("--threads={}", (member.cores / 2).clamp(2, 8)),
    ];
    arguments.extend(config.certs.iter().map(|dir| format!("--certs={}", dir.display())));
    process::spawn("sql", move || {
        loop {
            match serve_for_a_while(&listener, &arguments) {
                Ok(status) if status.success() => continue,
                Ok(status) if status.code() == Some(NO_SUCH_COMMAND) => {
                    tracing::warn!("this program was built without the feature `sql`");
                }
                Ok(status) => tracing::warn!("the SQL process ended with {status}"),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                Err(error) => tracing::warn!(%error, "cannot start the SQL process"),
            }
            // If it fails every time, those who wait must hear of it, and not be tried for ever.
            while listener.accept().is_ok() {}
            thread::sleep(PAUSE_AFTER_FAILURE);
        }
    });
}

fn serve_for_a_while(listener: &TcpListener, arguments: &[String]) -> io::Result<ExitStatus> {
    poll(&mut [PollFd::new(listener, PollFlags::IN)], None)?;
    // This is the node's own program even after an upgrade has replaced the file.
    Command::new("/proc/self/exe")
        .arg0("tallydb")
        .args(["sql-server", &format!("--parent={}", std::process::id())])
        .args(arguments)
        .stdin(OwnedFd::from(listener.try_clone()?))
        .status()
}
