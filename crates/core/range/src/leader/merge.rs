//! The right-hand range's side of a merge. The range is first *subsumed*: closed until the merge is
//! decided. Its leader then logs either that its data may be sent, or that the merge is aborted.
//!
//! A merge is a two-phase commit (Gray, "Notes on Data Base Operating Systems", 1978) in which the
//! left neighbour's log holds the decision.
//!
//! ```text
//! the right range's log                   the left neighbour's log
//!
//! Subsume ──▶ Offer ┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄▶  Absorb: the right range ends
//!   │                     ┆
//!   ▼                     └┄┄┄┄┄┄┄┄┄┄┄▶  Refuse: that merge data will never be absorbed
//! AbortMerge ◀┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┄┘
//! ```
//!
//! `Offer` is the right range's vote. No merge data leaves a node that has not applied `Offer`, so
//! until then the range can abort by itself. Afterwards it must wait for the neighbour's decision.

use std::time::Duration;

use tally_types::Uptime;

use super::{Leader, LeaderContext, Phase};
use crate::{
    Command,
    timing::{MAX_MERGE_BACKOFF, MERGE_BACKOFF},
};

/// Why a merge is undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MergeFailure {
    /// The range's merge data turned out to be over the size limit.
    TooLarge,
    /// The merge data was not gathered in time, or the left neighbour did not show that it can
    /// commit.
    TimedOut,
    /// The left neighbour has logged that it will never absorb this merge data.
    Refused,
}

/// The last merge that this leader undid.
#[derive(Clone, Copy, Debug)]
pub(crate) struct UndoneMerge {
    /// The generation at which the range was subsumed.
    pub generation: u64,
    failure: MergeFailure,
    /// The estimate of the range's size at that time.
    bytes: u64,
    /// The range will not be subsumed again before then.
    retry_at: Uptime,
    /// The time from the failure to `retry_at`.
    backoff: Duration,
}

impl UndoneMerge {
    /// Whether the range proved too large, and has neither changed nor shrunk since. Its estimate leaves out the
    /// archived ids of a payer that it cuts through, so placement would go on asking for ever.
    pub fn is_still_too_large(self, generation: u64, bytes: u64) -> bool {
        // Undoing the merge took one generation.
        self.failure == MergeFailure::TooLarge
            && generation == self.generation + 1
            && bytes >= self.bytes
    }

    /// Why the range will not be subsumed again yet, if it is still backing off. Without the
    /// back-off, each retry of one merge request would stop the range anew.
    pub fn backoff_reason(self, now: Uptime) -> Option<&'static str> {
        if now > self.retry_at {
            return None;
        }
        Some(match self.failure {
            MergeFailure::TooLarge => "the range is too large to merge",
            MergeFailure::TimedOut | MergeFailure::Refused => {
                "the merge did not finish in time, and was undone"
            }
        })
    }
}

impl Leader {
    pub fn offer_merge_data(&mut self, ctx: &mut LeaderContext) {
        if self.is_subsumed_and_idle(ctx) && !ctx.state.offered {
            ctx.group.propose(&Command::Offer);
        }
    }

    pub fn undo_merge(&mut self, failure: MergeFailure, ctx: &mut LeaderContext) {
        if ctx.state.offered && failure != MergeFailure::Refused {
            return;
        }
        let (range, generation) = (ctx.state.descriptor.id, ctx.state.descriptor.generation);
        let is_idle = self.is_subsumed_and_idle(ctx);
        // A refusal is final. Any other failure may yet be overtaken by an `Offer` that is already
        // in the log.
        if is_idle || failure == MergeFailure::Refused {
            // A merge that failed will most likely fail again, and each try stops the range.
            let backoff = match self.undone_merge {
                Some(last) if last.generation == generation => last.backoff,
                Some(last) => MAX_MERGE_BACKOFF.min(last.backoff * 4),
                None => MERGE_BACKOFF,
            };
            let retry_at = ctx.host.uptime + backoff;
            let bytes = self.size.as_ref().map_or(0, |size| size.bytes);
            self.undone_merge = Some(UndoneMerge { generation, failure, bytes, retry_at, backoff });
        }
        if is_idle {
            tracing::warn!(node = %ctx.host.id, %range, ?failure, "undoing a merge");
            ctx.group.propose(&Command::AbortMerge);
        }
    }

    /// Whether the next entry would be applied to the very state that the leader has now.
    fn is_subsumed_and_idle(&self, LeaderContext { state, group, .. }: &LeaderContext) -> bool {
        state.subsumed
            && matches!(self.phase, Phase::Closed)
            && state.applied.index == group.last_index()
    }
}
