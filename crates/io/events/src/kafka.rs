//! A topic of Kafka's. Each event is one record, whose key is its account.
//!
//! The client neither batches nor retries here. Each partition has one batch under way at most, which all its in-sync
//! replicas must acknowledge. After any failure the connections are made anew.

use std::{collections::BTreeMap, sync::Arc, time::SystemTime};

use anyhow::Context;
use futures::future::join_all;
use rskafka::{
    BackoffConfig,
    client::{
        Client, ClientBuilder, Credentials, SaslConfig,
        error::{Error, ProtocolError},
        partition::{Compression, PartitionClient, UnknownTopicHandling},
    },
    record::Record,
};
use rustls::ClientConfig;
use tally_client::Invalid;

use crate::{
    Event,
    sink::{Failure, Sink, secret},
};

/// With its keys and its framing, a batch of this much stays below the mebibyte that a broker takes by default.
const MAX_BYTES: usize = 832 << 10;
const MAX_EVENTS: usize = 5000;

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

impl SaslArgs {
    pub fn is_given(&self) -> bool {
        self.kafka_sasl.is_some()
    }

    fn config(&self) -> Result<Option<SaslConfig>, Invalid> {
        let Some((mechanism, user)) = self.kafka_sasl.zip(self.kafka_user.clone()) else {
            return Ok(None);
        };
        let credentials = Credentials::new(user, secret("TALLYDB_KAFKA_PASSWORD")?);
        Ok(Some(match mechanism {
            Mechanism::Plain => SaslConfig::Plain(credentials),
            Mechanism::ScramSha256 => SaslConfig::ScramSha256(credentials),
            Mechanism::ScramSha512 => SaslConfig::ScramSha512(credentials),
        }))
    }
}

pub(crate) struct Kafka {
    brokers: Vec<String>,
    topic: String,
    tls: Option<Arc<ClientConfig>>,
    sasl: Option<SaslConfig>,
    connection: Option<Connection>,
    /// For each partition, the number of the first event that it may still lack. So a retry for one partition's
    /// sake repeats nothing in the others.
    acknowledged: Vec<u64>,
}

struct Connection {
    client: Client,
    /// Each is connected when it first has an event.
    partitions: Vec<Option<PartitionClient>>,
}

impl Kafka {
    /// `address` is what follows the scheme: brokers with commas between them, a slash, and the topic.
    pub fn new(address: &str, tls: Option<ClientConfig>, sasl: &SaslArgs) -> Result<Self, Invalid> {
        let (brokers, topic) = parse(address).ok_or_else(|| {
            let problem = "must be like kafka://HOST:PORT,HOST:PORT/TOPIC, where a topic has up to 249 \
                 letters, digits or -_.";
            Invalid::new("--to", problem)
        })?;
        let (tls, sasl) = (tls.map(Arc::new), sasl.config()?);
        Ok(Self { brokers, topic, tls, sasl, connection: None, acknowledged: Vec::new() })
    }

    /// The same however the brokers were listed.
    pub fn address(&self) -> String {
        format!("kafka://{}/{}", self.brokers.join(","), self.topic)
    }

    async fn connect(&self) -> anyhow::Result<Connection> {
        let no_retries = BackoffConfig { deadline: Some(Default::default()), ..Default::default() };
        let mut builder = ClientBuilder::new(self.brokers.clone())
            .client_id("tallydb")
            .backoff_config(no_retries);
        if let Some(tls) = &self.tls {
            builder = builder.tls_config(tls.clone());
        }
        if let Some(sasl) = &self.sasl {
            builder = builder.sasl_config(sasl.clone());
        }
        let client = builder.build().await?;
        let topics = client.list_topics().await?;
        let topic = topics.iter().find(|it| it.name == self.topic && !it.partitions.is_empty());
        let Some(topic) = topic else {
            // Asking for it by name has the broker create it, if that is set to.
            _ = client.partition_client(&self.topic, 0, UnknownTopicHandling::Error).await;
            anyhow::bail!("the topic does not exist yet, or this user may not see it");
        };
        // A partition's number is its place, so one that is missing must not shift the others.
        let count = topic.partitions.last().context("the topic has no partitions")? + 1;
        Ok(Connection { client, partitions: (0..count).map(|_| None).collect() })
    }
}

impl Sink for Kafka {
    fn max_batch(&self) -> (usize, usize) {
        (MAX_EVENTS, MAX_BYTES)
    }

