//! What memory knows of one volume's pages on disk.
//!
//! The disk has an image of each page as it once was. Memory has that image's hash, and the patches
//! since. So a commit costs no disk write, and a page at the head costs one read. Nothing that the
//! disk returns is believed unless it has that hash.

use std::{mem, ops::Range, sync::Arc};

use bytes::BytesMut;
use fencepost_core::{Commit, Lsn, PAGE_BYTES, Page, PageNo, PageSet, Stretch, WriteRun};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::budget::{Budget, Charge};
use super::hashes::{Hashes, UNWRITTEN};
use super::{by_page, is_sweeping, sweeps};

/// In place of a hash: the page has room on disk, but what is there is of no use.
const OUTDATED: u64 = 1;
/// A page that is in memory too keeps this many bytes of patches. After more, it is cheaper to
/// write its image again.
const RESIDENT_PATCH_BYTES_MAX: usize = 512;
/// If patches take this many times their share of memory, the disk is not keeping up. Pages that
/// change are then given up.
const PATCH_FILL_MAX: f64 = 2.0;
/// A patch's offset and length.
const PATCH_HEADER_BYTES: usize = 4;
/// In the high byte of an offset. The header is then followed by the number of bytes pushed along.
const SHIFT: u8 = 0x80;
/// A list of patches in the map.
const LIST_BYTES: usize = 64;

/// The hash by which a page's image on disk is known.
pub fn hash(page: PageNo, image: &[u8]) -> u64 {
    xxh3_64_with_seed(image, page.into()).max(OUTDATED + 1)
}

/// How to make a page out of its image on disk.
#[derive(Clone, Debug)]
pub struct Recipe {
    pub hash: u64,
    patches: Vec<u8>,
}

impl Recipe {
    /// The page, if `image` is the one that was written.
    pub fn apply(&self, page: PageNo, image: Page) -> Option<Page> {
        if image.len() != PAGE_BYTES || hash(page, &image) != self.hash {
            return None;
        }
        let (mut bytes, mut rest) = (BytesMut::from(image), &self.patches[..]);
        while let Some(&[a, b, c, d]) = rest.split_off(..PATCH_HEADER_BYTES) {
            let [offset, len] = [[a, b & !SHIFT], [c, d]].map(|it| u16::from_le_bytes(it).into());
            if b & SHIFT != 0 {
                let pushed = usize::from(u16::from_le_bytes(rest.split_off(..2)?.try_into().ok()?));
                bytes.get_mut(offset..offset + len + pushed)?.copy_within(..pushed, len);
            }
            bytes.get_mut(offset..offset + len)?.copy_from_slice(rest.split_off(..len)?);
        }
        Some(bytes.freeze())
    }
}

/// Hashes and patches, as a checkpoint keeps them.
#[derive(Default, Serialize, Deserialize)]
pub struct Listing {
    hashes: Hashes,
    patches: Vec<(PageNo, bytes::Bytes)>,
}

impl Listing {
    /// Notes an image that was written for a page that was listed without one.
    pub fn add(&mut self, page: PageNo, hash: u64) {
        self.hashes.set(page, hash);
    }
}

/// Pages as of the end of the window that each method is given.
pub struct Stored {
    charge: Charge,
    hashes: Hashes,
    /// Every write since the image, in order: offset, length, bytes.
    patches: FxHashMap<PageNo, Vec<u8>>,
    patch_bytes: usize,
    /// No list of patches is longer.
    longest_bytes: usize,
}

impl Stored {
    pub fn new(budget: Arc<Budget>, Listing { hashes, patches }: Listing) -> Self {
        let (charge, lists) = (Charge::new(budget), FxHashMap::default());
        let mut this = Self { charge, hashes, patches: lists, patch_bytes: 0, longest_bytes: 0 };
        for (page, patches) in patches {
            this.append(page, |list| list.extend_from_slice(&patches));
        }
        this.settle();
        this
    }

    pub fn has(&self, page: PageNo) -> bool {
        self.hash_of(page) > OUTDATED
    }

    /// Whether the page can be written without taking more of the disk.
    pub fn has_room_for(&self, page: PageNo) -> bool {
        self.hash_of(page) != UNWRITTEN
    }

    /// Whether no page has ever been written.
    pub fn is_unused(&self) -> bool {
        self.hashes.is_empty()
    }

    /// A page from each group of [`GROUP_PAGES`](super::GROUP_PAGES) that has room on disk.
    pub fn groups(&self) -> impl Iterator<Item = PageNo> {
        self.hashes.groups()
    }

    fn hash_of(&self, page: PageNo) -> u64 {
        self.hashes.get(page)
    }

    /// Takes in the commit that the window gets next.
    pub fn advance(&mut self, commit: &Commit, is_resident: impl Fn(PageNo) -> bool) {
        if self.is_unused() {
            return;
        }
        let uncarried = commit.changes.uncarried().into_iter().flat_map(PageSet::runs);
        for run in uncarried.cloned().chain([commit.cut()]) {
            self.hashes.written(run).into_iter().for_each(|page| self.outdate(page));
        }
        let is_swamped = self.charge.budget.patch_fill() > PATCH_FILL_MAX;
        for (page, writes) in by_page(commit) {
            if self.has(page) {
                let bytes = self.append(page, |list| encode(writes, list));
                if is_swamped || (bytes > RESIDENT_PATCH_BYTES_MAX && is_resident(page)) {
                    self.outdate(page);
                }
            }
        }
        self.settle();
    }

