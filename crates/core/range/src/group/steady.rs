//! Raft's steady state: a known leader appends to the end of a follower's log, and the follower acknowledges.
//!
//! Nearly every message is one of those two. Each function here checks that its case is the plain one, and then
//! makes the change that raft-rs would make, with no `Message`, and so with no allocation or copy. Anything else
//! goes to raft-rs, which also decides what commits. What follows from a turn's inputs is done once, when the group
//! advances: one append for each follower, one acknowledgement, and one look at the commit index.

#[cfg(test)]
mod tests;

use std::mem;

use raft::{ProgressState, StateRole};
use tally_storage::{Entry, LogPoint};
use tally_types::NodeId;

use super::Group;
use crate::{Host, RaftMessage, message::node_id};

/// An entry takes no more than this in an append, beyond its data.
const ENTRY_HEADER_BYTES: usize = 32;

/// What is left for the group's next advance.
#[derive(Default, PartialEq, Eq)]
pub(super) struct Pending {
    /// Entries have been proposed, and not sent.
    has_proposed: bool,
    /// A follower has acknowledged an entry that had not committed.
    may_commit: bool,
    pub acknowledgement: Option<Acknowledgement>,
}

/// A follower's word that its log matches that of the leader of `term`, up to `index`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Acknowledgement {
    pub leader: NodeId,
    pub term: u64,
    pub index: u64,
}

impl Group {
    /// Takes `message` and returns true if it is a plain append or acknowledgement. Those change no role.
    pub fn receive_steady(&mut self, from: NodeId, message: &mut RaftMessage) -> bool {
        if message.is_append() {
            self.take_append(from, message)
        } else {
            message.is_acknowledgement() && self.take_acknowledgement(from, message)
        }
    }

    /// Whether the replica already follows `leader` in `term`.
    pub(super) fn follows(&self, leader: NodeId, term: u64) -> bool {
        let raft = &self.node.raft;
        (raft.state, raft.term, raft.leader_id) == (StateRole::Follower, term, leader.0.into())
    }

    fn take_append(&mut self, leader: NodeId, append: &mut RaftMessage) -> bool {
        let (term, log) = (append.term, &self.node.raft.raft_log);
        let last = log.unstable.entries.last().map_or_else(|| log.store.stored().last(), point_of);
        let is_plain = self.follows(leader, term)
            && append.previous() == last
            && self.trust.is_vouched()
            && self.early_appends.is_empty();
        if !is_plain {
            return false;
        }
        let log = &mut self.node.raft.raft_log;
        add_unstable(&mut log.unstable, append.take_entries());
        let index = log.last_index();
        log.commit_to(append.commit.min(index));
        log.store.prefetch_entries(self.handed_out + 1, log.committed);
        self.pending.acknowledgement = Some(Acknowledgement { leader, term, index });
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
        add_unstable(&mut raft.raft_log.unstable, [entry].into_iter());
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

fn point_of(entry: &Entry) -> LogPoint {
    LogPoint { index: entry.index, term: entry.term }
}

/// Adds entries at the end of the log, among those that are yet to be written.
fn add_unstable(unstable: &mut raft::Unstable, entries: impl ExactSizeIterator<Item = Entry>) {
    if unstable.entries.is_empty() {
        // Most often no others follow before these are written.
        unstable.entries.reserve_exact(entries.len());
    }
    for entry in entries {
        assert_eq!(entry.index, unstable.offset + unstable.entries.len() as u64);
        unstable.entries_size += raft::util::entry_approximate_size(&entry);
        unstable.entries.push(entry);
    }
}
