//! The frames that wait for one peer's connection.
//!
//! Frames come out cut to size. Heartbeats take a second queue, which has strict priority, so that
//! head-of-line blocking by other frames costs no lease.
//!
//! Admission control bounds the calls in the backlog. Replies are shed here by their size, since a
//! small look-up can bring a large record. The node itself limits the entries that catch a peer up.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
    vec,
};

use futures::Stream;
use tally_node::{Frame, Splitter};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::{overloads, sent::Sent};

/// Frames that may wait in each queue. Beyond that they are dropped.
const MAX_QUEUED_FRAMES: usize = 2048;
/// The bytes of rows and records that may wait in replies.
const MAX_READ_BYTES: usize = 8 << 20;

/// A frame, and its share of [`MAX_READ_BYTES`].
type Queued = (Sent<Frame>, Option<OwnedSemaphorePermit>);

pub fn frame_queue(frame_bytes: usize) -> (FrameSender, FrameQueue) {
    let (heartbeats, heartbeat_lane) = Lane::new();
    let (frames, frame_lane) = Lane::new();
    let read_bytes = Arc::new(Semaphore::new(MAX_READ_BYTES));
    let splitter = Splitter::new(frame_bytes);
    let queue = FrameQueue {
        lanes: [heartbeat_lane, frame_lane],
        splitter,
        lab_delay: Box::new(Duration::default),
    };
    (FrameSender { heartbeats, frames, read_bytes }, queue)
}

pub struct FrameSender {
    heartbeats: mpsc::Sender<Queued>,
    frames: mpsc::Sender<Queued>,
    read_bytes: Arc<Semaphore>,
}

impl FrameSender {
    /// Never waits.
    pub fn send(&self, mut frame: Sent<Frame>) {
        if let Some(message) = frame.message.take_heartbeats() {
            let _ = self.heartbeats.try_send((Sent { at: frame.at, message }, None));
            if frame.message.is_empty() {
                return;
            }
        }
        let mut share = None;
        if frame.message.bytes_read() > 0 {
            let bytes = frame.message.bytes_read().min(MAX_READ_BYTES) as u32;
            match self.read_bytes.clone().try_acquire_many_owned(bytes) {
                Ok(permit) => share = Some(permit),
                Err(_) => overloads::add(frame.message.shed_replies()),
            }
        }
        let _ = self.frames.try_send((frame, share));
    }
}

pub struct FrameQueue {
    /// In order of priority.
    lanes: [Lane; 2],
    splitter: Splitter,
    /// How long a lab holds each frame back. A heartbeat passes no frame until it is due itself, or that
    /// frame would wait out the heartbeat's delay as well as its own.
    pub lab_delay: Box<dyn Fn() -> Duration + Send>,
}

struct Lane {
    waiting: mpsc::Receiver<Queued>,
    /// What is left of the frame that was split last, and when that frame was queued.
    parts: vec::IntoIter<Frame>,
    at: Instant,
}

impl Lane {
    fn new() -> (mpsc::Sender<Queued>, Self) {
        let (sender, waiting) = mpsc::channel(MAX_QUEUED_FRAMES);
        (sender, Self { waiting, parts: vec::IntoIter::default(), at: Instant::now() })
    }

    /// When the next frame was queued.
    fn peek(&mut self, splitter: &mut Splitter, context: &mut Context) -> Poll<Option<Instant>> {
        if self.parts.len() == 0 {
            let Some((Sent { at, message }, _share)) = ready!(self.waiting.poll_recv(context))
            else {
                return Poll::Ready(None);
            };
            (self.parts, self.at) = (splitter.split(message).into_iter(), at);
        }
        Poll::Ready(Some(self.at))
    }

    fn poll(
        &mut self,
        splitter: &mut Splitter,
        context: &mut Context,
    ) -> Poll<Option<Sent<Frame>>> {
        self.peek(splitter, context).map(|at| Some(Sent { at: at?, message: self.parts.next()? }))
    }
}

impl FrameQueue {
    /// Drops all that waits.
    pub fn clear(&mut self) {
        for lane in &mut self.lanes {
            lane.parts = vec::IntoIter::default();
            while lane.waiting.try_recv().is_ok() {}
        }
    }
}

impl Stream for FrameQueue {
    type Item = Sent<Frame>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let Self { lanes: [heartbeats, frames], splitter, lab_delay } = self.get_mut();
        let Poll::Ready(Some(queued)) = heartbeats.peek(splitter, context) else {
            return frames.poll(splitter, context);
        };
        let keeps_its_place = queued.elapsed() < lab_delay()
            && matches!(frames.peek(splitter, context), Poll::Ready(Some(other)) if other < queued);
        if keeps_its_place {
            frames.poll(splitter, context)
        } else {
            heartbeats.poll(splitter, context)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use futures::{FutureExt, StreamExt};
    use tally_types::{
        CallId, Head, Overload, Rejection, Reply, Response, Row, Timestamp, Value, wire,
    };

    use super::*;

    const FRAME_BYTES: usize = 256 << 10;

    /// A frame with 1 MiB of replies.
    fn bulk() -> Sent<Frame> {
        let (row, at) = (Row::new(Value::new(&[0; 64 << 10]), 0, 0), Timestamp::ZERO);
        let result = Ok(Response::Row { at, head: Head { written: at, row: Some(row) } });
        Sent::now(Frame::specimen(false, vec![Reply { id: CallId(0), result }; 16]))
    }

    fn next(queue: &mut FrameQueue) -> Option<Frame> {
        queue.next().now_or_never().flatten().map(|sent| sent.message)
    }

    #[test]
    fn a_heartbeat_passes_a_backlog_even_between_the_parts_of_one_frame() {
        let (sender, mut queue) = frame_queue(FRAME_BYTES);
        (0..3).for_each(|_| sender.send(bulk()));
        assert!(wire::size(&next(&mut queue).unwrap()) <= FRAME_BYTES);
        sender.send(Sent::now(Frame::specimen(true, Vec::new())));
        assert!(next(&mut queue).unwrap().take_heartbeats().is_some());
    }

    #[test]
    fn replies_are_shed_only_while_too_many_wait() {
        let (sender, mut queue) = frame_queue(FRAME_BYTES);
        for _ in 0..2 {
            (0..20).for_each(|_| sender.send(bulk()));
            let frames = iter::from_fn(|| next(&mut queue));
            let replies = Vec::from_iter(frames.flat_map(|frame| frame.contents().2.to_vec()));
            assert_eq!(replies.len(), 20 * 16);
            assert!(
                replies[0].result.is_ok() && wire::size(&replies) < MAX_READ_BYTES + FRAME_BYTES
            );
            assert_eq!(
                replies.last().unwrap().result,
                Err(Rejection::Overloaded(Overload::RelayedReads))
            );
        }
    }

    #[tokio::test]
    async fn a_heartbeat_that_a_lab_still_delays_holds_up_no_older_frame() {
        let (sender, mut queue) = frame_queue(1 << 20);
        queue.lab_delay = Box::new(|| Duration::from_secs(3600));
        let times = [0, 1].map(|it| Instant::now() + Duration::from_millis(it));
        for (at, has_heartbeat) in times.into_iter().zip([false, true]) {
            sender.send(Sent { at, message: Frame::specimen(has_heartbeat, Vec::new()) });
        }
        for at in times {
            assert_eq!(queue.next().await.unwrap().at, at);
        }
    }
}
