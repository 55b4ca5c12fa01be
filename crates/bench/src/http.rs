//! The HTTP interface, as an application without a client library uses it.

use std::time::Duration;

use base64::{Engine, prelude::BASE64_STANDARD};
use fencepost_client::Event;
use fencepost_core::{
    Checksum, Error, Head, Lsn, PAGE_BYTES, Page, PageNo, PageSet, Proposal, Result, VolumeName,
    Write,
};
use futures::{StreamExt, TryStreamExt};
use reqwest::{RequestBuilder, Response, header, redirect, retry};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::json;
use tokio_util::codec::{FramedRead, LinesCodec};
use tokio_util::io::StreamReader;

use crate::ledger::Events;

/// A node answers within 10 s, and its feeds' heartbeats come sooner.
const SILENCE_MAX: Duration = Duration::from_secs(12);

#[derive(Clone)]
pub struct Http(reqwest::Client);

#[derive(Deserialize)]
struct Failure {
    error: String,
    message: String,
    #[serde(default)]
    head: Lsn,
}

impl From<Failure> for Error {
    fn from(Failure { error, message, head }: Failure) -> Self {
        match error.as_str() {
            "conflict" => Self::Conflict { head },
            "overloaded" => Self::Overloaded(message),
            "unavailable" => Self::Unavailable(message),
            "outcome_unknown" => Self::OutcomeUnknown { id: unknown_id() },
            "damaged" => Self::damaged("named in the message", message),
            _ => Self::Invalid(format!("{error}: {message}")),
        }
    }
}

#[derive(Deserialize)]
struct Saved {
    lsn: Lsn,
}

#[derive(Deserialize)]
struct FeedCommit {
    volume: VolumeName,
    lsn: Lsn,
    id: String,
    note: Option<String>,
    time: String,
    page_count: u32,
    checksum: String,
    pages: Vec<FeedPage>,
}

#[derive(Deserialize)]
struct FeedPage {
    page: PageNo,
    data: String,
}

impl Http {
    pub fn new(access: &fencepost_client::Options) -> anyhow::Result<Self> {
        Self::waiting(access, None)
    }

    /// It may bear a longer silence than usual.
    pub fn waiting(
        access: &fencepost_client::Options,
        patience: Option<Duration>,
    ) -> anyhow::Result<Self> {
        let patience = patience.unwrap_or_default().max(SILENCE_MAX);
        let mut builder = reqwest::Client::builder().no_proxy().read_timeout(patience);
        // Either would copy each request.
        builder = builder.redirect(redirect::Policy::none()).retry(retry::never());
        if let Some(token) = &access.token {
            let mut bearer = header::HeaderValue::try_from(format!("Bearer {}", token.trim()))?;
            bearer.set_sensitive(true);
            builder =
                builder.default_headers([(header::AUTHORIZATION, bearer)].into_iter().collect());
        }
        if let Some(file) = &access.ca_file {
            builder = builder
                .tls_certs_only(reqwest::Certificate::from_pem_bundle(&std::fs::read(file)?)?);
        }
        Ok(Self(builder.connect_timeout(SILENCE_MAX).build()?))
    }

    pub fn post(&self, url: url::Url) -> RequestBuilder {
        self.0.post(url)
    }

    pub async fn json<T: DeserializeOwned>(&self, url: &str) -> anyhow::Result<T> {
        Ok(self.0.get(url).send().await?.error_for_status()?.json().await?)
    }

    /// The values of some series in a node's metrics, each named as `name{label="value"}`. One that the
    /// node lacks has counted nothing.
    pub async fn metrics(&self, node: &str, series: &[String]) -> anyhow::Result<Vec<f64>> {
        let reply = self.0.get(format!("{node}/metrics")).send().await?.error_for_status()?;
        let text = reply.text().await?;
        let value = |series: &String| text.lines().find_map(|line| line.strip_prefix(series));
        series
            .iter()
            .map(|it| Ok(value(it).map_or(Ok(0.0), |value| value.trim().parse())?))
            .collect()
    }

    /// One page, with its snapshot's LSN.
    pub async fn page(
        &self,
        node: &str,
        volume: &VolumeName,
        page: PageNo,
        at: Option<Lsn>,
    ) -> Result<(Lsn, Page)> {
        let query = at.map(|lsn| format!("?lsn={lsn}")).unwrap_or_default();
        let url = format!("{node}/v1/volumes/{volume}/pages/{page}{query}");
        let reply = send(self.0.get(url), unreachable).await?;
        let lsn =
            reply.headers().get("fencepost-lsn").and_then(|lsn| lsn.to_str().ok()?.parse().ok());
        let content = reply.bytes().await.map_err(unreachable)?;
        let lsn = lsn.filter(|_| content.len() == PAGE_BYTES);
        Ok((Lsn(lsn.ok_or_else(|| malformed("a page with its Fencepost-Lsn"))?), content))
    }

