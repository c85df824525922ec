//! The plan of a recovery: the new cluster's ranges, and the store that each is taken from.

mod basis;
mod cover;
mod one_stop;
mod refusal;
mod restores;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tally_node::ClusterId;
use tally_range::{Adoption, CommitRule, RangeState, Replayed, StoreId};
use tally_storage::Inheritance;
use tally_types::{
    AdoptionStage, Contents, Descriptor, LogPoint, MAX_STAMPED_WAIT, MIN_VOTERS, NodeId, RangeId,
    Span, Timestamp,
};

use self::cover::{Flaw, Piece, cover, in_raft_order, is_same};
pub use self::{
    basis::{Basis, EarlierPlan},
    refusal::Refusal,
};
use crate::{Inspection, OrphanLog, orphan};

/// Placement gives a range at most this many voters. So a cluster of one grows to no more, and others join it afterwards.
const MAX_VOTERS: usize = 5;

/// What the operator says.
#[derive(Clone, Debug, Default)]
pub struct Orders {
    /// The nodes whose disks are gone, or are not to be used.
    pub lost: BTreeSet<NodeId>,
    /// New nodes, for a cluster of one to grow onto.
    pub added: BTreeSet<NodeId>,
}

/// How some stopped stores become a new cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// The old cluster's name.
    pub parent: String,
    /// The new cluster's name.
    pub cluster: String,
    /// The [digest](Inspection::digest) of each store that was inspected.
    pub stores: BTreeMap<NodeId, u128>,
    /// Those of them that no boot token has proved to be current.
    pub unproven: BTreeSet<NodeId>,
    /// The voters of the directory, which begins with nothing but its part of the action log.
    pub directory: Vec<NodeId>,
    /// Those that it begins on. They have the old directory's best log, if any store has one.
    pub directory_holders: Vec<NodeId>,
    /// The nodes that stay decommissioned: those on the newest denylist, unless a range needs them.
    pub decommissioned: Vec<NodeId>,
    /// All other ranges, in key order.
    pub ranges: Vec<PlannedRange>,
    /// The logs that stores must replay after their own.
    pub orphans: Vec<OrphanLog>,
    /// What all ranges begin with.
    pub adoption: Adoption,
    /// Which files of the archive the new cluster takes over.
    pub inheritance: Inheritance,
    /// What it was made from, in case another plan is made from its stores.
    pub basis: Basis,
}

/// One range of the new cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlannedRange {
    /// Its id, which is its source's if it starts where that does.
    pub id: RangeId,
    /// Its positions, which are some or all of its source's.
    pub span: Span,
    /// Its voters, in order.
    pub voters: Vec<NodeId>,
    /// The range that it is taken from, and the end of that range's best log.
    pub source: (RangeId, LogPoint),
    /// The voters whose stores have that log. There is at least one.
    pub holders: Vec<NodeId>,
    /// It has the very commits that its source had up to this moment.
    pub intact_through: Timestamp,
    /// Other ranges' transactions after this moment may rest on writes that it lacks. `None` if it has every
    /// acknowledged write.
    pub lost_after: Option<Timestamp>,
    /// Whether it may lack writes, and those moments are only estimates.
    pub is_estimated: bool,
}

