//! The synthetic workloads.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use anyhow::ensure;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use smallvec::SmallVec;
use tally_ledger::{AccountId, Leg, Transfer};

use super::{
    Action, Moment, Plan, Schedule, Scope,
    history::{self, History},
    hostile::{self, Hostile},
    ids::{IdFormat, Ids},
    population::{Population, other_than},
};

/// Enough for one account to pay 100,000 times a second for twenty minutes.
const OPENING_BALANCE: i64 = 200_000_000_000;
const AUDIT_EVERY: Duration = Duration::from_secs(10);
/// The share of transfers that go to the merchant, or to the hot range.
const HOT_SHARE: f64 = 0.3;
const FEE_SHARE: f64 = 0.1;

/// A kind of traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// Zipf (0.9) payers and payees; 30% of transfers credit one merchant, and 10% pay a fee
    Standard,
    /// Two legs, between any two accounts
    Uniform,
    /// One account pays every transfer
    HotPayer,
    /// One account receives every transfer
    HotPayee,
    /// 30% of transfers stay within a span of 1/256 of the accounts
    HotRange,
    /// 30% of transfers credit one account, and all else is uniform
    HotAccount,
    /// Moving hot spots, nearly empty accounts, wide transfers, bursts, retries, reads of the past,
    /// holds, and accounts that are frozen and closed
    Hostile,
    /// The standard mix, and for every 100 transfers 4 statements, 8 balances of past moments and 4
    /// retries of old ids; every 10 seconds, an audit of a past moment
    History,
}

/// A synthetic run.
#[derive(Clone, Copy, Debug)]
pub struct Mix {
    pub workload: Workload,
    pub ids: IdFormat,
    pub accounts: u64,
    /// Per second.
    pub transfers: f64,
    /// Per second.
    pub reads: f64,
    pub accounts_per_read: u16,
    pub audits: bool,
    pub length: Duration,
    /// Transfers are uniform until then.
    pub calm: Duration,
    /// Until then, requests come this many times as fast.
    pub surge: (Duration, f64),
    /// After the surge's time the rate rises steadily, and ends at this many times the usual one.
    pub ramp: f64,
    pub seed: u64,
    /// Differs between runs even when the seed does not, so that their transfers are distinct.
    pub salt: u64,
}

impl Mix {
    pub fn plan(self, threads: usize) -> anyhow::Result<Plan> {
        let hostile = self.workload == Workload::Hostile;
        let smallest = if hostile { hostile::SMALLEST } else { Population::SMALLEST };
        ensure!(self.accounts >= smallest, "this workload needs at least {smallest} accounts");
        let others = if hostile { hostile::pockets(self.salt).collect() } else { BTreeSet::new() };
        Ok(Plan {
            scope: Scope {
                funded: self.accounts,
                opening_balance: OPENING_BALANCE,
                refill: true,
                others,
            },
            length: self.length,
            schedules: (0..threads as u64)
                .map(|thread| self.schedule(thread, threads as u64))
                .collect(),
        })
    }

    /// When a request is due that the usual rate would send at `even` seconds, unless that is after
    /// the end.
    fn due(&self, even: f64) -> Option<f64> {
        let (until, times) = (self.surge.0.as_secs_f64(), self.surge.1);
        let length = self.length.as_secs_f64();
        let mut due = (even / times).max(even - until * (times - 1.0));
        if self.ramp > 1.0 && due > until {
            // In t seconds a ramp sends as much as the usual rate does in t + slope × t² / 2.
            let slope = (self.ramp - 1.0) / (length - until);
            due = until + ((1.0 + 2.0 * slope * (due - until)).sqrt() - 1.0) / slope;
        }
        (due < length).then_some(due)
    }

