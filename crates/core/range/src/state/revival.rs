//! What a log of format 9 says of a *revival*, in which a range went on without its majority.
//!
//! Nothing logs these commands, but an upgraded replica may have yet to apply them. A range that was
//! revived and never resumed is [outdated](AdoptionStage::Outdated), and so waits for a recovery.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tally_types::{AdoptionStage, Position, Span, Timestamp, format9};

use super::RangeState;

/// One step of a revival.
#[derive(Debug, Serialize, Deserialize)]
pub enum Revival {
    /// The range's leader may lack committed entries.
    Begin,
    /// The range may serve again.
    End {
        /// Only if it has this generation.
        judged: u64,
        /// Its generation from now on.
        generation: u64,
        /// The start and generation of a newer range, which has its keys from there on.
        neighbour: Option<(Position, u64)>,
        /// When it resumed.
        at: Timestamp,
    },
}

impl Revival {
    pub(super) fn end(resumption: format9::Resumption, at: Timestamp) -> Self {
        let format9::Resumption { range, generation, neighbour } = resumption;
        let neighbour = neighbour.map(|it| (it.span.start, it.generation));
        Self::End { judged: range.generation, generation, neighbour, at }
    }
}

impl RangeState {
    /// Returns the span that the range has given up, if any.
    pub(crate) fn apply_revival(&mut self, step: Revival) -> Option<Span> {
        let descriptor = Arc::make_mut(&mut self.descriptor);
        let Revival::End { judged, generation, neighbour, .. } = step else {
            (descriptor.standing, self.opened) =
                (AdoptionStage::Outdated, Some(self.applied.index));
            return None;
        };
        let is_waiting = descriptor.standing == AdoptionStage::Outdated && !self.subsumed;
        if !is_waiting || descriptor.generation != judged {
            return None;
        }
        (descriptor.standing, descriptor.generation) = (AdoptionStage::Adopted, generation);
        self.continuous_since = Timestamp::MAX;
        let (divide, end_since) = neighbour?;
        let Span { start, end } = descriptor.span.clone();
        self.trim(Span { start, end: divide.clone() });
        (self.end_since, self.refused) = (end_since, 0);
        Some(Span { start: divide, end })
    }
}
