//! Finds the namespaces that the books have, and that the list of [`Namespaces`](super::Namespaces) may lack.
//!
//! Format 10 kept no list, and a recovery can lose a part of it. So one scan goes over all names and references,
//! and again after each restore or recovery. One row says how far it has got, and what it has found.
//!
//! A tenant is on the list before it writes in its namespace. So a namespace that the list lacks gains no rows,
//! and a scan as of the census's timestamp, or any later one, has all of them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tally_types::{
    Action, DataRequest, Expect, Head, History, Key, Op, Position, Request, Response, Span,
    Timestamp, Value, When, wire,
};

use crate::{AccountId, Error, keys};

/// The state of that scan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    at: Timestamp,
    /// Where the scan goes on, unless it is done.
    next: Option<Position>,
    pub(super) found: BTreeSet<AccountId>,
}

impl Census {
    /// One that has yet to scan the books as of `at`.
    pub fn new(at: Timestamp) -> Self {
        let next = Some(Span::of_prefix(keys::REFERENCE_PREFIX).start);
        Self { at, next, found: BTreeSet::new() }
    }

    /// The request that reads it.
    pub fn request() -> Request {
        DataRequest::Read { key: keys::census(), when: When::Now }.into()
    }

    /// Reads the answer to [`Self::request`]: `None` if none has begun.
    pub fn from_response(response: Response) -> Result<Option<Self>, Error> {
        let Response::Row { head, .. } = response else { return Err(Error::Unintelligible) };
        head.row.map(|row| wire::decode(&row.value).or(Err(Error::Unintelligible))).transpose()
    }

    /// The compare-and-swap that stores it in place of `old`.
    pub fn replacing(&self, old: Option<&Self>) -> Request {
        let encode = |census: &Self| Value::new(&wire::encode(census));
        let expect = old.map_or(Expect::Absent, |old| Expect::Value(encode(old)));
        let action = Action::Put { value: encode(self), minimum: 0 };
        DataRequest::Write(Box::new(Op { key: keys::census(), expect, action })).into()
    }

    /// When it began.
    pub fn at(&self) -> Timestamp {
        self.at
    }

    /// Whether it began after the last restore or recovery.
    pub fn is_of(&self, history: &History) -> bool {
        history.gaps.iter().all(|gap| gap.resumed <= self.at)
    }

    /// Whether it has found all that there is.
    pub fn is_done(&self) -> bool {
        self.next.is_none()
    }

    /// What is left to scan of the index that it has come to.
    pub fn unread(&self) -> Option<Span> {
        self.next.clone().map(|start| Span { end: Span::of_prefix(start.key[0]).end, start })
    }

    /// Takes a page of [`Self::unread`], after which that span goes on at `next`.
    pub fn count(&mut self, rows: &[(Key, Head)], next: Option<Position>) {
        self.found.extend(rows.iter().filter_map(|(key, _)| keys::namespace_of(key)));
        let names = Span::of_prefix(keys::NAME_PREFIX).start;
        let are_names_ahead = self.next.as_ref().is_some_and(|it| *it < names);
        self.next = next.or(are_names_ahead.then_some(names));
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<super::Census>("census");
    }
}
