//! What the brokers say of a topic, and the connections to its partitions' leaders.

use std::{
    collections::BTreeMap,
    num::NonZeroU32,
    ops::RangeInclusive,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, anyhow};
use bytes::BytesMut;
use futures::future::{join_all, select_ok};
use kafka_protocol::{
    messages::{
        BrokerId, DescribeConfigsRequest, DescribeConfigsResponse, MetadataRequest, ProduceRequest,
        ProduceResponse, TopicName,
        describe_configs_request::DescribeConfigsResource,
        metadata_request::MetadataRequestTopic,
        produce_request::{PartitionProduceData, TopicProduceData},
    },
    records::{
        Compression, NO_PARTITION_LEADER_EPOCH, NO_PRODUCER_EPOCH, NO_PRODUCER_ID, NO_SEQUENCE,
        Record, RecordBatchEncoder, RecordEncodeOptions, TimestampType,
    },
};

use super::broker::{Address, Broker, Connector, check};
use crate::Event;

/// How long a leader may wait for its replicas. It is below the time that a sink has for a batch.
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(25);
const ALL_REPLICAS: i16 = -1;
const TOPIC_RESOURCE: i8 = 2;
const CLEANUP_POLICY: &str = "cleanup.policy";
const DESCRIBE_VERSIONS: RangeInclusive<i16> = 1..=4;

pub(super) struct Topic {
    name: TopicName,
    /// The broker that answers questions about it.
    informant: Broker,
    /// By partition.
    leaders: BTreeMap<i32, BrokerId>,
    /// Each is connected when it first has an event.
    brokers: BTreeMap<BrokerId, (Address, Option<Broker>)>,
}

/// What becomes of a topic's records.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Cleanup {
    /// They are kept for its retention.
    ByAge,
    /// A later record with the same key replaces them.
    Compacted,
    /// The brokers will not say, for this reason.
    Undisclosed(String),
}

impl Topic {
    /// Asks whichever of the `seeds` answers first. That creates the topic, if the brokers are set to.
    pub async fn find(
        name: &str,
        seeds: &[Address],
        connector: &Connector,
    ) -> anyhow::Result<Self> {
        let name = TopicName(name.to_owned().into());
        let asking = seeds.iter().map(|seed| Box::pin(Self::describe(&name, seed, connector)));
        Ok(select_ok(asking).await?.0)
    }

    async fn describe(
        name: &TopicName,
        seed: &Address,
        connector: &Connector,
    ) -> anyhow::Result<Self> {
        let mut informant = connector.connect(seed).await?;
        let wanted = MetadataRequestTopic::default().with_name(Some(name.clone()));
        let request = MetadataRequest::default().with_topics(Some(vec![wanted]));
        let answer = informant.call(&request, 1..=9).await?;
        let missing = "the topic does not exist yet, or this user may not see it";
        let topic = answer.topics.first().context(missing)?;
        check(topic.error_code).context(missing)?;
        topic.partitions.first().context(missing)?;
        let leaders =
            topic.partitions.iter().map(|it| (it.partition_index, it.leader_id)).collect();
        let mut brokers = BTreeMap::new();
        for broker in &answer.brokers {
            let host = broker.host.trim_matches(['[', ']']).to_owned();
            brokers.insert(broker.node_id, ((host, broker.port.try_into()?), None));
        }
        Ok(Self { name: name.clone(), informant, leaders, brokers })
    }

    /// A partition's number is its place, so one that the brokers have left out still counts.
    pub fn partition_count(&self) -> NonZeroU32 {
        let last = self.leaders.last_key_value().map_or(0, |(last, _)| last.unsigned_abs());
        NonZeroU32::MIN.saturating_add(last)
    }

    pub async fn cleanup(&mut self) -> anyhow::Result<Cleanup> {
        if self.informant.version::<DescribeConfigsRequest>(DESCRIBE_VERSIONS).is_none() {
            return Ok(Cleanup::Undisclosed("they do not take DescribeConfigs".into()));
        }
        let resource = DescribeConfigsResource::default()
            .with_resource_type(TOPIC_RESOURCE)
            .with_resource_name(self.name.0.clone())
            .with_configuration_keys(Some(vec![CLEANUP_POLICY.into()]));
        let request = DescribeConfigsRequest::default().with_resources(vec![resource]);
        Cleanup::of(&self.informant.call(&request, DESCRIBE_VERSIONS).await?)
    }

