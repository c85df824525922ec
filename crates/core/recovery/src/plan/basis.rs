//! Whether disks that have an earlier plan can go into one plan with the others.
//!
//! A plan raises its replicas' generations and terms above all that it has seen, so the next plan prefers them. That is
//! right only if the other disks have nothing that it did not see. So each disk keeps the *basis* of its plan.
//! A basis only lets disks go together. It ranks no replica, so its loss can cause a refusal, and nothing else.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Serialize};
use tally_node::ClusterId;
use tally_types::{LogPoint, RangeId};

use super::{Refusal, cover::in_raft_order};
use crate::Inspection;

/// A range, on stores that have the plan of this cluster or else none. Logs of different plans cannot be compared.
type LogId = (Option<u64>, RangeId);

/// What a plan was made from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Basis {
    /// The end of each best log, in order.
    ends: Vec<(LogId, LogPoint)>,
}

/// The plan that a store has been given, if no node has run on it since.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierPlan {
    /// The cluster that it was to make.
    pub cluster: ClusterId,
    /// It is empty if it is not known, or if an earlier release applied the plan.
    pub basis: Basis,
}

impl Basis {
    /// The basis of a plan of these stores. If any has an earlier plan, some such plan must have seen all that the others hold.
    pub(super) fn of(stores: &[Inspection]) -> Result<Self, Refusal> {
        let mut earlier = stores.iter().filter_map(|it| it.earlier_plan.as_ref()).peekable();
        if earlier.peek().is_some()
            && !earlier.any(|it| stores.iter().all(|store| it.covers(store)))
        {
            let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
            stores.iter().for_each(|it| _ = groups.entry(plan_of(it)).or_default().insert(it.node));
            let untouched = groups.remove(&None).unwrap_or_default();
            return Err(Refusal::EarlierPlans {
                planned: groups.into_values().collect(),
                untouched,
            });
        }
        let mut ends = Vec::from_iter(stores.iter().flat_map(log_ends));
        ends.sort_by_key(|(log, end)| (*log, Reverse(in_raft_order(*end))));
        ends.dedup_by_key(|(log, _)| *log);
        Ok(Self { ends })
    }

    fn reaches(&self, (log, end): (LogId, LogPoint)) -> bool {
        let place = self.ends.binary_search_by_key(&log, |(log, _)| *log);
        place.is_ok_and(|place| in_raft_order(end) <= in_raft_order(self.ends[place].1))
    }
}

impl EarlierPlan {
    fn covers(&self, store: &Inspection) -> bool {
        plan_of(store) == Some(self.cluster.0) || log_ends(store).all(|it| self.basis.reaches(it))
    }
}

fn plan_of(store: &Inspection) -> Option<u64> {
    store.earlier_plan.as_ref().map(|it| it.cluster.0)
}

fn log_ends(store: &Inspection) -> impl Iterator<Item = (LogId, LogPoint)> {
    let replicas = store.replicas.iter().map(|it| (it.state.descriptor.id, it.state.applied));
    let ends = replicas.chain(store.orphans.iter().map(|it| (it.range, it.last())));
    ends.map(|(range, end)| ((plan_of(store), range), end))
}
