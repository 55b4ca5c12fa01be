//! A request's body as gRPC messages, each counted while it arrives and checked before it is decoded.
//!
//! Tonic's own reader does neither. It also keeps a buffer as large as a stream's largest message
//! for as long as the stream is open.

use std::sync::Arc;

use axum::body::{Body, BodyDataStream};
use bytes::{Buf, Bytes};
use fencepost_core::limits::REQUEST_BYTES_MAX;
use fencepost_core::{Error, Result};
use fencepost_proto::{self as proto, status_of};
use futures::StreamExt;
use prost::Message;
use tonic::Status;

use crate::bounds::{Client, Hold, Intake, SMALL_BYTES_MAX, Schema};
use crate::session::{Call, Request};

/// Before each message: whether it is compressed, and its length.
const PREFIX_BYTES: usize = 5;
/// The calls that a session starts before it looks at its answers again.
const CALLS_AT_ONCE: usize = 256;

pub struct Messages {
    body: BodyDataStream,
    schema: &'static Schema,
    client: Arc<Client>,
    /// What is left of the body's last chunk.
    chunk: Bytes,
    /// The start of a message that did not come in one chunk.
    partial: Option<Intake>,
    /// Counts the last message, if it was collected so.
    hold: Option<Hold>,
    /// What is left of a session's last message.
    calls: Bytes,
    /// That message's whole length.
    calls_bytes: usize,
}

impl Messages {
    pub fn new(body: Body, schema: &'static Schema, client: Arc<Client>) -> Self {
        let (chunk, calls) = Default::default();
        let body = body.into_data_stream();
        Self { body, schema, client, chunk, partial: None, hold: None, calls, calls_bytes: 0 }
    }

    /// The one message of a call that takes no stream, with its prefix, and what counts it.
    pub async fn only(mut self) -> Result<(Bytes, Option<Hold>), Status> {
        self.partial = Some(Intake::new(&self.client));
        let not_one = || status_of(Error::Invalid("this call takes exactly one message".into()));
        let framed = self.next_framed().await?.ok_or_else(not_one)?;
        self.hold.iter().for_each(Hold::wait);
        if self.fill().await? {
            return Err(not_one());
        }
        self.hold = None;
        // Tonic copies the message before it decodes it.
        let hold = self.admit(&framed[PREFIX_BYTES..], framed.len()).map_err(status_of)?;
        Ok((framed, hold))
    }

    /// The next message of a stream. It counts until the one after it is asked for.
    pub async fn next<T: Message + Default>(&mut self) -> Result<Option<T>, Status> {
        let Some(framed) = self.next_framed().await? else { return Ok(None) };
        self.hold = None;
        self.hold = self.admit(&framed[PREFIX_BYTES..], framed.len()).map_err(status_of)?;
        decode(framed.slice(PREFIX_BYTES..)).map(Some).map_err(status_of)
    }

    /// The next call of a stream of feeds, with its feed's number. A refusal is that feed's alone.
    pub async fn next_feed_call(
        &mut self,
    ) -> Result<Option<(u64, Result<proto::feed_call::Kind>)>, Status> {
        let Some(framed) = self.next_framed().await? else { return Ok(None) };
        let call = framed.slice(PREFIX_BYTES..);
        let Numbered { number } = decode(call.clone()).map_err(status_of)?;
        self.hold = None;
        let kind = self.admit(&call, framed.len()).and_then(|_hold| {
            let unknown = || Error::Invalid("this node knows no such kind of call".into());
            decode::<proto::FeedCall>(call)?.kind.ok_or_else(unknown)
        });
        Ok(Some((number, kind)))
    }

    /// The next few calls of a session, however many its message has. It is safe to cancel.
    pub async fn next_calls(&mut self) -> Result<Option<Vec<Request>>, Status> {
        if self.calls.is_empty() {
            let Some(framed) = self.next_framed().await? else { return Ok(None) };
            (self.calls, self.calls_bytes) = (framed.slice(PREFIX_BYTES..), framed.len());
            // The rest is taken only as fast as the client reads its answers.
            self.hold.iter().for_each(Hold::wait);
        } else {
            tokio::task::consume_budget().await;
        }
        let (mut taken, mut rest) = (Vec::new(), &self.calls[..]);
        while taken.len() < CALLS_AT_ONCE && !rest.is_empty() {
            if let (1, Some(call)) = Schema::next_field(&mut rest).map_err(status_of)? {
                taken.push(self.take(call).map_err(status_of)?);
            }
        }
        if rest.is_empty() {
            (self.calls, self.hold) = (Bytes::new(), None);
        } else {
            let used = self.calls.len() - rest.len();
            self.hold.iter().for_each(|hold| hold.moved(used));
            self.calls.advance(used);
            self.hold.get_or_insert_with(|| self.client.buffer(self.calls.len()));
        }
        Ok(Some(taken))
    }

