//! The state of the network between nodes.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// A limited link makes up for this much time that late timers have lost.
const CATCH_UP: Duration = Duration::from_millis(5);

/// What becomes of the bytes that one node sends to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Link {
    /// They arrive at once.
    #[default]
    Open,
    /// They arrive this much later. A round trip takes the sum of both directions.
    Delay(Duration),
    /// Nothing arrives and nobody is told. A connection that outlives the cut goes on afterwards.
    BlackHole,
    /// Connections are reset, new ones too.
    Reset,
}

#[derive(Default)]
pub(crate) struct Table {
    pub advertised: HashMap<SocketAddr, usize>,
    /// A sender, a receiver and their link. `None` is any node, and later rules win.
    rules: Vec<(Option<usize>, Option<usize>, Link)>,
}

impl Table {
    pub fn link(&self, from: usize, to: usize) -> Link {
        let covers = |rule: Option<usize>, node| rule.is_none_or(|named| named == node);
        let rule = self.rules.iter().rfind(|rule| covers(rule.0, from) && covers(rule.1, to));
        rule.filter(|_| from != to).map_or(Link::Open, |rule| rule.2)
    }
}

/// What one node sends to all others.
#[derive(Default)]
struct Outflow {
    sent_bytes: u64,
    /// The bytes a second that it may send, and when those so far will have passed.
    limit: Option<(f64, Instant)>,
}

/// Cuts, limits and delays the traffic between nodes. Clients and the store are not affected.
#[derive(Clone, Default)]
pub struct Links {
    pub(crate) table: watch::Sender<Table>,
    outflows: Arc<Mutex<HashMap<usize, Outflow>>>,
}

impl Links {
    /// Sets one direction between two nodes, whichever of them dialled.
    pub fn one_way(&self, from: usize, to: usize, link: Link) {
        self.add(&[(Some(from), Some(to), link)]);
    }

    /// Sets both directions between two nodes.
    pub fn between(&self, a: usize, b: usize, link: Link) {
        self.add(&[(Some(a), Some(b), link), (Some(b), Some(a), link)]);
    }

    /// Sets both directions between one node and all others.
    pub fn around(&self, node: usize, link: Link) {
        self.add(&[(Some(node), None, link), (None, Some(node), link)]);
    }

    /// Sets every link.
    pub fn all(&self, link: Link) {
        self.table.send_modify(|table| table.rules = vec![(None, None, link)]);
    }

    /// Opens every link.
    pub fn heal(&self) {
        self.all(Link::Open);
    }

    /// Limits the bytes a second that a node sends to all others together. The rest waits.
    pub fn limit(&self, node: usize, bytes_per_s: Option<f64>) {
        self.outflows.lock().entry(node).or_default().limit = bytes_per_s.zip(Some(Instant::now()));
    }

    /// What a node has sent to others so far.
    pub fn sent_bytes(&self, node: usize) -> u64 {
        self.outflows.lock().get(&node).map_or(0, |outflow| outflow.sent_bytes)
    }

    /// Counts bytes that a node sends, and waits for as long as its limit demands.
    pub(crate) async fn pass(&self, node: usize, bytes: usize) {
        let passed_at = {
            let mut outflows = self.outflows.lock();
            let outflow = outflows.entry(node).or_default();
            outflow.sent_bytes += bytes as u64;
            let Some((bytes_per_s, passed_at)) = &mut outflow.limit else { return };
            let starts_at = (*passed_at).max(Instant::now() - CATCH_UP);
            *passed_at = starts_at + Duration::from_secs_f64(bytes as f64 / *bytes_per_s);
            *passed_at
        };
        sleep_until(passed_at).await;
    }

    fn add(&self, rules: &[(Option<usize>, Option<usize>, Link)]) {
        self.table.send_modify(|table| table.rules.extend(rules));
    }
}
