//! Runs transfers and reads through real tenures, with no network, log or engine, and reports what the
//! transaction code costs: its time, and the bytes that it logs.
//!
//!     scripts/cargo run --release -p tally-txn --example tenures -- --rate 500000
//!
//! The ranges take turns on one thread, in virtual time. A message arrives in the next turn, and an entry
//! commits one proposal later. Every row is in memory by the end of the warm-up, or else is loaded at once.

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use clap::Parser;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::{Distribution, LogNormal, Zipf};
use slab::Slab;
use tally_ledger::{AccountId, Leg, Transfer, TransferId};
use tally_storage::{Answer, ChangeSource, Options, RecordFilter, Sorter};
use tally_txn::*;
use tally_types::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TURN: Duration = Duration::from_micros(1500);
const TURNS_PER_PROPOSAL: u64 = 2;
const TURNS_PER_SWEEP: u64 = 66;
const EPSILON: Duration = Duration::from_millis(4);
const START: Timestamp = Timestamp(1_800_000_000_000_000_000);
const NODES: usize = 5;
/// What a command adds to a redo: its tag, its variant and its tenure.
const COMMAND_BYTES: usize = 6;

#[derive(Parser)]
struct Args {
    /// Transfers a second.
    #[arg(long, default_value_t = 500_000.0)]
    rate: f64,
    /// Reads of popular accounts, for each transfer.
    #[arg(long, default_value_t = 14.0 / 3.0)]
    reads: f64,
    /// The share of transfers that credit the merchant.
    #[arg(long, default_value_t = 0.3)]
    merchant: f64,
    /// Reads of the merchant, for each transfer.
    #[arg(long, default_value_t = 0.0)]
    merchant_reads: f64,
    #[arg(long, default_value_t = 5_000_000)]
    accounts: u64,
    #[arg(long, default_value_t = 64)]
    ranges: u64,
    /// Whether balances range from a thousand to a billion units, where the benchmark's all begin alike.
    #[arg(long)]
    uneven_balances: bool,
    /// Of virtual time. As many again come first, and are not counted.
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
}

struct NoRecords;

impl RecordFilter for NoRecords {
    fn is_absent(&self, _: &Key) -> bool {
        true
    }
}

struct Range {
    tenure: Tenure,
    reads: Vec<Key>,
    /// The last entry that was proposed, and the last that has committed.
    proposed: u64,
    committed: u64,
    waiting: Vec<(u64, Effect)>,
    follower: (Locks, ImpliedChanges),
    time: Duration,
}

#[derive(Default)]
struct Totals {
    committed: u64,
    entries: usize,
    logged_bytes: usize,
    applying: Duration,
    implying: Duration,
}

struct Cluster {
    args: Args,
    rng: SmallRng,
    turn: u64,
    ranges: Vec<Range>,
    timestamps: [TimestampAllocator; NODES],
    /// The range and the tag of each request that is under way, by its call's id.
    asked: Slab<(usize, RequestTag)>,
    /// The value of every row.
    open_account: Value,
    totals: Totals,
}

const CLIENT: Caller = Caller::new(Origin::Client(1), CallId(0));

fn row_key(account: u64) -> Key {
    tally_ledger::keys::account(AccountId(account))
}

fn first_key(account: u64) -> Position {
    Position::of(Key::new(&row_key(account)[..9]))
}

fn guard(timestamps: &mut TimestampAllocator, turn: u64) -> LeaseGuard<'_> {
    let since = TURN * turn as u32;
    let clock = Interval { earliest: START + since - EPSILON, latest: START + since + EPSILON };
    LeaseGuard { uptime: Uptime::ZERO + since, clock, lease_end: Timestamp::MAX, timestamps }
}

impl Cluster {
    fn new(args: Args) -> Self {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut timestamps = std::array::from_fn(|node| {
            TimestampAllocator::new(Some(TimestampLane(node as u16 + 1)), rng.random(), START)
        });
        let width = args.accounts.div_ceil(args.ranges);
        let ranges = (0..args.ranges).map(|range| {
            let span =
                Span { start: first_key(range * width), end: first_key((range + 1) * width) };
            let guard = &mut guard(&mut timestamps[range as usize % NODES], 0);
            let tenure = Tenure::new(guard, span, START, &Locks::default(), Timestamp::ZERO, 1);
            let (reads, waiting, follower, time) = Default::default();
            Range { tenure, reads, proposed: 0, committed: 0, waiting, follower, time }
        });
        let (ranges, asked, totals) = (ranges.collect(), Slab::new(), Totals::default());
        Self {
            args,
            rng,
            turn: 0,
            ranges,
            timestamps,
            asked,
            open_account: Value::default(),
            totals,
        }
    }

