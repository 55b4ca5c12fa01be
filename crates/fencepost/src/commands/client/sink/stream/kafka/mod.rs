//! Produces rows to a Kafka topic.
//!
//! A volume has one partition, and a partition has one request under way. So a retry can repeat rows,
//! but no row comes for the first time ahead of an earlier one.

mod connection;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use kafka_protocol::error::ResponseError::UnknownTopicOrPartition;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{MetadataRequest, ProduceRequest, TopicName};
use kafka_protocol::records::{
    self, Compression, Record, RecordBatchEncoder, RecordEncodeOptions, TimestampType,
};
use rsasl::prelude::SASLConfig;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::time::{Instant, sleep_until};
use tokio_rustls::TlsConnector;
use xxhash_rust::xxh3::xxh3_64;

use self::connection::{Access, Address, Connection, check};
use super::sender::{ANSWER_TIME_MAX, Refusal, count_within, in_time, time_for};
use super::{Message, Options};

const USUAL_PORT: u16 = 9092;
/// The first that can forbid a broker to create the topic.
const METADATA_VERSION: i16 = 4;
/// The first that takes Zstandard.
const PRODUCE_VERSION: i16 = 7;
/// Asks for all replicas in sync.
const ACKS_ALL: i16 = -1;
/// How long a broker may wait for them.
const REPLICAS_TIME_MS: i32 = 30_000;
/// No broker is granted a longer rest.
const REST_MAX: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Mechanism {
    Plain,
    #[value(name = "scram-sha-256")]
    ScramSha256,
    #[value(name = "scram-sha-512")]
    ScramSha512,
}

pub struct Kafka {
    brokers: Vec<Address>,
    /// The other brokers that the last of them has listed.
    spares: Vec<Address>,
    topic: TopicName,
    access: Access,
    /// Each partition's leader, if it has one. Empty until a broker has told, and after any failure.
    leaders: Vec<Option<Address>>,
    connections: BTreeMap<Address, Connection>,
    /// From then on, a broker that lacks the topic is taken to be starting.
    has_seen_topic: bool,
    /// A broker whose quota is used up confirms a request, and reads no other until then.
    rests_until: Instant,
}

/// What a broker tells of its cluster.
struct Listing {
    leaders: Vec<Option<Address>>,
    spares: Vec<Address>,
}

impl Kafka {
    /// `place` is `BROKERS/TOPIC`.
    pub fn new(place: &str, has_tls: bool, options: &Options) -> Result<Self> {
        ensure!(!place.contains('@'), "give Kafka's user with --sasl, and not in the URL");
        ensure!(options.authorization.is_none(), "--authorization is for a web hook; use --sasl");
        ensure!(has_tls || options.target_ca_file.is_none(), "for TLS, write kafka+tls://");
        let is_legal = |letter: char| letter.is_ascii_alphanumeric() || "._-".contains(letter);
        let (brokers, topic) = (place.trim_end_matches('/').split_once('/'))
            .filter(|(all, topic)| {
                !all.split(',').any(str::is_empty) && topic.chars().all(is_legal)
            })
            .context("write a topic as kafka://HOST:PORT,HOST:PORT/TOPIC")?;
        let login = options.sasl_user.clone().zip(options.sasl_password.clone());
        let sasl = options.sasl.zip(login).map(|(mechanism, (user, password))| {
            let name = match mechanism {
                Mechanism::Plain => "PLAIN",
                Mechanism::ScramSha256 => "SCRAM-SHA-256",
                Mechanism::ScramSha512 => "SCRAM-SHA-512",
            };
            SASLConfig::with_credentials(None, user, password).map(|it| (name, it))
        });
        let tls = has_tls.then(|| tls(options)).transpose()?;
        Ok(Self {
            brokers: brokers.split(',').map(address).collect::<Result<_>>()?,
            topic: TopicName(topic.to_owned().into()),
            access: Access { tls, sasl: sasl.transpose()? },
            spares: Vec::new(),
            leaders: Vec::new(),
            connections: BTreeMap::new(),
            has_seen_topic: false,
            rests_until: Instant::now(),
        })
    }

