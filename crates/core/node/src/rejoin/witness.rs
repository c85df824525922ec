//! What nodes tell each other of their stores, at the head of every frame.
//!
//! Each node keeps, in its log, the last [`Mark`] of every peer, and sends it back in its frames. A
//! node reads that before the rest of a frame. So it neither answers a candidate or a leader, nor
//! counts a vote or a promise, from a peer that can prove it wrong about its own past. It halts.
//!
//! # Successors
//!
//! A leader's heartbeats name each [`Successor`] in its ranges, so the quorum that lets it vouch for
//! a new store has that in its logs. If the old store's process is still running, it can then
//! find no quorum in which nobody tells it so.

use serde::{Deserialize, Serialize};
use tally_range::{LogBatch, Process, Replica, Sender, StoreId};
use tally_types::NodeId;

use super::identity::{ClusterId, Identity, Mark};
use crate::Halt;

/// The head of a frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Credentials {
    pub cluster: Option<ClusterId>,
    mark: Mark,
    /// A leader has vouched for some replica of the sender's since it started.
    is_vouched: bool,
    /// See [`Sender::is_trusted_by_operator`].
    is_trusted_by_operator: bool,
    /// The mark that the sender holds of the receiver.
    yours: Option<Mark>,
    /// A range has admitted another store in place of the one that made `yours`.
    is_dismissed: bool,
    /// The generation of the receiver's last [`Successor`] that the sender has been told of.
    successor: Option<u32>,
    /// The sender has enrolled for its cluster's founding, or has no replica to found it with.
    pub is_enrolled: bool,
    /// The sender waits to hear from the receiver (see `seeds.rs`).
    pub wants_answer: bool,
    /// See [`tally_range::Meetings::report`].
    pub met: Option<Vec<Process>>,
}

/// A store that its node runs on, and that some range has yet to admit in place of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Successor {
    node: NodeId,
    generation: u32,
}

impl Identity {
    pub fn sender(&self, node: NodeId, credentials: &Credentials) -> Sender {
        Sender {
            node,
            store: credentials.mark.store,
            is_trusted_by_operator: credentials.is_trusted_by_operator,
            knows_another_past: self.record.strangers.contains(&node),
        }
    }

    /// Keeps [`Sender::knows_another_past`] up to date, since the peer replaces its mark as soon as it is
    /// answered. Returns whether the log's record has changed.
    pub fn review_stranger(&mut self, peer: NodeId, sender: &Credentials) -> bool {
        let was_stranger = self.record.strangers.contains(&peer);
        let is_doubted = sender.met.is_some();
        let is_stranger = is_doubted && (was_stranger || self.was_rolled_back(sender));
        if is_stranger != was_stranger {
            self.record.strangers.retain(|it| *it != peer);
            self.record.strangers.extend(is_stranger.then_some(peer));
        }
        is_stranger != was_stranger
    }

    pub fn mark_of(&self, peer: NodeId) -> Option<Mark> {
        self.record.peers.iter().find(|(node, _)| *node == peer).map(|(_, mark)| *mark)
    }

    fn successor_of(&self, peer: NodeId) -> Option<u32> {
        self.record.successors.iter().find(|it| it.node == peer).map(|it| it.generation)
    }

    pub fn credentials(&self, to: NodeId, is_trusted_by_operator: bool) -> Credentials {
        let yours = self.mark_of(to);
        let is_dismissed = yours.is_some_and(|it| self.dismissed.get(&to) == Some(&it.store));
        let is_news = |generation: &u32| yours.is_none_or(|it| it.generation < *generation);
        Credentials {
            cluster: self.cluster(),
            mark: self.mark(),
            is_vouched: self.is_vouched(),
            is_trusted_by_operator,
            yours,
            is_dismissed,
            successor: self.successor_of(to).filter(is_news),
            is_enrolled: self.record.enrolled.is_some_and(|count| count <= self.mark().count),
            wants_answer: false,
            met: None,
        }
    }

    /// Notes which store a peer's frame is from. Returns whether the log's record has changed.
    pub fn hear(&mut self, peer: NodeId, sender: &Credentials) -> bool {
        self.heard.insert(peer, sender.mark);
        // The older store has been started since, and its replicas are doubted like any others.
        let is_older = self.successor_of(peer).is_some_and(|it| sender.mark.generation < it);
        let is_back = is_older && !sender.is_vouched;
        if is_back {
            self.record.successors.retain(|it| it.node != peer);
        }
        is_back
    }

