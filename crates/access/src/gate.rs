//! Decides from a request's head whether it may come in, and with what grant.

use std::{net::IpAddr, sync::Arc, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use fencepost_bucket::{Identity, Store};
use fencepost_core::{Error, Result};
use http::{HeaderMap, HeaderName, header, request::Parts, uri::Authority};
use tokio_util::task::AbortOnDropHandle;

use crate::policy::{Policy, no_token};
use crate::{Grant, Keys, Pass, Tokens};

/// A node's policy for clients. It lets programs on this machine do anything, until it demands
/// tokens. It never goes back.
pub struct Gate {
    policy: Arc<Policy>,
    /// Whether it demands tokens before the store has issued one.
    is_guarded: bool,
    _watch: AbortOnDropHandle<()>,
}

impl Gate {
    /// A gate that is not guarded from the start will be once the store has issued a token.
    pub fn new(store: Store, tokens: Tokens, is_guarded: bool) -> Self {
        let policy = Arc::new(Policy::new(store, tokens));
        let _watch = AbortOnDropHandle::new(tokio::spawn(policy.clone().watch()));
        Self { policy, is_guarded, _watch }
    }

    /// Takes it as proved that the store has issued a token, even if the bucket does not show that.
    pub fn note_token(&self) {
        self.policy.issued.cancel();
    }

    /// Resolves once the store has issued a token.
    pub fn first_token(&self) -> impl Future<Output = ()> + use<> {
        self.policy.issued.clone().cancelled_owned()
    }

    /// Takes in the identity, if it could be read, and ends the streams of retired secrets' tokens.
    pub fn refresh(&self, keys: &Keys, identity: Option<&Identity>) {
        if let Some(identity) = identity {
            keys.update(identity);
        }
        self.policy.retire_secrets_before(*keys.in_force().start());
        if identity.is_some() {
            self.policy.news.write().identified_at = self.now();
        }
    }

    /// Whether a token may have ended that the bucket has not told it of in time.
    pub fn is_behind(&self) -> bool {
        self.policy.issued.is_cancelled() && self.policy.news.read().is_overdue(self.now())
    }

    /// The time by the clock that dates its news of ended tokens.
    pub fn now(&self) -> Duration {
        self.policy.now()
    }

    /// The tokens that have ended, for a peer that is behind.
    pub fn tell(&self, keys: &Keys) -> Bytes {
        let age = self.policy.news.read().age(self.now());
        let ended = (keys.first_listed(), self.policy.revoked(), age, keys.newest_number());
        postcard::to_stdvec(&ended).expect("the list has no unsized sequences").into()
    }

    /// Takes in what a peer [tells](Gate::tell).
    pub fn hear(&self, keys: &Keys, asked_at: Duration, told: &[u8]) {
        if let Ok((first_secret, revoked, age, newest_secret)) = postcard::from_bytes(told) {
            self.policy.revoke(revoked);
            keys.retire_before(first_secret);
            self.refresh(keys, None);
            let mut news = self.policy.news.write();
            news.hear(asked_at, age);
            news.newest_secret = news.newest_secret.max(newest_secret);
        }
    }

    /// Reads at once if its news is stale, so that no request gets in before that after an outage.
    pub async fn catch_up(&self, keys: &Keys) {
        // Each answer counts by itself, as the other may hang.
        let identify = || async {
            self.refresh(keys, Identity::load(&self.policy.store).await.ok().flatten().as_ref());
        };
        let read = || futures::future::join(self.policy.read_list(), identify());
        self.policy.read_if(|| self.policy.news.read().is_stale(self.now()), read).await;
    }

    /// Checks the token of a request, and says what it allows.
    pub async fn admit(&self, keys: &Keys, request: &Parts) -> Result<Pass> {
        let grant = self.grant(keys, request)?;
        if grant.is_tokenless() {
            self.policy.renew().await;
        } else {
            self.catch_up(keys).await;
        }
        self.policy.check(&grant)?;
        Ok(Pass { grant: Arc::new(grant), policy: self.policy.clone() })
    }

    fn lacks_secret(&self, keys: &Keys) -> bool {
        keys.newest_number() < self.policy.news.read().newest_secret
    }

    fn grant(&self, keys: &Keys, request: &Parts) -> Result<Grant> {
        let headers = &request.headers;
        let host = request.uri.authority().map(Authority::as_str).or(text(headers, header::HOST));
        if is_foreign_page(request, host) {
            return Err(Error::Forbidden(
                "a web page from another origin cannot use a node".into(),
            ));
        }
        Ok(match token(headers).and_then(|token| keys.check(&token)) {
            Ok(grant) => {
                self.note_token();
                grant
            }
            // Its client then tries another node.
            Err(_) if self.lacks_secret(keys) && token(headers).is_ok() => {
                return Err(Error::Unavailable(
                    "this node cannot read the newest secret from its object store; use another"
                        .into(),
                ));
            }
            Err(refusal) if self.is_guarded || self.policy.issued.is_cancelled() => {
                return Err(refusal);
            }
            // A page can point its own host name at 127.0.0.1, and so share the node's origin.
            Err(_) if !host.is_none_or(is_loopback) || is_proxied(headers) => {
                return Err(Error::Forbidden(
                    "a node that asks for no token answers only to localhost or a loopback \
                     address, and to no proxy; behind one, start it with --guard"
                        .into(),
                ));
            }
            Err(_) => Grant::everything(),
        })
    }
}

/// A value that is not text reads as empty, which no check accepts.
fn text(headers: &HeaderMap, name: HeaderName) -> Option<&str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

fn is_foreign_page(request: &Parts, host: Option<&str>) -> bool {
    let value = |name| text(&request.headers, HeaderName::from_static(name));
    let is_own = |origin: &str| {
        let pair = origin.split_once("://").zip(host);
        pair.is_some_and(|((_, origin), host)| origin.eq_ignore_ascii_case(host))
    };
    // Images, scripts and frames come without an Origin. A link to the status page is harmless.
    let is_link = request.uri.path() == "/" && value("sec-fetch-dest") == Some("document");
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
