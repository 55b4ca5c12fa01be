//! The disk cache's files. Each volume has `NAME.pages`, a sparse file with page N at N x 4096, and
//! `NAME.index`. Nothing is flushed, as the engine checks all that it reads.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, Metadata, OpenOptions, Permissions};
use std::io::{self, IoSlice, IoSliceMut, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::with_lasting_threads;
use fencepost_core::{PAGE_BYTES, Page, PageNo, Timestamp, VolumeName};
use fencepost_engine::{Disk, Files};
use rustix::io::{preadv, pwritev};
use rustix::process::Signal;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

const PAGES: &str = "pages";
const INDEX: &str = "index";
/// An index is written under this extension, and then renamed.
const DRAFT: &str = "draft";
/// Threads that may wait for the disk, for reads and for writes.
const READERS_MAX: usize = 32;
const WRITERS_MAX: usize = 4;
/// So many calls may queue for each of those. On a busy machine, a thread that had to be woken for
/// each would mostly wait for a core.
const CALLS_PER_THREAD: usize = 32;
/// Consecutive pages in one system call.
const RUN_PAGES_MAX: usize = 256;
/// By default the cache takes one part in this many of the free space.
const FREE_SHARE: u64 = 4;
/// Whatever its size, it writes nothing while less than this is free: one part in so many of the
/// file system, or at most so many bytes.
const RESERVE_SHARE: u64 = 20;
const RESERVE_BYTES_MAX: u64 = 10 << 30;

/// The `volumes` folder under `--cache-dir`.
pub struct Folder {
    path: PathBuf,
    found: BTreeMap<VolumeName, Files>,
    readers: Threads,
    writers: Threads,
}

/// Threads that take calls to the disk from a queue.
struct Threads {
    runtime: Option<Runtime>,
    places: Arc<Semaphore>,
}

impl Folder {
    /// Makes the folder if need be, and gives its path.
    pub fn make(cache_dir: &Path) -> io::Result<PathBuf> {
        let path = cache_dir.join("volumes");
        DirBuilder::new().recursive(true).mode(0o700).create(&path).map(|()| path)
    }

    /// Makes the folder if need be, and closes it and its files to other users.
    pub fn open(cache_dir: &Path) -> io::Result<Self> {
        // Once this is caught, a page past `ulimit -f` fails its write, and no longer ends the process.
        drop(signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?);
        let path = Self::make(cache_dir)?;
        fs::set_permissions(&path, Permissions::from_mode(0o700))?;
        let mut found = BTreeMap::<_, Files>::new();
        for entry in fs::read_dir(&path)? {
            let (name, file) = entry.map(|entry| (entry.file_name(), entry.path()))?;
            let name = name.to_string_lossy();
            let Some((Ok(volume), kind)) = name.rsplit_once('.').map(|(a, b)| (a.parse(), b))
            else {
                continue;
            };
            // Other programs have such extensions too, but only a cache has whole pages beside them.
            let is_whole =
                |it: Metadata| it.is_file() && it.len().is_multiple_of(PAGE_BYTES as u64);
            match kind {
                _ if !file.with_extension(PAGES).metadata().is_ok_and(is_whole) => {}
                PAGES | INDEX => {
                    fs::set_permissions(&file, Permissions::from_mode(0o600))?;
                    let (files, metadata) = (found.entry(volume).or_default(), file.metadata()?);
                    files.bytes += room_bytes(&metadata);
                    let written = u64::try_from(metadata.mtime()).unwrap_or(0);
                    files.written = files.written.max(Timestamp(written.saturating_mul(1_000_000)));
                }
                DRAFT => fs::remove_file(file)?,
                _ => {}
            }
        }
        let (readers, writers) = (Threads::new(READERS_MAX)?, Threads::new(WRITERS_MAX)?);
        Ok(Self { path, found, readers, writers })
    }

    /// A share of the space that would be free without the cache.
    pub fn default_bytes(&self) -> io::Result<u64> {
        let own_bytes: u64 = self.found.values().map(|files| files.bytes).sum();
        Ok((space(&self.path)?.free_bytes + own_bytes) / FREE_SHARE)
    }

    fn file(&self, volume: &VolumeName, kind: &str) -> PathBuf {
        self.path.join(format!("{volume}.{kind}"))
    }

    /// Runs `write` if the disk has space to spare, and gives the room that the volume then takes.
    async fn write(
        &self,
        volume: &VolumeName,
        write: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<u64> {
        let (folder, files) =
            (self.path.clone(), [PAGES, INDEX].map(|kind| self.file(volume, kind)));
        let work = move || {
            let Space { free_bytes, total_bytes } = space(&folder)?;
            if free_bytes < RESERVE_BYTES_MAX.min(total_bytes / RESERVE_SHARE) {
                return Err(io::Error::new(io::ErrorKind::StorageFull, "the disk is nearly full"));
            }
            write()?;
            Ok(files.iter().flat_map(fs::metadata).map(|metadata| room_bytes(&metadata)).sum())
        };
        self.writers.run(work).await
    }
}

#[async_trait]
impl Disk for Folder {
    fn found(&self) -> Vec<(VolumeName, Files)> {
        self.found.clone().into_iter().collect()
    }

    async fn read_pages(&self, volume: &VolumeName, pages: Vec<PageNo>) -> io::Result<Vec<Page>> {
        let path = self.file(volume, PAGES);
        // The kernel usually has them in memory, and then waking a thread would cost more than the read.
        #[cfg(target_os = "linux")]
        if let Ok(images) = read_without_waiting(&path, &pages) {
            return Ok(images);
        }
        let read = move || {
            let file = File::open(path)?;
            read_runs(&pages, |slices, offset| Ok(preadv(&file, slices, offset).map(drop)?))
        };
        self.readers.run(read).await
    }

    async fn write_pages(
        &self,
        volume: &VolumeName,
        pages: Vec<(PageNo, Page)>,
    ) -> io::Result<u64> {
        let path = self.file(volume, PAGES);
        let write = move || {
            let file = private().open(path)?;
            for run in runs(&pages, |(page, _)| *page) {
                let slices = Vec::from_iter(run.iter().map(|(_, image)| IoSlice::new(image)));
                if pwritev(&file, &slices, offset(run[0].0))? < run.len() * PAGE_BYTES {
                    return Err(io::ErrorKind::StorageFull.into());
                }
            }
            Ok(())
        };
        self.write(volume, write).await
    }

    async fn read_index(&self, volume: &VolumeName) -> io::Result<Bytes> {
        let path = self.file(volume, INDEX);
        self.readers.run(move || fs::read(path).map(Bytes::from)).await
    }

    async fn write_index(&self, volume: &VolumeName, index: Bytes) -> io::Result<u64> {
        let [pages, draft, path] = [PAGES, DRAFT, INDEX].map(|kind| self.file(volume, kind));
        let write = move || {
            private().open(pages)?;
            private().truncate(true).open(&draft)?.write_all(&index)?;
            fs::rename(draft, path)
        };
        self.write(volume, write).await
    }

    async fn remove(&self, volume: &VolumeName) -> io::Result<()> {
        let files = [DRAFT, INDEX, PAGES].map(|kind| self.file(volume, kind));
        let remove = move || files.iter().map(fs::remove_file).try_for_each(unless_absent);
        self.writers.run(remove).await
    }
}

/// Fails if the pages are many, or if finding the file or any of them would wait for the disk.
#[cfg(target_os = "linux")]
fn read_without_waiting(path: &Path, pages: &[PageNo]) -> io::Result<Vec<Page>> {
    use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
    use rustix::io::{ReadWriteFlags, preadv2};
    const PAGES_MAX: usize = 64;
    let ensure = |holds: bool| holds.then_some(()).ok_or(io::ErrorKind::WouldBlock);
    ensure(pages.len() <= PAGES_MAX)?;
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOATIME;
    let file = openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED)?;
    read_runs(pages, |slices, offset| {
        let bytes = preadv2(&file, slices, offset, ReadWriteFlags::NOWAIT)?;
        Ok(ensure(bytes == slices.len() * PAGE_BYTES)?)
    })
}

/// `read` fills buffers from an offset in the file.
fn read_runs(
    pages: &[PageNo],
    read: impl Fn(&mut [IoSliceMut], u64) -> io::Result<()>,
) -> io::Result<Vec<Page>> {
    let mut images = Vec::with_capacity(pages.len());
    for run in runs(pages, |page| *page) {
        let mut buffers = vec![vec![0; PAGE_BYTES]; run.len()];
        read(&mut Vec::from_iter(buffers.iter_mut().map(|b| IoSliceMut::new(b))), offset(run[0]))?;
        images.extend(buffers.into_iter().map(Page::from));
    }
    Ok(images)
}

impl Threads {
    fn new(count: usize) -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        let runtime =
            with_lasting_threads(builder.max_blocking_threads(count).thread_name("disk"))?;
        Ok(Self { runtime: Some(runtime), places: Semaphore::new(count * CALLS_PER_THREAD).into() })
    }

    /// The work keeps its place until it ends, so a disk that hangs holds only so many calls.
    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let place = self.places.clone().acquire_owned().await.map_err(io::Error::other)?;
        let runtime = self.runtime.as_ref().expect("it is taken only when dropped");
        // Work that has not begun is dropped with its caller.
        AbortOnDropHandle::new(runtime.spawn_blocking(move || (work(), place).0)).await?
    }
}

