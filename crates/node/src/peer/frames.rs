//! A socket as frames.
//!
//! Each follows its length in 4 bytes. If the length's top bit is set, it is a
//! [proof](super::trust), which the link's user does not see.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use fencepost_service::{Connection, FRAME_BYTES_MAX};
use futures::{StreamExt, future::ready, sink};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio_util::codec::{Decoder, FramedRead};

use super::trust::Trust;

/// One read usually takes all the frames that are waiting.
const READ_BYTES: usize = 64 << 10;
const PROOF: u32 = 1 << 31;
const _: () = assert!(FRAME_BYTES_MAX < PROOF as usize);

/// No frame passes either way once `trust` has ended.
pub fn connection(socket: Upgraded, trust: Trust) -> Connection {
    let (reader, writer) = tokio::io::split(TokioIo::new(socket));
    let frames = FramedRead::with_capacity(reader, Frames(trust.clone()), READ_BYTES);
    let stream = frames.scan((), |(), frame| ready(frame.ok())).boxed();
    let sender = (writer, trust.renewals(), trust);
    let sink = sink::unfold(sender, |(mut writer, mut renewal, trust), frame| async move {
        trust.check()?;
        if let Some(proof) = renewal() {
            send(&mut writer, PROOF, proof.into()).await?;
        }
        send(&mut writer, 0, frame).await.map(|()| (writer, renewal, trust))
    });
    Connection { sink: Box::pin(sink), stream }
}

/// Sends the length and the frame in one vectored write, without copying them together.
async fn send(writer: &mut (impl AsyncWrite + Unpin), kind: u32, frame: Bytes) -> io::Result<()> {
    check_length(frame.len())?;
    let length = (kind | frame.len() as u32).to_be_bytes();
    writer.write_all_buf(&mut Buf::chain(&length[..], frame)).await?;
    writer.flush().await
}

struct Frames(Trust);

impl Decoder for Frames {
    type Item = Bytes;
    type Error = io::Error;

    fn decode(&mut self, bytes: &mut BytesMut) -> io::Result<Option<Bytes>> {
        while let Some((head, arrived)) = bytes.split_first_chunk() {
            let (head, arrived) = (u32::from_be_bytes(*head), arrived.len());
            let length = (head & !PROOF) as usize;
            check_length(length)?;
            if arrived < length {
                bytes.reserve(length - arrived);
                break;
            }
            bytes.advance(size_of_val(&head));
            let frame = bytes.split_to(length).freeze();
            if head & PROOF == 0 {
                return self.0.check().map(|()| Some(frame));
            }
            self.0.renew(&frame);
        }
        Ok(None)
    }
}

fn check_length(bytes: usize) -> io::Result<()> {
    let too_large = || io::Error::other(format!("a frame is at most {FRAME_BYTES_MAX} bytes"));
    (bytes <= FRAME_BYTES_MAX).then_some(()).ok_or_else(too_large)
}
