//! Measures a range's load, and where in the range it falls, for load-based splitting.

use std::time::Duration;

use rand::{RngExt, rngs::SmallRng};
use tally_types::{DataRequest, Key, Load, Span, Transaction, Uptime};

use crate::{PlainCommit, StrongRead};

const MIN_WINDOW: Duration = Duration::from_secs(1);
const MAX_SAMPLES: usize = 256;
/// A write costs about this many reads.
const WRITE_COST: u64 = 4;
/// If one payer has this much of a range's load, moving the rest would gain little.
const DOMINANT_SHARE: f64 = 0.8;
/// It takes this many of a payer's ids to tell that they come in order.
const MIN_IDS: usize = 16;

#[derive(Debug)]
struct Payment {
    payer: Key,
    id: Key,
}

/// A stratified random sample of the keys used in the present window: one unit of work out of each
/// `stride` consecutive units. If the sampled places were fixed, a client could order its requests
/// so as to hide a hot key.
#[derive(Debug)]
pub(crate) struct Traffic {
    since: Uptime,
    units: u64,
    /// Units of work for each sample. It doubles whenever there are too many samples.
    stride: u64,
    next_sample: u64,
    samples: Vec<Key>,
    /// Some of the sampled commits whose ids lie right beside their payers, oldest first.
    payments: Vec<Payment>,
    /// The load in the last whole window.
    pub load: Option<Load>,
}

impl Traffic {
    pub fn new(now: Uptime) -> Self {
        let (samples, payments) = Default::default();
        Self { since: now, units: 0, stride: 1, next_sample: 0, samples, payments, load: None }
    }

    pub fn note(&mut self, request: &DataRequest, span: &Span, rng: &mut SmallRng) {
        match request {
            DataRequest::Read { key, .. }
            | DataRequest::History { key, .. }
            | DataRequest::HistoryAfter { key, .. } => self.count(key, 1, rng),
            DataRequest::Scan { span, .. } => self.note_write(&span.start.key, rng),
            DataRequest::Write(op) => self.note_write(&op.key, rng),
            DataRequest::Commit(transaction) => self.note_commit(transaction, span, rng),
            DataRequest::Find(_) => {}
        }
    }

    fn note_commit(&mut self, transaction: &Transaction, span: &Span, rng: &mut SmallRng) {
        let (before, next_sample) = (self.units, self.next_sample);
        let local = transaction.ops.iter().filter(|op| span.contains_key(&op.key));
        local.for_each(|op| self.note_write(&op.key, rng));
        // Coordinating is work too, even if all the rows are elsewhere.
        if self.units == before {
            self.note_write(&transaction.id, rng);
        }
        if self.next_sample != next_sample {
            self.note_payer(transaction);
        }
    }

    /// It fetches only the transactions that it samples.
    pub fn note_commits(&mut self, commits: &[PlainCommit], span: &Span, rng: &mut SmallRng) {
        for commit in commits {
            let units = WRITE_COST * u64::from(commit.local_rows.max(1));
            if self.next_sample < self.units + units {
                self.note_commit(&commit.transaction, span, rng);
            } else {
                self.units += units;
            }
        }
    }

    pub fn note_reads(&mut self, reads: &[StrongRead], rng: &mut SmallRng) {
        self.count_each(reads.len() as u64, |place| &reads[place as usize].key, rng);
    }

    #[inline]
    pub fn note_write(&mut self, key: &[u8], rng: &mut SmallRng) {
        self.count(key, WRITE_COST, rng);
    }

    fn note_payer(&mut self, Transaction { id, ops, .. }: &Transaction) {
        let payer = ops.first().map(|op| &op.key).filter(|payer| id.starts_with(stem(payer)));
        if self.payments.len() == MAX_SAMPLES {
            self.payments = self.payments.drain(..).step_by(2).collect();
        }
        self.payments.extend(payer.map(|payer| Payment { payer: payer.clone(), id: id.clone() }));
    }

    #[inline]
    fn count(&mut self, key: &[u8], units: u64, rng: &mut SmallRng) {
        self.count_each(units, |_| key, rng);
    }

    /// Counts units of work, and asks only for the keys of those that it samples.
    #[inline]
    fn count_each<'a>(&mut self, units: u64, key_of: impl Fn(u64) -> &'a [u8], rng: &mut SmallRng) {
        let first = self.units;
        self.units += units;
        while self.next_sample < self.units {
            self.samples.push(Key::new(key_of(self.next_sample - first)));
            if self.samples.len() == MAX_SAMPLES {
                let either = |pair: &[Key]| pair[rng.random_range(0..2)].clone();
                self.samples = self.samples.chunks(2).map(either).collect();
                self.stride *= 2;
            }
            let stratum = self.samples.len() as u64 * self.stride;
            self.next_sample = stratum + rng.random_range(0..self.stride);
        }
    }

    /// Ends the window if it is long enough.
    ///
    /// Some payers are reported by the prefix that they share with their ids, so that no split comes
    /// between the two, and gives each debit a remote coordinator. A contended payer's debits would then
    /// be turned away once before they could wait. Ids that come in order would all still have one
    /// coordinator, which would have twice the prepares to send. See `journal/hot-payers.md`.
    pub fn roll(&mut self, now: Uptime, is_contended: impl Fn(&Key) -> bool) {
        if now - self.since < MIN_WINDOW {
            return;
        }
        let Self { since, units, mut samples, payments, .. } =
            std::mem::replace(self, Self::new(now));
        let (count, mut is_dominated) = (samples.len() as f64, false);
        samples.sort_unstable();
        let runs = samples.chunk_by_mut(Key::eq);
        for run in runs.filter(|run| run.len() >= MIN_IDS || is_contended(&run[0])) {
            let own = payments.iter().filter(|payment| payment.payer == run[0]);
            let ids = Vec::from_iter(own.map(|payment| &payment.id));
            is_dominated |= ids.len() >= MIN_IDS && run.len() as f64 >= count * DOMINANT_SHARE;
            if !ids.is_empty() && (is_contended(&run[0]) || are_in_order(ids)) {
                run.fill(Key::new(stem(&run[0])));
            }
        }
        samples.sort_unstable();
        let longest_run = samples.chunk_by(Key::eq).max_by_key(|run| run.len());
        self.load = Some(Load {
            rate: units as f64 / WRITE_COST as f64 / (now - since).as_secs_f64(),
            middle: samples.get(samples.len() / 2).filter(|_| !is_dominated).cloned(),
            hottest: longest_run.map(|run| (run[0].clone(), run.len() as f64 / count)),
        });
    }
}

