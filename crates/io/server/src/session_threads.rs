//! The threads for the sessions of routing clients and of other nodes' gateways, and the moving of a client's connection to one.
//!
//! A session's work comes in batches, and passes through three tasks. On a runtime with several threads,
//! each of those steps wakes another thread, which costs as much as the work. So a connection that opens
//! a session moves, with its socket and all its tasks, to a runtime that has a single thread. Other
//! connections stay on the pool, since each may have more single requests than one thread could serve, unless
//! they open a [stream](crate::stream_threads).

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    runtime::{Handle, Runtime},
};

use crate::process;

/// One thread passes on as many calls as a node with this many cores can serve.
const CORES_PER_THREAD: usize = 6;
const MAX_THREADS: usize = 4;

pub struct SessionThreads {
    runtimes: Vec<Runtime>,
    connections: AtomicUsize,
}

impl SessionThreads {
    pub fn start(cores: usize) -> io::Result<Arc<Self>> {
        let threads = (cores / CORES_PER_THREAD).clamp(1, MAX_THREADS);
        let runtimes = (0..threads).map(|_| process::runtime("sessions", 1));
        Ok(Arc::new(Self { runtimes: runtimes.collect::<Result<_, _>>()?, connections: 0.into() }))
    }

    /// The next thread in turn.
    pub fn next(&self) -> &Handle {
        self.runtimes[self.connections.fetch_add(1, Relaxed) % self.runtimes.len()].handle()
    }

    /// Moves a connection to the next thread in turn, unless it has moved already.
    pub fn adopt(&self, connection: &ConnectionRuntime) -> Handle {
        connection.move_to(|| self.next()).clone()
    }
}

/// The runtime that a connection has moved to, if it has. Clones share it.
#[derive(Clone, Default)]
pub struct ConnectionRuntime(Arc<OnceLock<Handle>>);

impl ConnectionRuntime {
    /// Moves the connection to the `chosen` runtime, unless it has moved already. Returns the one that it is on.
    pub fn move_to<'a>(&self, chosen: impl FnOnce() -> &'a Handle) -> &Handle {
        self.0.get_or_init(|| chosen().clone())
    }

    /// Spawns one of the connection's tasks. If the connection moves, the task follows when it next runs.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let (moved_to, mut task) = (self.0.clone(), Some(Box::pin(task)));
        tokio::spawn(poll_fn(move |context| {
            let polled = task.as_mut().expect("it has not moved").as_mut().poll(context);
            let Some(runtime) = moved_to.get().filter(|_| polled.is_pending()) else {
                return polled;
            };
            runtime.spawn(task.take().expect("it was just polled"));
            Poll::Ready(())
        }));
    }

    /// Has the connection's socket follow it too.
    pub fn attach(&self, socket: TcpStream) -> MovableSocket {
        MovableSocket { socket, follows: Some(self.clone()) }
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for ConnectionRuntime {
    fn execute(&self, task: F) {
        self.spawn(task);
    }
}

/// A socket that is watched by the runtime that its connection is on.
pub struct MovableSocket {
    socket: TcpStream,
    /// `None` once it has moved.
    follows: Option<ConnectionRuntime>,
}

impl MovableSocket {
    fn socket(&mut self, context: &Context) -> io::Result<Pin<&mut TcpStream>> {
        if let Some(follows) = self.follows.take_if(|it| it.0.get().is_some()) {
            let _on = follows.0.get().map(Handle::enter);
            process::adopt_socket(&mut self.socket)?;
            // What the task was waiting for on the old runtime is forgotten.
            context.waker().wake_by_ref();
        }
        Ok(Pin::new(&mut self.socket))
    }
}

impl AsyncRead for MovableSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.socket(context)?.poll_read(context, buffer)
    }
}

impl AsyncWrite for MovableSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.socket(context)?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.socket(context)?.poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.socket(context)?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.socket(context)?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net, thread,
    };

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[test]
    fn a_connection_that_has_moved_loses_no_byte_and_needs_its_first_runtime_no_more() {
        let (pool, threads) =
            (process::runtime("pool", 2).unwrap(), SessionThreads::start(1).unwrap());
        let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (accepted, _) = listener.accept().unwrap();
        accepted.set_nonblocking(true).unwrap();

        let (on_pool, connection) = (pool.enter(), ConnectionRuntime::default());
        let mut socket = connection.attach(TcpStream::from_std(accepted).unwrap());
        let adopter = threads.clone();
        connection.clone().spawn(async move {
            let _ = socket.read_u8().await;
            adopter.adopt(&connection);
            drop(adopter);
            tokio::task::yield_now().await;
            while let Ok(byte) = socket.read_u8().await {
                assert_eq!(thread::current().name(), Some("tally-sessions"));
                socket.write_u8(byte).await.unwrap();
            }
        });
        let mut echo = |bytes: &[u8]| {
            let mut echoed = [0; 2];
            client.write_all(bytes).unwrap();
            client.read_exact(&mut echoed).map(|()| echoed).unwrap()
        };
        assert_eq!(echo(&[0, 1, 2]), [1, 2]);
        drop(on_pool);
        drop(pool);
        assert_eq!(echo(&[3, 4]), [3, 4]);
    }
}
