//! Memory caches that behave the same on every run and every machine.

use std::{any::Any, hash::Hash, sync::Arc};

use bytes::Bytes;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, UnitWeighter, Weighter};
use rustc_hash::FxBuildHasher;

use crate::format::Extent;

/// What an entry costs beyond its content.
const ENTRY_BYTES: usize = 192;
/// The allocator gives anything larger than this a whole number of such units.
const UNIT_BYTES: usize = 64 << 10;
const TYPICAL_ENTRY_BYTES: usize = 64 << 10;

/// A decoded block of any kind.
pub type AnyBlock = Arc<dyn Any + Send + Sync>;

/// Decoded blocks by place and form, each with its weight in bytes.
pub type BlockCache = Cache<(Extent, u8), (AnyBlock, usize), ByBytes, FxBuildHasher>;
/// Stored bytes as they are.
pub type ByteCache = Cache<Extent, Bytes, ByBytes, FxBuildHasher>;
/// A small table that forgets.
pub type Memo<K, V> = Cache<K, V, UnitWeighter, FxBuildHasher>;

#[derive(Clone)]
pub struct ByBytes;

impl<K> Weighter<K, (AnyBlock, usize)> for ByBytes {
    fn weight(&self, _: &K, (_, weight_bytes): &(AnyBlock, usize)) -> u64 {
        let unit_bytes = if *weight_bytes > UNIT_BYTES { UNIT_BYTES } else { 1 };
        (ENTRY_BYTES + weight_bytes.next_multiple_of(unit_bytes)) as u64
    }
}

impl Weighter<Extent, Bytes> for ByBytes {
    fn weight(&self, _: &Extent, bytes: &Bytes) -> u64 {
        (ENTRY_BYTES + bytes.len()) as u64
    }
}

pub fn of_bytes<K: Eq + Hash, V: Clone>(bytes: usize) -> Cache<K, V, ByBytes, FxBuildHasher>
where
    ByBytes: Weighter<K, V>,
{
    build(1 + bytes / TYPICAL_ENTRY_BYTES, bytes, ByBytes)
}

pub fn memo<K: Eq + Hash, V: Clone>(entries: usize) -> Memo<K, V> {
    build(entries, entries, UnitWeighter)
}

fn build<K: Eq + Hash, V: Clone, W: Weighter<K, V> + Clone>(
    entries: usize,
    weight: usize,
    weighter: W,
) -> Cache<K, V, W, FxBuildHasher> {
    let options = OptionsBuilder::new()
        .estimated_items_capacity(entries)
        .weight_capacity(weight as u64)
        .shards(1)
        // What was read ahead waits among the entries that have not been used yet.
        .hot_allocation(0.3)
        .build()
        .expect("both capacities are given");
    Cache::with_options(options, weighter, FxBuildHasher, DefaultLifecycle::default())
}
