//! The receiver's side of a snapshot, until the engine has set all of it aside.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::RngExt;
use tally_range::RangeState;
use tally_storage::{Answer, Handle, LogPoint, Query, SnapshotPart, Supplement};
use tally_types::{NodeId, RangeId, Span, Uptime, testhooks::reached};

use super::{
    KeepAlive, MAX_CONCURRENT_SNAPSHOTS, STEP_TIMEOUT, SnapshotContext, throttle::Throttle,
};
use crate::{Limits, net::frame::SnapshotStep, store::queries::Job};

/// A gap is filled in small chunks, since the sender can most likely read what follows it.
const GAP_CHUNK_BYTES: usize = 64 << 10;

/// A snapshot's sender, and the id that this node drew for it.
type SnapshotKey = (NodeId, u64);

#[derive(Debug)]
pub(crate) struct Receiver {
    incoming: BTreeMap<SnapshotKey, IncomingSnapshot>,
    chunk_bytes: usize,
    /// The parts whose next chunk has yet to be asked for.
    throttle: Throttle<(SnapshotKey, u8)>,
}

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
    /// None until the first chunk has said how many there are.
    parts: Vec<Part>,
    /// When a chunk was last asked for, or the sender was last heard.
    awaited_since: Uptime,
    /// For while it is this side's turn in some part.
    staging: KeepAlive,
    /// This node's own data, for filling the sender's gaps.
    own: Option<OwnView>,
    /// Where the next chunk starts, if the last filled a gap.
    resume: Option<Bytes>,
    own_catalog: OwnCatalog,
}

#[derive(Clone, Debug, Default)]
struct Part {
    /// The number of its next chunk.
    number: u64,
    step: Step,
    /// The range's state, once the part's last chunk has brought it.
    state: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Step {
    #[default]
    Asked,
    /// The engine is busy with it, so the area must not be released.
    Staging,
    Throttled,
    Done,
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
    fn has_part_at(&self, step: Step) -> bool {
        self.parts.iter().any(|part| part.step == step)
    }

    /// Takes the turn in a part, if this is the chunk that it waits for. Returns whether it is.
    fn take_turn(
        &mut self,
        (which, number): (SnapshotPart, u64),
        state: Option<Bytes>,
        now: Uptime,
    ) -> bool {
        if self.parts.is_empty() {
            self.parts.resize(which.count.into(), Part::default());
        }
        let Some(part) = self.parts.get_mut(usize::from(which.number)) else { return false };
        if self.is_dropped || (part.number, part.step) != (number, Step::Asked) {
            return false;
        }
        *part = Part { number: number + 1, step: Step::Staging, state };
        self.staging.note_progress(now);
        true
    }

    fn stage(
        &self,
        (from, id): SnapshotKey,
        part: SnapshotPart,
        chunk: Bytes,
        context: &mut SnapshotContext,
    ) {
        context
            .queries
            .ask(Query::Stage { area: self.area, part, chunk }, Job::Stage(from, id, part.number));
    }

    fn release_own(&self, context: &mut SnapshotContext) {
        self.own.into_iter().for_each(|own| context.release(own.view));
    }

    fn abandon(self, (from, id): SnapshotKey, context: &mut SnapshotContext) {
        self.release_own(context);
        context.release(self.area);
        context.tell(from, id, SnapshotStep::End);
    }
}

impl Receiver {
    pub fn new(limits: Limits) -> Self {
        let (chunk_bytes, throttle) = (super::chunk_bytes(&limits), Throttle::new(&limits));
        Self { incoming: BTreeMap::new(), chunk_bytes, throttle }
    }

    /// Answers an offer. `is_wanted` says whether the node needs the snapshot and could install it.
    pub fn offered(
        &mut self,
        (from, offer): (NodeId, u64),
        range: RangeId,
        origin: Origin,
        is_wanted: bool,
        context: &mut SnapshotContext,
    ) {
        if self.incoming.values().any(|incoming| incoming.offer == offer) {
            return;
        }
        let busy = self.incoming.len() >= MAX_CONCURRENT_SNAPSHOTS
            || self.incoming.values().any(|it| it.range == range);
        if busy || !is_wanted {
            return context.tell(from, offer, SnapshotStep::End);
        }
        let incoming = IncomingSnapshot {
            offer,
            range,
            origin,
            is_dropped: false,
            area: context.queries.new_handle(),
            parts: Vec::new(),
            awaited_since: context.host.uptime,
            staging: KeepAlive::new(context.host.uptime),
            own: None,
            resume: None,
            own_catalog: OwnCatalog::Unneeded,
        };
        let id = context.host.rng.random();
        self.incoming.insert((from, id), incoming);
        context.tell(from, offer, SnapshotStep::Accept(id));
    }

