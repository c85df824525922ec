//! Two damaged engines, which have evicted unequally, put a range together between them.

use super::*;

impl Rig {
    /// Puts a range together from two copies of its engine, as a repair does. The sender also passes
    /// over each chunk for which `skips` says so. `None` if the repair is given up.
    fn put_together(
        &self,
        range: usize,
        [sender, receiver]: &[MemoryEngine; 2],
        mut skips: impl FnMut() -> bool,
    ) -> Option<()> {
        let (Range { span, home, .. }, view, staged) = (&self.ranges[range], Handle(1), Handle(2));
        let archive = self.archive.clone() as Arc<dyn Archive>;
        let read = |engine: &MemoryEngine, query| match engine.query_archive(&query, &archive) {
            Ok(Answer::Chunk { chunk, resume }) => Some((chunk, resume.map(Some))),
            _ => None,
        };
        let own = |part| {
            read(receiver, Query::Supplement { view, span: span.clone(), part, max_bytes: 100 })
        };
        let (mut chunks, mut next, mut has_gap) = (Vec::new(), Some(None::<Bytes>), false);
        while let Some(resume) = next {
            let gap = Supplement::Gap(resume.clone());
            let sent =
                read(sender, Query::Export { view, span: span.clone(), resume, max_bytes: 100 });
            let filled = if sent.is_none() || skips() { own(gap) } else { None };
            let (is_gap, chunk);
            (is_gap, (chunk, next)) = (filled.is_some(), filled.or(sent)?);
            chunks.push(chunk);
            let mut catalog = (is_gap && next.is_some() && !has_gap).then_some(None);
            has_gap |= is_gap;
            while let Some(resume) = catalog {
                let chunk;
                (chunk, catalog) = own(Supplement::Catalog(resume))?;
                chunks.push(chunk);
            }
        }
        let target = &self.engines[*home];
        for chunk in chunks {
            let answer = target
                .query(&Query::Stage { area: staged, part: SnapshotPart::WHOLE, chunk })
                .unwrap();
            assert_eq!(answer, Answer::Staged);
        }
        let (range, state, clear) = (RangeId(1), Bytes::new(), span.clone());
        target.write(&[Write::Install { range, state, clear, staged }]).unwrap();
        Some(())
    }

    /// A repair between two engines of which only one has just evicted. The bits of `choice` say which
    /// that is, which have rebuilt their ids, which blocks are bad, and where else there are gaps.
    fn repair(&self, range: usize, mut choice: u64, loses_tables: bool) {
        let mut draw = || {
            choice = choice.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(1);
            (choice >> 32) as usize
        };
        let (Range { span, home, .. }, view) = (&self.ranges[range], Handle(1));
        if loses_tables {
            // The loss of a table takes all that is unflushed with it.
            self.engines[*home].flush().unwrap();
        }
        let before = self.engines[*home].clone();
        (0..3).for_each(|_| self.flush(*home));
        let mut both = [before, self.engines[*home].clone()];
        both.rotate_left(draw() % 2);
        for engine in &both {
            let has_lost_table = loses_tables && draw() % 2 == 0 && engine.lose_table(draw() % 6);
            engine.write(&[Write::Pin(view)]).unwrap();
            if draw() % 2 == 0 && !has_lost_table {
                let rebuild = Query::RebuildIds { view, span: span.clone(), max_ids: u64::MAX };
                let archive = self.archive.clone() as Arc<dyn Archive>;
                assert_eq!(engine.query_archive(&rebuild, &archive).unwrap(), Answer::IdsRebuilt);
            }
            for _ in 0..draw() % 4 {
                let Some(Position { key, at }) = self.written.iter().cycle().nth(draw() % 1000)
                else {
                    break;
                };
                let (row, at) = (Query::HeadAt { key: key.clone(), at: *at }, *at);
                let query = if at == Timestamp::MAX { Query::Record(key.clone()) } else { row };
                engine.damage_block(&query, |blocks| draw() % blocks);
            }
        }
        self.put_together(range, &both, || draw() % 4 == 0);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, ..ProptestConfig::default() })]

    #[test]
    fn answers_stay_the_same_when_damaged_engines_fill_each_others_gaps(
        steps in vec((0..33u8, any::<u64>()), 20..200),
    ) {
        let mut rig = Rig::new();
        for (kind, choice) in steps {
            match kind {
                25.. => rig.repair((choice >> 8) as usize % rig.ranges.len(), choice, kind > 28),
                _ => rig.step(kind, choice),
            }
        }
        (0..=rig.now).step_by(13).for_each(|at| rig.compare(Timestamp(at), at * 31));
        rig.compare_ids();
    }
}

