//! Loads that fight over scarce money. Nodes here take no time to compute, so each delay that
//! shows is the protocol's own.

mod mix;
mod trace;

use std::{fmt, time::Duration};

use futures::future::{join_all, try_join_all};
use tally_client::{AccountId, Cluster, Leg, NewAccount, Status, Transfer, TransferId, Via};
use tally_ledger::{MAX_LEGS, keys};
use tally_types::{NodeId, Position, RangeId, Request, Reshape, When};

pub use self::mix::{Mix, MixLatencies};
use crate::{BANK, Layout, RecordingClient, Rng, Scene, ms};

const RANGES: u64 = 10;
/// Range `n` starts at `n` times this. Accounts are dealt out to the ranges in turn.
const STRIDE: u64 = 100_000;
/// Accounts by number: those that start empty, then the merchant, then the crowd.
const POCKETS: u64 = 64;
const MERCHANT: u64 = POCKETS;
/// What a payment is, on average.
const PAYMENT: i64 = 1000;

/// Half of the transfers have this shape. The rest are bystanders: 30% of them pay the merchant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Shape {
    /// One account with plenty pays the crowd.
    HotPayer,
    /// One account is asked for half as much again as it gets.
    Hovering,
    /// One account is asked for ten times what it gets.
    Declines,
    /// Two accounts pay each other, and have twenty payments' worth between them.
    PingPong,
    /// The crowd pay each other, and start with two payments' worth each.
    Poor,
    /// 64 accounts hover near zero, and a third of the transfers have several debits.
    Pockets,
    /// The same, with those accounts in one range.
    Neighbours,
    /// Each transfer debits two of four nearly empty accounts, and credits a third.
    Knot,
    /// Eight accounts hover. One transfer in a thousand touches them all, among 4,096 legs.
    Wide,
    /// Each is sent a thousand times.
    Retries,
}

/// Offers a hostile load to five healthy nodes, checks the history, and prints the latencies.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "load")]
pub struct Traffic {
    /// What the hostile half looks like.
    pub shape: Shape,
    /// Transfers a second. There are as many strong reads, of the accounts that they touch.
    #[arg(long, default_value = "20000")]
    pub rate: u32,
    /// For how long, in milliseconds.
    #[arg(long, default_value = "2000")]
    pub millis: u32,
    /// How many accounts the crowd has.
    #[arg(long, default_value = "5000", value_parser = clap::value_parser!(u64).range(32..90_000))]
    pub crowd: u64,
    /// The round trip between zones, in milliseconds.
    #[arg(long, default_value = "2")]
    pub round_trip: u64,
    /// Cut the first nearly empty account off from its records, as happens to a hot payer.
    // Gains a harder case: `hovering` at 20,000 a second had a p99 of 87 ms with it, and 37
    // without. Off because placement now cuts before a contended payer and its records. Turn it on
    // after a change to how scarce money is shared. See journal/scarce-money.md.
    #[arg(long)]
    pub apart: bool,
}

/// How long each kind of request took, shortest first, and how they ended.
#[derive(Debug, Default)]
pub struct Latencies {
    /// The transfers that have the shape.
    pub hostile: Vec<Duration>,
    /// The other transfers.
    pub bystanders: Vec<Duration>,
    /// The reads.
    pub reads: Vec<Duration>,
    /// Transfers that were declined.
    pub declined: usize,
    /// Requests that ended in an error.
    pub failed: usize,
}

/// A transfer, the account that is read at the same moment, and the time until the next transfer.
struct Arrival {
    transfer: Transfer,
    read: AccountId,
    pause: Duration,
}

impl Traffic {
    /// Runs it. A wrong answer is a panic.
    pub fn run(&self) -> Latencies {
        let mut scene = self.scene_in(&self.layout());
        let mut requests = Vec::new();
        for Arrival { transfer, read, pause } in self.arrivals() {
            let client = scene.client.clone();
            let request = time(client, transfer, read);
            requests.push(scene.client.runtime().spawn(request));
            scene.run_for(pause);
        }

        let mut all = Latencies::default();
        for (number, request) in requests.into_iter().enumerate() {
            let ((paid, status), (read, was_read)) = scene.finish(request);
            if number % 2 == 0 {
                all.hostile.push(paid);
            } else {
                all.bystanders.push(paid);
            }
            all.reads.push(read);
            all.declined += usize::from(matches!(status, Some(Status::Declined { .. })));
            all.failed += usize::from(status.is_none()) + usize::from(!was_read);
        }
        for times in [&mut all.hostile, &mut all.bystanders, &mut all.reads] {
            times.sort_unstable();
        }
        scene.verify();
        all
    }

