//! The id of a commit of users' keys that both a tenant and an unconfined caller may send.
//!
//! A tenant's record lies in its namespace, so that it neither learns of others' ids nor uses them up. An unconfined
//! caller's lies among the common ids. If that caller writes only one tenant's keys, it also *claims* the id in the
//! tenant's namespace, so at most one of the two commits. The keys' prefix names the namespace, and no list of spans is needed.
//!
//! So the id in the namespace decides the outcome under both kinds of token. If the common id is another commit's, the
//! unconfined caller cannot claim. It leaves a *fence* in the namespace instead, and only then is it told `duplicate`.

use tally_types::{Action, DataRequest, Expect, Key, Op, Record, Request, Timestamp, Transaction};

use super::Tenant;
use crate::{
    AccountId,
    memo::general::{self, Seal},
    user_keys::keys,
};

/// The two places where the record of such a commit may lie.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitIds {
    /// Among the ids of unconfined callers.
    pub common: Key,
    /// In the tenant's namespace.
    pub namespaced: Key,
    tenant: Tenant,
    /// The end of the commit's memo, by which a copy is known.
    seal: Seal,
}

impl CommitIds {
    /// `None` unless this is a commit that has no transfer, and writes only one tenant's keys.
    #[inline]
    pub fn of(request: &Request) -> Option<Self> {
        match request {
            Request::Data(DataRequest::Commit(it)) => Self::of_transaction(it),
            _ => None,
        }
    }

    #[inline]
    pub(crate) fn of_transaction(Transaction { id, memo, ops, .. }: &Transaction) -> Option<Self> {
        if id.first() != Some(&keys::RECORD_PREFIX) {
            return None;
        }
        let writes = ops.iter().filter(|op| op.action != Action::Check);
        let tenant = Tenant::of_keys(writes.map(|op| keys::parse_row(&op.key).unwrap_or(&[])))?;
        let seal = *general::seal(memo)?;
        Some(Self { common: id.clone(), namespaced: tenant.namespaced(id), tenant, seal })
    }

    /// The transaction that a tenant's copy runs as.
    pub fn for_tenant(&self, sent: Transaction) -> Transaction {
        Transaction { id: self.namespaced.clone(), ..sent }
    }

    /// The transaction that an unconfined caller's copy runs as.
    pub fn for_unconfined(&self, mut sent: Transaction) -> Transaction {
        let action = Action::ClaimId(general::claim(&self.seal));
        sent.ops.push(Op { key: self.namespaced.clone(), expect: Expect::Anything, action });
        sent
    }

    /// The transaction that uses up the tenant's id and writes nothing, since `rival` has the common id.
    pub fn fence(&self, rival: &Record) -> Transaction {
        // A transaction needs an operation, and this one always passes.
        let key = keys::prefixed(self.tenant.key_prefix().as_bytes());
        let ops = vec![Op { key, expect: Expect::Anything, action: Action::Check }];
        let memo = general::fence(rival.timestamp);
        Transaction { id: self.namespaced.clone(), memo, ops, scanned: None }
    }

    /// If the record with this key and memo is a fence, when its rival committed.
    pub fn rival_of_fence(key: &[u8], memo: &[u8]) -> Option<Timestamp> {
        general::rival_of_fence(memo).filter(|_| key.first() == Some(&keys::RECORD_PREFIX))
    }

    /// Whether this record, which lies under one of the ids, was left by a copy of the commit.
    pub fn is_copy(&self, record: &Record) -> bool {
        general::seal(&record.memo) == Some(&self.seal)
    }

    /// Whether the record with this key and memo was left by a claim.
    pub(crate) fn is_claim(key: &[u8], memo: &[u8]) -> bool {
        key.first() == Some(&keys::RECORD_PREFIX) && general::is_claim(memo)
    }
}

impl Tenant {
    /// The narrowest tenant whose [prefix](Self::key_prefix) all of these users' keys have, if there is one.
    fn of_keys<'a>(mut keys: impl Iterator<Item = &'a [u8]>) -> Option<Self> {
        let key = keys.next()?;
        let number = key.split(|byte| *byte == b'/').nth(1)?;
        let first = AccountId(str::from_utf8(number).ok()?.parse().ok()?);
        let tenant = Self { first, last: first };
        let prefix = tenant.key_prefix();
        keys.chain([key]).all(|key| key.starts_with(prefix.as_bytes())).then_some(tenant)
    }
}

#[cfg(test)]
mod tests {
    use tally_types::{Attempt, Outcome};

    use super::*;
    use crate::{
        cross_check::{CrossCheck, Exposure},
        user_keys::TransactionBuilder,
    };

    #[test]
    fn a_claim_that_has_lost_its_commit_is_torn() {
        let mut draft = TransactionBuilder::default();
        draft.write(b"tenant/7/a", None).unwrap();
        let request = draft.finish(b"id").unwrap().unwrap().request();
        let Request::Data(DataRequest::Commit(sent)) = &request else { panic!("{request:?}") };
        let sent = CommitIds::of(&request).unwrap().for_unconfined(Transaction::clone(sent));
        let claim = sent.ops.last().unwrap();
        let records = [(&claim.key, claim.action.claimed_memo().unwrap()), (&sent.id, &sent.memo)];
        for (left, torn) in [(1, 1), (2, 0)] {
            let exposure = Exposure::new(&[], Timestamp::ZERO);
            let mut check = CrossCheck::older(Timestamp::ZERO, Timestamp(9), 1 << 20, exposure);
            for &(key, memo) in &records[..left] {
                let (timestamp, attempt, memo) = (Timestamp(5), Attempt::OLDEST, memo.clone());
                let record = Record { timestamp, attempt, outcome: Outcome::Committed, memo };
                check.add_record(key, &record).unwrap();
            }
            assert_eq!(check.finish_window().unwrap().torn, torn);
        }
    }

    #[test]
    fn keys_are_a_tenants_only_if_all_have_its_very_prefix() {
        let of = |keys: &[&str]| Tenant::of_keys(keys.iter().map(|key| key.as_bytes()));
        assert_eq!(of(&["tenant/7/", "tenant/7/a/b"]), "7-7".parse().ok());
        for other in ["tenant/7", "tenant/07/a", "tenant/+7/a", "shop/7/a", "tenant//a", ""] {
            assert_eq!([of(&[other]), of(&["tenant/7/a", other])], [None; 2], "{other}");
        }
        assert_eq!([of(&[]), of(&["tenant/7/a", "tenant/70/a"])], [None; 2]);
    }
}
