//! Notices that an operator has skipped a commit which the target does not take.

use std::{collections::BTreeMap, time::Duration};

use fencepost_client::{Client, Gap};

use super::Message;

/// While a batch is not delivered, the sink looks this often.
const LOOK_GAP: Duration = Duration::from_secs(5);

/// Ends once the consumer has skipped the commit of one of these messages.
pub fn until_skipped<'a>(
    client: &'a Client,
    consumer: &'a str,
    messages: &[Message],
) -> impl Future<Output = ()> + use<'a> {
    let commits = messages.chunk_by(|a, b| a.volume == b.volume).rev().map(|run| &run[0]);
    let firsts =
        BTreeMap::from_iter(commits.map(|it| (it.volume.clone(), (it.lsn, it.is_snapshot))));
    async move {
        loop {
            tokio::time::sleep(LOOK_GAP).await;
            let Ok(Some(saved)) = client.consumer(consumer).await else { continue };
            // A consumer that was moved back keeps its gaps, and is due their commits again.
            let is_passed = |gap: &Gap| {
                saved.positions.iter().any(|at| at.volume == gap.volume && at.after >= gap.last)
            };
            let is_meant = |gap: &Gap| match firsts.get(&gap.volume) {
                Some((snapshot, true)) => gap.last > *snapshot,
                Some((lsn, false)) => gap.last >= *lsn && is_passed(gap),
                None => false,
            };
            if saved.gaps.iter().any(is_meant) {
                return;
            }
        }
    }
}
