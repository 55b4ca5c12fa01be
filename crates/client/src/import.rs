//! Replaces a volume with the content of a reader.

use bytes::{BufMut, BytesMut};
use fencepost_proto as proto;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::Instant;

use crate::deadline::FREE_TRANSFERS_MAX;
use crate::rewind::Rewind;
use crate::settle::{PART_BYTES, Unsaved, send_streamed};
use crate::{Client, Commit, Error, ErrorKind, Head, Lsn, Origin, PAGE_BYTES, PageNo, Result};

impl Client {
    /// Makes the first `page_count` pages of `from` the volume's whole content, in one commit and
    /// in bounded memory.
    ///
    /// If another commit gets in first, that is [`ErrorKind::Conflict`]. A reader cannot be read
    /// twice, so an import that fails is sent again only while at most 32 MiB were read.
    /// Nodes refuse an SQLite database that they would misread as [`ErrorKind::Invalid`], also one
    /// whose indexes `fencepost import` must rebuild.
    pub async fn import(
        &self,
        volume: &str,
        page_count: u32,
        from: impl AsyncRead + Unpin + Send,
    ) -> Result<Lsn> {
        self.import_on(volume, self.latest(volume).await?, page_count, from).await
    }

    /// Like [`Client::import`], but only if the head is still `before`, from [`Client::latest`]. So
    /// an import that is tried again replaces no commit that got in since its first try.
    pub async fn import_on(
        &self,
        volume: &str,
        before: Head,
        page_count: u32,
        from: impl AsyncRead + Unpin + Send,
    ) -> Result<Lsn> {
        self.send_import(volume, before, page_count, Rewind::new(from), Rewind::rewind, 0).await
    }

    /// For `fencepost import`, which has checked the database and rebuilt its indexes with this
    /// version of SQLite. A node that has the same one takes the pages as they are. `open`
    /// gives them from their start, for each sending.
    #[doc(hidden)]
    pub async fn import_checked<R: AsyncRead + Unpin + Send>(
        &self,
        volume: &str,
        before: Head,
        page_count: u32,
        open: impl Fn() -> R,
        checked_with: u32,
    ) -> Result<Lsn> {
        let reopen = |from: &mut R| {
            *from = open();
            true
        };
        self.send_import(volume, before, page_count, open(), reopen, checked_with).await
    }

    /// `rewind` takes the reader back to its start, and says whether it could.
    async fn send_import<R: AsyncRead + Unpin + Send>(
        &self,
        volume: &str,
        before: Head,
        page_count: u32,
        mut from: R,
        rewind: impl Fn(&mut R) -> bool,
        checked_with: u32,
    ) -> Result<Lsn> {
        let mut commit = Commit::new(volume, before.lsn)?
            .page_count(page_count)
            .note(Origin::IMPORT_NOTE)
            .origin(Origin::Import);
        if before.lsn != Lsn::EMPTY {
            commit = commit.base_checksum(before.checksum);
        }
        let volume = volume.parse()?;
        let request = proto::CommitRequest { checked_with, ..commit.request()? };
        let (mut tries, mut sends, mut in_doubt) = (self.nodes.tries_on(&volume), 0, false);
        let last_failure = loop {
            let (this, began) = (self.nodes.next(&tries), Instant::now());
            let parts = parts(&mut from, page_count, before);
            let fault = match send_streamed(this, request.clone(), parts).await {
                Ok(lsn) => return Ok(lsn),
                Err(fault) => fault,
            };
            in_doubt |= fault.leaves_doubt();
            sends += 1;
            if sends <= FREE_TRANSFERS_MAX {
                tries.deadline = tries.deadline.extended(began.elapsed());
            }
            if !rewind(&mut from) {
                break self.nodes.blame(this.index, Some(&volume), fault);
            }
            if let Err(last_failure) =
                self.nodes.failed(&mut tries, this.index, fault.clone()).await
            {
                break last_failure;
            }
            // Its end may never have arrived, and then only another sending settles it. All have one
            // id and one base, so at most one is saved. The log can spare the upload.
            if in_doubt {
                match self.outcome_in_log(&commit).await {
                    Ok(Some(outcome)) => return outcome,
                    Err(error) if error.kind().is_transient() => {
                        return Err(Error::unknown(commit.id, fault.into_kind(), None));
                    }
                    _ => {}
                }
            }
        };
        let unknown = || ErrorKind::OutcomeUnknown { id: commit.id.clone() };
        let mut may_learn = in_doubt;
        while may_learn {
            if let Ok(Some(outcome)) = self.outcome_in_log(&commit).await {
                return outcome;
            }
            may_learn = self.nodes.pause(&mut tries, unknown()).await.is_ok();
        }
        Err(Unsaved { in_doubt, last_failure }.into_error(commit.id, None))
    }

    /// A commit that demands the head as its base can only be the very next one.
    async fn outcome_in_log(&self, commit: &Commit) -> Result<Option<Result<Lsn>>> {
        let volume = commit.volume.as_str();
        Ok(match self.log(volume, commit.base.lsn, 1).await?.first() {
            Some(next) if next.id == commit.id.as_str() => Some(Ok(next.head.lsn)),
            Some(_) => {
                Some(Err(ErrorKind::Conflict { head: self.latest(volume).await?.lsn }.into()))
            }
            None => None,
        })
    }
}

fn parts(
    from: impl AsyncRead + Unpin,
    page_count: u32,
    before: Head,
) -> impl futures::Stream<Item = Result<Vec<proto::Write>, ErrorKind>> {
    futures::stream::try_unfold((from, 0), move |(mut from, first)| async move {
        let end = page_count.min(first + (PART_BYTES / PAGE_BYTES) as u32);
        if first == end {
            return Ok(None);
        }
        Ok(Some((read_part(&mut from, first..end, &before).await?, (from, end))))
    })
}

/// The writes for these pages. Zeros past the old end need none.
async fn read_part(
    from: &mut (impl AsyncRead + Unpin),
    pages: std::ops::Range<PageNo>,
    before: &Head,
) -> Result<Vec<proto::Write>, ErrorKind> {
    let size = pages.len() * PAGE_BYTES;
    let mut part = BytesMut::with_capacity(size).limit(size);
    while part.has_remaining_mut() {
        let why = match from.read_buf(&mut part).await {
            Ok(0) => "it ends too early".into(),
            Ok(_) => continue,
            Err(error) => error.to_string(),
        };
        return Err(ErrorKind::Invalid(format!("cannot read the pages to import: {why}")));
    }
    let mut part = part.into_inner().freeze();
    let writes =
        pages.map(|page| proto::Write { page, offset: None, data: part.split_to(PAGE_BYTES) });
    let zeros = fencepost_core::zero_page();
    Ok(writes.filter(|write| write.page < before.page_count || write.data != zeros).collect())
}
