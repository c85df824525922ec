//! Prepares and decisions that leave as [`Step`]s, which the router does not decode.
//!
//! Nearly every prepare goes straight to a leaseholder, which soon votes. All that the router keeps of it meanwhile
//! is its bytes and a short note. As soon as anything else happens to it, it becomes a [`Pending`]
//! request whose first copy is out, exactly as if it had been [submitted](Router::submit). So this file has no rules of
//! its own for failures.

use std::time::Duration;

use tally_types::{
    CallId, Map, NodeId, Serial, Step, StepKind, Steps, Timestamp, Uptime, testhooks::reached,
};

use super::{Router, next_hop::clear_leader};
use crate::{
    pending::{Owner, Pending, RESEND_AFTER, RequestState},
    search::RouteVersion,
};

/// The prepares in a page have consecutive serial numbers, from a multiple of this.
const PAGE: usize = 64;
/// A page that is this old is decoded, so that one stuck prepare keeps no others' bytes.
const MAX_PAGE_AGE: Duration = Duration::from_millis(100);
/// So many emptied pages are kept, with no more room than plain transfers need.
const SPARE_PAGES: usize = 4;
const PAGE_BYTES: usize = 2 * PAGE * Steps::USUAL_BYTES;

#[derive(Debug)]
struct Note<T> {
    token: T,
    to: NodeId,
    at: Uptime,
    deadline: Uptime,
    number: u64,
    version: RouteVersion,
    /// Where its bytes begin.
    start: usize,
}

#[derive(Debug)]
struct Page<T> {
    opened: Uptime,
    steps: Steps,
    /// Each is taken as its prepare is answered or decoded.
    notes: Vec<Option<Note<T>>>,
    left: usize,
}

/// The prepares that are out, and have not been decoded.
#[derive(Debug)]
pub(super) struct FirstCopies<T> {
    /// By their serial numbers, divided by [`PAGE`].
    pages: Map<u64, Page<T>>,
    /// The next serial number in the page that is being filled.
    next: Option<Serial>,
    spare: Vec<Page<T>>,
}

fn split(serial: Serial) -> (u64, usize) {
    (u64::from(serial) / PAGE as u64, u64::from(serial) as usize % PAGE)
}

impl<T> FirstCopies<T> {
    pub fn new() -> Self {
        Self { pages: Map::default(), next: None, spare: Vec::new() }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    fn open(&mut self, now: Uptime, first: Serial) {
        let new = || {
            let (steps, notes) = (Steps::with_room(PAGE_BYTES), Vec::with_capacity(PAGE));
            Page { opened: now, steps, notes, left: 0 }
        };
        let page = Page { opened: now, ..self.spare.pop().unwrap_or_else(new) };
        assert!(self.pages.insert(split(first).0, page).is_none(), "serial numbers are new");
    }

    /// Takes a prepare out, if it is here, and gives `keep` its bytes.
    #[inline]
    fn take<K>(
        &mut self,
        serial: Serial,
        keep: impl FnOnce(&Steps, usize) -> K,
    ) -> Option<(Note<T>, K)> {
        let (number, place) = split(serial);
        let page = self.pages.get_mut(&number)?;
        let note = page.notes.get_mut(place)?.take()?;
        let kept = keep(&page.steps, note.start);
        page.left -= 1;
        if page.left == 0 {
            self.close(number);
        }
        Some((note, kept))
    }

    fn close(&mut self, number: u64) {
        let mut page = self.pages.remove(&number).expect("it is open");
        self.next.take_if(|next| split(*next).0 == number);
        if self.spare.len() < SPARE_PAGES {
            page.notes.clear();
            page.steps.clear(PAGE_BYTES);
            self.spare.push(page);
        }
    }
}

impl<T> Router<T> {
    /// As [`Self::submit`] for a prepare, which has a `token`, and as [`Self::notify`] for a decision. If nothing stands in
    /// its way, it returns the node and the id with which the caller must send the step itself.
    #[inline]
    pub fn submit_step(
        &mut self,
        now: Uptime,
        step: Step,
        deadline: Uptime,
        token: Option<T>,
    ) -> Option<(NodeId, CallId)> {
        assert_eq!(token.is_some(), step.kind == StepKind::Prepare, "only a prepare is answered");
        match (self.direct_way(now, step.key()), token) {
            (Some((to, _)), None) => return Some((to, CallId::new(self.next_serial(), 1))),
            (Some((to, version)), Some(token)) => {
                let (number, start) = (self.peers.sent(now, to, false), 0);
                let note = Note { token, to, at: now, deadline, number, version, start };
                return Some((to, CallId::new(self.keep(step, note), 1)));
            }
            (None, token) => {
                let request = step.request().expect("a tenure packed it").into();
                match token {
                    Some(token) => self.submit(now, request, deadline, token),
                    None => self.notify(now, request, deadline),
                }
            }
        }
        None
    }

