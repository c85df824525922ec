//! Random ids in a long history: what a new one costs, counted in blocks, and that no old one is missed.

mod common;

use std::sync::{Arc, atomic::Ordering::Relaxed};

use common::{CountingStore, key};
use tally_storage::*;
use tally_types::*;
use xxhash_rust::xxh3::xxh3_64;

const PAYERS: u64 = 200;
const STORED: u64 = 60_000;
/// Ids from here on are never written.
const NEW: u64 = 1 << 40;

fn id(number: u64) -> Key {
    key(number % PAYERS, 0, &format!("{:016x}", xxh3_64(&number.to_le_bytes())))
}

struct Ledger {
    engine: PagedEngine,
    store: Arc<CountingStore>,
    options: Options,
    written: u64,
}

impl Ledger {
    /// Its memory for filters is so many bits for each of [`STORED`] ids. Those fill about 30 epochs.
    fn new(bits_per_id: usize) -> Self {
        let options = Options {
            resident_bytes: STORED as usize * bits_per_id / 8,
            buffer_bytes: 1 << 20,
            quick_filters: 64,
            page_bytes: 2 << 10,
            section_pages: 8,
            min_epoch_bytes: 32 << 10,
            sorted_ids: 1 << 10,
            ..Options::TINY
        };
        let store = Arc::new(CountingStore::default());
        Self {
            engine: PagedEngine::open(store.clone(), options).unwrap(),
            store,
            options,
            written: 0,
        }
    }

    fn restart(&mut self) {
        self.engine = PagedEngine::open(self.store.clone(), self.options).unwrap();
    }

    fn has(&self, number: u64) -> bool {
        let id = id(number);
        !self.engine.record_filter().is_absent(&id)
            && self.engine.query(&Query::Record(id)).unwrap() != Answer::Record(None)
    }

    /// Writes more ids, and looks each up first if it `leads`.
    fn write(&mut self, count: u64, leads: bool) {
        for _ in 0..count / 500 {
            self.write_run(leads);
            self.compact();
        }
    }

    fn write_run(&mut self, leads: bool) {
        let record = |number| {
            assert!(!leads || !self.has(number));
            let (timestamp, outcome) = (Timestamp(number + 1), Outcome::Committed);
            let attempt = Attempt { began: timestamp, incarnation: 1 };
            Change::Record(
                id(number),
                Record { timestamp, attempt, outcome, memo: Value::default() },
            )
        };
        let changes = Changes::encode((self.written..self.written + 500).map(record));
        self.engine.write(&[Write::Changes(changes)]).unwrap();
        self.written += 500;
        self.engine.flush().unwrap();
    }

    fn clear(&self, first_payer: u64, end_payer: u64) {
        let [start, end] = [first_payer, end_payer].map(|payer| Position::of(key(payer, 0, "")));
        self.engine.write(&[Write::Clear(Span { start, end })]).unwrap();
    }

    /// Returns how many compactions were due.
    fn compact(&self) -> usize {
        let due = std::iter::from_fn(|| self.engine.compact().unwrap());
        due.map(|compaction| self.engine.commit(compaction).unwrap()).collect::<Vec<_>>().len()
    }

    /// The blocks that a look-up reads, on average, for new ids of these payers.
    fn blocks_for_a_new_id(&self, payers: std::ops::Range<u64>) -> f64 {
        self.store.reads.store(0, Relaxed);
        let new = (NEW..).filter(|number| payers.contains(&(number % PAYERS)));
        assert!(new.take(4000).all(|number| !self.has(number)));
        self.store.reads.load(Relaxed) as f64 / 4000.0
    }

    /// The same, once those have been the only look-ups for a while.
    fn settled_blocks_for_a_new_id(&self, payers: std::ops::Range<u64>) -> f64 {
        for _ in 0..12 {
            self.engine.flush().unwrap();
            self.compact();
            self.blocks_for_a_new_id(payers.clone());
        }
        self.blocks_for_a_new_id(payers)
    }

    fn assert_has_every_id(&self) {
        assert_eq!((0..self.written).find(|number| !self.has(*number)), None);
    }
}

