//! Which version of the stored format this process writes.
//!
//! It is that of the store's identity, which `fencepost upgrade --finish` raises. Until then a new
//! release writes the format of the one before, so that old nodes can run beside it or come back.
//! Code that stores something which the old release would misread must ask [`written_format`] first.
//!
//! A process serves one store, so the version is not passed to every place that seals an object.

use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

/// The newest version that this release reads and writes.
pub const FORMAT_VERSION: u16 = 5 + cfg!(feature = "next-release") as u16;
/// The oldest that it can write.
pub(crate) const WRITTEN_MIN: u16 = 5;

static WRITTEN: AtomicU16 = AtomicU16::new(WRITTEN_MIN);

/// The version to write now. It only rises.
pub fn written_format() -> u16 {
    WRITTEN.load(Relaxed)
}

pub(crate) fn raise_written_format(version: u16) {
    WRITTEN.fetch_max(version, Relaxed);
}
