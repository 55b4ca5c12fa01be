//! Questions and their answers, one at a time on an upgraded connection.
//!
//! The task that asks has the socket to itself. So a call costs one write and one read on each side,
//! a large answer delays no other, and to close the connection is to withdraw the question.
//!
//! A message is the byte 1, its length in 4 bytes, and its content. A firewall may forget one
//! connection while pings pass on others. So the byte 0 goes before an answer for each beat that it
//! takes, which tells a slow answer from a dead connection.

use std::{io, sync::Arc, time::Duration};

use bytes::{Buf, Bytes, BytesMut};
use fencepost_bucket::leave_loop;
use futures::FutureExt;
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use prometheus_client::metrics::counter::Counter;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::unconstrained;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::trust::Trust;
use crate::bounds::{LOOP_BYTES_MAX, SMALL_BYTES_MAX};

/// The largest question or answer.
const MESSAGE_BYTES_MAX: usize = 64 << 20;
/// A sale, or its answer, takes one read of this size.
const FIRST_READ_BYTES: usize = 8 << 10;
const BEAT: Duration = Duration::from_millis(500);
const WAITING: u8 = 0;
const MESSAGE: u8 = 1;
/// A connection is dead after this much silence. It leaves a request the time to run elsewhere.
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// A question gets this long for each of its bytes on top, which is 1 MB/s.
const BYTE_TIME: Duration = Duration::from_micros(1);
/// The side that answers closes a connection that has had no question for this long.
pub const IDLE_TIME_MAX: Duration = Duration::from_secs(120);

/// For how long a connection may be silent after this question.
pub fn patience(question: &[u8]) -> Duration {
    SILENCE_MAX + BYTE_TIME * question.len() as u32
}

/// The memory for large answers that are arriving. One that finds none is left unread until there is,
/// as it may be that of a commit, and so cannot be refused.
pub struct Room {
    free: Arc<Semaphore>,
    bytes: usize,
}

/// An answer, which keeps its share of the [`Room`].
struct Counted {
    bytes: BytesMut,
    _share: OwnedSemaphorePermit,
}

impl Room {
    pub fn new(bytes: usize) -> Self {
        Self { free: Semaphore::new(bytes).into(), bytes }
    }

    /// An answer that is larger than the room takes all of it.
    async fn take(&self, bytes: usize) -> OwnedSemaphorePermit {
        let share = self.free.clone().acquire_many_owned(bytes.min(self.bytes) as u32);
        share.await.expect("it is never closed")
    }
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// One end of such a connection.
pub struct Line<S = TokioIo<Upgraded>> {
    socket: S,
    /// Of the questions that this end has asked, and of their answers.
    bytes: Counter,
}

impl Line {
    pub fn new(socket: Upgraded) -> Self {
        Self::counted(socket, Counter::default())
    }

