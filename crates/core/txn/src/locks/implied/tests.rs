use proptest::{collection::vec, prelude::*, sample::select};
use tally_storage::Change;
use tally_types::{
    Action, Head, Key, Outcome, Record, Refusal, Row, Timestamp, Value, Version, wire,
};

use super::*;
use crate::{
    locks::{Intent, LockTable, StagingRecord},
    redo::RedoBuilder,
};

/// A leader whose locks are a [`LockTable`], and one of its followers.
struct Pair {
    redo: RedoBuilder,
    index: u64,
    table: LockTable,
    follower: Locks,
    implied: ImpliedChanges,
    /// What the leader has made, and what the follower's engine has been given.
    made: Vec<Change>,
    stored: Vec<Change>,
    logged_bytes: usize,
}

impl Pair {
    fn new() -> Self {
        let (table, follower, implied, made, stored) = Default::default();
        let redo = RedoBuilder::new(1, &Default::default());
        Self { redo, index: 1, table, follower, implied, made, stored, logged_bytes: 0 }
    }

    fn add_intent(&mut self, attempt: Attempt, key: Key, intent: Intent) {
        let entry = self.table.intents.entry((attempt, key.clone()));
        entry.or_insert_with(|| (self.redo.locks.add_intent(attempt, &key, &intent), intent));
    }

    fn stage(&mut self, id: Key, it: StagingRecord) {
        let (log, entry) = (&mut self.redo.locks, self.table.staging_records.entry(id.clone()));
        entry.or_insert_with(|| (log.stage(&id, it.attempt, &it.memo, it.rows.iter()), it));
    }

    /// Ends one of the intents. It leaves `row`, if there is one, at the timestamp that `at` makes of its own.
    fn settle(&mut self, which: usize, at: impl Fn(Timestamp) -> Timestamp, row: Option<Row>) {
        let Some(name) = self.table.intents.keys().nth(which).cloned() else { return };
        let (lock, Intent { id, prepared, action }) = self.table.intents.remove(&name).unwrap();
        let (Action::Add(delta), Some(_)) = (action, &row) else {
            return self.redo.locks.remove(lock);
        };
        let version = Version::new(Head { written: at(prepared), row }, delta, Some(id));
        self.made.push(Change::Version(name.1.clone(), version.clone()));
        self.redo.version(&name.1, version, Some((lock, prepared)));
    }

    fn record(&mut self, which: usize, at: impl Fn(Timestamp) -> Timestamp, outcome: Outcome) {
        let Some(id) = self.table.staging_records.keys().nth(which).cloned() else { return };
        let (lock, StagingRecord { attempt, memo, .. }) =
            self.table.staging_records.remove(&id).unwrap();
        let record = Record { timestamp: at(attempt.began), attempt, outcome, memo };
        self.redo.record(&id, &record, Some(lock));
        self.made.push(Change::Record(id, record));
    }

    fn replicate(&mut self) {
        let redo = self.redo.take(self.index, |log| self.table.checkpoint(log));
        let Some(redo) = redo else { return };
        self.index += 1;
        self.logged_bytes += wire::encode(&redo).len() + redo.body.len();
        let spelled = redo.apply_to(&mut self.follower, &mut self.implied);
        self.stored.extend(Change::decode_all(spelled).unwrap());
    }

    fn write_batch(&mut self) {
        self.stored.extend(Change::all_from(&self.implied.take()).unwrap());
    }

    fn take_over(&mut self) {
        self.replicate();
        self.table = self.follower.decode();
        self.redo = RedoBuilder::new(self.index, &self.follower.list());
    }

    fn assert_all_is_stored(&mut self) {
        self.replicate();
        self.write_batch();
        for changes in [&mut self.made, &mut self.stored] {
            changes.sort_by_cached_key(|change| format!("{change:?}"));
        }
        assert_eq!(self.stored, self.made);
    }
}

fn ledger_key(owner: u64, rest: &[u8]) -> Key {
    Key::concat(&[&[1], &owner.to_be_bytes(), rest])
}

fn keys() -> impl Strategy<Value = Key> {
    let owner = prop_oneof![0..3u64, 126..130u64, any::<u64>()];
    let rest = prop_oneof![4 => "\x01", 3 => "\x00[0-9a-f]{16}", 1 => "[\x00-\x01a]{0,30}", 1 => "\x00aaa[0a]{20,70}"];
    let like_the_ledgers = (owner, rest).prop_map(|(it, rest)| ledger_key(it, rest.as_bytes()));
    prop_oneof![8 => like_the_ledgers, 1 => vec(0..2u8, 0..20).prop_map(|key| Key::new(&key))]
}

fn numbers() -> impl Strategy<Value = i64> {
    prop_oneof![4 => -2..3i64, 1 => any::<i64>(), 1 => select(vec![i64::MIN, i64::MAX])]
}

