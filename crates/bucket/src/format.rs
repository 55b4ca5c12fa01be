//! Which version of the stored format this process writes.
//!
//! A new release writes the format of the one before, so that old nodes can run beside it or come
//! back. `fencepost upgrade --finish` ends that by storing the identity in the new format, and a new
//! store starts so. No other object is in the new format before then. So a process writes the newest
//! format that it has read, in any object, and never stores one again in a format older than it had.
//!
//! Each stored type chooses its layout in [`Stored::encode`](crate::envelope::Stored::encode). A
//! feature that the old layout has no room for calls [`require_format`] before it changes anything.
//!
//! A process serves one store, so the version is not passed to every place that seals an object.

use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use fencepost_core::limits::{NARROW_PAGES_MAX, PAGES_MAX};
use fencepost_core::{Error, Result, too_many_pages};

/// The newest version that this release reads and writes.
pub const FORMAT_VERSION: u16 = 6 + cfg!(feature = "next-release") as u16;
/// The oldest that it can write.
pub(crate) const WRITTEN_MIN: u16 = 5;

static WRITTEN: AtomicU16 = AtomicU16::new(WRITTEN_MIN);

/// The version to write now. It only rises.
pub fn written_format() -> u16 {
    WRITTEN.load(Relaxed)
}

/// Has this process write at least that version, as its store has an object of it.
pub fn raise_written_format(version: u16) {
    assert!(version <= FORMAT_VERSION, "a later release's objects are refused");
    // Every read comes here, and a write would make the threads fight over the cache line.
    if version > written_format() {
        WRITTEN.fetch_max(version, Relaxed);
    }
}

/// The pages that a volume may have now.
pub fn pages_max() -> u32 {
    if written_format() < 6 { NARROW_PAGES_MAX } else { PAGES_MAX }
}

/// Refuses a size past that, and says what would lift the limit.
pub fn check_page_count(page_count: u32) -> Result<()> {
    if page_count <= pages_max() {
        Ok(())
    } else if page_count > PAGES_MAX {
        Err(too_many_pages())
    } else {
        Err(Error::TooLarge(format!(
            "a volume has at most {NARROW_PAGES_MAX} pages (2 GiB) while the cluster writes stored \
             format 5; for 32 GiB, upgrade all nodes, and run `fencepost upgrade --finish`"
        )))
    }
}

/// Refuses a `feature`, which is named as the subject of a sentence, until its format is written.
pub fn require_format(version: u16, feature: &str) -> Result<()> {
    match written_format() {
        written if written < version => Err(Error::Invalid(format!(
            "{feature} needs stored format {version}, and this cluster still writes format \
             {written}; upgrade all nodes, and run `fencepost upgrade --finish`"
        ))),
        _ => Ok(()),
    }
}
