//! `fencepost store` lets in only whom it should, and says what is wrong with its options.

use std::process::Command;

use fencepost_bucket::{S3Options, open_bucket};
use fencepost_cluster::{Control, StoreKind};
use fencepost_devstore::{Backend, Config, Server};

use crate::{BINARY, contract::every_call_is_denied, create, read, start};

#[tokio::test]
async fn bad_options_are_refused_with_their_cause() {
    let (cluster, _) = start(StoreKind::Disk, 1).await;
    let in_use = cluster.dir().join("store");
    let taken = cluster.store().endpoint().replace("http://", "");
    for (args, cause) in [
        (&["--memory", "--listen", "0.0.0.0:0"][..], "--secret-key"),
        (&["--memory", "--listen", "7400"], "HOST:PORT"),
        (&["--memory", "--listen", &taken], "cannot listen"),
        (&["--memory", "--latency", "80-20"], "MIN-MAX"),
        (&["--memory", "--dir", "x"], "cannot be used with"),
        (&["--upstream", "127.0.0.1:9"], "a URL"),
        (&["--dir", in_use.to_str().unwrap()], "another store is using"),
        (&[], "--memory"),
    ] {
        let output = Command::new(BINARY).arg("store").args(args).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(cause), "{args:?}: {said}");
    }
}

#[tokio::test]
async fn a_secret_guards_objects_and_control() {
    let config = Config { secret: Some("right".into()), ..Config::new(Backend::Memory) };
    let server = Server::bind(config).unwrap();
    let url = server.url();
    tokio::spawn(server.run());
    let options = |secret: &str| S3Options {
        url: "s3://bucket".into(),
        endpoint: Some(url.clone()),
        keys: Some(("anyone".into(), secret.into())),
        ..S3Options::default()
    };
    every_call_is_denied(&options("wrong"), "SignatureDoesNotMatch").await;
    let bucket = open_bucket(&options("right")).unwrap();
    create(&bucket, "key", b"x").await.unwrap();
    assert_eq!(read(&bucket, "key").await.unwrap(), b"x");
    let control = Control::new(&url).unwrap();
    assert!(control.heal().await.is_err());
    assert!(control.clone().with_secret("wrong").stats().await.is_err());
    assert_eq!(control.with_secret("right").stats().await.unwrap().objects, Some(1));
}

#[tokio::test]
async fn a_web_page_cannot_use_an_open_store() {
    let (cluster, _) = start(StoreKind::Memory, 1).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let get = |path| http.get(format!("{}{path}", cluster.store().endpoint()));
    assert_eq!(get("/_control/stats").send().await.unwrap().status(), 200);
    for request in [
        get("/_control/stats").header("Origin", "https://example.com"),
        get("/_control/stats").header("Host", "rebound.example.com"),
        get("/fencepost/dev/identity"),
    ] {
        assert_eq!(request.send().await.unwrap().status(), 403);
    }
}
