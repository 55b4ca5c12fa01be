//! What a reader asks of its source over many commits. Far behind the head, each read is slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fencepost_core::{Commit, Lsn, Page, PageNo, Result};
use fencepost_rows::{Reader, Source};
use futures::{TryStreamExt, executor::block_on};

use crate::rig::{Rig, Volume};

struct Counting<'a>(&'a Volume, AtomicUsize);

#[async_trait::async_trait]
impl Source for Counting<'_> {
    async fn read(&self, lsn: Lsn, pages: &[PageNo]) -> Result<Vec<Page>> {
        self.1.fetch_add(1, Relaxed);
        self.0.read(lsn, pages).await
    }
}

/// Reads a run of commits as a node does. Gives the number of rows, and of reads of the source.
fn catch_up(volume: &Volume, reader: &mut Reader, commits: &[Arc<Commit>]) -> (usize, usize) {
    let (source, mut rows) = (Counting(volume, 0.into()), 0);
    block_on(reader.read_ahead(&source, commits)).unwrap();
    for commit in commits {
        let parts: Vec<_> = block_on(reader.rows(&source, commit).try_collect()).unwrap();
        rows += parts.iter().map(|(part, _)| part.rows.len()).sum::<usize>();
    }
    (rows, source.1.into_inner())
}

#[test]
fn pages_that_were_made_while_a_reader_followed_are_never_read() {
    let mut rig = Rig::new("");
    rig.run("CREATE TABLE lines(sale); CREATE INDEX by_sale ON lines(sale)");
    let sell =
        |n: u32| format!("INSERT INTO lines VALUES (printf('%03d%300d', {} , 0))", n * 37 % 300);
    let commits = Vec::from_iter((0..300).map(|n| rig.commit(&sell(n))));
    assert_eq!(catch_up(&rig.volume, &mut rig.reader, &commits), (300, 0));
}

#[test]
fn a_reader_of_more_pages_than_it_keeps_needs_one_read_for_a_run_of_commits() {
    const ROWS: u32 = 4800;
    let mut rig = Rig::new("");
    rig.commit(&format!(
        "CREATE TABLE members(id INTEGER PRIMARY KEY, points, filler);
         WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE n + 1 < {ROWS})
         INSERT INTO members SELECT n, 5, zeroblob(3000) FROM r"
    ));
    // Each row has a leaf to itself, and each commit passes through all inner pages.
    let reward = |n| format!("UPDATE members SET points = 6 WHERE id % 24 = {n}");
    let commits = Vec::from_iter((0..24).map(|n| rig.commit(&reward(n))));
    catch_up(&rig.volume, &mut rig.reader, &commits[..3]);
    for run in commits[3..].chunks(3) {
        assert_eq!(catch_up(&rig.volume, &mut rig.reader, run), (600, 1));
    }
}
