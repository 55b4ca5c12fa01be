//! A set of pages that takes a bit for each page of the volume.

use fencepost_core::PageNo;

#[derive(Default)]
pub struct Bitmap(Vec<u64>);

impl Bitmap {
    pub fn contains(&self, page: &PageNo) -> bool {
        let (word, bit) = place(*page);
        self.0.get(word).is_some_and(|word| word & bit != 0)
    }

    /// Says whether the page is new to the set.
    pub fn insert(&mut self, page: PageNo) -> bool {
        let ((word, bit), is_new) = (place(page), !self.contains(&page));
        self.0.resize(self.0.len().max(word + 1), 0);
        self.0[word] |= bit;
        is_new
    }

    pub fn remove(&mut self, page: &PageNo) {
        let (word, bit) = place(*page);
        self.0.get_mut(word).into_iter().for_each(|word| *word &= !bit);
    }

    pub fn weight_bytes(&self) -> usize {
        self.0.capacity() * size_of::<u64>()
    }
}

fn place(page: PageNo) -> (usize, u64) {
    ((page / u64::BITS) as usize, 1 << (page % u64::BITS))
}
