//! The same messages over gRPC, for a proxy that passes no frames.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::{convert::Infallible, sync::Arc};

use bytes::{Buf, BufMut, BytesMut};
use fencepost_proto::frames::{self, Frame};
use futures::{StreamExt, channel::oneshot};
use http_body_util::BodyExt;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::codegen::http::{Response, uri::PathAndQuery};
use tonic::{Request, Status, Streaming, client::Grpc};
use tower::util::MapResponse;

use super::{Outbox, Purpose};
use crate::node::{Address, BULK_HEADER, fault_of, no_answer};
use crate::{Bytes, error::Fault};

const WINDOW_BYTES: u32 = 32 << 20;

pub struct Stream {
    messages: Streaming<Bytes>,
    _hang_up: oneshot::Sender<()>,
}

pub async fn open(
    to: &Address,
    purpose: &Purpose,
    outbox: Arc<Outbox>,
    is_arriving: Arc<AtomicBool>,
) -> Result<Stream, Fault> {
    let mut taken = BytesMut::new();
    let messages = futures::stream::poll_fn(move |cx| {
        if taken.is_empty() {
            let mut frames = Vec::new();
            outbox.swap(&mut frames, cx);
            taken = Bytes::from(frames).into();
        }
        match frames::split_frame(&mut taken) {
            Ok(Some(Frame::Message(message))) => Poll::Ready(Some(message)),
            Ok(None) => Poll::Pending,
            _ => unreachable!("an outbox holds only messages"),
        }
    });
    // HTTP/2 keeps a stream, and so its connection, for as long as either side may send.
    let (hang_up, hung_up) = oneshot::channel::<()>();
    let messages = messages.take_until(hung_up);
    let watch = move |response: Response<_>| {
        let is_arriving = is_arriving.clone();
        response.map(|body| {
            BodyExt::map_frame(body, move |frame| {
                is_arriving.store(true, Relaxed);
                frame
            })
        })
    };
    let mut request = Request::new(messages);
    let channel = if purpose.is_bulk {
        request.metadata_mut().insert(BULK_HEADER, 1.into());
        to.patient_channel(WINDOW_BYTES)
    } else {
        to.channel(WINDOW_BYTES, purpose.silence_max)
    };
    let channel = MapResponse::new(channel, watch);
    let mut grpc = Grpc::new(channel).max_decoding_message_size(frames::ANSWER_BYTES_MAX);
    grpc.ready().await.map_err(|error| no_answer(&to.url, error))?;
    let path = PathAndQuery::from_static(purpose.route.grpc_path);
    let response = grpc.streaming(request, path, Encoded).await;
    let messages = response.map_err(|status| fault_of(&to.url, &status))?.into_inner();
    Ok(Stream { messages, _hang_up: hang_up })
}

pub async fn run(
    url: &str,
    mut stream: Stream,
    mut receive: impl FnMut(Bytes) -> Result<(), Fault>,
) -> Result<Infallible, Fault> {
    let fault = |status| fault_of(url, &status);
    while let Some(message) = stream.messages.message().await.map_err(fault)? {
        receive(message)?;
    }
    Err(no_answer(url, "the stream was closed"))
}

/// The codec of messages that are encoded already.
struct Encoded;

impl Codec for Encoded {
    type Encode = Bytes;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for Encoded {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, message: Bytes, to: &mut EncodeBuf<'_>) -> Result<(), Status> {
        to.put(message);
        Ok(())
    }
}

impl Decoder for Encoded {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, from: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(from.copy_to_bytes(from.remaining())))
    }
}
