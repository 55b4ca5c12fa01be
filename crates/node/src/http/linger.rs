//! A request body that is read to its end even if nobody wants it.
//!
//! Many clients send the whole body before they read. Closing on them would replace an early
//! refusal with a broken pipe.

use std::task::{Context, Poll};
use std::{future::ready, pin::Pin, sync::Arc};

use axum::body::{Body, Bytes, HttpBody};
use futures::StreamExt;
use hyper::body::{Frame, SizeHint};

use crate::{api::DEADLINE, bounds::Client};

pub struct Lingering(pub Body, pub Arc<Client>);

impl HttpBody for Lingering {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        self.1.read_buffer.passed_on();
        Pin::new(&mut self.0).poll_frame(cx)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

impl Drop for Lingering {
    fn drop(&mut self) {
        if !self.0.is_end_stream() {
            let (rest, client) = (std::mem::take(&mut self.0).into_data_stream(), self.1.clone());
            let rest = rest.inspect(move |_| client.read_buffer.passed_on());
            tokio::spawn(tokio::time::timeout(DEADLINE, rest.all(|chunk| ready(chunk.is_ok()))));
        }
    }
}
