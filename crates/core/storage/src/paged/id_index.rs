//! The index of ids: what a node keeps of each record that has left for the archive.
//!
//! A *fingerprint* is a key's first 9 bytes, which name its owner, followed by a 40-bit hash of
//! the whole key. An index is a sorted list of fingerprints, each with a moment that tells which
//! file has the record. It stores their differences, as in a Golomb-coded set, so an id takes
//! about seven bytes. A new id matches by chance once in 2^40 times for each archived id of the
//! same owner, and then costs a needless trip to the archive. An archived id always matches.
//!
//! Because the owner comes first, an index can be clipped to a span, apart from the owners at the
//! span's ends, whose fingerprints it keeps whole unless it is [rebuilt](super::rebuild). Unlike
//! Bloom filters, indexes can also be merged, so a look-up goes through a number of them that grows
//! with the logarithm of the history. The [levels](super::levels) of ids that are still on the disk are
//! such indexes too.

use std::{
    borrow::Cow,
    collections::{BTreeMap, VecDeque},
    mem,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tally_types::{Key, Position, Span, Timestamp, rank, testhooks::reached, wire};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Options,
    filter::Ribbon,
    key_codec::name,
    resident::{Slot, Usage},
    table::{Access, Table, TableWriter, Tables},
};
use crate::{ArchiveFile, Error, Result};

const OWNER_BYTES: usize = 9;
const HASH_BITS: u32 = 40;
/// For how many spans an index keeps what has been rebuilt of it.
const MAX_REBUILT: usize = 16;
/// About this many ids can be put in a filter in the time of a look-up that reads a page.
const IDS_PER_READ: usize = 512;

/// The same on every node, since indexes travel in snapshots. A client that crafts a collision
/// gains only a trip to the archive, which any old id gives it too.
#[inline]
pub fn fingerprint(key: &[u8]) -> u128 {
    owner(key) << HASH_BITS | u128::from(xxh3_64(key) >> (u64::BITS - HASH_BITS))
}

#[inline]
fn owner(key: &[u8]) -> u128 {
    let padded = rank(key) >> (8 * (size_of::<u128>() - OWNER_BYTES));
    // A short key sorts before all the keys of the owner that it would be padded to.
    padded.saturating_sub((key.len() < OWNER_BYTES).into())
}

/// Whether two fingerprints are of one owner. If not, their keys sort as they do.
fn is_same_owner(a: u128, b: u128) -> bool {
    a >> HASH_BITS == b >> HASH_BITS
}

/// The fingerprints that keys in `span` can have.
pub fn fingerprints_in(span: &Span) -> Range<u128> {
    let (first, last) = (owner(&span.start.key), owner(&span.end.key));
    let has_last = last == 0 || span.end != owners_start(last << HASH_BITS);
    first << HASH_BITS..(last + u128::from(has_last)) << HASH_BITS
}

/// Where the keys of a fingerprint's owner begin.
fn owners_start(fingerprint: u128) -> Position {
    let bytes = (fingerprint >> HASH_BITS).to_be_bytes();
    Position::of(Key::new(&bytes[bytes.len() - OWNER_BYTES..]))
}

#[inline]
fn filter_hash(fingerprint: u128) -> u64 {
    xxh3_64(&fingerprint.to_le_bytes())
}

/// A record's fingerprint, and a moment within the slice that holds the record.
pub type Id = (u128, Timestamp);

/// Encodes ids, which must come in order. Moments are few, so a page has only their numbers.
#[derive(Default)]
pub struct IdEncoder {
    pub page: Vec<u8>,
    pub moments: Vec<Timestamp>,
    numbers: BTreeMap<Timestamp, usize>,
    last: u128,
}

impl IdEncoder {
    pub fn add(&mut self, (fingerprint, moment): Id) {
        let before = if self.page.is_empty() { 0 } else { self.last };
        assert!(self.last <= fingerprint, "an index is sorted");
        let number = *self.numbers.entry(moment).or_insert_with(|| {
            self.moments.push(moment);
            self.moments.len() - 1
        });
        wire::append(&(fingerprint - before, number), &mut self.page);
        self.last = fingerprint;
    }

    /// Whether a page that has reached `bytes` can end before `next`. Equal fingerprints stay
    /// together, so that a look-up reads one page.
    pub fn is_full_before(&self, next: u128, bytes: usize) -> bool {
        self.page.len() >= bytes.max(1) && self.last != next
    }
}

