//! The pages before and after one commit, and a cache that moves on with each commit.

use std::{borrow::Cow, fmt::Display, future::poll_fn, mem, sync::Arc, task::Poll};

use async_trait::async_trait;
use fencepost_core::limits::ROW_BYTES_MAX;
use fencepost_core::{Commit, Error, Lsn, Page, PageNo, PageSet, Result, WriteRun, zero_page};
use fencepost_dbfile::btree::{Cell, Node, pointer};
use futures::channel::oneshot;
use rustc_hash::FxHashSet;

use crate::bitmap::Bitmap;
use crate::images::{Images, KEPT_PAGES_MAX};
use crate::record::{Encoding, Fields};

/// Pages in one read of the source.
pub const READ_PAGES_MAX: usize = 512;
/// The same, for a run of commits.
pub const READ_AHEAD_PAGES_MAX: usize = KEPT_PAGES_MAX / 2;
/// After so many looks at pages, a reader lets other tasks have its thread.
const LOOKS_PER_PAUSE: u32 = 512;

/// Where the pages of one volume come from.
#[async_trait]
pub trait Source: Send + Sync {
    /// Pages as of `lsn`, in the order asked for. The volume has all of them at that LSN.
    async fn read(&self, lsn: Lsn, pages: &[PageNo]) -> Result<Vec<Page>>;

    /// Runs `work`, which gives a user's text to SQLite. A node does that on another thread, which
    /// has [`STACK_BYTES`](fencepost_sqlite_build::STACK_BYTES).
    async fn run_sqlite(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    /// Whether reading a page again costs less than keeping a copy of it.
    fn is_in_memory(&self) -> bool {
        false
    }
}

/// The state before a commit, or the one after it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Old,
    New,
}

/// What a database's header says about all its pages.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Format {
    pub usable: usize,
    pub encoding: Encoding,
    /// The first file formats ignore `DESC`.
    pub has_descending_keys: bool,
}

/// What is known of the pages of one state.
#[derive(Default)]
pub struct Cache {
    pub images: Images,
    /// Pages that belong to none of the wanted tables: mostly to indexes. Writes to them need no
    /// look. A page can join a table only by a commit whose walk reads it, which takes it out of here.
    pub outside: Bitmap,
    /// How many pages have been asked for ahead of their commits.
    pub pages_read_ahead: usize,
}

impl Cache {
    /// The first of the pages below `end` that these commits write, and that would have to be read.
    pub fn lacking(&self, commits: &[Arc<Commit>], end: PageNo) -> Vec<PageNo> {
        let written = commits.iter().flat_map(|commit| commit.changes.inline().by_page());
        let lacking = written.map(|(page, _)| page).filter(|page| {
            *page < end && !self.outside.contains(page) && !self.images.contains_key(page)
        });
        lacking.take(READ_AHEAD_PAGES_MAX).collect::<PageSet>().iter().collect()
    }
}

pub struct Pages<'a> {
    pub source: &'a dyn Source,
    commit: &'a Commit,
    /// Whether the commit carries what it wrote. Otherwise that is read from the new state.
    is_inline: bool,
    pub written: PageSet,
    /// It also serves the pages of the new state that the commit left alone.
    pub old: Cache,
    new: Images,
    /// By [`Side`].
    pub formats: [Format; 2],
    /// Reads of the source so far. The more there have been, the further each one reads ahead.
    misses: u32,
    looks: u32,
}

impl<'a> Pages<'a> {
    pub fn new(source: &'a dyn Source, commit: &'a Commit, old: Cache) -> Self {
        let is_snapshot = commit.attributes.is_snapshot();
        let written = match is_snapshot {
            true => std::iter::once(0..commit.head.page_count).collect(),
            false => commit.changes.pages(),
        };
        let (is_inline, (new, formats)) =
            (!is_snapshot && commit.changes.uncarried().is_none(), Default::default());
        Self { source, commit, is_inline, written, old, new, formats, misses: 0, looks: 0 }
    }

