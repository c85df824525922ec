//! A split block Bloom filter (Putze, Sanders and Singler, *Cache-, Hash- and Space-Efficient Bloom
//! Filters*, 2007), in the form that Parquet specifies. A look-up reads one cache line.

use bytes::Bytes;
use tally_types::prefetch;

use crate::{Error, Result};

/// With 16 bits for each key, about one absent key in 800 seems to be there.
const KEYS_PER_BLOCK: usize = 16;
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
pub struct Filter(Box<[Block]>);

impl Filter {
    /// The stored form of a filter with these hashes.
    pub fn encode(hashes: &[u64]) -> Bytes {
        let mut blocks = vec![Block::default(); hashes.len().div_ceil(KEYS_PER_BLOCK).max(1)];
        for hash in hashes {
            let (block, bits) = place(*hash, blocks.len());
            blocks[block].0.iter_mut().zip(bits).for_each(|(word, bit)| *word |= bit);
        }
        let words = blocks.into_iter().flat_map(|block| block.0);
        words.flat_map(u32::to_le_bytes).collect::<Vec<_>>().into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (blocks @ [_, ..], []) = bytes.as_chunks::<32>() else {
            return Err(Error::UnknownFormat("a filter has the wrong length".into()));
        };
        let block = |bytes: &[u8; 32]| {
            Block(std::array::from_fn(|word| u32::from_le_bytes(bytes.as_chunks().0[word])))
        };
        Ok(Self(blocks.iter().map(block).collect()))
    }

    /// Prefetches what [`Self::may_contain`] will read.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        prefetch(&self.0[place(hash, self.0.len()).0]);
    }

    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        let (block, bits) = place(hash, self.0.len());
        self.0[block].0.iter().zip(bits).fold(0, |missing, (word, bit)| missing | bit & !word) == 0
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
        let filter = Filter::decode(&Filter::encode(given)).unwrap();
        assert!(given.iter().all(|hash| filter.may_contain(*hash)));
        assert!(others.iter().filter(|hash| filter.may_contain(**hash)).count() < 200);
    }
}
