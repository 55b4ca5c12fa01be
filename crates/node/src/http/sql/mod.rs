//! SQL over HTTP, in libSQL's protocol.

mod baton;
mod cursor;
mod escapes;
mod refused;
mod relay;
mod unended;

use std::{convert::Infallible, sync::Arc};

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderValue, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use bytes::Bytes;
use fencepost_core::{CommitId, Error, Lsn, VolumeName};
use fencepost_service::Service;
use fencepost_sql::hrana::{
    CursorReqBody, PipelineReqBody, PipelineRespBody, StreamResponse, StreamResult,
};
use fencepost_sql::{
    Baton, Failure, Reply, Request, Runner, Terms, limits::BODY_BYTES_MAX, will_write,
};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::request::{self, Params};
use super::{LSN_HEADER, Refusal, error};
use crate::access::Keys;
use crate::api::Caller;
use crate::bounds::{Budgets, Hold, SMALL_BYTES_MAX, Shares, Ticket};
use crate::{Parts, PeerNetwork};
use refused::Searched;
use unended::{refuse_unended, refuse_unread};

/// Names the node that ran a request.
const HOME_HEADER: &str = "fencepost-home";
/// What a value, a list or an object may take while it is decoded.
const VALUE_BYTES: usize = 128;
/// Those in one request: a batch of some 20,000 statements.
const VALUES_MAX: usize = 1 << 20;
/// A large answer goes to its connection in pieces of this size.
const PIECE_BYTES: usize = 64 << 10;

/// What all SQL requests to one node share.
pub struct Sql {
    runner: Runner,
    service: Arc<dyn Service>,
    requests: Shares,
    address: String,
    keys: Keys,
    network: PeerNetwork,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Endpoint {
    Pipeline,
    Cursor,
}

/// A client's request, once its token has been checked.
#[derive(Clone, Serialize, Deserialize)]
struct Call {
    endpoint: Endpoint,
    volume: VolumeName,
    may_write: Result<(), Error>,
    id: CommitId,
    body: Bytes,
}

/// The answer to a [`Call`].
#[derive(Serialize, Deserialize)]
struct Answered {
    body: Bytes,
    lsn: Option<Lsn>,
    has_saved: bool,
    /// The address of the node that ran it.
    home: String,
}

/// A call's request, and the node that holds its stream, if one does.
struct Decoded {
    request: Request,
    holder: Option<String>,
    /// Whether its baton is spent. It then has a holder only if it rolls back.
    is_spent: bool,
    _ticket: Ticket,
}

/// Why a call has no answer.
enum Refused {
    Ended(Failure),
    /// Another node may still have its transaction, and be able to commit that.
    Unended(Failure),
}

pub fn router(sql: Arc<Sql>) -> Router {
    let answer = |endpoint| {
        post(move |State(sql): State<Arc<Sql>>, Extension(caller), params, body| async move {
            sql.serve(endpoint, caller, params, body).await.unwrap_or_else(refuse)
        })
    };
    let routes = Router::new()
        .route("/v2", get(()))
        .route("/v3", get(()))
        .route("/v2/pipeline", answer(Endpoint::Pipeline))
        .route("/v3/pipeline", answer(Endpoint::Pipeline))
        .route("/v3/cursor", answer(Endpoint::Cursor))
        .with_state(sql);
    // A JavaScript client drops the last part of a URL that lacks its final slash.
    Router::new()
        .nest("/v1/volumes/{volume}/sql", routes.clone())
        .nest("/v1/volumes/{volume}", routes)
}

impl Sql {
    pub fn new(parts: &Parts, budgets: &Budgets) -> Arc<Self> {
        let Parts { service, address, keys, tls, membership, .. } = parts;
        fencepost_sql::limits::set_memory(budgets.sql);
        let store = parts.store.clone();
        Arc::new(Self {
            runner: Runner::new(service.clone(), move || store.date(store.host().uptime())),
            service: service.clone(),
            requests: Shares::new(budgets.sql_requests),
            address: address.clone(),
            keys: keys.clone(),
            network: PeerNetwork::new(
                address.clone(),
                keys.clone(),
                tls.clone(),
                membership.clone(),
            ),
        })
    }