    /// Waits for a turn. Gives its token, and these pages as they are in it.
    pub async fn turn(
        &self,
        node: &str,
        volume: &VolumeName,
        pages: &[PageNo],
        shows_unsaved: bool,
    ) -> Result<(String, Vec<Page>)> {
        let list = Vec::from_iter(pages.iter().map(PageNo::to_string)).join(",");
        let unsaved = if shows_unsaved { "&unsaved=1" } else { "" };
        let url = format!("{node}/v1/volumes/{volume}/turns?page={list}{unsaved}");
        let reply = send(self.0.post(url), unreachable).await?;
        let token = reply.headers().get("fencepost-turn").and_then(|token| token.to_str().ok());
        let (token, content) = (token.map(String::from), reply.bytes().await.map_err(unreachable)?);
        let token = token.filter(|_| content.len() == pages.len() * PAGE_BYTES);
        let pages = content.chunks(PAGE_BYTES).map(|page| content.slice_ref(page)).collect();
        Ok((token.ok_or_else(|| malformed("pages with their Fencepost-Turn"))?, pages))
    }

    /// Sends a commit once. A turn takes the place of its base.
    pub async fn commit(&self, node: &str, proposal: &Proposal, turn: Option<&str>) -> Result<Lsn> {
        let write = |write: &Write| {
            let data = BASE64_STANDARD.encode(&write.data);
            json!({"page": write.page, "offset": write.offset, "data": data})
        };
        let body = json!({
            "id": proposal.id,
            "base": turn.is_none().then_some(proposal.base.lsn),
            "turn": turn,
            "reads": proposal.reads.iter().flat_map(PageSet::iter).collect::<Vec<_>>(),
            "writes": proposal.changes.inline_shared().map(|it| write(&it)).collect::<Vec<_>>(),
        });
        let request = self.0.post(format!("{node}/v1/volumes/{}/commits", proposal.volume));
        let unknown = |_| Error::OutcomeUnknown { id: proposal.id.clone() };
        let reply = send(request.json(&body), unknown).await?;
        Ok(reply.json::<Saved>().await.map_err(unknown)?.lsn)
    }

    /// A volume's commits, with whole pages.
    pub async fn follow(&self, node: &str, volume: &VolumeName, after: Lsn) -> Result<Events> {
        let url = format!("{node}/v1/volumes/{volume}/feed?after={after}&pages=true");
        let bytes = send(self.0.get(url), unreachable).await?.bytes_stream();
        let lines = FramedRead::new(
            StreamReader::new(bytes.map_err(std::io::Error::other)),
            LinesCodec::new(),
        );
        let events = lines.map_err(unreachable).try_filter_map(|line| {
            std::future::ready(line.strip_prefix("data:").map(event).transpose())
        });
        let cut = futures::stream::iter([Err(unreachable("the feed was closed"))]);
        Ok(events.chain(cut).boxed())
    }
}

async fn send(
    request: RequestBuilder,
    broken: impl Fn(reqwest::Error) -> Error,
) -> Result<Response> {
    let reply = request.send().await.map_err(&broken)?;
    if reply.status().is_success() {
        return Ok(reply);
    }
    Err(reply.json::<Failure>().await.map_err(broken)?.into())
}

fn event(data: &str) -> Result<Event> {
    let commit: FeedCommit = serde_json::from_str(data).map_err(|cause| {
        serde_json::from_str::<Failure>(data).map_or_else(|_| unreachable(cause), Error::from)
    })?;
    let checksum =
        u128::from_str_radix(&commit.checksum, 16).map_err(|_| malformed("a checksum"))?;
    let page = |FeedPage { page, data }: FeedPage| {
        let content = BASE64_STANDARD.decode(data).map_err(|_| malformed("base64"))?;
        Ok(Write::whole(page, content.into()))
    };
    Ok(Event {
        volume: commit.volume,
        head: Head {
            lsn: commit.lsn,
            page_count: commit.page_count,
            checksum: Checksum(checksum.to_be_bytes()),
            time: commit.time.parse()?,
            deleted: false,
        },
        id: commit.id,
        note: commit.note.unwrap_or_default(),
        author: None,
        pages: PageSet::default(),
        writes: commit.pages.into_iter().map(page).collect::<Result<_>>()?,
        rows: Default::default(),
        more: false,
    })
}

fn unreachable(cause: impl ToString) -> Error {
    Error::Unavailable(cause.to_string())
}

fn malformed(expected: &str) -> Error {
    Error::Invalid(format!("the node's answer lacks {expected}"))
}

fn unknown_id() -> fencepost_core::CommitId {
    fencepost_core::CommitId::from_random(0)
}
