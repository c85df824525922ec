//! Blackouts amid changes of members, after which the cluster must serve again with no help.

use std::time::Duration;

use tally_storage::Query;
use tally_types::{Duty, NodeId, RangeId, ScanKind};

use super::Nemesis;
use crate::{Disk, World, ms};

/// How long an operator waits for one step, before going on to the next.
const STEP_TIMEOUT: Duration = Duration::from_secs(20);

impl Nemesis<'_> {
    /// Every other fault ends first, so that only a circle of waits can keep the cluster from settling.
    pub(super) fn start_cold(&mut self) {
        if self.layout.voters < 3 || self.world.history.borrow().lies.is_some() {
            return;
        }
        self.end_all_faults();
        self.world.nodes().into_iter().for_each(|node| self.world.start(node));
        self.world.settle();
        self.lost_disks.clear();
        let directory = self.world.leaseholders()[0].1.descriptor().voters.clone();
        let voters = self.rng.shuffled(directory);
        let leaver = voters[0];
        self.change_members(leaver, &voters[1..]);
        self.world.nodes().into_iter().for_each(|node| self.world.cut_power(node));
        let nodes = self.rng.shuffled(self.world.nodes());
        let unlucky = &nodes[..usize::from(self.layout.voters / 2)];
        for &node in unlucky {
            if self.rng.chance(0.4) {
                self.swap_disk(node, Disk::default(), true);
            }
        }
        self.end_all_faults();
        nodes.iter().for_each(|node| self.world.start(*node));
        if self.lost_disks.len() < unlucky.len() && self.rng.chance(0.7) {
            self.damage_directory_leader();
        }
        self.world.settle();
        nodes.into_iter().for_each(|node| self.world.mend_blocks(node));
        self.world.decommissioned().into_iter().for_each(|node| self.assign(node, Duty::Serve));
        self.assign(leaver, Duty::Serve);
    }

    /// Decommissions a voter of the directory, and mostly recommissions it while a minority of the others are down. Ends
    /// at any moment of that.
    fn change_members(&mut self, leaver: NodeId, others: &[NodeId]) {
        self.assign(leaver, Duty::Decommission);
        let replicas = |world: &World| world.status(leaver).map_or(0, |it| it.replicas);
        let has_left = self.world.run_until(ms(2), STEP_TIMEOUT, |world| replicas(world) == 0);
        if has_left && self.rng.chance(0.7) {
            self.world.run_for(self.rng.up_to(ms(5000)));
            let absent = self.rng.between(1..=u64::from(self.layout.voters / 2)) as usize;
            others[..absent].iter().for_each(|node| self.world.kill(*node));
            self.assign(leaver, Duty::Serve);
            let zone = self.layout.zone(leaver);
            for node in self.world.nodes() {
                if node != leaver && self.layout.zone(node) == zone {
                    self.assign(node, Duty::Decommission);
                }
            }
            self.world.run_until(ms(2), STEP_TIMEOUT, |world| {
                let replica = world.replica(leaver, RangeId::DIRECTORY);
                replica.is_some_and(|it| it.descriptor().voters.contains(&leaver))
            });
        }
        self.world.run_for(self.rng.any_scale(ms(5000)));
    }

    /// Damages the directory's rows on the node that wins its election, before that has read them.
    fn damage_directory_leader(&mut self) {
        let winner = |world: &World| {
            let mut leaders = world.replicas().filter(|(_, it)| it.leads());
            let leader = leaders.find(|(_, it)| it.descriptor().id == RangeId::DIRECTORY);
            leader.map(|(node, it)| (node, it.descriptor().span.clone()))
        };
        self.world.run_until(ms(1), STEP_TIMEOUT, |world| winner(world).is_some());
        if let Some((node, span)) = winner(self.world) {
            let rows = Query::Scan { span, at: self.world.time(), kind: ScanKind::Rows(1024) };
            self.world.damage_block(node, &rows);
        }
    }
}
