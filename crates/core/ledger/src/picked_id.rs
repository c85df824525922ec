//! The ids that are picked for accounts which have only a name: hashing, with rehashing after a collision.
//!
//! A disaster can lose an opening together with the payments that name its account by number. So the id depends on nothing
//! but the name, its namespace, the span and which ids are taken, and an opening that is sent again gets the same one.
//! Where ids collide that is not enough: see [`SentAgain`](crate::SentAgain).

use std::ops::RangeInclusive;

use sha2::{Digest, Sha256};

use crate::{AccountId, AccountName, Tenant, keys};

/// The ids that are picked for unconfined callers. They lie far above any counter, and are exact as JavaScript's numbers.
pub const PICKED_IDS: RangeInclusive<AccountId> = AccountId(1 << 52)..=AccountId((1 << 53) - 1);

/// The ids that a name may get. An opening may be sent again to a later release, so their order can never change.
#[derive(Clone, Debug)]
pub struct Candidates {
    name: Sha256,
    first: u64,
    count: u128,
}

impl Candidates {
    /// For a name of this `tenant`'s, or else of unconfined callers.
    pub fn new(name: &AccountName, tenant: Option<Tenant>) -> Self {
        let (first, last) = tenant.map_or(PICKED_IDS, Tenant::accounts).into_inner();
        let key = keys::name(name.as_str(), tenant.map(Tenant::namespace));
        let count = u128::from(last.0.saturating_sub(first.0)) + 1;
        Self { name: Sha256::new_with_prefix(&*key), first: first.0, count }
    }

    /// The id to try once `round` others have been taken.
    pub fn id(&self, round: u8) -> AccountId {
        self.at(self.offset(round))
    }

    /// That id and those that follow it round the span, up to `length` in all.
    pub fn run(&self, round: u8, length: u128) -> Vec<AccountId> {
        let start = self.offset(round);
        (start..start + self.count.min(length)).map(|offset| self.at(offset)).collect()
    }

    fn offset(&self, round: u8) -> u128 {
        let hash = self.name.clone().chain_update([round]).finalize();
        u128::from_be_bytes(*hash.first_chunk().expect("it has 32 bytes")) % self.count
    }

    fn at(&self, offset: u128) -> AccountId {
        AccountId(self.first + (offset % self.count) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(name: &str, span: &str) -> Candidates {
        Candidates::new(&name.parse().unwrap(), span.parse().ok())
    }

    #[test]
    fn a_name_gets_the_same_ids_in_every_release() {
        assert_eq!(
            [0, 1].map(|round| of("alice", "").id(round).0),
            [8785137954549336, 6341607002038364]
        );
        assert_eq!(of("alice", "1000-1999").id(0).0, 1012);
    }

    #[test]
    fn names_that_count_up_are_spread_evenly() {
        let (mut sixteenths, mut places) = ([0; 16], [0; 16]);
        for name in (0..16_000).map(|number| format!("customer/{number}")) {
            sixteenths[(of(&name, "").id(0).0 - PICKED_IDS.start().0) as usize >> 48] += 1;
            places[of(&name, "1000-1015").id(0).0 as usize - 1000] += 1;
        }
        assert!(sixteenths.iter().chain(&places).all(|count| (850..1150).contains(count)));
    }

    #[test]
    fn a_long_run_has_each_id_of_the_span_once() {
        let mut ids = of("alice", &format!("{}-{}", u64::MAX - 4, u64::MAX)).run(3, 64);
        ids.sort();
        assert_eq!(ids, Vec::from_iter((u64::MAX - 4..=u64::MAX).map(AccountId)));
    }
}