    /// The load. Hostile transfers and bystanders take turns, in that order.
    fn arrivals(&self) -> impl Iterator<Item = Arrival> {
        let mut generator = TransferGenerator::new(self.shape, self.crowd, Rng::new(0));
        (0..u64::from(self.rate) * u64::from(self.millis) / 1000).map(move |number| {
            let is_hostile = number % 2 == 0;
            let transfer = if is_hostile { generator.hostile() } else { generator.bystander() };
            let read = generator.rng.pick(transfer.legs()).account;
            let pause = generator.rng.up_to(Duration::from_secs(2) / self.rate);
            Arrival { transfer, read, pause }
        })
    }

    fn layout(&self) -> Layout {
        Layout { latency: ms(self.round_trip) / 2, send_every: ms(1), ..Layout::plain(5) }
    }

    fn scene_in(&self, layout: &Layout) -> Scene {
        let ranges: Vec<_> = (1..=RANGES).map(|n| (n * STRIDE, n as u16 % 5 + 1)).collect();
        let (mut scene, shape, last) =
            (Scene::new(layout, &ranges), self.shape, MERCHANT + self.crowd);
        scene.ask(async move |client| {
            let accounts = (0..=last).map(|number| shape.account(number));
            try_join_all(accounts.map(|id| client.open(NewAccount::new(id)))).await
        });
        let funding = (0..=last).filter(|number| shape.funds(*number) > 0).map(|n| {
            let funds = shape.funds(n);
            transfer(u64::MAX - n, [Leg::new(BANK, -funds), Leg::new(shape.account(n), funds)])
        });
        let funding: Vec<_> = funding.collect();
        scene.ask(async move |client| {
            Ok(join_all(funding.iter().map(|each| client.transfer(each))).await)
        });
        if self.apart {
            let (id, position) = (RangeId(9000), Position::of(keys::account(shape.account(0))));
            let change = Box::new(Reshape::Split { id, pinned: true });
            scene.ask(async move |client| {
                client.runtime().call(Request::Reshape { position, change }, Via::Route).await?;
                client.runtime().sleep(ms(2000)).await;
                client.raw.move_lease(id, NodeId(4)).await
            });
        }
        scene.run_for(ms(500));
        scene
    }
}

/// Sends a transfer and a read at once, and times both.
async fn time(
    client: RecordingClient,
    transfer: Transfer,
    read: AccountId,
) -> ((Duration, Option<Status>), (Duration, bool)) {
    let start = client.runtime().time();
    let paying = async {
        let status = client.transfer(&transfer).await.ok().map(|receipt| receipt.status);
        (client.runtime().time() - start, status)
    };
    let reading = async {
        let was_read = client.read(&[read], When::Now).await.is_ok();
        (client.runtime().time() - start, was_read)
    };
    futures::join!(paying, reading)
}

fn transfer(id: u64, legs: impl IntoIterator<Item = Leg>) -> Transfer {
    let id = TransferId::new(&id.to_string());
    id.and_then(|id| Transfer::new(id, legs)).expect("a valid transfer")
}

impl Shape {
    fn account(self, number: u64) -> AccountId {
        let range = if self == Self::Neighbours && number < POCKETS { 0 } else { number % RANGES };
        AccountId((range + 1) * STRIDE + 1 + number)
    }

    fn funds(self, number: u64) -> i64 {
        match self {
            Self::PingPong | Self::Knot if number < 4 => 10 * PAYMENT,
            Self::Poor => 2 * PAYMENT,
            _ if number < POCKETS => 0,
            _ => 1_000_000 * PAYMENT,
        }
    }
}

/// Makes the transfers.
struct TransferGenerator {
    shape: Shape,
    crowd: u64,
    rng: Rng,
    made: u64,
    last: Option<Transfer>,
}

impl TransferGenerator {
    fn new(shape: Shape, crowd: u64, rng: Rng) -> Self {
        Self { shape, crowd, rng, made: 0, last: None }
    }

