//! The pages in which a later state of the volume differs from the replica.

use std::{collections::BTreeSet, fs::File, io, os::unix::fs::FileExt, rc::Rc};

use fencepost::{Head, PAGE_BYTES, PageNo};

use super::wal::Wal;

/// Where a page starts in a file.
pub fn offset(page: PageNo) -> u64 {
    u64::from(page) * PAGE_BYTES as u64
}

pub fn read_page(file: &File, page: PageNo) -> io::Result<Vec<u8>> {
    let mut data = vec![0; PAGE_BYTES];
    file.read_exact_at(&mut data, offset(page)).map(|()| data)
}

pub struct Staged {
    replica: Rc<Wal>,
    replica_pages: u32,
    /// A sparse file with each staged page in its place, so that memory stays small.
    spool: File,
    pages: BTreeSet<PageNo>,
    head: Head,
}

impl Staged {
    /// The state of the replica, whose own header gives way to the volume's.
    pub fn new(replica: Rc<Wal>, spool: File, header: &[u8]) -> io::Result<Self> {
        let replica_pages = replica.page_count();
        let head = Head { page_count: replica_pages, ..Head::default() };
        let mut staged = Self { replica, replica_pages, spool, pages: BTreeSet::new(), head };
        staged.write(0, 0, header).map(|()| staged)
    }

    pub fn head(&self) -> &Head {
        &self.head
    }

    /// The pages that may differ from the replica's, in order.
    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.pages.iter().copied()
    }

    /// Starts a commit, which may change the volume's size.
    pub fn advance(&mut self, head: &Head) -> io::Result<()> {
        self.pages.split_off(&head.page_count);
        // Pages that were cut off come back as zeros, whatever the replica still has there.
        for page in self.head.page_count..head.page_count.min(self.replica_pages) {
            self.write(page, 0, &[0; PAGE_BYTES])?;
        }
        self.head = *head;
        Ok(())
    }

    pub fn write(&mut self, page: PageNo, at: usize, data: &[u8]) -> io::Result<()> {
        if data.len() < PAGE_BYTES && !self.pages.contains(&page) {
            self.spool.write_all_at(&self.read(page)?, offset(page))?;
        }
        self.pages.insert(page);
        self.spool.write_all_at(data, offset(page) + at as u64)
    }

    pub fn read(&self, page: PageNo) -> io::Result<Vec<u8>> {
        match self.pages.contains(&page) {
            true => read_page(&self.spool, page),
            false if page < self.replica_pages => self.replica.read(page),
            false => Ok(vec![0; PAGE_BYTES]),
        }
    }
}