    /// A message counts as confirmed once all replicas in sync have it.
    pub(super) async fn send(
        &mut self,
        messages: &mut Vec<Message>,
        bytes_max: usize,
    ) -> Result<(), Refusal> {
        if self.leaders.is_empty() {
            Listing { leaders: self.leaders, spares: self.spares } = self.find_leaders().await?;
            self.has_seen_topic = true;
        }
        let mut shares = BTreeMap::<_, (Option<Connection>, Vec<Message>)>::new();
        for message in messages.drain(..) {
            let leader = self.leaders[self.partition(&message) as usize].as_ref();
            let kept = || (leader.and_then(|it| self.connections.remove(it)), Vec::new());
            shares.entry(leader).or_insert_with(kept).1.push(message);
        }
        let sends = shares.into_iter().map(async |(leader, (kept, mut share))| {
            let time = time_for(&share);
            (in_time(time, self.produce(leader, kept, &mut share, bytes_max)).await, share)
        });
        let (mut outcomes, mut refusal) = (join_all(sends).await, None);
        outcomes.sort_by_key(|(sent, _)| sent.is_ok());
        for (sent, left) in outcomes {
            messages.extend(left);
            match sent {
                Ok((leader, connection, rest)) => {
                    self.connections.insert(leader, connection);
                    self.rests_until = self.rests_until.max(Instant::now() + rest.min(REST_MAX));
                }
                Err(refused) => _ = refusal.get_or_insert(refused),
            }
        }
        refusal.map_or(Ok(()), Err).inspect_err(|_| self.leaders.clear())
    }

    pub(super) async fn rest(&self) {
        if self.rests_until > Instant::now() {
            sleep_until(self.rests_until).await;
        }
    }

    fn partition(&self, message: &Message) -> i32 {
        (xxh3_64(message.volume.as_str().as_bytes()) % self.leaders.len() as u64) as i32
    }

    /// The URL's brokers come first, as a spare may have left the cluster since it was listed.
    async fn find_leaders(&self) -> Result<Listing, Refusal> {
        match self.ask_all(&self.brokers).await {
            Err(refusal @ (Refusal::ForNow(_) | Refusal::Unclear(_)))
                if !self.spares.is_empty() =>
            {
                self.ask_all(&self.spares).await.or(Err(refusal))
            }
            answer => answer,
        }
    }

