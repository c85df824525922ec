//! Sessions: streams of calls into the node, and of replies out of it.
//!
//! Routing clients, other nodes' gateways and this node's own gateway each have a session. The node
//! never waits for a session. A client that leaves its replies unread meets three limits in turn:
//!
//! 1. Backpressure: the session takes no more calls until the client reads.
//! 2. Load shedding: a rejection takes the place of each large reply.
//! 3. The session is closed.
//!
//! A routing client meets the first two sooner if its connection is beyond its share of the budget
//! for [`unsent`](crate::unsent) answers. A gateway meets the second sooner if all gateways together
//! have too much waiting.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    task::{Context, Poll, ready},
};

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tally_node::{ClientId, Requester};
use tally_types::{
    Call, Map, Overload, OverloadCounts, PackedCalls, Rejection, Reply, ReplyBatch,
    limits::{MAX_BATCH_BYTES, MAX_REPLY_BYTES},
    wire,
};
use tokio::sync::{Notify, mpsc};
use tokio_util::sync::CancellationToken;

use crate::{
    budget::{Budget, Permit},
    connections::Connection,
    inbox::Inbox,
    overloads,
    sent::Sent,
    slots::Owner,
    unsent::{Charge, Reader},
};

/// With this many bytes of replies unread, a session's calls wait.
const BACKPRESSURE_BYTES: usize = 4 << 20;
/// Calls that were already taken can still add to the backlog. Beyond this, large replies are shed.
const SHED_BYTES: usize = 8 * BACKPRESSURE_BYTES;
/// Small replies cannot be shed, so beyond this the session is closed.
const MAX_BACKLOG_BYTES: usize = 32 * BACKPRESSURE_BYTES;

/// A gateway with no more than this unread is keeping up, and has nothing shed for the sake of others.
const MIN_GATEWAY_BYTES: usize = 256 << 10;

// A reader that is only slow keeps its session, however large the replies.
const _: () = assert!(SHED_BYTES + MAX_REPLY_BYTES < MAX_BACKLOG_BYTES / 2);

/// All open sessions.
pub struct Sessions {
    inbox: Arc<Inbox>,
    open: Mutex<Map<ClientId, Arc<ReplyQueue>>>,
    next_id: AtomicU64,
    gateways: Arc<Budget>,
}

/// What a session's replies are charged to.
enum Account {
    /// A routing client's connection.
    Client(Arc<Reader>),
    Gateway(Arc<Budget>),
}

/// A batch of replies, and the bytes that it holds.
type SizedBatch = (usize, AccountCharge, Sent<ReplyBatch>);

/// The replies that a session's client has yet to read.
struct ReplyQueue {
    /// Taken to end the session.
    sender: Mutex<Option<mpsc::UnboundedSender<SizedBatch>>>,
    /// The bytes of those replies.
    backlog: AtomicUsize,
    account: Account,
    /// Wakes all who wait for the backlog to shrink.
    relieved: Notify,
    closed: CancellationToken,
}

/// The half of a session that takes calls.
#[derive(Clone)]
pub struct Calls {
    id: ClientId,
    inbox: Arc<Inbox>,
    reply_queue: Arc<ReplyQueue>,
}

/// The half of a session that yields replies. Dropping it ends the session.
pub struct Replies {
    id: ClientId,
    sessions: Arc<Sessions>,
    reply_queue: Arc<ReplyQueue>,
    receiver: mpsc::UnboundedReceiver<SizedBatch>,
}

impl Sessions {
    /// `gateways` is what may wait for all gateways together.
    pub fn new(inbox: Arc<Inbox>, gateways: Arc<Budget>) -> Arc<Self> {
        Arc::new(Self { inbox, open: Mutex::default(), next_id: AtomicU64::new(1), gateways })
    }

    /// Opens a gateway's session.
    pub fn open(self: &Arc<Self>) -> (Calls, Replies) {
        self.open_for(None)
    }

