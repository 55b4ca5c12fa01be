//! Decides from a request's head whether it may come in, and with what grant.

use std::sync::{Arc, Once};
use std::{net::IpAddr, time::Duration};

use axum::http::{HeaderMap, HeaderName, Request, header, uri::Authority};
use base64::{Engine, prelude::BASE64_STANDARD};
use fencepost_bucket::Store;
use fencepost_core::{Error, Result};
use tokio::time::sleep;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{Grant, Keys, marker};

/// How often a node that asks for no token looks whether its store has issued one.
const LOOK_GAP: Duration = Duration::from_secs(3);

/// A node's policy for clients. It lets programs on this machine do anything, until it demands
/// tokens. It never goes back.
pub struct Gate {
    store: Store,
    /// Cancelled once every request needs a token.
    guarded: CancellationToken,
    first_token: Once,
    _watch: AbortOnDropHandle<Option<()>>,
}

impl Gate {
    /// A gate that is not guarded from the start will be once the store has issued a token.
    pub fn new(store: Store, is_guarded: bool) -> Self {
        let guarded = CancellationToken::new();
        if is_guarded {
            guarded.cancel();
        }
        let watch =
            guarded.clone().run_until_cancelled_owned(watch(store.clone(), guarded.clone()));
        let _watch = AbortOnDropHandle::new(tokio::spawn(watch));
        Self { store, guarded, first_token: Once::new(), _watch }
    }

    /// Resolves, with the reason, once what was let in without a token must end.
    pub(crate) fn closed(&self) -> impl Future<Output = Error> + use<> {
        // A child, so that streams do not all contend for one lock.
        let guarded = self.guarded.child_token();
        async move {
            guarded.cancelled().await;
            no_token()
        }
    }

    pub(crate) fn admit<B>(&self, keys: &Keys, request: &Request<B>) -> Result<Arc<Grant>> {
        let headers = request.headers();
        let host = request.uri().authority().map(Authority::as_str).or(text(headers, header::HOST));
        if is_foreign_page(request, host) {
            return Err(Error::Forbidden(
                "a web page from another origin cannot use a node".into(),
            ));
        }
        match token(headers).and_then(|token| keys.check(&token)) {
            Ok(grant) => {
                self.first_token.call_once(|| self.guard_store());
                Ok(Arc::new(grant))
            }
            Err(refusal) if self.guarded.is_cancelled() => Err(refusal),
            // A page can point its own host name at 127.0.0.1, and so share the node's origin.
            Err(_) if !host.is_none_or(is_loopback) || is_proxied(headers) => Err(Error::Forbidden(
                "a node that asks for no token answers only to localhost or a loopback address, \
                 and to no proxy; behind one, start it with --guard"
                    .into(),
            )),
            Err(_) => Ok(Arc::new(Grant::everything())),
        }
    }

    /// A valid token proves that the store has issued one, even if that left no marker.
    fn guard_store(&self) {
        self.guarded.cancel();
        let store = self.store.clone();
        tokio::spawn(async move {
            while marker::guard(&store).await.is_err() {
                sleep(LOOK_GAP).await;
            }
        });
    }
}

async fn watch(store: Store, guarded: CancellationToken) {
    loop {
        sleep(LOOK_GAP).await;
        if marker::is_guarded(&store).await == Ok(true) {
            tracing::info!("the store has issued a token, so this node demands one from now on");
            return guarded.cancel();
        }
    }
}

/// A value that is not text reads as empty, which no check accepts.
fn text(headers: &HeaderMap, name: HeaderName) -> Option<&str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

fn is_foreign_page<B>(request: &Request<B>, host: Option<&str>) -> bool {
    let value = |name| text(request.headers(), HeaderName::from_static(name));
    let is_own = |origin: &str| {
        let pair = origin.split_once("://").zip(host);
        pair.is_some_and(|((_, origin), host)| origin.eq_ignore_ascii_case(host))
    };
    // Images, scripts and frames come without an Origin. A link to the status page is harmless.
    let is_link = request.uri().path() == "/" && value("sec-fetch-dest") == Some("document");
    let is_embedded =
        matches!(value("sec-fetch-site"), Some("cross-site" | "same-site")) && !is_link;
    is_embedded || !value("origin").is_none_or(is_own)
}

/// A proxy on this machine may put its own address in `Host`, whoever its client is.
fn is_proxied(headers: &HeaderMap) -> bool {
    ["forwarded", "x-forwarded-for", "x-real-ip"].iter().any(|name| headers.contains_key(*name))
}

fn is_loopback(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']).trim_end_matches('.');
        let is_local = |ip: IpAddr| ip.to_canonical().is_loopback();
        name.eq_ignore_ascii_case("localhost") || name.parse().is_ok_and(is_local)
    })
}

/// A bearer token, or a browser's password.
fn token(headers: &HeaderMap) -> Result<String> {
    let password = |encoded: &str| {
        let pair = String::from_utf8(BASE64_STANDARD.decode(encoded).ok()?).ok()?;
        Some(pair.split_once(':')?.1.trim().to_owned())
    };
    let token = match text(headers, header::AUTHORIZATION).and_then(|value| value.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Some(token.trim().into()),
        Some((scheme, pair)) if scheme.eq_ignore_ascii_case("basic") => password(pair.trim()),
        _ => None,
    };
    token.ok_or_else(no_token)
}

fn no_token() -> Error {
    Error::Unauthenticated(
        "send `Authorization: Bearer TOKEN`, or give a client FENCEPOST_TOKEN; `fencepost token` \
         issues one, and once it has, every node of the store demands one"
            .into(),
    )
}