/// Whether a split in the middle of the older ids would leave nearly all the newer ones on one side.
fn are_in_order(mut ids: Vec<&Key>) -> bool {
    if ids.len() < MIN_IDS {
        return false;
    }
    let newer = ids.split_off(ids.len() / 2);
    ids.sort_unstable();
    let above = newer.iter().filter(|id| **id > ids[ids.len() / 2]).count();
    above.min(newer.len() - above) < newer.len() / 8
}

/// A key without its last byte.
fn stem(key: &[u8]) -> &[u8] {
    key.split_last().map_or(key, |(_, stem)| stem)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tally_types::{Action, Expect, Op, Value};

    use super::*;

    fn watch(keys: impl Iterator<Item = Key>, seed: u64) -> Traffic {
        let (mut traffic, mut rng) = (Traffic::new(Uptime::ZERO), SmallRng::seed_from_u64(seed));
        keys.for_each(|key| traffic.count(&key, 1, &mut rng));
        traffic
    }

    #[test]
    fn a_client_that_knows_the_code_cannot_hide_a_hot_key() {
        let numbered = || (0..20_000u32).map(|number| Key::new(&number.to_be_bytes()));
        // The client rehearses, and then uses the hot key wherever the rehearsal took no sample.
        let (sampled, hot) = (watch(numbered(), 1).samples, Key::new(b"hot"));
        let requests = numbered().map(|key| if sampled.contains(&key) { key } else { hot.clone() });

        let mut traffic = watch(requests, 2);
        traffic.roll(Uptime::ZERO + MIN_WINDOW, |_| false);
        let (hottest, share) = traffic.load.unwrap().hottest.unwrap();
        assert!(hottest == hot && share > 0.9, "{hottest:?} has {share}");
    }

    /// The load of one payer's transfers with these ids, and as many writes to `others` rows for each.
    fn load_of(ids: impl Iterator<Item = Key>, others: u8, is_contended: bool) -> Load {
        let (mut traffic, mut rng) = (Traffic::new(Uptime::ZERO), SmallRng::seed_from_u64(1));
        for id in ids {
            let op =
                Op { key: Key::new(&[1, 7, 1]), expect: Expect::Anything, action: Action::Add(-1) };
            let (memo, ops) = (Value::default(), vec![op]);
            let commit = DataRequest::Commit(Transaction { id, memo, ops, scanned: None }.into());
            traffic.note(&commit, &Span::of_prefix(1), &mut rng);
            (0..others).for_each(|other| traffic.note_write(&Key::new(&[1, other, 1]), &mut rng));
        }
        traffic.roll(Uptime::ZERO + MIN_WINDOW, |_| is_contended);
        traffic.load.unwrap()
    }

    fn ids(step: u32) -> impl Iterator<Item = Key> {
        (1..5000)
            .map(move |number| Key::concat(&[&[1, 7, 0], &step.wrapping_mul(number).to_be_bytes()]))
    }

    #[test]
    fn a_payer_is_reported_together_with_ids_that_rise_or_fall() {
        let hottest = |step| load_of(ids(step), 0, false).hottest.unwrap().0;
        assert_eq!([hottest(1), hottest(u32::MAX)], [Key::new(&[1, 7]), Key::new(&[1, 7])]);
        assert_eq!(hottest(0x9e37_79b9), Key::new(&[1, 7, 1]));
    }

    #[test]
    fn a_range_that_serves_little_but_one_payer_has_no_middle() {
        assert_eq!(load_of(ids(1), 0, false).middle, None);
        assert_ne!(load_of(ids(1), 1, false).middle, None);
    }

    #[test]
    fn a_contended_payer_is_reported_together_with_its_ids() {
        let hottest = |id: &[u8], is_contended| {
            load_of([Key::new(id)].into_iter(), 0, is_contended).hottest.unwrap().0
        };
        assert_eq!(hottest(&[1, 7, 0, 9], true), Key::new(&[1, 7]));
        assert_eq!(hottest(&[1, 7, 0, 9], false), Key::new(&[1, 7, 1]));
        assert_eq!(hottest(&[1, 8, 0, 9], true), Key::new(&[1, 7, 1]));
    }
}
