//! Feeds as server-sent events.

use std::{
    collections::BTreeMap, convert::Infallible, fmt::Write as _, mem::replace, str::FromStr,
};

use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, body::Body};
use fencepost_core::{Commit, CommitId, Cursor, Error, Lsn, Result, VolumeName};
use fencepost_rows::Tables;
use fencepost_service::Follow;
use futures::stream::{BoxStream, StreamExt};
use serde::Serialize;
use serde_json::json;

use super::Answer;
use super::event_source::{EVENT_STREAM, LAST_EVENT_ID, error_event};
use super::request::{self, Params};
use crate::api::{Caller, Detail, Part, RowOptions, RowPart, Snapshots, Step, Wanted};

/// In a feed with `parts`, an event takes no more of its commit once it has this much.
const PART_BYTES: usize = 1 << 20;

/// A commit without its pages.
#[derive(Serialize)]
pub struct Summary<'a> {
    volume: &'a VolumeName,
    lsn: Lsn,
    id: &'a CommitId,
    note: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    author: Option<&'a str>,
    time: String,
    page_count: u32,
    checksum: String,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    deleted: bool,
}

impl<'a> Summary<'a> {
    pub fn new(volume: &'a VolumeName, commit: &'a Commit) -> Self {
        let (Commit { head, id, .. }, note) = (commit, commit.attributes.note());
        let (time, checksum) = (head.time.to_string(), head.checksum.to_string());
        let (lsn, page_count, deleted) = (head.lsn, head.page_count, head.deleted);
        let author = commit.attributes.author();
        Self { volume, lsn, id, note, author, time, page_count, checksum, deleted }
    }
}

/// `NAME` or `NAME:CURSOR`.
struct Start(VolumeName, Option<Cursor>);

impl FromStr for Start {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match text.split_once(':') {
            Some((name, cursor)) => Self(name.parse()?, Some(cursor.parse()?)),
            None => Self(text.parse()?, None),
        })
    }
}

pub async fn one(
    Extension(caller): Extension<Caller>,
    mut params: Params,
    headers: HeaderMap,
) -> Answer {
    let (volume, mut after) = (params.volume()?, params.optional("after")?);
    let wanted @ Wanted { detail, .. } = wanted(&mut params)?;
    let has_parts = params.flag("parts")?;
    params.finish()?;
    // Some clients forget their last id unless each stream states one. They would skip commits.
    let announce = after.is_none();
    if let Some(id) = headers.get(LAST_EVENT_ID).filter(|id| !id.is_empty()) {
        after = Some(request::parse("Last-Event-ID", &String::from_utf8_lossy(id.as_bytes()))?);
    }
    let follow = Follow { cursors: vec![(volume, after)], ..Follow::default() };
    let encoder = Encoder { single: true, announce, detail, has_parts, ..Encoder::default() };
    Ok(respond(encoder, caller.follow(follow, None, wanted).await?))
}

pub async fn many(
    Extension(caller): Extension<Caller>,
    mut params: Params,
    headers: HeaderMap,
) -> Answer {
    let follow = Follow {
        cursors: params
            .list("volume")?
            .into_iter()
            .map(|Start(name, cursor)| (name, cursor))
            .collect(),
        prefix: params.optional("prefix")?,
        prefix_from_head: params.flag("from_head")?,
        start_at_head: params.flag("start_at_head")?,
        share: params.optional("share")?,
        partial: params.flag("partial")?,
        ..Follow::default()
    };
    let consumer: Option<String> = params.optional("consumer")?;
    let wanted @ Wanted { detail, .. } = wanted(&mut params)?;
    let has_parts = params.flag("parts")?;
    params.finish()?;
    // A client that reconnects by itself would repeat or skip commits unawares.
    if headers.contains_key(LAST_EVENT_ID) && consumer.is_none() {
        let why = "one Last-Event-ID cannot resume many volumes; give each as volume=NAME:LSN";
        return Err(Error::Invalid(why.into()).into());
    }
    // The consumer's cursors went back with the bucket, so only this id can show a lost history.
    let last_id = headers.get(LAST_EVENT_ID).and_then(|id| id.to_str().ok()?.parse().ok());
    if let Some(Start(volume, Some(cursor))) = last_id {
        caller.check_cursor(&volume, cursor).await?;
    }
    let encoder = Encoder { announce: true, detail, has_parts, ..Encoder::default() };
    Ok(respond(encoder, caller.follow(follow, consumer.as_deref(), wanted).await?))
}

