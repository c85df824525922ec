//! A queue of segments in one buffer, so that a replica allocates nothing for each.

use std::{collections::VecDeque, fmt};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tally_types::{prefetch, prefetch_for_writing};

/// The buffer is not made smaller than this.
const KEPT_CAPACITY: usize = 16 << 10;

/// It is stored as a list of strings.
#[derive(Clone, Default)]
pub(super) struct Segments {
    /// The segments are its end, from `start` on.
    buffer: Vec<u8>,
    start: usize,
    lengths: VecDeque<usize>,
}

impl Segments {
    pub fn bytes(&self) -> usize {
        self.buffer.len() - self.start
    }

    /// Oldest first.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.last(usize::MAX, usize::MAX)
    }

    /// The newest segments, oldest first: at most so many, and with at most so many bytes.
    pub fn last(&self, count: usize, bytes: usize) -> impl ExactSizeIterator<Item = &[u8]> {
        let (mut first, mut start) = (self.lengths.len(), self.buffer.len());
        for length in self.lengths.iter().rev().take(count) {
            if self.buffer.len() - start + length > bytes {
                break;
            }
            (first, start) = (first - 1, start - length);
        }
        let mut rest = &self.buffer[start..];
        self.lengths.range(first..).map(move |it| rest.split_off(..*it).expect("it has each"))
    }

    #[inline]
    pub fn keep_last(&mut self, count: usize) {
        while self.lengths.len() > count {
            self.start += self.lengths.pop_front().expect("there are more");
        }
    }

    /// Adds a segment, unless it is empty.
    #[inline]
    pub fn push(&mut self, segment: &[u8]) {
        // So a byte is moved less than once on average, and the buffer stays small enough to be cached.
        if self.start > 2 * self.bytes() {
            self.move_to_front();
        }
        if !segment.is_empty() {
            self.buffer.extend_from_slice(segment);
            self.lengths.push_back(segment.len());
        }
    }

    fn move_to_front(&mut self) {
        self.buffer.drain(..self.start);
        self.start = 0;
        if self.buffer.capacity() > KEPT_CAPACITY.max(16 * self.buffer.len()) {
            self.buffer.shrink_to(KEPT_CAPACITY.max(4 * self.buffer.len()));
            self.lengths.shrink_to(KEPT_CAPACITY / 64);
        }
    }

    pub fn prefetch(&self) {
        self.lengths.front().into_iter().for_each(prefetch);
        prefetch_for_writing(self.buffer.as_ptr_range().end.addr(), 128);
    }
}

impl PartialEq for Segments {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Segments {}

impl fmt::Debug for Segments {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.debug_list().entries(self.iter().map(Bytes::copy_from_slice)).finish()
    }
}

impl Serialize for Segments {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        struct Segment<'a>(&'a [u8]);

        impl Serialize for Segment<'_> {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                to.serialize_bytes(self.0)
            }
        }
        to.collect_seq(self.iter().map(Segment))
    }
}

impl<'de> Deserialize<'de> for Segments {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let segments = Vec::<Bytes>::deserialize(from)?;
        let lengths = segments.iter().map(Bytes::len).collect();
        Ok(Self { buffer: segments.concat(), start: 0, lengths })
    }
}
