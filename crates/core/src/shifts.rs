//! Patches that insert a few bytes, and push those after them along.
//!
//! SQLite keeps a sorted array of two-byte pointers in each page. A new cell moves half of that array,
//! which is over half of a sale's changed bytes, and does not compress.

use bytes::Bytes;

use crate::{Commit, Page, PageNo, Patch, Result, Write, Writes};

/// A commit that weighs more gets no shifts, since an upload cannot hold them.
const COMMIT_BYTES_MAX: usize = 64 << 10;
/// A shift is looked for this far into a write, which may begin in the page's header.
const SEARCH_BYTES: usize = 24;
/// One to three new pointers.
const INSERTED_BYTES: [usize; 3] = [2, 4, 6];
/// With fewer, a shift would not pay for its entries.
const PUSHED_BYTES_MIN: usize = 16;

impl Writes {
    /// Packs writes that are in order, with shifts where they fit a page's `old` content.
    pub fn shifted(writes: &[Write], old: impl Fn(PageNo) -> Option<Page>) -> Result<Self> {
        let is_small = writes.iter().map(|it| size_of::<Write>() + it.data.len()).sum::<usize>()
            <= COMMIT_BYTES_MAX;
        let mut patches = Vec::with_capacity(2 * writes.len());
        for write in writes {
            let mut rest = Patch::from(write.borrowed());
            if is_small
                && rest.bytes.len() > PUSHED_BYTES_MIN
                && !write.is_whole()
                && let Some(old) = old(write.page)
            {
                while let Some([before, shift, after]) = first_shift(rest, &old) {
                    patches.extend([before, shift]);
                    rest = after;
                }
            }
            patches.push(rest);
        }
        Self::pack(patches.iter().copied().filter(|patch| !patch.bytes.is_empty()))
    }
}

/// Cuts a plain patch around its first shift. The first and the last piece may be empty.
fn first_shift<'a>(plain: Patch<'a>, old: &[u8]) -> Option<[Patch<'a>; 3]> {
    let (new, old) = (plain.bytes, old.get(plain.span())?);
    let start = |bytes: &[u8], at| bytes.get(at..)?.first_chunk::<PUSHED_BYTES_MIN>().copied();
    let mut places = (0..SEARCH_BYTES).flat_map(|at| INSERTED_BYTES.map(|count| (at, at + count)));
    let (from, to) =
        places.find(|&(from, to)| start(new, to).is_some_and(|it| Some(it) == start(old, from)))?;
    let pushed = new[to..].iter().zip(&old[from..]).take_while(|(a, b)| a == b).count();
    let piece = |start: usize, end, pushed| Patch {
        offset: plain.offset + start as u16,
        bytes: &new[start..end],
        pushed: pushed as u16,
        ..plain
    };
    Some([piece(0, from, 0), piece(from, to, pushed), piece(to + pushed, new.len(), 0)])
}

impl Commit {
    /// The writes that [`Writes::shifted`] was given. `after` gives a page with a shift as this commit
    /// left it.
    pub fn unshifted<'a>(&self, after: impl Fn(PageNo) -> &'a [u8]) -> Vec<Write> {
        let mut writes = self.shared_plain_writes();
        for (page, patches) in self.changes.inline().by_page().filter(|(_, it)| it.has_shifts()) {
            let spans = Vec::from_iter(patches.map(Patch::span));
            for pieces in spans.chunk_by(|a, b| a.end == b.start) {
                let span = pieces[0].start..pieces[pieces.len() - 1].end;
                let offset = span.start as u16;
                writes.push(Write {
                    page,
                    offset,
                    data: Bytes::copy_from_slice(&after(page)[span]),
                });
            }
        }
        writes.sort_by_key(|write| write.page);
        writes
    }
}
