//! Audits, which add up the sums that each range computes next to its data.

use std::collections::BTreeMap;

use tally_types::{Sum, Timestamp};

use crate::{Account, Currency, Error, parse_row_value};

/// The sum of all stored balances at one moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Audit {
    /// The moment.
    pub timestamp: Timestamp,
    /// How many accounts existed.
    pub accounts: u64,
    /// Their balances, summed per currency.
    pub totals: BTreeMap<Currency, i128>,
}

impl Audit {
    /// An audit that has counted nothing yet.
    pub fn new(timestamp: Timestamp) -> Self {
        Self { timestamp, accounts: 0, totals: BTreeMap::new() }
    }

    /// Counts the rows of one sum.
    pub fn add(&mut self, sum: &Sum) -> Result<(), Error> {
        let (currency, _) = parse_row_value(&sum.value)?;
        self.accounts += sum.rows;
        *self.totals.entry(currency).or_default() += sum.total;
        Ok(())
    }

    /// Counts one account.
    pub fn add_account(&mut self, account: &Account) {
        self.accounts += 1;
        *self.totals.entry(account.currency).or_default() += i128::from(account.balance);
    }

    /// Whether every currency sums to zero.
    pub fn balanced(&self) -> bool {
        self.totals.values().all(|total| *total == 0)
    }
}
