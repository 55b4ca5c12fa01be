//! Draws a run from the seed: the cluster, its tuning, its clients and its faults.

use std::time::Duration;

use fencepost_core::VolumeName;
use fencepost_engine::{Config, FanOut, Tuning};

use crate::Setup;
use crate::faults::Fault;
use crate::log_faults::LogFault;
use crate::world::{Weather, dice, ms};

/// What a client does, over and over.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Writer,
    Till,
    /// Several transactions at once on one node, which share turns.
    Rush,
    Reader,
    /// Commits through one node, and at once asks every node for the head.
    Witness,
    Consumer,
    /// Deletes a volume, and makes it again from a state of any.
    Forker,
    /// Reads heads from the buckets alone, as a backup does.
    Surveyor,
    /// Reserves a volume, and commits inside that.
    Reserver,
}

#[derive(Clone, Debug)]
struct Sizes {
    cache_bytes: usize,
    window_bytes: usize,
    has_disk: bool,
    disk_bytes: u64,
    sequences: bool,
}

/// One run.
#[derive(Clone, Debug)]
pub struct Plan {
    nodes: Vec<Sizes>,
    tuning: Tuning,
    network_latency_ms_max: u64,
    pub retention: Option<Duration>,
    pub volumes: Vec<VolumeName>,
    pub roles: Vec<Role>,
    pub followers: usize,
    /// The longest rest between a client's calls.
    pub rest_ms_max: u64,
    /// The chance that a client goes to another node for its next call.
    pub roaming: f64,
    /// The share of plain commits that are large.
    pub uploads: f64,
    /// How long faults and load go on.
    pub length: Duration,
    pub weather: Weather,
    /// That of each log bucket, if the run has any.
    pub log_weather: Vec<Weather>,
    pub faults: Vec<Fault>,
    pub fault_gap_ms_max: u64,
    pub long_pause: Option<Duration>,
}

/// Makes a node flush, merge and collect within a second or two.
pub fn compact_briskly(config: &mut Config) {
    config.tuning = brisk_tuning();
}

fn brisk_tuning() -> Tuning {
    Tuning {
        flush_gap: ms(200),
        flush_gap_per_shard: ms(0),
        collect_delay: ms(50),
        history: fencepost_history::Tuning::tiny(),
        ..Tuning::default()
    }
}

fn any_tuning() -> Tuning {
    let history = fencepost_history::Tuning {
        fanout: dice::within(2..5),
        youth: dice::pick(&[ms(0), ms(2000), ms(90_000)]),
        ..fencepost_history::Tuning::tiny()
    };
    Tuning {
        shrink_delay: ms(3000),
        flush_gap: dice::time(100..2000),
        collect_delay: dice::time(0..3000),
        lane_aim: dice::pick(&[4.0, 10.0, 20.0, 8000.0, 8000.0]),
        plan_gap: dice::time(100..1000),
        inline_bytes_max: dice::pick(&[2 << 10, 16 << 10, 1 << 20]),
        link_window_bytes: dice::pick(&[None, None, Some(0), Some(2000)]),
        fan_out: dice::pick(&[
            FanOut::default(),
            FanOut { followers: 1, commits: 1 },
            FanOut { followers: 2, commits: 2 },
        ]),
        // With a long one, heartbeats fall due while a failed relay is still waited for.
        relay_patience: dice::pick(&[ms(20), ms(300), ms(3000)]),
        undos_max: dice::pick(&[0, 2, 32]),
        chunk_pages: dice::pick(&[2, 8, 1024]),
        small_pages: dice::pick(&[1, 2]),
        checkpoint_gap: dice::time(100..3000),
        replica_idle: dice::pick(&[ms(0), ms(2000), ms(3_600_000)]),
        retention_gap: dice::time(500..3000),
        quiet_past: dice::pick(&[None, Some(0), Some(2)]),
        history,
        ..brisk_tuning()
    }
}

fn any_weather() -> Weather {
    Weather {
        latency_ms: dice::pick(&[20..80, 20..80, 20..80, 2..100, 5..15, 60..200]),
        mishap_rate: dice::pick(&[0.0, 0.0, 0.005, 0.03, 0.15]),
        mishaps: dice::some(&Weather::MISHAPS),
    }
}

