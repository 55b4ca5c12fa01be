//! What a run can be told.

use std::path::PathBuf;

use clap::builder::BoolishValueParser;
use fencepost_cluster::{Cores, Delay, Latency};
use fencepost_core::limits::NARROW_PAGES_MAX;

use crate::ledger::Wanted;
use crate::traffic::{Census, Content, HOT_PAGES_FACTOR, PAGES_USUAL, Part, Sale};

const WARMUP_S_MAX: f64 = 60.0;
const STORES_WARMUP_S: f64 = 20.0;
const STORES_USUAL: u32 = 200;
const STORES_ON_THE_WORST_DAY: u32 = 2500;
const STORES_AT_SCALE_1: f64 = 14_000.0;
pub(crate) const STORE_MIB_MAX: f64 = 2048.0;

/// The benchmark's options. Their variables start with `FENCEPOST_BENCH_`, so that a
/// `FENCEPOST_NODE` that names a real cluster never draws the load.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Options {
    /// What to measure.
    #[arg(
        long,
        env = "FENCEPOST_BENCH_SCENARIO",
        value_enum,
        ignore_case = true,
        default_value = "steady"
    )]
    pub scenario: Scenario,
    /// Multiplies the numbers of volumes and subscribers. 1 is 60,000 commits a second. [default:
    /// 1; for real stores, 200 of them]
    #[arg(long, env = "FENCEPOST_BENCH_SCALE", value_parser = between(1e-4, 64.0))]
    pub scale: Option<f64>,
    /// The length of the timed part.
    #[arg(long, env = "FENCEPOST_BENCH_SECONDS", default_value_t = 30.0, value_parser = between(0.1, 86_400.0))]
    pub seconds: f64,
    /// Untimed seconds before it. 0 is a cold start. [default: 3 + 120 x scale, at most 60; for
    /// real stores, 20]
    #[arg(long, env = "FENCEPOST_BENCH_WARMUP", value_parser = between(0.0, WARMUP_S_MAX))]
    pub warmup: Option<f64>,
    /// In place of the warm-up, this many seconds without a sale. The timed part then has the --ramp.
    #[arg(long, env = "FENCEPOST_BENCH_IDLE", value_name = "SECONDS", conflicts_with = "warmup", value_parser = between(0.1, 86_400.0))]
    pub idle: Option<f64>,
    /// After --idle, the seconds in which sales rise evenly from none to the full rate.
    #[arg(long, env = "FENCEPOST_BENCH_RAMP", value_name = "SECONDS", default_value_t = 20.0, requires = "idle", value_parser = between(0.0, 86_400.0))]
    pub ramp: f64,
    /// Decides the traffic and the volumes' names. [default: new for each run]
    #[arg(long, env = "FENCEPOST_BENCH_SEED")]
    pub seed: Option<u64>,
    /// Seconds after which a client gives a call up. [default: 30; for worst-day, 10]
    #[arg(long, env = "FENCEPOST_BENCH_PATIENCE", value_parser = between(0.1, 45.0))]
    pub patience: Option<f64>,
    /// Threads for the clients: half for writers, half for subscribers. [default: of each, 1 + 7 x
    /// its share of the scale (8 x with --beside), and at most the nodes or the cores]
    #[arg(long, env = "FENCEPOST_BENCH_THREADS", value_parser = clap::value_parser!(u16).range(2..=1024))]
    pub threads: Option<u16>,
    /// Keeps the writers' threads on these cores, such as 0-3,8.
    #[arg(long, env = "FENCEPOST_BENCH_TILL_CORES", value_name = "LIST")]
    pub till_cores: Option<Cores>,
    /// Keeps the subscribers' threads on these cores.
    #[arg(long, env = "FENCEPOST_BENCH_SUBSCRIBER_CORES", value_name = "LIST")]
    pub subscriber_cores: Option<Cores>,
    /// Adds to each second's line how many threads of each kind ran, and how many waited for a core.
    #[arg(long, env = "FENCEPOST_BENCH_CORE_WAITS", value_parser = BoolishValueParser::new())]
    pub core_waits: bool,
    /// Counts the bytes and packets of the nodes on this machine, with `ss`.
    #[arg(long, env = "FENCEPOST_BENCH_NETWORK", value_parser = BoolishValueParser::new())]
    pub network: bool,
    #[command(flatten)]
    pub(crate) own: OwnCluster,
    #[command(flatten)]
    pub(crate) running: RunningCluster,
    #[command(flatten)]
    pub(crate) traffic: Variations,
    #[command(flatten)]
    pub(crate) stores: RealStores,
    #[command(flatten)]
    pub(crate) knobs: Knobs,
}

