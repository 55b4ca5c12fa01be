//! One stream of SQL over HTTP, through the first node that can be reached.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use fencepost_client::Token;
use fencepost_client::{At, ErrorKind, Options, Timestamp, VolumeName, node_urls};
use fencepost_dbfile::words::{starts_with, starts_with_any, tokens};
use fencepost_sql::hrana::{
    self, Batch, BatchCond, BatchStep, PipelineReqBody, PipelineRespBody, Stmt, StmtResult,
    StreamRequest, StreamResponse, StreamResult,
};
use futures::{FutureExt, future::select_ok};
use jiff::fmt::rfc2822::DateTimeParser;
use reqwest::{Response, header::DATE};

use crate::{CONNECT_TIME_MAX, Refusal, authorization, error_code, http_client};

/// A node answers within 10 s of getting the request.
const PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(250);
const TEXT_STATEMENTS_MAX: usize = 100;
const MAY_BE_SAVED: &str = ", so the statements may or may not be saved";

/// What streams share: the connections, and which node to try first.
pub struct Nodes {
    http: reqwest::Client,
    token: Token,
    urls: Vec<String>,
    preferred: AtomicUsize,
    /// For each node, whether it has answered the last request.
    is_alive: Arc<[AtomicBool]>,
    timeout: Duration,
    /// How many streams have done their work.
    ended: Arc<AtomicUsize>,
}

impl Nodes {
    /// Takes the nodes' URLs, with commas between. It sends no request.
    pub fn new(urls: &str, options: &Options) -> anyhow::Result<Arc<Self>> {
        let (http, urls) = (http_client(options, PATIENCE)?, node_urls(urls)?);
        let is_alive = urls.iter().map(|_| false.into()).collect();
        let timeout = options.timeout;
        Ok(Arc::new(Self {
            http,
            token: Token::new(options)?,
            urls,
            preferred: AtomicUsize::new(0),
            is_alive,
            timeout,
            ended: Arc::default(),
        }))
    }

    /// For each node, the same with that one tried first.
    pub fn each_first(&self) -> Vec<Arc<Self>> {
        let nodes = |first: usize| Self {
            http: self.http.clone(),
            token: self.token.clone(),
            urls: self.urls.clone(),
            preferred: first.into(),
            is_alive: self.is_alive.clone(),
            timeout: self.timeout,
            ended: self.ended.clone(),
        };
        (0..self.urls.len()).map(|first| nodes(first).into()).collect()
    }

    /// The time of day at the first node that answers, rounded down to a second.
    pub async fn time(&self) -> anyhow::Result<Timestamp> {
        let ask = |url| self.http.get(format!("{url}/healthz")).send().boxed();
        let (answer, _) = select_ok(self.urls.iter().map(ask)).await?;
        let date = answer.headers().get(DATE).context("that is no node's answer; check --node")?;
        let time = DateTimeParser::new().parse_timestamp(date.as_bytes())?;
        Ok(Timestamp(time.as_microsecond().try_into()?))
    }

    /// SQL that goes to a frozen node is in doubt. So while there is a choice, a node must first
    /// answer a request that changes nothing.
    async fn check_alive(&self, at: usize, url: &str) -> reqwest::Result<()> {
        if self.urls.len() > 1 && !self.is_alive[at].load(Relaxed) {
            self.http.get(url).timeout(CONNECT_TIME_MAX).send().await?.bytes().await?;
        }
        Ok(())
    }
}

/// The tries of one piece of work.
pub struct Tries {
    nodes: Arc<Nodes>,
    count: usize,
    first_failure: Option<Instant>,
    streams_ended: usize,
}

impl Tries {
    /// Follows a failure that [may pass](may_pass). Says whether to try again.
    pub async fn pause(&mut self, code: &str) -> bool {
        self.count += 1;
        // Nodes that are busy with this command's other volumes, and finish some, do not fail.
        let ended = self.nodes.ended.load(Relaxed);
        if std::mem::replace(&mut self.streams_ended, ended) != ended && code == "overloaded" {
            self.first_failure = None;
        }
        // One node that hangs can use up all the time, so each gets a try.
        let is_over = self.first_failure.get_or_insert_with(Instant::now).elapsed()
            >= self.nodes.timeout
            && self.count >= self.nodes.urls.len();
        if !is_over {
            tokio::time::sleep(PAUSE.mul_f64(rand::random_range(0.5..1.5))).await;
        }
        !is_over
    }
}

