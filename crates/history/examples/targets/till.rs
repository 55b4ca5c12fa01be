//! Makes the commits of one volume, shaped like those of `fencepost bench`.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use fencepost_core::{
    Changes, Commit, CommitId, Head, PAGE_BYTES, PageNo, Proposal, Resize, Timestamp, VolumeName,
    Write,
};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

/// Microseconds since 1970 at which every history starts.
const START: u64 = 1_800_000_000_000_000;

pub struct Till {
    pub volume: VolumeName,
    pub head: Head,
    pub page_count: u32,
    pub pages_written: u64,
    /// Whether a sale sends the whole page instead of its changed bytes.
    pub whole_pages: bool,
    pub random: SmallRng,
}

/// Records of which a third is random, so they compress nearly 3 to 1.
pub fn content(len: usize, random: &mut SmallRng) -> Bytes {
    const RECORD: &[u8; 48] = b"................ aisle 07 shelf 3 in stock each ";
    let mut bytes: Vec<u8> = RECORD.repeat(len.div_ceil(RECORD.len()));
    bytes.chunks_mut(RECORD.len()).for_each(|record| random.fill(&mut record[..16]));
    bytes.truncate(len);
    bytes.into()
}

impl Till {
    pub fn new(volume: VolumeName, page_count: u32, seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(seed);
        Self {
            volume,
            head: Head::default(),
            page_count,
            pages_written: 0,
            whole_pages: false,
            random,
        }
    }

    /// Writes every page.
    pub fn stock(&mut self) -> Vec<Arc<Commit>> {
        let pages = Vec::from_iter(0..self.page_count);
        let commit = |pages: &[PageNo]| {
            let writes = pages.iter().map(|page| self.whole(*page)).collect();
            self.commit(Changes::of(writes).unwrap(), 0.0)
        };
        pages.chunks(128).map(commit).collect()
    }

    /// Changes 16-256 bytes in each of 1-6 pages. One sale in 200 also replaces 16 pages.
    pub fn sale(&mut self, second: f64) -> Arc<Commit> {
        let count = [1, 1, 2, 2, 3, 3, 3, 4, 5, 6][self.random.random_range(0..10)];
        let mut pages = BTreeSet::new();
        while pages.len() < count {
            pages.insert(self.page());
        }
        let first_replaced = self.random.random_range(0..self.page_count - 16);
        let replaced =
            first_replaced..first_replaced + 16 * u32::from(self.random.random_bool(0.005));
        pages.extend(replaced.clone());
        let write = |page| match self.whole_pages || replaced.contains(&page) {
            true => self.whole(page),
            false => self.patch(page),
        };
        let writes = pages.into_iter().map(write).collect();
        self.commit(Changes::of(writes).unwrap(), second)
    }

    /// A page, by Zipf's law with exponent 0.9.
    pub fn page(&mut self) -> PageNo {
        let top = f64::from(self.page_count + 1).powf(0.1);
        let rank = (1.0 + self.random.random::<f64>() * (top - 1.0)).powi(10) as PageNo;
        (rank - 1).min(self.page_count - 1)
    }

    pub fn commit(&mut self, changes: Changes, second: f64) -> Arc<Commit> {
        self.pages_written += changes.pages().len() as u64;
        let proposal = Proposal {
            volume: self.volume.clone(),
            id: CommitId::from_random(self.random.random()),
            base: self.head.lsn.into(),
            reads: None,
            changes,
            resize: Resize::Fit,
            attributes: Default::default(),
        };
        let commit = proposal.into_commit(&self.head, Timestamp(START + (second * 1e6) as u64));
        self.head = commit.head;
        Arc::new(commit)
    }

    fn whole(&mut self, page: PageNo) -> Write {
        Write::whole(page, content(PAGE_BYTES, &mut self.random))
    }

    fn patch(&mut self, page: PageNo) -> Write {
        let len = self.random.random_range(16..=256);
        let offset = self.random.random_range(0..=PAGE_BYTES - len) as u16;
        Write { page, offset, data: content(len, &mut self.random) }
    }
}
