//! One build, from its snapshot to the commit that adds the index.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fencepost_client::limits::INLINE_BYTES_MAX;
use fencepost_client::{At, Attempt, Client, Commit, ErrorKind, Lsn, Page, PageNo, Write};

use crate::free::FreeList;
use crate::layer::Layer;
use crate::mirror::{Mirror, download};
use crate::model::{Model, usable_bytes};
use crate::rivals::NOTE;
use crate::staging::{Slice, Staging, writes};
use crate::table::Table;
use crate::{Job, Stop};

/// A slice travels inside its commit, so it reaches the nodes' caches. After an upload, the first
/// sales would wait for the bucket at each page of the index. See `journal/jobs-aside.md`.
const SLICE_BYTES: usize = INLINE_BYTES_MAX / 8 * 7;
/// A long wait for the turn shows that writers queue. The build then rests this many times as long,
/// except in its last passes, which must be quick to end at all.
const REST: u32 = 12;
const REST_MAX: Duration = Duration::from_secs(3);
/// If writers change the index faster than slices carry it, those double, up to this many times.
const DOUBLINGS_MAX: u32 = 4;
const PASSES_PER_DOUBLING: u32 = 4;
/// How often the build catches up with the writers before it gives up.
const PASSES_MAX: u32 = 30;
/// The longest that others wait if this process is paused in its turn.
const TURN: Duration = Duration::from_secs(5);
/// How long a turn waits for the commits before it to be saved.
const TIP_WAIT: Duration = Duration::from_secs(1);
/// If others have written more pages just before the last turn, it is given up to take those in.
const IN_TURN_PAGES_MAX: usize = 8192;
/// Turns in a row that save nothing.
const FAILURES_MAX: u32 = 40;
const PAUSE: Duration = Duration::from_millis(100);

struct Build {
    client: Client,
    job: Job,
    usable: usize,
    mirror: Mirror,
    model: Model,
    staging: Staging,
    /// Whether the volume has all of the model's index.
    is_staged: bool,
    passes: u32,
    /// The shortest wait for a turn so far, which is about the round trip to the sequencer.
    least_wait: Duration,
}

enum Progress {
    Lost,
    Slice,
    Published(Lsn),
}

pub async fn run(client: Client, job: Job) -> Result<Lsn> {
    let snapshot = client.snapshot(&job.volume, At::Head).await?;
    let usable = usable_bytes(&snapshot.read(0).await?, snapshot.page_count())?;
    let base = download(&snapshot).await?;
    let model = Model::new(&base, &job.sql)?;
    let mut staging = Staging::default();
    staging.survey(&model.layer, model.index.root, usable)?;
    let table = Table::new(&base, model.index.table_root, usable)?;
    let mirror = Mirror::new(&client, &job.volume, &base, *snapshot.head(), table).await?;
    let mut build = Build {
        client,
        job,
        usable,
        mirror,
        model,
        staging,
        is_staged: false,
        passes: 0,
        least_wait: Duration::MAX,
    };
    let mut failures = 0;
    loop {
        match build.advance().await? {
            Progress::Published(lsn) => return Ok(lsn),
            Progress::Slice => failures = 0,
            Progress::Lost => {
                failures += 1;
                ensure!(failures < FAILURES_MAX, Stop::Overtaken("turn after turn was lost"));
                tokio::time::sleep(PAUSE).await;
            }
        }
    }
}

impl Build {
    /// Takes one turn. The model stands still until all of it is staged, and only then catches up.
    async fn advance(&mut self) -> Result<Progress> {
        self.reach_head().await?;
        while self.mirror.rivals.is_one_ahead() {
            tokio::time::sleep(PAUSE).await;
            self.reach_head().await?;
        }
        if self.is_staged {
            self.catch_up()?;
            // That may have taken long, and the turn should find little to do.
            self.reach_head().await?;
            self.catch_up()?;
        }
        let layer = &self.mirror.layer;
        let known = FreeList::read(layer.read(0)?, self.usable, async |page| Ok(layer.read(page)?));
        let wanted = Vec::from_iter([0].into_iter().chain(known.await?.trunks()));
        let asked = Instant::now();
        let client = self.client.clone().with_unsaved_commits();
        let attempt = client.begin(&self.job.volume, &wanted, Some(TURN)).await?;
        let waited = asked.elapsed();
        self.least_wait = self.least_wait.min(waited);
        let progress = self.in_turn(attempt).await;
        if self.passes < 2 && matches!(progress, Ok(Progress::Slice)) {
            tokio::time::sleep(REST_MAX.min((waited - self.least_wait) * REST)).await;
        }
        progress.or_else(|error| {
            let kind = error.downcast_ref::<fencepost_client::Error>().map(|error| error.kind());
            let saved_nothing = matches!(
                kind,
                Some(
                    ErrorKind::Conflict { .. }
                        | ErrorKind::Unavailable(_)
                        | ErrorKind::Overloaded(_)
                )
            );
            if saved_nothing { Ok(Progress::Lost) } else { Err(error) }
        })
    }

