//! Requests that leave as bytes, which the router does not decode: tenures' prepares and decisions, and clients'
//! strong reads and plain commits.
//!
//! Nearly every one goes straight to a leaseholder or its relay, and is soon answered. All that the router keeps of it meanwhile
//! is its bytes and a short note. As soon as anything else happens to it, it becomes a [`Pending`]
//! request whose first copy is out, exactly as if it had been [submitted](Router::submit). So this file has no rules of
//! its own for failures.

use std::time::Duration;

use tally_types::{
    CallId, Forward, Map, NodeId, PackedRequest, Reply, Request, Response, Serial, Step, StepKind,
    Timestamp, Uptime, prefetch, prefetch_spare, testhooks::reached,
};

use super::Router;
use crate::{
    pending::{Owner, Pending, RESEND_AFTER, RequestState},
    search::RouteVersion,
};

/// The requests in a page have consecutive serial numbers, from a multiple of this.
const PAGE: usize = 64;
/// A page is decoded at this age if it has only a few requests left, so that stuck ones keep no others' bytes.
const MAX_STRAGGLER_AGE: Duration = Duration::from_millis(100);
const FEW: usize = PAGE / 8;
/// Any page is at this age. Decoding them all sooner would slow a caller further that had fallen behind.
const MAX_PAGE_AGE: Duration = Duration::from_millis(700);
const _: () = assert!(MAX_PAGE_AGE.as_millis() < RESEND_AFTER.as_millis());
/// So many emptied pages are kept, with no more room than plain transfers need.
const SPARE_PAGES: usize = 16;
const PAGE_BYTES: usize = PAGE * 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    /// Its bytes are a [`Step`].
    Prepare,
    /// The bytes of these are a [`PackedRequest`].
    Read,
    Commit,
}

#[derive(Debug)]
struct Note<T> {
    /// Taken as the request is answered or decoded.
    token: Option<T>,
    kind: Kind,
    to: NodeId,
    relayed: bool,
    at: Uptime,
    number: u64,
}

/// What is needed of a request only if it is decoded.
#[derive(Clone, Copy, Debug)]
struct Details {
    deadline: Uptime,
    version: RouteVersion,
    /// Where its bytes begin.
    start: usize,
}

#[derive(Debug)]
struct Page<T> {
    first: Serial,
    opened: Uptime,
    bytes: Vec<u8>,
    notes: Vec<Note<T>>,
    details: Vec<Details>,
    /// How many of the notes have their tokens.
    left: usize,
}

/// The requests that are out, and have not been decoded.
#[derive(Debug)]
pub(super) struct FirstCopies<T> {
    /// The page that is being filled. It is the only one of a router that is little used.
    filling: Option<Page<T>>,
    /// The others, by their serial numbers divided by [`PAGE`].
    full: Map<u64, Page<T>>,
    spare: Vec<Page<T>>,
}

#[inline]
fn split(serial: Serial) -> (u64, usize) {
    (u64::from(serial) / PAGE as u64, u64::from(serial) as usize % PAGE)
}

impl<T> FirstCopies<T> {
    pub fn new() -> Self {
        Self { filling: None, full: Map::default(), spare: Vec::new() }
    }

    fn pages(&self) -> impl Iterator<Item = &Page<T>> {
        self.full.values().chain(&self.filling)
    }

    /// Returns whether a page has a place for that number.
    #[inline]
    pub fn prefetch(&self, serial: Serial) -> bool {
        let (number, place) = split(serial);
        let filling = self.filling.as_ref().filter(|page| split(page.first).0 == number);
        let note = filling.or_else(|| self.full.get(&number)).and_then(|it| it.notes.get(place));
        note.map(prefetch).is_some()
    }

