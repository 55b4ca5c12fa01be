//! A node's cache disk, which outlives its process and may be full, slow or rotten.

use std::{collections::BTreeMap, io, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_core::{PAGE_BYTES, Page, PageNo, VolumeName, zero_page};
use fencepost_engine::Files;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Process, dice, trace};

#[derive(Clone, Default)]
struct Volume {
    pages: BTreeMap<PageNo, Page>,
    index: Option<Bytes>,
}

impl Volume {
    fn bytes(&self) -> u64 {
        (self.pages.len() * PAGE_BYTES + self.index.as_ref().map_or(0, Bytes::len)) as u64
    }
}

#[derive(Default)]
struct State {
    volumes: BTreeMap<VolumeName, Volume>,
    /// What the volumes were at the last [`Disk::lose_writes`].
    flushed: BTreeMap<VolumeName, Volume>,
    full: bool,
    /// Until then writes of pages wait, and reads are never slow.
    stalled_until: Option<Instant>,
}

/// A disk with no checksums of its own.
#[derive(Default)]
pub struct Disk(Mutex<State>);

impl Disk {
    /// Loses every file.
    pub fn wipe(&self) {
        self.0.lock().volumes.clear();
    }

    /// Moves every file to another disk, and gives that.
    pub fn take(&self) -> Self {
        Self(Mutex::new(std::mem::take(&mut self.0.lock())))
    }

    /// Undoes [`Disk::take`].
    pub fn put_back(&self, taken: Self) {
        *self.0.lock() = taken.0.into_inner();
    }

    /// A full disk takes part of a write, and then fails.
    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }

    /// Keeps writes of pages waiting for this long.
    pub fn stall_writes(&self, time: Duration) {
        self.0.lock().stalled_until = Some(Instant::now() + time);
    }

    fn stalled_until(&self) -> Option<Instant> {
        self.0.lock().stalled_until.filter(|until| Instant::now() < *until)
    }

    /// The room that its files take.
    pub fn bytes(&self) -> u64 {
        self.0.lock().volumes.values().map(Volume::bytes).sum()
    }

    /// Flips a bit in every page, and says how many there are.
    pub fn rot(&self) -> usize {
        let volumes = &mut self.0.lock().volumes;
        let pages = volumes.values_mut().flat_map(|volume| volume.pages.values_mut());
        pages.map(|page| *page = flip_a_bit(page)).count()
    }

    /// Flips a bit in every index.
    pub fn rot_indexes(&self) {
        let volumes = &mut self.0.lock().volumes;
        let indexes = volumes.values_mut().flat_map(|volume| &mut volume.index);
        indexes.for_each(|index| *index = flip_a_bit(index));
    }

    /// Puts some pages and indexes back to what they were at the last call, as a power cut does.
    pub fn lose_writes(&self) {
        let State { volumes, flushed, .. } = &mut *self.0.lock();
        for (name, old) in std::mem::replace(flushed, volumes.clone()) {
            let volume = volumes.entry(name).or_default();
            volume.pages.extend(old.pages.into_iter().filter(|_| dice::chance(0.3)));
            if dice::chance(0.5) {
                volume.index = old.index;
            }
        }
    }

    async fn access<T>(&self, work: impl FnOnce(&mut State) -> io::Result<T>) -> io::Result<T> {
        let longest_ms = if dice::chance(0.01) && self.stalled_until().is_none() { 400 } else { 5 };
        tokio::time::sleep(dice::time(0..longest_ms)).await;
        let done = work(&mut self.0.lock());
        tokio::time::sleep(dice::time(0..5)).await;
        done
    }
}

pub(super) fn flip_a_bit(bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    if !bytes.is_empty() {
        let place = dice::within(0..bytes.len());
        bytes[place] ^= 1 << dice::within(0..8);
    }
    bytes.into()
}

#[async_trait]
impl fencepost_engine::Disk for Disk {
    fn found(&self) -> Vec<(VolumeName, Files)> {
        let files =
            |volume: &Volume| Files { bytes: volume.bytes(), written: Process::true_time() };
        self.0.lock().volumes.iter().map(|(name, volume)| (name.clone(), files(volume))).collect()
    }

    async fn read_pages(&self, volume: &VolumeName, pages: Vec<PageNo>) -> io::Result<Vec<Page>> {
        let read = |state: &mut State| {
            let stored = &state.volumes.get(volume).ok_or(io::ErrorKind::NotFound)?.pages;
            trace::count("disk: hit");
            Ok(pages
                .iter()
                .map(|page| stored.get(page).cloned().unwrap_or_else(zero_page))
                .collect())
        };
        self.access(read).await
    }

    async fn write_pages(
        &self,
        volume: &VolumeName,
        mut pages: Vec<(PageNo, Page)>,
    ) -> io::Result<u64> {
        if let Some(until) = self.stalled_until() {
            tokio::time::sleep_until(until).await;
        }
        let write = |state: &mut State| {
            pages.retain(|_| !state.full || dice::chance(0.5));
            pages.iter().for_each(|_| trace::count("disk: page written"));
            let volume = state.volumes.entry(volume.clone()).or_default();
            volume.pages.extend(pages);
            if state.full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(volume.bytes()) }
        };
        self.access(write).await
    }

    async fn read_index(&self, volume: &VolumeName) -> io::Result<Bytes> {
        let read = |state: &mut State| {
            let index = state.volumes.get(volume).and_then(|volume| volume.index.clone());
            index.ok_or(io::ErrorKind::NotFound.into())
        };
        self.access(read).await
    }

    async fn write_index(&self, volume: &VolumeName, index: Bytes) -> io::Result<u64> {
        let write = |state: &mut State| {
            if state.full {
                return Err(io::ErrorKind::StorageFull.into());
            }
            let volume = state.volumes.entry(volume.clone()).or_default();
            volume.index = Some(index);
            Ok(volume.bytes())
        };
        self.access(write).await
    }

    async fn remove(&self, volume: &VolumeName) -> io::Result<()> {
        self.access(|state| Ok(state.volumes.remove(volume))).await.map(drop)
    }
}
