//! The two releases of a simulated upgrade, and what must hold while they run together.

use std::{fs, mem, path::Path};

use tally_client::Via;
use tally_types::{FORMATS, Formats, NodeId, Order, testhooks::Variants};

use crate::{World, ms, world::index};

/// The release that a cluster begins on, if it is to be upgraded.
pub const OLD_RELEASE: Formats = Formats { oldest: FORMATS.oldest, newest: FORMATS.oldest };
/// Its successor.
pub const NEW_RELEASE: Formats = Formats { oldest: FORMATS.oldest, newest: FORMATS.oldest + 1 };

/// The variants that [`OLD_RELEASE`] knows, from the lists that are kept beside its specimens.
pub fn old_variants() -> Variants {
    let folder = format!("../../../tests/formats/specimens/variants-{}", OLD_RELEASE.newest);
    let mut variants = Variants::new();
    let files = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(folder));
    for file in files.expect("the simulator runs in its repository") {
        let text = file.and_then(|it| fs::read_to_string(it.path())).expect("a list can be read");
        for (name, variant) in text.lines().filter_map(|line| line.split_once("::")) {
            variants.entry(name.into()).or_default().insert(variant.into());
        }
    }
    variants
}

impl World {
    /// Upgrades the nodes that are left, and requires that the format can then be raised.
    pub(crate) fn finish_upgrade(&mut self) {
        self.settle();
        for node in self.nodes() {
            if mem::replace(&mut self.machine(node).release, NEW_RELEASE) == OLD_RELEASE {
                self.stop(node);
                self.start(node);
            }
        }
        let client = self.client(None).raw;
        let is_raised = self.run_until(ms(1000), ms(60_000), |world| {
            let client = client.clone();
            world.finish(async move {
                _ = client.order(Order::Finalize(NEW_RELEASE.newest), None).await;
                client.format(Via::Route).await.is_ok_and(|it| it.active == NEW_RELEASE.newest)
            })
        });
        assert!(is_raised, "a healed cluster of the new release did not raise its format");
    }

    /// Checks that no member could go back to the old release, if `node` makes newer values.
    pub(crate) fn check_formats(&self, node: NodeId) {
        let user = &self.machines[index(node)];
        if !user.allows(NEW_RELEASE.newest) {
            return;
        }
        for machine in self.machines.iter().filter(|it| !it.has_been_tampered_with) {
            let (id, is_pinned) = (machine.id(), machine.disk.format == NEW_RELEASE.newest);
            // One that is decommissioned is not asked.
            let is_member = machine.was_told_of_format && !machine.was_told_to_leave;
            assert!(is_pinned || !is_member, "the format was raised, and node {id} could go back");
        }
    }
}
