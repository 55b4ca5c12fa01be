//! Produces rows to a Kafka topic.
//!
//! A volume has one partition, and a partition has one request under way. So a retry can repeat rows,
//! but no row comes for the first time ahead of an earlier one. The consumer stores the count of
//! partitions, so a volume keeps its own when the topic gains more.

mod connection;
mod leaders;
mod policy;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::future::join_all;
use kafka_protocol::error::ResponseError::UnknownTopicOrPartition;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ProduceRequest, ProduceResponse, TopicName};
use kafka_protocol::records::{
    self, Compression, Record, RecordBatchEncoder, RecordEncodeOptions, TimestampType,
};
use rsasl::prelude::SASLConfig;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::time::Instant;
use tokio_rustls::TlsConnector;
use xxhash_rust::xxh3::xxh3_64;

use self::connection::{Access, Address, Connection, bare, check};
use self::leaders::Brokers;
use super::sender::{Refusal, count_within, in_time, time_for};
use super::{Message, StreamSettings};

const USUAL_PORT: u16 = 9092;
/// The first that takes Zstandard.
const PRODUCE_VERSION: i16 = 7;
/// Asks for all replicas in sync.
const ACKS_ALL: i16 = -1;
/// How long a broker may wait for them.
const REPLICAS_TIME_MS: i32 = 30_000;
/// No broker is granted a longer rest.
const REST_MAX: Duration = Duration::from_secs(300);
/// Rows go to a broker only if it has said this recently that the topic is not compacted.
const POLICY_AGE_MAX: Duration = Duration::from_secs(1);

/// A user of Kafka.
#[derive(Clone)]
pub struct Login {
    /// How it proves its password.
    pub mechanism: Mechanism,
    /// Its name.
    pub user: String,
    /// Its password.
    pub password: String,
}

/// A mechanism of SASL.
#[derive(Clone, Copy)]
#[cfg_attr(feature = "clap", derive(clap::ValueEnum))]
#[expect(missing_docs, reason = "they are SASL's own names")]
pub enum Mechanism {
    Plain,
    #[cfg_attr(feature = "clap", value(name = "scram-sha-256"))]
    ScramSha256,
    #[cfg_attr(feature = "clap", value(name = "scram-sha-512"))]
    ScramSha512,
}

/// How rows for Kafka are compressed.
#[derive(Clone, Copy, Default)]
#[cfg_attr(feature = "clap", derive(clap::ValueEnum))]
#[expect(missing_docs, reason = "they are Kafka's own names")]
pub enum Codec {
    #[default]
    Zstd,
    Gzip,
    None,
}

/// A connection to a leader.
struct Route {
    connection: Connection,
    /// When the broker was last asked whether the topic is compacted.
    checked_at: Option<Instant>,
}

impl Route {
    async fn open(leader: &Address, access: &Access) -> Result<Self, Refusal> {
        Ok(Self { connection: Connection::open(leader, access).await?, checked_at: None })
    }
}

pub struct Kafka {
    brokers: Brokers,
    topic: TopicName,
    access: Access,
    /// Each partition's leader, if it has one. Empty until a broker has told, and after any failure.
    leaders: Vec<Option<Address>>,
    routes: BTreeMap<Address, Route>,
    /// How many of the topic's first partitions the volumes are spread over. 0 until it is known.
    partitions: u32,
    compression: Compression,
    /// A broker whose quota is used up confirms a request, and reads no other until then.
    pub(super) rests_until: Instant,
}

