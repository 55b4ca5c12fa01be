//! Checks a feed's order as it arrives, and sums up its content for the audit.

use fencepost_core::{Commit, Head, Lsn, PageNo, PageSet, Write};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::attempt::page_hash;

/// One whole commit, as a feed delivered it.
#[derive(Clone, Copy, Debug)]
pub struct Event<'a> {
    /// The volume after the commit.
    pub head: Head,
    /// The commit's id.
    pub id: &'a str,
    /// The commit's note.
    pub note: &'a str,
    /// What [`Detail`] says. With [`Detail::Numbers`] only their page numbers matter.
    pub writes: &'a [Write],
}

impl<'a> Event<'a> {
    /// A commit with its writes, whether they were inline or uploaded.
    pub fn of(commit: &'a Commit, writes: &'a [Write]) -> Self {
        Self { head: commit.head, id: commit.id.as_str(), note: commit.attributes.note(), writes }
    }

    /// A hash of all but the writes.
    pub(crate) fn label(&self) -> u64 {
        let Head { lsn, page_count, checksum, time, .. } = self.head;
        let mut numbers = [0; 36];
        numbers[..16].copy_from_slice(&checksum.0);
        numbers[16..24].copy_from_slice(&lsn.0.to_le_bytes());
        numbers[24..32].copy_from_slice(&time.0.to_le_bytes());
        numbers[32..].copy_from_slice(&page_count.to_le_bytes());
        let texts = [self.id, self.note].into_iter();
        texts.fold(xxh3_64(&numbers), |hash, text| xxh3_64_with_seed(text.as_bytes(), hash))
    }

    pub(crate) fn pages(&self) -> PageSet {
        self.writes.iter().map(|write| write.page).collect()
    }

    /// A hash of the writes, as a feed with this detail carries them.
    pub(crate) fn body(&self, detail: Detail) -> u64 {
        let writes = self.writes.iter();
        match detail {
            Detail::Numbers => self.pages().iter().fold(0, number_hash),
            Detail::Changes => writes.fold(0, |hash, write| {
                let place = number_hash(hash ^ u64::from(write.offset), write.page);
                bind(place, xxh3_64(&write.data))
            }),
            Detail::Pages => {
                writes.map(|write| page_hash(write.page, &write.data)).fold(0, u64::wrapping_add)
            }
        }
    }
}

fn number_hash(before: u64, page: PageNo) -> u64 {
    bind(before, page.into())
}

pub(crate) fn bind(first: u64, second: u64) -> u64 {
    xxh3_64_with_seed(&second.to_le_bytes(), first)
}

/// How much of each commit a feed carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    /// The numbers of the pages written.
    Numbers,
    /// The commit's own writes.
    Changes,
    /// Each written page, whole, as of the commit.
    Pages,
}

/// One subscriber's progress through one volume, across reconnections, in constant memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscription {
    pub(crate) detail: Detail,
    pub(crate) after: Lsn,
    pub(crate) cursor: Lsn,
    /// The sum of the events' hashes. Each covers its LSN, so events that change places show.
    pub(crate) sum: u64,
    /// The first time that an event was not the next: the cursor, and what came.
    pub(crate) misstep: Option<(Lsn, Lsn)>,
}

impl Subscription {
    /// A subscriber that is owed the commits after `after`.
    pub fn new(after: Lsn, detail: Detail) -> Self {
        Self { detail, after, cursor: after, sum: 0, misstep: None }
    }

    /// The last LSN delivered.
    pub fn cursor(&self) -> Lsn {
        self.cursor
    }

    /// Notes the next event.
    pub fn deliver(&mut self, event: Event<'_>) {
        if event.head.lsn != self.cursor.next() {
            self.misstep.get_or_insert((self.cursor, event.head.lsn));
        }
        self.cursor = event.head.lsn;
        self.sum = self.sum.wrapping_add(bind(event.label(), event.body(self.detail)));
    }
}
