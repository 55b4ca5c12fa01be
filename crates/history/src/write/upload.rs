//! Streams a large commit's writes to the bucket, where they stay for good.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fencepost_bucket::Pace;
use fencepost_core::{
    Bulk, ContentHasher, Error, Lsn, PageNo, Result, Tenure, VolumeName, Write, check_writes,
};
use futures::stream::{BoxStream, FuturesOrdered};
use futures::{FutureExt, StreamExt, TryStreamExt, channel::oneshot};
use parking_lot::Mutex;

use crate::History;
use crate::format::{Layout, ObjectId, Piece, Role, Row, RowBlock, frame};

/// The parts sent so far. Unless they are taken out, they are deleted when the upload and all its
/// puts have ended, also if the upload was dropped halfway.
struct Unclaimed {
    history: History,
    parts: Mutex<Vec<ObjectId>>,
}

impl Drop for Unclaimed {
    fn drop(&mut self) {
        let parts = std::mem::take(self.parts.get_mut());
        if !parts.is_empty() {
            self.history.delete_later(parts);
        }
    }
}

struct Upload {
    unclaimed: Arc<Unclaimed>,
    /// The next part's.
    object: ObjectId,
    rows: Vec<Row>,
    weight_bytes: usize,
    /// One past the last page of the parts sent.
    sent_end: PageNo,
    sending: FuturesOrdered<oneshot::Receiver<Result<Vec<Piece>>>>,
    layout: Vec<Vec<Piece>>,
}

/// The nonce with that first byte.
pub fn marked(nonce: u64, volume: &VolumeName) -> u64 {
    const MARK: u64 = 0xff << 56;
    (nonce & !MARK) | (xxhash_rust::xxh3::xxh3_64(volume.as_str().as_bytes()) & MARK)
}

impl History {
    /// Stores writes, which must ascend by page and offset, for a commit in `tenure`.
    pub async fn upload(
        &self,
        volume: &VolumeName,
        tenure: Tenure,
        writes: BoxStream<'static, Result<Vec<Write>>>,
    ) -> Result<Bulk> {
        self.upload_as(volume, (tenure, self.upload_nonce(volume)), writes).await
    }

    /// Draws a nonce whose first byte goes by the volume, as nothing else in an upload tells whose it is.
    pub fn upload_nonce(&self, volume: &VolumeName) -> u64 {
        marked(self.store().host().random(), volume)
    }

    /// [`Self::upload`] under a nonce that the caller has drawn.
    pub async fn upload_as(
        &self,
        volume: &VolumeName,
        (tenure, nonce): (Tenure, u64),
        mut writes: BoxStream<'static, Result<Vec<Write>>>,
    ) -> Result<Bulk> {
        let object = ObjectId { shard: volume.shard(), tenure, nonce, role: Role::Upload(0) };
        let mut upload = Upload::new(self, object);
        let mut content = ContentHasher::default();
        let mut runs: Vec<Range<PageNo>> = Vec::new();
        let mut last: Option<Write> = None;
        while let Some(batch) = writes.try_next().await? {
            check_writes(&batch)?;
            check_writes(&Vec::from_iter(last.iter().chain(batch.first()).cloned()))?;
            last = batch.last().cloned().or(last);
            for write in batch {
                content.add(&write);
                match runs.last_mut().filter(|run| run.end >= write.page) {
                    Some(run) => run.end = write.page + 1,
                    None => runs.push(write.page..write.page + 1),
                }
                upload.add(write).await?;
            }
        }
        let layout = upload.finish().await?;
        Ok(Bulk {
            tenure,
            nonce: object.nonce,
            pages: runs.into(),
            content: content.finish(),
            layout,
        })
    }

    /// Deletes an upload that will never be committed. A later sweep finds what this misses.
    pub async fn discard(&self, volume: &VolumeName, bulk: &Bulk) {
        let parts = Layout::of(volume, bulk).map(|layout| layout.parts().collect::<Vec<_>>());
        if let Err(error) = self.delete(&parts.unwrap_or_default()).await {
            tracing::warn!(%volume, %error, "an unused upload stays until a later sweep");
        }
    }
}

impl Upload {
    fn new(history: &History, object: ObjectId) -> Self {
        Self {
            unclaimed: Arc::new(Unclaimed { history: history.clone(), parts: Mutex::default() }),
            object,
            rows: Vec::new(),
            weight_bytes: 0,
            sent_end: 0,
            sending: FuturesOrdered::new(),
            layout: Vec::new(),
        }
    }

    async fn add(&mut self, write: Write) -> Result<()> {
        let full = self.weight_bytes >= self.unclaimed.history.tuning.part_bytes;
        if full && self.rows.last().is_some_and(|row| row.page != write.page) {
            self.send_part().await;
            while let Some(Some(sent)) = self.sending.next().now_or_never() {
                self.record(sent)?;
            }
        }
        let row = Row::new(Lsn::EMPTY, write);
        self.weight_bytes += row.weight_bytes();
        self.rows.push(row);
        Ok(())
    }

    async fn finish(mut self) -> Result<Bytes> {
        self.send_part().await;
        while let Some(sent) = self.sending.next().await {
            self.record(sent)?;
        }
        self.unclaimed.parts.lock().clear();
        Ok(Layout::encode(&self.layout))
    }

    fn record(&mut self, sent: Result<Result<Vec<Piece>>, oneshot::Canceled>) -> Result<()> {
        self.layout.push(sent.map_err(|_| Error::Unavailable("the node is stopping".into()))??);
        Ok(())
    }

    async fn send_part(&mut self) {
        let Some(end) = self.rows.last().map(|row| row.page + 1) else { return };
        let unclaimed = self.unclaimed.clone();
        let room = unclaimed.history.budget().upload_part().await;
        let number = (self.layout.len() + self.sending.len()) as u32;
        let object = ObjectId { role: Role::Upload(number), ..self.object };
        let rows = std::mem::take(&mut self.rows);
        let start = std::mem::replace(&mut self.sent_end, end);
        self.weight_bytes = 0;
        unclaimed.parts.lock().push(object);
        let (done, sent) = oneshot::channel();
        self.sending.push_back(sent);
        self.unclaimed.history.store().host().detach(async move {
            let history = &unclaimed.history;
            let block_bytes = history.tuning.long_block_bytes();
            let (bytes, pieces) =
                history.budget().compute(move || seal(object, &rows, start, block_bytes)).await;
            drop(done.send(history.put(object, bytes, Pace::default()).await.map(|()| pieces)));
            drop(room);
        });
    }
}

/// Frames the rows of one part. No page spans two blocks.
fn seal(
    object: ObjectId,
    mut rows: &[Row],
    mut end: PageNo,
    block_bytes: usize,
) -> (Bytes, Vec<Piece>) {
    let mut part = Vec::with_capacity(rows.iter().map(Row::weight_bytes).sum());
    let mut pieces = Vec::new();
    while !rows.is_empty() {
        let mut weight_bytes = 0;
        let last = rows.windows(2).position(|pair| {
            weight_bytes += pair[0].weight_bytes();
            weight_bytes >= block_bytes && pair[0].page != pair[1].page
        });
        let (block, rest) = rows.split_at(last.map_or(rows.len(), |last| last + 1));
        let frame =
            frame::append(&mut part, &RowBlock::seal(&[], block).1, object, !rest.is_empty());
        let pages = block[block.len() - 1].page + 1 - end;
        pieces.push(Piece { pages, len: frame.len, whole: block.iter().all(Row::is_whole) });
        (rows, end) = (rest, end + pages);
    }
    part.shrink_to_fit();
    (part.into(), pieces)
}