impl Drop for Threads {
    /// A runtime's own drop waits for its threads, which a task may not do.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Cuts a list into runs of consecutive pages.
fn runs<T>(items: &[T], page: fn(&T) -> PageNo) -> impl Iterator<Item = &[T]> {
    let runs = items.chunk_by(move |one, next| page(one) + 1 == page(next));
    runs.flat_map(|run| run.chunks(RUN_PAGES_MAX))
}

fn offset(page: PageNo) -> u64 {
    u64::from(page) * PAGE_BYTES as u64
}

fn private() -> OpenOptions {
    File::options().write(true).create(true).mode(0o600).clone()
}

/// Holes take none.
fn room_bytes(metadata: &Metadata) -> u64 {
    metadata.blocks() * 512
}

fn unless_absent(removed: io::Result<()>) -> io::Result<()> {
    removed
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

struct Space {
    free_bytes: u64,
    total_bytes: u64,
}

fn space(path: &Path) -> io::Result<Space> {
    let system = rustix::fs::statvfs(path)?;
    let [free_bytes, total_bytes] = [system.f_bavail, system.f_blocks].map(|n| n * system.f_frsize);
    Ok(Space { free_bytes, total_bytes })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shop() -> VolumeName {
        "shop.v2".parse().unwrap()
    }

    fn page(number: PageNo) -> (PageNo, Page) {
        (number, vec![number as u8; PAGE_BYTES].into())
    }

    #[tokio::test]
    async fn the_next_process_finds_what_was_written_and_holes_take_no_room() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, numbers) = (Folder::open(dir.path()).unwrap(), (1..300).chain([500_001]));
        folder.write_pages(&shop(), numbers.map(page).collect()).await.unwrap();
        let bytes = folder.write_index(&shop(), "index".into()).await.unwrap();
        assert!(bytes < 4 << 20, "{bytes}");

        let folder = Folder::open(dir.path()).unwrap();
        assert_eq!(Vec::from_iter(folder.found().into_iter().map(|(volume, _)| volume)), [shop()]);
        assert_eq!(folder.read_index(&shop()).await.unwrap(), "index");
        let wanted = [500_001, 7, 8, 9, 7];
        let read = folder.read_pages(&shop(), wanted.into()).await.unwrap();
        assert_eq!(read, wanted.map(|number| page(number).1));
        folder.remove(&shop()).await.unwrap();
        assert!(Folder::open(dir.path()).unwrap().found().is_empty());
    }

