//! The invariants that are checked after every step of every node, with a view that no client has.

mod lanes;
mod regions;

use std::{collections::BTreeMap, sync::Arc};

use tally_node::ClientId;
use tally_range::{Replica, TenureId};
use tally_types::{AdoptionStage, Descriptor, Map, NodeId, RangeId, Reply, Response, Timestamp};

use self::lanes::LaneInvariants;
pub(crate) use self::regions::SyncedEntries;
use crate::{World, world::index};

/// One tenure, as last seen.
#[derive(Debug)]
struct Lease {
    /// The node, and its incarnation.
    holder: (NodeId, u32),
    /// The index of its `Open`.
    opened: u64,
    descriptor: Arc<Descriptor>,
    /// It served only timestamps above this.
    floor: Timestamp,
    /// And none above this.
    high: Timestamp,
    /// Its holder believes that it may serve until then. Zero once the holder has let go.
    end: Timestamp,
    /// A step that was paused opened it after its end, so later ones may have been seen first.
    belated: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Invariants {
    /// Turns these checks off, which leaves it to the clients' history to find what is wrong.
    pub disabled: bool,
    /// Whether every clock has been honest. If not, leases may overlap and replies may come early.
    pub trusts_clocks: bool,
    /// Whether a range of data has had a tenure, and the directory too.
    pub has_served: bool,
    /// In the order in which they were first seen.
    leases: Vec<Lease>,
    /// Where in `leases` each node's running ones are.
    running: BTreeMap<(NodeId, RangeId), usize>,
    /// The last tenure that each replica was seen with.
    tenures: Map<(NodeId, RangeId), TenureId>,
    /// How far each replica had applied when last seen.
    applied: Map<(NodeId, RangeId), u64>,
    /// What the first replica to get there had at each index of a log: the term, and
    /// the count of locks.
    entries: Map<(RangeId, u64), (u64, usize)>,
    descriptors: Map<(RangeId, u64), Arc<Descriptor>>,
    lanes: LaneInvariants,
    /// Sets of nodes of which none may have half of a range's votes.
    regions: Vec<Vec<NodeId>>,
}

impl World {
    /// Forgets what the logs held, since another cluster takes over. Leases still may not overlap.
    pub fn forget_logs(&mut self) {
        self.invariants.lanes = LaneInvariants::default();
        self.invariants.entries.clear();
        self.invariants.descriptors.clear();
    }

    /// Checks from now on that none of these regions has half of any range's votes.
    pub fn watch_regions(&mut self, regions: &[Vec<NodeId>]) {
        self.invariants.regions = regions.to_vec();
    }

    /// Checks nothing inside the nodes from now on, so that a known issue fails in its own words.
    pub fn ignore_invariants(&mut self) {
        self.invariants.disabled = true;
    }

    pub(crate) fn check_invariants(&mut self, id: NodeId, replies: &[(ClientId, Vec<Reply>)]) {
        let (time, machine) = (self.time(), &self.machines[index(id)]);
        let (invariants, mut news) = (&mut self.invariants, Vec::new());
        let node = machine.node().expect("it has just taken a step");
        if !invariants.has_served {
            let served = node.replicas().filter(|it| it.state().founded.is_some());
            invariants.has_served = served.count() > 1;
        }
        if invariants.disabled {
            return;
        }
        let replies = replies.iter().flat_map(|(_, replies)| replies);
        for response in replies.filter_map(|reply| reply.result.as_ref().ok()) {
            let has_passed = revealed(response) < time || !invariants.trusts_clocks;
            assert!(has_passed, "node {id} revealed the future: {response:?}");
            invariants.lanes.note_response(response);
        }
        invariants.lanes.note_holder((id, machine.incarnation), node.lane());
        invariants.release(id, machine.incarnation, |range| node.replica(range));
        for replica in node.replicas() {
            if invariants.agreement(id, replica, &mut news) {
                machine.synced.check(&self.layout, replica.state());
            }
            invariants.closed_timestamp(id, replica);
            // A shut range is above only what survived. Clients are let in above the rest too.
            if invariants.trusts_clocks && !replica.descriptor().is_unverified() {
                invariants.lease((id, machine.incarnation), replica, time, &mut news);
            }
        }
        news.iter().for_each(|line| self.tell(format_args!("    {line}")));
    }
}

impl Invariants {
    pub fn new() -> Self {
        Self { trusts_clocks: true, ..Self::default() }
    }

    /// Goes back to checking leases. Those from before may have overlapped, so they are forgotten.
    pub fn trust_clocks_again(&mut self) {
        self.trusts_clocks = true;
        self.leases.clear();
        self.running.clear();
    }

