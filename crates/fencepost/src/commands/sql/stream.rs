//! One stream of SQL over HTTP, through the first node that can be reached.

use std::time::Duration;

use anyhow::{Context, bail};
use fencepost::{ErrorKind, VolumeName};
use fencepost_sql::hrana::{
    self, Batch, PipelineReqBody, PipelineRespBody, Stmt, StmtResult, StreamRequest,
    StreamResponse, StreamResult,
};

use crate::commands::connect::{Connect, Refusal};

/// A node answers within 10 s of getting the request.
pub const PATIENCE: Duration = Duration::from_secs(20);

pub struct Stream {
    http: reqwest::Client,
    nodes: Vec<String>,
    volume: VolumeName,
    baton: Option<String>,
    pub is_in_transaction: bool,
    /// Whether the baton is of a transaction in which a whole request has failed.
    must_roll_back: bool,
}

impl Stream {
    pub fn new(connect: &Connect, volume: &VolumeName) -> anyhow::Result<Self> {
        Ok(Self::over(connect.http(PATIENCE)?, connect.urls()?, volume.clone()))
    }

    /// Many streams can share the connections of one `http`.
    pub fn over(http: reqwest::Client, nodes: Vec<String>, volume: VolumeName) -> Self {
        Self { http, nodes, volume, baton: None, is_in_transaction: false, must_roll_back: false }
    }

    /// For a node that accepts connections, but does not serve.
    pub fn prefer_next_node(&mut self) {
        self.nodes.rotate_left(1);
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
        let unknown = |cause| {
            let advice = "the node's answer was lost, so the statements may or may not be saved";
            let message = format!("{advice}: {:#}", anyhow::Error::from(cause));
            Refusal { code: "outcome_unknown".into(), message }
        };
        let mut failures = Vec::new();
        for node in &self.nodes {
            let url = format!("{node}/v1/volumes/{}/sql/v3/pipeline", self.volume);
            let response = match self.http.post(url).json(&request).send().await {
                Err(error) if error.is_connect() => {
                    failures.push(format!("{:#}", anyhow::Error::from(error)));
                    continue;
                }
                response => response.map_err(unknown)?,
            };
            let (status, body) = (response.status(), response.bytes().await.map_err(unknown)?);
            if !status.is_success() {
                return Err(refusal(&serde_json::from_slice(&body).unwrap_or_default()));
            }
            let answer: PipelineRespBody =
                serde_json::from_slice(&body).context("that is no node's answer; check --node")?;
            (self.baton, self.must_roll_back) = (answer.baton, false);
            return Ok(answer.results);
        }
        let why = format!("no node can be reached ({}); check --node", failures.join("; "));
        Err(fencepost::Error::from(ErrorKind::Unavailable(why)).into())
    }
}

fn up_to_error(result: hrana::BatchResult) -> (Vec<StmtResult>, Option<hrana::Error>) {
    let error = result.step_errors.into_iter().flatten().next();
    (result.step_results.into_iter().flatten().collect(), error)
}

fn refusal(body: &serde_json::Value) -> anyhow::Error {
    let message = body["message"].as_str().unwrap_or("that is no node's answer; check --node");
    let code = body["error"].as_str().unwrap_or("invalid");
    Refusal { code: code.into(), message: message.into() }.into()
}
