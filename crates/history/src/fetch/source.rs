//! Where a block's bytes come from.
//!
//! Old segments and uploads come from the bucket. Young segments are what every
//! node wants after a restart, so one node, the shard's *reader*, reads them once, and hands
//! out the ranges asked for. An export does without it, or the reader would keep all that it passes.
//! Bytes that fail their checksum are read again from the bucket.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use fencepost_bucket::Store;
use fencepost_core::{Error, Result};
use futures::future::try_join_all;

use super::shard_reader::{Asker, ShardReader};
use super::span::{Reach, Span};
use super::young::{SMALL_OBJECT_BYTES, Young};
use super::{Budget, Priority, Requester, get};
use crate::format::{Extent, Role};

pub struct Source {
    pub store: Store,
    pub budget: Arc<Budget>,
    pub young: Young,
    asker: Option<Arc<Asker>>,
}

impl Source {
    pub fn new(
        store: Store,
        young_bytes: usize,
        shard_reader: Option<Arc<dyn ShardReader>>,
    ) -> Self {
        let budget = Arc::new(Budget::new(store.host().clone()));
        let young = Young::new(store.clone(), budget.clone(), young_bytes);
        let asker = shard_reader.map(|shard_reader| Asker::new(shard_reader, store.host().clone()));
        Self { store, budget, young, asker }
    }

    /// The checked frames of a span's blocks.
    pub async fn frames(&self, span: &Span, requester: Requester) -> Result<Vec<Bytes>> {
        if span.whole.object.role == Role::Young
            && let Some(bytes) = self.shared(span.whole, requester).await?
            && let Ok(frames) = span.split(&bytes)
        {
            return Ok(frames);
        }
        let gate = if requester.is_solitary { &self.budget.scans } else { &self.budget.reads };
        let read =
            |extent| gate.run(requester, extent, get(&self.store, extent, requester.priority));
        let Extent { object, offset, len } = span.whole;
        let is_small = |bytes: &u32| offset == 0 && (len..=SMALL_OBJECT_BYTES).contains(bytes);
        let Some(object_bytes) = requester.object_bytes.filter(is_small) else {
            return span.split(&read(span.whole).await?);
        };
        let all = read(Extent { len: object_bytes, ..span.whole }).await?;
        self.young.keep_small(object, &all);
        span.split(&all.slice(..all.len().min(len as usize)))
    }

    /// The checked frames of blocks that are read once, and that no cache should keep.
    ///
    /// A takeover finds a segment missing when it reads its heads, so this does not look at the copies
    /// of small objects, which any node that has served a read may have.
    pub async fn frames_once(&self, blocks: Vec<Extent>) -> Result<BTreeMap<Extent, Bytes>> {
        self.frames_unless_kept(blocks, |extent| self.young.cached(extent)).await
    }

    /// The same for a merge's input, which may have come whole with its index.
    pub async fn frames_to_merge(&self, blocks: Vec<Extent>) -> Result<BTreeMap<Extent, Bytes>> {
        let kept = |extent| self.young.cached(extent).or_else(|| self.young.of_small(extent));
        self.frames_unless_kept(blocks, kept).await
    }

    async fn frames_unless_kept(
        &self,
        blocks: Vec<Extent>,
        kept: impl Fn(Extent) -> Option<Bytes> + Copy,
    ) -> Result<BTreeMap<Extent, Bytes>> {
        let read = |span: Span| async move {
            let frames = match kept(span.whole).and_then(|bytes| span.split(&bytes).ok()) {
                Some(frames) => frames,
                None => span.split(&get(&self.store, span.whole, Priority::CatchUp).await?)?,
            };
            Ok::<_, Error>(span.blocks.into_iter().zip(frames))
        };
        let spans = Span::cover(blocks, |_| Reach::BUCKET).into_iter().map(read);
        Ok(try_join_all(spans).await?.into_iter().flatten().collect())
    }

    /// Young bytes from the reader's copy. `None` if this node should read just those itself:
    /// were every node to fetch whole chunks when a reader is slow, that would swamp the store.
    async fn shared(&self, extent: Extent, requester: Requester) -> Result<Option<Bytes>> {
        if let Some(bytes) = self.young.cached(extent).or_else(|| self.young.of_small(extent)) {
            return Ok(Some(bytes));
        }
        if requester.is_solitary {
            return Ok(None);
        }
        let Some(asker) =
            self.asker.as_ref().filter(|a| !a.shard_reader.is_here(extent.object.shard))
        else {
            return self.young.read(extent, requester.priority).await;
        };
        match asker.ask(extent, requester.priority).await {
            Some(answer @ (Ok(_) | Err(Error::Damaged { .. }))) => answer.map(Some),
            _ => Ok(None),
        }
    }
}
