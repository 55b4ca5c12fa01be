//! Fetches the pages of a cold request's statements side by side.
//!
//! A prefetch run takes its statements in turn, and SQLite learns each page's number from the page
//! before, so all their misses add up. A *scout* is one more prefetch run, of a single statement or a
//! few. It does not see what the statements before it wrote, so it may fetch pages in vain. Like the
//! prefetch run, it answers nobody and saves nothing.

use std::sync::Arc;

use fencepost_core::PageNo;
use fencepost_dbfile::words::starts_with;
use futures::future::{Either, join_all, select};
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use tokio::time::{Duration, sleep};

use super::{Attempt, Request, Runner};
use crate::Failure;
use crate::hrana::{CloseStreamReq, ExecuteStreamReq, Stmt, StreamRequest};
use crate::words::changes_rows;

/// A run that lacks only a page or two has ended by then, and its scouts would cost CPU for nothing.
const PATIENCE: Duration = Duration::from_millis(100);
/// A volume up to this size comes whole with its first misses.
const SMALL_PAGES: PageNo = 256;
/// One up to this size has few chunks, and is wanted whole once its writers queue.
const MODEST_PAGES: PageNo = 4096;
/// Each takes a thread and a connection.
const SCOUTS_MAX: usize = 16;
/// The same for the whole node. A request that finds no room goes without, and without the likely
/// pages too. So a crowd of cold shops, which has no CPU to spare, fetches little in vain.
static PLACES: Semaphore = Semaphore::const_new(4 * SCOUTS_MAX);

impl Runner {
    /// Makes the prefetch run that `attempt` gives, and says whether it did. It does not if it has
    /// waited for the first of a modest volume, which brings most of the pages that others need.
    pub(super) async fn warm(&self, attempt: impl Fn() -> Attempt) -> Result<bool, Failure> {
        let Attempt { remote, volume, .. } = attempt();
        let (first, mut outcome) = (&volume.threads.first_prefetch, Ok(false));
        let is_shared = !first.initialized()
            && remote.latest().await.is_ok_and(|state| state.page_count() <= MODEST_PAGES);
        let own = async { outcome = self.prefetch_with_scouts(attempt).await.map(|()| true) };
        match is_shared {
            true => _ = first.get_or_init(|| own).await,
            false => own.await,
        }
        outcome
    }

    /// It does not wait for the scouts.
    async fn prefetch_with_scouts(&self, attempt: impl Fn() -> Attempt) -> Result<(), Failure> {
        let prefetch = Box::pin(self.prefetch(attempt()));
        match select(prefetch, Box::pin(self.scout(attempt))).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right(((), prefetch)) => prefetch.await,
        }
    }

    async fn scout(&self, attempt: impl Fn() -> Attempt) {
        sleep(PATIENCE).await;
        let Attempt { request, remote, volume, stream, .. } = attempt();
        if !remote.latest().await.is_ok_and(|state| state.page_count() > SMALL_PAGES) {
            return;
        }
        let statements = statements(&request.requests, &stream.texts);
        let count = statements.len().min(SCOUTS_MAX);
        // A lone statement fetches only its own pages.
        if count < 2 {
            return;
        }
        let Ok(_places) = PLACES.try_acquire_many(count as u32) else { return };
        // It goes on by itself.
        drop(volume.likely.fetch(&remote));
        let scouts = (0..count).map(|first| {
            let own = statements.iter().skip(first).step_by(count).cloned();
            let request = Arc::new(only(&request, own));
            self.prefetch(Attempt { request, ..attempt() })
        });
        // The real run will meet whatever is wrong.
        drop(join_all(Vec::from_iter(scouts)).await);
    }
}

/// Those that read or write rows, each with its text.
fn statements(requests: &[StreamRequest], stored: &FxHashMap<i32, Arc<str>>) -> Vec<Stmt> {
    let mut texts = FxHashMap::from_iter(stored.iter().map(|(id, sql)| (*id, &**sql)));
    let mut found = Vec::new();
    for request in requests {
        let own = match request {
            StreamRequest::Execute(execute) => vec![&execute.stmt],
            StreamRequest::Batch(batch) => batch.batch.steps.iter().map(|it| &it.stmt).collect(),
            StreamRequest::StoreSql(store) => {
                texts.insert(store.sql_id, &store.sql);
                continue;
            }
            _ => continue,
        };
        found.extend(own.into_iter().filter_map(|stmt| {
            let sql = stmt.sql.as_deref().or_else(|| texts.get(&stmt.sql_id?).copied())?;
            let sql =
                (changes_rows(sql) || starts_with(sql, &["SELECT"])).then(|| sql.to_owned())?;
            Some(Stmt { sql: Some(sql), sql_id: None, want_rows: Some(false), ..stmt.clone() })
        }));
    }
    found
}

/// The same request with only these statements.
fn only(request: &Request, statements: impl Iterator<Item = Stmt>) -> Request {
    let runs = statements.map(|stmt| StreamRequest::Execute(ExecuteStreamReq { stmt }));
    Request {
        requests: runs.chain([StreamRequest::Close(CloseStreamReq {})]).collect(),
        volume: request.volume.clone(),
        may_write: request.may_write.clone(),
        author: request.author.clone(),
        id: request.id.clone(),
        terms: request.terms.clone(),
        ..*request
    }
}
