//! The indexes of the rows that have too many reservations to list.
//!
//! A tenure rebuilds each from its row's history, which may lie in other ranges or in the archive. Only a write
//! that cannot be judged without the index waits for that. Intents settle meanwhile, so no rebuild holds up
//! the range's safe time.

use std::{mem, time::Duration};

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

#[derive(Debug, Default)]
pub(super) struct Indexes(Map<Key, Indexed>);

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
}

#[inline]
fn is_summarized(head: &Head) -> bool {
    head.row.as_ref().is_some_and(|row| row.reserved.is_summarized())
}

impl Indexed {
    fn start_rebuild(&mut self, key: &Key, head: &Head, out: &mut Outbox) {
        if self.index.is_none() && !self.is_asking {
            self.rebuild = Rebuild::new(key, head);
            self.ask(key, out);
        }
    }

    fn ask(&mut self, key: &Key, out: &mut Outbox) {
        let rebuild = self.rebuild.as_ref().expect("only a summary needs an index");
        out.ask(Asked::Reservations(key.clone()), rebuild.request(PAGE));
        self.is_asking = true;
    }
}

impl Indexes {
    /// The index of the row whose present head this is, if it has one.
    #[inline]
    pub fn get(&self, key: &Key, head: &Head) -> Option<&ReservationIndex> {
        if is_summarized(head) { self.0.get(key)?.index.as_ref() } else { None }
    }

    /// Keeps the row's index, or starts to rebuild it.
    #[inline]
    pub fn want(&mut self, key: &Key, head: &Head, now: Uptime, out: &mut Outbox) {
        if is_summarized(head) {
            let indexed = self.0.entry(key.clone()).or_default();
            indexed.used = None;
            if now >= indexed.may_retry {
                indexed.start_rebuild(key, head, out);
            }
        }
    }

    /// Has a write wait for its row's index.
    pub fn wait(&mut self, write: Write, head: &Head, out: &mut Outbox) {
        reached("write waits for an index");
        let indexed = self.0.entry(write.op.key.clone()).or_default();
        indexed.start_rebuild(&write.op.key, head, out);
        indexed.waiting.push(write);
    }

    /// As [`perform`], which every write must reach through here.
    #[inline]
    pub fn perform(
        &mut self,
        key: &Key,
        head: &mut Head,
        action: Action,
        at: Timestamp,
        cause: Option<Key>,
    ) -> Option<Version> {
        let known = if is_summarized(head) { self.0.get_mut(key) } else { None };
        let Some(Indexed { index, rebuild, .. }) = known else {
            let mut index = None;
            let version = perform(head, action, at, cause, &mut index);
            if index.is_some() {
                self.0.entry(key.clone()).or_default().index = index;
            }
            return version;
        };
        let version = perform(head, action, at, cause, index)?;
        rebuild.take_if(|rebuild| !rebuild.add_write(head));
        Some(version)
    }

    pub fn forget(&mut self, now: Uptime) {
        self.0.retain(|_, it| it.is_asking || now - *it.used.get_or_insert(now) < IDLE_TIMEOUT);
    }

    pub fn into_writes(self) -> impl Iterator<Item = Write> {
        self.0.into_values().flat_map(|indexed| indexed.waiting)
    }
}

impl Rows {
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
    }
}
