//! Tells from a missing page which b-tree is being read at random.
//!
//! A sale adds rows at the right edge of some trees, and needs few of their pages. It also reaches
//! into others, such as an index by item, at places that nobody can foresee. Those are worth caching
//! whole, and are a small part of a database.

use fencepost_client::{PAGE_BYTES, Page, PageNo};
use fencepost_dbfile::btree::Node;

/// Interior pages remembered. A statement descends through a few trees at a time.
const REMEMBERED_MAX: usize = 32;

/// The interior pages that a transaction has read, latest last.
#[derive(Default)]
pub struct Descents(Vec<(PageNo, Node)>);

impl Descents {
    pub fn note(&mut self, page: PageNo, content: &Page) {
        if let Some(node) = interior(page, content.clone()) {
            if self.0.len() == REMEMBERED_MAX {
                self.0.remove(0);
            }
            self.0.push((page, node));
        }
    }

    /// The root above `page`, unless the page lies at the right edge of its tree.
    pub fn root_above(&self, mut page: PageNo) -> Option<PageNo> {
        let mut is_at_edge = true;
        // SQLite reads a page after its parent.
        for (parent, node) in self.0.iter().rev() {
            if let Some(index) = (0..=node.cells).find(|index| node.child(*index) == Some(page)) {
                // A split at the edge reads the last three children.
                (page, is_at_edge) = (*parent, is_at_edge && index + 2 >= node.cells);
            }
        }
        (!is_at_edge).then_some(page)
    }
}

/// The pages that a b-tree page points to, apart from those that continue long rows.
pub fn children(page: PageNo, content: Page) -> Vec<PageNo> {
    let all = |node: Node| (0..=node.cells).filter_map(|index| node.child(index)).collect();
    interior(page, content).map_or_else(Vec::new, all)
}

pub fn is_interior(page: PageNo, content: &Page) -> bool {
    interior(page, content.clone()).is_some()
}

fn interior(page: PageNo, content: Page) -> Option<Node> {
    node(page, content).filter(|node| !node.is_leaf)
}

pub fn node(page: PageNo, content: Page) -> Option<Node> {
    Node::parse(page, content, PAGE_BYTES)
}
