//! The sender's side of a snapshot. The sender is the range's leader, except in a rescue.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::RngExt;
use tally_storage::{Answer, Handle, Query, SnapshotPart};
use tally_types::{NodeId, RangeId, Span, Uptime, testhooks::reached};

use super::{
    KeepAlive, MAX_CONCURRENT_SNAPSHOTS, STEP_TIMEOUT, SnapshotContext, chunk_size::ChunkSize,
    throttle::Throttle,
};
use crate::{Limits, net::frame::SnapshotStep, store::queries::Job};

#[derive(Debug)]
pub(crate) struct Sender {
    outgoing: BTreeMap<u64, OutgoingSnapshot>,
    chunk_bytes: usize,
    /// The parts whose next chunk is wanted, each after its snapshot's id.
    throttle: Throttle<(u64, u8)>,
    pub sent_bytes: u64,
}

#[derive(Debug)]
struct OutgoingSnapshot {
    range: RangeId,
    to: NodeId,
    step: Step,
}

/// What must show that the receiver was still a member after it had accepted the offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MembershipCheck {
    /// A quorum grants the leader this round of heartbeats, or a later one.
    Quorum { round: u64 },
    /// A directory leader that has led since the node's next report names the receiver as a voter.
    Directory,
}

/// The range as it was when the receiver's membership had been checked.
#[derive(Debug)]
struct Source {
    view: Handle,
    pinned_in: u64,
    span: Span,
    state: Bytes,
    applied: u64,
    /// None until the engine has divided the range.
    parts: Vec<Part>,
    chunk_size: ChunkSize,
    /// For while it is this side's turn in some part.
    reading: KeepAlive,
    /// When the receiver was last sent a chunk, or was last heard.
    awaited_since: Uptime,
}

impl Source {
    fn awaits_receiver(&self) -> bool {
        !self.parts.is_empty() && self.parts.iter().all(|part| part.sent_at.is_some())
    }
}

#[derive(Debug)]
struct Part {
    /// The number of its next chunk, and where that starts.
    number: u64,
    resume: Option<Bytes>,
    /// When the chunk before that was sent, if the receiver has yet to ask for more.
    sent_at: Option<Uptime>,
    /// How many bytes were allowed for the last chunk that was read.
    max_bytes: usize,
}

#[derive(Debug)]
enum Step {
    Offered { at: Uptime, is_rescue: bool },
    Accepted { at: Uptime, check: MembershipCheck },
    Sending(Box<Source>),
}

impl OutgoingSnapshot {
    fn source(&self) -> Option<&Source> {
        let Step::Sending(source) = &self.step else { return None };
        Some(source)
    }

    fn source_mut(&mut self) -> Option<&mut Source> {
        let Step::Sending(source) = &mut self.step else { return None };
        Some(source)
    }
}

impl Sender {
    pub fn new(limits: Limits) -> Self {
        let (chunk_bytes, throttle) = (super::chunk_bytes(&limits), Throttle::new(&limits));
        Self { outgoing: BTreeMap::new(), chunk_bytes, throttle, sent_bytes: 0 }
    }

    /// Offers a snapshot to a node that seems to be a member.
    pub fn offer(&mut self, range: RangeId, to: NodeId, context: &mut SnapshotContext) {
        if self.outgoing.values().any(|out| (out.range, out.to) == (range, to)) {
            return;
        }
        // Mere offers do not count, or a few that are always refused would crowd out the one that
        // makes room for them.
        if self.outgoing.values().filter(|out| !matches!(out.step, Step::Offered { .. })).count()
            >= MAX_CONCURRENT_SNAPSHOTS
        {
            return;
        }
        let Some(replica) = context.replicas.replica(range) else { return };
        let state = replica.state();
        if replica.may_be_absorbed() && replica.leads() {
            // The leader has all the quorum that it needs, and the member has most likely seen the
            // range absorbed.
            return;
        }
        let is_rescue = !replica.leads();
        if is_rescue && range != RangeId::DIRECTORY {
            reached("rescue offered");
        }
        let descriptor = state.descriptor.clone();
        let offer = if is_rescue {
            SnapshotStep::Rescue(descriptor, state.applied, replica.is_of_known_lineage())
        } else if replica.is_damaged() {
            SnapshotStep::DamagedOffer(descriptor, state.applied)
        } else {
            SnapshotStep::Offer(descriptor, state.applied)
        };
        let (id, step) =
            (context.host.rng.random(), Step::Offered { at: context.host.uptime, is_rescue });
        self.outgoing.insert(id, OutgoingSnapshot { range, to, step });
        context.tell(to, id, offer);
    }

