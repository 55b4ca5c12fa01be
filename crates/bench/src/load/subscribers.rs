//! Follows the volumes, checks each event, and times it from its commit's acknowledgement.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fencepost_check::{Detail, Rule, Subscription, Verdict};
use fencepost_client::{Client, Event};
use fencepost_core::{Error, Lsn, Result};
use futures::{StreamExt, future::try_join_all, stream::select_all};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::Chain;
use crate::clock;
use crate::http::Http;
use crate::latencies::Latencies;
use crate::ledger::{self, Events, Ledger, RETRY_GAP, Wanted};
use crate::rig::Rig;

/// Subscribers share this many histograms, so that they seldom wait for one.
const HISTOGRAMS: usize = 32;

struct Subscriber {
    chain: Arc<Chain>,
    node: usize,
    volumes: Range<usize>,
    client: Client,
    http: Option<(Http, Vec<String>)>,
    progress: Mutex<Vec<Subscription>>,
    /// `None` for one that stalls on purpose.
    delays: Option<Arc<Mutex<Latencies>>>,
    /// If it takes rows, each commit must be a sale.
    wanted: Wanted,
    connected: AtomicBool,
    verdict: Mutex<Verdict>,
}

pub struct Subscribers {
    all: Vec<Arc<Subscriber>>,
    delays: Vec<Arc<Mutex<Latencies>>>,
    tasks: JoinSet<()>,
}

impl Subscribers {
    /// With `stalling`, every other one reads nothing during the timed part, on a connection of
    /// its own.
    pub fn new(rig: &Rig, chain: &Arc<Chain>, stalling: bool) -> anyhow::Result<Self> {
        let (clients, http) = (rig.clients()?, rig.options.traffic.http);
        let wanted = if rig.options.takes_rows() { rig.options.rows() } else { Wanted::Bytes };
        let detail = if http { Detail::Pages } else { wanted.detail() };
        let delays: Vec<Arc<Mutex<Latencies>>> = (0..HISTOGRAMS).map(|_| Arc::default()).collect();
        let mut all = Vec::new();
        for (number, seat) in chain.plan.subscribers.iter().enumerate() {
            let stalls = stalling && number % 2 == 1;
            let is_alone = stalls || rig.options.traffic.connection_each;
            let ledgers = chain.ledgers[seat.volumes.clone()].iter();
            let progress = ledgers.map(|ledger| Subscription::new(ledger.last(), detail));
            all.push(Arc::new(Subscriber {
                chain: chain.clone(),
                node: seat.node,
                volumes: seat.volumes.clone(),
                client: if is_alone { rig.client(seat.node)? } else { clients[seat.node].clone() },
                http: http.then(|| (rig.http.clone(), rig.route(seat.node))),
                progress: Mutex::new(progress.collect()),
                delays: (!stalls).then(|| delays[number % HISTOGRAMS].clone()),
                wanted,
                connected: AtomicBool::new(false),
                verdict: Mutex::default(),
            }));
        }
        Ok(Self { all, delays, tasks: JoinSet::new() })
    }

    /// All connect at once, each from its cursors.
    pub fn arrive(&mut self) {
        for subscriber in &self.all {
            let thread = subscriber.chain.threads.of_subscribers(subscriber.node);
            self.tasks.spawn_on(subscriber.clone().run(), thread);
        }
    }

    pub async fn leave(&mut self) {
        self.tasks.shutdown().await;
        self.all.iter().for_each(|subscriber| subscriber.connected.store(false, Relaxed));
    }

    pub fn unconnected(&self) -> u64 {
        self.all.iter().filter(|subscriber| !subscriber.connected.load(Relaxed)).count() as u64
    }

    /// How many events are owed, of commits that were acknowledged before `time`.
    pub fn owed(&self, time: clock::Micros) -> u64 {
        let owed = |subscriber: &Arc<Subscriber>| -> u64 {
            let cursors = subscriber.cursors().into_iter();
            cursors.map(|(ledger, cursor)| ledger.last_before(time).since(cursor)).sum()
        };
        self.all.iter().map(owed).sum()
    }

    /// Hands each subscriber's progress to the records. Gives the delays, and what the client
    /// library found wrong.
    pub async fn finish(mut self) -> (Latencies, Verdict) {
        self.leave().await;
        let (mut delays, mut verdict) = (Latencies::default(), Verdict::default());
        self.delays.iter().for_each(|some| delays.absorb(&some.lock()));
        for subscriber in &self.all {
            for (ledger, progress) in subscriber.ledgers().iter().zip(&*subscriber.progress.lock())
            {
                ledger.record().feed(progress.clone(), true);
            }
            verdict.absorb(&subscriber.ledgers()[0].name, subscriber.verdict.lock().clone());
        }
        (delays, verdict)
    }
}

impl Subscriber {
    fn ledgers(&self) -> &[Arc<Ledger>] {
        &self.chain.ledgers[self.volumes.clone()]
    }

    fn cursors(&self) -> Vec<(&Ledger, Lsn)> {
        let progress = self.progress.lock();
        self.ledgers()
            .iter()
            .map(|ledger| &**ledger)
            .zip(progress.iter().map(Subscription::cursor))
            .collect()
    }

    async fn run(self: Arc<Self>) {
        for failures in 0.. {
            let Err(error) = self.follow(failures).await;
            if !error.is_transient() {
                self.verdict.lock().report(Rule::Feed, format!("a feed ended: {error}"));
                return;
            }
            tokio::time::sleep(RETRY_GAP).await;
        }
    }

    async fn follow(&self, failures: usize) -> Result<std::convert::Infallible> {
        let mut events = self.connect(failures).await?;
        self.connected.store(true, Relaxed);
        while let Some(event) = events.next().await {
            self.handle(&event?)?;
            // One with a long backlog must not keep the thread from the others.
            tokio::task::consume_budget().await;
            while self.delays.is_none() && self.chain.timed().contains(&clock::now()) {
                tokio::time::sleep(RETRY_GAP).await;
            }
        }
        Err(Error::Invalid("its volumes seem deleted".into()))
    }

    async fn connect(&self, failures: usize) -> Result<Events> {
        let cursors: Vec<_> =
            self.cursors().into_iter().map(|(ledger, at)| (&ledger.name, at)).collect();
        let Some((http, route)) = &self.http else {
            return ledger::follow(&self.client, &cursors, self.wanted).await;
        };
        let node = &route[failures % route.len()];
        let feeds = cursors.iter().map(|(volume, after)| http.follow(node, volume, *after));
        Ok(select_all(try_join_all(feeds).await?).boxed())
    }

    fn handle(&self, event: &Event) -> Result<()> {
        let now = clock::now();
        let position = self.ledgers().iter().position(|ledger| ledger.name == event.volume);
        let position =
            position.ok_or_else(|| Error::Invalid(format!("it delivered {}", event.volume)))?;
        ledger::deliver(&mut self.progress.lock()[position], event);
        if let Some(stores) = self.chain.stores.as_ref().filter(|_| self.wanted != Wanted::Bytes) {
            stores.store(self.volumes.start + position).check_rows(event);
        }
        // An event that overtakes the acknowledgement has no delay.
        let acknowledged = self.ledgers()[position].acknowledged_at(event.head.lsn).unwrap_or(now);
        if let Some(delays) =
            self.delays.as_ref().filter(|_| self.chain.timed().contains(&acknowledged))
        {
            delays.lock().add(now.saturating_sub(acknowledged));
        }
        Ok(())
    }
}
