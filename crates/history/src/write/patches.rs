//! Copies uploaded patches into the rows of a merge, one page of one commit at a time.
//!
//! A row that refers to uploaded patches can stand for 4,096 writes, which take sixty times the
//! memory of their page once decoded. A step of a merge is sized as if they took one page. That is
//! about true of their compressed blocks, so these stay compressed until their turn comes.

use std::{collections::BTreeMap, sync::Arc};

use fencepost_core::{Lsn, PAGE_BYTES, Result};

use crate::fetch::Packed;
use crate::format::{Block, Extent, Row, RowBlock, fold, needed};

/// Whether a merge replaces a reference to an upload by its bytes. A chain of references to patches
/// could grow without bound, and a chain of bytes can be folded. Once an upload's state has expired,
/// its whole pages are copied too, or one page that still shows would keep all the others.
pub fn is_copied_in(row: &Row, oldest: Option<Lsn>) -> bool {
    row.refers_to_patches() || Some(row.lsn) < oldest
}

/// The blocks of uploads that a run of rows refers to.
#[derive(Default)]
pub struct Patches {
    packed: BTreeMap<Extent, Arc<Packed>>,
    /// Under retention, the oldest LSN to keep readable.
    pub oldest: Option<Lsn>,
    /// The blocks that later pages will need too, each with its weight.
    decoded: BTreeMap<Extent, (RowBlock, usize)>,
    /// Past this weight blocks are dropped, and decoded again when they are needed.
    decoded_bytes_max: usize,
}

impl Patches {
    pub fn new(packed: BTreeMap<Extent, Arc<Packed>>, decoded_bytes_max: usize) -> Self {
        Self { packed, decoded_bytes_max, ..Self::default() }
    }

    /// Appends `row` to `rows`, or else the uploaded writes that it refers to.
    pub fn copy_in(&mut self, row: Row, rows: &mut Vec<Row>) -> Result<()> {
        let Some(extent) = row.upload().filter(|_| is_copied_in(&row, self.oldest)) else {
            rows.push(row);
            return Ok(());
        };
        if !self.decoded.contains_key(&extent) {
            let mut kept_bytes = 0;
            self.decoded.retain(|_, (block, weight_bytes)| {
                let is_ahead = block.rows.last().is_some_and(|last| last.page >= row.page);
                kept_bytes += if is_ahead { *weight_bytes } else { 0 };
                is_ahead && kept_bytes <= self.decoded_bytes_max
            });
            let block: RowBlock = self.packed[&extent].open()?;
            let weight_bytes = block.weight_bytes();
            self.decoded.insert(extent, (block, weight_bytes));
        }
        let patches = self.decoded[&extent].0.uploaded(extent, row.page)?;
        rows.extend(patches.iter().map(|patch| Row { lsn: row.lsn, ..patch.clone() }));
        Ok(())
    }

    /// The [`fold`] of one page's chain with its patches copied in.
    pub fn fold(&mut self, chain: &[Row], cut: Option<Lsn>) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        for row in needed(chain, cut).0 {
            self.copy_in(row.clone(), &mut rows)?;
            if rows.len() > PAGE_BYTES {
                rows = fold(&rows, None);
            }
        }
        Ok(fold(&rows, None))
    }
}
