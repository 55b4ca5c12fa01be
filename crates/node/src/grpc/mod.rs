//! The gRPC face.

mod feed;
pub mod feeds;
pub mod inbox;
mod messages;
mod old_clients;
mod session;

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use axum::{body::Body, response::IntoResponse};
use fencepost_consumers::{CheckedCursors, Heartbeat};
use fencepost_core::limits::REQUEST_BYTES_MAX;
use fencepost_core::{Cursor, Error, Lsn, Result, Share, Write};
use fencepost_proto::fencepost_server::{Fencepost, FencepostServer};
use fencepost_proto::{self as proto, status_of};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tonic::{Request, Response, Status, Streaming};
use tower::ServiceExt;

use self::messages::Messages;
use crate::api::{Caller, Consumer, Restore, new_id};
use crate::bounds::{Client, method_at};
use crate::connection_task::ConnectionTask;
use crate::session::calls;

/// A streamed commit that sends nothing for this long is given up.
const PART_WAIT_MAX: Duration = Duration::from_secs(60);

type Reply<T> = Result<Response<T>, Status>;
type Replies<T> = BoxStream<'static, Result<T, Status>>;

/// Reads each request through [`Messages`], and has tonic route it and write its answer.
pub struct Service(FencepostServer<Face>);

struct Face;

/// A stream of requests, on its way past tonic among the request's extensions.
#[derive(Clone)]
struct Streamed(Arc<Mutex<Option<Messages>>>);

impl Service {
    pub fn new() -> Self {
        Self(FencepostServer::new(Face).max_decoding_message_size(REQUEST_BYTES_MAX))
    }

    pub async fn answer(
        &self,
        request: axum::extract::Request,
        client: &Arc<Client>,
    ) -> axum::response::Response {
        let (mut parts, body) = request.into_parts();
        let (body, _hold) = match method_at(parts.uri.path()) {
            None => (Body::empty(), None),
            Some(method) if method.takes_stream => {
                let messages = Messages::new(body, &method.schema, client.clone());
                parts.extensions.insert(Streamed(Arc::new(Mutex::new(Some(messages)))));
                (Body::empty(), None)
            }
            Some(method) => {
                match Messages::new(body, &method.schema, client.clone()).only().await {
                    Ok((message, hold)) => (message.into(), hold),
                    Err(status) => {
                        let caller = parts.extensions.get::<Caller>().zip(proto::error_of(&status));
                        caller.inspect(|(caller, error)| caller.count(error));
                        return status.into_http();
                    }
                }
            }
        };
        let request = axum::extract::Request::from_parts(parts, body);
        self.0.clone().oneshot(request).await.into_response()
    }
}

/// Swaps tonic's stream, which is empty, for the real one.
fn streamed<T>(mut request: Request<Streaming<T>>) -> Request<Messages> {
    let messages = request.extensions_mut().remove().and_then(|Streamed(slot)| slot.lock().take());
    request.map(|_| messages.expect("the service passes every stream along"))
}

async fn serve<T, R, F: Future<Output = Result<R>>>(
    request: Request<T>,
    call: impl FnOnce(Caller, T) -> F,
) -> Reply<R> {
    let (_, mut extensions, message) = request.into_parts();
    let caller: Caller = extensions.remove().expect("the front names every request's caller");
    let reply = call(caller.clone(), message).await.inspect_err(|error| caller.count(error));
    reply.map(Response::new).map_err(status_of)
}

#[async_trait]
impl Fencepost for Face {
    type ExportStream = Replies<proto::ReadReply>;
    type SessionStream = Replies<proto::Answers>;
    type FollowStream = Replies<proto::FeedMessage>;
    type FollowManyStream = Replies<proto::FeedBatch>;

    async fn list(&self, request: Request<proto::ListRequest>) -> Reply<proto::ListReply> {
        serve(request, async |caller, request| {
            let (prefix, after, limit) = (&request.prefix, &request.after, request.limit as usize);
            let (listing, damage) = caller.list(prefix, after, limit, request.partial).await?;
            let volumes = listing.volumes.into_iter().map(|(name, head)| {
                proto::list_reply::Volume { name: name.to_string(), state: Some(head.into()) }
            });
            let next = listing.next.map(|name| name.to_string());
            Ok(proto::ListReply {
                volumes: volumes.collect(),
                next,
                damage: damage.map(Into::into),
            })
        })
        .await
    }

    async fn head(&self, request: Request<proto::HeadRequest>) -> Reply<proto::VolumeState> {
        serve(request, async |caller, request| calls::head(&caller, request).await).await
    }

    async fn read(&self, request: Request<proto::ReadRequest>) -> Reply<proto::ReadReply> {
        serve(request, async |caller, request| calls::read(&caller, request).await).await
    }

    async fn sync(&self, request: Request<proto::SyncRequest>) -> Reply<proto::SyncReply> {
        serve(request, async |caller, request| calls::sync(&caller, request).await).await
    }

