//! The storage engine: a log-structured merge tree (O'Neil, Cheng, Gawlick and O'Neil, [The
//! Log-Structured Merge-Tree][lsm], 1996) that is partitioned by time.
//!
//! A ledger's history never changes, and arrives in order of time. So, unlike the usual tree, this
//! one stops merging: history is cut into *epochs*, and a sealed epoch's few runs stay for good.
//! Each epoch ends with a *checkpoint*, a run with every row as it then stood, much as a time split
//! does in Lomet and Salzberg's [time-split B-tree][tsb] (1989).
//!
//! ```text
//!  oldest                                                                          newest
//!  ┌─────────────┐┌──┐┌───┐┌───┐┌───┐┌──┐┌──────┐┌───┐┌───┐   ┌┐┌┐┌┐┌┐┌┐┌┐┌┐
//!  │     run     ││cp││run││run││run││cp││ run  ││run││run│   ││││││││││││││  ◀── write
//!  └─────────────┘└──┘└───┘└───┘└───┘└──┘└──────┘└───┘└───┘   └┘└┘└┘└┘└┘└┘└┘
//!  └─ a sealed epoch ┘└──── another ────┘└ the open epoch ┘   the write buffer
//!  └─────────────────── in a BlockStore ───────────────────┘   └─ in memory ─┘
//! ```
//!
//! Every run is sorted by [position](tally_types::Position), and knows its span of time.
//!
//! | Read | Goes through |
//! |---|---|
//! | A row or an audit, now or at any past moment | The last checkpoint before that moment, and the runs from there up to it |
//! | A statement | The runs from that moment back, until the page is full; filters skip those without the row |
//! | Whether an id has a record | A few [`levels`] of old ids, and the filters of newer [`groups`] and runs, unless the id is above all of theirs |
//! | The history of a span of time | The runs that overlap that span |
//!
//! Only speed rests on the order of arrival. A replica that catches up, or a restore, writes old
//! timestamps into new runs, and reads then find them there.
//!
//! # Durability
//!
//! A flush merges the write buffer into a run, and then saves a *manifest*, which lists the runs
//! and holds the ranges' states as of the buffer's last batch. Nothing else is ever overwritten, so
//! a crash leaves the engine at its last manifest. Tables that the manifest does not name are
//! removed at the next start.
//!
//! # The archive
//!
//! A slice of old history is copied to an object store by an [`upload`]. Once its range has agreed
//! on the file, each replica lists that in its [`catalog`]. Later an [`eviction`] drops the history
//! from the runs, just after a [`scrub`] has found the file whole. Each row's last version stays,
//! and each record leaves a fingerprint in an [`id_index`]. Reads of what has gone are in
//! [`archived`]. History that is cleared is [`retained`] until the scrub has found its file whole too.
//!
//! # The modules
//!
//! From the bottom: [`page`] is the codec, which writes to a [`sink`], [`run`] indexes pages, and [`table`] stores them.
//! A [`sorter`] makes a [`batch`] of each write, and a [`batch_merge`] reads many at once, both in [`order`].
//! [`buffer`] and [`layout`] say which runs there are. [`view`], [`records`], [`scan`] and [`measure`] answer queries through
//! [`cursor`]s, while [`compaction`] and a [`snapshot`]'s [`area`] write new runs. [`damage`] lists the
//! places that cannot be read. Filters, page indexes and rows' [`heads`] stay [`resident`] until a [`sweep`] evicts them.
//!
//! # Left out
//!
//! Threads and files. The owner calls [`PagedEngine::compact`] when it suits, and a [`BlockStore`]
//! keeps the blocks: RocksDB in a server, and a map in the simulator.
//!
//! [lsm]: https://doi.org/10.1007/s002360050048
//! [tsb]: https://doi.org/10.1145/67544.66956

mod archived;
mod area;
mod batch;
mod batch_merge;
mod buffer;
mod catalog;
mod compaction;
mod cursor;
mod damage;
mod eviction;
mod extent;
mod filter;
mod groups;
mod heads;
mod id_index;
mod key_codec;
mod layout;
mod levels;
mod measure;
mod options;
mod order;
mod overlap;
pub(crate) mod page;
mod rebuild;
mod records;
mod resident;
mod retained;
mod run;
mod scan;
mod scrub;
mod sink;
mod snapshot;
mod sorter;
mod stored_pages;
mod sweep;
mod table;
mod upload;
pub mod varint;
mod view;

