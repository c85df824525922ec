//! The standard mix, as one replica of every range sees it.

use std::time::Duration;

use clap::ValueEnum;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use rand_distr::{Distribution, Zipf};
use tally_storage::{Change, Changes, Write};
use tally_types::*;

use crate::Settings;

const BEGINNING: Timestamp = Timestamp(1_800_000_000_000_000_000);
const OPENING_BALANCE: i64 = 200_000_000_000;
const MERCHANT: u64 = 7;
const FEES: u64 = 1_000_003;
/// The node holds the lease of one range in this many.
pub const LED_SHARE: u64 = 5;
/// Ranges take turns at the engine, so each is in one batch of this many.
const WRITE_SLOTS: usize = 10;
const CHANGES_PER_LOG_ENTRY: usize = 48;
/// About as many as a node is given in 2 ms, at 500,000 transfers a second.
const IDS_PER_TURN: usize = 200;
const ACCOUNTS_PER_OPENING: u64 = 1000;

#[derive(Clone, Copy, ValueEnum)]
pub enum Ids {
    /// Sixteen random hexadecimal digits.
    Hex,
    /// Random UUIDs.
    Uuid,
    /// UUIDs in order of time.
    Uuid7,
}

pub struct Workload {
    ids: Ids,
    pub rng: SmallRng,
    popularity: Zipf<f64>,
    pub balances: Vec<i64>,
    pub now: Timestamp,
    /// When the last account had been funded.
    opened: Timestamp,
    gap: Duration,
    /// What each range has applied, and the engine has not been given.
    waiting: Vec<Vec<Change>>,
    /// A few of the ids that have been written.
    pub sample: Vec<Key>,
}

pub fn row_key(account: u64) -> Key {
    Key::concat(&[&[1], &account.to_be_bytes(), &[1]])
}

impl Workload {
    pub fn new(settings: &Settings) -> Self {
        Self {
            ids: settings.ids,
            rng: SmallRng::seed_from_u64(1),
            popularity: Zipf::new(settings.accounts as f64, 0.9).expect("there are accounts"),
            balances: vec![0; settings.accounts as usize],
            now: BEGINNING,
            opened: BEGINNING,
            gap: Duration::from_nanos(1_000_000_000 / settings.rate),
            waiting: vec![Vec::new(); settings.ranges],
            sample: Vec::new(),
        }
    }

    pub fn accounts(&self) -> u64 {
        self.balances.len() as u64
    }

    /// An account, drawn as payers are.
    pub fn account(&mut self) -> u64 {
        self.popularity.sample(&mut self.rng) as u64 * 2_654_435_761 % self.accounts()
    }

    fn range_of(&self, account: u64) -> usize {
        (account * self.waiting.len() as u64 / self.accounts()) as usize
    }

    pub fn is_led(&self, account: u64) -> bool {
        (self.range_of(account) as u64).is_multiple_of(LED_SHARE)
    }

    /// As [`Self::account`], from the ranges that the node leads.
    pub fn led_account(&mut self) -> u64 {
        loop {
            let account = self.account();
            if self.is_led(account) {
                return account;
            }
        }
    }

    pub fn past_moment(&mut self) -> Timestamp {
        Timestamp(self.rng.random_range(self.opened.0..self.now.0))
    }

    /// A record's key.
    fn id(&mut self, payer: u64) -> Key {
        let (random, millisecond) = (self.rng.random::<u128>(), self.now.0 / 1_000_000);
        let mut id = match self.ids {
            Ids::Hex => format!("{:016x}", random as u64),
            Ids::Uuid => format!("{random:032x}"),
            Ids::Uuid7 => format!("{millisecond:012x}{:020x}", random >> 48),
        };
        if id.len() == 32 {
            [8, 13, 18, 23].into_iter().for_each(|place| id.insert(place, '-'));
        }
        Key::concat(&[&[1], &payer.to_be_bytes(), &[0], id.as_bytes()])
    }

