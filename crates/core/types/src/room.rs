//! Room on a node's disk, and what the lack of it stops.

use serde::{Deserialize, Serialize};

/// The room on the fullest of a node's volumes, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// The size of the volume.
    pub capacity: u64,
    /// What the node could still write: the volume's free space, and what the node holds in reserve.
    pub free: u64,
    /// How much of that is kept for the work that must go on. Zero if the node keeps no reserve.
    pub reserve: u64,
}

impl Room {
    /// Whether only the reserve is left, or less.
    pub fn is_full(&self) -> bool {
        self.reserve > 0 && self.free <= self.reserve
    }

    /// What is free besides the reserve.
    pub fn spare(&self) -> u64 {
        self.free.saturating_sub(self.reserve)
    }
}
