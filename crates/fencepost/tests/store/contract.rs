//! What `Bucket` promises, held against each kind of store. MinIO is the outside reference.

use std::sync::Arc;

use fencepost_bucket::{Bucket, BucketError, Condition, S3Options, open_bucket};
use fencepost_cluster::StoreKind;
use futures::{StreamExt, future::join_all, stream};

use crate::{create, read, start};

async fn keeps_the_contract(bucket: &Arc<dyn Bucket>) {
    conditions(bucket).await;
    races(bucket).await;
    ranges(bucket).await;
    listing_and_deleting(bucket).await;
}

async fn conditions(bucket: &Arc<dyn Bucket>) {
    assert_eq!(read(bucket, "a/key").await, None);
    let first = create(bucket, "a/key", b"one").await.unwrap();
    assert!(matches!(create(bucket, "a/key", b"two").await, Err(BucketError::Condition)));
    assert_eq!(read(bucket, "a/key").await.unwrap(), b"one");
    assert_eq!(bucket.get("a/key", None).await.unwrap().unwrap().version, first);
    bucket.put("a/key", "two".into(), Condition::Is(first.clone())).await.unwrap();
    let stale = bucket.put("a/key", "three".into(), Condition::Is(first)).await;
    assert!(matches!(stale, Err(BucketError::Condition)), "{stale:?}");
    assert_eq!(read(bucket, "a/key").await.unwrap(), b"two");
}

async fn races(bucket: &Arc<dyn Bucket>) {
    for round in 0..20 {
        let key = &format!("races/{round}");
        let mut condition = Condition::Absent;
        for racers in [0..16, 16..32] {
            let race = racers.map(async |racer| {
                let put = bucket.put(key, vec![racer; 8 << 10].into(), condition.clone()).await;
                put.ok().map(|version| (racer, version))
            });
            let winners: Vec<_> = join_all(race).await.into_iter().flatten().collect();
            let [(racer, version)] = &winners[..] else { panic!("winners: {winners:?}") };
            assert_eq!(read(bucket, key).await.unwrap(), [*racer; 8 << 10]);
            condition = Condition::Is(version.clone());
        }
    }
}

async fn ranges(bucket: &Arc<dyn Bucket>) {
    let version = create(bucket, "digits", b"0123456789").await.unwrap();
    for (range, expected) in [(2..5, "234"), (8..99, "89"), (10..12, ""), (50..60, ""), (4..4, "")]
    {
        let object = bucket.get("digits", Some(range.clone())).await.unwrap().unwrap();
        assert_eq!((&object.bytes[..], &object.version), (expected.as_bytes(), &version));
        assert_eq!(bucket.get("absent", Some(range)).await.unwrap(), None);
    }
    create(bucket, "empty", b"").await.unwrap();
    assert_eq!(read(bucket, "empty").await.unwrap(), b"");
    assert_eq!(bucket.get("empty", Some(0..8)).await.unwrap().unwrap().bytes, "");
}

async fn listing_and_deleting(bucket: &Arc<dyn Bucket>) {
    let keys: Vec<_> = (0..1100).map(|n| format!("many/{}/{n:04}", n / 500)).collect();
    let put = async |key: &String| drop(create(bucket, key, b"abc").await.unwrap());
    stream::iter(&keys).for_each_concurrent(16, put).await;
    create(bucket, "manyfold", b"not in the folder").await.unwrap();
    let list = async || {
        let listed = bucket.list("many/").await.unwrap();
        assert!(listed.iter().all(|entry| entry.size_bytes == 3));
        let mut found: Vec<_> = listed.into_iter().map(|entry| entry.key).collect();
        found.sort();
        found
    };
    assert_eq!(list().await, keys);
    bucket.delete(&keys[..1000]).await.unwrap();
    bucket.delete(&keys[999..1001]).await.unwrap();
    assert_eq!(list().await, keys[1001..]);
    assert_eq!(bucket.list("nothing/").await.unwrap(), []);
    create(bucket, &keys[0], b"again").await.unwrap();
}

#[tokio::test]
async fn in_memory() {
    let (_cluster, bucket) = start(StoreKind::Memory, 1).await;
    keeps_the_contract(&bucket).await;
    // As on S3. MinIO stores such a put.
    let missing = bucket.put("absent", "x".into(), Condition::Is("\"0123\"".into())).await;
    assert!(matches!(missing, Err(BucketError::Condition)), "{missing:?}");
}

