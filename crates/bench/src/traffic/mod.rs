//! A retail chain's traffic: which volumes there are, who uses them, and when.
//!
//! Everything here is drawn from a seed, and nothing does I/O.

mod arrivals;
mod content;
mod sale;

use std::ops::Range;

use fencepost_core::{PAGE_BYTES, PageNo, VolumeName};
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use rand_distr::LogNormal;

pub use arrivals::{Arrival, Arrivals, Pace};
pub use content::Content;
pub use sale::Sale;

/// The working set of an ordinary volume.
pub const PAGES_USUAL: PageNo = 128;
/// A hot volume's working set is this many times larger.
pub const HOT_PAGES_FACTOR: PageNo = 32;
const HOT_PER_S: f64 = 300.0;
const HOT_WRITERS: usize = 40;
const HOT_SUBSCRIBERS: usize = 20;
const OTHER_MEAN_PER_S: f64 = 45_000.0 / 13_950.0;
const OTHER_NODES: usize = 2;
const OTHER_WRITERS: usize = 4;
const VOLUMES_FOLLOWED_TOGETHER: usize = 3;

/// How many there are of everything.
#[derive(Clone, Copy, Debug)]
pub struct Census {
    /// Volumes that are hot at one time. One in ten is contended, the first included.
    pub hot: usize,
    /// How many sets of hot volumes take turns. 1 unless the hot set moves.
    pub hot_sets: usize,
    /// Ordinary volumes.
    pub others: usize,
    /// Their subscribers.
    pub other_subscribers: usize,
    /// An ordinary volume's working set.
    pub pages: PageNo,
}

impl Census {
    /// The chain's peak, times `scale`. There is always a hot volume.
    pub fn at(scale: f64) -> Self {
        let scaled = |count: f64| (count * scale).round() as usize;
        Self {
            hot: scaled(50.0).max(1),
            hot_sets: 1,
            others: scaled(13_950.0),
            other_subscribers: scaled(5_000.0),
            pages: PAGES_USUAL,
        }
    }

    /// How many volumes there are in all.
    pub fn volumes(&self) -> usize {
        self.hot * self.hot_sets + self.others
    }
}

/// Which nodes, by number, have clients.
#[derive(Clone, Debug)]
pub struct Placement {
    /// Nodes with writers. At least one.
    pub writers: Range<usize>,
    /// Nodes with subscribers. At least one.
    pub subscribers: Range<usize>,
}

impl Placement {
    /// Clients on all of `nodes`.
    pub fn anywhere(nodes: usize) -> Self {
        Self { writers: 0..nodes, subscribers: 0..nodes }
    }
}

/// One of several generators that share a seed. It takes whole volumes, with all their clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Part {
    /// From 0.
    pub index: usize,
    /// How many parts there are.
    pub count: usize,
}

impl Part {
    /// The only generator.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    fn takes(self, number: usize) -> bool {
        number % self.count == self.index
    }
}

impl std::str::FromStr for Part {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = |digits: &str| digits.trim().parse().ok();
        let numbers =
            text.split_once('/').and_then(|(index, count)| number(index).zip(number(count)));
        let part = numbers.map(|(index, count)| Self { index, count });
        part.filter(|part| part.index < part.count)
            .ok_or_else(|| "a part is I/N with I from 0 to N-1, such as 0/4".into())
    }
}

/// How busy a volume is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Heat {
    /// A few commits a second.
    Ordinary,
    /// Hundreds.
    Hot,
    /// Hot, and every sale also changes the last page.
    Contended,
}

/// One volume and its writers.
#[derive(Clone, Debug)]
pub struct Volume {
    /// It holds the seed, so that runs do not meet.
    pub name: VolumeName,
    /// How busy it is.
    pub heat: Heat,
    /// For a hot volume, the set that it takes turns with.
    pub hot_set: Option<usize>,
    /// Its size.
    pub pages: PageNo,
    /// Its mean rate of sales.
    pub per_s: f64,
    /// Each writer's node.
    pub writers: Vec<usize>,
}