impl Kafka {
    /// `place` is `BROKERS/TOPIC`.
    pub fn new(place: &str, has_tls: bool, settings: &StreamSettings) -> Result<Self> {
        ensure!(!place.contains('@'), "give Kafka's user with --sasl, and not in the URL");
        ensure!(settings.authorization.is_none(), "--authorization is for a web hook; use --sasl");
        ensure!(has_tls || settings.target_ca_file.is_none(), "for TLS, write kafka+tls://");
        let is_legal = |letter: char| letter.is_ascii_alphanumeric() || "._-".contains(letter);
        let (brokers, topic) = (place.trim_end_matches('/').split_once('/'))
            .filter(|(all, topic)| {
                !all.split(',').any(str::is_empty) && topic.chars().all(is_legal)
            })
            .context("write a topic as kafka://HOST:PORT,HOST:PORT/TOPIC")?;
        let sasl = settings.login.clone().map(|Login { mechanism, user, password }| {
            let name = match mechanism {
                Mechanism::Plain => "PLAIN",
                Mechanism::ScramSha256 => "SCRAM-SHA-256",
                Mechanism::ScramSha512 => "SCRAM-SHA-512",
            };
            SASLConfig::with_credentials(None, user, password).map(|it| (name, it))
        });
        let tls = has_tls.then(|| tls(settings)).transpose()?;
        Ok(Self {
            brokers: Brokers::new(brokers.split(',').map(address).collect::<Result<_>>()?),
            topic: TopicName(topic.to_owned().into()),
            access: Access { tls, sasl: sasl.transpose()? },
            leaders: Vec::new(),
            routes: BTreeMap::new(),
            partitions: 0,
            compression: match settings.compression.unwrap_or_default() {
                Codec::Zstd => Compression::Zstd,
                Codec::Gzip => Compression::Gzip,
                Codec::None => Compression::None,
            },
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
            self.find_leaders().await?;
        }
        if self.leaders.len() < self.partitions as usize {
            let (has, needs) = (std::mem::take(&mut self.leaders).len(), self.partitions);
            return Err(Refusal::ForNow(anyhow!(
                "this consumer spreads its volumes over {needs} partitions, and the topic has \
                 only {has}; add partitions, or start a new consumer"
            )));
        }
        let mut shares = BTreeMap::<_, (Option<Route>, Vec<Message>)>::new();
        for message in messages.drain(..) {
            let leader = self.leaders[self.partition(&message) as usize].as_ref();
            let kept = || (leader.and_then(|it| self.routes.remove(it)), Vec::new());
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
                Ok((leader, route, rest)) => {
                    self.routes.insert(leader, route);
                    self.rests_until = self.rests_until.max(Instant::now() + rest.min(REST_MAX));
                }
                Err(refused) => _ = refusal.get_or_insert(refused),
            }
        }
        refusal.map_or(Ok(()), Err).inspect_err(|_| self.leaders.clear())
    }

    /// The topic's count at the first request, unless [`Kafka::keep_to`] has set another.
    pub(super) fn partitions(&self) -> u32 {
        self.partitions
    }

    pub(super) fn keep_to(&mut self, partitions: u32) {
        assert!(partitions > 0, "a consumer stores no count of 0");
        self.partitions = partitions;
    }

    fn partition(&self, message: &Message) -> i32 {
        (xxh3_64(message.volume.as_str().as_bytes()) % u64::from(self.partitions)) as i32
    }

    async fn find_leaders(&mut self) -> Result<(), Refusal> {
        self.leaders = self.brokers.find_leaders(&self.topic, &self.access).await?;
        if self.partitions == 0 {
            self.partitions = self.leaders.len() as u32;
        }
        Ok(())
    }

    /// Sends a leader the first of its messages, and removes those that it confirms. Those of a
    /// partition that refuses come first then. Gives the rest that the broker asks for.
    async fn produce(
        &self,
        leader: Option<&Address>,
        kept: Option<Route>,
        share: &mut Vec<Message>,
        bytes_max: usize,
    ) -> Result<(Address, Route, Duration), Refusal> {
        let leader =
            leader.context("Kafka has a partition without a leader").map_err(Refusal::ForNow)?;
        let count = count_within(share, bytes_max);
        let request = self.request(&share[..count]).map_err(Refusal::ForGood)?;
        let (answer, route) = match kept {
            Some(kept) => match self.ask(kept, &request).await {
                // Kafka closes a connection that is idle, or whose login has aged.
                Err(Refusal::ForNow(_) | Refusal::HungUp(_)) => {
                    self.ask(Route::open(leader, &self.access).await?, &request).await?
                }
                answer => answer?,
            },
            None => self.ask(Route::open(leader, &self.access).await?, &request).await?,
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
        verdict.map(|()| (leader.clone(), route, rest))
    }

    async fn ask(
        &self,
        mut route: Route,
        request: &ProduceRequest,
    ) -> Result<(ProduceResponse, Route), Refusal> {
        if route.checked_at.is_none_or(|at| at.elapsed() > POLICY_AGE_MAX) {
            policy::check_topic(&mut route.connection, &self.topic).await?;
            route.checked_at = Some(Instant::now());
        }
        match route.connection.call(request, PRODUCE_VERSION).await {
            Err(Refusal::ForNow(error)) => Err(Refusal::HungUp(error)),
            answer => Ok((answer?, route)),
        }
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
            let options = RecordEncodeOptions { version: 2, compression: self.compression };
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

fn tls(settings: &StreamSettings) -> Result<TlsConnector> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(match settings.authorities()? {
        Some(pem) => CertificateDer::pem_slice_iter(&pem).collect::<Result<_, _>>()?,
        None => rustls_native_certs::load_native_certs().certs,
    });
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = rustls::ClientConfig::builder_with_provider(provider);
    let builder = builder.with_safe_default_protocol_versions()?;
    Ok(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into())
}
