//! Engines that move history to the archive must answer as the model does, which keeps it all.

mod repair;

use std::{fmt::Debug, sync::Arc};

use bytes::Bytes;
use proptest::{collection::vec, prelude::*};
use tally_storage::*;
use tally_types::*;

const ROWS: u64 = 6;

fn key(row: u64, kind: u8, id: &str) -> Key {
    Key::concat(&[&[1], &row.to_be_bytes(), &[kind], id.as_bytes()])
}

/// A range, which lives on one of two engines.
struct Range {
    span: Span,
    home: usize,
    frontier: Frontier,
}

struct Rig {
    engines: [MemoryEngine; 2],
    model: ModelEngine,
    archive: Arc<MemoryArchive>,
    ranges: Vec<Range>,
    /// The position of all that has been written, in order of time.
    written: Vec<Position>,
    now: u64,
    files: u64,
}

impl Rig {
    fn new() -> Self {
        let range = Range { span: Span::of_prefix(1), home: 0, frontier: Frontier::default() };
        let (engines, model, archive, written) = Default::default();
        Self { engines, model, archive, ranges: vec![range], written, now: 0, files: 0 }
    }

    fn range_of(&self, position: &Position) -> &Range {
        self.ranges.iter().find(|range| range.span.contains(position)).unwrap()
    }

    fn ask(&self, range: &Range, query: &Query) -> Answer {
        let (engine, archive) =
            (&self.engines[range.home], self.archive.clone() as Arc<dyn Archive>);
        match engine.query(query).unwrap() {
            Answer::NeedsArchive => engine.query_archive(query, &archive).unwrap(),
            answer => answer,
        }
    }

    /// Low rows are busy, and high ones lie dormant for long spells.
    fn transfer(&mut self, choice: u64) {
        self.now += 1;
        let (row, timestamp) = (u64::from(choice.trailing_zeros()) % ROWS, Timestamp(self.now));
        let id = key(choice / 64 % ROWS, 0, &format!("{:x}-{}", choice >> 60, self.now));
        let (attempt, memo) = (Attempt { began: timestamp, incarnation: 1 }, Value::default());
        let record = Record { timestamp, attempt, outcome: Outcome::Committed, memo };
        let state =
            (!choice.is_multiple_of(23)).then(|| Row::new(Value::default(), self.now as i64, 0));
        let version = Version::new(Head { written: timestamp, row: state }, 1, Some(id.clone()));
        let leg = Position { key: key(row, 1, ""), at: timestamp };
        for (position, change) in [
            (Position::of(id.clone()), Change::Record(id, record)),
            (leg.clone(), Change::Version(leg.key, version)),
        ] {
            let write = [Write::Changes(Changes::encode([change]))];
            self.engines[self.range_of(&position).home].write(&write).unwrap();
            self.model.write(&write).unwrap();
            self.written.push(position);
        }
    }

    /// Archives one file's worth of a range, leaving the newest `young` timestamps out.
    fn archive(&mut self, range: usize, young: u64) {
        let Range { span, frontier, home } = &self.ranges[range];
        let (span, after) = frontier.pieces(span).into_iter().min_by_key(|it| it.1).unwrap();
        let through = Timestamp(self.now.saturating_sub(young)).max(after);
        self.files += 1;
        let upload = Query::Upload { id: self.files, slice: Slice { span, after, through }.into() };
        let Answer::Uploaded { slice, file } = self.ask(&self.ranges[range], &upload) else {
            panic!()
        };
        if let Some(file) = file.clone() {
            assert_eq!(
                self.ask(&self.ranges[range], &Query::Publish(file)),
                Answer::Published(true)
            );
        }
        self.engines[*home].write(&[Write::Archived(slice.clone(), file)]).unwrap();
        self.ranges[range].frontier.raise(&slice.span, through);
    }

    fn verify_files(&self, home: usize) {
        let archive = self.archive.clone() as Arc<dyn Archive>;
        self.engines[home].query_archive(&Query::VerifyFiles { scrub: false }, &archive).unwrap();
    }

    /// Flushes an engine, which then evicts what it can.
    fn flush(&self, home: usize) {
        self.verify_files(home);
        self.engines[home].flush().unwrap();
    }

