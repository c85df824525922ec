//! A split block Bloom filter (Putze, Sanders and Singler, *Cache-, Hash- and Space-Efficient Bloom
//! Filters*, 2007), in the form that Parquet specifies. A look-up reads one cache line.

mod ribbon;

use std::sync::Arc;

use bytes::Bytes;
use tally_types::prefetch;

pub use self::ribbon::Ribbon;
use crate::{Error, Result};

/// About one absent key in 2,300 then seems to be there.
const BITS_PER_KEY: usize = 20;
/// Odd numbers, each of which picks one bit in one word of a block.
const SALTS: [u32; 8] = [
    0x47b6_137b,
    0x4497_4d91,
    0x8824_ad5b,
    0xa2b7_289d,
    0x7054_95c7,
    0x2df1_424b,
    0x9efc_4947,
    0x5c6b_fb31,
];

#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
struct Block([u32; 8]);

/// A set of hashes, which may seem to have more than it was given, but never fewer.
#[derive(Clone, Debug)]
pub struct Filter(Arc<[Block]>);

/// A filter in the making.
pub struct FilterWriter {
    blocks: Vec<Block>,
    pieces: usize,
}

impl FilterWriter {
    /// An empty filter of about so many bits, which is stored in equal pieces of about `piece_bytes` at most.
    pub fn new(bits: usize, piece_bytes: usize) -> Self {
        let bytes = (bits / 8).max(1);
        let pieces = bytes.div_ceil(piece_bytes);
        let blocks = bytes.div_ceil(size_of::<Block>()).next_multiple_of(pieces);
        Self { blocks: vec![Block::default(); blocks], pieces }
    }

    #[inline]
    pub fn add(&mut self, hash: u64) {
        let (block, bits) = place(hash, self.blocks.len());
        self.blocks[block].0.iter_mut().zip(bits).for_each(|(word, bit)| *word |= bit);
    }

    /// The pieces.
    pub fn finish(self) -> Vec<Bytes> {
        let encode = |piece: &[Block]| {
            let blocks = Vec::from_iter(piece.iter().map(|block| block.0.map(u32::to_le_bytes)));
            blocks.into_flattened().into_flattened().into()
        };
        self.blocks.chunks(self.blocks.len() / self.pieces).map(encode).collect()
    }
}

impl Filter {
    /// The stored pieces of a filter with these hashes.
    pub fn encode(hashes: &[u64], piece_bytes: usize) -> Vec<Bytes> {
        let mut filter = FilterWriter::new(hashes.len() * BITS_PER_KEY, piece_bytes);
        hashes.iter().for_each(|hash| filter.add(*hash));
        filter.finish()
    }

    /// Reads a stored filter's pieces, put together.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(Self(stored_blocks(bytes)?.iter().map(Block::decode).collect()))
    }

    /// As [`Self::may_contain`], for a filter that is stored in this many pieces. It reads one of them.
    pub fn probe_stored(
        hash: u64,
        pieces: usize,
        read: impl FnOnce(usize) -> Result<Bytes>,
    ) -> Result<bool> {
        let piece = read(place(hash, pieces).0)?;
        let blocks = stored_blocks(&piece)?;
        let (block, bits) = place(hash, pieces * blocks.len());
        Ok(Block::decode(&blocks[block % blocks.len()]).has(bits))
    }

    /// Prefetches what [`Self::may_contain`] will read.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        prefetch(&self.0[place(hash, self.0.len()).0]);
    }

    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        let (block, bits) = place(hash, self.0.len());
        self.0[block].has(bits)
    }
}

impl Block {
    fn decode(bytes: &[u8; 32]) -> Self {
        Self(std::array::from_fn(|word| u32::from_le_bytes(bytes.as_chunks().0[word])))
    }

    #[inline]
    fn has(&self, bits: [u32; 8]) -> bool {
        self.0.iter().zip(bits).fold(0, |missing, (word, bit)| missing | bit & !word) == 0
    }
}

fn stored_blocks(bytes: &[u8]) -> Result<&[[u8; 32]]> {
    match bytes.as_chunks() {
        (blocks @ [_, ..], []) => Ok(blocks),
        _ => Err(Error::UnknownFormat("a filter has the wrong length".into())),
    }
}

/// Which of so many blocks a hash belongs to, and its bit in each of that block's words.
#[inline]
fn place(hash: u64, blocks: usize) -> (usize, [u32; 8]) {
    let block = ((hash >> 32) * blocks as u64) >> 32;
    (block as usize, SALTS.map(|salt| 1 << ((hash as u32).wrapping_mul(salt) >> 27)))
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn it_has_all_that_it_was_given_and_little_else() {
        let hashes: Vec<_> = (0..110_000u32).map(|n| xxh3_64(&n.to_le_bytes())).collect();
        let (given, others) = hashes.split_at(10_000);
        let pieces = Filter::encode(given, 1000);
        let filter = Filter::decode(&pieces.concat()).unwrap();
        let in_piece = |hash| Filter::probe_stored(hash, pieces.len(), |it| Ok(pieces[it].clone()));
        assert!(hashes.iter().all(|hash| in_piece(*hash).unwrap() == filter.may_contain(*hash)));
        assert!(given.iter().all(|hash| filter.may_contain(*hash)));
        assert!(others.iter().filter(|hash| filter.may_contain(**hash)).count() < 70);
    }
}
