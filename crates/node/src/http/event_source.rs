//! What an `EventSource` needs in order to resume by itself, whatever broke its connection.

use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::http::{HeaderValue, header};
use axum::response::{IntoResponse, Response};
use fencepost_core::Error;
use futures::{StreamExt, stream};

use super::error::{self, Refusal};

pub const EVENT_STREAM: &str = "text/event-stream";
pub const LAST_EVENT_ID: &str = "last-event-id";

/// The event with which a feed fails.
pub fn error_event(error: &Error) -> String {
    format!("event: error\ndata: {}\n\n", error::body(error))
}

/// A client that asks for a feed as `text/event-stream`, as every `EventSource` does.
pub struct EventSource {
    last_id: Option<HeaderValue>,
}

impl EventSource {
    /// `None` for any other request.
    pub fn behind(request: &Request) -> Option<Self> {
        let headers = request.headers();
        let accepted = headers.get(header::ACCEPT)?.to_str().ok()?.to_ascii_lowercase();
        let is_feed = request.uri().path().trim_end_matches('/').ends_with("/feed");
        (is_feed && accepted.contains(EVENT_STREAM))
            .then(|| Self { last_id: headers.get(LAST_EVENT_ID).cloned() })
    }

    /// Any status but 200 ends an `EventSource` for good. So an error that will pass becomes a
    /// stream with only that error, after which the client connects again.
    pub fn adapt(self, mut response: Response) -> Response {
        if let Some(Refusal(error @ (Error::Unavailable(_) | Error::Overloaded(_)))) =
            response.extensions().get()
        {
            response = ([(header::CONTENT_TYPE, EVENT_STREAM)], error_event(error)).into_response();
        }
        let is_stream =
            response.headers().get(header::CONTENT_TYPE).is_some_and(|kind| kind == EVENT_STREAM);
        let Some(last_id) = self.last_id.filter(|_| is_stream) else { return response };
        // Some clients forget their last id unless each stream states it. Others still hold an
        // event that lacked only its blank line, and would merge it into the next.
        let opening = Bytes::from([b"id: ", last_id.as_bytes(), b"\n\n"].concat());
        response.map(|body| {
            Body::from_stream(stream::iter([Ok(opening)]).chain(body.into_data_stream()))
        })
    }
}
