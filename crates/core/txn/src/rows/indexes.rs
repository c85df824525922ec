//! The indexes of the rows that have too many reservations to list.
//!
//! A tenure rebuilds each from its row's history, which may lie in other ranges or in the archive. Only a write
//! that cannot be judged without the index waits for that. Intents settle meanwhile, so no rebuild holds up
//! the range's safe time.
//!
//! All of a node's indexes have one budget. If they would take more, the node ranks their [claims](IndexClaim), and
//! denies room to the last. Those rows go by their summaries, until a write needs more.
//!
//! A row with no index makes no checkpoint, so each of its writes makes every rebuild longer. Once it is in *arrears*
//! by as many versions as it has reservations, it gets a turn in memory too, and makes up for them at 64 times the pace.

use std::{cmp::Reverse, mem, time::Duration};

use tally_types::{
    Action, Failure, Head, Key, Map, Rebuild, Rejection, ReservationIndex, Response, Timestamp,
    Uptime, Version, testhooks::reached,
};

use super::{Rows, contention::Closing, work::Write};
use crate::{
    LeaseGuard,
    outbox::{Asked, Outbox},
    row::perform,
};

/// How many versions a rebuild asks for at once.
const PAGE: u32 = 8192;
/// An index is dropped once its row has not needed it for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// After a rebuild has failed, only a write that needs the index starts another sooner than this.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How long an index that was rebuilt for its checkpoint is sure to stay.
const TURN: Duration = Duration::from_millis(500);
/// A row has at least this many writes between two such turns.
const MIN_ARREARS: usize = 256;

/// One tenure's indexes of reservations.
#[derive(Debug, Default)]
pub struct Indexes(Map<Key, Indexed>);

/// What an index asks of its node's memory. The lowest claim has the best right to it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct IndexClaim {
    need: Need,
    /// Its row's.
    pub key: Key,
    /// How many reservations it has, or would have, at most.
    pub size: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    /// Writes have waited for it since then, or its checkpoint has.
    Awaited(Uptime),
    /// It is in memory, or on its way there, and was last used then.
    Kept(Reverse<Uptime>),
    /// It displaces no other, or rows would take turns to rebuild their indexes for nothing.
    Wanted(Reverse<Uptime>),
}

#[derive(Debug, Default)]
struct Indexed {
    /// Up to date with the row's head, even if that has been evicted.
    index: Option<ReservationIndex>,
    rebuild: Option<Rebuild>,
    /// Whether a page has been asked for. Its rebuild may have become needless since.
    is_asking: bool,
    waiting: Vec<Write>,
    /// When the row last needed the index; `None` if that was since the last sweep.
    used: Option<Uptime>,
    may_retry: Uptime,
    /// When the first of the waiting writes came.
    awaited_since: Option<Uptime>,
    /// See [`IndexClaim::size`].
    size: usize,
    lacks_room: bool,
    /// For how many versions the row's checkpoint has yet to make up.
    arrears: usize,
    /// When that became too many, until it has had its turn.
    overdue_since: Option<Uptime>,
    turn_ends: Option<Uptime>,
}

#[inline]
fn is_summarized(head: &Head) -> bool {
    head.row.as_ref().is_some_and(|row| row.reserved.is_summarized())
}

impl Indexed {
    fn start_rebuild(&mut self, key: &Key, head: &Head, out: &mut Outbox) {
        self.size = head.max_reservations();
        if self.index.is_none() && !self.is_asking && !self.lacks_room {
            self.rebuild = Rebuild::new(key, head);
            self.ask(key, out);
        }
    }

    fn ask(&mut self, key: &Key, out: &mut Outbox) {
        let rebuild = self.rebuild.as_ref().expect("only a summary needs an index");
        out.ask(Asked::Reservations(key.clone()), rebuild.request(PAGE));
        self.is_asking = true;
    }

    /// Joins the line for a turn to make up arrears, or ends that turn.
    fn check_arrears(&mut self, now: Uptime) {
        if self.arrears >= self.size + MIN_ARREARS {
            self.overdue_since.get_or_insert(now);
        }
        if self.overdue_since.is_none() || self.lacks_room || self.is_asking {
            self.turn_ends = None;
        } else if now >= *self.turn_ends.get_or_insert(now + TURN) {
            // A checkpoint that has repeated every reservation is up to date.
            (self.overdue_since, self.turn_ends) = (None, None);
            self.arrears = self.arrears.min(self.size);
        }
    }
}

impl Indexes {
    /// The index of the row whose present head this is, if it has one.
    #[inline]
    pub(super) fn get(&self, key: &Key, head: &Head) -> Option<&ReservationIndex> {
        if is_summarized(head) { self.0.get(key)?.index.as_ref() } else { None }
    }

    /// Keeps the row's index, or starts to rebuild it.
    #[inline]
    pub(super) fn want(&mut self, key: &Key, head: &Head, now: Uptime, out: &mut Outbox) {
        if is_summarized(head) {
            let indexed = self.0.entry(key.clone()).or_default();
            indexed.used = None;
            if now >= indexed.may_retry {
                indexed.start_rebuild(key, head, out);
            }
        }
    }

    /// Has a write wait for its row's index.
    pub(super) fn wait(&mut self, write: Write, head: &Head, now: Uptime, out: &mut Outbox) {
        reached("write waits for an index");
        let indexed = self.0.entry(write.op.key.clone()).or_default();
        indexed.start_rebuild(&write.op.key, head, out);
        indexed.awaited_since.get_or_insert(now);
        indexed.waiting.push(write);
    }

