//! Takes the archive away now and then, whatever other fault is in force.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tally_lab::{ArchiveOutage, Manifest};

/// No outage starts this close to the end, since the closing checks read all history.
const TAIL: Duration = Duration::from_secs(8);

/// Returns how many outages there were: none, unless the lab has an archive of its own.
pub fn run(manifest: &Manifest, seed: u64, end: Instant) -> anyhow::Result<u64> {
    let (mut rng, mut outages) = (SmallRng::seed_from_u64(seed.rotate_left(32)), 0);
    loop {
        let calm = Duration::from_millis(rng.random_range(2000..12_000));
        if manifest.archive_after.is_none() || Instant::now() + calm + TAIL > end {
            return Ok(outages);
        }
        sleep(calm);
        let Some(_outage) = ArchiveOutage::begin(manifest)? else { return Ok(outages) };
        outages += 1;
        sleep(Duration::from_millis(rng.random_range(200..5000)));
    }
}
