//! How soon a token ends, on a paused clock.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use fencepost_bucket::{
    Bucket, BucketError, Condition, Identity, Listed, MemoryBucket, Object, Pace, Store, Version,
    VirtualHost,
};
use fencepost_core::Error;
use fencepost_service::DEADLINE;
use http::{Request, header::AUTHORIZATION};
use tokio::time::{Instant, sleep};

use crate::*;
use crate::{news::TICK, rotation::NOTICE};

async fn guarded_store() -> (Store, Identity) {
    let store = Store::new(Arc::new(MemoryBucket::default()), Arc::new(VirtualHost::new(0)));
    let identity = Identity::establish(&store).await.unwrap();
    guard(&store).await.unwrap();
    (store, identity)
}

#[tokio::test(start_paused = true)]
async fn a_request_does_not_get_in_on_a_stale_list_while_the_bucket_answers() {
    let (store, identity) = guarded_store().await;
    let (keys, stale) = (Keys::new(&identity), Tokens::read(&store).await.unwrap());
    let token = keys.issue(&Grant::new(Scope::Prefix(String::new()), u32::MAX.into()));
    revoke(&store, &keys, &token).await.unwrap();
    let request = Request::get("/").header(AUTHORIZATION, format!("Bearer {token}"));
    let (head, ()) = request.body(()).unwrap().into_parts();
    let refusal = Gate::new(store, stale, true).admit(&keys, &head).await.err();
    assert!(matches!(&refusal, Some(Error::Unauthenticated(why)) if why.contains("revoked")));
}

#[tokio::test(start_paused = true)]
async fn a_retirement_waits_out_the_requests_that_got_in_before_the_nodes_heard() {
    let (store, identity) = guarded_store().await;
    let began = Instant::now();
    retire(&store, &identity).await.unwrap();
    assert!(began.elapsed() >= NOTICE + DEADLINE, "{:?}", began.elapsed());
}

struct HangingList(MemoryBucket);

#[async_trait::async_trait]
impl Bucket for HangingList {
    async fn get(&self, key: &str, at: Option<Range<u64>>) -> Result<Option<Object>, BucketError> {
        if key == "revoked" { std::future::pending().await } else { self.0.get(key, at).await }
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        when: Condition,
        _: Pace,
    ) -> Result<Version, BucketError> {
        self.0.put(key, bytes, when).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        self.0.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.0.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_hangs_does_not_hide_that_the_identity_can_be_read() {
    let bucket = Arc::new(HangingList(MemoryBucket::default()));
    let store = Store::new(bucket, Arc::new(VirtualHost::new(0)));
    let identity = Identity::establish(&store).await.unwrap();
    let tokens =
        Tokens { are_issued: true, revoked: Default::default(), read_at: store.host().uptime() };
    let (keys, gate) = (Keys::new(&identity), Gate::new(store, tokens, true));
    let token = keys.issue(&Grant::new(Scope::Prefix(String::new()), u32::MAX.into()));
    let request = Request::get("/").header(AUTHORIZATION, format!("Bearer {token}"));
    let (head, ()) = request.body(()).unwrap().into_parts();
    for second in 0..40 {
        // The node's regular reads of it are late from then on.
        gate.refresh(&keys, Some(&identity).filter(|_| second < 12));
        let pass = gate.admit(&keys, &head).await.unwrap();
        assert_eq!(
            pass.may_write(&"shop".parse().unwrap()).err().filter(Error::is_transient),
            None
        );
        sleep(TICK).await;
    }
}
