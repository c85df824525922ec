//! Counts the bytes of the answers that wait for clients, and holds them to one budget.
//!
//! Each connection is a [`Reader`]. Whoever keeps an answer for it holds a [`Charge`]: a session's
//! queue, a stream's window, and at last the transport, until the bytes have left for the socket.
//!
//! 1. **A connection has a share.** It may hold a multiple of what is still free, as with
//!    [`slots`](crate::slots), and always a little. Beyond that its requests are refused or left
//!    unread, and the answers to its reads are shed. A write's answer is never shed.
//! 2. **The budget evicts.** When it is nearly used up, the connections that have kept the most
//!    waiting are closed. So slow readers cannot use it up between them.
//! 3. **A connection that makes no progress is closed,** however little it holds. One HTTP/2 stream
//!    that stands still is enough, since a transport cannot be made to give its bytes back.
//!
//! A session's message of calls counts too, from when it is announced until the node has taken it.
//! Connections that have shown no token have a small budget of their own.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    pin::Pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::FutureExt;
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    budget::{Budget, Permit},
    connections::OpenRequest,
};

/// A connection may hold this many bytes for each that is free.
const HELD_PER_FREE: usize = 2;
/// A connection may always hold this much. One that has shown no token starts nothing beyond it.
const MIN_SHARE_BYTES: usize = 256 << 10;
/// What the connections that have shown no token may hold together.
const STRANGERS_BYTES: usize = 8 << 20;
/// About what the transport keeps for a stream whose answer waits.
const STREAM_BYTES: usize = 4 << 10;
/// Answers go to the transport in pieces of this size. Progress is when one of them has left.
const PIECE_BYTES: usize = 64 << 10;
/// A budget that is nearly used up evicts only connections that have kept an answer this long.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(1);
const SWEEP_INTERVAL: Duration = Duration::from_millis(50);

/// The budget that the ports for clients share.
pub struct AnswerBudget {
    /// For strangers, and for the connections that have shown a token.
    pools: [Arc<Budget>; 2],
    stall_timeout: Duration,
    readers: Mutex<Vec<Weak<Reader>>>,
}

/// One connection's account.
pub struct Reader {
    budget: Arc<AnswerBudget>,
    is_known: AtomicBool,
    held: AtomicUsize,
    in_transport: Mutex<InTransport>,
    evicted: CancellationToken,
}

/// The messages that a connection's transport has, oldest first.
#[derive(Default)]
struct InTransport {
    messages: BTreeMap<u64, Progress>,
    next: u64,
}

struct Progress {
    began: Instant,
    moved: Instant,
}

/// Bytes that count against a [`Reader`] until this is dropped.
pub struct Charge {
    reader: Arc<Reader>,
    permit: Permit,
}

impl AnswerBudget {
    pub fn new(budget: Arc<Budget>, stall_timeout: Duration) -> Arc<Self> {
        let pools = [Budget::new(STRANGERS_BYTES), budget];
        Arc::new(Self { pools, stall_timeout, readers: Mutex::default() })
    }

    /// The account of a new connection, which is a stranger's until it is [known](Reader::know).
    pub fn reader(self: &Arc<Self>) -> Arc<Reader> {
        let reader = Arc::new(Reader {
            budget: self.clone(),
            is_known: false.into(),
            held: 0.into(),
            in_transport: Mutex::default(),
            evicted: CancellationToken::new(),
        });
        self.readers.lock().push(Arc::downgrade(&reader));
        reader
    }

    /// Evicts connections, for ever.
    pub async fn enforce(self: Arc<Self>) {
        loop {
            sleep(SWEEP_INTERVAL).await;
            self.sweep();
        }
    }

    fn sweep(&self) {
        let mut holders = Vec::new();
        self.readers.lock().retain(|reader| {
            let Some(reader) = reader.upgrade() else { return false };
            let held = reader.held.load(Relaxed);
            if held > 0 && !reader.evicted.is_cancelled() {
                holders.push((held, reader));
            }
            true
        });
        holders.sort_by_key(|(held, _)| Reverse(*held));
        let mut totals = [0; 2];
        holders.iter().for_each(|(held, reader)| totals[reader.pool()] += held);
        for (held, reader) in holders {
            let (total, limit) = (&mut totals[reader.pool()], self.pools[reader.pool()].limit());
            let (waited, stalled) = reader.delays();
            let is_in_the_way =
                *total > 2 * limit || (*total > limit / 4 * 3 && waited >= EVICTION_TIMEOUT);
            if is_in_the_way || stalled >= self.stall_timeout {
                reader.evict();
                *total = total.saturating_sub(held);
            }
        }
    }
}

impl Reader {
    /// Notes that the connection has shown a token, or needs none.
    pub fn know(&self) {
        self.is_known.store(true, Relaxed);
    }

    /// Notes that its token has ended.
    pub fn forget(&self) {
        self.is_known.store(false, Relaxed);
    }

    pub fn is_known(&self) -> bool {
        self.is_known.load(Relaxed)
    }

