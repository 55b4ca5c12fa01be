//! Moving many pages, in bounded memory.

use std::{borrow::Borrow, sync::Arc, time::Duration};

use fencepost_core::{Error, Lsn, PAGE_BYTES, PageNo, PageSet, Result, VolumeName, Write};
use fencepost_service::{At, Service};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, future::join_all};
use tokio::{runtime::Handle, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use super::jobs::persist;
use crate::bounds::Hold;

/// A scan reads 1 MiB at a time, which also keeps a gRPC message small.
const SCAN_PAGES: usize = 256;
/// Enough to pass 200 MiB/s when each read takes a round trip to the bucket.
const SCAN_AHEAD: usize = 24;
/// Well within the time of one read, even if the next wave is twice as large.
const QUICK_WAVE: Duration = Duration::from_secs(1);

/// Runs `work` on a task of its own, so that it holds nothing up if its stream is not read.
pub fn detached<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> {
    detached_on(&Handle::current(), work)
}

/// The same on the threads of `runtime`.
pub fn detached_on<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    runtime: &Handle,
    work: F,
) -> impl Future<Output = Result<T>> + use<T, F> {
    AbortOnDropHandle::new(runtime.spawn(work))
        .map(|joined| joined.unwrap_or_else(|cause| Err(Error::Unavailable(cause.to_string()))))
}

/// The same, unless its first step, which runs here, is all that it needs.
pub async fn now_or_on<T: Send + 'static>(
    runtime: &Handle,
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let mut work = Box::pin(work);
    let done = {
        let _context = runtime.enter();
        (&mut work).now_or_never()
    };
    match done {
        Some(done) => done,
        None => detached_on(runtime, work).await,
    }
}

/// A set's pages in order, at most `size` at a time.
pub fn chunks(pages: PageSet, size: usize) -> impl Iterator<Item = Vec<PageNo>> {
    let mut pages = Vec::from(pages.runs()).into_iter().flatten();
    std::iter::from_fn(move || Some(Vec::from_iter(pages.by_ref().take(size))))
        .take_while(|chunk| !chunk.is_empty())
}

/// Whole pages as of `lsn`, as the writes that would produce them.
pub async fn images(
    service: Arc<dyn Service>,
    volume: VolumeName,
    lsn: Lsn,
    pages: Vec<PageNo>,
) -> Result<Vec<Write>> {
    let (_, images) = service.read(&volume, At::Lsn(lsn), &pages).await?;
    Ok(pages.into_iter().zip(images).map(|(page, data)| Write::whole(page, data)).collect())
}

/// The most memory that a scan of a volume holds.
pub fn scan_bytes(page_count: u32) -> usize {
    (page_count as usize).min(SCAN_PAGES * SCAN_AHEAD) * PAGE_BYTES
}

/// Any number of pages as of `lsn`, ascending.
pub fn scan(
    service: &Arc<dyn Service>,
    volume: &VolumeName,
    lsn: Lsn,
    pages: PageSet,
) -> BoxStream<'static, Result<Vec<Write>>> {
    let (service, volume) = (service.clone(), volume.clone());
    let read = move |chunk| detached(images(service.clone(), volume.clone(), lsn, chunk));
    stream::iter(chunks(pages, SCAN_PAGES)).map(read).buffered(SCAN_AHEAD).boxed()
}

/// [`scan`] for a job, which tries a batch again if it fails. It reads in waves, which grow while
/// they are quick. Batches share the link, so too many at once would all run out of time.
pub fn scan_persistently(
    service: &Arc<dyn Service>,
    volume: &VolumeName,
    lsn: Lsn,
    pages: PageSet,
) -> BoxStream<'static, Result<Vec<Write>>> {
    let (service, volume) = (service.clone(), volume.clone());
    let reads = chunks(pages, SCAN_PAGES).map(move |chunk| {
        let (service, volume) = (service.clone(), volume.clone());
        detached(persist(move || images(service.clone(), volume.clone(), lsn, chunk.clone())))
    });
    let waves = stream::unfold((reads, 1), async |(mut reads, size)| {
        let began = Instant::now();
        let batches = join_all(reads.by_ref().take(size)).await;
        let size = if began.elapsed() < QUICK_WAVE { size * 2 } else { size / 2 };
        (!batches.is_empty()).then(|| (stream::iter(batches), (reads, size.clamp(1, SCAN_AHEAD))))
    });
    waves.flatten().boxed()
}

/// Has `hold` wait for the client from each batch until the next is asked for.
pub fn taken_by_client<T>(
    mut batches: impl Stream<Item = T> + Unpin,
    hold: impl Borrow<Hold>,
) -> impl Stream<Item = T> {
    stream::poll_fn(move |cx| {
        let hold = hold.borrow();
        hold.work();
        let next = batches.poll_next_unpin(cx);
        if next.is_ready() {
            hold.wait();
        }
        next
    })
}

/// Has `hold` wait for the client until its last batch, for as long as that sends too little.
pub fn sent_by_client(
    mut batches: BoxStream<'static, Result<Vec<Write>>>,
    hold: Arc<Hold>,
) -> impl Stream<Item = Result<Vec<Write>>> {
    hold.wait();
    stream::poll_fn(move |cx| {
        let next = std::task::ready!(batches.poll_next_unpin(cx));
        match &next {
            Some(Ok(writes)) => {
                hold.moved(writes.iter().map(|write| size_of::<Write>() + write.data.len()).sum());
            }
            _ => hold.work(),
        }
        next.into()
    })
}
