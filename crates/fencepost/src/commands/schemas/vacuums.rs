//! Whether the `VACUUM` before an erasure was left out.
//!
//! Traces alone do not show it, since a shop's sales leave new ones. So a state passes if it has no
//! trace, or if its history has a recent `VACUUM`. journal/bugs/erase-without-vacuum.md has the limits.

use std::time::Duration;

use fencepost_core::{Error, Lsn, Result, rows::Origin};
use fencepost_dbfile::header::{self, SCHEMA_COOKIE, number};
use fencepost_dbfile::traces;

use super::{BATCH_PAGES, Volume};

/// An older one is more likely a routine's than this erasure's.
const AGE_MAX: Duration = Duration::from_secs(3600);
pub const ADVICE: &str = "deleted rows may have left traces, and no VACUUM has run in the last hour \
    and since the last erasure; run one, or pass --without-vacuum if only the history is to go";

impl Volume<'_> {
    pub(super) async fn lacks_vacuum(&self) -> Result<bool> {
        let Some((schema, first)) = self.schema().await? else { return Ok(false) };
        // With no history left, this may be a second run for the same state.
        let is_oldest = self.at(Lsn(self.head().lsn.0 - 1)).await?.is_none();
        if is_oldest || self.has_recent_vacuum().await? {
            return Ok(false);
        }
        if traces::has_leftovers(&schema, &first) {
            return Ok(true);
        }
        let usable = header::usable_bytes(&first).expect("a schema's first page is valid");
        for pages in Vec::from_iter(0..self.page_count()).chunks(BATCH_PAGES) {
            let mut read = pages.iter().zip(self.read(pages).await?);
            if read.any(|(page, bytes)| traces::are_in_page(*page, bytes, usable)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Goes back through the changes of the schema cookie, and finds each by bisection.
    async fn has_recent_vacuum(&self) -> Result<bool> {
        let mut last = self.head().lsn;
        while let Some(cookie) = self.recent_cookie(last).await? {
            let (mut before, mut after) = (Lsn::EMPTY, last);
            while before.next() < after {
                let middle = Lsn(before.0.midpoint(after.0));
                if self.recent_cookie(middle).await? == Some(cookie) {
                    after = middle;
                } else {
                    before = middle;
                }
            }
            // Such a state has its own past, which no earlier VACUUM has cleared.
            if matches!(self.origin(after).await?, Some(Origin::Import | Origin::Restore)) {
                break;
            }
            if let (Some(old), Some(new)) = (self.at(before).await?, self.at(after).await?)
                && let (Some(old), Some(new)) = (old.schema().await?, new.schema().await?)
                && traces::is_vacuum(&old, &new)
            {
                return Ok(true);
            }
            last = before;
        }
        Ok(false)
    }

    async fn recent_cookie(&self, lsn: Lsn) -> Result<Option<u32>> {
        let age = |it: &Self| Duration::from_micros(self.head().time.0.abs_diff(it.head().time.0));
        match self.at(lsn).await?.filter(|it| it.page_count() > 0 && age(it) <= AGE_MAX) {
            Some(state) => Ok(Some(number(&state.read(&[0]).await?[0], SCHEMA_COOKIE))),
            None => Ok(None),
        }
    }

    async fn origin(&self, lsn: Lsn) -> Result<Option<Origin>> {
        if let Some(commit) = self.later.iter().find(|it| it.lsn() == lsn) {
            return Ok(commit.attributes.origin());
        }
        match self.history.attributes(self.segments, self.name, Lsn(lsn.0 - 1), lsn).await {
            Err(Error::Expired { .. }) => Ok(None),
            found => Ok(found?.first().and_then(|(_, attributes)| attributes.origin())),
        }
    }

    /// An earlier state, unless it has expired.
    async fn at(&self, lsn: Lsn) -> Result<Option<Self>> {
        if let Some(count) = lsn.0.checked_sub(self.compacted.lsn.0) {
            return Ok(Some(Self { later: &self.later[..count as usize], ..*self }));
        }
        if lsn != Lsn::EMPTY && !self.history.keeps(self.segments, self.name, lsn).await? {
            return Ok(None);
        }
        match self.history.head(self.segments, self.name, lsn).await {
            Err(Error::Expired { .. }) => Ok(None),
            head => Ok(Some(Self { compacted: head?, later: &[], ..*self })),
        }
    }
}