    /// Begins a page, and sets its numbers aside from those after `last`.
    #[inline(never)]
    fn open(&mut self, now: Uptime, last: &mut Serial) {
        if let Some(page) = self.filling.take_if(|page| page.left > 0) {
            let earlier = self.full.insert(split(page.first).0, page);
            assert!(earlier.is_none(), "serial numbers are new");
        }
        let first = last.plus((PAGE - split(*last).1) as u64);
        *last = first.plus(PAGE as u64 - 1);
        let (mut bytes, mut notes, mut details) =
            match self.filling.take().or_else(|| self.spare.pop()) {
                Some(Page { bytes, notes, details, .. }) => (bytes, notes, details),
                None if self.full.is_empty() => Default::default(),
                None => (
                    Vec::with_capacity(PAGE_BYTES / 4),
                    Vec::with_capacity(PAGE),
                    Vec::with_capacity(PAGE),
                ),
            };
        notes.clear();
        details.clear();
        bytes.clear();
        bytes.shrink_to(PAGE_BYTES);
        self.filling = Some(Page { first, opened: now, bytes, notes, details, left: 0 });
    }

    /// Keeps a request whose bytes `append` gives, under a number after `last`.
    #[inline(always)]
    fn keep(
        &mut self,
        last: &mut Serial,
        (note, deadline, version): (Note<T>, Uptime, RouteVersion),
        append: impl FnOnce(&mut Vec<u8>),
    ) -> CallId {
        if self.filling.as_ref().is_none_or(|page| page.notes.len() == PAGE || page.left == 0) {
            self.open(note.at, last);
        }
        let page = self.filling.as_mut().expect("there is one by now");
        let serial = page.first.plus(page.notes.len() as u64);
        page.notes.push(note);
        page.details.push(Details { deadline, version, start: page.bytes.len() });
        page.left += 1;
        append(&mut page.bytes);
        prefetch_spare(&mut page.notes);
        CallId::new(serial, 1)
    }

    /// Takes a request out, if it is here. Returns its token, with what `look` makes of its page and its place there.
    #[inline(always)]
    fn take<K>(
        &mut self,
        serial: Serial,
        look: impl FnOnce(&Page<T>, usize) -> K,
    ) -> Option<(T, K)> {
        let (number, place) = split(serial);
        let filling = self.filling.as_mut().filter(|page| split(page.first).0 == number);
        let page = filling.or_else(|| self.full.get_mut(&number))?;
        let token = page.notes.get_mut(place)?.token.take()?;
        let seen = look(page, place);
        page.left -= 1;
        if page.left == 0 {
            self.remove(number);
        }
        Some((token, seen))
    }