impl Volume {
    /// Its size.
    pub fn bytes(&self) -> u64 {
        u64::from(self.pages) * PAGE_BYTES as u64
    }
}

/// One consumer.
#[derive(Clone, Debug)]
pub struct Subscriber {
    /// Its node.
    pub node: usize,
    /// What it follows, as positions in [`Plan::volumes`].
    pub volumes: Range<usize>,
}

/// The volumes and clients of one generator.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// The hot ones come first.
    pub volumes: Vec<Volume>,
    /// Each volume has at least one.
    pub subscribers: Vec<Subscriber>,
}

impl Plan {
    /// Draws the whole chain from `seed`, and keeps the share of `part`.
    pub fn new(census: Census, placement: &Placement, seed: u64, part: Part) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut plan = Self::default();
        let mut add = |number, volumes: Vec<Volume>, subscribers: usize, rng: &mut SmallRng| {
            let nodes = (0..subscribers).map(|_| rng.random_range(placement.subscribers.clone()));
            let followed = plan.volumes.len()..plan.volumes.len() + volumes.len();
            let subscribers: Vec<_> =
                nodes.map(|node| Subscriber { node, volumes: followed.clone() }).collect();
            if part.takes(number) {
                plan.volumes.extend(volumes);
                plan.subscribers.extend(subscribers);
            }
        };
        for number in 0..census.hot * census.hot_sets {
            let contended = (number % census.hot).is_multiple_of(10);
            let volume = Volume {
                name: volume_name(seed, "hot", number),
                heat: if contended { Heat::Contended } else { Heat::Hot },
                hot_set: Some(number / census.hot),
                pages: census.pages * HOT_PAGES_FACTOR,
                per_s: HOT_PER_S,
                writers: spread(HOT_WRITERS, HOT_WRITERS, placement, &mut rng),
            };
            // Parts take runs of volumes, or with ten parts one would get all the contended ones.
            // Of many parts the first get them, so that the last can be spared their subscribers.
            let share = number % census.hot * part.count.min(census.hot) / census.hot;
            add(share, vec![volume], HOT_SUBSCRIBERS, &mut rng);
        }
        let others = ordinary_volumes(census, placement, seed, &mut rng);
        let groups = others.len().div_ceil(VOLUMES_FOLLOWED_TOGETHER);
        for (number, group) in others.chunks(VOLUMES_FOLLOWED_TOGETHER).enumerate() {
            let subscribers = census.other_subscribers.saturating_sub(number).div_ceil(groups);
            add(number, group.to_vec(), subscribers.max(1), &mut rng);
        }
        plan
    }

    /// Moves the ordinary volumes' subscribers, and half of their writers, to one node.
    pub fn settle_at(&mut self, home: usize) {
        let is_ordinary = |volume: &Volume| volume.heat == Heat::Ordinary;
        for subscriber in &mut self.subscribers {
            if is_ordinary(&self.volumes[subscriber.volumes.start]) {
                subscriber.node = home;
            }
        }
        for Volume { writers, .. } in self.volumes.iter_mut().filter(|volume| is_ordinary(volume)) {
            let left = if writers.contains(&home) { home } else { writers[0] };
            writers.iter_mut().filter(|node| **node == left).for_each(|node| *node = home);
        }
    }
}

/// The name of one of a run's volumes.
pub fn volume_name(seed: u64, kind: &str, number: usize) -> VolumeName {
    format!("{}{kind}-{number}", volume_prefix(seed)).parse().expect("the kinds are plain words")
}

/// What the names of a run's volumes start with.
pub fn volume_prefix(seed: u64) -> String {
    format!("bench-{seed}-")
}

