//! Damaged forms of some bytes, for fuzz tests.

use std::{env, iter};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tally_types::{stable_hash, wire};

/// Endless copies of `bytes`, each with one to three edits. They are the same in every run with one `PROPTEST_RNG_SEED`.
pub fn mutants(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> + use<> {
    let (seed, bytes) = (env::var("PROPTEST_RNG_SEED").unwrap_or_default(), bytes.to_vec());
    let mut rng = StdRng::seed_from_u64(stable_hash(&format!("{seed} {}", hex::encode(&bytes))));
    iter::repeat_with(move || {
        let mut mutant = bytes.clone();
        (0..rng.random_range(1..=3)).for_each(|_| edit(&mut mutant, &mut rng));
        mutant
    })
}

fn edit(bytes: &mut Vec<u8>, rng: &mut StdRng) {
    let place = rng.random_range(0..=bytes.len());
    let mut to = |most: usize| place..bytes.len().min(place + rng.random_range(1..=most));
    let (byte, stretch) = (to(1), to(12));
    match rng.random_range(0..10) {
        0 => bytes.insert(place, rng.random()),
        1 => drop(bytes.drain(stretch)),
        2 => bytes.truncate(place),
        // A length, or an amount, at a limit.
        3 | 4 => drop(
            bytes.splice(byte, wire::encode(&(u64::MAX >> (rng.random_range(0..16) % 13 * 5)))),
        ),
        5 => drop(bytes.splice(place..place, bytes[stretch].repeat(rng.random_range(1..20)))),
        // Another variant, or a short list.
        6 | 7 => drop(bytes.splice(byte, [rng.random_range(0..16)])),
        8 => bytes[byte].iter_mut().for_each(|it| *it ^= 1 << rng.random_range(0..8)),
        _ => drop(bytes.splice(byte, [rng.random()])),
    }
}
