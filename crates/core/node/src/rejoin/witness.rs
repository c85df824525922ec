//! What nodes tell each other of their stores, at the head of every frame.
//!
//! Each node keeps, in its log, the last [`Mark`] of every peer, and sends it back in its frames. A
//! node reads that before the rest of a frame. So it neither answers a candidate or a leader, nor
//! counts a vote or a promise, from a peer that can prove it wrong about its own past. It halts.
//!
//! # Successors
//!
//! While a range has a store to admit, its leader's heartbeats name each member's newest store, as a
//! [`Successor`]. So the quorum that lets it vouch for the new store has that in its logs, and the new store
//! learns what its predecessor knew. The old store may still be running, or restart with its boot
//! token, and then votes as if it were admitted. But each voter tells its candidate the newest generation
//! that it knows of every member, and a node drops the frames of any older store. Every majority has a
//! member of that quorum, so no majority elects anyone with the old store's vote.

use serde::{Deserialize, Serialize};
use tally_range::{LogBatch, Process, Replica, Sender, StoreId};
use tally_types::NodeId;

use super::identity::{ClusterId, Identity, Mark};
use crate::Halt;

/// The head of a frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Credentials {
    pub cluster: Option<ClusterId>,
    /// The sender's zone, so that a leader knows the region of every replica that acknowledges an entry.
    pub zone: u16,
    mark: Mark,
    /// A leader has vouched for some replica of the sender's since it started.
    is_vouched: bool,
    /// The mark that the sender holds of the receiver.
    yours: Option<Mark>,
    /// A range has admitted another store in place of the one that made `yours`.
    is_dismissed: bool,
    /// The generation of the receiver's last [`Successor`] that the sender has been told of.
    successor: Option<u64>,
    /// See [`tally_range::Meetings::report`].
    pub met: Option<Vec<Process>>,
    /// See [`tally_range::PresumedLost::report`].
    pub presumed_lost: Vec<NodeId>,
    /// If the frame has votes, the newest stores that the sender knows of those ranges' other members.
    pub newest: Vec<Successor>,
}

impl Credentials {
    pub fn store(&self) -> StoreId {
        self.mark.store
    }
}

/// A store that takes the place of all its node's stores of lower generations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Successor {
    pub node: NodeId,
    pub generation: u64,
}

