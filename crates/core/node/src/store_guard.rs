//! All that protects the cluster from a store which may have forgotten something, or is a copy.
//!
//! The node's loop meets it at three places. Each frame that comes passes [`StoreGuard::inbound`], all frames
//! and writes that leave pass [`StoreGuard::outbound`], and [`StoreGuard::logged`] hears of each sync. The rest
//! runs on heartbeats and reports. `rejoin.rs` has the parts that it is made of, and says why they are needed.

pub(crate) mod lanes;
mod timestamps;

use std::{collections::BTreeSet, time::Duration};

use tally_range::{Host, NodeCeiling, Process, RangeState, Replica};
use tally_types::{AdoptionStage, Interval, NodeId, RangeId, Uptime, testhooks::reached};

use self::{lanes::LaneKeeper, timestamps::BlockKeeper};
use crate::{
    ClusterId, EngineBatch, Frame, Halt, LogBatch,
    net::outbox::Outbox,
    rejoin::{
        identity::Identity,
        recovery::Recovery,
        stop_note::Contacts,
        witness::{Credentials, Successor},
    },
    replicas::table::ReplicaTable,
    store::batches::EngineQueue,
};

/// An idle store makes a mark this often. One that writes to its log makes one at each heartbeat.
const IDLE_MARK_EVERY: Duration = Duration::from_millis(500);

/// Whether a store with these replicas is all of a cluster of one, which never grows.
pub(crate) fn is_alone(me: NodeId, states: &[RangeState]) -> bool {
    let current = || {
        states.iter().map(|it| &it.descriptor).filter(|it| it.standing != AdoptionStage::Outdated)
    };
    current().any(|it| it.id == RangeId::DIRECTORY) && current().all(|it| it.members().eq([me]))
}

pub(crate) struct StoreGuard {
    pub identity: Identity,
    pub recovery: Recovery,
    pub blocks: BlockKeeper,
    pub lanes: LaneKeeper,
    contacts: Contacts,
    /// When [`Self::review_mark`] last made a mark.
    marked_at: Uptime,
    halt: Option<Halt>,
}

/// The parts of the node that the check of a frame borrows.
pub(crate) struct FrameContext<'a> {
    pub cluster_name: &'a str,
    pub host: &'a mut Host,
    pub replicas: &'a ReplicaTable,
    pub engine: &'a mut EngineQueue,
    pub outbox: &'a mut Outbox,
}

impl StoreGuard {
    /// Has `host` go on from the store's earlier incarnations.
    pub fn new(mut identity: Identity, host: &mut Host, now: Uptime) -> Self {
        host.ceiling = NodeCeiling::inherit(*identity.ceiling_mut());
        identity.timestamps().bequeath(&mut host.timestamps);
        let (recovery, (blocks, lanes)) =
            (Recovery::new(identity.was_ready, now), Default::default());
        let contacts = Contacts::new(now);
        Self { identity, recovery, blocks, lanes, contacts, marked_at: now, halt: None }
    }

    /// Why the node must stop for good, if it must.
    pub fn halt(&self) -> Option<Halt> {
        self.halt
    }

    /// Notes that the log has done every batch up to this one.
    pub fn logged(&mut self, batch: u64, host: &mut Host) {
        self.identity.logged(batch);
        host.ceiling.logged(batch);
        self.blocks_logged(batch, host);
    }

    /// Reads the head of a frame, and returns it unless the frame is to be dropped.
    pub fn inbound(&mut self, frame: &Frame, context: FrameContext) -> Option<Credentials> {
        let FrameContext { cluster_name, host, replicas, engine, outbox } = context;
        let sender = frame.credentials.as_deref()?.clone();
        let has_heard_us = outbox.is_for_this_incarnation(frame);
        match (self.identity.cluster(), sender.cluster) {
            _ if host.incarnation.is_alone || self.identity.stop_note.is_some() => return None,
            (Some(own), Some(theirs)) if own != theirs => {
                reached("frame from another cluster");
                return None;
            }
            (None, Some(theirs)) if !theirs.fits(cluster_name) => return None,
            (None, Some(cluster)) => self.join(cluster, engine, host),
            _ => {}
        }
        self.contacts.hear(frame.from, frame.incarnation, host.uptime);
        let mut has_changed = false;
        if sender.cluster.is_some() {
            if self.identity.is_disproved_by(&sender) {
                self.review_confirmation(replicas, host);
            }
            has_changed = self.identity.check(&sender).map_err(|halt| self.stop(halt)).ok()?;
            if !self.identity.hear(frame.from, &sender, &mut host.out.log) {
                reached("frame from a store that has a successor");
                if has_changed {
                    self.identity.save_in_log(&mut host.out.log);
                }
                // The head of an empty frame tells it so.
                outbox.to(frame.from);
                return None;
            }
            has_changed |= self.identity.review_stranger(frame.from, &sender);
        }
        if frame.concerns_ranges() {
            host.meetings.meet(Process::new(frame.from, frame.incarnation));
        }
        host.meetings.hear(frame.from, sender.met.as_deref());
        host.presumed_lost.hear(frame.from, sender.store(), &sender.presumed_lost);
        if sender.cluster.is_some() && frame.concerns_ranges() {
            has_changed |= self.identity.witness(frame.from, &sender, has_heard_us);
        }
        if has_changed {
            self.identity.save_in_log(&mut host.out.log);
        }
        Some(sender)
    }

