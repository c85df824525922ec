//! A timer that is exact to some microseconds. Tokio's own rounds up to the next millisecond,
//! which would be charged to the database as latency.

use std::{io, os::fd::AsFd, time::Duration};

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tokio::{io::AsyncReadExt, net::unix::pipe::Receiver};

pub struct Timer {
    timer: TimerFd,
    /// The same descriptor, which reads like a pipe: eight bytes for each expiry.
    expiries: Receiver,
}

impl Timer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerFlags::TFD_CLOEXEC | TimerFlags::TFD_NONBLOCK;
        let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, flags)?;
        let expiries = Receiver::from_owned_fd_unchecked(timer.as_fd().try_clone_to_owned()?)?;
        Ok(Self { timer, expiries })
    }

    /// Always lets other tasks run, even if `span` is zero.
    pub async fn sleep(&mut self, span: Duration) -> io::Result<()> {
        if span.is_zero() {
            tokio::task::yield_now().await;
            return Ok(());
        }
        self.timer.set(Expiration::OneShot(span.into()), TimerSetTimeFlags::empty())?;
        // Asking for more than there is tells tokio that the next read would block.
        self.expiries.read(&mut [0; 16]).await.map(drop)
    }
}
