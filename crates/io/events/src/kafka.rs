//! A topic of Kafka's. Each event is one record, whose key is its account.
//!
//! Each partition has one batch under way at most, which all its in-sync replicas must acknowledge. After any failure
//! the connections are made anew.

mod broker;
mod login;
mod topic;

use std::{
    cell::Cell,
    collections::BTreeMap,
    num::NonZeroU32,
    sync::Arc,
    time::{Duration, Instant},
};

use kafka_protocol::ResponseError;
use rustls::ClientConfig;
use tally_client::Invalid;
use tally_ledger::named_cursor::Partitions;

pub(crate) use self::login::SaslArgs;
use self::{
    broker::{Address, Connector},
    topic::{Cleanup, Topic},
};
use crate::{
    Event,
    sink::{Failure, Sink},
};

/// With its keys and its framing, a batch of this much stays below the mebibyte that a broker takes by default.
const MAX_BYTES: usize = 832 << 10;
const MAX_EVENTS: usize = 5000;
/// A topic's settings can change, so a batch is sent only if they have been checked this recently.
const MAX_CHECK_AGE: Duration = Duration::from_secs(1);

pub(crate) struct Kafka {
    brokers: Vec<String>,
    topic: String,
    connector: Connector,
    /// With the time of its last check.
    connection: Option<(Topic, Instant)>,
    has_warned: bool,
    partitions: Option<Partitions>,
    /// For each partition, the number of the first event that it may still lack. So a retry for one partition's
    /// sake repeats nothing in the others.
    acknowledged: Vec<Cell<u64>>,
}

impl Kafka {
    /// `address` is what follows the scheme: brokers with commas between them, a slash, and the topic.
    pub fn new(address: &str, tls: Option<ClientConfig>, sasl: &SaslArgs) -> Result<Self, Invalid> {
        let (brokers, topic) = parse(address).ok_or_else(|| {
            let problem = "must be like kafka://HOST:PORT,HOST:PORT/TOPIC, where a topic has up to 249 \
                 letters, digits or -_.";
            Invalid::new("--to", problem)
        })?;
        let connector = Connector { tls: tls.map(Arc::new), login: sasl.login()? };
        let (connection, has_warned, partitions, acknowledged) = Default::default();
        Ok(Self { brokers, topic, connector, connection, has_warned, partitions, acknowledged })
    }

    /// The same however the brokers were listed.
    pub fn address(&self) -> String {
        format!("kafka://{}/{}", self.brokers.join(","), self.topic)
    }

    /// Takes the connection, or makes one. It is put back only if it is still of use, which it is not if a future is dropped.
    async fn take_connection(&mut self) -> Result<(Topic, Instant), Failure> {
        let mut topic = match self.connection.take() {
            Some((topic, checked)) if checked.elapsed() < MAX_CHECK_AGE => {
                return Ok((topic, checked));
            }
            Some((topic, _)) => topic,
            None => {
                let seeds = Vec::from_iter(self.brokers.iter().filter_map(|it| parse_broker(it)));
                let found = Topic::find(&self.topic, &seeds, &self.connector).await;
                found.map_err(|error| unavailable(&error))?
            }
        };
        match topic.cleanup().await.map_err(|error| unavailable(&error))? {
            Cleanup::Compacted => {
                let problem = "is a compacted topic, in which Kafka would keep only each account's last event. Set its \
                     cleanup.policy to delete. If it has had events already, deliver them again under a new name";
                return Err(Failure::Unfit(Invalid::new("--to", problem)));
            }
            Cleanup::Undisclosed(reason) if !self.has_warned => {
                self.has_warned = true;
                tracing::warn!(
                    "the brokers will not say whether the topic is compacted, which would lose events: {reason}. \
                     Allow this user DescribeConfigs on the topic, or see to it that its cleanup.policy is delete"
                );
            }
            Cleanup::Undisclosed(_) | Cleanup::ByAge => {}
        }
        Ok((topic, Instant::now()))
    }
}

impl Sink for Kafka {
    fn max_batch(&self) -> (usize, usize) {
        (MAX_EVENTS, MAX_BYTES)
    }

