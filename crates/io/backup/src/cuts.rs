//! Where to cut a backup: by key, so that a restore fills its ranges evenly, and by time, so that it fits their disks.

use std::mem;

use tally_types::{Position, Timestamp};

/// A range is to get this much, in bytes of encoded items. The standard mix stores a quarter of that, and
/// nothing stores much more than all of it.
const RANGE_BYTES: u64 = 512 << 20;
/// No smaller range is made for the sake of keeping every node busy.
const MIN_RANGE_BYTES: u64 = 8 << 20;
const RANGES_PER_NODE: u64 = 4;
/// For good, nodes keep about a twelfth of the size of archived history, for its ids. So a few windows of this share
/// need no more room than that. A part is read once for each window that it has items of.
const MAX_WINDOWS: u64 = 32;
/// A window takes a second or more, so none is smaller than this share of a node's memory.
const MEMORY_PER_WINDOW: u64 = 256;
const MAX_SAMPLES: usize = 1 << 20;

/// How a backup's bytes are spread over the keys or over time: some places to cut, each with the bytes that it stands for.
pub struct Histogram<T>(Vec<(T, u64)>);

impl<T> Default for Histogram<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Clone + Ord> Histogram<T> {
    pub fn add(&mut self, samples: Vec<(T, u64)>) {
        self.0.extend(samples);
        if self.0.len() > MAX_SAMPLES {
            self.0.sort();
            let merge = |pair: &[(T, u64)]| (pair[0].0.clone(), pair.iter().map(|it| it.1).sum());
            self.0 = self.0.chunks(2).map(merge).collect();
        }
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|(_, bytes)| bytes).sum()
    }

    /// Where to cut, in order, for about so many `pieces` of one size.
    fn cut_into(mut self, pieces: u64) -> Vec<T> {
        self.0.sort();
        let share = self.bytes().div_ceil(pieces.max(1)).max(1);
        let (mut cuts, mut below, mut piece) = (Vec::new(), 0, 0);
        for (cut, bytes) in self.0 {
            if mem::replace(&mut piece, below / share) < piece {
                cuts.push(cut);
            }
            below += bytes;
        }
        cuts.dedup();
        cuts
    }
}

impl Histogram<Position> {
    /// Where ranges should start on a cluster of so many nodes, in order.
    pub fn cuts(self, nodes: usize) -> Vec<Position> {
        let total = self.bytes();
        let for_nodes = (nodes as u64 * RANGES_PER_NODE).min(total / MIN_RANGE_BYTES);
        self.cut_into(total.div_ceil(RANGE_BYTES).max(for_nodes))
    }
}

impl Histogram<Timestamp> {
    /// Where the *windows* of time end, in order, that nodes with so much memory should load and archive one by one.
    pub fn windows(self, memory: u64) -> Vec<Timestamp> {
        let windows = self.bytes() / (memory / MEMORY_PER_WINDOW).max(1);
        self.cut_into(windows.min(MAX_WINDOWS))
    }
}

#[test]
fn cuts_follow_the_bytes_and_a_small_backup_has_none() {
    use tally_types::Key;

    let cuts = |mibs: &[u64], nodes| {
        let samples =
            (0u8..).zip(mibs).map(|(key, mib)| (Position::of(Key::new(&[key])), mib << 20));
        let mut histogram = Histogram::default();
        histogram.add(samples.collect());
        Vec::from_iter(histogram.cuts(nodes).iter().map(|cut| cut.key[0]))
    };
    assert_eq!([cuts(&[], 5), cuts(&[1; 15], 400)], [[0u8; 0]; 2]);
    assert_eq!(cuts(&[30, 10, 10, 10, 15, 15, 30], 1), [1, 4, 6]);
    assert_eq!(cuts(&[256; 20], 1), [2, 4, 6, 8, 10, 12, 14, 16, 18]);
}

#[test]
fn windows_follow_the_bytes_and_are_neither_many_nor_tiny() {
    let windows = |samples: u64, memory_mib: u64| {
        let mut histogram = Histogram::default();
        histogram.add((0..samples).rev().map(|at| (Timestamp(at), 1 << 20)).collect());
        Vec::from_iter(histogram.windows(memory_mib << 20).iter().map(|end| end.0))
    };
    assert_eq!(windows(12, 1024), [4, 8]);
    assert_eq!(windows(7, 1024), [0u64; 0]);
    assert_eq!(windows(3200, 256), Vec::from_iter((1..32).map(|it| it * 100)));
}
