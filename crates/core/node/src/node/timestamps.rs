//! Keeping the node's timestamps unique across its restarts, whatever its clock says.
//!
//! As a timestamp oracle does, the node claims timestamps in blocks, and logs each block before any
//! timestamp in it can commit. Later incarnations stamp nothing in those blocks.
//!
//! Each mark of the store extends the block around the present, so a commit seldom waits. If a
//! timestamp falls outside the synced blocks, the node sends no log entries until its block is synced.
//!
//! A new store knows nothing of its node's blocks. But the log of some range bounds every timestamp
//! that has committed. So the store takes no writes until a roll call has told it the highest such
//! bound, and it has caught up in its own ranges. It then treats all below as one block.
//! That wait has no limit, even with `--trust-disk`: a range that is silent may have the highest.
//! A store that keeps its id, though a peer shows that it was rolled back, does the same.

use std::{collections::VecDeque, time::Duration};

use tally_range::RaftMessage;
use tally_txn::{BLOCK_LENGTH, TimestampBlocks};
use tally_types::{NodeId, Rejection, Timestamp, testhooks::reached};

use super::Node;
use crate::STORE_RECORD;

/// On a slow disk a block reaches further, by a few syncs but at most by this.
const MAX_SYNC_ALLOWANCE: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct BlockKeeper {
    /// The blocks of earlier incarnations.
    earlier: TimestampBlocks,
    /// This incarnation has had its roll call.
    has_recovered: bool,
    /// The log batch that records a rollback which a peer has shown.
    rollback_batch: u64,
    /// The highest timestamp in any range's log, as far as roll calls have said.
    pub heard_of: Timestamp,
    /// The blocks as each unfinished log batch has them.
    unsynced: VecDeque<(u64, TimestampBlocks)>,
    /// The log batch that claims every timestamp that has been given out.
    awaited: u64,
    /// Messages with entries, each after the log batch that it waits for.
    held: VecDeque<(u64, NodeId, RaftMessage)>,
}

impl BlockKeeper {
    pub fn new(earlier: TimestampBlocks) -> Self {
        let (rollback_batch, heard_of, unsynced, awaited, held) = Default::default();
        Self { earlier, has_recovered: false, rollback_batch, heard_of, unsynced, awaited, held }
    }

    /// Returns `message` if it may be sent, now that the log has done the batch `logged`.
    pub fn pass(&mut self, peer: NodeId, message: RaftMessage, logged: u64) -> Option<RaftMessage> {
        if self.awaited <= logged || !message.is_append() {
            return Some(message);
        }
        self.held.push_back((self.awaited, peer, message));
        None
    }

    /// The next message that was held, and may now be sent.
    pub fn release(&mut self, logged: u64) -> Option<(NodeId, RaftMessage)> {
        let (_, peer, message) = self.held.pop_front_if(|next| next.0 <= logged)?;
        Some((peer, message))
    }
}

impl Node {
    /// Why the node should give out no timestamps at present, if it should not.
    pub(super) fn stamp_refusal(&self) -> Option<Rejection> {
        if !self.identity.knows_its_blocks() {
            return Some(Rejection::Unavailable);
        }
        // The first free timestamp may be far ahead, and would stall every range that it touched.
        let is_used = self.host.clock.is_some_and(|it| self.blocks.earlier.contains(it.latest));
        is_used.then_some(Rejection::ClockUncertain)
    }

    /// Claims the near future. Call it just before a mark is saved.
    pub(super) fn extend_block(&mut self) {
        let Some(clock) = self.host.clock else { return };
        // A clock that nobody agrees with gets no lease, and may be anywhere.
        if self.monitor.quarantine.has_majority() {
            let allowance = (self.host.stores.sync_time * 3).min(MAX_SYNC_ALLOWANCE);
            self.host.timestamps.claim(clock.earliest, clock.latest + BLOCK_LENGTH + allowance);
            self.record_blocks();
        }
    }

    /// Puts the blocks in the store's record. Returns whether that has changed, and must be saved.
    fn record_blocks(&mut self) -> bool {
        let claimed = self.host.timestamps.claimed();
        let has_changed = claimed != *self.identity.blocks();
        if has_changed {
            self.identity.set_blocks(claimed.clone());
            self.blocks.unsynced.push_back((self.host.out.log.number, claimed));
        }
        has_changed
    }

    /// Logs a block for each timestamp of this turn that lacks one. Call it before the turn's
    /// messages are sent, and before its log batch is cut.
    pub(super) fn log_blocks(&mut self) {
        if !self.host.timestamps.take_overdrawn() {
            return;
        }
        reached("entries wait for a block of timestamps");
        if self.record_blocks() {
            self.identity.save_in_log(&mut self.host.out.log);
        }
        // A crash may keep any prefix of the batch, and must not keep an entry without its block.
        self.host.out.log.writes.sort_by_key(|(range, _)| *range != STORE_RECORD);
        self.blocks.awaited = self.blocks.unsynced.back().map_or(0, |(batch, _)| *batch);
    }

    pub(super) fn blocks_logged(&mut self, batch: u64) {
        while let Some((_, blocks)) = self.blocks.unsynced.pop_front_if(|next| next.0 <= batch) {
            self.host.timestamps.set_synced(blocks);
        }
    }

    /// The highest timestamp in the logs of the node's replicas.
    pub(super) fn highest_logged(&self) -> Timestamp {
        self.replicas.iter().map(|replica| replica.state().high).max().unwrap_or_default()
    }

    /// Takes no more writes until a roll call has ended, since a rollback has taken blocks with it.
    /// Returns whether a restart would know that.
    pub(super) fn relearn_blocks(&mut self) -> bool {
        if self.identity.knows_its_blocks() && !self.blocks.has_recovered {
            reached("blocks of timestamps were rolled back");
            self.identity.set_knows_its_blocks(false);
            self.identity.save_in_log(&mut self.host.out.log);
            self.blocks.rollback_batch = self.host.out.log.number;
            self.recovery.forget_ranges();
        }
        self.blocks.rollback_batch <= self.log.last_done
    }

    /// Lets a new store stamp, once it has caught up in all its ranges. Those have then admitted it,
    /// so a process that it replaced can commit nothing more.
    pub(super) fn recover_blocks(&mut self) {
        if self.identity.knows_its_blocks() || self.recovery.lacks_ranges() {
            return;
        }
        let highest = self.blocks.heard_of.max(self.highest_logged());
        self.blocks.has_recovered = true;
        self.blocks.earlier.add(Timestamp::ZERO, highest);
        self.host.timestamps.avoid(highest);
        self.record_blocks();
        self.identity.set_knows_its_blocks(true);
        self.identity.save_in_log(&mut self.host.out.log);
    }
}
