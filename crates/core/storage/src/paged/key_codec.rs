//! How a page stores keys.
//!
//! Any bytes can be a key, but the encoding is shortest for keys like the ledger's:
//!
//! ```text
//!  01 │ 00 00 00 00 00 00 30 39 │ 00 │ "0190f7a2-…"
//!     │          owner          │    │    name
//!  └──────────────── stem ──────────┘
//! ```
//!
//! The *owner* is a number, which the page stores as a difference from another owner. The stem's
//! other two bytes and the name's length are stored only when they change. A *name* that is a UUID
//! or other hexadecimal text takes four bits a digit, and leaves out the start that it shares with
//! the previous name (front coding).

use std::{cmp::Ordering, mem};

use tally_types::{Key, rank};

use super::varint;

const STEM: usize = 10;
/// Where the digits of a UUID lie. There is a hyphen between each two groups.
const UUID_GROUPS: [(usize, usize); 5] = [(0, 8), (9, 13), (14, 18), (19, 23), (24, 36)];

// A name's *form* is four times its length, plus one of these.
const RAW: u64 = 0;
const HEX: u64 = 1;
const UUID: u64 = 2;

// The flags, which say what a key has stored besides the end of its name.
const SHARED: u64 = 1;
const FORM: u64 = 2;
const FRAME: u64 = 4;

/// The key's owner.
#[inline]
pub fn owner(key: &[u8]) -> u64 {
    u64::from_be_bytes(*stem(key)[1..].first_chunk().expect("the stem holds the owner"))
}

/// The key's name, which for a record is the id that its client chose.
#[inline]
pub fn name(key: &[u8]) -> &[u8] {
    key.get(STEM..).unwrap_or_default()
}

#[inline]
fn stem(key: &[u8]) -> [u8; STEM] {
    key.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; STEM];
        padded[..key.len()].copy_from_slice(key);
        padded
    })
}

/// All of a key but its owner and its packed name. It is one word, so that it moves in a register: the form,
/// and below that the *frame*, which is the stem's first byte, its last, and its length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shape(u64);

impl Shape {
    const FRAME_BITS: u32 = 24;

    #[inline]
    fn new([first, last, length]: [u8; 3], form: u64) -> Self {
        Self(form << Self::FRAME_BITS | u64::from(u32::from_le_bytes([first, last, length, 0])))
    }

    #[inline]
    fn frame(self) -> [u8; 3] {
        [self.0 as u8, (self.0 >> 8) as u8, (self.0 >> 16) as u8]
    }

    #[inline]
    fn form(self) -> u64 {
        self.0 >> Self::FRAME_BITS
    }

    /// The length of a key with this shape.
    #[inline]
    pub fn key_bytes(self) -> usize {
        usize::from(self.frame()[2]) + (self.form() / 4) as usize
    }

    /// The length of its packed name.
    #[inline]
    pub fn name_bytes(self) -> usize {
        let length = (self.form() / 4) as usize;
        match self.form() % 4 {
            RAW => length,
            HEX => length.div_ceil(2),
            _ => 16,
        }
    }

    /// The rank of the stem of the key with this shape and owner.
    #[inline]
    pub fn stem_rank(self, owner: u64) -> u128 {
        let [first, last, _] = self.frame().map(u128::from);
        first << 120 | u128::from(owner) << 56 | last << 48
    }

    /// Puts the key with this shape, owner and packed name in `key`, and returns its rank.
    #[inline(always)]
    fn unpack(self, owner: u64, packed: &[u8], key: &mut Vec<u8>) -> u128 {
        let stem = self.stem_rank(owner);
        key.clear();
        key.extend_from_slice(&stem.to_be_bytes());
        key.truncate(self.frame()[2].into());
        if self.form() == RAW {
            return stem;
        }
        self.unpack_name(packed, key);
        rank(key)
    }

