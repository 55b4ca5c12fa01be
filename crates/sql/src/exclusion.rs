//! Tells the operator of a new index that keeps the extension from writing to its table.
//!
//! The protocol has no warnings, so a driver that makes one hears nothing.

use std::collections::HashSet;

use fencepost_core::VolumeName;
use fencepost_dbfile::Catalog;

use crate::meters::METERS;

/// The commit may yet fail or run again.
pub fn report(volume: &VolumeName, before: &Catalog, after: &Catalog) {
    let known = HashSet::<_>::from_iter(before.of_nodes().map(|index| &index.name));
    for index in after.of_nodes().filter(|index| !known.contains(&index.name)) {
        METERS.unshared_indexes.inc();
        // Its terms may hold values, which a log must not.
        tracing::warn!(
            "in {volume}, the new index {:?} belongs to the nodes, so tills that use the extension \
             cannot write to the table {:?} until it is dropped",
            index.name,
            index.table
        );
    }
}
