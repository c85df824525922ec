//! The flags that name a sink, and what the two kinds have in common.

use std::{env, num::NonZeroU32, time::Duration};

use ring::digest::{SHA256, digest};
use tally_client::Invalid;
use tally_ledger::named_cursor::{MAX_SINK_BYTES, Partitions};

use crate::{
    Event,
    kafka::{Kafka, SaslArgs},
    tls::TlsArgs,
    webhook::Webhook,
};

/// Where events go.
#[derive(Clone, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub struct SinkArgs {
    /// Deliver events to kafka://HOST:PORT/TOPIC, kafka+tls://HOST:PORT/TOPIC or an HTTP(S) URL,
    /// and print nothing. A webhook is signed with TALLYDB_WEBHOOK_SECRET
    // It is parsed later, since a refusal of clap's would quote a URL that may be secret.
    #[arg(long, value_name = "SINK", requires = "name")]
    to: Option<String>,
    #[command(flatten)]
    tls: TlsArgs,
    #[command(flatten)]
    sasl: SaslArgs,
}

/// Something that takes events.
pub(crate) trait Sink {
    /// The most events and bytes that it is sent at once.
    fn max_batch(&self) -> (usize, usize);

    /// Connects, if it can do that with no event. Returns its count of partitions, if it has such a thing.
    async fn open(&mut self) -> Result<Option<NonZeroU32>, Failure> {
        Ok(None)
    }

    /// Has it spread all events from now on over these partitions.
    fn use_partitions(&mut self, _: Partitions) {}

    /// Returns once all of `events` are acknowledged. Events are numbered, and the first has the number `first`. After an
    /// error, or if the future is dropped, the next call begins with the same event.
    async fn send(&mut self, first: u64, events: &[Event]) -> Result<(), Failure>;
}

/// Why a sink has not acknowledged some events. No text here has a secret.
#[derive(Debug)]
pub(crate) enum Failure {
    /// It objects to their size or to their contents.
    Refused(String),
    /// It is down, busy or wrongly set up. It may have said how long to wait.
    Unavailable(String, Option<Duration>),
    /// It would take them, and then lose some.
    Unfit(Invalid),
}

pub(crate) enum EitherSink {
    Kafka(Kafka),
    Webhook(Webhook),
}

impl SinkArgs {
    /// Checks the flags and the environment. It connects to nothing.
    pub(crate) fn open(&self) -> Result<EitherSink, Invalid> {
        let to = self.to.as_deref().unwrap_or_default();
        match to.split_once("://") {
            Some((scheme @ ("kafka" | "kafka+tls"), rest)) => {
                let tls = self.tls.config(scheme == "kafka+tls")?;
                Kafka::new(rest, tls, &self.sasl).map(EitherSink::Kafka)
            }
            Some(("http" | "https", _)) if self.sasl.is_given() => {
                Err(Invalid::new("--kafka-sasl", "is not for a webhook"))
            }
            Some((scheme @ ("http" | "https"), _)) => {
                let tls = self.tls.config(scheme == "https")?;
                Webhook::new(to, tls, &secret("TALLYDB_WEBHOOK_SECRET")?).map(EitherSink::Webhook)
            }
            _ => {
                let problem = "must begin with kafka://, kafka+tls://, https:// or http://";
                Err(Invalid::new("--to", problem))
            }
        }
    }
}

impl EitherSink {
    /// What may be shown of its address, and a hash of all of that.
    pub fn identity(&self) -> (String, u128) {
        let (mut shown, whole) = match self {
            Self::Kafka(kafka) => (kafka.address(), kafka.address()),
            Self::Webhook(webhook) => (webhook.origin(), webhook.url().into()),
        };
        shown.truncate(shown.floor_char_boundary(MAX_SINK_BYTES));
        let hash = digest(&SHA256, whole.as_bytes());
        (shown, u128::from_be_bytes(*hash.as_ref().first_chunk().expect("it has 32 bytes")))
    }
}

impl Sink for EitherSink {
    fn max_batch(&self) -> (usize, usize) {
        match self {
            Self::Kafka(kafka) => kafka.max_batch(),
            Self::Webhook(webhook) => webhook.max_batch(),
        }
    }

    async fn open(&mut self) -> Result<Option<NonZeroU32>, Failure> {
        match self {
            Self::Kafka(kafka) => kafka.open().await,
            Self::Webhook(webhook) => webhook.open().await,
        }
    }

    fn use_partitions(&mut self, partitions: Partitions) {
        match self {
            Self::Kafka(kafka) => kafka.use_partitions(partitions),
            Self::Webhook(webhook) => webhook.use_partitions(partitions),
        }
    }

    async fn send(&mut self, first: u64, events: &[Event]) -> Result<(), Failure> {
        match self {
            Self::Kafka(kafka) => kafka.send(first, events).await,
            Self::Webhook(webhook) => webhook.send(first, events).await,
        }
    }
}

/// Secrets come only from the environment, since others can see flags.
pub(crate) fn secret(variable: &str) -> Result<String, Invalid> {
    let value = env::var(variable).ok().filter(|value| !value.trim().is_empty());
    value.ok_or_else(|| Invalid::new(variable, "must be set in the environment"))
}
