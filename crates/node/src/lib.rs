//! What a node shows to the network: HTTP and gRPC for clients, and a transport for its peers, all
//! on one port.
//!
//! A request passes from `server` to `front`, which asks [`fencepost_access`] who sent it. `http` and `grpc`
//! only translate. What they share, permissions and deadlines included, is in `api`, which calls
//! the engine through [`fencepost_service::Service`]. At each step `bounds` counts the memory that
//! the request takes.

mod api;
mod bounds;
mod connection_task;
mod frames;
mod front;
mod grpc;
mod http;
pub mod observe;
mod peer;
mod pings;
mod server;
mod session;
mod socket;

pub use bounds::Budgets;
pub use front::Parts;
pub use http::diagnosis::Diagnosis;
pub use peer::{Membership, PeerNetwork, hear_of_ended_tokens};
pub use server::Server;
