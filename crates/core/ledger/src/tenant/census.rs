//! Finds the namespaces that the books have, and how far their spans reach. The list of [`Namespaces`](super::Namespaces)
//! may lack a namespace, or have too short a span for it.
//!
//! Format 10 kept no list, and a recovery can lose a part of it. So one scan goes over all names and references,
//! and again after each restore or recovery. It ends with the tokens in the action log, which a backup lacks.
//! One row says how far it has got, and what it has found.
//!
//! A tenant's whole span is on the list before it writes in its namespace. So what the list lacks gains no rows,
//! and a scan as of the census's timestamp, or any later one, has all of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tally_types::{
    Action, DataRequest, Expect, Head, History, Key, Op, Position, Record, Request, Response, Span,
    Timestamp, Value, When, wire,
};

use super::Tenant;
use crate::{
    AccountId, Error, NameEntry,
    actions::{self, LoggedAction},
    feed::Kind,
    keys,
};

/// The state of that scan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    at: Timestamp,
    /// An earlier census, or else the list, accounts for all that was written up to this moment.
    known_through: Timestamp,
    /// Where the scan goes on, unless it is done.
    next: Option<Position>,
    /// Each namespace, and the highest account that its tenant is seen to have had.
    pub(super) found: BTreeMap<AccountId, AccountId>,
}

impl Census {
    /// One that has yet to scan the books as of `at`. It builds on the `last` one, as far as this `history` shares that one's.
    pub fn new(at: Timestamp, last: Option<&Self>, history: &History) -> Self {
        let next = Some(Span::of_prefix(keys::REFERENCE_PREFIX).start);
        let Some(last) = last else {
            return Self { at, known_through: Timestamp::ZERO, next, found: BTreeMap::new() };
        };
        let known = if last.is_done() { at } else { last.known_through };
        let later_gaps = history.gaps.iter().filter(|gap| gap.resumed > last.at);
        let known_through = later_gaps.map(|gap| gap.intact_through).fold(known, Timestamp::min);
        Self { at, known_through, next, found: last.found.clone() }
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
        let start = self.next.clone()?;
        let end = sources().into_iter().find(|source| source.contains(&start))?.end;
        Some(Span { start, end })
    }

    /// The records of the payments that tenants' references on a page lead to, each with its namespace. Such a row names only
    /// the payer, though all the payment's accounts were the tenant's.
    pub fn payments_on(&self, rows: &[(Key, Head)]) -> Vec<(AccountId, Key)> {
        let references = rows.iter().filter(|(key, head)| {
            key[0] == keys::REFERENCE_PREFIX && head.written > self.known_through
        });
        let payment = |(key, head): &(Key, Head)| {
            Some((keys::namespace_of(key)?, Key::new(&head.row.as_ref()?.value)))
        };
        references.filter_map(payment).collect()
    }

    /// Takes the record of one of [those](Self::payments_on).
    pub fn count_payment(&mut self, namespace: AccountId, key: &Key, record: &Record) {
        let Ok(kind) = Kind::of_record(key, &record.memo) else { return };
        let legs = kind.referenced().map_or(&[][..], |transfer| transfer.legs());
        legs.iter().for_each(|leg| self.note(namespace, leg.account));
    }

    /// Takes a page of [`Self::unread`], after which that span goes on at `next`.
    pub fn count(&mut self, rows: &[(Key, Head)], next: Option<Position>) {
        for (key, head) in rows {
            if keys::is_unique(key) {
                let Some(namespace) = keys::namespace_of(key) else { continue };
                self.note(namespace, account_in(key, head).unwrap_or(namespace));
            } else if let Some(Tenant { first, last }) = granted_span(head)
                && head.written > self.known_through
                && self.found.contains_key(&first)
            {
                self.note(first, last);
            }
        }
        let [references, names, tokens] = sources();
        self.next = next.or(match &self.next {
            Some(read) if references.contains(read) => Some(names.start),
            Some(read) if names.contains(read) && !self.found.is_empty() => Some(tokens.start),
            _ => None,
        });
    }

    fn note(&mut self, namespace: AccountId, account: AccountId) {
        let highest = self.found.entry(namespace).or_insert(namespace);
        *highest = account.max(*highest);
    }
}

/// What a census reads, in order.
fn sources() -> [Span; 3] {
    let [references, names] = [keys::REFERENCE_PREFIX, keys::NAME_PREFIX].map(Span::of_prefix);
    [references, names, actions::cluster_span()]
}

/// The account that has the name in this row, or the payer of the reference.
pub(super) fn account_in(key: &Key, head: &Head) -> Option<AccountId> {
    match key[0] {
        keys::NAME_PREFIX => NameEntry::account_in(head).ok()?,
        _ => Some(keys::split_record(&head.row.as_ref()?.value)?.0),
    }
}

/// The span of the token that this row of the action log asked for, if any.
fn granted_span(head: &Head) -> Option<Tenant> {
    LoggedAction::from_row(head.written, &head.row.as_ref()?.value).ok()?.operation.tenant()
}

#[cfg(test)]
mod tests {
    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<super::Census>("census-of-spans");
    }
}
