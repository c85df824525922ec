//! Replicas that have missed a restore, or its end.
//!
//! A restore is the one thing that writes below a range's closed timestamp. So a replica from before its end has no
//! moment up to which it is known to be whole, and no range of a plan can be taken from it.

use tally_range::Replayed;
use tally_types::Contents;

use super::{Piece, PlannedRange, Refusal};

/// Refuses `ranges`, which are taken from these `pieces`, unless each has all that was restored into the cluster.
pub(super) fn check(
    pieces: &[Piece],
    ranges: &[PlannedRange],
    replicas: &[&Replayed],
) -> Result<(), Refusal> {
    let is_of_restore = |contents: Contents| match contents.unfenced() {
        // A restore can still be called off from there.
        Contents::Loading { layer: 0, .. } => false,
        Contents::Loading { .. } | Contents::Staged(_) | Contents::Restored { .. } => true,
        Contents::Blank | Contents::Written | Contents::Fenced { .. } => false,
    };
    let was_restored = replicas.iter().any(|it| is_of_restore(it.state.contents));
    let is_blank = |piece: &Piece| piece.source.state.contents == Contents::Blank;
    for (piece, range) in pieces.iter().zip(ranges) {
        if piece.source.state.contents.is_shut() || (was_restored && is_blank(piece)) {
            return Err(Refusal::BeforeRestore { node: range.holders[0], range: range.source.0 });
        }
    }
    // No survivor would know of a restore then, and there is nothing to keep.
    if pieces.iter().all(is_blank) && ranges.iter().any(|range| range.lost_after.is_some()) {
        return Err(Refusal::NoBooks);
    }
    Ok(())
}
