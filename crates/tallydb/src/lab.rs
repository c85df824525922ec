//! `tallydb lab`.

use std::{path::PathBuf, str::FromStr, time::Duration};

use anyhow::{Context, ensure};
use humantime::parse_duration;
use serde_json::json;
use tally_lab::{
    ClockChange, DiskFaults, Lab, Manifest, Node, Options, Partition, State, Target, Zones,
    links_between,
};
use tally_types::NodeId;

use crate::output::{Output, millis, table};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The lab's directory, which holds lab.json, the logs and the nodes' data
    #[arg(long, global = true, env = "TALLYDB_DIR", value_name = "DIR")]
    #[arg(value_parser = tally_server::place::path)]
    dir: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Start a cluster, or resume the one in the directory with its faults ended. Returns once it serves
    Up(Options),
    /// End every process of the lab. The data stays
    Down,
    /// Show the processes, their addresses and their faults
    Status(Output),
    /// Start a dead node on whatever its data directory holds. Returns once it listens
    Start(Which),
    /// Ask a node to hand its leases away and end
    Stop(Which),
    /// End a node at once, with SIGKILL
    Kill(Which),
    /// Kill a node, and drop its boot token, so that its next start is as after a reboot
    PowerOff(Which),
    /// Freeze a node, with SIGSTOP
    Pause(Which),
    /// Thaw a paused node
    Resume(Which),
    /// Start a new node
    Add {
        /// Its zone [default: the next in turn]
        #[arg(long)]
        zone: Option<u16>,
    },
    /// Stop every node, and do all of `tallydb recover`. Returns once the new cluster serves
    ///
    /// Every fault ends, and a secure lab gets new tokens. If transactions are torn, it exits with 3, and
    /// leaves the new cluster running but shut.
    Recover {
        /// The nodes that start empty, such as 1,2,3. What is left of a disk moves to DATA_DIR.lost-N
        #[arg(long, value_name = "NODES")]
        lost: Option<Side>,
        /// For a lab of one node: how many nodes to add, from 2 to 4
        #[arg(long, value_name = "COUNT", default_value_t = 0, hide_default_value = true)]
        add: u16,
    },
    /// Cut the network between groups of nodes, in place of any earlier cut
    Partition {
        /// Such as `1,2 3,4,5`. A lone group is cut off from the rest; else unlisted nodes reach all
        #[arg(required = true, value_name = "NODES")]
        sides: Vec<Side>,
        /// Lose only what a group sends to the groups after it
        #[arg(long)]
        one_way: bool,
    },
    /// Break the links between two groups of nodes, besides those that are broken already
    ///
    /// Several calls can build any shape of partial partition, such as a chain.
    Cut {
        /// Such as `1,2`
        #[arg(value_name = "NODES")]
        from: Side,
        /// Such as `4`
        #[arg(value_name = "NODES")]
        to: Side,
        /// Lose only what the first group sends to the second
        #[arg(long)]
        one_way: bool,
    },
    /// End the partition, and mend every broken link
    Heal,
    /// Set the round trip between two groups of zones, as if they were regions
    ///
    /// It stays until it is set again, or `up` is given `--zone-rtt`. Only messages between nodes are
    /// delayed, so a client is as far from the others as the node whose HTTP or gRPC it uses.
    Distance {
        /// Such as `1,2`
        #[arg(value_name = "ZONES")]
        from: Zones,
        /// Such as `3,4`
        #[arg(value_name = "ZONES")]
        to: Zones,
        /// Such as 12ms
        #[arg(value_parser = parse_duration)]
        round_trip: Duration,
    },
    /// Spoil clocks. Returns once the nodes use the new interval
    ///
    /// Each call replaces the chosen nodes' skew, drift and stall, and keeps their uncertainty
    /// unless it names one. A call with none of the four makes their clocks as they were at `up`.
    Clock(Clock),
    /// Spoil a node's disk, or with no flags, mend it
    Disk {
        #[command(flatten)]
        which: Which,
        /// Add this once to every synced write. A long delay is a hung disk
        #[arg(long, default_value = "0s", value_parser = parse_duration)]
        delay: Duration,
        /// Fail the next write, as if even the reserve had no space, which ends the node
        #[arg(long)]
        full: bool,
    },
    Show(crate::show::Args),
    Chaos(tally_chaos::random::Args),
    Drill(tally_chaos::drills::Args),
}

