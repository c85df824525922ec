//! Zipf's distribution, by rejection sampling with a squeeze.
//!
//! Rank `k` has the weight `k^-s`, spread over the interval from `k - 1` to `k`. The curve `x^-s`, held to at
//! most one, lies above those steps. A point under the curve is drawn, and kept if it is under the steps too.
//! The squeeze settles that without a power for all but the first few ranks.

use rand::{RngExt, rngs::SmallRng};

/// The exponent `s`.
const SKEW: f64 = 0.9;
/// The power that inverts the curve's integral, `1 / (1 - s)`. A whole power takes only a few multiplications.
const INVERSE_POWER: i32 = 10;

#[derive(Clone, Copy)]
pub struct Zipf {
    /// Under the curve.
    area: f64,
    ranks: u64,
}

impl Zipf {
    pub fn new(ranks: u64) -> Self {
        assert!(ranks > 0);
        Self { area: ((ranks as f64).powf(1.0 - SKEW) - SKEW) * (1.0 - SKEW).recip(), ranks }
    }

    /// A rank, counted from one.
    pub fn sample(&self, rng: &mut SmallRng) -> u64 {
        let Self { area, ranks } = *self;
        loop {
            let (area_to_the_left, height) = (rng.random::<f64>() * area, rng.random::<f64>());
            if area_to_the_left < 1.0 {
                return 1;
            }
            let x = (area_to_the_left * (1.0 - SKEW) + SKEW).powi(INVERSE_POWER);
            let rank = ranks.min(x as u64 + 1);
            let ratio = x / rank as f64;
            if height < ratio || is_under_step(height, ratio) {
                return rank;
            }
        }
    }
}

/// Inlined, its power would be computed for every point, ahead of the squeeze.
#[cold]
#[inline(never)]
fn is_under_step(height: f64, ratio: f64) -> bool {
    height < ratio.powf(SKEW)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_distr::Distribution;

    use super::*;

    #[test]
    fn a_seed_gives_the_same_ranks_as_with_no_squeeze() {
        for ranks in [2, 1000, 5_000_000] {
            let plain = rand_distr::Zipf::new(ranks as f64, 0.9).unwrap();
            let squeezed = Zipf::new(ranks);
            let [mut one, mut other] = [ranks; 2].map(SmallRng::seed_from_u64);
            assert!(
                (0..200_000).all(|_| plain.sample(&mut one) as u64 == squeezed.sample(&mut other))
            );
        }
    }
}
