//! The stand-in store and the S3 client, over real sockets.

mod checksums;
mod command;
mod contract;
mod durability;
mod faults;
mod lost_files;
mod oddities;
mod removals;
mod stopped_lanes;
#[path = "../shared/waiting.rs"]
mod waiting;

use std::sync::Arc;

use fencepost_bucket::{Bucket, BucketError, Condition, Version, open_bucket};
use fencepost_cluster::{Cluster, Options, StoreKind};
use waiting::eventually;

const BINARY: &str = env!("CARGO_BIN_EXE_fencepost");

async fn start(store: StoreKind, store_processes: usize) -> (Cluster, Arc<dyn Bucket>) {
    let options = Options { store, store_processes, ..Options::new(BINARY, 0) };
    let cluster = Cluster::start(options).await.unwrap();
    let bucket = client(&cluster, "first");
    (cluster, bucket)
}

fn client(cluster: &Cluster, name: &str) -> Arc<dyn Bucket> {
    open_bucket(&cluster.store().s3_options(name)).unwrap()
}

async fn create(bucket: &Arc<dyn Bucket>, key: &str, body: &[u8]) -> Result<Version, BucketError> {
    bucket.put(key, body.to_vec().into(), Condition::Absent).await
}

async fn read(bucket: &Arc<dyn Bucket>, key: &str) -> Option<Vec<u8>> {
    // MinIO closes the connection after a 412, and the next request may find that out.
    let found = match bucket.get(key, None).await {
        Err(BucketError::Failed(why)) if why.contains("connection closed") => {
            bucket.get(key, None).await
        }
        found => found,
    };
    found.unwrap().map(|object| object.bytes.into())
}
