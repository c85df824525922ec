//! One batch of the write buffer: its entries in order of position, each readable by itself.
//!
//! A page stores an entry as its difference from the one before, which is short but slow, and a flush puts every entry
//! beside others anyway. So a batch is not packed into pages. An entry here is eight numbers and two strings:
//!
//! ```text
//!  lengths │ owner │ time │ kind and shape │ five numbers of its kind │ name │ memo, or the cause's name
//! ```
//!
//! Each number leaves out its high bytes that are zero, and `lengths` has four bits for each. So no number waits for
//! the one before, as varints do. What many entries share, such as a row's currency, is in the batch's lists.

use std::ops::Range;

use tally_types::{Attempt, Head, Key, Outcome, Position, Row, Span, Timestamp};

use super::{
    key_codec::{PackedKey, Shape},
    page::{Body, Packed, is_alike},
    sorter::Spot,
    varint::{self, signed, zigzag},
};

const NUMBERS: usize = 8;
/// An entry's numbers are read and written through a window of this size, whatever their lengths.
const WINDOW: usize = size_of::<u32>() + NUMBERS * 16;
/// By a number's length, the bytes of a word that are its own.
const MASKS: [u64; 16] = {
    let (mut masks, mut length) = ([u64::MAX; 16], 0);
    while length < 8 {
        masks[length] = (1 << (8 * length)) - 1;
        length += 1;
    }
    masks
};

// The kinds of entry.
const RECORD: u64 = 0;
const VERSION: u64 = 1;
const FORGOTTEN: u64 = 2;
/// Stands for a kind in [`Shared::last_shapes`].
const CAUSE: u64 = 3;
const KINDS: u64 = 4;

/// An entry shares an item of a list only if that is among the last so many.
const SHARED_AMONG: usize = 8;

/// What entries refer to by number.
#[derive(Default)]
pub struct Shared {
    /// Times are stored as their differences from this one.
    pub time: Timestamp,
    shapes: Vec<Shape>,
    /// The last shape of each kind's keys, and then of a cause, with its number.
    last_shapes: [Option<(Shape, u64)>; KINDS as usize],
    /// Records' incarnations and outcomes.
    endings: Vec<(u32, Outcome)>,
    /// Their totals are zero.
    rows: Vec<Row>,
    tied: Vec<Vec<(i64, Option<Key>)>>,
}

/// The place in `list` of an item that `is_same` accepts, which is made if need be.
#[inline(always)]
fn share<T>(list: &mut Vec<T>, is_same: impl Fn(&T) -> bool, make: impl FnOnce() -> T) -> u64 {
    let first = list.len().saturating_sub(SHARED_AMONG);
    for place in (first..list.len()).rev() {
        if is_same(&list[place]) {
            return place as u64;
        }
    }
    list.push(make());
    list.len() as u64 - 1
}

/// Zero stands for `None`.
#[inline]
fn optional(number: Option<u64>) -> u64 {
    number.map_or(0, |it| it + 1)
}

impl Shared {
    /// Appends an entry to `out`.
    #[inline(always)]
    pub fn write(&mut self, entry: &Packed, out: &mut Vec<u8>) {
        let (kind, [a, b, c, d, e], last) = match entry.body {
            Body::Record {
                attempt: Attempt { began, incarnation },
                outcome,
                memo,
                owner_place,
            } => {
                let is_same = |it: &(u32, Outcome)| it.0 == incarnation && it.1 == *outcome;
                let ending = share(&mut self.endings, is_same, || (incarnation, outcome.clone()));
                let (earlier, place) =
                    (entry.time.0.wrapping_sub(began.0), owner_place.map(u64::from));
                (RECORD, [ending, earlier, optional(place), 0, 0], memo)
            }
            Body::Version { row, total, delta, cause, tied } => {
                let row = optional(row.map(|row| self.row(row)));
                let tied = optional(
                    (!tied.is_empty()).then(|| share(&mut self.tied, |_| false, || tied.to_vec())),
                );
                let shape = optional(cause.map(|cause| self.shape(cause.shape, CAUSE)));
                let (owner, name) =
                    cause.map_or((0, &[][..]), |it| (it.owner ^ entry.key.owner, it.name));
                (VERSION, [row | tied << 32, zigzag(total), zigzag(delta), shape, owner], name)
            }
            Body::Forgotten { bytes } => (FORGOTTEN, [bytes, 0, 0, 0, 0], &[][..]),
        };
        let time = zigzag(entry.time.0.wrapping_sub(self.time.0) as i64);
        let kind = self.shape(entry.key.shape, kind) * KINDS + kind;
        put_numbers([entry.key.owner, time, kind, a, b, c, d, e], out);
        varint::put_bytes(out, entry.key.name);
        varint::put_bytes(out, last);
    }

