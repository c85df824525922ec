//! How a cluster gets its first ranges, whether `init` founds it or `recover` makes it from the disks
//! of another.
//!
//! Either command writes each range to at least one disk, while no node runs. The other voters have
//! an empty disk or an [outdated](AdoptionStage::Outdated) replica, and so are blank. A blank majority
//! otherwise elects nobody, since it is what a lost majority looks like. So the range has a *licence*,
//! and gives that up before it serves:
//!
//! | The range is | Its leader waits until every voter has flushed | And then logs |
//! |---|---|---|
//! | [Licensed](AdoptionStage::Licensed) | The admission of its store | `Adopt` |
//! | [Adopted](AdoptionStage::Adopted) | `Adopt` | The first `Open` |
//!
//! So by the time that a client is answered, no disk has the licence. And while the last voters have
//! yet to apply `Adopt`, the others can elect a leader without it.
//!
//! An old image of a disk may still have the licence. But the licence needs every voter, and a voter
//! that remembers has a longer log. It also needs one store that is not blank, which a copy is.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tally_types::{
    AdoptionStage, Descriptor, Fence, Gap, LogPoint, NameHash, NodeId, RangeId, Span, Timestamp,
};

use crate::{Disk, RangeState, StoreId, eras::Eras, replay::Provenance, store_table::StoreTable};

/// Generations and terms rise by this much, and so above those that were lost. Clients that outlive
/// the recovery then prefer the new routes to the ones that they know.
pub(crate) const LEAP: u64 = 1 << 32;

/// What all the ranges of a recovered cluster begin with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    /// Above the generation of every replica that has survived.
    pub generation: u64,
    /// Where each log begins. Its index and its term are above those of every entry that has survived.
    pub start: LogPoint,
    /// No surviving log has a higher timestamp, so the new cluster repeats none.
    pub high: Timestamp,
    /// The gaps of earlier recoveries, and then that of this one.
    pub gaps: Vec<Gap>,
    /// Whether the parent was itself recovered, and no survivor knows of its verification.
    pub is_parent_shut: bool,
    /// The furthest fence that any survivor knows of. A range that missed it must not pay again.
    pub fence: Option<Fence>,
}

impl Adoption {
    /// For these `survivors` of the cluster `parent`, each as of the end of its log. They have every
    /// commit at or below `intact_through`.
    pub fn new<'a>(
        survivors: impl IntoIterator<Item = &'a RangeState>,
        parent: &str,
        mut intact_through: Timestamp,
    ) -> Self {
        let (mut generation, mut start, mut high) = (0, LogPoint::default(), Timestamp::ZERO);
        // A replica may have missed a whole recovery, or only its verification.
        let (mut newest, mut fence) = ((0, false, Vec::new()), None);
        for state @ RangeState { descriptor, applied, high: logged, ceiling, .. } in survivors {
            generation = generation.max(descriptor.generation + LEAP);
            start.index = start.index.max(applied.index + 1);
            start.term = start.term.max(applied.term + LEAP);
            high = high.max(*logged).max(*ceiling);
            fence = fence.max(state.contents.fence());
            let gaps = state.gaps();
            newest = newest.max((gaps.len(), !descriptor.is_unverified(), gaps));
        }
        let (_, was_open, earlier) = newest;
        // What an earlier recovery tore is still torn, unless it was verified.
        if let Some(unverified) = earlier.last().filter(|_| !was_open) {
            intact_through = intact_through.min(unverified.intact_through);
        }
        let high = high.max(intact_through);
        let gap = Gap { intact_through, resumed: Timestamp::MAX, parent: NameHash::of(parent) };
        Self {
            generation,
            start,
            high,
            gaps: gap.after(&earlier),
            is_parent_shut: !was_open,
            fence,
        }
    }

    /// The new cluster has the same books as its parent up to this moment.
    pub fn intact_through(&self) -> Timestamp {
        self.gaps.last().expect("a recovery has a gap").intact_through
    }
}

impl RangeState {
    /// Makes this replica the range `id` of a recovered cluster. The caller must clear its keys outside
    /// `span`, and empty its log. A merge that was under way is aborted. See [`Descriptor::lost_after`].
    pub fn adopt(
        &mut self,
        adoption: &Adoption,
        (id, span): (RangeId, Span),
        voters: &[NodeId],
        lost_after: Option<Timestamp>,
    ) {
        self.trim(span.clone());
        let Descriptor { pinned, retired, .. } = *self.descriptor;
        let mut descriptor = Descriptor {
            generation: adoption.generation,
            pinned,
            retired,
            standing: AdoptionStage::Licensed,
            gaps: adoption.gaps.clone(),
            lost_after,
            ..Descriptor::new(id, span, voters.to_vec())
        };
        descriptor.voters.sort();
        (self.stores, self.awaits_voters) = (StoreTable::founding(&descriptor), true);
        self.descriptor = Arc::new(descriptor);
        (self.applied, self.eras) = (adoption.start, Eras::beginning_at(adoption.start.index));
        (self.subsumed, self.offered) = (false, false);
        (self.end_since, self.refused) = (adoption.generation, 0);
        // The new cluster's nodes may lie in other regions.
        self.commit_rule = None;
        // No lease of the old cluster binds the new one.
        (self.opened, self.promised) = (None, Timestamp::ZERO);
        (self.high, self.ceiling) = (adoption.high, Timestamp::ZERO);
        // If a data range has missed its first tenure, the plan's cut is the beginning that the others know.
        let cut = Some(adoption.intact_through()).filter(|cut| *cut > Timestamp::ZERO);
        self.founded = self.founded.or(cut.filter(|_| id != RangeId::DIRECTORY));
        if let Some(fence) = adoption.fence.filter(|_| id != RangeId::DIRECTORY) {
            self.contents = self.contents.behind(fence);
        }
    }

    /// Marks a replica that a recovery did not choose. See [`Replayed::outdated`](crate::Replayed::outdated).
    pub(crate) fn outdate(&mut self, provenance: Option<Provenance>) {
        Arc::make_mut(&mut self.descriptor).standing = AdoptionStage::Outdated;
        (self.stores, self.provenance) = (StoreTable::default(), provenance.map(Box::new));
        self.commit_rule = None;
    }

    /// Whether a recovery has outdated it. A revival of format 9 does that too, but leaves the stores.
    pub(crate) fn was_passed_over(&self) -> bool {
        self.descriptor.standing == AdoptionStage::Outdated && self.stores == StoreTable::default()
    }

    /// Whether the range counts `store` as that of `node`.
    pub fn has_admitted(&self, node: NodeId, store: StoreId) -> bool {
        self.stores.disk_of(node, store) == Some(Disk::Own)
    }

    pub(crate) fn end_licence(&mut self) {
        self.next_descriptor().standing = AdoptionStage::Adopted;
    }

    /// Opens an unverified range to clients.
    pub(crate) fn resume(&mut self, at: Timestamp) {
        assert!(self.opened.is_none(), "only a closed range is resumed");
        if self.descriptor.is_unverified() {
            let descriptor = self.next_descriptor();
            let open = descriptor.gaps.iter_mut().filter(|gap| gap.resumed == Timestamp::MAX);
            open.for_each(|gap| gap.resumed = at);
            descriptor.lost_after = None;
            (self.high, self.continuous_since) = (self.high.max(at), Timestamp::MAX);
        }
    }
}
