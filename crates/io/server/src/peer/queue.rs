//! The frames that wait for one peer's connection.
//!
//! Frames come out cut to size. Heartbeats take a second queue, which has strict priority, so that
//! head-of-line blocking by other frames costs no lease. The chunks of snapshots take a third, which comes
//! last, so that commits do not wait behind a repair.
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
    let (chunks, chunk_lane) = Lane::new();
    let read_bytes = Arc::new(Semaphore::new(MAX_READ_BYTES));
    let splitter = Splitter::new(frame_bytes);
    let queue = FrameQueue {
        lanes: [heartbeat_lane, frame_lane, chunk_lane],
        splitter,
        lab_delay: Box::new(Duration::default),
    };
    (FrameSender { heartbeats, frames, chunks, read_bytes }, queue)
}

pub struct FrameSender {
    heartbeats: mpsc::Sender<Queued>,
    frames: mpsc::Sender<Queued>,
    chunks: mpsc::Sender<Queued>,
    read_bytes: Arc<Semaphore>,
}

impl FrameSender {
    /// Never waits.
    pub fn send(&self, mut frame: Sent<Frame>) {
        let apart = [
            (frame.message.take_heartbeats(), &self.heartbeats),
            (frame.message.take_chunks(), &self.chunks),
        ];
        let mut was_divided = false;
        for (message, lane) in apart {
            let Some(message) = message else { continue };
            let _ = lane.try_send((Sent { at: frame.at, message }, None));
            was_divided = true;
        }
        if was_divided && frame.message.is_empty() {
            return;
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
    lanes: [Lane; 3],
    splitter: Splitter,
    /// How long a lab holds each frame back. A frame passes no other until it is due itself, or the
    /// other would wait out its delay as well as its own.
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
        let Self { lanes, splitter, lab_delay } = self.get_mut();
        let queued = lanes.each_mut().map(|lane| lane.peek(splitter, context));
        let waiting = queued.iter().enumerate().filter_map(|(lane, queued)| match queued {
            Poll::Ready(Some(at)) => Some((*at, lane)),
            _ => None,
        });
        let oldest = waiting.clone().min();
        match waiting.clone().find(|next| Some(*next) == oldest || next.0.elapsed() >= lab_delay())
        {
            Some((at, lane)) => {
                Poll::Ready(lanes[lane].parts.next().map(|message| Sent { at, message }))
            }
            None => queued[0].map(|_| None),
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
    fn every_frame_passes_the_chunks_of_a_snapshot() {
        let (sender, mut queue) = frame_queue(FRAME_BYTES);
        sender.send(Sent::now(bulk().message.with_chunk(vec![0; 1000].into())));
        sender.send(bulk());
        let frames = iter::from_fn(|| next(&mut queue));
        let has_chunk = Vec::from_iter(frames.map(|mut frame| frame.take_chunks().is_some()));
        assert!(
            has_chunk.len() > 8 && has_chunk.iter().position(|it| *it) == Some(has_chunk.len() - 1)
        );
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
