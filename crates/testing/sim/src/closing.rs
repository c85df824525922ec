//! What must hold once the faults have stopped.

use std::{collections::BTreeMap, time::Duration};

use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use tally_checker::{Counts, Promise, When};
use tally_client::{AccountId, Comparison, Error};
use tally_range::Replica;
use tally_storage::{Answer, Change, Engine, Query};
use tally_types::{Descriptor, Key, NodeId, Position, RangeId};

use crate::{RecordingClient, World, feed, invariants::describe, ms, scans::Extract};

/// How long a cluster may take to recover, not counting time in which it sends a snapshot.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// The extra time allowed for each snapshot that is installed, since a move waits for the new
/// replica.
const TIME_PER_SNAPSHOT: Duration = Duration::from_secs(1);
/// The limit on settling, snapshots included. Shrunken limits can mean hundreds of ranges, or 12 kB
/// a second.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(300);
const POLL: Duration = ms(100);

impl World {
    /// Every running node's replicas.
    pub(crate) fn replicas(&self) -> impl Iterator<Item = (NodeId, &Replica)> {
        self.machines.iter().flat_map(|machine| {
            let replicas = machine.node().into_iter().flat_map(|node| node.replicas());
            replicas.map(|replica| (machine.id(), replica))
        })
    }

    /// The replicas that serve, in order of their keys.
    pub(crate) fn leaseholders(&self) -> Vec<(NodeId, &Replica)> {
        let serves = |replica: &Replica| replica.lease_end() > self.time();
        let mut serving: Vec<_> = self.replicas().filter(|(_, replica)| serves(replica)).collect();
        serving.sort_by_key(|(_, replica)| &replica.descriptor().span.start);
        serving
    }

    /// Whether every range has a leaseholder, and none counts on a replica of this node's that is
    /// missing or in doubt.
    pub(crate) fn is_restored(&self, node: NodeId) -> bool {
        let confirmed = |range| self.replica(node, range).is_some_and(Replica::is_confirmed);
        self.tiling().is_ok_and(|ranges| {
            let mut its = ranges.iter().filter(|range| range.members().any(|other| other == node));
            its.all(|range| confirmed(range.id))
        }) && self.status(node).is_some_and(|status| status.unconfirmed == 0)
    }

    /// Waits until every running node is ready, and nothing is left half done.
    pub fn settle(&mut self) {
        self.wait_until_settled();
        self.assert_settled();
    }

    fn assert_settled(&self) {
        assert!(self.is_settled(), "the cluster never settled: {}", self.unsettled());
    }

    fn wait_until_settled(&mut self) {
        let (mut spent, before) = (Duration::ZERO, self.snapshots_installed());
        self.run_until(POLL, SETTLE_TIMEOUT, |world| {
            spent += if world.is_sending_a_snapshot() { Duration::ZERO } else { POLL };
            let snapshots = world.snapshots_installed().saturating_sub(before) as u32;
            spent > RECOVERY_TIMEOUT + TIME_PER_SNAPSHOT * snapshots || world.unfinished().is_ok()
        });
    }

    /// Whether every running node is ready, and nothing is left half done.
    pub fn is_settled(&self) -> bool {
        self.unfinished().is_ok()
    }

    /// What keeps the cluster from being settled, and the state of every replica.
    pub fn unsettled(&self) -> String {
        let mut story = self.unfinished().err().unwrap_or_default();
        for (node, replica) in self.replicas() {
            let (state, route) = (replica.state(), replica.route());
            story += &format!(
                "\n  node {node}: {} applied {} term {} leader {:?} confirmed {} frozen {} {:?}",
                describe(&state.descriptor),
                state.applied.index,
                route.term,
                route.leader.map(|leader| leader.0),
                replica.is_confirmed(),
                state.subsumed,
                replica.disk(),
            );
        }
        story
    }

    /// Lets the cluster settle, learns every outcome, reads all there is, compares the replicas,
    /// and checks the whole history. No fault may be in force.
    pub fn verify(&mut self) -> Counts {
        self.wait_until_settled();
        if !self.is_settled() {
            // A wrong answer is the worse finding, and a replica that has diverged never settles.
            // Some outcomes are still unknown, so only a contradiction between definite answers counts.
            let report = tally_checker::check(self.history.borrow().to_check(&self.layout.zone));
            assert!(report.broken(Promise::Durability) == 0, "the history is wrong: {report}");
        }
        self.assert_settled();
        let client = self.client(None);
        self.finish(close_books(client.clone())).expect("a healed cluster answers");
        let all = self.finish(Extract::closing(client.clone())).expect("a healed cluster answers");
        self.finish(feed::read_all(client.clone())).expect("a healed cluster answers");
        let report = tally_checker::check(self.history.borrow().to_check(&self.layout.zone));
        assert!(report.passed(), "the history is wrong: {report}");
        all.verify(&client);
        self.verify_archive(&all);
        self.compare_replicas(&client);
        report.counts
    }

