//! Builds a page from its newest row backwards, so that no row is kept once it has been seen.

use fencepost_core::{Lsn, PAGE_BYTES, Page, PageNo, Write, zero_page};

use crate::format::{Content, Row, fold};

const WORD_BITS: usize = u64::BITS as usize;
const ROWS_BETWEEN_FOLDS: usize = 256;

/// A page, as far as the newer rows decide it.
pub struct Canvas {
    pub page: PageNo,
    /// Empty until a row has been painted.
    image: Vec<u8>,
    /// A bit for each byte that is decided.
    painted: [u64; PAGE_BYTES / WORD_BITS],
    /// The first row that refers to an upload, and all older ones. They wait for its bytes.
    pub waiting: Vec<Row>,
    /// The first row that moves bytes, and all older ones, which must be applied in their order.
    moved: Vec<Row>,
    /// Whether older rows no longer matter.
    pub is_complete: bool,
    /// Whether a row had the whole page, so that it does not matter what the page started from.
    pub has_image: bool,
}

impl Canvas {
    pub fn new(page: PageNo) -> Self {
        Self {
            page,
            image: Vec::new(),
            painted: [0; _],
            waiting: Vec::new(),
            moved: Vec::new(),
            is_complete: false,
            has_image: false,
        }
    }

    /// Takes one segment's rows, newest first, and when that segment last `cut` the page off.
    pub fn underlay<'r>(&mut self, rows: impl Iterator<Item = &'r Row>, cut: Option<Lsn>) {
        for row in rows.take_while(|row| Some(row.lsn) >= cut) {
            match row.upload().is_none() && self.waiting.is_empty() {
                true => self.paint(row),
                false => self.waiting.push(row.clone()),
            }
            if row.is_whole() {
                (self.is_complete, self.has_image) = (true, true);
                return;
            }
        }
        self.is_complete = cut.is_some();
    }

    /// The page, once the rows that waited have been painted.
    pub fn finish(mut self) -> Page {
        if !self.moved.is_empty() {
            let mut older = vec![0; PAGE_BYTES];
            self.moved.drain(..).rev().for_each(|row| row.apply(&mut older));
            self.paint(&Row::new(Lsn::EMPTY, Write::whole(self.page, older.into())));
        }
        if self.image.is_empty() { zero_page() } else { self.image.into() }
    }

    fn set_aside(&mut self, mut row: Row) {
        if let Content::Bytes { data, .. } = &mut row.content {
            // A slice would keep its whole block alive.
            *data = data.to_vec().into();
        }
        self.moved.push(row);
        if self.moved.len().is_multiple_of(ROWS_BETWEEN_FOLDS) {
            self.moved.reverse();
            self.moved = fold(&self.moved, None);
            self.moved.reverse();
        }
    }

    /// Copies those of the row's bytes that no newer row has written.
    pub fn paint(&mut self, row: &Row) {
        if !self.moved.is_empty() || matches!(row.content, Content::Move { .. }) {
            return self.set_aside(row.clone());
        }
        let Content::Bytes { offset, data } = &row.content else { return };
        if self.image.is_empty() && row.is_whole() {
            (self.image, self.painted) = (data.to_vec(), [u64::MAX; _]);
            return;
        }
        self.image.resize(PAGE_BYTES, 0);
        let (start, mut at) = (usize::from(*offset), usize::from(*offset));
        while at < start + data.len() {
            let (word, bit) = (at / WORD_BITS, at % WORD_BITS);
            let count = (WORD_BITS - bit).min(start + data.len() - at);
            let mut free = bits(bit, count) & !self.painted[word];
            self.painted[word] |= free;
            if free == u64::MAX {
                // Most of an old image shows, and a copy of a fixed size needs no call.
                self.image[at..][..WORD_BITS].copy_from_slice(&data[at - start..][..WORD_BITS]);
                free = 0;
            }
            while free != 0 {
                let first = free.trailing_zeros() as usize;
                let (from, len) =
                    (word * WORD_BITS + first, (free >> first).trailing_ones() as usize);
                self.image[from..][..len].copy_from_slice(&data[from - start..][..len]);
                free &= !bits(first, len);
            }
            at += count;
        }
    }
}

/// `count` set bits, at least one, from bit `first` up.
fn bits(first: usize, count: usize) -> u64 {
    u64::MAX >> (WORD_BITS - count) << first
}
