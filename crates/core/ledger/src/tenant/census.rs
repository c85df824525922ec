//! Finds the namespaces that the books have, and how far their spans reach. The list of [`Namespaces`]
//! may lack a namespace, or have too short a span for it.
//!
//! Format 10 kept no list, and a recovery can lose a part of it. So one scan goes over all names and references,
//! and again after each restore or recovery. It ends with the tokens in the action log, which a backup lacks.
//! One row says how far it has got, and what it has found.
//!
//! A tenant's whole span is on the list before it writes in its namespace. So what the list lacks gains no rows,
//! and a scan as of the census's timestamp, or any later one, has all of them.
//!
//! If a tenant wrote before it was listed, the action log may be the only sign of its span. So once a restore or a recovery
//! has come before any census could read that log, the span's end is in doubt, until the tenant has a token again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tally_types::{
    Action, DataRequest, Expect, Head, History, Key, Op, Position, Record, Request, Response, Span,
    Timestamp, Value, When, wire,
};

use super::{Namespaces, Tenant};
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
    /// When the last restore or recovery ended. The action log may lack what came before.
    resumed: Timestamp,
    /// Where the scan goes on, unless it is done.
    next: Option<Position>,
    /// Each namespace, and the highest account that its tenant is seen to have had.
    pub(super) found: BTreeMap<AccountId, AccountId>,
    /// The namespaces that have a row from before they were listed, and from a time that the action log may lack.
    doubted: BTreeSet<AccountId>,
    /// The namespaces whose tenants have had a token since `resumed`, as far as that may settle a doubt.
    confirmed: BTreeSet<AccountId>,
}

impl Census {
    /// One that has yet to scan the books as of `at`. It builds on the `last` one, as far as this `history` shares that one's.
    pub fn new(at: Timestamp, last: Option<&Self>, history: &History) -> Self {
        let first = Self {
            at,
            known_through: Timestamp::ZERO,
            resumed: history.gaps.iter().map(|gap| gap.resumed).max().unwrap_or_default(),
            next: Some(Span::of_prefix(keys::REFERENCE_PREFIX).start),
            found: BTreeMap::new(),
            doubted: BTreeSet::new(),
            confirmed: BTreeSet::new(),
        };
        let Some(last) = last else { return first };
        let known = if last.is_done() { at } else { last.known_through };
        let later_gaps = history.gaps.iter().filter(|gap| gap.resumed > last.at);
        let known_through = later_gaps.map(|gap| gap.intact_through).fold(known, Timestamp::min);
        let doubted = &last.doubted - &last.confirmed;
        Self { known_through, found: last.found.clone(), doubted, ..first }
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

    /// When each namespace got its oldest row on a page, among those that neither the action log nor an earlier census
    /// accounts for.
    pub fn oldest_on(&self, rows: &[(Key, Head)]) -> BTreeMap<AccountId, Timestamp> {
        let mut oldest = BTreeMap::new();
        for &(ref key, Head { written, .. }) in rows {
            if keys::is_unique(key)
                && let Some(namespace) = keys::namespace_of(key)
                && self.known_through < written
                && written < self.resumed
                && !self.doubted.contains(&namespace)
            {
                let moment = oldest.entry(namespace).or_insert(written);
                *moment = written.min(*moment);
            }
        }
        oldest
    }

    /// Takes the `list` as of one of [those moments](Self::oldest_on).
    pub fn count_list(&mut self, namespace: AccountId, list: &Namespaces) {
        if !list.has(Tenant { first: namespace, last: namespace }) {
            self.doubted.insert(namespace);
        }
    }

    pub(super) fn doubts(&self, namespace: AccountId) -> bool {
        self.doubted.contains(&namespace) && !self.confirmed.contains(&namespace)
    }

    /// Whether the end of any span is in doubt.
    pub fn has_doubts(&self) -> bool {
        !self.doubted.is_subset(&self.confirmed)
    }

    /// Whether this tenant's token would settle a doubt that it has, or may yet come to have.
    pub fn awaits(&self, tenant: Tenant) -> bool {
        let may_doubt = !self.is_done() && self.known_through < self.resumed;
        !self.confirmed.contains(&tenant.first) && (may_doubt || self.doubts(tenant.first))
    }

    /// Takes the listed spans of these tenants for whole. No token outlasts a restore or a recovery, so theirs were made since.
    pub fn confirming(&self, holders: &[Tenant]) -> Self {
        let mut census = self.clone();
        census.confirmed.extend(holders.iter().filter(|it| self.awaits(**it)).map(|it| it.first));
        census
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
