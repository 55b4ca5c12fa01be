//! Finds the broker that leads each of the topic's partitions.
//!
//! A broker that is cut off from Kafka's controller goes on naming the leaders that it last heard
//! of, often itself. So all brokers are asked, and for each partition the highest epoch counts.

use std::{collections::BTreeSet, time::Duration};

use anyhow::anyhow;
use futures::{StreamExt, stream::FuturesUnordered};
use kafka_protocol::error::ResponseError::UnknownTopicOrPartition;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{MetadataRequest, MetadataResponse, TopicName};
use kafka_protocol::protocol::StrBytes;
use tokio::time::{Instant, timeout_at};

use super::super::sender::{ANSWER_TIME_MAX, Refusal, in_time};
use super::connection::{Access, Address, Connection, bare, check};
use super::policy;

/// The first that has the leaders' epochs.
const METADATA_VERSION: i16 = 7;
/// After the first answer the other brokers get this long, so a silent one delays little.
const OTHERS_TIME_MAX: Duration = Duration::from_secs(2);

/// What the sink knows of a cluster's brokers.
pub struct Brokers {
    /// Those of the URL.
    named: BTreeSet<Address>,
    /// Those that the last answers have listed.
    listed: BTreeSet<Address>,
    /// The cluster's id, once a broker has listed the topic. Not every broker has one.
    cluster: Option<Option<StrBytes>>,
}

/// What one broker tells of its cluster.
struct Listing {
    cluster: Option<StrBytes>,
    brokers: Vec<Address>,
    /// Each partition's leader epoch, and its leader if it has one.
    leaders: Vec<(i32, Option<Address>)>,
}

impl Brokers {
    pub fn new(named: BTreeSet<Address>) -> Self {
        Self { named, listed: BTreeSet::new(), cluster: None }
    }

    /// Each partition's leader, if it has one.
    pub async fn find_leaders(
        &mut self,
        topic: &TopicName,
        access: &Access,
    ) -> Result<Vec<Option<Address>>, Refusal> {
        let has_seen_topic = self.cluster.is_some();
        let ask = async |broker: Address| {
            let listing = listing_of(&broker, topic, access, has_seen_topic);
            (in_time(ANSWER_TIME_MAX, listing).await, broker)
        };
        let mut asked = &self.named | &self.listed;
        let mut answers = FuturesUnordered::from_iter(asked.iter().cloned().map(ask));
        let (mut listings, mut refusal) = (Vec::new(), None);
        let mut deadline = Instant::now() + 2 * ANSWER_TIME_MAX;
        while let Ok(Some((answer, broker))) = timeout_at(deadline, answers.next()).await {
            match (answer, self.named.contains(&broker)) {
                // The address of a broker that has left may be another cluster's by now.
                (Ok(it), false) if self.cluster.as_ref() != Some(&it.cluster) => {}
                (Ok(it), _) => {
                    let new = it.brokers.iter().filter(|it| asked.insert((*it).clone()));
                    answers.extend(new.cloned().map(ask));
                    deadline = deadline.min(Instant::now() + OTHERS_TIME_MAX);
                    self.cluster = Some(it.cluster.clone());
                    listings.push(it);
                }
                (Err(lasting @ Refusal::ForGood(_)), true) => refusal = Some(lasting),
                (Err(passing), true) => _ = refusal.get_or_insert(passing),
                (Err(_), false) => {}
            }
        }
        listings.retain(|it| self.cluster.as_ref() == Some(&it.cluster));
        let Some(count) = listings.iter().map(|it| it.leaders.len()).max() else {
            return Err(refusal.unwrap_or(Refusal::ForNow(anyhow!("no broker has answered"))));
        };
        self.listed = listings.iter().flat_map(|it| it.brokers.iter().cloned()).collect();
        let newest = |partition: usize| {
            let claims = listings.iter().rev().filter_map(|it| it.leaders.get(partition));
            claims.max_by_key(|(epoch, leader)| (*epoch, leader.is_some()))?.1.clone()
        };
        Ok((0..count).map(newest).collect())
    }
}

async fn listing_of(
    broker: &Address,
    topic: &TopicName,
    access: &Access,
    has_seen_topic: bool,
) -> Result<Listing, Refusal> {
    let wanted = MetadataRequestTopic::default().with_name(Some(topic.clone()));
    let request = MetadataRequest::default()
        .with_topics(Some(vec![wanted]))
        .with_allow_auto_topic_creation(false);
    let mut connection = Connection::open(broker, access).await?;
    let answer = match connection.call(&request, METADATA_VERSION).await {
        Err(Refusal::ForNow(error)) if access.sasl.is_none() && !has_seen_topic => {
            return Err(Connection::explain_hang_up(broker, access, error).await);
        }
        answer => answer?,
    };
    let Some(listing) = Listing::of(answer, topic)? else {
        let error = anyhow!("Kafka has no topic {} that this user may see; create it", topic.0);
        // A broker that is starting lacks it too.
        return Err(if has_seen_topic { Refusal::ForNow(error) } else { Refusal::ForGood(error) });
    };
    if !has_seen_topic {
        policy::check_topic(&mut connection, topic).await?;
    }
    Ok(listing)
}

impl Listing {
    /// `None` if the answer lacks the topic.
    fn of(answer: MetadataResponse, topic: &TopicName) -> Result<Option<Self>, Refusal> {
        let topic = answer.topics.iter().find(|it| it.name.as_ref() == Some(topic));
        let Some(topic) = topic.filter(|it| it.error_code != UnknownTopicOrPartition.code()) else {
            return Ok(None);
        };
        check(topic.error_code)?;
        let mut partitions = Vec::from_iter(&topic.partitions);
        partitions.sort_by_key(|it| it.partition_index);
        // With a partition missing, a new consumer would store the wrong count.
        let numbers = partitions.iter().map(|it| it.partition_index);
        if !numbers.eq(0..partitions.len().max(1) as i32) {
            return Err(Refusal::ForNow(anyhow!(
                "Kafka lists only some of the topic's partitions"
            )));
        }
        let brokers =
            answer.brokers.iter().map(|it| (it.node_id, (bare(&it.host), it.port as u16)));
        let leaders = partitions.iter().map(|partition| {
            let leader = brokers.clone().find(|(id, _)| *id == partition.leader_id);
            (partition.leader_epoch, leader.map(|(_, address)| address))
        });
        let (leaders, brokers) = (leaders.collect(), brokers.map(|it| it.1).collect());
        Ok(Some(Self { cluster: answer.cluster_id, brokers, leaders }))
    }
}
