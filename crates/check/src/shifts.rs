//! A history that comes straight from an engine has shifts. Its events list each as the two writes
//! that it is hashed as.

use fencepost_core::{Changes, Patch, Write};

/// The writes of an event for a commit's inline changes, whatever their kind.
pub fn listed_writes(changes: &Changes) -> Vec<Write> {
    let Changes::Inline(inline) = changes else { return Vec::new() };
    let mut writes = Vec::with_capacity(inline.iter().len());
    for patch @ Patch { page, offset, pushed, .. } in inline.iter() {
        if patch.is_shift() {
            let data = pushed.to_le_bytes().to_vec().into();
            writes.push(Write { page, offset: offset | Patch::HASHED_SHIFT_BIT, data });
        }
        writes.push(inline.share(patch.new_bytes()));
    }
    writes
}

/// The inverse of [`listed_writes`].
pub(crate) fn patches(mut writes: &[Write]) -> impl Iterator<Item = Patch<'_>> + Clone {
    std::iter::from_fn(move || {
        let first = writes.split_off_first()?;
        match first.data[..].try_into() {
            Ok(pushed) if first.offset >= Patch::HASHED_SHIFT_BIT && !writes.is_empty() => {
                let write = writes.split_off_first()?.borrowed();
                Some(Patch { pushed: u16::from_le_bytes(pushed), ..write.into() })
            }
            _ => Some(first.borrowed().into()),
        }
    })
}
