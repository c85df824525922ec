//! Converts the states and commands of [format 9](format9).

use std::sync::Arc;

use tally_types::{
    AdoptionStage, Descriptor, Timestamp,
    format9::{self, unchanged},
};

use super::{Command, MergeData, RangeState, Revival};
use crate::{ArchiveState, LaneTable};

impl From<format9::RangeState> for RangeState {
    fn from(old: format9::RangeState) -> Self {
        let standing = if old.revived { AdoptionStage::Outdated } else { AdoptionStage::Adopted };
        Self {
            descriptor: Arc::new(Descriptor { standing, ..old.descriptor.into() }),
            stores: old.stores.into(),
            applied: old.applied,
            locks: unchanged(old.locks),
            subsumed: old.subsumed,
            offered: old.offered,
            horizon: old.horizon,
            continuous_since: old.continuous_since,
            archive: ArchiveState::without_ancestors(
                unchanged(old.archive.frontier),
                unchanged(old.archive.staged),
            ),
            contents: old.contents,
            founded: old.founded,
            opened: old.opened,
            high: old.high,
            promised: old.promised,
            end_since: old.end_since,
            refused: old.refused,
            awaits_voters: false,
            closed: Timestamp::ZERO,
            ceiling: old.ceiling,
            eras: unchanged(old.eras),
            // Timestamps named their node, so a roll call must bound every lane.
            lanes: LaneTable::default(),
            provenance: None,
            commit_rule: None,
        }
    }
}

impl From<format9::Command> for Command {
    fn from(old: format9::Command) -> Self {
        use format9::Command as Old;
        match old {
            Old::Redo { opened, redo } => Self::OldRedo { opened, redo },
            Old::Open(proposed) => Self::Open(proposed),
            Old::Close(high) => Self::Close(high),
            Old::Split { at, id, pinned } => Self::Split { at, id, pinned },
            Old::Pin => Self::Pin,
            Old::Subsume => Self::Subsume,
            Old::Offer => Self::Offer,
            Old::AbortMerge => Self::AbortMerge,
            Old::Refuse(generation) => Self::Refuse(generation),
            Old::Absorb(data) => {
                Self::Absorb(Box::new(MergeData { state: data.state.into(), chunks: data.chunks }))
            }
            Old::Advance(contents) => Self::Advance(contents),
            Old::Barrier => Self::Barrier,
            Old::Admit(admission) => Self::Admit(admission.into()),
            Old::Archive(format9::ArchiveStep::Confirm) => Self::Barrier,
            Old::Archive(step) => Self::Archive(unchanged(step)),
            Old::Revive => Self::Revival(Revival::Begin),
            Old::Resume(resumption, at) => Self::Revival(Revival::end(*resumption, at)),
            Old::Ceiling(time) => Self::Ceiling(time),
            Old::OpenEra(proposed) | Old::OpenCold(proposed) => Self::OpenEra(proposed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::converted::<format9::RangeState, RangeState>("range-state");
        tally_specimens::converted::<format9::Command, Command>("command");
    }
}
