//! Reading runs in order of position: one with a [`Cursor`], and many at once with a [`Merge`].

use std::{
    borrow::Cow,
    cmp::Ordering,
    collections::{BinaryHeap, binary_heap::PeekMut},
    sync::Arc,
};

use tally_types::{Key, Position, Span, Timestamp};

use super::{
    key_codec::STEM_RANK,
    page::{Entry, PageReader},
    run::{Index, Page, Run},
    table::Access,
    varint,
};
use crate::{Error, Result};

/// How much of a key its rank holds.
pub const RANK_BYTES: usize = size_of::<u128>();

/// Which entries a cursor stops at.
#[derive(Clone, Copy, Debug)]
pub struct Wanted {
    pub versions: bool,
    pub records: bool,
    /// Only entries that happened from this timestamp on, and up to `through`.
    pub from: Timestamp,
    pub through: Timestamp,
    pub access: Access,
}

impl Wanted {
    pub const ALL: Self = Self {
        versions: true,
        records: true,
        from: Timestamp::ZERO,
        through: Timestamp::MAX,
        access: Access::Scan,
    };

    /// The versions that a read at `at` could see.
    pub fn versions_through(at: Timestamp) -> Self {
        Self { records: false, through: at, ..Self::ALL }
    }

    /// Whether the run's span of time has any of them.
    pub fn may_be_in(&self, run: &Run) -> bool {
        run.summary.oldest <= self.through && self.from <= run.summary.newest
    }

    fn may_be_on(&self, page: &Page) -> bool {
        let oldest = page.oldest_version;
        self.records || (oldest <= self.through && oldest < Timestamp::MAX)
    }

    #[inline]
    fn has(&self, entry: &PageReader) -> bool {
        let kind = if entry.is_record() { self.records } else { self.versions };
        kind && self.from <= entry.time() && entry.time() <= self.through
    }
}

/// Stands at an entry of one run.
pub struct Cursor<'a> {
    entry: PageReader,
    run: &'a Run,
    section: usize,
    pages: Cow<'a, Arc<Index<Page>>>,
    /// The page of that section to read once `entry`'s is used up.
    next_page: usize,
    start: &'a Position,
    end: &'a Position,
    end_rank: u128,
    wanted: Wanted,
}

impl<'a> Cursor<'a> {
    /// Goes to the first wanted entry in `span`, if there is one.
    pub fn open(run: &'a Run, span: &'a Span, wanted: Wanted) -> Result<Option<Box<Self>>> {
        if run.sections.items.is_empty() || !wanted.may_be_in(run) {
            return Ok(None);
        }
        let section = run.sections.find(&span.start);
        let pages = run.pages(section, wanted.access);
        let pages = pages.inspect_err(|error| run.table.note_damage(error, &span.start))?;
        let (entry, next_page) = (PageReader::default(), pages.find(&span.start));
        let (start, end, end_rank) = (&span.start, &span.end, span.end.key.rank());
        let mut cursor =
            Box::new(Self { entry, run, section, pages, next_page, start, end, end_rank, wanted });
        Ok(cursor.advance_to(&span.start)?.then_some(cursor))
    }

    pub fn entry(&self) -> &PageReader {
        &self.entry
    }

    /// Moves to the next wanted entry, if the span has another.
    #[inline]
    pub fn advance(&mut self) -> Result<bool> {
        self.advance_to_stem(0)
    }

    /// As [`Self::advance`], but passes the keys whose stems rank below `stem`, and unpacks none of them.
    #[inline]
    fn advance_to_stem(&mut self, stem: u128) -> Result<bool> {
        loop {
            while !self.entry.advance()? {
                if !self.turn_page()? {
                    return Ok(false);
                }
            }
            if self.entry.stem_rank() >= stem && self.wanted.has(&self.entry) {
                self.entry.unpack_key();
                let (entry, end) = (&self.entry, self.end);
                return Ok(
                    entry.rank() < self.end_rank || end.cmp_to(entry.key(), entry.at()).is_gt()
                );
            }
        }
    }

    fn advance_to(&mut self, target: &Position) -> Result<bool> {
        let rank = target.key.rank();
        while self.advance_to_stem(rank & STEM_RANK)? {
            let entry = &self.entry;
            if entry.rank() >= rank && target.cmp_to(entry.key(), entry.at()).is_le() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Moves past the row at `key`. Pages that hold nothing but that row are not read.
    #[inline]
    fn skip_row(&mut self, key: &[u8]) -> Result<bool> {
        if !self.advance()? {
            return Ok(false);
        }
        if self.entry.key() != key {
            return Ok(true);
        }
        let target = Position::of(Key::concat(&[key, &[0]]));
        if self.pages.items.get(self.next_page).is_none_or(|next| next.first <= target) {
            let section = self.run.sections.find(&target);
            if section > self.section {
                self.enter(section)?;
            }
            let page = self.pages.find(&target);
            if page >= self.next_page {
                self.next_page = page;
                self.entry.open(Default::default());
            }
        }
        self.advance_to(&target)
    }

    /// Opens the next page that may have a wanted entry, if the span has one.
    fn turn_page(&mut self) -> Result<bool> {
        loop {
            let Some(page) = self.pages.items.get(self.next_page) else {
                let next = self.run.sections.items.get(self.section + 1);
                if next.is_none_or(|next| next.first >= *self.end) {
                    return Ok(false);
                }
                self.enter(self.section + 1)?;
                continue;
            };
            if page.first >= *self.end {
                return Ok(false);
            }
            self.next_page += 1;
            if self.wanted.may_be_on(page) {
                let block = self.run.table.read(page.block, self.wanted.access);
                let block = block.inspect_err(|error| self.note_damage(error, &page.first))?;
                self.entry.open(block);
                return Ok(true);
            }
        }
    }

    fn enter(&mut self, section: usize) -> Result<()> {
        let (run, first) = (self.run, &self.run.sections.items[section].first);
        let pages = run.pages(section, self.wanted.access);
        self.pages = pages.inspect_err(|error| self.note_damage(error, first))?;
        (self.section, self.next_page) = (section, 0);
        Ok(())
    }

    /// Takes the error of a block that begins at `first`, and notes a position within the span.
    fn note_damage(&self, error: &Error, first: &Position) {
        let is_inside = self.start <= first && first < self.end;
        self.run.table.note_damage(error, if is_inside { first } else { self.start });
    }
}

/// A cursor in a merge's heap, with a copy of what nearly all comparisons need.
struct Slot<'a> {
    rank: u128,
    key_length: usize,
    at: Timestamp,
    /// The run's place among those that are merged, counted from the newest.
    age: usize,
    cursor: Box<Cursor<'a>>,
}

impl Slot<'_> {
    /// Catches up with the cursor.
    #[inline]
    fn update(&mut self) {
        let entry = &self.cursor.entry;
        (self.rank, self.key_length, self.at) = (entry.rank(), entry.key().len(), entry.at());
    }
}

