//! Variable-length integers (LEB128) and short strings, the building blocks of pages.

/// Appends `value`, seven bits to a byte.
#[inline]
pub fn put(out: &mut Vec<u8>, mut value: u64) {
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
#[inline]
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
        4..8 => both_ends::<4>(out, bytes),
        8..=16 => both_ends::<8>(out, bytes),
        17..=32 => both_ends::<16>(out, bytes),
        _ => out.extend_from_slice(bytes),
    }
}

/// Reads what [`put`] wrote, and moves past it.
#[inline(always)]
pub fn take(bytes: &mut &[u8]) -> Option<u64> {
    // Lengths vary from one number to the next, so a branch for each byte is often mispredicted.
    if let Some(word) = bytes.first_chunk().copied().map(u64::from_le_bytes)
        && let ends @ 1.. = !word & 0x8080_8080_8080_8080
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
