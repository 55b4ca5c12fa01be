//! The side of the transport that is dialled.

use std::{future::ready, sync::Arc};

use axum::extract::Request;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use fencepost_bucket::spawn_near_loop_too;
use fencepost_core::{Error, Result};
use fencepost_service::Versions;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::trust::Trust;
use super::{
    CALL_ROUTE, CONNECT_ROUTE, COSTS_ROUTE, ENDED_ROUTE, FROM_HEADER, PROOF_HEADER, UPGRADE,
};
use super::{
    INTRODUCTION, OVERVIEW_ROUTE, SAVES_ROUTE, SQL_ROUTE, VERSION_HEADER, calls::Line, frames,
    membership::Card,
};
use fencepost_access::Keys;

use crate::{Parts, api::Node, http::Sql};

/// Serves a request under [`ROUTES`](super::ROUTES).
pub async fn answer(
    parts: &Parts,
    node: Arc<Node>,
    sql: Arc<Sql>,
    request: Request,
) -> Result<Response> {
    let Parts { keys, address, membership, .. } = parts;
    let (trust, version) = check(request.headers(), keys, address)?;
    let card = Card::read(request.headers());
    let card = card.ok_or_else(|| Error::Invalid("the peer does not say who it is".into()))?;
    if !membership.admits(&card).await? {
        return Ok((INTRODUCTION, [membership.bare_card().header()]).into_response());
    }
    let response = serve(parts, node, sql, trust, request)?;
    Ok(([membership.card().header()], [(VERSION_HEADER, version)], response).into_response())
}

fn serve(
    parts: &Parts,
    node: Arc<Node>,
    sql: Arc<Sql>,
    trust: Trust,
    request: Request,
) -> Result<Response> {
    let (peer, gate, keys) = (parts.peer.clone(), parts.gate.clone(), parts.keys.clone());
    let until = (node.stopping.child_token(), trust.clone());
    match request.uri().path() {
        CONNECT_ROUTE => {
            tokio::spawn(async move {
                if let Ok(socket) = hyper::upgrade::on(request).await {
                    peer.accept(frames::connection(socket, trust));
                }
            });
        }
        CALL_ROUTE => serve_calls(request, until, move |question| {
            let peer = peer.clone();
            async move { peer.answer(question).await }
        }),
        SQL_ROUTE => serve_calls(request, until, move |it| sql.clone().answer_peer(it)),
        COSTS_ROUTE => serve_calls(request, until, move |it| sql.clone().report_to_peer(it)),
        OVERVIEW_ROUTE => serve_calls(request, until, move |_| ready(sql.overview_for_peer())),
        SAVES_ROUTE => serve_calls(request, until, move |it| node.clone().save_for_peer(it)),
        ENDED_ROUTE => serve_calls(request, until, move |_| ready(gate.tell(&keys))),
        _ => return Err(Error::Invalid("there is no such route for peers".into())),
    }
    let headers = [(header::CONNECTION, "upgrade"), (header::UPGRADE, UPGRADE)];
    Ok((StatusCode::SWITCHING_PROTOCOLS, headers).into_response())
}

/// A node that stops waits for the answers that it is working on.
fn serve_calls<F: Future<Output = Bytes> + Send>(
    mut request: Request,
    (stopping, trust): (CancellationToken, Trust),
    answer: impl Fn(Bytes) -> F + Send + 'static,
) {
    let connections: TaskTracker = request.extensions_mut().remove().unwrap_or_default();
    spawn_near_loop_too(connections.track_future(async move {
        if let Ok(socket) = hyper::upgrade::on(request).await {
            drop(Line::new(socket).serve(stopping, trust, answer).await);
        }
    }));
}

/// Checks the sender's proof, and returns the version that the two nodes agree on.
fn check(headers: &HeaderMap, keys: &Keys, address: &str) -> Result<(Trust, u32)> {
    let text = |name| headers.get(name).and_then(|v| v.to_str().ok()).unwrap_or_default();
    let Some(trust) = Trust::answering(keys, text(FROM_HEADER), address, text(PROOF_HEADER)) else {
        return Err(Error::Forbidden(
            "the peer's proof is wrong: it uses another store, or an address that this node does \
             not advertise"
                .into(),
        ));
    };
    let versions = Versions::parse(text(VERSION_HEADER)).ok_or_else(|| {
        Error::Invalid(format!("{VERSION_HEADER} must be a version or a range, such as 6-7"))
    })?;
    let agreed = Versions::SPOKEN.agree(versions);
    Ok((trust, agreed.map_err(|why| Error::Invalid(format!("{address} {why}")))?))
}
