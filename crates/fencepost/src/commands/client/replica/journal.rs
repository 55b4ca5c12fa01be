//! SQLite's rollback journal, by <https://sqlite.org/fileformat.html#the_rollback_journal>.
//!
//! While one exists, the next SQLite that opens the database puts its pages back. So a reader
//! recovers from a crash of this command as from that of any other writer.

use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::{fs::File, path::Path};

use fencepost::{PAGE_BYTES, PageNo};

use super::staged::read_page;

const MAGIC: [u8; 8] = [0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];
/// The header has a sector of this size to itself.
const SECTOR_BYTES: u32 = 4096;
/// A record's checksum adds up bytes that are this far apart.
const CHECKSUM_STRIDE: usize = 200;

/// Saves the size of a database and these pages of it, durably but for the folder's entry.
pub fn write(path: &Path, database: &File, page_count: u32, pages: &[PageNo]) -> io::Result<()> {
    let (journal, nonce) = (File::create(path)?, rand::random::<u32>());
    journal.set_permissions(database.metadata()?.permissions())?;
    let mut records = BufWriter::with_capacity(1 << 20, &journal);
    records.write_all(&[0; SECTOR_BYTES as usize])?;
    for &page in pages {
        let data = read_page(database, page)?;
        let samples = data.iter().skip(PAGE_BYTES % CHECKSUM_STRIDE).step_by(CHECKSUM_STRIDE);
        let checksum = samples.fold(nonce, |sum, byte| sum.wrapping_add((*byte).into()));
        // SQLite counts pages from 1.
        records.write_all(&(page + 1).to_be_bytes())?;
        records.write_all(&data)?;
        records.write_all(&checksum.to_be_bytes())?;
    }
    records.flush()?;
    // That checksum is too weak to show a torn record, so the header follows only whole ones.
    journal.sync_data()?;
    let fields = [pages.len() as u32, nonce, page_count, SECTOR_BYTES, PAGE_BYTES as u32];
    journal.write_all_at(&[&MAGIC, fields.map(u32::to_be_bytes).as_flattened()].concat(), 0)?;
    journal.sync_data()
}