    /// Replicas that have applied as much of one log are in the same state. Returns whether this one has
    /// applied anything since it was last seen.
    fn agreement(&mut self, node: NodeId, replica: &Replica, news: &mut Vec<String>) -> bool {
        let state = replica.state();
        let (descriptor, index) = (&state.descriptor, state.applied.index);
        let range = descriptor.id;
        let is_outdated = descriptor.standing == AdoptionStage::Outdated;
        if self.applied.insert((node, range), index) == Some(index) || is_outdated {
            return false;
        }
        let found = (state.applied.term, state.locks.count());
        let first = self.entries.entry((range, index)).or_insert(found);
        assert_eq!(*first, found, "node {node} applied another entry {index} of range {range}");
        let first = self.descriptors.entry((range, descriptor.generation)).or_insert_with(|| {
            news.push(format!("node {node} makes {}", describe(descriptor)));
            descriptor.clone()
        });
        assert_eq!(first, descriptor, "a range has two descriptors of one generation");
        for region in &self.regions {
            let votes = descriptor.voters.iter().filter(|it| region.contains(it)).count();
            let is_minority = 2 * votes < descriptor.voters.len();
            assert!(is_minority, "{region:?} have half of the votes of {}", describe(descriptor));
        }
        true
    }

    /// A recovery rests on this, so it must hold whatever the clocks say.
    fn closed_timestamp(&mut self, node: NodeId, replica: &Replica) {
        let Some((id, tenure)) = replica.tenure() else { return };
        if self.tenures.insert((node, id.range), id) != Some(id) {
            let (floor, closed) = (tenure.served().0, replica.state().intact_through());
            assert!(closed <= floor, "range {} may stamp below its closed timestamp", id.range);
        }
    }

    /// Notes the tenures that a node has ended. Those of a process that died run out by themselves.
    fn release<'a>(
        &mut self,
        node: NodeId,
        incarnation: u32,
        replica: impl Fn(RangeId) -> Option<&'a Replica>,
    ) {
        let own = (node, RangeId(0))..=(node, RangeId(u64::MAX));
        let ended = self.running.extract_if(own, |(_, range), place| {
            let lease = &mut self.leases[*place];
            let tenure = replica(*range).and_then(Replica::tenure);
            let ended = tenure.is_none_or(|(id, _)| id.opened != lease.opened);
            if ended && lease.holder.1 == incarnation {
                lease.end = Timestamp::ZERO;
            }
            ended
        });
        ended.for_each(drop);
    }

    /// No two tenures of a key overlap, either in true time or in the timestamps that they serve.
    fn lease(
        &mut self,
        holder: (NodeId, u32),
        replica: &Replica,
        time: Timestamp,
        news: &mut Vec<String>,
    ) {
        let Some((id, tenure)) = replica.tenure() else { return };
        let (floor, high) = tenure.served();
        let end = replica.lease_end();
        let place = *self.running.entry((holder.0, id.range)).or_insert_with(|| {
            let (opened, descriptor) = (id.opened, replica.descriptor().clone());
            // A process that was replaced can come back with the tenure that it had.
            let is_same = |old: &Lease| {
                (old.holder, old.opened, old.descriptor.id) == (holder, opened, id.range)
            };
            if let Some(place) = self.leases.iter().rposition(is_same) {
                return place;
            }
            news.push(format!("node {} serves range {} from entry {opened}", holder.0, id.range));
            let new = Lease { holder, opened, descriptor, floor, high, end, belated: end <= time };
            self.leases.iter().for_each(|old| assert_disjoint(old, &new, time));
            self.leases.push(new);
            self.leases.len() - 1
        });
        let lease = &mut self.leases[place];
        if (lease.high, lease.end) != (high, end) {
            (lease.high, lease.end) = (high, end);
            let changed = &self.leases[place];
            self.leases[place + 1..].iter().for_each(|new| assert_disjoint(changed, new, time));
            if changed.belated {
                self.leases[..place].iter().for_each(|old| assert_disjoint(old, changed, time));
            }
        }
    }
}

fn assert_disjoint(old: &Lease, new: &Lease, time: Timestamp) {
    let in_order = old.high <= new.floor || (new.belated && new.high <= old.floor);
    let disjoint = in_order && (old.end <= time || new.end <= time);
    assert!(
        disjoint || !old.descriptor.span.overlaps(&new.descriptor.span),
        "leases overlap at {time}: {old:?} and {new:?}"
    );
}

/// The newest commit that a response shows.
fn revealed(response: &Response) -> Timestamp {
    match response {
        Response::Record(Some(record)) => record.timestamp,
        Response::Written { timestamp, .. } => *timestamp,
        Response::Row { at, head } => head.changed_by(*at),
        Response::History { versions, .. } => {
            versions.first().map_or(Timestamp::ZERO, |newest| newest.head.written)
        }
        _ => Timestamp::ZERO,
    }
}

/// A descriptor on one short line.
pub(crate) fn describe(descriptor: &Descriptor) -> String {
    let Descriptor { id, generation, span, voters, outgoing, learners, .. } = descriptor;
    let [start, end] = [&span.start, &span.end].map(|position| match position.at {
        Timestamp::MAX => format!("{:?}", position.key),
        at => format!("{:?}@{at}", position.key),
    });
    let [voters, outgoing, learners] = [voters, outgoing, learners]
        .map(|nodes| nodes.iter().map(|node| node.0).collect::<Vec<_>>());
    format!(
        "range {id} generation {generation} {start}..{end} \
         voters {voters:?} outgoing {outgoing:?} learners {learners:?}"
    )
}