    fn unpack_name(self, packed: &[u8], key: &mut Vec<u8>) {
        let end = key.len() + (self.form() / 4) as usize;
        match self.form() % 4 {
            RAW => varint::put_bytes(key, packed),
            HEX => unpack_digits(packed, key),
            _ => {
                let (quarters, mut uuid) = (packed.as_chunks().0, [b'-'; 36]);
                let digits = [0, 1, 2, 3].map(|quarter| digits(quarters[quarter]));
                for (group, (from, to)) in UUID_GROUPS.into_iter().enumerate() {
                    uuid[from..to]
                        .copy_from_slice(&digits.as_flattened()[from - group..to - group]);
                }
                key.extend_from_slice(&uuid);
            }
        }
        key.truncate(end);
    }
}

/// The part of a key's rank that its stem decides.
pub const STEM_RANK: u128 = u128::MAX << (128 - 8 * STEM);

/// A key as pages hold it. It goes from one page to another without being spelled out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackedKey<Name> {
    /// The number in its second to ninth bytes.
    pub owner: u64,
    /// How to spell the rest.
    pub shape: Shape,
    /// What follows its stem, packed.
    pub name: Name,
}

impl<Name> PackedKey<Name> {
    /// The same key, with its name held in another way.
    #[inline]
    pub fn map<Other>(self, hold: impl FnOnce(Name) -> Other) -> PackedKey<Other> {
        PackedKey { owner: self.owner, shape: self.shape, name: hold(self.name) }
    }
}

impl<'a> PackedKey<&'a [u8]> {
    /// Packs `key`, with its name in `buffer`.
    #[inline]
    pub fn new(key: &[u8], buffer: &'a mut Vec<u8>) -> Self {
        let stem = stem(key);
        let frame = [stem[0], stem[STEM - 1], key.len().min(STEM) as u8];
        let form = pack(name(key), buffer);
        Self { owner: owner(key), shape: Shape::new(frame, form), name: buffer }
    }

    /// Spells the key out in `key`, and returns its rank.
    #[inline(always)]
    pub fn unpack(self, key: &mut Vec<u8>) -> u128 {
        self.shape.unpack(self.owner, self.name, key)
    }

    /// The key's rank, without spelling it out.
    #[inline(always)]
    pub fn rank(self) -> u128 {
        /// How much of the name a rank has.
        const RANKED: usize = size_of::<u128>() - STEM;
        let (stem, form) = (self.shape.stem_rank(self.owner), self.shape.form());
        if form == RAW {
            return stem;
        } else if form % 4 == RAW {
            return stem | rank(self.name) >> (8 * STEM);
        }
        let first = self.name.first_chunk().copied();
        let first = first.unwrap_or_else(|| ((rank(self.name) >> 96) as u32).to_be_bytes());
        let lacking = 8 * RANKED.saturating_sub((form / 4) as usize);
        stem | u128::from(
            u64::from_be_bytes(digits(first)) >> (8 * (8 - RANKED)) >> lacking << lacking,
        )
    }

    /// As `==`, with no call for names of up to sixteen bytes.
    #[inline(always)]
    pub fn is(self, other: Self) -> bool {
        let is_short = self.name.len() <= size_of::<u128>();
        (self.owner, self.shape) == (other.owner, other.shape)
            && if is_short { rank(self.name) == rank(other.name) } else { self.name == other.name }
    }

    /// Compares keys that have the same rank.
    #[inline]
    pub fn cmp_same_rank(self, other: Self) -> Ordering {
        let lengths = [self, other].map(|key| key.shape.key_bytes());
        if lengths[0].min(lengths[1]) <= size_of::<u128>() {
            return lengths[0].cmp(&lengths[1]);
        }
        // Packing keeps the order of digits, and pads an odd number of them with the lowest.
        if self.shape.form() % 4 == other.shape.form() % 4 {
            return self.name.cmp(other.name).then(lengths[0].cmp(&lengths[1]));
        }
        let [mut own, mut others] = [Vec::new(), Vec::new()];
        self.unpack(&mut own);
        other.unpack(&mut others);
        own.cmp(&others)
    }
}

/// The last key that was written or read, but for its owner.
#[derive(Debug, Default)]
pub struct KeyCodec {
    shape: Shape,
    packed: Vec<u8>,
}

impl KeyCodec {
    /// How many bits [`Self::write`]'s flags take.
    pub const FLAG_BITS: u32 = 3;