    fn range_of(&mut self, key: &Key) -> &mut Range {
        let account = u64::from_be_bytes(key[1..9].try_into().expect("it is the ledger's"));
        &mut self.ranges[(account / self.args.accounts.div_ceil(self.args.ranges)) as usize]
    }

    fn ranked(&self, rank: u64) -> u64 {
        rank * 2_654_435_761 % self.args.accounts
    }

    /// Queues one turn's share of the standard mix.
    fn offer(&mut self) {
        let (last, turn) = (self.args.accounts - 1, self.turn as f64);
        let zipf = Zipf::new(last as f64 - 2.0, 0.9).expect("there are accounts");
        let popular = |it: &mut Self| {
            let rank = zipf.sample(&mut it.rng) as u64;
            it.ranked(rank)
        };
        let due = |rate: f64| {
            let by = |turn: f64| (turn * rate * TURN.as_secs_f64()) as u64;
            by(turn)..by(turn + 1.0)
        };
        let amounts = LogNormal::new(1200f64.ln(), 0.8).expect("it is finite");
        let [merchant, fees] = [last, last - 1].map(|rank| self.ranked(rank));
        for _ in due(self.args.rate) {
            let (payer, amount) = (popular(self), amounts.sample(&mut self.rng) as i64 + 1);
            let mut payee = if self.rng.random_bool(self.args.merchant) { merchant } else { payer };
            while payee == payer {
                payee = popular(self);
            }
            let fee = if self.rng.random_bool(0.1) { amount / 50 + 1 } else { 0 };
            let legs = [(payer, -amount - fee), (payee, amount), (fees, fee)].into_iter();
            let legs = legs.filter(|leg| leg.1 != 0).map(|it| Leg::new(AccountId(it.0), it.1));
            let id = TransferId::new(&format!("{:016x}", self.rng.random::<u64>()));
            let transfer = Transfer::new(id.expect("it is short"), legs).expect("it balances");
            let transaction = transfer.transaction();
            if let Expect::Value(value) = &transaction.ops[0].expect {
                self.open_account.clone_from(value);
            }
            let tenure = &mut self.range_of(&transaction.id).tenure;
            tenure.enqueue(TenureInput::Data(CLIENT, DataRequest::Commit(transaction.into())));
        }
        let reads = Vec::from_iter(due(self.args.rate * self.args.reads).map(|_| popular(self)));
        let merchants = due(self.args.rate * self.args.merchant_reads).map(|_| merchant);
        for key in reads.into_iter().chain(merchants).map(row_key) {
            self.range_of(&key).reads.push(key);
        }
    }

    fn run_turn(&mut self) {
        self.offer();
        self.turn += 1;
        let mut released = Vec::new();
        for (number, range) in self.ranges.iter_mut().enumerate() {
            let guard = &mut guard(&mut self.timestamps[number % NODES], self.turn);
            range.run(guard, self.turn, &mut self.totals);
            let due = range.waiting.extract_if(.., |(index, _)| *index <= range.committed);
            released.extend(due.map(|(_, effect)| (number, effect)));
        }
        released.into_iter().for_each(|(range, effect)| self.carry_out(range, effect));
    }

