//! Passing on what Raft has to write, to send and to apply, in place of raft-rs's `Ready`.
//!
//! A leader sends its entries while it syncs them (Ongaro's thesis, section 10.2.1). Every other message waits until
//! all that its replica had written before it is synced. An entry is applied once it is both committed and synced.

use std::mem;

use raft::eraftpb::{Message, MessageType};
use tally_storage::{Entry, LogPoint};
use tally_types::testhooks::{Bug, planted};

use super::{Group, YIELDED, steady::Pending};
use crate::{Host, RaftMessage, quorum::VoteTrust};

/// Entries are handed out to be applied about this many bytes at a time.
const MAX_APPLY_BYTES: u64 = 1 << 20;

/// What waits for a log batch to be synced.
pub(super) struct Unsynced {
    batch: u64,
    /// The last entry that was written, if any were.
    last: Option<LogPoint>,
    messages: Vec<Message>,
}

impl Group {
    /// The term, the vote and the commit index.
    pub(super) fn hard_state(&self) -> [u64; 3] {
        let raft = &self.node.raft;
        [raft.term, raft.vote, raft.raft_log.committed]
    }

    pub fn has_work(&self) -> bool {
        let (raft, log) = (&self.node.raft, &self.node.raft.raft_log);
        self.pending != Pending::default()
            || !raft.msgs.is_empty()
            || !log.unstable.entries.is_empty()
            || self.handed_out < log.committed.min(log.persisted)
            || self.written != self.hard_state()
    }

    /// Passes Raft's writes and messages to the host, and returns the committed entries to apply.
    pub fn advance(&mut self, host: &mut Host) -> Vec<Entry> {
        self.commit_acknowledged();
        // Earlier appends go first.
        self.send_if_leading(host);
        self.send_proposed(host);
        self.send_if_leading(host);

        let last = self.write_entries(host);
        let must_sync = self.write_hard_state(host) || last.is_some();
        if must_sync {
            self.await_sync(host);
        }
        let messages = mem::take(&mut self.node.raft.msgs);
        if must_sync || !messages.is_empty() {
            self.release_once_synced(last, messages, host);
        }

        let is_only_redo = !self.is_leader() && self.last_urgent <= self.handed_out;
        let log = &mut self.node.raft.raft_log;
        let last = log.committed.min(log.persisted);
        if self.handed_out >= last {
            return Vec::new();
        }
        log.store.prefetch_after(self.handed_out);
        // A follower would evict them next, so it needs no copies.
        let moved =
            is_only_redo.then(|| log.store.take_first(self.handed_out + 1..=last, MAX_APPLY_BYTES));
        let copies = || log.next_entries_since(self.handed_out, Some(MAX_APPLY_BYTES));
        let entries = moved.flatten().or_else(copies).unwrap_or_default();
        self.handed_out = entries.last().map_or(self.handed_out, |entry| entry.index);
        if self.log().is_unreadable() { Vec::new() } else { entries }
    }

    fn send_if_leading(&mut self, host: &mut Host) {
        if self.is_leader() && !self.node.raft.msgs.is_empty() {
            let messages = mem::take(&mut self.node.raft.msgs);
            self.send(messages, host);
        }
    }

    /// Returns the last entry, if there were any to write.
    fn write_entries(&mut self, host: &mut Host) -> Option<LogPoint> {
        let log = &mut self.node.raft.raft_log;
        let unstable = &mut log.unstable;
        (unstable.offset, unstable.entries_size) = (unstable.entries.last()?.index + 1, 0);
        log.store.append(&mut unstable.entries, host);
        self.last_urgent = log.store.stored().last_index;
        Some(log.store.stored().last())
    }

    /// Returns whether the term or the vote has changed.
    ///
    /// The hard state is written even if only its commit index changed. A restart then applies a
    /// split again before it finds any entry that the split's right half acknowledged.
    fn write_hard_state(&mut self, host: &mut Host) -> bool {
        let now = self.hard_state();
        let before = mem::replace(&mut self.written, now);
        if now != before {
            let hard_state = self.node.raft.hard_state();
            self.log_mut().set_hard_state(hard_state, host);
        }
        now[..2] != before[..2]
    }

    /// Makes the commit index survive a crash. A group that forgot a committed membership change
    /// could need the vote of a member that has left.
    pub fn sync_commit(&mut self, host: &mut Host) {
        let hard_state = self.node.raft.hard_state();
        self.log_mut().set_hard_state(hard_state, host);
        host.out.log.sync = true;
    }

    /// Has the log batch being filled synced, and returns the batch that the group's messages must now wait for.
    pub(super) fn await_sync(&mut self, host: &mut Host) -> u64 {
        host.out.log.sync = true;
        if !planted(Bug::AckBeforeSync) {
            self.awaited_batch = host.out.log.number;
        }
        self.awaited_batch
    }

    pub(super) fn release_once_synced(
        &mut self,
        last: Option<LogPoint>,
        messages: Vec<Message>,
        host: &mut Host,
    ) {
        let unsynced = Unsynced { batch: self.awaited_batch, last, messages };
        match self.awaited_batch {
            0 => self.release(unsynced, host),
            _ => self.unsynced.push_back(unsynced),
        }
    }

    /// The last log batch that the group waits for, unless it has said so before.
    pub fn take_awaited_batch(&mut self) -> Option<u64> {
        let is_new =
            mem::replace(&mut self.reported_batch, self.awaited_batch) < self.awaited_batch;
        is_new.then_some(self.awaited_batch)
    }

    /// Does what has waited for the batches that are synced by now.
    pub fn follow_syncs(&mut self, host: &mut Host) {
        if self.awaited_batch == 0 {
            return;
        }
        let batch = host.stores.logged;
        while let Some(done) = self.unsynced.pop_front_if(|next| next.batch <= batch) {
            self.release(done, host);
        }
        if self.awaited_batch <= batch {
            self.awaited_batch = 0;
        }
    }

    fn release(&mut self, done: Unsynced, host: &mut Host) {
        if let Some(last) = done.last {
            self.node.raft.on_persist_entries(last.index, last.term);
            self.commit_by_rivals();
        }
        if !done.messages.is_empty() {
            let asked = (MessageType::MsgRequestVote, self.term());
            if done.messages.iter().any(|sent| (sent.msg_type, sent.term) == asked) {
                self.election.vote_requests_sent(host);
            }
            self.send(done.messages, host);
        }
    }

    fn send(&self, messages: Vec<Message>, host: &mut Host) {
        let vote_trust = self.trust.vote_trust(self.disk);
        let pack = |mut message: Message| {
            if message.msg_type == MessageType::MsgRequestPreVoteResponse {
                let log = &self.node.raft.raft_log;
                (message.log_term, message.index) = (log.last_term(), log.last_index());
            }
            let trust = if message.context == YIELDED { VoteTrust::YIELDED } else { vote_trust };
            RaftMessage::pack(self.range, message, trust, self.era)
        };
        host.out.messages.extend(messages.into_iter().filter_map(pack));
    }
}