    /// Opens a routing client's session, whose replies are charged to its connection.
    pub fn open_for(self: &Arc<Self>, client: Option<(Owner, &Connection)>) -> (Calls, Replies) {
        let id = ClientId(self.next_id.fetch_add(1, SeqCst));
        let account = match &client {
            Some((_, connection)) => Account::Client(connection.reader.clone()),
            None => Account::Gateway(self.gateways.clone()),
        };
        // Each gateway is an owner by itself.
        let (owner, connection) = client.map_or((Err(id), 0), |(owner, it)| (Ok(owner), it.number));
        let mut hasher = DefaultHasher::new();
        owner.hash(&mut hasher);
        let requester = Requester { owner: hasher.finish(), connection };
        self.inbox.note_opened(id, requester);
        let (sender, receiver) = mpsc::unbounded_channel();
        let sender = Mutex::new(Some(sender));
        let reply_queue = Arc::new(ReplyQueue {
            sender,
            backlog: 0.into(),
            account,
            relieved: Notify::new(),
            closed: CancellationToken::new(),
        });
        self.open.lock().insert(id, reply_queue.clone());
        let calls = Calls { id, inbox: self.inbox.clone(), reply_queue: reply_queue.clone() };
        (calls, Replies { id, sessions: self.clone(), reply_queue, receiver })
    }

    pub fn count(&self) -> usize {
        self.open.lock().len()
    }

    /// Passes the node's replies on. Those for sessions that have ended are dropped.
    pub fn deliver(&self, replies: Vec<(ClientId, ReplyBatch)>) {
        let open = self.open.lock();
        for (id, replies) in replies {
            if let Some(reply_queue) = open.get(&id) {
                reply_queue.push(replies);
            }
        }
    }
}

/// Bytes that count against an [`Account`] until this is dropped.
enum AccountCharge {
    Client { _charge: Charge },
    Gateway { _permit: Permit },
}

impl Account {
    fn charge(&self, bytes: usize) -> AccountCharge {
        match self {
            Self::Client(reader) => AccountCharge::Client { _charge: reader.charge(bytes) },
            Self::Gateway(all) => AccountCharge::Gateway { _permit: all.charge(bytes) },
        }
    }
}

impl ReplyQueue {
    /// Every reply to a session passes here, and leaves in a batch that its reader will accept.
    fn push(&self, replies: ReplyBatch) {
        for (mut bytes, mut batch) in replies.cut(MAX_BATCH_BYTES) {
            if bytes > MAX_REPLY_BYTES {
                batch.others[0].result = Err(Rejection::Invalid("the answer is too large".into()));
                bytes = wire::size(&batch);
            } else if !self.may_keep(bytes) {
                for reply in &mut batch.others {
                    if reply.shed(Overload::UnreadReplies) {
                        overloads::count(Overload::UnreadReplies);
                    }
                }
                bytes = wire::size(&batch);
            }
            // Only its replies are charged, so a batch that has to wait keeps no room for more.
            if self.backlog.load(SeqCst) > 0 {
                batch.shrink_to_fit();
            }
            let held = bytes + batch.others.len() * size_of::<Reply>();
            if self.backlog.fetch_add(held, SeqCst) > MAX_BACKLOG_BYTES {
                return self.close();
            }
            if let Some(sender) = &*self.sender.lock() {
                let _ = sender.send((held, self.account.charge(held), Sent::now(batch)));
            }
        }
    }

    /// Whether replies of this size are to be kept, if they could be shed.
    fn may_keep(&self, bytes: usize) -> bool {
        let backlog = self.backlog.load(SeqCst);
        let has_room = match &self.account {
            Account::Client(reader) => reader.has_room_for(bytes),
            Account::Gateway(all) => backlog <= MIN_GATEWAY_BYTES || all.room() > 0,
        };
        has_room && backlog <= SHED_BYTES
    }

    fn close(&self) {
        *self.sender.lock() = None;
        self.closed.cancel();
    }

    /// With no backlog there is always room, since nothing would wake a caller that waited.
    fn has_room(&self) -> bool {
        let backlog = self.backlog.load(SeqCst);
        let is_within_share = || match &self.account {
            Account::Client(reader) => reader.has_room(),
            Account::Gateway(_) => true,
        };
        backlog == 0 || (backlog <= BACKPRESSURE_BYTES && is_within_share())
    }
}

impl Calls {
    /// Gives calls to the node, once both the node and the session have room. Returns false if the
    /// session has ended.
    pub async fn submit(&self, calls: Vec<Call>) -> bool {
        if !self.wait_for_room().await {
            return false;
        }
        self.post(calls).await;
        true
    }

    /// Gives the node calls that the session [had room](Self::wait_for_room) for. This waits only
    /// for the node, and never for the client.
    pub async fn post(&self, calls: Vec<Call>) {
        if !calls.is_empty() {
            self.inbox.post_calls(self.id, calls).await;
        }
    }

