//! The indexes of the rows that have too many reservations to list.
//!
//! A tenure rebuilds each from its row's history, which may lie in other ranges or in the archive. Only a write
//! that cannot be judged without the index waits for that. Intents settle meanwhile, so no rebuild holds up
//! the range's safe time.
//!
//! All of a node's indexes have one budget. If they would take more, the node ranks their [claims](IndexClaim), and
//! denies room to the last. Those rows go by their summaries. A write that names one reservation, as a void does, has the
//! history *searched* for it. That is a rebuild which keeps nothing else, and so needs no room. A write that
//! needs the exact sum, as a refusal may, has it from the *schedule of lapses* that the index left behind, which is about a
//! hundredth of its size. Only if there is none, or that has run out, does the write wait in line for room.
//!
//! A row with no index makes no checkpoint, so each of its writes makes every rebuild longer. Once it is in *arrears*
//! by as many versions as it has reservations, it gets a turn in memory too, and makes up for them at 64 times the pace.

use std::{cmp::Reverse, collections::BTreeSet, mem, time::Duration};

use tally_types::{
    Action, Failure, Head, Key, Map, Op, Rebuild, Rejection, Reservation, ReservationIndex,
    Response, Set, Timestamp, Uptime, Version, testhooks::reached,
};

use super::{Rows, contention::Closing, work::Write};
use crate::{
    LeaseGuard,
    outbox::{Asked, Outbox},
    row::{Known, perform},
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
/// How long the result of a search is kept, for the retries of a write that could not wait for it. For as long after
/// a write has named a reservation, its row has a better claim than those with only plain writes.
const RECENTLY: Duration = Duration::from_secs(10);

/// One tenure's indexes of reservations.
#[derive(Debug, Default)]
pub struct Indexes(Map<Key, Indexed>);

/// What an index asks of its node's memory.
#[derive(Clone, Debug)]
pub struct IndexClaim {
    need: Need,
    /// Since when its checkpoint has waited for a turn.
    overdue_since: Option<Uptime>,
    /// Its row's.
    key: Key,
    /// How many reservations it has, or would have, at most.
    size: usize,
}

impl IndexClaim {
    /// The rows that get none of a node's `room`. The best claim always gets some, however large it is.
    pub fn deny(mut claims: Vec<Self>, mut room: usize) -> Set<Key> {
        // Checkpoints take their turns one at a time, or they would displace every index that is in use.
        let overdue = claims.iter_mut().filter_map(|claim| Some((claim.overdue_since?, claim)));
        if let Some((since, first)) = overdue.min_by_key(|(since, it)| (*since, it.key.clone())) {
            first.need = first.need.min(Need::Awaited(since));
        }
        claims.sort_unstable_by(|a, b| (a.need, &a.key).cmp(&(b.need, &b.key)));
        let mut denied = Set::default();
        for (place, claim) in claims.into_iter().enumerate() {
            if place == 0 || claim.size <= room {
                room = room.saturating_sub(claim.size);
            } else {
                denied.insert(claim.key);
            }
        }
        denied
    }
}

/// The lowest has the best right to memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    /// Writes have waited for it since then, or its checkpoint has.
    Awaited(Uptime),
    /// Its row can do without it.
    Useful {
        /// No write has named a reservation lately, so it would spare no searches.
        is_plain: bool,
        /// It is not in memory, nor on its way there. So it displaces none of its kind, or rows would take turns to
        /// rebuild their indexes for nothing.
        is_absent: bool,
        used: Reverse<Uptime>,
    },
}

