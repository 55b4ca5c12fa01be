//! Pages in a nameless local file, over those of another such file.

use std::{fs::File, io, os::unix::fs::FileExt, sync::Arc};

use fencepost_client::{PAGE_BYTES, Page, PageNo};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

pub type Pages = FxHashSet<PageNo>;

pub struct Layer {
    below: Option<Arc<Layer>>,
    file: File,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    page_count: u32,
    /// The pages that are in this layer's file.
    own: Pages,
    written: Pages,
}

impl Layer {
    pub fn over(below: Option<&Arc<Self>>) -> io::Result<Arc<Self>> {
        let page_count = below.map_or(0, |below| below.page_count());
        let state = Mutex::new(State { page_count, ..State::default() });
        Ok(Arc::new(Self { below: below.cloned(), file: tempfile::tempfile()?, state }))
    }

    pub fn page_count(&self) -> u32 {
        self.state.lock().page_count
    }

    /// Adds pages of zeros, if it has fewer.
    pub fn grow_to(&self, page_count: u32) {
        let mut state = self.state.lock();
        state.page_count = state.page_count.max(page_count);
    }

    pub fn read(&self, page: PageNo) -> io::Result<Page> {
        let mut data = vec![0; PAGE_BYTES];
        self.read_at(page, 0, &mut data)?;
        Ok(data.into())
    }

    /// Part of one page. A page that no layer has is zeros.
    pub fn read_at(&self, page: PageNo, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        if self.state.lock().own.contains(&page) {
            return self.file.read_exact_at(buffer, start(page) + offset as u64);
        }
        buffer.fill(0);
        self.below.as_ref().map_or(Ok(()), |below| below.read_at(page, offset, buffer))
    }

    /// Whole pages, from `first` on.
    pub fn write(&self, first: PageNo, data: &[u8]) -> io::Result<()> {
        assert!(data.len().is_multiple_of(PAGE_BYTES), "a layer takes whole pages");
        self.file.write_all_at(data, start(first))?;
        let (mut state, end) = (self.state.lock(), first + (data.len() / PAGE_BYTES) as u32);
        state.own.extend(first..end);
        state.written.extend(first..end);
        state.page_count = state.page_count.max(end);
        Ok(())
    }

    /// The pages written since the last call.
    pub fn take_written(&self) -> Pages {
        std::mem::take(&mut self.state.lock().written)
    }
}

fn start(page: PageNo) -> u64 {
    u64::from(page) * PAGE_BYTES as u64
}