    fn carry_out(&mut self, range: usize, effect: Effect) {
        match effect {
            Effect::Ask(tag, Request::Protocol(request)) => {
                let id = CallId(self.asked.insert((range, tag)) as u64);
                self.send(Caller::new(Origin::Node(NodeId(1)), id), request);
            }
            Effect::Tell(request) => self.send(CLIENT, request),
            Effect::Reply(Caller { origin: Origin::Node(_), id, .. }, Ok(response), _) => {
                let (asker, tag) = self.asked.remove(id.0 as usize);
                self.ranges[asker].tenure.enqueue(TenureInput::Heard(tag, Ok(response)));
            }
            Effect::Reply(_, Ok(Response::Record(Some(record))), _) => {
                assert_eq!(record.outcome, Outcome::Committed);
                self.totals.committed += 1;
            }
            Effect::LoadRow(key) => {
                let total = match self.args.uneven_balances {
                    true => 10f64.powf(self.rng.random_range(3.0..9.0)) as i64,
                    false => 200_000_000_000,
                };
                let row = Some(Row::new(self.open_account.clone(), total, -1_000_000_000_000));
                let head = Answer::Head(Head { written: Timestamp(1), row });
                self.ranges[range].tenure.enqueue(TenureInput::Loaded(key, head));
            }
            Effect::Reply(_, Ok(Response::Row { .. }), _) | Effect::Timed(_) => {}
            other => panic!("{other:?}"),
        }
    }

    fn send(&mut self, caller: Caller, request: ProtocolRequest) {
        let range = match &request {
            ProtocolRequest::Prepare { ranked, .. } => self.range_of(&ranked.op.key),
            ProtocolRequest::Resolve { key, .. } => self.range_of(key),
            other => panic!("{other:?}"),
        };
        range.tenure.enqueue(TenureInput::Protocol(caller, request));
    }
}

impl Range {
    fn run(&mut self, guard: &mut LeaseGuard, turn: u64, totals: &mut Totals) {
        let began = Instant::now();
        self.tenure
            .note_written(self.committed.saturating_sub(TURNS_PER_SWEEP / TURNS_PER_PROPOSAL));
        let is_row = &mut |_, effect: &Effect| {
            matches!(black_box(effect), Effect::Reply(_, Ok(Response::Row { .. }), _))
        };
        self.tenure.run(guard, &NoRecords, is_row);
        self.tenure.serve_reads(guard, &self.reads, |key| (CLIENT, key), is_row);
        self.reads.clear();
        let (is_sweep, mut redo) = (turn.is_multiple_of(TURNS_PER_SWEEP), None);
        if is_sweep {
            self.tenure.shrink(self.committed, 0);
            self.tenure.sweep(guard);
        }
        if turn.is_multiple_of(TURNS_PER_PROPOSAL) {
            self.tenure.tick(guard);
            (self.committed, redo) = (self.proposed, self.tenure.take_redo(self.proposed + 1));
        }
        self.waiting.extend(self.tenure.take_effects());
        self.time += began.elapsed();

        if let Some(redo) = redo {
            (self.proposed, totals.entries) = (self.proposed + 1, totals.entries + 1);
            totals.logged_bytes += COMMAND_BYTES + wire::encode(&redo).len() + redo.body.len();
            let began = Instant::now();
            black_box(redo.apply_to(&mut self.follower.0, &mut self.follower.1));
            totals.applying += began.elapsed();
        }
        if is_sweep {
            let (began, implied) = (Instant::now(), self.follower.1.take());
            implied.add_to(black_box(&mut Sorter::new(Options::TINY))).expect("it is sound");
            drop(implied);
            totals.implying += began.elapsed();
        }
    }
}

fn main() {
    let mut cluster = Cluster::new(Args::parse());
    let turns = (cluster.args.seconds / TURN.as_secs_f64()) as u64;
    (0..turns).for_each(|_| cluster.run_turn());
    cluster.totals = Totals::default();
    cluster.ranges.iter_mut().for_each(|range| range.time = Duration::ZERO);
    (0..turns).for_each(|_| cluster.run_turn());

    let Totals { committed, entries, logged_bytes, applying, implying } = cluster.totals;
    let each = |time: Duration| time.as_nanos() as f64 / committed as f64;
    let times = || cluster.ranges.iter().map(|range| range.time);
    let busiest = times().max().expect("there are ranges").as_secs_f64() / cluster.args.seconds;
    println!("{committed} transfers in {entries} entries. For each transfer:");
    println!("  {:.1} bytes logged", logged_bytes as f64 / committed as f64);
    println!(
        "  {:.0} ns in tenures; the busiest takes {busiest:.2} of a core",
        each(times().sum())
    );
    println!("  {:.0} ns for a replica to apply it", each(applying));
    println!("  {:.0} ns for a replica to work its changes out", each(implying));
}