    /// The receiver has accepted an offer, and drawn `id` for the snapshot. Returns the range, and
    /// the check that the caller must begin. `next_round` is the node's next round of heartbeats.
    pub fn accepted(
        &mut self,
        offer: u64,
        id: u64,
        next_round: u64,
        context: &mut SnapshotContext,
    ) -> Option<(RangeId, MembershipCheck)> {
        let Step::Offered { is_rescue, .. } = self.outgoing.get(&offer)?.step else { return None };
        let out = self.outgoing.remove(&offer)?;
        let check = if is_rescue {
            MembershipCheck::Directory
        } else {
            MembershipCheck::Quorum { round: next_round }
        };
        let (range, step) = (out.range, Step::Accepted { at: context.host.uptime, check });
        self.outgoing.insert(id, OutgoingSnapshot { step, ..out });
        if is_rescue && range == RangeId::DIRECTORY {
            // The directory cannot speak for its own range, which `rejoin` guards in another way.
            self.start(id, context);
            return None;
        }
        Some((range, check))
    }

    /// Starts the rescue that `to` has accepted, if there is one. The directory has just named `to`
    /// as a voter of `range`, in answer to the node's latest nonce.
    pub fn confirm_rescue(&mut self, range: RangeId, to: NodeId, context: &mut SnapshotContext) {
        let rescue = self.outgoing.iter().find(|(_, out)| {
            (out.range, out.to) == (range, to)
                && matches!(out.step, Step::Accepted { check: MembershipCheck::Directory, .. })
        });
        if let Some((&id, _)) = rescue {
            self.start(id, context);
        }
    }

    /// Pins the range as it is now, and has the engine divide it.
    fn start(&mut self, id: u64, context: &mut SnapshotContext) {
        let Some(mut out) = self.outgoing.remove(&id) else { return };
        let Some(replica) = context.replicas.replica(out.range) else { return };
        let (span, state) = (replica.descriptor().span.clone(), replica.state().encode());
        let applied = replica.state().applied.index;
        let is_damaged = replica.is_damaged();
        let (view, pinned_in, now) =
            (context.pin(), context.engine.last_cut(), context.host.uptime);
        let divide = Query::Divide { view, span: span.clone() };
        let (parts, reading) = (Vec::new(), KeepAlive::new(now));
        let chunk_size = ChunkSize::new(self.chunk_bytes);
        let source = Source {
            view,
            pinned_in,
            span,
            state,
            applied,
            parts,
            chunk_size,
            reading,
            awaited_since: now,
        };
        out.step = Step::Sending(source.into());
        self.outgoing.insert(id, out);
        if is_damaged {
            self.begin_parts(id, vec![None], context);
        } else {
            context.queries.ask_after(pinned_in, divide, Job::Divide(id));
        }
    }

    /// The engine has divided the range. If it could not, the range goes whole.
    pub fn divided(&mut self, id: u64, answer: Answer, context: &mut SnapshotContext) {
        let starts = match answer {
            Answer::Parts(starts) if starts.len() > 1 => starts.into_iter().map(Some).collect(),
            _ => vec![None],
        };
        self.begin_parts(id, starts, context);
    }

    fn begin_parts(&mut self, id: u64, starts: Vec<Option<Bytes>>, context: &mut SnapshotContext) {
        let Some(source) = self.outgoing.get_mut(&id).and_then(|out| out.source_mut()) else {
            return;
        };
        for resume in starts {
            self.throttle.push((id, source.parts.len() as u8));
            source.parts.push(Part { number: 0, resume, sent_at: None, max_bytes: 0 });
        }
        self.read_chunks(context);
    }

    pub fn is_sending(&self, range: RangeId) -> bool {
        self.outgoing.values().any(|out| out.range == range && out.source().is_some())
    }

    /// Each snapshot under way: its range, its receiver, and the last entry that it includes.
    pub fn under_way(&self) -> Vec<(RangeId, NodeId, u64)> {
        let all = self.outgoing.values();
        all.filter_map(|out| Some((out.range, out.to, out.source()?.applied))).collect()
    }