    /// As [`perform`], which every write must reach through here.
    #[inline]
    pub(super) fn perform(
        &mut self,
        key: &Key,
        head: &mut Head,
        action: Action,
        at: Timestamp,
        cause: Option<Key>,
    ) -> Option<Version> {
        let known = if is_summarized(head) { self.0.get_mut(key) } else { None };
        let Some(Indexed { index, rebuild, arrears, lacks_room, .. }) = known else {
            let mut index = None;
            let version = perform(head, action, at, cause, &mut index);
            if index.is_some() {
                let indexed = self.0.entry(key.clone()).or_default();
                (indexed.index, indexed.size) = (index, head.max_reservations());
            }
            return version;
        };
        if let Some(index) = index.as_mut().filter(|_| *arrears > 0) {
            *arrears = arrears.saturating_sub(index.hurry_checkpoint());
        }
        let version = perform(head, action, at, cause, index)?;
        *arrears += usize::from(*lacks_room && index.is_none());
        rebuild.take_if(|rebuild| !rebuild.add_write(head));
        Some(version)
    }

    /// Drops the idle ones, and keeps the time of turns.
    pub(super) fn sweep(&mut self, now: Uptime) {
        self.0.retain(|_, it| {
            it.check_arrears(now);
            it.is_asking
                || !it.waiting.is_empty()
                || now - *it.used.get_or_insert(now) < IDLE_TIMEOUT
        });
    }

    /// How many reservations they would have together, if all had room.
    pub fn size(&self) -> usize {
        self.0.values().map(|indexed| indexed.size).sum()
    }

    /// Each one's claim to memory.
    pub fn claims(&self) -> impl Iterator<Item = IndexClaim> {
        self.0.iter().map(|(key, indexed)| {
            let used = Reverse(indexed.used.unwrap_or(Uptime::MAX));
            let need = match indexed.awaited_since.into_iter().chain(indexed.overdue_since).min() {
                Some(since) => Need::Awaited(since),
                None if indexed.index.is_some() || indexed.rebuild.is_some() => Need::Kept(used),
                None => Need::Wanted(used),
            };
            IndexClaim { need, key: key.clone(), size: indexed.size }
        })
    }

    /// Drops the index of each row that `lacks_room`, and rebuilds none of those until the next call.
    pub fn share_room(&mut self, lacks_room: impl Fn(&Key) -> bool) {
        for (key, indexed) in &mut self.0 {
            indexed.lacks_room = lacks_room(key);
            if indexed.lacks_room {
                reached("index of reservations lacks room");
                if indexed.rebuild.take().is_some() {
                    // An earlier tenure may have left arrears.
                    indexed.arrears = indexed.arrears.max(indexed.size);
                }
                indexed.index = None;
            }
        }
    }

    pub(super) fn into_writes(self) -> impl Iterator<Item = Write> {
        self.0.into_values().flat_map(|indexed| indexed.waiting)
    }
}

impl Rows {
    pub fn indexes(&mut self) -> &mut Indexes {
        &mut self.indexes
    }

    /// Tries the writes again whose indexes have been given room. That starts their rebuilds.
    pub fn retry_with_room(&mut self, guard: &mut LeaseGuard, out: &mut Outbox) {
        let is_due = |it: &Indexed| !it.waiting.is_empty() && !it.is_asking && !it.lacks_room;
        let due = self.indexes.0.iter().filter(|(_, indexed)| is_due(indexed));
        for key in Vec::from_iter(due.map(|(key, _)| key.clone())) {
            self.end_wait(guard, &key, None, out);
        }
    }

    /// Takes a page of history that a rebuild asked for. After the last, the waiting writes are tried again.
    pub fn rebuild_index(
        &mut self,
        guard: &mut LeaseGuard,
        key: &Key,
        page: Result<Response, Failure>,
        out: &mut Outbox,
    ) {
        let indexed = self.indexes.0.get_mut(key).expect("it is kept while it asks");
        indexed.is_asking = false;
        let mut failure = None;
        if let Some(rebuild) = &mut indexed.rebuild {
            match page.and_then(|page| rebuild.add_page(page)) {
                Ok(false) => return indexed.ask(key, out),
                Ok(true) => {
                    reached("index of reservations rebuilt");
                    indexed.index = indexed.rebuild.take().map(Rebuild::finish);
                }
                Err(why) => {
                    (indexed.rebuild, indexed.may_retry) = (None, guard.uptime + RETRY_PAUSE);
                    failure = Some(why);
                }
            }
        }
        self.end_wait(guard, key, failure, out);
    }

    fn end_wait(
        &mut self,
        guard: &mut LeaseGuard,
        key: &Key,
        failure: Option<Failure>,
        out: &mut Outbox,
    ) {
        const KEPT: &str = "only a sweep forgets an index";
        for write in mem::take(&mut self.indexes.0.get_mut(key).expect(KEPT).waiting) {
            self.waiters -= 1;
            match failure {
                None => self.retry(guard, write, Closing::IfBusy, out),
                Some(Failure::Archive(fault)) => {
                    write.writer.reject(Rejection::Archive(fault), out)
                }
                Some(_) => write.writer.reject(Rejection::Unavailable, out),
            }
        }
        // Writes that must wait again keep their place in line.
        let indexed = self.indexes.0.get_mut(key).expect(KEPT);
        indexed.awaited_since.take_if(|_| indexed.waiting.is_empty());
    }
}
