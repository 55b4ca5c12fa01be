//! Reads of one state of a volume.

use fencepost_core::limits::READ_PAGES_MAX;
use fencepost_proto::{self as proto, HeadRequest, ReadRequest, call};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Client, Cursor, ErrorKind, Head, Lsn, PAGE_BYTES, Page, PageNo, Result, Timestamp, VolumeName,
};
use crate::{error::Fault, retries::Tries, session::Reply};

/// Reads of 2 MiB that one call keeps going, which hides the bucket's latency.
pub const READS_IN_FLIGHT_MAX: usize = 24;
/// A larger read stays off the session, where transactions would wait behind it.
pub const SESSION_READ_PAGES_MAX: usize = 64;

/// Which state of a volume to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum At {
    /// At least every commit acknowledged before the call.
    Head,
    /// Exactly this LSN.
    Lsn(Lsn),
    /// The last commit at or before this time.
    Time(Timestamp),
}

/// A volume as of one LSN. It never changes, and holds nothing on the nodes.
///
/// If a bucket is put back from a copy that lacks this state, reads fail.
#[derive(Clone, Debug)]
pub struct Snapshot {
    client: Client,
    volume: VolumeName,
    head: Head,
}

impl Client {
    /// The volume's latest state, with every commit acknowledged before the call.
    pub async fn head(&self, volume: &str) -> Result<Head> {
        Ok(self.snapshot(volume, At::Head).await?.head)
    }

    /// Fixes a state of the volume, to read from.
    pub async fn snapshot(&self, volume: &str, at: At) -> Result<Snapshot> {
        let name = volume.parse()?;
        let (lsn, time_us) = match at {
            At::Head => (None, None),
            At::Lsn(lsn) => (Some(lsn.0), None),
            At::Time(time) => (None, Some(time.0)),
        };
        let head = self.nodes.ask_within(self.nodes.tries_on(&name), |this| async move {
            let request = HeadRequest { volume: volume.into(), lsn, time_us };
            match this.session_call(call::Kind::Head(request)).await? {
                Reply::Head(state) => Ok(state.try_into()?),
                _ => Err(Fault::misfit()),
            }
        });
        Ok(Snapshot { client: self.clone(), volume: name, head: head.await? })
    }

    /// Pages of one state, in the order asked for, with that state.
    pub async fn read(&self, volume: &str, at: At, pages: &[PageNo]) -> Result<(Head, Vec<Page>)> {
        match at {
            At::Head if pages.len() <= READ_PAGES_MAX => self.read_once(volume, None, pages).await,
            At::Lsn(lsn) if pages.len() <= READ_PAGES_MAX => {
                self.read_once(volume, Some(lsn), pages).await
            }
            _ => {
                let snapshot = self.snapshot(volume, at).await?;
                Ok((snapshot.head, snapshot.read_many(pages).await?))
            }
        }
    }

    async fn read_once(
        &self,
        volume: &str,
        lsn: Option<Lsn>,
        pages: &[PageNo],
    ) -> Result<(Head, Vec<Page>)> {
        let lsn = lsn.map(|lsn| lsn.0);
        let (name, deadline) = (volume.parse()?, self.nodes.deadline());
        let request = || ReadRequest { volume: volume.into(), lsn, pages: pages.to_vec() };
        let tries = |deadline| Tries::new(deadline, Some(&name));
        if pages.len() > SESSION_READ_PAGES_MAX {
            let read = |deadline| self.nodes.read_large(tries(deadline), request());
            return Box::pin(self.nodes.large_reads.admit(deadline, read)).await;
        }
        let read = self.nodes.ask_within(tries(deadline), |this| async move {
            match this.session_call(call::Kind::Read(request())).await? {
                Reply::Read(reply) => checked_reply(reply, pages.len()),
                _ => Err(Fault::misfit()),
            }
        });
        read.await
    }
}

impl Snapshot {
    pub(crate) fn of(client: Client, volume: VolumeName, head: Head) -> Self {
        Self { client, volume, head }
    }

    /// The state's LSN, size, checksum and time.
    pub fn head(&self) -> &Head {
        &self.head
    }

    /// The last commit included.
    pub fn lsn(&self) -> Lsn {
        self.head.lsn
    }

    /// The volume's size.
    pub fn page_count(&self) -> u32 {
        self.head.page_count
    }

    /// One page. A page past the end is [`ErrorKind::NoSuchPage`].
    pub async fn read(&self, page: PageNo) -> Result<Page> {
        Ok(self.read_batch(&[page]).await?.remove(0))
    }

    /// Any number of pages, in the order asked for.
    pub async fn read_many(&self, pages: &[PageNo]) -> Result<Vec<Page>> {
        if pages.len() <= READ_PAGES_MAX {
            return self.read_batch(pages).await;
        }
        let batches: Vec<_> = pages.chunks(READ_PAGES_MAX).map(<[_]>::to_vec).collect();
        self.read_ahead(batches).try_concat().await
    }

    /// Every page in order, in batches. It goes on through another node if one fails.
    pub fn export(&self) -> impl Stream<Item = Result<Vec<Page>>> + Send + Unpin + use<> {
        let end = self.page_count();
        let starts = (0..end).step_by(READ_PAGES_MAX);
        let batch = move |start: PageNo| (start..end.min(start + READ_PAGES_MAX as u32)).collect();
        self.read_ahead(starts.map(batch).collect())
    }

    /// Each read is a task, so that its time limit does not run while the caller is busy.
    fn read_ahead(
        &self,
        batches: Vec<Vec<PageNo>>,
    ) -> impl Stream<Item = Result<Vec<Page>>> + Send + Unpin + use<> {
        let snapshot = self.clone();
        let reads = stream::iter(batches).map(move |pages| {
            let snapshot = snapshot.clone();
            AbortOnDropHandle::new(tokio::spawn(async move { snapshot.read_batch(&pages).await }))
        });
        reads.buffered(READS_IN_FLIGHT_MAX).map(|read| {
            read.unwrap_or_else(|error| Err(ErrorKind::Unavailable(error.to_string()).into()))
        })
    }

    async fn read_batch(&self, pages: &[PageNo]) -> Result<Vec<Page>> {
        let (state, pages) =
            self.client.read_once(self.volume.as_str(), Some(self.lsn()), pages).await?;
        Cursor::from(self.head).check(&self.volume, &state)?;
        Ok(pages)
    }
}

/// The state and the pages in the answer to a read of so many.
pub fn checked_reply(reply: proto::ReadReply, count: usize) -> Result<(Head, Vec<Page>), Fault> {
    Ok((proto::state(reply.state)?, check_pages(reply.pages, count)?))
}

/// Checks that an answer holds as many whole pages as were asked for.
pub fn check_pages(pages: Vec<Page>, count: usize) -> Result<Vec<Page>, Fault> {
    let fits = pages.len() == count && pages.iter().all(|page| page.len() == PAGE_BYTES);
    if fits { Ok(pages) } else { Err(Fault::misfit()) }
}