    pub fn format(&self, side: Side) -> Format {
        self.formats[side as usize]
    }

    pub fn count(&self, side: Side) -> u32 {
        match side {
            Side::Old => self.commit.page_count_before,
            Side::New => self.commit.head.page_count,
        }
    }

    pub fn lsn(&self, side: Side) -> Lsn {
        if side == Side::Old { self.commit.lsn().previous() } else { self.commit.lsn() }
    }

    pub fn malformed(&self, side: Side, what: impl Display) -> Error {
        Error::MalformedDatabase(format!(
            "the database is malformed at LSN {}: {what}; restore an earlier LSN, and follow on \
             from that restore",
            self.lsn(side)
        ))
    }

    pub fn garbled(&self, side: Side, page: PageNo) -> Error {
        self.malformed(side, format_args!("page {page} does not fit its place in a table"))
    }

    /// The result of [`Source::run_sqlite`].
    pub async fn apart<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let (done, result) = oneshot::channel();
        self.source.run_sqlite(Box::new(|| drop(done.send(work())))).await;
        result.await.map_err(|_| Error::Unavailable("this node is stopping".into()))
    }

    /// Counts a step of work. Pages that are at hand need no wait, so without a pause here a long walk
    /// could be neither ended nor moved.
    pub async fn pace(&mut self) {
        self.looks = (self.looks + 1) % LOOKS_PER_PAUSE;
        let mut pauses = self.looks == 0;
        poll_fn(|cx| match mem::take(&mut pauses) {
            true => {
                cx.waker().wake_by_ref();
                Poll::Pending
            }
            false => Poll::Ready(()),
        })
        .await;
    }

    pub async fn get(&mut self, side: Side, page: PageNo) -> Result<Page> {
        self.get_ahead(side, page, []).await
    }

    /// If the page has to be read, some of those that are likely to be wanted `next` come with it.
    pub async fn get_ahead(
        &mut self,
        side: Side,
        page: PageNo,
        next: impl IntoIterator<Item = PageNo>,
    ) -> Result<Page> {
        if page >= self.count(side) {
            return Err(
                self.malformed(side, format_args!("it refers to page {page}, past its end"))
            );
        }
        self.pace().await;
        if side == Side::New {
            self.old.outside.remove(&page);
        }
        if let Some(image) = self.cached(side, page) {
            return Ok(image);
        }
        let count = READ_PAGES_MAX.min(1 << self.misses.min(16));
        let wanted = [page].into_iter().chain(next).take(count).collect();
        Box::pin(self.fetch(side, wanted)).await?;
        Ok(self.cached(side, page).expect("it has just been fetched"))
    }

    /// The state that has to be read for a page, which is the old one unless an upload changed it.
    fn home(&self, side: Side, page: PageNo) -> Side {
        let is_uploaded = !self.is_inline && self.written.contains(page);
        if is_uploaded { side } else { Side::Old }
    }

    fn cached(&mut self, side: Side, page: PageNo) -> Option<Page> {
        if side == Side::New && self.written.contains(page) {
            if !self.new.contains_key(&page) && self.home(side, page) == Side::Old {
                let writes = self.writes(page);
                let is_whole = writes.clone().any(|write| write.is_whole());
                let image =
                    patched(if is_whole { zero_page() } else { self.old_image(page)? }, writes);
                self.new.insert(page, image);
            }
            return self.new.get(page);
        }
        self.old_image(page)
    }

    fn old_image(&mut self, page: PageNo) -> Option<Page> {
        let is_past_the_end = page >= self.commit.page_count_before;
        if is_past_the_end { Some(zero_page()) } else { self.old.images.get(page) }
    }

    fn writes(&self, page: PageNo) -> WriteRun<'a> {
        self.commit.changes.inline().within(page..page.saturating_add(1))
    }

    /// Reads those of at most [`READ_PAGES_MAX`] pages that are not at hand.
    pub async fn fetch(&mut self, side: Side, wanted: Vec<PageNo>) -> Result<()> {
        for home in [Side::Old, Side::New] {
            let pages = wanted.iter().copied().filter(|page| self.home(side, *page) == home);
            let pages = pages.filter(|page| *page < self.count(home)).collect();
            let lsn = self.lsn(home);
            let images = if home == Side::Old { &mut self.old.images } else { &mut self.new };
            self.misses += u32::from(fill(images, self.source, lsn, pages).await?);
        }
        Ok(())
    }

    /// A cell's record. Of one that is past the limit, only the start.
    pub async fn record<'c>(&mut self, side: Side, cell: Cell<'c>) -> Result<Cow<'c, [u8]>> {
        match cell.overflow {
            None => Ok(cell.local.into()),
            Some(_) => Ok(Box::pin(self.long_record(side, cell, drop)).await?.into()),
        }
    }

    /// At least the first `fields` of a cell's record, if it has so many.
    pub async fn key<'c>(
        &mut self,
        side: Side,
        cell: Cell<'c>,
        fields: usize,
    ) -> Result<Cow<'c, [u8]>> {
        if cell.overflow.is_some() && !Fields::has(cell.local, fields) {
            return self.record(side, cell).await;
        }
        Ok(cell.local.into())
    }

    /// Like [`Pages::record`], and `note` learns of each overflow page.
    pub async fn long_record(
        &mut self,
        side: Side,
        cell: Cell<'_>,
        mut note: impl FnMut(PageNo),
    ) -> Result<Vec<u8>> {
        let (mut record, size) = (cell.local.to_vec(), cell.size.min(ROW_BYTES_MAX));
        let (mut next, mut met) = (cell.overflow, FxHashSet::default());
        while record.len() < size {
            let page = next.ok_or_else(|| self.malformed(side, "a long row ends too soon"))?;
            if !met.insert(page) {
                return Err(self.malformed(side, "a long row uses a page twice"));
            }
            let image = self.get_ahead(side, page, page + 1..).await?;
            let content = &image[4..self.format(side).usable];
            record.extend_from_slice(&content[..content.len().min(size - record.len())]);
            note(page);
            next = pointer(&image, 0);
        }
        Ok(record)
    }

    /// What is known of the state after the commit.
    pub fn finish(mut self) -> Cache {
        if self.source.is_in_memory() {
            return Cache { images: Images::default(), ..self.old };
        }
        let (usable, end) = (self.format(Side::Old).usable, self.count(Side::New));
        for page in self.written.iter() {
            // A page that is new is known without a read, and the next commits mostly write it again.
            let blank = || (page >= self.commit.page_count_before).then(zero_page);
            let Some(old) = self.old.images.remove(page).or_else(blank) else { continue };
            let is_spare = || {
                self.old.outside.contains(&page) && Node::parse(page, old.clone(), usable).is_some()
            };
            if self.is_inline && !self.new.contains_key(&page) && !is_spare() {
                self.old.images.insert(page, patched(old, self.writes(page)));
            }
        }
        if !self.commit.cut().is_empty() {
            self.old.images.truncate(end);
        }
        self.old.images.append(self.new);
        self.old
    }
}

/// Adds those of `pages` that `images` lacks, and says whether there were any.
pub async fn fill(
    images: &mut Images,
    source: &dyn Source,
    lsn: Lsn,
    mut pages: Vec<PageNo>,
) -> Result<bool> {
    if pages.iter().all(|page| images.contains_key(page)) {
        return Ok(false);
    }
    images.make_room(pages.len());
    pages.retain(|page| !images.contains_key(page));
    let read = source.read(lsn, &pages).await?;
    for (page, image) in pages.into_iter().zip(read) {
        // A copy, as it may be a small part of a buffer, or one that its cache changes in place.
        images.insert(
            page,
            if source.is_in_memory() { image } else { Page::copy_from_slice(&image) },
        );
    }
    Ok(true)
}

fn patched(old: Page, writes: WriteRun) -> Page {
    let mut image = Vec::from(old);
    writes.for_each(|write| write.apply(&mut image));
    image.into()
}
