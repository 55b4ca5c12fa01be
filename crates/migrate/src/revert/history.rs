//! Finds the commits to undo, in the history that has led to a volume's present state.
//!
//! That history is not quite the volume's log. A restore takes the commits since its target out of
//! it, undos included, and a fork's history starts with its parent's.

use std::fmt;

use anyhow::Result;
use fencepost_client::limits::NOTE_BYTES_MAX;
use fencepost_client::{At, Client, ErrorKind, Event, Lsn, Origin, Timestamp, VolumeName};
use fencepost_sql_client::error_code;

const LOG_COMMITS: u32 = 1000;
const UNDO_NOTE: &str = "revert of LSN ";

/// A commit, or the state that it made.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub volume: VolumeName,
    pub lsn: Lsn,
}

impl Place {
    pub fn previous(&self) -> Self {
        self.at(Lsn(self.lsn.0 - 1))
    }

    pub fn at(&self, lsn: Lsn) -> Self {
        Self { volume: self.volume.clone(), lsn }
    }

    /// How it is named in `volume`, after the word LSN.
    pub fn name_in(&self, volume: &VolumeName) -> impl fmt::Display {
        match self.volume == *volume {
            true => self.lsn.to_string(),
            false => format!("{} of {}", self.lsn, self.volume),
        }
    }

    /// The note of this commit's undo in `volume`.
    pub fn note_of_undo(&self, volume: &VolumeName, its_note: &str) -> String {
        let mut note = format!("{UNDO_NOTE}{}: {its_note}", self.name_in(volume));
        note.truncate(note.floor_char_boundary(NOTE_BYTES_MAX));
        note
    }

    /// The commit that this one has undone, wholly or in part.
    pub fn undone_by(commit: &Event) -> Option<Self> {
        let name = commit.note.strip_prefix(UNDO_NOTE)?.split_once(": ")?.0;
        let (lsn, volume) = name.split_once(" of ").unwrap_or((name, commit.volume.as_str()));
        Some(Self { volume: volume.parse().ok()?, lsn: Lsn(lsn.parse().ok()?) })
    }
}

/// The commits of one volume that follow `after`, up to `last`.
#[derive(Clone)]
pub struct Span {
    pub after: Place,
    pub last: Lsn,
}

#[derive(Default)]
pub struct History {
    /// The newest first. That one is of the volume itself, and ends at its head.
    spans: Vec<Span>,
    /// The commits that have the note, the newest first.
    pub noted: Vec<Place>,
    /// Commits that are undone, each with its undo, the newest first.
    undos: Vec<(Place, Place)>,
    /// If some commits could not be searched, a time after which all were, and why.
    pub unsearched: Option<(Timestamp, String)>,
    /// A note that differs from the wanted one only in form.
    pub similar: Option<String>,
}

/// A commit that matters to the search.
enum Mark {
    Noted,
    Undo(Place),
    Restore(Lsn),
    Fork(Place, Timestamp),
    Deletion,
}

/// What was read of one volume's log.
struct Log {
    after: Lsn,
    marks: Vec<(Lsn, Mark)>,
    expired: Option<Timestamp>,
}

pub struct Search<'a> {
    pub client: &'a Client,
    pub note: &'a str,
    pub since: Option<Timestamp>,
}

impl History {
    /// What came after one of its commits, the oldest first.
    pub fn spans_after(&self, commit: &Place) -> Vec<Span> {
        let has_it = |Span { after, last }: &Span| {
            after.volume == commit.volume && after.lsn < commit.lsn && commit.lsn <= *last
        };
        let at = self.spans.iter().position(has_it).expect("the commit was found in a span");
        let first = Span { after: commit.clone(), last: self.spans[at].last };
        [first].into_iter().chain(self.spans[..at].iter().rev().cloned()).collect()
    }

    /// The last of its undos, of their undos, and so on.
    pub fn last_undo_of(&self, commit: &Place) -> Option<Place> {
        let mut chain = vec![commit];
        for (undone, undo) in self.undos.iter().rev() {
            if chain.contains(&undone) {
                chain.push(undo);
            }
        }
        chain[1..].last().copied().cloned()
    }
}

