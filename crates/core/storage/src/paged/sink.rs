//! Where encoders put their bytes.
//!
//! An entry is a dozen short fields, and a `Vec` would check its room and store its length for each. So an encoder is
//! written once, for any [`Sink`], and a small entry goes through a [`Window`], which checks nothing.

use serde::Serialize;
use tally_types::wire;

use super::varint;

/// The longest string that a [`Window`] takes.
pub const MAX_SHORT_BYTES: usize = 32;
/// A window's end is one byte, and a field is written whole from there.
const WINDOW_BYTES: usize = 256 + MAX_SHORT_BYTES;

/// Takes fields, one after another.
pub trait Sink {
    /// Adds the first `length` bytes of a word, in little-endian order.
    fn word(&mut self, word: u64, length: u8);

    fn bytes(&mut self, bytes: &[u8]);

    /// Adds something of any size, in the [`wire`] encoding.
    fn value(&mut self, value: &(impl Serialize + ?Sized));

    /// Adds a varint.
    #[inline(always)]
    fn number(&mut self, number: u64) {
        if number < 0x80 {
            self.word(number, 1);
        } else if number < 1 << 28 {
            let (word, length) = varint::spread_half(number as u32);
            self.word(word.into(), length);
        } else {
            self.wide_number(number);
        }
    }

    /// The same, for numbers that are often large, so that a branch on their size would be mispredicted.
    #[inline(always)]
    fn wide_number(&mut self, mut number: u64) {
        while number >> 56 != 0 {
            self.word(number | 0x80, 1);
            number >>= 7;
        }
        let (word, length) = varint::spread(number);
        self.word(word, length);
    }
}

impl Sink for Vec<u8> {
    #[inline(always)]
    fn word(&mut self, word: u64, length: u8) {
        let end = self.len() + usize::from(length);
        self.extend_from_slice(&word.to_le_bytes());
        self.truncate(end);
    }

    #[inline(always)]
    fn bytes(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }

    fn value(&mut self, value: &(impl Serialize + ?Sized)) {
        wire::append(value, self);
    }
}

/// Room for fewer than 256 bytes of numbers and [short](MAX_SHORT_BYTES) strings.
pub struct Window<'a> {
    bytes: &'a mut [u8; WINDOW_BYTES],
    end: u8,
}

impl Window<'_> {
    #[inline(always)]
    pub fn end(&self) -> u8 {
        self.end
    }

    #[inline(always)]
    fn next<const N: usize>(&mut self, length: u8) -> &mut [u8; N] {
        let start = usize::from(self.end);
        self.end = self.end.wrapping_add(length);
        self.bytes[start..].first_chunk_mut().expect("a field fits after any end")
    }
}

impl Sink for Window<'_> {
    #[inline(always)]
    fn word(&mut self, word: u64, length: u8) {
        *self.next(length) = word.to_le_bytes();
    }

    #[inline(always)]
    fn bytes(&mut self, bytes: &[u8]) {
        copy_short(bytes, self.next(bytes.len() as u8));
    }

    fn value(&mut self, _: &(impl Serialize + ?Sized)) {
        unreachable!("an entry with such a field is not small");
    }
}

/// Copies a short string to the start of `to`, with two copies of fixed size, which overlap, and no call.
#[inline(always)]
pub fn copy_short(bytes: &[u8], to: &mut [u8; MAX_SHORT_BYTES]) {
    #[inline(always)]
    fn both_ends<const N: usize>(bytes: &[u8], to: &mut [u8]) {
        to[..N].copy_from_slice(&bytes[..N]);
        to[bytes.len() - N..bytes.len()].copy_from_slice(&bytes[bytes.len() - N..]);
    }
    match bytes.len() {
        8..=16 => both_ends::<8>(bytes, to),
        0 => {}
        4..8 => both_ends::<4>(bytes, to),
        17..=MAX_SHORT_BYTES => both_ends::<16>(bytes, to),
        2..4 => both_ends::<2>(bytes, to),
        1 => to[0] = bytes[0],
        _ => unreachable!("the string is not short"),
    }
}