    /// Asks them at once, so that one which is silent delays nothing.
    async fn ask_all(&self, brokers: &[Address]) -> Result<Listing, Refusal> {
        let ask = |broker| in_time(ANSWER_TIME_MAX, self.ask_for_leaders(broker));
        let (mut answers, mut refusal) =
            (FuturesUnordered::from_iter(brokers.iter().map(ask)), None);
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(listing) => return Ok(listing),
                Err(lasting @ Refusal::ForGood(_)) => refusal = Some(lasting),
                Err(passing) => _ = refusal.get_or_insert(passing),
            }
        }
        Err(refusal.expect("there is a broker to ask"))
    }

    async fn ask_for_leaders(&self, broker: &Address) -> Result<Listing, Refusal> {
        let wanted = MetadataRequestTopic::default().with_name(Some(self.topic.clone()));
        let request = MetadataRequest::default()
            .with_topics(Some(vec![wanted]))
            .with_allow_auto_topic_creation(false);
        let mut connection = Connection::open(broker, &self.access).await?;
        let answer = connection.call(&request, METADATA_VERSION).await?;
        let topic = answer.topics.iter().find(|it| it.name.as_ref() == Some(&self.topic));
        let Some(topic) = topic.filter(|it| it.error_code != UnknownTopicOrPartition.code()) else {
            let topic = self.topic.as_str();
            let error = anyhow!("Kafka has no topic {topic} that this user may see; create it");
            return Err(if self.has_seen_topic { Refusal::ForNow } else { Refusal::ForGood }(
                error,
            ));
        };
        check(topic.error_code)?;
        let mut leaders = vec![None; topic.partitions.len().max(1)];
        for partition in &topic.partitions {
            let leader = answer.brokers.iter().find(|it| it.node_id == partition.leader_id);
            // With a partition missing, the count would send volumes to others than before.
            let misfit =
                || Refusal::ForNow(anyhow!("Kafka lists only some of the topic's partitions"));
            let place = leaders.get_mut(partition.partition_index as usize).ok_or_else(misfit)?;
            *place = leader.map(|it| (bare(&it.host), it.port as u16));
        }
        let listed = answer.brokers.iter().map(|it| (bare(&it.host), it.port as u16));
        Ok(Listing { leaders, spares: listed.filter(|it| !self.brokers.contains(it)).collect() })
    }

    /// Sends a leader the first of its messages, and removes those that it confirms. Those of a
    /// partition that refuses come first then. Gives the rest that the broker asks for.
    async fn produce(
        &self,
        leader: Option<&Address>,
        kept: Option<Connection>,
        share: &mut Vec<Message>,
        bytes_max: usize,
    ) -> Result<(Address, Connection, Duration), Refusal> {
        let leader =
            leader.context("Kafka has a partition without a leader").map_err(Refusal::ForNow)?;
        let mut connection = match kept {
            Some(connection) => connection,
            None => Connection::open(leader, &self.access).await?,
        };
        let count = count_within(share, bytes_max);
        let request = self.request(&share[..count]).map_err(Refusal::ForGood)?;
        let answer = match connection.call(&request, PRODUCE_VERSION).await {
            Err(Refusal::ForNow(error)) => return Err(Refusal::HungUp(error)),
            answer => answer?,
        };
        let partitions = answer.responses.iter().flat_map(|it| &it.partition_responses);
        let codes = BTreeMap::from_iter(partitions.map(|it| (it.index, it.error_code)));
        let code = |it: &Message| {
            *codes.get(&self.partition(it)).unwrap_or(&UnknownTopicOrPartition.code())
        };
        let refused = Vec::from_iter(share.drain(..count).filter(|it| code(it) != 0));
        let verdict = check(refused.first().map_or(0, code));
        share.splice(..0, refused);
        let rest = Duration::from_millis(answer.throttle_time_ms.try_into().unwrap_or(0));
        verdict.map(|()| (leader.clone(), connection, rest))
    }

    fn request(&self, messages: &[Message]) -> Result<ProduceRequest> {
        // With its commit's time, an old row could pass the topic's retention at once.
        let timestamp = jiff::Timestamp::now().as_millisecond();
        let mut batches = BTreeMap::<i32, Vec<Record>>::new();
        for message in messages {
            let batch = batches.entry(self.partition(message)).or_default();
            batch.push(record(message, batch.len() as i32, timestamp));
        }
        let mut topic = TopicProduceData::default().with_name(self.topic.clone());
        for (index, batch) in batches {
            let options = RecordEncodeOptions { version: 2, compression: Compression::Zstd };
            let mut bytes = Vec::new();
            RecordBatchEncoder::encode(&mut bytes, &batch, &options)?;
            let partition = PartitionProduceData::default().with_index(index);
            topic.partition_data.push(partition.with_records(Some(bytes.into())));
        }
        let request =
            ProduceRequest::default().with_acks(ACKS_ALL).with_timeout_ms(REPLICAS_TIME_MS);
        Ok(request.with_topic_data(vec![topic]))
    }
}

fn record(message: &Message, place: i32, timestamp: i64) -> Record {
    Record {
        transactional: false,
        control: false,
        delete_horizon: false,
        partition_leader_epoch: records::NO_PARTITION_LEADER_EPOCH,
        producer_id: records::NO_PRODUCER_ID,
        producer_epoch: records::NO_PRODUCER_EPOCH,
        timestamp_type: TimestampType::Creation,
        offset: place.into(),
        // The encoder starts another batch unless the two count in step.
        sequence: records::NO_SEQUENCE + place,
        timestamp,
        key: Some(Bytes::copy_from_slice(&message.key)),
        value: Some(Bytes::copy_from_slice(&message.value)),
        headers: Default::default(),
    }
}

fn address(broker: &str) -> Result<Address> {
    Ok(match broker.trim().rsplit_once(':') {
        Some((host, port)) if !port.ends_with(']') => {
            (bare(host), port.parse().with_context(|| format!("{broker} has no valid port"))?)
        }
        _ => (bare(broker.trim()), USUAL_PORT),
    })
}

fn bare(host: &str) -> String {
    host.trim_matches(['[', ']']).into()
}

fn tls(options: &Options) -> Result<TlsConnector> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(match options.authorities()? {
        Some(pem) => CertificateDer::pem_slice_iter(&pem).collect::<Result<_, _>>()?,
        None => rustls_native_certs::load_native_certs().certs,
    });
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = rustls::ClientConfig::builder_with_provider(provider);
    let builder = builder.with_safe_default_protocol_versions()?;
    Ok(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into())
}
