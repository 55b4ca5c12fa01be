//! Named consumers.

use std::{collections::BTreeMap, convert::Infallible, iter::once};

use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, body::Body};
use fencepost_consumers::{CURSORS_MAX, CheckedCursors, Heartbeat, Page};
use fencepost_core::{Cursor, Lsn, Share, VolumeName};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Answer;
use super::request::{self, Params};
use crate::api::{Caller, Consumer};

/// With room to spare, so that a few cursors too many get the error that names their limit.
const VALUES_MAX: usize = 2 * CURSORS_MAX;

/// What a list that is being sent counts as: the heads, and the consumers in its buffers.
const LIST_BYTES: usize = 4 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SaveBody {
    cursors: BTreeMap<VolumeName, CursorBody>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HeartbeatBody {
    worker: String,
    #[serde(default)]
    cursors: BTreeMap<VolumeName, CursorBody>,
    /// Shares whose shards the worker may still be handling.
    #[serde(default)]
    holds: Vec<String>,
    #[serde(default)]
    leaves: bool,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "a cursor is an LSN, or a string of the form LSN-CHECKSUM")]
enum CursorBody {
    Lsn(Lsn),
    Text(String),
}

impl CursorBody {
    fn parse(self) -> fencepost_core::Result<Cursor> {
        match self {
            Self::Lsn(lsn) => Ok(lsn.into()),
            Self::Text(text) => text.parse(),
        }
    }
}

/// The list is sent one consumer at a time, as the client takes it.
pub async fn list(Extension(caller): Extension<Caller>, mut params: Params) -> Answer<Response> {
    let page = page(&mut params)?;
    params.finish()?;
    let survey = caller.consumers(None, page).await?;
    let end = survey.next_page().map_or("]}".into(), |it| format!(r#"],"next":"{it}"}}"#));
    let entries = survey.enumerate().map(|(index, consumer)| {
        let entry = serde_json::to_string(&consumer).expect("a consumer is plain JSON");
        if index == 0 { entry } else { format!(",{entry}") }
    });
    let parts = once(r#"{"consumers":["#.into()).chain(entries).chain(once(end));
    let ticket = caller.admit_stream(LIST_BYTES)?;
    let body = stream::iter(parts).map(move |part| {
        let _counted = &ticket;
        Ok::<_, Infallible>(part)
    });
    Ok(([(header::CONTENT_TYPE, "application/json")], Body::from_stream(body)).into_response())
}

#[derive(Serialize)]
pub struct One {
    #[serde(flatten)]
    consumer: Consumer,
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<VolumeName>,
}

pub async fn one(Extension(caller): Extension<Caller>, mut params: Params) -> Answer<Json<One>> {
    let (page, name) = (page(&mut params)?, name(params)?);
    let mut survey = caller.consumers(Some(&name), page).await?;
    let consumer = survey.next().unwrap_or(Consumer { name, ..Consumer::default() });
    Ok(Json(One { consumer, next: survey.next_page() }))
}

fn page(params: &mut Params) -> fencepost_core::Result<Page> {
    Ok(Page::new(&params.or_default::<String>("after")?, params.or_default("limit")?))
}

pub async fn save(
    Extension(caller): Extension<Caller>,
    params: Params,
    body: Body,
) -> Answer<Json<Value>> {
    let name = name(params)?;
    caller.grant().may_steer(&name)?;
    let (SaveBody { cursors }, _hold) = request::json(&caller, body, VALUES_MAX).await?;
    caller.save_cursors(&name, parse(cursors)?, true).await?;
    Ok(Json(json!({"saved": true})))
}

pub async fn heartbeat(
    Extension(caller): Extension<Caller>,
    params: Params,
    body: Body,
) -> Answer<Json<Value>> {
    let name = name(params)?;
    caller.grant().may_steer(&name)?;
    let (HeartbeatBody { worker, cursors, holds, leaves }, _hold) =
        request::json(&caller, body, VALUES_MAX).await?;
    let holds = holds.iter().try_fold(0, |all, text| text.parse().map(|Share(one)| all | one))?;
    let heartbeat = Heartbeat { worker, holds: (!leaves).then_some(Share(holds)) };
    let share = caller.heartbeat(&name, parse(cursors)?, heartbeat).await?;
    Ok(Json(json!({"share": share.to_string()})))
}

fn parse(cursors: BTreeMap<VolumeName, CursorBody>) -> fencepost_core::Result<CheckedCursors> {
    cursors.into_iter().map(|(volume, cursor)| Ok((volume, cursor.parse()?))).collect()
}

pub async fn remove(Extension(caller): Extension<Caller>, params: Params) -> Answer<Json<Value>> {
    Ok(Json(json!({"removed": caller.remove_consumer(&name(params)?).await?})))
}

pub async fn confirm(Extension(caller): Extension<Caller>, params: Params) -> Answer<Json<Value>> {
    caller.confirm_consumers(Some(&name(params)?)).await?;
    Ok(Json(json!({"confirmed": true})))
}

fn name(params: Params) -> fencepost_core::Result<String> {
    let name = params.path("consumer")?;
    params.finish().map(|()| name)
}