    #[inline(always)]
    fn shape(&mut self, shape: Shape, kind: u64) -> u64 {
        match &mut self.last_shapes[kind as usize] {
            Some((last, number)) if *last == shape => *number,
            last => last.insert((shape, share(&mut self.shapes, |it| *it == shape, || shape))).1,
        }
    }

    #[inline]
    fn row(&mut self, row: &Row) -> u64 {
        share(&mut self.rows, |it| is_alike(it, row), || Row { total: 0, ..row.clone() })
    }

    /// The key, the time and the kind of the entry with which `bytes` begin, and where its key's name ends.
    #[inline(always)]
    fn read_key<'a>(&self, bytes: &'a [u8]) -> (PackedKey<&'a [u8]>, Timestamp, u64, usize) {
        let ([owner, time, kind], start) = (take_numbers(bytes), numbers_end(bytes));
        let shape = self.shapes[(kind / KINDS) as usize];
        let end = start + shape.name_bytes();
        let time = Timestamp(self.time.0.wrapping_add_signed(signed(time)));
        (PackedKey { owner, shape, name: &bytes[start..end] }, time, kind % KINDS, end)
    }

    /// The position of the entry with which `bytes` begin, and its time.
    #[inline(always)]
    pub fn read_spot<'a>(&self, bytes: &'a [u8]) -> (Spot<'a>, Timestamp) {
        let (key, time, kind, _) = self.read_key(bytes);
        (Spot::of(key, if kind == RECORD { Timestamp::MAX } else { time }), time)
    }

    /// The entry that takes the first `length` of `bytes`.
    #[inline(always)]
    pub fn read<'a>(&'a self, bytes: &'a [u8], length: usize) -> Packed<'a> {
        let (key, time, kind, name_end) = self.read_key(bytes);
        let ([_, _, _, a, b, c, d, e], last) = (take_numbers(bytes), &bytes[name_end..length]);
        let owner = key.owner;
        let index = |number: u64| (number as usize).checked_sub(1);
        let body = match kind {
            RECORD => {
                let (incarnation, outcome) = &self.endings[a as usize];
                let attempt =
                    Attempt { began: Timestamp(time.0.wrapping_sub(b)), incarnation: *incarnation };
                Body::Record {
                    attempt,
                    outcome,
                    memo: last,
                    owner_place: index(c).map(|it| it as u8),
                }
            }
            VERSION => Body::Version {
                row: index(a & u64::from(u32::MAX)).map(|it| &self.rows[it]),
                total: signed(b),
                delta: signed(c),
                cause: index(d).map(|it| PackedKey {
                    owner: e ^ owner,
                    shape: self.shapes[it],
                    name: last,
                }),
                tied: index(a >> 32).map_or(&[], |it| &self.tied[it]),
            },
            _ => Body::Forgotten { bytes: a },
        };
        Packed { key, time, body }
    }

    /// About how much memory it takes.
    fn bytes(&self) -> usize {
        let tied = self
            .tied
            .iter()
            .flatten()
            .map(|it| size_of_val(it) + it.1.as_ref().map_or(0, |key| key.len()));
        size_of_val(&self.shapes[..])
            + size_of_val(&self.endings[..])
            + self.rows.iter().map(|row| size_of::<Row>() + row.bytes()).sum::<usize>()
            + tied.sum::<usize>()
    }
}

/// What must follow the last entry.
pub const SLACK: &[u8] = &[0; WINDOW];

#[inline(always)]
fn put_numbers(numbers: [u64; NUMBERS], out: &mut Vec<u8>) {
    const ROOM: usize = size_of::<u32>() + NUMBERS * 8;
    let start = out.len();
    out.extend_from_slice(&[0; ROOM]);
    let window: &mut [u8; ROOM] = out.last_chunk_mut().expect("it was just added");
    let (mut lengths, mut end) = (0u32, size_of::<u32>());
    for (place, number) in numbers.into_iter().enumerate() {
        let length = (u64::BITS - number.leading_zeros()).div_ceil(8);
        window[end..end + 8].copy_from_slice(&number.to_le_bytes());
        lengths |= length << (4 * place);
        end += length as usize;
    }
    window[..size_of::<u32>()].copy_from_slice(&lengths.to_le_bytes());
    out.truncate(start + end);
}

/// The first `N` numbers of the entry with which `bytes` begin.
#[inline(always)]
fn take_numbers<const N: usize>(bytes: &[u8]) -> [u64; N] {
    let window: &[u8; WINDOW] = bytes.first_chunk().expect("slack follows the last entry");
    let (lengths, mut numbers, mut end) = (lengths(window), [0; N], size_of::<u32>());
    for (place, number) in numbers.iter_mut().enumerate() {
        let length = (lengths >> (4 * place) & 15) as usize;
        let word = window[end..].first_chunk().expect("the window is long enough");
        *number = u64::from_le_bytes(*word) & MASKS[length];
        end += length;
    }
    numbers
}

