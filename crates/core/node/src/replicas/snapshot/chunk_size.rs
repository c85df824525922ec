//! How large one snapshot's chunks are: as large as its path carries quickly.
//!
//! Nothing passes a chunk that is on the wire. If that takes long, the link counts as broken, frames
//! change their paths, and the steps of every snapshot on it time out. So chunks begin small and double, as
//! in TCP's slow start, for as long as they are answered about as quickly as the quickest was. Distance
//! and a disk's latency delay all answers alike, and so do not keep chunks small.
//!
//! Chunks never shrink, since load delays answers too, and a repair must not starve. If a link becomes
//! too slow for a snapshot, that stalls, and the next begins small again.

use std::time::Duration;

const FIRST_BYTES: usize = 4 << 10;
/// Chunks grow unless an answer takes this much longer than the quickest.
const MAX_ADDED_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(super) struct ChunkSize {
    bytes: usize,
    limit: usize,
    quickest: Duration,
}

impl ChunkSize {
    pub fn new(limit: usize) -> Self {
        Self { bytes: FIRST_BYTES.min(limit), limit, quickest: Duration::MAX }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// A chunk for which this many `bytes` were allowed has been answered.
    pub fn answered(&mut self, bytes: usize, took: Duration) {
        self.quickest = self.quickest.min(took);
        if took - self.quickest <= MAX_ADDED_DELAY {
            self.bytes = self.bytes.max(2 * bytes).min(self.limit);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn size_in_the_end(round_trip_ms: u64, bytes_per_second: u32) -> usize {
        let mut size = ChunkSize::new(MIB);
        for _ in 0..8 {
            let crossing = Duration::from_secs(size.bytes() as u64) / bytes_per_second;
            size.answered(size.bytes(), Duration::from_millis(round_trip_ms) + crossing);
        }
        size.bytes()
    }

    #[test]
    fn only_a_narrow_path_keeps_chunks_small() {
        for round_trip_ms in [0, 60, 2000] {
            assert_eq!(size_in_the_end(round_trip_ms, 10_000_000), MIB);
            assert_eq!(size_in_the_end(round_trip_ms, 100_000), 16 << 10);
        }
    }
}
