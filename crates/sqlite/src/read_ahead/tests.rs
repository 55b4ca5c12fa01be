use std::collections::{BTreeSet, VecDeque};

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

const PAGES: u32 = 40_000;
/// 32 MiB, which is a fifth of those.
const CACHE_PAGES: usize = 8192;

/// A file whose pages arrive as soon as they are asked for.
#[derive(Default)]
struct Counted {
    file: Page,
    cached: BTreeSet<PageNo>,
    oldest_first: VecDeque<PageNo>,
    fetched: usize,
    requests: usize,
}

impl Source for Counted {
    fn head(&self) -> Head {
        Head { page_count: (self.file.len() / PAGE_BYTES) as u32, ..Head::default() }
    }

    fn cached(&self, page: PageNo) -> Option<Page> {
        let start = *self.cached.get(&page)? as usize * PAGE_BYTES;
        Some(self.file.slice(start..start + PAGE_BYTES))
    }

    async fn read(&mut self, pages: &[PageNo]) -> Result<Vec<Page>> {
        self.read_ahead(pages);
        Ok(pages.iter().map(|page| self.cached(*page).unwrap()).collect())
    }

    fn read_ahead(&mut self, pages: &[PageNo]) {
        assert!(pages.iter().all(|page| *page < self.head().page_count));
        let missing = Vec::from_iter(pages.iter().filter(|page| self.cached.insert(**page)));
        self.fetched += missing.len();
        self.requests += usize::from(!missing.is_empty());
        self.oldest_first.extend(missing);
        let excess = self.oldest_first.len().saturating_sub(CACHE_PAGES);
        self.oldest_first.drain(..excess).for_each(|page| _ = self.cached.remove(&page));
    }
}

/// The requests made and the pages fetched, with a window of 512 pages.
fn cost(file: &Page, reads: impl IntoIterator<Item = PageNo>) -> (usize, usize) {
    let mut source = Counted { file: file.clone(), ..Counted::default() };
    let mut ahead = ReadAhead::new(ByteSize::mib(32));
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .unwrap();
    for page in reads {
        let content = source.cached(page);
        let content =
            content.unwrap_or_else(|| runtime.block_on(ahead.fetch(&mut source, page)).unwrap());
        ahead.note(page, &content);
    }
    (source.requests, source.fetched)
}

fn blank() -> Page {
    vec![0; PAGES as usize * PAGE_BYTES].into()
}

#[test]
fn scans_of_the_file_in_any_direction_take_few_requests() {
    let rows_last_to_first = (0..PAGES / 100).rev().flat_map(|row| row * 100..row * 100 + 100);
    let two_in_step = (0..PAGES / 2).flat_map(|page| [page, PAGES / 2 + page]);
    let file = &blank();
    let costs = [
        cost(file, 0..PAGES),
        cost(file, (0..PAGES).rev()),
        cost(file, rows_last_to_first),
        cost(file, two_in_step),
    ];
    for (requests, fetched) in costs {
        assert!(requests < 400 && fetched < PAGES as usize * 11 / 10, "{costs:?}");
    }
}

#[test]
fn random_reads_fetch_little_else() {
    let mut rng = StdRng::seed_from_u64(1);
    let (requests, fetched) = cost(&blank(), (0..50_000).map(|_| rng.random_range(0..PAGES)));
    assert!(fetched < requests * 11 / 10, "{fetched} pages in {requests} requests");
}

/// A table and an index that have grown side by side.
fn scattered() -> (rusqlite::Connection, Page, tempfile::NamedTempFile) {
    let path = tempfile::NamedTempFile::new().unwrap();
    let db = rusqlite::Connection::open(path.path()).unwrap();
    db.execute_batch(
        "CREATE TABLE t(key, filler); CREATE INDEX by_key ON t(key);
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 30000)
        INSERT INTO t SELECT printf('%-300d', i * 2654435761 % 1000003), zeroblob(200) FROM n",
    )
    .unwrap();
    let file = Page::from(std::fs::read(path.path()).unwrap());
    (db, file, path)
}

/// The pages of a tree. Each has a path, which sorts before those below it, and `~` after them.
fn pages(db: &rusqlite::Connection, tree: &str, clauses: &str) -> Vec<PageNo> {
    let query = format!("SELECT pageno - 1 FROM dbstat WHERE name = ? {clauses}");
    let mut query = db.prepare(&query).unwrap();
    query.query_map([tree], |row| row.get(0)).unwrap().map(|page| page.unwrap()).collect()
}

#[test]
fn many_random_reads_under_one_parent_fetch_the_rest_and_few_do_not() {
    let (db, file, _path) = scattered();
    let parent = pages(&db, "t", "AND path IN ('/', '/003/') ORDER BY path");
    let leaves = pages(&db, "t", "AND path LIKE '/003/_%' ORDER BY pageno * 40503 % 65521");
    let (requests, _) = cost(&file, parent.iter().chain(&leaves).copied());
    assert!(requests < leaves.len() / 5, "{requests} requests for {} pages", leaves.len());
    let (_, fetched) = cost(&file, parent.iter().chain(&leaves[..5]).copied());
    assert!(fetched < 20, "{fetched} pages");
}

#[test]
fn a_scan_of_a_scattered_tree_fetches_only_that_tree_in_few_requests() {
    let (db, file, _path) = scattered();
    for (tree, order) in [("t", "path"), ("by_key", "path"), ("by_key", "path || '~' DESC")] {
        let pages = pages(&db, tree, &format!("ORDER BY {order}"));
        let (requests, fetched) = cost(&file, pages.iter().copied());
        let is_cheap = requests < pages.len() / 50 && fetched < pages.len() * 21 / 20;
        assert!(is_cheap, "{tree} has {} pages: {fetched} in {requests} requests", pages.len());
    }
}