    /// Gives the node a gateway's calls, until `batches` or the session ends, or a batch does not decode.
    pub async fn serve_gateway(&self, batches: impl Stream<Item = PackedCalls>) {
        let mut batches = pin!(batches);
        while let Some(calls) = batches.next().await
            && let Ok(calls) = calls.unpack()
            && self.submit(calls).await
        {}
    }

    /// Answers calls that the node must not see.
    pub fn refuse(&self, replies: Vec<Reply>) {
        let mut counts = OverloadCounts::ZERO;
        for reply in &replies {
            if let Err(Rejection::Overloaded(reason)) = reply.result {
                counts.count(reason);
            }
        }
        overloads::add(counts);
        self.reply_queue.push(replies.into());
    }

    /// Ends the session, after the replies that it already has.
    pub fn close(&self) {
        self.reply_queue.close();
    }

    /// Waits until the session has ended.
    pub async fn closed(&self) {
        self.reply_queue.closed.cancelled().await;
    }

    /// Waits out backpressure. Returns false if the session has ended.
    pub async fn wait_for_room(&self) -> bool {
        let ReplyQueue { relieved, closed, .. } = &*self.reply_queue;
        while !closed.is_cancelled() {
            // Made before the check, so that it hears of whatever comes after.
            let relieved = relieved.notified();
            if self.reply_queue.has_room() {
                return true;
            }
            closed.run_until_cancelled(relieved).await;
        }
        false
    }
}

impl Stream for Replies {
    type Item = Sent<ReplyBatch>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        Poll::Ready(ready!(self.receiver.poll_recv(context)).map(|(held, charge, replies)| {
            drop(charge);
            self.reply_queue.backlog.fetch_sub(held, SeqCst);
            self.reply_queue.relieved.notify_waiters();
            replies
        }))
    }
}