    pub fn counted(socket: Upgraded, bytes: Counter) -> Self {
        Self { socket: TokioIo::new(socket), bytes }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Line<S> {
    /// Whether the other side is not known to have closed it since the last answer.
    pub fn is_open(&mut self) -> bool {
        unconstrained(self.socket.read_u8()).now_or_never().is_none()
    }

    /// Fails once nothing has arrived for `patience`. The line is then of no more use.
    pub async fn ask(
        &mut self,
        question: Bytes,
        patience: Duration,
        room: Option<&Room>,
    ) -> io::Result<Bytes> {
        self.bytes.inc_by(question.len() as u64);
        timeout(patience, self.send(question)).await??;
        let answer = self.receive(patience, room).await?;
        self.bytes.inc_by(answer.len() as u64);
        Ok(answer)
    }

    /// Answers until the connection ends, which also ends the work on its question. Once the node is
    /// `stopping`, or `trust` has ended, it takes no more questions.
    pub async fn serve<F: Future<Output = Bytes>>(
        mut self,
        stopping: CancellationToken,
        trust: Trust,
        answer: impl Fn(Bytes) -> F,
    ) -> io::Result<()> {
        while let Some(question) =
            stopping.run_until_cancelled(self.receive(IDLE_TIME_MAX, None)).await
        {
            trust.check()?;
            let mut answer = std::pin::pin!(answer(question?));
            let answer = loop {
                tokio::select! {
                    biased;
                    answer = &mut answer => break answer,
                    _ = self.socket.read_u8() => return Ok(()),
                    () = sleep(BEAT) => self.write(&[WAITING][..]).await?,
                }
            };
            self.send(answer).await?;
        }
        Ok(())
    }

    async fn send(&mut self, message: Bytes) -> io::Result<()> {
        check_length(message.len())?;
        let [a, b, c, d] = (message.len() as u32).to_be_bytes();
        self.write(Buf::chain(&[MESSAGE, a, b, c, d][..], message)).await
    }

    async fn write(&mut self, mut bytes: impl Buf) -> io::Result<()> {
        self.socket.write_all_buf(&mut bytes).await?;
        self.socket.flush().await
    }

    /// The other side sends nothing after a message until it has had one, so no byte is left over.
    async fn receive(&mut self, patience: Duration, mut room: Option<&Room>) -> io::Result<Bytes> {
        let (mut bytes, mut share) = (BytesMut::with_capacity(FIRST_READ_BYTES), None);
        loop {
            if timeout(patience, self.socket.read_buf(&mut bytes)).await?? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            bytes.advance(bytes.iter().take_while(|byte| **byte == WAITING).count());
            let (length, arrived) = match bytes[..] {
                [MESSAGE, a, b, c, d, ref content @ ..] => {
                    (u32::from_be_bytes([a, b, c, d]) as usize, content.len())
                }
                [] | [MESSAGE, ..] => continue,
                _ => return Err(io::ErrorKind::InvalidData.into()),
            };
            check_length(length)?;
            if length > LOOP_BYTES_MAX {
                leave_loop().await;
            }
            if let Some(room) = room.take_if(|_| length > SMALL_BYTES_MAX) {
                share = Some(Box::pin(room.take(length)).await);
            }
            match length.checked_sub(arrived).ok_or(io::ErrorKind::InvalidData)? {
                0 => {
                    bytes.advance(bytes.len() - length);
                    return Ok(match share {
                        Some(_share) => Bytes::from_owner(Counted { bytes, _share }),
                        None => bytes.freeze(),
                    });
                }
                rest => bytes.reserve(rest),
            }
        }
    }
}

fn check_length(bytes: usize) -> io::Result<()> {
    let too_large = || io::Error::other(format!("a call has at most {MESSAGE_BYTES_MAX} bytes"));
    (bytes <= MESSAGE_BYTES_MAX).then_some(()).ok_or_else(too_large)
}

#[cfg(test)]
mod tests {
    use tokio::io::duplex;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_large_answer_is_read_only_once_there_is_room_and_a_small_one_at_once() {
        let room = Room::new(3 * SMALL_BYTES_MAX);
        let ask = async |length| {
            let [mut near, mut far] = <[_; 2]>::from(duplex(4096))
                .map(|socket| Line { socket, bytes: Counter::default() });
            tokio::spawn(async move {
                far.receive(SILENCE_MAX, None).await?;
                far.send(vec![7; length].into()).await
            });
            near.ask(Bytes::new(), SILENCE_MAX, Some(&room)).await.unwrap()
        };
        let first = ask(2 * SMALL_BYTES_MAX).await;
        let mut second = std::pin::pin!(ask(4 * SMALL_BYTES_MAX));
        assert!(timeout(2 * SILENCE_MAX, &mut second).await.is_err());
        assert_eq!(ask(SMALL_BYTES_MAX).await.len(), SMALL_BYTES_MAX);
        drop(first);
        assert_eq!(second.await, vec![7; 4 * SMALL_BYTES_MAX]);
    }
}
