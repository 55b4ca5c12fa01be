//! The states of a volume that a connection shows to SQLite.

use fencepost_client::{Head, Page, PageNo, View};

use crate::{fault::Result, process::Bound, read_ahead::ReadAhead, remote::Remote};

/// A volume at one LSN. The first page is part of it, as every transaction starts there.
#[derive(Clone, Debug, Default)]
pub struct State {
    pub head: Head,
    pub first: Option<Page>,
}

impl State {
    /// `first` is only looked at if the volume has pages.
    pub fn new(head: Head, first: Page) -> Self {
        Self { head, first: (head.page_count > 0).then_some(first) }
    }

    /// Whether `head` names this state. The LSN alone cannot tell: a tip can be lost, and a bucket
    /// can be put back from a copy. A volume that does not exist has no checksum.
    pub fn is(&self, head: &Head) -> bool {
        let are_empty = self.head.page_count == 0 && head.page_count == 0;
        self.head.is_same(head) || (are_empty && self.head.lsn == head.lsn)
    }
}

/// The latest durable state that a connection knows.
pub struct Durable {
    pub state: State,
    /// Made when a page is wanted, unless it came with the state.
    view: Option<Bound<View>>,
}

impl Durable {
    pub fn new(state: State, view: Option<Bound<View>>) -> Self {
        Self { state, view }
    }

    /// An idle connection keeps nothing outside the cache.
    pub fn end_read_ahead(&mut self) {
        if let Some(Ok(view)) = self.view.as_mut().map(Bound::get) {
            view.end_read_ahead();
        }
    }

    pub fn read(
        &mut self,
        remote: &mut Remote,
        ahead: &mut ReadAhead,
        page: PageNo,
    ) -> Result<Page> {
        let view = match self.view.take().filter(|view| view.process.is_current()) {
            Some(view) => view,
            None => remote.view_at(self.state.head)?,
        };
        let view = self.view.insert(view).get()?;
        let content = match view.cached(page) {
            Some(content) => content,
            None => remote.process().driver.block_on(ahead.fetch(view, page))?,
        };
        ahead.note(page, &content);
        Ok(content)
    }
}
