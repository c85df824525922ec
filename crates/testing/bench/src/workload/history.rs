//! Requests about the past, which the `history` workload adds to the standard mix.
//!
//! Every moment is drawn evenly from the run so far, since the checker knows nothing of the time
//! before it. So a long warm-up makes a deep past.

use std::time::Duration;

use rand::{RngExt, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use tally_ledger::{AccountId, Transfer};

use super::{Action, Moment, mix::Sampler, population::Population};

/// How many of these requests go with each transfer, not counting audits.
pub const PER_TRANSFER: f64 = 0.16;

const PAGE: u32 = 20;
/// The merchant and this many of the most popular accounts are the busy ones.
const BUSY_ACCOUNTS: u64 = 15;
/// Quiet accounts are less popular than this many others.
const FIRST_QUIET_RANK: u64 = 1000;
/// Twice the share that is retried, so that the transfers which wait for a retry grow old.
const REMEMBERED_SHARE: f64 = 0.08;
const MAX_REMEMBERED: usize = 1 << 17;

/// A kind of request about the past. Each is timed by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HistoryKind {
    /// The first page of a busy account's statement.
    StatementBusy,
    /// The first page of a quiet account's statement.
    StatementQuiet,
    /// A page of a busy account's statement, from a past moment.
    PastStatementBusy,
    /// A page of a quiet account's statement, from a past moment.
    PastStatementQuiet,
    /// A busy account's balance at a past moment.
    PastBalanceBusy,
    /// A quiet account's balance at a past moment.
    PastBalanceQuiet,
    /// An old transfer, sent again.
    Retry,
    /// An audit of a past moment.
    PastAudit,
}

/// Draws one thread's requests about the past.
#[derive(Default)]
pub struct History {
    /// A sample of the transfers so far. Each is retried at most once, so no cache helps.
    remembered: Vec<Transfer>,
}

impl History {
    pub fn remember(&mut self, transfer: &Transfer, rng: &mut SmallRng) {
        if rng.random_bool(REMEMBERED_SHARE) {
            if self.remembered.len() == MAX_REMEMBERED {
                self.forget_one(rng);
            }
            self.remembered.push(transfer.clone());
        }
    }

    /// Of 16 requests, 4 are statements, 8 are balances and 4 are retries.
    pub fn request(&mut self, Sampler { population, rng, .. }: &mut Sampler, due: f64) -> Action {
        use HistoryKind::*;
        let (busy, quiet, past) = (busy(population, rng), quiet(population, rng), past(rng, due));
        let balance = |account| Action::Read(smallvec::smallvec![account], past);
        let (kind, action) = match rng.random_range(0..16) {
            0 => (StatementBusy, Action::Statement(busy, PAGE, Moment::Now)),
            1 => (StatementQuiet, Action::Statement(quiet, PAGE, Moment::Now)),
            2 => (PastStatementBusy, Action::Statement(busy, PAGE, past)),
            3 => (PastStatementQuiet, Action::Statement(quiet, PAGE, past)),
            4..8 if !self.remembered.is_empty() => {
                (Retry, Action::Repeat(self.forget_one(rng).into()))
            }
            8..12 => (PastBalanceBusy, balance(busy)),
            _ => (PastBalanceQuiet, balance(quiet)),
        };
        Action::History(kind, Box::new(action))
    }

    fn forget_one(&mut self, rng: &mut SmallRng) -> Transfer {
        self.remembered.swap_remove(rng.random_range(0..self.remembered.len()))
    }
}

pub fn audit(rng: &mut SmallRng, due: f64) -> Action {
    Action::History(HistoryKind::PastAudit, Box::new(Action::Audit(past(rng, due))))
}

fn past(rng: &mut SmallRng, due: f64) -> Moment {
    Moment::Ago(Duration::from_secs_f64(due * rng.random::<f64>()))
}

fn busy(population: &Population, rng: &mut SmallRng) -> AccountId {
    match rng.random_range(0..=BUSY_ACCOUNTS.min(population.size / 4)).checked_sub(1) {
        None => population.merchant(),
        Some(rank) => population.ranked(rank),
    }
}

/// The rank is even on a logarithmic scale. An even draw would hardly ever find the hardest case:
/// an account that has a full page of entries, far apart.
fn quiet(population: &Population, rng: &mut SmallRng) -> AccountId {
    let (first, end) = (FIRST_QUIET_RANK.min(population.size / 4), population.size - 2);
    let rank = first as f64 * (end as f64 / first as f64).powf(rng.random());
    population.ranked((rank as u64).min(end - 1))
}
