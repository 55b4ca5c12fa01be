//! Shows that a manifest is from before a move, when the receiver's manifest cannot.
//!
//! Before a lane gives shards away, it leaves a *notice* in the receiver's folder. The notice's key
//! has the counter of the manifest that is to record the transfer, so a listing is enough to read it.
//! The transfer may never be made. So a notice proves no damage, and only makes an earlier manifest wait
//! for the receiver's.

use fencepost_bucket::{Listed, Store, envelope};
use fencepost_core::{Lane, Result};

use crate::Manifest;

const NOTICE: &str = "A lane was about to give shards to this one.\n";
/// Nodes that write an earlier format leave no notices.
const FIRST_FORMAT: u16 = 4;

/// Must succeed before the next write of `giver` records a transfer to `receiver`.
pub async fn give_notice(store: &Store, giver: &Manifest, receiver: Lane) -> Result<()> {
    let (from, counter) = (giver.lane, giver.counter + 1);
    let key = format!("{}{from}-{counter:020}", folder(receiver));
    drop(store.create(&key, NOTICE.into()).await?);
    let own = store.clone();
    store.host().detach(async move {
        let listed = own.list(&folder(receiver)).await.unwrap_or_default();
        let earlier = notices(from, receiver, &listed).filter(|(other, _)| *other < counter);
        drop(own.delete(&Vec::from_iter(earlier.map(|(_, key)| key.clone()))).await);
    });
    Ok(())
}

/// Whether a later manifest than `own` may have given shards to `other`. `listed` is all under
/// `lanes/`.
pub(crate) async fn may_have_given(
    store: &Store,
    own: &Manifest,
    other: Lane,
    listed: &[Listed],
) -> Result<bool> {
    if notices(own.lane, other, listed).any(|(counter, _)| counter > own.counter) {
        return Ok(true);
    }
    let key = Manifest::key(own.lane);
    let Some(stored) = store.get(&key).await? else { return Ok(false) };
    Ok(envelope::version(&key, &stored.bytes)? < FIRST_FORMAT)
}

/// The counters and keys of one giver's notices.
fn notices(from: Lane, to: Lane, listed: &[Listed]) -> impl Iterator<Item = (u64, &String)> {
    let start = format!("{}{from}-", folder(to));
    listed
        .iter()
        .filter_map(move |Listed { key, .. }| Some((key.strip_prefix(&start)?.parse().ok()?, key)))
}

fn folder(of: Lane) -> String {
    format!("lanes/{of}/given/")
}
