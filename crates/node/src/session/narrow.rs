//! Keeps answers right for clients before release 0.7, which leave pages past 2 GiB out of their reads.
//!
//! The Rust client left them out of a confirmation, and Python's left out the read of the volume's size.

use fencepost_bucket::envelope::pages_max;
use fencepost_core::limits::NARROW_PAGES_MAX;
use fencepost_core::{Error, PageNo, PageSet, Result};
use fencepost_proto::{PageRun, Reads};

/// Refuses such a client an attempt on a volume that is past its limit, or whose next page would be.
pub fn check(page_count: u32) -> Result<()> {
    if page_count < NARROW_PAGES_MAX || pages_max() == NARROW_PAGES_MAX {
        return Ok(());
    }
    Err(Error::TooLarge(
        "this volume has reached 2 GiB, which is all that this client can address; upgrade it to \
         release 0.7, or set `wide` in each Begin of your own client"
            .into(),
    ))
}

/// Its reads, with all that it may have left out.
pub fn widen(mut reads: Reads) -> PageSet {
    reads.runs.push(PageRun { start: NARROW_PAGES_MAX, end: PageNo::MAX });
    reads.into()
}