/// One volume's session, in which a transaction may span requests.
pub struct Stream {
    nodes: Arc<Nodes>,
    /// The volume, and any past state, as a part of a URL.
    place: String,
    baton: Option<String>,
    /// Whether the last answer left a transaction open.
    pub is_in_transaction: bool,
    /// Whether the baton is of a transaction in which a whole request has failed.
    must_roll_back: bool,
}

impl Stream {
    /// It sends no request.
    pub fn new(nodes: Arc<Nodes>, volume: VolumeName) -> Self {
        Self {
            nodes,
            place: volume.to_string(),
            baton: None,
            is_in_transaction: false,
            must_roll_back: false,
        }
    }

    /// A second session on the same volume.
    pub fn another(&self) -> Self {
        let (nodes, place) = (self.nodes.clone(), self.place.clone());
        Self { nodes, place, baton: None, is_in_transaction: false, must_roll_back: false }
    }

    /// The same on a past state, which it can only read.
    pub fn at(mut self, at: At) -> Self {
        self.place = match at {
            At::Head => return self,
            At::Lsn(lsn) => format!("{}/at/{lsn}", self.place),
            At::Time(time) => format!("{}/at/{time}", self.place),
        };
        self
    }

    /// Its volume's work has succeeded, which lets the others wait longer for their share.
    pub fn note_done(&self) {
        self.nodes.ended.fetch_add(1, Relaxed);
    }

