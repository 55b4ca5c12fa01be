//! The calls that work both alone and inside a session.

use fencepost_core::{Proposal, Result, Timestamp};
use fencepost_proto as proto;
use fencepost_service::At;

use crate::api::{self, Caller, new_id};

pub fn at(request: &proto::HeadRequest) -> Result<At> {
    api::at(request.lsn, request.time_us.map(Timestamp))
}

pub async fn head(caller: &Caller, request: proto::HeadRequest) -> Result<proto::VolumeState> {
    Ok(caller.head(&request.volume.parse()?, at(&request)?).await?.into())
}

pub async fn read(caller: &Caller, request: proto::ReadRequest) -> Result<proto::ReadReply> {
    let at = api::at(request.lsn, None)?;
    let (head, pages) = caller.read(&request.volume.parse()?, at, &request.pages).await?;
    Ok(proto::ReadReply { state: Some(head.into()), pages })
}

pub async fn sync(caller: &Caller, request: proto::SyncRequest) -> Result<proto::SyncReply> {
    let have = request.have.unwrap_or_default().checked()?;
    let synced = caller.sync(&request.volume.parse()?, have, &request.pages).await?;
    let (update, behind) = (Some(synced.update), synced.pages.is_none());
    Ok(proto::SyncReply { update, pages: synced.pages.unwrap_or_default(), behind })
}

pub async fn commit(caller: &Caller, request: proto::CommitRequest) -> Result<proto::CommitReply> {
    Ok(proto::CommitReply { lsn: caller.commit(proposal(request)?).await?.0 })
}

pub fn proposal(request: proto::CommitRequest) -> Result<Proposal> {
    let proposal = request.into_proposal(new_id)?;
    api::imports::check(&proposal).map(|()| proposal)
}
