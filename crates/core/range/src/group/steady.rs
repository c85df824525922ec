//! Raft's steady state: a known leader appends to the end of a follower's log, and the follower acknowledges.
//!
//! Nearly every message is one of those two. Each function here checks that its case is the plain one, and then
//! makes the change that raft-rs would make, with no `Message`, and so with no allocation or copy. Anything else
//! goes to raft-rs, which also decides what commits.
//!
//! With hundreds of ranges, each visit to a replica misses the cache, and costs more than the work. So a follower visits
//! its replica once for an entry. The [`Acknowledgement`] waits for the sync outside the replica, and redo is applied
//! later, in bulk. A leader does what follows from a turn's inputs once, when the group advances: one append for each
//! follower, and one look at the commit index.

#[cfg(test)]
mod tests;

use std::mem;

use raft::{ProgressState, StateRole};
use tally_storage::{Entry, LogPoint};
use tally_types::{NodeId, RangeId};

use super::Group;
use crate::{Command, Host, RaftMessage, message::node_id, quorum::VoteTrust};

/// An entry takes no more than this in an append, beyond its data.
const ENTRY_HEADER_BYTES: usize = 32;
/// A follower applies its redo at each heartbeat, or once it has this much.
const MAX_WAITING_ENTRIES: u64 = 16;
const MAX_WAITING_BYTES: u64 = 16 << 10;

/// What is left for the group's next advance.
#[derive(Default, PartialEq, Eq)]
pub(super) struct Pending {
    /// Entries have been proposed, and not sent.
    has_proposed: bool,
    /// A follower has acknowledged an entry that had not committed.
    may_commit: bool,
}

/// A follower's word that its log matches that of the leader of `term`, up to `index`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Acknowledgement {
    /// The log batch that must be synced first.
    pub batch: u64,
    pub range: RangeId,
    leader: NodeId,
    term: u64,
    index: u64,
    vote_trust: VoteTrust,
}

impl Acknowledgement {
    pub fn message(self) -> (NodeId, RaftMessage) {
        let Self { range, leader, term, index, vote_trust, .. } = self;
        (leader, RaftMessage::acknowledgement(range, term, index, vote_trust))
    }
}

impl Group {
    /// Takes `message` and returns true if it is a plain append or acknowledgement. Those change no role.
    pub fn receive_steady(
        &mut self,
        from: NodeId,
        message: &mut RaftMessage,
        host: &mut Host,
    ) -> bool {
        if message.is_append() {
            self.take_append(from, message, host)
        } else {
            message.is_acknowledgement() && self.take_acknowledgement(from, message)
        }
    }

    /// Whether the group can do without an advance, after it [has taken](Self::receive_steady) a message. A follower
    /// may have a little redo left to apply, which changes nothing that it acts on.
    pub fn can_wait(&self) -> bool {
        let log = &self.node.raft.raft_log;
        if self.is_leader() {
            return self.pending == Pending::default();
        }
        self.last_urgent <= self.handed_out
            && log.store.stored().last_index < self.handed_out + MAX_WAITING_ENTRIES
            && log.store.cached_bytes() < MAX_WAITING_BYTES
    }

    /// Whether the replica already follows `leader` in `term`.
    pub(super) fn follows(&self, leader: NodeId, term: u64) -> bool {
        let raft = &self.node.raft;
        (raft.state, raft.term, raft.leader_id) == (StateRole::Follower, term, leader.0.into())
    }

    fn take_append(&mut self, leader: NodeId, append: &mut RaftMessage, host: &mut Host) -> bool {
        let (term, raft) = (append.term, &self.node.raft);
        let is_plain = self.follows(leader, term)
            && raft.raft_log.unstable.entries.is_empty()
            && append.previous() == raft.store().stored().last()
            && self.written[..2] == self.hard_state()[..2]
            && self.trust.is_vouched()
            && self.early_appends.is_empty()
            && append.has_only_normal_entries();
        if !is_plain {
            return false;
        }
        let (log, commit, mut last) =
            (&mut self.node.raft.raft_log, append.commit, append.previous());
        for Entry { index, term, data, .. } in append.take_entries() {
            if !Command::is_redo(&data) {
                self.last_urgent = index;
            }
            (last, log.unstable.offset) = (LogPoint { index, term }, index + 1);
            log.committed = log.committed.max(commit.min(index));
            log.store.push(term, data, log.committed, host);
        }
        self.written[2] = log.committed;
        let (range, vote_trust) = (self.range, self.trust.vote_trust(self.disk));
        let batch = self.await_sync(host);
        self.release_once_synced(Some(last), Vec::new(), host);
        host.acknowledge(Acknowledgement {
            batch,
            range,
            leader,
            term,
            index: last.index,
            vote_trust,
        });
        true
    }

