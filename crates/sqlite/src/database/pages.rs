//! The pages that SQLite reads and writes.

use fencepost_client::{PAGE_BYTES, Page, PageNo, limits::PAGES_MAX};
use fencepost_dbfile::{file::File, header};
use libsqlite3_sys as sys;

use super::{Database, Phase};
use crate::{
    fault::{Fault, Result},
    lens, pragma,
    state::Durable,
};

const PAGE: u64 = PAGE_BYTES as u64;

impl Database {
    /// SQLite is about to use a page, perhaps from its own cache. It tells this only on request.
    pub fn will_use(&mut self, offset: u64) -> Result<()> {
        let checked = self.end_guess().and_then(|()| {
            self.check_leftover()?;
            self.check_search(page_number(offset))
        });
        checked.inspect_err(|fault| self.read_failed(fault))
    }

    /// A page that SQLite is about to be given.
    fn read_page(&mut self, page: PageNo) -> Result<Option<Page>> {
        let read = self.page(page).and_then(|data| {
            data.iter().try_for_each(|data| self.check_read(page, data))?;
            Ok(data)
        });
        read.inspect_err(|fault| self.read_failed(fault))
    }

    /// A page as SQLite sees it.
    pub(super) fn page(&mut self, page: PageNo) -> Result<Option<Page>> {
        if let Some(data) = self.draft.get(page) {
            return Ok(Some(data.clone()));
        }
        if page == 0 && self.shows_decoy() {
            return Ok(Some(lens::decoy()));
        }
        if page > 0 {
            self.end_guess()?;
            // Only a backup reads with no statement running.
            self.committed.take_if(|_| self.connection.is_idle());
        }
        let data = self.stored_page(page)?;
        Ok(if page == 0 { data.map(|first| self.lens.show(&first)) } else { data })
    }

    pub(super) fn stored_page(&mut self, page: PageNo) -> Result<Option<Page>> {
        let page_count = self.state().head.page_count;
        let data = match &mut self.phase {
            Phase::Failed(fault) => return Err(fault.clone()),
            // SQLite peeks at the page size when it opens a file, and does without.
            Phase::Unlocked => return Ok(None),
            _ if page >= page_count => return Ok(None),
            _ if page == 0 => return Ok(self.state().first.clone()),
            _ if let Some(data) = self.serialized.pages.get(page as usize) => data.clone(),
            Phase::Reading => {
                let read = self.durable.read(&mut self.remote, &mut self.ahead, page);
                read.or_else(|fault| self.insist(page, fault))?
            }
            Phase::Turn(turn) => match turn.read(&mut self.ahead, page) {
                Ok(data) => data,
                // A reader needs no turn, and any node has a durable state.
                Err(_) if self.claim.is_none() && !turn.is_provisional => {
                    self.durable = Durable::new(turn.state.clone(), None);
                    self.phase = Phase::Reading;
                    return self.stored_page(page);
                }
                Err(fault) => self.insist(page, fault).map_err(|fault| self.fail(fault))?,
            },
        };
        Ok(Some(data))
    }
}

impl File for Database {
    type Error = Fault;

    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let span = offset as usize..offset as usize + buffer.len();
        if span == header::VERSION && std::mem::take(&mut self.sqlite_is_stale) {
            buffer.fill(header::VERSION_UNSEEN);
            return Ok(buffer.len());
        }
        let mut done = 0;
        while done < buffer.len() {
            let position = offset + done as u64;
            let Some(page) = self.read_page(page_number(position))? else { break };
            let rest = &page[(position % PAGE) as usize..];
            let length = rest.len().min(buffer.len() - done);
            buffer[done..][..length].copy_from_slice(&rest[..length]);
            done += length;
        }
        Ok(done)
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        let page = page_number(offset);
        if !offset.is_multiple_of(PAGE) || data.len() != PAGE_BYTES {
            return Err(self.fail(lens::other_page_size()));
        }
        if page >= PAGES_MAX {
            let message = format!("a volume has at most {PAGES_MAX} pages, which is 32 GiB");
            return Err(self.fail(Fault::new(sys::SQLITE_FULL, message)));
        }
        if matches!(self.phase, Phase::Unlocked | Phase::Reading) && !self.is_held_back {
            return Err(self.fail(pragma::exclusive_locking()));
        }
        if self.draft.is_empty() && self.connection.lacks_journal() {
            return Err(self.fail(pragma::without_journal()));
        }
        self.draft.write(page, Page::copy_from_slice(data));
        Ok(())
    }

    fn truncate(&mut self, size: u64) -> Result<()> {
        self.draft.truncate(page_number(size.next_multiple_of(PAGE)));
        Ok(())
    }

    fn size(&mut self) -> Result<u64> {
        if self.shows_decoy() {
            return Ok(lens::DECOY_PAGES * PAGE);
        }
        Ok(u64::from(self.draft.page_count(self.shown.head.page_count)) * PAGE)
    }
}

fn page_number(offset: u64) -> PageNo {
    (offset / PAGE).try_into().unwrap_or(PageNo::MAX)
}
