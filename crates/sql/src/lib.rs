//! Runs SQL on volumes inside a node, for the clients of libSQL's protocol, Hrana.
//!
//! A request that only reads runs on a snapshot of the head. One that may write runs in a turn on
//! the whole volume, on top of the commits that are still on their way to the store, and all that it
//! commits becomes one commit of the volume. It leaves the turn as that commit is sent, and is
//! answered when it is saved. So the next request starts a fraction of a millisecond later, and
//! usually on the same SQLite connection, whose cache is still good.
//!
//! Safety rests on the conflict check alone: the commit is refused if any other came between, and
//! the request then runs again.
//!
//! | module | job |
//! |---|---|
//! | `runner`, `pauses` | A request's way through its turn, its run and its commit. |
//! | `runner::threads`, `runner::cores`, `runner::write_queue` | Which thread and task run it, and when. |
//! | `runner::seats` | One turn for a busy shop's next sales. |
//! | `likely` | The pages that are fetched for a transaction whose statements are not known yet. |
//! | `volumes`, `streams` | What is kept between requests, and when a transaction may begin. |
//! | `transcript`, `deletions` | How an open transaction moves to a later state. |
//! | `concurrent` | Open transactions that run side by side on snapshots, and commit by a replay. |
//! | `reservation`, `modes` | Keeping other writers out meanwhile, and the setting that allows it all. |
//! | `lease` | Making sure of a transaction's locks before it is answered. |
//! | `unsaved` | Which results of an open transaction must wait for the commits under it. |
//! | `mixing` | Keeping sales out of a commit that migrates. |
//! | `ids`, `recovery` | Whether a transaction that is sent again was saved before. |
//! | `pipeline`, `words`, `nesting` | The meaning of Hrana's requests. |
//! | `session`, `disk`, `source` | One connection, the file that it sees, and the state behind that. |
//! | `reports`, `spill` | Reads that run for minutes on spare CPU, and their temporary files. |
//! | `time_zone` | The cluster's setting for `localtime`. |
//! | `costs`, `open` | Each volume's costliest statements, and its open transactions. |
//! | `sqlite` | Everything that touches C, and the bounds on what SQL may do. |

mod concurrent;
pub mod costs;
mod deletions;
mod disk;
mod erased;
mod exclusion;
mod failure;
mod ids;
mod lease;
mod likely;
pub mod limits;
pub mod meters;
mod mixing;
pub mod modes;
mod nesting;
mod open;
pub mod overview;
mod pauses;
mod pipeline;
mod read_ahead;
mod recovery;
pub mod reports;
mod reservation;
mod runner;
mod session;
mod source;
mod spill;
#[allow(unsafe_code, reason = "SQLite's interface is C")]
mod sqlite;
mod streams;
pub mod time_zone;
mod transcript;
mod unsaved;
mod volumes;
mod words;

pub use failure::{Failure, PAST_ONLY_READS};
pub use libsql_hrana::proto as hrana;
pub use mixing::{alters, table_after};
pub use nesting::Nesting;
pub use open::{Ended, OpenTransaction};
pub use recovery::{Terms, only_reads};
pub use runner::{Attach, Reply, Request, Runner, set_spare_memory};
pub use streams::{Baton, Number, Settings};
pub use words::{count_statements, intent, plainly_writes, verb, will_write};
