//! A homogeneous ribbon filter (Dillinger and Walzer, *Ribbon filter: practically smaller than Bloom and
//! Xor*, 2021). With 9 bits for each key it lets through a fifth of what a Bloom filter does.
//!
//! Each key is an equation over bits: its 64 coefficients, at some place in a long column, must have even
//! parity. The filter is several random columns that solve all the equations. Another key passes each column
//! with a chance of one half. Zeros are always a solution, so making a filter cannot fail.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

const WIDTH: usize = u64::BITS as usize;
const MAX_COLUMNS: usize = 16;

/// A set of hashes, which may seem to have more than it was given, but never fewer.
#[derive(Clone, Debug)]
pub struct Ribbon {
    /// One word of each column in turn, so that a look-up reads adjacent words.
    words: Arc<[u64]>,
    columns: usize,
    /// How many places an equation can start at.
    starts: usize,
}

impl Ribbon {
    /// The size of a filter for this many keys.
    pub fn bytes_for(keys: usize, bits_per_key: usize) -> usize {
        (keys + 2 * WIDTH) * bits_per_key / 8
    }

    /// A filter with these hashes, of about this size.
    pub fn new(hashes: &[u64], bytes: usize) -> Self {
        // With less than a tenth of the rows to spare, stretches of a column would have to be all zeros.
        let least_words = (hashes.len() * 11 / 10).div_ceil(WIDTH).max(1) + 1;
        let columns = (bytes / 8 / least_words).clamp(1, MAX_COLUMNS);
        let length = (bytes / 8 / columns).max(least_words) * WIDTH;
        let starts = length - WIDTH;

        // Gaussian elimination. Each row has the equation whose first coefficient is there, or zero.
        let mut rows = vec![0u64; length];
        for hash in hashes {
            let (mut row, mut coefficients) = equation(*hash, starts);
            while rows[row] != 0 && rows[row] != coefficients {
                coefficients ^= rows[row];
                row += coefficients.trailing_zeros() as usize;
                coefficients >>= coefficients.trailing_zeros();
            }
            rows[row] = coefficients;
        }

        // Back substitution. A row with no equation gets random bits.
        let (mut words, mut windows) = (vec![0; length / WIDTH * columns], vec![0u64; columns]);
        for (row, &coefficients) in rows.iter().enumerate().rev() {
            let random = if coefficients == 0 { xxh3_64(&(row as u64).to_le_bytes()) } else { 0 };
            for (column, window) in windows.iter_mut().enumerate() {
                *window <<= 1;
                *window |= parity(*window & coefficients) | (random >> column & 1);
            }
            if row % WIDTH == 0 {
                words[row / WIDTH * columns..][..columns].copy_from_slice(&windows);
            }
        }
        Self { words: words.into(), columns, starts }
    }

    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        let (row, coefficients) = equation(hash, self.starts);
        let (low, high) = self.words[row / WIDTH * self.columns..].split_at(self.columns);
        let shifted = u128::from(coefficients) << (row % WIDTH);
        let (in_low, in_high) = (shifted as u64, (shifted >> WIDTH) as u64);
        low.iter().zip(high).all(|(low, high)| parity((low & in_low) ^ (high & in_high)) == 0)
    }
}

/// A hash's first row, and its coefficients, of which the first is one.
#[inline]
fn equation(hash: u64, starts: usize) -> (usize, u64) {
    let row = (u128::from(hash) * starts as u128) >> u64::BITS;
    (row as usize, hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1)
}

#[inline]
fn parity(bits: u64) -> u64 {
    u64::from(bits.count_ones() & 1)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn nine_bits_for_each_key_let_through_about_one_in_two_hundred() {
        let hashes = Vec::from_iter((0..200_000u32).map(|n| xxh3_64(&n.to_le_bytes())));
        let (given, others) = hashes.split_at(100_000);
        let filter = Ribbon::new(given, Ribbon::bytes_for(given.len(), 9));
        assert!(given.iter().all(|hash| filter.may_contain(*hash)));
        assert!(others.iter().filter(|hash| filter.may_contain(**hash)).count() < 550);
    }

    proptest! {
        /// Shifts crowd the hashes at either end, and make some equal.
        #[test]
        fn it_has_all_that_it_was_given(
            hashes in prop::collection::vec(any::<i64>(), 0..600),
            shift in 0..64,
            bytes in 0..2000usize,
        ) {
            let hashes = Vec::from_iter(hashes.iter().map(|hash| (hash >> shift) as u64));
            let filter = Ribbon::new(&hashes, bytes);
            prop_assert!(hashes.iter().all(|hash| filter.may_contain(*hash)));
        }
    }
}