    async fn serve(
        self: Arc<Self>,
        endpoint: Endpoint,
        caller: Caller,
        params: Params,
        body: Body,
    ) -> Result<Response, Failure> {
        let (began, volume) = (Instant::now(), params.volume()?);
        caller.grant().may_ask(&volume)?;
        let (may_write, id) =
            (caller.grant().may_write(&volume), CommitId::from_random(rand::random()));
        let mut call = Call { endpoint, volume: volume.clone(), may_write, id, body: Bytes::new() };
        let searched = Searched::new(body);
        let read = async {
            params.finish()?;
            let body = Body::new(searched.clone());
            let (body, hold) =
                request::bytes(&caller, body, BODY_BYTES_MAX, "send several").await?;
            let arrived_at = Instant::now();
            // Its token may have ended meanwhile.
            let lapse = match caller.grant().may_read(&volume) {
                Err(lapse) if lapse.is_transient() => Some(lapse),
                allowed => allowed.map(|()| None)?,
            };
            (call.may_write, call.body) = (caller.grant().may_write(&volume), body.into());
            let decoded = self.decode(&call).await?;
            match lapse {
                Some(lapse) => Err(decoded.request.put_off(lapse)),
                None => Ok::<_, Failure>((decoded, hold, arrived_at)),
            }
        };
        let (decoded, _hold, arrived_at) = match read.await {
            Ok(read) => read,
            Err(failure) => {
                return match self.end_stream(call.clone(), searched.clone()).await {
                    true => Err(failure),
                    false => Ok(refuse_unended(endpoint, searched, call.body, failure).await),
                };
            }
        };
        let body = call.body.clone();
        let answered = match self.route(call, decoded, arrived_at).await {
            Ok(answered) => answered,
            Err(Refused::Ended(failure)) => return Err(failure),
            Err(Refused::Unended(failure)) => {
                return Ok(refuse_unended(endpoint, searched, body, failure).await);
            }
        };
        let (length, has_only_read) =
            (answered.body.len(), answered.lsn.is_some() && !answered.has_saved);
        let body = match (length > SMALL_BYTES_MAX).then(|| caller.client().transfer(length)) {
            Some(Ok(hold)) => in_pieces(answered.body, hold),
            // As with pages, only a large read is refused, so that downloads do not stop sales.
            Some(Err(error)) if has_only_read => return Err(error.into()),
            Some(Err(_)) | None => answered.body.into(),
        };
        let headers = [
            (header::CONTENT_TYPE, HeaderValue::from_static("application/json")),
            (header::CONTENT_LENGTH, length.into()),
        ];
        let mut response = (headers, body).into_response();
        if let Ok(home) = answered.home.try_into() {
            response.headers_mut().insert(HOME_HEADER, home);
        }
        if let Some(lsn) = answered.lsn {
            response.headers_mut().insert(LSN_HEADER, lsn.0.into());
            self.service.homes().inspect(|homes| homes.note_lsn(&volume, lsn));
        }
        if answered.has_saved {
            caller.count_commit(began);
        }
        Ok(response)
    }

    /// Runs a call where its stream is held, or else at its volume's home.
    async fn route(
        self: &Arc<Self>,
        call: Call,
        decoded: Decoded,
        began: Instant,
    ) -> Result<Answered, Refused> {
        let mut is_ended = true;
        match (self.service.homes(), &decoded.holder) {
            (Some(homes), None) => {
                return self.run_at_home(homes, call, decoded, began).await.map_err(Refused::Ended);
            }
            (Some(homes), Some(holder)) if *holder != self.address => {
                if let Some(answer) = self.ask_holder(homes, holder, &call, &decoded, began).await {
                    return answer.map_err(Refused::Ended);
                }
                let request = &decoded.request;
                if !request.may_commit() && !request.only_rolls_back() {
                    is_ended = self.forbid_commit(&call, request.baton).await;
                } else if decoded.is_spent && !self.forbid_commit(&call, request.baton).await {
                    return Err(Refused::Unended(Failure::late()));
                }
            }
            _ => {}
        }
        let refused = if is_ended { Refused::Ended } else { Refused::Unended };
        self.run(call.endpoint, decoded, began).await.map_err(refused)
    }

    async fn decode(self: &Arc<Self>, call: &Call) -> Result<Decoded, Failure> {
        let (sql, is_large) = (self.clone(), call.body.len() > SMALL_BYTES_MAX);
        let Call { endpoint, volume, may_write, id, body } = call.clone();
        let decode = move || {
            let _ticket =
                sql.requests.admit(&volume, 3 * body.len() + VALUE_BYTES * count_values(&body)?)?;
            let body = escapes::undo_needless(&body);
            let PipelineReqBody { baton, requests } = match endpoint {
                Endpoint::Pipeline => request::decode(&body)?,
                Endpoint::Cursor => cursor::as_pipeline(request::decode::<CursorReqBody>(&body)?),
            };
            let is_spent = baton.as_deref().is_some_and(baton::is_spent);
            let (baton, mut holder) =
                baton.map(|text| baton::open(&sql.keys, &text)).transpose()?.unwrap_or_default();
            let will_write = may_write.is_ok() && will_write(&requests);
            let mut request = Request {
                volume,
                may_write,
                will_write,
                id: baton.commit_id().unwrap_or(id),
                baton,
                requests,
                terms: Terms::Any,
            };
            if is_spent && !request.only_rolls_back() {
                (request.baton, holder) = (baton.spent(), None);
            }
            Ok::<_, Error>(Decoded { request, holder, is_spent, _ticket })
        };
        let decoded = off_thread_if(is_large, decode).await;
        decoded.map_err(Failure::from).inspect_err(fencepost_sql::meters::count_unread)
    }

