//! A chain's trade: sales that start on time whatever has become of earlier ones, and are timed.
//!
//! A sale behaves like a transaction of release 0.1's client. It runs again after a conflict, tries
//! eight times when it is told `overloaded`, and goes to another node when its own fails.

use std::cell::{Cell, RefCell};
use std::{ops::Range, rc::Rc, time::Duration};

use fencepost_check::Pages;
use fencepost_core::{Changes, Error, Lsn, PageNo, Proposal, Resize, VolumeName, Write};
use fencepost_service::{Outcome, Service};
use futures::future::{RemoteHandle, join_all};
use tokio::time::sleep;

use super::{Clients, Follower, sale};
use crate::Node;
use crate::world::{dice, ms, now, spawn, trace};

const PAGES_IN_A_SALE: usize = 3;
const OVERLOADS_MAX: u32 = 8;
const TURN: Duration = ms(50);
/// After this long without an answer, a sale takes its node for failed.
const NODE_PATIENCE: Duration = ms(10_000);
const SALE_PATIENCE: Duration = ms(30_000);

/// One volume and its tills.
#[derive(Clone, Debug)]
pub struct Shop {
    /// Its name.
    pub volume: VolumeName,
    /// How many pages its sales choose from.
    pub pages: PageNo,
    /// The nodes that its tills use. The first also has a subscriber.
    pub nodes: Vec<usize>,
    /// At the usual trade.
    pub sales_per_s: f64,
    /// What a sale writes, over all its pages.
    pub sale_bytes: usize,
}

/// How one sale went.
#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    /// Its place in the list of shops.
    pub shop: usize,
    /// The node on which it began.
    pub node: usize,
    /// When it began and ended.
    pub span: (Duration, Duration),
    /// Whether it was acknowledged.
    pub is_saved: bool,
    /// Whether it was told `overloaded` after it had read its pages.
    pub was_refused_late: bool,
}

impl Receipt {
    /// The time until it was acknowledged, which is endless if it was not.
    pub fn took(&self) -> Duration {
        if self.is_saved { self.span.1 - self.span.0 } else { Duration::MAX }
    }
}

/// Shops that are open.
pub struct Trade {
    clients: Rc<Clients>,
    /// Each sells until [`Trade::close`].
    pub shops: Vec<Shop>,
    /// Multiplies every shop's rate.
    pub factor: Cell<f64>,
    receipts: RefCell<Vec<Receipt>>,
    unfinished: Cell<usize>,
    is_closed: Cell<bool>,
    subscribers: RefCell<Vec<RemoteHandle<()>>>,
}

impl Trade {
    /// Makes the volumes on a running cluster, and starts to sell.
    pub async fn open(clients: &Rc<Clients>, shops: Vec<Shop>) -> Rc<Self> {
        let make = async |shop: &Shop| {
            let first = Proposal { resize: Resize::To(shop.pages), ..sale(&shop.volume, Lsn(0)) };
            let node = clients.cluster.node(shop.nodes[0]);
            while !matches!(clients.commit(&node, &first).await, Some(Ok(_))) {
                sleep(ms(100)).await;
            }
        };
        join_all(shops.iter().map(make)).await;
        let trade = Rc::new(Self {
            clients: clients.clone(),
            shops,
            factor: Cell::new(1.0),
            receipts: RefCell::default(),
            unfinished: Cell::new(0),
            is_closed: Cell::new(false),
            subscribers: RefCell::default(),
        });
        spawn(trade.clone().start_sales()).forget();
        let subscribe = |shop| spawn(trade.clone().subscribe(shop));
        trade.subscribers.replace((0..trade.shops.len()).map(subscribe).collect());
        trade
    }

    /// Starts no more sales, and waits for the last ones and for the subscribers.
    pub async fn close(&self) {
        self.is_closed.set(true);
        while self.unfinished.get() > 0 {
            sleep(ms(100)).await;
        }
        join_all(self.subscribers.take()).await;
    }

    /// The finished sales that began within a span, and that `fits` chooses.
    pub fn receipts(&self, began: &Range<Duration>, fits: impl Fn(&Receipt) -> bool) -> Receipts {
        let all = self.receipts.borrow();
        Receipts(all.iter().filter(|r| began.contains(&r.span.0) && fits(r)).copied().collect())
    }

    async fn start_sales(self: Rc<Self>) {
        let add_up = |total: &mut f64, shop: &Shop| {
            *total += shop.sales_per_s;
            Some(*total)
        };
        let totals: Vec<f64> = self.shops.iter().scan(0.0, add_up).collect();
        let (total, mut due_at) = (totals[totals.len() - 1], now());
        while !self.is_closed.get() {
            let gap = -dice::within(f64::EPSILON..1.0).ln() / (total * self.factor.get());
            due_at += Duration::from_secs_f64(gap);
            if due_at > now() {
                sleep(due_at - now()).await;
            }
            let drawn = dice::within(0.0..total);
            self.unfinished.update(|count| count + 1);
            spawn(self.clone().sell(totals.partition_point(|sum| *sum <= drawn))).forget();
        }
    }