impl Drop for Replies {
    fn drop(&mut self) {
        self.sessions.open.lock().remove(&self.id);
        self.sessions.inbox.note_closed(self.id);
        self.reply_queue.close();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tally_types::{CallId, Head, Reservation, Reservations, Response, Row, Timestamp, Value};

    use super::*;

    /// The bytes that a reply from [`answer`] holds.
    const SMALL_REPLY: usize = 3 + size_of::<Reply>();

    fn answer(sessions: &Sessions, calls: &Calls, count: usize) {
        sessions.deliver(vec![(
            calls.id,
            vec![Reply { id: CallId(0), result: Ok(Response::Done) }; count].into(),
        )]);
    }

    #[test]
    fn a_slow_reader_gets_backpressure_until_it_reads() {
        let sessions = Sessions::new(Arc::new(Inbox::new()), Budget::new(usize::MAX));
        let (calls, mut replies) = sessions.open();
        answer(&sessions, &calls, BACKPRESSURE_BYTES / SMALL_REPLY + 1);
        let mut submit = Box::pin(calls.submit(Vec::new()));
        assert_eq!((&mut submit).now_or_never(), None);

        let first = replies.next().now_or_never().flatten().unwrap();
        assert!(wire::size(&first.message) <= MAX_BATCH_BYTES);
        assert_eq!(submit.now_or_never(), Some(true));
    }

    #[test]
    fn a_batch_that_waits_keeps_no_more_than_it_is_charged_for() {
        let sessions = Sessions::new(Arc::new(Inbox::new()), Budget::new(usize::MAX));
        let (calls, mut replies) = sessions.open();
        answer(&sessions, &calls, 1);
        let mut roomy = Vec::with_capacity(256);
        roomy.push(Reply { id: CallId(0), result: Ok(Response::Done) });
        sessions.deliver(vec![(calls.id, roomy.into())]);
        let [_, second] = [(); 2].map(|()| replies.next().now_or_never().flatten().unwrap());
        assert_eq!(second.message.others.capacity(), 1);
    }

    #[test]
    fn every_caller_that_waits_for_room_is_woken() {
        for is_read in [true, false] {
            let sessions = Sessions::new(Arc::new(Inbox::new()), Budget::new(usize::MAX));
            let (calls, mut replies) = sessions.open();
            answer(&sessions, &calls, BACKPRESSURE_BYTES / SMALL_REPLY + 1);
            let mut waiters = [(); 3].map(|()| Box::pin(calls.submit(Vec::new())));
            waiters.iter_mut().for_each(|waiter| assert_eq!(waiter.now_or_never(), None));
            match is_read {
                true => drop(replies.next().now_or_never()),
                false => drop(replies),
            }
            assert_eq!(waiters.map(FutureExt::now_or_never), [Some(is_read); 3]);
        }
    }

    #[test]
    fn batches_stay_small_though_each_row_lists_many_reservations() {
        let sessions = Sessions::new(Arc::new(Inbox::new()), Budget::new(usize::MAX));
        let (calls, mut replies) = sessions.open();
        let (mut row, at) = (Row::new(Value::default(), 0, 0), Timestamp::MAX);
        let reservation = Reservation { owner: 1, since: at, until: at, amount: 1 };
        row.reserved = Reservations::listing(vec![(reservation, 0); 1024]);
        let result = Ok(Response::Row { at, head: Head { written: at, row: Some(row) } });
        sessions.deliver(vec![(calls.id, vec![Reply { id: CallId(0), result }; 2000].into())]);

        let first = replies.next().now_or_never().flatten().unwrap();
        assert!(wire::encode(&first.message).len() < 1 << 20);
    }

    #[test]
    fn large_replies_are_shed_rather_than_cost_a_slow_reader_its_session() {
        const COUNT: usize = 2 * MAX_BACKLOG_BYTES / (64 << 10);
        let sessions = Sessions::new(Arc::new(Inbox::new()), Budget::new(usize::MAX));
        let (calls, mut replies) = sessions.open();
        let (row, at) = (Row::new(Value::new(&[0; 64 << 10]), 0, 0), Timestamp::MAX);
        let result = Ok(Response::Row { at, head: Head { written: at, row: Some(row) } });
        sessions.deliver(vec![(calls.id, vec![Reply { id: CallId(0), result }; COUNT].into())]);

        let batches = std::iter::from_fn(|| replies.next().now_or_never().flatten());
        let results =
            Vec::from_iter(batches.flat_map(|sent| sent.message.others).map(|it| it.result));
        assert_eq!(results.len(), COUNT);
        assert!(results[0].is_ok());
        assert_eq!(results[COUNT - 1], Err(Rejection::Overloaded(Overload::UnreadReplies)));
        assert_eq!(calls.submit(Vec::new()).now_or_never(), Some(true));
    }

    #[test]
    fn all_gateways_share_one_budget_and_one_that_keeps_up_is_served() {
        const BUDGET: usize = 32 << 20;
        let sessions = Sessions::new(Arc::new(Inbox::new()), Budget::new(BUDGET));
        let (row, at) = (Row::new(Value::new(&[0; 64 << 10]), 0, 0), Timestamp::MAX);
        let result = Ok(Response::Row { at, head: Head { written: at, row: Some(row) } });
        let flood = vec![Reply { id: CallId(0), result }; 1024];
        let mut gateways = [(); 8].map(|()| sessions.open());
        sessions
            .deliver(gateways.iter().map(|(calls, _)| (calls.id, flood.clone().into())).collect());

        let kept = gateways.each_mut().map(|(_, replies)| {
            let batches = std::iter::from_fn(|| replies.next().now_or_never().flatten());
            batches.flat_map(|sent| sent.message.others).map(|it| it.bytes_read()).sum::<usize>()
        });
        assert!(kept.iter().sum::<usize>() <= BUDGET + kept.len() * MAX_BATCH_BYTES, "{kept:?}");
        assert!(kept.iter().all(|bytes| *bytes > MIN_GATEWAY_BYTES));
        assert_eq!(sessions.gateways.held(), 0);
    }

    #[test]
    fn a_client_that_never_reads_loses_its_session() {
        let sessions = Sessions::new(Arc::new(Inbox::new()), Budget::new(usize::MAX));
        let (calls, replies) = sessions.open();
        const BATCH: usize = 8 << 10;
        let batches = MAX_BACKLOG_BYTES / (BATCH * SMALL_REPLY);
        (0..2 * batches).for_each(|_| answer(&sessions, &calls, BATCH));
        assert_eq!(calls.submit(Vec::new()).now_or_never(), Some(false));
        let kept = replies.map(|sent| sent.message.others.len()).collect::<Vec<_>>().now_or_never();
        assert_eq!(kept.unwrap().iter().sum::<usize>(), (batches + 1) * BATCH);
        assert_eq!(sessions.count(), 0);
    }
}
