//! A client of SQL over HTTP, which the shell and the migrator share.
//!
//! A [`Stream`] sends statements through the first of its [`Nodes`] that can be reached, and tells
//! a refusal from an unknown outcome. A [`Splitter`] cuts a script into those statements.

mod stream;
mod text;

use std::time::Duration;

use fencepost_client::Token;
use fencepost_client::{Client, ErrorKind, Options, limits::NAME_CHARS_MAX};
use reqwest::{Certificate, header::AUTHORIZATION};

pub use self::stream::{Nodes, Stream, Tries, may_pass, of_a_read};
pub use self::text::{Splitter, is_needless_in_a_dump};

/// A machine that is off neither accepts a connection nor refuses it.
const CONNECT_TIME_MAX: Duration = Duration::from_secs(3);

/// An error of the HTTP face.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    /// The name of its kind, such as `unavailable`.
    pub code: String,
    /// What has gone wrong, for a person.
    pub message: String,
}

/// The name of the error's kind, as in the HTTP face.
pub fn error_code(error: &anyhow::Error) -> &str {
    let of_client =
        error.downcast_ref::<fencepost_client::Error>().map(|error| error.kind().code());
    let of_http = error.downcast_ref::<Refusal>().map(|refusal| refusal.code.as_str());
    of_client.or(of_http).unwrap_or("invalid")
}

/// Fails unless the token covers the whole prefix. A listing leaves out in silence what it does not.
pub async fn check_token(client: &Client, prefix: &str) -> anyhow::Result<()> {
    let mut any = format!("{prefix}{:016x}", rand::random::<u64>());
    any.truncate(NAME_CHARS_MAX);
    match client.latest(&any).await {
        Err(error) if matches!(error.kind(), ErrorKind::Forbidden(_)) => {
            let message = format!("the token covers only some of the volumes under {prefix:?}");
            Err(Refusal { code: "forbidden".into(), message }.into())
        }
        asked => Ok(asked.map(drop)?),
    }
}

/// A client for the HTTP face, with the token and the certificates.
pub fn http_client(options: &Options, patience: Duration) -> anyhow::Result<reqwest::Client> {
    let mut http =
        reqwest::Client::builder().no_proxy().timeout(patience).connect_timeout(CONNECT_TIME_MAX);
    if let Some(path) = &options.ca_file {
        http = http.tls_certs_only(Certificate::from_pem_bundle(&std::fs::read(path)?)?);
    }
    Ok(http.default_headers(authorization(&Token::new(options)?)).build()?)
}

fn authorization(token: &Token) -> reqwest::header::HeaderMap {
    token.header().map(|value| (AUTHORIZATION, value)).into_iter().collect()
}