    /// Forgets the last key, as at the start of a page.
    pub fn reset(&mut self) {
        self.shape = Shape::default();
        self.packed.clear();
    }

    /// The last key, given its owner.
    #[inline]
    pub fn key(&self, owner: u64) -> PackedKey<&[u8]> {
        PackedKey { owner, shape: self.shape, name: &self.packed }
    }

    /// Appends `key`, but for its owner. Returns the flags that [`Self::read`] needs.
    #[inline(always)]
    pub fn write(&mut self, key: PackedKey<&[u8]>, out: &mut Vec<u8>) -> u64 {
        if key.shape == self.shape && key.shape.form() == RAW {
            0
        } else {
            self.write_name(key, out)
        }
    }

    #[inline]
    fn write_name(&mut self, key: PackedKey<&[u8]>, out: &mut Vec<u8>) -> u64 {
        let (before, mut flags) = (mem::replace(&mut self.shape, key.shape), 0);
        if key.shape != before {
            if key.shape.frame() != before.frame() {
                flags = FRAME;
                out.extend_from_slice(&key.shape.frame());
            }
            if key.shape.form() != before.form() {
                flags |= FORM;
                varint::put(out, key.shape.form());
            }
        }
        if key.shape.form() == RAW {
            self.packed.clear();
            return flags;
        }
        let mut shared = key.name.iter().zip(&self.packed).take_while(|(a, b)| a == b).count();
        if shared > 1 {
            flags |= SHARED;
            varint::put(out, shared as u64);
        } else {
            shared = 0;
        }
        varint::put_bytes(out, &key.name[shared..]);
        self.packed.clear();
        varint::put_bytes(&mut self.packed, key.name);
        flags
    }

    /// Reads the next key. Only the lowest [`Self::FLAG_BITS`] of `flags` count.
    #[inline(always)]
    pub fn read(&mut self, flags: u64, bytes: &mut &[u8]) -> Option<()> {
        // A row's key is nearly always a stem alone.
        if flags & (FRAME | FORM) == 0 && self.shape.form() == RAW {
            return Some(());
        }
        self.read_name(flags, bytes)
    }

    #[inline]
    fn read_name(&mut self, flags: u64, bytes: &mut &[u8]) -> Option<()> {
        if flags & (FRAME | FORM) != 0 {
            self.read_shape(flags, bytes)?;
        }
        let shared = if flags & SHARED != 0 { varint::take(bytes)? as usize } else { 0 };
        if shared > self.packed.len() {
            return None;
        }
        let length = self.shape.name_bytes();
        self.packed.truncate(shared);
        varint::put_bytes(&mut self.packed, bytes.split_off(..length.checked_sub(shared)?)?);
        Some(())
    }

    fn read_shape(&mut self, flags: u64, bytes: &mut &[u8]) -> Option<()> {
        let (mut frame, mut form) = (self.shape.frame(), self.shape.form());
        if flags & FRAME != 0 {
            frame = bytes.split_off(..3)?.try_into().ok()?;
        }
        if flags & FORM != 0 {
            form = varint::take(bytes)?;
        }
        self.shape = Shape::new(frame, form);
        let is_packing = form % 4 <= HEX || form == 36 * 4 + UUID;
        (self.shape.form() == form && is_packing && usize::from(frame[2]) <= STEM).then_some(())
    }
}

/// Packs a series of records' keys as a page would, for other encodings to use.
#[derive(Debug, Default)]
pub struct IdCodec {
    keys: KeyCodec,
    scratch: Vec<u8>,
}

impl IdCodec {
    /// Appends the next key.
    pub fn write(&mut self, id: &[u8], out: &mut Vec<u8>) {
        let id = PackedKey::new(id, &mut self.scratch);
        varint::put(out, id.owner);
        let flags = out.len();
        out.push(0);
        out[flags] = self.keys.write(id, out) as u8;
    }

    /// Moves past the next key and returns its owner, unless it is malformed.
    #[inline]
    pub fn read(&mut self, bytes: &mut &[u8]) -> Option<u64> {
        let (owner, flags) = (varint::take(bytes)?, *bytes.split_off_first()?);
        self.keys.read(flags.into(), bytes).map(|()| owner)
    }