proptest! {
    #[test]
    fn a_followers_engine_gets_its_leaders_changes(
        steps in vec(
            (
                (0..24u8, 0..4usize, keys(), vec(keys(), 1..5)),
                (0..8u32, 0..40u64, select(vec![0, 0, 1, 5000, u64::MAX])),
                (numbers(), numbers(), select(vec![&b""[..], b"USD\0", b"USD\0", &[9; 200]])),
            ),
            1..300,
        ),
    ) {
        let mut pair = Pair::new();
        for ((step, which, id, rows), (incarnation, slot, delay), (amount, total, value)) in steps {
            let attempt = Attempt { began: Timestamp(slot << 10), incarnation };
            let later = |time: Timestamp| Timestamp(time.0.wrapping_add(delay));
            if matches!(step, 0..6) {
                let action = if step == 0 { Action::Check } else { Action::Add(amount) };
                let intent = Intent { id: id.clone(), prepared: later(attempt.began), action };
                pair.add_intent(attempt, rows[0].clone(), intent);
            }
            if matches!(step, 4..8) {
                let owners = [&id].into_iter().chain(&rows).map(|it| (it.rank() >> 56) as u64);
                let memo = Vec::from_iter(owners.skip(which % 2).flat_map(|it| wire::encode(&it)));
                let memo = Value::concat(&[&value[..which.min(value.len())], &memo]);
                pair.stage(id, StagingRecord { attempt, memo, rows });
            }
            match step {
                8..13 => pair.settle(which, later, Some(Row::new(Value::new(value), total, 0))),
                13 => pair.settle(which, later, None),
                14..17 => pair.record(which, later, Outcome::Committed),
                17 => pair.record(which, later, Outcome::Refused { op: 1, why: Refusal::Absent }),
                18..22 => pair.replicate(),
                22 => pair.write_batch(),
                23 if which == 0 => pair.take_over(),
                _ => {}
            }
        }
        pair.assert_all_is_stored();
    }

    /// Small bytes are mostly valid flags and lengths, so they get further in.
    #[test]
    fn no_logged_bytes_panic_the_reader(
        redos in vec([(); 2].map(|()| vec(prop_oneof![0..40u8, any::<u8>()], 0..40)), 1..4),
    ) {
        let (mut locks, mut implied) = (Locks::default(), ImpliedChanges::default());
        for [segment, outcomes] in redos {
            let (segment, layout) = ([&[1], &segment[..]].concat(), OutcomeLayout::default());
            implied.add(&locks, [&segment, &[], &outcomes], OutcomeLayout { reach: 2, ..layout });
            locks.extend(9, &segment);
        }
        drop(Change::all_from(&implied));
    }
}

/// Prepares a credit to one row, with a random id.
fn credit(pair: &mut Pair, number: u64) {
    let name = format!("\0{:016x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let (id, prepared) = (ledger_key(number % 100, name.as_bytes()), Timestamp(number << 12));
    let intent = Intent { id, prepared, action: Action::Add(50) };
    pair.add_intent(Attempt { began: prepared, incarnation: 1 }, ledger_key(7, &[1]), intent);
}

fn settle_oldest(pair: &mut Pair, which: usize) {
    let total = 50 * pair.made.len() as i64;
    pair.settle(which, |prepared| prepared, Some(Row::new(Value::new(b"USD\0"), total, 0)));
}

#[test]
fn a_credit_that_settles_soon_takes_about_two_bytes_more_than_its_intent() {
    let mut pair = Pair::new();
    (1..=1000).for_each(|number| credit(&mut pair, number));
    pair.replicate();
    let intents = pair.logged_bytes;
    (0..1000).for_each(|_| settle_oldest(&mut pair, 0));
    pair.assert_all_is_stored();
    assert!(pair.logged_bytes - intents < 2050, "{} after {intents}", pair.logged_bytes);
}

#[test]
fn a_lock_that_has_lasted_is_spelled_out_so_that_no_redo_needs_many_segments() {
    let mut pair = Pair::new();
    for number in 1..=200 {
        credit(&mut pair, number);
        pair.replicate();
    }
    for which in [0, 198] {
        settle_oldest(&mut pair, which);
    }
    pair.replicate();
    assert_eq!(pair.stored.len(), 1);
    assert_eq!(pair.implied.wanted_parts().count(), 2);
    pair.assert_all_is_stored();
}

#[test]
fn a_batch_reads_each_segment_once() {
    let mut pair = Pair::new();
    for number in 1..=50 {
        credit(&mut pair, number);
        if number > 3 && number % 2 == 0 {
            (0..2).for_each(|_| settle_oldest(&mut pair, 0));
        }
        pair.replicate();
    }
    assert_eq!(pair.implied.wanted_parts().count(), 50);
    pair.assert_all_is_stored();
}
