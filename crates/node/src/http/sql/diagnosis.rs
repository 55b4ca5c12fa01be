//! `GET /v1/volumes/V/status`: why a volume may be slow.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use axum::{Extension, Json, extract::State};
use bytes::Bytes;
use fencepost_core::{Error, Lsn, Timestamp, VolumeName};
use fencepost_service::{Activity, At, Service};
use fencepost_sql::costs::{self, Cost};
use fencepost_wire::encoding::Added;
use futures::future::{OptionFuture, join_all};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::Sql;
use crate::api::{Caller, since};
use crate::http::{Answer, request::Params};
use crate::peer::COSTS_ROUTE;

const RATE_SPAN_US: u64 = 10_000_000;
const PEER_TIME_MAX: Duration = Duration::from_secs(1);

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
}

/// One volume, as one node sees it.
#[derive(Default, Serialize, Deserialize)]
struct NodeReport {
    statements: Vec<Cost>,
    /// The transactions that wait there for the volume's turn.
    waiting: Added<usize>,
}

impl NodeReport {
    fn of(service: &dyn Service, volume: &VolumeName) -> Self {
        Self { statements: costs::of(volume), waiting: Added(service.waiting(volume)) }
    }
}

pub async fn report(
    State(sql): State<Arc<Sql>>,
    Extension(caller): Extension<Caller>,
    params: Params,
) -> Answer<Json<Diagnosis>> {
    let volume = params.volume()?;
    params.finish().and(caller.observe()).map_err(|error| match error {
        Error::Forbidden(why) => {
            Error::Forbidden(format!("a volume's status needs a token for --all, and {why}"))
        }
        error => error,
    })?;
    Ok(Json(since(Instant::now(), sql.diagnose(&caller, volume)).await?))
}

impl Sql {
    pub async fn report_to_peer(self: Arc<Self>, question: Bytes) -> Bytes {
        let report = postcard::from_bytes(&question).map(|it| NodeReport::of(&*self.service, &it));
        postcard::to_stdvec(&report.unwrap_or_default()).expect("a report is plain data").into()
    }

    async fn diagnose(&self, caller: &Caller, volume: VolumeName) -> Result<Diagnosis, Error> {
        let head = caller.head(&volume, At::Head).await?;
        let activity = OptionFuture::from(self.service.homes().map(|it| it.activity(&volume)));
        let activity = activity.await.transpose()?.unwrap_or_default();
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
        let nodes = [&homes, &writers, &turn_holders, &waiting_nodes.0].into_iter().flatten();
        let nodes = BTreeSet::from_iter(nodes.chain([&self.address]));
        let asked = Vec::from_iter(nodes.iter().map(|node| self.report_of(node, &volume)));
        let (mut statements, mut silent) = (Vec::new(), Vec::new());
        for (node, report) in nodes.into_iter().zip(join_all(asked).await) {
            let Some(report) = report else {
                silent.push(node.clone());
                continue;
            };
            report.statements.into_iter().for_each(|cost| costs::add(&mut statements, cost));
            // The sequencer has counted one for all that wait on a node which asks it for a turn.
            let counted = usize::from(waiting_nodes.0.contains(node));
            waiting += report.waiting.0.saturating_sub(counted);
        }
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
        })
    }

    async fn report_of(&self, node: &str, volume: &VolumeName) -> Option<NodeReport> {
        if node == self.address {
            return Some(NodeReport::of(&*self.service, volume));
        }
        let question = postcard::to_stdvec(volume).ok()?.into();
        let answer = self.network.post(COSTS_ROUTE, node, question, PEER_TIME_MAX);
        postcard::from_bytes(&timeout(PEER_TIME_MAX, answer).await.ok()?.ok()?).ok()
    }
}