#[derive(Debug, clap::Args)]
struct Which {
    /// The node, counted from 1
    node: u16,
}

#[derive(Debug, clap::Args)]
struct Clock {
    /// Only the nodes of this zone [default: every node]
    #[arg(long, conflicts_with = "node")]
    zone: Option<u16>,
    /// Only this node
    #[arg(long)]
    node: Option<u16>,
    /// ε, which is half the interval. Commits wait 2ε, and beyond 500ms a node refuses to serve
    #[arg(long, value_parser = parse_duration)]
    uncertainty: Option<Duration>,
    /// Shift the interval, such as -3ms. Beyond ε the clock lies, and answers may be wrong
    #[arg(long, allow_hyphen_values = true, value_parser = parse_skew)]
    skew: Option<i64>,
    /// Shift it steadily, such as 200ppm. Up to ±200ppm the shift stops at ε; beyond, it never does
    #[arg(long, allow_hyphen_values = true, value_parser = parse_drift)]
    drift: Option<i32>,
    /// Silence the time servers. After a second, ε grows by 2ms every second. A node that restarts
    /// meanwhile has no interval at all, and waits
    #[arg(long)]
    stall: bool,
}

#[derive(Clone, Debug)]
struct Side(Vec<NodeId>);

impl FromStr for Side {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let nodes = text.split(',').map(|id| id.trim().parse().map(NodeId));
        nodes.collect::<Result<_, _>>().map(Self).context("expected node ids, such as 1,2")
    }
}

fn parse_skew(text: &str) -> anyhow::Result<i64> {
    let size = parse_duration(text.strip_prefix(['-', '+']).unwrap_or(text))?;
    let size = i64::try_from(size.as_nanos())?;
    Ok(if text.starts_with('-') { -size } else { size })
}

fn parse_drift(text: &str) -> anyhow::Result<i32> {
    let ppm = text.strip_suffix("ppm").unwrap_or(text).parse::<i32>();
    let ppm = ppm.context("expected a whole number of parts per million, such as 200ppm")?;
    ensure!(ppm.unsigned_abs() <= 500_000, "the most is 500000ppm either way");
    Ok(ppm)
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if let Command::Drill(drill) = &args.command {
        return tally_chaos::drills::run(args.dir.as_deref(), drill);
    }
    let dir = args.dir.context("say which lab, with --dir")?;
    let lab = Lab::new(&dir)?;
    match args.command {
        Command::Up(options) => show(&lab.up(options)?, Output::default()),
        Command::Down => lab.down(),
        Command::Status(output) => show(&lab.manifest()?, output),
        Command::Start(Which { node }) => lab.start(NodeId(node)),
        Command::Stop(Which { node }) => lab.stop(NodeId(node)),
        Command::Kill(Which { node }) => lab.kill(NodeId(node)),
        Command::PowerOff(Which { node }) => lab.power_off(NodeId(node)),
        Command::Pause(Which { node }) => lab.pause(NodeId(node)),
        Command::Resume(Which { node }) => lab.resume(NodeId(node)),
        Command::Add { zone } => lab.add(zone).map(|id| println!("Started node {id}.")),
        Command::Recover { lost, add } => {
            let (plan, verification, import) =
                lab.recover(&lost.map_or(Vec::new(), |it| it.0), add)?;
            println!("{}", crate::recover::losses(&plan));
            crate::recover::report(verification, plan.adoption.fence, import, Output::default())
        }
        Command::Partition { sides, one_way } => {
            lab.partition(Partition { sides: sides.into_iter().map(|it| it.0).collect(), one_way })
        }
        Command::Cut { from, to, one_way } => {
            lab.break_links(links_between(&from.0, &to.0, one_way))
        }
        Command::Heal => lab.heal(),
        Command::Distance { from, to, round_trip } => lab.distance(&from.0, &to.0, round_trip),
        Command::Clock(Clock { zone, node, uncertainty, skew, drift, stall }) => {
            let node = node.map(|id| Target::Node(NodeId(id)));
            let target = zone.map(Target::Zone).or(node).unwrap_or(Target::All);
            lab.clock(target, ClockChange { uncertainty, skew_ns: skew, drift_ppm: drift, stall })
        }
        Command::Disk { which, delay, full } => {
            lab.disk(NodeId(which.node), DiskFaults { delay, full })
        }
        Command::Drill(_) => unreachable!("a drill makes its own lab"),
        Command::Show(args) => crate::show::run(&dir, args),
        Command::Chaos(args) => tally_chaos::random::run(&dir, args, cfg!(feature = "sql")),
    }
}