    async fn export(&self, request: Request<proto::HeadRequest>) -> Reply<Self::ExportStream> {
        serve(request, async |caller, request| {
            let (head, batches) =
                caller.export(&request.volume.parse()?, calls::at(&request)?).await?;
            let mut state = Some(head.into());
            let replies =
                batches.map_ok(move |pages| proto::ReadReply { state: state.take(), pages });
            Ok(replies.map_err(status_of).boxed())
        })
        .await
    }

    async fn commit(&self, request: Request<proto::CommitRequest>) -> Reply<proto::CommitReply> {
        serve(request, async |caller, request| calls::commit(&caller, request).await).await
    }

    async fn commit_stream(
        &self,
        request: Request<Streaming<proto::CommitPart>>,
    ) -> Reply<proto::CommitReply> {
        serve(streamed(request), async |caller, mut parts| {
            let mut first = next_part(&mut parts).await?;
            let commit = first.commit.take();
            let mut commit =
                commit.ok_or_else(|| Error::Invalid("the first part needs the commit".into()))?;
            first.writes.splice(..0, std::mem::take(&mut commit.writes));
            let (checked_with, proposal) = (commit.checked_with, commit.into_proposal(new_id)?);
            let writes = old_clients::refuse_import(&proposal, writes(first, parts));
            let lsn = caller.commit_stream(proposal, checked_with, writes).await?;
            Ok(proto::CommitReply { lsn: lsn.0 })
        })
        .await
    }

    async fn session(
        &self,
        request: Request<Streaming<proto::Calls>>,
    ) -> Reply<Self::SessionStream> {
        let task = request
            .extensions()
            .get::<ConnectionTask>()
            .expect("the server names every request's task")
            .clone();
        serve(streamed(request), async move |caller, calls| session::start(caller, calls, &task))
            .await
    }

    async fn follow(&self, request: Request<proto::FollowRequest>) -> Reply<Self::FollowStream> {
        serve(request, feed::follow).await
    }

    async fn follow_many(
        &self,
        request: Request<Streaming<proto::FeedCall>>,
    ) -> Reply<Self::FollowManyStream> {
        serve(streamed(request), async |caller, calls| feeds::start(caller, calls)).await
    }

    async fn log(&self, request: Request<proto::LogRequest>) -> Reply<proto::LogReply> {
        serve(request, async |caller, request| {
            let volume = request.volume.parse()?;
            let commits = caller.log(&volume, Lsn(request.after), request.limit as usize).await?;
            let after =
                Cursor { lsn: Lsn(request.after), checksum: proto::checksum(&request.checksum)? };
            match commits.first() {
                Some(next) => after.check_next(&volume, next)?,
                None => caller.check_cursor(&volume, after).await?,
            }
            let events = commits.iter().map(|commit| proto::Event::numbers(&volume, commit));
            Ok(proto::LogReply { events: events.collect() })
        })
        .await
    }

    async fn diff(&self, request: Request<proto::DiffRequest>) -> Reply<proto::DiffReply> {
        serve(request, async |caller, request| {
            let diff =
                caller.diff(&request.volume.parse()?, Lsn(request.from), Lsn(request.to)).await?;
            let pages = proto::page_runs(&diff.pages);
            Ok(proto::DiffReply { from: Some(diff.from.into()), to: Some(diff.to.into()), pages })
        })
        .await
    }

    async fn restore(&self, request: Request<proto::RestoreRequest>) -> Reply<proto::CommitReply> {
        serve(request, async |caller, request| {
            let cursor = |lsn, checksum| {
                proto::checksum(checksum)
                    .map(|checksum| fencepost_core::Cursor { lsn: Lsn(lsn), checksum })
            };
            let restore = Restore {
                volume: request.volume.parse()?,
                target: cursor(request.lsn, &request.checksum)?,
                id: if request.id.is_empty() { new_id() } else { request.id.parse()? },
                base: cursor(request.base, &request.base_checksum)?,
                undo_later: request.undo_later,
                tip: request.tip.map(Into::into),
            };
            Ok(proto::CommitReply { lsn: caller.restore(restore).await?.0 })
        })
        .await
    }

    async fn fork(&self, request: Request<proto::ForkRequest>) -> Reply<proto::CommitReply> {
        serve(request, async |caller, request| {
            let fork = fencepost_service::ForkRequest {
                volume: request.volume.parse()?,
                base: Lsn(request.base),
                id: if request.id.is_empty() { new_id() } else { request.id.parse()? },
                parent: request.parent.parse()?,
                at: crate::api::at(request.lsn, request.time_us.map(fencepost_core::Timestamp))?,
                checksum: proto::checksum(&request.checksum)?,
                author: None,
            };
            Ok(proto::CommitReply { lsn: caller.fork(fork).await?.0 })
        })
        .await
    }