use std::{
    collections::BTreeMap,
    mem,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tally_types::{Key, Position, RangeId, Span, Timestamp};

use self::{
    area::{Area, Written},
    buffer::Buffer,
    catalog::CatalogWriter,
    groups::{Group, Grouper},
    layout::{Layout, Manifest},
    page::PageReader,
    retained::Cleared,
    run::Run,
    scrub::Verified,
    snapshot::Chunk,
    sweep::{RESIZE_STEPS, Sweep},
    table::Tables,
    view::View,
};
pub use self::{
    batch::SharedRow,
    compaction::Compaction,
    key_codec::{IdCodec, KeptName, PackedKey},
    options::Options,
    sorter::Sorter,
    table::{Access, BlockStore},
};
use crate::{Answer, Archive, Engine, Error, Handle, Query, RecordFilter, Result, Write};

type States = BTreeMap<RangeId, Bytes>;

/// An [`Engine`] that packs history into pages, over any [`BlockStore`].
///
/// Its locks are taken in the order of its fields.
pub struct PagedEngine {
    /// What the manifest says. A flush holds this lock from start to end.
    durable: Mutex<(Arc<Layout>, States)>,
    grouper: Mutex<Grouper>,
    /// Whoever changes `view` holds this lock.
    writer: Mutex<Writer>,
    view: Arc<RwLock<Arc<View>>>,
    pinned: Mutex<BTreeMap<Handle, Arc<View>>>,
    areas: Mutex<BTreeMap<Handle, Arc<Mutex<Area>>>>,
    /// Each compaction uses these up, so no eviction rests on an old verification.
    verified: Mutex<Verified>,
    tables: Arc<Tables>,
}

/// What a flush has stored.
struct Flushed {
    run: Arc<Run>,
    /// The spans that need the run.
    spans: Vec<Span>,
    group: Option<Group>,
}

/// The next view, in the making.
struct Writer {
    view: View,
    states: States,
    /// Changes that are not in the write buffer yet.
    changes: Sorter,
    reader: PageReader,
    /// No history after this is archived, in any partition.
    archived_through: Timestamp,
    /// What has been cleared, for as long as its replacement may be about to come.
    cleared: Vec<Cleared>,
}

impl PagedEngine {
    /// Opens the engine that is in `store`, or starts one.
    pub fn open(store: Arc<dyn BlockStore>, mut options: Options) -> Result<Self> {
        let manifest = match store.manifest()? {
            Some(manifest) => Manifest::decode(&manifest)?,
            None => Manifest::new(options.hash_seed, &Layout::default(), &States::new()),
        };
        options.hash_seed = manifest.hash_seed;
        let found = store.tables()?;
        let next_id = found.iter().chain(manifest.tables.keys()).max().map_or(1, |last| last + 1);
        let tables = Tables::new(store, options, next_id);
        let orphans: Vec<_> = found.iter().filter(|it| !manifest.tables.contains_key(it)).collect();
        let (layout, states) = manifest.open(&tables)?;
        // This cannot wait for a flush, which would fail if these tables have filled the disk.
        orphans.into_iter().try_for_each(|table| tables.store.remove(*table))?;

        let layout = Arc::new(layout);
        let buffers = vec![Arc::new(Buffer::new(&options))];
        let (next_batch, weighed, archive) = Default::default();
        let view =
            View { options, layout: Arc::clone(&layout), buffers, next_batch, weighed, archive };
        Ok(Self {
            durable: Mutex::new((Arc::clone(&layout), states.clone())),
            view: Arc::new(RwLock::new(Arc::new(view.clone()))),
            writer: Mutex::new(Writer {
                view,
                states,
                changes: Sorter::new(options),
                reader: PageReader::default(),
                archived_through: layout.archived_through(),
                cleared: Vec::new(),
            }),
            grouper: Mutex::default(),
            pinned: Mutex::default(),
            areas: Mutex::default(),
            verified: Mutex::default(),
            tables,
        })
    }

    /// The ranges' states in a [saved manifest](BlockStore::save_manifest).
    pub fn states_in(manifest: &[u8]) -> Result<Vec<(RangeId, Vec<u8>)>> {
        Ok(Manifest::decode(manifest)?.states)
    }

    /// Whether the write buffer is full, or retained runs can go. The owner should then flush,
    /// before a write has to.
    pub fn wants_flush(&self) -> bool {
        self.is_buffer_over(1) || self.view().layout.retained.iter().any(|it| !it.is_needed())
    }

    fn is_buffer_over(&self, times: usize) -> bool {
        let (view, options) = (self.view(), &self.tables.options);
        let (batches, bytes) = view.buffers.last().expect("there always is one").size();
        batches >= times * options.buffer_batches || bytes as usize >= times * options.buffer_bytes
    }

    /// Does the most pressing compaction, if any is due. That can take many seconds, and holds up
    /// nothing. It has no effect until it is given to [`Self::commit`].
    pub fn compact(&self) -> Result<Option<Compaction>> {
        self.tend_filters()?;
        let noted = self.tables.damage.noted();
        match self.compact_sound_partitions() {
            // The next call leaves that partition out.
            Err(error) if error.is_damage() && self.tables.damage.noted() > noted => Ok(None),
            result => result,
        }
    }

    fn compact_sound_partitions(&self) -> Result<Option<Compaction>> {
        let damage = &self.tables.damage;
        let (durable, layout) = {
            let durable = self.durable.lock();
            (Arc::clone(&durable.0), Arc::clone(&self.view().layout))
        };
        let verified = mem::take(&mut *self.verified.lock());
        if let Some(eviction) =
            Compaction::evict(&damage.leave_out(&durable), &verified, &self.tables)?
        {
            return Ok(Some(eviction));
        }
        match Compaction::run(&damage.leave_out(&layout), &self.tables)? {
            None => Compaction::level(&durable, &layout, &self.tables),
            done => Ok(done),
        }
    }

    /// Evicts what is not needed in memory or does not fit there, and makes the levels' missing filters.
    fn tend_filters(&self) -> Result<()> {
        for _ in 0..=RESIZE_STEPS {
            let may_have_more = self.sweep(|layout| Sweep::of(layout, &self.tables.memory));
            let levels = self.view().layout.levels.clone();
            levels.into_iter().try_for_each(|level| level.make_missing_filters())?;
            if !may_have_more {
                break;
            }
        }
        Ok(())
    }

    /// Evicts all rows' heads from memory, so that tests can have reads go to the store.
    pub fn evict_heads(&self) {
        self.sweep(Sweep::of_heads);
    }

    /// Returns whether it evicted any filter of ids.
    fn sweep(&self, choose: impl FnOnce(&Layout) -> Option<Sweep>) -> bool {
        let mut durable = self.durable.lock();
        let Some(sweep) = choose(&self.view().layout) else { return false };
        self.change_view(|view| sweep.apply_to(Arc::make_mut(&mut view.layout)));
        sweep.apply_to(Arc::make_mut(&mut durable.0));
        sweep.evicts_id_filters()
    }

    /// Lets a compaction take effect, and frees the space of what it replaced.
    pub fn commit(&self, compaction: Compaction) -> Result<()> {
        let mut durable = self.durable.lock();
        self.change_view(|view| compaction.apply_to(Arc::make_mut(&mut view.layout)));
        let (mut layout, states) = durable.clone();
        compaction.apply_to(Arc::make_mut(&mut layout));
        layout.link_levels();
        drop(compaction);
        self.save(&mut durable, (layout, states))
    }

    /// Frees the space of what a compaction that failed had written.
    pub fn remove_unused(&self) -> Result<()> {
        self.tables.remove_unused()
    }

    /// How many pinned views and staging areas there are, so that tests can find leaks.
    pub fn open_handles(&self) -> usize {
        let pinned = self.pinned.lock().len();
        pinned + self.areas.lock().len()
    }

    fn view(&self) -> Arc<View> {
        Arc::clone(&self.view.read())
    }

    fn change_view(&self, change: impl FnOnce(&mut View)) {
        let mut writer = self.writer.lock();
        change(&mut writer.view);
        self.publish(&writer);
    }

    fn publish(&self, writer: &Writer) -> Arc<View> {
        let view = Arc::new(writer.view.clone());
        // The old view may be the last to hold a buffer, so it is dropped outside the lock.
        let _old = mem::replace(&mut *self.view.write(), Arc::clone(&view));
        view
    }

    /// The tables that only the old manifest names must outlive it, so it is dropped last.
    fn save(&self, durable: &mut (Arc<Layout>, States), new: (Arc<Layout>, States)) -> Result<()> {
        let manifest = Manifest::new(self.tables.options.hash_seed, &new.0, &new.1);
        self.tables.store.save_manifest(&manifest.encode())?;
        *durable = new;
        self.tables.remove_unused()
    }

    /// Merges all of a view's batches into a stored run.
    fn store_batches(&self, view: &View) -> Result<Option<Flushed>> {
        if view.next_batch == view.buffers[0].first {
            return Ok(None);
        }
        let (partitions, mut grouper) = (view.layout.partitions().iter(), self.grouper.lock());
        let inputs = partitions.map(|partition| (&partition.span, view.batches(partition, None)));
        grouper.begin_flush();
        let (run, spans) =
            compaction::pack(inputs, &self.tables, |key, id| grouper.add(key, id, &view.options))?;
        let group = grouper.end_flush(&run, &view.layout, &self.tables)?;
        Ok(Some(Flushed { run, spans, group }))
    }

    fn apply(&self, write: &Write, writer: &mut Writer) -> Result<()> {
        match write {
            Write::Changes(encoded) => writer.add(|writer| writer.add_page(encoded))?,
            Write::Implied(it) => writer.add(|writer| Ok(it.0.add_to(&mut writer.changes)?))?,
            Write::State(range, Some(state)) => drop(writer.states.insert(*range, state.clone())),
            Write::State(range, None) => drop(writer.states.remove(range)),
            Write::Clear(span) => writer.clear(span, |_| Vec::new()),
            Write::Import(chunk) => {
                let damaged = || Error::Corrupt("a chunk's checksum is wrong".into());
                writer.import(&Chunk::open(chunk)?.ok_or_else(damaged)?, &self.tables)?;
            }
            Write::Install { range, state, clear, staged } => {
                let area = self.areas.lock().remove(staged).unwrap_or_default();
                let area = mem::take(&mut *area.lock());
                writer.install(clear, area, &self.tables)?;
                writer.states.insert(*range, state.clone());
            }
            Write::Archived(slice, file) => {
                Arc::make_mut(&mut writer.view.layout).note_archived(slice, file.as_ref());
            }
            Write::Retain { id, span } => {
                writer.end_batch();
                for cleared in Cleared::all_in(&writer.view, span) {
                    let retained = cleared.retain_for_inquiry(*id, &self.tables)?;
                    Arc::make_mut(&mut writer.view.layout).retained.extend(retained.map(Arc::new));
                }
            }
            Write::FilesNamed(inquiry, files) => {
                writer.view.layout.retained.iter().for_each(|it| it.hear(inquiry, files));
            }
            Write::Pin(_) | Write::Release(_) => {}
        }
        if matches!(write, Write::Import(_) | Write::Install { .. } | Write::Archived(..)) {
            writer.archived_through = writer.view.layout.archived_through();
        }
        Ok(())
    }

    fn answer(&self, view: &View, query: &Query) -> Result<Answer> {
        self.try_to_answer(view, query).inspect_err(|error| {
            query.start().inspect(|start| self.tables.damage.note(error, start));
        })
    }

    /// Answers from a pinned view, with the archive if `current` has it.
    fn with_pinned(
        &self,
        handle: Handle,
        current: &View,
        answer: impl FnOnce(&View) -> Result<Answer>,
    ) -> Result<Answer> {
        let Some(pinned) = self.pinned.lock().get(&handle).cloned() else {
            return Ok(Answer::Failed);
        };
        answer(&View { archive: current.archive.clone(), ..View::clone(&pinned) })
    }

    fn try_to_answer(&self, view: &View, query: &Query) -> Result<Answer> {
        match query {
            Query::Head(key) => view.head_at(key, Timestamp::MAX).map(Answer::Head),
            Query::Record(key) => view.record(key).map(Answer::Record),
            Query::HeadAt { key, at } => view.head_at(key, *at).map(Answer::Head),
            Query::History { key, at, above, limit } => {
                view.history(key, *at, *above, *limit as usize).map(Answer::History)
            }
            Query::Scan { span, at, kind } => view.scan(span, *at, *kind),
            Query::Garbage { span, horizon, max_bytes } => view.garbage(span, *horizon, *max_bytes),
            Query::Measure(span) => view.measure(span).map(Answer::Size),
            Query::Divide { view: handle, span } => {
                self.with_pinned(*handle, view, |it| it.divide(span))
            }
            Query::Export { view: handle, span, resume, max_bytes } => {
                self.with_pinned(*handle, view, |it| {
                    it.export(span, resume.as_deref(), *max_bytes, &self.tables)
                })
            }
            Query::Supplement { view: handle, span, part, max_bytes } => {
                self.with_pinned(*handle, view, |it| {
                    it.supplement(span, part, *max_bytes, &self.tables)
                })
            }
            Query::RebuildIds { view: handle, span, max_ids } => {
                self.with_pinned(*handle, view, |it| it.rebuild_ids(span, *max_ids, &self.tables))
            }
            Query::Upload { id, slice } => view.upload(*id, slice),
            Query::Publish(file) => view.publish(file),
            Query::VerifyFiles { scrub } => {
                view.archive()?;
                let durable = Arc::clone(&self.durable.lock().0);
                view.verify_files(&durable, *scrub, &self.verified)
            }
            Query::ListFiles(pieces) => view.list_published(pieces),
            Query::Stage { area, part, chunk } => {
                let Some(chunk) = Chunk::open(chunk)? else { return Ok(Answer::Failed) };
                let area = Arc::clone(self.areas.lock().entry(*area).or_default());
                let is_staged = Area::add(&area, *part, chunk, &self.tables)?;
                Ok(if is_staged { Answer::Staged } else { Answer::Failed })
            }
        }
    }
}

/// Trouble with the archive is an answer. Only the disk's own is an error.
fn as_answer(error: Error) -> Result<Answer> {
    match error {
        Error::NeedsArchive => Ok(Answer::NeedsArchive),
        Error::Archive(fault) => Ok(Answer::ArchiveFailed(fault)),
        error => Err(error),
    }
}

impl Writer {
    fn add_page(&mut self, encoded: &Bytes) -> Result<()> {
        self.reader.open(encoded.clone());
        while self.reader.advance()? {
            self.changes.add(&self.reader.packed(), self.reader.bytes());
        }
        Ok(())
    }

    /// Has `add` add some changes, which must not be to history that is archived.
    fn add(&mut self, add: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let first = self.changes.count();
        add(self)?;
        if self.changes.oldest() <= self.archived_through {
            self.changes.visit(first, |entry| {
                let archived = entry.key.spell(|key| {
                    self.view
                        .layout
                        .find(key, entry.at())
                        .catalog
                        .progress
                        .archived
                        .at(key, entry.at())
                });
                let is_new = entry.time > archived;
                assert!(is_new || entry.time == Timestamp::ZERO, "archived history is final");
            });
        }
        Ok(())
    }

    /// Moves the changes so far into the write buffer, as one batch.
    fn end_batch(&mut self) {
        if self.changes.count() > 0 {
            let buffer = self.view.buffers.last().expect("there always is one");
            let (batch, keys) = self.changes.finish();
            buffer.add(batch, &keys);
            self.view.next_batch += 1;
        }
    }

    fn clear(&mut self, span: &Span, runs: impl Fn(bool) -> Vec<Arc<Run>>) {
        self.end_batch();
        self.cleared.extend(Cleared::all_in(&self.view, span));
        Arc::make_mut(&mut self.view.layout).clear(span, self.view.next_batch, runs);
    }

    /// Retains what the archive may need of all that has been cleared, from the `first` on.
    fn retain_cleared(&mut self, first: usize, tables: &Arc<Tables>) -> Result<()> {
        for cleared in &self.cleared[first..] {
            if let Some(retained) = cleared.retain(&self.view.layout, tables)? {
                Arc::make_mut(&mut self.view.layout).retained.push(Arc::new(retained));
            }
        }
        Ok(())
    }

    fn import(&mut self, chunk: &Chunk, tables: &Arc<Tables>) -> Result<()> {
        let mut catalog = CatalogWriter::new(tables);
        catalog.add(chunk.catalog())?;
        if let Some(catalog) = catalog.finish()? {
            catalog.apply_to(Arc::make_mut(&mut self.view.layout));
        }
        chunk.for_each(|entry| {
            self.changes.add(&entry.packed(), entry.bytes());
            Ok(())
        })
    }

    fn install(&mut self, span: &Span, area: Area, tables: &Arc<Tables>) -> Result<()> {
        match area.finish()? {
            Area::Small(chunks) => {
                self.clear(span, |_| Vec::new());
                chunks.iter().try_for_each(|chunk| self.import(chunk, tables))
            }
            Area::Written(written) => {
                let Written { lasting, collected, catalog } = *written;
                self.clear(span, |is_collected| {
                    if is_collected { &collected } else { &lasting }.clone()
                });
                catalog.inspect(|it| it.apply_to(Arc::make_mut(&mut self.view.layout)));
                Ok(())
            }
            Area::Writing { .. } => unreachable!("it was just finished"),
        }
    }
}

impl RecordFilter for RwLock<Arc<View>> {
    fn is_absent(&self, key: &Key) -> bool {
        self.are_absent(std::slice::from_ref(key))[0]
    }

    fn are_absent(&self, keys: &[Key]) -> Vec<bool> {
        match self.try_read() {
            Some(view) => view.surely_lacks_records(keys),
            None => vec![false; keys.len()],
        }
    }
}

impl Engine for PagedEngine {
    fn write(&self, batch: &[Write]) -> Result<()> {
        // Backpressure, for when flushes cannot keep up.
        if self.is_buffer_over(2) {
            self.flush()?;
        }
        let mut writer = self.writer.lock();
        let (installs, earlier) = (matches!(batch, [Write::Install { .. }]), writer.cleared.len());
        batch.iter().try_for_each(|write| self.apply(write, &mut writer))?;
        writer.end_batch();
        writer.retain_cleared(if installs { 0 } else { earlier }, &self.tables)?;
        let view = self.publish(&writer);
        for write in batch {
            match write {
                Write::Pin(handle) => drop(self.pinned.lock().insert(*handle, Arc::clone(&view))),
                Write::Release(handle) => {
                    self.pinned.lock().remove(handle);
                    self.areas.lock().remove(handle);
                }
                Write::Clear(clear) | Write::Install { clear, .. } => {
                    self.tables.damage.forget(clear)
                }
                _ => {}
            }
        }
        // The replicas that a staged snapshot absorbs are cleared before it is installed.
        if !writer.cleared.is_empty() && (installs || self.areas.lock().is_empty()) {
            writer.cleared.clear();
        }
        Ok(())
    }

    fn flush(&self) -> Result<()> {
        let mut durable = self.durable.lock();
        self.tables.memory.has_flushed.store(true, Relaxed);
        let mut buffer = Buffer::new(&self.tables.options);
        let (frozen, states) = {
            let mut writer = self.writer.lock();
            if !writer.view.layout.retained.is_empty() {
                Arc::make_mut(&mut writer.view.layout).retained.retain(|it| it.is_needed());
            }
            let frozen = writer.view.clone();
            buffer.first = frozen.next_batch;
            writer.view.buffers.push(Arc::new(buffer));
            self.publish(&writer);
            (frozen, writer.states.clone())
        };
        let stored = self.store_batches(&frozen)?;
        let add_run = |layout: &mut Arc<Layout>| {
            if !layout.groups.is_empty() {
                Arc::make_mut(layout).link_groups();
            }
            let Some(Flushed { run, spans, group }) = &stored else { return };
            let layout = Arc::make_mut(layout);
            for partition in layout.partitions_mut() {
                let next = spans.partition_point(|span| span.end <= partition.span.start);
                let is_needed = spans.get(next).is_some_and(|it| it.overlaps(&partition.span));
                // A partition that was cleared during the flush must not get its data back.
                if is_needed && partition.first_batch < frozen.next_batch {
                    partition.runs.push(Arc::clone(run));
                }
            }
            if let Some(group) = group {
                layout.groups.push(group.clone());
                layout.link_groups();
            }
        };
        self.change_view(|view| {
            add_run(&mut view.layout);
            view.buffers.drain(..frozen.buffers.len());
        });
        let mut layout = Arc::clone(&frozen.layout);
        add_run(&mut layout);
        self.save(&mut durable, (layout, states))
    }

    fn query(&self, query: &Query) -> Result<Answer> {
        self.answer(&self.view(), query).or_else(as_answer)
    }

    fn prefetch_heads(&self, keys: &[&Key]) {
        self.view().prefetch_heads(keys);
    }

    fn query_archive(&self, query: &Query, archive: &Arc<dyn Archive>) -> Result<Answer> {
        let view = View { archive: Some(Arc::clone(archive)), ..View::clone(&self.view()) };
        self.answer(&view, query).or_else(as_answer)
    }

    fn record_filter(&self) -> Arc<dyn RecordFilter> {
        self.view.clone()
    }

    fn recover(&self) -> Result<Vec<(RangeId, Bytes)>> {
        Ok(self.writer.lock().states.clone().into_iter().collect())
    }

    fn damage(&self) -> Vec<Position> {
        let (view, mut positions) = (self.view(), self.tables.damage.positions());
        // The next replica's part of such a partition comes first once this one's is replaced.
        let lost = view.layout.partitions().iter().filter(|it| it.has_lost_run());
        positions.extend(lost.map(|partition| partition.span.start.clone()));
        positions
    }
}
