//! The operator's commands: ranges, nodes and the cluster's health.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use tally_client::{
    AccountId, Client, Error, GatePass, NodeId, RangeId, RangeInfo, SendingAgain, TransferId, Via,
};
use tally_ledger::keys;
use tally_server::{
    ClusterArgs, advice,
    assessment::{self, Assessment},
    proto::{DrainRequest, cluster_client::ClusterClient},
};
use tally_types::{Duty, NodeStatus, Order, PeerTiming, Span, Suitability};
use tokio::time::{sleep, timeout};

use crate::{
    exit::{No, in_one_history, of_write},
    migration,
    output::{Output, Table, bytes, millis, table},
    presume_lost::PresumeLost,
    remote::{Verb, answer, channel},
    torn,
    transfers::id_or_random,
};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
/// How long `status` waits for the directory to hear that a node has caught up, and how often it asks.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const REPORT_POLL: Duration = Duration::from_millis(100);

#[derive(Debug, clap::Args)]
pub struct Ranges {
    #[command(subcommand)]
    command: Option<RangeCommand>,
}

#[derive(Debug, clap::Subcommand)]
enum RangeCommand {
    /// List the ranges, in key order. This is the default
    List {
        /// Only the range that holds this account's balance
        #[arg(long)]
        account: Option<u64>,
    },
    /// Have a range start at an account. It never merges by itself
    Split {
        account: u64,
        #[command(flatten)]
        id: IdOfOrder,
    },
    /// Merge a range of under 4 MiB into the one before it. It waits while any replica is down
    Merge {
        range: u64,
        #[command(flatten)]
        id: IdOfOrder,
    },
    /// Move a replica. Placement then leaves the range alone for a minute
    Move {
        range: u64,
        /// The node that gives it up
        #[arg(long)]
        from: u16,
        /// The node that gains it
        #[arg(long)]
        to: u16,
        #[command(flatten)]
        id: IdOfOrder,
    },
    /// Hand a lease over. Placement then leaves the range alone for a minute
    Lease {
        range: u64,
        /// One of the range's voters
        #[arg(long)]
        to: u16,
        #[command(flatten)]
        id: IdOfOrder,
    },
    /// Have every replica hash all that it holds, and compare them
    Verify {
        /// Also look for torn transactions. That reads all history, as a full backup does
        // Gains the check on books that release 0.1.0 went on with from survivors. Off because `recover`
        // opens no torn cluster, and all history is read. Turn it on after restoring a backup of such
        // books. See journal/bugs/bug-157-torn-by-survivors.md.
        #[arg(long)]
        transactions: bool,
    },
}

impl Verb for Ranges {
    const PASS: GatePass = GatePass::Read;

    fn is_diagnostic(&self) -> bool {
        matches!(self.command, None | Some(RangeCommand::List { .. }))
    }

    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let is_order = !self.is_diagnostic();
        let (only, account) = match self.command.unwrap_or(RangeCommand::List { account: None }) {
            RangeCommand::List { account } => (None, account),
            RangeCommand::Split { account, id } => {
                id.give(client, Order::Split(keys::start_of(AccountId(account)))).await?;
                (None, Some(account))
            }
            RangeCommand::Merge { range, id } => {
                id.give(client, Order::Merge(RangeId(range))).await?;
                (None, None)
            }
            RangeCommand::Move { range, from, to, id } => {
                let (range, from, to) = (RangeId(range), NodeId(from), NodeId(to));
                id.give(client, Order::Move { range, from, to }).await?;
                (Some(range), None)
            }
            RangeCommand::Lease { range, to, id } => {
                id.give(client, Order::Lease { range: RangeId(range), to: NodeId(to) }).await?;
                (Some(RangeId(range)), None)
            }
            RangeCommand::Verify { transactions } => {
                return verify(client, transactions, output).await;
            }
        };
        let listed = match account {
            Some(account) => client.range_of(AccountId(account)).await.map(|range| vec![range]),
            None => client.ranges().await,
        };
        let mut ranges = match listed {
            Err(error) if is_order => return done_but_unlisted("ranges", &error, output),
            listed => listed?,
        };
        ranges.retain(|range| only.is_none_or(|id| id == range.id));
        let json: Vec<_> = ranges.iter().map(range_json).collect();
        output.print(range_table(&ranges), json!({ "ranges": json }))
    }
}

