//! How a node divides `memory_mib`.
//!
//! ```text
//! memory ─┬─ caches: the engine's, the rows', the archive's
//!         ├─ the archive's threads, indexes of holds, and the copies of writes under way
//!         ├─ answers in commit wait, and in the gateway, which count their own bytes
//!         └─ clients ─┬─ connections and open requests
//!                     ├─ large bodies
//!                     ├─ the tasks of backups and restores
//!                     └─ answers: in transit, in gateways' sessions, gathered, unsent
//! ```

use std::sync::Arc;

use tally_client::grpc::WINDOW_BYTES;

use super::Config;
use crate::{budget::Budget, inbox::MAX_WAITING_CALLS};

const MIB: usize = 1 << 20;
pub(super) const MIN_MEMORY_MIB: usize = 64;
/// About what the SQL process takes besides the memory of its queries.
const SQL_PROCESS_MIB: usize = 320;
/// About what an idle node takes, with its code.
const IDLE_BYTES: usize = 64 * MIB;
/// About what all the archive's threads take on a large node.
const ARCHIVE_THREADS_BYTES: usize = 288 * MIB;
const MIN_CACHE_BYTES: usize = 40 * MIB;
/// This has room for the largest request, or the largest read, by itself.
const MIN_CLIENT_BYTES: usize = 54 * MIB;

/// The budgets, in bytes, for what clients can make a node keep. They have one parent.
pub struct Budgets {
    /// The connections and open requests of clients with tokens.
    pub connections: Arc<Budget>,
    /// Large bodies and messages, until they are answered.
    pub bodies: Arc<Budget>,
    /// Answers on their way from the engine to their sessions.
    pub transit: Arc<Budget>,
    /// Answers in all gateways' sessions.
    pub gateways: Arc<Budget>,
    /// What reads gather before they can answer.
    pub gathered: Arc<Budget>,
    /// Answers that wait for clients.
    pub unsent: Arc<Budget>,
    /// The tasks of backups and restores.
    pub backups: Arc<Budget>,
}

impl Config {
    /// Has the sizes that the operator has not set fit a limit on the node and its SQL process together.
    /// The quarter that stays free is for the fifth by which a node may go over.
    pub(super) fn fit_within(&mut self, limit_mib: usize, is_set: impl Fn(&str) -> bool) {
        if !is_set("sql_memory_mib") {
            self.sql_memory_mib = self.sql_memory_mib.min(limit_mib / 8);
        }
        if !is_set("memory_mib") {
            let sql = self.pg_listen.map_or(0, |_| self.sql_memory_mib + SQL_PROCESS_MIB);
            self.memory_mib = (limit_mib.saturating_sub(sql) / 4 * 3).max(MIN_MEMORY_MIB);
        }
    }

    /// Whether the node's allocator must give up speed to stay within the memory. Huge pages and memory that is
    /// kept ready cost about 30 MiB for each of the archive's threads, which only a very large node can spare.
    pub fn keeps_nothing_spare(&self) -> bool {
        self.is_small() || self.archive.is_some() && self.memory_mib < 32 << 10
    }

    fn is_small(&self) -> bool {
        self.memory_mib < 1024
    }

    fn memory(&self) -> usize {
        self.memory_mib * MIB
    }

    /// A limit that is `usual` on a node of 256 MiB or more, and falls to `least` at 128 MiB. That is faster than
    /// the memory falls, since half of so small a node is what it takes when idle.
    pub(crate) fn tapered(&self, least: usize, usual: usize) -> usize {
        let lacking = 256 - self.memory_mib.clamp(128, 256);
        usual - usual.saturating_sub(least) * lacking / 128
    }

    /// Makes the budgets. A node has one set.
    pub(crate) fn budgets(&self) -> Budgets {
        let (all, memory) = (Budget::new(self.client_bytes()), self.memory());
        Budgets {
            connections: all.child((memory / 4).max(32 * MIB)),
            bodies: all.child((memory / 8).clamp(32 * MIB, 128 * MIB)),
            transit: all.child(self.tapered(2 * MIB, (memory / 32).max(8 * MIB))),
            gateways: all.child(self.stage_bytes()),
            gathered: all.child((memory / 16).max(32 * MIB)),
            unsent: all.child(self.tapered(8 * MIB, (memory / 8).max(32 * MIB))),
            backups: all.child_without_reserve((memory / 8).max(tally_backup::TASK_BYTES)),
        }
    }

    /// What those may hold together.
    fn client_bytes(&self) -> usize {
        (self.memory() / 16 * 5).max(self.memory() / 4 + 22 * MIB).max(MIN_CLIENT_BYTES)
    }

    /// The most that answers may take in commit wait, in all gateways' sessions, and in the gateway. It
    /// has room for the largest read of keys.
    pub(crate) fn stage_bytes(&self) -> usize {
        (self.memory() / 16).max(17 * MIB)
    }

    /// The share for the engine and the cache of rows. A small node's is only what the rest leaves.
    pub(super) fn cache_bytes(&self) -> usize {
        if !self.is_small() {
            return self.memory() / 8 * 5 - self.archive_bytes();
        }
        let rest = IDLE_BYTES + self.client_bytes() + 2 * self.stage_bytes() + self.archive_bytes();
        self.memory().saturating_sub(rest).max(MIN_CACHE_BYTES)
    }

    /// The engine's part of that.
    pub(crate) fn engine_bytes(&self) -> usize {
        self.cache_bytes() / 5 * 3
    }

    /// The share for the names of accounts that the gateway has seen.
    pub(crate) fn name_bytes(&self) -> usize {
        self.memory() / if self.is_small() { 128 } else { 32 }
    }

