//! Renews a role's credentials in the background.
//!
//! The library renews them within a request, five minutes before they expire. Every other request
//! waits for that, and fails if it fails, although the old credentials still work.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;
use tokio::time::Instant;

/// How often the library is asked. It answers from its cache until renewal is due.
const ASK_GAP: Duration = Duration::from_secs(5);
/// What comes from that cache is good for five minutes more. A minute is left for clocks to differ.
const GOOD_FOR: Duration = Duration::from_secs(240);

#[derive(Clone)]
pub(crate) struct Role {
    source: AwsCredentialProvider,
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
    pub fn new(source: AwsCredentialProvider) -> Self {
        Self { source, held: Arc::default() }
    }

    async fn fetch(&self) -> object_store::Result<Arc<AwsCredential>> {
        // Only the text is kept, or the credential service's status would pass for the store's.
        let credential = self.source.get_credential().await.map_err(|error| {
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
        let role = Role::new(source.clone());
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
}