    /// Whether a node's engine has dropped the record with this key, and needs the archive for it.
    pub fn has_evicted(&self, node: NodeId, record: &Key) -> bool {
        let engine = &self.machines[crate::world::index(node)].disk.engine;
        matches!(engine.query(&Query::Record(record.clone())), Ok(Answer::NeedsArchive))
    }

    /// Whether a node's engine has neither the record with this key nor its fingerprint.
    pub fn would_take_for_new(&self, node: NodeId, record: &Key) -> bool {
        let engine = &self.machines[crate::world::index(node)].disk.engine;
        matches!(engine.query(&Query::Record(record.clone())), Ok(Answer::Record(None)))
    }

    /// Puts back the files that are still damaged. No node may have dropped their history.
    pub fn restore_damaged_files(&self) {
        for change in self.archive.undo_damage() {
            let Change::Record(key, _) = change else { continue };
            let dropped = self.nodes().into_iter().find(|node| self.has_evicted(*node, &key));
            assert_eq!(dropped, None, "a node evicted history whose file was damaged");
        }
    }

    /// The archive must catch up, and its files alone must then have all history, once.
    fn verify_archive(&mut self, all: &Extract) {
        let Some(age) = self.machines[0].config.archive_after else { return };
        let has_caught_up = |world: &World| {
            let mut leaseholders = world.leaseholders().into_iter();
            world.tiling().is_ok()
                && leaseholders.all(|(_, it)| it.unarchived_after().is_none_or(|it| it >= all.at))
        };
        self.run_until(POLL, SETTLE_TIMEOUT + age, |world| has_caught_up(world));
        assert!(has_caught_up(self), "the archive never caught up");
        let mut statuses = self.nodes().into_iter().filter_map(|node| self.status(node));
        assert!(statuses.all(|it| it.unnamed_files == 0), "a file was taken for another history's");
        all.verify_archived(self.archive.history());
    }

    /// A replica may give no checksum only because it has just been moved, merged or replaced.
    fn compare_replicas(&mut self, client: &RecordingClient) {
        loop {
            self.settle();
            let (raw_client, shapes) = (client.raw.clone(), self.shapes());
            let comparisons = self.finish(async move { raw_client.compare_replicas().await });
            let comparisons = comparisons.expect("a healed cluster answers");
            assert!(
                !comparisons.iter().any(Comparison::diverge),
                "replicas differ: {comparisons:?}"
            );
            let Some(mute) = comparisons.iter().find(|each| !each.agree()) else { return };
            assert_ne!(shapes, self.shapes(), "a replica gave no checksum: {mute:?}");
        }
    }

    fn is_sending_a_snapshot(&self) -> bool {
        self.machines.iter().any(|machine| machine.disk.engine.open_handles() > 0)
    }

    fn snapshots_installed(&self) -> u64 {
        let statuses = self.nodes().into_iter().filter_map(|node| self.status(node));
        statuses.map(|status| status.counters.snapshots).sum()
    }

    /// Changes whenever a replica comes, goes, is reshaped, or is replaced by a snapshot.
    fn shapes(&self) -> (Vec<(RangeId, u64)>, u64) {
        let snapshots = self.snapshots_installed();
        let descriptors = self.replicas().map(|(_, replica)| replica.descriptor());
        (descriptors.map(|descriptor| (descriptor.id, descriptor.generation)).collect(), snapshots)
    }

    /// A running node's replica of a range.
    pub fn replica(&self, node: NodeId, range: RangeId) -> Option<&Replica> {
        self.machines[crate::world::index(node)].node()?.replica(range)
    }

    /// The leaseholders' descriptors, if they cover the key space exactly.
    pub(crate) fn tiling(&self) -> Result<Vec<&Descriptor>, String> {
        let (mut ranges, mut reached) = (Vec::new(), Position::first());
        for (_, replica) in self.leaseholders() {
            let descriptor = &**replica.descriptor();
            if descriptor.span.start != reached {
                break;
            }
            reached = descriptor.span.end.clone();
            ranges.push(descriptor);
        }
        if reached == Position::last() {
            Ok(ranges)
        } else {
            Err(format!("nobody serves {reached:?}"))
        }
    }

