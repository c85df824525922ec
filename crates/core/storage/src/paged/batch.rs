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
//! the one before, as varints do. What many entries share, such as a row's currency, is in the batch's lists. A record
//! also keeps its key's hash, since the key would have to be spelled out to hash it again.

use std::ops::Range;

use tally_types::{Attempt, Head, Key, Outcome, Position, Row, Span, Timestamp};

use super::{
    key_codec::{PackedKey, Shape},
    order::Spot,
    page::{Body, Packed, is_alike},
    sink::{MAX_SHORT_BYTES, Output, Sink},
    varint::{signed, zigzag},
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
    number.map_or(0, |it| it.wrapping_add(1))
}

/// A row's place in the lists of one batch.
#[derive(Clone, Copy, Debug)]
pub struct SharedRow(u64);

/// All of an entry but its key and its time.
pub struct Fields<'a> {
    kind: u64,
    numbers: [u64; 5],
    last: &'a [u8],
}

impl Fields<'_> {
    pub fn forgotten(bytes: u64) -> Self {
        Self { kind: FORGOTTEN, numbers: [bytes, 0, 0, 0, 0], last: &[] }
    }

    #[inline(always)]
    pub fn is_record(&self) -> bool {
        self.kind == RECORD
    }
}

impl Shared {
    /// The fields of a record, given its key's hash and its time.
    #[inline(always)]
    pub fn record<'a>(
        &mut self,
        (hash, time): (u64, Timestamp),
        Attempt { began, incarnation }: Attempt,
        outcome: &Outcome,
        (memo, owner_place): (&'a [u8], Option<u8>),
    ) -> Fields<'a> {
        let is_same = |it: &(u32, Outcome)| it.0 == incarnation && it.1 == *outcome;
        let ending = share(&mut self.endings, is_same, || (incarnation, outcome.clone()));
        let (earlier, place) = (time.0.wrapping_sub(began.0), optional(owner_place.map(u64::from)));
        Fields { kind: RECORD, numbers: [ending, earlier, place, hash, 0], last: memo }
    }

    /// The fields of a version of the row at `key`.
    #[inline(always)]
    pub fn version<'a>(
        &mut self,
        key: PackedKey<&[u8]>,
        (row, total): (Option<SharedRow>, i64),
        delta: i64,
        cause: Option<PackedKey<&'a [u8]>>,
        tied: &[(i64, Option<Key>)],
    ) -> Fields<'a> {
        let tied = (!tied.is_empty()).then(|| share(&mut self.tied, |_| false, || tied.to_vec()));
        let lists = optional(row.map(|row| row.0)) | optional(tied) << 32;
        let (shape, owner, last) = match cause {
            Some(it) => {
                (self.shape(it.shape, CAUSE).wrapping_add(1), it.owner ^ key.owner, it.name)
            }
            None => (0, 0, &[][..]),
        };
        Fields { kind: VERSION, numbers: [lists, zigzag(total), zigzag(delta), shape, owner], last }
    }

    /// Appends an entry to `out`.
    #[inline(always)]
    pub fn write(
        &mut self,
        (key, time): (PackedKey<&[u8]>, Timestamp),
        Fields { kind, numbers: [a, b, c, d, e], last }: Fields,
        out: &mut Output,
    ) {
        let time = zigzag(time.0.wrapping_sub(self.time.0) as i64);
        let kind = self.shape(key.shape, kind).wrapping_mul(KINDS) | kind;
        let (start, numbers) = (out.len(), [key.owner, time, kind, a, b, c, d, e]);
        let lengths = if key.name.len().max(last.len()) <= MAX_SHORT_BYTES {
            let mut window = out.window();
            let lengths = put_entry(numbers, [key.name, last], &mut window);
            let end = window.end();
            out.advance(end);
            lengths
        } else {
            put_large_entry(numbers, [key.name, last], out)
        };
        out.as_mut_slice()[start..][..size_of::<u32>()].copy_from_slice(&lengths.to_le_bytes());
    }

    #[inline(always)]
    fn shape(&mut self, shape: Shape, kind: u64) -> u64 {
        match &mut self.last_shapes[kind as usize] {
            Some((last, number)) if *last == shape => *number,
            last => last.insert((shape, share(&mut self.shapes, |it| *it == shape, || shape))).1,
        }
    }

    #[inline]
    pub fn row(&mut self, row: &Row) -> SharedRow {
        SharedRow(share(&mut self.rows, |it| is_alike(it, row), || Row { total: 0, ..row.clone() }))
    }

    /// The key, the time and the kind of the entry with which `bytes` begin, and where its key's name ends.
    #[inline(always)]
    fn read_key<'a>(&self, bytes: &'a [u8]) -> (PackedKey<&'a [u8]>, Timestamp, u64, usize) {
        let ([owner, time, kind], start) = (take_numbers(bytes), numbers_end(bytes));
        let shape = self.shapes[(kind / KINDS) as usize];
        let end = start.wrapping_add(shape.name_bytes());
        let time = Timestamp(self.time.0.wrapping_add_signed(signed(time)));
        (PackedKey { owner, shape, name: &bytes[start..end] }, time, kind % KINDS, end)
    }

    /// The position of the entry with which `bytes` begin, and its time.
    #[inline(always)]
    pub fn read_spot<'a>(&self, bytes: &'a [u8]) -> (Spot<'a>, Timestamp) {
        let (key, time, kind, _) = self.read_key(bytes);
        (Spot::of(key, if kind == RECORD { Timestamp::MAX } else { time }), time)
    }

    /// The entry that takes the first `length` of `bytes`, and its key's hash if it is a record.
    #[inline(always)]
    pub fn read<'a>(&'a self, bytes: &'a [u8], length: usize) -> (Packed<'a>, Option<u64>) {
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
        (Packed { key, time, body }, (kind == RECORD).then_some(d))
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

/// What must follow the last entry. Its contents do not matter.
pub const SLACK: &[u8] = &[0; WINDOW];

/// Returns the lengths, and leaves room for them.
#[inline(always)]
fn put_entry(numbers: [u64; NUMBERS], [name, last]: [&[u8]; 2], out: &mut impl Sink) -> u32 {
    let mut lengths = 0;
    out.word(0, size_of::<u32>() as u8);
    for (place, number) in numbers.into_iter().enumerate() {
        let length = (u64::BITS + 7 - number.leading_zeros()) / 8;
        out.word(number, length as u8);
        lengths |= length << (4 * place);
    }
    out.bytes(name);
    out.bytes(last);
    lengths
}

#[inline(never)]
fn put_large_entry(numbers: [u64; NUMBERS], strings: [&[u8]; 2], out: &mut Output) -> u32 {
    put_entry(numbers, strings, out)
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
        self.shared.read(self.bytes_from(index), self.length(index)).0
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
