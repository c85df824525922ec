//! Reads of spans: audits, listings, checksums and garbage.

use std::{collections::BTreeMap, mem, ops::ControlFlow, sync::Arc};

use tally_types::{Committed, Key, Position, ScanKind, Scanned, Span, Timestamp, Value};

use super::{
    cursor::{Merge, Wanted},
    page::{Entry, PageWriter, VersionRef},
    run::Run,
    view::{View, after},
};
use crate::{
    Answer, ArchiveFile, Change, Result, Sieve,
    summary::{Checksum, Gathered},
};

/// A list of versions or records is full once they take about this much.
const MAX_LIST_BYTES: usize = 256 << 10;
/// Passing over a section takes about as long as listing this many entries.
const ENTRIES_PER_SECTION: usize = 4096;
/// What a listed version or record takes besides its keys and values.
const ITEM_BYTES: usize = 24;

/// Whether a walk goes on. If it stops, the entry that was just offered has not been used.
pub type Flow = ControlFlow<()>;

impl View {
    /// Offers `visit` each wanted entry in `span` that is on the disk, in order, with the bytes that
    /// it takes. Returns the position at which `visit` stopped, if it did.
    pub fn walk(
        &self,
        span: &Span,
        wanted: Wanted,
        mut visit: impl FnMut(&[u8], Entry, u64) -> Flow,
    ) -> Result<Option<Position>> {
        for (partition, part) in self.layout.within(span) {
            let runs = self.history_runs(partition, None);
            if let Some(stop) = walk_runs(&runs, &part, wanted, &mut visit)? {
                return Ok(Some(stop));
            }
        }
        Ok(None)
    }

    /// As [`Self::walk`], but with what has been evicted too. It may stop by itself, to keep the
    /// query short.
    fn walk_all(
        &self,
        span: &Span,
        wanted: Wanted,
        mut visit: impl FnMut(&[u8], Entry, u64) -> Flow,
    ) -> Result<Option<Position>> {
        self.walk_pieces(span, wanted, |runs, piece| walk_runs(runs, piece, wanted, &mut visit))
    }

    /// Gives `walk` each piece of the span with its runs, the archive's too, until that says where it stopped.
    fn walk_pieces(
        &self,
        span: &Span,
        wanted: Wanted,
        mut walk: impl FnMut(&[Arc<Run>], &Span) -> Result<Option<Position>>,
    ) -> Result<Option<Position>> {
        let step =
            Span { start: span.start.clone(), end: self.end_of_archived_step(span, wanted)? };
        for (partition, mut rest) in self.layout.within(&step) {
            while rest.start < rest.end {
                let mut runs = self.history_runs(partition, None);
                let end = self.add_archived_history((partition, &rest), wanted, &mut runs)?;
                let piece = Span { start: mem::replace(&mut rest.start, end.clone()), end };
                if let Some(stop) = walk(&runs, &piece)? {
                    return Ok(Some(stop));
                }
            }
        }
        Ok((step.end < span.end).then_some(step.end))
    }

    pub fn scan(&self, span: &Span, at: Timestamp, kind: ScanKind) -> Result<Answer> {
        let since = |after: Timestamp| Wanted { from: after.next(), through: at, ..Wanted::ALL };
        let wanted = match kind {
            ScanKind::Sum => return self.rows(span, at, Gathered::Sums(BTreeMap::new(), 0)),
            ScanKind::Rows(it) => return self.rows(span, at, Gathered::Rows(Vec::new(), it, 0)),
            ScanKind::Subtotals(through) => {
                return self.rows(
                    span,
                    at,
                    Gathered::Subtotals(tally_types::SubtotalWriter::new(through)),
                );
            }
            ScanKind::LastChange(_) => {
                return self.rows(span, at, Gathered::LastChange(Timestamp::ZERO));
            }
            ScanKind::Files(after) => return self.list_files(span, after),
            ScanKind::Checksum => Wanted { through: at, ..Wanted::ALL },
            ScanKind::Versions(it) => Wanted { records: false, ..since(it) },
            ScanKind::Records(it) => Wanted { versions: false, ..since(it) },
            ScanKind::Commits(it)
            | ScanKind::History(it)
            | ScanKind::Digest(it)
            | ScanKind::ChecksumAfter(it) => since(it),
        };
        match self.periods(span, wanted) {
            Some(periods) => Ok(periods),
            None if kind.is_checksum() => self.checksum(span, wanted),
            None if matches!(kind, ScanKind::History(_)) => self.pack(span, wanted),
            None => self.list(span, wanted),
        }
    }

