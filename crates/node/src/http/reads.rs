//! Requests that change nothing.

use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, body::Body};
use fencepost_core::{Error, Head, Lsn, PAGE_BYTES, PageNo, PageSet, VolumeName};
use futures::TryStreamExt;
use serde::Serialize;

use super::{Answer, LSN_HEADER, feed::Summary, request::Params};
use crate::api::Caller;

#[derive(Serialize)]
pub struct State {
    name: VolumeName,
    head: Lsn,
    page_count: u32,
    checksum: String,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    deleted: bool,
}

#[derive(Serialize)]
pub struct Volumes {
    volumes: Vec<State>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<VolumeName>,
    #[serde(skip_serializing_if = "Option::is_none")]
    damage: Option<serde_json::Value>,
}

#[derive(Serialize)]
struct Log<'a> {
    commits: Vec<LogEntry<'a>>,
}

#[derive(Serialize)]
struct LogEntry<'a> {
    #[serde(flatten)]
    summary: Summary<'a>,
    runs: PageSet,
}

#[derive(Serialize)]
pub struct Difference {
    from: State,
    to: State,
    runs: PageSet,
}

pub async fn list(
    Extension(caller): Extension<Caller>,
    mut params: Params,
) -> Answer<Json<Volumes>> {
    let (prefix, after): (String, String) =
        (params.or_default("prefix")?, params.or_default("after")?);
    let (limit, partial) = (params.or_default("limit")?, params.flag("partial")?);
    params.finish()?;
    let (listing, damage) = caller.list(&prefix, &after, limit, partial).await?;
    let volumes = listing.volumes.iter().map(|(name, head)| state(name, head)).collect();
    Ok(Json(Volumes {
        volumes,
        next: listing.next,
        damage: damage.as_ref().map(super::error::body),
    }))
}

pub async fn head(Extension(caller): Extension<Caller>, mut params: Params) -> Answer<Json<State>> {
    let (volume, at) = (params.volume()?, params.at()?);
    params.finish()?;
    Ok(Json(state(&volume, &caller.head(&volume, at).await?)))
}

pub async fn page(Extension(caller): Extension<Caller>, params: Params) -> Answer {
    // A number too large for any volume is still only a page that is not there.
    let page = PageNo::try_from(params.path::<u64>("page")?).unwrap_or(PageNo::MAX);
    read(caller, params, vec![page]).await
}

pub async fn pages(Extension(caller): Extension<Caller>, mut params: Params) -> Answer {
    let pages = params.list("page")?;
    if pages.is_empty() {
        return Err(Error::Invalid("name the pages to read, as in ?page=3,9".into()).into());
    }
    read(caller, params, pages).await
}

async fn read(caller: Caller, mut params: Params, pages: Vec<PageNo>) -> Answer {
    let (volume, at) = (params.volume()?, params.at()?);
    params.finish()?;
    let (head, pages) = caller.read(&volume, at, &pages).await?;
    Ok(raw(head.lsn, pages.len(), pages.concat().into()))
}

pub async fn export(Extension(caller): Extension<Caller>, mut params: Params) -> Answer {
    let (volume, at) = (params.volume()?, params.at()?);
    params.finish()?;
    let (head, batches) = caller.export(&volume, at).await?;
    let body = Body::from_stream(batches.map_ok(|pages| pages.concat()));
    Ok(raw(head.lsn, head.page_count as usize, body))
}

pub async fn log(Extension(caller): Extension<Caller>, mut params: Params) -> Answer {
    let (volume, after) = (params.volume()?, Lsn(params.or_default("after")?));
    let limit = params.or_default("limit")?;
    params.finish()?;
    let commits = caller.log(&volume, after, limit).await?;
    let entries = commits.iter().map(|commit| LogEntry {
        summary: Summary::new(&volume, commit),
        runs: commit.changes.pages(),
    });
    Ok(Json(Log { commits: entries.collect() }).into_response())
}

pub async fn diff(
    Extension(caller): Extension<Caller>,
    mut params: Params,
) -> Answer<Json<Difference>> {
    let (volume, from, to) = (params.volume()?, params.required("from")?, params.required("to")?);
    params.finish()?;
    let diff = caller.diff(&volume, Lsn(from), Lsn(to)).await?;
    let (from, to) = (state(&volume, &diff.from), state(&volume, &diff.to));
    Ok(Json(Difference { from, to, runs: diff.pages }))
}

fn state(volume: &VolumeName, head: &Head) -> State {
    let Head { lsn, page_count, checksum, deleted, .. } = *head;
    State { name: volume.clone(), head: lsn, page_count, checksum: checksum.to_string(), deleted }
}

/// The length lets a client tell a stream that failed from one that ended.
fn raw(lsn: Lsn, page_count: usize, body: Body) -> Response {
    let headers = [
        (CONTENT_TYPE.as_str(), "application/octet-stream".into()),
        (CONTENT_LENGTH.as_str(), (page_count * PAGE_BYTES).to_string()),
        (LSN_HEADER, lsn.to_string()),
    ];
    (headers, body).into_response()
}
