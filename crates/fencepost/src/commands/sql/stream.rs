//! One stream of SQL over HTTP, through the first node that can be reached.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};

use anyhow::{bail, ensure};
use fencepost::{At, ErrorKind, VolumeName};
use fencepost_sql::hrana::{
    self, Batch, PipelineReqBody, PipelineRespBody, Stmt, StmtResult, StreamRequest,
    StreamResponse, StreamResult,
};
use reqwest::Response;

use crate::commands::connect::{Connect, Refusal};

/// A node answers within 10 s of getting the request.
const PATIENCE: Duration = Duration::from_secs(20);
const TEXT_STATEMENTS_MAX: usize = 100;

/// What streams share: the connections, and which node to try first.
pub struct Nodes {
    http: reqwest::Client,
    urls: Vec<String>,
    preferred: AtomicUsize,
}

impl Nodes {
    pub fn new(connect: &Connect) -> anyhow::Result<Arc<Self>> {
        let (http, urls) = (connect.http(PATIENCE)?, connect.urls()?);
        Ok(Arc::new(Self { http, urls, preferred: AtomicUsize::new(0) }))
    }

    /// For each node, the same with that one tried first.
    pub fn each_first(&self) -> Vec<Arc<Self>> {
        let Self { http, urls, .. } = self;
        let nodes =
            |first: usize| Self { http: http.clone(), urls: urls.clone(), preferred: first.into() };
        (0..urls.len()).map(|first| nodes(first).into()).collect()
    }
}

pub struct Stream {
    nodes: Arc<Nodes>,
    /// The volume, and any past state, as a part of a URL.
    place: String,
    /// Whether the last answer was of LSN 0.
    pub has_read_nothing: bool,
    baton: Option<String>,
    pub is_in_transaction: bool,
    /// Whether the baton is of a transaction in which a whole request has failed.
    must_roll_back: bool,
}

impl Stream {
    pub fn new(nodes: Arc<Nodes>, volume: VolumeName) -> Self {
        Self {
            nodes,
            place: volume.to_string(),
            has_read_nothing: false,
            baton: None,
            is_in_transaction: false,
            must_roll_back: false,
        }
    }

    pub fn at(self, at: At) -> Self {
        let place = match at {
            At::Head => return self,
            At::Lsn(lsn) => format!("{}/at/{lsn}", self.place),
            At::Time(time) => format!("{}/at/{time}", self.place),
        };
        Self { place, ..self }
    }

    pub fn node_count(&self) -> usize {
        self.nodes.urls.len()
    }

    /// Like [`Stream::batch`], in a request that also closes the stream. So a transaction that
    /// fails is rolled back at once.
    pub async fn once(
        &mut self,
        statements: impl IntoIterator<Item = Stmt>,
    ) -> anyhow::Result<(Vec<StmtResult>, Option<hrana::Error>)> {
        let batch =
            StreamRequest::Batch(hrana::BatchStreamReq { batch: Batch::from_iter(statements) });
        let close = StreamRequest::Close(hrana::CloseStreamReq {});
        match self.send(vec![batch, close]).await?.into_iter().next() {
            Some(StreamResult::Ok { response: StreamResponse::Batch(batch) }) => {
                Ok(up_to_error(batch.result))
            }
            _ => bail!("that is no node's answer; check --node"),
        }
    }

    /// Like [`Stream::once`], for more statements than a batch holds. Gives only the error.
    ///
    /// They go in short texts, since a node takes long to cut up a long one. Texts have no
    /// conditions, so each starts by releasing a savepoint that only the end of the last one makes.
    pub async fn once_as_text(
        &mut self,
        statements: &[String],
    ) -> anyhow::Result<Option<hrana::Error>> {
        let (pieces, mut requests) = (statements.chunks(TEXT_STATEMENTS_MAX), Vec::new());
        let count = pieces.len();
        for (at, piece) in pieces.enumerate() {
            let first = (at > 0).then(|| format!("RELEASE fencepost_{at}"));
            let last = (at + 1 < count).then(|| format!("SAVEPOINT fencepost_{}", at + 1));
            let all = first.iter().chain(piece).chain(&last);
            let sql = Some(Vec::from_iter(all.map(String::as_str)).join("\n;"));
            requests.push(StreamRequest::Sequence(hrana::SequenceStreamReq {
                sql,
                ..Default::default()
            }));
        }
        requests.push(StreamRequest::Close(hrana::CloseStreamReq {}));
        let results = self.send(requests).await?;
        ensure!(results.len() > count, "that is no node's answer; check --node");
        Ok(results.into_iter().find_map(|result| match result {
            StreamResult::Error { error } => Some(error),
            _ => None,
        }))
    }

    /// Runs statements up to the first that fails. Gives their results, and its error.
    pub async fn batch(
        &mut self,
        statements: Vec<String>,
    ) -> anyhow::Result<(Vec<StmtResult>, Option<hrana::Error>)> {
        self.recover().await?;
        let batch = statements.into_iter().map(|sql| Stmt::new(sql, true)).collect();
        let batch = StreamRequest::Batch(hrana::BatchStreamReq { batch });
        let autocommit = StreamRequest::GetAutocommit(hrana::GetAutocommitStreamReq {});
        let Ok(
            [
                StreamResult::Ok {
                    response: StreamResponse::Batch(hrana::BatchStreamResp { result }),
                },
                StreamResult::Ok { response: StreamResponse::GetAutocommit(state) },
            ],
        ) = <[_; 2]>::try_from(self.send(vec![batch, autocommit]).await?)
        else {
            bail!("that is no node's answer; check --node");
        };
        self.is_in_transaction = !state.is_autocommit;
        Ok(up_to_error(result))
    }

