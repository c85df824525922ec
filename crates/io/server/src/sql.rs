//! The SQL port, which a child process serves.
//!
//! A query engine runs whatever an auditor types, so it gets a process of its own, where running
//! out of memory or stack costs no lease. The node accepts each connection and passes it to
//! `tallydb sql-server` through that process's standard input. If there is no such process, or it
//! has stopped listening because it was idle, the node starts one.
//!
//! The child never holds the port itself. It can outlive a killed node by a moment, and the node
//! could then not start again.

use std::{
    io::{self, IoSlice},
    mem::MaybeUninit,
    net::{TcpListener, TcpStream},
    os::{
        fd::{AsFd, OwnedFd},
        unix::{net::UnixStream, process::CommandExt},
    },
    process::Command,
    thread,
    time::Duration,
};

use rustix::{
    io::{Errno, retry_on_intr},
    net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg},
};

use crate::{Config, process};

const NO_SUCH_COMMAND: i32 = 2;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(200);

/// Has every connection to `listener` served from now on.
pub fn watch(listener: TcpListener, config: &Config) -> io::Result<()> {
    let member = config.member();
    let mut arguments = vec![
        format!("--id={}", config.id),
        format!("--max-connections={}", config.max_connections),
        format!("--client-timeout={}", humantime::format_duration(config.client_timeout)),
        format!("--node={}", member.grpc),
        format!("--memory-mib={}", config.sql_memory_mib),
        format!("--spill-dir={}", config.data_dir.join("sql-spill").display()),
        format!("--spill-mib={}", config.sql_spill_mib),
        format!("--threads={}", (member.cores / 2).clamp(2, 8)),
    ];
    arguments.extend(config.certs.iter().map(|dir| format!("--certs={}", dir.display())));
    listener.set_nonblocking(false)?;
    process::spawn("sql", move || {
        let mut child = None;
        for socket in listener.incoming() {
            if let Err(error) = socket.and_then(|it| pass_to_child(&it, &mut child, &arguments)) {
                tracing::warn!(%error, "cannot serve a SQL connection");
                thread::sleep(PAUSE_AFTER_FAILURE);
            }
        }
    });
    Ok(())
}

fn pass_to_child(
    socket: &TcpStream,
    child: &mut Option<UnixStream>,
    arguments: &[String],
) -> io::Result<()> {
    match child.as_ref().map(|child| pass(socket, child)) {
        None | Some(Err(Errno::PIPE | Errno::CONNRESET)) => {}
        Some(result) => return Ok(result?),
    }
    Ok(pass(socket, child.insert(start(arguments)?))?)
}

/// Waits while the child has too many connections.
fn pass(socket: &TcpStream, child: &UnixStream) -> Result<(), Errno> {
    let (sockets, mut room) =
        ([socket.as_fd()], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut attached = SendAncillaryBuffer::new(&mut room);
    assert!(attached.push(SendAncillaryMessage::ScmRights(&sockets)));
    let byte = [IoSlice::new(&[0])];
    retry_on_intr(|| sendmsg(child, &byte, &mut attached, SendFlags::NOSIGNAL)).map(drop)
}

fn start(arguments: &[String]) -> io::Result<UnixStream> {
    let (ours, theirs) = UnixStream::pair()?;
    // This is the node's own program even after an upgrade has replaced the file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tallydb").args(["sql-server", &format!("--parent={}", std::process::id())]);
    command.args(arguments).stdin(OwnedFd::from(theirs));
    // The child is killed when the thread that started it ends, so that thread is the one to wait.
    thread::Builder::new().name("tally-sql".into()).spawn(move || {
        let child = command.spawn();
        drop(command);
        match child.and_then(|mut child| child.wait()) {
            Ok(status) if status.success() => {}
            Ok(status) if status.code() == Some(NO_SUCH_COMMAND) => {
                tracing::warn!("this program was built without the feature `sql`");
            }
            Ok(status) => tracing::warn!("the SQL process ended with {status}"),
            Err(error) => tracing::warn!(%error, "cannot start the SQL process"),
        }
    })?;
    Ok(ours)
}
