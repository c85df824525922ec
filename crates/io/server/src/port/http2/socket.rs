//! A socket that is read in turns of so many bytes.

use std::{
    io::{self, IoSlice},
    pin::{Pin, pin},
    task::{Context, Poll, ready},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    time::Instant,
};

/// What has been read from one socket.
pub struct Meter {
    turn_bytes: usize,
    reading: Mutex<Reading>,
}

struct Reading {
    /// The bytes that are left of this turn.
    left: usize,
    /// A read has been refused. So `h2` has parsed every whole frame of this turn.
    is_over: bool,
    heard_at: Instant,
}

impl Meter {
    pub fn new(turn_bytes: usize) -> Self {
        let reading = Reading { left: turn_bytes, is_over: false, heard_at: Instant::now() };
        Self { turn_bytes, reading: Mutex::new(reading) }
    }

    /// When the last read ended.
    pub fn heard_at(&self) -> Instant {
        self.reading.lock().heard_at
    }

    /// Begins another turn if this one is over, and says whether it was.
    pub fn renew_if_over(&self) -> bool {
        let mut reading = self.reading.lock();
        let was_over = std::mem::take(&mut reading.is_over);
        if was_over {
            reading.left = self.turn_bytes;
        }
        was_over
    }
}

/// Once a turn is over, a read is pending and **nothing wakes its task**. So whoever finds a read pending must call
/// [`Meter::renew_if_over`], and then read again if it was.
pub struct MeteredSocket<'a, S> {
    pub socket: S,
    pub meter: &'a Meter,
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredSocket<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let (left, filled) = (self.meter.reading.lock().left, buffer.filled().len());
        if left == 0 {
            self.meter.reading.lock().is_over = true;
            return Poll::Pending;
        }
        ready!(pin!((&mut self.socket).take(left as u64)).poll_read(context, buffer))?;
        let left = left - (buffer.filled().len() - filled);
        *self.meter.reading.lock() = Reading { left, is_over: false, heard_at: Instant::now() };
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MeteredSocket<'_, S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
