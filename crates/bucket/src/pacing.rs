//! Sends the body of a large put at an even pace.
//!
//! At full speed a merge of 64 MiB would fill a sequencer's link for most of a second, and every
//! commit would queue behind it. The S3 library sends bodies only whole, so a put that carries a
//! [`Pace`] goes through an HTTP client of its own, where its progress shows too.
//! This is also the one place that sees requests
//! as they are sent, and replies before the library does.

use std::ops::{Div, Range};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use http_body_util::BodyExt;
use object_store::client::{
    HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::{Body, Certificate, Client, NoProxy, Proxy};
use tokio::time::{Instant, sleep_until};

use crate::content_md5::ContentMd5;
use crate::dns::CachingConnector;
use crate::listing::BrokenListing;
use crate::s3_error::BulkError;
use crate::s3_options::IDLE_CONNECTION_MAX;
use crate::transfers::Transfer;

/// What leaves at once. A link of 100 Mbit/s takes 1.4 ms over it.
const PIECE_BYTES: usize = 17 << 10;

/// The time over which a request's body is spread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pace(pub(crate) Duration);

impl Pace {
    /// The most that it adds to the time of a put.
    pub fn time(self) -> Duration {
        self.0
    }

    /// When the last piece of a body of this length leaves.
    pub(crate) fn delay(self, length: usize) -> Duration {
        self.due(length.saturating_sub(1) / PIECE_BYTES * PIECE_BYTES, length)
    }

    fn due(self, start: usize, length: usize) -> Duration {
        self.0.mul_f64(start as f64 / length.max(1) as f64)
    }

    /// The pieces of a body of this length, each when it is due to leave.
    pub fn ranges(self, length: usize) -> impl Stream<Item = Range<usize>> {
        let began = Instant::now();
        stream::iter((0..length).step_by(PIECE_BYTES)).then(move |start| async move {
            sleep_until(began + self.due(start, length)).await;
            start..length.min(start + PIECE_BYTES)
        })
    }

    fn pieces(self, body: Bytes) -> impl Stream<Item = Bytes> {
        self.ranges(body.len()).map(move |range| body.slice(range))
    }
}

impl Div<u32> for Pace {
    type Output = Self;

    /// The pace of each of so many bodies that leave one after another.
    fn div(self, bodies: u32) -> Self {
        Self(self.0 / bodies)
    }
}

/// Marks a put whose body is changed after it is signed.
#[derive(Clone, Copy)]
pub(crate) struct Damage;

/// Marks a get, and is set if that finds the marker which a bucket with versioning leaves for a delete.
#[derive(Clone)]
pub(crate) struct FoundMarker(pub Arc<AtomicBool>);

/// Passes all other requests on to the library's client.
#[derive(Debug)]
pub(crate) struct Pacing {
    unpaced: HttpClient,
    paced: Client,
}

impl Pacing {
    /// Reaches the server as `options` say, which `unpaced` was made with.
    pub fn new(
        unpaced: HttpClient,
        options: &ClientOptions,
        connector: &CachingConnector,
    ) -> reqwest::Result<Self> {
        let option = |key| options.get_config_value(&key);
        let trusts_any = option(ClientConfigKey::AllowInvalidCertificates);
        let mut builder = Client::builder()
            .http1_only()
            .tls_certs_merge(Certificate::from_pem_bundle(&connector.authorities)?)
            .pool_idle_timeout(IDLE_CONNECTION_MAX)
            .danger_accept_invalid_certs(trusts_any.is_some_and(|word| is_true(&word)));
        if let Some(url) = option(ClientConfigKey::ProxyUrl) {
            let excluded = option(ClientConfigKey::ProxyExcludes);
            let excluded = excluded.and_then(|hosts| NoProxy::from_string(&hosts));
            builder = builder.proxy(Proxy::all(url)?.no_proxy(excluded));
            if let Some(pem) = option(ClientConfigKey::ProxyCaCertificate) {
                builder = builder.tls_certs_merge([Certificate::from_pem(pem.as_bytes())?]);
            }
        }
        Ok(Self { unpaced, paced: builder.build()? })
    }
}

/// Turns a reply that claims success into a failure, if its body has a `flaw`.
async fn checked<E: std::error::Error + Send + Sync + 'static>(
    response: HttpResponse,
    flaw: fn(&str) -> Option<E>,
) -> Result<HttpResponse, HttpError> {
    let (head, body) = response.into_parts();
    let body = body.bytes().await?;
    match flaw(&String::from_utf8_lossy(&body)).filter(|_| head.status.is_success()) {
        Some(error) => Err(HttpError::new(HttpErrorKind::Unknown, error)),
        None => Ok(HttpResponse::from_parts(head, body.into())),
    }
}