    /// Cuts at a record, or just below a version, even one that has been evicted.
    fn split(&mut self, choice: u64) {
        let Some(item) = self.written.get(choice as usize % self.written.len().max(1)) else {
            return;
        };
        let at = if item.at == Timestamp::MAX { item.at } else { item.at.previous() };
        let cut = Position { key: item.key.clone(), at };
        let place = self.ranges.iter().position(|range| range.span.contains(&cut)).unwrap();
        let left = &mut self.ranges[place];
        if left.span.start < cut {
            let span = Span { start: cut.clone(), end: std::mem::replace(&mut left.span.end, cut) };
            let right = Range { span, home: left.home, frontier: left.frontier.clone() };
            self.ranges.insert(place + 1, right);
        }
    }

    /// As a snapshot does, or else as a merge does.
    fn move_to(&mut self, range: usize, home: usize, is_staged: bool) {
        let (Range { span, home: from, .. }, view, staged) =
            (&self.ranges[range], Handle(1), Handle(2));
        let (source, target) = (&self.engines[*from], &self.engines[home]);
        source.write(&[Write::Pin(view)]).unwrap();
        let (mut chunks, mut next) = (Vec::new(), Some(None));
        while let Some(resume) = next {
            let export = Query::Export { view, span: span.clone(), resume, max_bytes: 200 };
            let Answer::Chunk { chunk, resume } = source.query(&export).unwrap() else { panic!() };
            chunks.push(chunk);
            next = resume.map(Some);
        }
        let parts = export_in_parts(source, view, span, 200).filter(|_| chunks.len() % 2 == 1);
        source.write(&[Write::Release(view), Write::Clear(span.clone())]).unwrap();
        if is_staged {
            let whole = chunks.into_iter().map(|chunk| (SnapshotPart::WHOLE, chunk));
            for (part, chunk) in parts.unwrap_or_else(|| whole.collect()) {
                assert_eq!(
                    target.query(&Query::Stage { area: staged, part, chunk }).unwrap(),
                    Answer::Staged
                );
            }
            let (range, state, clear) = (RangeId(1), Bytes::new(), span.clone());
            target.write(&[Write::Install { range, state, clear, staged }]).unwrap();
        } else {
            let imports = chunks.into_iter().map(Write::Import);
            target
                .write(&Vec::from_iter([Write::Clear(span.clone())].into_iter().chain(imports)))
                .unwrap();
        }
        self.ranges[range].home = home;
    }

    fn merge(&mut self, right: usize) {
        self.move_to(right, self.ranges[right - 1].home, false);
        let Range { span, frontier, .. } = self.ranges.remove(right);
        let left = &mut self.ranges[right - 1];
        left.frontier = left.frontier.within(&left.span);
        left.frontier.raise_to(&frontier, &span);
        left.span.end = span.end;
    }

    fn step(&mut self, kind: u8, choice: u64) {
        let range = (choice >> 8) as usize % self.ranges.len();
        let home = self.ranges[range].home;
        match kind {
            0..8 => (0..8).for_each(|turn| self.transfer(choice.rotate_left(turn * 8))),
            8..16 => {
                self.verify_files(home);
                self.archive(range, choice % 20);
            }
            16..20 => self.flush(home),
            20 => self.engines[home].crash(|unflushed| unflushed),
            21 => self.split(choice),
            22 => self.move_to(range, 1 - home, true),
            23 if range > 0 => self.merge(range),
            _ => self.compare(Timestamp(choice % (self.now + 1)), choice >> 32),
        }
    }

    /// All of a scan, a page at a time.
    fn scan(
        span: &Span,
        at: Timestamp,
        kind: ScanKind,
        ask: impl Fn(&Query) -> Answer,
    ) -> Vec<String> {
        let (mut found, mut sum, mut rest) = (Vec::new(), 0u64, Scan::new(span.clone()));
        let mut is_in_order = true;
        while let Some((span, at, kind)) = rest.step(at, kind) {
            let Answer::Scanned { result, next } = ask(&Query::Scan { span, at, kind }) else {
                panic!()
            };
            let mut add = |key: &Key, at, item: &dyn Debug| {
                found.push((Position { key: key.clone(), at }, format!("{key:?} {item:?}")));
            };
            match rest.advance(result, next) {
                Some(Scanned::Rows(all)) => all.iter().for_each(|(key, it)| add(key, at, it)),
                Some(Scanned::Records(all)) => all.iter().for_each(|(key, it)| add(key, at, it)),
                Some(Scanned::Versions(all)) => {
                    all.iter().for_each(|(key, it)| add(key, it.head.written, it));
                }
                Some(Scanned::History(_, page)) => {
                    for change in Change::decode_each(page.to_vec().into()) {
                        match change.unwrap() {
                            Change::Version(key, it) => add(&key, it.head.written, &it),
                            Change::Record(key, it) => add(&key, Timestamp::MAX, &it),
                            other => panic!("{other:?}"),
                        }
                    }
                }
                Some(Scanned::Checksum(part)) => sum = sum.wrapping_add(part),
                // Only the keys of one period come in order.
                None => is_in_order = false,
                other => panic!("{other:?}"),
            }
        }
        if !is_in_order {
            found.sort();
        }
        found.into_iter().map(|(_, item)| item).chain([sum.to_string()]).collect()
    }

