//! Faults that leave a node on a store which is not the one that its ranges count on.

use tally_types::NodeId;

use super::{FaultEnd, Nemesis};
use crate::{Disk, World, ms};

impl Nemesis<'_> {
    /// A part that is only a moment old does not show, so this counts as an unnoticed rollback.
    pub(super) fn lose_part(&mut self, victim: NodeId) {
        let old = if self.rng.chance(0.3) { Disk::default() } else { self.world.copy_disk(victim) };
        let age = self.rng.any_scale(ms(3000));
        self.wait(age);
        let new = self.world.copy_disk(victim);
        let disk = if self.rng.chance(0.5) { new.with_log_of(old) } else { old.with_log_of(new) };
        self.swap_disk(victim, disk, false);
    }

    pub(super) fn initialise_again(&mut self, victim: NodeId) {
        if self.layout.founders().contains(&victim) {
            self.swap_disk(victim, self.world.founders_disk(victim), true);
        }
    }

    /// The old store comes back once its replacement has caught up, if `is_running` with its process.
    pub(super) fn replace_for_a_while(&mut self, victim: NodeId, is_running: bool) {
        self.lost_disks.retain(|node, _| !self.world.is_restored(*node));
        if self.layout.voters < 3 || !self.lost_disks.is_empty() {
            return;
        }
        let old = self.world.copy_disk(victim);
        // No other fault may end meanwhile, since its end would not find the old machine.
        while let Some((_, fault_end)) = self.fault_ends.pop() {
            self.apply(fault_end);
        }
        if is_running {
            self.world.replace_machine(victim);
        } else {
            self.world.swap_disk(victim, Disk::default());
            self.world.start(victim);
        }
        self.lost_disks.insert(victim, false);
        let is_back = |world: &mut World| world.is_restored(victim);
        if !self.world.run_until(ms(10), ms(5000), is_back) {
            return;
        }
        let time = self.rng.any_scale(ms(1000));
        self.wait(time);
        let side = self.victim_group(victim);
        self.cut(&side);
        if is_running {
            self.world.bring_back_machine(victim);
            // Until it has heard that it was replaced, it would pass for a node that has caught up.
            self.wait(ms(3000));
            self.apply(FaultEnd::Restart(victim));
        } else {
            self.swap_disk(victim, old, false);
        }
    }

    /// The first call makes the copy, and a later one puts it back.
    pub(super) fn restore_lone_founder(&mut self) {
        let [founder] = self.layout.founders()[..] else { return };
        let Some(mut image) = self.images.remove(&founder) else {
            self.images.insert(founder, self.world.copy_disk(founder));
            return;
        };
        let has_grown = self.world.tiling().is_ok_and(|ranges| {
            ranges.iter().all(|range| range.voters.len() >= 3 && !range.is_joint())
        });
        if !has_grown || !self.world.nodes().into_iter().all(|it| self.world.is_restored(it)) {
            self.images.insert(founder, image);
            return;
        }
        image.is_known_copy = true;
        self.world.swap_disk(founder, image);
        self.cut(&[founder]);
        self.world.start(founder);
    }
}
