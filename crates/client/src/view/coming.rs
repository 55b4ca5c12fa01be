//! Pages that are asked for before anybody waits for them.

use std::collections::VecDeque;

use fencepost_cache as cache;
use fencepost_core::limits::READ_PAGES_MAX;
use futures::FutureExt;
use rustc_hash::FxHashSet;
use tokio_util::task::AbortOnDropHandle;

use crate::{Page, PageNo, Result, snapshot::SESSION_READ_PAGES_MAX};

/// A large window is split into this many requests, so that the reader can start on the first. It is
/// topped up once the reader is through one of them.
const PARTS: usize = 4;

/// The requests of one state that are on their way, or that have arrived and are still unread.
/// Dropping it ends them.
#[derive(Default)]
pub struct Coming {
    /// Oldest first.
    requests: VecDeque<Request>,
    pages: FxHashSet<PageNo>,
    /// What those take of the cache's budget.
    allowance: Option<cache::Allowance>,
}

struct Request {
    pages: Vec<PageNo>,
    task: AbortOnDropHandle<Result<Vec<Page>>>,
}

impl Coming {
    /// Asks for those pages of `window` that are neither cached nor coming, as far as the cache's
    /// budget allows.
    pub fn request<F: Future<Output = Result<Vec<Page>>> + Send + 'static>(
        &mut self,
        view: &mut cache::View,
        window: &[PageNo],
        fetch: impl Fn(Vec<PageNo>) -> F,
    ) {
        let pages_max = self.allowance.get_or_insert_with(|| view.allowance()).pages_max();
        let window = &window[..window.len().min(pages_max)];
        let lacks = |page: &PageNo| !self.pages.contains(page) && view.page(*page).is_none();
        let lacking: Vec<_> = window.iter().copied().filter(lacks).collect();
        let part = (window.len() / PARTS).clamp(SESSION_READ_PAGES_MAX, READ_PAGES_MAX);
        // A remainder waits until it fills a request, unless the reader is about to want it.
        let is_due = |pages: &&[PageNo]| {
            pages.len() == part
                || window.iter().take(2 * READ_PAGES_MAX).any(|page| *page == pages[0])
        };
        for pages in lacking.chunks(part).filter(is_due) {
            // Those of a scan that has ended would otherwise stay for good.
            while self.pages.len() + pages.len() > pages_max && self.cache_oldest(view) {}
            if self.pages.len() + pages.len() > pages_max {
                break;
            }
            let task = AbortOnDropHandle::new(tokio::spawn(fetch(pages.to_vec())));
            self.pages.extend(pages);
            self.requests.push_back(Request { pages: pages.to_vec(), task });
        }
        self.account();
    }

    /// Caches the pages that have arrived, and gives up the rest.
    pub fn end(&mut self, view: &mut cache::View) {
        while self.cache_oldest(view) {}
        *self = Self::default();
    }

    /// Caches the pages of the oldest request that has ended. False if none has.
    fn cache_oldest(&mut self, view: &mut cache::View) -> bool {
        let index = self.requests.iter().position(|request| request.task.is_finished());
        let Some(Request { pages, task }) = index.and_then(|index| self.take(index)) else {
            return false;
        };
        if let Some(Ok(Ok(contents))) = task.now_or_never() {
            pages.iter().zip(contents).for_each(|(page, data)| view.keep(*page, &data));
        }
        true
    }

    fn account(&mut self) {
        if let Some(allowance) = &mut self.allowance {
            allowance.set(self.pages.len());
        }
    }

    /// Waits for the requests that have any of `wanted`, and caches all their pages.
    pub async fn receive(&mut self, view: &mut cache::View, wanted: &[PageNo]) -> Result<()> {
        for page in wanted {
            let index = || self.requests.iter().position(|request| request.pages.contains(page));
            let index = self.pages.contains(page).then(index).flatten();
            let Some(Request { pages, task }) = index.and_then(|index| self.take(index)) else {
                continue;
            };
            // A failure from before anybody waited may be long past, so the reader tries anew.
            let is_awaited = !task.is_finished();
            match task.await {
                Ok(Ok(contents)) => {
                    pages.iter().zip(contents).for_each(|(page, data)| view.keep(*page, &data));
                }
                Ok(Err(error)) if is_awaited => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    fn take(&mut self, index: usize) -> Option<Request> {
        let request = self.requests.remove(index)?;
        for page in &request.pages {
            self.pages.remove(page);
        }
        self.account();
        Some(request)
    }
}
