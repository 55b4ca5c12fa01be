//! Finds the uncached pages of trees that an application reads at random.

use std::collections::VecDeque;

use fencepost_core::{Page, PageNo};
use rustc_hash::FxHashSet;

use crate::View;

/// The pages that a page points to. Only the application knows its format.
pub type Children = fn(PageNo, Page) -> Vec<PageNo>;

/// A breadth-first walk of some trees, which goes on as their pages are fetched.
#[derive(Default)]
pub struct Trees {
    /// Every page that has been queued. Damaged pages may point in a circle.
    met: FxHashSet<PageNo>,
    unvisited: VecDeque<(PageNo, Children)>,
    /// The last batch. Those that have not been fetched by the next are left out.
    asked: Vec<(PageNo, Children)>,
}

impl Trees {
    /// Adds a tree, unless the walk has it already.
    pub fn add(&mut self, root: PageNo, children: Children) {
        if self.met.insert(root) {
            self.unvisited.push_back((root, children));
        }
    }

    /// Up to `limit` pages to fetch next. None once all are cached, or the cache is nearly full.
    pub fn next_batch(&mut self, view: &View, limit: usize) -> Vec<PageNo> {
        for (page, children) in std::mem::take(&mut self.asked) {
            self.visit(view, page, children);
        }
        while self.asked.len() < limit.min(view.room())
            && let Some((page, children)) = self.unvisited.pop_front()
        {
            if !self.visit(view, page, children) {
                self.asked.push((page, children));
            }
        }
        self.asked.iter().map(|(page, _)| *page).collect()
    }

    /// Queues the page's children, if it is cached.
    fn visit(&mut self, view: &View, page: PageNo, children: Children) -> bool {
        let Some(content) = view.page(page) else { return false };
        let exists = |child: &PageNo| *child < view.head().page_count;
        for child in children(page, content).into_iter().filter(exists) {
            self.add(child, children);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use fencepost_core::Head;

    use super::*;
    use crate::PageCache;

    /// Page n points to 2n and 2n + 1, and each page also back to the root.
    fn halves(page: PageNo, _: Page) -> Vec<PageNo> {
        vec![2 * page, 2 * page + 1, 3]
    }

    fn walk(page_count: u32) -> Vec<PageNo> {
        let head = Head { page_count, ..Head::default() };
        let mut view = PageCache::new(0).view_at(&"shop".parse().unwrap(), head);
        let (mut trees, mut fetched) = (Trees::default(), Vec::new());
        view.keep(6, &[]);
        trees.add(3, halves);
        loop {
            let batch = trees.next_batch(&view, 3);
            if batch.is_empty() {
                return fetched;
            }
            batch.iter().for_each(|page| view.keep(*page, &[]));
            fetched.extend(batch);
        }
    }

    #[test]
    fn a_walk_fetches_each_missing_page_of_its_tree_once() {
        assert_eq!(walk(26), [3, 7, 12, 13, 14, 15, 24, 25]);
    }

    #[test]
    fn a_walk_ends_when_the_cache_is_full() {
        assert!((500..512).contains(&walk(1 << 19).len()));
    }
}
