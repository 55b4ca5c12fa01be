//! Posts rows to a URL.

use anyhow::{Context, Result, anyhow, ensure};
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderMap, HeaderValue, USER_AGENT};
use reqwest::{Certificate, StatusCode, Url, redirect};

use super::sender::{Refusal, count_within, in_time, time_for};
use super::{Message, Options};

/// Common firewalls refuse a request that has none.
const AGENT: &str = concat!("fencepost/", env!("CARGO_PKG_VERSION"));

pub struct Hook {
    http: reqwest::Client,
    /// It often holds a secret, so no message shows it.
    url: Url,
}

impl Hook {
    pub fn new(url: &str, options: &Options) -> Result<Self> {
        ensure!(options.sasl.is_none(), "--sasl is for Kafka; a web hook takes --authorization");
        let mut headers = HeaderMap::new();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        headers.insert(USER_AGENT, HeaderValue::from_static(AGENT));
        if let Some(text) = &options.authorization {
            let value = text.trim().parse().context("--authorization must be one line of text")?;
            headers.insert(AUTHORIZATION, value);
        }
        // After a redirect a POST may become a GET, whose success would pass for a confirmation.
        let mut http =
            reqwest::Client::builder().default_headers(headers).redirect(redirect::Policy::none());
        if let Some(pem) = options.authorities()? {
            http = http.tls_certs_only(Certificate::from_pem_bundle(&pem)?);
        }
        Ok(Self { http: http.build()?, url: url.parse().context("the hook's URL is wrong")? })
    }

    pub(super) async fn send(
        &self,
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

    async fn post(&self, messages: &[Message]) -> Result<(), Refusal> {
        let entry =
            |it: &Message| [&b"{\"key\":"[..], &it.key, b",\"value\":", &it.value, b"}"].concat();
        let entries = Vec::from_iter(messages.iter().map(entry)).join(&b',');
        let request = self.http.post(self.url.clone()).body([b"[", &entries[..], b"]"].concat());
        let answer = request.send().await.map_err(|error| match error.is_connect() {
            true => Refusal::of_connection(error.without_url()),
            false => Refusal::Unclear(error.without_url().into()),
        })?;
        let error = || anyhow!("the hook answered {}", answer.status());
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