/// An order has been carried out, so the command succeeds even if what it changed cannot be shown.
fn done_but_unlisted(what: &str, error: &Error, output: Output) -> anyhow::Result<()> {
    eprintln!("tallydb: the {what} cannot be listed: {error}");
    output.print("Done.", json!({ what: null }))
}

pub fn range_table(ranges: &[RangeInfo]) -> Table {
    let mut rows = table(["range", "holds", "replicas", "leader", "size", "ops/s"]);
    for range in ranges {
        let holds = match (range.start, range.end) {
            _ if range.id == RangeId::DIRECTORY => "the directory".into(),
            (Some(start), None) => format!("accounts {start} and up"),
            (Some(start), Some(end)) if start < end => format!("accounts {start} to {}", end.0 - 1),
            _ => "records or history".into(),
        };
        let replicas: Vec<_> = range.replicas.iter().map(NodeId::to_string).collect();
        let load = range.status.load.as_ref();
        rows.add_row([
            range.id.to_string(),
            holds,
            replicas.join(","),
            range.leader.map_or("none".into(), |id| id.to_string()),
            range.status.size.as_ref().map(|size| bytes(size.bytes)).unwrap_or_default(),
            load.map(|load| format!("{:.0}", load.rate)).unwrap_or_default(),
        ]);
    }
    rows
}

fn range_json(range: &RangeInfo) -> Value {
    json!({
        "id": range.id, "generation": range.generation,
        "start": range.start.map(|id| id.to_string()), "end": range.end.map(|id| id.to_string()),
        "replicas": range.replicas, "leader": range.leader,
        "lease_expires": range.lease_expires.to_string(),
    })
}

/// The ranges cannot be listed if some keys have none. The directory may know why.
fn explain(error: Error, nodes: &[NodeStatus]) -> anyhow::Error {
    let hazards = advice::on_hazards(nodes, &[]);
    if hazards.is_empty() { error.into() } else { No(hazards.join("\n")).into() }
}

async fn verify(client: &Client, transactions: bool, output: Output) -> anyhow::Result<()> {
    let comparisons = match client.compare_replicas().await {
        Err(error) => return Err(explain(error, &client.nodes().await.unwrap_or_default())),
        Ok(comparisons) => comparisons,
    };
    let (mut rows, mut ranges) = (table(["range", "verdict", "checksums"]), Vec::new());
    for comparison in &comparisons {
        let verdict = match (comparison.agree(), comparison.diverge()) {
            (true, _) => "agree",
            (_, true) => "diverge",
            _ => "incomplete",
        };
        let (mut lines, mut checksums) = (Vec::new(), json!({}));
        for (node, checksum) in &comparison.checksums {
            let shown =
                checksum.as_ref().map_or_else(|e| e.code().into(), |it| format!("{it:016x}"));
            lines.push(format!("node {node}: {shown}"));
            checksums[node.to_string()] = shown.into();
        }
        let detail =
            if comparison.agree() { format!("{} alike", lines.len()) } else { lines.join(", ") };
        rows.add_row([comparison.range.to_string(), verdict.into(), detail]);
        ranges.push(json!({ "id": comparison.range, "verdict": verdict, "checksums": checksums }));
    }
    let (nodes, listed) = tokio::try_join!(client.nodes(), client.reported_ranges())?;
    let hazards = advice::on_hazards(&nodes, &listed);
    let mut text =
        hazards.iter().fold(rows.to_string(), |text, hazard| format!("{text}\n{hazard}"));
    let mut json = json!({ "ranges": ranges, "hazards": hazards });
    let agree = comparisons.iter().all(|comparison| comparison.agree());
    let mut failure = None;
    if transactions && agree && hazards.is_empty() {
        let findings = in_one_history(client, client.cross_check(torn::MEMORY_BYTES)).await?;
        let report = torn::report(&findings);
        (text, json["transactions"]) = (format!("{text}\n\n{}", report.text), report.json);
        failure = findings.go_back_to().map(|moment| {
            format!(
                "{}. Keep applications away, take a full backup, and restore it into a new cluster \
                 with `--at {moment}`",
                torn::verdict(&findings)
            )
        });
    }
    output.print(text, json)?;
    ensure!(agree, No("not every replica was shown to agree".into()));
    ensure!(hazards.is_empty(), No("the replicas agree, but not every range is safe".into()));
    failure.map_or(Ok(()), |reason| Err(No(reason).into()))
}

