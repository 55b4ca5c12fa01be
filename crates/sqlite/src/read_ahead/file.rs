//! Scans in the order of the file: a backup, or rows that continue over many pages.

use std::ops::Range;

use fencepost_client::PageNo;

use super::GROWTH;

/// How far beyond its window a scan may jump, as it does over an index's pages.
const GAP_PAGES: u32 = 8;
/// Scans followed at once, since a join reads several places in step.
const SCANS_MAX: usize = 4;

/// Latest first.
#[derive(Default)]
pub struct FileScans(Vec<Scan>);

struct Scan {
    /// From its lowest miss to its highest.
    missed: Range<PageNo>,
    window: u32,
}

impl FileScans {
    /// The next pages, if the miss is near either end of a scan. `ORDER BY ... DESC` and
    /// `integrity_check` go backwards.
    pub fn after(&mut self, page: PageNo, window_max: usize) -> Vec<PageNo> {
        let continued = self.0.iter().position(|scan| scan.leads_to(page));
        let (next, scan) = match continued.map(|index| self.0.remove(index)) {
            None => (Vec::new(), Scan { missed: page..page + 1, window: 1 }),
            Some(Scan { missed: Range { start, end }, window }) => {
                let window = (window as usize * GROWTH).min(window_max) as u32;
                let next = match page < start {
                    true => (page.saturating_sub(window)..start).rev().collect(),
                    false => (page..page + window).collect(),
                };
                (next, Scan { missed: start.min(page)..end.max(page + 1), window })
            }
        };
        self.0.insert(0, scan);
        self.0.truncate(SCANS_MAX);
        next
    }
}

impl Scan {
    fn leads_to(&self, page: PageNo) -> bool {
        let reach = 2 * self.window + GAP_PAGES;
        let near = self.missed.start.saturating_sub(reach)..self.missed.end + reach;
        near.contains(&page) && !self.missed.contains(&page)
    }
}