    #[tokio::test]
    async fn other_users_cannot_read_the_cache_even_if_they_could_before() {
        let parent = tempfile::tempdir().unwrap();
        let dir = parent.path().join("cache");
        let folder = Folder::open(&dir).unwrap();
        folder.write_pages(&shop(), vec![page(1)]).await.unwrap();
        folder.write_index(&shop(), "index".into()).await.unwrap();
        let paths = [folder.path.clone(), folder.file(&shop(), PAGES), folder.file(&shop(), INDEX)];
        let mode = |path: &PathBuf| path.metadata().unwrap().mode() & 0o777;
        assert_eq!((mode(&dir), paths.each_ref().map(mode)), (0o700, [0o700, 0o600, 0o600]));

        for path in &paths {
            fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
        }
        Folder::open(&dir).unwrap();
        assert_eq!(paths.each_ref().map(mode), [0o700, 0o600, 0o600]);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_page_that_the_kernel_has_in_memory_is_read_without_a_thread() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::open(dir.path()).unwrap();
        folder.write_pages(&shop(), vec![page(1), page(5)]).await.unwrap();
        let probe = read_without_waiting(&folder.file(&shop(), PAGES), &[1]);
        if probe.is_err_and(|error| error.kind() == io::ErrorKind::Unsupported) {
            return eprintln!("skipped: this file system cannot tell whether a read would wait");
        }
        folder.readers.places.close();
        assert_eq!(folder.read_pages(&shop(), vec![5, 1]).await.unwrap(), [page(5).1, page(1).1]);
        assert!(folder.read_pages(&shop(), vec![5, 6]).await.is_err(), "a short read needs one");
    }

    #[tokio::test]
    async fn a_users_own_folder_named_blocks_is_left_alone() {
        let dir = tempfile::tempdir().unwrap();
        let own = dir.path().join("blocks/plan.txt");
        fs::create_dir(dir.path().join("blocks")).unwrap();
        fs::write(&own, "text").unwrap();
        Folder::open(dir.path()).unwrap();
        assert!(own.exists());
    }

    #[tokio::test]
    async fn only_a_caches_own_files_are_taken_from_the_folder_of_volumes() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::open(dir.path()).unwrap();
        folder.write_index(&shop(), "index".into()).await.unwrap();
        let own = ["letter.draft", "book.index", "novel.pages"].map(|name| folder.path.join(name));
        let draft = folder.file(&shop(), DRAFT);
        own.iter().chain([&draft]).for_each(|file| fs::write(file, "text").unwrap());
        let found = Folder::open(dir.path()).unwrap().found();
        assert_eq!(Vec::from_iter(found.into_iter().map(|(volume, _)| volume)), [shop()]);
        assert!(own.iter().all(|file| file.exists()) && !draft.exists());
    }

    #[tokio::test]
    async fn a_folder_that_cannot_be_made_is_an_error() {
        let file = tempfile::NamedTempFile::new().unwrap();
        assert!(Folder::open(&file.path().join("cache")).is_err());
    }
}
