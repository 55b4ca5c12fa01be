//! Caches the store's addresses, so that many new connections cost one DNS lookup.

use std::panic::AssertUnwindSafe;
use std::{collections::BTreeMap, io, net::IpAddr, sync::Arc, time::Duration};

use object_store::client::{DnsFuture, DnsResolver, HttpClient, HttpConnector, ReqwestConnector};
use object_store::{Certificate, ClientOptions};
use tokio::{net::lookup_host, sync::Mutex, time::Instant};

/// The time to live of S3's own records. The system's resolver does not tell us the real one.
const TIME_TO_LIVE: Duration = Duration::from_secs(5);

/// The library's HTTP client, with the cache as its resolver, and paced puts beside it.
#[derive(Debug)]
pub(crate) struct CachingConnector {
    /// Authorities to trust beside the system's, in PEM.
    pub authorities: Vec<u8>,
}

impl HttpConnector for CachingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let resolver = Arc::new(Resolver::default());
        let options = (Certificate::from_pem_bundle(&self.authorities)?.into_iter()).fold(
            options.clone().with_dns_resolver(resolver).with_timeout_disabled(),
            ClientOptions::with_root_certificate,
        );
        let client = ReqwestConnector::default().connect(&options)?;
        let invalid = |error| object_store::Error::Generic { store: "S3", source: Box::new(error) };
        Ok(HttpClient::new(crate::pacing::Pacing::new(client, &options, self).map_err(invalid)?))
    }
}

/// Callers wait for the lock during a lookup, and so share its result.
#[derive(Debug, Default)]
struct Resolver(AssertUnwindSafe<Arc<Mutex<Cache>>>);

impl DnsResolver for Resolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let (cache, host) = (Arc::clone(&self.0), host.to_owned());
        Box::pin(async move {
            let lookup =
                async { Ok(lookup_host((&*host, 0)).await?.map(|address| address.ip()).collect()) };
            Ok(cache.lock().await.addresses(&host, lookup).await?)
        })
    }
}

/// Each host's addresses, and when they expire.
#[derive(Debug, Default)]
struct Cache(BTreeMap<String, (Vec<IpAddr>, Instant)>);

impl Cache {
    /// Each call puts another address first, which spreads connections over the store's servers.
    /// While lookups fail, the old addresses serve.
    async fn addresses(
        &mut self,
        host: &str,
        lookup: impl Future<Output = io::Result<Vec<IpAddr>>>,
    ) -> io::Result<Vec<IpAddr>> {
        let (addresses, expires_at) =
            self.0.entry(host.into()).or_insert_with(|| (Vec::new(), Instant::now()));
        if Instant::now() >= *expires_at {
            match lookup.await {
                Ok(fresh) => *addresses = fresh,
                Err(error) if addresses.is_empty() => return Err(error),
                Err(_) => {}
            }
            *expires_at = Instant::now() + TIME_TO_LIVE;
        }
        let step = addresses.len().min(1);
        addresses.rotate_right(step);
        Ok(addresses.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn addresses_take_turns_expire_and_outlast_a_failed_lookup() {
        let mut cache = Cache::default();
        let ip = |last| IpAddr::from([127, 0, 0, last]);
        let mut first = async |found: Option<[u8; 2]>| {
            let found = found.map(|found| found.map(ip).to_vec()).ok_or(io::Error::other("down"));
            cache.addresses("store", async { found }).await.ok().map(|addresses| addresses[0])
        };
        assert_eq!(first(None).await, None);
        assert_eq!(first(Some([1, 2])).await, Some(ip(2)));
        assert_eq!(first(Some([3, 4])).await, Some(ip(1)));
        tokio::time::sleep(TIME_TO_LIVE).await;
        assert_eq!(first(None).await, Some(ip(2)));
        tokio::time::sleep(TIME_TO_LIVE).await;
        assert_eq!(first(Some([3, 4])).await, Some(ip(4)));
    }
}
