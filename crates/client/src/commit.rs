//! A commit as an application puts it together.

use fencepost_core::{Attributes, Changes, Checksum, Proposal, Resize};
use fencepost_proto::CommitRequest;
use serde::{Deserialize, Serialize};

use crate::{Base, Bytes, CommitId, ErrorKind, Lsn, Origin, Result, VolumeName};
use crate::{PAGE_BYTES, PageNo, PageSet, Write};

/// A commit to send with [`Client::commit`](crate::Client::commit).
///
/// It can be serialized, so that an unknown outcome can be settled after a restart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[must_use]
pub struct Commit {
    pub(crate) volume: VolumeName,
    pub(crate) id: CommitId,
    pub(crate) base: Base,
    pub(crate) reads: Option<PageSet>,
    pub(crate) writes: Vec<Write>,
    pub(crate) resize: Resize,
    pub(crate) note: String,
    #[serde(default)]
    origin: Option<Origin>,
    /// The first mistake in building it, which is reported when it is sent.
    misfit: Option<ErrorKind>,
}

impl Commit {
    /// An empty commit with a random id, which is accepted only if `base` is the head.
    pub fn new(volume: &str, base: Lsn) -> Result<Self> {
        Ok(Self::on(volume.parse()?, base.into(), random_id()))
    }

    pub(crate) fn on(volume: VolumeName, base: Base, id: CommitId) -> Self {
        Self {
            volume,
            id,
            base,
            reads: None,
            writes: Default::default(),
            resize: Resize::Fit,
            note: String::new(),
            origin: None,
            misfit: None,
        }
    }

    /// Replaces the random id. The same commit with the same id applies once.
    pub fn with_id(self, id: CommitId) -> Self {
        Self { id, ..self }
    }

    /// Gives the checksum of the state at the base. If the history has another there, as it can
    /// after a bucket is put back from a copy, the commit conflicts.
    pub fn base_checksum(self, checksum: Checksum) -> Self {
        Self { base: Base { checksum: Some(checksum), ..self.base }, ..self }
    }

    /// Accepts later commits, unless they changed these pages or the ones written.
    pub fn reads(self, pages: impl IntoIterator<Item = PageNo>) -> Self {
        Self { reads: Some(pages.into_iter().collect()), ..self }
    }

    /// Replaces a page. Anything but 4,096 bytes makes the commit invalid.
    pub fn write(mut self, page: PageNo, data: impl Into<Bytes>) -> Self {
        let data = data.into();
        self.misfit = self.misfit.or(check_page(page, &data).err());
        self.patch(page, 0, data)
    }

    /// Changes some bytes of a page.
    pub fn patch(self, page: PageNo, offset: u16, data: impl Into<Bytes>) -> Self {
        self.writes([Write { page, offset, data: data.into() }])
    }

    /// Adds writes, in any order. No two may overlap.
    pub fn writes(mut self, writes: impl IntoIterator<Item = Write>) -> Self {
        self.writes.extend(writes);
        self
    }

    /// Resizes the volume. The base must then be the head.
    pub fn page_count(self, page_count: u32) -> Self {
        Self { resize: Resize::To(page_count), ..self }
    }

    /// Sets the note that travels with the commit to subscribers.
    pub fn note(self, note: impl Into<String>) -> Self {
        Self { note: note.into(), ..self }
    }

    /// Says that the commit is no ordinary transaction. Feeds of rows report that.
    pub fn origin(self, origin: Origin) -> Self {
        Self { origin: Some(origin), ..self }
    }

    /// The commit's id.
    pub fn id(&self) -> &CommitId {
        &self.id
    }

    /// The commit as it travels, unless no node would accept it.
    pub(crate) fn request(&self) -> Result<CommitRequest> {
        Ok(self.proposal()?.into())
    }

    pub(crate) fn proposal(&self) -> Result<Proposal> {
        let Self { volume, id, base, reads, writes, resize, note, origin, misfit } = self.clone();
        misfit.map_or(Ok(()), Err)?;
        let changes = Changes::of(writes)?;
        let attributes = Attributes::with_note(note).and_origin(origin);
        Ok(Proposal { volume, id, base, reads, changes, resize, attributes }.checked()?)
    }
}

pub(crate) fn check_page(page: PageNo, data: &[u8]) -> Result<(), ErrorKind> {
    match data.len() {
        PAGE_BYTES => Ok(()),
        size => Err(ErrorKind::Invalid(format!(
            "the write to page {page} has {size} bytes; give all {PAGE_BYTES}, or patch the page"
        ))),
    }
}

pub(crate) fn random_id() -> CommitId {
    CommitId::from_random(rand::random())
}

/// What a write takes beside its data, on the wire or decoded, as a message of its own.
pub(crate) const WRITE_BYTES: usize = size_of::<fencepost_proto::Write>() + 32;

/// At least what the proposal's lists take on the wire, and what a node counts for them.
pub(crate) fn size_bytes(proposal: &Proposal) -> usize {
    let reads = proposal.reads.as_ref().map_or(0, PageSet::len);
    let writes = proposal.changes.inline();
    reads * size_of::<PageNo>() + writes.len() * WRITE_BYTES + writes.data_bytes()
}
