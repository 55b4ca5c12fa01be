//! Runs a closure as a transaction, again if need be.

use std::time::Duration;

use futures::FutureExt;
use tokio::time::Instant;

use crate::commit::{check_page, random_id};
use crate::{Attempt, Bytes, Client, Commit, CommitId, Error, ErrorKind, Lsn, Outcome, Result};
use crate::{
    Page, PageNo, Retry, VolumeName, Write, deadline::Deadline, draft::Draft, retries::Tries,
};

/// What a transaction returns.
#[derive(Clone, Debug)]
pub struct Committed<T> {
    /// What the closure's last run returned.
    pub value: T,
    /// The commit's LSN. If the closure wrote nothing, an LSN at which its reads hold.
    pub lsn: Lsn,
    /// How often the closure ran.
    pub attempts: u32,
}

/// One run of a transaction's closure. It sees one state of the volume, and its own writes.
pub struct Transaction {
    client: Client,
    volume: VolumeName,
    /// Begun with the first read, so that the pages come along.
    attempt: Option<Box<Attempt>>,
    draft: Draft,
    id: CommitId,
    note: Option<String>,
    /// A failed read spoils the run, whatever the closure makes of the error.
    spoiled: Option<Error>,
    /// Whether its start was refused as overloaded, after tries of its own. A start is retried
    /// inside the read that needs it, so that the closure does not run again for each refusal.
    is_shed: bool,
    uses_cache: bool,
    /// As it was when this run began.
    deadline: Deadline,
    began: Instant,
    start_took: Duration,
}

impl Client {
    /// Runs `run` as a serializable transaction, and returns once its writes are in the bucket.
    ///
    /// After a conflict a clone of the closure runs, so it should have no effect outside the
    /// transaction. If it fails, nothing is written. Its result or error is returned only once what
    /// it read is known to be durable and current.
    ///
    /// The closure never runs again while an earlier run may yet be saved. If that is still
    /// unknown after the timeout, the error is [`ErrorKind::OutcomeUnknown`]: see
    /// [`Client::settle`]. Any other error means that nothing was saved.
    pub async fn transact<T, E: From<Error>>(
        &self,
        volume: &str,
        run: impl AsyncFnOnce(&mut Transaction) -> Result<T, E> + Clone,
    ) -> Result<Committed<T>, E> {
        let volume: VolumeName = volume.parse().map_err(Error::from)?;
        let deadline = Deadline::of_transaction(self.nodes.timeout);
        self.nodes.admit(&volume, deadline).map_err(Error::from)?;
        // Boxed, so that a transaction which is refused takes next to no memory. In an overload most
        // are, and their tasks would otherwise fill the thread that the others need.
        Box::pin(self.transact_until(deadline, volume, run)).await
    }

