//! The model of business dates. It keeps every entry of the accounts that are read by date, and adds them up each
//! time. So those accounts must have been opened within the history.

use std::collections::HashMap;

use foldhash::fast::FixedState;

use crate::{Entry, Fact, Zone};

pub struct Dates {
    /// Each with the day that it counts on.
    entries: HashMap<u64, Vec<(u32, Entry)>, FixedState>,
    closed_through: Option<u32>,
    zone: Zone,
}

impl Dates {
    pub fn new(accounts: Vec<u64>, zone: Zone) -> Self {
        Self {
            entries: accounts.into_iter().map(|account| (account, Vec::new())).collect(),
            closed_through: None,
            zone,
        }
    }

    /// Takes an entry, which may be dated on a `day`.
    pub fn post(&mut self, account: u64, entry: Entry, day: Option<u32>) {
        if let Some(entries) = self.entries.get_mut(&account) {
            entries.push((day.unwrap_or_else(|| self.zone.day_of(entry.timestamp)), entry));
        }
    }

    pub fn day_of(&self, timestamp: u64) -> u32 {
        self.zone.day_of(timestamp)
    }

    pub fn close(&mut self, day: u32) {
        self.closed_through = self.closed_through.max(Some(day));
    }

    /// Whether a write with this date, if any, must be declined.
    pub fn is_closed(&self, day: Option<u32>) -> bool {
        day.is_some() && day <= self.closed_through
    }

    /// What a statement that ends now must say.
    pub fn period(&self, account: u64, days: (u32, u32), after: u64) -> Fact {
        let (mut opening, mut listed) = (0i64, Vec::new());
        for (day, entry) in self.entries[&account].iter().filter(|it| it.0 <= days.1) {
            if *day < days.0 || entry.timestamp <= after {
                opening = opening.wrapping_add(entry.amount);
            } else {
                listed.push(entry);
            }
        }
        let (mut closing, mut balances) = (opening, 0i64);
        for tied in listed.chunk_by(|a, b| a.timestamp == b.timestamp) {
            closing = tied.iter().map(|entry| entry.amount).fold(closing, i64::wrapping_add);
            balances = balances.wrapping_add(closing);
        }
        let entries = listed.iter().map(|entry| entry.digest()).fold(0, u64::wrapping_add);
        Fact::Period { account, days, after, opening, closing, entries, balances }
    }

    /// What a read of `account` through `day` must see now.
    pub fn fact(&self, account: u64, day: u32, after: u64) -> Fact {
        let counted = self.entries[&account].iter().filter(|it| it.0 <= day).map(|it| it.1);
        let balance = counted.clone().map(|entry| entry.amount).fold(0, i64::wrapping_add);
        let listed = counted.filter(|entry| entry.timestamp > after);
        Fact::Dated {
            account,
            day,
            balance,
            after,
            entries: listed.map(|entry| entry.digest()).fold(0, u64::wrapping_add),
        }
    }
}
