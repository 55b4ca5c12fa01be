//! Copies uploaded patches into the rows of a merge, one page of one commit at a time.
//!
//! A row that refers to uploaded patches can stand for 4,096 writes, which take sixty times the
//! memory of their page once decoded. A step of a merge is sized as if they took one page. That is
//! about true of their compressed blocks, so these stay compressed until their turn comes.

use std::{collections::BTreeMap, sync::Arc};

use fencepost_core::{Lsn, PAGE_BYTES, Result};

use crate::fetch::Packed;
use crate::format::{Block, Extent, Row, RowBlock, fold, needed};

/// The blocks of uploads that a run of rows refers to.
#[derive(Default)]
pub struct Patches {
    packed: BTreeMap<Extent, Arc<Packed>>,
    /// The blocks that later pages will need too, each with its weight.
    decoded: BTreeMap<Extent, (RowBlock, usize)>,
    /// Past this weight blocks are dropped, and decoded again when they are needed.
    decoded_bytes_max: usize,
}

impl Patches {
    pub fn new(packed: BTreeMap<Extent, Arc<Packed>>, decoded_bytes_max: usize) -> Self {
        Self { packed, decoded: BTreeMap::new(), decoded_bytes_max }
    }

    /// Appends `row` to `rows`, or else the patches that it refers to. A chain of references could
    /// grow without bound, and a chain of bytes can be folded.
    pub fn copy_in(&mut self, row: Row, rows: &mut Vec<Row>) -> Result<()> {
        let Some(extent) = row.upload().filter(|_| row.refers_to_patches()) else {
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
