//! One read-modify-write transaction.

use fencepost_core::{PAGE_BYTES, Page, PageNo, Write};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::Zipf;
use xxhash_rust::xxh3::xxh3_64;

use super::{Content, Heat, Volume};

const READS_MAX: usize = 8;
const CHANGES_MAX: usize = 6;
/// The chance that a page after the first is changed, which makes 3 changed pages the mean.
const CHANGE_CHANCE: f64 = 0.64;
const CHANGED_BYTES: std::ops::RangeInclusive<usize> = 16..=256;
const REPLACING_ONE_IN: u32 = 200;
const REPLACED_PAGES: usize = 16;
const ZIPF_EXPONENT: f64 = 0.9;
/// A prime above any page count, so that popular pages are not neighbours.
const SCATTER: u64 = 2_654_435_761;

/// The pages that one transaction uses. They are the same each time that it runs.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Sale {
    /// The pages that it reads, then those that it replaces.
    pages: Vec<PageNo>,
    reads: usize,
    /// How many of the pages read it changes, from the first.
    changes: usize,
    seed: u64,
}

impl Sale {
    /// The smallest working set from which any sale can be drawn.
    pub const PAGES_MIN: PageNo = 32;

    /// Draws a sale.
    pub fn new(volume: &Volume, seed: u64) -> Self {
        assert!(volume.pages >= Self::PAGES_MIN, "the working set is too small");
        let mut rng = SmallRng::seed_from_u64(seed);
        let reads = rng.random_range(1..=READS_MAX);
        let more = (1..reads.min(CHANGES_MAX)).filter(|_| rng.random_bool(CHANGE_CHANCE)).count();
        let replaced = if rng.random_ratio(1, REPLACING_ONE_IN) { REPLACED_PAGES } else { 0 };
        let mut pages = Vec::with_capacity(1 + reads + replaced);
        pages.extend((volume.heat == Heat::Contended).then_some(volume.pages - 1));
        let (reads, changes) = (pages.len() + reads, pages.len() + 1 + more);
        let zipf = Zipf::new(f64::from(volume.pages), ZIPF_EXPONENT).expect("there are pages");
        while pages.len() < reads + replaced {
            let page = (rng.sample(zipf) as u64 * SCATTER % u64::from(volume.pages)) as PageNo;
            if !pages.contains(&page) {
                pages.push(page);
            }
        }
        Self { pages, reads, changes, seed: rng.random() }
    }

    /// The pages to read.
    pub fn reads(&self) -> &[PageNo] {
        &self.pages[..self.reads]
    }

    /// How many pages it writes.
    pub fn pages_written(&self) -> usize {
        self.changes + self.pages.len() - self.reads
    }

    /// What it writes after reading `seen`: patches to the first pages read, in their order, and
    /// perhaps whole pages. Every byte read has a say in the new bytes.
    pub fn writes(&self, seen: &[Page], content: Content) -> Vec<Write> {
        let seed = seen.iter().fold(self.seed, |seed, page| seed.rotate_left(7) ^ xxh3_64(page));
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut writes = Vec::with_capacity(self.pages_written());
        for &page in &self.pages[..self.changes] {
            let mut data = vec![0; rng.random_range(CHANGED_BYTES)];
            content.fill(&mut data, &mut rng);
            let offset = rng.random_range(0..=PAGE_BYTES - data.len()) as u16;
            writes.push(Write { page, offset, data: data.into() });
        }
        let replaced = self.pages[self.reads..].iter();
        writes.extend(replaced.map(|&page| Write::whole(page, content.page(&mut rng))));
        writes
    }
}

#[cfg(test)]
mod tests {
    use fencepost_core::zero_page;

    use super::*;
    use crate::traffic::{Census, Part, Placement, Plan};

    #[test]
    fn sales_have_the_stated_shape() {
        let plan = Plan::new(Census::at(0.001), &Placement::anywhere(2), 1, Part::WHOLE);
        let (contended, ordinary) = (&plan.volumes[0], &plan.volumes[1]);
        let sales: Vec<_> = (0..40_000).map(|seed| Sale::new(ordinary, seed)).collect();
        let mean = |of: fn(&Sale) -> usize| sales.iter().map(of).sum::<usize>() as f64 / 40_000.0;
        assert!((mean(|sale| sale.changes) - 3.0).abs() < 0.03);
        assert!((mean(|sale| sale.pages.len() - sale.reads) - 16.0 / 200.0).abs() < 0.02);
        assert!(sales.iter().all(|sale| (1..=6).contains(&sale.changes) && sale.reads <= 8));
        let top = sales.iter().filter(|sale| u64::from(sale.pages[0]) == SCATTER % 128).count();
        let expected = 40_000.0 / (1..=128).map(|rank| f64::from(rank).powf(-0.9)).sum::<f64>();
        assert!((top as f64 / expected - 1.0).abs() < 0.05, "{top} against {expected}");

        let sale = Sale::new(contended, 1);
        let mut seen = vec![zero_page(); sale.reads];
        let writes = sale.writes(&seen, Content::Records);
        assert_eq!(writes[0].page, contended.pages - 1);
        seen[sale.reads - 1] = vec![1; PAGE_BYTES].into();
        assert_ne!(sale.writes(&seen, Content::Records), writes);
    }
}
