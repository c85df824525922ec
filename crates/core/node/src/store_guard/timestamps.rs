//! Keeping a store's timestamps unique across restarts of its process, whatever its clock says.
//!
//! As a timestamp oracle does, the node claims timestamps in blocks, and logs each block before any
//! timestamp in it can commit. Later incarnations stamp nothing in those blocks.
//!
//! Each mark of the store extends the block around the present, so a commit seldom waits. If a
//! timestamp falls outside the synced blocks, the node sends no log entries until its block is synced.
//!
//! A new store knows nothing of its node's blocks, so it stamps in another lane. See `lanes.rs`.

use std::{collections::VecDeque, time::Duration};

use tally_range::{Host, RaftMessage};
use tally_txn::{BLOCK_LENGTH, TimestampBlocks};
use tally_types::{NodeId, Rejection, testhooks::reached};

use super::StoreGuard;
use crate::STORE_RECORD;

/// On a slow disk a block reaches further, by a few syncs but at most by this.
const MAX_SYNC_ALLOWANCE: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(crate) struct BlockKeeper {
    /// The blocks as each unfinished log batch has them.
    unsynced: VecDeque<(u64, TimestampBlocks)>,
    /// The log batch that claims every timestamp that has been given out.
    awaited: u64,
    /// Messages with entries, each after the log batch that it waits for.
    held: VecDeque<(u64, NodeId, RaftMessage)>,
}

impl BlockKeeper {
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

impl StoreGuard {
    /// Why the node should give out no timestamps at present, if it should not.
    pub fn stamp_refusal(&self, host: &Host) -> Option<Rejection> {
        if self.lane().is_none() {
            return Some(Rejection::Unavailable);
        }
        // The first free timestamp may be far ahead, and would stall every range that it touched.
        let is_used = host.clock.is_some_and(|it| host.timestamps.was_claimed_earlier(it.latest));
        is_used.then_some(Rejection::ClockUncertain)
    }

    /// Claims the near future. Call it just before a mark is saved.
    pub fn extend_block(&mut self, host: &mut Host) {
        let Some(clock) = host.clock else { return };
        let allowance = (host.stores.sync_time * 3).min(MAX_SYNC_ALLOWANCE);
        host.timestamps.claim(clock.earliest, clock.latest + BLOCK_LENGTH + allowance);
        self.record_blocks(host);
    }

    /// Puts the blocks in the store's record. Returns whether that has changed, and must be saved.
    fn record_blocks(&mut self, host: &Host) -> bool {
        let claimed = host.timestamps.claimed();
        let has_changed = claimed != self.identity.timestamps().blocks;
        if has_changed {
            self.identity.timestamps_mut().blocks = claimed.clone();
            self.blocks.unsynced.push_back((host.out.log.number, claimed));
        }
        has_changed
    }

    /// Logs a block for each timestamp of this turn that lacks one. Call it before the turn's
    /// messages are sent, and before its log batch is cut.
    pub fn log_blocks(&mut self, host: &mut Host) {
        if !host.timestamps.take_overdrawn() {
            return;
        }
        reached("entries wait for a block of timestamps");
        if self.record_blocks(host) {
            self.identity.save_in_log(&mut host.out.log);
        }
        // A crash may keep any prefix of the batch, and must not keep an entry without its block.
        host.out.log.writes.sort_by_key(|(range, _)| *range != STORE_RECORD);
        self.blocks.awaited = self.blocks.unsynced.back().map_or(0, |(batch, _)| *batch);
    }

    pub(super) fn blocks_logged(&mut self, batch: u64, host: &mut Host) {
        host.ceiling.logged(batch);
        while let Some((_, blocks)) = self.blocks.unsynced.pop_front_if(|next| next.0 <= batch) {
            host.timestamps.set_synced(blocks);
        }
    }
}