    /// The nodes that the directory's leaseholder refuses. Nothing reaches them, so nothing is asked of them.
    pub(crate) fn decommissioned(&self) -> Vec<NodeId> {
        let directory = self
            .leaseholders()
            .into_iter()
            .find(|(_, it)| it.descriptor().id == RangeId::DIRECTORY);
        let is_refused =
            |node: &NodeId| directory.is_some_and(|(holder, _)| self.refuses(holder, *node));
        self.nodes().into_iter().filter(is_refused).collect()
    }

    fn unfinished(&self) -> Result<(), String> {
        let require = |holds: bool, node: NodeId, range: RangeId, problem: &str| match holds {
            true => Ok(()),
            false => Err(format!("node {node} {problem} range {range}")),
        };
        let ranges: BTreeMap<_, _> = self.tiling()?.into_iter().map(|r| (r.id, r)).collect();
        let decommissioned = self.decommissioned();
        let is_member = |node| !decommissioned.contains(&node);
        for (&range, descriptor) in &ranges {
            if self.layout.are_confined(&descriptor.voters) {
                return Err(format!("range {range} has yet to get a vote in a second region"));
            }
            for node in descriptor.members() {
                require(self.replica(node, range).is_some(), node, range, "lacks")?;
                require(is_member(node), node, range, "is refused, though it has")?;
            }
        }
        for (node, replica) in self.replicas().filter(|(node, _)| is_member(*node)) {
            let state = replica.state();
            let (descriptor, range) = (&*state.descriptor, state.descriptor.id);
            require(ranges.get(&range) == Some(&descriptor), node, range, "has an outdated")?;
            require(!descriptor.is_joint(), node, range, "is still moving")?;
            require(state.locks.count() == 0, node, range, "has locks left in")?;
            let has_peers = descriptor.voters.len() > 1;
            require(!(replica.is_damaged() && has_peers), node, range, "has damage in")?;
        }
        for machine in self.machines.iter().filter(|it| is_member(it.id())) {
            let (node, handles) = (machine.id(), machine.disk.engine.open_handles());
            match self.status(node) {
                Some(status) if !status.ready => return Err(format!("node {node} is {status:?}")),
                Some(status) if status.full_ranges > 0 => {
                    return Err(format!("node {node} lacks room"));
                }
                Some(_) if handles > 0 => return Err(format!("node {node} keeps a snapshot")),
                _ => {}
            }
        }
        Ok(())
    }
}

async fn close_books(client: RecordingClient) -> Result<(), Error> {
    let (sent, mut accounts) = {
        let history = client.history.borrow();
        (history.sent.clone(), history.accounts.clone())
    };
    let unknown: Vec<_> = sent.iter().filter(|(_, unknown)| *unknown).collect();
    // First all at once, for the checker. Those that wait on each other for funds go one by one, so
    // some of a large batch may miss their deadline. Sent a few at a time, none may.
    join_all(unknown.iter().map(|(transfer, _)| client.transfer(transfer))).await;
    let resends =
        stream::iter(unknown).map(|(transfer, _)| resend(&client, || client.transfer(transfer)));
    resends.buffer_unordered(16).try_collect::<()>().await?;
    let doubtful = std::mem::take(&mut client.history.borrow_mut().doubtful);
    let resends = stream::iter(&doubtful)
        .map(|account_op| resend(&client, || client.run_account_op(account_op)));
    resends.buffer_unordered(16).try_collect::<()>().await?;
    try_join_all(sent.iter().map(|(transfer, _)| client.find(transfer))).await?;

    accounts.sort();
    accounts.dedup();
    let whole = |account: &AccountId| client.statement(*account, 100, u32::MAX);
    try_join_all(accounts.iter().map(whole)).await?;
    if !accounts.is_empty() {
        client.read_as(&accounts, tally_types::When::Now, When::Closing).await?;
    }
    client.audit(None).await.map(drop)
}

/// A node with shrunken limits takes only a few commits at once.
async fn resend<T, F: Future<Output = Result<T, Error>>>(
    client: &RecordingClient,
    send: impl Fn() -> F,
) -> Result<(), Error> {
    loop {
        match send().await {
            Ok(_) | Err(Error::IdConflict(_)) => return Ok(()),
            Err(Error::Overloaded) => client.runtime().sleep(ms(50)).await,
            Err(error) => return Err(error),
        }
    }
}
