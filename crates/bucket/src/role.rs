//! Renews a role's credentials in the background.
//!
//! The library renews them within a request, five minutes before they expire. Every other request
//! waits for that, and fails if it fails, although the old credentials still work. Its cache also
//! goes by a clock that stands still while the machine sleeps.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use fencepost_core::Timestamp;
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Host;

/// How often the library is asked. It answers from its cache until renewal is due.
const ASK_GAP: Duration = Duration::from_secs(5);
/// What comes from that cache is good for five minutes more. A minute is left for clocks to differ.
const GOOD_FOR: Duration = Duration::from_secs(240);
/// After a longer sleep than this, what the library has cached may have expired.
const SLEEP_MAX: Duration = Duration::from_secs(60);

/// Makes one of the library's providers, whose cache is empty.
type NewSource = dyn Fn() -> object_store::Result<AwsCredentialProvider> + Send + Sync;

#[derive(Clone)]
pub(crate) struct Role {
    host: Arc<dyn Host>,
    new_source: Arc<NewSource>,
    /// With the time at which it was made, by the library's clock and by the time of day.
    source: Arc<Mutex<Option<(AwsCredentialProvider, Instant, Timestamp)>>>,
    held: Arc<Mutex<Option<Held>>>,
}

struct Held {
    credential: Arc<AwsCredential>,
    good_until: Instant,
    ask_at: Instant,
}

impl std::fmt::Debug for Role {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Role")
    }
}

impl Role {
    pub fn new(host: Arc<dyn Host>, new_source: Arc<NewSource>) -> Self {
        Self { host, new_source, source: Arc::default(), held: Arc::default() }
    }

    fn source(&self) -> object_store::Result<AwsCredentialProvider> {
        let (mut source, now) = (self.source.lock(), self.host.now());
        source.take_if(|(_, made_at, time)| {
            Duration::from_micros(now.0.saturating_sub(time.0)) > made_at.elapsed() + SLEEP_MAX
        });
        Ok(match &*source {
            Some((source, ..)) => source.clone(),
            None => source.insert(((self.new_source)()?, Instant::now(), now)).0.clone(),
        })
    }

    async fn fetch(&self) -> object_store::Result<Arc<AwsCredential>> {
        // Only the text is kept, or the credential service's status would pass for the store's.
        let credential = self.source()?.get_credential().await.map_err(|error| {
            let source = format!("the role's credentials cannot be fetched: {error}").into();
            object_store::Error::Generic { store: "S3", source }
        })?;
        let (good_until, ask_at) = (Instant::now() + GOOD_FOR, Instant::now() + ASK_GAP);
        *self.held.lock() = Some(Held { credential: credential.clone(), good_until, ask_at });
        Ok(credential)
    }

    #[allow(clippy::disallowed_methods, reason = "the simulator has no S3 client")]
    fn current(&self) -> Option<Arc<AwsCredential>> {
        let (mut held, now) = (self.held.lock(), Instant::now());
        let held = held.as_mut().filter(|held| now < held.good_until)?;
        if now >= held.ask_at {
            held.ask_at = now + ASK_GAP;
            let role = self.clone();
            tokio::spawn(async move {
                if let Err(error) = role.fetch().await {
                    tracing::warn!("going on with the old credentials: {error}");
                }
            });
        }
        Some(held.credential.clone())
    }
}

#[async_trait]
impl CredentialProvider for Role {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        match self.current() {
            Some(credential) => Ok(credential),
            None => self.fetch().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::VirtualHost;

    const FETCH_TIME: Duration = Duration::from_secs(2);

    /// Slowly gives credentials with this key id, or fails without one.
    #[derive(Debug)]
    struct Source(Mutex<Option<&'static str>>);

    #[async_trait]
    impl CredentialProvider for Source {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            sleep(FETCH_TIME).await;
            let down = object_store::Error::Generic { store: "test", source: "down".into() };
            let key_id = self.0.lock().ok_or(down)?.into();
            Ok(Arc::new(AwsCredential { key_id, secret_key: String::new(), token: None }))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_or_failed_renewal_holds_up_no_request_while_the_old_credentials_last() {
        let source = Arc::new(Source(Mutex::new(Some("first"))));
        let provider: AwsCredentialProvider = source.clone();
        let role = Role::new(Arc::new(VirtualHost::new(0)), Arc::new(move || Ok(provider.clone())));
        role.get_credential().await.unwrap();
        for (offered, used_after) in [(Some("second"), "second"), (None, "second")] {
            *source.0.lock() = offered;
            for _ in 0..100 {
                let began = Instant::now();
                role.get_credential().await.unwrap();
                assert_eq!(began.elapsed(), Duration::ZERO);
                sleep(Duration::from_secs(1)).await;
            }
            assert_eq!(role.get_credential().await.unwrap().key_id, used_after);
        }
        sleep(GOOD_FOR).await;
        let error = role.get_credential().await.unwrap_err().to_string();
        assert!(error.contains("the role's credentials cannot be fetched"), "{error}");
        *source.0.lock() = Some("third");
        assert_eq!(role.get_credential().await.unwrap().key_id, "third");
    }

    #[tokio::test(start_paused = true)]
    async fn the_librarys_cache_is_dropped_after_the_machine_has_slept() {
        let names = Mutex::new(["before", "after"].into_iter());
        let new_source = move || Ok(Arc::new(Source(Mutex::new(names.lock().next()))) as _);
        let role = Role::new(Arc::new(VirtualHost::new(0)), Arc::new(new_source));
        for _ in 0..2 {
            assert_eq!(role.fetch().await.unwrap().key_id, "before");
            sleep(SLEEP_MAX * 10).await;
        }
        // Only the time of day has gone on.
        role.source.lock().as_mut().unwrap().2.0 -= 3_600_000_000;
        assert_eq!(role.fetch().await.unwrap().key_id, "after");
    }
}
