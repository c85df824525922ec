//! Holds what all the node's replicas keep in memory to the node's limits.

use tally_range::Replica;
use tally_txn::IndexClaim;
use tally_types::testhooks::reached;

use crate::Node;

/// A leaseholder's intent takes about a kilobyte, however short its encoding, so it counts for at least this much.
const MIN_INTENT_BYTES: usize = 64;

impl Node {
    /// A leader keeps a certain number of entries in memory for a follower that lags, whatever their size.
    pub(super) fn trim_cached_entries(&mut self) {
        let bytes: u64 = self.replicas.iter().map(Replica::cached_log_bytes).sum();
        if bytes > self.config.limits.backlog_bytes / 2 {
            reached("entries left memory early");
            self.replicas.iter_mut().for_each(|hosted| hosted.replica.evict_applied_entries());
        }
    }

    /// Followers keep locks too, and copy them as often, so theirs count.
    pub(super) fn limit_piled_up_locks(&mut self) {
        let bytes: usize = self.replicas.iter().map(|replica| replica.state().locks.bytes()).sum();
        let intents: usize =
            self.replicas.leaders_mut().map(|it| it.replica.intents(&mut self.host)).sum();
        let used = bytes.max(intents * MIN_INTENT_BYTES);
        let spare = self.config.limits.piled_up_bytes.saturating_sub(used) / MIN_INTENT_BYTES;
        for hosted in self.replicas.leaders_mut() {
            hosted.replica.set_spare_intents(spare, &mut self.host);
        }
    }

    pub(super) fn share_room_for_indexes(&mut self) {
        let (Self { replicas, host, config, .. }, mut claims) = (self, Vec::new());
        let room = config.limits.indexed_reservations;
        let sizes = replicas.leaders_mut().filter_map(|it| Some(it.replica.indexes(host)?.size()));
        if sizes.sum::<usize>() > room {
            for hosted in replicas.leaders_mut() {
                if let Some(indexes) = hosted.replica.indexes(host) {
                    claims.extend(indexes.claims());
                }
            }
        }
        let denied = IndexClaim::deny(claims, room);
        for hosted in replicas.leaders_mut() {
            if let Some(indexes) = hosted.replica.indexes(host) {
                indexes.share_room(|key| denied.contains(key));
            }
        }
    }
}
