//! A sorted run: immutable pages in order of position, under a two-level index.
//!
//! ```text
//! summary    in memory      the run's span of time, and where each section starts
//! section    about 1 MiB    a page index, a Bloom filter of keys and its rows' heads, each read when needed
//! page       about 4 KiB    entries
//! ```

mod writer;

use std::{
    borrow::Cow,
    ops::{Range, RangeInclusive},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
};

use serde::{Deserialize, Serialize};
use tally_types::{Position, Span, Timestamp, count_through, rank, testhooks::reached, wire};

pub use self::writer::RunWriter;
use super::{
    Options,
    archived::ArchivedBlocks,
    batch::Batch,
    extent::Extent,
    filter::Filter,
    heads::Heads,
    key_codec::name,
    resident::{Slot, Usage},
    table::{Access, Table},
};
use crate::Result;

/// No stored table has this block.
pub const MISSING_BLOCK: u32 = u32::MAX;

/// What a run is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// One [batch](super::batch) of writes, in memory. It has no sections, and the write buffer's index
    /// stands in for its filters.
    Batch,
    /// Versions and records, in the store.
    History,
    /// The newest version of each row in all older runs, without its delta and cause. Nearly every
    /// row is there, so it has no filters.
    Checkpoint,
}

/// A page's line in its section's index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub first: Position,
    pub block: u32,
    pub bytes: u32,
    /// The timestamp of its oldest version; the highest timestamp if it has only records.
    pub oldest_version: Timestamp,
}

/// Things that each begin at a position, in order, and a quick way to search them.
#[derive(Clone, Debug)]
pub struct Index<T> {
    pub items: Vec<T>,
    ranks: Vec<u128>,
}

/// Something that begins at a position.
pub trait Begins {
    fn first(&self) -> &Position;
}

impl<T: Begins> Index<T> {
    pub fn new(items: Vec<T>) -> Self {
        Self { ranks: items.iter().map(|item| item.first().key.rank()).collect(), items }
    }

    /// How many items begin at or before `key` at the moment `at`.
    #[inline]
    pub fn count_through(&self, key: &[u8], at: Timestamp) -> usize {
        count_through(&self.items, &self.ranks, T::first, key, at)
    }

    /// The items that begin at one of these ranks.
    #[inline]
    pub fn near(&self, ranks: &RangeInclusive<u128>) -> Range<usize> {
        let first = self.ranks.partition_point(|rank| rank < ranks.start());
        first..first + self.ranks[first..].partition_point(|rank| rank <= ranks.end())
    }

    /// The last item that begins at or before the start of `key`, given its rank and the items [near](Self::near) that.
    #[inline(always)]
    pub fn last_through(&self, near: Range<usize>, key: &[u8], rank: u128) -> Option<&T> {
        let mut count = near.start + self.ranks[near].partition_point(|it| *it < rank);
        if self.ranks.get(count) == Some(&rank) {
            count = self.count_through(key, Timestamp::MAX);
        }
        self.items[..count].last()
    }

    /// The last item that begins at or before `position`, or else the first.
    pub fn find(&self, position: &Position) -> usize {
        self.count_through(&position.key, position.at).saturating_sub(1)
    }

    /// The items that may have something in `span`.
    pub fn overlapping(&self, span: &Span) -> Range<usize> {
        let end = self.items.partition_point(|item| *item.first() < span.end);
        self.find(&span.start).min(end)..end
    }
}

impl Begins for Page {
    fn first(&self) -> &Position {
        &self.first
    }
}

/// Some consecutive pages.
#[derive(Debug, Serialize, Deserialize)]
pub struct Section {
    pub first: Position,
    /// The size of its pages.
    pub bytes: u64,
    /// As [`Summary::highest_id`].
    highest_id: u128,
    index_block: u32,
    /// The first piece of its filter. The others follow, up to the index.
    filter_block: Option<u32>,
    #[serde(skip)]
    index: Slot<Arc<Index<Page>>>,
    #[serde(skip)]
    filter: Slot<Filter>,
    #[serde(skip)]
    heads: Slot<Arc<Heads>>,
    /// How many loads of rows have read its pages.
    #[serde(skip)]
    loads: AtomicU32,
}

impl Section {
    fn new(first: Position, bytes: u64, highest_id: u128, blocks: (u32, Option<u32>)) -> Self {
        let ((index_block, filter_block), (index, filter, heads, loads)) =
            (blocks, Default::default());
        Self { first, bytes, highest_id, index_block, filter_block, index, filter, heads, loads }
    }

    /// Whether its zone map allows for a record whose id has this rank.
    #[inline]
    pub fn may_have_id(&self, id: u128) -> bool {
        id <= self.highest_id
    }

