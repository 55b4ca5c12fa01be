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

pub struct Rivals {
    /// The start of this build's ids. The build with the oldest snapshot has the lowest.
    rank: String,
    commits: u64,
    /// When the last commit of a build ahead of this one came.
    heard: Option<Instant>,
}

impl Rivals {
    pub fn new(snapshot: Lsn) -> Self {
        let rank = format!("{ID}{:016x}.{:016x}", snapshot.0, rand::random::<u64>());
        Self { rank, commits: 0, heard: None }
    }

    pub fn next_id(&mut self) -> CommitId {
        self.commits += 1;
        format!("{}.{}", self.rank, self.commits).parse().expect("the id is short and plain")
    }

    /// A build without a rank gives way to none, so it counts as ahead.
    pub fn note(&mut self, event: &Event) {
        if event.note.starts_with(NOTE) && (!event.id.starts_with(ID) || event.id < self.rank) {
            self.heard = Some(Instant::now());
        }
    }

    pub fn is_one_ahead(&self) -> bool {
        self.heard.is_some_and(|heard| heard.elapsed() < SILENCE)
    }
}