    async fn run(
        &self,
        endpoint: Endpoint,
        decoded: Decoded,
        began: Instant,
    ) -> Result<Answered, Failure> {
        let reply = self.runner.run(decoded.request, began).await?;
        let holder =
            matches!(reply.baton, Some(Baton::Held { .. })).then_some(self.address.as_str());
        let baton = reply.baton.map(|baton| baton::seal(&self.keys, baton, holder));
        let (is_large, home) = (reply.bytes() > SMALL_BYTES_MAX, self.address.clone());
        Ok(off_thread_if(is_large, move || encode(endpoint, baton, reply, home)).await)
    }
}

/// The answer counts as a transfer until its last piece has left, and the pieces as buffers. They
/// are copies, so that the last keeps no more than itself.
fn in_pieces(answer: Bytes, hold: Hold) -> Body {
    hold.wait();
    let pieces = (0..answer.len()).step_by(PIECE_BYTES).map(move |start| {
        let piece = &answer[start..answer.len().min(start + PIECE_BYTES)];
        hold.moved(piece.len());
        Ok::<_, Infallible>(Bytes::copy_from_slice(piece))
    });
    Body::from_stream(futures::stream::iter(pieces))
}

/// Counts what may start a value, outside strings.
fn count_values(body: &[u8]) -> Result<usize, Error> {
    let (mut values, mut is_quoted, mut is_escaped) = (0, false, false);
    for byte in body {
        values += usize::from(!is_quoted && matches!(byte, b',' | b'[' | b'{'));
        is_quoted ^= *byte == b'"' && !is_escaped;
        is_escaped = *byte == b'\\' && !is_escaped;
    }
    let too_many = || Error::TooLarge(format!("this request has at most {VALUES_MAX} values"));
    (values <= VALUES_MAX).then_some(values).ok_or_else(too_many)
}

fn encode(endpoint: Endpoint, baton: Option<String>, mut reply: Reply, home: String) -> Answered {
    let (mut results, lsn) = (std::mem::take(&mut reply.results), reply.lsn);
    for result in &mut results {
        let index = match result {
            StreamResult::Ok { response: StreamResponse::Execute(done) } => {
                &mut done.result.replication_index
            }
            StreamResult::Ok { response: StreamResponse::Batch(done) } => {
                &mut done.result.replication_index
            }
            _ => continue,
        };
        *index = lsn.map(|lsn| lsn.0);
    }
    let body = match endpoint {
        Endpoint::Pipeline => {
            serde_json::to_vec(&PipelineRespBody { baton, base_url: None, results })
        }
        Endpoint::Cursor => cursor::lines(baton, results),
    };
    Answered {
        body: body.expect("results are plain JSON").into(),
        lsn,
        has_saved: reply.has_saved,
        home,
    }
}

/// Keeps long work off the threads that serve requests.
async fn off_thread_if<T: Send + 'static>(
    is_long: bool,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if !is_long {
        return work();
    }
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        // The runtime is shutting down, and this request ends with it.
        Err(_) => std::future::pending().await,
    }
}

/// Refuses a request for `path` that does not reach its route.
pub async fn refuse_at(path: &str, body: Body, error: Error) -> Response {
    match path.strip_prefix("/v1/volumes/").and_then(|rest| rest.split('/').nth(1)) {
        Some("sql" | "v2" | "v3") => refuse_unread(path.trim_end_matches('/'), body, error).await,
        _ => Refusal(error).into_response(),
    }
}

fn refuse(failure: Failure) -> Response {
    let body = error_body(&failure);
    let (mut parts, _) = Refusal(failure.error).into_response().into_parts();
    parts.headers.remove(header::CONTENT_LENGTH);
    (parts, Json(body)).into_response()
}

/// An error as on every route, with the `code` that libSQL's clients show.
fn error_body(Failure { error, code, message }: &Failure) -> serde_json::Value {
    let mut body = match error {
        // Some clients show only `error`, and a conflict would be run again.
        Error::Identical { lsn, .. } => serde_json::json!({"error": "already_saved", "lsn": lsn}),
        _ => error::body(error),
    };
    (body["code"], body["message"]) = (code.as_str().into(), message.as_str().into());
    body
}
