//! Reads the rows that commits changed, and counts them.

use std::fmt;

use anyhow::{Context, Result};
use fencepost_client::{Client, Event, Follow, Lsn, Op, Row};

/// The table in which a volume records its migrations.
pub const RECORD: &str = "fencepost_migrations";

/// How many rows some work has changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "these are SQL's words")]
pub struct Counts {
    pub inserted: u64,
    pub updated: u64,
    pub deleted: u64,
}

impl Counts {
    pub(crate) fn count(&mut self, op: Op) {
        *match op {
            Op::Insert => &mut self.inserted,
            Op::Update => &mut self.updated,
            Op::Delete => &mut self.deleted,
        } += 1;
    }

    /// What the volume's commits since `after` have changed.
    pub(crate) async fn since(client: &Client, volume: &str, after: Lsn) -> Result<Self> {
        let (head, mut counts) = (client.latest(volume).await?.lsn, Self::default());
        let count = |part: Event| {
            of_users(part).for_each(|row| counts.count(row.op()));
            Ok(())
        };
        if head > after {
            read(client, Follow::new().volume(volume, Some(after)), head, count).await?;
        }
        Ok(counts)
    }
}

impl std::ops::AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.inserted += other.inserted;
        self.updated += other.updated;
        self.deleted += other.deleted;
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { inserted, updated, deleted } = self;
        write!(f, "{inserted} inserted, {updated} updated, {deleted} deleted")
    }
}

/// Gives `take` each part of each commit of one volume's feed, up to the `last`.
pub async fn read(
    client: &Client,
    follow: Follow,
    last: Lsn,
    mut take: impl FnMut(Event) -> Result<()>,
) -> Result<()> {
    let mut feed = client.follow(follow.rows()).await?;
    loop {
        let part = feed.next().await?.context("the volume was deleted")?;
        let is_last = part.head.lsn >= last && !part.more;
        take(part)?;
        if is_last {
            return Ok(());
        }
    }
}

/// The rows but for the record of migrations.
pub fn of_users(part: Event) -> impl Iterator<Item = Row> {
    part.rows.rows.into_iter().filter(|row| *row.table != *RECORD)
}
