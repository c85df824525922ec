//! What to ask, and when. Nothing here looks at an answer, so the load is open loop by
//! construction.

mod history;
mod hostile;
mod ids;
mod mix;
mod population;
mod trace;
mod zipf;

use std::{collections::BTreeSet, ops::RangeInclusive, time::Duration};

pub use history::HistoryKind;
pub use ids::IdFormat;
pub use mix::{Mix, Workload};
use smallvec::SmallVec;
use tally_ledger::{AccountId, NewAccount, Transfer, TransferId};
use tally_workload::recorder::AccountOp;
pub use trace::Trace;

/// One request.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Open(NewAccount),
    Transfer(Box<Transfer>),
    /// A transfer whose identity was sent before. It adds nothing to the throughput.
    Repeat(Box<Transfer>),
    Lookup(AccountId, TransferId),
    Read(SmallVec<[AccountId; 2]>, Moment),
    /// A page of up to this many entries, back from this moment.
    Statement(AccountId, u32, Moment),
    Audit(Moment),
    /// A request about a hold or an account's state. If the request is a read, it reads at this
    /// moment.
    AccountOp(Box<AccountOp>, Moment),
    /// A request that is timed with others of its kind, and counts in no other figure.
    History(HistoryKind, Box<Action>),
}

/// Which moment a read is of.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Moment {
    Now,
    Ago(Duration),
    Within(Duration),
}

/// One thread's share of the requests, each with the time after the start at which it is due.
pub type Schedule = Box<dyn Iterator<Item = (Duration, Action)> + Send>;

/// The accounts that a run may touch. Others can use the rest of the cluster meanwhile.
#[derive(Clone, Debug)]
pub struct Scope {
    /// Accounts from 1 to this are opened and funded beforehand.
    pub funded: u64,
    /// What each starts with.
    pub opening_balance: i64,
    /// Whether an account that exists, but is empty, is funded too.
    pub refill: bool,
    /// Accounts beyond those, which may or may not exist.
    pub others: BTreeSet<u64>,
}

impl Scope {
    pub fn contains(&self, account: u64) -> bool {
        (1..=self.funded).contains(&account) || self.others.contains(&account)
    }

    /// Its accounts among `ids`.
    pub fn among(&self, ids: RangeInclusive<u64>) -> impl Iterator<Item = u64> {
        let funded = 1.max(*ids.start())..=self.funded.min(*ids.end());
        funded.chain(self.others.range(ids).copied())
    }
}

/// A whole run's requests.
pub struct Plan {
    pub scope: Scope,
    /// When the last is due.
    pub length: Duration,
    pub schedules: Vec<Schedule>,
}