    /// Its filter, if that is in memory.
    #[inline]
    pub fn resident_filter(&self) -> Option<&Filter> {
        self.filter.get()
    }
}

impl Begins for Section {
    fn first(&self) -> &Position {
        &self.first
    }
}

/// What is known of a run without reading it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub kind: Kind,
    /// No entry happened before this.
    pub oldest: Timestamp,
    /// No entry happened after this.
    pub newest: Timestamp,
    /// The highest [`rank`] of any record's id (a zone map). If clients choose ids in order of
    /// time, a new id is above this, and so is known to be absent with no filter.
    pub highest_id: u128,
    /// About how much its tombstones hide.
    pub forgotten_bytes: u64,
}

/// That of an empty batch.
impl Default for Summary {
    fn default() -> Self {
        let (oldest, newest) = (Timestamp::MAX, Timestamp::ZERO);
        Self { kind: Kind::Batch, oldest, newest, highest_id: 0, forgotten_bytes: 0 }
    }
}

impl Summary {
    #[inline]
    pub fn note_time(&mut self, time: Timestamp) {
        (self.oldest, self.newest) = (self.oldest.min(time), self.newest.max(time));
    }
}

/// A sorted run.
pub struct Run {
    pub summary: Summary,
    pub sections: Index<Section>,
    pub table: Arc<Table>,
    /// The block with the summary and the sections, by which the manifest names the run.
    pub root_block: u32,
    /// The table of the newest [level](super::levels) that has its ids, or zero.
    pub level: AtomicU64,
    /// The table of the [group](super::groups) that has its ids, or zero.
    pub group: AtomicU64,
    /// How many look-ups of records have needed its filters, until that is often.
    probes: AtomicU32,
    extent: OnceLock<Box<Extent>>,
}

impl Run {
    fn new(summary: Summary, sections: Vec<Section>, table: Arc<Table>, root_block: u32) -> Self {
        let (level, group, probes, extent) = Default::default();
        Self {
            summary,
            sections: Index::new(sections),
            table,
            root_block,
            level,
            group,
            probes,
            extent,
        }
    }

    /// Only the span of time in its summary counts.
    pub fn of_batch(batch: Batch, summary: Summary) -> Arc<Self> {
        Arc::new(Self::new(summary, Vec::new(), Table::of_batch(batch), 0))
    }

    pub fn open(table: Arc<Table>, root_block: u32) -> Result<Arc<Self>> {
        let (summary, sections) = wire::decode(&table.read(root_block, Access::Scan)?)?;
        Ok(Arc::new(Self::new(summary, sections, table, root_block)))
    }

    /// As [`Self::open`], but a run whose root cannot be read is opened too, as [lost](Self::lost).
    pub fn recover(table: Arc<Table>, root_block: u32) -> Result<Arc<Self>> {
        match Self::open(Arc::clone(&table), root_block) {
            Err(error) if error.is_damage() => Ok(Self::lost(table, root_block)),
            opened => opened,
        }
    }

    /// A run that may have anything, and of which every read fails.
    pub fn lost(table: Arc<Table>, root_block: u32) -> Arc<Self> {
        let (first, times) = (Position::first(), Timestamp::ZERO..=Timestamp::MAX);
        let run = Self::unindexed(table, Kind::History, first, times, MISSING_BLOCK);
        Arc::new(Self { root_block, ..run })
    }

    /// Which keys and which time it has, or had before it was lost.
    pub fn extent(&self) -> &Extent {
        self.extent.get_or_init(|| Extent::of(self).into())
    }

    /// Takes the extent that a manifest has for it.
    pub fn recall_extent(&self, extent: Extent) {
        self.extent.get_or_init(|| extent.into());
    }

    pub fn is_lost(&self) -> bool {
        self.table.id() != 0
            && self.sections.items.first().is_some_and(|it| it.index_block == MISSING_BLOCK)
    }

    /// A run in the archive, with nothing before `first`. It has one section, and no filter.
    pub fn archived(
        table: Arc<Table>,
        kind: Kind,
        first: Position,
        times: RangeInclusive<Timestamp>,
    ) -> Arc<Self> {
        Arc::new(Self::unindexed(table, kind, first, times, ArchivedBlocks::INDEX))
    }

    fn unindexed(
        table: Arc<Table>,
        kind: Kind,
        first: Position,
        times: RangeInclusive<Timestamp>,
        index_block: u32,
    ) -> Self {
        let ((oldest, newest), highest_id) = (times.into_inner(), u128::MAX);
        let summary = Summary { kind, oldest, newest, highest_id, forgotten_bytes: 0 };
        Self::new(summary, vec![Section::new(first, 0, highest_id, (index_block, None))], table, 0)
    }

