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

use tally_types::{Key, is_collected, rank};

use super::{
    sink::{MAX_SHORT_BYTES, Sink, copy_short},
    varint,
};

const STEM: usize = 10;
/// How much of its name a key's rank has.
const RANKED: usize = size_of::<u128>() - STEM;
/// A name of up to so many packed bytes, such as a UUID, is *short*, and is never on the heap.
const SHORT: usize = 16;
/// Room for a key whose name is short, or would be as hexadecimal text.
type Spelled = [u8; 48];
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

/// All of a key but its owner and its packed name. It is one word, so that it moves in a register: the form, then the
/// packed name's length if that fits in a byte, and then the *frame*, which is the stem's first byte, its last, and its length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shape(u64);

impl Shape {
    const FRAME_BITS: u32 = 24;
    const FORM_SHIFT: u32 = 32;

    #[inline(always)]
    fn new([first, last, length]: [u8; 3], form: u64) -> Self {
        let name_bytes = packed_length(form).min(u8::MAX.into()) as u8;
        Self(
            form << Self::FORM_SHIFT
                | u64::from(u32::from_le_bytes([first, last, length, name_bytes])),
        )
    }

    #[inline]
    fn frame(self) -> [u8; 3] {
        [self.0 as u8, (self.0 >> 8) as u8, (self.0 >> 16) as u8]
    }

    #[inline]
    fn form(self) -> u64 {
        self.0 >> Self::FORM_SHIFT
    }

    /// The length of a key with this shape.
    #[inline]
    pub fn key_bytes(self) -> usize {
        usize::from(self.frame()[2]).wrapping_add((self.form() / 4) as usize)
    }

    /// The length of its packed name.
    #[inline]
    pub fn name_bytes(self) -> usize {
        match (self.0 >> Self::FRAME_BITS) as u8 {
            u8::MAX => {
                std::hint::cold_path();
                packed_length(self.form())
            }
            length => length.into(),
        }
    }

    /// Whether the packed names of keys with these shapes sort as the names do.
    #[inline]
    pub fn packs_like(self, other: Self) -> bool {
        self.form() % 4 == other.form() % 4
    }

    /// The rank of the stem of the key with this shape and owner.
    #[inline]
    pub fn stem_rank(self, owner: u64) -> u128 {
        let [first, last, _] = self.frame().map(u128::from);
        first << 120 | u128::from(owner) << 56 | last << 48
    }

    /// Spells the key with this shape, owner and packed name at the start of `key`, which has room for it.
    #[inline(always)]
    fn spell_short(self, owner: u64, packed: &[u8], key: &mut Spelled) {
        key[..size_of::<u128>()].copy_from_slice(&self.stem_rank(owner).to_be_bytes());
        if self.form() == RAW {
            return;
        }
        let (name, mut padded) = (&mut key[STEM..], [0; MAX_SHORT_BYTES]);
        copy_short(packed, &mut padded);
        let quarter = |number: usize| digits(padded.as_chunks().0[number]);
        match self.form() % 4 {
            RAW => name[..MAX_SHORT_BYTES].copy_from_slice(&padded),
            HEX => {
                name[..16].copy_from_slice([quarter(0), quarter(1)].as_flattened());
                if packed.len() > SHORT / 2 {
                    name[16..32].copy_from_slice([quarter(2), quarter(3)].as_flattened());
                }
            }
            _ => {
                let digits = [quarter(0), quarter(1), quarter(2), quarter(3)];
                for (group, (from, to)) in UUID_GROUPS.into_iter().enumerate() {
                    name[from..to]
                        .copy_from_slice(&digits.as_flattened()[from - group..to - group]);
                    name[to] = b'-';
                }
            }
        }
    }

    /// Spells a longer key, which is no UUID.
    #[inline(never)]
    fn spell_long(self, owner: u64, packed: &[u8]) -> Vec<u8> {
        let mut key = Vec::with_capacity(self.key_bytes() + 8);
        key.extend_from_slice(&self.stem_rank(owner).to_be_bytes()[..STEM]);
        match self.form() % 4 {
            RAW => key.extend_from_slice(packed),
            _ => unpack_digits(packed, &mut key),
        }
        key
    }
}

