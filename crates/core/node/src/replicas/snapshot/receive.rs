//! The receiver's side of a snapshot, until the engine has set all of it aside.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::RngExt;
use tally_range::RangeState;
use tally_storage::{Answer, Handle, LogPoint, Query, Supplement};
use tally_types::{NodeId, RangeId, Span, Uptime, testhooks::reached};

use super::{KeepAlive, MAX_CONCURRENT_SNAPSHOTS, STEP_TIMEOUT, SnapshotContext};
use crate::{net::frame::SnapshotStep, store::queries::Job};

/// A gap is filled in small chunks, since the sender can most likely read what follows it.
const GAP_CHUNK_BYTES: usize = 64 << 10;

/// Snapshots by their sender, and the id that this node drew for them.
#[derive(Debug, Default)]
pub(crate) struct Receiver(BTreeMap<(NodeId, u64), IncomingSnapshot>);

/// Who has offered a snapshot.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Origin {
    Leader,
    Rescue { is_of_known_lineage: bool },
}

#[derive(Debug)]
struct IncomingSnapshot {
    /// The sender's id for its offer.
    offer: u64,
    range: RangeId,
    origin: Origin,
    /// It is thrown away as soon as the engine has finished with its area.
    is_dropped: bool,
    area: Handle,
    /// The number of the next chunk.
    number: u64,
    /// When that chunk was asked for. `None` while the engine stages the chunk before it.
    asked: Option<Uptime>,
    staging: KeepAlive,
    state: Option<Bytes>,
    /// This node's own data, for filling the sender's gaps.
    own: Option<OwnView>,
    /// Where the next chunk starts, if the last filled a gap.
    resume: Option<Bytes>,
    own_catalog: OwnCatalog,
}

/// A node that fills a gap adds its own catalog of the archive, since it may have evicted records there
/// that the sender has not.
#[derive(Debug)]
enum OwnCatalog {
    Unneeded,
    /// The rest of it, from there on, comes before the sender's next chunk.
    Due(Span, Option<Bytes>),
    Added,
}

#[derive(Clone, Copy, Debug)]
struct OwnView {
    view: Handle,
    pinned_in: u64,
    applied: LogPoint,
}

impl OwnView {
    fn read(self, span: Span, part: Supplement, job: Job, context: &mut SnapshotContext) {
        let query = Query::Supplement { view: self.view, span, part, max_bytes: GAP_CHUNK_BYTES };
        context.queries.ask_after(self.pinned_in, query, job);
    }
}

impl IncomingSnapshot {
    fn release_own(&self, context: &mut SnapshotContext) {
        self.own.into_iter().for_each(|own| context.release(own.view));
    }

    fn abandon(self, (from, id): (NodeId, u64), context: &mut SnapshotContext) {
        self.release_own(context);
        context.release(self.area);
        context.tell(from, id, SnapshotStep::End);
    }
}

impl Receiver {
    /// Answers an offer. `is_wanted` says whether the node needs the snapshot and could install it.
    pub fn offered(
        &mut self,
        (from, offer): (NodeId, u64),
        range: RangeId,
        origin: Origin,
        is_wanted: bool,
        context: &mut SnapshotContext,
    ) {
        if self.0.values().any(|incoming| incoming.offer == offer) {
            return;
        }
        let busy =
            self.0.len() >= MAX_CONCURRENT_SNAPSHOTS || self.0.values().any(|it| it.range == range);
        if busy || !is_wanted {
            return context.tell(from, offer, SnapshotStep::End);
        }
        let incoming = IncomingSnapshot {
            offer,
            range,
            origin,
            is_dropped: false,
            area: context.queries.new_handle(),
            number: 0,
            asked: Some(context.host.uptime),
            staging: KeepAlive::default(),
            state: None,
            own: None,
            resume: None,
            own_catalog: OwnCatalog::Unneeded,
        };
        let id = context.host.rng.random();
        self.0.insert((from, id), incoming);
        context.tell(from, offer, SnapshotStep::Accept(id));
    }

    /// Pins the node's own replica, which has applied up to `applied`, if that offer was just taken.
    pub fn pin_own(&mut self, offer: u64, applied: LogPoint, context: &mut SnapshotContext) {
        if let Some(incoming) = self.0.values_mut().find(|it| it.offer == offer && it.own.is_none())
        {
            let (view, pinned_in) = (context.pin(), context.engine.last_cut());
            incoming.own = Some(OwnView { view, pinned_in, applied });
        }
    }

    /// The sender cannot read a chunk. Replicas that have applied the same entry have the same history.
    pub fn fill_gap(
        &mut self,
        key @ (from, id): (NodeId, u64),
        number: u64,
        (resume, state): (Option<Bytes>, Bytes),
        context: &mut SnapshotContext,
    ) {
        let is_awaited =
            |next: &&mut IncomingSnapshot| next.number == number && next.asked.is_some();
        let Some(incoming) = self.0.get_mut(&key).filter(is_awaited) else { return };
        let theirs = RangeState::decode(&state).expect(tally_types::wire::ANOTHER_FORMAT);
        let Some(own) = incoming.own.filter(|own| own.applied == theirs.applied) else {
            return self.0.remove(&key).expect("it was just seen").abandon(key, context);
        };
        (incoming.number, incoming.asked, incoming.state) = (number + 1, None, Some(state));
        incoming.staging = KeepAlive::new(context.host.uptime);
        let span = theirs.descriptor.span.clone();
        if theirs.archive.has_history() && matches!(incoming.own_catalog, OwnCatalog::Unneeded) {
            incoming.own_catalog = OwnCatalog::Due(span.clone(), None);
        }
        own.read(span, Supplement::Gap(resume), Job::FillGap(from, id), context);
    }

