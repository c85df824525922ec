//! Byte strings that stay off the heap while they are short.
//!
//! Copying and comparing keys is much of a node's work. A short string is padded with zeros, so
//! that both take a fixed few instructions, and no call. The copies of a long string share its bytes, so
//! any number of replies with one row cost the memory of one.

use std::{
    cmp::Ordering,
    fmt,
    hash::{Hash, Hasher},
    iter,
    ops::Deref,
    sync::Arc,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// A slice of this masks off all but the first bytes of an inline string.
static ONES_THEN_ZEROS: [u8; 2 * ONES] = {
    let mut masks = [0; _];
    masks.split_at_mut(ONES).0.copy_from_slice(&[!0; ONES]);
    masks
};
const ONES: usize = u8::MAX as usize;

/// An immutable byte string, stored inline up to `N` bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct SmallBytes<const N: usize>(Kept<N>);

#[derive(Clone, Eq)]
enum Kept<const N: usize> {
    Inline(u8, [u8; N]),
    /// Always longer than `N`.
    Heap(Arc<[u8]>),
}

impl<const N: usize> PartialEq for Kept<N> {
    /// Compares in pieces, since comparing whole arrays would take a call.
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Inline(length, ours), Self::Inline(other_length, theirs)) => {
                const { assert!(N >= 16) };
                let mut pieces = ours.as_chunks::<16>().0.iter().zip(theirs.as_chunks::<16>().0);
                length == other_length
                    && pieces.all(|(ours, theirs)| ours == theirs)
                    && ours.last_chunk::<16>() == theirs.last_chunk::<16>()
            }
            (Self::Heap(ours), Self::Heap(theirs)) => ours == theirs,
            _ => false,
        }
    }
}

impl<const N: usize> SmallBytes<N> {
    /// Copies `bytes`.
    #[inline(always)]
    pub fn new(bytes: &[u8]) -> Self {
        Self::concat(&[bytes])
    }

    /// Copies `parts`, one after another.
    #[inline(always)]
    pub fn concat(parts: &[&[u8]]) -> Self {
        const { assert!(N <= u8::MAX as usize) };
        let length = parts.iter().map(|part| part.len()).sum();
        if length > N {
            return Self::on_heap(parts, length);
        }
        let mut padded = [0; N];
        fill(&mut padded, parts);
        Self(Kept::Inline(length as u8, padded))
    }

    #[inline(never)]
    fn on_heap(parts: &[&[u8]], length: usize) -> Self {
        let mut bytes = Arc::from_iter(iter::repeat_n(0, length));
        fill(Arc::get_mut(&mut bytes).expect("it has no copy yet"), parts);
        Self(Kept::Heap(bytes))
    }

    /// Copies the first `length` of `bytes`. If there are enough after those, that takes no call.
    #[inline(always)]
    pub(crate) fn from_front(bytes: &[u8], length: usize) -> Self {
        let Some(front) = bytes.first_chunk::<N>().filter(|_| length <= N) else {
            return Self::from_short_front(&bytes[..length]);
        };
        let mut padded = *front;
        let masks = ONES_THEN_ZEROS[ONES - length..].first_chunk::<N>().expect("N is below 256");
        padded.iter_mut().zip(masks).for_each(|(byte, mask)| *byte &= mask);
        Self(Kept::Inline(length as u8, padded))
    }

    #[inline(never)]
    fn from_short_front(bytes: &[u8]) -> Self {
        Self::new(bytes)
    }

    /// Adds it to the end of `bytes`.
    #[inline(always)]
    pub(crate) fn append_to(&self, bytes: &mut Vec<u8>) {
        let end = bytes.len() + self.len();
        match &self.0 {
            Kept::Inline(_, padded) => bytes.extend_from_slice(padded),
            Kept::Heap(long) => bytes.extend_from_slice(long),
        }
        bytes.truncate(end);
    }

    /// As [`rank`], but quicker.
    #[inline]
    pub fn rank(&self) -> u128 {
        match &self.0 {
            Kept::Inline(_, padded) => rank(padded),
            Kept::Heap(bytes) => rank(bytes),
        }
    }
}

/// Where it is inlined, parts of a fixed length take no call.
#[inline(always)]
fn fill(mut room: &mut [u8], parts: &[&[u8]]) {
    for part in parts {
        room[..part.len()].copy_from_slice(part);
        room = &mut room[part.len()..];
    }
}

/// A string's first sixteen bytes as a number (an abbreviated key). Strings whose ranks differ sort
/// as their ranks do.
#[inline]
pub fn rank(bytes: &[u8]) -> u128 {
    match (bytes.first_chunk(), bytes.first_chunk().zip(bytes.last_chunk())) {
        (Some(first), _) => u128::from_be_bytes(*first),
        // The two halves overlap, where they agree.
        (None, Some((first, last))) => {
            let (first, last) = (u64::from_be_bytes(*first), u64::from_be_bytes(*last));
            u128::from(first) << 64 | u128::from(last) << (8 * (16 - bytes.len()))
        }
        _ => bytes.iter().zip((0..16).rev()).map(|(byte, at)| u128::from(*byte) << (8 * at)).sum(),
    }
}

impl<const N: usize> Default for SmallBytes<N> {
    fn default() -> Self {
        Self(Kept::Inline(0, [0; N]))
    }
}

impl<const N: usize> Deref for SmallBytes<N> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Kept::Inline(length, padded) => &padded[..usize::from(*length).min(N)],
            Kept::Heap(bytes) => bytes,
        }
    }
}

impl<const N: usize> Ord for SmallBytes<N> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.rank().cmp(&other.rank()).then_with(|| (**self).cmp(other))
    }
}

impl<const N: usize> PartialOrd for SmallBytes<N> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<const N: usize> Hash for SmallBytes<N> {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        // Our hasher mixes the length in by itself.
        hasher.write(self);
    }
}

impl<const N: usize> fmt::Debug for SmallBytes<N> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl<const N: usize> Serialize for SmallBytes<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de, const N: usize> Deserialize<'de> for SmallBytes<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor<const N: usize>;

        impl<const N: usize> de::Visitor<'_> for Visitor<N> {
            type Value = SmallBytes<N>;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("bytes")
            }

            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Self::Value, E> {
                Ok(SmallBytes::new(bytes))
            }
        }

        deserializer.deserialize_bytes(Visitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_copies_of_a_long_string_share_its_bytes() {
        let long = SmallBytes::<22>::concat(&[&[1; 20], &[2; 20]]);
        assert_eq!(*long, [[1; 20], [2; 20]].concat());
        assert_eq!(long.clone().as_ptr(), long.as_ptr());
    }

    #[test]
    fn short_and_long_strings_compare_as_their_bytes_do() {
        let ending_in =
            |last| (0..24).map(move |zeros| [&[7][..], &vec![0; zeros], &[last]].concat());
        let strings: Vec<_> = ending_in(0).chain(ending_in(1)).chain([vec![], vec![8]]).collect();
        for a in &strings {
            let mut padded = a.clone();
            padded.resize(16, 0);
            assert_eq!(rank(a).to_be_bytes(), *padded);
            for b in &strings {
                let [small_a, small_b] = [a, b].map(|bytes| SmallBytes::<20>::new(bytes));
                assert_eq!((small_a.cmp(&small_b), small_a == small_b), (a.cmp(b), a == b));
            }
        }
    }
}