    fn rows(&self, span: &Span, at: Timestamp, mut gathered: Gathered) -> Result<Answer> {
        let next = self.gather(span, at, &mut gathered)?;
        Ok(Answer::Scanned { result: gathered.finish(), next })
    }

    /// Gives `rows` each row of the span as of `at`. Returns where it stopped, if that is short of
    /// the span's end.
    fn gather(&self, span: &Span, at: Timestamp, rows: &mut Gathered) -> Result<Option<Position>> {
        let (mut from, mut passed) = (span.start.clone(), 0);
        let mut archived_pages = self.max_archived_pages();
        let mut is_done = |rows: &Gathered| {
            passed += 1;
            passed > self.options.scan_step || rows.is_full()
        };
        loop {
            // A row whose history is cut, by the span or between partitions, is read by itself.
            if from.at != Timestamp::MAX {
                if span.contains_at(&from.key, at) {
                    if is_done(rows) {
                        return Ok(Some(Position::of(from.key).max(span.start.clone())));
                    }
                    let head = self.head_at(&from.key, at)?;
                    rows.add(&from.key, head.written, head.row.as_ref());
                }
                from = after(&from.key);
            }
            if from >= span.end {
                return Ok(None);
            } else if archived_pages == 0 {
                return Ok(Some(from));
            }
            let partition = self.layout.find(&from.key, from.at);
            let part = Span { start: from, end: (&partition.span.end).min(&span.end).clone() };
            let mut runs = self.runs_as_of(partition, None, at);
            let end =
                self.add_archived_as_of((partition, &part), at, &mut archived_pages, &mut runs)?;
            let whole_rows = Span { end: Position::of(end.key.clone()), ..part };
            let mut merge = Merge::open(&runs, &whole_rows, Wanted::heads_at(at))?;
            while let Some(newest) = merge.skip_forgotten()?.peek() {
                if is_done(rows) {
                    return Ok(Some(Position::of(Key::new(newest.key()))));
                }
                rows.add(newest.key(), newest.time(), newest.row());
                merge.skip_row()?;
            }
            if end == Position::last() {
                return Ok(None);
            }
            from = end;
        }
    }

    /// Lists versions or records, whichever are wanted. If both are, it lists what is committed.
    fn list(&self, span: &Span, wanted: Wanted) -> Result<Answer> {
        let (mut versions, mut records, mut bytes) = (Vec::new(), Vec::new(), 0);
        let step = Span { start: span.start.clone(), end: self.end_of_step(span, wanted) };
        let next = self.walk_all(&step, wanted, |key, entry, _| {
            if bytes >= MAX_LIST_BYTES || versions.len() + records.len() >= self.options.scan_step {
                return Flow::Break(());
            }
            // Most versions are a transaction's, whose record stands for them.
            if let Entry::Version(VersionRef { cause: Some(_), tied: [], .. }) = entry
                && wanted.records
            {
                return Flow::Continue(());
            }
            bytes += key.len() + ITEM_BYTES;
            match entry.to_change(key) {
                Change::Version(key, version) => {
                    let causes = version.writes().filter_map(|(_, cause)| cause);
                    bytes += causes.map(|cause| cause.len()).sum::<usize>();
                    bytes += version.head.row.as_ref().map_or(0, |row| row.bytes());
                    versions.push((key, version));
                }
                Change::Record(key, record) => {
                    bytes += record.memo.len();
                    records.push((key, record));
                }
                Change::Forget { .. } => {}
            }
            Flow::Continue(())
        })?;
        let result = match (wanted.versions, wanted.records) {
            (true, false) => Scanned::Versions(versions),
            (false, _) => Scanned::Records(records),
            (true, true) => {
                let writes = versions.into_iter().map(|(key, it)| Committed::of_version(key, it));
                let records = records.into_iter().map(|(key, it)| Committed::of_record(key, it));
                Scanned::Commits(writes.chain(records).flatten().collect())
            }
        };
        let next = next.or((step.end < span.end).then_some(step.end));
        Ok(Answer::Scanned { result, next })
    }