/// Two copies of an engine with several epochs, and the lowest record of its oldest transfers and of
/// its newest. So the pages of those records overlap.
fn with_two_ages() -> (Rig, [MemoryEngine; 2], [Query; 2]) {
    let mut rig = Rig::new();
    (0..600u64).for_each(|number| rig.transfer(number.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    (0..9).for_each(|_| rig.engines[0].flush().unwrap());
    let lowest = |some: &[Position]| Query::Record(some.iter().min().unwrap().key.clone());
    let records = [lowest(&rig.written[..100]), lowest(&rig.written[1100..])];
    let both = [rig.engines[0].clone(), rig.engines[0].clone()];
    (rig, both, records)
}

/// Damages the first page of the run that has a record.
fn damage_first_page(engine: &MemoryEngine, record: &Query) {
    engine.write(&[Write::Pin(Handle(1))]).unwrap();
    assert!(engine.damage_block(record, |blocks| blocks - 1) && engine.query(record).is_err());
}

#[test]
fn engines_whose_bad_pages_overlap_in_keys_but_not_in_time_repair_each_other() {
    let (rig, both, records) = with_two_ages();
    both.iter().zip(&records).for_each(|(engine, record)| damage_first_page(engine, record));
    assert!(rig.put_together(0, &both, || false).is_some());
    assert!(testhooks::was_reached("overlapping gaps filled"));
    rig.compare(Timestamp(rig.now), 0);
    rig.compare_ids();
}

#[test]
fn engines_that_have_lost_the_same_page_give_up_their_repair() {
    let (rig, both, records) = with_two_ages();
    both.iter().for_each(|engine| damage_first_page(engine, &records[0]));
    assert!(rig.put_together(0, &both, || false).is_none());
}

/// Tries each engine as the sender.
fn is_put_together_either_way(rig: &Rig, mut both: [MemoryEngine; 2]) -> bool {
    let one_way = rig.put_together(0, &both, || false);
    both.reverse();
    one_way.or_else(|| rig.put_together(0, &both, || false)).is_some()
}

#[test]
fn an_engine_that_has_lost_an_old_table_makes_up_for_a_new_bad_page() {
    for sender in 0..2 {
        let (rig, mut both, records) = with_two_ages();
        assert!(both[0].lose_table(0));
        // The extent must outlast manifests that were saved after the loss.
        both[0].crash(|unflushed| unflushed);
        both[0].write(&[Write::Pin(Handle(1))]).unwrap();
        damage_first_page(&both[1], &records[1]);
        both.rotate_left(sender);
        assert!(rig.put_together(0, &both, || false).is_some());
        rig.compare(Timestamp(rig.now), 0);
        rig.compare_ids();
    }
}

#[test]
fn two_engines_are_put_together_only_if_they_have_lost_tables_of_different_times() {
    for (other, is_repaired) in [(0, false), (1, true)] {
        let (rig, both, _) = with_two_ages();
        for (engine, table) in both.iter().zip([0, other]) {
            assert!(engine.lose_table(table));
            engine.write(&[Write::Pin(Handle(1))]).unwrap();
        }
        assert_eq!(is_put_together_either_way(&rig, both), is_repaired);
        rig.compare(Timestamp(rig.now), 0);
        rig.compare_ids();
    }
}

/// Two engines, each of which has lost one of two tables. Each table has versions of these rows, at these times.
fn with_a_table_lost_from_each(tables: [[(u64, u64); 2]; 2]) -> (Rig, [MemoryEngine; 2]) {
    let rig = Rig::new();
    for versions in tables {
        let changes = versions.map(|(row, at)| {
            let state = Some(Row::new(Value::default(), at as i64, 0));
            let version = Version::new(Head { written: Timestamp(at), row: state }, 1, None);
            Change::Version(key(row, 1, ""), version)
        });
        let write = [Write::Changes(Changes::encode(changes))];
        rig.model.write(&write).unwrap();
        rig.engines[0].write(&write).unwrap();
        rig.engines[0].flush().unwrap();
    }
    let both = [0, 1].map(|table| {
        let engine = rig.engines[0].clone();
        assert!(engine.lose_table(table));
        engine.write(&[Write::Pin(Handle(1))]).unwrap();
        engine
    });
    (rig, both)
}

#[test]
fn engines_that_have_lost_tables_of_one_time_but_of_different_keys_repair_each_other() {
    for sender in 0..2 {
        let (rig, mut both) = with_a_table_lost_from_each([[(0, 1), (1, 4)], [(2, 2), (3, 3)]]);
        both.rotate_left(sender);
        assert!(rig.put_together(0, &both, || false).is_some());
        (1..=4).for_each(|at| rig.compare(Timestamp(at), 0));
    }
}

/// Bug 106. Each version is on one of the two, but nothing shows that. What is left would be the same if both had lost one more.
#[test]
fn engines_whose_damage_overlaps_in_both_keys_and_time_refuse_to_repair_each_other() {
    let (rig, both) = with_a_table_lost_from_each([[(0, 1), (2, 4)], [(1, 2), (3, 3)]]);
    assert!(!is_put_together_either_way(&rig, both));
}
