//! The benchmark's hostile mix, for one calm stretch and the burst that follows it.
//!
//! Each transfer comes with the mix's share of holds, freezes and reads. Statements, look-ups, retries and reads of
//! the past are left out, since no write waits for them.

use std::{collections::BTreeMap, fmt, time::Duration};

use tally_client::{AccountId, Status, Transfer};
use tally_types::When;
use tally_workload::recorder::{AccountOp, AccountOpGenerator, PaymentOpGenerator};

use super::{Latencies, MERCHANT, POCKETS, Shape, Traffic, TransferGenerator};
use crate::{Layout, RecordingClient, Rng, ms};

/// The benchmark's nearly empty accounts are neighbours, but placement soon spreads them over about ten ranges.
const SHAPE: Shape = Shape::Pockets;
const CROWD: u64 = 5000;
const HOT_ACCOUNTS: u64 = 4;
const READS_PER_TRANSFER: f64 = 14.0 / 3.0;
/// In a burst, this much of the load comes in a quarter of the time.
const BURST: Duration = ms(400);
/// The benchmark has this long between bursts.
const CALM: Duration = ms(1600);
/// Only this much of that is run, after as long again to warm up.
const SAMPLED_CALM: Duration = ms(400);

/// Offers the benchmark's hostile mix to five healthy nodes, and prints the latencies of each kind of transfer.
#[derive(Clone, Debug, clap::Args)]
pub struct Mix {
    /// Transfers a second, on average.
    #[arg(long, default_value = "37500")]
    pub rate: u32,
    /// The most that a message takes beyond its millisecond, in microseconds.
    #[arg(long, default_value = "1000")]
    pub jitter: u64,
    /// Draws another load.
    #[arg(long, default_value = "0")]
    pub seed: u64,
}

/// What a transfer does to the nearly empty accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Bystander,
    Credit,
    PaidDebit,
    DeclinedDebit,
    /// It has several debits, and some of its legs are such accounts'.
    Several,
}

/// How long the transfers took, shortest first, by whether they came in the burst.
#[derive(Debug, Default)]
pub struct MixLatencies(BTreeMap<(bool, Kind), Vec<Duration>>);

struct MixGenerator {
    transfers: TransferGenerator,
    account_ops: AccountOpGenerator,
    payments: PaymentOpGenerator,
}

impl Mix {
    /// Runs it. A wrong answer is a panic.
    pub fn run(&self) -> MixLatencies {
        let (shape, rate, crowd) = (SHAPE, self.rate, CROWD);
        let traffic = Traffic { shape, rate, millis: 0, crowd, round_trip: 2, apart: false };
        let jitter = Duration::from_micros(self.jitter);
        let mut scene = traffic.scene_in(&Layout { jitter, ..traffic.layout() });
        let mut generator = MixGenerator {
            transfers: TransferGenerator::new(shape, crowd, Rng::new(self.seed)),
            account_ops: AccountOpGenerator::default(),
            payments: PaymentOpGenerator::default(),
        };
        let (gap, mut timed, mut others) = (Duration::from_secs(1) / rate, Vec::new(), Vec::new());
        for number in 0..(2 * SAMPLED_CALM + BURST).div_duration_f64(gap) as u32 {
            let (client, is_burst) = (scene.client.clone(), gap * number >= 2 * SAMPLED_CALM);
            let paying = scene.client.runtime().spawn(time(client, generator.transfer()));
            timed.push((gap * number >= SAMPLED_CALM, is_burst, paying));
            let reads = |transfers: u32| (f64::from(transfers) * READS_PER_TRANSFER) as u32;
            for _ in reads(number)..reads(number + 1) {
                others.push(scene.client.runtime().spawn(generator.other(scene.client.clone())));
            }
            scene.run_for(if is_burst { gap / 4 } else { gap });
        }

        let mut all = MixLatencies::default();
        for (counts, is_burst, paying) in timed {
            let (kind, took) = scene.finish(paying);
            all.0.entry((is_burst, kind)).or_default().extend(counts.then_some(took));
        }
        others.into_iter().for_each(|request| scene.finish(request));
        all.0.values_mut().for_each(|times| times.sort_unstable());
        scene.verify();
        all
    }
}

