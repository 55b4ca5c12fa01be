//! Connections that wait for their next call.

use std::{ops::RangeInclusive, sync::Arc, sync::Weak, time::Duration};

use fencepost_bucket::loop_number;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use super::calls::{self, Line};

/// One is not used after this, and is closed after twice this.
const IDLE_TIME_MAX: Duration = Duration::from_secs(20);
const _: () = assert!(2 * IDLE_TIME_MAX.as_secs() < calls::IDLE_TIME_MAX.as_secs());
/// Those kept to each peer.
const IDLE_MAX: usize = 256;

/// By the peer's address, the last used last. It has a sweeper unless it is empty.
type ByAddress = Mutex<FxHashMap<String, Vec<Idle>>>;

/// What a connection was opened for and with. One from before a rotation is not used again, as the
/// other end will close it when the old secret retires.
#[derive(Clone, PartialEq)]
pub struct Purpose {
    pub route: &'static str,
    pub secrets: RangeInclusive<u32>,
}

struct Idle {
    purpose: Purpose,
    since: Instant,
    /// The loop that last used it, and so [watches](crate::socket) it.
    watcher: Option<usize>,
    line: Line,
}

#[derive(Default)]
pub struct IdleLines(Arc<ByAddress>);

/// A call that is under way. What kills its connection has probably killed the idle ones too. So if
/// it ends unanswered, those go that have not worked since it began.
pub struct Loan<'a> {
    lines: &'a Arc<ByAddress>,
    purpose: Purpose,
    address: &'a str,
    unanswered_since: Option<Instant>,
}

impl IdleLines {
    /// Starts a call, with an idle connection if there is one. Another loop's costs three system calls more.
    pub fn lend<'a>(&'a self, purpose: Purpose, address: &'a str) -> (Loan<'a>, Option<Line>) {
        let (now, here, mut all) = (Instant::now(), loop_number(), self.0.lock());
        let take_last = || {
            let lines = all.get_mut(address)?;
            let fits = |idle: &Idle| idle.purpose == purpose && now - idle.since < IDLE_TIME_MAX;
            let near = lines.iter().rposition(|idle| idle.watcher == here && fits(idle));
            Some(lines.remove(near.or_else(|| lines.iter().rposition(fits))?).line)
        };
        let line = std::iter::from_fn(take_last).find_map(|mut it| it.is_open().then_some(it));
        (Loan { lines: &self.0, purpose, address, unanswered_since: Some(now) }, line)
    }
}

impl Loan<'_> {
    pub fn answered(mut self, line: Line) {
        self.unanswered_since = None;
        let mut all = self.lines.lock();
        if all.is_empty() {
            tokio::spawn(sweep(Arc::downgrade(self.lines)));
        }
        let lines = all.entry(self.address.into()).or_default();
        if lines.len() < IDLE_MAX {
            let (purpose, since) = (self.purpose.clone(), Instant::now());
            lines.push(Idle { purpose, since, watcher: loop_number(), line });
        }
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        if let Some(began) = self.unanswered_since
            && let Some(lines) = self.lines.lock().get_mut(self.address)
        {
            lines.retain(|idle| idle.since > began);
        }
    }
}

async fn sweep(all: Weak<ByAddress>) {
    while let ((), Some(all)) = (sleep(IDLE_TIME_MAX).await, all.upgrade()) {
        let mut all = all.lock();
        all.retain(|_, lines| {
            lines.retain(|idle| idle.since.elapsed() < IDLE_TIME_MAX);
            !lines.is_empty()
        });
        if all.is_empty() {
            return;
        }
    }
}
