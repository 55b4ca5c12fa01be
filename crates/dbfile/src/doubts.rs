//! The fields in which some build may convert a value otherwise than the nodes, told from one page.
//!
//! A node sees an import's pages once, before it knows whose they are. With this it can still tell that
//! an index on tidy values needs no rebuilding.

use crate::btree::Node;
use crate::changed::{fields, kinds};
use crate::rare::{Risk, Value};
use crate::uses::Use;

/// A bit for each field. The last bit stands for all later fields too.
#[derive(Clone, Copy, Default)]
pub struct Doubts {
    read: u32,
    printed: u32,
}

fn bit(field: usize) -> u32 {
    1 << field.min(31)
}

impl Doubts {
    pub fn of(node: &Node) -> Self {
        let mut this = Self::default();
        for cell in (0..node.cells).filter_map(|at| node.cell(at)) {
            let mut local = fields(cell.local).fuse();
            for (field, kind) in kinds(cell.local).enumerate() {
                let (how, bits) = match kind {
                    7 => (Use::Print, &mut this.printed),
                    _ => (Use::Read, &mut this.read),
                };
                // A value that goes on in another page may be any.
                let value = local.next();
                if (kind == 7 || kind >= 12)
                    && *bits & bit(field) == 0
                    && value.is_none_or(|value| is_doubtful(how, value))
                {
                    *bits |= bit(field);
                }
            }
        }
        this
    }

    pub fn or(self, other: Self) -> Self {
        Self { read: self.read | other.read, printed: self.printed | other.printed }
    }

    /// Whether the table may hold a value that is rare for the index.
    pub fn touch(self, risk: &Risk) -> bool {
        risk.columns.iter().any(|(how, place)| {
            let bits = match how {
                Use::Read | Use::Test => self.read,
                Use::Print => self.printed,
                _ => return true,
            };
            bits & place.field.map_or(u32::MAX, bit) != 0
                || place.default.iter().any(|it| it.misconverted(*how, None).is_some())
        })
    }
}

/// A number in UTF-16 has zero bytes.
fn is_doubtful(how: Use, field: (usize, &[u8])) -> bool {
    (how == Use::Read && field.1.contains(&0))
        || Value::of_field(field, 1).is_some_and(|it| it.misconverted(how, None).is_some())
}
