//! The transport between nodes, on the port that clients use.
//!
//! Each connection is an HTTP/1.1 upgrade: to a link's [frames], or to [calls] on one route.

mod answer;
mod calls;
mod dial;
mod ended;
mod frames;
mod idle;
mod membership;
mod saves;
mod traffic;
mod trust;

pub use answer::answer;
pub use calls::patience;
pub use dial::{PeerNetwork, Unanswered};
pub use ended::hear_of_ended_tokens;
pub use membership::Membership;
pub use saves::Savers;

/// Every route of peers starts with this.
pub const ROUTES: &str = "/peer/";
const CONNECT_ROUTE: &str = "/peer/connect";
const CALL_ROUTE: &str = "/peer/call";
/// A call for the HTTP face, which is to run a client's SQL.
pub const SQL_ROUTE: &str = "/peer/sql";
/// A call for what a volume's SQL has cost on that node.
pub const COSTS_ROUTE: &str = "/peer/costs";
/// A call for its slowest and its blocked volumes.
pub const OVERVIEW_ROUTE: &str = "/peer/overview";
const SAVES_ROUTE: &str = "/peer/saves";
const ENDED_ROUTE: &str = "/peer/ended";
const UPGRADE: &str = "fencepost-peer";

const FROM_HEADER: &str = "fencepost-peer-from";
const PROOF_HEADER: &str = "fencepost-peer-proof";
const VERSION_HEADER: &str = "fencepost-peer-version";

/// The reply to a request that was not read, because its sender has yet to find the node's mark.
const INTRODUCTION: axum::http::StatusCode = axum::http::StatusCode::PRECONDITION_REQUIRED;
