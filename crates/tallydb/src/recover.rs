//! `tallydb recover`.

mod files;

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use serde_json::json;
use tally_client::{
    Client, Error, GatePass, Invalid, PartialImport, Salvage, SendingAgain, Verification, fence,
    with_retries,
};
use tally_recovery::{Orders, Plan};
use tally_server::{
    ConfigArgs,
    recover::{self, BoundPlan},
};
use tally_types::{Fence, NodeId, NodeStatus};

use crate::{
    exit::No,
    output::{Output, time},
    remote::{Remote, Verb},
    send_again, torn,
};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Step 1, on each stopped node that has its disk: list its replicas in a file. No data is changed
    Inspect {
        /// The file to write, or `-` for standard output
        #[arg(long, value_name = "FILE", default_value = "-")]
        #[arg(value_parser = tally_server::place::path)]
        out: PathBuf,
        #[command(flatten)]
        config: ConfigArgs,
    },
    /// Step 2, once, anywhere: choose the newest replicas, and draw the new cluster's name
    Plan(PlanArgs),
    /// Step 3, on each node that was inspected: give its disk to the new cluster. There is no way back
    Apply {
        /// The file that `recover plan` wrote, or `-` for standard input
        #[arg(long, value_name = "FILE")]
        plan: PathBuf,
        #[command(flatten)]
        config: ConfigArgs,
    },
    /// Step 4, once every node runs under the new name: open the cluster, if no transaction is torn
    ///
    /// On a secure cluster it needs the root token, since the old cluster's other tokens are gone.
    Verify(Remote<Verify>),
    /// Last, also after a restore or a promotion: say that applications have sent again all that was lost
    ///
    /// Until then no id is picked for a tenant's new account, since a free id may be a lost account's.
    Finish(Remote<Finish>),
}

#[derive(Debug, clap::Args)]
pub struct PlanArgs {
    /// The files that `recover inspect` wrote
    #[arg(required = true, value_name = "INSPECTION")]
    inspections: Vec<PathBuf>,
    /// The nodes whose disks are gone, such as 1,2,3
    #[arg(long, value_name = "NODES", value_delimiter = ',', value_parser = node_id())]
    lost: Vec<u16>,
    /// For a cluster of one: two to four new nodes, which become its other voters
    #[arg(long, value_name = "NODES", value_delimiter = ',', value_parser = node_id())]
    add: Vec<u16>,
    /// What the new cluster's name begins with [default: as the old one's]
    #[arg(long)]
    name: Option<String>,
    /// The file to write
    #[arg(long, value_name = "FILE", value_parser = tally_server::place::path)]
    out: PathBuf,
    #[command(flatten)]
    output: Output,
}

fn node_id() -> clap::builder::RangedI64ValueParser<u16> {
    clap::value_parser!(u16).range(1..i64::from(NodeId::LIMIT))
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Inspect { out, config: ConfigArgs(config) } => {
            let inspected = recover::inspect(&config)?;
            files::write(&out, &inspected)?;
            let store = &inspected.inspection;
            eprintln!("Node {} has {} replicas.", store.node, store.replicas.len());
            if !store.is_current {
                eprintln!("No boot token shows that this disk is its latest.");
            }
            eprintln!("Do not start it, or reboot its machine, until you have applied the plan.");
            Ok(())
        }
        Command::Plan(args) => plan(args),
        Command::Apply { plan, config: ConfigArgs(config) } => {
            let plan: BoundPlan = files::read(&plan)?;
            recover::apply(&config, &plan)?;
            println!("Node {} is now of the new cluster. Its file needs:", config.id);
            println!("cluster = {:?}", plan.plan.cluster);
            Ok(())
        }
        Command::Verify(remote) => remote.run(),
        Command::Finish(remote) => remote.run(),
    }
}

