//! What a delivery tells Prometheus.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, UNIX_EPOCH},
};

use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use prometheus::{Gauge, IntCounter, Registry, TEXT_FORMAT, TextEncoder, core::Collector};
use tally_client::{Invalid, Timestamp};
use tokio::net::TcpListener;

pub(crate) struct Metrics {
    pub delivered: IntCounter,
    pub skipped: IntCounter,
    pub sink_failures: IntCounter,
    pub lag: Lag,
    pub saved_lag: Lag,
    registry: Registry,
}

/// The age of a timestamp. It is worked out at each scrape, so it grows whatever is stuck.
pub(crate) struct Lag {
    through: AtomicU64,
    gauge: Gauge,
}

impl Lag {
    pub fn set(&self, through: Timestamp) {
        self.through.store(through.0, Relaxed);
    }

    fn refresh(&self) {
        self.gauge.set(
            now().saturating_sub(Duration::from_nanos(self.through.load(Relaxed))).as_secs_f64(),
        );
    }
}

fn now() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl Metrics {
    /// Each has the cursor's `name` as a label.
    pub fn new(name: &str) -> Arc<Self> {
        let labels = [("name".into(), name.into())].into();
        let registry = Registry::new_custom(None, Some(labels)).expect("it has no prefix");
        let counter = |name, help| add(&registry, IntCounter::new(name, help));
        // Until the cursor has been read, a lag counts from the start of the process.
        let lag = |name, help| Lag {
            through: AtomicU64::new(now().as_nanos() as u64),
            gauge: add(&registry, Gauge::new(name, help)),
        };
        Arc::new(Self {
            delivered: counter("tallydb_events_delivered_total", "Events that were acknowledged."),
            skipped: counter("tallydb_events_skipped_total", "Events that --skip has left out."),
            sink_failures: counter(
                "tallydb_events_sink_failures_total",
                "Tries to send events that failed, and were followed by a pause.",
            ),
            lag: lag(
                "tallydb_events_lag_seconds",
                "The age of the moment up to which the sink has everything.",
            ),
            saved_lag: lag(
                "tallydb_events_saved_lag_seconds",
                "The age of the saved cursor, from which a successor would go on.",
            ),
            registry,
        })
    }

    /// Serves `/metrics` until the runtime ends.
    pub async fn serve(self: Arc<Self>, address: SocketAddr) -> Result<(), Invalid> {
        let bound = TcpListener::bind(address).await.and_then(|it| Ok((it.local_addr()?, it)));
        let (address, listener) = bound.map_err(|it| Invalid::new("--metrics", it.to_string()))?;
        tracing::info!("metrics are at http://{address}/metrics");
        let page = async move || ([(CONTENT_TYPE, TEXT_FORMAT)], self.text());
        tokio::spawn(
            axum::serve(listener, Router::new().route("/metrics", get(page))).into_future(),
        );
        Ok(())
    }

    fn text(&self) -> String {
        self.lag.refresh();
        self.saved_lag.refresh();
        TextEncoder::new().encode_to_string(&self.registry.gather()).expect("each has a value")
    }
}

fn add<M: Collector + Clone + 'static>(registry: &Registry, metric: prometheus::Result<M>) -> M {
    let metric = metric.expect("its name is valid");
    registry.register(Box::new(metric.clone())).expect("its name is its own");
    metric
}

#[test]
fn the_manual_has_every_metric() {
    let manual = include_str!("../../../../docs/developers/events.md");
    let families = Metrics::new("test").registry.gather();
    assert_eq!(families.len(), 5);
    for name in families.iter().map(|family| family.get_name()) {
        assert!(manual.contains(&format!("`{name}`")), "{name}");
    }
}
