//! What nodes say to each other, and the parts of the stored format that those messages name.
//!
//! It is plain data. Nothing here does I/O or links a runtime, so the state machines that speak
//! these messages need none either.
//!
//! | module | has |
//! |---|---|
//! | [`requests`] | What a node asks a sequencer about volumes, and the replies. |
//! | [`peers`] | The links that carry those, and the calls between nodes. |
//! | [`encoding`] | Messages as bytes, and how one gains a field. |
//! | [`segments`] | The list of a shard's segments, and the names of their objects. |
//! | [`overlap`] | The rule that says which slots make a batch durable. |

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod batch;
pub mod encoding;
mod epoch;
pub mod lease;
mod load;
pub mod overlap;
pub mod peers;
pub mod requests;
pub mod segments;
mod terms;
mod versions;
mod zone;

pub use batch::Batch;
pub use epoch::{Epoch, Position};
pub use load::{Activity, CommitWaits, Demand, Load};
pub use terms::{Gate, Terms};
pub use versions::Versions;
pub use zone::Zone;
