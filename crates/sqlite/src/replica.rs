//! The latest durable state that a connection knows, and its cache of that state's pages.

use fencepost_client::{Lsn, Page, PageNo};

use crate::{
    cache::PageCache,
    draft::Draft,
    fault::Result,
    remote::{Name, Remote, State},
};

/// Further behind, fetching pages again costs less than asking which ones changed.
const LOG_COMMITS_MAX: u64 = 8192;

pub struct Replica {
    state: State,
    /// Nothing provisional ever enters it.
    cache: PageCache,
    /// The state that the cache holds. It catches up only when a page is wanted, so that neither a
    /// commit nor a turn at the tip waits for that.
    cached: State,
}

impl Replica {
    pub fn new(state: State, cache: PageCache) -> Self {
        Self { cached: state.clone(), state, cache }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// Moves to another durable state.
    pub fn advance(&mut self, state: State) {
        self.state = state;
    }

    /// Moves to the state that this connection's own commit made of `base`.
    pub fn committed(&mut self, base: &State, state: State, draft: Draft) {
        if self.cached == *base {
            self.cache.invalidate(state.page_count..base.page_count);
            draft.into_pages().for_each(|(page, data)| self.cache.insert(page, &data));
            self.cached = state.clone();
        }
        self.advance(state);
    }

    pub fn read(&mut self, remote: &mut Remote, page: PageNo) -> Result<Page> {
        if self.cached != self.state {
            if self.drop_changed(remote).is_none() {
                self.cache.clear();
            }
            self.cached = self.state.clone();
        }
        let state = &self.state;
        self.cache.get_or_fetch(state.page_count, page, |pages| remote.read(state, pages))
    }

    /// The page, if that costs no request.
    pub fn cached(&self, page: PageNo) -> Option<&Page> {
        self.cache.get(page).filter(|_| self.cached == self.state)
    }

    /// Drops the pages that commits have changed. `None` if the log does not lead from the cached
    /// state to the current one. It may have expired; any other failure shows at the next fetch.
    fn drop_changed(&mut self, remote: &mut Remote) -> Option<()> {
        let (from, to) = (&self.cached, &self.state);
        to.lsn.0.checked_sub(from.lsn.0).filter(|behind| *behind <= LOG_COMMITS_MAX)?;
        let (mut after, mut page_count) = (Lsn(from.lsn.0.checked_sub(1)?), from.page_count);
        while after < to.lsn {
            let log = remote.log(after, to.lsn.since(after) as u32).ok();
            for event in log.filter(|events| !events.is_empty())? {
                let name = Name::Checksum(event.head.checksum);
                after = event.head.lsn;
                if [from, to].iter().any(|state| state.lsn == after && state.name != name) {
                    return None;
                }
                if after > from.lsn {
                    let cut = event.head.page_count..page_count;
                    self.cache.invalidate(event.pages.iter().chain(cut));
                    page_count = event.head.page_count;
                }
            }
        }
        Some(())
    }
}