#[derive(Debug, clap::Args)]
pub struct Nodes {
    #[command(subcommand)]
    command: Option<NodeCommand>,
}

#[derive(Debug, clap::Subcommand)]
enum NodeCommand {
    /// List the nodes, as the directory sees them. This is the default
    List,
    /// Have a node hand its leases away, and take none until it restarts. SIGTERM does this too
    Drain(OrderOnNode),
    /// Have a node give up all its replicas, to leave for good. `node list` shows the progress
    Decommission(OrderOnNode),
    /// Let a decommissioned node hold replicas again
    Recommission(OrderOnNode),
    /// After a blackout, serve without machines that are gone. It needs the root token, or `--config`
    PresumeLost(PresumeLost),
}

#[derive(Debug, clap::Args)]
struct OrderOnNode {
    node: u16,
    #[command(flatten)]
    id: IdOfOrder,
}

impl OrderOnNode {
    async fn give(self, client: &Client, duty: Duty) -> anyhow::Result<()> {
        self.id.give(client, Order::Assign(NodeId(self.node), duty)).await
    }
}

#[derive(Debug, clap::Args)]
pub struct IdOfOrder {
    /// Sending the same id again changes nothing [default: a random one]
    #[arg(long, value_parser = TransferId::new)]
    id: Option<TransferId>,
}

impl IdOfOrder {
    async fn give(self, client: &Client, order: Order) -> anyhow::Result<()> {
        self.send(async |id| Ok(client.order(order, id).await?)).await
    }

    /// Gives an order under this id. If its outcome is unknown, the error says how to retry.
    pub async fn send<T>(
        self,
        order: impl AsyncFnOnce(Option<String>) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let id = id_or_random(self.id);
        order(Some(id.as_str().into())).await.map_err(|error| of_write("order", &id, error))
    }
}

impl Verb for Nodes {
    fn is_diagnostic(&self) -> bool {
        matches!(self.command, None | Some(NodeCommand::List))
    }

    fn run_alone(&self, cluster: &ClusterArgs, output: Output) -> Option<anyhow::Result<()>> {
        let Some(NodeCommand::PresumeLost(order)) = &self.command else { return None };
        Some(order.run(cluster, output))
    }

    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let is_order = !self.is_diagnostic();
        match self.command.unwrap_or(NodeCommand::List) {
            NodeCommand::List => {}
            NodeCommand::PresumeLost(_) => unreachable!("it runs alone"),
            NodeCommand::Drain(OrderOnNode { node, id }) => {
                id.send(async |id| drain(client, NodeId(node), id).await).await?
            }
            NodeCommand::Decommission(order) => order.give(client, Duty::Decommission).await?,
            NodeCommand::Recommission(order) => order.give(client, Duty::Serve).await?,
        }
        let (text, json) = match client.nodes_and_ranges().await {
            Err(error) if is_order => return done_but_unlisted("nodes", &error, output),
            listed => describe_nodes(&listed?.0),
        };
        output.print(text, json!({ "nodes": json }))
    }
}