#[inline(always)]
fn lengths(bytes: &[u8]) -> u32 {
    u32::from_le_bytes(*bytes.first_chunk().expect("an entry begins with them"))
}

/// Where the numbers end. The multiplication adds up four sums of two lengths.
#[inline(always)]
fn numbers_end(bytes: &[u8]) -> usize {
    let pairs = (lengths(bytes) & 0x0f0f_0f0f) + (lengths(bytes) >> 4 & 0x0f0f_0f0f);
    size_of::<u32>() + (pairs.wrapping_mul(0x0101_0101) >> 24) as usize
}

/// An entry at which a search can begin. Marks also stand in for pages when a span is measured.
pub struct Mark {
    pub rank: u128,
    pub entry: u32,
    /// What the log took for the entries from this one to the next mark.
    pub encoded_bytes: u32,
}

/// Entries in order of position, with no two at one.
pub struct Batch {
    pub shared: Shared,
    /// The entries, and then [`SLACK`].
    pub bytes: Vec<u8>,
    /// Where each entry begins, and then where the last ends.
    pub starts: Vec<u32>,
    pub marks: Vec<Mark>,
}

impl Batch {
    pub fn len(&self) -> usize {
        self.starts.len() - 1
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.shared.bytes()
            + self.bytes.len()
            + size_of_val(&self.starts[..])
            + size_of_val(&self.marks[..])
    }

    /// The bytes from an entry on.
    #[inline(always)]
    pub fn bytes_from(&self, index: usize) -> &[u8] {
        &self.bytes[self.starts[index] as usize..]
    }

    #[inline(always)]
    pub fn length(&self, index: usize) -> usize {
        (self.starts[index + 1] - self.starts[index]) as usize
    }

    #[inline(always)]
    fn entry(&self, index: usize) -> Packed<'_> {
        self.shared.read(self.bytes_from(index), self.length(index))
    }

    #[inline(always)]
    pub fn spot(&self, index: usize) -> Spot<'_> {
        self.shared.read_spot(self.bytes_from(index)).0
    }

    /// How many marks lie before `spot`.
    fn marks_before(&self, spot: &Spot) -> usize {
        self.marks.partition_point(|mark| {
            mark.rank < spot.rank
                || mark.rank == spot.rank && self.spot(mark.entry as usize) < *spot
        })
    }

    /// The entries that lie from one position up to another.
    pub fn between(&self, [start, end]: &[Spot; 2]) -> Range<usize> {
        let first = self.count_before(start);
        let has_any = first < self.len() && self.spot(first) < *end;
        first..if has_any { self.count_before(end) } else { first }
    }

    /// How many entries lie before `spot`.
    fn count_before(&self, spot: &Spot) -> usize {
        let (before, after) = self.marks.split_at(self.marks_before(spot));
        let mut low = before.last().map_or(0, |mark| mark.entry as usize);
        let mut high = after.first().map_or(self.len(), |mark| mark.entry as usize);
        while low < high {
            let middle = low.midpoint(high);
            (low, high) =
                if self.spot(middle) < *spot { (middle + 1, high) } else { (low, middle) };
        }
        low
    }

    /// The first version in `span`, which lies within one row that has no tombstones. `first` is the first entry
    /// with some key, which is most likely that row's.
    pub fn head_in(&self, span: &Span, mut first: usize) -> Option<Head> {
        let names = &mut Default::default();
        let ([start, end], guess) = (Spot::bounds(span, names), self.spot(first));
        if !guess.has_key_of(&start) || guess < start {
            first = self.count_before(&start);
        }
        // A record with the same key would come first.
        let mut entries = (first..self.len()).take(2).map(|index| self.entry(index));
        let entry = entries.find(|it| it.at() < Timestamp::MAX)?;
        let Body::Version { row, total, .. } = entry.body else { return None };
        let head =
            || Head { written: entry.time, row: row.map(|row| Row { total, ..row.clone() }) };
        (Spot::of(entry.key, entry.time) < end).then(head)
    }

    /// Adds the positions of the marks within `span`, each with the bytes that it stands for.
    pub fn weigh(&self, span: &Span, weights: &mut Vec<(Position, u64)>) {
        let [start, end] =
            Spot::bounds(span, &mut Default::default()).map(|it| self.marks_before(&it));
        let weight = |it: &Mark| (self.spot(it.entry as usize).position(), it.encoded_bytes.into());
        weights.extend(self.marks[start.min(end)..end].iter().map(weight));
    }
}
