//! Produces rows to a Kafka topic.
//!
//! A volume has one partition, and a partition has one request under way. So a retry can repeat rows,
//! but no row comes for the first time ahead of an earlier one.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::{join_all, try_join_all};
use rskafka::client::error::{Error, ProtocolError};
use rskafka::client::partition::{Compression, PartitionClient, UnknownTopicHandling};
use rskafka::client::{ClientBuilder, Credentials, SaslConfig};
use rskafka::{BackoffConfig, chrono::DateTime, record::Record};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use xxhash_rust::xxh3::xxh3_64;

use super::sender::{Refusal, count_within, in_time};
use super::{Message, Options};

const USUAL_PORT: u16 = 9092;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Mechanism {
    Plain,
    #[value(name = "scram-sha-256")]
    ScramSha256,
    #[value(name = "scram-sha-512")]
    ScramSha512,
}

pub struct Kafka {
    brokers: Vec<String>,
    topic: String,
    tls: Option<Arc<rustls::ClientConfig>>,
    sasl: Option<SaslConfig>,
    /// Empty until it has connected, and after any failure.
    partitions: Vec<PartitionClient>,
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
        let with_port = |broker: &str| match broker.rsplit_once(':') {
            Some((_, port)) if !port.ends_with(']') => {
                port.parse::<u16>().with_context(|| format!("{broker} has no valid port"))?;
                anyhow::Ok(broker.trim().to_owned())
            }
            _ => Ok(format!("{}:{USUAL_PORT}", broker.trim())),
        };
        let login = options.sasl_user.clone().zip(options.sasl_password.clone());
        let sasl = options.sasl.zip(login).map(|(mechanism, (user, password))| {
            let credentials = Credentials::new(user, password);
            match mechanism {
                Mechanism::Plain => SaslConfig::Plain(credentials),
                Mechanism::ScramSha256 => SaslConfig::ScramSha256(credentials),
                Mechanism::ScramSha512 => SaslConfig::ScramSha512(credentials),
            }
        });
        Ok(Self {
            brokers: brokers.split(',').map(with_port).collect::<Result<_>>()?,
            topic: topic.into(),
            tls: has_tls.then(|| tls(options)).transpose()?,
            sasl,
            partitions: Vec::new(),
        })
    }

    /// Removes the messages that all replicas in sync have confirmed.
    pub(super) async fn send(
        &mut self,
        messages: &mut Vec<Message>,
        bytes_max: usize,
    ) -> Result<(), Refusal> {
        if self.partitions.is_empty() {
            self.partitions = in_time(self.connect()).await?;
        }
        let mut shares = Vec::from_iter(self.partitions.iter().map(|it| (it, Vec::new())));
        for message in messages.drain(..) {
            let number = xxh3_64(message.volume.as_str().as_bytes()) % shares.len() as u64;
            shares[number as usize].1.push(message);
        }
        shares.retain(|(_, share)| !share.is_empty());
        let sends = shares.into_iter().map(async |(partition, mut share)| {
            let count = count_within(&share, bytes_max);
            let sent = in_time(produce(partition, &share[..count])).await;
            (sent.map(|()| drop(share.drain(..count))), share)
        });
        let mut outcomes = join_all(sends).await;
        outcomes.sort_by_key(|(sent, _)| sent.is_ok());
        let (sent, left): (Vec<_>, Vec<_>) = outcomes.into_iter().unzip();
        messages.extend(left.into_iter().flatten());
        let sent: Result<(), _> = sent.into_iter().collect();
        sent.inspect_err(|_| self.partitions.clear())
    }

    async fn connect(&self) -> Result<Vec<PartitionClient>, Refusal> {
        // The client would otherwise retry for ever, and say nothing.
        let brief = BackoffConfig { deadline: Some(Duration::ZERO), ..BackoffConfig::default() };
        let mut builder =
            ClientBuilder::new(self.brokers.clone()).client_id("fencepost").backoff_config(brief);
        builder = self.tls.iter().cloned().fold(builder, ClientBuilder::tls_config);
        builder = self.sasl.iter().cloned().fold(builder, ClientBuilder::sasl_config);
        let client = builder.build().await.map_err(refusal)?;
        let mut topics = client.list_topics().await.map_err(refusal)?.into_iter();
        let Some(topic) = topics.find(|topic| topic.name == self.topic) else {
            let topic = &self.topic;
            let error = anyhow!("Kafka has no topic {topic} that this user may see; create it");
            return Err(Refusal::ForGood(error));
        };
        let open =
            |number| client.partition_client(&self.topic, number, UnknownTopicHandling::Error);
        try_join_all((0..topic.partitions.len().max(1) as i32).map(open)).await.map_err(refusal)
    }
}

async fn produce(partition: &PartitionClient, messages: &[Message]) -> Result<(), Refusal> {
    // With its commit's time, an old row could pass the topic's retention at once.
    let timestamp = DateTime::from_timestamp_nanos(jiff::Timestamp::now().as_nanosecond() as i64);
    let record = |message: &Message| Record {
        key: Some(message.key.clone()),
        value: Some(message.value.clone()),
        headers: BTreeMap::new(),
        timestamp,
    };
    let records = messages.iter().map(record).collect();
    partition.produce(records, Compression::Zstd).await.map(drop).map_err(refusal)
}

fn refusal(error: Error) -> Refusal {
    use ProtocolError::*;
    // Its text has its causes already.
    let told = anyhow!("Kafka: {error}");
    match error {
        Error::ServerError { protocol_error, .. } => match protocol_error {
            MessageTooLarge | RecordListTooLarge => Refusal::TooLarge,
            TopicAuthorizationFailed | InvalidRecord | UnsupportedCompressionType => {
                Refusal::ForGood(told)
            }
            _ => Refusal::ForNow(told),
        },
        _ => Refusal::of_connection(told),
    }
}

fn tls(options: &Options) -> Result<Arc<rustls::ClientConfig>> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(match options.authorities()? {
        Some(pem) => CertificateDer::pem_slice_iter(&pem).collect::<Result<_, _>>()?,
        None => rustls_native_certs::load_native_certs().certs,
    });
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = rustls::ClientConfig::builder_with_provider(provider);
    let builder = builder.with_safe_default_protocol_versions()?;
    Ok(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()))
}
