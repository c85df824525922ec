//! Checking the head of each frame, and keeping the store's records up to date.

use std::{collections::BTreeSet, time::Duration};

use tally_range::{Process, RangeState, Replica};
use tally_types::{AdoptionStage, NodeId, RangeId, testhooks::reached};

use super::Node;
use crate::{
    BootToken, ClusterId, Frame, Halt,
    rejoin::witness::{Credentials, Successor},
};

/// An idle store makes a mark this often. One that writes to its log makes one at each heartbeat.
const IDLE_MARK_EVERY: Duration = Duration::from_millis(500);

/// Whether a store with these replicas is all of a cluster of one, which never grows.
pub(super) fn is_alone(me: NodeId, states: &[RangeState]) -> bool {
    let current = || {
        states.iter().map(|it| &it.descriptor).filter(|it| it.standing != AdoptionStage::Outdated)
    };
    current().any(|it| it.id == RangeId::DIRECTORY) && current().all(|it| it.members().eq([me]))
}

impl Node {
    /// Why the node has stopped for good, if it has. It then takes no input, and has no output.
    pub fn halt(&self) -> Option<Halt> {
        self.halt
    }

    /// What showed, at the start, that the store had forgotten something.
    pub fn loss(&self) -> Option<&'static str> {
        self.identity.loss
    }

    /// The node's cluster. A store that began empty learns it from the first peer that knows.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.identity.cluster()
    }

    /// Whether the node is a cluster of one, and so takes no frames.
    pub fn is_alone(&self) -> bool {
        self.host.incarnation.is_alone
    }

    /// How far the log has got, for [`Config::sealed`](crate::Config::sealed).
    pub fn synced_count(&self) -> u64 {
        self.identity.mark().count
    }

    /// What the driver must keep for [`Config::boot_token`](crate::Config::boot_token), in memory that
    /// no reboot or rollback of a disk can bring back.
    ///
    /// Store it after the start. And take it again with each log batch that must be synced, to store it
    /// after that sync and before [`Input::Logged`](crate::Input::Logged).
    pub fn boot_token(&self) -> BootToken {
        self.identity.boot_token()
    }

    /// Reads the head of a frame, and returns it unless the frame is to be dropped.
    pub(super) fn check_credentials(&mut self, frame: &Frame) -> Option<Credentials> {
        let sender = frame.credentials.as_deref()?.clone();
        let has_heard_us = self.outbox.is_for_this_incarnation(frame);
        match (self.cluster(), sender.cluster) {
            _ if self.is_alone() => return None,
            (Some(own), Some(theirs)) if own != theirs => {
                reached("frame from another cluster");
                return None;
            }
            (None, Some(theirs)) if !theirs.fits(&self.config.cluster) => return None,
            (None, Some(cluster)) => self.join(cluster),
            _ => {}
        }
        let mut has_changed = false;
        if sender.cluster.is_some() {
            if self.identity.is_disproved_by(&sender) {
                self.review_confirmation();
            }
            has_changed = self.identity.check(&sender).map_err(|halt| self.stop(halt)).ok()?;
            if !self.identity.hear(frame.from, &sender, &mut self.host.out.log) {
                reached("frame from a store that has a successor");
                if has_changed {
                    self.identity.save_in_log(&mut self.host.out.log);
                }
                // The head of an empty frame tells it so.
                self.outbox.to(frame.from);
                return None;
            }
            has_changed |= self.identity.review_stranger(frame.from, &sender);
        }
        if frame.concerns_ranges() {
            self.host.meetings.meet(Process::new(frame.from, frame.incarnation));
        }
        self.host.meetings.hear(frame.from, sender.met.as_deref());
        if sender.cluster.is_some() && frame.concerns_ranges() {
            has_changed |= self.identity.witness(frame.from, &sender, has_heard_us);
        }
        if has_changed {
            self.identity.save_in_log(&mut self.host.out.log);
        }
        Some(sender)
    }

    /// Halts, since the store has turned out to be older than its node's past.
    pub(super) fn stop(&mut self, halt: Halt) {
        reached("store found out");
        self.halt = Some(match halt {
            // It was replaced before this process started, so the operator has chosen this disk.
            Halt::Replaced if !self.recovery.has_been_ready => Halt::Superseded,
            halt => halt,
        });
    }

    /// The log and the engine each get the id before anything that a client has written.
    fn join(&mut self, cluster: ClusterId) {
        self.identity.join(cluster);
        self.identity.save_in_log(&mut self.host.out.log);
        self.host.out.engine.push(self.identity.save_in_engine());
        self.engine.flush_wanted = true;
    }

    fn review_confirmation(&mut self) {
        let votes = |it: &&Replica| !it.descriptor().learners.contains(&self.host.id);
        let mut voters = self.replicas.iter().filter(votes).peekable();
        // With fewer voters, no quorum has one to spare, and so none shows a rollback up.
        let is_confirmed = |it: &Replica| it.is_caught_up() && it.descriptor().voters.len() >= 3;
        if voters.peek().is_some() && voters.all(is_confirmed) {
            self.identity.confirm();
        }
    }

    /// Makes a mark, if one is due. Call it at each heartbeat.
    pub(super) fn review_mark(&mut self) {
        self.review_confirmation();
        self.host.meetings.is_doubted = self.replicas.iter().any(|it| !it.is_confirmed());
        let has_written = self.log.last_done > self.identity.last_batch;
        let is_due = has_written
            || self.host.ceiling.is_urgent()
            || self.host.uptime - self.marked_at >= IDLE_MARK_EVERY;
        if is_due && !self.identity.is_saving() {
            self.marked_at = self.host.uptime;
            self.extend_block();
            *self.identity.ceiling_mut() = self.host.ceiling.save_in(self.host.out.log.number);
            self.identity.save_in_log(&mut self.host.out.log);
        }
    }

    pub(super) fn add_credentials(&self, frames: &mut [(NodeId, Frame)]) {
        for (to, frame) in frames {
            let mut credentials = self.identity.credentials(*to);
            credentials.met = self.host.meetings.report();
            credentials.newest = self.newest_beside_votes(frame, *to);
            frame.credentials = Some(Box::new(credentials));
        }
    }

    /// See [`Credentials::newest`].
    fn newest_beside_votes(&self, frame: &Frame, candidate: NodeId) -> Vec<Successor> {
        let votes = frame.raft.iter().filter(|message| message.is_vote());
        let replicas = votes.filter_map(|vote| self.replica(vote.range));
        let members = BTreeSet::from_iter(replicas.flat_map(|it| it.descriptor().members()));
        let others = members.into_iter().filter(|it| ![self.host.id, candidate].contains(it));
        others.filter_map(|member| self.identity.newest_of(member)).collect()
    }
}
