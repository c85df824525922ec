//! Where to split an empty cluster, so that a restore fills its ranges evenly.

use std::mem;

use tally_types::Position;

/// A range is to get this much, in bytes of encoded items. The standard mix stores a quarter of that, and
/// nothing stores much more than all of it.
const RANGE_BYTES: u64 = 512 << 20;
/// No smaller range is made for the sake of keeping every node busy.
const MIN_RANGE_BYTES: u64 = 8 << 20;
const RANGES_PER_NODE: u64 = 4;
const MAX_SAMPLES: usize = 1 << 20;

/// How a backup's bytes are spread over the keys: some places to cut, each with the bytes that it stands for.
#[derive(Default)]
pub struct Histogram(Vec<(Position, u64)>);

impl Histogram {
    pub fn add(&mut self, samples: Vec<(Position, u64)>) {
        self.0.extend(samples);
        if self.0.len() > MAX_SAMPLES {
            self.0.sort();
            let merge =
                |pair: &[(Position, u64)]| (pair[0].0.clone(), pair.iter().map(|it| it.1).sum());
            self.0 = self.0.chunks(2).map(merge).collect();
        }
    }

    /// Where ranges should start on a cluster of so many nodes, in order.
    pub fn cuts(mut self, nodes: usize) -> Vec<Position> {
        self.0.sort();
        let total: u64 = self.0.iter().map(|(_, bytes)| bytes).sum();
        let for_nodes = (nodes as u64 * RANGES_PER_NODE).min(total / MIN_RANGE_BYTES);
        let share = total.div_ceil(total.div_ceil(RANGE_BYTES).max(for_nodes).max(1)).max(1);
        let (mut cuts, mut below, mut range) = (Vec::new(), 0, 0);
        for (cut, bytes) in self.0 {
            if mem::replace(&mut range, below / share) < range {
                cuts.push(cut);
            }
            below += bytes;
        }
        cuts.dedup();
        cuts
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
