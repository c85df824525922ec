//! Reading runs in order of position: one with a [`Cursor`], and many at once with a [`Merge`].

use std::{
    cmp::Ordering,
    collections::{BinaryHeap, binary_heap::PeekMut},
    sync::Arc,
};

use bytes::Bytes;
use tally_types::{Key, Position, Span, Timestamp};

use super::{
    batch_merge::BatchMerge,
    key_codec::STEM_RANK,
    page::{Entry, PageReader, PageWriter},
    run::{Page, Run},
    stored_pages::StoredPages,
    table::Access,
    varint,
};
use crate::Result;

/// How much of a key its rank holds.
pub const RANK_BYTES: usize = size_of::<u128>();

/// A page that is made of batches ends once it is this large.
const BUFFERED_PAGE_BYTES: usize = 16 << 10;

/// Which entries a cursor stops at.
#[derive(Clone, Copy, Debug)]
pub struct Wanted {
    pub versions: bool,
    pub records: bool,
    /// Only entries that happened from this timestamp on, and up to `through`.
    pub from: Timestamp,
    pub through: Timestamp,
    pub access: Access,
    /// Whether a row's versions may be left out after the first that is wanted.
    pub heads_only: bool,
}

impl Wanted {
    pub const ALL: Self = Self {
        versions: true,
        records: true,
        from: Timestamp::ZERO,
        through: Timestamp::MAX,
        access: Access::Scan,
        heads_only: false,
    };

    /// The versions that a read at `at` could see.
    pub fn versions_through(at: Timestamp) -> Self {
        Self { records: false, through: at, ..Self::ALL }
    }

    /// The same, for a reader that [skips](Merge::skip_row) the rest of each row.
    pub fn heads_at(at: Timestamp) -> Self {
        Self { heads_only: true, ..Self::versions_through(at) }
    }

    /// Whether the run's span of time has any of them.
    pub fn may_be_in(&self, run: &Run) -> bool {
        run.summary.oldest <= self.through && self.from <= run.summary.newest
    }

    pub fn may_be_on(&self, page: &Page) -> bool {
        let oldest = page.oldest_version;
        self.records || (oldest <= self.through && oldest < Timestamp::MAX)
    }

    #[inline]
    pub fn has(&self, is_record: bool, time: Timestamp) -> bool {
        let kind = if is_record { self.records } else { self.versions };
        kind && self.from <= time && time <= self.through
    }
}

/// Stands at an entry of one stored run, or of some batches.
pub struct Cursor<'a> {
    entry: PageReader,
    pages: Pages<'a>,
    end: &'a Position,
    end_rank: u128,
    wanted: Wanted,
}

/// Where a cursor gets its pages.
enum Pages<'a> {
    Stored(StoredPages<'a>),
    /// They are made as they are read.
    Buffered(Box<(BatchMerge<'a>, PageWriter)>),
}

impl<'a> Cursor<'a> {
    /// Goes to the first wanted entry in `span`, if there is one.
    pub fn open(run: &'a Run, span: &'a Span, wanted: Wanted) -> Result<Option<Box<Self>>> {
        if run.is_batch() {
            return Self::over_batches([run], span, wanted);
        } else if run.sections.items.is_empty() || !wanted.may_be_in(run) {
            return Ok(None);
        }
        Self::over(Pages::Stored(StoredPages::open(run, span, wanted)?), span, wanted)
    }

    /// The same, for batches that are listed newest first.
    fn over_batches(
        batches: impl IntoIterator<Item = &'a Run>,
        span: &'a Span,
        wanted: Wanted,
    ) -> Result<Option<Box<Self>>> {
        let mut merge = BatchMerge::open(batches, span, wanted);
        if !merge.fill() {
            return Ok(None);
        }
        Self::over(Pages::Buffered((merge, PageWriter::default()).into()), span, wanted)
    }

    fn over(pages: Pages<'a>, span: &'a Span, wanted: Wanted) -> Result<Option<Box<Self>>> {
        let (entry, end, end_rank) = (PageReader::default(), &span.end, span.end.key.rank());
        let mut cursor = Box::new(Self { entry, pages, end, end_rank, wanted });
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
            if self.entry.stem_rank() >= stem
                && self.wanted.has(self.entry.is_record(), self.entry.time())
            {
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
        if let Pages::Stored(pages) = &mut self.pages
            && pages.skip_to(&target)?
        {
            self.entry.open(Bytes::new());
        }
        self.advance_to(&target)
    }

    /// Opens the next page that may have a wanted entry, if the span has one.
    fn turn_page(&mut self) -> Result<bool> {
        let page = match &mut self.pages {
            Pages::Stored(pages) => pages.next()?,
            Pages::Buffered(buffered) => {
                let (merge, page) = &mut **buffered;
                if !merge.fill() {
                    return Ok(false);
                }
                while page.bytes() < BUFFERED_PAGE_BYTES
                    && let Some((entry, _)) = merge.next_in_slice()
                {
                    page.add_packed(&entry);
                }
                Some(page.finish())
            }
        };
        Ok(page.map(|page| self.entry.open(page)).is_some())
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
        for (age, alike) in runs.chunk_by(|a, b| a.is_batch() && b.is_batch()).enumerate() {
            let cursor = match alike {
                [run] => Cursor::open(run, span, wanted)?,
                batches => Cursor::over_batches(batches.iter().map(|it| &**it), span, wanted)?,
            };
            merge.add(age, cursor);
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

    /// The place of that entry's run among those that are merged, if none of them is a batch.
    #[inline]
    pub fn age(&self) -> Option<usize> {
        self.slots.peek().map(|slot| slot.age)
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
