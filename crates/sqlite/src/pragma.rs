//! Settings that cannot work on a volume.

use fencepost_client::PAGE_BYTES;

use crate::{
    fault::{Fault, Result},
    lens::other_page_size,
};

/// The pragmas that the extension runs in the middle of a call to the volume. None reads a page.
pub const OWN: [&str; 4] = ["busy_timeout", "cache_spill", "mmap_size", "temp_store"];

/// Refuses `PRAGMA name = value`, answers it, or with `None` leaves it to SQLite.
pub fn intercept(name: &str, value: &str) -> Result<Option<&'static str>> {
    match (name.to_lowercase().as_str(), value.to_lowercase().as_str()) {
        ("page_size", size) if size.parse() != Ok(PAGE_BYTES) => Err(other_page_size()),
        // SQLite would never unlock, and so never see another's commit. As with WAL mode, the
        // answer is the mode that stays in force.
        ("locking_mode", "exclusive") => Ok(Some("normal")),
        // SQLite takes any start of a mode's name for that mode.
        ("journal_mode", "o" | "of" | "off") => Err(without_journal()),
        _ => Ok(None),
    }
}

pub fn without_journal() -> Fault {
    Fault::refused(
        "without a journal a failed statement corrupts the database; a volume's journal is never \
         synced, so leave it on, and turn off another's by name, as in PRAGMA local.journal_mode=OFF",
    )
}

pub fn exclusive_locking() -> Fault {
    Fault::refused(
        "in exclusive locking mode SQLite would never see another's commit to a volume; set that \
         mode for another database by name, as in PRAGMA local.locking_mode=EXCLUSIVE",
    )
}

/// SQLite would share it by name alone, whatever the node and the LSN.
pub fn shared_cache() -> Fault {
    Fault::refused("a volume cannot use the shared cache; give cache=private")
}
