//! How soon a token ends, on a paused clock.

use std::sync::Arc;

use axum::http::{Request, header::AUTHORIZATION};
use fencepost_bucket::{Identity, MemoryBucket, Store, VirtualHost};
use fencepost_core::Error;
use tokio::time::Instant;

use super::rotation::NOTICE;
use super::*;
use crate::api::DEADLINE;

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
