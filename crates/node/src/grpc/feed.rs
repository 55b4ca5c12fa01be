//! Feeds as gRPC messages.

use bytes::Bytes;
use fencepost_consumers::Cursors;
use fencepost_core::limits::NARROW_PAGES_MAX;
use fencepost_core::{Changes, Cursor, Error, Lsn, Result, Share, VolumeName};
use fencepost_proto::{self as proto, EventEncoder, FeedMessage, status_of};
use fencepost_rows::Tables;
use fencepost_service::Follow;
use futures::{StreamExt, stream};
use tonic::Status;

use super::Replies;
use crate::api::{Caller, Detail, Part, RowOptions, Snapshots, Step, Wanted};

/// What a write takes in an event at most, beside its data.
const WRITE_BYTES: usize = 13;

pub async fn follow(caller: Caller, request: proto::FollowRequest) -> Result<Replies<FeedMessage>> {
    let (follow, consumer, wanted) = parse(&request, false)?;
    let batches = caller.follow(follow, consumer, wanted).await?;
    Ok(batches.flat_map(|steps| stream::iter(messages(steps))).boxed())
}

/// What to follow, as which consumer, and in what detail. With `is_encoded`, it is sent by [`encoded_event`].
pub fn parse(
    request: &proto::FollowRequest,
    is_encoded: bool,
) -> Result<(Follow, Option<&str>, Wanted)> {
    super::old_clients::refuse_rows(request)?;
    let detail = detail(request)?;
    let mut follow = Follow {
        cursors: request.cursors.iter().map(proto::Cursor::parse).collect::<Result<_>>()?,
        prefix: request.prefix.clone(),
        prefix_from_head: request.prefix_from_head,
        start_at_head: request.start_at_head,
        share: request.share.map(Share),
        partial: request.partial,
        ..Follow::default()
    };
    if request.resumes {
        let at_0 = follow.cursors.iter().filter(|(_, at)| *at == Some(Cursor::default()));
        follow.awaited = at_0.map(|(volume, _)| volume.clone()).collect();
    }
    let consumer = Some(request.consumer.as_str()).filter(|name| !name.is_empty());
    let snapshots = request.cursors.iter().zip(&follow.cursors);
    let named = snapshots.filter_map(|(at, (volume, _))| Some((volume.clone(), Lsn(at.snapshot?))));
    let rows = request.rows.as_ref().map(|filter| {
        let snapshots =
            Snapshots { of_all: filter.snapshot, named: named.collect(), are_fixed: false };
        RowOptions {
            tables: Tables::named(&filter.tables).restating(filter.restate),
            reports_troubles: filter.report_troubles,
            interleaves: filter.interleave,
            snapshots,
            sends_protobuf: is_encoded,
        }
    });
    Ok((follow, consumer, Wanted { detail, rows }))
}

pub fn detail(request: &proto::FollowRequest) -> Result<Detail> {
    match request.detail.try_into() {
        Ok(proto::Detail::Numbers) => Ok(Detail::Numbers),
        Ok(proto::Detail::Changes) => Ok(Detail::Changes),
        Ok(proto::Detail::Pages) => Ok(Detail::Pages),
        Err(_) => Err(Error::Invalid(format!("there is no detail {}", request.detail))),
    }
}

pub fn cursors(started: &[(VolumeName, Cursor)], snapshots: &Cursors) -> Vec<proto::Cursor> {
    let cursor = |(volume, after): &(VolumeName, Cursor)| proto::Cursor {
        snapshot: snapshots.get(volume).map(|lsn| lsn.0),
        ..proto::Cursor::new(volume.as_str(), Some(*after))
    };
    started.iter().map(cursor).collect()
}

fn messages(steps: Vec<Step>) -> impl Iterator<Item = Result<FeedMessage, Status>> {
    let (mut start, mut heartbeat, mut failure) = (None, false, None);
    let mut events = Vec::with_capacity(steps.len());
    for step in steps {
        match step {
            Step::Started(started, snapshots) => {
                start = Some(FeedMessage {
                    started: cursors(&started, &snapshots),
                    events: Vec::new(),
                });
            }
            Step::Part(part) => events.push(proto::Event {
                rows: part.rows.as_ref().map(|part| part.rows().into()),
                ..without_rows(&part)
            }),
            Step::Trouble(volume, error) => events.push(trouble(volume, error)),
            Step::Heartbeat => heartbeat = true,
            Step::Failed(error) => failure = Some(status_of(error)),
        }
    }
    let delivery =
        (heartbeat || !events.is_empty()).then(|| FeedMessage { started: Vec::new(), events });
    start.into_iter().chain(delivery).map(Ok).chain(failure.map(Err))
}

/// An event, encoded. Its rows are encoded once for all feeds, unless they came `attached` to its commit.
pub fn encoded_event(part: &Part, attached: Option<&[u8]>, is_packed: bool) -> Bytes {
    let rows = part.rows.as_ref().map(|it| it.protobuf()).or(attached);
    let writes_bytes: usize = part.writes().map(|write| WRITE_BYTES + write.data.len()).sum();
    let mut event = EventEncoder::new(
        &part.volume,
        &part.commit,
        part.more,
        writes_bytes + rows.map_or(0, <[u8]>::len),
    );
    event.put_pages(&part.numbers());
    // A client of release 0.6 would take a wide buffer for a node's fault, and try again for ever.
    let is_packed = is_packed && part.commit.changes.end() <= NARROW_PAGES_MAX;
    match part.carried() {
        Some(Changes::Inline(writes)) if is_packed => event.put_packed(writes),
        _ => part.writes().for_each(|write| event.put_write(write)),
    }
    event.finish(rows)
}

pub fn trouble(volume: Option<VolumeName>, error: Error) -> proto::Event {
    let volume = volume.map(|name| name.to_string()).unwrap_or_default();
    proto::Event { volume, trouble: Some(error.into()), ..Default::default() }
}

fn without_rows(part: &Part) -> proto::Event {
    let mut writes = Vec::with_capacity(part.write_count());
    writes.extend(part.shared_writes().map(proto::Write::from));
    proto::Event {
        pages: proto::page_runs(&part.numbers()),
        writes,
        more: part.more,
        ..proto::Event::bare(&part.volume, &part.commit)
    }
}