fn plan(args: PlanArgs) -> anyhow::Result<()> {
    let is_file = args.out != Path::new(files::STANDARD);
    ensure!(is_file, Invalid::new("--out", "must be a file"));
    let inspected = args.inspections.iter().map(|path| files::read(path));
    let inspected = inspected.collect::<anyhow::Result<Vec<_>>>()?;
    let nodes = |ids: Vec<u16>| ids.into_iter().map(NodeId).collect();
    let orders = Orders { lost: nodes(args.lost), added: nodes(args.add) };
    let mut plan = recover::plan(&inspected, &orders, args.name.as_deref())?;
    if args.out.try_exists()? {
        // Each plan has another name, and some disks may have been given this one's.
        let is_same = |old: &BoundPlan| old.differs_only_in_name(&plan);
        plan = files::read(&args.out).ok().filter(is_same).with_context(|| {
            format!(
                "{} exists, and is not this plan. Delete it, or give another --out. If it was applied \
                 to any disk, inspect that disk again first",
                args.out.display()
            )
        })?;
    } else {
        files::write(&args.out, &plan)?;
    }
    let plan = &plan.plan;
    let json = json!({
        "cluster": plan.cluster, "ranges": plan.ranges.len(),
        "apply_on": Vec::from_iter(plan.stores.keys()), "start_empty": plan.empty_voters(),
        "without_boot_token": plan.unproven, "is_estimate": plan.is_estimated(),
        "lost_after": plan.lost_after().map(|it| it.to_string()),
        "decommissioned": plan.decommissioned,
    });
    args.output.print(describe(plan, &inspected), json)
}

/// What a plan may lose.
pub fn losses(plan: &Plan) -> String {
    let (all, exposed) =
        (plan.ranges.len(), plan.ranges.iter().filter(|it| it.lost_after.is_some()));
    match plan.lost_after() {
        None => "The disks have every commit, unless they are older images of nodes that have since run elsewhere.".into(),
        Some(after) if plan.is_estimated() => format!(
            "{} of {all} ranges may lack commits from after about {}. That is an estimate, since some \
             logs do not say how complete they are. So `recover verify` will check all history, and \
             applications should send again all that was answered after that moment, whatever its timestamp.",
            exposed.count(),
            time(after)
        ),
        Some(after) => format!(
            "{} of {all} ranges may lack commits from after {}. None from before is lost.",
            exposed.count(),
            time(after)
        ),
    }
}

fn describe(plan: &Plan, inspected: &[recover::Inspected]) -> String {
    let list =
        |nodes: BTreeSet<NodeId>| Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(",");
    let mut lines = vec![losses(plan)];
    let replicas = inspected.iter().flat_map(|it| &it.inspection.replicas);
    if let Some(newest) = replicas.map(|it| it.state.high).max()
        && plan.lost_after().is_none()
    {
        lines[0] += &format!(" The newest write on them is of {} or earlier.", time(newest));
    }
    if !plan.unproven.is_empty() {
        lines.push(format!(
            "No boot token shows that the disks of nodes {} are their latest. Expect that of a copy, \
             or after a reboot. Otherwise inspect them again, with the --runtime-dir that has their tokens.",
            list(plan.unproven.clone())
        ));
    }
    if let Some(warning) = send_again::behind(plan.adoption.fence) {
        lines.push(warning.into());
    } else if plan.ranges.iter().all(|range| range.lost_after.is_some()) {
        lines.push(
            "These disks may have missed a fence. If another cluster has taken over from a final \
             backup, do not go on, or both could pay."
                .into(),
        );
    }
    lines.push(format!("Apply the plan on nodes {}.", list(plan.stores.keys().copied().collect())));
    if !plan.empty_voters().is_empty() {
        lines.push(format!("Nodes {} must start on empty disks.", list(plan.empty_voters())));
    }
    if !plan.decommissioned.is_empty() {
        lines.push(format!(
            "Nodes {} stay decommissioned, and are refused until `tallydb node recommission`.",
            list(plan.decommissioned.iter().copied().collect())
        ));
    }
    lines.push(format!("Every node's file then needs:\ncluster = {:?}", plan.cluster));
    lines.join("\n")
}

#[derive(Debug, clap::Args)]
pub struct Verify {}

impl Verb for Verify {
    const PASS: GatePass = GatePass::Read;