async fn time(client: RecordingClient, transfer: Transfer) -> (Kind, Duration) {
    let start = client.runtime().time();
    let status = client.transfer(&transfer).await.expect("healthy nodes answer").status;
    let is_pocket = |account| (0..POCKETS).any(|number| SHAPE.account(number) == account);
    let kind = match transfer.legs().iter().find(|leg| is_pocket(leg.account)) {
        None => Kind::Bystander,
        Some(_) if transfer.legs().len() > 2 => Kind::Several,
        Some(leg) if leg.amount > 0 => Kind::Credit,
        Some(_) if matches!(status, Status::Declined { .. }) => Kind::DeclinedDebit,
        Some(_) => Kind::PaidDebit,
    };
    (kind, client.runtime().time() - start)
}

impl MixGenerator {
    fn transfer(&mut self) -> Transfer {
        let transfers = &mut self.transfers;
        match transfers.rng.between(0..=939) {
            0..300 => {
                let pair = [hot(transfers), anyone(transfers)];
                let other = if pair[0] == pair[1] { MERCHANT } else { pair[1] };
                let pair = transfers.rng.shuffled([pair[0], other]);
                transfers.pay(&pair[..1], &pair[1..])
            }
            300..500 => {
                let pocket = transfers.rng.between(0..=POCKETS - 1);
                transfers.drain(pocket, 0.6)
            }
            500..600 => {
                let count = transfers.rng.between(3..=5) as usize;
                let accounts = transfers.distinct(count, anyone);
                transfers.pay(&accounts[1..], &accounts[..1])
            }
            _ => transfers.bystander(),
        }
    }

    /// What the benchmark sends in the place of one read.
    fn other(&mut self, client: RecordingClient) -> impl Future<Output = ()> + use<> {
        let (mut op, mut count) = (None, 0);
        match self.transfers.rng.between(0..=99) {
            0..6 => count = self.transfers.rng.between(2..=6) as usize,
            6..28 => {}
            28..33 => op = Some(self.account_op()),
            33 => op = Some(self.payment()),
            _ => count = 1,
        }
        let read = self.transfers.distinct(count, anyone).into_iter();
        let read: Vec<AccountId> = read.map(|number| SHAPE.account(number)).collect();
        async move {
            if let Some(op) = op {
                _ = client.run_account_op(&op).await;
            } else if !read.is_empty() {
                client.read(&read, When::Now).await.expect("healthy nodes answer");
            }
        }
    }

    fn account_op(&mut self) -> AccountOp {
        let fresh = self.out_of_pocket();
        self.account_ops.next(self.transfers.rng.inner(), fresh)
    }

    fn payment(&mut self) -> AccountOp {
        let fresh = std::array::from_fn(|_| self.out_of_pocket());
        self.payments.next(self.transfers.rng.inner(), fresh)
    }

    fn out_of_pocket(&mut self) -> Transfer {
        let payer = self.transfers.rng.between(0..=POCKETS - 1);
        let payee = Some(anyone(&mut self.transfers)).filter(|payee| *payee != payer);
        self.transfers.pay(&[payer], &[payee.unwrap_or(MERCHANT)])
    }
}

fn hot(transfers: &mut TransferGenerator) -> u64 {
    MERCHANT + CROWD - transfers.rng.between(0..=HOT_ACCOUNTS - 1)
}

fn anyone(transfers: &mut TransferGenerator) -> u64 {
    match transfers.rng.between(0..=3) {
        0 => hot(transfers),
        1 => transfers.rng.between(0..=POCKETS - 1),
        _ => transfers.popular(),
    }
}

impl MixLatencies {
    /// The times of all transfers in the benchmark's proportions, shortest first.
    pub fn all(&self) -> Vec<Duration> {
        let calm_copies = CALM.div_duration_f64(SAMPLED_CALM) as usize;
        let copies = self.0.iter().map(|((is_burst, _), times)| match is_burst {
            true => times.clone(),
            false => times.repeat(calm_copies),
        });
        let mut all = Vec::from_iter(copies.flatten());
        all.sort_unstable();
        all
    }
}

impl fmt::Display for MixLatencies {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            f,
            "{:<20} {:>6} {:>4} {:>4} {:>4} {:>4} ms",
            "", "count", "p50", "p90", "p99", "most"
        )?;
        let mut line = |name: String, times: &[Duration]| {
            write!(f, "{name:<20} {:>6}", times.len())?;
            for share in [0.5, 0.9, 0.99, 1.0].into_iter().filter(|_| !times.is_empty()) {
                write!(f, " {:>4}", Latencies::within(times, share).as_millis())?;
            }
            writeln!(f)
        };
        for ((is_burst, kind), times) in &self.0 {
            line(format!("{} {kind:?}", if *is_burst { "burst" } else { "calm" }), times)?;
        }
        line("all".into(), &self.all())
    }
}
