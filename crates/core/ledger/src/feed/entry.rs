//! The feed of entries: each leg that has moved money, under its own account.
//!
//! A record lies with its payer, and has no balance. So this feed reads the accounts' versions, as statements do.

use tally_types::{Committed, CommittedBody, Key, Timestamp, Value, Version, wire};

use super::pager::Item;
use crate::{AccountId, Currency, Entry, Error, keys, parse_row_value};

/// One line of some account's statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountEntry {
    /// Whose it is.
    pub account: AccountId,
    /// That account's.
    pub currency: Currency,
    /// How many earlier entries the account has at the same timestamp.
    pub place: u32,
    /// What the statement has.
    pub entry: Entry,
}

/// An entry's place, amount and balance, and the value of its account's row.
type Numbers = (u32, i64, i64, Value);

impl AccountEntry {
    /// The entries among a scan's `versions`, each in the form in which a [`Window`](super::Window) keeps a commit.
    pub fn pack(versions: Vec<(Key, Version)>) -> Result<Vec<Committed>, Error> {
        let mut packed = Vec::with_capacity(versions.len());
        for (key, version) in versions {
            let Some(row) = &version.head.row else { continue };
            for (place, entry) in (0..).zip(Entry::from_version(&version)?.into_iter().rev()) {
                let numbers: Numbers = (place, entry.amount, entry.balance, row.value.clone());
                let body = CommittedBody::Outside {
                    id: keys::transfer(entry.payer, &entry.id).into(),
                    memo: Value::new(&wire::encode(&numbers)).into(),
                };
                packed.push(Committed { timestamp: entry.timestamp, key: key.clone(), body });
            }
        }
        Ok(packed)
    }
}

impl Item for AccountEntry {
    fn decode(Committed { timestamp, key, body }: &Committed) -> Result<Self, Error> {
        let unpack = || {
            let CommittedBody::Outside { id, memo } = body else { return None };
            let (place, amount, balance, row): Numbers = wire::decode(memo).ok()?;
            let ((payer, id), timestamp) = (keys::parse_transfer(id)?, *timestamp);
            let entry = Entry { payer, id, amount, balance, timestamp, transfer: None, legs: None };
            let (currency, _) = parse_row_value(&row).ok()?;
            Some(Self { account: keys::parse_account(key)?, currency, place, entry })
        };
        unpack().ok_or(Error::Unintelligible)
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + self.entry.id.as_bytes().len()
    }

    fn place(&self) -> (Timestamp, impl Ord + use<>) {
        (self.entry.timestamp, (self.account, self.place))
    }
}
