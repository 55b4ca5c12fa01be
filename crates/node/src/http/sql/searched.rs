//! Finds the baton of a request that is refused before it is decoded.
//!
//! A `COMMIT` with that baton would save a transaction that lacks a statement. The body may be no
//! JSON, or too large to keep, so it is searched as it goes by.

use std::task::{Context, Poll, ready};
use std::{future::poll_fn, pin::Pin, sync::Arc, time::Duration};

use axum::body::{Body, Bytes, HttpBody};
use fencepost_dbfile::words::starts_with;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::timeout;

pub const BATON_KEY: &[u8] = b"\"baton\"";
pub const SQL_KEY: &[u8] = b"\"sql\"";
/// The key, its value and the spaces between them.
const FIELD_BYTES_MAX: usize = 1024;
/// How long a refusal waits for the part of the body that has the baton.
pub const SEARCH_TIME_MAX: Duration = Duration::from_secs(2);

/// A request's body. Its clones share what has been read of it.
#[derive(Clone)]
pub struct Searched(Arc<Mutex<(Body, Search)>>);

enum Search {
    /// With the last bytes, in which the field may have begun.
    Going(Vec<u8>),
    /// With the baton, and the bytes around it.
    Done(Option<String>, Vec<u8>),
}

impl Searched {
    pub fn new(body: Body) -> Self {
        Self(Arc::new(Mutex::new((body, Search::Going(Vec::new())))))
    }

    /// The baton, if it has arrived.
    pub fn found(&self) -> Option<String> {
        let Search::Done(baton, _) = &self.0.lock().1 else { return None };
        baton.clone()
    }

    /// Whether the SQL that came together with the baton starts with BEGIN. A batch that does so is
    /// taken to have its COMMIT too.
    pub fn seems_to_begin(&self) -> bool {
        let Search::Done(_, seen) = &self.0.lock().1 else { return false };
        let seen = String::from_utf8_lossy(seen).replace("\\n", "\n").replace("\\r", " ");
        seen.split_once("\"sql\"").is_some_and(|(before, after)| {
            let sql = after.split_once('"').unwrap_or_default().1;
            !before.contains("\"steps\"") && starts_with(sql, &["BEGIN"])
        })
    }

    /// Reads on until it knows the request's baton.
    pub async fn baton(mut self) -> Option<String> {
        let search = async {
            loop {
                if let Search::Done(baton, _) = &self.0.lock().1 {
                    return baton.clone();
                }
                poll_fn(|cx| Pin::new(&mut self).poll_frame(cx)).await?.ok()?;
            }
        };
        timeout(SEARCH_TIME_MAX, search).await.ok()?
    }
}

impl HttpBody for Searched {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let (body, search) = &mut *self.0.lock();
        let next = ready!(Pin::new(body).poll_frame(cx));
        match next.as_ref().map(|frame| frame.as_ref().map(Frame::data_ref)) {
            Some(Ok(data)) => data.into_iter().for_each(|data| search.read(data)),
            _ if matches!(search, Search::Going(_)) => *search = Search::Done(None, Vec::new()),
            _ => {}
        }
        Poll::Ready(next)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.lock().0.size_hint()
    }
}

impl Search {
    fn read(&mut self, data: &[u8]) {
        for piece in data.chunks(16 * FIELD_BYTES_MAX) {
            let Self::Going(text) = self else { return };
            text.drain(..text.len().saturating_sub(FIELD_BYTES_MAX));
            text.extend_from_slice(piece);
            if let Some(baton) = first_field(text, BATON_KEY) {
                *self = Self::Done(baton, std::mem::take(text));
            }
        }
    }
}

/// The first text or null that follows a `key` with its quotes. Inside a string those would be escaped.
pub fn first_field(json: &[u8], key: &[u8]) -> Option<Option<String>> {
    fields(json, key).next()
}

/// All of those, in order.
pub fn fields(json: &[u8], key: &[u8]) -> impl Iterator<Item = Option<String>> {
    memchr::memmem::find_iter(json, key).filter_map(|at| value(&json[at + key.len()..]))
}

fn value(after_key: &[u8]) -> Option<Option<String>> {
    let value = after_key.trim_ascii_start().strip_prefix(b":")?;
    serde_json::Deserializer::from_slice(value).into_iter().next()?.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_baton_is_found_wherever_the_body_is_cut() {
        let sql = r#"{"sql": "SELECT '\"baton\": \"x\"'", "name": "baton"}"#;
        let body = format!("{{\"requests\": [{sql}],\r\n\"baton\" : \"a-b_\", NaN");
        for length in 1..body.len() {
            let mut search = Search::Going(Vec::new());
            body.as_bytes().chunks(length).for_each(|piece| search.read(piece));
            assert!(matches!(search, Search::Done(Some(baton), _) if baton == "a-b_"));
        }
    }
}