impl Plan {
    pub fn draw() -> Self {
        let node = |number| Sizes {
            cache_bytes: dice::pick(&[20 << 10, 256 << 10, 16 << 20]),
            window_bytes: dice::pick(&[0, 4 << 10, 64 << 10, 16 << 20]),
            has_disk: dice::chance(0.7),
            disk_bytes: dice::pick(&[40 << 10, 16 << 20, 16 << 20]),
            sequences: number == 0 || dice::chance(0.85),
        };
        let name = |number| format!("{}-{number}-{}", dice::pick(&["a", "b"]), dice::within(0..99));
        let volumes = (0..dice::pick(&[1, 2, 3, 4, 8])).map(name);
        let kinds =
            dice::some(&[Role::Writer, Role::Till, Role::Rush, Role::Reader, Role::Witness]);
        let mut roles: Vec<_> = (0..dice::within(2..10)).map(|_| dice::pick(&kinds)).collect();
        roles.extend([Role::Writer, Role::Reader]);
        let retention = dice::chance(0.15).then(|| dice::time(100..5000));
        roles.extend(retention.map(|_| Role::Consumer));
        let faults = match dice::within(0..20) {
            0 => Vec::new(),
            1..8 => (0..2).map(|_| dice::pick(&Fault::ALL)).collect(),
            _ => dice::some(&Fault::ALL),
        };
        Self {
            nodes: (0..dice::pick(&[1, 2, 2, 3, 3, 3, 4, 5])).map(node).collect(),
            tuning: if dice::chance(0.1) { Tuning::default() } else { any_tuning() },
            network_latency_ms_max: dice::pick(&[1, 2, 5, 30]),
            retention,
            volumes: volumes.map(|name| name.parse().expect("it is a valid name")).collect(),
            roles,
            followers: dice::within(1..5),
            rest_ms_max: dice::pick(&[20, 100, 400]),
            roaming: dice::pick(&[0.0, 0.1, 1.0]),
            uploads: dice::pick(&[0.0, 0.03, 0.2]),
            length: ms(dice::within(3000..dice::pick(&[10_000, 15_000, 15_000, 30_000]))),
            weather: any_weather(),
            log_weather: Vec::new(),
            faults,
            fault_gap_ms_max: dice::pick(&[1000, 3000, 6000]),
            long_pause: dice::chance(0.02).then(|| dice::time(60_000..300_000)),
        }
    }

    /// The same with forks, and most often with a retention that they must outlive.
    pub fn with_forks(mut self) -> Self {
        let name = |number| format!("b-fork-{number}").parse().expect("it is a valid name");
        self.volumes.extend((0..dice::within(1..4)).map(name));
        self.roles.push(Role::Forker);
        if self.retention.is_none() && dice::chance(0.7) {
            self.retention = Some(dice::time(100..3000));
            self.roles.push(Role::Consumer);
        }
        self
    }

    /// The same on three log buckets, which have faults of their own.
    pub fn with_log_buckets(mut self) -> Self {
        let latency_ms = dice::pick(&[3..8, 3..8, 1..30, 20..80, 60..200]);
        let weather = |_| match self.is_calm() {
            true => Weather { latency_ms: latency_ms.clone(), ..Weather::default() },
            false => Weather { latency_ms: latency_ms.clone(), ..any_weather() },
        };
        self.log_weather = (0..4).map(weather).collect();
        if !self.faults.is_empty() {
            let (kinds, count) = (dice::some(&LogFault::ALL), self.faults.len());
            self.faults.extend((0..count).map(|_| Fault::Log(dice::pick(&kinds))));
        }
        self.roles.push(Role::Surveyor);
        self
    }

    /// The same with clients that reserve volumes.
    pub fn with_reservations(mut self) -> Self {
        self.roles.extend(vec![Role::Reserver; dice::within(1..4)]);
        self
    }

    /// Whether nothing goes wrong in this run.
    pub fn is_calm(&self) -> bool {
        self.faults.is_empty() && self.long_pause.is_none() && self.weather.mishap_rate == 0.0
    }

    /// The first volume is hot.
    pub fn any_volume(&self) -> VolumeName {
        if dice::chance(0.3) { self.volumes[0].clone() } else { dice::pick(&self.volumes) }
    }

    pub fn setup(&self) -> Setup {
        let (nodes, tuning) = (self.nodes.clone(), self.tuning.clone());
        let network_latency_ms = 0..self.network_latency_ms_max + 1;
        Setup { network_latency_ms, ..Setup::nodes(nodes.len()) }.configured(move |node, config| {
            let Sizes { cache_bytes, window_bytes, has_disk, disk_bytes, sequences } = nodes[node];
            (config.cache_bytes, config.window_bytes) = (cache_bytes, window_bytes);
            (config.sequences, config.tuning) = (sequences, tuning.clone());
            config.disk_bytes = disk_bytes;
            config.disk.take_if(|_| !has_disk);
        })
    }
}
