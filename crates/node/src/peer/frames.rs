//! A socket as frames.

use std::{future::ready, io};

use bytes::{Buf, Bytes};
use fencepost_service::{Connection, FRAME_BYTES_MAX};
use futures::{StreamExt, sink};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

/// One read usually takes all the frames that are waiting.
const READ_BYTES: usize = 64 << 10;

pub fn connection(socket: Upgraded) -> Connection {
    let (reader, writer) = tokio::io::split(TokioIo::new(socket));
    let codec = LengthDelimitedCodec::builder().max_frame_length(FRAME_BYTES_MAX).new_codec();
    let frames = FramedRead::with_capacity(reader, codec, READ_BYTES);
    let stream = frames.scan((), |(), frame| ready(frame.ok().map(Bytes::from))).boxed();
    Connection { sink: Box::pin(sink::unfold(writer, send)), stream }
}

/// Sends the length and the frame in one vectored write, without copying them together.
async fn send<W: AsyncWrite + Unpin>(mut writer: W, frame: Bytes) -> io::Result<W> {
    if frame.len() > FRAME_BYTES_MAX {
        return Err(io::Error::other(format!("a frame is at most {FRAME_BYTES_MAX} bytes")));
    }
    let length = (frame.len() as u32).to_be_bytes();
    writer.write_all_buf(&mut Buf::chain(&length[..], frame)).await?;
    writer.flush().await?;
    Ok(writer)
}
