//! Refuses an import that SQL or a feed of rows would misread, whichever client sends it.
//!
//! A node cannot rebuild an index in passing. `fencepost import` does that first, and says so.

use fencepost_core::limits::PAGES_MAX;
use fencepost_core::{Error, Proposal, Resize, Result, Write, rows::Origin};
use fencepost_dbfile::sketch::Sketch;
use futures::{StreamExt, stream::BoxStream};

/// A sketch to fill, if the proposal is an import that no SQLite like this node's has `checked`.
pub fn sketch_for(proposal: &Proposal, checked_with: u32) -> Option<Sketch> {
    let is_unchecked = proposal.attributes.origin() == Some(Origin::Import)
        && checked_with != fencepost_dbfile::SQLITE_VERSION;
    let page_count = match proposal.resize {
        Resize::To(page_count) => page_count,
        Resize::Fit | Resize::Delete => proposal.changes.end(),
    };
    is_unchecked.then(|| Sketch::new(page_count.min(PAGES_MAX)))
}

/// For a proposal that has its writes.
pub fn check(proposal: &Proposal) -> Result<()> {
    let Some(mut sketch) = sketch_for(proposal, 0) else { return Ok(()) };
    add(&mut sketch, &Vec::from_iter(proposal.changes.inline_shared()));
    verdict(&sketch)
}

/// The same writes, and an error in place of their end if the import is refused.
pub fn checked(
    mut writes: BoxStream<'static, Result<Vec<Write>>>,
    sketch: Option<Sketch>,
) -> BoxStream<'static, Result<Vec<Write>>> {
    let Some(mut sketch) = sketch else { return writes };
    Box::pin(async_stream::try_stream! {
        while let Some(batch) = writes.next().await.transpose()? {
            add(&mut sketch, &batch);
            yield batch;
        }
        verdict(&sketch)?;
    })
}

fn add(sketch: &mut Sketch, writes: &[Write]) {
    writes.iter().filter(|write| write.is_whole()).for_each(|it| sketch.add(it.page, &it.data));
}

fn verdict(sketch: &Sketch) -> Result<()> {
    sketch
        .refusal()
        .map_or(Ok(()), |why| Err(Error::Invalid(format!("nothing was imported: {why}"))))
}
