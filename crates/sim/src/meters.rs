//! Reads a cluster's counters once a second, so that any span of time can be looked at later.

use std::{cell::RefCell, ops::Range, rc::Rc, time::Duration};

use tokio::time::sleep;

use crate::Cluster;
use crate::world::{Carried, Way, ms, now, trace};

/// A span of virtual time.
pub type Span = Range<Duration>;

/// The length of a span.
pub fn seconds(span: &Span) -> f64 {
    (span.end - span.start).as_secs_f64()
}

struct Sample {
    at: Duration,
    counts: trace::Counts,
    nodes: Vec<Usage>,
    lanes: usize,
}

struct Usage {
    sent: Carried,
    received: Carried,
    time_busy: Duration,
}

/// The readings so far. Ask only about spans that [`Meters::pass`] has covered.
pub struct Meters {
    cluster: Rc<Cluster>,
    samples: RefCell<Vec<Sample>>,
}

impl Meters {
    /// Takes the first reading.
    pub fn new(cluster: Rc<Cluster>) -> Self {
        let meters = Self { cluster, samples: RefCell::default() };
        meters.sample();
        meters
    }

    /// Lets so many seconds pass, and gives their span.
    pub async fn pass(&self, seconds: u32) -> Span {
        let began = now();
        for _ in 0..seconds {
            sleep(ms(1000)).await;
            self.sample();
        }
        began..now()
    }

    /// The spans between readings.
    pub fn each_second(&self) -> Vec<Span> {
        self.samples.borrow().windows(2).map(|pair| pair[0].at..pair[1].at).collect()
    }

    /// The most bytes, and the most packets, that any node's link carried a second.
    pub fn busiest(&self, span: &Span, way: Way) -> (f64, f64) {
        let carried = |usage: &Usage| if way == Way::Out { usage.sent } else { usage.received };
        let bytes = self.highest_rate(span, |usage| carried(usage).bytes as f64);
        (bytes, self.highest_rate(span, |usage| carried(usage).packets as f64))
    }

    /// The largest share of its cores that any node used.
    pub fn busiest_processor(&self, span: &Span) -> f64 {
        self.highest_rate(span, |usage| usage.time_busy.as_secs_f64())
    }

    /// How often something happened.
    pub fn counted(&self, what: &str, span: &Span) -> u64 {
        self.between(span, |from, to| count(to, what) - count(from, what))
    }

    /// How often each kind of thing happened that did.
    pub fn counts(&self, span: &Span) -> trace::Counts {
        self.between(span, |from, to| {
            let more = |(what, times): (&String, &u64)| (what.clone(), times - count(from, what));
            to.counts.iter().map(more).filter(|(_, times)| *times > 0).collect()
        })
    }

    /// New connections between nodes, and calls.
    pub fn dials(&self, span: &Span) -> u64 {
        self.counted("network: connection", span) + self.counted("network: call", span)
    }

    /// How many lanes had shards at the end of a span, as the last node saw it.
    pub fn lanes(&self, span: &Span) -> usize {
        self.between(span, |_, to| to.lanes)
    }

    fn highest_rate(&self, span: &Span, total: impl Fn(&Usage) -> f64) -> f64 {
        self.between(span, |from, to| {
            let pairs = from.nodes.iter().zip(&to.nodes);
            pairs.map(|(from, to)| total(to) - total(from)).fold(0.0, f64::max) / seconds(span)
        })
    }

    fn between<T>(&self, span: &Span, look: impl Fn(&Sample, &Sample) -> T) -> T {
        let samples = self.samples.borrow();
        let at = |at| samples.iter().rfind(|sample| sample.at <= at).expect("it was measured");
        look(at(span.start), at(span.end))
    }

    fn sample(&self) {
        let cluster = &self.cluster;
        let usage = |node| Usage {
            sent: cluster.interfaces.carried(node, Way::Out),
            received: cluster.interfaces.carried(node, Way::In),
            time_busy: cluster.process(node).processor.time_busy(),
        };
        let nodes = cluster.numbers().map(usage).collect();
        let lanes = cluster.lanes_known_to(cluster.numbers().end - 1);
        self.samples.borrow_mut().push(Sample { at: now(), counts: trace::counts(), nodes, lanes });
    }
}

fn count(sample: &Sample, what: &str) -> u64 {
    sample.counts.get(what).copied().unwrap_or(0)
}