    fn take_acknowledgement(&mut self, from: NodeId, answer: &RaftMessage) -> bool {
        let raft = &mut self.node.raft;
        let is_plain = (raft.state, raft.term) == (StateRole::Leader, answer.term)
            && !answer.is_rejection()
            && raft.lead_transferee.is_none();
        let (written, committed) = (raft.store().stored().last_index, raft.raft_log.committed);
        let Some(progress) = raft.mut_prs().get_mut(from.0.into()).filter(|_| is_plain) else {
            return false;
        };
        // Otherwise the answer may make room for entries that wait to be sent.
        let is_streaming = progress.state == ProgressState::Replicate
            && !progress.is_paused()
            && progress.next_idx > written;
        let index = answer.previous().index;
        if is_streaming && progress.maybe_update(index) {
            progress.ins.free_to(index);
            self.pending.may_commit |= index > committed;
        }
        is_streaming
    }

    /// Adds an entry to a leader's log. It is sent when the group next advances.
    pub(super) fn propose_entry(&mut self, data: Vec<u8>) {
        let raft = &mut self.node.raft;
        let may_propose = raft.state == StateRole::Leader && raft.lead_transferee.is_none();
        assert!(may_propose, "only a leader proposes, and not while it hands its lease over");
        let (index, term) = (raft.raft_log.last_index() + 1, raft.term);
        let entry = Entry { index, term, data: data.into(), ..Entry::default() };
        let unstable = &mut raft.raft_log.unstable;
        unstable.entries_size += raft::util::entry_approximate_size(&entry);
        unstable.entries.push(entry);
        self.pending.has_proposed = true;
    }

    /// Commits what this turn's acknowledgements allow.
    pub(super) fn commit_acknowledged(&mut self) {
        if !mem::take(&mut self.pending.may_commit) || !self.is_leader() {
            return;
        }
        let raft = &mut self.node.raft;
        if raft.maybe_commit() && raft.should_bcast_commit() {
            raft.bcast_append();
        }
        self.commit_by_rivals();
    }

    /// Sends what has been proposed since the last advance. Call it before those entries are written.
    pub(super) fn send_proposed(&mut self, host: &mut Host) {
        if !mem::take(&mut self.pending.has_proposed) || !self.is_leader() {
            return;
        }
        let raft = &mut self.node.raft;
        let (own_id, log) = (raft.id, &raft.raft_log);
        let (entries, previous, last) =
            (&log.unstable.entries, log.store.stored().last(), log.last_index());
        let bytes: usize = entries.iter().map(|it| it.data.len() + ENTRY_HEADER_BYTES).sum();
        let fits = entries.len() == 1 || bytes as u64 <= raft.max_msg_size;
        let append = fits
            .then(|| RaftMessage::append(self.range, raft.term, previous, log.committed, entries));
        let mut others = Vec::new();
        for (&id, progress) in raft.mut_prs().iter_mut().filter(|(id, _)| **id != own_id) {
            let is_next = progress.state == ProgressState::Replicate
                && progress.next_idx == previous.index + 1;
            match &append {
                _ if progress.is_paused() => {}
                Some(append) if is_next => {
                    progress.update_state(last);
                    host.out.messages.push((node_id(id), append.clone()));
                }
                _ => others.push(id),
            }
        }
        for id in others {
            let mut tried = 0;
            while let Some(next) = raft.prs().get(id).map(|it| it.next_idx)
                && (tried + 1..=last).contains(&next)
            {
                raft.send_append(id);
                tried = next;
            }
        }
    }
}