/// Only the node itself can stop taking leases, so this goes to its own port.
async fn drain(client: &Client, id: NodeId, order: Option<String>) -> anyhow::Result<()> {
    let node = client.nodes().await?.into_iter().find(|node| node.member.id == id);
    let node = node.ok_or_else(|| No(format!("there is no node {id}")))?;
    let mut service = ClusterClient::new(channel(client, &node.member).await?);
    let request = DrainRequest { node: Some(id.0.into()), id: order };
    let answer = answer(
        timeout(DRAIN_TIMEOUT, service.drain(request)).await.or(Err(Error::OutcomeUnknown))?,
    );
    answer.map(drop).with_context(|| format!("node {id} has not given up its leases"))
}

fn state(node: &NodeStatus) -> &'static str {
    match (node.duty, &node.health) {
        (Duty::Decommission, _) if node.replicas == 0 => "decommissioned",
        (Duty::Decommission, _) => "leaving",
        (Duty::Serve, None) => "silent",
        (Duty::Serve, _) if assessment::catching_up(node).is_some() => "catching up",
        (Duty::Serve, Some(health)) if health.suitability == Suitability::Slow => "slow",
        (Duty::Serve, Some(health)) if !health.fit => "unfit",
        (Duty::Serve, Some(_)) => "serving",
    }
}

/// Why a node that is leaving may never get rid of its replicas.
fn obstacle(leaving: &NodeStatus, nodes: &[NodeStatus]) -> Option<String> {
    let (id, zone) = (leaving.member.id, leaving.member.zone);
    let can_take_over = |node: &NodeStatus| {
        node.member.zone == zone && node.duty == Duty::Serve && node.health.is_some()
    };
    (state(leaving) == "leaving" && !nodes.iter().any(can_take_over)).then(|| {
        format!(
            "Node {id} is leaving, but zone {zone} has no other node to take its replicas. Start \
             one there, or run `tallydb node recommission {id}`."
        )
    })
}

fn quorum_time(node: &NodeStatus) -> Option<Duration> {
    PeerTiming::quorum_time(&node.health.as_ref()?.peers)
}

/// Why leases avoid a node that has nothing wrong with it now.
fn lack_of_leases(node: &NodeStatus) -> Option<String> {
    let reason = match node.health.as_ref()?.suitability {
        Suitability::Preferred | Suitability::Slow => return None,
        Suitability::Standby => "is a standby".into(),
        Suitability::Probation => "was slow not long ago".into(),
        Suitability::Far => format!("is far from a quorum, at {}", millis(quorum_time(node)?)),
    };
    Some(format!("Node {} {reason}, so leases go to other nodes.", node.member.id))
}

fn describe_nodes(nodes: &[NodeStatus]) -> (String, Vec<Value>) {
    let headings = ["node", "zone", "state", "grpc", "ε", "replicas", "leases", "size", "ops/s"];
    let (mut rows, mut json) = (table(headings), Vec::new());
    for node in nodes {
        let (member, epsilon) = (&node.member, node.health.as_ref().map(|it| it.epsilon));
        rows.add_row([
            member.id.to_string(),
            member.zone.to_string(),
            state(node).into(),
            member.grpc.clone(),
            epsilon.map(millis).unwrap_or_default(),
            node.replicas.to_string(),
            node.leases.to_string(),
            bytes(node.bytes),
            format!("{:.0}", node.load),
        ]);
        json.push(json!({
            "id": member.id, "zone": member.zone, "state": state(node),
            "grpc": member.grpc, "http": member.http,
            "epsilon_ms": epsilon.map(|it| it.as_secs_f64() * 1e3),
            "replicas": node.replicas, "leases": node.leases, "bytes": node.bytes, "load": node.load,
            "obstacle": obstacle(node, nodes),
            "release": node.health.as_ref().map(|it| &it.setup.release),
            "suitability": node.health.as_ref().map(|it| it.suitability),
            "quorum_ms": quorum_time(node).map(|it| it.as_secs_f64() * 1e3),
        }));
    }
    let notes =
        nodes.iter().filter_map(|node| obstacle(node, nodes).or_else(|| lack_of_leases(node)));
    (notes.fold(rows.to_string(), |text, note| format!("{text}\n\n{note}")), json)
}