fn ordinary_volumes(
    census: Census,
    placement: &Placement,
    seed: u64,
    rng: &mut SmallRng,
) -> Vec<Volume> {
    let log_normal = LogNormal::new(0.0, 1.0).expect("sigma is positive");
    let weights: Vec<f64> = (0..census.others).map(|_| rng.sample(log_normal)).collect();
    let per_weight = OTHER_MEAN_PER_S * census.others as f64 / weights.iter().sum::<f64>();
    let volume = |(number, weight): (usize, &f64)| Volume {
        name: volume_name(seed, "store", number),
        heat: Heat::Ordinary,
        hot_set: None,
        pages: census.pages,
        per_s: weight * per_weight,
        writers: spread(OTHER_WRITERS, OTHER_NODES, placement, rng),
    };
    weights.iter().enumerate().map(volume).collect()
}

/// Places `writers` evenly on up to `nodes` nodes that are drawn at random.
fn spread(writers: usize, nodes: usize, placement: &Placement, rng: &mut SmallRng) -> Vec<usize> {
    let mut all: Vec<_> = placement.writers.clone().collect();
    let (chosen, _) = all.partial_shuffle(rng, nodes);
    chosen.iter().copied().cycle().take(writers).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_peak_has_the_stated_numbers() {
        let plan = Plan::new(Census::at(1.0), &Placement::anywhere(8), 7, Part::WHOLE);
        let with = |heat| plan.volumes.iter().filter(move |volume| volume.heat == heat);
        let counts = [Heat::Contended, Heat::Hot, Heat::Ordinary].map(|heat| with(heat).count());
        assert_eq!(counts, [5, 45, 13_950]);
        assert_eq!(plan.volumes.iter().map(|volume| volume.per_s).sum::<f64>().round(), 60_000.0);
        let seats =
            |volume: &Volume| (volume.writers.len(), BTreeSet::from_iter(&volume.writers).len());
        assert!(with(Heat::Hot).all(|volume| seats(volume) == (40, 8) && volume.pages == 4096));
        assert!(with(Heat::Ordinary).all(|volume| seats(volume) == (4, 2) && volume.pages == 128));
        let on_three = plan.subscribers.iter().filter(|one| one.volumes.len() == 3).count();
        assert_eq!((plan.subscribers.len(), on_three), (6_000, 5_000));
        let followed = plan.subscribers.iter().flat_map(|subscriber| subscriber.volumes.clone());
        assert_eq!(BTreeSet::from_iter(followed).len(), 14_000);
    }

    #[test]
    fn only_ordinary_clients_settle_at_a_node() {
        let far = Plan::new(Census::at(0.2), &Placement::anywhere(50), 7, Part::WHOLE);
        let mut near = far.clone();
        near.settle_at(3);
        for (far, near) in far.volumes.iter().zip(&near.volumes) {
            let at_home = near.writers.iter().filter(|node| **node == 3).count();
            match near.heat {
                Heat::Ordinary => assert_eq!((at_home, near.writers.len()), (2, 4)),
                _ => assert_eq!(near.writers, far.writers),
            }
        }
        for (far, near) in far.subscribers.iter().zip(&near.subscribers) {
            assert_eq!(near.node, if near.volumes.len() == 1 { far.node } else { 3 });
        }
    }

    #[test]
    fn parts_add_up_to_the_whole() {
        let clients = |part| {
            let plan = Plan::new(Census::at(0.13), &Placement::anywhere(400), 7, part);
            let seat = |subscriber: &Subscriber| {
                format!("{} {:?}", subscriber.node, &plan.volumes[subscriber.volumes.clone()])
            };
            plan.subscribers.iter().map(seat).collect::<Vec<_>>()
        };
        let mut whole = clients(Part::WHOLE);
        let mut parts: Vec<_> =
            (0..3).flat_map(|index| clients(Part { index, count: 3 })).collect();
        whole.sort();
        parts.sort();
        assert_eq!(parts, whole);
    }
}