#[inline(always)]
fn packed_length(form: u64) -> usize {
    let length = (form / 4) as usize;
    match form % 4 {
        RAW => length,
        HEX => length.div_ceil(2),
        _ => 16,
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

    /// The same for a key that its rank has all of.
    #[inline(always)]
    pub fn of_rank(rank: u128, length: usize, buffer: &'a mut Vec<u8>) -> Self {
        if length > STEM {
            return Self::new(&rank.to_be_bytes()[..length], buffer);
        }
        let frame = [(rank >> 120) as u8, (rank >> (8 * RANKED)) as u8, length as u8];
        let mask = !(u128::MAX >> (8 * length));
        let (owner, frame) = match length {
            STEM => ((rank >> 56) as u64, frame),
            _ => (((rank & mask) >> 56) as u64, [((rank & mask) >> 120) as u8, 0, length as u8]),
        };
        Self { owner, shape: Shape::new(frame, RAW), name: &[] }
    }

    /// Shows `look` the key as it is spelled.
    #[inline(always)]
    pub fn spell<T>(self, look: impl FnOnce(&[u8]) -> T) -> T {
        let mut short = [0; size_of::<Spelled>()];
        let long;
        let key = if self.name.len() <= SHORT || self.shape.key_bytes() <= STEM + MAX_SHORT_BYTES {
            self.shape.spell_short(self.owner, self.name, &mut short);
            &short[..]
        } else {
            long = self.shape.spell_long(self.owner, self.name);
            &long[..]
        };
        look(&key[..self.shape.key_bytes()])
    }

    /// The key as it is spelled, if it is a whole stem and no more, as most rows' are.
    #[inline(always)]
    pub fn as_stem(self) -> Option<[u8; STEM]> {
        let ([first, last, length], mut stem) = (self.shape.frame(), [0; STEM]);
        (stem[0], stem[STEM - 1]) = (first, last);
        stem[1..STEM - 1].copy_from_slice(&self.owner.to_be_bytes());
        (self.shape.form() == RAW && usize::from(length) == STEM).then_some(stem)
    }

    /// Spells the key out in `key`, and returns its rank.
    #[inline(always)]
    pub fn unpack(self, key: &mut Vec<u8>) -> u128 {
        key.clear();
        if self.shape.form() != RAW {
            return self.unpack_named(key);
        }
        let stem = self.shape.stem_rank(self.owner);
        key.extend_from_slice(&stem.to_be_bytes());
        key.truncate(self.shape.key_bytes());
        stem
    }

    #[inline(never)]
    fn unpack_named(self, key: &mut Vec<u8>) -> u128 {
        self.spell(|spelled| varint::put_bytes(key, spelled));
        self.rank()
    }

    /// As [`is_collected`].
    #[inline(always)]
    pub fn is_collected(self) -> bool {
        let [first, _, length] = self.shape.frame();
        length > 0 && is_collected(&[first])
    }

    /// Raises `highest` to the rank of the key's name, given the `rank` of the key.
    #[inline(always)]
    pub fn raise_to_name(self, rank: u128, highest: &mut u128) {
        if rank << (8 * STEM) >= *highest & !(u128::MAX >> (8 * RANKED)) {
            *highest = self.rank_of_name().max(*highest);
        }
    }

    #[inline(never)]
    fn rank_of_name(self) -> u128 {
        self.spell(|key| rank(name(key)))
    }

    /// The key's rank, without spelling it out.
    #[inline(always)]
    pub fn rank(self) -> u128 {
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
        if self.shape.packs_like(other.shape) {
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
    /// The length of its packed name, which begins `short` if it is that, and otherwise is `long`.
    length: usize,
    short: [u8; 2 * SHORT],
    long: Vec<u8>,
}

impl KeyCodec {
    /// How many bits [`Self::write`]'s flags take.
    pub const FLAG_BITS: u32 = 3;

    /// Forgets the last key, as at the start of a page.
    #[inline]
    pub fn reset(&mut self) {
        (self.shape, self.length) = (Shape::default(), 0);
    }

    #[inline(always)]
    fn name(&self) -> &[u8] {
        if self.length <= SHORT { &self.short[..self.length] } else { &self.long }
    }

    #[inline(always)]
    fn set_name(&mut self, name: &[u8]) {
        self.length = name.len();
        if name.len() <= SHORT {
            copy_short(name, &mut self.short);
        } else {
            name.clone_into(&mut self.long);
        }
    }

    /// The last key, given its owner.
    #[inline(always)]
    pub fn key(&self, owner: u64) -> PackedKey<&[u8]> {
        PackedKey { owner, shape: self.shape, name: self.name() }
    }

    /// Appends `key`, but for its owner. Returns the flags that [`Self::read`] needs.
    #[inline(always)]
    pub fn write(&mut self, key: PackedKey<&[u8]>, out: &mut impl Sink) -> u64 {
        let (before, mut flags) = (mem::replace(&mut self.shape, key.shape), 0);
        if key.shape != before {
            std::hint::cold_path();
            if key.shape.frame() != before.frame() {
                flags = FRAME;
                out.word(key.shape.0, 3);
            }
            if key.shape.form() != before.form() {
                flags |= FORM;
                out.wide_number(key.shape.form());
            }
        }
        if key.shape.form() == RAW {
            self.length = 0;
            return flags;
        }
        let (last, mut rest) = (self.name(), key.name);
        if last.first_chunk::<2>().is_some_and(|start| Some(start) == rest.first_chunk()) {
            let shared = rest.iter().zip(last).take_while(|(a, b)| a == b).count();
            (flags, rest) = (flags | SHARED, &rest[shared..]);
            out.number(shared as u64);
        }
        out.bytes(rest);
        self.set_name(key.name);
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

    #[inline(always)]
    fn read_name(&mut self, flags: u64, bytes: &mut &[u8]) -> Option<()> {
        if flags & (FRAME | FORM) != 0 {
            *bytes = self.read_shape(flags, bytes)?;
        }
        let shared = if flags & SHARED != 0 { varint::take(bytes)? as usize } else { 0 };
        let (length, chunk) = (self.shape.name_bytes(), bytes.first_chunk::<SHORT>());
        let rest =
            bytes.split_off(..length.checked_sub(shared).filter(|_| shared <= self.length)?)?;
        match chunk.filter(|_| length.max(self.length) <= SHORT) {
            Some(chunk) => self.short[shared..][..SHORT].copy_from_slice(chunk),
            None => self.splice(shared, rest),
        }
        self.length = length;
        Some(())
    }

    /// Keeps so much of the last name, and adds `rest`.
    #[inline(never)]
    fn splice(&mut self, shared: usize, rest: &[u8]) {
        let length = shared + rest.len();
        match (self.length <= SHORT, length <= SHORT) {
            (true, false) => self.short[..shared].clone_into(&mut self.long),
            (false, true) => self.short[..shared].copy_from_slice(&self.long[..shared]),
            _ => {}
        }
        if length <= SHORT {
            self.short[shared..length].copy_from_slice(rest);
        } else {
            self.long.truncate(shared);
            self.long.extend_from_slice(rest);
        }
    }

    /// Returns the bytes that follow.
    fn read_shape<'a>(&mut self, flags: u64, mut bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (mut frame, mut form) = (self.shape.frame(), self.shape.form());
        if flags & FRAME != 0 {
            frame = bytes.split_off(..3)?.try_into().ok()?;
        }
        if flags & FORM != 0 {
            form = varint::take(&mut bytes)?;
        }
        self.shape = Shape::new(frame, form);
        let is_packing = form % 4 <= HEX || form == 36 * 4 + UUID;
        // Only a whole stem is followed by a name.
        let is_stem = usize::from(frame[2]) == STEM || usize::from(frame[2]) < STEM && form == RAW;
        (self.shape.form() == form && is_packing && is_stem).then_some(bytes)
    }
}

/// A short name, or else where a long one begins in another string.
#[derive(Clone, Copy, Debug)]
pub struct KeptName([u8; SHORT]);

impl PackedKey<KeptName> {
    /// The key that [was kept](IdCodec::keep_last) with this string of `long` names.
    #[inline(always)]
    pub fn recall<'a>(&'a self, long: &'a [u8]) -> PackedKey<&'a [u8]> {
        let (KeptName(kept), length) = (&self.name, self.shape.name_bytes());
        let name = match kept.get(..length) {
            Some(name) => name,
            None => &long[u128::from_le_bytes(*kept) as usize..][..length],
        };
        PackedKey { owner: self.owner, shape: self.shape, name }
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
    #[inline(always)]
    pub fn read(&mut self, bytes: &mut &[u8]) -> Option<u64> {
        let (owner, flags) = (varint::take_varied(bytes)?, *bytes.split_off_first()?);
        self.keys.read(flags.into(), bytes).map(|()| owner)
    }

    /// The key that was read last, given its owner.
    #[inline(always)]
    pub fn last(&self, owner: u64) -> PackedKey<&[u8]> {
        self.keys.key(owner)
    }

    /// The same, with its name in a value that is quick to copy. A name that is too long for that goes to the end of `long`.
    #[inline(always)]
    pub fn keep_last(&self, owner: u64, long: &mut Vec<u8>) -> PackedKey<KeptName> {
        let mut kept = *self.keys.short.first_chunk().expect("it has room for two");
        if self.keys.length > SHORT {
            kept = (long.len() as u128).to_le_bytes();
            long.extend_from_slice(&self.keys.long);
        }
        PackedKey { owner, shape: self.keys.shape, name: KeptName(kept) }
    }

    /// The same, spelled out.
    pub fn spell_last(&self, owner: u64) -> Key {
        self.keys.key(owner).spell(Key::new)
    }

    /// Begins another series.
    #[inline]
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
#[inline(always)]
fn digits(bytes: [u8; 4]) -> [u8; 8] {
    let bytes = u64::from(u32::from_le_bytes(bytes));
    let pairs = (bytes | bytes << 16) & EVEN_PAIRS;
    let spread = (pairs | pairs << 8) & EVEN_BYTES;
    let values = (spread >> 4 | spread << 8) & (ONES * 15);
    let is_letter = (values + ONES * 6) >> 4 & ONES;
    (values | (ONES * u64::from(b'0')))
        .wrapping_add(is_letter * u64::from(b'a' - 10 - b'0'))
        .to_le_bytes()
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
