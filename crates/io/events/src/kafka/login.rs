//! The flags for logging in to Kafka, and the SASL exchange.

use std::sync::Arc;

use anyhow::Context;
use kafka_protocol::messages::{SaslAuthenticateRequest, SaslHandshakeRequest};
use rsasl::prelude::{Mechname, SASLClient, SASLConfig};
use tally_client::Invalid;

use super::broker::{Broker, check};
use crate::sink::secret;

#[derive(Clone, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct SaslArgs {
    /// Log in to Kafka as --kafka-user, with the password in TALLYDB_KAFKA_PASSWORD
    #[arg(long, value_name = "MECHANISM", requires = "kafka_user", requires = "to")]
    #[arg(ignore_case = true)]
    kafka_sasl: Option<Mechanism>,
    /// The user for --kafka-sasl
    #[arg(long, value_name = "USER", requires = "kafka_sasl")]
    kafka_user: Option<String>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Mechanism {
    Plain,
    #[value(name = "scram-sha-256")]
    ScramSha256,
    #[value(name = "scram-sha-512")]
    ScramSha512,
}

pub(super) struct Login {
    mechanism: &'static str,
    credentials: Arc<SASLConfig>,
}

impl SaslArgs {
    pub fn is_given(&self) -> bool {
        self.kafka_sasl.is_some()
    }

    pub(super) fn login(&self) -> Result<Option<Login>, Invalid> {
        let Some((mechanism, user)) = self.kafka_sasl.zip(self.kafka_user.clone()) else {
            return Ok(None);
        };
        let mechanism = match mechanism {
            Mechanism::Plain => "PLAIN",
            Mechanism::ScramSha256 => "SCRAM-SHA-256",
            Mechanism::ScramSha512 => "SCRAM-SHA-512",
        };
        let credentials =
            SASLConfig::with_credentials(None, user, secret("TALLYDB_KAFKA_PASSWORD")?)
                .map_err(|error| Invalid::new("--kafka-sasl", error.to_string()))?;
        Ok(Some(Login { mechanism, credentials }))
    }
}

impl Login {
    pub async fn run(&self, broker: &mut Broker) -> anyhow::Result<()> {
        let handshake = SaslHandshakeRequest::default().with_mechanism(self.mechanism.into());
        // After version 0, the exchange would not be framed as requests.
        check(broker.call(&handshake, 1..=1).await?.error_code)?;
        let mut session = SASLClient::new(self.credentials.clone())
            .start_suggested(&[Mechname::parse(self.mechanism.as_bytes())?])?;
        let mut challenge = None;
        loop {
            let mut message = Vec::new();
            let state = session.step(challenge.as_deref(), &mut message).context("SASL failed")?;
            if state.has_sent_message() {
                let step = SaslAuthenticateRequest::default().with_auth_bytes(message.into());
                let answer = broker.call(&step, 0..=2).await?;
                check(answer.error_code)?;
                challenge = Some(answer.auth_bytes);
            }
            if state.is_finished() {
                return Ok(());
            }
        }
    }
}