/// Reads what an [`IdEncoder`] wrote.
pub fn decode_ids(page: &[u8], moments: &[Timestamp]) -> Result<Vec<Id>> {
    let mut ids = Vec::with_capacity(page.len() / 6);
    visit_ids(page, moments, |id| {
        ids.push(id);
        true
    })?;
    Ok(ids)
}

/// Gives a page's ids to `visit`, for as long as it wants more.
#[inline]
fn visit_ids(
    mut page: &[u8],
    moments: &[Timestamp],
    mut visit: impl FnMut(Id) -> bool,
) -> Result<()> {
    let mut fingerprint = 0u128;
    while !page.is_empty() {
        let (difference, number): (u128, usize) = wire::take(&mut page)?;
        fingerprint = fingerprint.wrapping_add(difference);
        let unknown = || Error::UnknownFormat("an index of ids names an unknown moment".into());
        if !visit((fingerprint, *moments.get(number).ok_or_else(unknown)?)) {
            break;
        }
    }
    Ok(())
}

/// Each page's first fingerprint, its block and its size.
type Pages = Vec<(u128, u32, u32)>;

/// Some consecutive pages.
#[derive(Serialize, Deserialize)]
struct Section {
    first: u128,
    bytes: u64,
    pages_block: u32,
    #[serde(skip)]
    pages: Slot<Arc<Pages>>,
    /// Made from the pages when first needed, and never stored.
    #[serde(skip)]
    filter: Slot<Ribbon>,
    /// How many look-ups have read a page for want of the filter.
    #[serde(skip)]
    unfiltered: AtomicUsize,
}

impl Section {
    fn new(first: u128, bytes: u64, pages_block: u32) -> Self {
        let (pages, filter, unfiltered) = Default::default();
        Self { first, bytes, pages_block, pages, filter, unfiltered }
    }

    /// About how many ids it has.
    fn ids(&self) -> usize {
        self.bytes as usize * 2 / 13
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Root {
    files: Vec<Arc<ArchiveFile>>,
    moments: Vec<Timestamp>,
    highest_id: u128,
    sections: Vec<Section>,
}

/// What has come of [rebuilding](super::rebuild) one span's part of an index.
#[derive(Clone)]
pub enum Rebuilt {
    /// It can stand for the index in that span.
    Index(Arc<IdIndex>),
    /// It was given up, after this many ids.
    MoreThan(u64),
}

/// An index of ids, in a table of its own. It also lists the files whose records those are.
pub struct IdIndex {
    root: Root,
    pub table: Arc<Table>,
    pub root_block: u32,
    /// Its root cannot be read, so it seems empty. No read of its partition may succeed.
    pub is_lost: bool,
    /// Newest first.
    rebuilt: Mutex<VecDeque<(Span, Rebuilt)>>,
}

impl IdIndex {
    pub fn open(table: Arc<Table>, root_block: u32) -> Result<Arc<Self>> {
        let root = wire::decode(&table.read(root_block, Access::Scan)?)?;
        Ok(Arc::new(Self { root, table, root_block, is_lost: false, rebuilt: Mutex::default() }))
    }

    /// As [`Self::open`], but an index whose root cannot be read is opened too.
    pub fn recover(table: Arc<Table>, root_block: u32) -> Result<Arc<Self>> {
        match Self::open(Arc::clone(&table), root_block) {
            Err(error) if error.is_damage() => {
                let (root, rebuilt) = Default::default();
                Ok(Arc::new(Self { root, table, root_block, is_lost: true, rebuilt }))
            }
            opened => opened,
        }
    }

    pub fn files(&self) -> &[Arc<ArchiveFile>] {
        &self.root.files
    }

    /// The moments of all its ids, in rising order.
    pub fn moments(&self) -> Vec<Timestamp> {
        let mut moments = self.root.moments.clone();
        moments.sort_unstable();
        moments
    }

    pub fn rebuilt_for(&self, span: &Span) -> Option<Rebuilt> {
        self.rebuilt.lock().iter().find(|it| it.0 == *span).map(|it| it.1.clone())
    }

    pub fn keep_rebuilt(&self, span: &Span, outcome: Rebuilt) {
        let mut rebuilt = self.rebuilt.lock();
        rebuilt.truncate(MAX_REBUILT - 1);
        rebuilt.push_front((span.clone(), outcome));
    }

    /// As a run's [`highest_id`](super::run::Summary::highest_id).
    pub fn highest_id(&self) -> u128 {
        self.root.highest_id
    }

    /// The one section that could have `key`, if there is any.
    #[inline]
    fn section_for(&self, key: &[u8], fingerprint: u128) -> Option<&Section> {
        if rank(name(key)) > self.root.highest_id {
            return None;
        }
        let sections = &self.root.sections;
        sections[..sections.partition_point(|section| section.first <= fingerprint)].last()
    }

    /// True only if it does not have `key`, by what is in memory.
    #[inline]
    pub fn surely_lacks(&self, key: &[u8]) -> bool {
        let fingerprint = fingerprint(key);
        self.section_for(key, fingerprint).is_none_or(|section| {
            section.filter.get().is_some_and(|it| !it.may_contain(filter_hash(fingerprint)))
        })
    }

    /// The moments of all ids that match `key`. Nearly always there is none.
    pub fn moments_of(&self, key: &[u8]) -> Result<Vec<Timestamp>> {
        let fingerprint = fingerprint(key);
        let Some(section) = self.section_for(key, fingerprint) else { return Ok(Vec::new()) };
        if self.filter(section)?.is_some_and(|it| !it.may_contain(filter_hash(fingerprint))) {
            return Ok(Vec::new());
        }
        let pages = self.pages(section, Access::Point)?;
        let (_, block, _) = pages[pages.partition_point(|page| page.0 <= fingerprint) - 1];
        let mut moments = Vec::new();
        visit_ids(&self.table.read(block, Access::Point)?, &self.root.moments, |id| {
            moments.extend((id.0 == fingerprint).then_some(id.1));
            id.0 <= fingerprint
        })?;
        Ok(moments)
    }

    /// A section's filter. It is made once the look-ups without it have cost about as much as that does,
    /// and by one thread at a time, so that the others go on answering.
    fn filter<'a>(&self, section: &'a Section) -> Result<Option<&'a Ribbon>> {
        if section.filter.get().is_none()
            && let Some(memory) = self.table.memory()
            && section.unfiltered.fetch_add(1, Relaxed) >= section.ids() / IDS_PER_READ
            && let Some(_alone) = memory.making_filter.try_lock()
        {
            self.make_filter(section)?;
        }
        Ok(section.filter.get())
    }