impl Plan {
    /// Plans a cluster named `cluster`. The order of the inspections does not matter.
    pub fn new(
        cluster: String,
        inspections: &[Inspection],
        orders: &Orders,
    ) -> Result<Self, Refusal> {
        let stores = inspections.iter().map(|it| (it.node, it.digest())).collect();
        let orphans = later_orphans(inspections);
        let extend = |store: &Inspection| {
            let replicas = orphan::extend(store.replicas.clone(), &orphans, &mut drop);
            let replicas = replicas.map_err(|error| Refusal::Orphan(error.to_string()))?;
            Ok(Inspection { replicas, ..store.clone() })
        };
        let inspections = &inspections.iter().map(extend).collect::<Result<Vec<_>, _>>()?;
        let survivors = Survivors::new(inspections, orders)?;
        let basis = Basis::of(inspections)?;
        let [directory, data] = RangeState::founding(&[]).map(|state| state.descriptor);
        let replicas = survivors.replicas().map(|(_, replica)| replica);
        let replicas = Vec::from_iter(replicas.filter(|it| it.state.descriptor.id != directory.id));
        let pieces = cover(&data.span, &replicas);

        // A node that is neither here nor lost may have the missing keys, so that is said first.
        let sources = pieces.iter().flatten().map(|piece| &piece.source.state.descriptor);
        let voters = sources.flat_map(|it| it.voters.iter().chain(&it.outgoing));
        survivors.account_for(
            inspections.iter().flat_map(|it| it.seeds.iter().chain(&it.peers)).chain(voters),
        )?;

        let ids = replicas.iter().map(|it| it.state.descriptor.id.0);
        let mut unused_ids = (ids.max().unwrap_or(data.id.0) + 1..).map(RangeId);
        let pieces = pieces.map_err(|flaw| survivors.refusal_for(flaw))?;
        let is_from_stop = orphans.is_empty() && pieces.iter().all(|it| survivors.was_stopped(it));
        let stop = one_stop::end_of_one_stop(inspections).filter(|_| is_from_stop);
        let began = beginning(inspections, &replicas);
        let ranges =
            pieces.iter().map(|it| survivors.plan_range(it, (began, stop), &mut unused_ids));
        let mut ranges = ranges.collect::<Result<Vec<_>, _>>()?;
        restores::check(&pieces, &ranges, &replicas)?;

        // Even if nothing was lost, the old cluster may run on, as it does beside a rehearsal.
        let is_whole = ranges.iter().all(|it| it.lost_after.is_none());
        let counted = ranges.iter().filter(|it| is_whole || it.lost_after.is_some());
        let intact_through = counted.map(|it| it.intact_through).min();
        let states = survivors.replicas().map(|(_, replica)| &replica.state);
        let denylists = inspections.iter().map(|it| &it.denylist);
        let denylist = denylists.max_by_key(|it| (it.version, it.nodes.len(), &it.nodes));
        let mut decommissioned = denylist.expect("there is a store").nodes.clone();
        decommissioned.retain(|node| !ranges.iter().any(|range| range.voters.contains(node)));
        let (directory, directory_holders) = survivors.plan_directory(&ranges, &decommissioned);
        decommissioned.retain(|node| !directory.contains(node));
        let parent = inspections[0].cluster.clone();
        let adoption =
            Adoption::new(states, &parent, intact_through.expect("some range holds the data"));
        if adoption.is_parent_shut {
            for (range, piece) in ranges.iter_mut().zip(&pieces) {
                let earlier = piece.source.state.descriptor.lost_after;
                let was_estimated = earlier == Descriptor::ESTIMATED_LOSS;
                let earlier = if was_estimated { Some(adoption.intact_through()) } else { earlier };
                range.lost_after = range.lost_after.into_iter().chain(earlier).min();
                range.is_estimated |= was_estimated;
            }
        }
        Ok(Self {
            inheritance: inheritance(&parent, &pieces),
            parent,
            cluster,
            stores,
            unproven: inspections.iter().filter(|it| !it.is_current).map(|it| it.node).collect(),
            directory,
            directory_holders,
            decommissioned,
            ranges,
            orphans,
            adoption,
            basis,
        })
    }

    /// Whether the plan was made from this store, as it is now.
    pub fn is_for(&self, store: &Inspection) -> bool {
        self.stores.get(&store.node) == Some(&store.digest())
    }

    /// The moment after which an acknowledged write may be lost, if any may be. The new cluster's gap begins there.
    pub fn lost_after(&self) -> Option<Timestamp> {
        let is_exposed = self.ranges.iter().any(|range| range.lost_after.is_some());
        is_exposed.then(|| self.adoption.intact_through())
    }

    /// Whether [`Self::lost_after`] is only an estimate.
    pub fn is_estimated(&self) -> bool {
        self.ranges.iter().any(|range| range.is_estimated)
    }

    /// The voters that have no inspected store, and so must start empty.
    pub fn empty_voters(&self) -> BTreeSet<NodeId> {
        let voters = self.ranges.iter().flat_map(|range| &range.voters).copied();
        voters.filter(|node| !self.stores.contains_key(node)).collect()
    }
}

