//! What every part of the engine works with.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fencepost_bucket::{Host, Store};
use fencepost_history::History;
use fencepost_sequencer::CommitWaits;
use fencepost_service::Network;
use parking_lot::Mutex;
use tokio_util::task::TaskTracker;

use crate::transport::{Detector, Path, mailbox::Mailboxes};
use crate::{cache::Budget, config::Config, lateness::Lateness, ticks::Ticks, twins::Twins};

pub struct Env {
    pub config: Config,
    pub host: Arc<dyn Host>,
    pub store: Store,
    pub network: Arc<dyn Network>,
    pub detector: Arc<Detector>,
    pub history: History,
    /// The memory for pages.
    pub cache: Arc<Budget>,
    /// Counts the lanes that share this node's memory.
    pub lanes_here: TaskTracker,
    /// The memory for their tables of volumes.
    pub volume_tables: Arc<Budget>,
    pub stopping: AtomicBool,
    pub mailboxes: Mailboxes,
    pub twins: Twins,
    pub lateness: Lateness,
    pub ticks: Ticks,
    /// In all lanes that have run here.
    pub commit_waits: Mutex<CommitWaits>,
}

impl Env {
    pub fn may_sequence(&self) -> bool {
        self.config.sequences && !self.is_stopping()
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping.load(Relaxed)
    }

    /// Runs one end of a link: on the loop, unless reading it makes requests to the bucket.
    pub fn spawn_link(&self, path: Path, task: impl Future<Output = ()> + Send + 'static) {
        match path {
            Path::Inbox => self.host.spawn(Box::pin(task)),
            _ => self.host.spawn_on_loop(Box::pin(task)),
        }
    }

    /// Warns if a link over `path` leads to another node that has this node's address.
    pub fn check_for_twin(&self, path: Path, address: &str) {
        if path != Path::Local && address == self.config.address {
            self.twins.warn(address, self.host.uptime());
        }
    }

    pub fn is_me(&self, address: Option<&String>) -> bool {
        address == Some(&self.config.address)
    }
}