    /// Pins the node's own replica, which has applied up to `applied`, if that offer was just taken.
    pub fn pin_own(&mut self, offer: u64, applied: LogPoint, context: &mut SnapshotContext) {
        if let Some(incoming) =
            self.incoming.values_mut().find(|it| it.offer == offer && it.own.is_none())
        {
            let (view, pinned_in) = (context.pin(), context.engine.last_cut());
            incoming.own = Some(OwnView { view, pinned_in, applied });
        }
    }

    /// The sender cannot read a chunk. Replicas that have applied the same entry have the same history.
    pub fn fill_gap(
        &mut self,
        key @ (from, id): SnapshotKey,
        chunk @ (part, _): (SnapshotPart, u64),
        (resume, state): (Option<Bytes>, Bytes),
        context: &mut SnapshotContext,
    ) {
        let Some(incoming) = self.incoming.get_mut(&key) else { return };
        let theirs = RangeState::decode(&state).expect(tally_types::wire::ANOTHER_FORMAT);
        let can_fill = |own: &OwnView| own.applied == theirs.applied && part == SnapshotPart::WHOLE;
        let Some(own) = incoming.own.filter(can_fill) else {
            incoming.is_dropped = true;
            return self.abandon_those_over(context);
        };
        if !incoming.take_turn(chunk, Some(state), context.host.uptime) {
            return;
        }
        let span = theirs.descriptor.span.clone();
        if theirs.archive.has_history() && matches!(incoming.own_catalog, OwnCatalog::Unneeded) {
            incoming.own_catalog = OwnCatalog::Due(span.clone(), None);
        }
        own.read(span, Supplement::Gap(resume), Job::FillGap(from, id), context);
    }

    /// Takes the chunk that the node has read for itself.
    pub fn gap_read(&mut self, key: SnapshotKey, answer: Answer, context: &mut SnapshotContext) {
        let Some(mut incoming) = self.incoming.remove(&key) else { return };
        let Answer::Chunk { chunk, resume } = answer else { return incoming.abandon(key, context) };
        reached("gap in a snapshot filled");
        // Only the last chunk comes with the state.
        incoming.parts[0].state.take_if(|_| resume.is_some());
        incoming.resume = resume;
        incoming.stage(key, SnapshotPart::WHOLE, chunk, context);
        self.incoming.insert(key, incoming);
    }

    /// Takes a chunk of the node's own catalog.
    pub fn catalog_read(
        &mut self,
        key: SnapshotKey,
        answer: Answer,
        context: &mut SnapshotContext,
    ) {
        let Some(mut incoming) = self.incoming.remove(&key) else { return };
        let Answer::Chunk { chunk, resume } = answer else { return incoming.abandon(key, context) };
        incoming.own_catalog = match incoming.own_catalog {
            OwnCatalog::Due(span, _) if resume.is_some() => OwnCatalog::Due(span, resume),
            _ => OwnCatalog::Added,
        };
        incoming.stage(key, SnapshotPart::WHOLE, chunk, context);
        self.incoming.insert(key, incoming);
    }

    /// The link from `sender` is carrying something large, behind which any of its chunks may be waiting.
    /// So neither side gives up.
    pub fn note_traffic(&mut self, sender: NodeId, context: &mut SnapshotContext) {
        let now = context.host.uptime;
        for ((_, id), incoming) in self.incoming.range_mut((sender, 0)..=(sender, u64::MAX)) {
            incoming.awaited_since = now;
            if !incoming.has_part_at(Step::Staging) {
                incoming.staging.note_progress(now);
            }
            if incoming.staging.take_due(now) {
                context.tell(sender, *id, SnapshotStep::Busy);
            }
        }
    }

    pub fn stage(
        &mut self,
        key: SnapshotKey,
        chunk @ (part, number): (SnapshotPart, u64),
        data: Bytes,
        state: Option<Bytes>,
        context: &mut SnapshotContext,
    ) {
        self.note_traffic(key.0, context);
        if let Some(incoming) = self.incoming.get_mut(&key)
            && incoming.take_turn(chunk, state, context.host.uptime)
        {
            // The first chunk came unasked, and so was not paid for.
            if number > 0 {
                self.throttle.settle(self.chunk_bytes, data.len());
            }
            incoming.stage(key, part, data, context);
        }
    }