impl Search<'_> {
    pub async fn run(&self, volume: &VolumeName) -> Result<History> {
        let lsn = self.client.head(volume.as_str()).await?.lsn;
        let mut history = History::default();
        let mut next = self.walk(&Place { volume: volume.clone(), lsn }, &mut history).await?;
        while let Some((parent, forked)) = next.take() {
            match self.walk(&parent, &mut history).await {
                Err(error) if error_code(&error) == "forbidden" => {
                    let why =
                        format!("are those of {}, which the token does not cover", parent.volume);
                    history.unsearched = Some((forked, why));
                }
                walked => next = walked?,
            }
            history.unsearched.iter_mut().for_each(|(time, _)| *time = forked.min(*time));
        }
        Ok(history)
    }

    /// Goes back from `end` through one volume. Gives the state from which that was forked, and when.
    async fn walk(&self, end: &Place, history: &mut History) -> Result<Option<(Place, Timestamp)>> {
        let Log { after, marks, expired } = self.read_log(end, &mut history.similar).await?;
        let mut last = end.lsn;
        for (lsn, mark) in marks.into_iter().rev() {
            if lsn > last {
                continue;
            }
            let span = Span { after: end.at(lsn), last };
            match mark {
                Mark::Noted => history.noted.push(span.after),
                Mark::Undo(commit) => history.undos.push((commit, span.after)),
                Mark::Restore(target) => {
                    if target < after || self.has_restored(&span.after, target).await? {
                        history.spans.push(span);
                        last = target;
                    }
                }
                Mark::Fork(parent, time) => {
                    history.spans.push(span);
                    return Ok(Some((parent, time)));
                }
                Mark::Deletion => {
                    history.spans.push(span);
                    return Ok(None);
                }
            }
        }
        history.spans.push(Span { after: end.at(after.min(last)), last });
        history.unsearched = expired.map(|time| (time, "have expired".into()));
        Ok(None)
    }

    /// Anybody can give a commit the note of a restore.
    async fn has_restored(&self, commit: &Place, target: Lsn) -> Result<bool> {
        let diff = self.client.diff(commit.volume.as_str(), target, commit.lsn).await?;
        Ok(diff.pages.iter().all(|page| page == 0))
    }

    async fn read_log(&self, end: &Place, similar: &mut Option<String>) -> Result<Log> {
        let (client, name) = (self.client, end.volume.as_str());
        let start = match self.since {
            None => Lsn::EMPTY,
            Some(time) => match client.snapshot(name, At::Time(time)).await {
                Ok(state) => state.lsn(),
                Err(error) => match error.kind() {
                    ErrorKind::Expired { .. } | ErrorKind::NoSuchVolume { .. } => Lsn::EMPTY,
                    _ => return Err(error.into()),
                },
            },
        };
        let mut log = Log { after: start, marks: Vec::new(), expired: None };
        let (mut after, mut is_new) = (start, false);
        while after < end.lsn {
            let commits = match client.log(name, after, LOG_COMMITS).await {
                Ok(commits) => commits,
                Err(error) => match *error.kind() {
                    ErrorKind::Expired { oldest } if oldest > after => {
                        let time = client.snapshot(name, At::Lsn(oldest)).await?.head().time;
                        let expired = Some(time).filter(|time| self.since < Some(*time));
                        (after, log) = (oldest, Log { after: oldest, marks: Vec::new(), expired });
                        continue;
                    }
                    _ => return Err(error.into()),
                },
            };
            after = commits.last().map_or(end.lsn, |last| last.head.lsn);
            for commit in commits {
                let mark = self.mark(&commit, is_new || commit.head.lsn == Lsn(1));
                if mark.is_none() && is_similar(&commit.note, self.note) {
                    *similar = Some(commit.note);
                }
                log.marks.extend(mark.map(|mark| (commit.head.lsn, mark)));
                is_new = commit.head.deleted;
            }
        }
        Ok(log)
    }

    /// A commit `is_first` if the volume did not exist before it.
    fn mark(&self, commit: &Event, is_first: bool) -> Option<Mark> {
        let Event { head, note, .. } = commit;
        if head.deleted {
            return Some(Mark::Deletion);
        }
        if note == self.note {
            return (self.since < Some(head.time)).then_some(Mark::Noted);
        }
        let restore = || {
            let target = Lsn(note.strip_prefix(Origin::RESTORE_NOTE)?.parse().ok()?);
            (target < head.lsn).then_some(Mark::Restore(target))
        };
        let fork = || {
            let (parent, lsn) = note.strip_prefix("fork of ")?.split_once(" at LSN ")?;
            let parent = Place { volume: parent.parse().ok()?, lsn: Lsn(lsn.parse().ok()?) };
            (is_first && self.since < Some(head.time)).then_some(Mark::Fork(parent, head.time))
        };
        Place::undone_by(commit).map(Mark::Undo).or_else(restore).or_else(fork)
    }
}

/// As when a user types a script's file name, or another letter case.
fn is_similar(note: &str, wanted: &str) -> bool {
    let fold = |text: &str| text.trim().to_lowercase();
    !note.is_empty() && fold(note) == fold(wanted).trim_end_matches(".sql")
}