/// One kind of measurement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// The chain's traffic.
    Steady,
    /// The same on real stores: SQL sales at tills, on SQLite databases.
    Stores,
    /// A price update, an index build, a bulk load and a report, beside a real store's sales.
    Chores,
    /// A consumer of rows starts --commits sales behind, while real stores go on selling.
    Late,
    /// The middle third of the run has --surge times the rate.
    Overload,
    /// In the middle third of the run, the only sequencer's link carries half of what the load needs.
    Thin,
    /// 40 writers change one page, --round-trip-ms from the sequencer.
    Contended,
    /// The busiest sequencer is killed, --trials times.
    Kill,
    /// It is frozen.
    Freeze,
    /// It is cut off from its peers and the store.
    Cut,
    /// It is told to stop.
    Stop,
    /// Each of the --log-buckets fails in turn: it is frozen, slow, killed, and back but empty.
    LoseLog,
    /// A node that carries no lane restarts with its disk, --trials times.
    Restart,
    /// Subscribers that are --behind return at once to restarted, empty nodes.
    Stampede,
    /// Real stores sell in SQL through a push of prices, the return of subscribers that are
    /// --behind, and the loss of one of three zones.
    WorstDay,
    /// Half of the subscribers stop reading for the whole timed part.
    Stalled,
    /// Store requests and objects once the traffic has stopped.
    Idle,
    /// A node's start, cold reads and a replay from LSN 0, on 2 GiB x scale with --commits.
    History,
    /// Import and export of 2 GiB x scale.
    Transfer,
    /// 1,000,000 x scale small shops, with 2,000 x --rate very uneven sales a second: feeds of cold
    /// shops, listings, and a consumer of all rows that stays away for --behind.
    #[value(hide = true)]
    ManyShops,
    /// One shop of 12 GiB x scale is imported, takes 300 x --rate sales a second, and is exported,
    /// forked, backed up and recovered.
    LargeShop,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "A cluster of its own")]
pub(crate) struct OwnCluster {
    /// How many nodes to start.
    #[arg(long, env = "FENCEPOST_BENCH_NODES", default_value_t = 8, conflicts_with = "node", value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub nodes: u16,
    /// The milliseconds that a store request takes, or s3 for times like Amazon S3's.
    #[arg(long, env = "FENCEPOST_BENCH_LATENCY", default_value = "20-80")]
    pub latency: Latency,
    /// Makes 1% of store requests 200-800 ms late.
    #[arg(long, env = "FENCEPOST_BENCH_TAIL", conflicts_with = "node", value_parser = BoolishValueParser::new())]
    pub tail: bool,
    /// Makes all store requests 200 ms late, for 250 ms in every 5 s.
    #[arg(long, env = "FENCEPOST_BENCH_SPELLS", conflicts_with = "node", value_parser = BoolishValueParser::new())]
    pub spells: bool,
    /// Starts three more stores, and puts the log on two of those three. --spells is then for one.
    #[arg(long, env = "FENCEPOST_BENCH_LOG_BUCKETS", value_name = "3", value_parser = ["3"], conflicts_with = "node")]
    pub log_buckets: Option<String>,
    /// The milliseconds that a request to one of those takes. [default: --latency]
    #[arg(long, env = "FENCEPOST_BENCH_LOG_LATENCY", requires = "log_buckets")]
    pub log_latency: Option<Latency>,
    /// How shops run open transactions, as `fencepost transactions` sets it.
    #[arg(long, env = "FENCEPOST_BENCH_TRANSACTIONS", value_parser = ["serial", "concurrent"], conflicts_with = "node", hide = true)]
    pub transactions: Option<String>,
    /// The store answers this share of requests with 503, such as 0.1.
    #[arg(long, env = "FENCEPOST_BENCH_THROTTLE", conflicts_with = "node", value_parser = between(0.0, 1.0))]
    pub throttle: Option<f64>,
    /// How many processes share the store's keys.
    #[arg(long, env = "FENCEPOST_BENCH_STORE_PROCESSES", default_value_t = 1, conflicts_with = "node", value_parser = clap::value_parser!(u16).range(1..=64))]
    pub store_processes: u16,
    /// Keeps the store's objects on disk, not in memory.
    #[arg(long, env = "FENCEPOST_BENCH_DISK", conflicts_with = "node", value_parser = BoolishValueParser::new())]
    pub disk: bool,
    /// Where logs and caches go, and stay. [default: a temporary directory]
    #[arg(long, env = "FENCEPOST_BENCH_DIR", conflicts_with = "node")]
    pub dir: Option<PathBuf>,
    /// Nodes demand TLS and tokens.
    #[arg(long, env = "FENCEPOST_BENCH_TLS", conflicts_with = "node", value_parser = BoolishValueParser::new())]
    pub tls: bool,
    /// One more argument for every node, such as --node-arg=--cache-size=256MiB. Repeatable.
    #[arg(
        long,
        env = "FENCEPOST_BENCH_NODE_ARG",
        conflicts_with = "node",
        allow_hyphen_values = true
    )]
    pub node_arg: Vec<String>,
    /// Keeps the nodes on these cores, such as 0-3,8.
    #[arg(long, env = "FENCEPOST_BENCH_NODE_CORES", value_name = "LIST", conflicts_with = "node")]
    pub node_cores: Option<Cores>,
    /// The `fencepost` binary that runs the nodes and the store. [default: this one]
    #[arg(long, env = "FENCEPOST_BENCH_BINARY", conflicts_with = "node")]
    pub binary: Option<PathBuf>,
}