/// For a max-heap: the greatest slot has the first position, and of those the newest run.
impl Ord for Slot<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        other.rank.cmp(&self.rank).then_with(|| {
            let by_key = match self.key_length.min(other.key_length) <= RANK_BYTES {
                true => other.key_length.cmp(&self.key_length),
                false => other.cursor.entry.key().cmp(self.cursor.entry.key()),
            };
            by_key.then(self.at.cmp(&other.at)).then(other.age.cmp(&self.age))
        })
    }
}

/// Compares keys that have the same rank. Short keys can then differ only in length.
#[inline]
fn cmp_same_rank(a: &[u8], b: &[u8]) -> Ordering {
    if a.len().min(b.len()) <= RANK_BYTES { a.len().cmp(&b.len()) } else { a.cmp(b) }
}

impl PartialOrd for Slot<'_> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Slot<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Slot<'_> {}

/// A k-way merge. Where several runs have an entry at one position, only the newest run's is seen.
#[derive(Default)]
pub struct Merge<'a> {
    slots: BinaryHeap<Slot<'a>>,
    scratch: Vec<u8>,
}

impl<'a> Merge<'a> {
    /// Merges `runs`, which are listed newest first.
    pub fn open(runs: &'a [Arc<Run>], span: &'a Span, wanted: Wanted) -> Result<Self> {
        let mut merge = Self::default();
        for (age, run) in runs.iter().enumerate() {
            merge.add(age, Cursor::open(run, span, wanted)?);
        }
        Ok(merge)
    }

    /// Adds the run that is `age` places from the newest. It must have nothing before the entries
    /// already passed.
    pub fn add(&mut self, age: usize, cursor: Option<Box<Cursor<'a>>>) {
        let Some(cursor) = cursor else { return };
        let mut slot = Slot { rank: 0, key_length: 0, at: Timestamp::ZERO, age, cursor };
        slot.update();
        self.slots.push(slot);
    }

    /// The first entry that has not been passed. It may be a tombstone.
    #[inline]
    pub fn peek(&self) -> Option<&PageReader> {
        self.slots.peek().map(|slot| &slot.cursor.entry)
    }

    /// As [`Self::peek`], but with the entry decoded.
    #[inline]
    pub fn decode(&mut self) -> Option<(&[u8], Entry<'_>)> {
        let first = &self.slots.peek()?.cursor.entry;
        Some((first.key(), first.entry(&mut self.scratch)))
    }

    /// Passes any tombstones that come first, with the versions that they hide.
    #[inline]
    pub fn skip_forgotten(&mut self) -> Result<&mut Self> {
        while self.peek().is_some_and(PageReader::is_forgotten) {
            self.advance()?;
        }
        Ok(self)
    }

    /// Passes the first position.
    #[inline]
    pub fn advance(&mut self) -> Result<()> {
        let first = self.slots.peek().map(|slot| slot.at);
        self.pass(|at| Some(at) == first, |cursor, _| cursor.advance())
    }

    /// Passes all that is left of the first entry's row.
    #[inline]
    pub fn skip_row(&mut self) -> Result<()> {
        self.pass(|_| true, Cursor::skip_row)
    }

    /// Moves on each cursor that is at the first key, at a timestamp that `is_there` accepts.
    #[inline]
    fn pass(
        &mut self,
        is_there: impl Fn(Timestamp) -> bool,
        step: impl Fn(&mut Cursor<'a>, &[u8]) -> Result<bool>,
    ) -> Result<()> {
        let Some(first) = self.slots.peek() else { return Ok(()) };
        let (rank, key) = (first.rank, &mut self.scratch);
        key.clear();
        varint::put_bytes(key, first.cursor.entry.key());
        while let Some(mut slot) = self.slots.peek_mut()
            && slot.rank == rank
            && is_there(slot.at)
            && cmp_same_rank(slot.cursor.entry.key(), key).is_eq()
        {
            if step(&mut slot.cursor, key)? {
                slot.update();
            } else {
                PeekMut::pop(slot);
            }
        }
        Ok(())
    }
}
