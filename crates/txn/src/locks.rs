//! The replicated state of unfinished transactions: all that a new tenure inherits.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tally_types::{Action, Attempt, Key, Map, Span, Timestamp, Value};

/// A prepared operation on one row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Intent {
    /// The transaction's id, which is where to ask about its fate.
    pub id: Key,
    /// It commits at this timestamp or a later one.
    pub prepared: Timestamp,
    pub action: Action,
}

/// An attempt's exclusive hold on its transaction's id, with all that it takes to finish it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub attempt: Attempt,
    pub memo: Value,
    pub rows: Vec<Key>,
}

/// One step of a [`Redo`](crate::Redo).
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LockChange<'a> {
    Hold(Attempt, Cow<'a, Key>, Cow<'a, Intent>),
    Release(Attempt, Cow<'a, Key>),
    Claim(Cow<'a, Key>, Cow<'a, Claim>),
    Unclaim(Cow<'a, Key>),
}

/// A range's intents and claims. Each belongs to one key, and goes wherever that key goes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Locks {
    pub(crate) intents: Map<(Attempt, Key), Intent>,
    pub(crate) claims: Map<Key, Claim>,
}

impl Locks {
    pub(crate) fn apply(&mut self, change: LockChange) {
        match change {
            LockChange::Hold(attempt, key, intent) => {
                let old = self.intents.insert((attempt, key.into_owned()), intent.into_owned());
                assert!(old.is_none(), "{attempt:?} prepared a row twice");
            }
            LockChange::Release(attempt, key) => {
                let old = self.intents.remove(&(attempt, key.into_owned()));
                assert!(old.is_some(), "{attempt:?} released a row that it did not hold");
            }
            LockChange::Claim(id, claim) => {
                let old = self.claims.insert(id.into_owned(), claim.into_owned());
                assert!(old.is_none(), "an id was claimed twice: {old:?}");
            }
            LockChange::Unclaim(id) => {
                assert!(self.claims.remove(&*id).is_some(), "{id:?} was not claimed");
            }
        }
    }

    /// Takes out the locks on keys in `span`.
    pub fn split_off(&mut self, span: &Span) -> Self {
        Self {
            intents: self.intents.extract_if(|(_, key), _| span.contains_key(key)).collect(),
            claims: self.claims.extract_if(|id, _| span.contains_key(id)).collect(),
        }
    }

    /// Takes in a neighbour's locks.
    pub fn absorb(&mut self, other: Self) {
        self.intents.extend(other.intents);
        self.claims.extend(other.claims);
    }

    /// How many intents and claims there are.
    pub fn count(&self) -> usize {
        self.intents.len() + self.claims.len()
    }
}
