//! Asking one node something over HTTP.

use std::time::Duration;

use anyhow::Context;
use serde::{Serialize, de::DeserializeOwned};
use ureq::Agent;

use crate::{Node, State};

fn agent() -> Agent {
    Agent::config_builder().proxy(None).timeout_global(Some(Duration::from_secs(2))).build().into()
}

impl Node {
    /// Whether it is running, caught up and serving.
    pub fn is_ready(&self) -> bool {
        self.process.state() == State::Running && agent().get(self.url("/readyz")).call().is_ok()
    }

    /// The value of one of its metrics, such as `tallydb_leases_lost_total`.
    pub fn metric(&self, name: &str) -> anyhow::Result<f64> {
        let text = agent().get(self.url("/metrics")).call()?.body_mut().read_to_string()?;
        let value = |line: &str| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok();
        text.lines().find_map(value).with_context(|| format!("node {} has no {name}", self.id))
    }

    pub(crate) fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ureq::Error> {
        agent().get(self.url(path)).call()?.body_mut().read_json()
    }

    pub(crate) fn put(&self, path: &str, body: impl Serialize) -> anyhow::Result<()> {
        let result = agent().put(self.url(path)).send_json(body);
        result.map(drop).with_context(|| format!("node {} did not take {path}", self.id))
    }

    fn url(&self, path: &str) -> String {
        format!("http://{}{path}", self.http)
    }
}
