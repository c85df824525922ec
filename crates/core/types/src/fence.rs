//! Fencing a cluster, so that another can take over its books with nothing lost, and only that one can pay.
//!
//! Each range has the fence in its own log, as part of its [`Contents`](crate::Contents). Every step begins with
//! the first range of the books, whose log so decides between rivals.
//!
//! ```text
//! (none) ──▶ Raised ──▶ Sealed        for good
//!              ▲  │
//!  next round  │  ▼
//!            CalledOff
//! ```
//!
//! A raised fence stops new attempts and new intents. A transaction that is still undecided can then commit only
//! at the timestamp of an intent that some range has logged. So each range answers a step with the highest
//! timestamp in its log, and a scan above all those waits for every such transaction. No clock is trusted for that.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{DataRequest, Span, Timestamp, When};

/// How far a range has got in being fenced. It only ever rises, so a late copy of a step changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fence {
    /// How many fences were called off before this one.
    pub round: u32,
    /// What has become of this one.
    pub stage: FenceStage,
}

/// See [`Fence`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FenceStage {
    /// The range takes no new writes.
    Raised,
    /// It takes them again.
    CalledOff,
    /// It never will, and it answers no read of a later moment than this, by which all had committed.
    Sealed(Timestamp),
}

impl Fence {
    /// The fence that a final backup goes on with, in a cluster that has `present`.
    pub fn to_raise(present: Option<Self>) -> Self {
        match present {
            None => Self { round: 0, stage: FenceStage::Raised },
            Some(Self { round, stage: FenceStage::CalledOff }) => {
                Self { round: round.saturating_add(1), stage: FenceStage::Raised }
            }
            Some(standing) => standing,
        }
    }

    /// The same round, at another stage.
    pub fn at(self, stage: FenceStage) -> Self {
        Self { stage, ..self }
    }

    /// Whether a range can go from `present` to this.
    pub fn may_follow(self, present: Option<Self>) -> bool {
        match self.stage {
            FenceStage::Sealed(_) => present == Some(self.at(FenceStage::Raised)),
            _ => present < Some(self) && present.and_then(Self::sealed_at).is_none(),
        }
    }

    /// The last moment of the books, if it is sealed.
    #[inline]
    pub fn sealed_at(self) -> Option<Timestamp> {
        if let FenceStage::Sealed(at) = self.stage { Some(at) } else { None }
    }

    /// What a new write is told, unless the fence was called off.
    pub fn refusal(self) -> Option<Fenced> {
        (self.stage != FenceStage::CalledOff).then(|| Fenced { sealed_at: self.sealed_at() })
    }
}

/// Why a fenced cluster refuses a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub struct Fenced {
    /// The last moment that can be read. `None` while the fence may still be called off.
    pub sealed_at: Option<Timestamp>,
}

impl fmt::Display for Fenced {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.sealed_at {
            None => f.write_str("a final backup has fenced this cluster, so it takes no writes")?,
            Some(at) => write!(
                f,
                "a final backup has fenced this cluster for good, so it takes no writes, and answers reads only up to {at}"
            )?,
        }
        f.write_str("; send the request to the cluster that takes over")
    }
}

/// The first bytes of the keys of the action log, and of what the nodes note about the books, such as their calendar.
const NOTE_PREFIXES: [u8; 3] = [5, 12, 13];
/// The first byte of the keys of the corrections to format 9's dated entries, and of the accounts' marks that they have some.
const CORRECTION_PREFIX: u8 = 11;

/// Whether the row at `key` is one that the nodes keep about the books, and that no client's request makes.
pub fn is_note(key: &[u8]) -> bool {
    // That one row is the progress of the migration.
    key == [3] || key.first().is_some_and(|prefix| NOTE_PREFIXES.contains(prefix))
}

impl DataRequest {
    /// Whether a range that is [sealed](FenceStage::Sealed) at this moment takes it.
    pub fn passes_seal(&self, sealed_at: Timestamp) -> bool {
        match self {
            // They get the id's record if it has one, and otherwise the tenure refuses them.
            Self::Commit(_) | Self::Find(_) => true,
            Self::Write(_) => false,
            _ if matches!(self.when(), When::At(at) if at <= sealed_at) => true,
            // A read of the past needs the notes, and the corrections, which are written later than what they correct.
            Self::Read { key, .. } | Self::History { key, .. } | Self::HistoryAfter { key, .. } => {
                is_note(key) || (key.len() == 9 && key[0] == CORRECTION_PREFIX)
            }
            Self::Scan { span, kind, .. } => {
                let covers = |notes: Span| notes.start <= span.start && span.end <= notes.end;
                let prefixes = NOTE_PREFIXES.into_iter().chain([CORRECTION_PREFIX]);
                kind.is_checksum() || prefixes.map(Span::of_prefix).any(covers)
            }
        }
    }
}

#[test]
fn a_fence_is_sealed_only_in_the_round_that_raised_it_and_then_stays() {
    use FenceStage::{CalledOff, Raised, Sealed};

    let first = Fence::to_raise(None);
    let second = Fence::to_raise(Some(first.at(CalledOff)));
    let [early, late] = [5, 6].map(|at| Sealed(Timestamp(at)));
    for (present, next, may_follow) in [
        (None, first, true),
        (None, first.at(CalledOff), true),
        (None, first.at(early), false),
        (Some(first), first.at(early), true),
        (Some(first), second, true),
        (Some(first.at(CalledOff)), first.at(Raised), false),
        (Some(first.at(CalledOff)), first.at(early), false),
        (Some(second), first.at(early), false),
        (Some(second), first.at(CalledOff), false),
        (Some(first.at(early)), first.at(late), false),
        (Some(first.at(early)), first.at(CalledOff), false),
        (Some(first.at(early)), second, false),
    ] {
        assert_eq!(next.may_follow(present), may_follow, "{present:?} to {next:?}");
    }
}
