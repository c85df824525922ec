//! Faults of time.

use std::{thread, time::Duration};

use anyhow::{Context, bail, ensure};

use tally_clock::{Fault, Reference};
use tally_server::proto::ClockInterval;
use tally_types::{Interval, NodeId, Timestamp};

use crate::{Lab, Manifest, Node, State, in_parallel, retry};

/// How far an end of a node's interval may be from the one ordered.
const TOLERANCE: Duration = Duration::from_millis(1);
const CLOCK_CHANGE_TIMEOUT: Duration = Duration::from_secs(20);

/// Which nodes a change is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// Every node.
    All,
    /// The nodes of one zone.
    Zone(u16),
    /// One node.
    Node(NodeId),
}

impl Target {
    fn includes(self, node: &Node) -> bool {
        [Self::All, Self::Zone(node.zone), Self::Node(node.id)].contains(&self)
    }
}

/// A change to some nodes' clocks. It replaces their skew, drift and stall, and keeps their
/// uncertainty unless it names one. The empty change makes the clocks as they were at `up`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockChange {
    /// See [`Fault::uncertainty`].
    pub uncertainty: Option<Duration>,
    /// See [`Fault::skew_ns`].
    pub skew_ns: Option<i64>,
    /// See [`Fault::drift_ppm`].
    pub drift_ppm: Option<i32>,
    /// See [`Fault::stall`].
    pub stall: bool,
}

impl Lab {
    /// Changes some nodes' clocks. Returns once those that are running use the new interval.
    pub fn clock(&self, target: Target, change: ClockChange) -> anyhow::Result<()> {
        let (_lock, mut manifest) = self.lock()?;
        ensure!(manifest.nodes.iter().any(|it| target.includes(it)), "the lab has no such node");
        let reset = (change == ClockChange::default()).then_some(manifest.uncertainty);
        let since = manifest.reference.now();
        // A stall comes second, or the nodes would never hear of the rest.
        manifest.alter_clocks(target, |old| Fault {
            uncertainty: change.uncertainty.or(reset).unwrap_or(old.uncertainty),
            skew_ns: change.skew_ns.unwrap_or(0),
            drift_ppm: change.drift_ppm.unwrap_or(0),
            since,
            stall: false,
        })?;
        let nodes = manifest.nodes.iter().filter(|node| target.includes(node));
        in_parallel(nodes, |node| node.await_clock(manifest.reference))?;
        if change.stall {
            manifest.alter_clocks(target, |old| Fault { stall: true, ..old })?;
        }
        Ok(())
    }

    /// Gives each clock the uncertainty that `choose` returns for its node, and leaves its other faults alone.
    pub fn set_uncertainties(&self, choose: impl Fn(&Node) -> Duration) -> anyhow::Result<()> {
        let (_lock, mut manifest) = self.lock()?;
        manifest.nodes.iter_mut().for_each(|node| node.clock.uncertainty = choose(node));
        manifest.save()
    }
}

impl Manifest {
    fn alter_clocks(
        &mut self,
        target: Target,
        alter: impl Fn(Fault) -> Fault,
    ) -> anyhow::Result<()> {
        for node in self.nodes.iter_mut().filter(|node| target.includes(node)) {
            node.clock = alter(node.clock);
        }
        self.save()?;
        // Two rounds of questions carry the change, however small, to a node that is keeping up.
        thread::sleep(poll() * 2);
        Ok(())
    }
}

fn poll() -> Duration {
    tally_clock::Config::default().poll
}

impl Node {
    /// The interval that the node's clock gives now.
    pub fn read_clock(&self) -> anyhow::Result<Interval> {
        let ClockInterval { earliest, latest } = self.get("/v1/clock")?;
        Ok(Interval { earliest: Timestamp(earliest), latest: Timestamp(latest) })
    }

    fn await_clock(&self, reference: Reference) -> anyhow::Result<()> {
        let ordered = || {
            let truth = Interval::around(reference.now(), Duration::ZERO);
            self.clock.apply(truth).expect("stalls are not waited for")
        };
        // Between answers a node does not know that its sources drift.
        let unseen = poll() * 2 * self.clock.drift_ppm.unsigned_abs() / 1_000_000;
        let slack = TOLERANCE + unseen;
        let check = || {
            if self.process.state() != State::Running {
                return Ok(());
            }
            let (before, read, after) = (ordered(), self.read_clock(), ordered());
            let read = read?;
            let near = |end, from, to| (from - slack..=to + slack).contains(&end);
            if !near(read.earliest, before.earliest, after.earliest)
                || !near(read.latest, before.latest, after.latest)
                || read.epsilon() < after.epsilon()
            {
                bail!("it reads {read:?}, not {after:?}");
            }
            Ok(())
        };
        // `earliest` never goes back, so a wider interval takes as long as its ε to open.
        retry(CLOCK_CHANGE_TIMEOUT + self.clock.uncertainty, check)
            .with_context(|| format!("node {}'s clock has not followed", self.id))
    }
}