pub fn show(manifest: &Manifest, output: Output) -> anyhow::Result<()> {
    let mut rows = table(["node", "zone", "state", "pid", "http", "grpc", "pg", "ε", "faults"]);
    let mut nodes = Vec::new();
    for node in &manifest.nodes {
        let (state, ready, faults) =
            (node.process.state(), node.is_ready(), faults(manifest, node));
        let clock = if state == State::Running { node.read_clock().ok() } else { None };
        let epsilon = clock.map(|interval| interval.epsilon());
        let pid = if state == State::Dead { None } else { node.process.pid };
        rows.add_row([
            node.id.to_string(),
            node.zone.to_string(),
            if ready { "ready".into() } else { state.to_string() },
            pid.map(|pid| pid.to_string()).unwrap_or_default(),
            node.http.to_string(),
            node.grpc.to_string(),
            node.pg.to_string(),
            epsilon.map(millis).unwrap_or_default(),
            faults.join(", "),
        ]);
        nodes.push(json!({
            "id": node.id, "zone": node.zone, "state": state, "ready": ready, "pid": pid,
            "http": node.http, "grpc": node.grpc, "pg": node.pg, "faults": faults,
            "epsilon_ms": epsilon.map(|it| it.as_secs_f64() * 1e3),
        }));
    }
    output.print(rows, json!({ "nodes": nodes }))
}

fn faults(manifest: &Manifest, node: &Node) -> Vec<String> {
    let (clock, disk) = (node.clock, node.disk);
    let side = manifest.partition.sides.iter().position(|side| side.contains(&node.id));
    let cut_from = manifest.broken_links.iter().filter(|(from, _)| *from == node.id);
    let cut_from = Vec::from_iter(cut_from.map(|(_, to)| to.to_string()));
    let faults = [
        (!cut_from.is_empty()).then(|| format!("cannot send to {}", cut_from.join(","))),
        side.map(|side| format!("on side {} of a partition", side + 1)),
        (clock.skew_ns != 0).then(|| format!("skew {:+} ms", clock.skew_ns as f64 / 1e6)),
        (clock.drift_ppm != 0).then(|| format!("drift {:+} ppm", clock.drift_ppm)),
        clock.stall.then(|| "time stalled".into()),
        (!disk.delay.is_zero()).then(|| format!("syncs take {}", millis(disk.delay))),
        disk.full.then(|| "disk full".into()),
    ];
    let distances = manifest.distances.iter().filter_map(|distance| {
        Some(format!("{} from zone {}", millis(distance.round_trip), distance.opposite(node.zone)?))
    });
    faults.into_iter().flatten().chain(distances).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skew_and_drift_have_signs() {
        let skews = ["-3ms", "+250us", "2s", "0"].map(|text| parse_skew(text).unwrap());
        assert_eq!(skews, [-3_000_000, 250_000, 2_000_000_000, 0]);
        assert_eq!(["200ppm", "-50ppm", "0"].map(|text| parse_drift(text).unwrap()), [200, -50, 0]);
        assert!(parse_skew("--3ms").is_err() && parse_drift("200ms").is_err());
    }
}
