//! Lets one build at a time write to a volume.
//!
//! Two would take the same free pages, lose them to each other, and grow the database without end.
//! So each commit's id has its build's rank, and a build keeps still while one ahead of it commits.
//! Safety does not rest on this.

use std::time::{Duration, Instant};

use fencepost_client::{CommitId, Event, Lsn};

/// How the note of each of a build's commits starts.
pub const NOTE: &str = "builds the index ";
const ID: &str = "build.";
/// A build that has made no commit for this long is taken for dead.
const SILENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Rivals {
    /// The base of this build's first commit, once that is saved. The lowest goes first.
    rank: Option<Lsn>,
    /// When the last commit of a build ahead of this one came.
    heard: Option<Instant>,
}

impl Rivals {
    pub fn id(&self, base: Lsn, random: &CommitId) -> CommitId {
        let id = format!("{}.{random}", id_start(self.rank.unwrap_or(base)));
        id.parse().expect("the id is short enough")
    }

    pub fn note_saved(&mut self, base: Lsn) {
        self.rank.get_or_insert(base);
    }

    /// A build whose ids have no rank gives way to none, so it counts as ahead.
    pub fn note(&mut self, event: &Event) {
        let is_ahead = |rank| !event.id.starts_with(ID) || event.id < id_start(rank);
        if event.note.starts_with(NOTE) && self.rank.is_none_or(is_ahead) {
            self.heard = Some(Instant::now());
        }
    }

    pub fn is_one_ahead(&self) -> bool {
        self.heard.is_some_and(|heard| heard.elapsed() < SILENCE)
    }
}

/// These sort as their ranks do.
fn id_start(rank: Lsn) -> String {
    format!("{ID}{:016x}", rank.0)
}
