//! The SQL port, which a child process serves.
//!
//! A query engine runs whatever an auditor types, so it gets a process of its own, where running
//! out of memory or stack costs no lease. The node accepts each connection and passes it to
//! `tallydb sql-server` through that process's standard input. If there is no such process, or it
//! has stopped listening because it was idle, the node starts one.
//!
//! On a secure node each connection comes with the identity that the node has at that moment. The files
//! on disk may be newer, and the node may have refused them. The child also gets a socket, on which the node keeps
//! telling it whom to trust, so that open sessions follow a change of authority.
//!
//! The child never holds the port itself. It can outlive a killed node by a moment, and the node
//! could then not start again.

use std::{
    fs::File,
    io::{self, IoSlice, Seek, Write},
    mem::MaybeUninit,
    net::TcpListener,
    os::{
        fd::{AsFd, OwnedFd},
        unix::{net::UnixStream, process::CommandExt},
    },
    process::Command,
    thread,
    time::Duration,
};

use rustix::{
    fs::{MemfdFlags, memfd_create},
    io::{Errno, retry_on_intr},
    net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg},
};
use tally_security::{Identity, Trust};
use tally_types::wire;

use crate::{Config, process};

const NO_SUCH_COMMAND: i32 = 2;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(200);
/// How often the child is told which authorities to trust.
const TRUST_INTERVAL: Duration = Duration::from_millis(500);

/// Has every connection to `listener` served from now on.
pub fn watch(listener: TcpListener, config: &Config, identity: Option<Identity>) -> io::Result<()> {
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
    arguments.extend(identity.is_some().then(|| "--secure".into()));
    listener.set_nonblocking(false)?;
    process::spawn("sql", move || {
        let mut child = None;
        for socket in listener.incoming() {
            let passed = socket.and_then(|socket| {
                let mut files = vec![OwnedFd::from(socket)];
                files.extend(identity.as_ref().map(in_memory).transpose()?);
                let start = || start(&arguments, identity.as_ref().map(Identity::trust));
                pass_to_child(&files, &mut child, start)
            });
            if let Err(error) = passed {
                tracing::warn!(%error, "cannot serve a SQL connection");
                thread::sleep(PAUSE_AFTER_FAILURE);
            }
        }
    });
    Ok(())
}

/// A file that holds the identity, and lies on no disk.
fn in_memory(identity: &Identity) -> io::Result<OwnedFd> {
    let mut file = File::from(memfd_create("identity", MemfdFlags::CLOEXEC)?);
    file.write_all(&wire::encode(&identity.files()))?;
    file.rewind()?;
    Ok(file.into())
}

fn pass_to_child(
    files: &[OwnedFd],
    child: &mut Option<UnixStream>,
    start: impl FnOnce() -> io::Result<UnixStream>,
) -> io::Result<()> {
    match child.as_ref().map(|child| pass(files, child)) {
        None | Some(Err(Errno::PIPE | Errno::CONNRESET)) => {}
        Some(result) => return Ok(result?),
    }
    Ok(pass(files, child.insert(start()?))?)
}

/// Waits while the child has too many connections.
fn pass(files: &[OwnedFd], child: &UnixStream) -> Result<(), Errno> {
    let files = Vec::from_iter(files.iter().map(AsFd::as_fd));
    let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut attached = SendAncillaryBuffer::new(&mut room);
    assert!(attached.push(SendAncillaryMessage::ScmRights(&files)));
    let byte = [IoSlice::new(&[0])];
    retry_on_intr(|| sendmsg(child, &byte, &mut attached, SendFlags::NOSIGNAL)).map(drop)
}

/// A socket that keeps giving the authorities' certificates, each time with a NUL behind them, until it is closed.
fn tell(trust: Trust) -> io::Result<OwnedFd> {
    let (mut ours, theirs) = UnixStream::pair()?;
    thread::Builder::new().name("tally-sql-trust".into()).spawn(move || {
        while ours.write_all(format!("{}\0", trust.pem().replace('\0', "")).as_bytes()).is_ok() {
            thread::sleep(TRUST_INTERVAL);
        }
    })?;
    Ok(theirs.into())
}

fn start(arguments: &[String], trust: Option<&Trust>) -> io::Result<UnixStream> {
    let (ours, theirs) = UnixStream::pair()?;
    if let Some(trust) = trust {
        pass(&[tell(trust.clone())?], &ours)?;
    }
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
