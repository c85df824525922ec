//! The turns of a *sequence*: a transaction that stands for several, each with an id and a timestamp of its own.
//!
//! A sequence commits whole or leaves nothing. Once it has committed, its records and versions are those that
//! its members would have left, had each been sent after the one before. It runs under its last member's id, and
//! its commit timestamp is that member's. The others count back from there, in the same lane.
//!
//! ```text
//!   prepares        lead 2     lead 1     lead 0
//!  ──┬──┬───┬─────────┬──────────┬──────────┬──────▶ time
//!                   first      second     the commit timestamp
//! ```

use serde::{Deserialize, Serialize};

use crate::{Action, Key, Refusal, Timestamp, TimestampLane, Value};

/// How many members of its sequence come after this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lead(pub u16);

impl Lead {
    /// The member's timestamp, if the sequence commits at `commit`.
    pub fn before(self, commit: Timestamp) -> Timestamp {
        Timestamp(commit.0.saturating_sub(u64::from(self.0) * TimestampLane::COUNT as u64))
    }
}

/// Why a sequence left nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Obstacle {
    /// The first member that would have been refused.
    pub lead: Lead,
    /// The row that refused.
    pub row: Key,
    /// Its reason.
    pub why: Refusal,
}

/// What one member of a sequence does to one row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    /// Which member.
    pub lead: Lead,
    /// The member's id.
    pub cause: Key,
    /// What it does.
    pub action: TurnAction,
}

/// The kinds of [`Action`] that a turn can have. Only additions can share a row with other turns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TurnAction {
    /// [`Action::Add`].
    Add(i64),
    /// [`Action::Put`], with a minimum of zero.
    Put(Value),
    /// [`Action::ClaimId`].
    ClaimId(Value),
    /// An [`Action::Tally`] of one addition, with this value.
    Tally(i64, Value),
}

impl TurnAction {
    /// What it adds to the counter, if it is an addition.
    pub fn addition(&self) -> Option<i64> {
        match self {
            Self::Add(delta) | Self::Tally(delta, _) => Some(*delta),
            Self::Put(_) | Self::ClaimId(_) => None,
        }
    }

    /// The value or the memo that it brings.
    pub fn value(&self) -> &[u8] {
        match self {
            Self::Add(_) => &[],
            Self::Put(value) | Self::ClaimId(value) | Self::Tally(_, value) => value,
        }
    }
}

impl Turn {
    /// What its member would have done to the row by itself.
    pub fn own_action(&self) -> Action {
        match self.action.clone() {
            TurnAction::Add(delta) => Action::Add(delta),
            TurnAction::Put(value) => Action::Put { value, minimum: 0 },
            TurnAction::ClaimId(memo) => Action::ClaimId(memo),
            TurnAction::Tally(delta, value) => {
                Action::Tally { value, additions: [(delta, self.cause.clone())].into() }
            }
        }
    }
}
