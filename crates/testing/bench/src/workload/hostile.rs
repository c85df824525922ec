//! Traffic that a database tuned only for the standard mix would get wrong, or choke on.

use std::{ops::Range, time::Duration};

use rand::RngExt;
use tally_ledger::{AccountId, Leg, NewAccount, Transfer};
use tally_workload::recorder::{AccountOpGenerator, PaymentOpGenerator};

use super::{Action, Moment, mix::Sampler, population::other_than};

/// The fewest accounts that leave room for a transfer with several debits.
pub const SMALLEST: u64 = 16;

/// Requests come this many times as fast in a burst.
pub const BURSTINESS: f64 = 4.0;

const POCKETS: u64 = 64;
const MAX_PAYEES: u64 = 512;
/// How long the hot spot stays in one place, in seconds.
const HOT_FOR: f64 = 3.0;
const HOT_ACCOUNTS: u64 = 4;
/// How many transfers are kept to be repeated and looked up.
const REMEMBERED: usize = 256;

/// The *pockets*: accounts that are opened during the run, and never hold more than a few payments'
/// worth.
pub fn pockets(salt: u64) -> Range<u64> {
    let first = 7_600_000_000_000_000_000 + (salt >> 16) * POCKETS;
    first..first + POCKETS
}

/// Makes bursts: every two seconds, 400 ms of arrivals come in 100 ms, and silence follows.
pub fn bunch(due: f64) -> f64 {
    let phase = due % 2.0;
    if phase < 1.6 { due } else { due - (phase - 1.6) * (1.0 - 1.0 / BURSTINESS) }
}

pub struct Hostile {
    pockets: Range<u64>,
    recent: Vec<Transfer>,
    account_ops: AccountOpGenerator,
    payments: PaymentOpGenerator,
}

impl Hostile {
    pub fn new(salt: u64) -> Self {
        Self {
            pockets: pockets(salt),
            recent: Vec::new(),
            account_ops: AccountOpGenerator::default(),
            payments: PaymentOpGenerator::default(),
        }
    }

    pub fn write(&mut self, sampler: &mut Sampler, due: f64) -> Action {
        let transfer = match sampler.rng.random_range(0..1000) {
            0..300 => {
                let (hot, other) = (hot(sampler, due), self.any(sampler, due));
                let Sampler { population, rng, ids } = sampler;
                let other = if other == hot {
                    other_than(&[hot], || population.anyone(rng))
                } else {
                    other
                };
                let [payer, payee] = if rng.random() { [hot, other] } else { [other, hot] };
                ids.pay(payer, payee, population.amount(rng))
            }
            // Pockets are asked for half as much again as they get, so they hover near zero.
            300..500 => {
                let (pocket, Sampler { population, rng, ids }) =
                    (self.pocket(sampler), &mut *sampler);
                let (other, amount) = (population.popular(rng), population.amount(rng));
                let [payer, payee] =
                    if rng.random_bool(0.6) { [pocket, other] } else { [other, pocket] };
                ids.pay(payer, payee, amount)
            }
            500..600 => self.several_debits(sampler, due),
            600 => wide(sampler),
            601..610 => return Action::Open(NewAccount::new(self.pocket(sampler))),
            610..660 if !self.recent.is_empty() => {
                return Action::Repeat(self.repeat(sampler).into());
            }
            _ => sampler.standard(),
        };
        if self.recent.len() == REMEMBERED {
            self.recent.swap_remove(sampler.rng.random_range(0..REMEMBERED));
        }
        self.recent.push(transfer.clone());
        Action::Transfer(transfer.into())
    }

    pub fn read(&mut self, sampler: &mut Sampler, due: f64) -> Action {
        let age = Duration::from_micros(sampler.rng.random_range(0..2_000_000));
        let (count, moment) = match sampler.rng.random_range(0..100) {
            0..3 => {
                let account = self.any(sampler, due);
                return Action::Statement(account, sampler.rng.random_range(1..=20), Moment::Now);
            }
            3..6 if !self.recent.is_empty() => {
                let transfer = self.remembered(sampler);
                return Action::Lookup(transfer.payer(), transfer.id().clone());
            }
            6..12 => (sampler.rng.random_range(2..=6), Moment::Now),
            12..20 => (sampler.rng.random_range(1..=3), Moment::Ago(age)),
            20..28 => (sampler.rng.random_range(1..=3), Moment::Within(age)),
            28..32 => return self.account_op(sampler, due, Moment::Now),
            32 => return self.account_op(sampler, due, Moment::Ago(age)),
            33 => return self.payment(sampler, due),
            _ => (1, Moment::Now),
        };
        Action::Read(self.distinct(sampler, due, count).into(), moment)
    }

