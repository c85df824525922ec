//! Asking one node something over HTTP.

use std::time::Duration;

use anyhow::Context;
use serde::{Serialize, de::DeserializeOwned};
use tally_security::Credentials;
use ureq::{
    Agent, Body, SendBody,
    config::ConfigBuilder,
    http::{Request, header::AUTHORIZATION},
    middleware::MiddlewareNext,
    tls::{Certificate, TlsConfig},
    typestate::AgentScope,
};

use crate::{Node, State};

/// The settings of an HTTP client that presents `credentials`, if there are any.
pub fn http_client(credentials: Option<&Credentials>) -> ConfigBuilder<AgentScope> {
    let Some(Credentials { ca, token }) = credentials else {
        return Agent::config_builder().proxy(None);
    };
    let bearer = token.bearer();
    let present = move |mut request: Request<SendBody>, next: MiddlewareNext| {
        let bearer = bearer.parse().map_err(ureq::http::Error::from)?;
        request.headers_mut().entry(AUTHORIZATION).or_insert(bearer);
        next.handle(request)
    };
    https_client(&ca.pem()).middleware(present)
}

/// The settings of one that trusts the authority `ca`, and presents nothing.
pub fn https_client(ca: &str) -> ConfigBuilder<AgentScope> {
    let tls = TlsConfig::builder()
        .unversioned_rustls_crypto_provider(tally_security::provider().into())
        .root_certs(Certificate::from_pem(ca.as_bytes()).into());
    http_client(None).tls_config(tls.build())
}

impl Node {
    /// Whether it is running, caught up and serving.
    pub fn is_ready(&self) -> bool {
        self.process.state() == State::Running
            && self.agent().get(self.url("/readyz")).call().is_ok()
    }

    /// Whether it says that the other nodes refuse it.
    pub(crate) fn is_refused(&self) -> bool {
        let request =
            self.agent().get(self.url("/readyz")).config().http_status_as_error(false).build();
        let reason = request.call().and_then(|mut answer| answer.body_mut().read_to_string());
        reason.is_ok_and(|reason| reason.contains("the node is decommissioned"))
    }

    /// The value of one of its metrics, such as `tallydb_leases_lost_total`.
    pub fn metric(&self, name: &str) -> anyhow::Result<f64> {
        let text = self.agent().get(self.url("/metrics")).call()?.body_mut().read_to_string()?;
        let value = |line: &str| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok();
        text.lines().find_map(value).with_context(|| format!("node {} has no {name}", self.id))
    }

    /// Reads the balances of `accounts` through its gateway, and fails unless that succeeds.
    pub fn read_balances(&self, accounts: &[u64]) -> anyhow::Result<()> {
        let result = self.post("/v1/balances", serde_json::json!({ "accounts": accounts }));
        result.map(drop).with_context(|| format!("node {} read no balances", self.id))
    }

    /// Where it serves `path`.
    pub fn url(&self, path: &str) -> String {
        format!("{}://{}{path}", if self.root.is_some() { "https" } else { "http" }, self.http)
    }

    pub(crate) fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ureq::Error> {
        self.agent().get(self.url(path)).call()?.body_mut().read_json()
    }

    pub(crate) fn post(&self, path: &str, body: impl Serialize) -> Result<Body, ureq::Error> {
        Ok(self.agent().post(self.url(path)).send_json(body)?.into_body())
    }

    pub(crate) fn put(&self, path: &str, body: impl Serialize) -> anyhow::Result<()> {
        let result = self.agent().put(self.url(path)).send_json(body);
        result.map(drop).with_context(|| format!("node {} did not take {path}", self.id))
    }

    fn agent(&self) -> Agent {
        http_client(self.root.as_ref()).timeout_global(Some(Duration::from_secs(2))).build().into()
    }
}