    /// The receiver wants this chunk of this part. If it has filled a gap, it says where the chunk starts.
    pub fn wanted(
        &mut self,
        id: u64,
        (index, number): (u8, u64),
        resume: Option<Bytes>,
        context: &mut SnapshotContext,
    ) {
        // Other snapshots' chunks may have been waiting behind this one's, on a slow link.
        let to = self.outgoing.get(&id).map(|out| out.to);
        for out in self.outgoing.values_mut().filter(|out| Some(out.to) == to) {
            out.source_mut().into_iter().for_each(|it| it.awaited_since = context.host.uptime);
        }
        let Some(source) = self.outgoing.get_mut(&id).and_then(|out| out.source_mut()) else {
            return;
        };
        let Some(part) = source.parts.get_mut(usize::from(index)) else { return };
        if let Some(sent_at) = part.sent_at.take_if(|_| part.number == number) {
            source.chunk_size.answered(part.max_bytes, context.host.uptime - sent_at);
            part.resume = resume.or(part.resume.take());
            source.reading.note_progress(context.host.uptime);
            self.throttle.push((id, index));
            self.read_chunks(context);
        }
    }

    /// The receiver is still staging a chunk.
    pub fn receiver_is_busy(&mut self, id: u64, now: Uptime) {
        if let Some(source) = self.outgoing.get_mut(&id).and_then(|out| out.source_mut()) {
            source.awaited_since = now;
        }
    }

    pub fn tick(&mut self, is_strained: bool, context: &mut SnapshotContext) {
        let now = context.host.uptime;
        let (mut checked, mut stalled) = (Vec::new(), Vec::new());
        for (id, out) in &mut self.outgoing {
            match &mut out.step {
                Step::Offered { at, .. } | Step::Accepted { at, .. }
                    if now - *at > STEP_TIMEOUT =>
                {
                    stalled.push(*id);
                }
                Step::Accepted { check: MembershipCheck::Quorum { round }, .. } => {
                    if context
                        .replicas
                        .replica(out.range)
                        .is_some_and(|it| it.has_led_since(*round))
                    {
                        checked.push(*id);
                    }
                }
                Step::Sending(source) if source.awaits_receiver() => {
                    if now - source.awaited_since > STEP_TIMEOUT {
                        stalled.push(*id);
                    }
                }
                Step::Sending(source) => {
                    if source.reading.take_due(now) {
                        context.tell(out.to, *id, SnapshotStep::Busy);
                    }
                }
                Step::Offered { .. } | Step::Accepted { .. } => {}
            }
        }
        checked.into_iter().for_each(|id| self.start(id, context));
        for id in stalled {
            reached("snapshot stalled");
            self.stop(id, context);
        }
        self.throttle.adjust(now, is_strained);
        self.read_chunks(context);
    }

    /// Has the engine read as many of the wanted chunks as the throttle allows.
    fn read_chunks(&mut self, context: &mut SnapshotContext) {
        while let Some((id, index)) = self.throttle.pop(context.host.uptime) {
            let Some(source) = self.outgoing.get_mut(&id).and_then(|out| out.source_mut()) else {
                continue;
            };
            let (part, max_bytes) =
                (&mut source.parts[usize::from(index)], source.chunk_size.bytes());
            part.max_bytes = max_bytes;
            let (span, resume) = (source.span.clone(), part.resume.clone());
            let query = Query::Export { view: source.view, span, resume, max_bytes };
            context.queries.ask_after(source.pinned_in, query, Job::Export(id, index));
            self.throttle.charge(max_bytes);
        }
    }

    /// The engine has read a chunk.
    pub fn exported(&mut self, id: u64, index: u8, answer: Answer, context: &mut SnapshotContext) {
        let Some(OutgoingSnapshot { to, step: Step::Sending(source), .. }) =
            self.outgoing.get_mut(&id)
        else {
            return;
        };
        let which = SnapshotPart { number: index, count: source.parts.len() as u8 };
        let part = &mut source.parts[usize::from(index)];
        let step = match answer {
            Answer::Chunk { chunk: data, resume } => {
                self.throttle.settle(part.max_bytes, data.len());
                self.sent_bytes += data.len() as u64;
                let state = resume.is_none().then(|| source.state.clone());
                part.resume = resume;
                SnapshotStep::Chunk { part: which, number: part.number, data, state }
            }
            Answer::Damaged => {
                let (resume, state) = (part.resume.clone(), source.state.clone());
                SnapshotStep::Gap { part: which, number: part.number, resume, state }
            }
            _ => return self.stop(id, context),
        };
        context.tell(*to, id, step);
        let now = context.host.uptime;
        (part.number, part.sent_at, source.awaited_since) = (part.number + 1, Some(now), now);
    }

    pub fn stop(&mut self, id: u64, context: &mut SnapshotContext) {
        if let Some(OutgoingSnapshot { step: Step::Sending(source), .. }) =
            self.outgoing.remove(&id)
        {
            context.release(source.view);
        }
    }
}
