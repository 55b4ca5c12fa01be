//! `GET /v1/volumes/V/replay?baton=B`: whether a client may replay the transaction of a lost stream.
//!
//! A replay is a new transaction to a node. So nothing else would tell it that an operator has ended
//! the old one, or that the volume was deleted since that began.

use std::sync::Arc;

use axum::{Extension, Json, extract::State};
use fencepost_core::{Error, Lsn, Result, VolumeName};
use fencepost_service::At;
use fencepost_sql::{Baton, Number};
use serde::Serialize;
use tokio::{time::Instant, try_join};

use super::{Sql, baton};
use crate::api::{Caller, since};
use crate::http::{Answer, request::Params};

/// What stands against a replay.
#[derive(Default, Serialize)]
pub struct Objections {
    is_ended: bool,
    /// It is looked for only with `writes=true`.
    is_deleted: bool,
}

pub async fn check(
    State(sql): State<Arc<Sql>>,
    Extension(caller): Extension<Caller>,
    mut params: Params,
) -> Answer<Json<Objections>> {
    let volume = params.volume()?;
    let (text, writes) = (params.required::<String>("baton")?, params.flag("writes")?);
    params.finish().and(caller.grant().may_read(&volume))?;
    let (Baton::Held { number, .. }, _) = baton::open(&sql.keys, &text)? else {
        return Ok(Json(Objections::default()));
    };
    let is_ended = async { Ok(sql.store.get(&mark_key(number)).await?.is_some()) };
    let is_deleted = async { Ok(writes && sql.is_deleted_after(&volume, number.after()).await?) };
    let both = async { try_join!(is_ended, is_deleted) };
    let (is_ended, is_deleted) = since(Instant::now(), both).await?;
    Ok(Json(Objections { is_ended, is_deleted }))
}

impl Sql {
    /// The mark outlasts this node, and any node can read it.
    pub(super) async fn forbid_replay(&self, number: Number) -> Result<()> {
        let text = format!("Ended by an operator. {:016x}\n", self.store.host().random());
        self.store.create(&mark_key(number), text.into()).await.map(drop)
    }

    async fn is_deleted_after(&self, volume: &VolumeName, mut after: Lsn) -> Result<bool> {
        let head = match self.service.head(volume, At::Head).await {
            Err(Error::NoSuchVolume { head, .. }) => return Ok(head > after),
            head => head?.lsn,
        };
        while after < head {
            let commits = self.service.attributes(volume, after, head).await?;
            match commits.last() {
                Some((last, _)) if !commits.iter().any(|(it, _)| it.deleted) => after = last.lsn,
                _ => return Ok(true),
            }
        }
        Ok(false)
    }
}

/// An inquiry's ban, which has the bare id, forbids only the stream's own commit.
fn mark_key(number: Number) -> String {
    format!("bans/ended-{}", number.commit_id())
}
