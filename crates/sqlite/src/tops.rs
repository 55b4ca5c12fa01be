//! Fetches the tops of a database's b-trees while a writer waits for its turn.
//!
//! A new connection learns each page number from the page before, so its first sale would make about
//! 50 round trips while all other writers wait. This asks for a level of every tree at once. On a cold
//! node it also starts the reads that the writer ahead is about to need.

use fencepost_client::{Client, PageNo, Result, VolumeName};
use fencepost_dbfile::root_page;

use crate::descents::{children, node};

/// A wider level is left to the misses, apart from its right edge, where new rows go.
const LEVEL_PAGES_MAX: usize = 1024;
/// A split at the edge reads this many children.
const EDGE_PAGES: usize = 3;
/// A deeper tree is damaged, and may have a cycle.
const DEPTH_MAX: usize = 20;

/// The next level of one tree, or only its right edge.
struct Level {
    pages: Vec<PageNo>,
    is_whole: bool,
}

/// Caches at most `pages_max` pages beside the schema.
pub async fn fetch(client: Client, volume: VolumeName, mut pages_max: usize) -> Result<()> {
    let roots = roots(&client, &volume, pages_max).await?.into_iter();
    let mut levels = Vec::from_iter(roots.map(|root| Level { pages: vec![root], is_whole: true }));
    for _ in 0..DEPTH_MAX {
        narrow(&mut levels, &mut pages_max);
        if levels.is_empty() {
            break;
        }
        // The cache takes a page only as it is now, so each level gets a fresh head.
        let mut view = client.view(volume.as_str(), &[]).await?;
        let pages = Vec::from_iter(levels.iter().flat_map(|level| level.pages.clone()));
        let mut contents = view.read(&pages).await?.into_iter();
        for level in &mut levels {
            let read = level.pages.iter().zip(&mut contents);
            level.pages = read.flat_map(|(page, content)| children(*page, content)).collect();
        }
    }
    Ok(())
}

/// Cuts the levels down to what is to be fetched, and takes that off `pages_left`.
fn narrow(levels: &mut Vec<Level>, pages_left: &mut usize) {
    levels.sort_by_key(|level| level.pages.len());
    levels.retain_mut(|Level { pages, is_whole }| {
        // Half is always left for the edges.
        *is_whole &= pages.len() <= LEVEL_PAGES_MAX.min(*pages_left / 2);
        if !*is_whole {
            pages.drain(..pages.len().saturating_sub(EDGE_PAGES.min(*pages_left)));
        }
        *pages_left -= pages.len();
        !pages.is_empty()
    });
}

async fn roots(client: &Client, volume: &VolumeName, pages_max: usize) -> Result<Vec<PageNo>> {
    let mut view = client.view(volume.as_str(), &[0]).await?;
    let (mut level, mut roots) = (vec![0], Vec::new());
    for _ in 0..DEPTH_MAX {
        level.truncate(pages_max);
        let contents = view.read(&level).await?;
        for (page, content) in std::mem::take(&mut level).into_iter().zip(contents) {
            match node(page, content.clone()).filter(|node| node.is_leaf) {
                Some(leaf) => {
                    roots.extend((0..leaf.cells).filter_map(|row| root_page(leaf.cell(row)?)));
                }
                None => level.extend(children(page, content)),
            }
        }
    }
    Ok(roots)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn narrowed(widths: &[u32], mut pages_left: usize) -> Vec<Vec<PageNo>> {
        let level = |width: &u32| Level { pages: (0..*width).collect(), is_whole: true };
        let mut levels = widths.iter().map(level).collect();
        narrow(&mut levels, &mut pages_left);
        levels.into_iter().map(|level| level.pages).collect()
    }

    #[test]
    fn narrow_levels_come_whole_and_wide_ones_by_their_right_edge() {
        assert_eq!(narrowed(&[2000, 0, 4], 9000), [vec![0, 1, 2, 3], vec![1997, 1998, 1999]]);
        assert_eq!(narrowed(&[9, 4], 12), [vec![0, 1, 2, 3], vec![6, 7, 8]]);
        assert_eq!(narrowed(&[9; 100], 7).concat().len(), 7);
    }
}
