//! The engine's specification: one sorted map, against which the real engine is tested.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tally_types::{
    Committed, Head, Key, Position, RangeId, Record, ScanKind, Scanned, Size, Span, Timestamp,
    Version, wire,
};

use crate::{
    Answer, Archive, Change, Engine, Error, Handle, Query, RecordFilter, Result, Sieve,
    SnapshotPart, Write, chunk,
    summary::{self, Checksum, Gathered},
};

/// How many items a scan passes before it stops.
const SCAN_STEP: usize = 100_000;

/// The simplest [`Engine`] that keeps the contract. It shares no layout with the real one.
#[derive(Debug, Default)]
pub struct ModelEngine(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    visible: Data,
    flushed: Data,
    views: BTreeMap<Handle, Data>,
    areas: BTreeMap<Handle, Vec<Bytes>>,
}

impl ModelEngine {
    /// Loses all that was not flushed, and every pinned view and staging area.
    pub fn crash(&self) {
        let mut state = self.0.lock();
        let flushed = std::mem::take(&mut state.flushed);
        *state = State { visible: flushed.clone(), flushed, ..State::default() };
    }
}

impl Engine for ModelEngine {
    fn damage(&self) -> Vec<Position> {
        Vec::new()
    }

    fn write(&self, batch: &[Write]) -> Result<()> {
        let State { visible: data, views, areas, .. } = &mut *self.0.lock();
        for write in batch {
            match write {
                Write::Changes(encoded) => {
                    Change::decode_all(encoded.clone())?.into_iter().for_each(|it| data.change(it))
                }
                Write::Implied(implied) => {
                    Change::all_from(&*implied.0)?.into_iter().for_each(|it| data.change(it))
                }
                Write::State(range, Some(state)) => drop(data.states.insert(*range, state.clone())),
                Write::State(range, None) => drop(data.states.remove(range)),
                Write::Clear(span) => data.clear(span),
                Write::Import(chunk) => data.import(chunk)?,
                Write::Install { range, state, clear, staged } => {
                    data.clear(clear);
                    areas.remove(staged).iter().flatten().try_for_each(|it| data.import(it))?;
                    data.states.insert(*range, state.clone());
                }
                Write::Archived(..) | Write::Retain { .. } | Write::FilesNamed(..) => {}
                Write::Pin(_) | Write::Release(_) => {}
            }
        }
        for write in batch {
            match write {
                Write::Pin(view) => drop(views.insert(*view, data.clone())),
                Write::Release(handle) => drop((views.remove(handle), areas.remove(handle))),
                _ => {}
            }
        }
        Ok(())
    }

    fn flush(&self) -> Result<()> {
        let state = &mut *self.0.lock();
        state.flushed = state.visible.clone();
        Ok(())
    }

    fn query(&self, query: &Query) -> Result<Answer> {
        let State { visible: data, views, areas, .. } = &mut *self.0.lock();
        Ok(match query {
            Query::Head(key) => Answer::Head(data.head_at(key, Timestamp::MAX)),
            Query::Record(key) => Answer::Record(data.record(key)),
            Query::HeadAt { key, at } => Answer::Head(data.head_at(key, *at)),
            Query::History { key, at, above, limit } => {
                let versions = data.history(key, *at).take_while(|v| v.head.written > *above);
                Answer::History(summary::first_page(
                    versions.take(*limit as usize).cloned().collect(),
                ))
            }
            Query::Scan { span, at, kind } => data.scan(span, *at, *kind),
            Query::Garbage { span, horizon, max_bytes } => data.garbage(span, *horizon, *max_bytes),
            Query::Measure(span) => Answer::Size(data.measure(span)),
            Query::Export { view, span, resume, max_bytes } => match views.get(view) {
                Some(view) => view.export(span, resume.as_deref(), *max_bytes)?,
                None => Answer::Failed,
            },
            Query::Stage { chunk, .. } if chunk::verify_checksum(chunk).is_none() => Answer::Failed,
            Query::Stage { area, chunk, .. } => {
                areas.entry(*area).or_default().push(chunk.clone());
                Answer::Staged
            }
            Query::Divide { .. } | Query::Supplement { .. } => Answer::Failed,
            Query::Upload { .. } | Query::Publish(_) | Query::VerifyFiles { .. } => Answer::Failed,
            Query::ListFiles(_) | Query::RebuildIds { .. } => Answer::Failed,
        })
    }

    /// It keeps all history itself.
    fn query_archive(&self, query: &Query, _: &Arc<dyn Archive>) -> Result<Answer> {
        self.query(query)
    }

    fn record_filter(&self) -> Arc<dyn RecordFilter> {
        Arc::new(NoFilter)
    }

