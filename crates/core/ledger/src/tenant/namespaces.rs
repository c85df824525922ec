//! The list of tenants' namespaces, by which an unconfined caller's commit learns whose names and references bind it.
//!
//! It is a row of the books, and not a part of the list of tokens. So it outlasts a revocation, and a backup has it.
//! The [`Census`] finds a namespace that it lacks, or whose span it has too short. Its keys show where that span begins, but not where it ends.

use std::collections::BTreeMap;

use tally_types::{
    Action, DataRequest, Expect, Failure, Head, Key, Map, Op, Request, Response, Span, Timestamp,
    Transaction, Value, When, wire,
};

use super::{Census, Tenant, census::account_in};
use crate::{AccountId, Error, error::UNKNOWN_SPAN, feed::Kind, keys};

/// Each namespace, and the last account that a span of it has had.
type Spans = BTreeMap<AccountId, AccountId>;

/// The list, as of one write. It only grows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Namespaces {
    written: Timestamp,
    spans: Spans,
}

fn row() -> Key {
    Key::new(&[keys::NAMESPACES_PREFIX])
}

impl Namespaces {
    /// The request that reads it.
    pub fn request(when: When) -> Request {
        DataRequest::Read { key: row(), when }.into()
    }

    /// Reads the answer to [`Self::request`].
    pub fn from_response(response: Response) -> Result<Self, Error> {
        let Response::Row { head, .. } = response else { return Err(Error::Unintelligible) };
        let spans = head.row.map_or(Ok(Spans::new()), |row| wire::decode(&row.value));
        Ok(Self { written: head.written, spans: spans.or(Err(Error::Unintelligible))? })
    }

    /// Whether it has all of this tenant's span.
    pub fn has(&self, tenant: Tenant) -> bool {
        self.spans.get(&tenant.first).is_some_and(|last| *last >= tenant.last)
    }

    /// The same tenant, with all the accounts that the list gives it too.
    pub fn widest(&self, tenant: Tenant) -> Tenant {
        let listed = self.spans.get(&tenant.first);
        Tenant { last: listed.map_or(tenant.last, |last| tenant.last.max(*last)), ..tenant }
    }

    /// The compare-and-swap that adds these tenants.
    pub fn adding(&self, tenants: &[Tenant]) -> Request {
        let mut spans = self.spans.clone();
        for &Tenant { first, last } in tenants {
            spans.entry(first).and_modify(|it| *it = last.max(*it)).or_insert(last);
        }
        let [old, value] = [&self.spans, &spans].map(|it| Value::new(&wire::encode(it)));
        let expect = if self.spans.is_empty() { Expect::Absent } else { Expect::Value(old) };
        let put = Op { key: row(), expect, action: Action::Put { value, minimum: 0 } };
        DataRequest::Write(put.into()).into()
    }

    /// The operation that ends its transaction in a conflict, unless the list is still this one.
    pub fn unchanged(&self) -> Op {
        Op { key: row(), expect: Expect::Unchanged(self.written), action: Action::Check }
    }

    /// Whether the books are known to have no tenant.
    pub fn is_empty(&self, census: &Census) -> bool {
        self.spans.is_empty() && self.is_whole(census)
    }

    /// Whether it is known to have the whole span of every namespace of the books.
    fn is_whole(&self, census: &Census) -> bool {
        self.is_whole_through(AccountId(u64::MAX), census)
    }

    fn is_whole_through(&self, last: AccountId, census: &Census) -> bool {
        let mut found = census.found.range(..=last);
        census.is_done() && found.all(|(&first, &last)| self.covers(Tenant { first, last }, census))
    }

    /// Whether it has the accounts that a tenant is `seen` to have had, and there is no reason to doubt their listed end.
    fn covers(&self, seen: Tenant, census: &Census) -> bool {
        self.has(seen) && !census.doubts(seen.first)
    }

    /// The listed tenants that have one of the accounts that a name or a reference is `given` for.
    pub fn concerned(&self, given: &Given) -> impl Iterator<Item = Tenant> {
        let tenants = self.spans.iter().map(|(&first, &last)| Tenant { first, last });
        tenants.filter(|tenant| given.concerns(*tenant))
    }