impl OwnCluster {
    pub fn delay(&self) -> Delay {
        Delay {
            latency: self.latency,
            tail: self.tail,
            spells: self.spells && self.log_buckets.is_none(),
        }
    }

    /// The time of a request to a log bucket, if there are any.
    pub fn log_latency(&self) -> Option<Latency> {
        self.log_buckets.as_ref().map(|_| self.log_latency.unwrap_or(self.latency))
    }
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "A running cluster")]
pub(crate) struct RunningCluster {
    /// Its nodes. The run's volumes stay in its bucket.
    #[arg(long, env = "FENCEPOST_BENCH_NODE", value_name = "URL", num_args = 1.., value_delimiter = ',')]
    pub node: Vec<String>,
    /// The nodes that you will make fail, by their places in --node from 0. Their writers' sales
    /// are reported apart from the others.
    #[arg(long, env = "FENCEPOST_BENCH_FAILING", value_name = "N", num_args = 1.., value_delimiter = ',', requires = "node")]
    pub failing: Vec<u16>,
    /// A token that writes volumes whose names start with "bench-".
    #[arg(long, env = "FENCEPOST_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// Certificates to trust, in PEM.
    #[arg(long, env = "FENCEPOST_CA_FILE")]
    pub ca_file: Option<PathBuf>,
    /// The processes of its stand-in store, whose counts are then reported.
    #[arg(long, env = "FENCEPOST_BENCH_STORE_URL", value_name = "URL", num_args = 1.., value_delimiter = ',', requires = "node")]
    pub store_url: Vec<String>,
    /// The stand-in's secret key, if it has one.
    #[arg(
        long,
        env = "FENCEPOST_BENCH_STORE_SECRET",
        hide_env_values = true,
        requires = "store_url"
    )]
    pub store_secret: Option<String>,
    /// This generator's share, as I/N with I from 0. All need the same other options.
    #[arg(long, env = "FENCEPOST_BENCH_PART", requires_all = ["node", "seed", "start_at", "save"])]
    pub part: Option<Part>,
    /// An address for each part, if part I runs on the machine of node I. Sales then run there.
    #[arg(long, env = "FENCEPOST_BENCH_BESIDE", value_name = "HOST:PORT", num_args = 1.., value_delimiter = ',', requires = "part", conflicts_with = "http")]
    pub beside: Vec<String>,
    /// When the warm-up begins, in seconds since 1970. Leave time for loading the volumes. With
    /// "-", it prints "loaded" once it is ready, and reads that time from standard input.
    #[arg(long, env = "FENCEPOST_BENCH_START_AT", value_parser = StartAt::parse)]
    pub start_at: Option<StartAt>,
    /// Writes the histograms and counts to this file, for `fencepost bench merge`.
    #[arg(long, env = "FENCEPOST_BENCH_SAVE", value_name = "FILE")]
    pub save: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum StartAt {
    /// In seconds since 1970.
    Time(f64),
    /// Such a time comes on standard input.
    Input,
}

impl StartAt {
    fn parse(text: &str) -> Result<Self, String> {
        if text.trim() == "-" { Ok(Self::Input) } else { Self::time(text).map(Self::Time) }
    }

