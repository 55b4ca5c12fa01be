//! `GET /v1/volumes/V/status`: why a volume may be slow.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use axum::{Extension, Json, extract::State};
use bytes::Bytes;
use fencepost_core::{Error, Lsn, Timestamp, VolumeName};
use fencepost_service::{Activity, At};
use fencepost_sql::costs::{self, Cost};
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
    #[serde(flatten)]
    pub activity: Activity,
    pub statements: Vec<Cost>,
    pub silent: Vec<String>,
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

pub async fn costs_for_peer(question: Bytes) -> Bytes {
    let costs = postcard::from_bytes(&question).map(|volume| costs::of(&volume));
    postcard::to_stdvec(&costs.unwrap_or_default()).expect("costs are plain data").into()
}

impl Sql {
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

        let (mut statements, mut silent) = (costs::of(&volume), Vec::new());
        let others = activity.homes.iter().chain(&activity.writers).chain(&activity.turn_holders);
        let others = BTreeSet::from_iter(others.filter(|node| **node != self.address));
        let asked = Vec::from_iter(others.iter().map(|node| self.costs_at(node, &volume)));
        for (node, costs) in others.into_iter().zip(join_all(asked).await) {
            silent.extend(costs.is_none().then(|| node.clone()));
            costs.into_iter().flatten().for_each(|cost| costs::add(&mut statements, cost));
        }
        let (page_count, sequencer) = (head.page_count, lane.map(|lane| lane.sequencer));
        Ok(Diagnosis {
            volume,
            head: head.lsn,
            page_count,
            commits_per_s,
            sequencer,
            activity,
            statements,
            silent,
        })
    }

    async fn costs_at(&self, node: &str, volume: &VolumeName) -> Option<Vec<Cost>> {
        let question = postcard::to_stdvec(volume).ok()?.into();
        let answer = self.network.post(COSTS_ROUTE, node, question, PEER_TIME_MAX);
        postcard::from_bytes(&timeout(PEER_TIME_MAX, answer).await.ok()?.ok()?).ok()
    }
}
