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

use super::varint;

const STEM: usize = 10;
const DIGITS: &[u8; 16] = b"0123456789abcdef";
/// Where the digits of a UUID lie. There is a hyphen between each two groups.
const UUID_GROUPS: [(usize, usize); 5] = [(0, 8), (9, 13), (14, 18), (19, 23), (24, 36)];

/// The value of each hexadecimal digit. Any other byte has a value above 15.
const VALUES: [u8; 256] = {
    let (mut values, mut digit) = ([0xff; 256], 0);
    while digit < 16 {
        values[DIGITS[digit] as usize] = digit as u8;
        digit += 1;
    }
    values
};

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

/// The last key that was written or read, but for its owner.
#[derive(Debug, Default)]
pub struct KeyCodec {
    /// The stem's first byte, its last, and its length.
    frame: [u8; 3],
    form: u64,
    packed: Vec<u8>,
    scratch: Vec<u8>,
}

impl KeyCodec {
    /// How many bits [`Self::write`]'s flags take.
    pub const FLAG_BITS: u32 = 3;

    /// Forgets the last key, as at the start of a page.
    pub fn reset(&mut self) {
        (self.frame, self.form) = ([0; 3], 0);
        self.packed.clear();
    }

    /// Appends `key`, but for its owner. Returns the flags that [`Self::read`] needs.
    #[inline]
    pub fn write(&mut self, key: &[u8], out: &mut Vec<u8>) -> u64 {
        let (mut flags, stem) = (0, stem(key));
        let frame = [stem[0], stem[STEM - 1], key.len().min(STEM) as u8];
        if frame != self.frame {
            (self.frame, flags) = (frame, FRAME);
            out.extend_from_slice(&frame);
        }
        let form = pack(name(key), &mut self.scratch);
        if form != self.form {
            (self.form, flags) = (form, flags | FORM);
            varint::put(out, form);
        }
        let mut shared = self.scratch.iter().zip(&self.packed).take_while(|(a, b)| a == b).count();
        if shared > 1 {
            flags |= SHARED;
            varint::put(out, shared as u64);
        } else {
            shared = 0;
        }
        out.extend_from_slice(&self.scratch[shared..]);
        std::mem::swap(&mut self.packed, &mut self.scratch);
        flags
    }

    /// Reads the next key. Only the lowest [`Self::FLAG_BITS`] of `flags` count.
    #[inline]
    pub fn read(&mut self, flags: u64, bytes: &mut &[u8]) -> Option<()> {
        if flags & FRAME != 0 {
            self.frame = bytes.split_off(..3)?.try_into().ok()?;
        }
        if flags & FORM != 0 {
            self.form = varint::take(bytes)?;
        }
        let shared = if flags & SHARED != 0 { varint::take(bytes)? as usize } else { 0 };
        let length = match (self.form / 4, self.form % 4) {
            (length, RAW) => length as usize,
            (length, HEX) => length.div_ceil(2) as usize,
            (36, UUID) => 16,
            _ => return None,
        };
        if shared > self.packed.len() || usize::from(self.frame[2]) > STEM {
            return None;
        }
        self.packed.truncate(shared);
        self.packed.extend_from_slice(bytes.split_off(..length.checked_sub(shared)?)?);
        Some(())
    }

    /// Appends the key that was last read, given its owner.
    #[inline]
    pub fn append_key(&self, owner: u64, key: &mut Vec<u8>) {
        let ([first, last, length], start) = (self.frame, key.len());
        let mut stem = [first, 0, 0, 0, 0, 0, 0, 0, 0, last];
        stem[1..9].copy_from_slice(&owner.to_be_bytes());
        key.extend_from_slice(&stem);
        key.truncate(start + usize::from(length));
        let end = key.len() + (self.form / 4) as usize;
        match self.form % 4 {
            RAW => key.extend_from_slice(&self.packed),
            HEX => unpack(&self.packed, key),
            _ => {
                for (group, (from, to)) in UUID_GROUPS.into_iter().enumerate() {
                    unpack(&self.packed[(from - group) / 2..(to - group) / 2], key);
                    key.push(b'-');
                }
            }
        }
        key.truncate(end);
    }
}

/// Fills `packed` with the shortest form of `name`, and returns which form that is.
#[inline]
fn pack(name: &[u8], packed: &mut Vec<u8>) -> u64 {
    packed.clear();
    let has_hyphens = name.len() == 36 && UUID_GROUPS[..4].iter().all(|it| name[it.1] == b'-');
    let packing = if name.is_empty() {
        RAW
    } else if has_hyphens && UUID_GROUPS.iter().all(|it| pack_digits(&name[it.0..it.1], packed)) {
        UUID
    } else if !has_hyphens && pack_digits(name, packed) {
        HEX
    } else {
        packed.clear();
        packed.extend_from_slice(name);
        RAW
    };
    name.len() as u64 * 4 + packing
}

/// Appends `digits`, two to a byte. Returns whether all of them were hexadecimal.
#[inline]
fn pack_digits(digits: &[u8], packed: &mut Vec<u8>) -> bool {
    let (mut seen, (pairs, odd)) = (0, digits.as_chunks());
    let mut pack = |[high, low]: [u8; 2]| {
        let (high, low) = (VALUES[usize::from(high)], VALUES[usize::from(low)]);
        seen |= high | low;
        high << 4 | low
    };
    packed.extend(pairs.iter().copied().map(&mut pack));
    packed.extend(odd.first().map(|digit| pack([*digit, b'0'])));
    seen < 16
}

#[inline]
fn unpack(packed: &[u8], out: &mut Vec<u8>) {
    let digit = |value: u8| DIGITS[usize::from(value)];
    out.extend(packed.iter().flat_map(|byte| [digit(byte >> 4), digit(byte & 15)]));
}
