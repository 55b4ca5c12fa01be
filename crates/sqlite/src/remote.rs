//! Blocking calls to the nodes, about one volume.

use std::{
    cell::Cell,
    pin::pin,
    time::{Duration, Instant},
};

use fencepost_client::{
    At, Attempt, Client, Cursor, Error, ErrorKind, Head, Lsn, PAGE_BYTES, PageNo, View,
};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    fault::Result,
    options::Options,
    patience::{CHECK_EVERY, Patience},
    process::{Bound, Process},
    sharing::Member,
    state::{Durable, State},
    tops,
};

/// How long, and how often, to ask whether a tip has become durable.
const DURABLE_WAIT: Duration = Duration::from_secs(1);
const DURABLE_POLL: Duration = Duration::from_millis(5);
/// The tops of the trees may take 16 MiB, or an eighth of the cache if that is less.
const TOP_PAGES_MAX: u64 = 4096;

pub struct Remote {
    pub options: Options,
    client: Bound<Member>,
    /// The fetch of the trees' [tops](crate::tops), which starts with the first long wait for a turn.
    tops: Option<Bound<AbortOnDropHandle<fencepost_client::Result<()>>>>,
}

impl Remote {
    pub fn new(options: Options) -> Result<Self> {
        Ok(Self { client: connect(&options)?, tops: None, options })
    }

    pub fn process(&self) -> &'static Process {
        self.client.process
    }

    /// Gives a forked child connections of its own.
    pub fn follow_fork(&mut self) -> Result<()> {
        if !self.process().is_current() {
            (self.client, self.tops) = (connect(&self.options)?, None);
        }
        Ok(())
    }

    /// Fails in a child that has its parent's lock. The parent's driver points into the stack of a
    /// thread that the child does not have, and whose memory it uses again.
    pub fn refuse_fork(&mut self) -> Result<()> {
        self.client.get().map(drop)
    }

    pub fn head(&mut self, at: At) -> Result<Head> {
        self.call(async |client, volume| head(client, volume, at).await)
    }

    /// A fresh head, once it has reached `lsn` or has had the time to.
    pub fn head_from(&mut self, lsn: Lsn) -> Result<Head> {
        self.head_within(lsn, DURABLE_WAIT)
    }

    /// A fresh head, once it has reached `lsn` or `wait` has passed.
    fn head_within(&mut self, lsn: Lsn, wait: Duration) -> Result<Head> {
        let deadline = Instant::now() + wait;
        loop {
            let head = self.head(At::Head)?;
            if head.lsn >= lsn || Instant::now() >= deadline {
                return Ok(head);
            }
            std::thread::sleep(DURABLE_POLL);
        }
    }

    /// Whether `state` is in the durable history, or gets there in a short time.
    pub fn comes_to(&mut self, state: &State) -> Result<bool> {
        self.comes_to_within(state, DURABLE_WAIT)
    }

    pub fn comes_to_within(&mut self, state: &State, wait: Duration) -> Result<bool> {
        let lsn = state.head.lsn;
        let head = self.head_within(lsn, wait)?;
        Ok(state.is(&head) || (head.lsn > lsn && state.is(&self.head(At::Lsn(lsn))?)))
    }

    /// Whether it is there now.
    pub fn has(&mut self, state: &State) -> Result<bool> {
        Ok(self.head(At::Head)?.lsn >= state.head.lsn && self.comes_to(state)?)
    }

    /// The state that the connection's URI asks for: a past one, or a fresh head. `wanted` are
    /// cached with a head, and start with the first page.
    pub fn state(&mut self, wanted: &[PageNo]) -> Result<Durable> {
        let (at, name) = (self.options.at, self.options.volume.clone());
        let checksum = self.options.checksum;
        let (view, first) = self.call(async |client, volume| {
            let mut view = match at {
                At::Head => client
                    .view(volume, wanted)
                    .await
                    .or_else(|error| absent(error).map(|head| client.view_at(&name, head)))?,
                _ => client.view_at(&name, head(client, volume, at).await?),
            };
            Cursor { lsn: view.head().lsn, checksum }.check(&name, &view.head())?;
            let first = view.read(&[0]).await?.remove(0);
            Ok((view, first))
        })?;
        Ok(Durable::new(State::new(view.head(), first), Some(self.process().bind(view))))
    }

    pub fn view_at(&mut self, head: Head) -> Result<Bound<View>> {
        let view = self.client.get()?.client().view_at(&self.options.volume, head);
        Ok(self.process().bind(view))
    }

    /// Waits for a turn, however many writers are ahead. `pages` come along with it, and so does a
    /// head that is fresh as of this call.
    pub fn begin(
        &mut self,
        pages: &[PageNo],
        turn: Duration,
        must_be_saved: bool,
        patience: &Patience,
    ) -> Result<(Attempt, Head)> {
        let (process, served) = (self.process(), Cell::new(None));
        let (client, volume) = (self.client.get()?.client(), self.options.volume.as_str());
        let writer = if must_be_saved { client } else { &client.clone().with_unsaved_commits() };
        let begin = writer.wait_for_turn(volume, pages, turn);
        let head = async {
            head(client, volume, At::Head).await.inspect(|_| served.set(Some(Instant::now())))
        };
        let mut both = pin!(async { tokio::try_join!(begin, head) });
        loop {
            match process.driver.block_on(async { timeout(CHECK_EVERY, &mut both).await }) {
                Ok(answers) => return Ok(answers?),
                Err(_) => patience.check(served.get())?,
            }
            // Until the node has answered, the wait is for the network and not for other writers.
            if self.tops.is_none() && served.get().is_some_and(|at| at.elapsed() >= CHECK_EVERY) {
                let pages = (self.options.page_cache.0 / PAGE_BYTES as u64 / 8).min(TOP_PAGES_MAX);
                let fetch =
                    tops::fetch(client.clone(), self.options.volume.clone(), pages as usize);
                let _inside = process.driver.enter();
                self.tops = Some(process.bind(AbortOnDropHandle::new(tokio::spawn(fetch))));
            }
        }
    }

    fn call<T>(
        &mut self,
        call: impl AsyncFnOnce(&Client, &str) -> fencepost_client::Result<T>,
    ) -> Result<T> {
        let driver = &self.process().driver;
        Ok(driver.block_on(call(self.client.get()?.client(), self.options.volume.as_str()))?)
    }
}

async fn head(client: &Client, volume: &str, at: At) -> fencepost_client::Result<Head> {
    client.snapshot(volume, at).await.map(|snapshot| *snapshot.head()).or_else(absent)
}

/// A volume that does not exist is empty.
fn absent(error: Error) -> fencepost_client::Result<Head> {
    match *error.kind() {
        ErrorKind::NoSuchVolume { head, .. } => Ok(Head { lsn: head, ..Head::default() }),
        _ => Err(error),
    }
}

fn connect(options: &Options) -> Result<Bound<Member>> {
    let process = Process::current()?;
    let _inside = process.driver.enter();
    Ok(process.bind(process.sharing.join(options)?))
}
