//! The rows that a node attaches to a commit are those that any reader of its pages would find.

use std::sync::Arc;

use fencepost_core::{Commit, Error, Lsn, Page, PageNo, Result, rows::Rows};
use fencepost_rows::{Reader, Source, Tables, into_parts};
use futures::executor::block_on;

use crate::rig::{Rig, Volume};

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

/// The same with one page that is not in memory.
struct Cold<'a>(Base<'a>, PageNo);

#[async_trait::async_trait]
impl Source for Cold<'_> {
    async fn read(&self, lsn: Lsn, pages: &[PageNo]) -> Result<Vec<Page>> {
        match pages.contains(&self.1) {
            true => Err(Error::Unavailable("it is cold".into())),
            false => self.0.read(lsn, pages).await,
        }
    }

    fn is_in_memory(&self) -> bool {
        true
    }
}

#[test]
fn a_cold_page_costs_the_rows_only_if_it_is_their_tables_and_never_hides_one() {
    let mut rig = Rig::new("");
    let fill = "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r LIMIT 40)
        SELECT n, zeroblob(500) FROM r";
    let items = 1..rig.commit(&format!("CREATE TABLE items AS {fill}")).head.page_count;
    rig.commit(&format!("CREATE TABLE stock AS {fill}"));
    let sale = rig.commit("UPDATE stock SET n = 99 WHERE n = 20");
    let base = &rig.volume.states[sale.lsn().previous().0 as usize];
    let needed = Vec::from_iter((0..sale.page_count_before).filter(|page| {
        let rows = Reader::new(Tables::default()).brief_rows(&Cold(Base(base), *page), &sale);
        rows.inspect(|rows| assert_eq!(rows.rows.len(), 1)).is_none()
    }));
    assert!(needed.len() == 3 && !needed.iter().any(|page| items.contains(page)), "{needed:?}");
}

#[test]
fn rows_that_another_node_has_decoded_are_divided_as_a_reader_of_their_tables_divides_them() {
    let mut rig = Rig::new("");
    let fill = "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r LIMIT 2000)
        SELECT n, zeroblob(n % 99) FROM r";
    rig.commit(&format!("CREATE TABLE a AS {fill}; CREATE TABLE b AS {fill}; CREATE TABLE c(n)"));
    let push = rig.commit("UPDATE a SET n = -n; UPDATE b SET n = -n");
    let all = rig.volume.parts(&mut Reader::new(Tables::default()), &push).unwrap();
    for (table, parts_min) in [("b", 2), ("c", 1)] {
        let rows = all.iter().flat_map(|part| &part.rows).filter(|row| &*row.table == table);
        let rows = Rows { rows: rows.cloned().collect(), ..all[0].clone() };
        let (divided, are_last): (Vec<_>, Vec<_>) = into_parts(rows).unzip();
        let mut reader = Reader::new(Tables::named(&[table.into()]));
        assert!(divided == rig.volume.parts(&mut reader, &push).unwrap());
        assert!(divided.len() >= parts_min);
        assert_eq!(are_last.iter().position(|it| *it), Some(divided.len() - 1));
    }
}
