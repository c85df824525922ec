//! The row that says how far the backfill has got.

use serde::{Deserialize, Serialize};
use tally_types::{
    Action, DataRequest, Expect, History, Op, Position, Request, Response, Timestamp, Value, When,
    wire,
};

use crate::{Error, keys};

/// How far the backfill has got. Formats 10 and 11 stored the first four variants, and let requests pass meanwhile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Progress {
    /// The first pass had come to `next`.
    #[serde(rename = "Running")]
    Commits { next: Position, heartbeat: u64 },
    /// The first pass had ended. This is where format 10 stopped.
    #[serde(rename = "Done")]
    CommitsDone,
    /// A second pass, which saw only to declines, had come to `next`.
    Declines { next: Position, heartbeat: u64 },
    /// That pass had ended. This is where format 11 stopped.
    #[serde(rename = "AllDone")]
    DeclinesDone,
    /// The backfill is under way.
    UnderWay(Scanning),
    /// It has seen to all that format 9 stored, none of which is later than `through`.
    Finished { through: Timestamp },
    /// The books began after format 9, and so need no backfill.
    Unneeded,
}

/// A backfill that is under way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scanning {
    /// Nothing that format 9 stored is later than this, so the scan reads no further.
    pub through: Timestamp,
    /// All before this has been seen to.
    pub next: Place,
    /// About how many records have been read, in both passes.
    pub records: u64,
    /// Rises with each write of the row, which shows that a node is at work.
    pub heartbeat: u64,
}

/// A place in the scan.
pub type Place = (Pass, Position);

/// What the scan writes. It goes over the books once for each, in this order, so that an id leads to a commit that
/// debited the account, if there is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pass {
    /// The pointers under the accounts that a commit debited, and the corrections of dated transfers.
    Debits,
    /// All other pointers: those of declines, and of captures that took nothing from an account of their hold.
    Rest,
}

impl Pass {
    /// Where it begins.
    pub fn start(self) -> Place {
        (self, keys::span().start)
    }
}

impl Progress {
    /// The request that reads it.
    pub fn request(when: When) -> Request {
        DataRequest::Read { key: keys::backfill(), when }.into()
    }

    /// Reads the answer to [`Self::request`]: `None` if the backfill has not begun.
    pub fn from_response(response: Response) -> Result<Option<Self>, Error> {
        let Response::Row { head, .. } = response else { return Err(Error::Unintelligible) };
        head.row.map(|row| wire::decode(&row.value).or(Err(Error::Unintelligible))).transpose()
    }

    /// Whether it is true of this `history`, if it was `written` then.
    ///
    /// Its row is in one range, and what the scan wrote is in others. So progress that was stored in a gap may speak of
    /// what a recovery has lost. And a whole restore may have come between finding the books blank and storing that.
    pub fn is_true_of(&self, history: &History, written: Timestamp) -> bool {
        match self {
            Self::Unneeded => history.gaps.iter().all(|gap| written < gap.resumed),
            _ => history.gap_at(written).is_none(),
        }
    }

    /// Where the scan goes on from, unless it is done.
    pub fn next(&self) -> Option<Place> {
        match self {
            Self::Commits { next, .. } => Some((Pass::Debits, next.clone())),
            Self::CommitsDone | Self::Declines { .. } | Self::DeclinesDone => {
                Some(Pass::Rest.start())
            }
            Self::UnderWay(scanning) => Some(scanning.next.clone()),
            Self::Finished { .. } | Self::Unneeded => None,
        }
    }

    /// Whether nothing is left to do.
    pub fn is_done(&self) -> bool {
        self.next().is_none()
    }

    /// The scan's bound, if it has one.
    pub fn through(&self) -> Option<Timestamp> {
        match self {
            Self::UnderWay(Scanning { through, .. }) | Self::Finished { through } => Some(*through),
            _ => None,
        }
    }

    pub(crate) fn to_value(&self) -> Value {
        Value::new(&wire::encode(self))
    }

    /// The compare-and-swap that stores it in place of `old`.
    pub fn replacing(&self, old: Option<&Self>) -> Request {
        let expect = old.map_or(Expect::Absent, |old| Expect::Value(old.to_value()));
        let action = Action::Put { value: self.to_value(), minimum: 0 };
        DataRequest::Write(Box::new(Op { key: keys::backfill(), expect, action })).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<Progress>("backfill-progress");
    }
}