    fn schedule(self, thread: u64, threads: u64) -> Schedule {
        let pace = |rate| Pace::new(thread, threads, rate);
        let audits = if self.audits { AUDIT_EVERY.as_secs_f64().recip() } else { 0.0 };
        let (past_requests, past_audits) = match self.workload {
            Workload::History => (self.transfers * history::PER_TRANSFER, audits),
            _ => (0.0, 0.0),
        };
        // Halfway between the audits of now, so that neither kind slows the other.
        let past_audits = Pace::new(2 * thread + 1, 2 * threads, 2.0 * past_audits);
        Box::new(Generator {
            mix: self,
            paces: [
                pace(self.transfers),
                pace(self.reads),
                pace(audits),
                pace(past_requests),
                past_audits,
            ],
            sampler: Sampler {
                population: Population::new(self.accounts, self.seed),
                rng: SmallRng::seed_from_u64(self.seed.wrapping_add(thread + 1)),
                ids: Ids::new(self.ids, self.salt.wrapping_add(thread), threads),
            },
            hostile: Hostile::new(self.salt),
            history: History::default(),
        })
    }
}

/// Evenly spaced arrivals, of which one thread takes every `stride`th.
struct Pace {
    next: u64,
    stride: u64,
    rate: f64,
    /// When the next is due, in seconds.
    due: f64,
}

impl Pace {
    fn new(next: u64, stride: u64, rate: f64) -> Self {
        Self {
            next,
            stride,
            rate,
            due: if rate > 0.0 { next as f64 / rate } else { f64::INFINITY },
        }
    }

    /// Moves on, and returns when the arrival that it has passed was due.
    fn take(&mut self) -> f64 {
        std::mem::replace(self, Self::new(self.next + self.stride, self.stride, self.rate)).due
    }
}

/// What one thread draws its requests from.
pub struct Sampler {
    pub population: Population,
    pub rng: SmallRng,
    pub ids: Ids,
}

impl Sampler {
    pub fn standard(&mut self) -> Transfer {
        let Self { population, rng, ids } = self;
        let (payer, amount) = (population.popular(rng), population.amount(rng));
        let payee = if rng.random_bool(HOT_SHARE) {
            population.merchant()
        } else {
            other_than(&[payer], || population.popular(rng))
        };
        if !rng.random_bool(FEE_SHARE) {
            return ids.pay(payer, payee, amount);
        }
        let fee = amount / 50 + 1;
        ids.name([
            Leg::new(payer, -amount - fee),
            Leg::new(payee, amount),
            Leg::new(population.fees(), fee),
        ])
    }

    /// Two legs, between accounts that `draw` picks.
    pub fn between(&mut self, draw: impl Fn(&Population, &mut SmallRng) -> AccountId) -> Transfer {
        let Self { population, rng, ids } = self;
        let payer = draw(population, rng);
        let payee = other_than(&[payer], || draw(population, rng));
        ids.pay(payer, payee, population.amount(rng))
    }
}

impl Workload {
    /// How many times its average rate it reaches in bursts.
    pub fn burstiness(self) -> f64 {
        if self == Self::Hostile { hostile::BURSTINESS } else { 1.0 }
    }

    /// The merchant, or the middle of the hot range, in a run with this size and seed.
    pub fn hot_spot(self, accounts: u64, seed: u64) -> AccountId {
        let population = Population::new(accounts, seed);
        let Range { start, end } = hot_range(&population);
        if self == Self::HotRange { AccountId(start.midpoint(end)) } else { population.merchant() }
    }
}

fn hot_range(population: &Population) -> Range<u64> {
    let width = (population.size / 256).max(2);
    let start = population.merchant().0.min(population.size - width + 1);
    start..start + width
}

fn in_hot_range(population: &Population, rng: &mut SmallRng) -> AccountId {
    AccountId(rng.random_range(hot_range(population)))
}

struct Generator {
    mix: Mix,
    /// Of transfers, reads, audits, requests about the past, and audits of the past.
    paces: [Pace; 5],
    sampler: Sampler,
    hostile: Hostile,
    history: History,
}

