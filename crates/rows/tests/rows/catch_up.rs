//! What a reader asks of its source over many commits. Far behind the head, each read is slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fencepost_core::{Commit, Lsn, Page, PageNo, Result};
use fencepost_rows::{Reader, Source, Tables};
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

/// A shop whose indexes have over 1,000 pages.
fn shop_with_a_past() -> Rig {
    let mut rig = Rig::new("");
    rig.commit(
        "CREATE TABLE stock(count); INSERT INTO stock VALUES (0);
         CREATE TABLE lines(sale); CREATE INDEX by_sale ON lines(sale);
         WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 12000)
         INSERT INTO lines SELECT printf('%05d%350d', n, 0) FROM r",
    );
    rig
}

fn sales(rig: &mut Rig, count: u32) -> Vec<Arc<Commit>> {
    let sell = |n| {
        format!(
            "UPDATE stock SET count = count - 1;
             INSERT INTO lines SELECT substr(sale, 1, 5) FROM lines WHERE rowid % 600 = {n} * 20"
        )
    };
    (0..count).map(|n| rig.commit(&sell(n))).collect()
}

#[test]
fn a_late_reader_does_not_read_the_leaves_of_indexes() {
    let mut rig = shop_with_a_past();
    let (commits, mut reader) =
        (sales(&mut rig, 30), Reader::new(Tables::named(&["stock".into()])));
    catch_up(&rig.volume, &mut reader, &commits[..1]);
    catch_up(&rig.volume, &mut reader, &commits[1..5]);
    assert_eq!(catch_up(&rig.volume, &mut reader, &commits[5..]), (25, 0));
}

#[test]
fn an_index_that_claims_the_pages_of_a_table_hides_no_row() {
    let mut rig = shop_with_a_past();
    let change = |n| format!("UPDATE lines SET mark = 1 WHERE rowid % 600 = {n} * 20");
    rig.commit(
        "DROP INDEX by_sale; ALTER TABLE lines ADD mark DEFAULT 0; UPDATE lines SET mark = 0;
         CREATE INDEX counts ON stock(count); PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET rootpage = (SELECT rootpage FROM sqlite_schema WHERE name = 'lines')
         WHERE name = 'counts'",
    );
    let commits = Vec::from_iter((0..4).map(|n| rig.commit(&change(n))));
    let mut reader = Reader::new(Tables::default());
    catch_up(&rig.volume, &mut reader, &commits[..1]);
    assert_eq!(catch_up(&rig.volume, &mut reader, &commits[1..]).0, 60);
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
    catch_up(&rig.volume, &mut rig.reader, &commits[..1]);
    catch_up(&rig.volume, &mut rig.reader, &commits[1..3]);
    for run in commits[3..].chunks(3) {
        assert_eq!(catch_up(&rig.volume, &mut rig.reader, run), (600, 1));
    }
}