    pub fn time(text: &str) -> Result<f64, String> {
        between(0.0, 1e10)(text)
    }
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Other traffic")]
pub(crate) struct Variations {
    /// An ordinary volume's working set. A hot volume's is 32 times as large.
    #[arg(long, env = "FENCEPOST_BENCH_PAGES", default_value_t = PAGES_USUAL, value_parser = clap::value_parser!(u32).range(i64::from(Sale::PAGES_MIN)..=i64::from(NARROW_PAGES_MAX / HOT_PAGES_FACTOR)))]
    pub pages: u32,
    /// How many volumes are hot. [default: 50 x scale, at least 1]
    #[arg(long, env = "FENCEPOST_BENCH_HOT_VOLUMES")]
    pub hot_volumes: Option<u16>,
    /// Multiplies the rate on every volume.
    #[arg(long, env = "FENCEPOST_BENCH_RATE", default_value_t = 1.0, value_parser = between(1e-3, 1000.0))]
    pub rate: f64,
    /// Multiplies the rate for half a second in every five.
    #[arg(long, env = "FENCEPOST_BENCH_BURST", default_value_t = 1.0, value_parser = between(1.0, 100.0))]
    pub burst: f64,
    /// Four sets of hot volumes take turns of this many seconds.
    #[arg(long, env = "FENCEPOST_BENCH_MOVE_HOT", value_name = "SECONDS", value_parser = between(0.1, 86_400.0))]
    pub move_hot: Option<f64>,
    /// Every volume gets one more sale at the same moment, once in this many seconds.
    #[arg(long, env = "FENCEPOST_BENCH_BROADCAST", value_name = "SECONDS", value_parser = between(0.1, 86_400.0))]
    pub broadcast: Option<f64>,
    /// Loads other volumes beside the sales, in commits of 32 MiB, at this rate.
    #[arg(long, env = "FENCEPOST_BENCH_BULK", value_name = "MIB_PER_S", value_parser = between(1.0, 10_000.0))]
    pub bulk: Option<f64>,
    /// Writes random bytes.
    #[arg(long, env = "FENCEPOST_BENCH_INCOMPRESSIBLE", value_parser = BoolishValueParser::new())]
    pub incompressible: bool,
    /// Writers and subscribers use HTTP and server-sent events.
    #[arg(long, env = "FENCEPOST_BENCH_HTTP", value_parser = BoolishValueParser::new())]
    pub http: bool,
    /// Each subscriber has a connection of its own.
    #[arg(long, env = "FENCEPOST_BENCH_CONNECTION_EACH", value_parser = BoolishValueParser::new())]
    pub connection_each: bool,
    /// Tills with the extension, and turns over HTTP, do not opt in to seeing unsaved commits.
    #[arg(long, env = "FENCEPOST_BENCH_SAVED_ONLY", value_parser = BoolishValueParser::new())]
    pub saved_only: bool,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Real stores")]
pub(crate) struct RealStores {
    /// How many there are. One in 280 is hot, and at least one. With this, the
    /// scenarios of failures have real stores too. [default: 200, 2 for chores, 1 for late, 2,500 for
    /// worst-day, or 14,000 x scale]
    #[arg(long, env = "FENCEPOST_BENCH_STORES", conflicts_with = "scale", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub stores: Option<u32>,
    /// Subscribers take each sale's rows in place of its bytes, and check them. Not with chores.
    #[arg(long, env = "FENCEPOST_BENCH_ROWS", conflicts_with = "http", value_parser = BoolishValueParser::new())]
    pub rows: bool,
    /// Those that take rows take the bytes too.
    #[arg(long, env = "FENCEPOST_BENCH_WITH_BYTES", value_parser = BoolishValueParser::new())]
    pub with_bytes: bool,
    /// The size of a hot store. [default: 300; for worst-day, 32]
    #[arg(long, env = "FENCEPOST_BENCH_HOT_MIB", value_parser = between(1.0, STORE_MIB_MAX))]
    pub hot_mib: Option<f64>,
    /// The size of one of the other stores. [default: 2,048; for worst-day, 16]
    #[arg(long, env = "FENCEPOST_BENCH_LARGEST_MIB", value_parser = between(1.0, STORE_MIB_MAX))]
    pub largest_mib: Option<f64>,
    /// The median size of the rest. [default: 32; for worst-day, 2]
    #[arg(long, env = "FENCEPOST_BENCH_MEDIAN_MIB", value_parser = between(1.0, STORE_MIB_MAX))]
    pub median_mib: Option<f64>,
    /// How many tills a hot store has.
    #[arg(long, env = "FENCEPOST_BENCH_TILLS", default_value_t = 40, value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub tills: u16,
    /// Each of a hot store's tills begins a sale as soon as its last has ended.
    #[arg(long, env = "FENCEPOST_BENCH_FLAT_OUT", value_parser = BoolishValueParser::new())]
    pub flat_out: bool,
    /// The tills send each sale to their node as one batch of SQL over HTTP, and need no extension.
    #[arg(long, env = "FENCEPOST_BENCH_SQL_OVER_HTTP", value_parser = BoolishValueParser::new())]
    pub sql_over_http: bool,
    /// Over HTTP, hot stores and a tenth of the others send a sale statement by statement.
    /// [default: only for worst-day]
    #[arg(long, env = "FENCEPOST_BENCH_INTERACTIVE", value_name = "YES|NO", num_args = 0..=1, default_missing_value = "yes", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    pub interactive: Option<bool>,
    /// Interactive sales start with a plain BEGIN, and not with BEGIN IMMEDIATE.
    #[arg(long, env = "FENCEPOST_BENCH_DEFERRED")]
    pub deferred: bool,
    /// The share of saved sales over HTTP that are sent again, and must be refused as saved.
    #[arg(long, env = "FENCEPOST_BENCH_REPEAT", value_name = "SHARE", default_value_t = 0.01, value_parser = between(0.0, 1.0))]
    pub repeat: f64,
    /// All of a store's tills are at one node, which so becomes its home.
    #[arg(long, env = "FENCEPOST_BENCH_AT_HOME", value_parser = BoolishValueParser::new())]
    pub at_home: bool,
    /// The tills' SQLite extension. [default: libfencepost_sqlite beside the nodes' binary]
    #[arg(long, env = "FENCEPOST_BENCH_EXTENSION", value_name = "FILE")]
    pub extension: Option<PathBuf>,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Scenarios")]
pub(crate) struct Knobs {
    /// overload: how many times the usual rate.
    #[arg(long, env = "FENCEPOST_BENCH_SURGE", default_value_t = 4.0, value_parser = between(1.0, 1000.0))]
    pub surge: f64,
    /// contended: the round trip from the writers' nodes to the sequencer [default: 10]. Real
    /// stores: from the tills to their nodes [default: 0].
    #[arg(long, env = "FENCEPOST_BENCH_ROUND_TRIP_MS", value_parser = between(0.0, 1000.0))]
    pub round_trip_ms: Option<f64>,
    /// kill, freeze, cut, stop, restart: how many faults. --seconds is not used. history:
    /// tens of restarts.
    #[arg(long, env = "FENCEPOST_BENCH_TRIALS", default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub trials: u16,
    /// stampede, worst-day: the seconds for which subscribers are away.
    #[arg(long, env = "FENCEPOST_BENCH_BEHIND", default_value_t = 60.0, value_parser = between(1.0, 86_400.0))]
    pub behind: f64,
    /// stampede: seconds between the restart and the subscribers' return.
    #[arg(long, env = "FENCEPOST_BENCH_SETTLE", default_value_t = 0.0, value_parser = between(0.0, 600.0))]
    pub settle: f64,
    /// stampede: the nodes keep running.
    #[arg(long, env = "FENCEPOST_BENCH_NO_RESTART", value_parser = BoolishValueParser::new())]
    pub no_restart: bool,
    /// stampede: subscribers have as many nodes again to themselves, and only those restart.
    #[arg(long, env = "FENCEPOST_BENCH_APART", value_parser = BoolishValueParser::new())]
    pub apart: bool,
    /// worst-day: the seconds for which a zone is cut off.
    #[arg(long, env = "FENCEPOST_BENCH_CUT_FOR", value_name = "SECONDS", default_value_t = 40.0, value_parser = between(1.0, 86_400.0))]
    pub cut_for: f64,
    /// idle: the seconds to wait after the traffic, and then to count for.
    #[arg(long, env = "FENCEPOST_BENCH_QUIET", default_value_t = 60.0, value_parser = between(0.1, 86_400.0))]
    pub quiet: f64,
    /// history: the length of the history. [default: 1,000,000 x scale] late: the sales
    /// to catch up on. [default: 200,000]
    #[arg(long, env = "FENCEPOST_BENCH_COMMITS", value_parser = clap::value_parser!(u64).range(1..=100_000_000))]
    pub commits: Option<u64>,
    /// late: the consumer is `fencepost sink`.
    #[arg(long, env = "FENCEPOST_BENCH_SINK", value_parser = BoolishValueParser::new())]
    pub sink: bool,
}

impl Options {
    /// The length of the warm-up, or of the idle time that takes its place.
    pub(crate) fn untimed_s(&self) -> f64 {
        let for_pages = (3.0 + 120.0 * self.scale()).min(WARMUP_S_MAX);
        self.idle.or(self.warmup).unwrap_or(if self.has_stores() {
            STORES_WARMUP_S
        } else {
            for_pages
        })
    }

