//! Finds a shop's last `VACUUM` in its history. Another commit can look the same, so this alone
//! proves nothing.

use fencepost_core::{Error, Head, Lsn, Result, rows::Origin};
use fencepost_dbfile::header::{SCHEMA_COOKIE, number};
use fencepost_dbfile::traces;

use super::Volume;

impl Volume<'_> {
    /// Goes back through the changes of the schema cookie, and finds each by bisection.
    pub(super) async fn last_vacuum(&self) -> Result<Option<Head>> {
        let mut last = self.head().lsn;
        while let Some(cookie) = self.cookie(last).await? {
            let (mut before, mut after) = (Lsn::EMPTY, last);
            while before.next() < after {
                let middle = Lsn(before.0.midpoint(after.0));
                if self.cookie(middle).await? == Some(cookie) {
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
                && let (Some(from), Some(to)) = (old.schema().await?, new.schema().await?)
                && traces::resembles_vacuum(&from, &to)
            {
                return Ok(Some(new.head()));
            }
            last = before;
        }
        Ok(None)
    }

    async fn cookie(&self, lsn: Lsn) -> Result<Option<u32>> {
        match self.at(lsn).await?.filter(|it| it.page_count() > 0) {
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
    pub(super) async fn at(&self, lsn: Lsn) -> Result<Option<Self>> {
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
