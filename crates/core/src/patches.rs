//! Finds what a write really changes.

use bytes::Bytes;

use crate::{PAGE_BYTES, PageNo, Write};

/// Changes this close together travel as one write, since each write has a cost of its own.
const GAP_BYTES_MAX: usize = 16;
/// A page with more changed bytes is sent whole, which also spares its readers a patch.
const PATCHED_BYTES_MAX: usize = PAGE_BYTES * 3 / 4;

/// The writes that turn the page `old` into `new`: none if they are equal.
pub fn changed_bytes(page: PageNo, old: &[u8], new: &Bytes) -> Vec<Write> {
    let whole = || vec![Write::whole(page, new.clone())];
    if old.len() != PAGE_BYTES || new.len() != PAGE_BYTES {
        return whole();
    }
    let mut spans: Vec<std::ops::Range<usize>> = Vec::new();
    let words = old.as_chunks().0.iter().zip(new.as_chunks().0);
    for (index, (old, new)) in words.enumerate() {
        let difference = u128::from_le_bytes(*old) ^ u128::from_le_bytes(*new);
        if difference == 0 {
            continue;
        }
        let start = index * old.len() + difference.trailing_zeros() as usize / 8;
        let end = (index + 1) * old.len() - difference.leading_zeros() as usize / 8;
        match spans.last_mut() {
            Some(last) if start - last.end <= GAP_BYTES_MAX => last.end = end,
            _ => spans.push(start..end),
        }
    }
    if spans.iter().map(|span| span.len() + GAP_BYTES_MAX).sum::<usize>() > PATCHED_BYTES_MAX {
        return whole();
    }
    let patch = |span: std::ops::Range<usize>| Write {
        page,
        offset: span.start as u16,
        data: Bytes::copy_from_slice(&new[span]),
    };
    spans.into_iter().map(patch).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_changed_bytes_are_sent() {
        let old = [7; PAGE_BYTES];
        let mut new = old;
        for at in [0, 15, 16, 300, 4095] {
            new[at] = 1;
        }
        let writes = changed_bytes(3, &old, &Bytes::copy_from_slice(&new));
        assert_eq!(
            writes.iter().map(Write::span).collect::<Vec<_>>(),
            [0..17, 300..301, 4095..4096]
        );
        assert_eq!(changed_bytes(3, &old, &Bytes::copy_from_slice(&old)), []);
        assert!(changed_bytes(3, &old, &crate::zero_page())[0].is_whole());
    }
}
