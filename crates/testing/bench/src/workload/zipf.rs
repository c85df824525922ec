//! Zipf's distribution, by rejection sampling with a squeeze.
//!
//! Rank `k` has the weight `k^-s`, spread over the interval from `k - 1` to `k`. The curve `x^-s`, held to at
//! most one, lies above those steps. A point under the curve is drawn, and kept if it is under the steps too.
//! The squeeze settles that without a power for all but the first few ranks.

use rand::{RngExt, rngs::SmallRng};

#[derive(Clone, Copy)]
pub struct Zipf {
    skew: f64,
    /// Under the curve.
    area: f64,
}

impl Zipf {
    pub fn new(ranks: u64, skew: f64) -> Self {
        assert!(ranks > 0 && (0.0..1.0).contains(&skew));
        Self { skew, area: ((ranks as f64).powf(1.0 - skew) - skew) * (1.0 - skew).recip() }
    }

    /// A rank, counted from one.
    pub fn sample(&self, rng: &mut SmallRng) -> u64 {
        let Self { skew, area } = *self;
        loop {
            let (area_to_the_left, height) = (rng.random::<f64>() * area, rng.random::<f64>());
            if area_to_the_left < 1.0 {
                return 1;
            }
            let x = (area_to_the_left * (1.0 - skew) + skew).powf((1.0 - skew).recip());
            let rank = x as u64 + 1;
            let ratio = x / rank as f64;
            if height < ratio || height < ratio.powf(skew) {
                return rank;
            }
        }
    }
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
            let squeezed = Zipf::new(ranks, 0.9);
            let [mut one, mut other] = [ranks; 2].map(SmallRng::seed_from_u64);
            assert!(
                (0..200_000).all(|_| plain.sample(&mut one) as u64 == squeezed.sample(&mut other))
            );
        }
    }
}