    async fn open(&mut self) -> Result<Option<NonZeroU32>, Failure> {
        let connection = self.take_connection().await?;
        Ok(Some(self.connection.insert(connection).0.partition_count()))
    }

    fn use_partitions(&mut self, partitions: Partitions) {
        self.partitions = Some(partitions);
    }

    async fn send(&mut self, first: u64, events: &[Event]) -> Result<(), Failure> {
        let (mut topic, checked) = self.take_connection().await?;
        let count = topic.partition_count();
        if self.acknowledged.len() != count.get() as usize {
            self.acknowledged = vec![Cell::new(0); count.get() as usize];
        }
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for (number, event) in (first..).zip(events) {
            // A topic has fewer only if it has been made anew.
            let used = self.partitions.map_or(count, |it| it.count_at(event.timestamp).min(count));
            let partition = partition_of(event, used);
            if number >= self.acknowledged[partition as usize].get() {
                batches.entry(partition).or_default().push(event);
            }
        }

        let end = first + events.len() as u64;
        let on_taken = |partition| self.acknowledged[partition as usize].set(end);
        let errors = topic.produce(batches, &self.connector, on_taken).await;
        if let Some(error) = errors.iter().find(|error| !is_refusal(error)) {
            return Err(unavailable(error));
        }
        self.connection = Some((topic, checked));
        errors.first().map_or(Ok(()), |it| Err(Failure::Refused(format!("it answered {it}"))))
    }
}

fn unavailable(error: &anyhow::Error) -> Failure {
    Failure::Unavailable(format!("{error:#}"), None)
}

/// Whether a broker has objected to the records themselves.
fn is_refusal(error: &anyhow::Error) -> bool {
    use ResponseError::{InvalidRecord, MessageTooLarge, RecordListTooLarge};
    matches!(error.downcast_ref(), Some(InvalidRecord | MessageTooLarge | RecordListTooLarge))
}

/// As Kafka's own producer chooses it, so that the topic can be joined with others that have accounts as keys.
fn partition_of(event: &Event, count: NonZeroU32) -> i32 {
    let hash = murmur2::murmur2(key_of(event).as_bytes(), murmur2::KAFKA_SEED);
    ((hash & 0x7fff_ffff) % count).cast_signed()
}

fn key_of(event: &Event) -> String {
    event.account.to_string()
}

fn parse_broker(broker: &str) -> Option<Address> {
    let (host, port) = broker.rsplit_once(':').filter(|(host, _)| is_made_of(host, "-_.[]:"))?;
    Some((host.trim_matches(['[', ']']).into(), port.parse().ok().filter(|port| *port > 0)?))
}

fn is_made_of(text: &str, others: &str) -> bool {
    !text.is_empty() && text.chars().all(|it| it.is_ascii_alphanumeric() || others.contains(it))
}

/// The brokers, in order, and the topic.
fn parse(address: &str) -> Option<(Vec<String>, String)> {
    let (brokers, topic) = address.split_once('/')?;
    let mut brokers = Vec::from_iter(brokers.split(',').map(str::to_lowercase));
    brokers.sort();
    let is_topic = is_made_of(topic, "-_.") && topic.len() <= 249 && ![".", ".."].contains(&topic);
    (is_topic && brokers.iter().all(|it| parse_broker(it).is_some()))
        .then(|| (brokers, topic.into()))
}

#[test]
fn an_address_has_brokers_with_ports_and_one_topic() {
    let brokers = vec!["[::1]:9".to_owned(), "b:9092".into()];
    assert_eq!(parse("B:9092,[::1]:9/pay.events"), Some((brokers, "pay.events".into())));
    assert_eq!(parse_broker("[::1]:9"), Some(("::1".into(), 9)));
    for wrong in
        ["b/t", "b:9092", "b:9092/", "b:0/t", "b:1,/t", "u:p@b:1/t", "b:1/t/u", "b:1/t?x=1"]
    {
        assert_eq!(parse(wrong), None, "{wrong}");
    }
}
