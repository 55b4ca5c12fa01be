//! Where a database may keep bytes of deleted rows until its next `VACUUM`.

use fencepost_core::{Page, PageNo};

use crate::btree::{Node, pointer};
use crate::header::{FIRST_FREE_TRUNK, HEADER_BYTES, SCHEMA_COOKIE, number};
use crate::schema::Schema;

/// Whether it has free pages, statistics with samples, or a virtual table. All keep deleted rows.
pub fn has_leftovers(schema: &Schema, first: &[u8]) -> bool {
    let samples = ["sqlite_stat2", "sqlite_stat3", "sqlite_stat4"];
    let mut tables = schema.entries().into_iter().filter(|it| it.kind == "table");
    pointer(first, FIRST_FREE_TRUNK).is_some()
        || tables.any(|it| it.root.is_none() || samples.contains(&&*it.name))
}

/// Whether a page of a table or an index has anything but zeros between its cells.
pub fn are_in_page(page: PageNo, bytes: Page, usable: usize) -> bool {
    let Some(node) = Node::parse(page, bytes, usable) else { return false };
    let (bytes, start) = (node.bytes(), if page == 0 { HEADER_BYTES } else { 0 });
    let short = |at| bytes.get(at..at + 2).map_or(0, |it| usize::from(it[0]) << 8 | it[1] as usize);
    let is_used = |from, to| bytes.get(from..to).is_none_or(|it: &[u8]| it.iter().any(|b| *b != 0));
    let (mut gap, content) = (start + if node.is_leaf { 8 } else { 12 }, short(start + 5));
    gap += 2 * node.cells;
    // The list of the cells' offsets leaves its old end behind.
    while gap + 2 <= content && (1..usable).contains(&short(gap)) {
        gap += 2;
    }
    // Each free block begins with the place of the next, and its own size.
    let next = |block: &usize| Some(short(*block)).filter(|next| next > block);
    let mut blocks = std::iter::successors(Some(short(start + 1)).filter(|it| *it > 0), next);
    is_used(gap, content) || blocks.any(|block| is_used(block + 4, block + short(block + 2)))
}

/// Whether the step from one state to the next is a `VACUUM`. Each comes with its first page.
///
/// Nothing else tells connections of a new schema that is the same as before, and leaves no page free.
pub fn is_vacuum((old, old_first): &(Schema, Page), (new, first): &(Schema, Page)) -> bool {
    let statements = |schema: &Schema| {
        let mut all = Vec::from_iter(schema.entries().into_iter().map(|it| it.sql));
        all.sort();
        all
    };
    number(first, SCHEMA_COOKIE) != number(old_first, SCHEMA_COOKIE)
        && pointer(first, FIRST_FREE_TRUNK).is_none()
        && statements(old) == statements(new)
}