    /// How to make each page as of `at`, which the window covers. `None` if that cannot be done.
    pub fn recipes(&self, window: &Stretch, at: Lsn, pages: &[PageNo]) -> Vec<Option<Recipe>> {
        let mut later = Self::writes_after(window, at, pages.iter().filter(|p| self.has(**p)));
        later.retain(|page, later| self.list(*page).len() >= later.len());
        // The later writes are the end of the list, unless the image already has some of them.
        let recipe = |page: &PageNo| {
            let (later_bytes, list) = (later.get(page)?.len(), self.list(*page));
            let patches = list[..list.len() - later_bytes].to_vec();
            Some(Recipe { hash: self.hash_of(*page), patches })
        };
        pages.iter().map(recipe).collect()
    }

    /// Notes images that were written as of `at`, which the window covers.
    pub fn record(&mut self, window: &Stretch, at: Lsn, written: &[(PageNo, u64)]) {
        let later = Self::writes_after(window, at, written.iter().map(|(page, _)| page));
        for &(page, hash) in written {
            self.set(page, later.get(&page).map(|patches| (hash, &patches[..])));
        }
        self.settle();
    }

    /// Stops using these pages' images.
    pub fn give_up(&mut self, pages: impl Iterator<Item = PageNo>) {
        pages.for_each(|page| self.outdate(page));
        self.settle();
    }

    /// Gives up a page whose image did not have `hash`, unless it has been written since.
    pub fn distrust(&mut self, page: PageNo, hash: u64) {
        if self.hash_of(page) == hash {
            self.outdate(page);
            self.settle();
        }
    }

    /// The pages with more than `bytes` of patches, which should be written again.
    pub fn overgrown(&mut self, bytes: usize) -> Vec<PageNo> {
        if self.longest_bytes <= bytes {
            return Vec::new();
        }
        self.longest_bytes = self.patches.values().map(Vec::len).max().unwrap_or(0);
        let long = self.patches.iter().filter(|(_, list)| list.len() > bytes);
        let mut pages: Vec<_> = long.map(|(page, _)| *page).collect();
        pages.sort_unstable();
        pages
    }

    /// Adds `pages` to a listing that does not have them yet.
    pub fn list_into(&self, pages: Range<PageNo>, listing: &mut Listing) {
        for page in self.hashes.written(pages) {
            listing.hashes.set(page, self.hash_of(page));
            let patches = self.patches.get(&page).map(|list| (page, list.clone().into()));
            listing.patches.extend(patches);
        }
    }

    /// Takes in the pages of `older`, which has reached the same head. Where both know a page, the
    /// disk has the image that was written last.
    pub fn absorb(&mut self, older: Self) {
        let newer = mem::replace(self, older);
        for page in newer.hashes.written(0..PageNo::MAX) {
            self.set(page, newer.has(page).then(|| (newer.hash_of(page), newer.list(page))));
        }
        self.settle();
    }

    /// For each of `pages` that is not swept after `at`, its writes after that, as patches.
    fn writes_after<'p>(
        window: &Stretch,
        at: Lsn,
        pages: impl Iterator<Item = &'p PageNo>,
    ) -> FxHashMap<PageNo, Vec<u8>> {
        let mut later: FxHashMap<_, _> = pages.map(|page| (*page, Vec::new())).collect();
        let upto = if later.is_empty() { at } else { window.end().lsn };
        for commit in window.between(at, upto) {
            if is_sweeping(commit) {
                later.retain(|page, _| !sweeps(commit, *page));
            }
            for (page, writes) in by_page(commit) {
                later.get_mut(&page).into_iter().for_each(|list| encode(writes.clone(), list));
            }
        }
        later
    }

    fn list(&self, page: PageNo) -> &[u8] {
        self.patches.get(&page).map_or(&[], |list| list)
    }

    /// Notes that the page has room on disk, and its hash and patches if it is of use.
    fn set(&mut self, page: PageNo, usable: Option<(u64, &[u8])>) {
        self.outdate(page);
        self.hashes.set(page, usable.map_or(OUTDATED, |(hash, _)| hash));
        if let Some((_, patches @ [_, ..])) = usable {
            self.append(page, |list| list.extend_from_slice(patches));
        }
    }

    /// Lengthens a page's list of patches, and gives its new length.
    fn append(&mut self, page: PageNo, add: impl FnOnce(&mut Vec<u8>)) -> usize {
        let list = self.patches.entry(page).or_default();
        let before = list.capacity();
        add(list);
        self.patch_bytes += list.capacity() - before;
        self.longest_bytes = self.longest_bytes.max(list.len());
        list.len()
    }

    fn outdate(&mut self, page: PageNo) {
        if self.has(page) {
            self.hashes.set(page, OUTDATED);
            self.patch_bytes -= self.patches.remove(&page).map_or(0, |list| list.capacity());
        }
    }

    fn settle(&mut self) {
        let patch_bytes = self.patch_bytes + self.patches.len() * LIST_BYTES;
        self.charge.set_stored(self.hashes.weight_bytes(), patch_bytes);
    }
}

fn encode(writes: WriteRun, list: &mut Vec<u8>) {
    list.reserve(writes.len() * PATCH_HEADER_BYTES + writes.data_bytes());
    for write in writes {
        let [low, high] = write.offset.to_le_bytes();
        list.extend([low, if write.is_shift() { high | SHIFT } else { high }]);
        list.extend((write.bytes.len() as u16).to_le_bytes());
        if write.is_shift() {
            list.extend(write.pushed.to_le_bytes());
        }
        list.extend_from_slice(write.bytes);
    }
}
