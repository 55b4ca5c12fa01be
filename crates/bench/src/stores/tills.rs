//! A store's tills. A customer goes to the one that has been free the longest.

use std::collections::{HashMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use fencepost_cluster::Distance;
use fencepost_core::{Lsn, VolumeName};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use url::{Url, form_urlencoded::byte_serialize};

use super::hrana::{Connections, HranaTill};
use super::sql::{Cause, Failure, Outcome, Statement};
use super::worker::{Database, Worker};
use crate::Options;
use crate::ledger::{Ledger, RETRY_GAP};
use crate::load::Neighbour;
use crate::rig::Rig;

/// On the worst day, a sale's time is enough for this many sendings that get no answer.
const SENDINGS_MIN: u32 = 3;

/// One client of a store's database.
pub struct Till {
    line: Line,
    /// The node that it uses while all is well. A till on a local file has none.
    pub node: Option<usize>,
    /// Whether it sends SQL over HTTP.
    pub sends_sql: bool,
    /// The LSN of its last answer that had one.
    seen: Option<Lsn>,
}

enum Line {
    /// SQLite in a process of its own.
    Sqlite(Box<Worker>),
    Http(HranaTill),
    /// One of the volume's tills, by number, which the part on its node's machine runs.
    Beside(Arc<Neighbour>, VolumeName, usize),
}

impl Till {
    pub fn sqlite(worker: Worker) -> Self {
        Self { line: Line::Sqlite(worker.into()), node: None, sends_sql: false, seen: None }
    }

    /// An id for its next sale, if it sends SQL: the last LSN that it saw, and a nonce. A till that
    /// has seen none takes the last that another has.
    pub fn new_id(&self, ledger: &Ledger) -> Option<String> {
        let lsn = || self.seen.unwrap_or_else(|| ledger.last());
        self.sends_sql.then(|| format!("{}-{:032x}", lsn(), rand::random::<u128>()))
    }

    pub async fn run(&mut self, batch: &[Statement]) -> Outcome {
        let outcome = match &mut self.line {
            Line::Sqlite(worker) => worker.run(batch.to_vec()).await,
            Line::Http(till) => till.run(batch).await,
            Line::Beside(part, volume, till) => (part.run(volume, *till, batch.to_vec()).await)
                .unwrap_or_else(|| Err(Failure::new(Cause::Crashed, "its part is silent"))),
        };
        self.seen = outcome.as_ref().ok().and_then(|done| done.lsn).or(self.seen);
        outcome
    }

    fn pid(&self) -> Option<u32> {
        match &self.line {
            Line::Sqlite(worker) => worker.pid(),
            Line::Http(_) | Line::Beside(..) => None,
        }
    }
}

/// How tills reach the nodes.
pub struct Wiring {
    /// `None` if they send SQL over HTTP.
    extension: Option<PathBuf>,
    shows_unsaved: bool,
    /// For each node, the URLs that its tills use.
    routes: Vec<Vec<Url>>,
    connections: Arc<Connections>,
    access: fencepost_client::Options,
    _distances: Vec<Distance>,
}

impl Wiring {
    pub fn new(rig: &Rig) -> Result<Self> {
        let round_trip = Duration::from_secs_f64(rig.options.round_trip_ms() / 1000.0);
        let urls = rig.urls.iter().map(|url| Url::parse(url));
        let (mut urls, mut distances) = (urls.collect::<Result<Vec<_>, _>>()?, Vec::new());
        for url in urls.iter_mut().filter(|_| !round_trip.is_zero()) {
            let distance = Distance::start(url.socket_addrs(|| None)?[0], round_trip)?;
            *url = format!("{}://{}", url.scheme(), distance.address()).parse()?;
            distances.push(distance);
        }
        let route = |node| rig.route_numbers(node).map(|node| urls[node].clone()).collect();
        // A till that must have its sale saved in time cannot wait for a node that is cut off.
        let silence_max = rig.options.is_worst_day().then(|| rig.access.timeout / SENDINGS_MIN);
        Ok(Self {
            extension: extension(&rig.options)?,
            shows_unsaved: !rig.options.traffic.saved_only,
            routes: (0..urls.len()).map(route).collect(),
            connections: Connections::new(&rig.access, silence_max),
            access: rig.access.clone(),
            _distances: distances,
        })
    }

    pub fn recall(&self) {
        self.connections.recall();
    }

    pub fn http_till(&self, volume: &VolumeName, node: usize) -> Till {
        let till = HranaTill::new(self.connections.clone(), &self.routes[node], volume);
        Till { line: Line::Http(till), node: Some(node), sends_sql: true, seen: None }
    }

    /// The volume's till of this number, which another part runs.
    pub fn till_beside(
        &self,
        part: &Arc<Neighbour>,
        volume: &VolumeName,
        number: usize,
        node: usize,
    ) -> Till {
        let line = Line::Beside(part.clone(), volume.clone(), number);
        Till { line, node: Some(node), sends_sql: self.extension.is_none(), seen: None }
    }

    /// A new till, which connects when it is first used.
    pub async fn till(&self, volume: &VolumeName, node: usize) -> Result<Till> {
        if self.extension.is_none() {
            return Ok(self.http_till(volume, node));
        }
        let route = self.routes[node].iter().map(|url| url.as_str().trim_end_matches('/'));
        let fencepost_client::Options { token, ca_file, timeout, .. } = &self.access;
        let parameters = [
            ("node", Some(Vec::from_iter(route).join(","))),
            ("timeout", Some(timeout.as_secs_f64().to_string())),
            ("unsaved", self.shows_unsaved.then(|| "1".into())),
            ("token", token.clone()),
            ("ca_file", ca_file.as_ref().map(|path| path.display().to_string())),
        ];
        let mut name = format!("file:{volume}?vfs=fencepost");
        for (key, value) in
            parameters.iter().filter_map(|(key, value)| Some((key, value.as_ref()?)))
        {
            // SQLite takes a plus sign for itself.
            let value = byte_serialize(value.as_bytes()).collect::<String>().replace('+', "%20");
            name += &format!("&{key}={value}");
        }
        let extension = self.extension.clone();
        let worker = Worker::start(Database { name, extension, busy_timeout: *timeout }).await?;
        Ok(Till { node: Some(node), ..Till::sqlite(worker) })
    }
}

/// The tills that this part runs at its node, for other parts' stores.
pub struct GuestTills {
    wiring: Wiring,
    node: usize,
    idle: Mutex<HashMap<(VolumeName, usize), Till>>,
}

impl GuestTills {
    pub fn new(rig: &Rig, node: usize) -> Result<Self> {
        Ok(Self { wiring: Wiring::new(rig)?, node, idle: Mutex::default() })
    }

    /// Runs a batch at a volume's till of this number, which starts when it is first used.
    pub async fn run(&self, volume: &VolumeName, number: usize, batch: Vec<Statement>) -> Outcome {
        let key = (volume.clone(), number);
        let idle = self.idle.lock().remove(&key);
        let refused = |why| Failure { cause: Cause::Refused, message: format!("{why:#}") };
        let mut till = match idle {
            Some(till) => till,
            None => self.wiring.till(volume, self.node).await.map_err(refused)?,
        };
        let outcome = till.run(&batch).await;
        self.idle.lock().insert(key, till);
        outcome
    }
}

/// The library that `--extension` names, or the one beside the nodes' binary, if tills need it.
pub fn extension(options: &Options) -> Result<Option<PathBuf>> {
    if options.sends_sql() {
        return Ok(None);
    }
    let library = format!("libfencepost_sqlite{}", std::env::consts::DLL_SUFFIX);
    let beside = options.binary()?.with_file_name(library);
    let path = std::path::absolute(options.stores.extension.as_ref().unwrap_or(&beside))?;
    ensure!(
        path.is_file(),
        "the tills need the SQLite extension, and {} is not there; build it with `cargo build \
         --release -p fencepost-sqlite`, or name it with --extension",
        path.display()
    );
    Ok(Some(path))
}

pub struct Tills {
    free: Mutex<VecDeque<Till>>,
    /// A permit for each free till. Those who wait for one are served in order.
    queue: Semaphore,
    pub count: usize,
    pub pids: Vec<u32>,
}

impl Tills {
    pub fn new(tills: Vec<Till>) -> Self {
        let (queue, pids) =
            (Semaphore::new(tills.len()), tills.iter().flat_map(Till::pid).collect());
        Self { count: tills.len(), free: Mutex::new(tills.into()), queue, pids }
    }

    /// Waits until nobody queues, for at most `patience`. Tells whether that came about.
    pub async fn calm(&self, patience: Duration) -> bool {
        let calm = async {
            while self.queue.available_permits() == 0 {
                tokio::time::sleep(RETRY_GAP).await;
            }
        };
        tokio::time::timeout(patience, calm).await.is_ok()
    }

    /// Waits for a free till, for at most `patience`, and lends it to `work`.
    pub async fn with<T>(
        &self,
        patience: Duration,
        work: impl AsyncFnOnce(&mut Till) -> T,
    ) -> Option<T> {
        tokio::time::timeout(patience, self.queue.acquire()).await.ok()?.ok()?.forget();
        let mut till = self.free.lock().pop_front().expect("each permit stands for a free till");
        let result = work(&mut till).await;
        self.free.lock().push_back(till);
        self.queue.add_permits(1);
        Some(result)
    }
}