/// When the books began, by these `replicas` of data ranges. No cut may lie before that, or nodes would take the books for
/// ones of format 9, which have no row that says whether they are an import's. `None` if they may be such, or were restored.
fn beginning(stores: &[Inspection], replicas: &[&Replayed]) -> Option<Timestamp> {
    let began = replicas.iter().find_map(|it| it.state.founded)?;
    let is_own = |Replayed { state, .. }: &&Replayed| {
        matches!(state.contents.unfenced(), Contents::Blank | Contents::Written)
            && state.descriptor.gaps.iter().all(|gap| gap.intact_through >= began)
    };
    // Format 9 did not take a cluster's id from its name.
    let is_later = stores.iter().any(|it| it.founded == Some(ClusterId::of(&it.cluster)));
    (is_later && replicas.iter().all(is_own)).then_some(began)
}

fn inheritance(parent: &str, pieces: &[Piece]) -> Inheritance {
    let mut whole = Inheritance::default();
    for Piece { span, source } in pieces {
        let mut archive = source.state.archive.clone();
        archive.inherit(parent, span);
        whole.absorb(&archive.inheritance, span);
    }
    whole
}

/// Makes `node` a voter. A plan knows no zones or regions, so in the place of another it could give one of those a
/// majority. Beside five it cannot, and placement then drops the right one. Placement never shrinks a smaller
/// range, so there it takes this `place`.
fn give_vote(voters: &mut Vec<NodeId>, node: NodeId, place: usize) {
    match voters.len() {
        MAX_VOTERS => voters.push(node),
        _ => voters[place] = node,
    }
}

/// The best orphan of each range, if that goes further than every replica of the range.
fn later_orphans(inspections: &[Inspection]) -> Vec<OrphanLog> {
    let states = inspections.iter().flat_map(|it| &it.replicas).map(|it| &it.state);
    let orphans = inspections.iter().flat_map(|it| &it.orphans);
    let logs = orphans.map(|it| (it.range, it.last(), Some(it)));
    let mut logs =
        Vec::from_iter(logs.chain(states.map(|it| (it.descriptor.id, it.applied, None))));
    // The last of each range's is the best.
    logs.sort_by_key(|(range, last, orphan)| {
        (*range, in_raft_order(*last), orphan.is_none(), orphan.map(|it| it.entries.len()))
    });
    let best = BTreeMap::from_iter(logs.into_iter().map(|(range, _, orphan)| (range, orphan)));
    best.into_values().flatten().cloned().collect()
}

/// The inspections of one cluster's stores, one for each node.
struct Survivors<'a> {
    stores: BTreeMap<NodeId, &'a Inspection>,
    by_range: BTreeMap<RangeId, Vec<(&'a Inspection, &'a Replayed)>>,
    orders: &'a Orders,
}

impl<'a> Survivors<'a> {
    fn new(inspections: &'a [Inspection], orders: &'a Orders) -> Result<Self, Refusal> {
        let first = inspections.first().ok_or(Refusal::NoStore)?;
        let first_founded = inspections.iter().find(|it| it.founded.is_some()).unwrap_or(first);
        let mut stores = BTreeMap::new();
        for store in inspections {
            let name = |it: &Inspection| (it.node, it.cluster.clone());
            if store.cluster != first.cluster {
                return Err(Refusal::TwoClusters([name(first), name(store)]));
            }
            if store.founded.is_some() && store.founded != first_founded.founded {
                return Err(Refusal::Namesakes([first_founded.node, store.node]));
            }
            if stores.insert(store.node, store).is_some() {
                return Err(Refusal::InspectedTwice(store.node));
            }
            if orders.lost.contains(&store.node) || orders.added.contains(&store.node) {
                return Err(Refusal::NotEmpty(store.node));
            }
        }
        let mut by_range = BTreeMap::<_, Vec<_>>::new();
        for store in stores.values().copied() {
            for replica in &store.replicas {
                by_range.entry(replica.state.descriptor.id).or_default().push((store, replica));
            }
        }
        Ok(Self { stores, by_range, orders })
    }

    fn replicas(&self) -> impl Iterator<Item = (&'a Inspection, &'a Replayed)> {
        self.by_range.values().flatten().copied()
    }

