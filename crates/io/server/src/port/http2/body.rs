//! Requests' bodies, whose unread frames can be packed together.

use std::{
    collections::VecDeque,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker, ready},
};

use bytes::Bytes;
use h2::RecvStream;
use http_body::{Body, Frame};
use parking_lot::Mutex;

/// Frames are packed into pieces of up to this size, which is that of the largest frame.
const PIECE_BYTES: usize = 16 << 10;

/// The bodies of one connection's requests.
#[derive(Default)]
pub struct Bodies(Vec<Weak<Mutex<Unread>>>);

/// A request's body. Its trailers are left out, since gRPC's requests have none.
pub struct RequestBody(Arc<Mutex<Unread>>);

struct Unread {
    stream: RecvStream,
    /// What was taken from `stream`. It still counts against the client's window.
    pieces: VecDeque<Vec<u8>>,
    /// That of the body's reader. A stream wakes only the last that polled it.
    waker: Waker,
}

impl Bodies {
    pub fn add(&mut self, stream: RecvStream) -> RequestBody {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|body| body.strong_count() > 0);
            self.0.reserve(self.0.len());
        }
        let unread = Unread { stream, pieces: VecDeque::new(), waker: Waker::noop().clone() };
        let body = Arc::new(Mutex::new(unread));
        self.0.push(Arc::downgrade(&body));
        RequestBody(body)
    }

    /// Takes from `h2` every frame that has not been read.
    pub fn pack(&mut self) {
        self.0.retain(|body| body.upgrade().is_some_and(|body| body.lock().pack()));
    }
}

impl Unread {
    /// Returns whether more may come. A stream repeats its end or its error for the reader.
    fn pack(&mut self) -> bool {
        loop {
            let frame = match self.stream.poll_data(&mut Context::from_waker(&self.waker)) {
                Poll::Ready(Some(Ok(frame))) => frame,
                Poll::Ready(Some(Err(_)) | None) => return false,
                Poll::Pending => return true,
            };
            match self.pieces.back_mut() {
                Some(last) if last.len() + frame.len() <= PIECE_BYTES => {
                    last.extend_from_slice(&frame);
                }
                _ => self.pieces.push_back(frame.to_vec()),
            }
        }
    }

    /// Lets the client send so much more.
    fn release(&mut self, bytes: usize) {
        _ = self.stream.flow_control().release_capacity(bytes);
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        if !self.pieces.is_empty() {
            self.release(self.pieces.iter().map(Vec::len).sum());
        }
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let mut unread = self.0.lock();
        unread.waker.clone_from(context.waker());
        let data = match unread.pieces.pop_front() {
            Some(piece) => Bytes::from(piece),
            None => match ready!(unread.stream.poll_data(context)) {
                Some(frame) => frame?,
                None => return Poll::Ready(None),
            },
        };
        unread.release(data.len());
        Poll::Ready(Some(Ok(Frame::data(data))))
    }

    fn is_end_stream(&self) -> bool {
        let unread = self.0.lock();
        unread.pieces.is_empty() && unread.stream.is_end_stream()
    }
}