    fn is_diagnostic(&self) -> bool {
        true
    }

    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let verification = client.verify_recovery(torn::MEMORY_BYTES).await;
        // If the directory does not answer either, the first failure is the one to report.
        if verification.as_ref().is_err_and(Error::is_passing)
            && let Ok(nodes) = client.nodes().await
        {
            refuse_damage(&nodes)?;
        }
        let verification = verification.map_err(explain)?;
        let (fence, import) = match verification {
            Verification::Open(..) => tokio::try_join!(
                with_retries(|| fence::present(client)),
                with_retries(|| PartialImport::of(client)),
            )
            .map_err(explain)?,
            Verification::NotRecovered | Verification::Shut(..) => (None, None),
        };
        report(verification, fence, import, output)
    }
}

#[derive(Debug, clap::Args)]
pub struct Finish {}

impl Verb for Finish {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let was_under_way = SendingAgain::of(client).finish().await?;
        let text = match was_under_way {
            true => "Sending again is over, and ids are picked for tenants again.",
            false => "Nothing was waiting for this.",
        };
        output.print(text, json!({"changed": was_under_way}))
    }
}

/// No wait helps a range whose only replica is damaged.
fn refuse_damage(nodes: &[NodeStatus]) -> anyhow::Result<()> {
    let name = |node: &NodeStatus| {
        Some(format!(
            "node {}'s replica of range {} is damaged",
            node.member.id,
            node.health.as_ref()?.damaged?
        ))
    };
    let damaged = Vec::from_iter(nodes.iter().filter_map(name));
    ensure!(
        damaged.is_empty(),
        "{}. If `tallydb status` still says so in a few minutes, no other node has a copy. Then begin \
         the recovery again with only that node lost, or restore a backup",
        damaged.join(", and ")
    );
    Ok(())
}

fn explain(error: Error) -> anyhow::Error {
    let advice = match &error {
        Error::Denied(_) => "the old cluster's tokens are gone, so use the root token",
        error if error.is_passing() => {
            "not every range serves yet. Each waits for all of its voters, and for the empty ones to \
             copy it. Start every node under the new name, and run this again"
        }
        _ => return error.into(),
    };
    anyhow::Error::from(error).context(advice)
}

/// Prints what the gate has found, and fails unless the cluster is open.
pub fn report(
    verification: Verification,
    fence: Option<Fence>,
    import: Option<PartialImport>,
    output: Output,
) -> anyhow::Result<()> {
    match verification {
        Verification::NotRecovered => Err(No(
            "this cluster was not made by `recover`. Are the nodes at these addresses still of the old one?"
                .into(),
        )
        .into()),
        Verification::Open(gap, findings) => {
            let report = findings.as_ref().map(torn::report);
            let state = import.map_or("is open".into(), |it| format!("is verified, but {it}"));
            let text = format!(
                "{}{} {}",
                report.as_ref().map_or(String::new(), |it| format!("{}\n", it.text)),
                send_again::behind(fence).unwrap_or(&format!("The cluster {state}.")),
                send_again::rule(gap.intact_through),
            );
            let json = json!({
                "open": true, "intact_through": gap.intact_through.to_string(),
                "fenced": fence.and_then(Fence::refusal).is_some(), "import_unfinished": import.is_some(),
                "resumed": gap.resumed.to_string(), "transactions": report.map(|it| it.json),
            });
            output.print(text, json)
        }
        Verification::Shut(gap, findings) => {
            let (report, Salvage { cut, whole_through }) = (torn::report(&findings), Salvage::new(gap, &findings));
            let json = json!({
                "open": false, "cut": cut.to_string(), "whole_through": whole_through.to_string(),
                "transactions": report.json,
            });
            output.print(report.text, json)?;
            Err(No(format!(
                "{}. So this cluster stays shut.\n\
                 If it was made of copies, and no node was lost, start the originals again: they have every commit.\n\
                 Otherwise `tallydb backup` copies its books as of {}, to restore into a new cluster. {} \
                 `tallydb feed --salvage --once --since {cut}` lists what is left from after that cut. See \
                 \"If it stays shut\" in the runbook",
                torn::verdict(&findings),
                time(whole_through),
                send_again::rule(cut),
            ))
            .into())
        }
    }
}
