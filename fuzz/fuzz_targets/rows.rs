//! The pages of SQLite databases, as the feed of rows reads them.
//!
//! Random bytes are never a database. So the input is a script of commits, each of which makes a
//! few changes of any kind to the pages of a real one.
#![no_main]

use std::sync::LazyLock;

use fencepost_core::{
    Changes, Commit, CommitId, Head, Lsn, PAGE_BYTES, Page, PageNo, Result, changed_bytes,
    zero_page,
};
use fencepost_rows::{Reader, Source, Tables};
use futures::{StreamExt, executor::block_on};

const SETTINGS: [&str; 2] = ["", "PRAGMA auto_vacuum = FULL; PRAGMA encoding = 'UTF-16le'"];
const TRANSACTIONS: [&str; 3] = [
    "CREATE TABLE a(id INTEGER PRIMARY KEY, x REAL); CREATE TABLE c(k TEXT PRIMARY KEY);
     CREATE TABLE b(k COLLATE NOCASE, x, PRIMARY KEY(k DESC, x)) WITHOUT ROWID;
     WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 30)
     INSERT INTO a SELECT n, printf('%*d!', iif(n % 14, 250, 9000), n) FROM r;
     INSERT INTO b SELECT x, id / 2.0 FROM a; INSERT INTO c VALUES (NULL), (x'00'), (1)",
    "DELETE FROM a WHERE id BETWEEN 5 AND 15; UPDATE a SET x = replace(x, '!', '?')",
    "ALTER TABLE b ADD y DEFAULT 5; DROP TABLE c; INSERT INTO b VALUES (1, 2, zeroblob(5000))",
];

/// For each setting, the pages after each transaction.
static DATABASES: LazyLock<[[Vec<Page>; 3]; 2]> = LazyLock::new(|| {
    SETTINGS.map(|settings| {
        let mut db = rusqlite::Connection::open_in_memory().unwrap();
        db.execute_batch(settings).unwrap();
        TRANSACTIONS.map(|sql| {
            db.execute_batch(sql).unwrap();
            db.serialize("main").unwrap().chunks(PAGE_BYTES).map(Page::copy_from_slice).collect()
        })
    })
});

struct States(Vec<Vec<Page>>);

#[async_trait::async_trait]
impl Source for States {
    async fn read(&self, lsn: Lsn, pages: &[PageNo]) -> Result<Vec<Page>> {
        Ok(pages.iter().map(|page| self.0[lsn.0 as usize][*page as usize].clone()).collect())
    }
}

/// The database to start from, how many pages to cut off, and bytes for places in its pages.
type Step = (u8, u8, Vec<(u8, u16, Vec<u8>)>);

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let (mut states, mut head) = (States(vec![Vec::new()]), Head::default());
    let mut reader = Reader::new(Tables::default());
    for (database, cut, patches) in steps.into_iter().take(4) {
        let mut pages = DATABASES.as_flattened()[usize::from(database) % 6].clone();
        for (page, offset, bytes) in patches {
            let (page, offset) =
                (usize::from(page) % pages.len(), usize::from(offset) % PAGE_BYTES);
            let mut image = pages[page].to_vec();
            image[offset..].iter_mut().zip(bytes).for_each(|(old, new)| *old = new);
            pages[page] = image.into();
        }
        pages.truncate(pages.len().saturating_sub(cut.saturating_sub(200).into()));
        let (old, zeros) = (states.0.last().unwrap(), zero_page());
        let writes = pages.iter().enumerate().flat_map(|(page, new)| {
            changed_bytes(page as PageNo, old.get(page).unwrap_or(&zeros), new)
        });
        let (changes, page_count_before) = (Changes::of(writes.collect()).unwrap(), head.page_count);
        head = head.next(changes.content(), pages.len() as u32, false, head.time);
        states.0.push(pages);
        let (id, attributes) = (CommitId::stand_in(0), Default::default());
        let commit = Commit { head, page_count_before, id, digest: 0, attributes, changes };
        block_on(reader.rows(&states, &commit).count());
    }
});
