//! A cluster with a chain's trade on it, and the figures that the tests look at.

use std::{ops::Deref, rc::Rc, time::Duration};

use fencepost_sim::world::{Way, dice, ms};
use fencepost_sim::{Clients, Cluster, Meters, Receipt, Receipts, Setup, Shop, Trade, trial};
use tokio::time::sleep;

pub use fencepost_sim::{Span, seconds};

/// The size of a cluster and of its trade.
#[derive(Clone, Copy)]
pub struct Shape {
    pub nodes: usize,
    /// The first so many nodes may run lanes.
    pub sequencers: usize,
    pub lanes_min: usize,
    /// The commits a second for which one lane is planned.
    pub lane_aim: f64,
    /// Hot shops come first in the list.
    pub hot: Shops,
    pub ordinary: Shops,
    pub sale_bytes: usize,
    /// Without relays, hot shops make most of what the sequencer sends.
    pub has_relays: bool,
    /// Without one, feeds that are behind read the archive.
    pub has_long_window: bool,
}

#[derive(Clone, Copy)]
pub struct Shops {
    pub count: usize,
    pub sales_per_s: f64,
    /// How many nodes each one's tills use.
    pub nodes: usize,
}

/// Large sales make few commits fill a link, which keeps the tests quick.
pub const SMALL: Shape = Shape {
    nodes: 20,
    sequencers: 2,
    lanes_min: 1,
    lane_aim: 1e9,
    hot: Shops { count: 4, sales_per_s: 50.0, nodes: 16 },
    ordinary: Shops { count: 60, sales_per_s: 3.0, nodes: 2 },
    sale_bytes: 3000,
    has_relays: true,
    has_long_window: true,
};

pub struct Chain {
    pub shape: Shape,
    pub cluster: Rc<Cluster>,
    pub trade: Rc<Trade>,
    meters: Meters,
}

impl Deref for Chain {
    type Target = Meters;

    fn deref(&self) -> &Meters {
        &self.meters
    }
}

impl Shape {
    /// Starts the cluster and its trade, runs the story, and audits every answer.
    pub fn run<T: 'static>(self, story: impl AsyncFnOnce(&Chain) -> T + 'static) -> T {
        let setup = Setup::nodes(self.nodes).configured(move |node, config| {
            config.sequences = node < self.sequencers;
            config.lanes_min = self.lanes_min;
            config.tuning.lane_aim = self.lane_aim;
            config.disk = None;
            if !self.has_long_window {
                config.window_bytes = 256 << 10;
            }
            if !self.has_relays {
                config.tuning.fan_out.followers = usize::MAX;
            }
        });
        let seed = std::env::var("FENCEPOST_SIM_FROM").map_or(0, |seed| seed.parse().unwrap());
        trial(seed, setup, async move |clients: Rc<Clients>| {
            let cluster = clients.cluster.clone();
            cluster.start_all().await;
            while cluster.lanes_seen_by(0).len() < self.lanes_min {
                sleep(ms(1000)).await;
            }
            let trade = Trade::open(&clients, self.shops()).await;
            let chain = Chain { shape: self, meters: Meters::new(cluster.clone()), cluster, trade };
            story(&chain).await
        })
    }

    fn shops(&self) -> Vec<Shop> {
        let shops = |kind, pages, Shops { count, sales_per_s, nodes }| {
            (0..count).map(move |number| {
                let mut all = Vec::from_iter(0..self.nodes);
                dice::shuffle(&mut all);
                let (volume, nodes) = (format!("{kind}-{number}").parse().unwrap(), &all[..nodes]);
                let sale_bytes = self.sale_bytes;
                Shop { volume, pages, nodes: nodes.into(), sales_per_s, sale_bytes }
            })
        };
        shops("hot", 256, self.hot).chain(shops("shop", 32, self.ordinary)).collect()
    }
}

impl Chain {
    /// Ends the trade, so that every sale has its receipt, and prints the table.
    pub async fn close(&self) {
        self.trade.close().await;
        println!(
            "second   begun   saved  hot p99  others'   MB/s out    log  segments  packets   lost  reads  writes  dials  takeovers"
        );
        for (second, span) in self.each_second().into_iter().enumerate() {
            let p99 = |receipts: Receipts| match receipts.percentile(0.99) {
                Duration::MAX => "refused".into(),
                time => time.as_millis().to_string(),
            };
            let busiest = self.busiest(&span, Way::Out);
            println!(
                "{second:6} {:7} {:7} {:>8} {:>8} {:10.1} {:6.2} {:9.2} {:8.0} {:6} {:6} {:7} {:6} {:10}",
                self.all(&span).0.len(),
                self.saved_within(&span).count(),
                p99(self.hot(&span)),
                p99(self.ordinary(&span)),
                busiest.0 / 1e6,
                self.counted("store: log byte", &span) as f64 / 1e6,
                self.counted("store: segment byte", &span) as f64 / 1e6,
                busiest.1,
                self.counted("network: lost segment", &span),
                self.counted("store: read", &span),
                self.counted("store: write", &span),
                self.dials(&span),
                self.counted("took the lane", &span),
            );
        }
    }

    /// The node that runs the most shards.
    pub fn sequencer(&self) -> usize {
        let lanes = self.cluster.lanes_seen_by(0);
        lanes.iter().max_by_key(|(_, lane)| lane.shards).expect("a lane runs").0
    }

    pub fn all(&self, began: &Span) -> Receipts {
        self.trade.receipts(began, |_| true)
    }

    pub fn hot(&self, began: &Span) -> Receipts {
        self.trade.receipts(began, |receipt| receipt.shop < self.shape.hot.count)
    }

    pub fn ordinary(&self, began: &Span) -> Receipts {
        self.trade.receipts(began, |receipt| receipt.shop >= self.shape.hot.count)
    }

    /// The sales that were acknowledged within a span, whenever they began.
    pub fn saved_within(&self, span: &Span) -> impl Iterator<Item = Receipt> {
        let fits = |receipt: &Receipt| receipt.is_saved && span.contains(&receipt.span.1);
        self.trade.receipts(&(Duration::ZERO..span.end), fits).0.into_iter()
    }

    /// The bytes of sales a second that were acknowledged, counted once for each node that needs
    /// them and once for the store. It leaves out all that the protocol adds.
    pub fn goodput(&self, span: &Span) -> f64 {
        let copies = |receipt: Receipt| self.trade.shops[receipt.shop].nodes.len() + 1;
        let bytes = self.saved_within(span).map(copies).sum::<usize>() * self.shape.sale_bytes;
        bytes as f64 / seconds(span)
    }
}

/// Whether the p99 of some sales is at most 1.25 times that of others.
pub fn assert_usual(sales: &Receipts, usual: &Receipts, when: &str) {
    let (p99, usual) = (sales.percentile(0.99), usual.percentile(0.99));
    println!("p99 {when}: {p99:?}; usually {usual:?}");
    assert!(p99 <= usual.mul_f64(1.25), "the p99 {when} is {p99:?}, and usually {usual:?}");
}
