//! A request's body as gRPC messages, through an [`Inbox`].
//!
//! Tonic's own reader neither counts nor checks them. It also keeps a buffer as large as a stream's
//! largest message for as long as the stream is open.

use std::sync::Arc;

use axum::body::{Body, BodyDataStream};
use bytes::Bytes;
use fencepost_core::{Error, Result};
use fencepost_proto::status_of;
use futures::StreamExt;
use prost::Message;
use tonic::Status;

use super::inbox::{FeedCall, Inbox};
use crate::bounds::{Client, Hold, Schema};
use crate::session::Request;

pub struct Messages {
    body: BodyDataStream,
    inbox: Inbox,
}

impl Messages {
    pub fn new(body: Body, schema: &'static Schema, client: Arc<Client>) -> Self {
        Self { body: body.into_data_stream(), inbox: Inbox::new(schema, client) }
    }

    /// The one message of a call that takes no stream, with its prefix, and what counts it.
    pub async fn only(mut self) -> Result<(Bytes, Option<Hold>), Status> {
        self.inbox.expect_message();
        let not_one = || status_of(Error::Invalid("this call takes exactly one message".into()));
        let framed = self.read(Inbox::next_framed).await?.ok_or_else(not_one)?;
        self.inbox.wait_for_client();
        if self.fill().await? {
            return Err(not_one());
        }
        let hold = self.inbox.admit_framed(&framed).map_err(status_of)?;
        Ok((framed, hold))
    }

    /// The next message of a stream. It counts until the one after it is asked for.
    pub async fn next<T: Message + Default>(&mut self) -> Result<Option<T>, Status> {
        self.read(Inbox::next).await
    }

    pub async fn next_feed_call(&mut self) -> Result<Option<FeedCall>, Status> {
        self.read(Inbox::next_feed_call).await
    }

    /// The next few calls of a session, however many its message has. It is safe to cancel.
    pub async fn next_calls(&mut self) -> Result<Option<Vec<Request>>, Status> {
        tokio::task::consume_budget().await;
        let mut taken = Vec::new();
        let found = self.read(|inbox| inbox.next_calls(|call| taken.push(call))).await?;
        Ok(found.map(|()| taken))
    }

    async fn read<T>(
        &mut self,
        mut next: impl FnMut(&mut Inbox) -> Result<Option<T>, Status>,
    ) -> Result<Option<T>, Status> {
        loop {
            if let Some(found) = next(&mut self.inbox)? {
                return Ok(Some(found));
            }
            if !self.fill().await? {
                return match self.inbox.is_inside_message() {
                    true => Err(Status::internal("the request ended inside a message")),
                    false => Ok(None),
                };
            }
        }
    }

    /// Tells whether the body has more.
    async fn fill(&mut self) -> Result<bool, Status> {
        while !self.inbox.has_unread() {
            let Some(chunk) = self.body.next().await else { return Ok(false) };
            self.inbox.push(chunk.map_err(|why| Status::cancelled(why.to_string()))?);
        }
        Ok(true)
    }
}
