//! Watches a run from beside it: the progress bar, the clocks, and what the processes cost.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tally_client::{Client, NodeId};
use tally_lab::{Manifest, State};
use tokio::{sync::mpsc, time};

use crate::{Args, Usage, meter::Measurements, progress, usage::Gauge};

const EVERY: Duration = Duration::from_millis(500);

/// What the measured part of a run cost.
#[derive(Default)]
pub struct Costs {
    own: Gauge,
    nodes: BTreeMap<NodeId, Gauge>,
}

impl Costs {
    pub fn own(&self) -> Usage {
        self.own.usage()
    }

    pub fn nodes(&self) -> Vec<Usage> {
        self.nodes.values().map(Gauge::usage).collect()
    }

    fn sample(&mut self, lab: Option<&Manifest>) {
        self.own.sample(std::process::id());
        for node in lab.iter().flat_map(|lab| &lab.nodes) {
            let gauge = self.nodes.entry(node.id).or_default();
            gauge.sample(node.process.pid.unwrap_or(0));
            gauge.sample_engine(&node.data_dir);
        }
    }
}

pub struct Watch<'a> {
    pub args: &'a Args,
    pub client: &'a Client,
    pub measurements: &'a Arc<Mutex<Measurements>>,
    pub origin: Instant,
}

impl Watch<'_> {
    /// Returns once every sender of `offering` has been dropped.
    pub async fn run(self, length: Duration, mut offering: mpsc::Receiver<()>) -> Costs {
        let (mut costs, bar) = (Costs::default(), progress("load", length.as_millis() as u64));
        if self.args.quiet {
            bar.set_draw_target(indicatif::ProgressDrawTarget::hidden());
        }
        let mut ticks = time::interval_at(self.origin.into(), EVERY);
        loop {
            let ended = tokio::select! {
                _ = ticks.tick() => false,
                _ = offering.recv() => true,
            };
            let lab = self.args.cluster.dir.as_deref().and_then(|dir| Manifest::read(dir).ok());
            let now = self.origin.elapsed();
            if now >= self.args.warmup() {
                costs.sample(lab.as_ref());
            }
            if ended {
                return costs;
            }
            self.read_clocks(lab);
            bar.set_position(now.as_millis() as u64);
            // Threads share a second soon after it ends.
            let whole = now.checked_sub(Duration::from_millis(1200)).map(|ago| ago.as_secs());
            if let Some(it) =
                whole.and_then(|second| self.measurements.lock().second(second as usize))
            {
                let (committed, p99, failed) = (it.committed, it.commit_p99_ms, it.failed);
                bar.set_message(format!("{committed} commits/s, p99 {p99:.1} ms, {failed} failed"));
            }
        }
    }

    /// Asks every node of a lab, or else one leaseholder.
    fn read_clocks(&self, lab: Option<Manifest>) {
        let (measurements, asked) = (self.measurements.clone(), self.origin.elapsed());
        let note =
            move |it: tally_types::Interval| measurements.lock().note_epsilon(asked, it.epsilon());
        let Some(lab) = lab else {
            let client = self.client.with_timeout(EVERY);
            return drop(tokio::spawn(async move { client.clock().await.map(note) }));
        };
        for node in lab.nodes.into_iter().filter(|node| node.process.state() == State::Running) {
            let note = note.clone();
            tokio::task::spawn_blocking(move || node.read_clock().map(note));
        }
    }
}
