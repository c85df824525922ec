//! Freezes every node at moments of its own, as shared hosts do.

use std::{collections::BTreeMap, time::Duration};

use tally_types::NodeId;

use crate::{Rng, World, ms};

/// The shortest stall and the longest, in steps.
const STEPS: [u64; 2] = [5, 25];

/// Stalls of 50 to 250 ms. One may follow another at once.
pub struct RandomStalls {
    rng: Rng,
    /// The chance that a running node stalls in one step.
    chance: f64,
    steps_left: BTreeMap<NodeId, u64>,
}

impl RandomStalls {
    /// The time between two calls of [`Self::step`].
    pub const STEP: Duration = ms(10);

    /// Each node is to be frozen for this `share` of the time.
    pub fn new(share: f64, rng: Rng) -> Self {
        let mean = STEPS[0].midpoint(STEPS[1]) as f64;
        Self { rng, chance: (share / (1.0 - share) / mean).min(1.0), steps_left: BTreeMap::new() }
    }

    /// Begins and ends the stalls that are due.
    pub fn step(&mut self, world: &mut World) {
        for node in world.nodes() {
            let left = self.steps_left.entry(node).or_default();
            if *left > 0 {
                *left -= 1;
                if *left == 0 {
                    world.resume(node);
                }
            } else if self.rng.chance(self.chance) {
                *left = self.rng.between(STEPS[0]..=STEPS[1]);
                world.pause(node);
            }
        }
    }

    /// Lets every node run again.
    pub fn end(self, world: &mut World) {
        let frozen = self.steps_left.into_iter().filter(|(_, left)| *left > 0);
        frozen.for_each(|(node, _)| world.resume(node));
    }
}
