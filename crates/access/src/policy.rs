//! A node's view of the store's tokens, which it keeps fresh.

use std::{sync::Arc, time::Duration};

use fencepost_bucket::Store;
use fencepost_core::{Error, Result};
use parking_lot::{Mutex, RwLock};
use tokio::{sync::watch, time::sleep, time::timeout};
use tokio_util::sync::CancellationToken;

use crate::marker::{self, OPEN_LEASE, Tokens};
use crate::news::{News, TICK};
use crate::{Grant, revoked::Revoked};

/// Between two reads of the same object, until the store has issued a token and after that.
const OPEN_LOOK_GAP: Duration = Duration::from_secs(2);
const LOOK_GAP: Duration = Duration::from_secs(5);
/// How long a request waits for a read that may renew the lease.
const RENEWAL_PATIENCE: Duration = Duration::from_millis(500);

pub(crate) struct Policy {
    pub store: Store,
    /// Cancelled once the store has issued a token. It never goes back.
    pub issued: CancellationToken,
    /// The uptime at which the last read began that found no sign of a token.
    open_at: Mutex<Duration>,
    pub news: RwLock<News>,
    /// Held by the one request that is renewing the lease.
    renewing: tokio::sync::Mutex<()>,
    ended: watch::Sender<Ended>,
}

/// The tokens that have ended before their expiry.
struct Ended {
    revoked: Revoked,
    /// The secrets before this one have retired.
    first_secret: u32,
}

impl Ended {
    fn check(&self, grant: &Grant) -> Result<()> {
        if grant.secret < self.first_secret {
            let why = "the token is of a retired secret; `fencepost token` issues another";
            return Err(Error::Unauthenticated(why.into()));
        }
        self.revoked.check(grant)
    }
}

impl Policy {
    pub fn new(store: Store, tokens: Tokens) -> Self {
        let issued = CancellationToken::new();
        if tokens.are_issued {
            issued.cancel();
        }
        let ended = watch::Sender::new(Ended { revoked: tokens.revoked, first_secret: 0 });
        Self {
            store,
            issued,
            open_at: tokens.read_at.into(),
            news: News::read_at(tokens.read_at).into(),
            renewing: Default::default(),
            ended,
        }
    }

    pub fn retire_secrets_before(&self, first: u32) {
        self.ended.send_if_modified(|it| std::mem::replace(&mut it.first_secret, first) != first);
    }

    /// Never ends. While the list cannot be read, the last one stays in force.
    pub async fn watch(self: Arc<Self>) {
        let marker = async {
            while !self.issued.is_cancelled() {
                self.look(marker::is_marked(&self.store)).await;
            }
            // The news may have come by a token alone: one of release 0.1, or one that is newer
            // than a copy that was put back.
            while !matches!(marker::is_marked(&self.store).await, Ok(true))
                && marker::mark(&self.store).await.is_err()
            {
                sleep(LOOK_GAP).await;
            }
        };
        let list = async {
            loop {
                self.look(self.read_list()).await;
            }
        };
        let ticks = async {
            loop {
                self.news.write().tick(self.now());
                sleep(TICK).await;
            }
        };
        tokio::join!(marker, list, ticks);
    }

    async fn look(&self, finds_token: impl Future<Output = Result<bool>>) {
        match self.issued.is_cancelled() {
            true => sleep(LOOK_GAP).await,
            false => drop(self.issued.run_until_cancelled(sleep(OPEN_LOOK_GAP)).await),
        }
        self.note(finds_token).await;
    }

    /// Looks at once if the lease is out, so that requests go on as soon as the store is back.
    pub async fn renew(&self) {
        self.read_if(|| self.has_lapsed(), || self.note(marker::is_marked(&self.store))).await;
    }

    /// Waits briefly for a read. Requests take turns, so that one read may do for all.
    pub async fn read_if<F: Future>(&self, is_needed: impl Fn() -> bool, read: impl FnOnce() -> F) {
        if is_needed() {
            let renew = async {
                let _alone = self.renewing.lock().await;
                if is_needed() {
                    Box::pin(read()).await;
                }
            };
            drop(timeout(RENEWAL_PATIENCE, renew).await);
        }
    }

