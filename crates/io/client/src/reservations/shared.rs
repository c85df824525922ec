//! Lets the readers of one large row share its index of reservations (request coalescing).
//!
//! Rebuilding an index takes a read of about one version for each hold. So readers take turns at one
//! [`IndexFollower`], and each goes on from where the last one got to, even if that one has given up. Readers of
//! the present share it whichever versions they saw, and readers of the past if they saw the same.
//! All indexes have one budget. One with no reader is kept for a while, for the next page or a retry, unless another
//! needs its room.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tally_ledger::{Error, MAX_ENTRIES};
use tally_types::{
    DataRequest, Head, IndexFollower, Key, Map, ReservationIndex, Response, Timestamp,
};
use tokio::{
    sync::{self, Notify, OnceCell, OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

/// About the most that a reservation takes while its index is rebuilt.
const BYTES_PER_RESERVATION: usize = 256;
/// The budget of a pool that has no limit of its own.
const MAX_BYTES: usize = 1 << 30;
/// A reader whose index has found no room for this long is refused.
const ROOM_TIMEOUT: Duration = Duration::from_secs(1);
/// An index is kept for between one and two of these after its last reader came.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// Indexes with no reader are given up once all together take this much, however large the budget.
const MAX_KEPT_BYTES: usize = 128 << 20;

/// The large indexes that a pool's clients are reading.
#[derive(Debug)]
pub struct SharedIndexes {
    open: Mutex<Map<Name, Weak<Shared>>>,
    room: Arc<Semaphore>,
    max_bytes: usize,
}

/// A row's key, with its version for readers of the past.
type Name = (Key, Option<Timestamp>);

/// A row, as a read at some timestamp saw it.
#[derive(Clone, Debug)]
pub(crate) struct Sighting {
    pub at: Timestamp,
    pub head: Head,
}

#[derive(Debug)]
struct Shared {
    /// How many readers have come, and the latest of their sightings.
    wanted: Mutex<(u64, Sighting)>,
    /// How much room it asks for.
    bytes: u32,
    room: OnceCell<OwnedSemaphorePermit>,
    progress: sync::Mutex<Progress>,
    /// Says that it is to go with its last reader.
    evicted: Notify,
}

impl Shared {
    /// Keeps the index in memory until it is idle or evicted.
    async fn keep(self: Arc<Self>) {
        loop {
            let readers = self.wanted.lock().0;
            let is_evicted = timeout(IDLE_TIMEOUT, self.evicted.notified()).await.is_ok();
            if is_evicted || self.wanted.lock().0 == readers {
                return;
            }
        }
    }
}

#[derive(Debug, Default)]
struct Progress {
    follower: IndexFollower,
    /// What was wanted when the follower last set out.
    aim: Option<(u64, Sighting)>,
}

impl SharedIndexes {
    /// Indexes that take about `max_bytes` together. One that is larger is read by itself.
    pub fn new(max_bytes: usize) -> Self {
        let max_bytes = max_bytes.min(MAX_BYTES);
        Self { open: Mutex::default(), room: Arc::new(Semaphore::new(max_bytes)), max_bytes }
    }

    /// Shows `look` the index of a row that was `seen`. If that `is_present`, it may be shown a later
    /// sighting that another strong read has made meanwhile.
    pub(crate) async fn read<T, F: Future<Output = Result<Response, Error>>>(
        &self,
        (key, seen, is_present): (&Key, Sighting, bool),
        fetch: impl Fn(DataRequest) -> F,
        look: impl FnOnce(&Sighting, &ReservationIndex) -> T,
    ) -> Result<T, Error> {
        let bytes =
            (seen.head.max_reservations() * BYTES_PER_RESERVATION).min(self.max_bytes) as u32;
        let (shared, number) =
            self.join((key.clone(), (!is_present).then_some(seen.head.written)), seen, bytes);
        let room = shared.room.get_or_init(|| self.find_room(&shared));
        timeout(ROOM_TIMEOUT, room).await.or(Err(Error::Overloaded))?;
        let Progress { follower, aim } = &mut *shared.progress.lock().await;
        loop {
            while let Some(request) = follower.request(MAX_ENTRIES) {
                let page = fetch(request).await?;
                follower.add_page(page).inspect_err(|_| *aim = None)?;
            }
            if let Some((_, sighting)) = aim.as_ref().filter(|(readers, _)| *readers >= number) {
                return Ok(look(sighting, follower.index()));
            }
            let (_, latest) = aim.insert(shared.wanted.lock().clone());
            follower.aim_at(key, &latest.head);
        }
    }

    /// Waits for room for a new index, and has the index kept from then on.
    async fn find_room(&self, new: &Arc<Shared>) -> OwnedSemaphorePermit {
        let at_once = self.room.clone().try_acquire_many_owned(new.bytes).ok();
        if at_once.is_none() || self.max_bytes - self.room.available_permits() > MAX_KEPT_BYTES {
            let open = self.open.lock();
            let others = open.values().filter_map(Weak::upgrade).filter(|it| !Arc::ptr_eq(it, new));
            others.for_each(|it| it.evicted.notify_one());
        }
        let permit = match at_once {
            Some(permit) => permit,
            None => {
                self.room.clone().acquire_many_owned(new.bytes).await.expect("it is never closed")
            }
        };
        tokio::spawn(new.clone().keep());
        permit
    }

    /// Adds a reader to an index, and gives its number there.
    fn join(&self, name: Name, seen: Sighting, bytes: u32) -> (Arc<Shared>, u64) {
        let mut open = self.open.lock();
        open.retain(|_, shared| shared.strong_count() > 0);
        // A stream of readers must not keep an index's room for good, while another index waits for it.
        let any_waits = open.values().filter_map(Weak::upgrade).any(|it| !it.room.initialized());
        let must_yield = |it: &Shared| any_waits && it.room.initialized();
        let is_outgrown = |it: &Shared| bytes > it.bytes + it.bytes / 4;
        let mut found = open.get(&name).and_then(Weak::upgrade);
        if let Some(old) = found.take_if(|it| must_yield(it) || is_outgrown(it)) {
            old.evicted.notify_one();
        }
        let shared = found.unwrap_or_else(|| {
            let (room, progress, evicted) = Default::default();
            Arc::new(Shared {
                wanted: Mutex::new((0, seen.clone())),
                bytes,
                room,
                progress,
                evicted,
            })
        });
        open.insert(name, Arc::downgrade(&shared));
        let (readers, latest) = &mut *shared.wanted.lock();
        if (seen.head.written, seen.at) > (latest.head.written, latest.at) {
            *latest = seen;
        }
        *readers += 1;
        (shared.clone(), *readers)
    }
}
