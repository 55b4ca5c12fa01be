//! Cuts a client's bytes into messages, each counted while it arrives and checked before it is
//! decoded. No I/O: the bytes come from a gRPC request's body, or from plain frames.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use fencepost_core::limits::REQUEST_BYTES_MAX;
use fencepost_core::{Error, Result};
use fencepost_proto::frames::{self, PREFIX_BYTES};
use fencepost_proto::{self as proto, status_of};
use prost::Message;
use tonic::Status;

use crate::bounds::{Client, Hold, Intake, SMALL_BYTES_MAX, Schema};
use crate::session::Request;

/// The calls that a session starts before it looks at its answers again.
const CALLS_AT_ONCE: usize = 256;

/// Each of its readers gives nothing once it needs [another chunk](Inbox::push).
pub struct Inbox {
    schema: &'static Schema,
    client: Arc<Client>,
    /// What is left of the last chunk.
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

/// One call of a stream of feeds, with its feed's number. A refusal is that feed's alone.
pub type FeedCall = (u64, Result<proto::feed_call::Kind>);

impl Inbox {
    pub fn new(schema: &'static Schema, client: Arc<Client>) -> Self {
        let (chunk, calls) = Default::default();
        Self { schema, client, chunk, partial: None, hold: None, calls, calls_bytes: 0 }
    }

    pub fn push(&mut self, chunk: Bytes) {
        assert!(self.chunk.is_empty(), "the last chunk has not been read to its end");
        self.chunk = chunk;
    }

    /// Whether a reader may find something without another chunk.
    pub fn has_unread(&self) -> bool {
        !(self.chunk.is_empty() && self.calls.is_empty())
    }

    pub fn is_inside_message(&self) -> bool {
        self.partial.as_ref().is_some_and(|partial| !partial.bytes().is_empty())
    }

    /// Counts the next message from now on, even if none of it comes.
    pub fn expect_message(&mut self) {
        self.partial = Some(Intake::new(&self.client));
    }

    /// Notes that the last message stays in memory for as long as the client likes.
    pub fn wait_for_client(&self) {
        self.hold.iter().for_each(Hold::wait);
    }

    /// Checks the last message, and counts it anew as it is about to be decoded.
    pub fn admit_framed(&mut self, framed: &[u8]) -> Result<Option<Hold>> {
        self.hold = None;
        self.admit(&framed[PREFIX_BYTES..], framed.len())
    }

    /// The next message of a stream. It counts until the one after it is asked for.
    pub fn next<T: Message + Default>(&mut self) -> Result<Option<T>, Status> {
        let Some(framed) = self.next_framed()? else { return Ok(None) };
        self.hold = self.admit_framed(&framed).map_err(status_of)?;
        decode(framed.slice(PREFIX_BYTES..)).map(Some).map_err(status_of)
    }

    pub fn next_feed_call(&mut self) -> Result<Option<FeedCall>, Status> {
        let framed = loop {
            match self.next_framed()? {
                None => return Ok(None),
                Some(heartbeat) if heartbeat.len() == PREFIX_BYTES => {}
                Some(framed) => break framed,
            }
        };
        let call = framed.slice(PREFIX_BYTES..);
        let Numbered { number } = decode(call.clone()).map_err(status_of)?;
        let kind = self.admit_framed(&framed).and_then(|_hold| {
            let unknown = || Error::Invalid("this node knows no such kind of call".into());
            decode::<proto::FeedCall>(call)?.kind.ok_or_else(unknown)
        });
        Ok(Some((number, kind)))
    }

    /// Has `start` take the next few calls of a session, however many its message has.
    pub fn next_calls(&mut self, mut start: impl FnMut(Request)) -> Result<Option<()>, Status> {
        if self.calls.is_empty() {
            let Some(framed) = self.next_framed()? else { return Ok(None) };
            (self.calls_bytes, self.calls) = (framed.len(), framed);
            self.calls.advance(PREFIX_BYTES);
            // The rest is taken only as fast as the client reads its answers.
            self.wait_for_client();
        }
        let (mut taken, mut rest) = (0, &self.calls[..]);
        while taken < CALLS_AT_ONCE && !rest.is_empty() {
            if let (1, Some(call)) = Schema::next_field(&mut rest).map_err(status_of)? {
                start(self.take(call).map_err(status_of)?);
                taken += 1;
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
        Ok(Some(()))
    }

    fn take(&self, call: &[u8]) -> Result<Request> {
        let (admitted, bytes) = (self.admit(call, 0), call.len());
        // A call that waits must not keep a far larger message alive.
        let call = match self.calls_bytes > SMALL_BYTES_MAX.max(2 * call.len()) {
            true => Bytes::copy_from_slice(call),
            false => self.calls.slice_ref(call),
        };
        let call = if admitted.is_ok() { decode(call)? } else { decode::<Outline>(call)?.into() };
        Ok(Request { call, bytes, admitted })
    }

    /// Checks a message. If it takes much memory to decode, that and `more_bytes` are a transfer.
    fn admit(&self, message: &[u8], more_bytes: usize) -> Result<Option<Hold>> {
        let bytes = self.schema.check(message)?;
        (bytes > SMALL_BYTES_MAX).then(|| self.client.transfer(bytes + more_bytes)).transpose()
    }

    /// The next message, with its prefix.
    pub fn next_framed(&mut self) -> Result<Option<Bytes>, Status> {
        self.hold = None;
        while !self.chunk.is_empty() {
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
        Ok(None)
    }

    fn take_from_chunk(&mut self, bytes_max: usize) -> Bytes {
        // The last piece takes the buffer along, so that an idle stream keeps none.
        match bytes_max < self.chunk.len() {
            true => self.chunk.split_to(bytes_max),
            false => std::mem::take(&mut self.chunk),
        }
    }
}

/// The length of the message that starts here, with its prefix, once that is whole.
fn framed_bytes(start: &[u8]) -> Result<Option<usize>, Status> {
    match frames::prefix(start) {
        None => Ok(None),
        Some((frames::MESSAGE, length @ ..=REQUEST_BYTES_MAX)) => Ok(Some(PREFIX_BYTES + length)),
        Some((frames::MESSAGE, _)) => {
            Err(Status::out_of_range(format!("a message is at most {REQUEST_BYTES_MAX} bytes")))
        }
        Some(_) => Err(Status::unimplemented("a node takes no compressed messages")),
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
