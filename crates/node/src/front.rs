//! Sends each request to the face that it is meant for, once it has passed the gate.

use std::{sync::Arc, time::Duration};

use axum::http::{HeaderValue, StatusCode, Uri, header, request};
use axum::response::{IntoResponse, Response};
use axum::{Router, body::Body, extract::Request};
use fencepost_access::{Gate, Keys, Tls};
use fencepost_bucket::{Store, set_near_loop, yield_loop};
use fencepost_consumers::Consumers;
use fencepost_core::{Error, Result};
use fencepost_proto::status_of;
use fencepost_service::{Peer, Service};
use futures::future::join;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use crate::api::{Caller, Node};
use crate::bounds::{Budgets, Client, Starts};
use crate::{frames, grpc, http, observe::Observer, peer};

/// How long a node that is about to stop waits for open transactions. Each may keep its locks for 5 s.
const IDLE_WAIT_MAX: Duration = Duration::from_millis(5500);

/// What a [`Server`](crate::Server) needs in order to serve.
pub struct Parts {
    /// The engine, for clients.
    pub service: Arc<dyn Service>,
    /// The engine, for other nodes.
    pub peer: Arc<dyn Peer>,
    /// The bucket.
    pub store: Store,
    /// What this node advertises. With `https://`, it refuses requests without TLS.
    pub address: String,
    /// The store's keys.
    pub keys: Keys,
    /// This node's certificates.
    pub tls: Tls,
    /// Who may come in.
    pub gate: Arc<Gate>,
    /// Which nodes use the same bucket.
    pub membership: Arc<peer::Membership>,
    /// See [`Consumers::spilling_past`].
    pub spills_past: Option<usize>,
}

pub struct Front {
    pub parts: Parts,
    node: Arc<Node>,
    door: http::Door,
    http: Router,
    sql: Arc<http::Sql>,
    grpc: grpc::Service,
}

impl Front {
    pub fn new(parts: Parts, budgets: &Budgets, stopping: CancellationToken) -> Self {
        let Parts { service, store, address, keys, tls, membership, .. } = &parts;
        let network =
            peer::PeerNetwork::new(address.clone(), keys.clone(), tls.clone(), membership.clone());
        let peers = peer::Savers { network, service: service.clone() };
        let consumers =
            Consumers::within(store.clone(), budgets.all_consumers()).among(Arc::new(peers));
        let consumers = parts.spills_past.into_iter().fold(consumers, Consumers::spilling_past);
        // If this fails, the first consumer's request tries again.
        let early = consumers.clone();
        store.host().detach(async move { drop(early.unconfirmed().await) });
        let observer = Observer::new(
            service.clone(),
            store.clone(),
            consumers,
            tls.clone(),
            membership.clone(),
        );
        let starts = Starts::new(store.host().clone(), budgets);
        let node =
            Arc::new(Node::new(service.clone(), observer, budgets, starts.clone(), stopping));
        let sql = http::Sql::new(&parts, budgets, starts.clone(), node.attach());
        Self {
            parts,
            node,
            door: http::Door::new(starts.clone()),
            http: http::router(sql.clone(), starts),
            sql,
            grpc: grpc::Service::new(),
        }
    }

    pub async fn drain(&self, notice: Duration) {
        self.sql.stop_hosting();
        self.node.observer.readiness.withdraw(notice).await;
        self.node.turns.close();
        _ = timeout(IDLE_WAIT_MAX, join(self.node.turns.wait(), self.sql.await_idle())).await;
    }

    /// It leaves the `body` of a request that it refuses.
    async fn route(
        &self,
        mut head: request::Parts,
        body: &mut Body,
        client: &Arc<Client>,
        is_grpc: bool,
    ) -> Result<Response> {
        let Parts { address, keys, gate, .. } = &self.parts;
        trim_final_slash(&mut head.uri);
        let path = head.uri.path();
        // Load balancers have no token, so these give no cause: it would name the store.
        if path == "/readyz"
            && let Some(why) = self.node.observer.readiness.objection().await
        {
            return Ok((StatusCode::SERVICE_UNAVAILABLE, why).into_response());
        }
        if matches!(path, "/healthz" | "/readyz") {
            return Ok("ok\n".into_response());
        }
        if address.starts_with("https://") && !client.encrypted {
            return Err(Error::Forbidden(
                "this node demands TLS: use https://, and trust the certificate that \
                 `fencepost token --ca` prints"
                    .into(),
            ));
        }
        if path.starts_with(peer::ROUTES) {
            let request = Request::from_parts(head, std::mem::take(body));
            return peer::answer(&self.parts, self.node.clone(), self.sql.clone(), request).await;
        }
        let caller = Caller::new(self.node.clone(), gate.admit(keys, &head).await?, client.clone());
        if let Err(no_room) = client.seat.admit()
            && !Box::pin(http::goes_on(&head, body)).await
        {
            return Err(no_room);
        }
        if frames::is_asked_for(&head) {
            return frames::accept(caller, head, self.parts.store.host().clone());
        }
        if let Some(usual) = http::Usual::of(&head) {
            return Ok(usual.serve(self.sql.clone(), caller, std::mem::take(body)).await);
        }
        head.extensions.insert(caller);
        let request = Request::from_parts(head, std::mem::take(body));
        if is_grpc {
            return Ok(self.grpc.answer(request, client).await);
        }
        Ok(self.http.clone().oneshot(request).await.into_response())
    }
}

/// Answers one request. There is no front until the node has reached its store.
pub async fn answer(front: Option<&Front>, mut request: Request, client: &Arc<Client>) -> Response {
    set_near_loop(http::suits_loop(&request));
    yield_loop().await;
    if let Some(Front { door, node, .. }) = front.filter(|it| it.door.turns_away(&mut request)) {
        node.observer.failed(door.failure.error.code());
        return with_usual_headers(door.refuse(client).await);
    }
    let content_type = request.headers().get(header::CONTENT_TYPE);
    // A commit's body is JSON whatever its content type, so the type alone does not decide.
    let is_grpc = content_type
        .is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"))
        && !request.uri().path().starts_with("/v1/");
    let request = if is_grpc {
        request
    } else {
        request.map(|body| Body::new(http::Lingering(body, client.clone())))
    };
    let event_source = http::EventSource::behind(&request);
    let (uri, (head, mut unread)) = (request.uri().clone(), request.into_parts());
    let routed = match front {
        Some(front) => front.route(head, &mut unread, client, is_grpc).await,
        None => Err(Error::Unavailable("this node is waiting for its object store".into())),
    };
    let code = match &routed {
        Ok(response) => response.extensions().get().map(|http::Refusal(error)| error.code()),
        Err(error) => Some(error.code()),
    };
    if let Some((front, code)) = front.zip(code) {
        front.node.observer.failed(code);
    }
    let mut response = match routed {
        Ok(response) => response,
        Err(error) if is_grpc => status_of(error).into_http::<Body>(),
        Err(error) => http::refuse_at(uri.path(), unread, error).await,
    };
    if let Some(event_source) = event_source {
        response = event_source.adapt(response);
    }
    if is_grpc { response } else { with_usual_headers(response) }
}

fn with_usual_headers(mut response: Response) -> Response {
    let headers = response.headers_mut();
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

fn trim_final_slash(uri: &mut Uri) {
    let Some(path) = uri.path().strip_suffix('/').filter(|path| !path.is_empty()) else { return };
    let mut parts = uri.clone().into_parts();
    parts.path_and_query = format!("{path}?{}", uri.query().unwrap_or_default()).parse().ok();
    if let Ok(trimmed) = Uri::from_parts(parts) {
        *uri = trimmed;
    }
}
