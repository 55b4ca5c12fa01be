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

/// Whether the token covers every name under the prefix. A listing leaves out in silence what it does not.
///
/// A token is for one prefix or one volume. If it covers two names that part right after `prefix`,
/// its own prefix is no longer than that, so it covers them all.
pub async fn covers_prefix(client: &Client, prefix: &str) -> anyhow::Result<bool> {
    for last in ['a', 'b'] {
        let mut name = format!("{prefix}{last}");
        name.truncate(NAME_CHARS_MAX);
        let Err(error) = client.latest(&name).await else { continue };
        match error.kind() {
            ErrorKind::Forbidden(_) => return Ok(false),
            // A node looks at the token before it looks at the shard.
            ErrorKind::Damaged { .. } => {}
            _ => return Err(error.into()),
        }
    }
    Ok(true)
}

/// What is wrong if [`covers_prefix`] is false.
pub fn partly_covered(prefix: &str) -> String {
    format!("the token covers only some of the volumes under {prefix:?}")
}

/// Fails unless the token [covers](covers_prefix) the whole prefix.
pub async fn check_token(client: &Client, prefix: &str) -> anyhow::Result<()> {
    if covers_prefix(client, prefix).await? {
        return Ok(());
    }
    let message = partly_covered(prefix) + "; use a wider token, or the token's own prefix";
    Err(Refusal { code: "forbidden".into(), message }.into())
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
