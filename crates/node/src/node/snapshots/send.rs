//! The leader's side of a snapshot.

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use tally_storage::{Answer, Handle, Query, Write};
use tally_types::{NodeId, RangeId, Span, Uptime, probe::reached};

use super::{MOST_AT_ONCE, STALLED};
use crate::{
    frame::SnapshotStep,
    node::{Node, queries::Job},
};

#[derive(Debug)]
pub(super) struct Outgoing {
    range: RangeId,
    to: NodeId,
    /// `None` until the offer is accepted.
    source: Option<Source>,
    /// The number of the next chunk.
    number: u64,
    step: Step,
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
    Throttled,
    Reading,
}

impl Node {
    pub(in crate::node) fn offer_snapshot(&mut self, range: RangeId, to: NodeId) {
        let outgoing = &mut self.snapshots.outgoing;
        // Mere offers do not count, or a few that are always refused would crowd out the one that
        // makes room for them.
        if outgoing.values().filter(|out| out.source.is_some()).count() >= MOST_AT_ONCE
            || outgoing.values().any(|out| (out.range, out.to) == (range, to))
        {
            return;
        }
        let Some(replica) = self.replicas.get(range).map(|hosted| &hosted.replica) else {
            return;
        };
        let state = replica.state();
        if state.frozen && replica.leads() {
            // It has all the quorum that it needs, and the member has most likely seen it absorbed.
            return;
        }
        let offer = if replica.leads() { SnapshotStep::Offer } else { SnapshotStep::Rescue };
        let (id, step) = (self.host.rng.random(), Step::Sent(self.host.uptime));
        outgoing.insert(id, Outgoing { range, to, source: None, number: 0, step });
        self.post.to(to).snapshots.push((id, offer(state.descriptor.clone(), state.applied)));
    }

    pub(super) fn wanted(&mut self, id: u64, number: u64) {
        let Some(mut out) = self.snapshots.outgoing.remove(&id) else { return };
        if number == out.number && matches!(out.step, Step::Sent(_)) {
            if out.source.is_none() {
                let Some(state) = self.replicas.get(out.range).map(|hosted| hosted.replica.state())
                else {
                    return;
                };
                let (span, state) = (state.descriptor.span.clone(), state.encode());
                let view = self.pin();
                out.source = Some(Source {
                    view,
                    pinned_in: self.engine.last_cut(),
                    span,
                    state,
                    resume: None,
                });
            }
            out.step = Step::Throttled;
        }
        self.snapshots.outgoing.insert(id, out);
        self.tick_outgoing();
    }

    pub(super) fn tick_outgoing(&mut self) {
        let (now, limits) = (self.host.uptime, self.config.limits);
        // Paying for one chunk must not hold the other snapshots up until their receivers give up.
        let max_bytes = limits.chunk_bytes.min((limits.snapshot_rate / 8).max(1) as usize);
        let mut stalled = Vec::new();
        for (id, out) in &mut self.snapshots.outgoing {
            match (out.step, &out.source) {
                (Step::Sent(at), _) if now - at > STALLED => stalled.push(*id),
                (Step::Throttled, Some(source)) if now >= self.snapshots.send_at => {
                    let (span, resume) = (source.span.clone(), source.resume.clone());
                    let query = Query::Export { view: source.view, span, resume, max_bytes };
                    self.queries.ask_after(source.pinned_in, query, Job::Export(*id));
                    out.step = Step::Reading;
                }
                _ => {}
            }
        }
        for id in stalled {
            reached("snapshot stalled");
            self.stop_sending(id);
        }
    }

    pub(in crate::node) fn exported(&mut self, id: u64, answer: Answer) {
        let Some(Outgoing { to, source: Some(source), number, step, .. }) =
            self.snapshots.outgoing.get_mut(&id)
        else {
            return;
        };
        let Answer::Chunk { chunk, resume } = answer else { return self.stop_sending(id) };
        let now = self.host.uptime;
        let cost =
            Duration::from_secs_f64(chunk.len() as f64 / self.config.limits.snapshot_rate as f64);
        self.snapshots.send_at = self.snapshots.send_at.max(now) + cost;

        self.counters.snapshot_bytes += chunk.len() as u64;

        let state = resume.is_none().then(|| source.state.clone());
        self.post
            .to(*to)
            .snapshots
            .push((id, SnapshotStep::Chunk { number: *number, data: chunk, state }));
        (source.resume, *number, *step) = (resume, *number + 1, Step::Sent(now));
    }

    pub(super) fn stop_sending(&mut self, id: u64) {
        if let Some(source) = self.snapshots.outgoing.remove(&id).and_then(|out| out.source) {
            self.host.out.engine.push(Write::Release(source.view));
        }
    }
}
