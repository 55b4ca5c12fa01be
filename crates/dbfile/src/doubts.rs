//! The fields in which some build may convert a value otherwise than the nodes, told from one page.
//!
//! A node sees an import's pages once, before it knows whose they are. With this it can still tell that
//! an index on tidy values needs no rebuilding.

use std::collections::BTreeSet;

use crate::btree::Node;
use crate::changed::{fields, kinds};
use crate::rare::{Risk, Value};
use crate::strays::is_stray;
use crate::uses::Use;

/// A bit for each field. The last bit stands for all later fields too.
#[derive(Clone, Copy, Default)]
pub struct Doubts {
    read: u32,
    printed: u32,
    /// Of [strays](crate::strays). These are refused, so no bit stands for other fields.
    strays: u64,
}

fn bit(field: usize) -> u32 {
    1 << field.min(31)
}

impl Doubts {
    pub fn of(node: &Node, encoding: u32) -> Self {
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
                if field < 64 && value.is_some_and(|value| is_stray(value, encoding)) {
                    this.strays |= 1 << field;
                }
                if (kind == 7 || kind >= 12)
                    && *bits & bit(field) == 0
                    && value.is_none_or(|value| is_doubtful(how, value, encoding))
                {
                    *bits |= bit(field);
                }
            }
        }
        this
    }

    pub fn or(self, other: Self) -> Self {
        Self {
            read: self.read | other.read,
            printed: self.printed | other.printed,
            strays: self.strays | other.strays,
        }
    }

    pub fn has_stray(self, fields: &BTreeSet<usize>) -> bool {
        self.strays != 0 && fields.range(..64).any(|field| self.strays >> field & 1 == 1)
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

fn is_doubtful(how: Use, field: (usize, &[u8]), encoding: u32) -> bool {
    let risk = Risk { encoding, ..Risk::default() };
    Value::of_field(field, encoding).is_some_and(|it| risk.in_value(how, &it, None).is_some())
}
