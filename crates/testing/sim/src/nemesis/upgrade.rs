//! An operator who upgrades nodes, takes some back, and tries to finalize, all amid the other faults.

use std::time::Duration;

use tally_types::{NodeId, Order};

use super::{FaultEnd, Nemesis};
use crate::formats::{NEW_RELEASE, OLD_RELEASE};

impl Nemesis<'_> {
    pub(super) fn upgrade(&mut self, victim: NodeId) {
        // A cluster that has yet to store a format takes that of the release which it finds.
        if !self.world.machines.iter().any(|it| it.was_told_of_format) {
            return;
        }
        let mut old = self.world.nodes();
        old.retain(|node| self.world.machine(*node).release == OLD_RELEASE);
        if old.is_empty() || self.rng.chance(0.2) {
            let client = self.operator.raw.clone();
            let finalize = Order::Finalize(NEW_RELEASE.newest);
            self.operator.runtime().detach(async move { client.order(finalize, None).await });
        }
        if !old.is_empty() {
            let node = self.rng.pick(&old);
            self.world.machine(node).release = NEW_RELEASE;
            self.restart(node);
        } else if self.rng.chance(0.3) && !self.world.machine(victim).has_been_tampered_with {
            // This races with the order.
            let delay = self.rng.any_scale(Duration::from_millis(300));
            self.wait(delay);
            let machine = self.world.machine(victim);
            if machine.was_told_of_format && machine.disk.format <= OLD_RELEASE.newest {
                machine.release = OLD_RELEASE;
                self.restart(victim);
            }
        }
    }

    fn restart(&mut self, node: NodeId) {
        if self.world.machine(node).node().is_some() {
            self.world.kill(node);
            self.schedule_end(Duration::from_millis(300), FaultEnd::Start(node));
        }
    }
}