/// A string that grows, and keeps the room after its end ready for a [`Window`].
#[derive(Debug, Default)]
pub struct Output {
    room: Vec<u8>,
    length: usize,
}

impl Output {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.length
    }

    #[inline(always)]
    pub fn as_slice(&self) -> &[u8] {
        &self.room[..self.length]
    }

    #[inline(always)]
    pub fn as_mut_slice(&mut self) -> &mut [u8] {
        &mut self.room[..self.length]
    }

    /// Empties it, and keeps at most so much room.
    #[inline]
    pub fn clear(&mut self, kept_bytes: usize) {
        self.length = 0;
        if self.room.len() > kept_bytes {
            self.room = Vec::new();
        }
    }

    /// The room after its end. What is put there counts once it has been [advanced](Self::advance) over.
    #[inline(always)]
    pub fn window(&mut self) -> Window<'_> {
        Window {
            bytes: self.room_for(WINDOW_BYTES).first_chunk_mut().expect("it has room"),
            end: 0,
        }
    }

    /// Takes in a window's bytes, up to its [end](Window::end).
    #[inline(always)]
    pub fn advance(&mut self, end: u8) {
        self.length = self.length.wrapping_add(end.into());
    }

    /// As [`Sink::bytes`], but with no call for a short string.
    #[inline(always)]
    pub fn add(&mut self, bytes: &[u8]) {
        if bytes.len() > MAX_SHORT_BYTES {
            return self.bytes(bytes);
        }
        copy_short(bytes, self.room_for(MAX_SHORT_BYTES).first_chunk_mut().expect("it has room"));
        self.advance(bytes.len() as u8);
    }

    #[inline(always)]
    fn room_for(&mut self, bytes: usize) -> &mut [u8] {
        if self.room.len().wrapping_sub(self.length) < bytes {
            self.grow(bytes);
        }
        &mut self.room[self.length..]
    }

    #[cold]
    fn grow(&mut self, bytes: usize) {
        self.room.resize((self.length + bytes).max(self.room.len() * 3 / 2), 0);
    }
}

impl Sink for Output {
    #[inline]
    fn word(&mut self, word: u64, length: u8) {
        self.room_for(8)[..8].copy_from_slice(&word.to_le_bytes());
        self.length += usize::from(length);
    }

    #[inline]
    fn bytes(&mut self, bytes: &[u8]) {
        self.room_for(bytes.len())[..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }

    fn value(&mut self, value: &(impl Serialize + ?Sized)) {
        self.bytes(&wire::encode(value));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(sink: &mut impl Sink, number: u64, text: &[u8]) {
        sink.number(number);
        sink.bytes(text);
        sink.wide_number(number);
    }

    #[test]
    fn every_sink_writes_numbers_and_strings_of_every_length_alike() {
        let numbers = |bit: u32| [1 << bit, (1 << bit) - 1, 0xa5c3_96f0_1e2d_4b78u64 >> bit];
        for (number, length) in (0..64).flat_map(numbers).zip((0..=MAX_SHORT_BYTES as u8).cycle()) {
            let (text, varint) = (Vec::from_iter(1..=length), wire::encode(&number));
            let expected = [&varint[..], &text, &varint].concat();
            let (mut list, mut output) = (Vec::new(), Output::default());
            write(&mut list, number, &text);
            write(&mut output, number, &text);
            let mut window = output.window();
            write(&mut window, number, &text);
            let end = window.end();
            output.advance(end);
            assert_eq!((&list, output.as_slice()), (&expected, &expected.repeat(2)[..]));
            for mut rest in [&list[..], &varint[..]] {
                assert_eq!(varint::take(&mut &*rest), Some(number));
                assert_eq!(varint::take_varied(&mut rest), Some(number));
            }
        }
    }
}