    /// Sends each partition its batch, with one request to each leader, and returns the errors. It calls `on_taken` with
    /// each other partition as soon as that has acknowledged, since another leader may never answer.
    pub async fn produce(
        &mut self,
        batches: BTreeMap<i32, Vec<&Event>>,
        connector: &Connector,
        on_taken: impl Fn(i32),
    ) -> Vec<anyhow::Error> {
        let (mut errors, mut by_leader) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (partition, events) in batches {
            match self.leaders.get(&partition).filter(|it| self.brokers.contains_key(*it)) {
                Some(leader) => {
                    by_leader.entry(*leader).or_default().push(encode(partition, &events))
                }
                None => errors.push(anyhow!("partition {partition} has no leader")),
            }
        }
        let (name, on_taken) = (&self.name, &on_taken);
        let sends = self.brokers.iter_mut().filter_map(|(id, (address, slot))| {
            let batches = by_leader.remove(id)?;
            Some(async move {
                let partitions = Vec::from_iter(batches.iter().map(|it| it.index));
                let data = TopicProduceData::default().with_name(name.clone());
                match send(data.with_partition_data(batches), address, slot, connector).await {
                    Ok(answer) => {
                        let note = |it| outcome(&answer, it).map(|()| on_taken(it)).err();
                        partitions.into_iter().filter_map(note).collect()
                    }
                    Err(error) => vec![error],
                }
            })
        });
        errors.extend(join_all(sends).await.into_iter().flatten());
        errors
    }
}

impl Cleanup {
    fn of(answer: &DescribeConfigsResponse) -> anyhow::Result<Self> {
        let result = answer.results.first().context("a broker has not described the topic")?;
        match check(result.error_code) {
            // A topic that was just made may be unknown to this broker.
            Err(error) if error.is_retriable() => return Err(error.into()),
            Err(error) => return Ok(Self::Undisclosed(format!("they answered {error}"))),
            Ok(()) => {}
        }
        let setting = result.configs.iter().find(|it| it.name == *CLEANUP_POLICY);
        Ok(match setting.and_then(|it| it.value.as_ref()) {
            Some(policies) if policies.to_lowercase().contains("compact") => Self::Compacted,
            Some(_) => Self::ByAge,
            None => Self::Undisclosed(format!("they have no {CLEANUP_POLICY}")),
        })
    }
}

async fn send(
    data: TopicProduceData,
    address: &Address,
    slot: &mut Option<Broker>,
    connector: &Connector,
) -> anyhow::Result<ProduceResponse> {
    let broker = match slot {
        Some(broker) => broker,
        None => slot.insert(connector.connect(address).await?),
    };
    let request = ProduceRequest::default()
        .with_acks(ALL_REPLICAS)
        .with_timeout_ms(REPLICATION_TIMEOUT.as_millis() as i32)
        .with_topic_data(vec![data]);
    broker.call(&request, 3..=9).await
}

/// An answer that is throttled still counts. The broker itself then puts the next request off.
fn outcome(answer: &ProduceResponse, partition: i32) -> anyhow::Result<()> {
    let mut all = answer.responses.iter().flat_map(|it| &it.partition_responses);
    let own = all.find(|it| it.index == partition).context("a broker has left a partition out")?;
    Ok(check(own.error_code)?)
}

fn encode(partition: i32, events: &[&Event]) -> PartitionProduceData {
    // Kafka deletes records by their timestamps. With those of the commits, old events could be gone at once.
    let timestamp = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
    let records = Vec::from_iter((0..).zip(events).map(|(place, event)| Record {
        transactional: false,
        control: false,
        delete_horizon: false,
        partition_leader_epoch: NO_PARTITION_LEADER_EPOCH,
        producer_id: NO_PRODUCER_ID,
        producer_epoch: NO_PRODUCER_EPOCH,
        timestamp_type: TimestampType::Creation,
        offset: place.into(),
        // The encoder keeps records in one batch only if this keeps step with the offset. It sends just the first.
        sequence: NO_SEQUENCE + place,
        timestamp,
        key: Some(super::key_of(event).into()),
        value: Some(event.json.clone().into()),
        headers: Default::default(),
    }));
    let mut batch = BytesMut::new();
    let options = RecordEncodeOptions { version: 2, compression: Compression::None };
    RecordBatchEncoder::encode(&mut batch, &records, &options).expect("a batch is small");
    PartitionProduceData::default().with_index(partition).with_records(Some(batch.freeze()))
}

#[test]
fn a_topic_is_taken_to_keep_its_records_only_if_the_brokers_say_so() {
    use kafka_protocol::{
        ResponseError::{TopicAuthorizationFailed, UnknownTopicOrPartition},
        messages::describe_configs_response::{
            DescribeConfigsResourceResult, DescribeConfigsResult,
        },
    };
    let of = |code, policy: Option<&'static str>| {
        let setting = DescribeConfigsResourceResult::default().with_name(CLEANUP_POLICY.into());
        let settings = vec![setting.with_value(policy.map(Into::into))];
        let result = DescribeConfigsResult::default().with_error_code(code).with_configs(settings);
        Cleanup::of(&DescribeConfigsResponse::default().with_results(vec![result])).ok()
    };
    assert_eq!(of(0, Some("delete")), Some(Cleanup::ByAge));
    for policy in ["compact", "delete,compact"] {
        assert_eq!(of(0, Some(policy)), Some(Cleanup::Compacted));
    }
    for code in [0, TopicAuthorizationFailed.code()] {
        assert!(matches!(of(code, None), Some(Cleanup::Undisclosed(_))));
    }
    assert_eq!(of(UnknownTopicOrPartition.code(), None), None);
}