    async fn reach_head(&mut self) -> Result<()> {
        let head = self.client.head(&self.job.volume).await?;
        self.mirror.reach(head.lsn).await
    }

    fn catch_up(&mut self) -> Result<()> {
        self.model.apply(self.mirror.table.changes(&self.mirror.layer)?)?;
        self.staging.survey(&self.model.layer, self.model.index.root, self.usable)
    }

    async fn in_turn(&mut self, mut attempt: Attempt) -> Result<Progress> {
        let may_publish = self.is_staged;
        if may_publish {
            let (tip, written) = (attempt.head(), self.mirror.pages_written);
            let Ok(reached) = tokio::time::timeout(TIP_WAIT, self.mirror.reach(tip.lsn)).await
            else {
                return Ok(Progress::Lost);
            };
            reached?;
            let is_tip =
                (self.mirror.head.lsn, self.mirror.head.checksum) == (tip.lsn, tip.checksum);
            if !is_tip || self.mirror.pages_written - written > IN_TURN_PAGES_MAX {
                return Ok(Progress::Lost);
            }
            self.catch_up()?;
        }
        let first = attempt.read(&[0]).await?.remove(0);
        let is_alike =
            usable_bytes(&first, attempt.page_count()).is_ok_and(|usable| usable == self.usable);
        ensure!(is_alike, Stop::Overtaken("the database was replaced"));
        let read = async |page| Ok(attempt.read(&[page]).await?.remove(0));
        let mut free = FreeList::read(first, self.usable, read).await?;
        let bytes_max = SLICE_BYTES << (self.passes / PASSES_PER_DOUBLING).min(DOUBLINGS_MAX);
        let slice = self.staging.slice(&self.model.layer, &self.mirror, &mut free, bytes_max)?;
        if let Some(places) = slice.whole.as_ref().filter(|_| may_publish) {
            return self.publish(attempt, free, &slice, places).await.map(Progress::Published);
        }
        // The mirror may be behind the turn. If a place has changed since, patches make nonsense of
        // a page that is free all the same, and the feed will show that the place is lost.
        let mut all = self.writes(&slice.pages)?;
        all.extend(free.changed_pages().into_iter().map(|(page, data)| Write::whole(page, data)));
        self.mirror.own = self.commit(attempt, all, free.page_count).await?;
        self.is_staged = slice.whole.is_some();
        self.staging.note_saved(slice);
        self.passes += u32::from(may_publish);
        ensure!(self.passes < PASSES_MAX, "the table changes faster than its index can be sent");
        Ok(Progress::Slice)
    }

    /// The mirror has the state of the turn.
    async fn publish(
        &mut self,
        attempt: Attempt,
        mut free: FreeList,
        slice: &Slice,
        places: &[PageNo],
    ) -> Result<Lsn> {
        let draft = Layer::over(Some(&self.mirror.layer))?;
        free.remove(&places.iter().copied().collect());
        draft.grow_to(free.page_count);
        for (page, data) in slice.pages.iter().chain(&free.changed_pages()) {
            draft.write(*page, data)?;
        }
        let root = *places.last().expect("an index has a root");
        self.model.index.publish(&draft, root, &self.job.also)?;
        let pages = draft.take_written().into_iter().map(|page| Ok((page, draft.read(page)?)));
        let all = self.writes(&pages.collect::<Result<Vec<_>>>()?)?;
        self.commit(attempt, all, draft.page_count()).await
    }

    fn writes(&self, pages: &[(PageNo, Page)]) -> Result<Vec<Write>> {
        let mut all = Vec::new();
        for (page, data) in pages {
            all.extend(writes(&self.mirror, *page, data)?);
        }
        Ok(all)
    }

    async fn commit(
        &mut self,
        attempt: Attempt,
        writes: Vec<Write>,
        page_count: u32,
    ) -> Result<Lsn> {
        let note = format!("{NOTE}{}", String::from_iter(self.model.index.name.chars().take(100)));
        let base = attempt.head().lsn;
        let commit = Commit::new(&self.job.volume, base)?.writes(writes).note(note);
        let id = self.mirror.rivals.id(base, commit.id());
        let mut commit = commit.with_id(id);
        if page_count != attempt.page_count() {
            commit = commit.page_count(page_count);
        }
        let sent = Instant::now();
        let saved = attempt.commit_alone(commit).await.map(|view| view.head().lsn);
        if saved
            .as_ref()
            .err()
            .is_none_or(|error| matches!(error.kind(), ErrorKind::OutcomeUnknown { .. }))
        {
            (self.job.on_commit)(sent.elapsed(), saved.as_ref().ok().copied());
        }
        Ok(saved.inspect(|_| self.mirror.rivals.note_saved(base))?)
    }
}
