//! Tokens, TLS, and web pages.

use std::time::Duration;

use fencepost_cluster::Options;
use fencepost_proto::{
    self as proto, call::Kind as Call, error_of, fencepost_client::FencepostClient,
};
use futures::stream;
use reqwest::{Certificate, Client, Method, RequestBuilder};
use serde_json::json;
use tonic::transport::Channel;

use crate::events::Events;
use crate::grpc::{Session, begin};
use crate::site::{BINARY, Site, send};

/// Every route that needs a token. In this order they all work, if the volume `v` is at LSN 1.
const READS: [&str; 15] = [
    "/",
    "/metrics",
    "/v1/status",
    "/v1/volumes?prefix=v",
    "/v1/consumers",
    "/v1/consumers/c",
    "/v1/feed?volume=v",
    "/v1/feed?prefix=v",
    "v",
    "v/pages/0",
    "v/pages?page=0",
    "v/export",
    "v/feed?after=0",
    "v/commits",
    "v/diff?from=0&to=1",
];
const WRITES: [(Method, &str, &str); 6] = [
    (Method::POST, "v/turns?page=0&hold_ms=1", ""),
    (Method::POST, "v/commits", r#"{"base": 1}"#),
    (Method::POST, "v/restore", r#"{"base": 2, "lsn": 1}"#),
    (Method::POST, "/v1/consumers/c", r#"{"cursors": {"v": 1}}"#),
    (Method::DELETE, "/v1/consumers/c", ""),
    (Method::DELETE, "v", ""),
];

pub fn bearing<T>(token: &str, message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    if !token.is_empty() {
        request.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
    }
    request
}

async fn guarded(nodes: usize, args: &[&str]) -> Site {
    let node_args = args.iter().chain(&["--guard"]).map(|arg| (*arg).into()).collect();
    let node_env = vec![("FENCEPOST_LOG".into(), "debug".into())];
    Site::with(Options { node_args, node_env, ..Options::new(BINARY, nodes) }).await
}

fn token(site: &Site, args: &str) -> String {
    let mut command = site.cluster.command();
    let output =
        command.args(["token", "--store", &site.cluster.store().url()]).args(args.split(' '));
    let output = output.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

async fn create(site: &Site, token: &str, volume: &str) {
    let request = site.request(0, Method::POST, &format!("{volume}/commits")).bearer_auth(token);
    assert_eq!(send(request.json(&json!({"base": 0, "page_count": 1}))).await.lsn(), 1);
}

/// Tokens that must not work on `v`, with the status and the code that each gets.
async fn bad_tokens(site: &Site) -> Vec<(String, u16, &'static str)> {
    let expired = token(site, "--all --write --expires 1ms");
    let foreign = token(&guarded(1, &[]).await, "--all --write");
    let (own, other) = (token(site, "--volume w --write"), token(site, "--all --write"));
    let (claims, signature) = (other.rsplit_once('.').unwrap().0, own.rsplit_once('.').unwrap().1);
    let spliced = format!("{claims}.{signature}");
    tokio::time::sleep(Duration::from_millis(1100)).await;
    let unknown = [String::new(), "nonsense".into(), expired, foreign, spliced];
    let misplaced = [own, token(site, "--prefix w --write")];
    let unknown = unknown.map(|token| (token, 401, "unauthenticated"));
    unknown.into_iter().chain(misplaced.map(|token| (token, 403, "forbidden"))).collect()
}

#[tokio::test]
async fn every_http_route_checks_its_token() {
    let site = guarded(2, &["--private-network"]).await;
    let (writer, reader) = (token(&site, "--all --write"), token(&site, "--all"));
    create(&site, &writer, "v").await;
    let request = |token: &str, (method, path, body): (Method, &str, &'static str)| {
        let request = site.request(1, method, path).body(body);
        if token.is_empty() { request } else { request.bearer_auth(token) }
    };
    let reads = || READS.into_iter().map(|path| (Method::GET, path, ""));
    for (token, status, code) in bad_tokens(&site).await {
        for route in reads().chain(WRITES) {
            println!("{route:?} with {token}");
            send(request(&token, route)).await.refused(status, code);
        }
    }
    for route in reads() {
        assert_eq!(
            request(&reader, route.clone()).send().await.unwrap().status(),
            200,
            "{route:?}"
        );
    }
    for route in WRITES {
        send(request(&reader, route.clone())).await.refused(403, "forbidden");
        let answer = send(request(&writer, route.clone())).await;
        // A turn's answer is pages.
        if route.1.contains("/turns") {
            answer.bytes();
        } else {
            answer.json();
        }
    }
    for path in ["/peer/call", "/peer/connect"] {
        send(request(&writer, (Method::POST, path, ""))).await.refused(403, "forbidden");
    }
    for node in site.cluster.nodes() {
        let (log, store_secret) = (node.process().log(), site.cluster.store().keys("any").1);
        assert!([&writer, &reader, &store_secret].iter().all(|secret| !log.contains(*secret)));
    }
}

/// The code with which each call on `v` fails: those that read, then those that write.
async fn grpc_codes(mut rpc: FencepostClient<Channel>, token: &str) -> Vec<Option<&'static str>> {
    macro_rules! code {
        ($call:ident, $message:ident { $($field:ident: $value:expr),* }) => {
            code!($call, proto::$message { $($field: $value.into(),)* ..Default::default() })
        };
        ($call:ident, $message:expr) => {
            rpc.$call(bearing(token, $message)).await.err().map(|status| error_of(&status).unwrap().code())
        };
    }
    let cursors =
        || vec![proto::Cursor { volume: "v".into(), after: Some(1), ..Default::default() }];
    let commit = proto::CommitRequest { volume: "v".into(), base: 2, ..Default::default() };
    let part = proto::CommitPart { commit: Some(commit), writes: Vec::new(), end: true };
    vec![
        code!(list, ListRequest { prefix: "v" }),
        code!(head, HeadRequest { volume: "v" }),
        code!(read, ReadRequest { volume: "v" }),
        code!(export, HeadRequest { volume: "v" }),
        code!(follow, FollowRequest { cursors: cursors() }),
        code!(log, LogRequest { volume: "v" }),
        code!(diff, DiffRequest { volume: "v" }),
        code!(consumers, ConsumersRequest {}),
        code!(commit, CommitRequest { volume: "v", base: 1u64 }),
        code!(commit_stream, stream::iter([part])),
        code!(restore, RestoreRequest { volume: "v", base: 3u64 }),
        code!(
            save_cursors,
            proto::SaveCursorsRequest {
                consumer: "c".into(),
                cursors: cursors(),
                all_or_none: true
            }
        ),
        code!(skip, {
            let gap = proto::Gap { volume: "v".into(), first: 2, last: 2, ..Default::default() };
            proto::SkipRequest { consumer: "c".into(), gap: Some(gap) }
        }),
        code!(fix_partitions, proto::Partitions { consumer: "c".into(), count: 3 }),
        code!(confirm_consumers, proto::ConsumersRequest::default()),
        code!(remove_consumer, ConsumersRequest { consumer: "c" }),
    ]
}

#[tokio::test]
async fn every_grpc_call_checks_its_token() {
    let site = guarded(1, &["--private-network"]).await;
    let (writer, reader) = (token(&site, "--all --write"), token(&site, "--all"));
    create(&site, &writer, "v").await;
    let mut rpc = FencepostClient::connect(site.cluster.node(0).url()).await.unwrap();
    let commit = proto::CommitRequest { volume: "v".into(), base: 1, ..Default::default() };
    for (token, status, code) in bad_tokens(&site).await {
        assert_eq!(grpc_codes(rpc.clone(), &token).await, [Some(code); 16]);
        if status == 401 {
            let status = rpc.session(bearing(&token, stream::empty())).await.unwrap_err();
            assert_eq!(status.code(), tonic::Code::Unauthenticated);
            continue;
        }
        let mut session = Session::open(rpc.clone(), &token).await;
        let head = Call::Head(proto::HeadRequest { volume: "v".into(), ..Default::default() });
        for call in [head, begin("v", 0), Call::Commit(commit.clone())] {
            assert_eq!(session.call(call).await.unwrap_err().code(), code);
        }
        session.call(begin("w", 0)).await.unwrap();
        session.finish(commit.clone()).await.unwrap_err();
    }
    let mut session = Session::open(rpc.clone(), &reader).await;
    assert_eq!(session.call(begin("v", 100)).await.unwrap_err().code(), "forbidden");
    session.call(begin("v", 0)).await.unwrap();
    assert_eq!(session.finish(commit).await.unwrap_err().code(), "forbidden");
    let reading = grpc_codes(rpc.clone(), &reader).await;
    assert_eq!(reading, [&[None; 8][..], &[Some("forbidden"); 8]].concat());
    assert_eq!(grpc_codes(rpc, &writer).await, [None; 16]);
}

#[tokio::test]
async fn a_token_sees_only_its_own_volumes() {
    let site = guarded(1, &["--private-network"]).await;
    let admin = token(&site, "--all --write");
    for volume in ["hq", "store-7", "store-70"] {
        create(&site, &admin, volume).await;
    }
    let get = |token: &str, path| site.request(0, Method::GET, path).bearer_auth(token);
    let (till, chain) =
        (token(&site, "--volume store-7"), token(&site, "--prefix store- --consumer c"));
    let listing = send(get(&till, "/v1/volumes?limit=1")).await.json();
    assert_eq!((&listing["volumes"][0]["name"], listing.get("next")), (&json!("store-7"), None));
    send(get(&till, "store-70")).await.refused(403, "forbidden");
    send(get(&till, "/v1/feed?prefix=store-7")).await.refused(403, "forbidden");
    let started = Events::open(get(&chain, "/v1/feed?prefix=")).await.expect("started").await;
    assert_eq!(started["cursors"], json!({"store-7": 0, "store-70": 0}));

    let save = async |token: &str, name: &str, volume: &str| {
        let request = site.request(0, Method::POST, &format!("/v1/consumers/{name}"));
        send(request.bearer_auth(token).json(&json!({"cursors": {volume: 1}}))).await
    };
    save(&chain, "d", "store-7").await.refused(403, "forbidden");
    save(&chain, "c", "hq").await.refused(403, "forbidden");
    save(&chain, "c", "store-7").await.json();
    save(&admin, "c", "hq").await.json();
    let positions = &send(get(&chain, "/v1/consumers/c")).await.json()["positions"];
    assert_eq!(*positions, json!([{"volume": "store-7", "after": 1, "head": 1, "lag_seconds": 0}]));
}

#[tokio::test]
async fn streams_end_when_their_token_expires() {
    let site = guarded(1, &["--private-network"]).await;
    create(&site, &token(&site, "--all --write"), "v").await;
    let rpc = FencepostClient::connect(site.cluster.node(0).url()).await.unwrap();
    let brief = token(&site, "--volume v --expires 4s");
    let mut feed =
        Events::open(site.request(0, Method::GET, "v/feed?after=1").bearer_auth(&brief)).await;
    let mut session = Session::open(rpc, &brief).await;
    assert_eq!(feed.expect("error").await["error"], "unauthenticated");
    assert_eq!(feed.next().await, None);
    assert_eq!(session.answers.message().await.unwrap_err().code(), tonic::Code::Unauthenticated);
}

#[tokio::test]
async fn frames_over_tls_end_when_their_token_expires_or_is_revoked() {
    use fencepost::{Follow, Lsn};
    let site = guarded(1, &[]).await;
    let ca_file = site.cluster.dir().join("ca.pem");
    std::fs::write(&ca_file, token(&site, "--ca")).unwrap();
    let url = site.cluster.node(0).url().replace("http:", "https:");
    let open = async |token: &str| {
        let (token, ca_file) = (Some(token.into()), Some(ca_file.clone()));
        let options = fencepost::Options { token, ca_file, ..Default::default() };
        let client = fencepost::Client::with_options(&url, options).unwrap();
        let feed = client.follow(Follow::new().prefix("v")).await?;
        assert_eq!(client.head("other").await.unwrap_err().code(), "forbidden");
        let attempts = [client.begin("v", &[], None).await?, client.begin("v", &[], None).await?];
        Ok::<_, fencepost::Error>((feed, attempts, client))
    };
    assert_eq!(open("forged").await.err().unwrap().code(), "unauthenticated");
    let leaked = token(&site, "--prefix v --write");
    let revoked = open(&leaked).await.unwrap();
    let expired = open(&token(&site, "--prefix v --write --expires 4s")).await.unwrap();
    token(&site, &format!("--revoke {leaked}"));
    for ((mut feed, [attempt, reader], client), why) in [(expired, "expired"), (revoked, "revoked")]
    {
        let ended = feed.next().await.unwrap_err();
        let commit = fencepost::Commit::new("v", Lsn(0)).unwrap().page_count(1);
        let unread = reader.confirm(Default::default(), None).await.err().unwrap();
        let unsaved = attempt.commit(commit, None).await.err().unwrap();
        for error in [ended, unread, unsaved, client.head("v").await.unwrap_err()] {
            assert!(
                error.code() == "unauthenticated" && error.to_string().contains(why),
                "{error}"
            );
        }
    }
}

fn over_tls(site: &Site, authority: &[u8], node: usize, path: &str) -> RequestBuilder {
    let client =
        Client::builder().no_proxy().tls_certs_only([Certificate::from_pem(authority).unwrap()]);
    let url = site.cluster.node(node).url().replace("http:", "https:");
    client.build().unwrap().get(format!("{url}{path}"))
}

#[tokio::test]
async fn a_guarded_node_demands_tls_and_needs_no_set_up_for_it() {
    let site = guarded(2, &[]).await;
    let (writer, authority) = (token(&site, "--all --write"), token(&site, "--ca"));
    let plain = send(site.request(0, Method::GET, "/v1/volumes").bearer_auth(&writer)).await;
    assert!(plain.refused(403, "forbidden")["message"].as_str().unwrap().contains("https://"));

    let ca_file = site.cluster.dir().join("ca.pem");
    std::fs::write(&ca_file, &authority).unwrap();
    let mut curl = std::process::Command::new("curl");
    let url = site.cluster.node(0).url().replace("http://127.0.0.1", "https://localhost");
    curl.args([
        "-sS",
        "--noproxy",
        "*",
        "--oauth2-bearer",
        &writer,
        "-d",
        r#"{"base": 0}"#,
        "--cacert",
    ]);
    let output = curl.arg(ca_file).arg(format!("{url}/v1/volumes/v/commits")).output().unwrap();
    assert_eq!(output.stdout, br#"{"lsn":1}"#, "{output:?}");

    let head = || over_tls(&site, authority.as_bytes(), 1, "/v1/volumes/v");
    assert_eq!(send(head().bearer_auth(&writer)).await.json()["head"], 1);
    send(head()).await.refused(401, "unauthenticated");
    let status =
        send(over_tls(&site, authority.as_bytes(), 1, "/v1/status").bearer_auth(&writer)).await;
    assert!(status.json().to_string().contains(r#""route":"direct""#));
    let foreign = token(&guarded(1, &[]).await, "--ca");
    assert!(
        over_tls(&site, foreign.as_bytes(), 1, "/healthz").send().await.unwrap_err().is_connect()
    );
}

#[tokio::test]
async fn clients_get_the_operators_own_certificate() {
    let dir = tempfile::tempdir().unwrap();
    let [cert, key] =
        ["cert.pem", "key.pem"].map(|name| dir.path().join(name).display().to_string());
    let recipe = "req -x509 -newkey rsa:2048 -nodes -subj /CN=own -addext subjectAltName=IP:127.0.0.1 \
                  -addext basicConstraints=critical,CA:FALSE";
    let mut openssl = std::process::Command::new("openssl");
    let made =
        openssl.args(recipe.split(' ')).args(["-out", &cert, "-keyout", &key]).output().unwrap();
    assert!(made.status.success(), "{made:?}");
    let site = guarded(2, &["--tls-cert", &cert, "--tls-key", &key]).await;
    for node in 0..2 {
        let list = over_tls(&site, &std::fs::read(&cert).unwrap(), node, "/v1/volumes");
        assert_eq!(
            send(list.bearer_auth(token(&site, "--all"))).await.json(),
            json!({"volumes": []})
        );
    }
}

#[tokio::test]
async fn a_web_page_from_another_origin_cannot_use_a_loopback_node() {
    let site = Site::with(Options::new(BINARY, 1)).await;
    let commit = async |headers: &[(&str, &str)]| {
        let request =
            site.request(0, Method::POST, "v/commits").body(r#"{"base": 0, "reads": []}"#);
        send(headers.iter().fold(request, |request, (name, value)| request.header(*name, *value)))
            .await
    };
    for headers in [
        &[("origin", "https://shop.example")][..],
        &[("origin", "null")],
        &[("origin", "http://127.0.0.1:1")],
        &[("sec-fetch-site", "cross-site")],
        &[("host", "shop.example:7400"), ("origin", "http://shop.example:7400")],
        &[("host", "localhost.shop.example")],
        &[("forwarded", "for=192.0.2.9")],
        &[("X-Forwarded-For", "192.0.2.9")],
        &[("x-real-ip", "192.0.2.9")],
    ] {
        commit(headers).await.refused(403, "forbidden");
    }
    let own = site.cluster.node(0).url();
    assert_eq!(commit(&[("origin", &own), ("sec-fetch-site", "same-origin")]).await.lsn(), 1);
    assert_eq!(commit(&[("host", "LocalHost:8000")]).await.lsn(), 2);
    assert_eq!(commit(&[("host", "[::1]:7400")]).await.lsn(), 3);
}

/// Waits until a node refuses a request that has no token.
async fn closes(site: &Site, node: usize) {
    let refused = async {
        while site.get(node, "v").await.status == 200 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(10), refused).await.expect("the node stays open");
    site.get(node, "v").await.refused(401, "unauthenticated");
}

#[tokio::test]
async fn once_a_store_has_issued_a_token_its_loopback_nodes_demand_one() {
    let mut site = Site::with(Options::new(BINARY, 2)).await;
    site.fill("v", 0, 0, 1).await;
    token(&site, "--ca");
    site.cluster.restart(1, fencepost_cluster::Disk::Empty).await.unwrap();
    let mut feed = site.follow(1, "v/feed?after=1").await;

    let reader = token(&site, "--all");
    closes(&site, 0).await;
    closes(&site, 1).await;
    assert_eq!(feed.expect("error").await["error"], "unauthenticated");
    site.cluster.restart(1, fencepost_cluster::Disk::Empty).await.unwrap();
    site.get(1, "v").await.refused(401, "unauthenticated");
    // As a reverse proxy would pass it on.
    let proxied = |method| site.request(1, method, "v").header("x-forwarded-for", "192.0.2.1");
    assert_eq!(send(proxied(Method::GET).bearer_auth(&reader)).await.status, 200);
    send(proxied(Method::DELETE).bearer_auth(&reader)).await.refused(403, "forbidden");
}

#[tokio::test]
async fn a_token_that_left_no_marker_guards_the_store_once_it_is_used() {
    use fencepost_access::{Grant, Keys, Scope};
    use fencepost_bucket::{Identity, S3Bucket, Store, SystemHost};
    let site = Site::with(Options::new(BINARY, 2)).await;
    site.fill("v", 0, 0, 1).await;
    let bucket = S3Bucket::new(&site.cluster.store().s3_options("old")).unwrap();
    let store = Store::new(std::sync::Arc::new(bucket), SystemHost::shared());
    let identity = Identity::load(&store).await.unwrap().unwrap();
    let scope = Scope::Prefix(String::new());
    let old = Keys::new(&identity).issue(&Grant::new(scope, 1 << 40));
    assert_eq!(send(site.request(0, Method::GET, "v").bearer_auth("nonsense")).await.status, 200);
    assert_eq!(send(site.request(0, Method::GET, "v").bearer_auth(old)).await.status, 200);
    site.get(0, "v").await.refused(401, "unauthenticated");
    closes(&site, 1).await;
}
