//! `GET /v1/volumes/V/status`: why a volume may be slow. An operator can end a transaction that it lists.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use axum::{Extension, Json, extract::State};
use bytes::Bytes;
use fencepost_core::{Error, Lsn, Timestamp, VolumeName};
use fencepost_service::{Activity, At};
use fencepost_sql::costs::{self, Cost};
use fencepost_sql::{Ended, OpenTransaction};
use fencepost_wire::encoding::Added;
use futures::future::{OptionFuture, join_all};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::Sql;
use crate::api::{Caller, since};
use crate::http::{Answer, request::Params};
use crate::peer::COSTS_ROUTE;

const RATE_SPAN_US: u64 = 10_000_000;
pub(super) const PEER_TIME_MAX: Duration = Duration::from_secs(1);

/// One volume, as its sequencer and the nodes that run its SQL see it.
#[derive(Serialize, Deserialize)]
#[allow(missing_docs, reason = "the manual explains them")]
pub struct Diagnosis {
    pub volume: VolumeName,
    pub head: Lsn,
    pub page_count: u32,
    pub commits_per_s: Option<f64>,
    pub sequencer: Option<String>,
    pub homes: Vec<String>,
    pub writers: Vec<String>,
    pub turn_holders: Vec<String>,
    pub waiting: usize,
    pub statements: Vec<Cost>,
    pub silent: Vec<String>,
    #[serde(default)]
    pub transactions: Vec<OpenTransaction>,
}

/// One volume, as one node sees it.
#[derive(Default, Serialize, Deserialize)]
struct NodeReport {
    statements: Vec<Cost>,
    /// The transactions that wait there for the volume's turn.
    waiting: Added<usize>,
    transactions: Added<Vec<OpenTransaction>>,
    ended: Added<Option<Ended>>,
}

/// Asks a node for its report.
#[derive(Serialize, Deserialize)]
struct Question {
    volume: VolumeName,
    /// The id of a transaction to end first.
    end: Added<Option<String>>,
}

pub async fn report(
    State(sql): State<Arc<Sql>>,
    Extension(caller): Extension<Caller>,
    params: Params,
) -> Answer<Json<Diagnosis>> {
    let volume = params.volume()?;
    params.finish().and(observe(&caller))?;
    Ok(Json(since(Instant::now(), sql.diagnose(&caller, volume)).await?))
}

/// `DELETE /v1/volumes/V/transactions/ID`.
pub async fn end_transaction(
    State(sql): State<Arc<Sql>>,
    Extension(caller): Extension<Caller>,
    params: Params,
) -> Answer<Json<serde_json::Value>> {
    let (volume, id) = (params.volume()?, params.in_path("id").unwrap_or_default().to_owned());
    params.finish().and(observe(&caller)).and(caller.grant().may_steer_all())?;
    let question = Question { volume, end: Added(Some(id.clone())) };
    let (_, reports) = since(Instant::now(), sql.ask_around(&question)).await?;
    let silent = reports.iter().find(|(_, report)| report.is_none());
    let ended = reports.iter().find_map(|(_, report)| report.as_ref()?.ended.0);
    let ended = ended.ok_or_else(|| match silent {
        Some((node, _)) => Error::Unavailable(format!("{node} may have it, and gave no answer")),
        None => Error::Invalid(format!("no transaction {id:?} is open on {}", question.volume)),
    })?;
    Ok(Json(serde_json::json!({ "ended": ended })))
}

fn observe(caller: &Caller) -> Result<(), Error> {
    caller.observe().map(drop).map_err(|error| match error {
        Error::Forbidden(why) => {
            Error::Forbidden(format!("a volume's status needs a token for --all, and {why}"))
        }
        error => error,
    })
}

impl Sql {
    pub async fn report_to_peer(self: Arc<Self>, question: Bytes) -> Bytes {
        let report = match postcard::from_bytes(&question) {
            Ok(question) => self.answer_here(&question).await,
            Err(_) => Some(NodeReport::default()),
        };
        // The peer takes what it cannot decode for silence.
        let encode = |it| postcard::to_stdvec(&it).expect("a report is plain data");
        report.map(encode).unwrap_or_default().into()
    }