    fn compare(&self, at: Timestamp, choice: u64) {
        let model = |query: &Query| self.model.query(query).unwrap();
        for key in (0..ROWS).map(|row| key(row, 1, "")) {
            let range = self.range_of(&Position { key: key.clone(), at });
            let above = if range.span.end.key == key { range.span.end.at } else { Timestamp::ZERO };
            let history = |limit| Query::History { key: key.clone(), at, above, limit };
            for query in
                [history(1), history(4), history(999), Query::HeadAt { key: key.clone(), at }]
            {
                assert_eq!(self.ask(range, &query), model(&query), "{query:?}");
            }
            let (range, now) = (self.range_of(&Position::of(key.clone())), Query::Head(key));
            assert_eq!(self.engines[range.home].query(&now).unwrap(), model(&now));
        }
        let after = Timestamp(choice % (at.0 + 1));
        let kinds = [
            ScanKind::Rows(2),
            ScanKind::Versions(after),
            ScanKind::Records(after),
            ScanKind::History(after),
            ScanKind::Checksum,
        ];
        for (range, kind) in self.ranges.iter().flat_map(|range| kinds.map(|kind| (range, kind))) {
            let found = Self::scan(&range.span, at, kind, |query| self.ask(range, query));
            assert_eq!(found, Self::scan(&range.span, at, kind, model), "{kind:?} at {at}");
        }
    }

    /// Every old id is known, and no new one needs the archive.
    fn compare_ids(&self) {
        for position in self.written.iter().filter(|position| position.at == Timestamp::MAX) {
            let (range, old) = (self.range_of(position), Query::Record(position.key.clone()));
            assert_eq!(self.ask(range, &old), self.model.query(&old).unwrap());
            assert!(!self.engines[range.home].record_filter().is_absent(&position.key));
            let new = Key::concat(&[&position.key, b"+"]);
            let engine = &self.engines[self.range_of(&Position::of(new.clone())).home];
            assert_eq!(engine.query(&Query::Record(new)).unwrap(), Answer::Record(None));
        }
    }
}

proptest! {
    #[test]
    fn answers_stay_the_same_through_splits_moves_and_merges(
        steps in vec((0..27u8, any::<u64>()), 20..300),
    ) {
        let mut rig = Rig::new();
        steps.into_iter().for_each(|(kind, choice)| rig.step(kind, choice));
        (0..=rig.now).step_by(13).for_each(|at| rig.compare(Timestamp(at), at * 31));
        rig.compare_ids();
    }
}

