//! The routes for operators.

use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, get};
use axum::{Extension, Json, Router};

use super::{Answer, request::Params};
use crate::{api::Caller, observe::PAGE_FILES, observe::Report};

const SAMPLES_DEFAULT: usize = 10;
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// The page runs nothing and loads nothing but this node's own files.
const PAGE_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

pub fn router() -> Router {
    let routes = Router::new().route("/v1/status", get(report)).route("/metrics", get(metrics));
    PAGE_FILES
        .iter()
        .fold(routes, |routes, &(path, kind, text)| routes.route(path, file(kind, text)))
}

async fn report(Extension(caller): Extension<Caller>, mut params: Params) -> Answer<Json<Report>> {
    let samples = params.optional("samples")?.unwrap_or(SAMPLES_DEFAULT);
    params.finish()?;
    Ok(Json(caller.observe()?.report(samples).await))
}

async fn metrics(Extension(caller): Extension<Caller>) -> Answer {
    let text = caller.metrics().await?;
    Ok(([(header::CONTENT_TYPE, OPEN_METRICS)], text).into_response())
}

fn file(kind: &'static str, text: &'static str) -> MethodRouter {
    get(async move |Extension(caller): Extension<Caller>| -> Answer {
        caller.observe()?;
        let headers =
            [(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, PAGE_POLICY)];
        Ok((headers, text).into_response())
    })
}
