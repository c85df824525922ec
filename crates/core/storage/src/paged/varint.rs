//! Variable-length integers (LEB128) and short strings, the building blocks of pages.

use super::sink::Sink;

/// The bit of each byte that says that another follows.
const MORE: u64 = 0x8080_8080_8080_8080;
/// By a number's highest bit, its length and its bits of [`MORE`].
const LENGTHS: [(u64, u8); 64] = {
    let (mut lengths, mut bit) = ([(0, 0); 64], 0);
    while bit < 56 {
        lengths[bit] = (MORE & !(u64::MAX << (bit / 7 * 8)), bit as u8 / 7 + 1);
        bit += 1;
    }
    lengths
};

/// Appends `value`, seven bits to a byte.
#[inline(always)]
pub fn put(out: &mut Vec<u8>, value: u64) {
    out.number(value);
}

/// The bytes of a number below 2⁵⁶, and how many they are. As in [`take`], there is no branch for each byte.
#[inline(always)]
pub(super) fn spread(value: u64) -> (u64, u8) {
    let (more, length) = LENGTHS[(value | 1).ilog2() as usize];
    let halves = value & 0x0fff_ffff | value >> 28 << 32;
    let fourteens = halves.wrapping_add((halves & 0x0fff_c000_0fff_c000).wrapping_mul(3));
    (fourteens.wrapping_add(fourteens & 0x3f80_3f80_3f80_3f80) | more, length)
}

/// The same for a number below 2²⁸, in fewer instructions.
#[inline(always)]
pub(super) fn spread_half(value: u32) -> (u32, u8) {
    let (more, length) = LENGTHS[(value | 1).ilog2() as usize];
    let fourteens = value.wrapping_add((value & 0x0fff_c000).wrapping_mul(3));
    (fourteens.wrapping_add(fourteens & 0x3f80_3f80) | more as u32, length)
}

/// Zigzag encoding, which keeps small negative numbers short too.
#[inline]
pub fn zigzag(value: i64) -> u64 {
    (value << 1 ^ value >> 63) as u64
}

/// The inverse of [`zigzag`].
#[inline]
pub fn signed(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

/// Appends `bytes`. A short string takes two copies of fixed size, which overlap, and no call.
#[inline(always)]
pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    #[inline(always)]
    fn both_ends<const N: usize>(out: &mut Vec<u8>, bytes: &[u8]) {
        let end = out.len() + bytes.len();
        out.extend_from_slice(&bytes[..N]);
        out.truncate(end - N);
        out.extend_from_slice(&bytes[bytes.len() - N..][..N]);
    }
    match bytes.len() {
        0 => {}
        1 => out.push(bytes[0]),
        2..4 => both_ends::<2>(out, bytes),
        4..8 => both_ends::<4>(out, bytes),
        8..=16 => both_ends::<8>(out, bytes),
        17..=32 => both_ends::<16>(out, bytes),
        _ => out.extend_from_slice(bytes),
    }
}

/// Reads what [`put`] wrote, and moves past it.
#[inline(always)]
pub fn take(bytes: &mut &[u8]) -> Option<u64> {
    if let [first @ ..0x80, rest @ ..] = *bytes {
        *bytes = rest;
        return Some((*first).into());
    }
    take_varied(bytes)
}

/// The same, for numbers whose lengths vary, so that even a branch for the shortest would often be mispredicted.
#[inline(always)]
pub fn take_varied(bytes: &mut &[u8]) -> Option<u64> {
    if let Some(word) = bytes.first_chunk().copied().map(u32::from_le_bytes)
        && let ends @ 1.. = !word & MORE as u32
    {
        *bytes = &bytes[ends.trailing_zeros() as usize / 8 + 1..];
        let sevens = word & (ends ^ (ends - 1)) & 0x7f7f_7f7f;
        let fourteens = sevens.wrapping_sub((sevens & 0x7f00_7f00) >> 1);
        return Some((fourteens & 0x3fff | fourteens >> 16 << 14).into());
    }
    if let Some(word) = bytes.first_chunk().copied().map(u64::from_le_bytes)
        && let ends @ 1.. = !word & MORE
    {
        *bytes = &bytes[ends.trailing_zeros() as usize / 8 + 1..];
        let sevens = word & (ends ^ (ends - 1)) & 0x7f7f_7f7f_7f7f_7f7f;
        let fourteens = sevens & 0x007f_007f_007f_007f | (sevens & 0x7f00_7f00_7f00_7f00) >> 1;
        let halves = fourteens & 0x0000_3fff_0000_3fff | (fourteens & 0x3fff_0000_3fff_0000) >> 2;
        return Some(halves & 0x0fff_ffff | halves >> 32 << 28);
    }
    // Lending it `bytes` would keep the caller's out of registers.
    let (value, length) = read_bytewise(bytes)?;
    *bytes = &bytes[length..];
    Some(value)
}

#[cold]
fn read_bytewise(bytes: &[u8]) -> Option<(u64, usize)> {
    let mut value = 0;
    for (index, byte) in bytes.iter().take(10).enumerate() {
        value |= u64::from(byte & 0x7f) << (7 * index);
        if *byte < 0x80 {
            return Some((value, index + 1));
        }
    }
    None
}

/// Reads a number in zigzag encoding, and moves past it.
#[inline(always)]
pub fn take_signed(bytes: &mut &[u8]) -> Option<i64> {
    take(bytes).map(signed)
}