    #[inline(never)]
    fn remove(&mut self, number: u64) {
        self.spare.extend(self.full.remove(&number));
        self.spare.truncate(self.full.len().min(SPARE_PAGES));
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
        let way = self.clear_way(now, step.key(), Timestamp::MAX);
        match (way.filter(|(_, forward, _)| *forward == Forward::No), token) {
            (Some((to, ..)), None) => return Some((to, CallId::new(self.next_serial(), 1))),
            (Some((to, _, version)), Some(token)) => {
                let sent = (self.note_sent(now, to, Kind::Prepare, token), deadline, version);
                return Some((
                    to,
                    self.first_copies.keep(&mut self.serial, sent, |it| step.append_to(it)),
                ));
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

    /// As [`Self::submit`]. If nothing stands in the request's way, it returns the node, the id and the forwarding
    /// with which the caller must send it itself.
    #[inline]
    pub fn submit_packed(
        &mut self,
        now: Uptime,
        request: PackedRequest,
        deadline: Uptime,
        token: T,
    ) -> Option<(NodeId, CallId, Forward)> {
        // It must be decoded by the tick at which it would expire.
        let has_time = deadline > now + MAX_PAGE_AGE;
        let way = if has_time { self.clear_way(now, request.key(), Timestamp::MAX) } else { None };
        let Some((to, forward, version)) = way else {
            self.submit(now, request.unpack(), deadline, token);
            return None;
        };
        let kind = if request.is_write() { Kind::Commit } else { Kind::Read };
        let note = Note { relayed: forward != Forward::No, ..self.note_sent(now, to, kind, token) };
        let append = |bytes: &mut _| request.append_to(bytes);
        Some((
            to,
            self.first_copies.keep(&mut self.serial, (note, deadline, version), append),
            forward,
        ))
    }

    #[inline(always)]
    fn note_sent(&mut self, at: Uptime, to: NodeId, kind: Kind, token: T) -> Note<T> {
        self.submitted += 1;
        self.peers.budget.earn();
        let number = self.peers.sent(at, to, false);
        Note { token: Some(token), kind, to, relayed: false, at, number }
    }

    /// As [`Self::receive`], for a vote. If that ends a prepare which was never decoded, it returns the prepare's token, and
    /// the caller must hand the vote on itself.
    #[inline]
    pub fn receive_vote(&mut self, now: Uptime, from: NodeId, vote: Step) -> Option<T> {
        let token = self.finish_first_copy(now, from, vote.id);
        if token.is_none() {
            // One that does not decode counts as lost.
            self.receive(now, from, vote.to_reply().ok()?);
        }
        token
    }

    /// If a reply is a row or a record, and ends a request that was never decoded, it returns that request's token. The
    /// caller must then hand the reply on itself, and must otherwise [give](Self::receive) it to the router.
    #[inline]
    pub fn try_finish(&mut self, now: Uptime, from: NodeId, reply: &Reply) -> Option<T> {
        match reply.result {
            Ok(Response::Row { .. } | Response::Record(_)) => {
                self.finish_first_copy(now, from, reply.id)
            }
            _ => None,
        }
    }

    #[inline(always)]
    fn finish_first_copy(&mut self, now: Uptime, from: NodeId, id: CallId) -> Option<T> {
        let (token, ()) = self.first_copies.take(id.serial(), |page, place| {
            let Note { kind, to, at, number, .. } = page.notes[place];
            self.peers.settled(to, false);
            self.peers.answered(now, to, number);
            self.peers.timed(now, to, at);
            if kind == Kind::Commit {
                self.write_time = now - at;
            }
        })?;
        self.submitted -= 1;
        self.heard(now, from);
        Some(token)
    }

    /// Makes a request an ordinary one, if it is not one yet.
    pub(super) fn decode_first_copy(&mut self, serial: Serial) {
        let Some((token, mut pending)) = self.first_copies.take(serial, Page::decode) else {
            return;
        };
        reached("first copy decoded by its router");
        pending.owner = Owner::Caller(Some(token));
        self.sweep_at = self.sweep_at.min(pending.deadline).min(pending.first_sent + RESEND_AFTER);
        self.pending.insert(serial, pending);
    }

    /// The same for all that are with `node`.
    pub(super) fn decode_first_copies_with(&mut self, node: NodeId) {
        self.decode_first_copies(|_, note| note.to == node);
    }

    /// The same for those that have been out for a while.
    pub(super) fn decode_old_first_copies(&mut self, now: Uptime) {
        let is_old = |page: &Page<T>| {
            let limit = if page.left > FEW { MAX_PAGE_AGE } else { MAX_STRAGGLER_AGE };
            page.left > 0 && now - page.opened >= limit
        };
        if self.first_copies.pages().any(is_old) {
            self.decode_first_copies(|page, _| is_old(page));
            self.first_copies.full.shrink_to(4 * self.first_copies.full.len() + PAGE);
        }
    }

    fn decode_first_copies(&mut self, test: impl Fn(&Page<T>, &Note<T>) -> bool) {
        let mut serials = Vec::new();
        for page in self.first_copies.pages() {
            let notes =
                (0..).zip(&page.notes).filter(|(_, it)| it.token.is_some() && test(page, it));
            serials.extend(notes.map(|(place, _)| page.first.plus(place)));
        }
        serials.into_iter().for_each(|serial| self.decode_first_copy(serial));
    }
}

impl<T> Page<T> {
    /// The request at `place`, with no token.
    fn decode(&self, place: usize) -> Pending<T> {
        let Note { kind, to, relayed, at, number, .. } = self.notes[place];
        let Details { deadline, version, start } = self.details[place];
        let mut bytes = &self.bytes[start..];
        let request = match kind {
            Kind::Prepare => {
                Step::take(&mut bytes).and_then(|it| it.request().ok()).map(Request::from)
            }
            Kind::Read | Kind::Commit => PackedRequest::take(&mut bytes).map(PackedRequest::unpack),
        };
        let request = request.expect("this process packed it");
        let mut pending = Pending::new(request, Owner::Caller(None), deadline, None);
        pending.note_sent(at);
        pending.state = RequestState::Sent { to, at, number, version: Some(version) };
        Pending { relayed, ..pending }
    }
}
