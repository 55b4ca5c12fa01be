//! Requests that commit.

use axum::{Extension, Json, body::Body, extract::State};
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use base64::{Engine, alphabet};
use bytes::Bytes;
use fencepost_core::limits::PAGES_MAX;
use fencepost_core::{Base, Checksum, CommitId, Cursor, Error, Lsn, VolumeName};
use fencepost_proto as proto;
use fencepost_service::ForkRequest;
use serde::{Deserialize, Deserializer, Serialize};
use tokio::time::Instant;

use super::Answer;
use super::request::{self, Params};
use super::turns::{Token, Turns};
use crate::api::{Caller, Restore, new_id, settle_since};
use crate::bounds::check_reads;

/// More than the largest body of the smallest writes has, with all of its reads.
const VALUES_MAX: usize = 8 << 20;

const BASE64: GeneralPurpose = GeneralPurpose::new(
    &alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

/// An unknown field is refused: a misspelt `writes` must not commit nothing and succeed.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CommitBody {
    id: Option<CommitId>,
    base: Option<Lsn>,
    base_checksum: Option<String>,
    turn: Option<String>,
    reads: Option<Vec<u64>>,
    writes: Option<Vec<WriteBody>>,
    page_count: Option<u64>,
    note: Option<String>,
    origin: Option<String>,
    delete: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WriteBody {
    page: u64,
    offset: Option<u32>,
    #[serde(deserialize_with = "from_base64")]
    data: Bytes,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RestoreBody {
    id: Option<CommitId>,
    base: Lsn,
    base_checksum: Option<String>,
    lsn: Lsn,
    checksum: Option<String>,
    undo_later: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ForkBody {
    to: VolumeName,
    id: Option<CommitId>,
    base: Option<Lsn>,
    lsn: Option<u64>,
    time: Option<String>,
    checksum: Option<String>,
}

#[derive(Serialize)]
pub struct Saved {
    lsn: Lsn,
}

pub async fn commit(
    Extension(caller): Extension<Caller>,
    State(turns): State<Turns>,
    params: Params,
    body: Body,
) -> Answer<Json<Saved>> {
    let (began, volume) = (Instant::now(), writable(&caller, params)?);
    let (body, _hold) = request::json::<CommitBody>(&caller, body, VALUES_MAX).await?;
    check_reads(body.reads.as_ref().map_or(0, Vec::len))?;
    let turn = body.turn.map(|text| request::parse::<Token>("turn", &text)).transpose()?;
    let Some(base) = body.base.map(Base::from).xor(turn.map(|turn| turn.base)) else {
        let message = "a commit needs either `base`, the LSN that it saw, or `turn`";
        return Err(Error::Invalid(message.into()).into());
    };
    let checksum = base.checksum.or(checksum("base_checksum", body.base_checksum)?);
    // Every number past the limit means the same, and fails the same check.
    let page = |number: u64| number.min(u64::from(PAGES_MAX) + 1) as u32;
    let write = |write: WriteBody| proto::Write {
        page: page(write.page),
        offset: write.offset,
        data: write.data,
    };
    let request = proto::CommitRequest {
        volume: volume.to_string(),
        id: body.id.map(|id| id.to_string()).unwrap_or_default(),
        base: base.lsn.0,
        tip: base.tip.map(Into::into),
        base_checksum: proto::checksum_bytes(checksum),
        reads: body.reads.map(|pages| proto::Reads {
            pages: pages.into_iter().map(page).collect(),
            runs: Vec::new(),
        }),
        writes: body.writes.into_iter().flatten().map(write).collect(),
        page_count: body.page_count.map(page),
        note: body.note.unwrap_or_default(),
        origin: proto::Origin::from(body.origin.map(|name| name.parse()).transpose()?).into(),
        delete: body.delete.unwrap_or_default(),
        checked_with: 0,
        packed_writes: Default::default(),
    };
    let proposal = request.into_proposal(new_id)?;
    crate::api::imports::check(&proposal)?;
    let id = proposal.id.clone();
    let commit = async {
        match turn {
            Some(turn) => turns.commit(&caller, turn, proposal).await,
            None => caller.commit(proposal).await,
        }
    };
    Ok(Json(Saved { lsn: settle_since(began, id, commit).await? }))
}

pub async fn delete(
    Extension(caller): Extension<Caller>,
    mut params: Params,
) -> Answer<Json<Saved>> {
    let (id, base) = (params.optional("id")?, params.optional("base")?);
    let checksum = params.optional("base_checksum")?;
    let volume = writable(&caller, params)?;
    if base.is_none() && checksum.is_some() {
        return Err(Error::Invalid("`base_checksum` needs `base`".into()).into());
    }
    let base = base.map(|lsn| Base { checksum, ..Lsn(lsn).into() });
    Ok(Json(Saved { lsn: caller.delete(volume, id, base).await? }))
}

pub async fn restore(
    Extension(caller): Extension<Caller>,
    params: Params,
    body: Body,
) -> Answer<Json<Saved>> {
    let volume = writable(&caller, params)?;
    let (body, _) = request::json::<RestoreBody>(&caller, body, VALUES_MAX).await?;
    let restore = Restore {
        volume,
        target: Cursor { lsn: body.lsn, checksum: checksum("checksum", body.checksum)? },
        id: body.id.unwrap_or_else(new_id),
        base: Cursor { lsn: body.base, checksum: checksum("base_checksum", body.base_checksum)? },
        undo_later: body.undo_later.unwrap_or_default(),
        tip: None,
    };
    Ok(Json(Saved { lsn: caller.restore(restore).await? }))
}

pub async fn fork(
    Extension(caller): Extension<Caller>,
    params: Params,
    body: Body,
) -> Answer<Json<Saved>> {
    let parent = params.volume()?;
    params.finish().and(caller.grant().may_read(&parent))?;
    let (body, _) = request::json::<ForkBody>(&caller, body, VALUES_MAX).await?;
    let time = body.time.map(|text| request::parse("time", &text)).transpose()?;
    let fork = ForkRequest {
        volume: body.to,
        base: body.base.unwrap_or_default(),
        id: body.id.unwrap_or_else(new_id),
        parent,
        at: crate::api::at(body.lsn, time)?,
        checksum: checksum("checksum", body.checksum)?,
        author: None,
    };
    Ok(Json(Saved { lsn: caller.fork(fork).await? }))
}

fn checksum(field: &str, text: Option<String>) -> fencepost_core::Result<Option<Checksum>> {
    text.map(|text| request::parse(field, &text)).transpose()
}

/// Checked before the body is read, so that a refusal is quick.
fn writable(caller: &Caller, params: Params) -> fencepost_core::Result<VolumeName> {
    let volume = params.volume()?;
    params.finish()?;
    caller.grant().may_write(&volume).map(|()| volume)
}

fn from_base64<'de, D: Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
    let mut text = String::deserialize(from)?.into_bytes();
    // The `base64` command breaks its output into lines.
    text.retain(|byte| !byte.is_ascii_whitespace());
    let data = BASE64.decode(text);
    data.map(Into::into)
        .map_err(|why| serde::de::Error::custom(format!("`data` is not base64: {why}")))
}