    async fn save_cursors(
        &self,
        request: Request<proto::SaveCursorsRequest>,
    ) -> Reply<proto::Empty> {
        serve(request, async |caller, request| {
            let cursors = cursors_to_save(&request.cursors)?;
            caller.save_cursors(&request.consumer, cursors, request.all_or_none).await?;
            Ok(proto::Empty {})
        })
        .await
    }

    async fn heartbeat(
        &self,
        request: Request<proto::HeartbeatRequest>,
    ) -> Reply<proto::HeartbeatReply> {
        serve(request, async |caller, request| {
            let cursors = cursors_to_save(&request.cursors)?;
            let holds = (!request.leaves).then_some(Share(request.holds));
            let heartbeat = Heartbeat { worker: request.worker, holds };
            let Share(share) = caller.heartbeat(&request.consumer, cursors, heartbeat).await?;
            Ok(proto::HeartbeatReply { share })
        })
        .await
    }

    async fn consumers(
        &self,
        request: Request<proto::ConsumersRequest>,
    ) -> Reply<proto::ConsumersReply> {
        serve(request, async |caller, request| {
            let name = Some(request.consumer.as_str()).filter(|name| !name.is_empty());
            let page = fencepost_consumers::Page::new(&request.after, request.limit as usize);
            let survey = caller.consumers(name, page).await?;
            let _ticket = caller.admit_whole(&survey)?;
            let next = survey.next_page().map(|it| it.to_string()).unwrap_or_default();
            Ok(proto::ConsumersReply { consumers: survey.map(consumer).collect(), next })
        })
        .await
    }

    async fn skip(&self, request: Request<proto::SkipRequest>) -> Reply<proto::Empty> {
        serve(request, async |caller, request| {
            let proto::Gap { volume, first, last, reason, .. } = request.gap.unwrap_or_default();
            caller
                .skip(&request.consumer, volume.parse()?, (Lsn(first), Lsn(last)), reason)
                .await?;
            Ok(proto::Empty {})
        })
        .await
    }

    async fn remove_consumer(
        &self,
        request: Request<proto::ConsumersRequest>,
    ) -> Reply<proto::Empty> {
        serve(request, async |caller, request| {
            caller.remove_consumer(&request.consumer).await.map(|_| proto::Empty {})
        })
        .await
    }

    async fn fix_partitions(
        &self,
        request: Request<proto::Partitions>,
    ) -> Reply<proto::Partitions> {
        serve(request, async |caller, proto::Partitions { consumer, count }| {
            let count = caller.fix_partitions(&consumer, count).await?;
            Ok(proto::Partitions { consumer, count })
        })
        .await
    }

    async fn confirm_consumers(
        &self,
        request: Request<proto::ConsumersRequest>,
    ) -> Reply<proto::Empty> {
        serve(request, async |caller, request| {
            let name = Some(request.consumer.as_str()).filter(|name| !name.is_empty());
            caller.confirm_consumers(name).await.map(|()| proto::Empty {})
        })
        .await
    }
}

fn cursors_to_save(cursors: &[proto::Cursor]) -> Result<CheckedCursors> {
    let missing = || Error::Invalid("a cursor to save needs `after`".into());
    let cursor = |cursor: &proto::Cursor| {
        let (volume, after) = cursor.parse()?;
        Ok((volume, after.ok_or_else(missing)?))
    };
    cursors.iter().map(cursor).collect()
}

fn consumer(
    Consumer { name, unconfirmed, positions, gaps }: Consumer,
) -> proto::consumers_reply::Consumer {
    let positions = positions.into_iter().map(|position| proto::consumers_reply::Position {
        volume: position.volume.to_string(),
        lag_seconds: position.lag_seconds,
        after: position.after.0,
        head: position.head.0,
    });
    let gaps = gaps.into_iter().map(|gap| proto::Gap {
        volume: gap.volume.to_string(),
        first: gap.first.0,
        last: gap.last.0,
        time_us: gap.time.0,
        reason: gap.reason,
    });
    proto::consumers_reply::Consumer {
        name,
        unconfirmed,
        positions: positions.collect(),
        gaps: gaps.collect(),
    }
}

async fn next_part(parts: &mut Messages) -> Result<proto::CommitPart> {
    let cause = match tokio::time::timeout(PART_WAIT_MAX, parts.next()).await {
        Ok(Ok(Some(part))) => return Ok(part),
        Ok(Ok(None)) => "it stopped before a part with `end`".into(),
        Ok(Err(status)) => match proto::error_of(&status) {
            Some(refusal) => return Err(refusal),
            None => status.message().to_owned(),
        },
        Err(_) => format!("no part came for {PART_WAIT_MAX:?}"),
    };
    Err(Error::Invalid(format!("the stream committed nothing: {cause}")))
}

fn writes(
    mut part: proto::CommitPart,
    mut rest: Messages,
) -> BoxStream<'static, Result<Vec<Write>>> {
    Box::pin(async_stream::try_stream! {
        loop {
            yield proto::owned_writes(part.writes)?;
            if part.end {
                break;
            }
            part = next_part(&mut rest).await?;
        }
    })
}