#[derive(Debug, Default)]
struct Indexed {
    /// Up to date with the row's head, even if that has been evicted.
    known: Known,
    rebuild: Option<Rebuild>,
    /// The reservations that writes have asked for. They outlast those writes, so that no retry is too late for every search.
    sought: BTreeSet<Reservation>,
    /// When a write last named a reservation, if that was recently.
    named: Option<Uptime>,
    /// Whether a page has been asked for. Its rebuild may have become needless since.
    is_asking: bool,
    waiting: Vec<Write>,
    /// When the row last needed the index; `None` if that was since the last sweep.
    used: Option<Uptime>,
    may_retry: Uptime,
    /// When the first of the writes came that wait for the whole index.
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
        let may_start = !self.lacks_room || !self.sought.is_empty();
        if self.known.index.is_none() && !self.is_asking && may_start {
            self.rebuild = Rebuild::new(key, head);
            self.ask(key, out);
        }
    }

    fn ask(&mut self, key: &Key, out: &mut Outbox) {
        let rebuild = self.rebuild.as_ref().expect("only a summary needs an index");
        out.ask(Asked::Reservations(key.clone()), rebuild.request(PAGE));
        self.is_asking = true;
    }

    /// Without room, a rebuild goes on only as a search.
    fn fit_rebuild(&mut self) {
        match &mut self.rebuild {
            _ if !self.lacks_room => {}
            Some(rebuild) if !self.sought.is_empty() => rebuild.narrow(&self.sought),
            rebuild => *rebuild = None,
        }
    }

    fn finish_rebuild(&mut self, now: Uptime) {
        let rebuild = self.rebuild.take().expect("it has had its last page");
        if rebuild.is_search() {
            reached("reservations searched for");
            rebuild.finish_search(&mut self.known.found, now);
            self.sought.retain(|each| !self.known.found.knows(each));
        } else {
            reached("index of reservations rebuilt");
            self.known.index = Some(rebuild.finish());
            self.sought.clear();
        }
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
        self.known(key, head)?.index.as_ref()
    }

    /// All that is known of that row's reservations.
    #[inline]
    pub(super) fn known(&self, key: &Key, head: &Head) -> Option<&Known> {
        if is_summarized(head) { Some(&self.0.get(key)?.known) } else { None }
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

    /// As [`Self::want`], for a write.
    #[inline]
    pub(super) fn want_for(&mut self, op: &Op, head: &Head, now: Uptime, out: &mut Outbox) {
        if is_summarized(head)
            && let Some(reservation) = op.action.reservation()
        {
            let Indexed { named, known, .. } = self.0.entry(op.key.clone()).or_default();
            *named = Some(now);
            if let Some(index) = &known.index {
                known.found.copy(reservation, index, now);
            }
        }
        self.want(&op.key, head, now, out);
    }

    /// Has a write wait for its row's index if that has room, and otherwise for a search.
    pub(super) fn search(&mut self, write: Write, head: &Head, out: &mut Outbox) {
        reached("write waits for its reservation");
        let indexed = self.0.entry(write.op.key.clone()).or_default();
        indexed.sought.insert(*write.op.action.reservation().expect("it names one"));
        indexed.start_rebuild(&write.op.key, head, out);
        indexed.waiting.push(write);
    }

    /// Has a write wait for its row's whole index.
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
        let indexed = if is_summarized(head) { self.0.get_mut(key) } else { None };
        let Some(Indexed { known, rebuild, arrears, lacks_room, .. }) = indexed else {
            let mut known = Known::default();
            let version = perform(head, action, at, cause, &mut known);
            if known.index.is_some() {
                let indexed = self.0.entry(key.clone()).or_default();
                // Whatever was found before the row had a list is out of date.
                (indexed.known, indexed.size) = (known, head.max_reservations());
            }
            return version;
        };
        if let Some(index) = known.index.as_mut().filter(|_| *arrears > 0) {
            *arrears = arrears.saturating_sub(index.hurry_checkpoint());
        }
        let version = perform(head, action, at, cause, known)?;
        *arrears += usize::from(*lacks_room && known.index.is_none());
        rebuild.take_if(|rebuild| !rebuild.add_write(head));
        Some(version)
    }

    /// Drops the idle ones, and keeps the time of turns.
    pub(super) fn sweep(&mut self, now: Uptime) {
        self.0.retain(|_, it| {
            it.check_arrears(now);
            it.known.found.forget_older(RECENTLY, now);
            it.named.take_if(|named| now - *named >= RECENTLY);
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
            let is_rebuilding = !indexed.lacks_room && indexed.rebuild.is_some();
            let useful = Need::Useful {
                is_plain: indexed.named.is_none(),
                is_absent: indexed.known.index.is_none() && !is_rebuilding,
                used: Reverse(indexed.used.unwrap_or(Uptime::MAX)),
            };
            let need = indexed.awaited_since.map_or(useful, Need::Awaited);
            IndexClaim {
                need,
                overdue_since: indexed.overdue_since,
                key: key.clone(),
                size: indexed.size,
            }
        })
    }

    /// Drops the index of each row that `lacks_room`, and rebuilds none of those until the next call.
    pub fn share_room(&mut self, lacks_room: impl Fn(&Key) -> bool) {
        for (key, indexed) in &mut self.0 {
            let had_room = !mem::replace(&mut indexed.lacks_room, lacks_room(key));
            if indexed.lacks_room {
                reached("index of reservations lacks room");
                if had_room && indexed.rebuild.is_some() {
                    // An earlier tenure may have left arrears.
                    indexed.arrears = indexed.arrears.max(indexed.size);
                }
                if let Some(index) = indexed.known.index.take() {
                    indexed.known.found.succeed(index);
                }
                indexed.fit_rebuild();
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
        indexed.fit_rebuild();
        let mut failure = None;
        if let Some(rebuild) = &mut indexed.rebuild {
            match page.and_then(|page| rebuild.add_page(page)) {
                Ok(false) => return indexed.ask(key, out),
                Ok(true) => indexed.finish_rebuild(guard.uptime),
                Err(why) => {
                    (indexed.rebuild, indexed.may_retry) = (None, guard.uptime + RETRY_PAUSE);
                    indexed.sought.clear();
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
        let indexed = self.indexes.0.get_mut(key).expect(KEPT);
        let place = indexed.awaited_since.take();
        for write in mem::take(&mut indexed.waiting) {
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
        indexed.awaited_since = indexed.awaited_since.map(|now| place.unwrap_or(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overdue_checkpoints_take_one_turn_at_a_time_and_leave_room_for_a_pool_with_voids() {
        let (mut indexes, key) = (Indexes::default(), |pool: u8| Key::new(&[pool]));
        let second = |count: u8| Some(Uptime::ZERO + Duration::from_secs(count.into()));
        let pool = || Indexed { size: 10, ..Indexed::default() };
        for number in 0..5 {
            indexes.0.insert(key(number), Indexed { overdue_since: second(5 - number), ..pool() });
        }
        indexes.0.insert(key(5), Indexed { named: second(9), used: second(9), ..pool() });
        let denied = IndexClaim::deny(indexes.claims().collect(), 20);
        assert_eq!(denied, (0..4).map(key).collect());
    }
}