    /// Takes the chunk that the node has read for itself.
    pub fn gap_read(&mut self, key: (NodeId, u64), answer: Answer, context: &mut SnapshotContext) {
        let Some(mut incoming) = self.0.remove(&key) else { return };
        let Answer::Chunk { chunk, resume } = answer else { return incoming.abandon(key, context) };
        reached("gap in a snapshot filled");
        // Only the last chunk comes with the state.
        incoming.state.take_if(|_| resume.is_some());
        incoming.resume = resume;
        context.queries.ask(Query::Stage { area: incoming.area, chunk }, Job::Stage(key.0, key.1));
        self.0.insert(key, incoming);
    }

    /// Takes a chunk of the node's own catalog.
    pub fn catalog_read(
        &mut self,
        key: (NodeId, u64),
        answer: Answer,
        context: &mut SnapshotContext,
    ) {
        let Some(mut incoming) = self.0.remove(&key) else { return };
        let Answer::Chunk { chunk, resume } = answer else { return incoming.abandon(key, context) };
        incoming.own_catalog = match incoming.own_catalog {
            OwnCatalog::Due(span, _) if resume.is_some() => OwnCatalog::Due(span, resume),
            _ => OwnCatalog::Added,
        };
        context.queries.ask(Query::Stage { area: incoming.area, chunk }, Job::Stage(key.0, key.1));
        self.0.insert(key, incoming);
    }

    pub fn stage(
        &mut self,
        (from, id): (NodeId, u64),
        number: u64,
        chunk: Bytes,
        state: Option<Bytes>,
        context: &mut SnapshotContext,
    ) {
        let is_awaited =
            |next: &&mut IncomingSnapshot| next.number == number && next.asked.is_some();
        let Some(incoming) = self.0.get_mut(&(from, id)).filter(is_awaited) else { return };
        (incoming.number, incoming.asked, incoming.state) = (number + 1, None, state);
        incoming.staging = KeepAlive::new(context.host.uptime);
        context.queries.ask(Query::Stage { area: incoming.area, chunk }, Job::Stage(from, id));
    }

    /// Takes the engine's answer to a chunk. After the last chunk, returns the range's state, its
    /// origin, and the handle of its data, which the caller must install or release.
    pub fn staged(
        &mut self,
        (from, id): (NodeId, u64),
        answer: &Answer,
        context: &mut SnapshotContext,
    ) -> Option<(RangeState, Origin, Handle)> {
        let mut incoming = self.0.remove(&(from, id))?;
        let staged = *answer == Answer::Staged && !incoming.is_dropped;
        if staged && incoming.state.is_none() {
            if let (OwnCatalog::Due(span, resume), Some(own)) =
                (&incoming.own_catalog, incoming.own)
            {
                let part = Supplement::Catalog(resume.clone());
                own.read(span.clone(), part, Job::OwnCatalog(from, id), context);
            } else {
                incoming.asked = Some(context.host.uptime);
                let (number, resume) = (incoming.number, incoming.resume.take());
                let from_there = |resume| SnapshotStep::NextFrom { number, resume };
                context.tell(from, id, resume.map_or(SnapshotStep::Next(number), from_there));
            }
            self.0.insert((from, id), incoming);
            return None;
        }
        incoming.release_own(context);
        context.tell(from, id, SnapshotStep::End);
        let state = match incoming.state {
            Some(state) if staged => {
                Some(RangeState::decode(&state).expect(tally_types::wire::ANOTHER_FORMAT))
            }
            _ => None,
        };
        if state.is_none() {
            context.release(incoming.area);
        }
        Some((state?, incoming.origin, incoming.area))
    }

    /// The sender is still working on the chunk that was asked for.
    pub fn sender_is_busy(&mut self, key: (NodeId, u64), now: Uptime) {
        if let Some(IncomingSnapshot { asked: Some(asked), .. }) = self.0.get_mut(&key) {
            *asked = now;
        }
    }

    pub fn is_being_rescued(&self) -> bool {
        self.0.values().any(|incoming| matches!(incoming.origin, Origin::Rescue { .. }))
    }

    /// Makes sure that no snapshot which has been accepted so far is installed.
    pub fn drop_all(&mut self) {
        for incoming in self.0.values_mut() {
            reached("snapshot dropped by a node that became ready");
            incoming.is_dropped = true;
        }
    }

    pub fn tick(&mut self, context: &mut SnapshotContext) {
        let now = context.host.uptime;
        for ((from, id), incoming) in &mut self.0 {
            if incoming.asked.is_none() && incoming.staging.take_due(now) {
                context.tell(*from, *id, SnapshotStep::Busy);
            }
        }
        let is_over = |_: &_, it: &mut IncomingSnapshot| {
            it.asked.is_some_and(|at| it.is_dropped || now - at > STEP_TIMEOUT)
        };
        for (key, incoming) in self.0.extract_if(.., is_over) {
            incoming.abandon(key, context);
        }
    }
}
