//! Refuses a topic that Kafka compacts.
//!
//! The request of a sink that has been replaced may arrive after its successor's. A reader drops
//! such a repeat, but compaction keeps only the last record of each key, which is then the old row.

use anyhow::anyhow;
use kafka_protocol::error::ResponseError::TopicAuthorizationFailed;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::{DescribeConfigsRequest, TopicName};

use super::super::sender::Refusal;
use super::connection::{Connection, check};

/// The oldest that Kafka 4 has.
const DESCRIBE_CONFIGS_VERSION: i16 = 1;
const TOPIC_RESOURCE: i8 = 2;
const POLICY: &str = "cleanup.policy";

/// A broker that tells no topic's settings passes.
pub async fn check_topic(connection: &mut Connection, topic: &TopicName) -> Result<(), Refusal> {
    if !connection.knows::<DescribeConfigsRequest>() {
        return Ok(());
    }
    let resource = DescribeConfigsResource::default()
        .with_resource_type(TOPIC_RESOURCE)
        .with_resource_name(topic.0.clone())
        .with_configuration_keys(Some(vec![POLICY.into()]));
    let request = DescribeConfigsRequest::default().with_resources(vec![resource]);
    let topic = topic.as_str();
    for result in connection.call(&request, DESCRIBE_CONFIGS_VERSION).await?.results {
        if result.error_code == TopicAuthorizationFailed.code() {
            return Err(Refusal::ForGood(anyhow!(
                "this user may not see whether the topic {topic} is compacted, which would lose \
                 rows; allow it DescribeConfigs on the topic"
            )));
        }
        check(result.error_code)?;
        let policies = result.configs.iter().filter(|it| it.name.as_str() == POLICY);
        if policies.flat_map(|it| &it.value).any(|it| it.to_lowercase().contains("compact")) {
            return Err(Refusal::ForGood(anyhow!(
                "the topic {topic} is compacted, so an old row that comes again after a fault \
                 would replace a newer one for good; set its {POLICY} to delete"
            )));
        }
    }
    Ok(())
}