    /// The leaseholder of a row, unless a search, a suspicion, a detour or a relay is in the way.
    #[inline]
    fn direct_way(&mut self, now: Uptime, key: &[u8]) -> Option<(NodeId, RouteVersion)> {
        let route = self.routes.find(key, Timestamp::MAX)?;
        let leader = clear_leader(route, &self.searches, &mut self.peers)?;
        let relay = self.relays.choose(now, route, Some(leader), self.home, &mut self.peers);
        relay.is_none().then(|| (leader, RouteVersion::of(route)))
    }

    #[inline]
    fn keep(&mut self, step: Step, note: Note<T>) -> Serial {
        let serial = self.first_copies.next.unwrap_or_else(|| self.open_page(note.at));
        let (number, place) = split(serial);
        let page = self.first_copies.pages.get_mut(&number).expect("it is being filled");
        assert_eq!(page.notes.len(), place, "a page is filled in order");
        page.notes.push(Some(Note { start: page.steps.bytes(), ..note }));
        page.steps.push(step.with_id(CallId::new(serial, 1)));
        page.left += 1;
        self.first_copies.next = (place + 1 < PAGE).then(|| serial.next());
        self.submitted += 1;
        serial
    }

    /// Sets a page's serial numbers aside, and returns the first.
    fn open_page(&mut self, now: Uptime) -> Serial {
        while split(self.next_serial()).1 != 0 {}
        let first = self.serial;
        (1..PAGE).for_each(|_| _ = self.next_serial());
        self.first_copies.open(now, first);
        first
    }

    /// As [`Self::receive`], for a vote. If that ends a prepare which was never decoded, it returns the prepare's token, and
    /// the caller must hand the vote on itself.
    #[inline]
    pub fn receive_vote(&mut self, now: Uptime, from: NodeId, vote: Step) -> Option<T> {
        let Some((note, ())) = self.first_copies.take(vote.id.serial(), |_, _| ()) else {
            // One that does not decode counts as lost.
            self.receive(now, from, vote.to_reply().ok()?);
            return None;
        };
        self.submitted -= 1;
        self.peers.settled(note.to, false);
        self.peers.answered(now, note.to, note.number);
        self.heard(now, from);
        Some(note.token)
    }

    /// Makes a prepare an ordinary request, if it is not one yet.
    pub(super) fn decode_first_copy(&mut self, serial: Serial) {
        let decode = |steps: &Steps, start| steps.at(start).request().expect("a tenure packed it");
        let Some((note, request)) = self.first_copies.take(serial, decode) else { return };
        reached("prepare decoded by its router");
        let Note { token, to, at, deadline, number, version, start: _ } = note;
        let mut pending = Pending::new(request.into(), Owner::Caller(Some(token)), deadline, None);
        pending.note_sent(at);
        pending.state = RequestState::Sent { to, at, number, version: Some(version) };
        self.pending.insert(serial, pending);
        self.sweep_at = self.sweep_at.min(deadline).min(at + RESEND_AFTER);
    }

    /// The same for all that are with `node`.
    pub(super) fn decode_first_copies_with(&mut self, node: NodeId) {
        self.decode_first_copies(|_, note| note.to == node);
    }

    /// The same for those that have been out for a while.
    pub(super) fn decode_old_first_copies(&mut self, now: Uptime) {
        let is_old = |page: &Page<T>| now - page.opened >= MAX_PAGE_AGE;
        if self.first_copies.pages.values().any(is_old) {
            self.decode_first_copies(|page, _| is_old(page));
            self.first_copies.pages.shrink_to(4 * self.first_copies.pages.len() + PAGE);
        }
    }

    fn decode_first_copies(&mut self, test: impl Fn(&Page<T>, &Note<T>) -> bool) {
        let mut serials = Vec::new();
        for page in self.first_copies.pages.values() {
            let notes = page.notes.iter().flatten().filter(|note| test(page, note));
            serials.extend(notes.map(|note| page.steps.at(note.start).id.serial()));
        }
        serials.into_iter().for_each(|serial| self.decode_first_copy(serial));
    }
}
