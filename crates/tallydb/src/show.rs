//! `tallydb lab show`: traffic and three failures, which are what the console's buttons run.

mod shoppers;

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use tally_client::{Client, RangeId, with_retries};
use tally_lab::{Lab, State};
use tally_range::timing::MAX_LEASE_DURATION;
use tally_server::{Act, Acts, RunningAct};
use tokio::{signal::ctrl_c, time::sleep};

use self::shoppers::Shoppers;

const TRAFFIC_FOR: Duration = Duration::from_secs(15 * 60);
const MERCHANT_FOR: Duration = Duration::from_secs(30);
const STALL_FOR: Duration = Duration::from_secs(12);
const STALLED_EPSILON: Duration = Duration::from_millis(250);
const PAST_THE_LEASE: Duration = Duration::from_secs(3);

/// Run traffic, or a failure that mends itself, to watch in the console
#[derive(Debug, clap::Args)]
pub struct Args {
    #[arg(value_enum)]
    act: Act,
    /// Do not pause this node
    #[arg(long, value_name = "NODE")]
    spare: Option<u16>,
}

struct Show {
    lab: Lab,
    running: RunningAct,
    client: Client,
}

pub fn run(dir: &Path, Args { act, spare }: Args) -> anyhow::Result<()> {
    let lab = Lab::new(dir)?;
    let manifest = lab.manifest()?;
    let running =
        Acts::new(dir).claim(act)?.with_context(|| format!("{act} is already running"))?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let client = manifest.connect().await?;
        // Another cluster may have taken the ports of a lab that is down.
        let reached = with_retries(|| client.cluster_name()).await?;
        ensure!(reached == manifest.cluster, "another cluster, {reached}, has this lab's ports");
        let show = Show { lab, running, client };
        let result = match act {
            Act::Traffic => show.traffic().await,
            Act::Merchant => show.merchant().await,
            Act::Stall => show.stall().await,
            Act::Pause => show.pause(spare).await,
        };
        result.inspect_err(|error| show.say(format!("Failed: {error:#}")))
    })
}

impl Show {
    fn say(&self, note: String) {
        println!("{note}");
        // The act goes on without its audience.
        let _ = self.running.note(&note);
    }

    fn is_over(&self) -> bool {
        let is_down = |lab: tally_lab::Manifest| {
            lab.nodes.iter().all(|node| node.process.state() == State::Dead)
        };
        self.running.is_dismissed() || self.lab.manifest().map_or(true, is_down)
    }

    /// Waits out a failure. Ctrl-C cuts it short, so that the fault is still healed.
    async fn wait_out(&self, span: Duration) {
        let end = Instant::now() + span;
        let wait = async {
            while Instant::now() < end && !self.is_over() {
                sleep((end - Instant::now()).min(Duration::from_millis(200))).await;
            }
        };
        tokio::select! {
            () = wait => {}
            _ = ctrl_c() => {}
        }
    }

    async fn traffic(&self) -> anyhow::Result<()> {
        self.flow(Shoppers::everywhere(), TRAFFIC_FOR).await
    }

    async fn merchant(&self) -> anyhow::Result<()> {
        self.flow(Shoppers::at_one_merchant(), MERCHANT_FOR).await
    }

    async fn flow(&self, shoppers: Shoppers, span: Duration) -> anyhow::Result<()> {
        self.say("Opening accounts…".into());
        shoppers.open_accounts(&self.client).await.context("cannot open the accounts")?;
        let end = Instant::now() + span;
        let go_on = |tally| {
            self.say(tally);
            Instant::now() < end && !self.is_over()
        };
        self.say(shoppers.shop(&self.client, go_on).await);
        Ok(())
    }

    async fn stall(&self) -> anyhow::Result<()> {
        self.say("Every commit now waits out 2ε, half a second.".into());
        let before = self.lab.manifest()?;
        self.lab.set_uncertainties(|node| node.clock.uncertainty.max(STALLED_EPSILON))?;
        self.wait_out(STALL_FOR).await;
        // What `lab clock` has set, before or meanwhile, stays.
        self.lab.set_uncertainties(|node| match before.node(node.id) {
            Ok(old) if node.clock.uncertainty == STALLED_EPSILON => old.clock.uncertainty,
            _ => node.clock.uncertainty,
        })?;
        self.say("The clocks are back.".into());
        Ok(())
    }

    async fn pause(&self, spare: Option<u16>) -> anyhow::Result<()> {
        let (mut nodes, ranges) = (self.client.nodes().await?, self.client.ranges().await?);
        let directory_leader =
            ranges.iter().find(|it| it.id == RangeId::DIRECTORY).and_then(|it| it.leader);
        nodes.retain(|it| it.leases > 0 && it.health.is_some() && Some(it.member.id.0) != spare);
        // Without the directory the console would see nothing of what follows.
        let victim = nodes
            .iter()
            .max_by_key(|node| {
                (Some(node.member.id) != directory_leader, node.load as u64, node.leases)
            })
            .context("no other node holds a lease yet; start the traffic first")?;
        let (id, leases) = (victim.member.id, victim.leases);
        self.lab.pause(id)?;
        self.say(format!("Node {id} froze, holding {leases} of the leases."));
        let began = Instant::now();
        self.wait_out(MAX_LEASE_DURATION + PAST_THE_LEASE).await;
        self.lab.resume(id)?;
        self.say(format!("Node {id} woke after {:.1} s.", began.elapsed().as_secs_f64()));
        Ok(())
    }
}