    pub fn now(&self) -> Duration {
        self.store.host().uptime()
    }

    fn has_lapsed(&self) -> bool {
        self.lease_left().is_none()
    }

    fn lease_left(&self) -> Option<Duration> {
        (*self.open_at.lock() + OPEN_LEASE).checked_sub(self.now())
    }

    async fn note(&self, finds_token: impl Future<Output = Result<bool>>) {
        let began = self.now();
        match finds_token.await {
            Ok(true) if !self.issued.is_cancelled() => {
                tracing::info!("the store has issued a token, so every node demands one");
                self.issued.cancel();
            }
            Ok(false) => {
                let mut open_at = self.open_at.lock();
                *open_at = began.max(*open_at);
            }
            Err(error @ Error::Damaged { .. }) => tracing::error!("{error}"),
            _ => {}
        }
    }

    pub async fn read_list(&self) -> Result<bool> {
        let began = self.now();
        let found = Revoked::read(&self.store).await.map(|it| it.map(|list| self.revoke(list)));
        // A list that is missing or damaged has no new revocation either.
        if matches!(found, Ok(_) | Err(Error::Damaged { .. })) {
            let mut news = self.news.write();
            news.listed_at = news.listed_at.max(began);
        }
        Ok(found?.is_some())
    }

    /// Lists arrive in any order, from the bucket and from peers, so none takes a revocation back.
    pub fn revoke(&self, mut list: Revoked) {
        self.ended.send_if_modified(|it| {
            list.merge(it.revoked.clone());
            std::mem::replace(&mut it.revoked, list) != it.revoked
        });
    }

    pub fn revoked(&self) -> Revoked {
        self.ended.borrow().revoked.clone()
    }

    /// Whether a grant that was admitted still holds.
    pub fn check(&self, grant: &Grant) -> Result<()> {
        match grant.is_tokenless() {
            true if self.issued.is_cancelled() => Err(no_token()),
            true => Ok(()),
            false => grant.check_unexpired().and_then(|()| self.ended.borrow().check(grant)),
        }
    }

    /// The same for the use of a volume or a consumer, which a node without tokens allows only while
    /// it can tell that none has been issued. One that was paused or cut off must first have news.
    pub fn check_use(&self, grant: &Grant) -> Result<()> {
        self.check(grant)?;
        if grant.is_tokenless() && self.has_lapsed() {
            return Err(lapsed());
        }
        if !grant.is_tokenless() && self.news.read().has_overslept(self.now()) {
            let why = "this node was paused or cannot read its object store, and has yet to hear \
                       which tokens have ended; try again, or use another node";
            return Err(Error::Unavailable(why.into()));
        }
        Ok(())
    }

    /// Resolves, with the reason, once the token has ended or the lease has lapsed.
    pub fn withdrawn(self: &Arc<Self>, grant: Arc<Grant>) -> impl Future<Output = Error> + use<> {
        // A child, so that streams do not all contend for one lock.
        let (issued, mut ended) = (self.issued.child_token(), self.ended.subscribe());
        let this = self.clone();
        async move {
            if grant.is_tokenless() {
                let lapse = async {
                    while let Some(time) = this.lease_left() {
                        sleep(time).await;
                    }
                };
                return issued
                    .run_until_cancelled(lapse)
                    .await
                    .map_or_else(no_token, |()| lapsed());
            }
            let listed = async {
                let list = ended.wait_for(|list| list.check(&grant).is_err()).await.ok()?;
                list.check(&grant).err()
            };
            tokio::select! {
                error = grant.expired() => error,
                Some(error) = listed => error,
            }
        }
    }
}

fn lapsed() -> Error {
    let why = "this node cannot read its object store; try again, or use another node";
    Error::Unavailable(why.into())
}

pub(crate) fn no_token() -> Error {
    Error::Unauthenticated(
        "send `Authorization: Bearer TOKEN`, or give a client FENCEPOST_TOKEN; `fencepost token` \
         issues one, and once it has, every node of the store demands one"
            .into(),
    )
}
