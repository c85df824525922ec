//! Why ranges are asked to change, and how often each reason has come up.

/// The rule that asked for a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// An operator's order, of any kind.
    Order,
    /// A lease goes to a more suitable node.
    LeaseForSuitability,
    /// A lease leaves a node that is being decommissioned.
    LeaseOfLeaver,
    /// A lease goes to a node with less load.
    LeaseForLoad,
    /// A lease goes back to the node that lost it or gave it up.
    LeaseReturned,
    /// A replica is replaced, added or removed, so that the range has the voters that it should.
    MoveForRepair,
    /// A move that was left half done is finished.
    MoveResumed,
    /// A replica leaves a crowded zone or region.
    MoveForSpread,
    /// A range's first replica goes to a cell with less load.
    MoveForLoad,
    /// A replica goes to a cell or a node with fewer bytes.
    MoveForBytes,
    /// A range leaves a disk that is filling.
    MoveForRoom,
    /// A replica follows its range's first to another cell.
    MoveToCell,
    /// A replica joins the range that its own is to merge with.
    MoveForMerge,
    /// A range is too busy.
    SplitForLoad,
    /// A range is too large.
    SplitForSize,
    /// Two ranges are small and cold.
    Merge,
}

/// The name of each [`Cause`], in order.
const NAMES: [&str; Cause::Merge as usize + 1] = [
    "order",
    "lease_for_suitability",
    "lease_of_leaver",
    "lease_for_load",
    "lease_returned",
    "move_for_repair",
    "move_resumed",
    "move_for_spread",
    "move_for_load",
    "move_for_bytes",
    "move_for_room",
    "move_to_cell",
    "move_for_merge",
    "split_for_load",
    "split_for_size",
    "merge",
];

/// A count of changes for each [`Cause`].
#[derive(Clone, Copy, Debug, Default)]
pub struct CauseCounts([u64; NAMES.len()]);

impl CauseCounts {
    /// Counts one change.
    pub fn add(&mut self, cause: Cause) {
        self.0[cause as usize] += 1;
    }

    /// Each cause's name and count.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        NAMES.into_iter().zip(self.0)
    }
}