    async fn diagnose(&self, caller: &Caller, volume: VolumeName) -> Result<Diagnosis, Error> {
        let head = caller.head(&volume, At::Head).await?;
        let question = Question { volume: volume.clone(), end: Added(None) };
        let (activity, reports) = self.ask_around(&question).await?;
        let now_us = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let start = At::Time(Timestamp(now_us.saturating_sub(RATE_SPAN_US)));
        let commits_per_s = match caller.head(&volume, start).await {
            Err(Error::Expired { .. }) => None,
            start => {
                Some(head.lsn.0.saturating_sub(start?.lsn.0) as f64 * 1e6 / RATE_SPAN_US as f64)
            }
        };
        let mut lanes = self.service.status().lanes.into_iter();
        let lane = lanes.find(|lane| lane.shard_numbers.contains(&volume.shard()));

        let Activity { homes, writers, turn_holders, mut waiting, waiting_nodes } = activity;
        let (mut statements, mut silent, mut transactions) = (Vec::new(), Vec::new(), Vec::new());
        for (node, report) in reports {
            let Some(report) = report else {
                silent.push(node);
                continue;
            };
            transactions.extend(report.transactions.0);
            report.statements.into_iter().for_each(|cost| costs::add(&mut statements, cost));
            // The sequencer has counted one for all that wait on a node which asks it for a turn.
            let counted = usize::from(waiting_nodes.0.contains(&node));
            waiting += report.waiting.0.saturating_sub(counted);
        }
        transactions.sort_by_key(|it| std::cmp::Reverse(it.age_ms));
        let (page_count, sequencer) = (head.page_count, lane.map(|lane| lane.sequencer));
        Ok(Diagnosis {
            volume,
            head: head.lsn,
            page_count,
            commits_per_s,
            sequencer,
            homes,
            writers,
            turn_holders,
            waiting,
            statements,
            silent,
            transactions,
        })
    }

    /// Asks this node, and those that the sequencer knows to be at work on the volume.
    async fn ask_around(
        &self,
        question: &Question,
    ) -> Result<(Activity, Vec<(String, Option<NodeReport>)>), Error> {
        let activity = self.service.homes().map(|it| it.activity(&question.volume));
        let activity = OptionFuture::from(activity).await.transpose()?.unwrap_or_default();
        let Activity { homes, writers, turn_holders, waiting_nodes, .. } = &activity;
        let nodes = [homes, writers, turn_holders, &waiting_nodes.0].into_iter().flatten();
        let nodes = BTreeSet::from_iter(nodes.chain([&self.address]).cloned());
        let reports =
            join_all(Vec::from_iter(nodes.iter().map(|it| self.report_of(it, question)))).await;
        Ok((activity, nodes.into_iter().zip(reports).collect()))
    }

    /// With `None` it has the transaction to end, but could not keep its client from replaying it.
    async fn answer_here(&self, Question { volume, end }: &Question) -> Option<NodeReport> {
        if let Some(id) = &end.0 {
            let mut open = self.runner.open_transactions(volume).into_iter();
            let found = open.find(|it| it.id.eq_ignore_ascii_case(id.trim()));
            if let Some(number) = found.and_then(|it| it.number) {
                self.forbid_replay(number).await.ok()?;
            }
        }
        Some(NodeReport {
            ended: Added(end.0.as_ref().and_then(|id| self.runner.end_transaction(volume, id))),
            statements: costs::of(volume),
            waiting: Added(self.service.waiting(volume)),
            transactions: Added(self.runner.open_transactions(volume)),
        })
    }

    async fn report_of(&self, node: &str, question: &Question) -> Option<NodeReport> {
        if node == self.address {
            return self.answer_here(question).await;
        }
        let question = postcard::to_stdvec(question).ok()?.into();
        let answer = self.network.post(COSTS_ROUTE, node, question, PEER_TIME_MAX);
        postcard::from_bytes(&timeout(PEER_TIME_MAX, answer).await.ok()?.ok()?).ok()
    }
}
