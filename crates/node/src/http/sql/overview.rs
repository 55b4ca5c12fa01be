//! `GET /v1/status/volumes`: the slowest and the blocked volumes, from every node.

use std::sync::Arc;

use axum::{Extension, Json, extract::State};
use bytes::Bytes;
use fencepost_sql::overview::Overview;
use futures::future::join_all;
use serde::Serialize;
use tokio::time::timeout;

use super::{Sql, diagnosis::PEER_TIME_MAX};
use crate::http::{Answer, request::Params};
use crate::{api::Caller, peer::OVERVIEW_ROUTE};

#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    overview: Overview,
    /// The nodes that gave no answer, so that their volumes may be missing.
    silent: Vec<String>,
}

pub async fn report(
    State(sql): State<Arc<Sql>>,
    Extension(caller): Extension<Caller>,
    params: Params,
) -> Answer<Json<Report>> {
    params.finish()?;
    caller.observe()?;
    let members = sql.service.status().members.into_iter().map(|member| member.address);
    let others = Vec::from_iter(members.filter(|node| *node != sql.address));
    let answers = join_all(Vec::from_iter(others.iter().map(|node| sql.overview_of(node)))).await;
    let silent = others.iter().zip(&answers).filter(|(_, answer)| answer.is_none());
    let silent = silent.map(|(node, _)| node.clone()).collect();
    let overview = Overview::of_nodes(answers.into_iter().flatten().chain([sql.overview()]));
    Ok(Json(Report { overview, silent }))
}

impl Sql {
    pub fn overview_for_peer(&self) -> Bytes {
        // JSON, so that the next release can add fields.
        serde_json::to_vec(&self.overview()).expect("an overview is plain data").into()
    }

    fn overview(&self) -> Overview {
        self.runner.overview(|volume| self.service.waiting(volume))
    }

    async fn overview_of(&self, node: &str) -> Option<Overview> {
        let answer = self.network.post(OVERVIEW_ROUTE, node, Bytes::new(), PEER_TIME_MAX);
        serde_json::from_slice(&timeout(PEER_TIME_MAX, answer).await.ok()?.ok()?).ok()
    }
}