impl Generator {
    fn transfer(&mut self, due: f64) -> Action {
        let sampler = &mut self.sampler;
        Action::Transfer(Box::new(match self.mix.workload {
            _ if due < self.mix.calm.as_secs_f64() => sampler.between(Population::anyone),
            Workload::Hostile => return self.hostile.write(sampler, due),
            Workload::Standard => sampler.standard(),
            Workload::History => {
                let transfer = sampler.standard();
                self.history.remember(&transfer, &mut sampler.rng);
                transfer
            }
            Workload::HotRange if sampler.rng.random_bool(HOT_SHARE) => {
                sampler.between(in_hot_range)
            }
            Workload::HotAccount if sampler.rng.random_bool(HOT_SHARE) => {
                let Sampler { population, rng, ids } = sampler;
                ids.pay(population.anyone(rng), population.merchant(), population.amount(rng))
            }
            Workload::Uniform | Workload::HotRange | Workload::HotAccount => {
                sampler.between(Population::anyone)
            }
            Workload::HotPayer | Workload::HotPayee => {
                let Sampler { population, rng, ids } = sampler;
                let (hot, other, amount) =
                    (population.merchant(), population.anyone(rng), population.amount(rng));
                match self.mix.workload {
                    Workload::HotPayer => ids.pay(hot, other, amount),
                    _ => ids.pay(other, hot, amount),
                }
            }
        }))
    }

    fn read(&mut self, due: f64) -> Action {
        let draw = match self.mix.workload {
            Workload::Hostile => return self.hostile.read(&mut self.sampler, due),
            Workload::Standard | Workload::History => Population::popular,
            _ => Population::anyone,
        };
        let Sampler { population, rng, .. } = &mut self.sampler;
        if self.mix.accounts_per_read == 1 {
            let only = draw(population, rng);
            return Action::Read(SmallVec::from_buf_and_len([only; 2], 1), Moment::Now);
        }
        let accounts = (0..self.mix.accounts_per_read).map(|_| draw(population, rng));
        Action::Read(accounts.collect(), Moment::Now)
    }
}

impl Iterator for Generator {
    type Item = (Duration, Action);

