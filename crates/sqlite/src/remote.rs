//! Blocking calls to the nodes, about one volume.

use std::{
    cell::Cell,
    pin::pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use fencepost_client::{At, Attempt, Checksum, Client, ErrorKind, Event, Lsn, Page, PageNo};
use libsqlite3_sys as sys;
use tokio::time::timeout;

use crate::{
    fault::{Fault, Result},
    options::Options,
    patience::{CHECK_EVERY, Patience},
    process::{Bound, Process},
};

/// How long, and how often, to ask whether a tip has become durable.
const DURABLE_WAIT: Duration = Duration::from_secs(1);
const DURABLE_POLL: Duration = Duration::from_millis(5);

/// A volume at one LSN. The first page is part of it, as every transaction starts there.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    pub lsn: Lsn,
    pub page_count: u32,
    pub first: Option<Page>,
    pub name: Name,
}

/// Tells apart the states of one LSN: a tip can be lost, and a bucket can be put back from a copy.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Name {
    Checksum(Checksum),
    /// For a state whose checksum is not known. No other state has this number.
    Serial(u64),
}

impl Default for Name {
    fn default() -> Self {
        Self::Checksum(Checksum::default())
    }
}

impl State {
    pub fn unnamed(lsn: Lsn, page_count: u32, first: Option<Page>) -> Self {
        static SERIAL: AtomicU64 = AtomicU64::new(0);
        Self { lsn, page_count, first, name: Name::Serial(SERIAL.fetch_add(1, Relaxed)) }
    }

    /// Whether the two differ at most in name. That makes them one only if both are current.
    pub fn resembles(&self, other: &Self) -> bool {
        (self.lsn, self.page_count, &self.first) == (other.lsn, other.page_count, &other.first)
    }
}

pub struct Remote {
    pub options: Options,
    client: Bound<Client>,
}

impl Remote {
    pub fn new(options: Options) -> Result<Self> {
        Ok(Self { client: connect(&options)?, options })
    }

    pub fn process(&self) -> &'static Process {
        self.client.process
    }

    /// Gives a forked child connections of its own.
    pub fn follow_fork(&mut self) -> Result<()> {
        if !self.process().is_current() {
            self.client = connect(&self.options)?;
        }
        Ok(())
    }

    pub fn state(&mut self, at: At) -> Result<State> {
        self.call(async |client, volume| state(client, volume, at).await)
    }

    /// A fresh head, once it has reached `lsn` or has had the time to.
    pub fn head_from(&mut self, lsn: Lsn) -> Result<State> {
        let deadline = Instant::now() + DURABLE_WAIT;
        loop {
            let head = self.state(At::Head)?;
            if head.lsn >= lsn || Instant::now() >= deadline {
                return Ok(head);
            }
            std::thread::sleep(DURABLE_POLL);
        }
    }

    /// A state that has just become durable, with its checksum if a node tells that promptly.
    pub fn named(&mut self, durable: State) -> State {
        let at = At::Lsn(durable.lsn);
        let asked = self.call(async |client, volume| {
            Ok(timeout(DURABLE_WAIT, state(client, volume, at)).await)
        });
        match asked {
            Ok(Ok(Ok(named))) if named.resembles(&durable) => named,
            _ => durable,
        }
    }

    pub fn read(&mut self, state: &State, pages: &[PageNo]) -> Result<Vec<Page>> {
        let at = At::Lsn(state.lsn);
        let (head, pages) =
            self.call(async |client, volume| client.read(volume, at, pages).await)?;
        if matches!(state.name, Name::Checksum(known) if known != head.checksum) {
            let message = format!(
                "LSN {} has changed since this connection read it, as happens when a bucket is put \
                 back from a copy",
                state.lsn
            );
            return Err(Fault::new(sys::SQLITE_IOERR, message));
        }
        Ok(pages)
    }

    pub fn log(&mut self, after: Lsn, limit: u32) -> Result<Vec<Event>> {
        self.call(async |client, volume| client.log(volume, after, limit).await)
    }

    /// Waits for a turn, however many writers are ahead. `pages` come along with it, and so does a
    /// head that is fresh as of this call.
    pub fn begin(
        &mut self,
        pages: &[PageNo],
        turn: Duration,
        patience: &Patience,
    ) -> Result<(Attempt, State)> {
        let (runtime, served) = (&self.process().runtime, Cell::new(None));
        let (client, volume) = (&*self.client.get()?, self.options.volume.as_str());
        let begin = async {
            loop {
                match client.begin(volume, pages, Some(turn)).await {
                    Err(error) if matches!(error.kind(), ErrorKind::Overloaded(_)) => {}
                    answer => return answer,
                }
            }
        };
        let head = async {
            state(client, volume, At::Head).await.inspect(|_| served.set(Some(Instant::now())))
        };
        let mut both = pin!(async { tokio::try_join!(begin, head) });
        loop {
            match runtime.block_on(async { timeout(CHECK_EVERY, &mut both).await }) {
                Ok(answers) => return Ok(answers?),
                Err(_) => patience.check(served.get())?,
            }
        }
    }

    fn call<T>(
        &mut self,
        call: impl AsyncFnOnce(&Client, &str) -> fencepost_client::Result<T>,
    ) -> Result<T> {
        let runtime = &self.process().runtime;
        Ok(runtime.block_on(call(self.client.get()?, self.options.volume.as_str()))?)
    }
}

/// A volume that does not exist is empty.
async fn state(client: &Client, volume: &str, at: At) -> fencepost_client::Result<State> {
    let (head, first) = match client.read(volume, at, &[0]).await {
        Ok((head, mut pages)) => (head, pages.pop()),
        Err(error) => match *error.kind() {
            ErrorKind::NoSuchVolume { head, .. } => {
                return Ok(State { lsn: head, ..State::default() });
            }
            ErrorKind::NoSuchPage { .. } => {
                let snapshot = client.snapshot(volume, at).await?;
                let pages: &[_] = if snapshot.page_count() > 0 { &[0] } else { &[] };
                (*snapshot.head(), snapshot.read_many(pages).await?.pop())
            }
            _ => return Err(error),
        },
    };
    Ok(State {
        lsn: head.lsn,
        page_count: head.page_count,
        first,
        name: Name::Checksum(head.checksum),
    })
}

fn connect(options: &Options) -> Result<Bound<Client>> {
    let process = Process::current()?;
    let _inside = process.runtime.enter();
    Ok(process.bind(Client::with_options(&options.nodes, options.client.clone())?))
}
