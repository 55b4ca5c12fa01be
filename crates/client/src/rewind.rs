//! Lets an import be sent again from a reader that cannot be read twice.

use std::task::{Context, Poll, ready};
use std::{io, pin::Pin};

use tokio::io::{AsyncRead, ReadBuf};

/// A node refuses an upload as it begins, so this need only outlast what is then on its way.
const KEPT_BYTES_MAX: usize = 32 << 20;

/// A reader that keeps its first bytes.
pub struct Rewind<R> {
    from: R,
    /// All that was read, or `None` once that is too much.
    kept: Option<Vec<u8>>,
    position: usize,
}

impl<R> Rewind<R> {
    pub fn new(from: R) -> Self {
        Self { from, kept: Some(Vec::new()), position: 0 }
    }

    /// Goes back to the start, if it still can.
    pub fn rewind(&mut self) -> bool {
        self.position = 0;
        self.kept.is_some()
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Rewind<R> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (Self { from, kept, position }, start) = (self.get_mut(), buffer.filled().len());
        match kept.as_ref().map(|kept| &kept[*position..]) {
            Some(again @ [_, ..]) => {
                buffer.put_slice(&again[..again.len().min(buffer.remaining())])
            }
            _ => {
                ready!(Pin::new(from).poll_read(context, buffer))?;
                let new = &buffer.filled()[start..];
                kept.take_if(|kept| kept.len() + new.len() > KEPT_BYTES_MAX);
                if let Some(kept) = kept {
                    kept.extend_from_slice(new);
                }
            }
        }
        *position += buffer.filled().len() - start;
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn it_gives_the_same_bytes_again_until_it_has_read_too_many() {
        let content = b"a prime count".repeat(KEPT_BYTES_MAX / 10);
        let mut reader = Rewind::new(&content[..]);
        for length in [100, 7, KEPT_BYTES_MAX, 5000, content.len()] {
            assert!(reader.rewind());
            let mut read = vec![0; length];
            reader.read_exact(&mut read).await.unwrap();
            assert!(read == content[..length]);
        }
        assert!(!reader.rewind());
    }
}
