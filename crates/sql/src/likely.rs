//! Brings in the pages that most transactions will read, without knowing their SQL.
//!
//! Those are the schema, each b-tree's rightmost path, where new rows go, and the inner pages from
//! the top down. Each step reads a level of all trees at once, so the whole takes a few round trips.

use std::sync::OnceLock;

use fencepost_core::{PageNo, Result};
use fencepost_dbfile::btree::Node;
use fencepost_dbfile::{header, root_page};
use fencepost_service::Transaction;
use futures::future::{BoxFuture, FutureExt, Shared};

use crate::source::Remote;

/// The pages of one step. It also ends the walk of a database with more trees than this.
const STEP_PAGES: usize = 128;
/// No sound tree is deeper, and a malformed one may have a cycle.
const DEPTH_MAX: usize = 20;

/// One volume's likely pages.
#[derive(Default)]
pub struct Likely(OnceLock<Shared<BoxFuture<'static, ()>>>);

struct Walk<'a> {
    state: &'a dyn Transaction,
    usable: usize,
}

/// A page of a tree whose depth is known.
struct Inner {
    node: Node,
    /// The levels below it.
    height: usize,
}

impl Likely {
    /// Starts to fetch them, once. The result tells when that has ended.
    pub fn fetch(&self, remote: &Remote) -> Shared<BoxFuture<'static, ()>> {
        let start = || {
            let remote = remote.clone();
            // A request that needs one of these pages reports any error.
            let walk = async move { walk(&*remote.latest().await?).await };
            fencepost_bucket::spawn_off_loop(walk).map(drop).boxed().shared()
        };
        self.0.get_or_init(start).clone()
    }
}

async fn walk(state: &dyn Transaction) -> Result<()> {
    let Some(usable) = header::usable_bytes(&state.read(&[0]).await?[0]) else { return Ok(()) };
    let walk = Walk { state, usable };
    let roots = walk.roots().await?;
    let roots = walk.rightmost_paths(&roots).await?;
    walk.inner_pages(roots).await
}

impl Walk<'_> {
    /// The first of `pages` that fit in a step, each with its tag. Malformed ones are left out.
    async fn step<T>(&self, mut pages: Vec<(PageNo, T)>) -> Result<Vec<(Node, T)>> {
        pages.retain(|(page, _)| *page < self.state.page_count());
        pages.truncate(STEP_PAGES);
        let contents =
            self.state.read(&Vec::from_iter(pages.iter().map(|(page, _)| *page))).await?;
        let parse = |((page, tag), content)| Some((Node::parse(page, content, self.usable)?, tag));
        Ok(pages.into_iter().zip(contents).filter_map(parse).collect())
    }

    async fn roots(&self) -> Result<Vec<PageNo>> {
        let (mut level, mut roots) = (vec![(0, ())], Vec::new());
        for _ in 0..DEPTH_MAX {
            for (node, ()) in self.step(std::mem::take(&mut level)).await? {
                match node.is_leaf {
                    true => {
                        roots.extend((0..node.cells).filter_map(|at| root_page(node.cell(at)?)))
                    }
                    false => level.extend(children(&node).map(|child| (child, ()))),
                }
            }
        }
        Ok(roots)
    }

    /// Gives the roots, with the heights that the paths have shown.
    async fn rightmost_paths(&self, roots: &[PageNo]) -> Result<Vec<Inner>> {
        let roots = self.step(roots.iter().map(|root| (*root, ())).collect()).await?;
        let mut trees =
            Vec::from_iter(roots.into_iter().map(|(node, ())| Inner { node, height: 0 }));
        let mut level = Vec::from_iter(trees.iter().map(|tree| tree.node.clone()).zip(0..));
        for _ in 0..DEPTH_MAX {
            let last = |(node, tree): (Node, usize)| Some((children(&node).next_back()?, tree));
            level = self.step(level.into_iter().filter_map(last).collect()).await?;
            level.iter().for_each(|(_, tree)| trees[*tree].height += 1);
        }
        Ok(trees)
    }

    /// Takes whole sets of children, the smallest first, up to one step's pages in all. A large
    /// tree's lowest inner pages are spread over all of its file, and would cost as much as that.
    async fn inner_pages(&self, mut level: Vec<Inner>) -> Result<()> {
        let mut room = STEP_PAGES;
        while !level.is_empty() {
            level.sort_by_key(|inner| inner.node.cells);
            let mut next = Vec::new();
            for Inner { node, height } in level {
                if height > 1 && node.cells < room {
                    room -= node.cells + 1;
                    next.extend(children(&node).map(|child| (child, height - 1)));
                }
            }
            let nodes = self.step(next).await?.into_iter();
            level = nodes.map(|(node, height)| Inner { node, height }).collect();
        }
        Ok(())
    }
}

fn children(node: &Node) -> impl DoubleEndedIterator<Item = PageNo> {
    (0..=node.cells).filter(|_| !node.is_leaf).filter_map(|index| node.child(index))
}