#[test]
fn only_rows_and_fingerprints_stay_and_what_has_gone_is_an_error_while_the_archive_is_down() {
    const TRANSFERS: u64 = 4000;
    let mut rig = Rig::new();
    for number in 0..TRANSFERS {
        rig.transfer(number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        while number % 100 == 99
            && rig.ranges[0].frontier.pieces(&rig.ranges[0].span)
                != [(Span::of_prefix(1), Timestamp(rig.now))]
        {
            rig.archive(0, 0);
        }
    }
    (0..9).for_each(|_| rig.flush(0));
    let range = &rig.ranges[0];
    let Answer::Size(size) = rig.ask(range, &Query::Measure(range.span.clone())) else { panic!() };
    assert!((5 * TRANSFERS..8 * TRANSFERS).contains(&size.bytes), "{size:?}");

    rig.archive.set_health(ArchiveHealth::Down);
    let (row, now, past) = (key(0, 1, ""), Timestamp(rig.now), Timestamp(500));
    let audit = |at| Query::Scan { span: range.span.clone(), at, kind: ScanKind::Sum };
    for query in [audit(now), Query::Head(row.clone()), Query::Record(key(0, 0, "0-new"))] {
        assert_eq!(rig.ask(range, &query), rig.model.query(&query).unwrap());
    }
    let old_id = Query::Record(rig.written[0].key.clone());
    for query in [audit(past), Query::HeadAt { key: row, at: past }, old_id] {
        assert_eq!(rig.ask(range, &query), Answer::ArchiveFailed(ArchiveFault::Unreachable));
    }
}

#[test]
fn a_restores_history_is_evicted_though_its_runs_also_have_rows_of_today() {
    let mut rig = Rig::new();
    for number in 0..400u64 {
        rig.transfer(number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let head = Head { written: Timestamp(1_000_000 + number), row: None };
        let of_today = Change::Version(Key::new(&[DIRECTORY_PREFIX]), Version::new(head, 0, None));
        rig.engines[0].write(&[Write::Changes(Changes::encode([of_today]))]).unwrap();
    }
    rig.flush(0);
    while rig.ranges[0].frontier.pieces(&Span::of_prefix(1)).iter().any(|it| it.1.0 < rig.now) {
        rig.archive(0, 0);
    }
    (0..9).for_each(|_| rig.flush(0));
    let old_id = Query::Record(rig.written[0].key.clone());
    assert_eq!(rig.engines[0].query(&old_id).unwrap(), Answer::NeedsArchive);
}

/// The table may hold runs, or an index of ids with its list of files.
#[test]
fn an_engine_that_has_lost_a_table_answers_rightly_or_not_at_all() {
    let mut rig = Rig::new();
    for number in 0..600u64 {
        rig.transfer(number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        if number % 100 == 50 {
            (0..30).for_each(|_| rig.archive(0, 0));
            (0..3).for_each(|_| rig.flush(0));
        }
    }
    rig.flush(0);
    let (span, mut queries) = (Span::of_prefix(1), Vec::new());
    for at in (1..=600).step_by(37).map(Timestamp) {
        let after = Timestamp(at.0 / 2);
        let kinds = [ScanKind::Sum, ScanKind::Records(after), ScanKind::Files(after)];
        queries.extend(kinds.map(|kind| Query::Scan { span: span.clone(), at, kind }));
        for key in (0..ROWS).map(|row| key(row, 1, "")) {
            queries.push(Query::History { key: key.clone(), at, above: Timestamp::ZERO, limit: 9 });
            queries.push(Query::HeadAt { key, at });
        }
    }
    queries.extend(rig.written.iter().step_by(2).map(|it| Query::Record(it.key.clone())));
    let archive = rig.archive.clone() as Arc<dyn Archive>;
    let copies = (0..).map(|place| (place, rig.engines[0].clone()));
    for (place, engine) in copies.take_while(|(place, engine)| engine.lose_table(*place)) {
        for query in &queries {
            match engine.query_archive(query, &archive) {
                Ok(answer) => {
                    let expected = rig.engines[0].query_archive(query, &archive).unwrap();
                    assert!(answer == expected, "{query:?} without table {place}");
                }
                Err(error) => assert!(error.is_damage() && !engine.damage().is_empty()),
            }
            if let Query::Record(key) = query {
                assert!(!engine.record_filter().is_absent(key));
            }
        }
    }
}

/// As when each node has a directory of its own, or the leaseholder has the wrong URL.
#[test]
fn a_replica_keeps_the_history_whose_file_is_not_in_its_own_archive() {
    let mut rig = Rig::new();
    (0..400u64).for_each(|number| rig.transfer(number.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    (0..100).for_each(|_| rig.archive(0, 0));
    let shared = std::mem::take(&mut rig.archive);
    (0..9).for_each(|_| rig.flush(0));
    rig.compare_ids();
    rig.compare(Timestamp(200), 0);

    rig.archive = shared;
    (0..9).for_each(|_| rig.flush(0));
    let old_id = Query::Record(rig.written[0].key.clone());
    assert_eq!(rig.engines[0].query(&old_id).unwrap(), Answer::NeedsArchive);
    rig.compare_ids();
}

/// A rig whose history is all in published files, and none of it evicted.
fn all_published() -> Rig {
    let mut rig = Rig::new();
    (0..400u64).for_each(|number| rig.transfer(number.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    (0..100).for_each(|_| rig.archive(0, 0));
    rig
}

#[test]
fn a_file_that_is_damaged_or_deleted_before_the_eviction_is_uploaded_again() {
    let rig = all_published();
    let (files, history) = (rig.archive.files(), rig.archive.history());
    rig.archive.delete(&files[1]);
    files[2..].iter().for_each(|file| rig.archive.damage(file));
    (0..9).for_each(|_| rig.flush(0));

    let old_id = Query::Record(rig.written[0].key.clone());
    assert_eq!(rig.engines[0].query(&old_id).unwrap(), Answer::NeedsArchive);
    assert!(rig.archive.history() == history, "the archive lacks history that has been evicted");
    rig.compare_ids();
    rig.compare(Timestamp(200), 0);
}

/// The engine has only half of each file's span, since the other half has moved away.
#[test]
fn history_stays_while_its_file_is_damaged_and_cannot_be_made_again() {
    let mut rig = Rig::new();
    (0..20u64).for_each(|number| rig.transfer(number.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    rig.archive(0, 0);
    let file = rig.archive.files().remove(0);
    let mut inside = Vec::from_iter(rig.written.iter().filter(|it| file.slice.span.contains(it)));
    inside.sort();
    let middle = rig.written.iter().position(|it| it == inside[inside.len() / 2]).unwrap();
    rig.split(middle as u64);
    rig.move_to(1, 1, true);
    // Until then it retains the other half.
    rig.verify_files(0);
    (0..100).for_each(|turn| rig.archive(turn % 2, 0));
    rig.archive.damage(&file);
    (0..18).for_each(|turn| rig.flush(turn % 2));

    assert!(!rig.archive.undo_damage().is_empty());
    rig.archive.damage(&file);
    rig.compare_ids();
    rig.compare(Timestamp(10), 0);
}

#[test]
fn history_that_has_moved_away_leaves_the_disk_only_once_its_files_are_verified() {
    let mut rig = all_published();
    rig.engines[0].flush().unwrap();
    let (full, history) = (rig.engines[0].stored_bytes(), rig.archive.history());
    rig.move_to(0, 1, true);
    rig.archive.set_health(ArchiveHealth::Down);
    (0..9).for_each(|_| rig.flush(0));
    rig.engines[0].crash(|_| 0);

    rig.archive.set_health(ArchiveHealth::Healthy);
    rig.archive.files().iter().for_each(|file| rig.archive.damage(file));
    (0..3).for_each(|_| rig.flush(0));
    assert!(rig.archive.history() == history, "the files were not made again");
    assert!(rig.engines[0].stored_bytes() < full / 10);
}

#[test]
fn retained_history_leaves_the_disk_once_all_of_its_span_is_known_to_have_no_files() {
    let (mut rig, span) = (Rig::new(), Span::of_prefix(1));
    (0..400u64).for_each(|number| rig.transfer(number.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    let (engine, archive) = (&rig.engines[0], rig.archive.clone() as Arc<dyn Archive>);
    engine
        .write(&[Write::Retain { id: 7, span: span.clone() }, Write::Clear(span.clone())])
        .unwrap();
    (0..9).for_each(|_| rig.flush(0));
    let full = engine.stored_bytes();
    for end in [Position::of(key(3, 0, "")), span.end] {
        engine.crash(|_| 0);
        assert_eq!(engine.stored_bytes(), full);
        let answer = engine.query_archive(&Query::VerifyFiles { scrub: false }, &archive).unwrap();
        let Answer::FilesVerified { mut inquiries, .. } = answer else { panic!() };
        inquiries[0].span.end = end;
        engine.write(&[Write::FilesNamed(inquiries.remove(0).into(), Vec::new())]).unwrap();
        (0..3).for_each(|_| rig.flush(0));
    }
    assert!(engine.stored_bytes() < full / 10);
}

/// The dormant rows lie in a partition of their own, as after a merge.
#[test]
fn retained_history_keeps_the_dormant_rows_that_a_files_checkpoint_has() {
    let mut rig = Rig::new();
    rig.transfer(5 * 64 + 32);
    rig.archive(0, 0);
    rig.split(0);
    rig.move_to(1, 1, true);
    rig.merge(1);
    (0..9).for_each(|_| rig.flush(0));
    for _ in 0..9 {
        rig.transfer(1);
        rig.archive(0, 0);
    }
    assert!(rig.archive.files()[1..].iter().any(|file| file.checkpoint_pages > 0));
    let history = rig.archive.history();
    rig.engines[0].flush().unwrap();
    rig.move_to(0, 1, true);
    rig.archive.files()[1..].iter().for_each(|file| rig.archive.damage(file));
    rig.flush(0);
    assert!(rig.archive.history() == history, "the files were not made again");
}

/// The size of what a merge gathers of a range with these bounds.
fn exported_bytes(engine: &MemoryEngine, start: Position, end: Position) -> usize {
    let (view, span, mut bytes, mut next) = (Handle(1), Span { start, end }, 0, Some(None));
    engine.write(&[Write::Pin(view)]).unwrap();
    while let Some(resume) = next {
        let export = Query::Export { view, span: span.clone(), resume, max_bytes: 1 << 20 };
        let Answer::Chunk { chunk, resume } = engine.query(&export).unwrap() else { panic!() };
        (bytes, next) = (bytes + chunk.len(), resume.map(Some));
    }
    bytes
}

/// A rig in which owner 3 has paid for all transfers, whose records have been evicted.
fn with_a_large_payer() -> Rig {
    let mut rig = Rig::new();
    (0..2000).for_each(|_| rig.transfer(3 * 64 + 1));
    (0..1000).for_each(|_| rig.archive(0, 0));
    (0..9).for_each(|_| rig.flush(0));
    let old_id = Query::Record(rig.written[0].key.clone());
    assert_eq!(rig.engines[0].query(&old_id).unwrap(), Answer::NeedsArchive);
    rig
}

#[test]
fn a_range_that_ends_where_a_payer_begins_carries_none_of_its_ids() {
    let rig = with_a_large_payer();
    let start_of = |owner| Position::of(Key::new(&key(owner, 0, "")[..9]));
    let bytes = exported_bytes(&rig.engines[0], start_of(2), start_of(3));
    assert!(bytes < 1000, "an empty range takes {bytes} bytes");
}

/// A merge takes only so many bytes.
#[test]
fn a_range_whose_ids_are_rebuilt_carries_only_those_of_its_own_records() {
    let rig = with_a_large_payer();
    let [start, end] = ["x", "y"].map(|id| Position::of(key(3, 0, id)));
    let (view, span) = (Handle(2), Span { start: start.clone(), end: end.clone() });
    rig.engines[0].write(&[Write::Pin(view)]).unwrap();
    let rebuild =
        |span, max_ids| rig.ask(&rig.ranges[0], &Query::RebuildIds { view, span, max_ids });
    assert_eq!(rebuild(Span::of_prefix(1), 1000), Answer::Failed);
    assert_eq!(rebuild(span, 0), Answer::IdsRebuilt);
    let bytes = exported_bytes(&rig.engines[0], start, end);
    assert!(bytes < 1000, "an empty range carries all of its payer's ids, in {bytes} bytes");
}

/// The estimate decides whether a merge is tried at all.
#[test]
fn a_range_that_ends_among_a_payers_ids_is_not_measured_as_if_it_had_them_all() {
    let rig = with_a_large_payer();
    let measure = |end: Key| {
        let span = Span { start: Position::of(key(2, 0, "")), end: Position::of(end) };
        let Answer::Size(size) = rig.ask(&rig.ranges[0], &Query::Measure(span)) else { panic!() };
        size.bytes
    };
    assert!(measure(key(3, 0, "0")) < 1000 && measure(key(3, 1, "")) > 10_000);
}

/// An upload has its whole file in memory.
#[test]
fn a_file_is_bounded_however_many_rows_its_range_has() {
    let mut rig = Rig::new();
    let write = |rig: &mut Rig, rows: &mut dyn Iterator<Item = u64>| {
        rig.now += 1;
        let head =
            Head { written: Timestamp(rig.now), row: Some(Row::new(Value::default(), 1, 0)) };
        let version = |row| Change::Version(key(row, 1, ""), Version::new(head.clone(), 1, None));
        let write = [Write::Changes(Changes::encode(rows.map(version)))];
        rig.engines[0].write(&write).unwrap();
        rig.model.write(&write).unwrap();
        (0..100).for_each(|_| rig.archive(0, 0));
    };
    write(&mut rig, &mut (0..2000));
    (0..60).for_each(|turn| write(&mut rig, &mut (turn..2000).step_by(20)));
    let files = rig.archive.files();
    let largest = files.iter().map(|file| file.checkpoint_pages as usize).max().unwrap();
    assert!(largest <= Options::TINY.archive_file_pages, "a checkpoint has {largest} pages");
    assert!(files.iter().any(|file| file.checkpoint_pages > 0 && file.slice.through.0 > 1));

    (0..9).for_each(|_| rig.flush(0));
    [1, 20, 45].into_iter().for_each(|at| rig.compare(Timestamp(at), 0));
}

/// The most pages of the archive that one step of a scan reads.
fn most_pages_in_a_step(rig: &Rig, at: Timestamp, kind: ScanKind) -> u64 {
    let (range, most) = (&rig.ranges[0], std::cell::Cell::new(0));
    rig.archive.take_pages_read();
    Rig::scan(&range.span, at, kind, |query| {
        let answer = rig.ask(range, query);
        most.set(rig.archive.take_pages_read().max(most.get()));
        answer
    });
    most.get()
}

/// A step that outlasts its caller's patience is begun again and again.
#[test]
fn a_scan_of_a_moment_in_a_large_slice_reads_few_pages_in_each_step() {
    let rig = with_a_large_payer();
    let most = most_pages_in_a_step(&rig, Timestamp(1001), ScanKind::Records(Timestamp(1000)));
    assert!((1..=16).contains(&most), "a step read {most} pages");
}

#[test]
fn a_scan_of_many_slices_reads_few_pages_in_each_step() {
    let mut rig = Rig::new();
    for number in 0..200u64 {
        rig.transfer(number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        rig.archive(0, 0);
    }
    (0..9).for_each(|_| rig.flush(0));
    let most = most_pages_in_a_step(&rig, Timestamp(rig.now), ScanKind::Checksum);
    assert!(most <= 50, "a step read a page of every file: {most}");
    rig.compare(Timestamp(rig.now), 0);
}

#[test]
fn a_scan_of_the_rows_at_an_archived_moment_opens_no_file_where_there_are_only_records() {
    let mut rig = with_a_large_payer();
    rig.ranges[0].span =
        Span { start: Position::of(key(3, 0, "")), end: Position::of(key(4, 0, "")) };
    assert_eq!(most_pages_in_a_step(&rig, Timestamp(1000), ScanKind::Rows(1000)), 0);
}

/// The rows take far more room than all the slices after the first.
#[test]
fn a_scan_of_the_rows_at_an_archived_moment_reads_few_pages_in_each_step() {
    let mut rig = Rig::new();
    let write = |rig: &mut Rig, rows: &[u64]| {
        rig.now += 1;
        let row = Some(Row::new(Value::new(&[rig.now as u8; 60]), 1, 0));
        let version = Version::new(Head { written: Timestamp(rig.now), row }, 1, None);
        let changes = rows.iter().map(|row| Change::Version(key(*row, 1, ""), version.clone()));
        let write = [Write::Changes(Changes::encode(changes))];
        rig.engines[0].write(&write).unwrap();
        rig.model.write(&write).unwrap();
        (0..100).for_each(|_| rig.archive(0, 0));
    };
    write(&mut rig, &Vec::from_iter(0..400));
    (0..100).for_each(|_| write(&mut rig, &[0]));
    (0..9).for_each(|_| rig.flush(0));
    let most = most_pages_in_a_step(&rig, Timestamp(100), ScanKind::Rows(1000));
    assert!((1..=20).contains(&most), "a step read {most} pages");
    rig.compare(Timestamp(100), 0);
}

/// As when the first file was withdrawn while the archive was not mounted.
#[test]
fn a_first_upload_is_refused_if_its_slice_turns_out_to_be_published() {
    let mut rig = Rig::new();
    rig.transfer(1);
    let range = &rig.ranges[0];
    let slice = Slice { span: range.span.clone(), after: Timestamp::ZERO, through: Timestamp(1) };
    let upload = |id| rig.ask(range, &Query::Upload { id, slice: slice.clone().into() });
    let Answer::Uploaded { file: Some(file), .. } = upload(1) else { panic!() };
    assert_eq!(rig.ask(range, &Query::Publish(file)), Answer::Published(true));
    assert!(matches!(upload(2), Answer::ArchiveFailed(_)));
}