/// The words that the library takes for true.
fn is_true(word: &str) -> bool {
    ["1", "true", "on", "yes", "y"].contains(&word.to_ascii_lowercase().as_str())
}

#[async_trait]
impl HttpService for Pacing {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(md5) = request.extensions_mut().remove::<ContentMd5>() {
            md5.add_to(&mut request).await?;
        }
        let query = request.uri().query().unwrap_or_default();
        if query == "delete" {
            // The library panics at an error for a key that the request did not name.
            return checked(self.unpaced.execute(request).await?, BulkError::of).await;
        }
        if query.split('&').any(|field| field == "list-type=2") {
            return checked(self.unpaced.execute(request).await?, BrokenListing::of).await;
        }
        if request.extensions().get::<Damage>().is_some() {
            let (head, body) = request.into_parts();
            let body = Vec::from_iter(body.collect().await?.to_bytes().iter().map(|byte| byte ^ 1));
            return self.unpaced.execute(HttpRequest::from_parts(head, body.into())).await;
        }
        if let Some(FoundMarker(found)) = request.extensions_mut().remove() {
            let response = self.unpaced.execute(request).await?;
            let marker = response.headers().get("x-amz-delete-marker");
            found.fetch_or(marker.is_some_and(|it| it == "true"), Relaxed);
            return Ok(response);
        }
        let Some(&pace) = request.extensions().get::<Pace>() else {
            return self.unpaced.execute(request).await;
        };
        let (head, body) = request.into_parts();
        // The request's own handle keeps the transfer counted until the answer.
        let (transfer, mut sent) = (head.extensions.get::<Arc<Transfer>>().cloned(), 0);
        let pieces = pace.pieces(body.collect().await?.to_bytes()).map(move |piece| {
            sent += piece.len();
            if let Some(transfer) = &transfer {
                transfer.reach(sent);
            }
            Ok::<_, HttpError>(piece)
        });
        let request = self.paced.request(head.method, head.uri.to_string()).headers(head.headers);
        let failed = |error| HttpError::new(HttpErrorKind::Request, error);
        let response = request.body(Body::wrap_stream(pieces)).send().await.map_err(failed)?;
        let response: http::Response<Body> = response.into();
        Ok(response.map(|body| HttpResponseBody::new(body.map_err(failed))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FOUR_SECONDS: Pace = Pace(Duration::from_secs(4));

    #[tokio::test(start_paused = true)]
    async fn a_body_arrives_whole_and_evenly() {
        let body = Bytes::from_iter((0..30_000_001).map(|place| (place % 251) as u8));
        let (began, pace) = (Instant::now(), FOUR_SECONDS);
        let timed = pace.pieces(body.clone()).map(|piece| (began.elapsed().as_secs(), piece));
        let (seconds, pieces): (Vec<_>, Vec<_>) = timed.unzip().await;
        assert_eq!(pieces.concat(), body);
        for second in 0..4 {
            assert!((430..=432).contains(&seconds.iter().filter(|at| **at == second).count()));
        }
    }

    #[test]
    fn a_small_body_is_not_held_back() {
        assert_eq!(FOUR_SECONDS.delay(PIECE_BYTES), Duration::ZERO);
        assert_eq!(FOUR_SECONDS.delay(2 * PIECE_BYTES), Duration::from_secs(2));
    }
}
