//! The sender's side of a snapshot. The sender is the range's leader, except in a rescue.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use rand::RngExt;
use tally_storage::{Answer, Handle, Query};
use tally_types::{NodeId, RangeId, Span, Uptime, testhooks::reached};

use super::{MAX_CONCURRENT_SNAPSHOTS, STEP_TIMEOUT, SnapshotContext};
use crate::{Limits, net::frame::SnapshotStep, store::queries::Job};

#[derive(Debug)]
pub(crate) struct Sender {
    outgoing: BTreeMap<u64, OutgoingSnapshot>,
    chunk_bytes: usize,
    /// In bytes a second.
    rate: u64,
    /// The throttle: no chunk is read before this.
    send_at: Uptime,
    pub sent_bytes: u64,
}

#[derive(Debug)]
struct OutgoingSnapshot {
    range: RangeId,
    to: NodeId,
    /// `None` until the offer is accepted.
    source: Option<Source>,
    /// The number of the next chunk.
    number: u64,
    step: Step,
    /// It is a rescue that must be offered again after it is accepted. See the parent module.
    needs_second_offer: bool,
}

/// The range as it was when the offer was accepted.
#[derive(Debug)]
struct Source {
    view: Handle,
    pinned_in: u64,
    span: Span,
    state: Bytes,
    resume: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// Waiting for the receiver, since then.
    Sent(Uptime),
    /// Accepted then, and waiting to be offered again.
    Accepted(Uptime),
    Throttled,
    Reading,
}

impl Sender {
    pub fn new(Limits { chunk_bytes, snapshot_rate: rate, .. }: Limits) -> Self {
        // Paying for one chunk must not hold the other snapshots up until their receivers give up.
        let chunk_bytes = chunk_bytes.min((rate / 8).max(1) as usize);
        Self { outgoing: BTreeMap::new(), chunk_bytes, rate, send_at: Uptime::ZERO, sent_bytes: 0 }
    }

    /// Offers a snapshot to a node that is known to be a member. If the node has accepted a rescue
    /// already, this starts it.
    pub fn offer(&mut self, range: RangeId, to: NodeId, context: &mut SnapshotContext) {
        let earlier = self.outgoing.iter_mut().find(|(_, out)| (out.range, out.to) == (range, to));
        if let Some((&id, out)) = earlier {
            if let Step::Accepted(at) = out.step {
                (out.step, out.needs_second_offer) = (Step::Sent(at), false);
                self.wanted(id, 0, context);
            }
            return;
        }
        // Mere offers do not count, or a few that are always refused would crowd out the one that
        // makes room for them.
        if self.outgoing.values().filter(|out| out.source.is_some()).count()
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
        let offer = if replica.leads() { SnapshotStep::Offer } else { SnapshotStep::Rescue };
        // The directory cannot speak for its own range, which `rejoin` guards in another way.
        let needs_second_offer = !replica.leads() && range != RangeId::DIRECTORY;
        if needs_second_offer {
            reached("rescue offered");
        }
        let (id, step) = (context.host.rng.random(), Step::Sent(context.host.uptime));
        let out = OutgoingSnapshot { range, to, source: None, number: 0, step, needs_second_offer };
        self.outgoing.insert(id, out);
        context.tell(to, id, offer(state.descriptor.clone(), state.applied));
    }

    /// Notes that the receiver has accepted an offer. Returns whether that offer must now be made
    /// again, on newer word from the directory, before any chunk is sent.
    pub fn accepted(&mut self, id: u64, now: Uptime) -> bool {
        let is_waiting = |out: &&mut OutgoingSnapshot| {
            out.needs_second_offer && matches!(out.step, Step::Sent(_))
        };
        let Some(out) = self.outgoing.get_mut(&id).filter(is_waiting) else { return false };
        out.step = Step::Accepted(now);
        true
    }

    /// The receiver wants this chunk.
    pub fn wanted(&mut self, id: u64, number: u64, context: &mut SnapshotContext) {
        let Some(mut out) = self.outgoing.remove(&id) else { return };
        if number == out.number && matches!(out.step, Step::Sent(_)) {
            if out.source.is_none() {
                let Some(replica) = context.replicas.replica(out.range) else { return };
                let (span, state) = (replica.descriptor().span.clone(), replica.state().encode());
                let (view, pinned_in) = (context.pin(), context.engine.last_cut());
                out.source = Some(Source { view, pinned_in, span, state, resume: None });
            }
            out.step = Step::Throttled;
        }
        self.outgoing.insert(id, out);
        self.tick(context);
    }

    pub fn tick(&mut self, context: &mut SnapshotContext) {
        let (now, max_bytes) = (context.host.uptime, self.chunk_bytes);
        let mut stalled = Vec::new();
        for (id, out) in &mut self.outgoing {
            match (out.step, &out.source) {
                (Step::Sent(at) | Step::Accepted(at), _) if now - at > STEP_TIMEOUT => {
                    stalled.push(*id)
                }
                (Step::Throttled, Some(source)) if now >= self.send_at => {
                    let (span, resume) = (source.span.clone(), source.resume.clone());
                    let query = Query::Export { view: source.view, span, resume, max_bytes };
                    context.queries.ask_after(source.pinned_in, query, Job::Export(*id));
                    out.step = Step::Reading;
                }
                _ => {}
            }
        }
        for id in stalled {
            reached("snapshot stalled");
            self.stop(id, context);
        }
    }

    /// The engine has read a chunk.
    pub fn exported(&mut self, id: u64, answer: Answer, context: &mut SnapshotContext) {
        let Some(OutgoingSnapshot { to, source: Some(source), number, step, .. }) =
            self.outgoing.get_mut(&id)
        else {
            return;
        };
        let Answer::Chunk { chunk, resume } = answer else { return self.stop(id, context) };
        let now = context.host.uptime;
        let cost = Duration::from_secs_f64(chunk.len() as f64 / self.rate as f64);
        self.send_at = self.send_at.max(now) + cost;
        self.sent_bytes += chunk.len() as u64;

        let state = resume.is_none().then(|| source.state.clone());
        context.tell(*to, id, SnapshotStep::Chunk { number: *number, data: chunk, state });
        (source.resume, *number, *step) = (resume, *number + 1, Step::Sent(now));
    }

    pub fn stop(&mut self, id: u64, context: &mut SnapshotContext) {
        if let Some(source) = self.outgoing.remove(&id).and_then(|out| out.source) {
            context.release(source.view);
        }
    }
}
