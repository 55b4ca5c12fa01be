//! A turn on the whole volume: the only way in which a connection writes.

use std::{collections::BTreeSet, time::Duration};

use fencepost_client::{Attempt, Commit, CommitId, Outcome, Page, PageNo};
use fencepost_dbfile::Draft;
use rand::{TryRng, rngs::SysRng};

use crate::{
    descents::{Descents, children},
    driver::Driving,
    fault::{Fault, Result},
    patience::Patience,
    process::Bound,
    read_ahead::ReadAhead,
    remote::Remote,
    state::{Durable, State},
};

/// A sequencer that has been replaced grants turns until it finds out.
const STALE_TURNS_MAX: usize = 10;

pub struct Turn {
    attempt: Bound<Attempt>,
    /// It has every commit that was acknowledged before the turn was asked for.
    pub state: State,
    /// Whether the state is not known to be durable. Otherwise it is, or was, the head.
    pub is_provisional: bool,
    /// The pages read, apart from the first.
    reads: BTreeSet<PageNo>,
    descents: Descents,
    /// After the attempt, so that its last message is queued before this is dropped. A scan gives
    /// it up, so that the background thread receives pages while SQLite works.
    driving: Option<Bound<Driving>>,
}

impl Turn {
    /// `wanted` starts with the first page.
    pub fn take(
        remote: &mut Remote,
        wanted: &[PageNo],
        length: Duration,
        must_be_saved: bool,
        patience: &Patience,
    ) -> Result<Self> {
        let driving = remote.process().bind(remote.process().driver.take_over());
        for _ in 0..STALE_TURNS_MAX {
            let (mut attempt, head) = remote.begin(wanted, length, must_be_saved, patience)?;
            let read = remote.process().driver.block_on(attempt.read(&[0]));
            let first = match read.map_err(Fault::in_turn) {
                Err(fault) if fault.is_lost() => continue,
                read => read?.remove(0),
            };
            let state = State::new(attempt.head(), first);
            let is_ahead = state.head.lsn > head.lsn;
            if is_ahead || state.is(&head) {
                let attempt = remote.process().bind(attempt);
                return Ok(Self {
                    attempt,
                    state,
                    is_provisional: is_ahead && !must_be_saved,
                    reads: BTreeSet::new(),
                    descents: Descents::default(),
                    driving: Some(driving),
                });
            }
        }
        Err(Fault::lost("each turn was lost, or behind the head, by the time that it came"))
    }

    pub fn read(&mut self, ahead: &mut ReadAhead, page: PageNo) -> Result<Page> {
        self.reads.insert(page);
        let (process, attempt) = (self.attempt.process, self.attempt.get()?);
        let content = match attempt.cached(page) {
            Some(content) => content,
            None => {
                if let Some(root) = self.descents.root_above(page) {
                    attempt.reads_tree(root, children);
                }
                let content =
                    process.driver.block_on(ahead.fetch(attempt, page)).map_err(Fault::in_turn)?;
                if ahead.is_scanning() {
                    self.driving = None;
                }
                content
            }
        };
        ahead.note(page, &content);
        self.descents.note(page, &content);
        Ok(content)
    }

    /// Gives the turn up as the commit is sent, and returns the state that it made.
    ///
    /// Any other commit since the turn began is a conflict. Thus it does not matter which pages
    /// SQLite took from its own cache.
    pub fn commit(self, remote: &Remote, draft: Draft, note: &str) -> Result<Durable> {
        let (attempt, before) = (self.attempt.into_inner()?, self.state.head);
        let page_count = draft.page_count(before.page_count);
        let first = draft.get(0).cloned();
        // A new page goes whole, so that every cache can take it up.
        let writes =
            draft.into_writes(|page| attempt.cached(page).filter(|_| page < before.page_count));
        let commit = Commit::new(remote.options.volume.as_str(), before.lsn)?;
        let mut commit = commit.with_id(new_id()?).writes(writes).note(note);
        if page_count != before.page_count {
            commit = commit.page_count(page_count);
        }
        let process = remote.process();
        let view = process.driver.block_on(attempt.commit_alone(commit)).map_err(Fault::in_turn)?;
        Ok(Durable::new(State { head: view.head(), first }, Some(process.bind(view))))
    }

    /// Ends a turn that wrote nothing, once what it read is known to be durable.
    pub fn confirm(self, remote: &mut Remote) -> Result<Durable> {
        if self.is_provisional {
            let reads = self.reads.into_iter().chain([0]).collect();
            let sent = self.attempt.into_inner()?.confirm(reads, None);
            let fault = match remote.process().driver.block_on(sent) {
                Ok(Outcome::Done(_)) => None,
                Ok(Outcome::Again(_)) => Some(Fault::lost("the transaction conflicted")),
                Err(error) => Some(Fault::in_turn(error)),
            };
            // A turn that has lapsed or lost its node confirms nothing, but the history still can.
            if let Some(fault) = fault
                && !remote.comes_to(&self.state)?
            {
                return Err(fault);
            }
        }
        Ok(Durable::new(self.state, None))
    }
}

/// From the system, since forked children would draw the same ids from a generator in memory, and
/// two equal sales would count as one.
fn new_id() -> Result<CommitId> {
    let mut bits = [0; 16];
    SysRng.try_fill_bytes(&mut bits).map_err(std::io::Error::other)?;
    Ok(CommitId::from_random(u128::from_le_bytes(bits)))
}
