//! Checks a database whose pages pass by once, in order, as those of an import pass a node.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;

use fencepost_core::{PAGE_BYTES, Page, PageNo};

use crate::btree::{Node, pointer};
use crate::records::Outline;
use crate::{Catalog, Schema, header};

/// Past this many pages of a schema, a sketch cannot tell.
const SCHEMA_PAGES_MAX: usize = 512;
/// A long statement may go on in an earlier page. So the first of all overflow pages are kept too.
const SPARE_PAGES_MAX: usize = 256;

/// The pages of the schema, and an outline of every other.
pub struct Sketch {
    page_count: u32,
    /// `None` unless the first page was that of an SQLite database.
    usable: Option<usize>,
    is_encrypted: bool,
    outlines: Vec<Option<Outline>>,
    /// In a sound database, fewer than its pages.
    children: usize,
    /// Later pages of the schema.
    wanted: HashSet<PageNo>,
    kept: HashMap<PageNo, Page>,
    spares: usize,
}

impl Sketch {
    /// For a database of so many pages.
    pub fn new(page_count: u32) -> Self {
        let (usable, is_encrypted, outlines, children, kept, spares) = Default::default();
        Self {
            page_count,
            usable,
            is_encrypted,
            outlines,
            children,
            wanted: [0].into(),
            kept,
            spares,
        }
    }

    /// About the most memory that it takes.
    pub fn bytes_max(&self) -> usize {
        let pages = self.page_count as usize;
        pages.min(SCHEMA_PAGES_MAX + SPARE_PAGES_MAX) * PAGE_BYTES
            + pages * (size_of::<Option<Outline>>() + size_of::<PageNo>())
    }

    /// Takes a whole page. One that never comes is zeros.
    pub fn add(&mut self, page: PageNo, data: &Page) {
        if page == 0 {
            self.usable = header::usable_bytes(data).filter(|_| header::is_sqlite(data));
            self.is_encrypted = header::is_encrypted(data);
        }
        let Some(usable) = self.usable.filter(|_| page < self.page_count) else { return };
        self.outlines.resize_with(self.page_count as usize, || None);
        let outline = Outline::with_values(page, data.clone(), self.kept.get(&0).unwrap_or(data));
        self.children += outline.as_ref().map_or(0, Outline::child_count);
        // Free pages may still look like inner ones.
        self.outlines[page as usize] = outline.filter(|_| self.children <= 2 * self.outlines.len());
        if self.wanted.remove(&page) && self.kept.len() - self.spares < SCHEMA_PAGES_MAX {
            self.keep(page, data);
            self.follow(page, usable);
        } else if data[0] == 0 && self.spares < SPARE_PAGES_MAX {
            self.spares += 1;
            self.keep(page, data);
        }
    }

    /// A copy, as the page may be a part of a far larger buffer.
    fn keep(&mut self, page: PageNo, data: &[u8]) {
        self.kept.insert(page, Page::copy_from_slice(data));
    }

    /// Notes the pages that one of the schema's leads to.
    fn follow(&mut self, page: PageNo, usable: usize) {
        let data = &self.kept[&page];
        let next = match Node::parse(page, data.clone(), usable) {
            Some(node) if node.is_leaf => {
                Vec::from_iter((0..node.cells).filter_map(|at| node.cell(at)?.overflow))
            }
            Some(node) => (0..=node.cells).filter_map(|at| node.child(at)).collect(),
            None => pointer(data, 0).into_iter().collect(),
        };
        for mut next in next {
            // A chain may pass through spare pages, and then go on in a later one.
            for _ in 0..SPARE_PAGES_MAX {
                let Some(after) = self.kept.get(&next).and_then(|data| pointer(data, 0)) else {
                    break;
                };
                next = after;
            }
            if self.wanted.len() < SCHEMA_PAGES_MAX {
                self.wanted.insert(next);
            }
        }
    }

    /// Why these pages may not become a volume as they are, with the remedy.
    pub fn refusal(&self) -> Option<String> {
        if self.is_encrypted {
            return Some(header::ENCRYPTED.into());
        }
        self.usable?;
        let Ok(schema) =
            Schema::read_table(|page| Ok::<_, Infallible>(self.kept.get(&page).cloned()));
        let command = "use `fencepost import` of the nodes' release";
        if schema.is_garbled() || self.children > 2 * self.outlines.len() {
            return Some(format!(
                "a node cannot check this SQLite database as it arrives; {command}"
            ));
        }
        let catalog = Catalog::of(&schema);
        let outline =
            |page| Ok::<_, Infallible>(self.outlines.get(page as usize).cloned().flatten());
        let Ok(flaw) = catalog.refusal_of_import(outline);
        flaw.or_else(|| {
            let why = catalog.of_nodes().next().map(ToString::to_string).or_else(|| {
                let Ok(Catalog { owned, watched, .. }) = Catalog::of_file(&schema, outline);
                let name =
                    owned.first().map(|it| &it.name).or(watched.first().map(|it| &it.name))?;
                Some(format!("versions of SQLite differ on rare values in the index {name:?}"))
            })?;
            Some(format!("{why}; {command}, which rebuilds it"))
        })
    }
}