#[tokio::test]
async fn on_disk() {
    let (_cluster, bucket) = start(StoreKind::Disk, 1).await;
    keeps_the_contract(&bucket).await;
}

#[tokio::test]
async fn spread_over_processes() {
    let (cluster, bucket) = start(StoreKind::Memory, 3).await;
    keeps_the_contract(&bucket).await;
    let all = cluster.control().stats().await.unwrap().objects.unwrap();
    for endpoint in cluster.store().endpoint().split(',') {
        let stats = fencepost_cluster::Control::new(endpoint).unwrap().stats().await.unwrap();
        assert!((all / 5..all / 2).contains(&stats.objects.unwrap()), "{stats:?} of {all}");
    }
}

#[tokio::test]
async fn on_minio() {
    let (cluster, bucket) = start(StoreKind::Minio, 1).await;
    keeps_the_contract(&bucket).await;
    let options = cluster.store().s3_options("");
    let elsewhere = S3Options { url: "s3://absent/prefix".into(), ..options.clone() };
    every_call_is_denied(&elsewhere, "create the bucket").await;
    let keys = options.keys.clone().map(|(id, _)| (id, "mistaken".into()));
    every_call_is_denied(&S3Options { keys, ..options }, "AWS_SECRET_ACCESS_KEY").await;
}

pub async fn every_call_is_denied(options: &S3Options, advice: &str) {
    let bucket = open_bucket(options).unwrap();
    for result in [
        bucket.get("key", None).await.map(drop),
        create(&bucket, "key", b"").await.map(drop),
        bucket.put("key", "".into(), Condition::Is("\"0\"".into())).await.map(drop),
        bucket.list("folder/").await.map(drop),
        bucket.delete(&["key".into()]).await,
    ] {
        assert!(
            matches!(&result, Err(BucketError::Denied(why)) if why.contains(advice)),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn a_404_from_another_kind_of_server_is_not_a_missing_key() {
    let (cluster, _) = start(StoreKind::Memory, 1).await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(axum::serve(listener, axum::Router::new()).into_future());
    let options = S3Options { endpoint, ..cluster.store().s3_options("first") };
    every_call_is_denied(&options, "AWS_ENDPOINT_URL").await;
}

#[tokio::test]
async fn a_store_that_is_down_is_named_as_the_cause() {
    let (cluster, bucket) = start(StoreKind::Memory, 1).await;
    cluster.store().processes()[0].kill();
    let why = bucket.get("key", None).await.unwrap_err().to_string();
    assert!(why.contains("refused") && why.contains(&cluster.store().endpoint()), "{why}");
}

#[tokio::test]
async fn names_work_as_typed_or_are_refused() {
    let (cluster, _) = start(StoreKind::Memory, 1).await;
    let open = |url: &str, endpoint: &str| {
        let (url, endpoint) = (url.into(), Some(endpoint.into()));
        open_bucket(&S3Options { url, endpoint, ..cluster.store().s3_options("first") })
    };
    let endpoint = cluster.store().endpoint();
    let odd = open("S3://B//my shop/~é%/\r\n", &format!(" {}/", endpoint.to_uppercase())).unwrap();
    create(&odd, "f/key", b"x").await.unwrap();
    assert_eq!(odd.list("f/").await.unwrap()[0].key, "f/key");
    let root = open("s3://B", &endpoint).unwrap();
    assert_eq!(root.list("").await.unwrap()[0].key, "my shop/~é%/f/key");
    odd.delete(&["f/key".into()]).await.unwrap();
    assert_eq!(root.list("").await.unwrap(), []);
    for url in ["bucket/prefix", "gs://bucket", "s3://", "s3://a b/c", "s3://bucket/../up"] {
        assert!(open(url, &endpoint).err().unwrap().to_string().contains("s3://BUCKET/PREFIX"));
    }
    for endpoint in ["127.0.0.1:9", "localhost:9", "http://me:hunter2@127.0.0.1:9", ""] {
        let why = open("s3://bucket", endpoint).err().unwrap().to_string();
        assert!(why.contains("AWS_ENDPOINT_URL") && !why.contains("hunter2"), "{why}");
    }
}
