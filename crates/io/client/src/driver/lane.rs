//! A client's way into its pool.

use std::{
    fmt,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::channel::oneshot;
use tally_routing::Counters;
use tally_types::{DataRequest, Failure, History, Request, Uptime, limits, wire};
use tokio::{runtime::Handle, time::Instant};

use super::{
    Completion, Inbox, Pool, Transport,
    completion::Unfinished,
    queue::{Event, Queued, Shared},
};
use crate::{Backfill, Credentials, ImportGate, Mediator, NameCache, SharedIndexes, Via};

/// A request of this weight is far too small to meet a limit on size.
const MAX_UNMEASURED_WEIGHT: u32 = 256;

/// One of the pool's routers, reserved for a client and its clones.
pub(crate) struct Lane {
    shared: Arc<Shared>,
    tag: u16,
}

impl Lane {
    pub(super) fn open(shared: Arc<Shared>) -> Self {
        let mut queue = shared.queue.lock();
        let tag = queue.free_tags.pop().unwrap_or_else(|| {
            queue.tags += 1;
            u16::try_from(queue.tags - 1).expect("a pool has at most 65,536 clients")
        });
        shared.post_to(queue, Event::Open(tag));
        Self { shared, tag }
    }

    pub fn credentials(&self) -> Option<&Credentials> {
        self.shared.pool.settings.credentials.as_ref()
    }

    pub fn names(&self) -> &NameCache {
        let Pool { names, settings, .. } = &*self.shared.pool;
        names.get_or_init(|| NameCache::new(settings.max_name_bytes))
    }

    pub fn indexes(&self) -> &SharedIndexes {
        &self.shared.pool.indexes
    }

    pub fn final_history(&self) -> &OnceLock<Arc<History>> {
        &self.shared.pool.history
    }

    pub fn final_calendar(&self) -> &OnceLock<Arc<crate::Calendar>> {
        &self.shared.pool.calendar
    }

    pub fn backfill(&self) -> &OnceLock<Backfill> {
        &self.shared.pool.backfill
    }

    pub fn import_gate(&self) -> &OnceLock<ImportGate> {
        &self.shared.pool.import_gate
    }

    pub fn mediator(&self) -> &OnceLock<Mediator> {
        &self.shared.pool.mediator
    }

    /// The runtime on which the pool was started. Requests may come from threads that have none.
    pub fn runtime(&self) -> &Handle {
        &self.shared.pool.runtime
    }

    pub fn sibling(&self) -> Self {
        Self::open(self.shared.clone())
    }

    /// The first lane of another task of the same pool, which runs on the current runtime.
    pub fn on_new_task<T: Transport>(&self, transport: impl FnOnce(Inbox) -> T) -> Self {
        super::start_task(self.shared.pool.clone(), transport)
    }

    /// The request ends after `timeout`, or at `deadline` if that is sooner.
    #[inline]
    pub fn submit(
        &self,
        request: Request,
        via: Via,
        (timeout, deadline): (Duration, Option<Instant>),
        completion: Completion,
    ) {
        let weight = request.weight().try_into().unwrap_or(u32::MAX);
        if weight > MAX_UNMEASURED_WEIGHT && !self.can_send(&request) {
            let problem = "the transaction is too large to send; divide it";
            return completion.complete(Err(Failure::Invalid(problem.into())), None);
        }
        let timeout_nanos = timeout.as_nanos().try_into().unwrap_or(u64::MAX);
        let deadline = deadline.map_or(Uptime::MAX, |at| self.shared.uptime(at));
        let mut queue = self.shared.queue.lock();
        let failure = if queue.stopped {
            Failure::Unavailable
        } else if !self.shared.pool.try_begin(weight) {
            Failure::Overloaded
        } else {
            let unfinished = Unfinished { completion, weight, may_write: request.may_write() };
            let queued = Queued { unfinished, timeout_nanos, deadline, tag: self.tag };
            if via == Via::Route && queue.inputs.packed.try_push(&request) {
                queue.inputs.queued.push(queued);
                return self.shared.wake_if_first(queue);
            }
            return self.shared.post_to(queue, Event::Submit(request, via, queued));
        };
        drop(queue);
        if failure == Failure::Overloaded {
            (self.shared.pool.settings.on_overload)();
        }
        completion.complete(Err(failure), None);
    }

    /// A node ends the session of a call that it cannot read, and every other call with it.
    #[cold]
    fn can_send(&self, request: &Request) -> bool {
        let Request::Data(DataRequest::Commit(transaction)) = request else { return true };
        transaction.ops.len() <= limits::MAX_LIST_ITEMS
            && wire::size(request) <= self.shared.max_request_bytes
    }

    pub async fn counters(&self) -> Counters {
        let (sender, receiver) = oneshot::channel();
        self.shared.post(Event::Count(self.tag, sender));
        receiver.await.unwrap_or_default()
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        self.shared.post(Event::Close(self.tag));
    }
}

impl fmt::Debug for Lane {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_tuple("Lane").field(&self.tag).finish()
    }
}
