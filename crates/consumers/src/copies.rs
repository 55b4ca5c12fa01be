//! Judges a copy of a consumer, such as a backup's.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

use bytes::Bytes;
use fencepost_bucket::envelope::Stored;
use fencepost_core::Result;

use crate::record::{Record, spilled::Spill};
use crate::spills::{missing_spill, spill_key};
use crate::{Oldest, Standing, cell::Stamped};

/// Whether the consumer at `key` would need history from before `oldest`. Its spills are in `objects`.
pub fn has_fallen_behind(
    key: &str,
    objects: &BTreeMap<String, Bytes>,
    oldest: &Oldest,
) -> Result<bool> {
    let Some(bytes) = objects.get(key) else { return Ok(false) };
    let mut record = Stamped::<Record>::open(key, bytes)?.value;
    for (&shard, &id) in &record.spilled.ids {
        let key = spill_key(key, shard, id);
        let spill = Spill::open(&key, objects.get(&key).ok_or_else(|| missing_spill(&key))?)?;
        record.spilled.loaded.insert(shard, Arc::new(spill));
    }
    let Some(packed) = record.into_packed() else { return Ok(false) };
    let Standing { cursors, prefixes, .. } = packed.unpack();
    let mut followed = prefixes.iter().flat_map(|prefix| {
        let later = oldest.range::<str, _>((Bound::Included(prefix.as_str()), Bound::Unbounded));
        later.take_while(move |(volume, _)| volume.as_str().starts_with(prefix))
    });
    Ok(cursors.iter().any(|(volume, at)| oldest.get(volume).is_some_and(|lsn| at < lsn))
        || followed.any(|(volume, _)| !cursors.contains_key(volume)))
}
