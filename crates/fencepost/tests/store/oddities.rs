//! Stores that answer oddly, or stop keeping their rules.

use std::time::{Duration, SystemTime};

use axum::{Router, http::StatusCode};
use fencepost::{Client, Commit, Lsn};
use fencepost_bucket::{Bucket, BucketError, S3Bucket, S3Options, Store, SystemHost};
use fencepost_cluster::{Cluster, Fault, FaultKind, Options, StoreKind};
use fencepost_consumers::Consumers;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, tcp};

use crate::{BINARY, contract::every_call_is_denied, create, eventually, start};

/// The options for a server that gives one reply to everything.
async fn always(status: StatusCode, body: &'static str) -> S3Options {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(axum::serve(listener, Router::new().fallback((status, body))).into_future());
    let keys = Some(("id".into(), "secret".into()));
    S3Options { url: "s3://bucket/prefix".into(), endpoint, keys, ..S3Options::default() }
}

/// Starts a node behind a proxy that replaces a text, in both directions, with one as long.
async fn behind_a_rewriter(old: String, new: String) -> (Cluster, Cluster) {
    let store = Cluster::start_store(Options::new(BINARY, 0)).await.unwrap();
    let target = store.store().endpoint().replace("http://", "");
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let pass = move |mut from: tcp::OwnedReadHalf, mut to: tcp::OwnedWriteHalf| {
        let (old, new) = (old.clone(), new.clone());
        tokio::spawn(async move {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(count @ 1..) = from.read(&mut buffer).await {
                for at in 0..count {
                    if buffer[at..count].starts_with(old.as_bytes()) {
                        buffer[at..][..old.len()].copy_from_slice(new.as_bytes());
                    }
                }
                to.write_all(&buffer[..count]).await?;
            }
            std::io::Result::Ok(())
        });
    };
    tokio::spawn(async move {
        loop {
            let (from_node, to_node) = listener.accept().await.unwrap().0.into_split();
            let (from_store, to_store) = TcpStream::connect(&target).await.unwrap().into_split();
            pass(from_node, to_store);
            pass(from_store, to_node);
        }
    });
    let node_env = vec![("AWS_ENDPOINT_URL".into(), url)];
    let options = Options { node_env, ..Options::new(BINARY, 0) };
    let mut cluster = Cluster::start_store(options).await.unwrap();
    cluster.spawn_node(&[]).unwrap();
    (cluster, store)
}

async fn sell(client: &Client, base: Lsn) -> fencepost::Result<Lsn> {
    client.commit(Commit::new("shop", base).unwrap().patch(0, 0, vec![1])).await
}

#[tokio::test]
async fn a_redirect_without_a_location_is_a_wrong_region() {
    let reply = "<Error><Code>PermanentRedirect</Code></Error>";
    every_call_is_denied(&always(StatusCode::MOVED_PERMANENTLY, reply).await, "AWS_REGION").await;
}

#[tokio::test]
async fn an_error_for_a_key_that_was_not_named_fails_the_delete() {
    let reply = "<DeleteResult><Deleted><Key>prefix/ours</Key></Deleted><Error><Key>theirs</Key>\
                 <Code>InternalError</Code><Message>later</Message></Error></DeleteResult>";
    let bucket = S3Bucket::new(&always(StatusCode::OK, reply).await).unwrap();
    let failure = bucket.delete(&["ours".into()]).await;
    assert!(
        matches!(&failure, Err(BucketError::Failed(why)) if why.contains("theirs")),
        "{failure:?}"
    );
}

#[tokio::test]
async fn only_a_whole_listing_shows_that_a_folder_is_empty() {
    let list = async |reply| {
        S3Bucket::new(&always(StatusCode::OK, reply).await).unwrap().list("pins/").await
    };
    for reply in [
        "<?xml version=\"1.0\"?>\n<Error><Code>InternalError</Code></Error>",
        "<html><body>Back soon</body></html>",
        "<ListAllMyBucketsResult><Buckets/></ListAllMyBucketsResult>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
        "<ListBucketResult><IsTruncated>false</IsTruncated><Error><Code>InternalError</Code>\
         </Error></ListBucketResult>",
        "<ListBucketResult><IsTruncated>false</IsTruncated>",
        "",
    ] {
        let listed = list(reply).await;
        assert!(matches!(listed, Err(BucketError::Failed(_))), "{reply}: {listed:?}");
    }
    let empty = "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";
    assert_eq!(list(empty).await.unwrap(), []);
}

#[tokio::test]
async fn a_folders_marker_is_not_listed_in_it() {
    let (cluster, bucket) = start(StoreKind::Memory, 1).await;
    let path = cluster.store().url().replace("s3:/", "");
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let put = http.put(format!("{}{path}/consumers/", cluster.store().endpoint()));
    let put = put.header("authorization", "AWS4-HMAC-SHA256 Credential=guest/");
    put.header("content-length", 0).send().await.unwrap().error_for_status().unwrap();
    create(&bucket, "other", b"text").await.unwrap();
    assert_eq!(cluster.control().stats().await.unwrap().objects, Some(2));
    let store = Store::new(bucket, SystemHost::shared());
    assert_eq!(store.list("consumers/").await, Ok(Vec::new()));
    assert!(Consumers::new(store).list().await.unwrap().is_empty());
}

#[tokio::test]
async fn a_node_refuses_a_store_that_ignores_the_checksum() {
    let (cluster, _store) =
        behind_a_rewriter("x-amz-checksum".into(), "x-lost-on-road".into()).await;
    let why = cluster.wait_for(0).await.unwrap_err().to_string();
    assert!(why.contains("AWS_CHECKSUM_ALGORITHM=sha256"), "{why}");
}

#[tokio::test]
async fn a_clock_far_ahead_of_the_stores_does_not_date_commits() {
    // Weekdays fall on the same dates every 28 years.
    let year = jiff::Timestamp::now().to_zoned(jiff::tz::TimeZone::UTC).year();
    let (cluster, _store) =
        behind_a_rewriter(format!(" {year} "), format!(" {} ", year - 28)).await;
    cluster.wait_for(0).await.unwrap();
    let client = Client::new(&cluster.node(0).url()).unwrap();
    sell(&client, Lsn(0)).await.unwrap();
    let dated = Duration::from_micros(client.head("shop").await.unwrap().time.0);
    let age = (SystemTime::UNIX_EPOCH + dated).elapsed().unwrap();
    assert_eq!(age.as_secs() / (365 * 24 * 3600), 28);
    assert!(cluster.node(0).process().log().contains("ahead of the object store's"));
}

#[tokio::test]
async fn no_lane_runs_while_the_store_ignores_conditions() {
    let cluster = Cluster::start(Options::new(BINARY, 1)).await.unwrap();
    let (client, log) =
        (Client::new(&cluster.node(0).url()).unwrap(), || cluster.node(0).process().log());
    let mut head = sell(&client, Lsn(0)).await.unwrap();
    cluster.control().set_faults(&[Fault::new(FaultKind::IgnoreConditions)]).await.unwrap();
    let sales = async {
        loop {
            head = sell(&client, head).await.unwrap_or(head);
        }
    };
    let stopped = eventually("the lane ends", async || log().contains("left the lane"));
    tokio::select! { () = stopped => {}, never = sales => never };
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let refusal = http.get(format!("{}/v1/volumes/shop", cluster.node(0).url())).send().await;
    assert!(refusal.unwrap().text().await.unwrap().contains("If-None-Match or If-Match"));

    cluster.control().heal().await.unwrap();
    eventually("the lane is back", async || client.head("shop").await.is_ok()).await;
}