    pub fn is_checkpoint(&self) -> bool {
        self.summary.kind == Kind::Checkpoint
    }

    pub fn is_batch(&self) -> bool {
        self.summary.kind == Kind::Batch
    }

    /// What tells this stored run from all others.
    pub fn id(&self) -> (u64, u32) {
        (self.table.id(), self.root_block)
    }

    /// The index of a section's pages.
    pub fn pages(&self, section: usize, access: Access) -> Result<Cow<'_, Arc<Index<Page>>>> {
        let Section { index, index_block, .. } = &self.sections.items[section];
        self.table.resident(index, (*index_block, access), |block| {
            let pages: Vec<Page> = wire::decode(block)?;
            let bytes = block.len() + pages.len() * size_of::<(Page, u128)>();
            Ok((Index::new(pages), bytes))
        })
    }

    /// The one section that could have a record at `key`, if there is any.
    #[inline]
    pub fn section_for_record(&self, key: &[u8]) -> Option<&Section> {
        let id = rank(name(key));
        if id > self.summary.highest_id {
            return None;
        }
        let index = self.sections.count_through(key, Timestamp::MAX).checked_sub(1)?;
        Some(&self.sections.items[index]).filter(|section| section.may_have_id(id))
    }

    /// Whether the run may have a version of the row at or after `from`. `hash` is of its key.
    pub fn may_have_row(&self, from: &Position, hash: u64) -> Result<bool> {
        let next = self.sections.count_through(&from.key, from.at);
        Ok(self.is_batch() || !self.sections_for_row(next, from, hash)?.is_empty())
    }

    /// Prefetches what [`Self::sections_for_row`] will read, and returns its first argument.
    #[inline]
    pub fn prefetch_row(&self, key: &[u8], at: Timestamp, hash: u64) -> usize {
        let next = self.sections.count_through(key, at);
        let last = self.sections.items[..next].last();
        last.and_then(|it| it.filter.peek()).inspect(|filter| filter.prefetch(hash));
        next
    }

    /// The sections in which the first version of a row at or after `from` may be. There are at most two.
    /// `next` is the first that begins after `from`.
    #[inline]
    pub fn sections_for_row(
        &self,
        next: usize,
        from: &Position,
        hash: u64,
    ) -> Result<Range<usize>> {
        let sections = &self.sections;
        let is_in_next = sections.ranks.get(next) == Some(&from.key.rank())
            && sections.items[next].first.key == from.key;
        let is_in_last = next > 0 && self.may_have(&sections.items[next - 1], hash)?;
        Ok(next - usize::from(is_in_last)..next + usize::from(is_in_next))
    }

    /// The heads in which a row most likely is, by what is in memory, given what [`Self::prefetch_row`] said.
    #[inline]
    pub fn likely_heads(&self, next: usize, hash: u64) -> Option<&Heads> {
        let section = self.sections.items[..next].last()?;
        let may_have = section.filter.peek().is_none_or(|filter| filter.may_contain(hash));
        section.heads.peek().filter(|_| may_have).map(|heads| &**heads)
    }

    /// A section's heads, if they are in memory.
    #[inline]
    pub fn heads(&self, section: usize) -> Option<&Heads> {
        self.sections.items[section].heads.get().map(|heads| &**heads)
    }

    /// Takes the heads that its writer [made](RunWriter::finish_with_heads), as far as there is memory.
    pub fn keep_heads(&self, heads: Vec<Heads>) {
        for (section, heads) in self.sections.items.iter().zip(heads) {
            if self.table.memory().is_some_and(|it| it.has_room_for_new_heads(heads.bytes())) {
                self.keep_heads_of(section, heads);
            }
        }
    }

    fn keep_heads_of(&self, section: &Section, heads: Heads) {
        let bytes = heads.bytes();
        self.table.keep(&section.heads, Arc::new(heads), bytes);
        // That counts as a use.
        section.heads.get();
    }

    pub fn has_heads(&self) -> bool {
        self.sections.items.iter().any(|section| section.heads.usage().bytes > 0)
    }

    /// Counts a load of a row from a section. One such load makes the section's heads, while
    /// those of other threads go on without them.
    pub fn count_load(&self, number: usize, options: &Options) -> Result<()> {
        let section = &self.sections.items[number];
        if section.heads.get().is_some()
            || section.loads.fetch_add(1, Relaxed) != options.loads_before_heads
        {
            return Ok(());
        }
        // Heads seldom take more than the pages do.
        if !self.table.memory().is_some_and(|it| it.has_room_for_heads(section.bytes as usize)) {
            section.loads.store(0, Relaxed);
            return Ok(());
        }
        let heads = self.pages(number, Access::Point).and_then(|pages| {
            Heads::of(pages.items.iter().map(|page| self.table.read(page.block, Access::Scan)))
        });
        match heads {
            Ok(heads) => {
                reached("heads of a section made");
                self.keep_heads_of(section, heads);
                Ok(())
            }
            // The bad page may be of another row, or of a span that has been cleared.
            Err(error) if error.is_damage() => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Whether a section may have the key with this hash. Its filter is brought into memory, if there is room.
    #[inline]
    pub fn may_have(&self, section: &Section, hash: u64) -> Result<bool> {
        match (section.filter.get(), section.filter_block) {
            (Some(filter), _) => Ok(filter.may_contain(hash)),
            (None, Some(first)) if self.table.has_room() => self.load_filter(section, first, hash),
            (None, _) => self.may_have_once(section, hash),
        }
    }

    /// The same, for a filter that is seldom needed.
    pub fn may_have_once(&self, section: &Section, hash: u64) -> Result<bool> {
        let Some(first) = section.filter_block else { return Ok(true) };
        if let Some(filter) = section.filter.peek() {
            return Ok(filter.may_contain(hash));
        }
        let read = |piece| self.table.read(first + piece as u32, Access::Point);
        Filter::probe_stored(hash, (first..section.index_block).len(), read)
    }

    fn load_filter(&self, section: &Section, first: u32, hash: u64) -> Result<bool> {
        let pieces = (first..section.index_block).map(|block| self.table.read(block, Access::Scan));
        let encoded = pieces.collect::<Result<Vec<_>>>()?.concat();
        Ok(self
            .table
            .keep(&section.filter, Filter::decode(&encoded)?, encoded.len())
            .may_contain(hash))
    }

    /// Counts look-ups of records that need one of its filters.
    #[inline]
    pub fn count_probes(&self, count: u32, options: &Options) {
        if count > 0 && !self.is_probed_often(options) {
            self.probes.fetch_add(count, Relaxed);
        }
    }

    #[inline]
    pub fn is_probed_often(&self, options: &Options) -> bool {
        self.probes.load(Relaxed) >= options.loose_run_probes
    }

    /// The size of its pages.
    pub fn bytes(&self) -> u64 {
        self.sections.items.iter().map(|section| section.bytes).sum()
    }

    pub fn resident_filter_bytes(&self) -> usize {
        self.sections.items.iter().map(|section| section.filter.usage().bytes).sum()
    }

    /// The spans of the sections whose filters have lately been wanted.
    pub fn spans_in_use(&self) -> impl Iterator<Item = Span> {
        let sections = &self.sections.items;
        let ends = sections.iter().skip(1).map(|next| next.first.clone()).chain([Position::last()]);
        let in_use = sections.iter().zip(ends).filter(|(it, _)| it.filter.usage().is_in_use());
        in_use.map(|(section, end)| Span { start: section.first.clone(), end })
    }

    /// All its filters, page indexes and heads.
    pub fn slots(&self) -> impl Iterator<Item = Usage> {
        self.sections
            .items
            .iter()
            .flat_map(|it| [it.index.usage(), it.filter.usage(), it.heads.usage().lesser()])
    }

    pub fn grow_older(&self) {
        for section in &self.sections.items {
            section.index.grow_older();
            section.filter.grow_older();
            section.heads.grow_older();
        }
    }

    /// The same run, without the [slots](Self::slots) that `evicts` picks, and with no heads unless it `keeps_heads`.
    pub fn copy_without(&self, keeps_heads: bool, mut evicts: impl FnMut(Usage) -> bool) -> Self {
        let copy = |section: &Section| Section {
            first: section.first.clone(),
            index: section.index.copy_unless(&mut evicts),
            filter: section.filter.copy_unless(&mut evicts),
            heads: section.heads.copy_unless(|it| evicts(it.lesser()) || !keeps_heads),
            loads: AtomicU32::new(0),
            ..*section
        };
        let sections = self.sections.items.iter().map(copy).collect();
        Self {
            level: self.level.load(Relaxed).into(),
            group: self.group.load(Relaxed).into(),
            probes: self.probes.load(Relaxed).into(),
            extent: self.extent.clone(),
            ..Self::new(self.summary, sections, Arc::clone(&self.table), self.root_block)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::stored::<(Summary, Vec<Section>)>("run-root");
        tally_specimens::stored::<Vec<Page>>("run-index");
    }
}