    /// Whether the connection is within its share, and so may start more work.
    pub fn has_room(&self) -> bool {
        self.held.load(Relaxed) <= MIN_SHARE_BYTES || (self.is_known() && self.is_within_share())
    }

    /// Whether an answer of this size is to be kept, if it could be shed.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.held.load(Relaxed) + bytes <= MIN_SHARE_BYTES || self.is_within_share()
    }

    fn is_within_share(&self) -> bool {
        self.held.load(Relaxed) < HELD_PER_FREE * self.budget.pools[self.pool()].room()
    }

    /// Counts an answer, whether or not there is room. None counts for more than half the budget,
    /// so that the largest can still be served, by itself, on the smallest node.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        let pool = &self.budget.pools[self.pool()];
        let permit = pool.charge(bytes.min(pool.limit() / 2));
        self.held.fetch_add(permit.amount(), Relaxed);
        Charge { reader: self.clone(), permit }
    }

    /// Counts a message that waits for the client, and notes since when.
    pub fn stay(self: &Arc<Self>, bytes: usize) -> Stay {
        let (charge, now) = (self.charge(bytes), Instant::now());
        let mut in_transport = self.in_transport.lock();
        let number = in_transport.next;
        in_transport.next += 1;
        in_transport.messages.insert(number, Progress { began: now, moved: now });
        Stay { charge, number }
    }

    /// Has the connection closed.
    pub fn evict(&self) {
        self.evicted.cancel();
    }

    /// Waits until the connection is to be closed.
    pub async fn evicted(&self) {
        self.evicted.cancelled().await;
    }

    fn pool(&self) -> usize {
        self.is_known().into()
    }

    /// The longest that a message has been in the transport, and that one has not moved.
    fn delays(&self) -> (Duration, Duration) {
        let messages = &self.in_transport.lock().messages;
        let began = messages.values().next().map(|it| it.began);
        let moved = messages.values().map(|it| it.moved).min();
        [began, moved].map(|at| at.map_or(Duration::ZERO, |at| at.elapsed())).into()
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.reader.held.fetch_sub(self.permit.amount(), Relaxed);
    }
}

/// A response's body, whose bytes are charged for as long as the transport has them.
pub struct CountedBody {
    body: Body,
    reader: Arc<Reader>,
    /// A frame that was taken from `body` ahead of its time.
    peeked: Option<Option<Result<Frame<Bytes>, axum::Error>>>,
    /// What the transport has yet to take of the latest message.
    rest: Option<Piece>,
    /// The request's room, which it keeps for as long as its response lasts.
    pub request: Option<OpenRequest>,
}

/// One message's stay in the transport. An answer's ends when the last of its pieces is dropped.
pub struct Stay {
    charge: Charge,
    number: u64,
}

struct Piece {
    bytes: Bytes,
    stay: Arc<Stay>,
}

impl CountedBody {
    pub fn new(body: Body, reader: Arc<Reader>) -> Self {
        Self { body, reader, peeked: None, rest: None, request: None }
    }

    /// The same, unless the first message is ready and there is no room for it.
    pub fn unless_shed(mut body: Body, reader: Arc<Reader>) -> Option<Self> {
        let first = std::future::poll_fn(|context| Pin::new(&mut body).poll_frame(context));
        let (first, mut counted) = (first.now_or_never(), Self::new(body, reader));
        match first {
            Some(Some(Ok(frame))) if frame.data_ref().is_some_and(|bytes| !bytes.is_empty()) => {
                let bytes = frame.into_data().expect("it is data");
                if !counted.reader.has_room_for(bytes.len()) {
                    return None;
                }
                counted.begin(bytes);
            }
            other => counted.peeked = other,
        }
        Some(counted)
    }

    fn begin(&mut self, bytes: Bytes) {
        let stay = Arc::new(self.reader.stay(STREAM_BYTES + bytes.len()));
        self.rest = Some(Piece { bytes, stay });
    }
}

impl HttpBody for CountedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        while self.rest.is_none() {
            let next = match self.peeked.take() {
                Some(peeked) => peeked,
                None => ready!(Pin::new(&mut self.body).poll_frame(context)),
            };
            match next {
                Some(Ok(frame)) => match frame.into_data() {
                    Ok(bytes) => self.begin(bytes),
                    Err(trailers) => return Poll::Ready(Some(Ok(trailers))),
                },
                ending => return Poll::Ready(ending),
            }
        }
        let piece = match &mut self.rest {
            Some(Piece { bytes, stay }) if bytes.len() > PIECE_BYTES => {
                Piece { bytes: bytes.split_to(PIECE_BYTES), stay: stay.clone() }
            }
            last => last.take().expect("the loop has found one"),
        };
        Poll::Ready(Some(Ok(Frame::data(Bytes::from_owner(piece)))))
    }

    fn is_end_stream(&self) -> bool {
        let has_ended = match &self.peeked {
            Some(frame) => frame.is_none(),
            None => self.body.is_end_stream(),
        };
        has_ended && self.rest.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        let rest = self.rest.as_ref().map_or(0, |rest| rest.bytes.len() as u64);
        let exact = self.body.size_hint().exact();
        exact.map_or_else(SizeHint::new, |more| SizeHint::with_exact(rest + more))
    }
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        // The last piece ends the stay, and need not note its progress.
        if Arc::strong_count(&self.stay) > 1 {
            self.stay.note_progress();
        }
    }
}