    /// The store that `peer` was last heard from, if `replica` has admitted another.
    pub fn successor_in(&self, replica: &Replica, peer: NodeId) -> Option<Successor> {
        let Mark { store, generation, .. } = *self.heard.get(&peer)?;
        replica.has_admitted_another(peer, store).then_some(Successor { node: peer, generation })
    }

    /// Records new successors in the log batch being filled. Returns whether a restart would find
    /// all of `successors`.
    pub fn note_successors(&mut self, successors: &[Successor], batch: &mut LogBatch) -> bool {
        for successor in successors {
            if self.successor_of(successor.node).is_none_or(|it| it < successor.generation) {
                self.record.successors.retain(|it| it.node != successor.node);
                self.record.successors.push(*successor);
                self.save_in_log(batch);
                self.successors_from = self.record.mark.count;
            }
        }
        successors.is_empty() || self.successors_from <= self.mark().count
    }

    /// Has later frames tell a peer that a range has replaced its store.
    pub fn dismiss(&mut self, peer: NodeId, store: StoreId) {
        self.dismissed.insert(peer, store);
    }

    /// Whether every other founder has told this store that the cluster is not founded.
    pub fn is_enrolled(&self) -> bool {
        self.record.enrolled.is_some()
    }

    /// Records that, in the log batch being filled.
    pub fn enrol(&mut self, batch: &mut LogBatch) {
        self.record.enrolled = Some(self.record.mark.count + 1);
        self.save_in_log(batch);
    }

    /// Joins a cluster for good.
    pub fn join(&mut self, cluster: ClusterId) {
        self.record.cluster = Some(cluster);
    }

    /// Whether the sender holds a mark of this node's that this store did not make.
    pub fn is_disproved_by(&self, sender: &Credentials) -> bool {
        sender.yours.is_some_and(|mark| self.record.has_made(mark) == Some(false))
    }

    /// Whether that mark is not merely of a store that this one replaced.
    pub fn was_rolled_back(&self, sender: &Credentials) -> bool {
        let is_own = |mark: Mark| mark.store.is_of_lineage(self.record.mark.store);
        sender.yours.is_some_and(is_own) && self.is_disproved_by(sender)
    }

    /// Notes that leaders have confirmed every replica.
    pub fn confirm(&mut self) {
        self.record.confirmed = self.record.mark.count;
    }

    /// Compares this store with what a node of its cluster holds of it. Returns whether the log's
    /// record has changed.
    pub fn check(&mut self, sender: &Credentials) -> Result<bool, Halt> {
        let own = self.record.mark;
        if self.vouched_from.is_some() && sender.successor.is_some_and(|it| it > own.generation) {
            return Err(Halt::Replaced);
        }
        let Some(theirs) = sender.yours else { return Ok(false) };
        if sender.is_dismissed && theirs.store == own.store {
            return Err(Halt::Replaced);
        }
        if theirs.store.is_of_lineage(own.store) {
            // A store that has caught up is counted on again. It would be one more lost disk, at a
            // moment that nobody chose.
            let is_lacking = self.is_disproved_by(sender) && !self.record.has_made_good(theirs);
            return if is_lacking { Err(Halt::Forgotten) } else { Ok(false) };
        }
        if self.was_ready || self.record.was_vouched {
            let has_successor = theirs.generation > own.generation;
            return if has_successor { Err(Halt::Replaced) } else { Ok(false) };
        }
        // A store that no leader has vouched for takes any other for its predecessor.
        self.record.mark.generation = own.generation.max(theirs.generation.saturating_add(1));
        Ok(self.record.mark != own)
    }

    /// Keeps a peer's mark. `has_heard_us` says that the peer has checked itself against the mark
    /// that this one replaces. Returns whether the log should record it at once.
    pub fn witness(&mut self, peer: NodeId, sender: &Credentials, has_heard_us: bool) -> bool {
        let (new, is_founded) = (sender.mark, self.cluster().is_some());
        // Such a run has acknowledged nothing, so the node's last good disk may still come back.
        if !sender.is_vouched && (is_founded || !new.store.is_of_lineage(StoreId::FOUNDING)) {
            return false;
        }
        let Some((_, old)) = self.record.peers.iter_mut().find(|(node, _)| *node == peer) else {
            self.record.peers.push((peer, new));
            return true;
        };
        let is_same_run = (old.store, old.run) == (new.store, new.run);
        let is_late = new.generation < old.generation || (is_same_run && new.count < old.count);
        if is_late || !has_heard_us {
            return false;
        }
        *old = new;
        !is_same_run
    }
}