    async fn sell(self: Rc<Self>, number: usize) {
        let (shop, began) = (&self.shops[number], now());
        let first_node = dice::pick(&shop.nodes);
        let mut pages = Vec::from_iter((0..PAGES_IN_A_SALE).map(|_| dice::within(0..shop.pages)));
        pages.sort_unstable();
        pages.dedup();
        let (mut node, mut overloads, mut was_refused_late) = (first_node, 0, false);
        let is_saved = loop {
            let mut has_read = false;
            let outcome = match self.clients.cluster.serving(node) {
                Some(node) => self.transact(node, shop, &pages, &mut has_read).await,
                None => Err(None),
            };
            match outcome {
                Ok(()) => break true,
                Err(Some(Error::Overloaded(_))) => {
                    (overloads, was_refused_late) = (overloads + 1, was_refused_late || has_read);
                    if overloads == OVERLOADS_MAX {
                        break false;
                    }
                    let pause = ms(1000.min(10 << overloads));
                    sleep(pause.mul_f64(dice::within(0.5..1.0))).await;
                }
                Err(_) if now() > began + SALE_PATIENCE => break false,
                Err(_) => {
                    node = dice::pick(&shop.nodes);
                    sleep(ms(20)).await;
                }
            }
        };
        let span = (began, now());
        let receipt = Receipt { shop: number, node: first_node, span, is_saved, was_refused_late };
        self.receipts.borrow_mut().push(receipt);
        self.unfinished.update(|count| count - 1);
    }

    /// Runs a sale on one node. The error is `None` if the node did not answer.
    async fn transact(
        &self,
        node: Node,
        shop: &Shop,
        pages: &[PageNo],
        has_read: &mut bool,
    ) -> Result<(), Option<Error>> {
        let (clients, node, volume) = (&self.clients, node.within(NODE_PATIENCE), &shop.volume);
        let begin = node.engine.begin(volume, None, pages);
        let mut attempt = node.call("begin", begin).await.ok_or(None)??;
        loop {
            let read = node.call("read", attempt.read(pages)).await.ok_or(None)??;
            let seen: Pages = pages.iter().copied().zip(read).collect();
            *has_read = true;
            let writes = pages.iter().map(|page| patch(*page, shop.sale_bytes / pages.len()));
            let proposal = Proposal {
                base: attempt.base(),
                reads: Some(pages.iter().copied().collect()),
                changes: Changes::of(writes.collect()).unwrap(),
                ..sale(volume, Lsn::EMPTY)
            };
            let (began, commit) = (clients.tick(), attempt.commit(proposal.clone(), Some(TURN)));
            let outcome = node.call("transaction", commit).await;
            clients.record_sending(began, &proposal, seen, super::writes::told(outcome.as_ref()));
            match outcome.ok_or(None)?? {
                Outcome::Done(_) => return Ok(()),
                Outcome::Again(next) => attempt = next,
            }
        }
    }

    async fn subscribe(self: Rc<Self>, shop: usize) {
        let (clients, Shop { volume, nodes, .. }) = (&self.clients, &self.shops[shop]);
        let (mut follower, volumes) =
            (Follower::of([(volume.clone(), Some(Lsn(0)))]), [volume.clone()]);
        let mut nodes = nodes.iter().cycle();
        let is_over = || self.is_closed.get() && self.unfinished.get() == 0;
        while !(is_over() && follower.is_caught_up(clients, &volumes)) {
            if follower.next(clients).await.is_none() {
                trace::count("trade: a subscriber connects");
                sleep(dice::time(100..1000)).await;
                if let Some(node) = nodes.next().and_then(|node| clients.cluster.serving(*node)) {
                    follower.connect(clients, node).await;
                }
            }
        }
        follower.record(clients, true);
    }
}

/// New bytes that compress about three to one.
fn patch(page: PageNo, bytes: usize) -> Write {
    let words = (0..bytes.div_ceil(24)).flat_map(|_| [dice::any().to_le_bytes(); 3]);
    Write { page, offset: 0, data: words.flatten().take(bytes).collect() }
}

/// Some sales, and what they add up to.
pub struct Receipts(pub Vec<Receipt>);

impl Receipts {
    /// The time within which this share of them was acknowledged. The others count as endless.
    pub fn percentile(&self, share: f64) -> Duration {
        let mut times: Vec<_> = self.0.iter().map(Receipt::took).collect();
        times.sort_unstable();
        times[((times.len() - 1) as f64 * share).ceil() as usize]
    }

    /// How many were acknowledged.
    pub fn saved(&self) -> usize {
        self.0.iter().filter(|receipt| receipt.is_saved).count()
    }
}
