//! Faults that leave a node on a store which is not the one that its ranges count on.

use tally_types::NodeId;

use super::{FaultEnd, Nemesis};
use crate::{Disk, Layout, ms};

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

    /// The node runs for a while as the founder of another cluster, and then comes back empty.
    pub(super) fn initialise_again(&mut self, victim: NodeId) {
        let disk = self.world.founders_disk("second");
        if !self.layout.founders().contains(&victim) || !self.may_lose_disk(victim, true) {
            return;
        }
        self.world.rename(victim, "second");
        self.world.swap_disk(victim, disk);
        self.world.start(victim);
        let time = self.rng.any_scale(ms(3000));
        self.world.run_for(time);
        self.world.rename(victim, Layout::CLUSTER);
        self.world.swap_disk(victim, Disk::default());
        self.world.start(victim);
    }

    /// The old disk comes back once its replacement has caught up.
    pub(super) fn move_back(&mut self, victim: NodeId) {
        if !self.prepare_to_replace() {
            return;
        }
        let old = self.world.copy_disk(victim);
        self.world.swap_disk(victim, Disk::default());
        self.world.start(victim);
        if self.await_replacement(victim) {
            let side = self.victim_group(victim);
            self.cut(&side);
            self.swap_disk(victim, old, false);
        }
    }

    /// A minority of machines are replaced in turn, by empty ones or by clones, perhaps while a node is
    /// cut off. Then the old machines come back together, with their processes or their boot tokens.
    pub(super) fn replace_processes(&mut self, victim: NodeId) {
        if !self.prepare_to_replace() {
            return;
        }
        let others = self.world.nodes().into_iter().filter(|node| *node != victim);
        let mut others = self.rng.shuffled(others);
        let mut victims = vec![victim];
        if self.layout.voters >= 5 && self.rng.chance(0.5) {
            victims.extend(others.pop());
        }
        let mut side = self.victim_group(victim);
        if self.layout.voters >= 5 && self.rng.chance(0.5) {
            let uninformed = Vec::from_iter(others.pop());
            self.world.network.cut(&uninformed, &[&others[..], &victims].concat());
            self.fault_ends.push((self.world.time(), FaultEnd::HealPartition));
            side = [&victims[..], &uninformed].concat();
        }
        for &node in &victims {
            let is_clone = self.rng.chance(0.5);
            let disk = if is_clone { self.world.copy_disk(node) } else { Disk::default() };
            self.world.replace_machine_with(node, disk);
            if !self.await_replacement(node) {
                return;
            }
        }
        self.end_all_faults();
        self.cut(&side);
        for &node in &victims {
            if self.rng.chance(0.5) {
                self.world.bring_back_machine(node);
            } else {
                self.world.restart_on_old_machine(node);
            }
        }
        // Until they have heard that they were replaced, they would pass for nodes that have caught up.
        self.wait(ms(3000));
        victims.into_iter().for_each(|node| self.apply(FaultEnd::Restart(node)));
    }

    /// A minority falls behind, and then all machines reboot but some that are cut off. As many are presumed lost or
    /// rolled back as may be, from among those that were ahead. Later faults find the order still held.
    pub(super) fn presume_lost(&mut self, victim: NodeId) {
        if !self.prepare_to_replace() {
            return;
        }
        let minority = u64::from(self.layout.voters - 1) / 2;
        let others = self.world.nodes().into_iter().filter(|node| *node != victim);
        let mut survivors = self.rng.shuffled(others);
        let mut lost = vec![victim];
        lost.extend(survivors.drain(..self.rng.between(0..=minority - 1) as usize));
        let (behind, ahead) = survivors.split_at(minority as usize);
        self.world.network.cut(behind, &[ahead, &lost].concat());
        self.wait(ms(200));
        let forgetful = &ahead[..minority as usize - lost.len()];
        let images = Vec::from_iter(forgetful.iter().map(|it| (*it, self.world.copy_disk(*it))));
        let lag = self.rng.up_to(ms(2000));
        self.wait(lag);

        for node in self.world.nodes() {
            if !lost.contains(&node) || self.rng.chance(0.5) {
                self.world.cut_power(node);
            }
        }
        self.world.network.heal();
        self.world.network.cut(&lost, &survivors);
        images.into_iter().for_each(|(node, image)| self.swap_disk(node, image, false));
        self.end_all_faults();
        survivors.iter().for_each(|node| self.world.start(*node));
        for share in [0.8, 1.0] {
            let pause = self.rng.up_to(ms(1500));
            self.wait(pause);
            let holders =
                Vec::from_iter(survivors.iter().copied().filter(|_| self.rng.chance(share)));
            self.world.presume_lost(&holders, &lost);
            self.world.presume_lost(&lost, &survivors[..lost.len()]);
        }
        let alone = self.rng.up_to(ms(4000));
        self.wait(alone);
        self.schedule_end(ms(5000), FaultEnd::HealPartition);
        lost.into_iter().for_each(|node| self.schedule_end(ms(5000), FaultEnd::Start(node)));
    }

    /// Returns false if no store can be spared.
    fn prepare_to_replace(&mut self) -> bool {
        self.lost_disks.retain(|node, _| !self.world.is_restored(*node));
        if self.layout.voters < 3 || self.world.is_founding() || !self.lost_disks.is_empty() {
            return false;
        }
        // No other fault may end meanwhile, since its end would not find the old machine.
        self.end_all_faults();
        true
    }

    /// Returns whether a node's new store has caught up, and then run for a moment.
    fn await_replacement(&mut self, node: NodeId) -> bool {
        self.lost_disks.insert(node, false);
        let is_back = self.world.run_until(ms(10), ms(5000), |world| world.is_restored(node));
        if is_back {
            self.world.run_for(self.rng.any_scale(ms(1000)));
        }
        is_back
    }

    /// Puts the founder's volume back as `init` left it, with the licence of its ranges.
    pub(super) fn restore_founder(&mut self) {
        self.swap_disk(NodeId(1), self.world.founders_disk(Layout::CLUSTER), false);
    }
}
