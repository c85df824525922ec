//! Variable-length integers (LEB128) and short strings, the building blocks of pages.

/// The bit of each byte that says that another follows.
const MORE: u64 = 0x8080_8080_8080_8080;

/// Appends `value`, seven bits to a byte.
#[inline(always)]
pub fn put(out: &mut Vec<u8>, value: u64) {
    if value < 0x80 {
        return out.push(value as u8);
    } else if value >> 56 != 0 {
        return put_bytewise(out, value);
    }
    // As in `take`, there is no branch for each byte.
    let (start, last) = (out.len(), value.ilog2() / 7);
    let halves = value & 0x0fff_ffff | value >> 28 << 32;
    let fourteens = halves & 0x0000_3fff_0000_3fff | (halves & 0x0fff_c000_0fff_c000) << 2;
    let sevens = fourteens & 0x007f_007f_007f_007f | (fourteens & 0x3f80_3f80_3f80_3f80) << 1;
    out.extend_from_slice(&(sevens | MORE & !(u64::MAX << (8 * last))).to_le_bytes());
    out.truncate(start + last as usize + 1);
}

#[inline(never)]
fn put_bytewise(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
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

/// Appends `value` in zigzag encoding.
#[inline(always)]
pub fn put_signed(out: &mut Vec<u8>, value: i64) {
    put(out, zigzag(value));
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
    // Longer lengths vary from one number to the next, so a branch for each byte is often mispredicted.
    if let Some(word) = bytes.first_chunk().copied().map(u64::from_le_bytes)
        && let ends @ 1.. = !word & MORE
    {
        *bytes = &bytes[ends.trailing_zeros() as usize / 8 + 1..];
        let sevens = word & (ends ^ (ends - 1)) & 0x7f7f_7f7f_7f7f_7f7f;
        let fourteens = sevens & 0x007f_007f_007f_007f | (sevens & 0x7f00_7f00_7f00_7f00) >> 1;
        let halves = fourteens & 0x0000_3fff_0000_3fff | (fourteens & 0x3fff_0000_3fff_0000) >> 2;
        return Some(halves & 0x0fff_ffff | halves >> 32 << 28);
    }
    take_bytewise(bytes)
}

#[cold]
fn take_bytewise(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for (index, byte) in bytes.iter().take(10).enumerate() {
        value |= u64::from(byte & 0x7f) << (7 * index);
        if *byte < 0x80 {
            *bytes = &bytes[index + 1..];
            return Some(value);
        }
    }
    None
}

/// Reads what [`put_signed`] wrote, and moves past it.
#[inline]
pub fn take_signed(bytes: &mut &[u8]) -> Option<i64> {
    take(bytes).map(signed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_length_are_written_as_they_are_byte_by_byte() {
        for value in
            (0..64).flat_map(|bit| [1 << bit, (1 << bit) - 1, 0xa5c3_96f0_1e2d_4b78 >> bit])
        {
            let [mut quick, mut plain] = [vec![7], vec![7]];
            put(&mut quick, value);
            put_bytewise(&mut plain, value);
            assert_eq!((&quick, take(&mut &quick[1..])), (&plain, Some(value)));
        }
    }
}