    fn account_op(&mut self, sampler: &mut Sampler, due: f64, moment: Moment) -> Action {
        let fresh = self.out_of_pocket(sampler, due);
        Action::AccountOp(Box::new(self.account_ops.next(&mut sampler.rng, fresh)), moment)
    }

    fn payment(&mut self, sampler: &mut Sampler, due: f64) -> Action {
        let fresh = std::array::from_fn(|_| self.out_of_pocket(sampler, due));
        Action::AccountOp(Box::new(self.payments.next(&mut sampler.rng, fresh)), Moment::Now)
    }

    /// Only pockets are held or frozen, since the next run has others and would not know.
    fn out_of_pocket(&self, sampler: &mut Sampler, due: f64) -> Transfer {
        let payer = self.pocket(sampler);
        let payee = other_than(&[payer], || self.any(sampler, due));
        sampler.ids.pay(payer, payee, sampler.population.amount(&mut sampler.rng))
    }

    fn pocket(&self, sampler: &mut Sampler) -> AccountId {
        AccountId(sampler.rng.random_range(self.pockets.clone()))
    }

    fn any(&self, sampler: &mut Sampler, due: f64) -> AccountId {
        match sampler.rng.random_range(0..4) {
            0 => hot(sampler, due),
            1 => self.pocket(sampler),
            _ => sampler.population.popular(&mut sampler.rng),
        }
    }

    fn distinct(&self, sampler: &mut Sampler, due: f64, count: usize) -> Vec<AccountId> {
        let mut accounts = Vec::with_capacity(count);
        for _ in 0..count {
            accounts.push(other_than(&accounts, || self.any(sampler, due)));
        }
        accounts
    }

    /// Such transfers take the same scarce accounts in every order, which invites deadlock.
    fn several_debits(&self, sampler: &mut Sampler, due: f64) -> Transfer {
        let count = sampler.rng.random_range(3..=5);
        let accounts = self.distinct(sampler, due, count);
        let share = sampler.population.amount(&mut sampler.rng);
        let debits = accounts[1..].iter().map(|payer| Leg::new(*payer, -share));
        sampler.ids.name(debits.chain([Leg::new(accounts[0], share * (count as i64 - 1))]))
    }

    /// Half the time the newest, which is still under way.
    fn remembered(&self, sampler: &mut Sampler) -> &Transfer {
        let newest = self.recent.len() - 1;
        &self.recent[sampler.rng.random_range(0..=2 * newest).min(newest)]
    }

    /// A recent transfer, now and then with other amounts under the same id.
    fn repeat(&self, sampler: &mut Sampler) -> Transfer {
        let transfer = self.remembered(sampler);
        let factor = if sampler.rng.random_bool(0.1) { 2 } else { 1 };
        let legs = transfer.legs().iter().map(|leg| Leg { amount: leg.amount * factor, ..*leg });
        Transfer::new(transfer.id().clone(), legs).expect("doubling keeps the rules")
    }
}

/// One of the few accounts that are hot at this moment, in both directions.
fn hot(sampler: &mut Sampler, due: f64) -> AccountId {
    let rank = (due / HOT_FOR) as u64 * HOT_ACCOUNTS + sampler.rng.random_range(0..HOT_ACCOUNTS);
    sampler.population.ranked(sampler.population.size - 1 - rank % sampler.population.size)
}

/// A payroll: one debit, and credits all over the key space.
fn wide(Sampler { population, rng, ids }: &mut Sampler) -> Transfer {
    let payees = rng.random_range(8..MAX_PAYEES.min(population.size));
    let (first, wage) = (rng.random_range(0..population.size - payees), population.amount(rng));
    let credits = (1..=payees).map(|offset| Leg::new(population.ranked(first + offset), wage));
    ids.name([Leg::new(population.ranked(first), -wage * payees as i64)].into_iter().chain(credits))
}