    /// Lists what is wanted as one large page, which spares building each entry.
    fn pack(&self, span: &Span, wanted: Wanted) -> Result<Answer> {
        let (mut page, mut items) = (PageWriter::default(), 0);
        let step = Span { start: span.start.clone(), end: self.end_of_step(span, wanted) };
        let next = self.walk_pieces(&step, wanted, |runs, piece| {
            let mut merge = Merge::open(runs, piece, wanted)?;
            while let Some(entry) = merge.skip_forgotten()?.peek() {
                if page.bytes() >= MAX_LIST_BYTES || items == self.options.scan_step {
                    return Ok(Some(Position { key: Key::new(entry.key()), at: entry.at() }));
                }
                page.add_packed(&entry.packed());
                items += 1;
                merge.advance()?;
            }
            Ok(None)
        })?;
        let next = next.or((step.end < span.end).then_some(step.end));
        Ok(Answer::Scanned {
            result: Scanned::History(items as u32, Value::new(page.encoded())),
            next,
        })
    }

    fn list_files(&self, span: &Span, after: Timestamp) -> Result<Answer> {
        let (parts, mut files) = (Vec::from_iter(self.layout.within(span)), BTreeMap::new());
        for (partition, part) in &parts {
            if partition.catalog.indexes.iter().any(|index| index.is_lost) {
                return Err(crate::Error::Corrupt("an index of ids is lost".into()));
            }
            let later = partition.catalog.files(part).filter(|file| file.slice.through > after);
            files.extend(later.map(|file| (file.id, file)));
        }
        let result = ArchiveFile::list(&Vec::from_iter(files.into_values()));
        Ok(Answer::Scanned { result, next: None })
    }

    /// How far into `span` one query for a list may go. A run is sorted by position, so a narrow
    /// span of time can take a whole epoch's decoding and never fill a list.
    fn end_of_step(&self, span: &Span, wanted: Wanted) -> Position {
        let max_sections = (self.options.scan_step / ENTRIES_PER_SECTION).max(4);
        let ends = self.layout.within(span).flat_map(|(partition, part)| {
            let runs = partition.runs.iter();
            let runs = runs.filter(move |run| !run.is_checkpoint() && wanted.may_be_in(run));
            runs.filter_map(move |run| {
                let beyond = run.sections.overlapping(&part).nth(max_sections)?;
                Some(&run.sections.items[beyond].first)
            })
        });
        ends.min().unwrap_or(&span.end).clone()
    }

    fn checksum(&self, span: &Span, wanted: Wanted) -> Result<Answer> {
        let (mut checksum, mut passed) = (Checksum::up_to(wanted.through), 0);
        let next = self.walk_all(span, wanted, |key, entry, _| {
            if passed >= self.options.scan_step && checksum.may_stop_at(&Key::new(key)) {
                return Flow::Break(());
            }
            passed += 1;
            match entry.to_change(key) {
                Change::Version(key, version) => checksum.add_version(&key, &version),
                Change::Record(key, record) => checksum.add_record(&key, &record),
                Change::Forget { .. } => {}
            }
            Flow::Continue(())
        })?;
        Ok(Answer::Scanned { result: checksum.finish(), next })
    }

    pub fn garbage(&self, span: &Span, horizon: Timestamp, max_bytes: usize) -> Result<Answer> {
        let (mut sieve, mut next) = (Sieve::new(&span.start, horizon, max_bytes), None);
        self.walk(span, Wanted::versions_through(Timestamp::MAX), |key, entry, _| {
            if let Change::Version(key, version) = entry.to_change(key) {
                next = sieve.add(&key, &version.head);
            }
            if next.is_some() { Flow::Break(()) } else { Flow::Continue(()) }
        })?;
        Ok(sieve.finish(next))
    }
}

pub fn walk_runs(
    runs: &[Arc<Run>],
    span: &Span,
    wanted: Wanted,
    visit: &mut impl FnMut(&[u8], Entry, u64) -> Flow,
) -> Result<Option<Position>> {
    let mut merge = Merge::open(runs, span, wanted)?;
    while let Some(first) = merge.skip_forgotten()?.peek() {
        let (bytes, at) = (first.bytes(), first.at());
        let (key, entry) = merge.decode().expect("it was just seen");
        if visit(key, entry, bytes).is_break() {
            return Ok(Some(Position { key: Key::new(key), at }));
        }
        merge.advance()?;
    }
    Ok(None)
}
