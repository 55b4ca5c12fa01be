//! Keeps each volume in one of Kafka's partitions, by storing their count with the consumer.
//!
//! Readers get partitions in any order, and drop a row that is older than the last of its volume.
//! So if a volume moved when the topic gained partitions, they would drop rows that they never had.

use std::time::Duration;

use anyhow::{Result, anyhow};
use fencepost_client::{Client, Error, ErrorKind};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{Settings, Target};

const OFFER_GAP: Duration = Duration::from_secs(5);

/// Has the target keep to the consumer's count. A consumer without one, as of 0.6, takes the
/// topic's. Gives that count. A web hook has none.
pub async fn fix(
    settings: &Settings,
    client: &Client,
    consumer: &str,
    target: &mut Target,
    interrupted: &CancellationToken,
) -> Result<Option<u32>> {
    let Target::Kafka(kafka) = target else { return Ok(None) };
    let offered = kafka.partitions();
    let store = async || client.fix_partitions(consumer, offered).await.map_err(explain);
    let Some(stored) = settings.persist(interrupted, store).await? else { return Ok(None) };
    if stored < offered {
        tracing::info!(
            "The topic has {offered} partitions. This consumer keeps to the first {stored}, so \
             that each volume's rows stay in order."
        );
    }
    kafka.keep_to(stored);
    Ok(Some(stored))
}

/// Offers the count again and again. If the consumer is removed, the sink's next save makes it anew,
/// and a restart must not find that one without a count. It ends only if another count is stored.
pub async fn keep(client: &Client, consumer: &str, count: Option<u32>) -> anyhow::Error {
    let Some(count) = count else { return std::future::pending().await };
    loop {
        sleep(OFFER_GAP).await;
        // The feed reports an outage, and the next offer makes up for this one.
        if let Ok(stored) = client.fix_partitions(consumer, count).await
            && stored != count
        {
            return anyhow!(
                "the consumer was removed, and another sink now spreads its volumes over {stored} \
                 partitions, where this one used {count}; readers may have dropped rows, so start \
                 again with a new consumer and --snapshot"
            );
        }
    }
}

/// A node of 0.6 lacks the call, which to the client looks like a node that fails.
fn explain(error: Error) -> Error {
    let why = "cannot store the count of partitions, which needs a node of release 0.7 or later";
    match error.kind() {
        ErrorKind::Unavailable(cause) => ErrorKind::Unavailable(format!("{why}: {cause}")).into(),
        _ => error,
    }
}
