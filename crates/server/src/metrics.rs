//! What `/metrics` shows: the gateway's requests, and the node's [`Status`] when it is scraped.

use std::{fmt, time::Instant};

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric, text},
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::ConstGauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use tally_node::Status;
use tally_types::Interval;

use crate::proto::Problem;

type Operation = [(&'static str, &'static str); 1];

#[derive(Debug)]
pub struct Metrics {
    latency: Family<Operation, Histogram, fn() -> Histogram>,
    problems: Family<[(&'static str, String); 2], Counter>,
}

/// The node at one moment.
#[derive(Debug)]
pub struct Reading {
    /// `None` until the node has started.
    pub status: Option<Status>,
    pub clock: Option<Interval>,
    pub sessions: usize,
}

impl Metrics {
    pub fn new() -> Self {
        let histogram = || Histogram::new(exponential_buckets(0.0005, 2.0, 16));
        Self { latency: Family::new_with_constructor(histogram), problems: Family::default() }
    }

    /// Times a request, and counts it if it fails.
    pub async fn observe<T>(
        &self,
        operation: &'static str,
        request: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let start = Instant::now();
        let result = request.await;
        let seconds = start.elapsed().as_secs_f64();
        self.latency.get_or_create(&[("operation", operation)]).observe(seconds);
        if let Err(problem) = &result {
            let labels = [("operation", operation.into()), ("code", problem.code.clone())];
            self.problems.get_or_create(&labels).inc();
        }
        result
    }

    pub fn render(&self, reading: Reading) -> String {
        let mut registry = Registry::with_prefix("tallydb");
        let (latency, problems) = (self.latency.clone(), self.problems.clone());
        registry.register("request_seconds", "How long the gateway's requests took", latency);
        registry.register("request_problems", "The gateway's requests that failed", problems);
        registry.register_collector(Box::new(reading));
        let mut page = String::new();
        text::encode(&mut page, &registry).expect("writing to memory cannot fail");
        page
    }
}

impl Collector for Reading {
    fn encode(&self, mut page: DescriptorEncoder) -> fmt::Result {
        let mut show = |name, help, metric: &dyn EncodeMetric| {
            metric.encode(page.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        let status = self.status.clone().unwrap_or_default();
        let epsilon = self.clock.map_or(f64::NAN, |interval| interval.epsilon().as_secs_f64());
        for (name, help, value) in [
            ("ready", "Whether the node is caught up and serving.", f64::from(status.ready)),
            ("fit", "Whether it would take a lease.", f64::from(status.fit)),
            ("clock_epsilon_seconds", "Half the width of its clock's interval.", epsilon),
            ("sessions", "Routing clients and gateways connected.", self.sessions as f64),
        ] {
            show(name, help, &ConstGauge::new(value))?;
        }
        // Zeros from a node that is too busy to answer would look like a restart.
        let Some(Status { counters, .. }) = self.status else { return Ok(()) };
        for (name, help, value) in [
            ("replicas", "Replicas that it holds.", status.replicas as f64),
            ("unconfirmed_replicas", "Replicas yet to catch up.", status.unconfirmed as f64),
            ("leases", "Ranges that it leads.", status.leases as f64),
            ("gated_replies", "Replies in commit wait.", status.gated as f64),
            ("safe_time_lag_seconds", "Its oldest safe time.", status.safe_time_lag.as_secs_f64()),
        ] {
            show(name, help, &ConstGauge::new(value))?;
        }
        for (name, help, value) in [
            ("commits", "Commit requests taken.", counters.commits),
            ("reads", "Read requests taken.", counters.reads),
            ("redirects", "Calls sent elsewhere.", counters.redirects),
            ("overloads", "Calls refused for overload.", counters.overloads),
            ("lookups", "Look-ups answered as the directory.", counters.lookups),
            ("leases_lost", "Leases that ended without a hand-over.", counters.leases_lost),
            ("splits", "Splits applied.", counters.splits),
            ("merges", "Merges applied.", counters.merges),
            ("snapshots", "Snapshots installed.", counters.snapshots),
        ] {
            show(name, help, &ConstCounter::new(value))?;
        }
        Ok(())
    }
}