#[derive(Debug, clap::Args)]
pub struct Status {}

impl Verb for Status {
    fn is_diagnostic(&self) -> bool {
        true
    }

    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let listed = async { Ok(client.ranges().await) };
        let (nodes, ranges) = tokio::try_join!(settled_nodes(client), listed)?;
        let mut ranges = ranges.map_err(|error| explain(error, &nodes))?;
        // The directory hears of a verification only with the next reports.
        for range in ranges.iter_mut().filter(|range| is_unverified(range)) {
            let start = range.status.route.descriptor.span.start.clone();
            match client.describe(start, Via::RouteBriefly).await {
                Ok(current) if !is_unverified(&current) => *range = current,
                _ => break,
            }
        }
        let Summary { well, mut text, mut json } = summarise(&nodes, &ranges);
        let (migration, import) =
            tokio::join!(migration::unfinished(client), assessment::unfinished_import(client));
        if let Some(sentence) = import {
            text += &format!("\n{sentence}");
            (json["import_unfinished"], json["well"]) = (true.into(), false.into());
        }
        if let Some((sentence, figures)) = migration.as_ref().map(migration::describe) {
            text += &format!("\n{sentence}");
            (json["migration"], json["well"]) = (figures, false.into());
        }
        // A cluster that is being restored has none yet.
        if let Ok(history) = client.history_from(Span::of_schemas().start, Via::RouteBriefly).await
        {
            text += &format!("\nHistory: {}", history.id());
            json["history"] = history.id().into();
            let is_sending =
                SendingAgain::of(client).is_under_way(&history, Via::RouteBriefly).await;
            // Only a cluster with tokens has tenants to refuse.
            if is_sending == Ok(true) && client.credentials().is_some() {
                text += "\nA restore or a recovery may have lost accounts, so no id is picked for a tenant. \
                    Once applications have sent everything again, run `tallydb recover finish`.";
            }
            json["sending_again"] = is_sending.ok().into();
        }
        output.print(text, json)?;
        ensure!(well, No("the cluster is not at full strength".into()));
        ensure!(import.is_none(), No("an import is unfinished".into()));
        ensure!(migration.is_none(), No("the books are being migrated".into()));
        Ok(())
    }
}

/// The nodes. A node is ready a moment before the directory hears so, and `status` may be run in between.
async fn settled_nodes(client: &Client) -> Result<Vec<NodeStatus>, Error> {
    let mut nodes = client.nodes().await?;
    let began = Instant::now();
    while nodes.iter().any(|node| assessment::lag(node).is_some())
        && began.elapsed() < REPORT_TIMEOUT
    {
        sleep(REPORT_POLL).await;
        nodes = client.nodes().await?;
    }
    Ok(nodes)
}

/// What `status` prints, and whether it succeeds.
struct Summary {
    well: bool,
    text: String,
    json: Value,
}

fn is_unverified(range: &RangeInfo) -> bool {
    range.status.route.descriptor.is_unverified()
}

