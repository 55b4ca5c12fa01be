//! Random reads that keep falling under the same interior page, as when an update of many rows
//! changes an index.
//!
//! Once the misses under a page have taken as long as fetching the rest of its children would, those
//! are fetched. If the reads stop just then, that has at most doubled their cost.

use std::{collections::HashMap, time::Duration};

use fencepost_client::PageNo;

use super::{Source, tree::Place};

/// The time that one more page adds to an answer, on a link of about 100 Mbit/s.
const PAGE_TIME: Duration = Duration::from_micros(300);
/// Beside the node a miss is quick, but so is a page.
const PAGES_PER_MISS_MIN: usize = 8;

/// For each interior page, how many pages could have come in the time of its children's misses.
#[derive(Default)]
pub struct Siblings(HashMap<PageNo, usize>);

impl Siblings {
    /// The other children of a missing page's parent, if they are worth fetching now.
    pub fn due(&self, source: &impl Source, place: &Place) -> Option<Vec<PageNo>> {
        let spent = *self.0.get(&place.parent)?;
        let others = [false, true].into_iter().flat_map(|is_backward| place.beyond(is_backward));
        let lacking: Vec<_> = others.filter(|page| source.cached(*page).is_none()).collect();
        (lacking.len() <= spent).then_some(lacking)
    }

    pub fn count_miss(&mut self, place: &Place, took: Duration) {
        let pages = took.div_duration_f32(PAGE_TIME) as usize;
        *self.0.entry(place.parent).or_default() += pages.max(PAGES_PER_MISS_MIN);
    }
}