    /// The share for what has been read from the archive.
    pub(crate) fn archive_cache_bytes(&self) -> usize {
        self.memory() / 16
    }

    /// What the archive takes, if there is one. Its threads take the most, since the allocator keeps pages for each.
    fn archive_bytes(&self) -> usize {
        self.archive
            .as_ref()
            .map_or(0, |_| self.archive_cache_bytes() + self.share_of(ARCHIVE_THREADS_BYTES))
    }

    /// How many threads a pool gets, or places a queue, if a node of 2 GiB or more has `most`.
    pub(crate) fn share_of(&self, most: usize) -> usize {
        (most * self.memory_mib.clamp(256, 2048)).div_ceil(2048)
    }

    /// About what the copies of large writes may take, between their admission and the engine.
    pub(super) fn write_bytes(&self) -> usize {
        (self.memory().saturating_sub(IDLE_BYTES) / 4)
            .max(16 * MIB)
            .min(self.memory() / 8 + 32 * MIB)
    }

    /// The encoded size of the locks that may pile up behind transfers in doubt. With their intents and their
    /// copies in saved states, they take up to twenty times that.
    pub(super) fn piled_up_bytes(&self) -> usize {
        self.memory() / 64
    }

    /// The share for leaseholders' indexes of holds.
    pub(super) fn index_bytes(&self) -> usize {
        (self.memory() / 4).min(self.memory() / 16 + 48 * MIB)
    }

    /// The weight of the requests that may be under way at one stage, such as the gateway. This bounds
    /// only memory, and is as large as memory allows so that requests for a dead range leave room
    /// for the rest. The nodes' admission control bounds the delay.
    pub(crate) fn weight_under_way(&self) -> usize {
        /// A plain transfer takes about a quarter of this, in all its stages together.
        const BYTES_PER_WEIGHT: usize = 16 << 10;
        (self.memory() / BYTES_PER_WEIGHT).clamp(1 << 13, 1 << 17)
    }

    /// The weight of the calls that may wait for the node's next turn. Further calls wait in their
    /// sessions.
    pub(crate) fn inbox_weight(&self) -> usize {
        (self.memory() / (32 << 10)).min(MAX_WAITING_CALLS)
    }

    /// What HTTP/2 may buffer for one connection, of requests that the node is not reading.
    pub(crate) fn window_bytes(&self) -> u32 {
        (self.memory() / 512).clamp(512 << 10, WINDOW_BYTES as usize) as u32
    }

    /// The share for what the feed's consumers read ahead while they scan, and again for what they
    /// keep between pages.
    pub(crate) fn feed_bytes(&self) -> usize {
        (self.memory() / 16).clamp(16 << 20, 128 << 20)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn all(config: &Config) -> [Arc<Budget>; 7] {
        let Budgets { connections, bodies, transit, gateways, gathered, unsent, backups } =
            config.budgets();
        [connections, bodies, transit, gateways, gathered, unsent, backups]
    }

    /// The bytes in the caches and in every budget, once all are full.
    fn most_held(memory_mib: usize) -> usize {
        let config = Config { memory_mib, ..Config::default() };
        let limits = config.node().limits;
        let permits = all(&config).map(|budget| budget.charge(budget.room()));
        let for_clients: usize = permits.iter().map(|permit| permit.amount()).sum();
        let caches = config.engine_bytes() + limits.cached_rows * 256;
        caches + for_clients + limits.commit_wait_bytes + config.stage_bytes()
    }

    #[test]
    fn a_small_nodes_budgets_fit_beside_its_caches() {
        (128..1024).for_each(|mib| assert!(most_held(mib) <= mib * MIB, "{mib} MiB"));
    }

    #[test]
    fn what_a_flood_of_reads_can_fill_leaves_the_smallest_node_room_for_its_code() {
        let config = Config { memory_mib: 128, ..Config::default() };
        let (limits, budgets) = (config.node().limits, config.budgets());
        let caches = config.engine_bytes() + limits.cached_rows * 256;
        let answers = budgets.transit.limit() + limits.commit_wait_bytes + budgets.unsent.limit();
        // The allocator takes about as much again as the answers.
        assert!(IDLE_BYTES + caches + 2 * answers <= config.memory());
    }

    #[test]
    fn a_large_nodes_budgets_leave_most_of_its_spare_fifth() {
        for mib in [1024, 4096, 65_536] {
            assert!(most_held(mib) <= mib * MIB / 100 * 107, "{mib} MiB");
        }
    }

    #[test]
    fn the_limits_on_writes_and_on_indexes_of_holds_follow_the_memory() {
        for memory_mib in [128, 256, 1024, 4096] {
            let (limits, memory) =
                (Config { memory_mib, ..Config::default() }.node().limits, memory_mib * MIB);
            assert!(
                limits.payload_bytes <= memory / 128
                    && limits.backlog_bytes as usize <= memory / 16
            );
            assert!(limits.indexed_reservations * 150 <= memory / 5);
        }
    }

    #[test]
    fn an_archive_takes_its_memory_from_the_caches_and_from_what_is_kept_spare() {
        let (plain, archiving) =
            (Config::default(), Config { archive: Some("a".into()), ..Config::default() });
        assert!(archiving.cache_bytes() + archiving.archive_cache_bytes() < plain.cache_bytes());
        assert!(archiving.keeps_nothing_spare() && !plain.keeps_nothing_spare());
    }

    #[test]
    fn each_budget_by_itself_can_reach_its_limit() {
        for memory_mib in [64, 128, 200, 256, 512, 1024, 4096] {
            let budgets = all(&Config { memory_mib, ..Config::default() });
            assert!(budgets.iter().all(|it| it.room() == it.limit()), "{memory_mib} MiB");
        }
    }
}
