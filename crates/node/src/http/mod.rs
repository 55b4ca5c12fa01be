//! The HTTP face.

mod commits;
mod consumers;
mod error;
mod event_source;
mod feed;
mod linger;
mod reads;
mod request;
mod sql;
mod status;
mod turns;

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, Uri};
use axum::routing::{get, post};
use axum::{Router, middleware, response::IntoResponse};
use fencepost_core::Error;
use tokio::time::Instant;

use crate::api;
use crate::bounds::{Priority, Starts};
pub use error::{Answer, Refusal};
pub use event_source::EventSource;
pub use linger::Lingering;
pub use sql::{Door, Sql, Usual, diagnosis, goes_on, refuse_at, suits_loop};

/// The LSN of the snapshot that an answer shows.
const LSN_HEADER: &str = "fencepost-lsn";

pub fn router(sql: Arc<Sql>, starts: Arc<Starts>) -> Router {
    let start = middleware::from_fn_with_state(starts, admit);
    Router::new()
        .route("/v1/consumers", get(consumers::list))
        .route(
            "/v1/consumers/{consumer}",
            get(consumers::one).post(consumers::save).delete(consumers::remove),
        )
        .route("/v1/consumers/{consumer}/heartbeat", post(consumers::heartbeat))
        .route("/v1/consumers/{consumer}/confirm", post(consumers::confirm))
        .route("/v1/feed", get(feed::many))
        .route("/v1/volumes", get(reads::list))
        .route(
            "/v1/volumes/{volume}",
            get(reads::head).route_layer(start.clone()).delete(commits::delete),
        )
        .route("/v1/volumes/{volume}/pages", get(reads::pages).route_layer(start.clone()))
        .route("/v1/volumes/{volume}/pages/{page}", get(reads::page).route_layer(start.clone()))
        .route("/v1/volumes/{volume}/export", get(reads::export))
        .route("/v1/volumes/{volume}/diff", get(reads::diff))
        .route("/v1/volumes/{volume}/commits", get(reads::log).post(commits::commit))
        .route("/v1/volumes/{volume}/restore", post(commits::restore))
        .route("/v1/volumes/{volume}/fork", post(commits::fork))
        .route("/v1/volumes/{volume}/feed", get(feed::one))
        .route("/v1/volumes/{volume}/turns", post(turns::take).route_layer(start))
        .with_state(turns::Turns::default())
        .merge(status::router())
        .merge(sql::router(sql))
        .fallback(async |method: Method, uri: Uri| no_route(StatusCode::NOT_FOUND, &method, &uri))
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            no_route(StatusCode::METHOD_NOT_ALLOWED, &method, &uri)
        })
}

/// For routes that commit nothing. A read at an LSN belongs to work that has started, and passes.
async fn admit(
    State(starts): State<Arc<Starts>>,
    request: Request,
    next: middleware::Next,
) -> Answer {
    let query = request.uri().query().unwrap_or_default();
    if query.split('&').any(|pair| pair.starts_with("lsn=")) {
        return Ok(next.run(request).await);
    }
    let answer = async {
        starts.admit(Priority::New, sql::volume_in(request.uri())).await?;
        Ok(next.run(request).await)
    };
    Ok(api::since(Instant::now(), answer).await?)
}

fn no_route(status: StatusCode, method: &Method, uri: &Uri) -> impl IntoResponse + use<> {
    let route = request::clip(&format!("{method} {}", uri.path()));
    let message = format!("there is no route {route}; volumes are under /v1/volumes");
    (status, Refusal(Error::Invalid(message)))
}