    fn recover(&self) -> Result<Vec<(RangeId, Bytes)>> {
        Ok(self.0.lock().visible.states.clone().into_iter().collect())
    }
}

struct NoFilter;

impl RecordFilter for NoFilter {
    fn is_absent(&self, _: &Key) -> bool {
        false
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Item {
    Record(Record),
    Version(Version),
}

#[derive(Clone, Debug, Default)]
struct Data {
    /// Records lie at their key's start, and versions at their timestamp.
    items: BTreeMap<Position, Item>,
    states: BTreeMap<RangeId, Bytes>,
}

impl Data {
    fn change(&mut self, change: Change) {
        match change {
            Change::Version(key, version) => self
                .items
                .insert(Position { key, at: version.head.written }, Item::Version(version)),
            Change::Record(key, record) => {
                self.items.insert(Position::of(key), Item::Record(record))
            }
            Change::Forget { key, written, .. } => {
                self.items.remove(&Position { key, at: written })
            }
        };
    }

    fn clear(&mut self, span: &Span) {
        self.items.retain(|position, _| !span.contains(position));
    }

    fn import(&mut self, chunk: &[u8]) -> Result<()> {
        let damaged = || Error::Corrupt("a chunk's checksum is wrong".into());
        let mut items = chunk::verify_checksum(chunk).ok_or_else(damaged)?;
        while !items.is_empty() {
            let (position, item) = wire::take(&mut items)?;
            self.items.insert(position, item);
        }
        Ok(())
    }

    fn record(&self, key: &Key) -> Option<Record> {
        match self.items.get(&Position::of(key.clone())) {
            Some(Item::Record(record)) => Some(record.clone()),
            _ => None,
        }
    }

    /// A row's versions from `at` down.
    fn history(&self, key: &Key, at: Timestamp) -> impl Iterator<Item = &Version> {
        let [newest, oldest] = [at, Timestamp::ZERO].map(|at| Position { key: key.clone(), at });
        self.items.range(newest..=oldest).filter_map(|(_, item)| match item {
            Item::Version(version) => Some(version),
            Item::Record(_) => None,
        })
    }

    fn head_at(&self, key: &Key, at: Timestamp) -> Head {
        self.history(key, at).next().map(|version| version.head.clone()).unwrap_or_default()
    }

    fn within(&self, span: &Span) -> impl Iterator<Item = (&Position, &Item)> + use<'_> {
        self.items.range(&span.start..(&span.end).max(&span.start))
    }

    fn scan(&self, span: &Span, at: Timestamp, kind: ScanKind) -> Answer {
        let mut gathered = match kind {
            ScanKind::Sum => Gathered::Sums(BTreeMap::new(), 0),
            ScanKind::Rows(limit) => Gathered::Rows(Vec::new(), limit, 0),
            ScanKind::Subtotals(through) => {
                Gathered::Subtotals(tally_types::SubtotalWriter::new(through))
            }
            ScanKind::LastChange(_) => Gathered::LastChange(Timestamp::ZERO),
            ScanKind::Checksum => return self.checksum(span, at),
            ScanKind::ChecksumAfter(_) => return Answer::Failed,
            ScanKind::Files(_) => {
                return Answer::Scanned { result: crate::ArchiveFile::list(&[]), next: None };
            }
            ScanKind::Versions(after) => {
                return self.page(span, Scanned::Versions, |item| match item {
                    Item::Version(it) if after < it.head.written && it.head.written <= at => {
                        Some(it.clone())
                    }
                    _ => None,
                });
            }
            ScanKind::Commits(after) | ScanKind::Digest(after) => {
                let commits =
                    self.within(span).filter_map(|(Position { key, .. }, item)| {
                        match item.clone() {
                            Item::Record(it) => Committed::of_record(key.clone(), it),
                            Item::Version(it) => Committed::of_version(key.clone(), it),
                        }
                    });
                let commits = commits.filter(|it| after < it.timestamp && it.timestamp <= at);
                return Answer::Scanned { result: Scanned::Commits(commits.collect()), next: None };
            }
            ScanKind::History(after) => {
                let counts = |time| after < time && time <= at;
                let changes =
                    self.within(span).filter_map(|(Position { key, .. }, item)| {
                        match item.clone() {
                            Item::Record(it) => {
                                counts(it.timestamp).then(|| Change::Record(key.clone(), it))
                            }
                            Item::Version(it) => {
                                counts(it.head.written).then(|| Change::Version(key.clone(), it))
                            }
                        }
                    });
                let changes = Vec::from_iter(changes);
                let items = changes.len() as u32;
                let encoded = tally_types::Value::new(&crate::Changes::encode(changes));
                return Answer::Scanned { result: Scanned::History(items, encoded), next: None };
            }
            ScanKind::Records(after) => {
                return self.page(span, Scanned::Records, |item| match item {
                    Item::Record(it) if after < it.timestamp && it.timestamp <= at => {
                        Some(it.clone())
                    }
                    _ => None,
                });
            }
        };
        let is_row = |(_, item): &(&Position, &Item)| matches!(item, Item::Version(_));
        // A row that the span cuts can have its version as of `at` outside the span.
        let cut = [&span.start, &span.end].into_iter().filter(|it| it.at != Timestamp::MAX);
        let rows = self.within(span).filter(is_row).map(|(position, _)| position).chain(cut);
        let rows = rows.map(|position| &position.key).filter(|key| span.contains_at(key, at));
        for (passed, key) in BTreeSet::from_iter(rows).into_iter().enumerate() {
            if passed == SCAN_STEP || gathered.is_full() {
                let next = Position::of(key.clone()).max(span.start.clone());
                return Answer::Scanned { result: gathered.finish(), next: Some(next) };
            }
            let head = self.head_at(key, at);
            gathered.add(key, head.written, head.row.as_ref());
        }
        Answer::Scanned { result: gathered.finish(), next: None }
    }

    fn page<T>(
        &self,
        span: &Span,
        result: fn(Vec<(Key, T)>) -> Scanned,
        pick: impl Fn(&Item) -> Option<T>,
    ) -> Answer {
        let mut items = self.within(span);
        let picked = (items.by_ref().take(SCAN_STEP))
            .filter_map(|(position, item)| Some((position.key.clone(), pick(item)?)));
        let result = result(picked.collect());
        Answer::Scanned { result, next: items.next().map(|(position, _)| position.clone()) }
    }

    fn checksum(&self, span: &Span, at: Timestamp) -> Answer {
        let mut checksum = Checksum::up_to(at);
        for (passed, (position, item)) in self.within(span).enumerate() {
            if passed >= SCAN_STEP && checksum.may_stop_at(&position.key) {
                return Answer::Scanned { result: checksum.finish(), next: Some(position.clone()) };
            }
            match item {
                Item::Version(version) => checksum.add_version(&position.key, version),
                Item::Record(record) => checksum.add_record(&position.key, record),
            }
        }
        Answer::Scanned { result: checksum.finish(), next: None }
    }

    fn garbage(&self, span: &Span, horizon: Timestamp, max_bytes: usize) -> Answer {
        let mut sieve = Sieve::new(&span.start, horizon, max_bytes);
        let next = self.within(span).find_map(|(position, item)| match item {
            Item::Version(version) => sieve.add(&position.key, &version.head),
            _ => None,
        });
        sieve.finish(next)
    }

    fn measure(&self, span: &Span) -> Size {
        let weigh = |item: (&Position, &Item)| (item.0.clone(), wire::encode(&item).len() as u64);
        summary::size(&self.within(span).map(weigh).collect::<Vec<_>>())
    }

    fn export(&self, span: &Span, resume: Option<&[u8]>, max_bytes: usize) -> Result<Answer> {
        let start = resume.map_or(Ok(span.start.clone()), wire::decode)?;
        let (mut contents, mut items) = (Vec::new(), self.within(&Span { start, ..span.clone() }));
        for item in items.by_ref() {
            wire::append(&item, &mut contents);
            if contents.len() >= max_bytes {
                break;
            }
        }
        let resume = items.next().map(|(position, _)| wire::encode(position).into());
        Ok(Answer::Chunk { chunk: chunk::with_checksum(contents), resume })
    }
}

/// For tests: the chunks of a span that `engine` has divided, if it can. The parts take turns, last first.
pub fn export_in_parts(
    engine: &dyn Engine,
    view: Handle,
    span: &Span,
    max_bytes: usize,
) -> Option<Vec<(SnapshotPart, Bytes)>> {
    let Ok(Answer::Parts(starts)) = engine.query(&Query::Divide { view, span: span.clone() })
    else {
        return None;
    };
    let count = starts.len() as u8;
    let (mut unfinished, mut chunks) = (VecDeque::from_iter((0..count).zip(starts)), Vec::new());
    while let Some((number, resume)) = unfinished.pop_back() {
        let export = Query::Export { view, span: span.clone(), resume: Some(resume), max_bytes };
        let Ok(Answer::Chunk { chunk, resume }) = engine.query(&export) else {
            panic!("{export:?}")
        };
        chunks.push((SnapshotPart { number, count }, chunk));
        resume.into_iter().for_each(|resume| unfinished.push_front((number, resume)));
    }
    Some(chunks)
}
