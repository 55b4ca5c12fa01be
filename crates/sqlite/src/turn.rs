//! A turn on the whole volume: the only way in which a connection writes.

use std::{collections::BTreeSet, time::Duration};

use fencepost_client::{At, Attempt, Commit, CommitId, Lsn, Outcome, Page, PageNo};
use rand::{TryRng, rngs::SysRng};

use crate::{
    cache::PageCache,
    draft::Draft,
    fault::{Fault, Result},
    patience::Patience,
    process::Bound,
    remote::{Remote, State},
    replica::Replica,
};

/// Pages asked for with a turn. Each costs far less than a round trip while others wait.
const LIKELY_PAGES_MAX: usize = 24;
/// A sequencer that has been replaced grants turns until it finds out.
const STALE_TURNS_MAX: usize = 10;

/// The pages that recent write transactions read, latest first.
#[derive(Default)]
pub struct LikelyPages(Vec<PageNo>);

impl LikelyPages {
    pub fn add(&mut self, turn: &Turn, schema: impl Iterator<Item = PageNo>) {
        let reads = &turn.reads - &schema.collect();
        // A transaction that read more than fits says little about the next.
        if reads.len() <= LIKELY_PAGES_MAX {
            self.0.retain(|page| !reads.contains(page));
            self.0.splice(..0, reads);
            self.0.truncate(LIKELY_PAGES_MAX);
        }
    }

    /// What to ask for with a turn: the first page, these, and the schema's.
    pub fn with(&self, schema: impl Iterator<Item = PageNo>) -> Vec<PageNo> {
        [0].into_iter().chain(self.0.clone()).chain(schema.filter(|page| *page > 0)).collect()
    }
}

pub struct Turn {
    attempt: Bound<Attempt>,
    /// It has every commit that was acknowledged before the turn was asked for.
    pub state: State,
    /// Pages of a state that is not known to be durable. Without it, `state` is, or was, the head.
    pub provisional: Option<PageCache>,
    /// The pages read, apart from the first.
    reads: BTreeSet<PageNo>,
}

impl Turn {
    /// `wanted` starts with the first page.
    pub fn take(
        remote: &mut Remote,
        wanted: &[PageNo],
        length: Duration,
        patience: &Patience,
    ) -> Result<Self> {
        for _ in 0..STALE_TURNS_MAX {
            let (mut attempt, head) = remote.begin(wanted, length, patience)?;
            let (base, page_count) = (attempt.base(), attempt.page_count());
            let lsn = Lsn(base.lsn.0 + base.tip.map_or(0, |tip| tip.position.into()));
            let pages = remote.process().runtime.block_on(attempt.read(wanted))?;
            let tip = State::unnamed(lsn, page_count, (page_count > 0).then(|| pages[0].clone()));
            let (state, provisional) = if tip.resembles(&head) {
                (head, None)
            } else if lsn > head.lsn {
                let mut cache = PageCache::new(remote.options.page_cache);
                wanted.iter().zip(&pages).for_each(|(page, data)| cache.insert(*page, data));
                (tip, Some(cache))
            } else {
                continue;
            };
            let attempt = remote.process().bind(attempt);
            return Ok(Self { attempt, state, provisional, reads: BTreeSet::new() });
        }
        Err(Fault::lost("each turn was behind the head by the time that it came"))
    }

    /// Whether the turn is at `head`, which is fresh and durable. If so, it is no longer provisional.
    pub fn settle_at(&mut self, head: &State) -> bool {
        let is_at_head = match self.provisional {
            Some(_) => self.state.resembles(head),
            None => self.state == *head,
        };
        if is_at_head {
            (self.state, self.provisional) = (head.clone(), None);
        }
        is_at_head
    }

    pub fn read(
        &mut self,
        remote: &mut Remote,
        replica: &mut Replica,
        page: PageNo,
    ) -> Result<Page> {
        self.reads.insert(page);
        let Some(cache) = &mut self.provisional else { return replica.read(remote, page) };
        cache.get_or_fetch(self.state.page_count, page, |pages| {
            let read = self.attempt.get()?.read(pages);
            remote.process().runtime.block_on(read).map_err(Fault::in_turn)
        })
    }

    /// Gives the turn up as the commit is sent, and moves the replica on once it is durable.
    ///
    /// The commit lists no reads, so that any other commit since the base is a conflict. Thus it
    /// does not matter which pages SQLite took from its own cache.
    pub fn commit(
        self,
        remote: &mut Remote,
        replica: &mut Replica,
        draft: Draft,
        note: &str,
    ) -> Result<()> {
        let page_count = draft.page_count(self.state.page_count);
        let writes = draft.writes(|page| match &self.provisional {
            _ if page == 0 => self.state.first.as_ref(),
            Some(cache) => cache.get(page),
            None => replica.cached(page),
        });
        let commit = Commit::new(remote.options.volume.as_str(), self.state.lsn)?;
        let mut commit = commit.with_id(new_id()?).writes(writes).note(note);
        if page_count != self.state.page_count {
            commit = commit.page_count(page_count);
        }
        let sent = self.attempt.into_inner()?.commit(commit, None);
        let lsn = done(remote.process().runtime.block_on(sent))?;
        let state = remote.named(State::unnamed(lsn, page_count, draft.get(0).cloned()));
        replica.committed(&self.state, state, draft);
        Ok(())
    }

    /// Ends a turn that wrote nothing, once what it read is known to be durable. Returns that state.
    pub fn confirm(self, remote: &mut Remote) -> Result<State> {
        let Some(seen) = self.provisional else { return Ok(self.state) };
        let reads: Vec<_> = self.reads.into_iter().collect();
        let all = reads.iter().copied().chain([0]).collect();
        let sent = self.attempt.into_inner()?.confirm(all, None);
        let Err(fault) = done(remote.process().runtime.block_on(sent)) else {
            return Ok(remote.named(self.state));
        };
        // A turn that has lapsed or lost its node confirms nothing, but the history still can.
        let lsn = self.state.lsn;
        if remote.head_from(lsn)?.lsn < lsn {
            return Err(fault);
        }
        let durable = remote.state(At::Lsn(lsn))?;
        let holds = durable.resembles(&self.state)
            && reads
                .iter()
                .zip(remote.read(&durable, &reads)?)
                .all(|(page, data)| seen.get(*page) == Some(&data));
        if holds { Ok(durable) } else { Err(fault) }
    }
}

fn done(answer: fencepost_client::Result<Outcome>) -> Result<Lsn> {
    match answer.map_err(Fault::in_turn)? {
        Outcome::Done(lsn) => Ok(lsn),
        Outcome::Again(_) => Err(Fault::lost("the transaction conflicted")),
    }
}

/// From the system, since forked children would draw the same ids from a generator in memory, and
/// two equal sales would count as one.
fn new_id() -> Result<CommitId> {
    let mut bits = [0; 16];
    SysRng.try_fill_bytes(&mut bits).map_err(std::io::Error::other)?;
    Ok(CommitId::from_random(u128::from_le_bytes(bits)))
}