    fn next(&mut self) -> Option<Self::Item> {
        // Numbers that are not negative have the same order as their bits.
        let (kind, pace) =
            self.paces.iter_mut().enumerate().min_by_key(|(_, it)| it.due.to_bits())?;
        let even = self.mix.due(pace.take())?;
        let due = if self.mix.workload == Workload::Hostile { hostile::bunch(even) } else { even };
        let action = match kind {
            0 => self.transfer(due),
            1 => self.read(due),
            2 => Action::Audit(Moment::Now),
            3 => self.history.request(&mut self.sampler, due),
            _ => history::audit(&mut self.sampler.rng, due),
        };
        Some((Duration::from_nanos((due * 1e9) as u64), action))
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    fn mix(workload: Workload, accounts: u64) -> Mix {
        let (transfers, reads, length) = (3000.0, 14_000.0, Duration::from_secs(12));
        Mix {
            workload,
            ids: IdFormat::Hex,
            accounts,
            transfers,
            reads,
            accounts_per_read: 1,
            audits: true,
            length,
            calm: Duration::ZERO,
            surge: (Duration::ZERO, 1.0),
            ramp: 1.0,
            seed: 1,
            salt: 2,
        }
    }

    #[test]
    fn the_standard_mix_has_its_stated_shape() {
        let plan = mix(Workload::Standard, 100_000).plan(3).unwrap();
        let (mut transfers, mut reads, mut audits) = (Vec::new(), 0, Vec::new());
        for (due, action) in plan.schedules.into_iter().flatten() {
            match action {
                Action::Transfer(transfer) => transfers.push(*transfer),
                Action::Read(_, Moment::Now) => reads += 1,
                Action::Audit(Moment::Now) => audits.push(due.as_secs()),
                other => panic!("{other:?}"),
            }
        }
        assert_eq!((transfers.len(), reads, audits), (36_000, 168_000, vec![0, 10]));
        assert_eq!(transfers.iter().map(Transfer::id).collect::<BTreeSet<_>>().len(), 36_000);

        let population = Population::new(100_000, 1);
        let near = |expected: f64, test: &dyn Fn(&[Leg]) -> bool| {
            let share = transfers.iter().filter(|t| test(t.legs())).count() as f64 / 36_000.0;
            assert!((share / expected - 1.0).abs() < 0.1, "{share} is not {expected}");
        };
        near(0.3, &|legs| legs[1..].iter().any(|leg| leg.account == population.merchant()));
        near(0.1, &|legs| {
            legs.len() == 3 && legs[1..].iter().any(|leg| leg.account == population.fees())
        });
        near(0.5, &|legs| legs.iter().all(|leg| leg.amount < 1200));
        let weight: f64 = (1..=100_000).map(|rank| f64::from(rank).powf(-0.9)).sum();
        near(weight.recip(), &|legs| legs[0].account == population.ranked(0));
    }

    #[test]
    fn the_history_workload_asks_only_about_its_own_past() {
        let plan = mix(Workload::History, 100_000).plan(1).unwrap();
        let (mut sent, mut kinds) = (BTreeSet::new(), Vec::new());
        for (due, action) in plan.schedules.into_iter().flatten() {
            match action {
                Action::Transfer(transfer) => assert!(sent.insert(transfer.id().clone())),
                Action::History(kind, action) => {
                    kinds.push(kind);
                    match *action {
                        Action::Repeat(transfer) => assert!(sent.remove(transfer.id())),
                        Action::Read(_, Moment::Ago(age))
                        | Action::Statement(_, _, Moment::Ago(age))
                        | Action::Audit(Moment::Ago(age)) => assert!(age <= due),
                        other => assert!(matches!(other, Action::Statement(_, 20, Moment::Now))),
                    }
                }
                _ => {}
            }
        }
        assert_eq!((kinds.len(), BTreeSet::from_iter(kinds).len()), (5760 + 1, 8));
    }

    #[test]
    fn every_workload_is_in_order_and_in_scope_even_when_tiny() {
        for &workload in Workload::value_variants() {
            let plans = (1..).map(|accounts| mix(workload, accounts).plan(1));
            let Plan { scope, schedules, .. } = plans.flatten().next().unwrap();
            let mut previous = Duration::ZERO;
            for (due, action) in schedules.into_iter().flatten() {
                assert!(due >= std::mem::replace(&mut previous, due), "{workload:?}");
                let accounts = match action {
                    Action::Transfer(t) => t.legs().iter().map(|leg| leg.account).collect(),
                    Action::Read(accounts, _) => accounts.to_vec(),
                    Action::Open(account) => vec![account.id],
                    _ => continue,
                };
                assert!(accounts.iter().all(|account| scope.contains(account.0)), "{workload:?}");
            }
        }
    }

    #[test]
    fn a_ramp_begins_after_the_warm_up_and_ends_at_its_top() {
        let warm_up = (Duration::from_secs(2), 1.0);
        let ramp = Mix { surge: warm_up, ramp: 3.0, ..mix(Workload::Uniform, 1000) };
        let mut each_second = [0_u32; 12];
        for (due, action) in ramp.plan(2).unwrap().schedules.into_iter().flatten() {
            each_second[due.as_secs() as usize] += u32::from(matches!(action, Action::Transfer(_)));
        }
        let expected = [3000, 3000, 3300, 3900, 4500, 5100, 5700, 6300, 6900, 7500, 8100, 8700];
        let is_near = each_second.iter().zip(expected).all(|(sent, it)| sent.abs_diff(it) <= 1);
        assert!(is_near, "{each_second:?}");
    }

    #[test]
    fn a_seed_repeats_its_run() {
        let run = |seed| {
            let plan = Mix { seed, ..mix(Workload::Hostile, 1000) }.plan(1).unwrap();
            plan.schedules.into_iter().flatten().take(1000).collect::<Vec<_>>()
        };
        assert!(run(1) == run(1) && run(1) != run(2));
    }
}