#[test]
fn a_new_id_grows_dearer_by_degrees_as_memory_runs_short() {
    for (bits_per_id, most) in [(32, 0.05), (14, 0.2), (8, 0.8), (0, 6.0)] {
        let mut ledger = Ledger::new(bits_per_id);
        ledger.write(STORED, true);
        let blocks = ledger.settled_blocks_for_a_new_id(0..PAYERS);
        assert!(
            blocks <= most,
            "with {bits_per_id} bits for each id, a look-up read {blocks} blocks"
        );
        ledger.assert_has_every_id();
    }
}

#[test]
fn levels_outlive_a_restart() {
    let mut ledger = Ledger::new(0);
    ledger.write(STORED, true);
    let before = ledger.settled_blocks_for_a_new_id(0..PAYERS);
    ledger.restart();
    assert_eq!(ledger.blocks_for_a_new_id(0..PAYERS), before);
    ledger.assert_has_every_id();
}

/// Memory has room for the filters of one quarter of the payers, and the node's leases move on from each.
#[test]
fn filters_that_are_out_of_use_make_room_for_others() {
    let mut ledger = Ledger::new(8);
    ledger.write(STORED, false);
    for first in (0..PAYERS).step_by(50) {
        let blocks = ledger.settled_blocks_for_a_new_id(first..first + 50);
        assert!(blocks <= 0.1, "a look-up among the payers from {first} read {blocks} blocks");
    }
}

#[test]
fn a_level_that_is_damaged_hides_no_id_and_is_made_again() {
    for is_root_lost in [false, true] {
        let mut ledger = Ledger::new(0);
        // Its epochs are merged, so that the newest level stands for more than two runs.
        ledger.options.large_run_bytes = 1 << 20;
        ledger.restart();
        ledger.write(STORED / 4, false);
        let sound = ledger.settled_blocks_for_a_new_id(0..PAYERS);
        ledger.store.tables.lock().last_entry().unwrap().get_mut().truncate(2);
        if is_root_lost {
            ledger.restart();
        }
        assert!(ledger.blocks_for_a_new_id(0..PAYERS) > sound, "the newest table was no level");
        ledger.assert_has_every_id();
        assert_eq!(ledger.engine.damage(), []);
        assert!(ledger.settled_blocks_for_a_new_id(0..PAYERS) <= sound + 0.1);
        ledger.assert_has_every_id();
    }
}

#[test]
fn a_level_has_the_ids_of_a_span_whose_clearing_a_crash_undoes() {
    let mut ledger = Ledger::new(32);
    ledger.write(STORED / 4, false);
    ledger.blocks_for_a_new_id(0..PAYERS);
    ledger.clear(50, 70);
    assert!(ledger.compact() > 0 && !ledger.has(60));
    ledger.restart();
    ledger.assert_has_every_id();
}

#[test]
fn a_level_does_not_hide_that_one_of_its_runs_is_lost() {
    let mut ledger = Ledger::new(32);
    ledger.write(STORED / 4, true);
    let (oldest, blocks) = ledger.store.tables.lock().clone().pop_first().unwrap();
    let mut failures = 0;
    for block in 0..blocks.len() as u32 {
        *ledger.store.damaged.lock() = Some((oldest, block));
        ledger.restart();
        for id in (0..10).map(id) {
            let answer = ledger.engine.query(&Query::Record(id.clone())).ok();
            assert_ne!(answer, Some(Answer::Record(None)), "without block {block}");
            assert!(!ledger.engine.record_filter().is_absent(&id), "without block {block}");
            failures += usize::from(answer.is_none());
        }
    }
    assert!(failures > 0, "the oldest table had none of the ids");
}

/// Until the next flush, the manifest has the sealed run only in the partition that the clearing did not cut.
#[test]
fn a_level_has_the_ids_of_an_epoch_that_was_sealed_beside_an_unflushed_clearing() {
    let mut ledger = Ledger::new(32);
    ledger.clear(0, PAYERS / 2);
    ledger.write(STORED / 4, false);
    for round in 0..2 {
        (0..8).for_each(|_| ledger.write_run(false));
        ledger.clear(2 * PAYERS - round, 3 * PAYERS);
        ledger.compact();
        ledger.blocks_for_a_new_id(0..PAYERS);
        ledger.compact();
        ledger.assert_has_every_id();
    }
    ledger.engine.flush().unwrap();
    ledger.restart();
    ledger.assert_has_every_id();
}