fn summarise(nodes: &[NodeStatus], ranges: &[RangeInfo]) -> Summary {
    let assessment = Assessment::of(nodes, ranges);
    let (well, free_lanes) = (assessment.is_well(), advice::free_lanes(nodes));
    let mut nodes = nodes.to_vec();
    RangeInfo::count_leases(ranges, &mut nodes);
    let (rows, nodes) = describe_nodes(&nodes);
    let mut lines = vec![format!("{rows}\n"), assessment.census()];
    lines.extend(free_lanes.map(|free| format!("{free} lanes of timestamps are free.")));
    lines.extend(assessment.troubles());
    lines.extend(assessment.notes.iter().cloned());
    let counts = json!({
        "total": assessment.ranges, "leaderless": assessment.leaderless.len(), "degraded": assessment.degraded,
        "stalled": assessment.stalled, "stuck_merges": assessment.stuck_merges, "restoring": assessment.restoring,
    });
    let json = json!({
        "well": well, "nodes": nodes, "ranges": counts, "free_timestamp_lanes": free_lanes,
        "broken_links": assessment.broken_links, "hazards": assessment.hazards, "advice": assessment.advice,
        "notes": assessment.notes, "sealed_at": assessment.sealed_at.map(|at| at.to_string()),
        "standby_lag_seconds": assessment.standby_lag.map(|it| it.as_secs_f64()),
    });
    Summary { well, text: lines.join("\n"), json }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tally_types::{
        AdoptionStage, Descriptor, Gap, Health, Member, NameHash, Position, RangeStatus, Route,
        Span, Timestamp,
    };

    use super::*;

    fn node_with(health: Health) -> NodeStatus {
        let [peer, grpc, http] = Default::default();
        let member = Member { id: NodeId(1), zone: 1, cores: 1, peer, grpc, http };
        let (duty, health) = (Duty::Serve, Some(health));
        NodeStatus { member, duty, health, replicas: 1, leases: 1, bytes: 0, load: 0.0 }
    }

    fn status_with(health: Health) -> Summary {
        summarise(&[node_with(health)], &[])
    }

    #[test]
    fn status_fails_and_names_a_node_that_is_behind_if_it_votes() {
        let empty = Health { catching_up: Some(0), ..Health::default() };
        let early = Health { clock_behind: true, ..Health::default() };
        for (health, words) in
            [(empty, "has 0 of its 1 replicas"), (early, "clock has yet to pass")]
        {
            for (index, is_voter) in [(2, true), (3, false)] {
                let (mut nodes, range) = cluster(&[1, 2, 3, 1], &[1, 2, 3], &[]);
                nodes[index].health = Some(health.clone());
                let Summary { well, text, .. } = summarise(&nodes, &[range]);
                assert_eq!((!well, text.contains(words)), (is_voter, is_voter), "{text}");
            }
        }
    }

    #[test]
    fn status_fails_and_names_a_damaged_replica() {
        let damaged = status_with(Health { damaged: Some(RangeId(7)), ..Health::default() });
        assert!(!damaged.well && damaged.text.contains("Node 1's replica of range 7 is damaged"));
    }

    #[test]
    fn status_fails_and_names_a_range_that_is_stalled_or_stuck_in_a_merge() {
        assert!(status_with(Health::default()).well);
        let stalled = status_with(Health { stalled: Some(RangeId(7)), ..Health::default() });
        assert!(!stalled.well && stalled.text.contains("Range 7 is not committing"));
        assert_eq!(stalled.json["ranges"]["stalled"], json!([7]));
        let merging = status_with(Health { stuck_merge: Some(RangeId(8)), ..Health::default() });
        assert!(!merging.well && merging.text.contains("Range 8 is stuck in a merge"));
        assert_eq!(merging.json["ranges"]["stuck_merges"], json!([8]));
    }

    /// Node `n` is in the `n`th of `zones`.
    fn status_of(zones: &[u16], voters: &[u16]) -> Summary {
        status_during_a_move(zones, voters, &[])
    }

    fn status_during_a_move(zones: &[u16], voters: &[u16], outgoing: &[u16]) -> Summary {
        let (nodes, range) = cluster(zones, voters, outgoing);
        summarise(&nodes, &[range])
    }

    fn cluster(zones: &[u16], voters: &[u16], outgoing: &[u16]) -> (Vec<NodeStatus>, RangeInfo) {
        let node = |(id, &zone)| {
            let [peer, grpc, http] = Default::default();
            let member = Member { id: NodeId(id), zone, cores: 1, peer, grpc, http };
            let (duty, health) = (Duty::Serve, Some(Health::default()));
            NodeStatus { member, duty, health, replicas: 1, leases: 1, bytes: 0, load: 0.0 }
        };
        let descriptor = Descriptor {
            id: RangeId::FIRST_DATA,
            generation: 1,
            span: Span { start: Position::first(), end: Position::last() },
            voters: voters.iter().copied().map(NodeId).collect(),
            outgoing: outgoing.iter().copied().map(NodeId).collect(),
            learners: Vec::new(),
            pinned: true,
            retired: RangeId::FIRST_DATA,
            standing: AdoptionStage::Adopted,
            gaps: Vec::new(),
            lost_after: None,
        };
        let route = Route { descriptor: descriptor.into(), term: 1, leader: None };
        let status = RangeStatus {
            route,
            lease_expires: Timestamp::MAX,
            size: None,
            load: None,
            is_shut: false,
            fence: None,
        };
        (Vec::from_iter((1..).zip(zones).map(node)), RangeInfo::new(status, true))
    }

    #[test]
    fn status_fails_until_a_recovered_cluster_is_verified() {
        for (resumed, is_well) in [(Timestamp::MAX, false), (Timestamp(9), true)] {
            let (nodes, mut range) = cluster(&[1, 2, 3], &[1, 2, 3], &[]);
            let gap = Gap { intact_through: Timestamp(5), resumed, parent: NameHash::of("old") };
            Arc::make_mut(&mut range.status.route.descriptor).gaps.push(gap);
            let summary = summarise(&nodes, &[range]);
            assert_eq!(summary.well, is_well);
            assert_eq!(summary.text.contains("recover verify"), !is_well);
        }
    }

    #[test]
    fn status_fails_if_a_zone_has_more_votes_than_it_must() {
        let five = [1, 2, 3, 4, 5];
        assert!(status_of(&[1, 2, 3, 4, 5, 1], &five).well);
        assert!(status_of(&[1, 2, 3, 1, 2, 3], &five).well);
        assert!(status_of(&[1, 2, 1, 2, 1, 2], &five).well);
        let doubled = status_of(&[1, 2, 3, 4, 1, 6], &five);
        assert!(!doubled.well && doubled.text.contains("2 of its 5 votes in zone 1"));
        let half = status_of(&[1, 2, 3, 1], &[1, 2, 3, 4]);
        assert!(!half.well && half.text.contains("2 of its 4 votes in zone 1"));
    }

    /// Node 7 is silent, since the directory does not list it.
    #[test]
    fn status_counts_a_voter_that_is_leaving_until_it_has_left() {
        let zones = [1, 2, 3, 4, 5, 1];
        assert!(status_during_a_move(&zones, &[2, 3, 4, 5, 6], &[1, 2, 3, 4, 5]).well);
        let silent = status_during_a_move(&zones, &[2, 3, 4, 5, 6], &[2, 3, 4, 5, 7]);
        assert!(!silent.well && silent.text.contains("1 with a silent replica"));
    }

    #[test]
    fn status_fails_and_says_why_a_range_that_went_back_is_closed() {
        let held =
            status_with(Health { hazard: Some("Range 7 waits.".into()), ..Health::default() });
        assert!(!held.well && held.text.contains("Range 7 waits."));
    }

    #[test]
    fn status_says_why_the_ranges_cannot_be_listed() {
        let hazard = Some("Range 7 has no leader.".into());
        let node = node_with(Health { hazard, ..Health::default() });
        assert_eq!(explain(Error::Unavailable, &[node]).to_string(), "Range 7 has no leader.");
    }

    #[test]
    fn status_fails_and_names_a_broken_link() {
        let cut = status_with(Health { broken_links: vec![NodeId(3)], ..Health::default() });
        assert!(!cut.well && cut.text.contains("The link between nodes 1 and 3 is broken"));
        assert_eq!(cut.json["broken_links"], json!([[1, 3]]));
    }
}
