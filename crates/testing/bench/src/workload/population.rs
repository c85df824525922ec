//! Who pays whom, and how much.

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::{Distribution, LogNormal};
use tally_ledger::AccountId;

use super::zipf::Zipf;

const MEDIAN_CENTS: f64 = 1200.0;
const AMOUNT_SIGMA: f64 = 0.8;

/// Accounts 1 to N, ranked by popularity in an order that the seed picks.
#[derive(Clone)]
pub struct Population {
    pub size: u64,
    keys: [u64; 3],
    zipf: Zipf,
    amounts: LogNormal<f64>,
}

impl Population {
    /// The merchant, the fee account, and two to trade.
    pub const SMALLEST: u64 = 4;

    pub fn new(size: u64, seed: u64) -> Self {
        assert!(size >= Self::SMALLEST);
        Self {
            size,
            keys: SmallRng::seed_from_u64(seed).random(),
            zipf: Zipf::new(size - 2),
            amounts: LogNormal::new(MEDIAN_CENTS.ln(), AMOUNT_SIGMA).expect("sigma is finite"),
        }
    }

    /// The account of this rank, counted from zero. Each round permutes the numbers below a power
    /// of two, and repeating the rounds until the result is in range permutes the accounts.
    pub fn ranked(&self, rank: u64) -> AccountId {
        let mask = self.size.next_power_of_two() - 1;
        let mut index = rank;
        loop {
            for key in self.keys {
                index = index.wrapping_mul(key | 1).wrapping_add(key >> 32) & mask;
                index ^= index >> mask.count_ones().div_ceil(2);
            }
            if index < self.size {
                return AccountId(index + 1);
            }
        }
    }

    /// Nobody draws this account as `popular` or `anyone`, nor the next.
    pub fn merchant(&self) -> AccountId {
        self.ranked(self.size - 1)
    }

    pub fn fees(&self) -> AccountId {
        self.ranked(self.size - 2)
    }

    pub fn popular(&self, rng: &mut SmallRng) -> AccountId {
        self.ranked(self.zipf.sample(rng) - 1)
    }

    pub fn anyone(&self, rng: &mut SmallRng) -> AccountId {
        self.ranked(rng.random_range(0..self.size - 2))
    }

    pub fn amount(&self, rng: &mut SmallRng) -> i64 {
        (self.amounts.sample(rng) as i64).max(1)
    }
}

/// Draws until it gets an account that is not `taken`.
pub fn other_than(taken: &[AccountId], mut draw: impl FnMut() -> AccountId) -> AccountId {
    loop {
        let account = draw();
        if !taken.contains(&account) {
            return account;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_account_has_one_rank() {
        for size in [4, 5, 64, 1000, 4097] {
            let population = Population::new(size, size);
            let mut accounts: Vec<_> = (0..size).map(|rank| population.ranked(rank).0).collect();
            accounts.sort_unstable();
            assert!(accounts.into_iter().eq(1..=size));
        }
    }
}