impl Stay {
    /// Notes that a part of the message has moved on.
    pub fn note_progress(&self) {
        let mut in_transport = self.charge.reader.in_transport.lock();
        in_transport.messages.get_mut(&self.number).expect("it stays").moved = Instant::now();
    }
}

impl Drop for Stay {
    fn drop(&mut self) {
        self.charge.reader.in_transport.lock().messages.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, iter};

    use tokio::time::advance;

    use super::*;

    const MIB: usize = 1 << 20;
    const STALL_TIMEOUT: Duration = Duration::from_secs(120);

    fn known(budget: &Arc<AnswerBudget>) -> Arc<Reader> {
        let reader = budget.reader();
        reader.know();
        reader
    }

    fn answer(reader: &Arc<Reader>, bytes: usize) -> Option<CountedBody> {
        CountedBody::unless_shed(vec![0; bytes].into(), reader.clone())
    }

    /// Answers that are not read, until one is shed.
    fn hoard(reader: &Arc<Reader>) -> Vec<CountedBody> {
        iter::from_fn(|| answer(reader, MIB - STREAM_BYTES)).collect()
    }

    async fn take_piece(body: &mut CountedBody) -> Option<Bytes> {
        poll_fn(|context| Pin::new(&mut *body).poll_frame(context)).await?.ok()?.into_data().ok()
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_count_until_the_transport_lets_go_of_them() {
        let reader = known(&AnswerBudget::new(Budget::new(60 * MIB), STALL_TIMEOUT));
        let mut body = answer(&reader, PIECE_BYTES + 1).unwrap();
        assert_eq!(body.size_hint().exact(), Some(PIECE_BYTES as u64 + 1));
        let pieces = [take_piece(&mut body).await, take_piece(&mut body).await].map(Option::unwrap);
        assert!(body.is_end_stream());
        drop(body);
        assert_eq!(reader.held.load(Relaxed), STREAM_BYTES + PIECE_BYTES + 1);
        drop(pieces);
        assert_eq!(reader.held.load(Relaxed), 0);
    }

    /// A gRPC error is a head alone, which must end its stream. Go's gRPC takes no other ending.
    #[tokio::test(start_paused = true)]
    async fn an_empty_body_is_known_to_have_ended_before_it_is_polled() {
        let reader = known(&AnswerBudget::new(Budget::new(60 * MIB), STALL_TIMEOUT));
        assert!(CountedBody::new(Body::empty(), reader.clone()).is_end_stream());
        assert!(CountedBody::unless_shed(Body::empty(), reader).unwrap().is_end_stream());
    }

    #[tokio::test(start_paused = true)]
    async fn slow_readers_get_a_share_and_are_evicted_when_others_need_the_room() {
        let budget = AnswerBudget::new(Budget::new(60 * MIB), STALL_TIMEOUT);
        let [first, second, honest] = [(); 3].map(|()| known(&budget));
        let mut hoards = vec![hoard(&first)];
        advance(EVICTION_TIMEOUT).await;
        budget.sweep();
        assert!(!first.has_room() && !first.evicted.is_cancelled(), "it is in nobody's way yet");

        hoards.push(hoard(&second));
        assert_eq!(Vec::from_iter(hoards.iter().map(Vec::len)), [40, 14]);
        let _served = answer(&honest, MIB).unwrap();
        advance(EVICTION_TIMEOUT).await;
        budget.sweep();
        let evicted = [first, second, honest].map(|it| it.evicted.is_cancelled());
        assert_eq!(evicted, [true, false, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn strangers_take_nothing_from_those_who_have_a_token() {
        let budget = AnswerBudget::new(Budget::new(60 * MIB), STALL_TIMEOUT);
        let strangers = [(); 100].map(|()| budget.reader());
        let _hoards = strangers.each_ref().map(hoard);
        assert_eq!(budget.pools[0].held(), STRANGERS_BYTES);
        assert_eq!(hoard(&known(&budget)).len(), 40);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_reader_stays_and_one_that_has_stopped_does_not() {
        let budget = AnswerBudget::new(Budget::new(60 * MIB), STALL_TIMEOUT);
        let reader = known(&budget);
        let mut body = answer(&reader, MIB).unwrap();
        for _ in 0..10 {
            advance(STALL_TIMEOUT / 2).await;
            take_piece(&mut body).await.unwrap();
            budget.sweep();
        }
        assert!(!reader.evicted.is_cancelled());
        advance(STALL_TIMEOUT).await;
        // Another stream of the same connection is read.
        drop(answer(&reader, 1));
        budget.sweep();
        assert!(reader.evicted.is_cancelled());
    }
}