    /// Whether the volumes are SQLite databases, and the sales SQL.
    pub(crate) fn has_stores(&self) -> bool {
        matches!(self.scenario, Scenario::Stores | Scenario::Chores | Scenario::Late)
            || self.is_worst_day()
            || self.stores.stores.is_some()
    }

    pub(crate) fn is_worst_day(&self) -> bool {
        self.scenario == Scenario::WorstDay
    }

    /// Whether tills send SQL over HTTP.
    pub(crate) fn sends_sql(&self) -> bool {
        self.stores.sql_over_http || self.is_worst_day()
    }

    pub(crate) fn is_interactive(&self) -> bool {
        self.stores.interactive.unwrap_or(self.is_worst_day())
    }

    pub(crate) fn patience_s(&self) -> f64 {
        self.patience.unwrap_or(if self.is_worst_day() { 10.0 } else { 30.0 })
    }

    /// The sizes of a hot store, of the largest of the others, and of their median.
    pub(crate) fn stores_mib(&self) -> [f64; 3] {
        let [hot, largest, median] =
            if self.is_worst_day() { [32.0, 16.0, 2.0] } else { [300.0, STORE_MIB_MAX, 32.0] };
        let RealStores { hot_mib, largest_mib, median_mib, .. } = self.stores;
        [hot_mib.unwrap_or(hot), largest_mib.unwrap_or(largest), median_mib.unwrap_or(median)]
    }