    async fn transact_until<T, E: From<Error>>(
        &self,
        deadline: Deadline,
        volume: VolumeName,
        run: impl AsyncFnOnce(&mut Transaction) -> Result<T, E> + Clone,
    ) -> Result<Committed<T>, E> {
        let mut tries = Tries::of_transaction(deadline, &volume);
        let (mut attempt, mut attempts) = (None, 0);
        let cache_user = self.upkeep.use_cache(&volume);
        loop {
            let mut transaction = Transaction::new(
                self.clone().with_unsaved_commits(),
                volume.clone(),
                attempt.take(),
                cache_user.is_some(),
                tries.deadline,
            );
            let result = run.clone()(&mut transaction).await;
            attempts += 1;
            let own_time = transaction.own_time();
            self.slow_runs.note(&volume, own_time);
            let turn = tries.deadline.ran(attempts, own_time);
            // Boxed, so that a transaction which waits to start does not carry room for its commit.
            match transaction.finish(result.is_ok(), turn, own_time).boxed().await {
                Ok(Some(lsn)) => return result.map(|value| Committed { value, lsn, attempts }),
                Ok(None) => attempt = transaction.attempt.take(),
                Err(error) if error.is_refusal() && !transaction.is_shed => {
                    Box::pin(self.nodes.pause(&mut tries, error.into_kind()))
                        .await
                        .map_err(Error::from)?;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// For commands, which wait out an overload. A till's transaction gives up early, to end it.
    #[doc(hidden)]
    pub async fn transact_patiently<T>(
        &self,
        volume: &str,
        run: impl AsyncFnOnce(&mut Transaction) -> Result<T> + Clone,
    ) -> Result<Committed<T>> {
        let (volume, mut tries): (VolumeName, _) = (volume.parse()?, self.nodes.tries());
        loop {
            match self.transact_until(tries.deadline, volume.clone(), run.clone()).await {
                Err(error) if error.is_overloaded() => {
                    self.nodes.pause(&mut tries, error.into_kind()).await?;
                }
                outcome => return outcome,
            }
        }
    }
}

impl Transaction {
    fn new(
        client: Client,
        volume: VolumeName,
        attempt: Option<Box<Attempt>>,
        uses_cache: bool,
        deadline: Deadline,
    ) -> Self {
        let draft = Draft::default();
        Self {
            client,
            volume,
            attempt,
            draft,
            id: random_id(),
            note: None,
            spoiled: None,
            is_shed: false,
            uses_cache,
            deadline,
            began: Instant::now(),
            start_took: Duration::ZERO,
        }
    }

    /// One page. A page past the end is zeros.
    pub async fn read(&mut self, page: PageNo) -> Result<Page> {
        self.fetch(&[page]).await?;
        Ok(self.draft.view(page))
    }

    /// Pages in the order asked for, in one round trip.
    pub async fn read_many(&mut self, pages: &[PageNo]) -> Result<Vec<Page>> {
        self.fetch(pages).await?;
        Ok(pages.iter().map(|page| self.draft.view(*page)).collect())
    }

    /// Replaces a page, and grows the volume if it is past the end. If the page was read, only the
    /// changed bytes are sent.
    pub fn write(&mut self, page: PageNo, data: impl Into<Bytes>) -> Result<()> {
        let data = data.into();
        check_page(page, &data)?;
        Ok(self.draft.write(Write::whole(page, data))?)
    }

    /// Changes some bytes of a page, which need not have been read.
    pub fn patch(&mut self, page: PageNo, offset: usize, data: &[u8]) -> Result<()> {
        let past_the_page = || ErrorKind::Invalid(format!("a page has no offset {offset}"));
        let offset = offset.try_into().map_err(|_| past_the_page())?;
        Ok(self.draft.write(Write { page, offset, data: Bytes::copy_from_slice(data) })?)
    }

    /// The volume's size. A commit that changes it then conflicts with this transaction, as does
    /// one that writes the last page.
    pub async fn page_count(&mut self) -> Result<u32> {
        let begun = self.begun(&[]).await.map(|attempt| attempt.page_count());
        let base_page_count = self.watch(begun)?;
        Ok(self.draft.see_page_count(base_page_count))
    }

    /// Cuts pages off, or adds pages of zeros. Any other commit then conflicts with this one.
    pub fn resize(&mut self, page_count: u32) -> Result<()> {
        Ok(self.draft.resize(page_count)?)
    }

    /// Sets the note that travels with the commit to subscribers. A note alone makes a commit.
    pub fn note(&mut self, note: impl Into<String>) {
        self.note = Some(note.into());
    }

    /// The id of the commit that this run will send. Each run has a new one.
    pub fn id(&self) -> &CommitId {
        &self.id
    }

    /// Replaces the random id. Each run needs its own.
    pub fn set_id(&mut self, id: CommitId) {
        self.id = id;
    }

    /// What this run has taken beside its start. A run that a failed read has spoiled has done no work.
    fn own_time(&self) -> Duration {
        match self.spoiled {
            None => self.began.elapsed().saturating_sub(self.start_took),
            Some(_) => Duration::ZERO,
        }
    }

    /// The run's attempt, which the first call starts.
    async fn begun(&mut self, pages: &[PageNo]) -> Result<&mut Attempt> {
        self.spoiled.clone().map_or(Ok(()), Err)?;
        if self.attempt.is_none() {
            let asked = Instant::now();
            let begun = async {
                let Self { client, volume, uses_cache, deadline, .. } = &*self;
                let begun = client.begin_on(volume, pages, None, *uses_cache, *deadline);
                let mut attempt = Box::new(begun.await?);
                client.upkeep.note_start(asked.elapsed());
                attempt.follow_chain().await;
                Ok(attempt)
            }
            .await;
            self.start_took = asked.elapsed();
            self.is_shed = begun.as_ref().is_err_and(Error::is_overloaded);
            self.attempt = Some(begun?);
        }
        let deadline = self.deadline.extended(self.own_time());
        let attempt = self.attempt.as_mut().expect("it has started");
        attempt.set_deadline(deadline);
        Ok(attempt)
    }

    async fn fetch(&mut self, pages: &[PageNo]) -> Result<()> {
        let needed: Vec<_> = pages.iter().copied().filter(|page| self.draft.needs(*page)).collect();
        if !needed.is_empty() {
            let lacks = |attempt: &Attempt| needed.iter().any(|p| attempt.cached(*p).is_none());
            if !self.uses_cache && self.attempt.as_deref().is_some_and(lacks) {
                self.client.upkeep.note_second_read(&self.volume);
            }
            let fetched = async { self.begun(&needed).await?.read(&needed).await }.await;
            for (page, content) in needed.into_iter().zip(self.watch(fetched)?) {
                self.draft.learn(page, content);
            }
        }
        Ok(())
    }

    fn watch<T>(&mut self, result: Result<T>) -> Result<T> {
        result.inspect_err(|error| self.spoiled = Some(error.clone()))
    }

    /// Ends the run. After a conflict it gives `None`, and holds the attempt for the next.
    async fn finish(
        &mut self,
        succeeded: bool,
        turn: Option<Duration>,
        own_time: Duration,
    ) -> Result<Option<Lsn>> {
        if !succeeded && self.attempt.is_none() && self.spoiled.is_none() {
            // It failed without looking at the volume, so there is nothing to confirm.
            return Ok(Some(Lsn::EMPTY));
        }
        self.begun(&[]).await?;
        let mut attempt = self.attempt.take().expect("it has started");
        attempt.set_deadline(self.deadline.extended(own_time));
        let (draft, note) = (std::mem::take(&mut self.draft), self.note.take());
        let reads = draft.reads(attempt.page_count());
        let retry = turn.map(|turn| Retry { turn, pages: draft.pages_read() });
        let outcome = if succeeded && (draft.has_changes() || note.is_some()) {
            let mut commit = Commit::on(self.volume.clone(), attempt.base(), self.id.clone())
                .note(note.unwrap_or_default());
            commit.reads = Some(reads);
            (commit.resize, commit.writes) = draft.changes(attempt.page_count());
            drop(draft);
            attempt.commit(commit, retry).await?
        } else {
            drop(draft);
            attempt.confirm(reads, retry).await?
        };
        match outcome {
            Outcome::Done(lsn) => return Ok(Some(lsn)),
            Outcome::Again(next) => self.attempt.insert(next.into()).follow_chain().await,
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An overload makes tens of thousands of each in a second, in memory that the kernel must clear.
    #[test]
    fn a_transaction_takes_little_memory_until_it_starts_and_next_to_none_if_it_is_refused() {
        let client = Client::new("http://127.0.0.1:1").unwrap();
        let sale = async |transaction: &mut Transaction| transaction.read(0).await;
        let refused = size_of_val(&client.transact("shop", sale));
        let (deadline, shop) = (client.nodes.deadline(), "shop".parse().unwrap());
        let waiting = size_of_val(&client.transact_until(deadline, shop, sale));
        assert!(refused < 256 && waiting < 2048, "{refused} and {waiting} bytes");
    }
}