impl Identity {
    pub fn sender(&self, node: NodeId, credentials: &Credentials) -> Sender {
        Sender {
            node,
            store: credentials.mark.store,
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

    fn successor_of(&self, peer: NodeId) -> Option<u64> {
        self.record.successors.iter().find(|it| it.node == peer).map(|it| it.generation)
    }

    /// The newest of a peer's stores that a leader may have vouched for, as far as this node knows.
    pub fn newest_of(&self, node: NodeId) -> Option<Successor> {
        let generation = self.successor_of(node).max(self.mark_of(node).map(|it| it.generation))?;
        Some(Successor { node, generation })
    }

    pub fn credentials(&self, to: NodeId, zone: u16) -> Credentials {
        let yours = self.mark_of(to);
        let is_dismissed = yours.is_some_and(|it| self.dismissed.get(&to) == Some(&it.store));
        let is_news = |generation: &u64| yours.is_none_or(|it| it.generation < *generation);
        Credentials {
            cluster: self.cluster(),
            zone,
            mark: self.mark(),
            is_vouched: self.is_vouched(),
            yours,
            is_dismissed,
            successor: self.successor_of(to).filter(is_news),
            met: None,
            presumed_lost: Vec::new(),
            newest: Vec::new(),
        }
    }

    /// Notes which store a peer's frame is from, and the stores of others that it tells of. Returns
    /// whether the frame may be read, which it may not if that store has a successor.
    pub fn hear(&mut self, peer: NodeId, sender: &Credentials, batch: &mut LogBatch) -> bool {
        if self.newest_of(peer).is_some_and(|it| sender.mark.generation < it.generation) {
            return false;
        }
        self.note_successors(&sender.newest, batch);
        self.heard.insert(peer, sender.mark);
        true
    }

    /// What a leader's heartbeats must name: nothing, unless `replica` has yet to admit some member's
    /// store. `me` is this node.
    pub fn successors_in(&self, replica: &Replica, me: NodeId) -> Vec<Successor> {
        let running =
            |node| if node == me { Some(self.mark()) } else { self.heard.get(&node).copied() };
        let members = || replica.descriptor().members();
        if members().all(|node| running(node).is_none_or(|it| replica.has_admitted(node, it.store)))
        {
            return Vec::new();
        }
        let newest = |node| {
            let known = self.newest_of(node).map(|it| it.generation);
            Some(Successor { node, generation: known.max(running(node).map(|it| it.generation))? })
        };
        members().filter_map(newest).collect()
    }

    /// Records new successors in the log batch being filled. Returns whether a restart would find
    /// all of `successors`.
    pub fn note_successors(&mut self, successors: &[Successor], batch: &mut LogBatch) -> bool {
        for successor in successors {
            if self.newest_of(successor.node).map_or(0, |it| it.generation) < successor.generation {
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

    /// Joins a cluster for good.
    pub fn join(&mut self, cluster: ClusterId) {
        self.record.cluster = Some(cluster);
    }

    /// Whether the sender holds a mark of this node's that this store did not make.
    pub fn is_disproved_by(&self, sender: &Credentials) -> bool {
        sender.yours.is_some_and(|mark| self.record.has_made(mark) == Some(false))
    }

    /// Whether that mark is not merely of a store that this one replaced.
    fn was_rolled_back(&self, sender: &Credentials) -> bool {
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
        let (own, vouched) = (self.record.mark, self.record.vouched);
        let of_another = sender.yours.filter(|it| it.store != own.store);
        let newest = sender.successor.max(of_another.map(|it| it.generation));
        let is_vouched = vouched == Some(own.generation);
        if is_vouched && newest > vouched {
            return Err(Halt::Replaced);
        }
        if let Some(theirs) = sender.yours {
            if sender.is_dismissed && theirs.store == own.store {
                return Err(Halt::Replaced);
            }
            if !theirs.store.is_of_lineage(own.store) {
                if vouched.is_some_and(|it| it < theirs.generation) {
                    return Err(Halt::Replaced);
                }
            } else if self.is_disproved_by(sender) && !self.record.has_made_good(theirs) {
                // A store that has caught up is counted on again. It would be one more lost disk, at
                // a moment that nobody chose.
                return Err(Halt::Forgotten);
            }
        }
        if is_vouched {
            return Ok(false);
        }
        // A store that no leader has vouched for takes any other for its predecessor. A successor of
        // its own generation is the store itself.
        let successor = sender.successor.filter(|it| *it != own.generation);
        if let Some(earlier) = successor.max(of_another.map(|it| it.generation)) {
            self.record.mark.generation = own.generation.max(earlier.saturating_add(1));
        }
        Ok(self.record.mark != own)
    }

    /// Keeps a peer's mark. `has_heard_us` says that the peer has checked itself against the mark
    /// that this one replaces. Returns whether the log should record it at once.
    pub fn witness(&mut self, peer: NodeId, sender: &Credentials, has_heard_us: bool) -> bool {
        let new = sender.mark;
        // Such a run has acknowledged nothing, so the node's last good disk may still come back.
        if !sender.is_vouched {
            return false;
        }
        let old = self.mark_of(peer);
        let is_same_run = old.is_some_and(|it| (it.store, it.run) == (new.store, new.run));
        let is_late =
            |old: Mark| new.generation < old.generation || (is_same_run && new.count < old.count);
        if old.is_some_and(|it| is_late(it) || !has_heard_us) {
            return false;
        }
        if self.newest_of(peer).map_or(0, |it| it.generation) < new.generation && !is_same_run {
            // The mark stands for a successor, and is in the log's next record.
            self.successors_from = self.record.mark.count + 1;
        }
        match self.record.peers.iter_mut().find(|(node, _)| *node == peer) {
            Some((_, kept)) => *kept = new,
            None => self.record.peers.push((peer, new)),
        }
        !is_same_run
    }
}
