//! Checking the head of each frame, and keeping the store's records up to date.

use std::{collections::BTreeSet, time::Duration};

use tally_range::{Incarnation, Process, Replica, StoreId};
use tally_types::{NodeId, Position, RangeId, testhooks::reached};

use super::Node;
use crate::{
    BootToken, ClusterId, Frame, Halt,
    rejoin::{
        seeds::Seeds,
        witness::{Credentials, Successor},
    },
};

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
        let (has_heard_us, is_empty) =
            (self.outbox.is_for_this_incarnation(frame), self.is_empty());
        match (self.cluster(), sender.cluster) {
            (Some(own), Some(theirs)) if own != theirs => {
                reached("frame from another cluster");
                return None;
            }
            (None, _) if !is_empty && self.is_left_out_by(&sender) => {
                reached("store took no part in the founding");
                self.halt = Some(Halt::Late);
                return None;
            }
            (None, Some(cluster)) => {
                self.snapshots.receiver.drop_all();
                self.join(cluster);
            }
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
        let is_witness = match self.cluster() {
            None => !is_empty,
            Some(_) => sender.cluster.is_some() && frame.concerns_ranges(),
        };
        if is_witness {
            has_changed |= self.identity.witness(frame.from, &sender, has_heard_us);
        }
        if has_heard_us {
            self.hear_seed(frame.from, &sender);
        }
        // Two nodes that wait for each other both ask at every heartbeat.
        if sender.wants_answer && !self.seeds.awaited().contains(&frame.from) {
            self.outbox.to(frame.from);
        }
        if has_changed {
            self.identity.save_in_log(&mut self.host.out.log);
        }
        Some(sender)
    }

    fn is_empty(&self) -> bool {
        self.replicas.len() == 0 && !self.stopped.is_installing()
    }

    /// Whether the sender shows that a store with no cluster id is not the one that the other
    /// founders counted on.
    fn is_left_out_by(&self, sender: &Credentials) -> bool {
        let is_founding = self.host.incarnation.store.is_of_lineage(StoreId::FOUNDING);
        let is_impostor = is_founding && self.identity.is_disproved_by(sender);
        match sender.cluster {
            Some(_) => is_impostor || !self.identity.is_enrolled(),
            // The others may have founded the cluster, and served, since the sender enrolled.
            None => is_impostor && sender.is_enrolled,
        }
    }

    fn hear_seed(&mut self, peer: NodeId, sender: &Credentials) {
        if self.cluster().is_some() {
            self.seeds.excuse(peer);
        } else {
            self.seeds.hear(peer, sender.is_enrolled);
        }
        self.review_seeds();
    }

    /// Has a range's only voter that has restarted wait for the other members of its ranges, and for its
    /// seeds. A seed that it has met is spared if some range is elsewhere, since the store then knows of the growth.
    pub(super) fn await_new_seeds(&mut self) {
        let Incarnation { is_founded, trust_disk, .. } = self.host.incarnation;
        let seeds = &self.config.seeds;
        if is_founded && !trust_disk && self.votes_alone() {
            let members = self.replicas.iter().flat_map(|it| it.descriptor().members());
            let has_every_range = self.has_every_range();
            let may_know = |it: &NodeId| has_every_range || self.identity.mark_of(*it).is_none();
            let others = members
                .chain(seeds.iter().copied().filter(may_know))
                .filter(|node| *node != self.host.id);
            self.seeds = Seeds::awaiting(Vec::from_iter(BTreeSet::from_iter(others)));
        }
        self.review_seeds();
    }

    fn has_every_range(&self) -> bool {
        let spans = || self.replicas.iter().map(|it| &it.descriptor().span);
        let starts = BTreeSet::from_iter(spans().map(|span| &span.start));
        starts.contains(&Position::first())
            && spans().all(|span| span.end == Position::last() || starts.contains(&span.end))
    }

    fn review_seeds(&mut self) {
        if self.cluster().is_none()
            && let Some(directory) = self.replica(RangeId::DIRECTORY)
        {
            let mut others = directory.descriptor().voters.clone();
            others.retain(|founder| *founder != self.host.id);
            // A lone founder has asked nobody, and is the first to know the id of a cluster of its own.
            let has_met_all = self.seeds.await_founders(&others) && !others.is_empty();
            if has_met_all && !self.identity.is_enrolled() {
                self.identity.enrol(&mut self.host.out.log);
            }
        }
        let is_blind = self.cluster().is_none() && self.replica(RangeId::DIRECTORY).is_none();
        self.host.incarnation.awaits_seeds = is_blind || !self.seeds.awaited().is_empty();
    }

    /// Sends a frame to each seed that the node waits for. Call it at each heartbeat.
    pub(super) fn ask_seeds(&mut self) {
        self.review_seeds();
        for seed in self.seeds.awaited() {
            self.outbox.to(*seed);
        }
    }

    pub(super) fn votes_alone(&self) -> bool {
        self.replicas.iter().any(|replica| replica.descriptor().voters == [self.host.id])
    }

    /// Halts, since the store has turned out to be older than its node's past.
    pub(super) fn stop(&mut self, halt: Halt) {
        reached("store found out");
        self.halt = Some(match halt {
            _ if self.votes_alone() && !self.config.trust_disk => Halt::Forked,
            // It was replaced before this process started, so the operator has chosen this disk.
            Halt::Replaced if !self.recovery.has_been_ready => Halt::Superseded,
            halt => halt,
        });
    }

    /// Takes the cluster's id from the directory's replica, as soon as that has one.
    pub(super) fn review_founding(&mut self) {
        if self.cluster().is_none()
            && let Some(directory) = self.replica(RangeId::DIRECTORY)
            && let Some(cluster) = ClusterId::of(directory.state())
        {
            self.join(cluster);
        }
    }

    /// The log and the engine each get the id before anything that a client has written.
    fn join(&mut self, cluster: ClusterId) {
        self.identity.join(cluster);
        self.host.incarnation.is_founded = true;
        self.seeds = Seeds::default();
        self.review_seeds();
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
        let is_due = has_written || self.host.uptime - self.marked_at >= IDLE_MARK_EVERY;
        if is_due && !self.identity.is_saving() {
            self.marked_at = self.host.uptime;
            self.extend_block();
            self.identity.save_in_log(&mut self.host.out.log);
        }
    }

    pub(super) fn add_credentials(&self, frames: &mut [(NodeId, Frame)]) {
        // Once the node has been ready, its ranges have admitted it, and their word is better.
        let is_trusted = self.host.incarnation.trust_disk && !self.recovery.has_been_ready;
        for (to, frame) in frames {
            let mut credentials = self.identity.credentials(*to, is_trusted);
            credentials.is_enrolled |= self.is_empty();
            credentials.wants_answer = self.seeds.awaited().contains(to);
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
