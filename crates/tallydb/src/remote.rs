//! What the commands that talk to a cluster share: finding it, and how to print.

use std::time::Duration;

use anyhow::Context;
use tally_client::{
    Client, Denial, Difference, Error, GatePass, Invalid, Timestamp,
    grpc::{self, Channel},
    parse_moment,
};
use tally_server::{ClusterArgs, ClusterDescription};
use tally_types::Member;
use tonic::{Code, Response, Status};

use crate::{
    exit::{self, No},
    outage,
    output::Output,
};

const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// A command that needs a cluster.
pub trait Verb: clap::Args {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()>;

    /// Whether it is what an operator runs to find out what is wrong, and so must say something
    /// useful even if the cluster cannot serve it.
    fn is_diagnostic(&self) -> bool {
        false
    }

    /// Whether it is a service, which waits for a cluster that is down when it starts.
    fn waits_for_cluster(&self) -> bool {
        false
    }

    /// How far it gets into books whose import is unfinished.
    const PASS: GatePass = GatePass::None;

    /// Takes defaults for its flags from the description of a lab.
    fn take_defaults(&mut self, _: ClusterDescription) {}

    /// Takes the addresses at which the user looks for the cluster.
    fn take_addresses(&mut self, _: Vec<String>) {}

    /// Runs it instead, if in this form it needs no client of the cluster after all.
    fn run_alone(&self, _: &ClusterArgs, _: Output) -> Option<anyhow::Result<()>> {
        None
    }
}

#[derive(Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub struct Remote<V: Verb> {
    #[command(flatten)]
    verb: V,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    cluster: ClusterArgs,
    /// How long each request may take [default: 5s, or 30s for audits and moves]
    #[arg(long, global = true, value_parser = humantime::parse_duration, help_heading = "Cluster")]
    timeout: Option<Duration>,
}

impl<V: Verb> Remote<V> {
    pub fn run(mut self) -> anyhow::Result<()> {
        if let Some(result) = self.verb.run_alone(&self.cluster, self.output) {
            return result;
        }
        self.cluster.description()?.into_iter().for_each(|lab| self.verb.take_defaults(lab));
        self.verb.take_addresses(self.cluster.addresses()?);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async {
            let mut client = loop {
                match self.cluster.connect_with(V::PASS).await {
                    Err(error) if self.verb.waits_for_cluster() && exit::is_transient(&error) => {
                        eprintln!("tallydb: {error:#}; trying again");
                    }
                    connected => break connected?,
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            };
            if let Some(timeout) = self.timeout {
                client = client.with_timeout(timeout);
            }
            let is_diagnostic = self.verb.is_diagnostic();
            let result = self.verb.run(&client, self.output).await;
            let error = result.as_ref().err().and_then(anyhow::Error::downcast_ref);
            if is_diagnostic && matches!(error, Some(Error::Unavailable | Error::ClockUncertain)) {
                // The first failure is the one to report, if this fails too.
                let _ = outage::explain(&self.cluster, self.output).await;
            }
            result
        })
    }
}

/// A connection to one node, for the services that the client does not speak.
pub async fn channel(client: &Client, node: &Member) -> anyhow::Result<Channel> {
    let channel = grpc::channel(&node.grpc, client.credentials()).await;
    channel
        .map_err(anyhow::Error::from_boxed)
        .with_context(|| format!("cannot reach node {}", node.id))
}

/// What such a service answered, or an error that leads to the right exit code.
pub fn answer<T>(result: Result<Response<T>, Status>) -> anyhow::Result<T> {
    result.map(Response::into_inner).map_err(|status| match status.code() {
        Code::NotFound => No(status.message().into()).into(),
        Code::InvalidArgument => Invalid::new("request", status.message()).into(),
        Code::AlreadyExists => Error::IdConflict(Difference::Token).into(),
        Code::Unauthenticated => Error::Denied(Denial::Unauthenticated).into(),
        Code::PermissionDenied => Error::Denied(Denial::Forbidden).into(),
        _ => match status.metadata().get("tallydb-code").and_then(|code| code.to_str().ok()) {
            Some("fenced" | "history_changed") => No(status.message().into()).into(),
            Some("outcome_unknown") | None => Error::OutcomeUnknown.into(),
            Some(_) => Error::Unavailable.into(),
        },
    })
}

/// Takes nanoseconds since the Unix epoch, or an RFC 3339 time.
pub fn parse_time(text: &str) -> anyhow::Result<Timestamp> {
    parse_moment(text).map_err(anyhow::Error::msg)
}

#[test]
fn a_printed_time_is_taken_back_exactly() {
    let timestamp = Timestamp(1_799_000_000_123_456_789);
    assert_eq!(parse_time(&crate::output::time(timestamp)).unwrap(), timestamp);
    assert_eq!(parse_time(&timestamp.to_string()).unwrap(), timestamp);
}