    fn account_for<'n>(&self, nodes: impl Iterator<Item = &'n NodeId>) -> Result<(), Refusal> {
        let Orders { lost, added } = self.orders;
        let unknown = nodes.copied().filter(|node| {
            !self.stores.contains_key(node) && !lost.contains(node) && !added.contains(node)
        });
        let unknown = BTreeSet::from_iter(unknown);
        if unknown.is_empty() { Ok(()) } else { Err(Refusal::Unaccounted(unknown)) }
    }

    fn refusal_for(&self, flaw: Flaw) -> Refusal {
        let mut rivals = match flaw {
            Flaw::Holes(spans) => return Refusal::NoReplica(spans),
            Flaw::Doubt(rivals) => rivals,
        };
        rivals.sort_by_key(|it| it.state.high);
        let [earlier, later] = rivals.map(|rival| {
            let mut replicas = self.by_range[&rival.state.descriptor.id].iter();
            let (store, _) = replicas.find(|(_, it)| *it == rival).expect("some store has it");
            (store.node, rival.state.descriptor.id)
        });
        Refusal::LostProofs { earlier, later }
    }

    /// Whether a store that was stopped cleanly has the log that a piece is taken from.
    fn was_stopped(&self, Piece { source, .. }: &Piece) -> bool {
        let mut replicas = self.by_range[&source.state.descriptor.id].iter();
        replicas.any(|(store, it)| store.stop_note.is_some() && is_same(it, source))
    }

    /// Nothing is stamped before `began`. `stop` is the end of the one stop that all pieces are from, if they are.
    fn plan_range(
        &self,
        Piece { span, source }: &Piece,
        (began, stop): (Option<Timestamp>, Option<Timestamp>),
        unused_ids: &mut impl Iterator<Item = RangeId>,
    ) -> Result<PlannedRange, Refusal> {
        let RangeState { descriptor, applied, .. } = &source.state;
        let holders = self.by_range[&descriptor.id].iter().filter(|(_, it)| is_same(it, source));
        let mut holders = Vec::from_iter(holders.map(|(store, _)| store.node));
        let voters = self.voters(descriptor, &holders)?;
        holders.retain(|node| voters.contains(node));
        let id = match span.start == descriptor.span.start {
            true => descriptor.id,
            false => unused_ids.next().expect("there is always another id"),
        };
        let is_exposed = *span != descriptor.span || !self.has_every_commit(source);
        let mut intact_through = source.state.intact_through();
        let mut complete_through = source.state.next_floor().unwrap_or_default();
        for (_, replica) in &self.by_range[&descriptor.id] {
            let farewell = replica.farewell.filter(|it| it.generation == descriptor.generation);
            let Some(farewell) = farewell else { continue };
            // The best log has every committed entry that any other has, but perhaps not the rest.
            intact_through = intact_through.max(farewell.closed);
            if source.supersedes(replica.state.applied) {
                complete_through = complete_through.max(farewell.lease_end);
            }
        }
        let stopped = |store: &Inspection| Some(store.stop_note.as_ref()?.store);
        if let Some(stop) = stop
            && *span == descriptor.span
            && self.is_vouched_for(source, None, stopped)
        {
            complete_through = complete_through.max(stop);
        }
        let mut lost_after = is_exposed.then_some(complete_through.max(intact_through));
        let is_known =
            source.state.has_closed_timestamp() || intact_through > source.state.intact_through();
        let mut is_estimated = is_exposed && !is_known;
        if is_estimated {
            intact_through = intact_through - MAX_STAMPED_WAIT;
        }
        if let Some(began) = began.filter(|began| intact_through < *began) {
            (intact_through, is_estimated) = (began, false);
            lost_after = is_exposed.then_some(complete_through.max(began));
        }
        let (span, source) = (span.clone(), (descriptor.id, *applied));
        Ok(PlannedRange {
            id,
            span,
            voters,
            source,
            holders,
            intact_through,
            lost_after,
            is_estimated,
        })
    }

    /// The voters that the range had or was moving to, with one of `holders` among them.
    fn voters(&self, range: &Descriptor, holders: &[NodeId]) -> Result<Vec<NodeId>, Refusal> {
        let (mut voters, added) = (range.voters.clone(), &self.orders.added);
        if let Some(node) = voters.iter().find(|node| added.contains(node)) {
            return Err(Refusal::NotNew(*node));
        }
        if !voters.iter().any(|node| holders.contains(node)) {
            // Only a learner or a leaver has the best log.
            let lost = voters.iter().position(|node| !self.stores.contains_key(node));
            give_vote(&mut voters, holders[0], lost.unwrap_or(0));
        }
        let count = voters.len() + added.len();
        if !added.is_empty() && voters.len() >= MIN_VOTERS {
            return Err(Refusal::NotAlone);
        }
        if (2..MIN_VOTERS).contains(&count) || (!added.is_empty() && count > MAX_VOTERS) {
            return Err(Refusal::Voters(count));
        }
        voters.extend(added);
        voters.sort();
        Ok(voters)
    }

    /// The directory's voters, and those of them that it begins on. There are as many voters as the first range has. Seeds come first, since a node that is empty, or has a new address,
    /// can reach no others until the directory serves.
    fn plan_directory(
        &self,
        ranges: &[PlannedRange],
        decommissioned: &[NodeId],
    ) -> (Vec<NodeId>, Vec<NodeId>) {
        let (first, needed) =
            (&ranges[0], BTreeSet::from_iter(ranges.iter().flat_map(|it| &it.voters)));
        let is_seed = |node: &NodeId| self.stores.values().all(|store| store.seeds.contains(node));
        let mut voters = Vec::from_iter(needed.into_iter().chain(self.stores.keys()).copied());
        voters.sort_by_key(|node| (!is_seed(node), !first.voters.contains(node), *node));
        voters.dedup();
        voters.retain(|node| !decommissioned.contains(node));
        voters.truncate(first.voters.len());

        let replicas = self.by_range.get(&RangeId::DIRECTORY).map_or(&[][..], Vec::as_slice);
        let best = replicas.iter().max_by_key(|(_, it)| in_raft_order(it.state.applied));
        let (mut holders, spare) = match best {
            Some((store, best)) => {
                let holders = replicas.iter().filter(|(_, it)| is_same(it, best));
                (Vec::from_iter(holders.map(|(store, _)| store.node)), store.node)
            }
            None => (self.stores.keys().copied().collect(), first.holders[0]),
        };
        if !voters.iter().any(|node| holders.contains(node)) {
            give_vote(&mut voters, spare, first.voters.len() - 1);
        }
        holders.retain(|node| voters.contains(node));
        voters.sort();
        (voters, holders)
    }

    /// Whether the best log of a range has all that was ever committed for its span. It has if each commit needed
    /// a voter that is here, on a store that the range admitted.
    /// A store that has been through a reboot since may be an old snapshot, so it counts only in a cluster of one.
    fn has_every_commit(&self, best: &Replayed) -> bool {
        let is_alone = best.state.descriptor.voters.len() == 1;
        let rule = best.state.commit_rule.as_deref();
        self.is_vouched_for(best, rule, |it| it.store.filter(|_| it.is_current || is_alone))
    }

    /// Whether most voters, or some that `rule` needs for any commit, are here on stores that the range admitted.
    /// `id_of` names the stores that count.
    fn is_vouched_for(
        &self,
        best: &Replayed,
        rule: Option<&CommitRule>,
        id_of: impl Fn(&Inspection) -> Option<StoreId>,
    ) -> bool {
        let Descriptor { id, voters, outgoing, standing, .. } = &*best.state.descriptor;
        let remembers = |node: NodeId| {
            self.by_range[id].iter().any(|(store, replica)| {
                let is_admitted = |id| best.state.has_admitted(store.node, id);
                store.node == node && !replica.is_cut_short && id_of(store).is_some_and(is_admitted)
            })
        };
        let meets_every_quorum = |set: &&Vec<NodeId>| {
            2 * set.iter().filter(|node| remembers(**node)).count() > set.len()
                || rule.is_some_and(|rule| rule.needs_one_of(set, remembers))
        };
        // The neighbour that was to absorb a subsumed range may have done so, and served its keys.
        best.is_proven()
            && !best.state.subsumed
            && *standing != AdoptionStage::Outdated
            && [voters, outgoing].iter().filter(|set| !set.is_empty()).all(meets_every_quorum)
    }
}
