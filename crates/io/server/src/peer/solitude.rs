//! Telling a cluster of one from an old volume of a cluster that grew in release 0.1.0.
//!
//! The two have the same bytes. But a cluster of one takes no frames, so no other store learns its id. A
//! peer that has the id thus shows that the only voter has forgotten, and the store must never serve again.

use std::sync::Arc;

use tally_node::ClusterId;

use crate::data_dir::DataDir;

/// A peer may call before the store is open, so either half of the proof can come first.
#[derive(Default)]
pub struct Solitude {
    /// The node's cluster and data dir, if its store is a cluster of one.
    lone: Option<(ClusterId, Arc<DataDir>)>,
    /// The ids that peers have shown.
    shown: Vec<ClusterId>,
}

impl Solitude {
    pub fn is_alone(&self) -> bool {
        self.lone.is_some()
    }

    /// Notes that the store is a cluster of one. Returns whether that is known to have grown.
    pub fn begin(&mut self, cluster: ClusterId, dir: Arc<DataDir>) -> bool {
        self.lone = Some((cluster, dir));
        self.retire_if_grown()
    }

    /// Notes a peer's cluster. Returns whether this is a cluster of one that is known to have grown.
    pub fn meet(&mut self, cluster: ClusterId) -> bool {
        if !self.shown.contains(&cluster) {
            self.shown.push(cluster);
        }
        self.retire_if_grown()
    }

    /// A store whose copy guard is broken starts blank, and a blank voter never elects itself.
    fn retire_if_grown(&self) -> bool {
        let Some((_, dir)) = self.lone.as_ref().filter(|(own, _)| self.shown.contains(own)) else {
            return false;
        };
        tracing::error!("the store is from before its cluster grew; empty `data_dir`");
        if let Err(error) = dir.break_copy_guard() {
            tracing::error!(%error, "cannot keep the store from serving again");
        }
        true
    }
}