    /// The key that was read last, given its owner.
    #[inline]
    pub fn last(&self, owner: u64) -> PackedKey<&[u8]> {
        self.keys.key(owner)
    }

    /// The same, spelled out.
    pub fn spell_last(&mut self, owner: u64) -> Key {
        self.keys.key(owner).unpack(&mut self.scratch);
        Key::new(&self.scratch)
    }

    /// Begins another series.
    pub fn reset(&mut self) {
        self.keys.reset();
    }
}

/// Fills `packed` with the shortest form of `name`, and returns which form that is.
#[inline]
fn pack(name: &[u8], packed: &mut Vec<u8>) -> u64 {
    packed.clear();
    if name.is_empty() {
        return RAW;
    }
    let packing = if name.len() == 36 && UUID_GROUPS[..4].iter().all(|it| name[it.1] == b'-') {
        let mut digits = [0; 32];
        for (group, (from, to)) in UUID_GROUPS.into_iter().enumerate() {
            digits[from - group..to - group].copy_from_slice(&name[from..to]);
        }
        pack_digits(&digits, packed).then_some(UUID)
    } else {
        pack_digits(name, packed).then_some(HEX)
    };
    if packing.is_none() {
        packed.clear();
        packed.extend_from_slice(name);
    }
    name.len() as u64 * 4 + packing.unwrap_or(RAW)
}

/// Appends `text`, two digits to a byte. Returns whether all of it was hexadecimal.
#[inline]
fn pack_digits(text: &[u8], packed: &mut Vec<u8>) -> bool {
    let (whole, rest) = text.as_chunks::<8>();
    let mut padded = [b'0'; 8];
    padded.iter_mut().zip(rest).for_each(|(to, digit)| *to = *digit);
    for text in whole.iter().chain((!rest.is_empty()).then_some(&padded)) {
        let bytes = bytes(*text);
        if digits(bytes) != *text {
            return false;
        }
        packed.extend_from_slice(&bytes);
    }
    packed.truncate(text.len().div_ceil(2));
    true
}

/// Appends two digits for each byte of `packed`, and perhaps some more.
#[inline]
fn unpack_digits(packed: &[u8], out: &mut Vec<u8>) {
    let (whole, rest) = packed.as_chunks();
    whole.iter().for_each(|bytes| out.extend_from_slice(&digits(*bytes)));
    if !rest.is_empty() {
        let mut padded = [0; 4];
        padded[..rest.len()].copy_from_slice(rest);
        out.extend_from_slice(&digits(padded));
    }
}

// The next two functions work on all eight digits at once, each in its own byte of one number.
const ONES: u64 = u64::from_le_bytes([1; 8]);
const EVEN_BYTES: u64 = 0x00ff_00ff_00ff_00ff;
const EVEN_PAIRS: u64 = 0x0000_ffff_0000_ffff;

/// Four bytes in hexadecimal.
#[inline]
fn digits(bytes: [u8; 4]) -> [u8; 8] {
    let bytes = u64::from(u32::from_le_bytes(bytes));
    let pairs = (bytes | bytes << 16) & EVEN_PAIRS;
    let spread = (pairs | pairs << 8) & EVEN_BYTES;
    let values = (spread >> 4 | spread << 8) & (ONES * 15);
    let is_letter = (values + ONES * 6) >> 4 & ONES;
    (values + ONES * u64::from(b'0') + is_letter * u64::from(b'a' - 10 - b'0')).to_le_bytes()
}

/// The inverse of [`digits`]. Other text gives some bytes too.
#[inline]
fn bytes(digits: [u8; 8]) -> [u8; 4] {
    let digits = u64::from_le_bytes(digits);
    let is_letter = digits >> 6 & ONES;
    let values = ((digits & (ONES * 15)) + is_letter * 9) & (ONES * 15);
    let spread = (values << 4 | values >> 8) & EVEN_BYTES;
    let pairs = (spread | spread >> 8) & EVEN_PAIRS;
    ((pairs | pairs >> 16) as u32).to_le_bytes()
}