    async fn send(&mut self, first: u64, events: &[Event]) -> Result<(), Failure> {
        let unavailable = |error| Failure::Unavailable(error, None);
        // It is put back only if it is still of use, which it is not if this future is dropped.
        let Connection { client, mut partitions } = match self.connection.take() {
            Some(connection) => connection,
            None => self.connect().await.map_err(|error| unavailable(error.to_string()))?,
        };
        if self.acknowledged.len() != partitions.len() {
            self.acknowledged = vec![0; partitions.len()];
        }

        // Kafka deletes records by their timestamps. With those of the commits, old events could be gone at once.
        let timestamp = SystemTime::now().into();
        let mut batches = vec![Vec::new(); partitions.len()];
        for (number, event) in (first..).zip(events) {
            let key = event.account.to_string().into_bytes();
            let partition = partition_of(&key, partitions.len());
            if number >= self.acknowledged[partition] {
                let (key, value) = (Some(key), Some(event.json.clone()));
                batches[partition].push(Record { key, value, headers: BTreeMap::new(), timestamp });
            }
        }

        let (end, topic, brokers) = (first + events.len() as u64, &self.topic, &client);
        let all = (0..).zip(batches).zip(partitions.iter_mut().zip(&mut self.acknowledged));
        let wanted = all.filter(|((_, records), _)| !records.is_empty());
        let sends = wanted.map(|((number, records), (slot, acknowledged))| async move {
            let partition = match slot {
                Some(partition) => partition,
                None => {
                    let handling = UnknownTopicHandling::Error;
                    slot.insert(brokers.partition_client(topic, number, handling).await?)
                }
            };
            partition.produce(records, Compression::NoCompression).await?;
            *acknowledged = end;
            Ok::<_, Error>(())
        });
        let errors = Vec::from_iter(join_all(sends).await.into_iter().filter_map(Result::err));
        if let Some(error) = errors.iter().find(|error| refusal(error).is_none()) {
            return Err(unavailable(error.to_string()));
        }
        self.connection = Some(Connection { client, partitions });
        match errors.iter().find_map(refusal) {
            Some(refusal) => Err(Failure::Refused(format!("it answered {refusal}"))),
            None => Ok(()),
        }
    }
}

/// What a broker has said, if that was about the records themselves.
fn refusal(error: &Error) -> Option<ProtocolError> {
    use ProtocolError::{InvalidRecord, MessageTooLarge, RecordListTooLarge};
    let Error::ServerError { protocol_error: said, .. } = error else { return None };
    matches!(said, InvalidRecord | MessageTooLarge | RecordListTooLarge).then_some(*said)
}

/// As Kafka's own producer chooses it, so that the topic can be joined with others that have accounts as keys.
fn partition_of(key: &[u8], count: usize) -> usize {
    (murmur2::murmur2(key, murmur2::KAFKA_SEED) & 0x7fff_ffff) as usize % count
}

/// The brokers, in order, and the topic.
fn parse(address: &str) -> Option<(Vec<String>, String)> {
    let is_made_of = |text: &str, others: &str| {
        !text.is_empty() && text.chars().all(|it| it.is_ascii_alphanumeric() || others.contains(it))
    };
    let is_broker = |broker: &String| {
        broker.rsplit_once(':').is_some_and(|(host, port)| {
            is_made_of(host, "-_.[]:") && port.parse::<u16>().is_ok_and(|port| port > 0)
        })
    };
    let (brokers, topic) = address.split_once('/')?;
    let mut brokers = Vec::from_iter(brokers.split(',').map(str::to_lowercase));
    brokers.sort();
    let is_topic = is_made_of(topic, "-_.") && topic.len() <= 249 && ![".", ".."].contains(&topic);
    (is_topic && brokers.iter().all(is_broker)).then(|| (brokers, topic.into()))
}

#[test]
fn an_address_has_brokers_with_ports_and_one_topic() {
    let brokers = vec!["[::1]:9".to_owned(), "b:9092".into()];
    assert_eq!(parse("B:9092,[::1]:9/pay.events"), Some((brokers, "pay.events".into())));
    for wrong in
        ["b/t", "b:9092", "b:9092/", "b:0/t", "b:1,/t", "u:p@b:1/t", "b:1/t/u", "b:1/t?x=1"]
    {
        assert_eq!(parse(wrong), None, "{wrong}");
    }
}
