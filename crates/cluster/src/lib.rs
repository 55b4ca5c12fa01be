//! Runs a store and nodes as real processes on this machine, and makes them fail.
//!
//! ```no_run
//! # async fn example() -> anyhow::Result<()> {
//! use fencepost_cluster::{Cluster, Disk, Options};
//!
//! let mut cluster = Cluster::start(Options::new("target/release/fencepost", 3)).await?;
//! println!("{}", cluster.node(0).url());
//! cluster.kill(0);
//! cluster.restart(0, Disk::Empty).await?;
//! # Ok(())
//! # }
//! ```
//!
//! Dropping the [`Cluster`] kills its processes. On Linux they also die if this process is killed.

mod cluster;
mod cores;
mod links;
mod node;
mod options;
mod port;
mod process;
mod proxy;
mod store;

pub use cluster::{Cluster, Disk};
pub use cores::Cores;
pub use fencepost_devstore::{Control, Counts, Delay, Fault, FaultKind, Latency, Stats};
pub use links::{Link, Links};
pub use node::Node;
pub use options::{Options, StoreKind};
pub use process::{Process, Usage};
pub use proxy::Distance;
pub use store::Store;
