//! Checking the head of each frame, and keeping the store's records up to date.

use std::time::Duration;

use tally_range::Replica;
use tally_types::{NodeId, RangeId, testhooks::reached};

use super::Node;
use crate::{ClusterId, Frame, Halt, rejoin::witness::Credentials};

/// An idle store makes a mark this often. One that writes to its log makes one at each heartbeat.
const IDLE_MARK_EVERY: Duration = Duration::from_millis(500);

impl Node {
    /// Why the node has stopped for good, if it has. It then takes no input, and has no output.
    pub fn halt(&self) -> Option<Halt> {
        self.halt
    }

    /// What showed, at the start, that the store had forgotten something.
    pub fn loss(&self) -> Option<&'static str> {
        self.identity.loss
    }

    /// The node's cluster, once it has heard that the cluster is founded.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.identity.cluster()
    }

    /// How far the log has got, for [`Config::sealed`](crate::Config::sealed).
    pub fn synced_count(&self) -> u64 {
        self.identity.mark().count
    }

    /// Reads the head of a frame, and returns it unless the frame is to be dropped.
    pub(super) fn check_credentials(&mut self, frame: &Frame) -> Option<Credentials> {
        let sender = **frame.credentials.as_ref()?;
        match (self.cluster(), sender.cluster) {
            (Some(own), Some(theirs)) if own != theirs => {
                reached("frame from another cluster");
                return None;
            }
            (Some(_), None) => return Some(sender),
            (None, Some(cluster)) => {
                let is_founder = self.identity.is_known_to(&sender);
                if !is_founder && (self.replicas.len() > 0 || self.stopped.is_installing()) {
                    // With disks lost already, the ranges may need this one. Others may know it.
                    if !sender.is_newcomer() {
                        reached("founder came too late");
                        self.halt = Some(Halt::Late);
                    }
                    return None;
                }
                self.snapshots.receiver.drop_all();
                self.join(cluster, is_founder);
            }
            _ => {}
        }
        let mut has_changed = false;
        if sender.cluster.is_some() {
            if self.identity.is_disproved_by(&sender) {
                self.review_confirmation();
            }
            has_changed = self.identity.check(&sender).map_err(|halt| self.stop(halt)).ok()?;
            self.identity.hear(frame.from, &sender);
        }
        if frame.concerns_ranges() {
            let has_heard_us = self.outbox.is_for_this_incarnation(frame);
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
        let votes_alone = |replica: &Replica| replica.descriptor().voters == [self.host.id];
        self.halt = Some(match halt {
            _ if self.replicas.iter().any(votes_alone) && !self.config.trust_disk => Halt::Forked,
            // It was replaced before this process started, so the operator has chosen this disk.
            Halt::Replaced if !self.recovery.has_been_ready => Halt::Forgotten,
            halt => halt,
        });
    }

    /// Takes the cluster's id from the directory's replica, as soon as that has one.
    pub(super) fn review_founding(&mut self) {
        if self.cluster().is_none()
            && let Some(directory) = self.replica(RangeId::DIRECTORY)
            && let Some(cluster) = ClusterId::of(directory.state())
        {
            self.join(cluster, true);
        }
    }

    /// The log and the engine each get the id before anything that a client has written.
    fn join(&mut self, cluster: ClusterId, is_founder: bool) {
        self.identity.join(cluster, is_founder);
        self.host.incarnation.is_founded = true;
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
        let has_written = self.log.last_done > self.identity.last_batch;
        let is_due = has_written || self.host.uptime - self.marked_at >= IDLE_MARK_EVERY;
        if is_due && !self.identity.is_saving() {
            self.marked_at = self.host.uptime;
            self.identity.save_in_log(&mut self.host.out.log);
        }
    }

    pub(super) fn add_credentials(&self, frames: &mut [(NodeId, Frame)]) {
        // Once the node has been ready, its ranges have admitted it, and their word is better.
        let is_trusted = self.host.incarnation.trust_disk && !self.recovery.has_been_ready;
        for (to, frame) in frames {
            frame.credentials = Some(Box::new(self.identity.credentials(*to, is_trusted)));
        }
    }
}