    /// Rolls back a transaction that has failed. The stream keeps its settings. Gives the error that
    /// says if the transaction's results were void.
    pub async fn recover(&mut self) -> anyhow::Result<Option<hrana::Error>> {
        if !self.must_roll_back {
            return Ok(None);
        }
        let stmt = Stmt::new("ROLLBACK", false);
        let result =
            self.send(vec![StreamRequest::Execute(hrana::ExecuteStreamReq { stmt })]).await?.pop();
        Ok(match result {
            Some(StreamResult::Error { error }) => Some(error),
            _ => None,
        })
    }

    /// Rolls back a transaction that is open.
    pub async fn close(&mut self) -> anyhow::Result<()> {
        if self.is_in_transaction {
            self.send(vec![StreamRequest::Close(hrana::CloseStreamReq {})]).await?;
        }
        Ok(())
    }

    /// A failure ends the open transaction.
    async fn send(&mut self, requests: Vec<StreamRequest>) -> anyhow::Result<Vec<StreamResult>> {
        let request = PipelineReqBody { baton: self.baton.clone(), requests };
        self.must_roll_back |= std::mem::take(&mut self.is_in_transaction);
        let (Nodes { http, urls, preferred }, mut failures) = (&*self.nodes, Vec::new());
        let first = preferred.load(Relaxed);
        for at in (first..urls.len()).chain(0..first) {
            let url = format!("{}/v1/volumes/{}/sql/v3/pipeline", urls[at], self.place);
            let answer = match http.post(url).json(&request).send().await {
                Err(error) if error.is_connect() => {
                    failures.push(format!("{:#}", anyhow::Error::from(error)));
                    continue;
                }
                response => {
                    let lsn =
                        response.as_ref().ok().and_then(|it| it.headers().get("fencepost-lsn"));
                    self.has_read_nothing = lsn.is_some_and(|lsn| lsn == "0");
                    answer(response, &mut self.baton).await
                }
            };
            if answer.as_ref().is_err_and(|refusal| may_pass(&refusal.code)) {
                // Of all the streams that meet one failure, only the first moves on.
                _ = preferred.compare_exchange(first, (at + 1) % urls.len(), Relaxed, Relaxed);
            }
            let answer = answer?;
            (self.baton, self.must_roll_back) = (answer.baton, false);
            return Ok(answer.results);
        }
        let why = format!("no node can be reached ({}); check --node", failures.join("; "));
        Err(fencepost::Error::from(ErrorKind::Unavailable(why)).into())
    }
}

/// Whether an error with this code may pass by itself, or through another node.
pub fn may_pass(code: &str) -> bool {
    ["outcome_unknown", "unavailable", "overloaded"].contains(&code)
}

fn up_to_error(result: hrana::BatchResult) -> (Vec<StmtResult>, Option<hrana::Error>) {
    let error = result.step_errors.into_iter().flatten().next();
    (result.step_results.into_iter().flatten().collect(), error)
}

/// Once a request may have left, only a node can say that it saved nothing. A proxy may answer in
/// the place of a node that has done the work, unless it turns the request itself down.
///
/// On a stream that goes on, a refusal comes with the status 200 and the next `baton`.
async fn answer(
    response: reqwest::Result<Response>,
    baton: &mut Option<String>,
) -> Result<PipelineRespBody, Refusal> {
    let unknown = |cause: &str| Refusal {
        code: "outcome_unknown".into(),
        message: format!(
            "the node's answer was lost, so the statements may or may not be saved: {cause}"
        ),
    };
    let lost = |error| unknown(&format!("{:#}", anyhow::Error::from(error)));
    let response = response.map_err(lost)?;
    let (status, body) = (response.status(), response.bytes().await.map_err(lost)?);
    let foreign = format!("{status} is no node's answer; check --node");
    let Outline { error: code, message, baton: next } =
        serde_json::from_slice(&body).unwrap_or_default();
    if status.is_success() && code.is_none() {
        return serde_json::from_slice(&body).map_err(|_| unknown(&foreign));
    }
    match (status.as_u16(), code.as_deref()) {
        (200, Some(_)) => *baton = next,
        (500, Some("damaged")) | (503, Some("unavailable")) | (504, Some("outcome_unknown")) => {}
        // Proxies also give these two when a connection times out or ends.
        (408 | 499, _) => return Err(unknown(&foreign)),
        (400..500, _) => {}
        _ => return Err(unknown(&foreign)),
    }
    Err(Refusal { code: code.unwrap_or("invalid".into()), message: message.unwrap_or(foreign) })
}

/// What tells a refusal from an answer.
#[derive(Default, serde::Deserialize)]
struct Outline {
    error: Option<String>,
    message: Option<String>,
    baton: Option<String>,
}