    /// Does nothing if there is no memory for it.
    fn make_filter(&self, section: &Section) -> Result<()> {
        let Some(memory) = self.table.memory().filter(|it| it.has_room_for_id_filter()) else {
            return Ok(());
        };
        let mut hashes = Vec::with_capacity(section.ids());
        for (_, block, _) in self.pages(section, Access::Point)?.iter() {
            visit_ids(&self.table.read(*block, Access::Scan)?, &self.root.moments, |id| {
                hashes.push(filter_hash(id.0));
                true
            })?;
        }
        let bytes = memory.sizing().filter_bytes(self.table.bytes, section.ids());
        section.filter.keep(Ribbon::new(&hashes, bytes), Some(memory.id_filters.charge(bytes)));
        Ok(())
    }

    /// Makes the filters for `spans`, so that no look-up need wait for that.
    pub fn warm_up(&self, spans: &[Span]) -> Result<()> {
        let sections = spans.iter().flat_map(|span| self.sections_in(&fingerprints_in(span)));
        sections.filter(|it| it.filter.get().is_none()).try_for_each(|it| self.make_filter(it))
    }

    /// Makes the filters that are wanted and missing, as far as there is memory.
    pub fn make_missing_filters(&self) -> Result<()> {
        let is_missing =
            |it: &&Section| it.filter.usage().is_in_use() && it.filter.usage().bytes == 0;
        self.root.sections.iter().filter(is_missing).try_for_each(|it| self.make_filter(it))
    }

    /// Each section's filter, and about how many ids that is for.
    pub fn filters(&self) -> impl Iterator<Item = (Usage, usize)> {
        self.root.sections.iter().map(|section| (section.filter.usage(), section.ids()))
    }

    pub fn grow_older(&self) {
        self.root.sections.iter().for_each(|section| section.filter.grow_older());
    }

    /// The same index, with nothing in memory of the sections whose [filters](Self::filters) `evicts` picks.
    pub fn copy_without(&self, mut evicts: impl FnMut(Usage, usize) -> bool) -> Self {
        let copy = |section: &Section| {
            let is_evicted = evicts(section.filter.usage(), section.ids());
            Section {
                pages: section.pages.copy_unless(|_| is_evicted),
                filter: section.filter.copy_unless(|_| is_evicted),
                ..Section::new(section.first, section.bytes, section.pages_block)
            }
        };
        let Root { files, moments, highest_id, sections } = &self.root;
        let sections = sections.iter().map(copy).collect();
        let root = Root {
            files: files.clone(),
            moments: moments.clone(),
            highest_id: *highest_id,
            sections,
        };
        let rebuilt = Mutex::new(self.rebuilt.lock().clone());
        Self { root, table: Arc::clone(&self.table), rebuilt, ..*self }
    }

