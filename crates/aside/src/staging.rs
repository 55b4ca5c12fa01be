//! Which free page of the volume holds which page of the model's index.
//!
//! Pages get their places as they are written, children before parents, and each is written with its
//! pointers turned into places. So a page is written again if the model has changed it, if it has
//! lost its place, or if one of its children has moved.

use anyhow::{Context, Result, ensure};
use fencepost_client::{Page, PageNo, Write, changed_bytes};
use fencepost_dbfile::btree::{Node, pointer};
use rustc_hash::FxHashMap;

use crate::free::FreeList;
use crate::layer::{Layer, Pages};
use crate::mirror::Mirror;
use crate::table::MALFORMED;

/// What a write counts as in a commit, beside its bytes.
const WRITE_BYTES: usize = 16;
/// When the database must grow, it grows by this many pages and an eighth more than the index lacks.
/// Other writers use those up before they come to the index's.
const SPARE_PAGES: usize = 256;

#[derive(Default)]
pub struct Staging {
    /// The pages of the index, children first. So the root is the last.
    order: Vec<PageNo>,
    pieces: FxHashMap<PageNo, Piece>,
}

#[derive(Default)]
struct Piece {
    /// Its pointers. `None` if the model has changed it since they were read.
    links: Option<Vec<Link>>,
    place: Option<PageNo>,
    /// The places that its pointers have there. `None` if what is there is out of date.
    targets: Option<Vec<PageNo>>,
}

#[derive(Clone, Copy)]
struct Link {
    at: usize,
    to: PageNo,
    is_overflow: bool,
}

/// What to write in one commit.
#[derive(Default)]
pub struct Slice {
    pub pages: Vec<(PageNo, Page)>,
    /// For each of those, which piece it is, and its targets.
    pieces: Vec<(PageNo, Vec<PageNo>)>,
    /// If nothing is left to write after it, the places of the whole index, with the root's last.
    pub whole: Option<Vec<PageNo>>,
}

impl Staging {
    /// Takes in what has changed in the model.
    pub fn survey(&mut self, model: &Layer, root: PageNo, usable: usize) -> Result<()> {
        for page in model.take_written() {
            self.pieces.entry(page).and_modify(|piece| (piece.links, piece.targets) = (None, None));
        }
        self.order.clear();
        let mut unread = vec![(root, false)];
        while let Some((page, is_overflow)) = unread.pop() {
            self.order.push(page);
            let links = match &mut self.pieces.entry(page).or_default().links {
                Some(links) => links,
                unknown => unknown.insert(
                    links(page, model.read(page)?, is_overflow, usable).context(MALFORMED)?,
                ),
            };
            unread.extend(links.iter().map(|link| (link.to, link.is_overflow)));
        }
        self.order.reverse();
        Ok(())
    }

    /// The next pages to write, up to about `bytes_max` of changes. It makes room for all of the index.
    pub fn slice(
        &mut self,
        model: &Layer,
        mirror: &Mirror,
        free: &mut FreeList,
        bytes_max: usize,
    ) -> Result<Slice> {
        let mut vacant = self.vacant_places(&mirror.foreign, free)?.into_iter();
        let (mut slice, mut bytes) = (Slice::default(), 0);
        let mut places = FxHashMap::with_capacity_and_hasher(self.order.len(), Default::default());
        for page in &self.order {
            let piece = &self.pieces[page];
            let links = piece.links.as_ref().expect("the survey has read them");
            let targets = Vec::from_iter(links.iter().map(|link| places[&link.to]));
            let place = piece.place.or_else(|| vacant.next()).expect("there is room for all");
            places.insert(*page, place);
            if piece.targets.as_ref() == Some(&targets) {
                continue;
            }
            let mut data = model.read(*page)?.to_vec();
            for (link, target) in links.iter().zip(&targets) {
                data[link.at..][..4].copy_from_slice(&(target + 1).to_be_bytes());
            }
            let data = Page::from(data);
            bytes += writes(mirror, place, &data)?
                .iter()
                .map(|write| write.data.len() + WRITE_BYTES)
                .sum::<usize>();
            if bytes > bytes_max {
                return Ok(slice);
            }
            slice.pages.push((place, data));
            slice.pieces.push((*page, targets));
        }
        Ok(Slice { whole: Some(self.order.iter().map(|page| places[page]).collect()), ..slice })
    }

    /// Forgets the places that are lost. A page that another writer has touched is never used.
    fn vacant_places(&mut self, foreign: &Pages, free: &mut FreeList) -> Result<Vec<PageNo>> {
        let mut is_vacant = vec![false; free.page_count as usize];
        free.leaves().for_each(|leaf| is_vacant[leaf as usize] = !foreign.contains(&leaf));
        for piece in self.pieces.values_mut() {
            if !piece
                .place
                .and_then(|place| is_vacant.get_mut(place as usize))
                .is_some_and(std::mem::take)
            {
                (piece.place, piece.targets) = (None, None);
            }
        }
        let lacking = self.order.iter().filter(|page| self.pieces[page].place.is_none()).count();
        let vacant = |free: &FreeList| {
            Vec::from_iter(
                free.leaves()
                    .filter(|leaf| is_vacant.get(*leaf as usize) != Some(&false))
                    .take(lacking),
            )
        };
        let found = vacant(free).len();
        if found < lacking {
            free.grow(lacking - found + lacking / 8 + SPARE_PAGES);
        }
        let vacant = vacant(free);
        ensure!(
            vacant.len() == lacking,
            "with the index, the database would pass a volume's 32 GiB"
        );
        Ok(vacant)
    }

    pub fn note_saved(&mut self, slice: Slice) {
        for ((place, _), (page, targets)) in slice.pages.into_iter().zip(slice.pieces) {
            let piece = self.pieces.get_mut(&page).expect("no piece is ever removed");
            (piece.place, piece.targets) = (Some(place), Some(targets));
        }
    }
}

/// What turns the mirror's page into `data`.
pub fn writes(mirror: &Mirror, page: PageNo, data: &Page) -> Result<Vec<Write>> {
    let old = mirror.layer.read(page)?;
    // A new page goes whole, so that every cache can take it up.
    let is_new = old.iter().all(|byte| *byte == 0);
    Ok(if is_new {
        vec![Write::whole(page, data.clone())]
    } else {
        changed_bytes(page, &old, data)
    })
}

fn links(page: PageNo, data: Page, is_overflow: bool, usable: usize) -> Option<Vec<Link>> {
    let link = |at, is_overflow| Some(Link { at, to: pointer(&data, at)?, is_overflow });
    if is_overflow {
        return Some(Vec::from_iter(link(0, true)));
    }
    let (node, mut links) = (Node::parse(page, data.clone(), usable)?, Vec::new());
    for (index, offset) in node.offsets().iter().enumerate() {
        if !node.is_leaf {
            links.push(link(u16::from_be_bytes(*offset).into(), false)?);
        }
        let cell = node.cell(index)?;
        if cell.overflow.is_some() {
            let end = cell.local.as_ptr_range().end.addr() - node.bytes().as_ptr().addr();
            links.push(link(end, true)?);
        }
    }
    if !node.is_leaf {
        // The child after the last cell is in the page's header.
        links.push(link(8, false)?);
    }
    Some(links)
}