    fn bystander(&mut self) -> Transfer {
        let pays_merchant = self.shape != Shape::Poor && self.rng.chance(0.3);
        let [payer, other] = self.distinct(2, Self::popular)[..] else { unreachable!() };
        self.pay(&[payer], &[if pays_merchant { MERCHANT } else { other }])
    }

    fn hostile(&mut self) -> Transfer {
        match self.shape {
            Shape::HotPayer => self.drain(MERCHANT, 1.0),
            Shape::Hovering => self.drain(0, 0.6),
            Shape::Declines => self.drain(0, 0.91),
            Shape::PingPong => {
                let payer = self.rng.between(0..=1);
                self.pay(&[payer], &[1 - payer])
            }
            Shape::Poor => self.bystander(),
            Shape::Pockets | Shape::Neighbours if self.rng.chance(1.0 / 3.0) => {
                let count = self.rng.between(3..=5) as usize;
                let accounts = self.distinct(count, Self::anyone);
                self.pay(&accounts[1..], &accounts[..1])
            }
            Shape::Knot => {
                let accounts = self.rng.shuffled(0..4);
                self.pay(&accounts[..2], &accounts[2..3])
            }
            Shape::Wide if self.rng.chance(0.001) => {
                let crowd = self.rng.shuffled(MERCHANT..=MERCHANT + self.crowd);
                let half = crowd.len().min(MAX_LEGS) / 2;
                let (payers, payees) = crowd[..2 * half - 8].split_at(half - 1);
                self.pay(&[payers, &[0]].concat(), &[payees, &[1, 2, 3, 4, 5, 6, 7]].concat())
            }
            Shape::Pockets | Shape::Neighbours | Shape::Wide => {
                let pockets = if self.shape == Shape::Wide { 8 } else { POCKETS };
                let pocket = self.rng.between(0..=pockets - 1);
                self.drain(pocket, 0.6)
            }
            Shape::Retries => {
                let next = match self.last.take() {
                    Some(last) if !self.rng.chance(0.001) => last,
                    _ => self.bystander(),
                };
                self.last.insert(next).clone()
            }
        }
    }

    /// A payment between `account` and the crowd, which is a debit with this probability.
    fn drain(&mut self, account: u64, debit: f64) -> Transfer {
        let other = self.popular();
        if self.rng.chance(debit) {
            self.pay(&[account], &[other])
        } else {
            self.pay(&[other], &[account])
        }
    }

    /// One of the crowd. Each is drawn about as often as one over its rank.
    fn popular(&mut self) -> u64 {
        let scale = self.rng.between(0..=u64::from(self.crowd.ilog2()));
        MERCHANT + self.rng.between(1 << scale..=self.crowd.min((2 << scale) - 1))
    }

    fn anyone(&mut self) -> u64 {
        match self.rng.between(0..=3) {
            0 => MERCHANT,
            1 => self.rng.between(0..=POCKETS - 1),
            _ => self.popular(),
        }
    }

    fn distinct(&mut self, count: usize, draw: fn(&mut Self) -> u64) -> Vec<u64> {
        let mut numbers = Vec::new();
        while numbers.len() < count {
            numbers.extend(Some(draw(self)).filter(|number| !numbers.contains(number)));
        }
        numbers
    }

    /// Each payer gives the same, and the payees share that evenly.
    fn pay(&mut self, payers: &[u64], payees: &[u64]) -> Transfer {
        let share = self.rng.between(1..=2 * PAYMENT as u64) as i64;
        let income = share * payers.len() as i64 / payees.len() as i64;
        let leg = |number: &u64, amount| Leg::new(self.shape.account(*number), amount);
        let legs = payers.iter().map(|it| leg(it, -share));
        self.made += 1;
        transfer(self.made, legs.chain(payees.iter().map(|it| leg(it, income))))
    }
}

impl Latencies {
    /// The time within which this share of `times` ended.
    pub fn within(times: &[Duration], share: f64) -> Duration {
        times[((times.len() - 1) as f64 * share) as usize]
    }
}

impl fmt::Display for Latencies {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { hostile, bystanders, reads, declined, failed } = self;
        for (name, times) in [("hostile", hostile), ("bystanders", bystanders), ("reads", reads)] {
            let [p50, p99, most] = [0.5, 0.99, 1.0].map(|it| Self::within(times, it).as_millis());
            write!(f, "{name} {p50:>4} {p99:>4} {most:>4} | ")?;
        }
        write!(f, "ms: p50, p99, most | {declined} declined, {failed} failed")
    }
}
