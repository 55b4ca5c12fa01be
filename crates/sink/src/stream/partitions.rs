//! Keeps each volume in one of Kafka's partitions, by storing their count with the consumer.
//!
//! Readers get partitions in any order, and drop a row that is older than the last of its volume.
//! So if a volume moved when the topic gained partitions, they would drop rows that they never had.

use anyhow::Result;
use fencepost_client::{Client, Error, ErrorKind};
use tokio_util::sync::CancellationToken;

use super::{Settings, Target};

/// Has the target keep to the consumer's count. A consumer without one, as of 0.6, takes the
/// topic's. A web hook has none.
pub async fn fix(
    settings: &Settings,
    client: &Client,
    consumer: &str,
    target: &mut Target,
    interrupted: &CancellationToken,
) -> Result<()> {
    let Target::Kafka(kafka) = target else { return Ok(()) };
    let offered = kafka.partitions();
    let store = async || client.fix_partitions(consumer, offered).await.map_err(explain);
    let Some(stored) = settings.persist(interrupted, store).await? else { return Ok(()) };
    if stored < offered {
        tracing::info!(
            "The topic has {offered} partitions. This consumer keeps to the first {stored}, so \
             that each volume's rows stay in order."
        );
    }
    kafka.keep_to(stored);
    Ok(())
}

/// A node of 0.6 lacks the call, which to the client looks like a node that fails.
fn explain(error: Error) -> Error {
    let why = "cannot store the count of partitions, which needs a node of release 0.7 or later";
    match error.kind() {
        ErrorKind::Unavailable(cause) => ErrorKind::Unavailable(format!("{why}: {cause}")).into(),
        _ => error,
    }
}
