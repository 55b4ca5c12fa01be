//! SIGHUP has a node read its certificate again, as hooks that renew certificates expect.

use fencepost_access::Tls;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// From when this is made, SIGHUP no longer ends the process.
pub struct Hangups(Signal);

impl Hangups {
    pub fn catch() -> std::io::Result<Self> {
        signal(SignalKind::hangup()).map(Self)
    }

    pub async fn reload(mut self, tls: Tls) {
        while self.0.recv().await.is_some() {
            match tls.reload() {
                Ok(true) => tracing::info!("SIGHUP: read the certificate again"),
                Ok(false) => tracing::info!("SIGHUP: without --tls-cert there is nothing to read"),
                Err(error) => tracing::error!("SIGHUP: keeping the old certificate: {error}"),
            }
        }
    }
}