    /// Takes the engine's answer to a chunk. After the last of all, returns the range's state, its
    /// origin, and the handle of its data, which the caller must install or release.
    pub fn staged(
        &mut self,
        key @ (from, id): SnapshotKey,
        index: u8,
        answer: &Answer,
        context: &mut SnapshotContext,
    ) -> Option<(RangeState, Origin, Handle)> {
        let incoming = self.incoming.get_mut(&key)?;
        incoming.is_dropped |= *answer != Answer::Staged;
        let part = &mut incoming.parts[usize::from(index)];
        if incoming.is_dropped || part.state.is_some() {
            part.step = Step::Done;
        } else if let (OwnCatalog::Due(span, resume), Some(own)) =
            (&incoming.own_catalog, incoming.own)
        {
            let rest = Supplement::Catalog(resume.clone());
            own.read(span.clone(), rest, Job::OwnCatalog(from, id), context);
        } else {
            part.step = Step::Throttled;
            self.throttle.push((key, index));
        }
        if incoming.is_dropped || incoming.parts.iter().any(|part| part.step != Step::Done) {
            self.ask_for_chunks(context);
            self.abandon_those_over(context);
            return None;
        }
        let incoming = self.incoming.remove(&key).expect("it was just seen");
        incoming.release_own(context);
        context.tell(from, id, SnapshotStep::End);
        let state = incoming.parts[0].state.as_ref().expect("every part has had its last chunk");
        let state = RangeState::decode(state).expect(tally_types::wire::ANOTHER_FORMAT);
        Some((state, incoming.origin, incoming.area))
    }

    /// Asks for as many chunks as the throttle allows.
    fn ask_for_chunks(&mut self, context: &mut SnapshotContext) {
        while let Some((key @ (from, id), index)) = self.throttle.pop(context.host.uptime) {
            let Some(incoming) = self.incoming.get_mut(&key) else { continue };
            let part = &mut incoming.parts[usize::from(index)];
            (part.step, incoming.awaited_since) = (Step::Asked, context.host.uptime);
            let step = match incoming.resume.take() {
                Some(resume) => SnapshotStep::NextFrom { number: part.number, resume },
                None => SnapshotStep::Next { part: index, number: part.number },
            };
            context.tell(from, id, step);
            self.throttle.charge(self.chunk_bytes);
        }
    }

    /// The sender is still working on a chunk that was asked for.
    pub fn sender_is_busy(&mut self, key: SnapshotKey, now: Uptime) {
        if let Some(incoming) = self.incoming.get_mut(&key) {
            incoming.awaited_since = now;
        }
    }

    pub fn is_being_rescued(&self) -> bool {
        self.incoming.values().any(|incoming| matches!(incoming.origin, Origin::Rescue { .. }))
    }

    /// Makes sure that no snapshot which has been accepted so far is installed.
    pub fn drop_all(&mut self) {
        for incoming in self.incoming.values_mut() {
            reached("snapshot dropped by a node that became ready or full");
            incoming.is_dropped = true;
        }
    }

    pub fn tick(&mut self, is_strained: bool, context: &mut SnapshotContext) {
        let now = context.host.uptime;
        self.throttle.adjust(now, is_strained);
        self.ask_for_chunks(context);
        for ((from, id), incoming) in &mut self.incoming {
            let has_turn =
                incoming.has_part_at(Step::Staging) || incoming.has_part_at(Step::Throttled);
            if has_turn && incoming.staging.take_due(now) {
                context.tell(*from, *id, SnapshotStep::Busy);
            }
        }
        self.abandon_those_over(context);
    }

    /// Throws away the snapshots that are dropped or stalled, once the engine has finished with them.
    fn abandon_those_over(&mut self, context: &mut SnapshotContext) {
        let now = context.host.uptime;
        let is_over = |_: &_, it: &mut IncomingSnapshot| {
            let is_stalled =
                !it.has_part_at(Step::Throttled) && now - it.awaited_since > STEP_TIMEOUT;
            !it.has_part_at(Step::Staging) && (it.is_dropped || is_stalled)
        };
        for (key, incoming) in self.incoming.extract_if(.., is_over) {
            incoming.abandon(key, context);
        }
    }
}
