//! The record of the subjects that have been given a token, by which a misspelt one is noticed.
//!
//! No node reads it. Each subject has an object of its own, since a chain has a subject for each till,
//! and issues many tokens at once.

use fencepost_bucket::Store;
use fencepost_core::{Author, Result};

/// Notes that a subject gets a token.
pub async fn record_subject(store: &Store, subject: &Author) -> Result<()> {
    store.create(&key(subject), format!("{}\n", subject.as_str()).into()).await.map(drop)
}

/// Whether that was noted. Release 0.7 noted nothing, and a backup does not have the notes.
pub async fn is_subject_recorded(store: &Store, subject: &Author) -> Result<bool> {
    Ok(store.get(&key(subject)).await?.is_some())
}

/// A subject may have any characters, and a key may not.
fn key(subject: &Author) -> String {
    let hex = String::from_iter(subject.as_str().bytes().map(|byte| format!("{byte:02x}")));
    format!("subjects/{hex}")
}