fn wanted(params: &mut Params) -> Result<Wanted> {
    let (rows, tables) = (params.flag("rows")?, params.list::<String>("table")?);
    fencepost_core::check_tables(&tables)?;
    let (of_all, restates) = (params.flag("snapshot")?, params.flag("restate")?);
    let rows = (rows || of_all || restates || !tables.is_empty()).then(|| RowOptions {
        tables: Tables::named(&tables).restating(restates),
        reports_troubles: true,
        // A commit's events come in a row.
        interleaves: false,
        snapshots: Snapshots { of_all, ..Snapshots::default() },
        sends_protobuf: false,
    });
    Ok(Wanted { detail: detail(params)?, rows })
}

fn detail(params: &mut Params) -> Result<Detail> {
    match (params.flag("pages")?, params.flag("changes")?) {
        (false, false) => Ok(Detail::Numbers),
        (false, true) => Ok(Detail::Changes),
        (true, false) => Ok(Detail::Pages),
        (true, true) => Err(Error::Invalid("ask for `pages` or for `changes`, not both".into())),
    }
}

fn respond(mut encoder: Encoder, mut batches: BoxStream<'static, Vec<Step>>) -> Response {
    let chunks = async_stream::stream! {
        while let Some(steps) = batches.next().await {
            steps.into_iter().for_each(|step| encoder.step(step));
            yield std::mem::take(&mut encoder.text);
        }
        if let Some((volume, Cursor { lsn: head, .. })) = encoder.last.take() {
            encoder.step(Step::Failed(Error::NoSuchVolume { volume, head }));
            yield encoder.text;
        }
    };
    let headers = [
        (header::CONTENT_TYPE.as_str(), EVENT_STREAM),
        // Or nginx holds events back.
        ("x-accel-buffering", "no"),
    ];
    (headers, Body::from_stream(chunks.map(Ok::<_, Infallible>))).into_response()
}

/// Writes events piece by piece, since one can be gigabytes long.
#[derive(Default)]
struct Encoder {
    text: String,
    /// Whether an event's id is a bare cursor, from which the feed can resume.
    single: bool,
    /// Whether the client needs to be told where delivery starts.
    announce: bool,
    detail: Detail,
    /// Whether a large commit comes as several events.
    has_parts: bool,
    open: Option<Open>,
    /// The last cursor reached. A feed that ends without failing ends at a deletion.
    last: Option<(VolumeName, Cursor)>,
}

/// A commit whose event is unfinished.
struct Open {
    id_before: String,
    has_entries: bool,
    has_rows: bool,
    /// How many events of this commit came before.
    part: usize,
    bytes: usize,
}

impl Encoder {
    fn step(&mut self, step: Step) {
        match step {
            Step::Started(cursors, _) => self.started(&cursors),
            Step::Part(part) => self.part(part),
            // A comment would end the line of an unfinished event.
            Step::Heartbeat if self.open.is_some() => self.text.push(' '),
            Step::Heartbeat => self.text.push_str(": heartbeat\n\n"),
            Step::Failed(cause) => {
                self.last = None;
                self.abort();
                self.text.push_str(&error_event(&cause));
            }
            Step::Trouble(volume, cause) => {
                self.abort();
                let mut data = json!(super::error::body(&cause));
                data["volume"] = json!(volume);
                let _ = write!(self.text, "event: trouble\ndata: {data}\n\n");
            }
        }
    }

    /// An event's last `event` line counts, so this takes back half a commit.
    fn abort(&mut self) {
        if let Some(open) = self.open.take() {
            let _ = write!(self.text, "\nevent: aborted\nid: {}\n\n", open.id_before);
        }
    }

    fn started(&mut self, cursors: &[(VolumeName, Cursor)]) {
        self.last = cursors.first().cloned();
        if !self.announce {
            return self.text.push_str(": started\n\n");
        }
        let id = match cursors {
            [(_, cursor)] if self.single => cursor.to_string(),
            _ => "started".into(),
        };
        let cursors: BTreeMap<_, _> = cursors.iter().map(|(name, at)| (name, at.lsn)).collect();
        let data = json!({"cursors": cursors});
        let _ = write!(self.text, "event: started\nid: {id}\ndata: {data}\n\n");
    }

