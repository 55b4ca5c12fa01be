//! Blocks of the receipts of one volume's erased commits.

use bytes::Bytes;
use fencepost_core::{Lsn, Receipt};
use serde::{Deserialize, Serialize};

use super::{Block, Extent};

/// They are consecutive.
pub struct ReceiptBlock(pub Vec<Receipt>);

/// Where the receipts after one LSN and through another are.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReceiptRun {
    pub after: Lsn,
    pub through: Lsn,
    pub extent: Extent,
}

impl Block for ReceiptBlock {
    const KIND: u8 = b'E';

    fn decode(plain: &Bytes, _: Extent) -> Option<Self> {
        let receipts: Vec<Receipt> = postcard::from_bytes(plain).ok()?;
        let follows = |a: &Receipt, b: &Receipt| a.head.lsn.0.checked_add(1) == Some(b.head.lsn.0);
        receipts.is_sorted_by(follows).then_some(Self(receipts))
    }

    fn weight_bytes(&self) -> usize {
        let texts = |it: &Receipt| it.id.as_str().len() + it.attributes.as_bytes().len();
        self.0.iter().map(|it| size_of::<Receipt>() + texts(it)).sum()
    }
}
