//! Carries a [`Session`] on one gRPC stream.

use std::{future::poll_fn, pin::pin, task::Poll};

use fencepost_core::Result;
use fencepost_proto::{self as proto, status_of};
use futures::stream::{self, StreamExt};
use hyper::rt::Executor;
use tokio::sync::mpsc;
use tonic::Status;

use super::{Replies, messages::Messages};
use crate::bounds::{Hold, SMALL_BYTES_MAX};
use crate::session::{Request, Session};
use crate::{api::Caller, connection_task::ConnectionTask};

/// With the largest answer on top, a message stays under gRPC's usual 4 MiB.
const MESSAGE_BYTES: usize = 1 << 20;

/// A large one counts until the connection takes it.
type Batch = (proto::Answers, Option<Hold>);

pub fn start(
    caller: Caller,
    calls: Messages,
    task: &ConnectionTask,
) -> Result<Replies<proto::Answers>> {
    let (sender, mut receiver) = mpsc::channel(1);
    // Not part of the stream: calls must run to their end even if their answers are not read.
    task.execute(run(Session::new(caller.clone())?, caller, calls, sender));
    let batches = stream::poll_fn(move |cx| receiver.poll_recv(cx));
    Ok(batches.map(|batch| batch.map(|(answers, _hold)| answers)).boxed())
}

/// Answers every call that it starts, unless the client has gone.
async fn run(
    mut session: Session,
    caller: Caller,
    mut calls: Messages,
    sender: mpsc::Sender<Result<Batch, Status>>,
) {
    let (mut gone, mut failure) = (pin!(sender.closed()), None);
    let (seat, mut busy) = (&caller.client().seat, None);
    while !session.is_over() {
        if session.is_idle() {
            busy = None;
        }
        let (has_news, wants_calls) = (session.has_news(), session.wants_calls());
        let changed = poll_fn(|cx| {
            session.poll(cx);
            let is_same = (session.has_news(), session.wants_calls()) == (has_news, wants_calls);
            if is_same && !session.is_over() { Poll::Pending } else { Poll::Ready(()) }
        });
        tokio::select! {
            biased;
            () = changed => {}
            Ok(permit) = sender.reserve(), if has_news => {
                let mut answers = Vec::new();
                let (begun, bytes) = session.drain(MESSAGE_BYTES, |answer| answers.push(answer));
                let hold = (bytes > SMALL_BYTES_MAX).then(|| caller.client().buffer(bytes));
                permit.send(Ok((proto::Answers { answers, begun }, hold)));
            }
            message = calls.next_calls(), if wants_calls => match message {
                Ok(Some(requests)) => {
                    busy.get_or_insert_with(|| seat.work());
                    let seated = seat.admit();
                    for call in requests {
                        session.take(Request { admitted: seated.clone().and(call.admitted), ..call });
                    }
                }
                end => {
                    failure = end.err();
                    session.close();
                }
            },
            () = &mut gone => return,
        }
    }
    if let Some(status) = failure.or(session.failure().map(status_of)) {
        let _ = sender.send(Err(status)).await;
    }
}
