//! The rows that a node attaches to a commit are those that any reader of its pages would find.

use std::sync::Arc;

use fencepost_core::{Commit, Lsn, Page, PageNo, Result};
use fencepost_rows::{Reader, Source, Tables};
use futures::executor::block_on;

use crate::rig::Volume;

/// As a commit's own node has it: only the state before, and no time for SQLite.
struct Base<'a>(&'a [Page]);

#[async_trait::async_trait]
impl Source for Base<'_> {
    async fn read(&self, _: Lsn, pages: &[PageNo]) -> Result<Vec<Page>> {
        Ok(pages.iter().map(|page| self.0[*page as usize].clone()).collect())
    }

    async fn run_sqlite(&self, _: Box<dyn FnOnce() + Send>) {}

    fn is_in_memory(&self) -> bool {
        true
    }
}

/// Says how many of the commits had brief rows. Those that another node made are skipped.
pub fn compare(
    volume: &Volume,
    commits: &[Arc<Commit>],
    mut is_anothers: impl FnMut() -> bool,
) -> usize {
    let some = Tables::named(&["T0".into(), "t2".into()]).restating(true);
    let mut followers = [Tables::default(), some].map(|it| (Reader::new(it.clone()), it));
    let (mut home, mut count) = (Reader::new(Tables::default()), 0);
    for commit in commits.iter().filter(|it| it.changes.uncarried().is_none() && !is_anothers()) {
        let base = Base(&volume.states[commit.lsn().previous().0 as usize]);
        let Some(rows) = home.brief_rows(&base, commit) else {
            block_on(home.parse_tables(volume, commit.head)).unwrap();
            continue;
        };
        for (reader, tables) in &mut followers {
            let mut wanted = rows.clone();
            wanted.rows.retain(|row| tables.contains(&row.table));
            assert!(volume.parts(reader, commit).unwrap() == [wanted], "at LSN {}", commit.lsn());
        }
        count += 1;
    }
    count
}
