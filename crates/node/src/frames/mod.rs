//! The Rust client's face: a session, or a stream of feeds, in [plain frames](fencepost_proto::frames).
//!
//! The request to upgrade passes the same gate as any other. What follows is read, checked and
//! answered by the code that serves gRPC, so this module only moves bytes.

mod connection;
mod streams;

use std::sync::Arc;

use axum::http::{StatusCode, header, request::Parts};
use axum::response::{IntoResponse, Response};
use fencepost_bucket::Host;
use fencepost_core::{Error, Result};
use fencepost_proto::frames::{FEEDS, PROTOCOL, SESSION};
use hyper::upgrade::OnUpgrade;
use tokio_util::task::TaskTracker;

use crate::{api::Caller, session::Session};
use connection::serve;
use streams::FeedStream;

/// Feeds leave the loop for the pool once it is this busy, as commits would then wait behind them.
const FEEDS_LEAVE_AT: f64 = 0.25;
/// Sessions cost more on the pool, so they leave only a loop that is nearly full.
const SESSIONS_LEAVE_AT: f64 = 0.8;

pub fn is_asked_for(request: &Parts) -> bool {
    [SESSION.path, FEEDS.path].contains(&request.uri.path())
}

/// Answers a request to upgrade, and starts the connection's task.
pub fn accept(caller: Caller, mut request: Parts, host: Arc<dyn Host>) -> Result<Response> {
    let names_protocol = (request.headers.get(header::UPGRADE))
        .is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(PROTOCOL.as_bytes()));
    let upgrade = request.extensions.remove::<OnUpgrade>().filter(|_| names_protocol);
    let Some((upgrade, connections)) = upgrade.zip(request.extensions.get::<TaskTracker>()) else {
        return Err(Error::Invalid(format!("this route needs HTTP/1.1 and `Upgrade: {PROTOCOL}`")));
    };
    if request.uri.path() == SESSION.path {
        let serving = serve(Session::new(caller.clone())?, caller, upgrade, host.clone());
        host.spawn_near_loop(SESSIONS_LEAVE_AT, Box::pin(connections.track_future(serving)));
    } else {
        let serving = serve(FeedStream::new(caller.clone())?, caller, upgrade, host.clone());
        host.spawn_near_loop(FEEDS_LEAVE_AT, Box::pin(connections.track_future(serving)));
    }
    let headers = [(header::CONNECTION, "upgrade"), (header::UPGRADE, PROTOCOL)];
    Ok((StatusCode::SWITCHING_PROTOCOLS, headers).into_response())
}