impl Ledger {
    /// It makes groups of about eight runs, and no levels unless its memory is short.
    fn with_groups(bits_per_id: usize) -> Self {
        let mut ledger = Self::new(bits_per_id);
        (ledger.options.group_runs, ledger.options.loose_runs) = (8, usize::MAX);
        ledger.restart();
        ledger
    }

    /// Those that have only filters.
    fn tables_of_groups(&self) -> Vec<u64> {
        let tables = self.store.tables.lock();
        let is_group =
            |blocks: &[bytes::Bytes]| blocks.len() > 100 && blocks.iter().any(|it| **it == [0]);
        tables.iter().filter(|it| is_group(it.1)).map(|it| *it.0).collect()
    }
}

/// With no memory, each filter that is probed costs one block.
#[test]
fn a_new_id_is_probed_once_for_each_group_of_runs_even_after_a_restart() {
    let mut ledger = Ledger::with_groups(0);
    ledger.write(STORED / 2, true);
    for _ in 0..2 {
        let blocks = ledger.blocks_for_a_new_id(0..PAYERS);
        assert!(blocks < 20.0, "a look-up among 60 runs read {blocks} blocks");
        ledger.assert_has_every_id();
        ledger.restart();
    }
}

#[test]
fn a_node_that_looks_up_no_ids_makes_no_groups() {
    let mut ledger = Ledger::with_groups(200);
    ledger.write(STORED / 2, false);
    assert_eq!(ledger.tables_of_groups(), []);
}

#[test]
fn a_group_that_is_damaged_hides_no_id_and_is_dropped() {
    for is_root_lost in [false, true] {
        let mut ledger = Ledger::with_groups(0);
        ledger.write(STORED / 4, true);
        let table = ledger.tables_of_groups()[0];
        ledger.store.tables.lock().get_mut(&table).unwrap().truncate(2);
        if is_root_lost {
            ledger.restart();
        }
        ledger.assert_has_every_id();
        assert_eq!(ledger.engine.damage(), []);
        ledger.write(1000, true);
        assert!(!ledger.store.tables.lock().contains_key(&table));
        ledger.assert_has_every_id();
    }
}

#[test]
fn a_group_does_not_hide_that_one_of_its_runs_is_lost() {
    let mut ledger = Ledger::with_groups(200);
    ledger.write(STORED / 4, true);
    // The flush that completes a group stores its run first.
    let last_run = ledger.tables_of_groups()[0] - 1;
    ledger.store.tables.lock().get_mut(&last_run).unwrap().clear();
    ledger.restart();
    for _ in 0..2 {
        assert!(!ledger.engine.record_filter().is_absent(&id(NEW)));
        assert!(ledger.engine.query(&Query::Record(id(NEW))).is_err_and(|it| it.is_damage()));
    }
}

#[test]
fn a_group_has_the_ids_of_a_span_whose_clearing_a_crash_undoes() {
    let mut ledger = Ledger::with_groups(200);
    ledger.write(STORED / 4, true);
    ledger.clear(50, 70);
    assert!(!ledger.has(60) && !ledger.tables_of_groups().is_empty());
    ledger.restart();
    ledger.assert_has_every_id();
}

#[test]
fn groups_give_way_to_levels_once_their_filters_crowd_the_memory() {
    let mut ledger = Ledger::with_groups(32);
    ledger.write(STORED / 4, true);
    let first = ledger.tables_of_groups()[0];
    ledger.write(STORED, true);
    assert!(!ledger.tables_of_groups().contains(&first));
    let blocks = ledger.settled_blocks_for_a_new_id(0..PAYERS);
    assert!(blocks <= 0.05, "a look-up read {blocks} blocks");
    ledger.assert_has_every_id();
}
