//! The local disk, as the engine needs it.

use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_core::{Page, PageNo, Timestamp, VolumeName};

/// A node's local disk. For each volume it keeps pages by number, and one index.
#[async_trait]
pub trait Disk: Send + Sync {
    /// What earlier processes left.
    fn found(&self) -> Vec<(VolumeName, Files)>;

    /// Whatever bytes it has for these pages.
    async fn read_pages(&self, volume: &VolumeName, pages: Vec<PageNo>) -> io::Result<Vec<Page>>;

    /// Writes pages in place. Gives the bytes that the volume's files now take.
    async fn write_pages(&self, volume: &VolumeName, pages: Vec<(PageNo, Page)>)
    -> io::Result<u64>;

    /// The volume's index.
    async fn read_index(&self, volume: &VolumeName) -> io::Result<Bytes>;

    /// Replaces the index. Gives the bytes that the volume's files now take.
    async fn write_index(&self, volume: &VolumeName, index: Bytes) -> io::Result<u64>;

    /// Deletes the volume's pages and index.
    async fn remove(&self, volume: &VolumeName) -> io::Result<()>;
}

/// One volume's files on a [`Disk`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Files {
    /// The room that they take.
    pub bytes: u64,
    /// When either last changed.
    pub written: Timestamp,
}
