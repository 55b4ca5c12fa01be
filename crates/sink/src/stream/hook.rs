//! Posts rows to a URL.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::header::{
    AUTHORIZATION, CONTENT_TYPE, HeaderMap, HeaderValue, RETRY_AFTER, USER_AGENT,
};
use reqwest::{Certificate, StatusCode, Url, redirect};
use tokio::time::Instant;

use super::sender::{Refusal, count_within, in_time, time_for};
use super::{Message, StreamSettings};

/// Common firewalls refuse a request that has none.
const AGENT: &str = concat!("fencepost/", env!("CARGO_PKG_VERSION"));

/// No hook is granted a longer rest.
const REST_MAX: Duration = Duration::from_secs(3600);

pub struct Hook {
    http: reqwest::Client,
    /// It often holds a secret, so no message shows it.
    url: Url,
    /// By its last `Retry-After`. A gateway may count an earlier request against the sender.
    pub(super) rests_until: Instant,
}

/// Starts each new connection at another of a name's addresses. A frozen server still accepts
/// connections, so every try would otherwise go to the same one.
#[derive(Default)]
struct RoundRobin(AtomicUsize);

impl Resolve for RoundRobin {
    fn resolve(&self, name: Name) -> Resolving {
        let turn = self.0.fetch_add(1, Relaxed);
        Box::pin(async move {
            let mut sockets = Vec::from_iter(tokio::net::lookup_host((name.as_str(), 0)).await?);
            let first = turn.checked_rem(sockets.len()).unwrap_or(0);
            sockets.rotate_left(first);
            Ok(Box::new(sockets.into_iter()) as Addrs)
        })
    }
}

impl Hook {
    pub fn new(url: &str, settings: &StreamSettings) -> Result<Self> {
        ensure!(settings.login.is_none(), "--sasl is for Kafka; a web hook takes --authorization");
        ensure!(settings.compression.is_none(), "--compression is for Kafka");
        let mut headers = HeaderMap::new();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        headers.insert(USER_AGENT, HeaderValue::from_static(AGENT));
        if let Some(text) = &settings.authorization {
            let value = text.trim().parse().context("--authorization must be one line of text")?;
            headers.insert(AUTHORIZATION, value);
        }
        // After a redirect a POST may become a GET, whose success would pass for a confirmation.
        let mut http =
            reqwest::Client::builder().default_headers(headers).redirect(redirect::Policy::none());
        http = http.dns_resolver(RoundRobin::default());
        if let Some(pem) = settings.authorities()? {
            http = http.tls_certs_only(Certificate::from_pem_bundle(&pem)?);
        }
        let url = url.parse().context("the hook's URL is wrong")?;
        Ok(Self { http: http.build()?, url, rests_until: Instant::now() })
    }

    pub(super) async fn send(
        &mut self,
        messages: &mut Vec<Message>,
        bytes_max: usize,
    ) -> Result<(), Refusal> {
        let count = count_within(messages, bytes_max);
        if count > 0 {
            in_time(time_for(messages), self.post(&messages[..count])).await?;
            messages.drain(..count);
        }
        Ok(())
    }

    async fn post(&mut self, messages: &[Message]) -> Result<(), Refusal> {
        let entry =
            |it: &Message| [&b"{\"key\":"[..], &it.key, b",\"value\":", &it.value, b"}"].concat();
        let entries = Vec::from_iter(messages.iter().map(entry)).join(&b',');
        let request = self.http.post(self.url.clone()).body([b"[", &entries[..], b"]"].concat());
        let answer = request.send().await.map_err(|error| match error.is_connect() {
            true => Refusal::of_connection(error.without_url()),
            false => Refusal::Unclear(error.without_url().into()),
        })?;
        let rest = answer.headers().get(RETRY_AFTER).filter(|_| !answer.status().is_success());
        let rest = rest.and_then(|it| rest_of(it.to_str().ok()?));
        self.rests_until = Instant::now() + rest.unwrap_or_default();
        let wish = rest.map(|it| format!(", and gets a rest of {} s", it.as_secs()));
        let error = || anyhow!("the hook answered {}{}", answer.status(), wish.unwrap_or_default());
        match answer.status() {
            status if status.is_success() => Ok(()),
            StatusCode::PAYLOAD_TOO_LARGE => Err(Refusal::TooLarge),
            StatusCode::REQUEST_TIMEOUT | StatusCode::BAD_GATEWAY | StatusCode::GATEWAY_TIMEOUT => {
                Err(Refusal::Unclear(error()))
            }
            StatusCode::TOO_MANY_REQUESTS => Err(Refusal::ForNow(error())),
            status if status.is_server_error() => Err(Refusal::ForNow(error())),
            _ => Err(Refusal::ForGood(error())),
        }
    }
}

/// `Retry-After` has seconds, or a date.
fn rest_of(header: &str) -> Option<Duration> {
    let by_date = || {
        let date = jiff::fmt::rfc2822::parse(header).ok()?.timestamp();
        Some(date.duration_since(jiff::Timestamp::now()).as_secs_f64())
    };
    let seconds = header.trim().parse().ok().or_else(by_date)?;
    Some(Duration::try_from_secs_f64(seconds).ok()?.min(REST_MAX))
}
