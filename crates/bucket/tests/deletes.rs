//! Bulk deletes whose reply refuses single keys, over HTTP.

use std::sync::Arc;

use axum::Router;
use fencepost_bucket::{S3Options, Store, SystemHost, open_bucket};
use parking_lot::Mutex;
use tokio::net::TcpListener;

type Sent = Arc<Mutex<Vec<String>>>;

/// `refusal` gives the error code for a key, by its number and how often it was sent before.
async fn store(servers: usize, refusal: fn(usize, usize) -> Option<&'static str>) -> (Store, Sent) {
    let (sent, mut endpoints) = (Sent::default(), Vec::new());
    for _ in 0..servers {
        let sent = sent.clone();
        let reply = async move |body: String| {
            let results = body.split("<Key>").skip(1).map(|rest| {
                let (key, sent) = (rest.split_once('<').unwrap().0, &mut *sent.lock());
                let times = sent.iter().filter(|earlier| *earlier == key).count();
                sent.push(key.into());
                match refusal(key.rsplit_once('/').unwrap().1.parse().unwrap(), times) {
                    None => format!("<Deleted><Key>{key}</Key></Deleted>"),
                    Some(code) => format!("<Error><Key>{key}</Key><Code>{code}</Code></Error>"),
                }
            });
            format!("<DeleteResult>{}</DeleteResult>", String::from_iter(results))
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        endpoints.push(format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(axum::serve(listener, Router::new().fallback(reply)).into_future());
    }
    // XML escapes this prefix.
    let (url, keys) = ("s3://bucket/b&q".into(), Some(("id".into(), "secret".into())));
    let options =
        S3Options { url, keys, endpoint: Some(endpoints.join(",")), ..Default::default() };
    (Store::new(open_bucket(&options).unwrap(), SystemHost::shared()), sent)
}

fn keys() -> Vec<String> {
    (0..1000).map(|number| number.to_string()).collect()
}

#[tokio::test]
async fn only_the_throttled_keys_are_sent_again() {
    for servers in [1, 3] {
        let refusal = |key, times| (key % 50 == 0 && times < 2).then_some("SlowDown");
        let (store, sent) = store(servers, refusal).await;
        store.delete(&keys()).await.unwrap();
        assert_eq!(sent.lock().len(), 1000 + 2 * 20);
        let counts = store.counts();
        assert_eq!((counts.throttled, counts.repeats_throttled, counts.repeats_failed), (2, 2, 0));
        assert!(!store.is_throttled(), "that would excuse a lane whose puts hang");
    }
}

#[tokio::test]
async fn only_the_denied_keys_wait_for_another_try() {
    let (store, sent) = store(1, |key, _| (key % 50 == 0).then_some("AccessDenied")).await;
    let why = store.delete(&keys()).await.unwrap_err().to_string();
    assert!(why.contains("allow s3:DeleteObject"), "{why}");
    assert_eq!((sent.lock().len(), store.undeleted()), (1000, 20));
}
