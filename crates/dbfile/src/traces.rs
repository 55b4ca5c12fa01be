//! Where a database may keep bytes of deleted rows until its next `VACUUM`.

use fencepost_core::{Page, PageNo};

use crate::btree::{Node, pointer};
use crate::fulltext::is_fts5;
use crate::header::{FIRST_FREE_TRUNK, HEADER_BYTES, SCHEMA_COOKIE, number};
use crate::schema::Schema;
use crate::words::quoted;

/// Whether the database with this first page has free pages. They may keep whole rows.
pub fn has_free_pages(first: &[u8]) -> bool {
    pointer(first, FIRST_FREE_TRUNK).is_some()
}

/// If a `CREATE VIRTUAL TABLE` makes a full-text index, a query that gives a row unless that is one
/// segment. A deleted row's words stay until its segment is merged with the one that cancels them.
pub fn query_of_segments(name: &str, sql: &str) -> Option<String> {
    let table = |suffix| quoted(&format!("{name}_{suffix}"));
    Some(match is_fts5(sql)? {
        // The top of a page's id names its segment, or the list of that segment's deleted rows.
        true => format!(
            "SELECT DISTINCT id >> 37 FROM {} WHERE id >> 37 LIMIT 1 OFFSET 1",
            table("data")
        ),
        // Each language and each length of prefixes has 1,024 levels of its own.
        false => {
            format!("SELECT 1 FROM {} GROUP BY level / 1024 HAVING count(*) > 1", table("segdir"))
        }
    })
}

/// Where a database without free pages has *litter*: anything but zeros where it holds no row.
pub struct Litter {
    /// The pages that have any.
    pub pages: Vec<PageNo>,
}

impl Litter {
    /// `usable` is [`usable_bytes`](crate::header::usable_bytes).
    pub fn find<E>(
        page_count: u32,
        usable: usize,
        read: impl Fn(PageNo) -> Result<Page, E>,
    ) -> Result<Self, E> {
        let mut pages = Vec::new();
        for page in 0..page_count {
            let Some(node) = Node::parse(page, read(page)?, usable) else { continue };
            pages.extend(is_between_cells(page, &node).then_some(page));
            for cell in (0..node.cells).filter_map(|index| node.cell(index)) {
                // Each page of a long row starts with the number of the next.
                let (rest, room) = (cell.size - cell.local.len(), usable - 4);
                let is_there = |page: &PageNo| *page < page_count;
                let mut last = cell.overflow.filter(is_there);
                for _ in 1..rest.div_ceil(room).min(page_count as usize) {
                    let Some(page) = last else { break };
                    last = pointer(&read(page)?, 0).filter(is_there);
                }
                if let Some(last) = last {
                    let used = 4 + (rest - 1) % room + 1;
                    pages.extend(
                        read(last)?[used..usable].iter().any(|it| *it != 0).then_some(last),
                    );
                }
            }
        }
        Ok(Self { pages })
    }
}

/// Whether a page of a table or an index has anything but zeros between its cells.
fn is_between_cells(page: PageNo, node: &Node) -> bool {
    let (bytes, start) = (node.bytes(), if page == 0 { HEADER_BYTES } else { 0 });
    let short = |at| bytes.get(at..at + 2).map_or(0, |it| usize::from(it[0]) << 8 | it[1] as usize);
    let is_used = |from, to| bytes.get(from..to).is_none_or(|it: &[u8]| it.iter().any(|b| *b != 0));
    let (mut gap, content) = (start + if node.is_leaf { 8 } else { 12 }, short(start + 5));
    gap += 2 * node.cells;
    // The list of the cells' offsets leaves its old end behind.
    while gap + 2 <= content && (1..bytes.len()).contains(&short(gap)) {
        gap += 2;
    }
    // Each free block begins with the place of the next, and its own size.
    let next = |block: &usize| Some(short(*block)).filter(|next| next > block);
    let mut blocks = std::iter::successors(Some(short(start + 1)).filter(|it| *it > 0), next);
    is_used(gap, content) || blocks.any(|block| is_used(block + 4, block + short(block + 2)))
}

/// Whether the step from one state to the next may be a `VACUUM`. Each comes with its first page.
///
/// It is no proof: a commit that makes a trigger again looks the same.
pub fn resembles_vacuum((old, old_first): &(Schema, Page), (new, first): &(Schema, Page)) -> bool {
    let statements = |schema: &Schema| {
        let mut all = Vec::from_iter(schema.entries().into_iter().map(|it| it.sql));
        all.sort();
        all
    };
    number(first, SCHEMA_COOKIE) != number(old_first, SCHEMA_COOKIE)
        && !has_free_pages(first)
        && statements(old) == statements(new)
}
