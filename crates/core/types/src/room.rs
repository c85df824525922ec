//! Room on a node's disk, and what the lack of it stops.

use serde::{Deserialize, Serialize};

use crate::{Action, Fenced, Overload, Rejection, Transaction};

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

/// How far a node has got into its reserve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fullness {
    /// It has room besides the reserve.
    #[default]
    Roomy,
    /// It has only the reserve.
    Full,
    /// What is left of the reserve is kept for the entries that reads and elections need.
    Scarce,
}

/// Which new writes a range takes. Whatever this says, a write that was made is found again, and
/// one that is prepared is decided.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Intake {
    /// All of them.
    #[default]
    All,
    /// Only changes to an account's state or its limits, such as a freeze.
    Urgent,
    /// None.
    Nothing,
    /// None, however much room there is.
    Fenced(Fenced),
}

impl Intake {
    /// What a write is told that it does not take.
    pub fn refusal(self) -> Rejection {
        match self {
            Self::Fenced(fenced) => Rejection::Fenced(fenced),
            _ => Rejection::Overloaded(Overload::DiskFull),
        }
    }

    /// Whether a coordinator may begin an attempt at `transaction`.
    #[inline]
    pub fn takes(self, transaction: &Transaction) -> bool {
        let is_urgent = |action| {
            matches!(action, &Action::Relabel { .. } | &Action::Limit(_) | &Action::Restrict(_))
        };
        match self {
            Self::All => true,
            Self::Urgent => transaction.ops.first().is_some_and(|op| is_urgent(&op.action)),
            Self::Nothing | Self::Fenced(_) => false,
        }
    }

    /// Whether a row may take part in another range's transaction, of which it knows only the `id`. That
    /// of a change to an account lets it write its row of the action log.
    #[inline]
    pub fn takes_part_in(self, id: &[u8]) -> bool {
        match self {
            Self::All => true,
            Self::Urgent => matches!(id, [1, .., 0xff, 2]),
            Self::Nothing | Self::Fenced(_) => false,
        }
    }
}
