//! A chain: the rows of one page, oldest first.

use bytes::Bytes;
use fencepost_core::{Lsn, PAGE_BYTES};

use super::{Content, Row};

/// The end of `chain` that still shows, given when the page was last `cut` off, and whether it
/// decides the page without any older row.
pub fn needed(chain: &[Row], cut: Option<Lsn>) -> (&[Row], bool) {
    let chain = &chain[chain.partition_point(|row| Some(row.lsn) < cut)..];
    match chain.iter().rposition(Row::is_whole) {
        Some(image) => (&chain[image..], true),
        None => (chain, cut.is_some()),
    }
}

/// A chain with the same effect, in which each byte is written at most once between uploads.
///
/// The result may be a partial image. That is what lets a merge bound a chain without reading
/// the older segments that hold the rest of the page.
pub fn fold(chain: &[Row], cut: Option<Lsn>) -> Vec<Row> {
    let inline = |row: &Row| row.upload().is_none();
    let mut folded = Vec::new();
    for rows in needed(chain, cut).0.chunk_by(|a, b| inline(a) && inline(b)) {
        match rows {
            [upload] if !inline(upload) => folded.push(upload.clone()),
            _ => overlay(rows, &mut folded),
        }
    }
    folded
}

/// Gives the moves from the page's end back, so that none overwrites a later one's source, and then
/// the bytes.
fn overlay(rows: &[Row], folded: &mut Vec<Row>) {
    const WRITTEN: u16 = u16::MAX;
    let Some(&Row { page, lsn, .. }) = rows.last() else { return };
    // For each byte, how far it has moved.
    let (mut image, mut moved) = ([0; PAGE_BYTES], [0_u16; PAGE_BYTES]);
    for row in rows {
        row.apply(&mut image);
        match row.content {
            Content::Bytes { offset, ref data } => {
                moved[offset.into()..][..data.len()].fill(WRITTEN)
            }
            Content::Move { from, to, len } => {
                moved.copy_within(usize::from(from)..usize::from(from + len), to.into());
                let span = moved[to.into()..][..len.into()].iter_mut();
                span.for_each(|by| *by = by.saturating_add(to - from));
            }
            Content::Upload { .. } => unreachable!("uploads are not folded"),
        }
    }
    let (mut end, mut written) = (PAGE_BYTES, Vec::new());
    for span in moved.chunk_by(|a, b| a == b).rev() {
        let (start, row) = (end - span.len(), |content| Row { page, lsn, content });
        let (to, len) = (start as u16, span.len() as u16);
        match span[0] {
            0 => {}
            WRITTEN => {
                let data = Bytes::copy_from_slice(&image[start..end]);
                written.push(row(Content::Bytes { offset: to, data }));
            }
            by => folded.push(row(Content::Move { from: to - by, to, len })),
        }
        end = start;
    }
    folded.extend(written.into_iter().rev());
}
