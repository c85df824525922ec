//! The sender's side of a snapshot. The sender is the range's leader, except in a rescue.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use rand::RngExt;
use tally_storage::{Answer, Handle, Query};
use tally_types::{NodeId, RangeId, Span, Uptime, testhooks::reached};

use super::{KeepAlive, MAX_CONCURRENT_SNAPSHOTS, STEP_TIMEOUT, SnapshotContext};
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
    /// `None` until the receiver's membership has been checked.
    source: Option<Source>,
    /// The number of the next chunk.
    number: u64,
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
    resume: Option<Bytes>,
    /// For while the next chunk is throttled or being read.
    reading: KeepAlive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Offered {
        at: Uptime,
        is_rescue: bool,
    },
    Accepted {
        at: Uptime,
        check: MembershipCheck,
    },
    /// The receiver has yet to ask for the next chunk. It was sent one, or said that it was busy, then.
    Sent(Uptime),
    Throttled,
    Reading,
}

impl Sender {
    pub fn new(Limits { chunk_bytes, snapshot_rate: rate, .. }: Limits) -> Self {
        // Paying for one chunk must not hold the other snapshots up until their receivers give up.
        let chunk_bytes = chunk_bytes.min((rate / 8).max(1) as usize);
        Self { outgoing: BTreeMap::new(), chunk_bytes, rate, send_at: Uptime::ZERO, sent_bytes: 0 }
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
        self.outgoing.insert(id, OutgoingSnapshot { range, to, source: None, number: 0, step });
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

    /// Pins the range as it is now, and queues its first chunk.
    fn start(&mut self, id: u64, context: &mut SnapshotContext) {
        let Some(mut out) = self.outgoing.remove(&id) else { return };
        let Some(replica) = context.replicas.replica(out.range) else { return };
        let (span, state) = (replica.descriptor().span.clone(), replica.state().encode());
        let applied = replica.state().applied.index;
        let (view, pinned_in) = (context.pin(), context.engine.last_cut());
        let reading = KeepAlive::new(context.host.uptime);
        out.source = Some(Source { view, pinned_in, span, state, applied, resume: None, reading });
        out.step = Step::Throttled;
        self.outgoing.insert(id, out);
    }

    pub fn is_sending(&self, range: RangeId) -> bool {
        self.outgoing.values().any(|out| out.range == range && out.source.is_some())
    }

    /// Each snapshot under way: its range, its receiver, and the last entry that it includes.
    pub fn under_way(&self) -> Vec<(RangeId, NodeId, u64)> {
        let all = self.outgoing.values();
        all.filter_map(|out| Some((out.range, out.to, out.source.as_ref()?.applied))).collect()
    }

    /// The receiver wants this chunk.
    pub fn wanted(&mut self, id: u64, number: u64, context: &mut SnapshotContext) {
        let Some(out) = self.outgoing.get_mut(&id) else { return };
        if number == out.number && matches!(out.step, Step::Sent(_)) {
            out.step = Step::Throttled;
            out.source.iter_mut().for_each(|it| it.reading = KeepAlive::new(context.host.uptime));
        }
        self.tick(context);
    }

    /// The receiver has filled a gap, and wants this chunk.
    pub fn wanted_from(
        &mut self,
        id: u64,
        (number, resume): (u64, Bytes),
        context: &mut SnapshotContext,
    ) {
        if let Some(out @ OutgoingSnapshot { step: Step::Sent(_), .. }) = self.outgoing.get_mut(&id)
            && let Some(source) = out.source.as_mut().filter(|_| number == out.number)
        {
            source.resume = Some(resume);
        }
        self.wanted(id, number, context);
    }

    /// The receiver is still staging the last chunk.
    pub fn receiver_is_busy(&mut self, id: u64, now: Uptime) {
        if let Some(OutgoingSnapshot { step: Step::Sent(heard), .. }) = self.outgoing.get_mut(&id) {
            *heard = now;
        }
    }

    pub fn tick(&mut self, context: &mut SnapshotContext) {
        let (now, max_bytes) = (context.host.uptime, self.chunk_bytes);
        let (mut checked, mut stalled) = (Vec::new(), Vec::new());
        for (id, out) in &mut self.outgoing {
            if let (Step::Throttled | Step::Reading, Some(source)) = (out.step, &mut out.source)
                && source.reading.take_due(now)
            {
                context.tell(out.to, *id, SnapshotStep::Busy);
            }
            match (out.step, &out.source) {
                (Step::Offered { at, .. } | Step::Accepted { at, .. } | Step::Sent(at), _)
                    if now - at > STEP_TIMEOUT =>
                {
                    stalled.push(*id)
                }
                (Step::Accepted { check: MembershipCheck::Quorum { round }, .. }, _)
                    if context
                        .replicas
                        .replica(out.range)
                        .is_some_and(|it| it.has_led_since(round)) =>
                {
                    checked.push(*id)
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
        checked.into_iter().for_each(|id| self.start(id, context));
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
        let now = context.host.uptime;
        if answer == Answer::Damaged {
            let (resume, state) = (source.resume.clone(), source.state.clone());
            context.tell(*to, id, SnapshotStep::Gap { number: *number, resume, state });
            (*number, *step) = (*number + 1, Step::Sent(now));
            return;
        }
        let Answer::Chunk { chunk, resume } = answer else { return self.stop(id, context) };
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