    fn part(&mut self, part: Part) {
        if let Some(full) = self.open.take_if(|open| self.has_parts && open.bytes >= PART_BYTES) {
            // With the id of the commit before, a client that resumes gets all parts again.
            let pages = if part.rows.is_some() { ",\"pages\":[]" } else { "" };
            let _ = write!(self.text, "]{pages},\"more\":true}}\nid: {}\n\n", full.id_before);
            self.open(&part, full.part + 1, full.has_rows);
        } else if self.open.is_none() {
            self.open(&part, 0, part.rows.is_some());
        }
        let start = self.text.len();
        part.rows.as_deref().inspect(|rows| self.rows(rows));
        for page in part.numbers().iter() {
            self.entry(page);
            self.text.push('}');
        }
        for write in part.writes() {
            self.entry(write.page);
            if self.detail == Detail::Changes {
                let _ = write!(self.text, ",\"offset\":{}", write.offset);
            }
            self.text.push_str(",\"data\":\"");
            base64_simd::STANDARD.encode_append(write.data, &mut self.text);
            self.text.push_str("\"}");
        }
        self.open.iter_mut().for_each(|open| open.bytes += self.text.len() - start);
        if !part.more {
            // The id comes last. Some clients keep an id as soon as they have read its line, and
            // would resume after a commit whose data a broken connection took from them.
            let cursor = part.commit.head.into();
            let id = self.id(&part.volume, cursor);
            let _ = write!(self.text, "]}}\nid: {id}\n\n");
            (self.open, self.last) = (None, Some((part.volume, cursor)));
        }
    }

    fn id(&self, volume: &VolumeName, cursor: Cursor) -> String {
        if self.single { cursor.to_string() } else { format!("{volume}:{cursor}") }
    }

    fn open(&mut self, Part { volume, commit, rows, .. }: &Part, part: usize, has_rows: bool) {
        let reached = self.last.as_ref().filter(|(last, _)| last == volume);
        let before = match reached {
            _ if commit.attributes.is_snapshot() => Cursor::default(),
            Some((_, cursor)) => *cursor,
            None => commit.lsn().previous().into(),
        };
        let id_before = self.id(volume, before);
        let summary = serde_json::to_string(&Summary::new(volume, commit));
        let summary = summary.expect("a summary is text and numbers");
        let unclosed = &summary[..summary.len() - 1];
        let _ = write!(self.text, "event: commit\ndata: {unclosed},");
        if part > 0 {
            let _ = write!(self.text, "\"part\":{part},");
        }
        if let Some(rows) = rows.as_deref().map(RowPart::rows) {
            if let Some(origin) = rows.origin {
                let _ = write!(self.text, "\"origin\":{},", json!(origin));
            }
            if !rows.schema.is_empty() {
                let _ = write!(self.text, "\"schema\":{},", json!(rows.schema));
            }
        }
        self.text.push_str(match rows {
            Some(_) => "\"rows\":[",
            None if has_rows => "\"rows\":[],\"pages\":[",
            None => "\"pages\":[",
        });
        self.open = Some(Open { id_before, has_entries: false, has_rows, part, bytes: 0 });
    }

    fn rows(&mut self, part: &RowPart) {
        if !part.rows().rows.is_empty() {
            let encode = || serde_json::to_string(&part.rows().rows).expect("names are text");
            let (comma, list) = (self.comma(), part.json.get_or_init(encode));
            self.text.extend([comma, &list[1..list.len() - 1]]);
        }
        if let Some(open) = self.open.as_mut().filter(|_| part.is_last) {
            self.text.push_str("],\"pages\":[");
            open.has_entries = false;
        }
    }

    /// What goes before the next entry of the open list.
    fn comma(&mut self) -> &'static str {
        let follows = self.open.as_mut().is_some_and(|open| replace(&mut open.has_entries, true));
        if follows { "," } else { "" }
    }

    fn entry(&mut self, page: u32) {
        let comma = self.comma();
        let _ = write!(self.text, "{comma}{{\"page\":{page}");
    }
}
