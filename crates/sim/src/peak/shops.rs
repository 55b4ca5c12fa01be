//! The benchmark's volumes, writers and subscribers, on a simulated cluster.

use std::cell::{Cell, RefCell};
use std::{rc::Rc, time::Duration};

use fencepost_bench::traffic::{Arrival, Arrivals, Census, Pace, Part, Placement, Plan, Sale};
use fencepost_core::{Error, Lsn, Proposal, Resize};
use futures::future::{RemoteHandle, join_all};
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::{Options, layout::Machines};
use crate::world::{dice, ms, now, spawn, trace};
use crate::{Clients, Follower, Receipt, clients::Till, sale};

/// A client knows so many nodes besides its own.
const SPARE_NODES: usize = 7;
const MADE_TOGETHER: usize = 512;
/// How long subscribers have to catch up once the last sale has ended.
const CATCH_UP: Duration = Duration::from_secs(120);

pub struct Shops {
    pub clients: Rc<Clients>,
    pub plan: Plan,
    /// One beside each node.
    tills: Vec<Rc<Till>>,
    pub receipts: RefCell<Vec<Receipt>>,
    unfinished: Cell<usize>,
    is_closed: Cell<bool>,
    pub are_subscribers_away: Cell<bool>,
    subscribers: RefCell<Vec<RemoteHandle<()>>>,
}

impl Shops {
    /// Makes the volumes, which hold zeros, and starts their subscribers.
    pub async fn make(clients: &Rc<Clients>, machines: &Machines, options: &Options) -> Rc<Self> {
        let (cluster, nodes) = (&clients.cluster, machines.nodes());
        let census = Census { pages: options.pages, ..Census::at(machines.scale) };
        let plan = Plan::new(census, &Placement::anywhere(nodes), options.seed, Part::WHOLE);
        let made = stream::iter(&plan.volumes).for_each_concurrent(MADE_TOGETHER, async |volume| {
            let first = Proposal { resize: Resize::To(volume.pages), ..sale(&volume.name, Lsn(0)) };
            while !matches!(
                clients.commit(&cluster.node(volume.writers[0]), &first).await,
                Some(Ok(_))
            ) {
                sleep(ms(100)).await;
            }
        });
        made.await;
        let shops = Rc::new(Self {
            clients: clients.clone(),
            plan,
            tills: (0..nodes).map(|node| Till::new(clients.clone(), route(node, nodes))).collect(),
            receipts: RefCell::default(),
            unfinished: Cell::new(0),
            is_closed: Cell::new(false),
            are_subscribers_away: Cell::new(false),
            subscribers: RefCell::default(),
        });
        let subscribe = |number| spawn(shops.clone().subscribe(number));
        shops.subscribers.replace((0..shops.plan.subscribers.len()).map(subscribe).collect());
        shops
    }

    /// Starts to sell, at a rate that rises evenly to the peak in this time.
    pub fn open(self: &Rc<Self>, ramp: Duration) {
        let pace = Pace { ramp: 0.0..ramp.as_secs_f64(), ..Pace::default() };
        let (shops, arrivals) =
            (self.clone(), Arrivals::new(&self.plan.volumes, pace, dice::any()));
        let start_sales = async move {
            let opened_at = now();
            for arrival in arrivals {
                let due = opened_at + Duration::from_secs_f64(arrival.due_s);
                if due > now() {
                    sleep(due - now()).await;
                }
                if shops.is_closed.get() {
                    return;
                }
                shops.unfinished.update(|count| count + 1);
                spawn(shops.clone().sell(due, arrival)).forget();
            }
        };
        spawn(start_sales).forget();
    }

    /// Starts no more sales, and waits for the last ones and for the subscribers.
    pub async fn close(&self) {
        self.is_closed.set(true);
        while self.unfinished.get() > 0 {
            sleep(ms(100)).await;
        }
        if timeout(CATCH_UP, join_all(self.subscribers.take())).await.is_err() {
            trace::violation("a subscriber does not catch up");
        }
    }

    async fn sell(self: Rc<Self>, due: Duration, Arrival { volume, node, seed, .. }: Arrival) {
        let shop = &self.plan.volumes[volume];
        let sold = self.tills[node].sell(&shop.name, &Sale::new(shop, seed)).await;
        match &sold {
            Ok(()) => trace::count("sale: saved"),
            Err(Error::Overloaded(why)) => trace::count(&format!("sale failed: {why}")),
            Err(error) => trace::count(&format!("sale failed: {}", error.code())),
        }
        let (span, is_saved) = ((due, now()), sold.is_ok());
        let receipt = Receipt { shop: volume, node, span, is_saved, was_refused_late: false };
        self.receipts.borrow_mut().push(receipt);
        self.unfinished.update(|count| count - 1);
    }

    async fn subscribe(self: Rc<Self>, number: usize) {
        let (clients, subscriber) = (&self.clients, &self.plan.subscribers[number]);
        let volumes = self.plan.volumes[subscriber.volumes.clone()].iter();
        let names: Vec<_> = volumes.map(|volume| volume.name.clone()).collect();
        let mut follower = Follower::of(names.iter().map(|name| (name.clone(), Some(Lsn(0)))));
        let mut nodes = self.tills[subscriber.node].nodes().cycle();
        let is_over = || self.is_closed.get() && self.unfinished.get() == 0;
        while !(is_over() && follower.is_caught_up(clients, &names)) {
            if self.are_subscribers_away.get() {
                follower.disconnect();
                sleep(ms(100)).await;
            } else if follower.next(clients).await.is_none() {
                trace::count("feed: connection");
                sleep(dice::time(100..1000)).await;
                if let Some(node) = nodes.next().and_then(|node| clients.cluster.serving(node)) {
                    follower.connect(clients, node).await;
                }
            }
        }
        follower.record(clients, true);
    }
}

fn route(first: usize, nodes: usize) -> Vec<usize> {
    let mut others: Vec<_> = (0..nodes).filter(|node| *node != first).collect();
    dice::shuffle(&mut others);
    std::iter::once(first).chain(others.into_iter().take(SPARE_NODES)).collect()
}