    /// Whether subscribers take rows. They can check only those of sales, so chores have none.
    pub(crate) fn takes_rows(&self) -> bool {
        let is_asked_for = self.stores.rows || self.is_worst_day();
        is_asked_for && self.has_stores() && self.scenario != Scenario::Chores
    }

    /// What a subscriber of rows asks for.
    pub(crate) fn rows(&self) -> Wanted {
        if self.stores.with_bytes { Wanted::RowsAndBytes } else { Wanted::Rows }
    }

    pub(crate) fn scale(&self) -> f64 {
        let usual = match self.scenario {
            Scenario::Late => 1,
            Scenario::Chores => 2,
            Scenario::WorstDay => STORES_ON_THE_WORST_DAY,
            _ => STORES_USUAL,
        };
        let stores = f64::from(self.stores.stores.unwrap_or(usual));
        self.scale.unwrap_or(if self.has_stores() { stores / STORES_AT_SCALE_1 } else { 1.0 })
    }

    pub(crate) fn round_trip_ms(&self) -> f64 {
        let usual = if self.scenario == Scenario::Contended { 10.0 } else { 0.0 };
        self.knobs.round_trip_ms.unwrap_or(usual)
    }

    /// What runs the nodes and the store.
    pub(crate) fn binary(&self) -> std::io::Result<PathBuf> {
        self.own.binary.clone().map_or_else(std::env::current_exe, Ok)
    }

    pub(crate) fn part(&self) -> Part {
        self.running.part.unwrap_or(Part::WHOLE)
    }

    pub(crate) fn content(&self) -> Content {
        if self.traffic.incompressible { Content::Random } else { Content::Records }
    }

    pub(crate) fn census(&self) -> Census {
        let hot_sets = if self.traffic.move_hot.is_some() { 4 } else { 1 };
        let usual = Census::at(self.scale());
        let hot = self.traffic.hot_volumes.map_or(usual.hot, usize::from);
        let stores = (self.scale() * STORES_AT_SCALE_1).round() as usize;
        let others = if self.has_stores() { stores.saturating_sub(hot) } else { usual.others };
        Census { hot, hot_sets, others, pages: self.traffic.pages, ..usual }
    }

    /// The size of the one large volume of a scenario.
    pub(crate) fn large_pages(&self) -> u32 {
        ((f64::from(NARROW_PAGES_MAX) * self.scale()) as u32).min(NARROW_PAGES_MAX)
    }
}

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn between(min: f64, max: f64) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.trim().parse().ok().filter(|number| (min..=max).contains(number));
        number.ok_or_else(|| format!("give a number from {min} to {max}"))
    }
}