    /// Keys of records that do not exist, in the ranges that the node leads.
    pub fn new_ids(&mut self, count: u64) -> Vec<Key> {
        let mut payers: Vec<_> = (0..count).map(|_| self.led_account()).collect();
        // Each tenure asks about its own ids.
        payers.chunks_mut(IDS_PER_TURN).for_each(|turn| turn.sort_by_key(|it| self.range_of(*it)));
        payers.into_iter().map(|payer| self.id(payer)).collect()
    }

    fn add(&mut self, account: u64, delta: i64, cause: Option<Key>) {
        let total = &mut self.balances[account as usize];
        *total += delta;
        let row = Row::new(Value::new(b"USD\0"), *total, 0);
        let version = Version::new(Head { written: self.now, row: Some(row) }, delta, cause);
        self.apply(account, Change::Version(row_key(account), version));
    }

    fn apply(&mut self, owner: u64, change: Change) {
        let range = self.range_of(owner);
        self.waiting[range].push(change);
    }

    pub fn transfer(&mut self) {
        self.now = self.now + self.gap;
        let (payer, fees) = (self.account(), FEES % self.accounts());
        let payee = if self.rng.random_bool(0.3) { MERCHANT } else { self.account() };
        let (id, amount) = (self.id(payer), self.rng.random_range(100..3000));
        let mut legs = vec![(payer, -amount), (payee, amount)];
        if self.rng.random_bool(0.1) {
            legs = vec![(payer, -amount - 30), (payee, amount), (fees, 30)];
        }
        // Two legs on one account would be two versions at one timestamp.
        if legs[1..].iter().any(|leg| leg.0 == payer) || payee == fees {
            return self.transfer();
        }
        if self.rng.random_bool(0.0005) && self.is_led(payer) {
            self.sample.push(id.clone());
        }
        // A busy payee often pushes the commit's timestamp up.
        let pushed = if payee == MERCHANT { self.rng.random_range(0..2_000_000) } else { 0 };
        let attempt = Attempt { began: self.now - Duration::from_nanos(pushed), incarnation: 7 };
        let (last, others) = legs.split_last().expect("there are legs");
        let memo = Value::new(&wire::encode(&(others, last.0)));
        let record = Record { timestamp: self.now, attempt, outcome: Outcome::Committed, memo };
        self.apply(payer, Change::Record(id.clone(), record));
        legs.into_iter().for_each(|leg| self.add(leg.0, leg.1, Some(id.clone())));
    }

    /// The first account of each group that is opened at once, in no order.
    pub fn openings(&mut self) -> Vec<u64> {
        let mut firsts =
            Vec::from_iter((0..self.accounts()).step_by(ACCOUNTS_PER_OPENING as usize));
        firsts.shuffle(&mut self.rng);
        firsts
    }

    /// Opens one of those groups, and then funds it.
    pub fn open(&mut self, first: u64) {
        let accounts = first..self.accounts().min(first + ACCOUNTS_PER_OPENING);
        for account in accounts.clone() {
            self.now = self.now + Duration::from_micros(1);
            self.add(account, 0, None);
        }
        self.now = self.now + self.gap;
        let id = self.id(7_700_000_000_000_000_000);
        accounts.for_each(|account| self.add(account, OPENING_BALANCE, Some(id.clone())));
        self.opened = self.now;
    }

    /// The log entries of the ranges whose turn it is in the batch with this number, or else of all.
    pub fn batch(&mut self, number: Option<u64>) -> Vec<Write> {
        let has_turn =
            |range| number.is_none_or(|it| it as usize % WRITE_SLOTS == range % WRITE_SLOTS);
        let mut writes = Vec::new();
        for (_, changes) in self.waiting.iter_mut().enumerate().filter(|it| has_turn(it.0)) {
            let entries = changes.chunks(CHANGES_PER_LOG_ENTRY);
            writes.extend(entries.map(|it| Write::Changes(Changes::encode(it.iter().cloned()))));
            changes.clear();
        }
        writes
    }
}
