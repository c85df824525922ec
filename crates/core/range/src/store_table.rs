//! Store identities: which disk holds each member's replica, as agreed in the range's log.
//!
//! A node keeps its id when its disk is replaced, but the new *store* gets an id of its own. To
//! each range it is then a newcomer, whose vote cannot make a majority, until the range's log
//! *admits* it in place of the old store.
//!
//! ```text
//! entry    7          8          9                       10
//!          Redo       Redo       Admit(node 3: a → b)    Redo
//!               ▲ store a is lost, and store b is made
//! ```
//!
//! Entry 9 names a random id, so it is younger than all that store `a` acknowledged. A replica that
//! has applied entry 9 has those entries too. So a replica can tell from its own state whether it
//! has made good what its node forgot, with no clock and no word from any other range.
//!
//! The converse does not hold. Store `a` may still exist, and its own table, which ends before
//! entry 9, says that all is well. So every message names its [`Sender`]'s store, and the receiver
//! goes by the less favourable of the two tables.

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};
use tally_types::{Descriptor, NodeId, format9};

use crate::{Disk, Host};

/// Names one store of a node: its log and engine, for as long as they are proved to have forgotten
/// nothing. That is at most for one boot of the machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreId {
    /// Stays the same until the store is known to have forgotten something.
    lineage: u64,
    /// Changes whenever it may have.
    copy: u64,
}

impl StoreId {
    /// A store as `init` or `recover` leaves it. At its first start it keeps only the lineage.
    pub const FOUNDING: Self = Self { lineage: 0, copy: 0 };

    /// The id of a store that is empty, or has forgotten something.
    pub fn random(rng: &mut impl Rng) -> Self {
        Self { lineage: rng.random(), copy: rng.random() }
    }

    /// The id of a store that may be this one, or an old copy of it.
    pub fn copied(self, rng: &mut impl Rng) -> Self {
        Self { copy: rng.random(), ..self }
    }

    /// Whether one id was [copied](Self::copied) from the other, or both from a third.
    pub fn is_of_lineage(self, other: Self) -> bool {
        self.lineage == other.lineage
    }
}

/// Where a message comes from.
#[derive(Clone, Copy, Debug)]
pub struct Sender {
    /// The node.
    pub node: NodeId,
    /// The store that it runs on.
    pub store: StoreId,
    /// It has held a mark of the receiver that the receiver never made, and leaders have yet to confirm
    /// it since. Either the receiver was once rolled back, or the sender has run with a copy of it.
    pub knows_another_past: bool,
}

/// A change to the store table. It is a compare-and-swap, so that a late request from a store that is
/// gone cannot displace that store's successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    node: NodeId,
    old: Option<StoreId>,
    new: StoreId,
}

/// The store of each member that has been admitted. A new learner has none at first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoreTable(Vec<(NodeId, StoreId)>);

impl StoreTable {
    pub fn founding(descriptor: &Descriptor) -> Self {
        Self(descriptor.members().map(|node| (node, StoreId::FOUNDING)).collect())
    }

    fn store_of(&self, node: NodeId) -> Option<StoreId> {
        self.0.iter().find(|(member, _)| *member == node).map(|(_, store)| *store)
    }

    /// What this node's store is to the range.
    pub fn disk(&self, host: &Host) -> Disk {
        self.disk_of(host.id, host.incarnation.store).unwrap_or(Disk::Blank)
    }

    /// What a member's store is to the range, unless the table has none for that member.
    pub fn disk_of(&self, node: NodeId, store: StoreId) -> Option<Disk> {
        self.store_of(node).map(|admitted| match admitted {
            _ if admitted == store => Disk::Own,
            _ if admitted.is_of_lineage(store) => Disk::Restored,
            _ => Disk::Blank,
        })
    }

    /// What a sender's store is to the range, if the table names another in its place.
    pub fn objection_to(&self, sender: Sender) -> Option<Disk> {
        let disk = self.disk_of(sender.node, sender.store)?;
        (disk != Disk::Own).then_some(disk)
    }

    /// The change that would admit this node's store, unless it is admitted already.
    pub fn request(&self, host: &Host) -> Option<Admission> {
        let (old, new) = (self.store_of(host.id), host.incarnation.store);
        (old != Some(new)).then_some(Admission { node: host.id, old, new })
    }

    /// Whether `admission` would change the store table.
    pub fn allows(&self, admission: &Admission, descriptor: &Descriptor) -> bool {
        descriptor.members().any(|member| member == admission.node)
            && self.store_of(admission.node) == admission.old
    }

    pub fn admit(&mut self, admission: Admission, descriptor: &Descriptor) {
        if self.allows(&admission, descriptor) {
            self.0.retain(|(member, _)| *member != admission.node);
            self.0.push((admission.node, admission.new));
        }
    }

    /// Drops the nodes that have left the range.
    pub fn keep_members(&mut self, descriptor: &Descriptor) {
        self.0.retain(|(node, _)| descriptor.members().any(|member| member == *node));
    }
}

impl From<format9::StoreId> for StoreId {
    fn from(format9::StoreId { lineage, copy, .. }: format9::StoreId) -> Self {
        Self { lineage, copy }
    }
}

impl From<format9::Admission> for Admission {
    fn from(format9::Admission { node, old, new }: format9::Admission) -> Self {
        Self { node, old: old.map(StoreId::from), new: new.into() }
    }
}

impl From<Vec<(NodeId, format9::StoreId)>> for StoreTable {
    fn from(old: Vec<(NodeId, format9::StoreId)>) -> Self {
        Self(old.into_iter().map(|(node, store)| (node, store.into())).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RangeState;

    #[test]
    fn a_late_request_from_a_lost_store_does_not_displace_its_successor() {
        let node = NodeId(1);
        let [RangeState { descriptor, mut stores, .. }, _] = RangeState::founding(&[node]);
        let [lost, successor] = [1, 2].map(|lineage| StoreId { lineage, ..StoreId::FOUNDING });
        for new in [successor, lost] {
            stores.admit(Admission { node, old: Some(StoreId::FOUNDING), new }, &descriptor);
        }
        assert_eq!(stores.store_of(node), Some(successor));
    }
}
