//! The list of tenants' namespaces, by which an unconfined caller's commit learns whose names and references bind it.
//!
//! It is a row of the books, and not a part of the list of tokens. So it outlasts a revocation, and a backup has it.

use std::collections::BTreeMap;

use tally_types::{
    Action, DataRequest, Expect, Key, Map, Op, Request, Response, Timestamp, Transaction, Value,
    When, wire,
};

use super::Tenant;
use crate::{AccountId, Error, feed::Kind, keys};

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
    pub fn request() -> Request {
        DataRequest::Read { key: row(), when: When::Now }.into()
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

    /// For each name or reference that an unconfined caller's transaction gives, the place of that operation, with
    /// each tenant whose account it opens or debits.
    pub fn concerned(&self, transaction: &Transaction) -> Vec<(usize, Tenant)> {
        if self.spans.is_empty() {
            return Vec::new();
        }
        let Transaction { id, memo, ops, .. } = transaction;
        let places: Map<_, usize> = ops.iter().map(|op| &op.key).zip(0..).collect();
        let claims = ops.iter().filter_map(|op| Some((&op.key, op.action.claimed_memo()?)));
        let mut all = Vec::new();
        for (key, accounts) in
            claims.chain([(id, memo)]).filter_map(|(id, memo)| given_by(id, memo))
        {
            let tenants = self.spans.iter().map(|(&first, &last)| Tenant { first, last });
            let concerned = tenants.filter(|tenant| accounts.iter().any(|it| tenant.has(*it)));
            all.extend(concerned.map(|tenant| (places[&key], tenant)));
        }
        all
    }
}

/// The key of the name or the reference that the write with this record gives, and the accounts that it is for.
fn given_by(id: &[u8], memo: &[u8]) -> Option<(Key, Vec<AccountId>)> {
    let kind = Kind::of_record(id, memo).ok()?;
    let transfer = match &kind {
        Kind::Opening(it) => {
            return Some((keys::name(it.name.as_ref()?.as_str(), it.namespace), vec![it.id]));
        }
        Kind::Transfer(transfer) => transfer,
        Kind::Hold(hold) => hold.transfer(),
        _ => return None,
    };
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