    /// Starts to count the tries of a piece of work.
    pub fn tries(&self) -> Tries {
        Tries { nodes: self.nodes.clone(), count: 0, first_failure: None, streams_ended: 0 }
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

    /// Like [`Stream::once`] for statements that save nothing, which it sends again while nodes fail.
    pub async fn query(&mut self, queries: &[Stmt]) -> anyhow::Result<Vec<StmtResult>> {
        let mut tries = self.tries();
        loop {
            let error = match self.once(queries.iter().cloned()).await.map_err(of_a_read) {
                Ok((results, None)) => return Ok(results),
                Ok((_, Some(error))) => bail!(error.message),
                Err(error) => error,
            };
            if !(may_pass(error_code(&error)) && tries.pause(error_code(&error)).await) {
                return Err(error);
            }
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
        statements: impl Iterator<Item = &str>,
    ) -> anyhow::Result<(Vec<StmtResult>, Option<hrana::Error>)> {
        self.send_batch(statements.map(|sql| Stmt::new(sql, true)).collect()).await
    }

    /// The same, but a failure leaves no transaction open.
    pub async fn batch_or_roll_back(
        &mut self,
        statements: impl Iterator<Item = &str>,
    ) -> anyhow::Result<(Vec<StmtResult>, Option<hrana::Error>)> {
        let mut batch = Batch::from_iter(statements.map(|sql| Stmt::new(sql, true)));
        let cond = BatchCond::Ok { step: batch.steps.len().saturating_sub(1).try_into()? }.into();
        let stmt = Stmt::new("ROLLBACK", false);
        batch.steps.push(BatchStep { condition: Some(BatchCond::Not { cond }), stmt });
        self.send_batch(batch).await
    }

    async fn send_batch(
        &mut self,
        batch: Batch,
    ) -> anyhow::Result<(Vec<StmtResult>, Option<hrana::Error>)> {
        self.recover().await.map_err(of_a_read)?;
        let mut texts = batch.steps.iter().map(|step| step.stmt.sql.as_deref().unwrap_or_default());
        let only_reads = self.place.contains("/at/") || texts.all(is_query);
        let batch = StreamRequest::Batch(hrana::BatchStreamReq { batch });
        let autocommit = StreamRequest::GetAutocommit(hrana::GetAutocommitStreamReq {});
        // A node may run a read outside a transaction for minutes.
        let is_report = only_reads && !self.is_in_transaction;
        let patience = if is_report { PATIENCE.max(self.nodes.timeout) } else { PATIENCE };
        let sent = self.send_within(patience, vec![batch, autocommit]).await;
        let results = if only_reads { sent.map_err(of_a_read) } else { sent }?;
        let Ok(
            [
                StreamResult::Ok {
                    response: StreamResponse::Batch(hrana::BatchStreamResp { result }),
                },
                StreamResult::Ok { response: StreamResponse::GetAutocommit(state) },
            ],
        ) = <[_; 2]>::try_from(results)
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

    /// Closes the stream, so that the next request begins a new one, whatever its node answers.
    pub async fn abandon(&mut self) -> anyhow::Result<()> {
        let closed = self.close().await;
        (self.baton, self.must_roll_back) = (None, false);
        closed
    }

    /// A failure ends the open transaction.
    async fn send(&mut self, requests: Vec<StreamRequest>) -> anyhow::Result<Vec<StreamResult>> {
        self.send_within(PATIENCE, requests).await
    }

    async fn send_within(
        &mut self,
        patience: Duration,
        requests: Vec<StreamRequest>,
    ) -> anyhow::Result<Vec<StreamResult>> {
        let request = PipelineReqBody { baton: self.baton.clone(), requests };
        self.must_roll_back |= std::mem::take(&mut self.is_in_transaction);
        let (Nodes { http, urls, preferred, is_alive, .. }, mut failures) =
            (&*self.nodes, Vec::new());
        let first = preferred.load(Relaxed);
        for at in (first..urls.len()).chain(0..first) {
            let url = format!("{}/v1/volumes/{}/sql/v3", urls[at], self.place);
            let sent = async {
                self.nodes.check_alive(at, &url).await?;
                let post = http.post(format!("{url}/pipeline")).timeout(patience);
                match post.headers(authorization(&self.nodes.token)).json(&request).send().await {
                    Err(unsent) if unsent.is_connect() => Err(unsent),
                    response => Ok(response),
                }
            };
            let response = match sent.await {
                Ok(response) => response,
                Err(unsent) => {
                    failures.push(format!("{:#}", anyhow::Error::from(unsent)));
                    continue;
                }
            };
            is_alive[at].store(response.is_ok(), Relaxed);
            // Outside a transaction a refusal leaves the stream as it was.
            let mut unused = None;
            let baton = if self.must_roll_back { &mut self.baton } else { &mut unused };
            let answer = answer(response, baton).await;
            let has_failed = answer.as_ref().is_err_and(|refusal| may_pass(&refusal.code));
            // Of all the streams that meet one failure, only the first moves on.
            let next = (at + usize::from(has_failed)) % urls.len();
            _ = preferred.compare_exchange(first, next, Relaxed, Relaxed);
            let answer = answer?;
            (self.baton, self.must_roll_back) = (answer.baton, false);
            return Ok(answer.results);
        }
        let why = format!("no node can be reached ({}); check --node", failures.join("; "));
        Err(fencepost_client::Error::from(ErrorKind::Unavailable(why)).into())
    }
}

/// A request that can save nothing has no unknown outcome.
pub fn of_a_read(error: anyhow::Error) -> anyhow::Error {
    if error_code(&error) != "outcome_unknown" {
        return error;
    }
    let message = error.to_string().replace(MAY_BE_SAVED, "");
    Refusal { code: "unavailable".into(), message }.into()
}

fn is_query(sql: &str) -> bool {
    let is_among =
        |words: &[&str], word: &str| words.iter().any(|it| it.eq_ignore_ascii_case(word));
    let writes = || tokens(sql).any(|word| is_among(&["INTO", "UPDATE", "DELETE"], word));
    starts_with_any(sql, &["SELECT", "VALUES", "EXPLAIN"])
        || (starts_with(sql, &["WITH"]) && !writes())
}

/// Whether an error with this code may pass by itself, or through another node.
pub fn may_pass(code: &str) -> bool {
    ["outcome_unknown", "unavailable", "overloaded"].contains(&code)
}

fn up_to_error(result: hrana::BatchResult) -> (Vec<StmtResult>, Option<hrana::Error>) {
    let error = result.step_errors.into_iter().flatten().next();
    (result.step_results.into_iter().map_while(|it| it).collect(), error)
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
        message: format!("the node's answer was lost{MAY_BE_SAVED}: {cause}"),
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
