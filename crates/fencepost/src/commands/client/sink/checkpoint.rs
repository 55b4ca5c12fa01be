//! `checkpoint.json`: how far a sink has come, and which files hold the rows of its last step.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use fencepost::{Cursor, VolumeName};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};

use super::columns::Columns;

pub const CHECKPOINT: &str = "checkpoint.json";
/// The folder in which files wait for their checkpoint.
pub const PENDING: &str = ".pending";
pub const TAKEN: &str = "another `fencepost sink` writes to it";
/// Starting over among old files would repeat their rows.
pub const NOT_EMPTY: &str = "it has other files, and no checkpoint.json; choose an empty folder";
/// What a table's name cannot bring into its folder's.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_').remove(b'-');
/// File systems take 255 bytes. A longer name is cut here, and ends in its hash.
const NAME_BYTES_MAX: usize = 200;

#[derive(Default, Serialize, Deserialize)]
pub struct Checkpoint {
    /// As `LSN-CHECKSUM`. `None` until a sink has settled where it starts.
    cursors: Option<BTreeMap<VolumeName, String>>,
    /// Files are numbered from 1 across all tables, and this is the last.
    last_file: u64,
    /// The numbers of the files that it commits, with their tables' folders.
    files: BTreeMap<u64, String>,
    /// By the table's name.
    #[serde(default)]
    columns: BTreeMap<String, Columns>,
    /// Only a bucket needs one. A local folder has a lock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claim: Option<Claim>,
}

/// Names the run of a sink that may write the next checkpoint.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Claim {
    /// Counts runs from 1.
    pub epoch: u64,
    /// Tells apart two runs that race for one epoch.
    pub nonce: u64,
}

/// Two paths of a file, within the target.
pub struct Move {
    pub from: String,
    pub to: String,
}

impl Checkpoint {
    pub fn parse(json: &[u8]) -> Result<Self> {
        serde_json::from_slice(json).context("its checkpoint.json is damaged")
    }

    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("its keys are text or numbers")
    }

    pub fn is_new(&self) -> bool {
        self.cursors.is_none()
    }

    pub fn cursors(&self) -> Result<BTreeMap<VolumeName, Cursor>> {
        let texts = self.cursors.iter().flatten();
        texts.map(|(volume, text)| Ok((volume.clone(), text.parse()?))).collect()
    }

    pub fn advance(&mut self, cursors: &[(VolumeName, Cursor)]) {
        let texts = cursors.iter().map(|(volume, at)| (volume.clone(), at.to_string()));
        self.cursors.get_or_insert_default().extend(texts);
    }

    pub fn columns_mut(&mut self, table: &str) -> &mut Columns {
        self.columns.entry(table.into()).or_default()
    }

    /// Lists one more file of a table, and gives the path at which it waits.
    pub fn add_file(&mut self, table: &str) -> String {
        self.last_file += 1;
        self.files.insert(self.last_file, folder_name(table));
        self.pending_path(self.last_file)
    }

    /// Empties the list of files, and says how each gets into place.
    pub fn take_moves(&mut self) -> Vec<Move> {
        let files = std::mem::take(&mut self.files).into_iter();
        Vec::from_iter(files.map(|(number, folder)| Move {
            from: self.pending_path(number),
            to: format!("{folder}/{number:012}.parquet"),
        }))
    }

    /// A run uses again the numbers that the last did not commit, so its epoch is in the path.
    fn pending_path(&self, number: u64) -> String {
        match self.claim {
            Some(Claim { epoch, .. }) => format!("{PENDING}/{epoch}-{number}"),
            None => format!("{PENDING}/{number}"),
        }
    }
}

/// The epoch of the run that wrote a pending file.
pub fn epoch_of(path: &str) -> Option<u64> {
    path.strip_prefix(PENDING)?.strip_prefix('/')?.split_once('-')?.0.parse().ok()
}

fn folder_name(table: &str) -> String {
    let name = utf8_percent_encode(table, ESCAPED).to_string();
    if (1..=NAME_BYTES_MAX).contains(&name.len()) {
        return name;
    }
    let hash = fencepost_bucket::envelope::checksum(table.as_bytes());
    format!("{name:.NAME_BYTES_MAX$}~{hash:016x}")
}