    fn take(&self, call: &[u8]) -> Result<Request> {
        let (admitted, bytes) = (self.admit(call, 0), call.len());
        // A call that waits must not keep a far larger message alive.
        let call = match self.calls_bytes > SMALL_BYTES_MAX.max(2 * call.len()) {
            true => Bytes::copy_from_slice(call),
            false => self.calls.slice_ref(call),
        };
        let proto::Call { number, kind } =
            if admitted.is_ok() { decode(call)? } else { decode::<Outline>(call)?.into() };
        Ok(Request { number, call: Call::Proto(kind), bytes, admitted })
    }

    /// Checks a message. If it takes much memory to decode, that and `more_bytes` are a transfer.
    fn admit(&self, message: &[u8], more_bytes: usize) -> Result<Option<Hold>> {
        let bytes = self.schema.check(message)?;
        (bytes > SMALL_BYTES_MAX).then(|| self.client.transfer(bytes + more_bytes)).transpose()
    }

    async fn next_framed(&mut self) -> Result<Option<Bytes>, Status> {
        self.hold = None;
        while self.fill().await? {
            if self.partial.is_none()
                && let Some(total) =
                    framed_bytes(&self.chunk)?.filter(|all| *all <= self.chunk.len())
            {
                return Ok(Some(self.take_from_chunk(total)));
            }
            let mut partial = self.partial.take().unwrap_or_else(|| Intake::new(&self.client));
            let total = framed_bytes(partial.bytes())?.unwrap_or(PREFIX_BYTES);
            let piece = self.take_from_chunk(total - partial.bytes().len());
            partial.push(&piece, total).map_err(status_of)?;
            if framed_bytes(partial.bytes())? == Some(partial.bytes().len()) {
                let (framed, hold) = partial.finish();
                self.hold = Some(hold);
                return Ok(Some(framed.into()));
            }
            self.partial = Some(partial);
        }
        match self.partial.take().filter(|partial| !partial.bytes().is_empty()) {
            Some(_) => Err(Status::internal("the request ended inside a message")),
            None => Ok(None),
        }
    }

    fn take_from_chunk(&mut self, bytes_max: usize) -> Bytes {
        // The last piece takes the buffer along, so that an idle stream keeps none.
        match bytes_max < self.chunk.len() {
            true => self.chunk.split_to(bytes_max),
            false => std::mem::take(&mut self.chunk),
        }
    }

    /// Tells whether the body has more.
    async fn fill(&mut self) -> Result<bool, Status> {
        while self.chunk.is_empty() {
            let Some(chunk) = self.body.next().await else { return Ok(false) };
            self.chunk = chunk.map_err(|why| Status::cancelled(why.to_string()))?;
        }
        Ok(true)
    }
}

/// The length of the message that starts here, with its prefix, once that is whole.
fn framed_bytes(start: &[u8]) -> Result<Option<usize>, Status> {
    let Some([compressed, length @ ..]) = start.first_chunk::<PREFIX_BYTES>() else {
        return Ok(None);
    };
    if *compressed != 0 {
        return Err(Status::unimplemented("a node takes no compressed messages"));
    }
    match u32::from_be_bytes(*length) as usize {
        length @ ..=REQUEST_BYTES_MAX => Ok(Some(PREFIX_BYTES + length)),
        _ => Err(Status::out_of_range(format!("a message is at most {REQUEST_BYTES_MAX} bytes"))),
    }
}

fn decode<T: Message + Default>(message: Bytes) -> Result<T> {
    T::decode(message).map_err(|why| Error::Invalid(why.to_string()))
}

/// The fields of a `Call` that a session needs even if it refuses the call.
#[derive(Message)]
struct Outline {
    #[prost(uint64, tag = "1")]
    number: u64,
    #[prost(message, optional, tag = "5")]
    begin: Option<proto::Empty>,
    #[prost(message, optional, tag = "7")]
    finish: Option<FinishOutline>,
}

/// The same of a `FeedCall`.
#[derive(Message)]
struct Numbered {
    #[prost(uint64, tag = "1")]
    number: u64,
}

#[derive(Message)]
struct FinishOutline {
    #[prost(uint64, tag = "1")]
    attempt: u64,
}

impl From<Outline> for proto::Call {
    fn from(Outline { number, begin, finish }: Outline) -> Self {
        use proto::call::Kind;
        let finish = finish.map(|FinishOutline { attempt }| {
            Kind::Finish(proto::Finish { attempt, ..Default::default() })
        });
        Self { number, kind: finish.or(begin.map(|_| Kind::Begin(Default::default()))) }
    }
}
