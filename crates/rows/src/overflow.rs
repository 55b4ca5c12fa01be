//! Places the written pages that were no tree's: free pages, pointer maps and overflow pages.
//!
//! A long row goes on in a chain of overflow pages. Most commits that write one also write the page
//! with the row's cell, from which the chain is found. But SQLite overwrites a row of unchanged
//! length in place, and then an overflow page may change alone. Nothing in it leads back to its
//! row, so the first such commit reads the whole database and notes who points to whom.

use fencepost_core::{PAGE_BYTES, Page, PageNo, Result};
use fencepost_dbfile::btree::{Node, pointer};
use fencepost_dbfile::header::{self, number};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::pages::{Pages, READ_PAGES_MAX, Side};

/// SQLite leaves the page at 1 GiB unused, for file locks.
const LOCK_PAGE: PageNo = ((1 << 30) / PAGE_BYTES) as PageNo;
/// Where the header says for which change its count of pages holds.
const COUNT_VALID_FOR: usize = 92;

/// For each overflow page, the page that pointed to it when last seen.
pub type Parents = FxHashMap<PageNo, PageNo>;

/// Marks the first page of each chain that holds one of `unplaced`, and gives the unwritten pages
/// that hold such chains' cells. `None` if a page is in no chain and not free either.
pub async fn trace(
    pages: &mut Pages<'_>,
    mut unplaced: FxHashSet<PageNo>,
    parents: &mut Parents,
    marked: &mut FxHashSet<PageNo>,
) -> Result<Option<Vec<PageNo>>> {
    let first = pages.get(Side::Old, 0).await?;
    let usable = pages.format(Side::Old).usable;
    let has_maps = number(&first, header::LARGEST_ROOT) != 0;
    // A file may be longer than its database, and keep old pages there.
    let end = pages.count(Side::Old).min(stated_end(&first).unwrap_or(PageNo::MAX));
    let is_reserved =
        move |page| page >= end || page == LOCK_PAGE || (has_maps && is_pointer_map(page, usable));
    unplaced.retain(|page| !is_reserved(*page));

    let mut free = FxHashSet::default();
    let mut trunk = pointer(&first, header::FIRST_FREE_TRUNK);
    while let Some(page) = trunk.filter(|_| !unplaced.is_empty()) {
        let image = pages.get(Side::Old, page).await?;
        let leaves = number(&image, 4) as usize;
        if free.contains(&page) || leaves > usable / 4 - 2 {
            return Err(pages.malformed(Side::Old, "its list of free pages is garbled"));
        }
        for page in (0..leaves).filter_map(|leaf| pointer(&image, 8 + 4 * leaf)).chain([page]) {
            free.insert(page);
            if unplaced.remove(&page) {
                pages.old.outside.insert(page);
            }
        }
        trunk = pointer(&image, 0);
    }

    // A free page still holds what it held, but points to nothing.
    let is_used = |page: &PageNo| !is_reserved(*page) && !free.contains(page);
    let written: Vec<_> = pages.written.iter().filter(is_used).collect();
    let mut met = FxHashSet::default();
    for (index, &holder) in written.iter().enumerate() {
        if unplaced.is_empty() {
            break;
        }
        let image =
            pages.get_ahead(Side::Old, holder, written[index + 1..].iter().copied()).await?;
        for start in Node::parse(holder, image, usable).map_or_else(Vec::new, |node| chains(&node))
        {
            let mut next = Some(start);
            while let Some(page) = next.filter(|page| !unplaced.is_empty() && met.insert(*page)) {
                if unplaced.remove(&page) {
                    marked.insert(start);
                }
                next = pointer(&pages.get_ahead(Side::Old, page, page + 1..).await?, 0);
            }
        }
    }

    let (mut holders, mut has_scanned) = (Vec::new(), false);
    let mut traced = FxHashSet::default();
    for page in unplaced {
        while !climb(pages, page, parents, &is_used, &mut traced, &mut holders).await? {
            if std::mem::replace(&mut has_scanned, true) {
                return Ok(None);
            }
            parents.clear();
            for page in (0..end).filter(is_used) {
                let image = pages.get_ahead(Side::Old, page, page + 1..).await?;
                // One of two pages with the same child is in no tree, though it is not listed as free.
                if !note(parents, page, image, usable) {
                    parents.clear();
                    return Ok(None);
                }
            }
        }
    }
    marked.extend(traced);
    Ok(Some(holders))
}

/// Follows `parents` from an overflow page to the page with its cell, or to one that has been
/// `traced` there. Says whether each step was still true.
async fn climb(
    pages: &mut Pages<'_>,
    mut page: PageNo,
    parents: &Parents,
    is_used: &impl Fn(&PageNo) -> bool,
    traced: &mut FxHashSet<PageNo>,
    holders: &mut Vec<PageNo>,
) -> Result<bool> {
    let usable = pages.format(Side::Old).usable;
    let mut chain = FxHashSet::default();
    while !traced.contains(&page) {
        let parent = parents.get(&page).filter(|parent| is_used(parent));
        let Some(&parent) = parent.filter(|_| chain.insert(page)) else { return Ok(false) };
        let image = pages.get_ahead(Side::Old, parent, (0..parent).rev()).await?;
        match Node::parse(parent, image.clone(), usable) {
            Some(node) if chains(&node).contains(&page) => {
                holders.push(parent);
                break;
            }
            None if pointer(&image, 0) == Some(page) => page = parent,
            _ => return Ok(false),
        }
    }
    traced.extend(chain);
    Ok(true)
}

/// Keeps `parents` up to date with a commit, once they have been needed.
pub async fn follow(pages: &mut Pages<'_>, parents: &mut Parents) -> Result<()> {
    if parents.is_empty() || pages.count(Side::New) == 0 {
        return Ok(());
    }
    let (written, usable) = (pages.written.clone(), pages.format(Side::New).usable);
    let written = Vec::from_iter(written.iter().filter(|page| !pages.old.outside.contains(page)));
    for chunk in written.chunks(READ_PAGES_MAX) {
        pages.fetch(Side::New, chunk.into()).await?;
        for &page in chunk {
            note(parents, page, pages.get(Side::New, page).await?, usable);
        }
    }
    Ok(())
}

/// The header's count of pages, unless its last writer was too old to keep that.
fn stated_end(first: &[u8]) -> Option<PageNo> {
    let is_kept = number(first, header::CHANGE_COUNTER) == number(first, COUNT_VALID_FOR);
    Some(header::page_count(first)).filter(|count| is_kept && *count > 0)
}

/// Notes the overflow pages that a page points to, and says whether none of them had a parent.
fn note(parents: &mut Parents, page: PageNo, image: Page, usable: usize) -> bool {
    let children = match Node::parse(page, image.clone(), usable) {
        Some(node) => chains(&node),
        None => pointer(&image, 0).into_iter().collect(),
    };
    let exists = |child: &PageNo| *child < fencepost_core::limits::PAGES_MAX;
    let former =
        children.into_iter().filter(exists).filter_map(|child| parents.insert(child, page));
    former.count() == 0
}

/// The first page of each chain that starts in a page of a tree.
fn chains(node: &Node) -> Vec<PageNo> {
    (0..node.cells).filter_map(|index| node.cell(index)?.overflow).collect()
}

/// In a database with `auto_vacuum`, each such page describes those up to the next one.
fn is_pointer_map(page: PageNo, usable: usize) -> bool {
    let is_due = |page: PageNo| page % (usable as PageNo / 5 + 1) == 1;
    is_due(page) || (page == LOCK_PAGE + 1 && is_due(LOCK_PAGE))
}