    /// Where to look for an [unlisted clash](Self::unlisted_clash), if there can be one.
    pub fn to_search(&self, given: &Given, census: &Census) -> Option<Span> {
        let is_whole = self.is_whole_through(*given.accounts.iter().max()?, census);
        (!is_whole).then(|| keys::in_tenants_namespaces(&given.key))
    }

    /// Judges the `rows` that were found there. A span reaches at least to the account that one of its rows leads to.
    pub fn unlisted_clash(
        &self,
        given: &Given,
        census: &Census,
        rows: &[(Key, Head)],
    ) -> Option<Clash> {
        let mut possible = None;
        for (key, head) in rows {
            let Some(first) = keys::namespace_of(key) else { continue };
            let concerns = |last| given.concerns(Tenant { first, last });
            let clash = |refusal| Some(Clash { key: key.clone(), refusal });
            let used = account_in(key, head).unwrap_or(first);
            let seen = census.found.get(&first).map_or(used, |highest| used.max(*highest));
            let seen = Tenant { first, last: seen };
            match self.spans.get(&first) {
                Some(&last) if concerns(last) => return None,
                _ if concerns(used) => return clash(None),
                _ if !concerns(AccountId(u64::MAX)) => {}
                _ if !self.covers(seen, census) => possible = clash(Some(unknown_span(key, seen))),
                _ if census.is_done() => {}
                // The census may yet find that this span is too short.
                _ => possible = possible.or(clash(Some(Failure::Unavailable))),
            }
        }
        possible
    }
}

/// A name or a reference that an unconfined caller's transaction gives.
#[derive(Clone, Debug)]
pub struct Given {
    /// The place of its operation.
    pub place: usize,
    /// Its key.
    pub key: Key,
    /// The account that it names, or those that it debits.
    accounts: Vec<AccountId>,
}

impl Given {
    /// All those of one transaction.
    pub fn by(Transaction { id, memo, ops, .. }: &Transaction) -> Vec<Self> {
        let places: Map<_, usize> = ops.iter().map(|op| &op.key).zip(0..).collect();
        let claims = ops.iter().filter_map(|op| Some((&op.key, op.action.claimed_memo()?)));
        let all = claims.chain([(id, memo)]).filter_map(|(id, memo)| given_by(id, memo));
        all.map(|(key, accounts)| Self { place: places[&key], key, accounts }).collect()
    }

    fn concerns(&self, tenant: Tenant) -> bool {
        self.accounts.iter().any(|it| tenant.has(*it))
    }
}

/// The row of the same text in a namespace whose span's end is unknown.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Clash {
    /// Its key.
    pub key: Key,
    /// The answer to give, unless the span is known to have one of the accounts. A decline would be stored for good, and might be false.
    pub refusal: Option<Failure>,
}

/// Refuses the text of the row at `key`, whose tenant has `at_least` these accounts.
fn unknown_span(key: &Key, at_least: Tenant) -> Failure {
    let field = if key[0] == keys::NAME_PREFIX { "name" } else { "reference" };
    let text = String::from_utf8_lossy(&key[1..key.len() - 9]);
    let Tenant { first, last } = at_least;
    Failure::Invalid(format!(
        "{field}: {text:?} was used by the tenant whose accounts begin at {first} and include {last}{UNKNOWN_SPAN}"
    ))
}

/// The key of the name or the reference that the write with this record gives, and the accounts that it is for.
fn given_by(id: &[u8], memo: &[u8]) -> Option<(Key, Vec<AccountId>)> {
    let kind = Kind::of_record(id, memo).ok()?;
    if let Kind::Opening(it) = &kind {
        return Some((keys::name(it.name.as_ref()?.as_str(), it.namespace), vec![it.id]));
    }
    let transfer = kind.referenced()?;
    let debited = transfer.debits().iter().map(|leg| leg.account);
    Some((keys::reference(transfer.reference()?), debited.collect()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<super::Spans>("namespaces");
    }
}