    fn pages<'a>(&self, it: &'a Section, access: Access) -> Result<Cow<'a, Arc<Pages>>> {
        self.table.resident(&it.pages, (it.pages_block, access), |block| {
            let pages: Pages = wire::decode(block)?;
            let bytes = size_of_val(&pages[..]);
            Ok((pages, bytes))
        })
    }

    fn read(&self, block: u32, access: Access) -> Result<Vec<Id>> {
        decode_ids(&self.table.read(block, access)?, &self.root.moments)
    }

    fn sections_in(&self, wanted: &Range<u128>) -> &[Section] {
        let sections = &self.root.sections[..];
        &sections[overlapping(sections, |section| section.first, wanted)]
    }

    /// How much of it `span` uses, to the nearest section.
    pub fn bytes_in(&self, span: &Span) -> u64 {
        self.sections_in(&fingerprints_in(span)).iter().map(|section| section.bytes).sum()
    }

    /// Adds places within `span` at which owners begin, each with the bytes that it stands for.
    /// If the span ends among an owner's ids, any number of them may lie beyond it, so none counts.
    pub fn weigh(&self, span: &Span, weights: &mut BTreeMap<Position, u64>) -> Result<()> {
        let cut = (!name(&span.end.key).is_empty()).then(|| owner(&span.end.key));
        let mut add = |first: u128, bytes: u64| {
            let start = owners_start(first);
            if span.contains(&start) && cut != Some(first >> HASH_BITS) {
                *weights.entry(start).or_default() += bytes;
            }
        };
        let sections = self.sections_in(&fingerprints_in(span));
        for (place, section) in sections.iter().enumerate() {
            if place > 0 && place + 1 < sections.len() {
                add(section.first, section.bytes);
                continue;
            }
            let pages = self.pages(section, Access::Scan)?;
            pages.iter().for_each(|(first, _, bytes)| add(*first, u64::from(*bytes)));
        }
        Ok(())
    }
}

/// Of things that each begin at a fingerprint, those that may have any of the wanted.
fn overlapping<T>(items: &[T], first: impl Fn(&T) -> u128, wanted: &Range<u128>) -> Range<usize> {
    let end = items.partition_point(|item| first(item) < wanted.end);
    items.partition_point(|item| first(item) <= wanted.start).saturating_sub(1).min(end)..end
}

/// The ids that are left to read in one index. Each list has the next of its kind last.
struct Source<'a> {
    index: &'a IdIndex,
    wanted: Range<u128>,
    sections: &'a [Section],
    blocks: Vec<u32>,
    ids: Vec<Id>,
}

impl Source<'_> {
    fn peek(&mut self) -> Result<Option<Id>> {
        while self.ids.is_empty() {
            if let Some(block) = self.blocks.pop() {
                self.ids = self.index.read(block, Access::Scan)?;
                self.ids.retain(|id| self.wanted.contains(&id.0));
                self.ids.reverse();
            } else if let Some(section) = self.sections.split_off_first() {
                let pages = self.index.pages(section, Access::Scan)?;
                let wanted = &pages[overlapping(&pages, |page| page.0, &self.wanted)];
                self.blocks = wanted.iter().rev().map(|page| page.1).collect();
            } else {
                return Ok(None);
            }
        }
        Ok(self.ids.last().copied())
    }
}

/// A k-way merge of parts of indexes, without duplicates.
pub struct IdMerge<'a>(Vec<Source<'a>>);

impl<'a> IdMerge<'a> {
    pub fn new(parts: impl IntoIterator<Item = (&'a IdIndex, Range<u128>)>) -> Self {
        let source = |(index, wanted): (&'a IdIndex, Range<u128>)| {
            let sections = index.sections_in(&wanted);
            Source { index, wanted, sections, blocks: Vec::new(), ids: Vec::new() }
        };
        Self(parts.into_iter().map(source).collect())
    }

    pub fn next(&mut self) -> Result<Option<Id>> {
        let mut first = None::<Id>;
        for source in &mut self.0 {
            first = first.into_iter().chain(source.peek()?).min();
        }
        self.0.iter_mut().for_each(|source| _ = source.ids.pop_if(|id| Some(*id) == first));
        Ok(first)
    }
}

/// An index in the making.
pub struct IdIndexWriter {
    options: Options,
    table: TableWriter,
    root: Root,
    /// The pages of the section in the making. The last is still in `ids`, if that has any.
    pages: Pages,
    ids: IdEncoder,
}

impl IdIndexWriter {
    pub fn new(tables: &Arc<Tables>) -> Self {
        let (root, pages, ids) = Default::default();
        Self { options: tables.options, table: tables.create(), root, pages, ids }
    }