    /// See [`Input::PresumeLost`](crate::Input::PresumeLost).
    pub fn presume_lost(&self, lost: &[NodeId], answering: &[NodeId], host: &mut Host) {
        let now = host.uptime;
        host.presumed_lost.end_for_returned(answering);
        if lost.iter().all(|node| *node != host.id && self.recovery.is_silent(*node, now)) {
            lost.iter().for_each(|node| host.presumed_lost.presume(*node, now));
        }
    }

    /// Logs the [`StopNote`](crate::StopNote) of this incarnation, which takes no frame from then on.
    pub fn leave_stop_note(&mut self, incarnation: u64, clock: Interval, host: &mut Host) {
        let store = self.identity.mark().store;
        self.identity.stop_note = Some(self.contacts.note(store, incarnation, clock, host.uptime));
        self.identity.save_in_log(&mut host.out.log);
    }

    /// Halts, since the store has turned out to be older than its node's past.
    pub fn stop(&mut self, halt: Halt) {
        reached("store found out");
        self.halt = Some(match halt {
            // It was replaced before this process started, so the operator has chosen this disk.
            Halt::Replaced if !self.recovery.has_been_ready => Halt::Superseded,
            halt => halt,
        });
    }

    /// The log and the engine each get the id before anything that a client has written.
    fn join(&mut self, cluster: ClusterId, engine: &mut EngineQueue, host: &mut Host) {
        self.identity.join(cluster);
        self.identity.save_in_log(&mut host.out.log);
        host.out.engine.push(self.identity.save_in_engine());
        engine.flush_wanted = true;
    }

    fn review_confirmation(&mut self, replicas: &ReplicaTable, host: &Host) {
        let votes = |it: &&Replica| !it.descriptor().learners.contains(&host.id);
        let mut voters = replicas.iter().filter(votes).peekable();
        // With fewer voters, no quorum has one to spare, and so none shows a rollback up.
        let is_confirmed = |it: &Replica| it.is_caught_up() && it.descriptor().voters.len() >= 3;
        if voters.peek().is_some() && voters.all(is_confirmed) {
            self.identity.confirm();
        }
    }

    /// Makes a mark, if one is due. Call it at each heartbeat, with the last batch that the log has
    /// done, and with whether most peers agree with the clock.
    pub fn review_mark(
        &mut self,
        logged: u64,
        is_clock_agreed: bool,
        replicas: &ReplicaTable,
        host: &mut Host,
    ) {
        self.review_confirmation(replicas, host);
        host.meetings.is_doubted = replicas.iter().any(|it| !it.is_confirmed());
        host.presumed_lost.review(|| replicas.iter(), self.recovery.has_been_ready, host.uptime);
        let has_written = logged > self.identity.last_batch;
        let is_due = has_written
            || host.ceiling.is_urgent()
            || host.uptime - self.marked_at >= IDLE_MARK_EVERY;
        if is_due && !self.identity.is_saving() {
            self.marked_at = host.uptime;
            // A clock that nobody agrees with gets no lease, and may be anywhere.
            if is_clock_agreed {
                self.extend_block(host);
            }
            *self.identity.ceiling_mut() = host.ceiling.save_in(host.out.log.number);
            self.identity.save_in_log(&mut host.out.log);
        }
    }

    /// Puts the store's name on all that a turn sends and writes.
    pub fn outbound(
        &mut self,
        frames: &mut [(NodeId, Frame)],
        (log, engine): (Option<&mut LogBatch>, &mut [EngineBatch]),
        replicas: &ReplicaTable,
        host: &Host,
    ) {
        let zone = host.geography.zone_of(host.id).expect("a node knows its own zone");
        for (to, frame) in frames {
            let mut credentials = self.identity.credentials(*to, zone);
            credentials.met = host.meetings.report();
            credentials.presumed_lost = host.presumed_lost.report();
            credentials.newest = self.newest_beside_votes(frame, *to, replicas, host);
            frame.credentials = Some(Box::new(credentials));
        }
        engine.iter_mut().for_each(|batch| self.identity.stamp(batch));
        log.into_iter().for_each(|batch| self.identity.count_sync(batch));
    }

    /// See [`Credentials::newest`].
    fn newest_beside_votes(
        &self,
        frame: &Frame,
        candidate: NodeId,
        replicas: &ReplicaTable,
        host: &Host,
    ) -> Vec<Successor> {
        let votes = frame.raft.iter().flat_map(|block| block.votes());
        let replicas = votes.filter_map(|range| replicas.replica(*range));
        let members = BTreeSet::from_iter(replicas.flat_map(|it| it.descriptor().members()));
        let others = members.into_iter().filter(|it| ![host.id, candidate].contains(it));
        others.filter_map(|member| self.identity.newest_of(member)).collect()
    }
}
