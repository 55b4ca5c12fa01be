//! The heads against which cursors are measured.

use std::collections::{BTreeMap, BTreeSet};

use fencepost_core::{Error, Head, Result, VolumeName};
use fencepost_service::{At, Service};
use futures::{StreamExt, TryStreamExt, stream};

/// Up to this many heads are asked for at once. For more, a listing is cheaper.
const PARALLEL_HEADS: usize = 64;
const LIST_LIMIT: usize = 1000;

/// Fresh heads of `volumes`: 0 for one that never existed, and its deletion for a deleted one.
///
/// Those two have no time.
pub async fn heads(
    service: &dyn Service,
    mut volumes: BTreeSet<VolumeName>,
) -> Result<BTreeMap<VolumeName, Head>> {
    let mut heads = BTreeMap::new();
    let mut unlisted = Vec::new();
    while volumes.len() > PARALLEL_HEADS {
        // Each page of the listing starts at a wanted volume, so gaps cost nothing.
        let start = volumes.pop_first().expect("there are many");
        let page = service.list("", start.as_str(), LIST_LIMIT).await?;
        unlisted.push(start);
        if page.is_empty() {
            break;
        }
        for (volume, head) in page {
            while volumes.first().is_some_and(|wanted| *wanted < volume) {
                unlisted.extend(volumes.pop_first());
            }
            if volumes.remove(&volume) {
                heads.insert(volume, head);
            }
        }
    }
    unlisted.extend(volumes);
    let asked = stream::iter(unlisted).map(|volume| async move {
        match service.head(&volume, At::Head).await {
            Ok(head) => Ok((volume, head)),
            Err(Error::NoSuchVolume { head: lsn, .. }) => {
                Ok((volume, Head { lsn, ..Head::default() }))
            }
            Err(error) => Err(error),
        }
    });
    heads.extend(asked.buffered(PARALLEL_HEADS).try_collect::<Vec<_>>().await?);
    Ok(heads)
}