    /// Lists some more files, and raises the zone map.
    pub fn cover(&mut self, files: impl IntoIterator<Item = Arc<ArchiveFile>>, highest_id: u128) {
        self.root.files.extend(files);
        self.root.highest_id = self.root.highest_id.max(highest_id);
    }

    /// Adds an id, which must not sort before any that came earlier.
    pub fn add(&mut self, id: Id) -> Result<()> {
        if self.ids.is_full_before(id.0, self.options.page_bytes) {
            self.end_page()?;
            if self.pages.len() >= self.options.section_pages {
                self.end_section()?;
            }
        }
        if self.ids.page.is_empty() {
            self.pages.push((id.0, 0, 0));
        }
        self.ids.add(id);
        Ok(())
    }

    /// As [`Self::add`], for each id of a merge.
    pub fn add_all(&mut self, mut ids: IdMerge) -> Result<()> {
        while let Some(id) = ids.next()? {
            self.add(id)?;
        }
        Ok(())
    }

    fn end_page(&mut self) -> Result<()> {
        let (_, block, bytes) = self.pages.last_mut().expect("one is open");
        *bytes = self.ids.page.len() as u32;
        *block = self.table.add(mem::take(&mut self.ids.page).into())?;
        self.table.page_bytes += u64::from(*bytes);
        Ok(())
    }

    fn end_section(&mut self) -> Result<()> {
        let pages = mem::take(&mut self.pages);
        let bytes = pages.iter().map(|page| u64::from(page.2)).sum();
        let pages_block = self.table.add(wire::encode(&pages).into())?;
        self.root.sections.push(Section::new(pages[0].0, bytes, pages_block));
        Ok(())
    }

    pub fn finish(mut self) -> Result<Arc<IdIndex>> {
        if !self.ids.page.is_empty() {
            self.end_page()?;
            self.end_section()?;
        }
        self.root.moments = self.ids.moments;
        self.root.files.sort_by_key(|file| (file.slice.through, file.id));
        self.root.files.dedup();
        let root_block = self.table.add(wire::encode(&self.root).into())?;
        IdIndex::open(self.table.finish()?, root_block)
    }
}

/// Sorts ids that come in the order of their keys, and so owner by owner.
///
/// One owner can have more than fit in memory. They are then set aside in several indexes, which
/// are merged at the end, as in an external merge sort.
pub struct IdSorter<'a> {
    tables: &'a Arc<Tables>,
    set_aside: Vec<Arc<IdIndex>>,
    index: IdIndexWriter,
    /// All of one owner, unless they come in no order.
    unsorted: Vec<Id>,
}

impl<'a> IdSorter<'a> {
    pub fn new(tables: &'a Arc<Tables>) -> Self {
        let (set_aside, unsorted) = Default::default();
        Self { tables, set_aside, index: IdIndexWriter::new(tables), unsorted }
    }

    pub fn add(&mut self, id: Id) -> Result<()> {
        if self.unsorted.last().is_some_and(|last| !is_same_owner(last.0, id.0)) {
            self.sort()?;
        }
        self.add_unordered(id)
    }

    /// For a sorter whose ids all come in no order.
    pub fn add_unordered(&mut self, id: Id) -> Result<()> {
        if self.unsorted.len() >= self.tables.options.sorted_ids {
            reached("ids set aside");
            self.set_aside()?;
        }
        self.unsorted.push(id);
        Ok(())
    }

    fn sort(&mut self) -> Result<()> {
        self.unsorted.sort_unstable();
        self.unsorted.dedup();
        self.unsorted.drain(..).try_for_each(|id| self.index.add(id))
    }

    fn set_aside(&mut self) -> Result<()> {
        self.sort()?;
        let full = mem::replace(&mut self.index, IdIndexWriter::new(self.tables));
        self.set_aside.push(full.finish()?);
        Ok(())
    }

    /// An index in the making, which has all the ids.
    pub fn finish(mut self) -> Result<IdIndexWriter> {
        if self.set_aside.is_empty() {
            self.sort()?;
        } else {
            self.set_aside()?;
            let all = self.set_aside.iter().map(|index| (&**index, 0..u128::MAX));
            self.index.add_all(IdMerge::new(all))?;
        }
        Ok(self.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::stored::<Root>("id-index-root");
        tally_specimens::stored::<Pages>("id-index-pages");
    }
}
