//! What a node meets on a real host: settings from files, signals, health checks and odd stores.

use std::{fs, path::Path, process::Command};

use axum::extract::Request;
use axum::http::request::Parts;
use axum::response::IntoResponse;
use fencepost_cluster::{Fault, FaultKind, Options, Process, StoreKind};
use reqwest::{Certificate, Client, StatusCode};
use rustix::process::{Pid, Signal, kill_process};

use crate::site::{BINARY, PATIENCE, Site};

async fn until(what: &str, mut done: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !done().await {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, poll).await.expect(what);
}

async fn logs(process: &Process, text: &str) {
    until(text, async || process.log().contains(text)).await;
}

async fn exits_naming(process: &Process, cause: &str) {
    assert_eq!(process.wait(PATIENCE).await.unwrap().code(), Some(1));
    assert!(process.log().contains(cause), "{}", process.log());
}

async fn metric(site: &Site, series: &str) -> u64 {
    let text = String::from_utf8(site.get(0, "/metrics").await.body).unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(&format!("fencepost_{series} ")));
    value.expect(series).parse().unwrap()
}

/// A node on the site's store, with all its settings in variables. `changes` come last.
fn node_with(site: &Site, name: &str, changes: &[(&str, &str)], line_end: &str) -> Process {
    let (store, cache) = (site.cluster.store(), site.cluster.dir().join(name));
    let own = [
        ("FENCEPOST_STORE", store.url()),
        ("FENCEPOST_LISTEN", "127.0.0.1:0".into()),
        ("FENCEPOST_CACHE_DIR", cache.display().to_string()),
    ];
    let changes = changes.iter().map(|(name, value)| (*name, value.to_string()));
    let all = store.env(name).into_iter().chain(own).chain(changes);
    let mut command = site.cluster.command();
    command.arg("node").envs(all.map(|(name, value)| (name, value + line_end)));
    Process::spawn(command, &cache.with_extension("log")).unwrap()
}

#[tokio::test]
async fn settings_from_a_file_with_crlf_work() {
    let site = Site::with(Options::new(BINARY, 0)).await;
    let settings = [
        ("FENCEPOST_THREADS", "2"),
        ("FENCEPOST_NO_LANES", "false"),
        ("FENCEPOST_CACHE_SIZE", "64MiB"),
        ("FENCEPOST_MIN_LANES", " 1 "),
        ("FENCEPOST_LOG", "info"),
        ("AWS_SESSION_TOKEN", ""),
        ("AWS_CHECKSUM_ALGORITHM", "sha256"),
        ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "false"),
    ];
    logs(&node_with(&site, "crlf", &settings, "\r"), "serving").await;
    assert!(site.cluster.dir().join("crlf/volumes").is_dir());
}

#[tokio::test]
async fn a_node_with_wrong_keys_or_a_wrong_bucket_exits() {
    let site = Site::with(Options { store: StoreKind::Minio, ..Options::new(BINARY, 0) }).await;
    let node = node_with(&site, "keys", &[("AWS_SECRET_ACCESS_KEY", "mistaken")], "");
    exits_naming(&node, "check AWS_ACCESS_KEY_ID").await;
    let node = node_with(&site, "bucket", &[("FENCEPOST_STORE", "s3://absent/prefix")], "");
    exits_naming(&node, "create the bucket").await;
}

#[tokio::test]
async fn a_cache_folder_that_cannot_be_made_stops_a_node_that_wants_one() {
    let site = Site::with(Options::new(BINARY, 0)).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let dir = ("FENCEPOST_CACHE_DIR", file.path().to_str().unwrap());
    exits_naming(&node_with(&site, "wants", &[dir], ""), "correct --cache-dir").await;
    let without = node_with(&site, "without", &[dir, ("FENCEPOST_DISK_CACHE_SIZE", "0")], "");
    logs(&without, "serving").await;
}

/// From a request's head and body to the status and body of a refusal.
type Rule = fn(&Parts, &[u8]) -> Option<(u16, String)>;

/// Starts a proxy to the site's store, which itself answers the requests that `rule` picks.
async fn store_but(site: &Site, rule: Rule) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (http, store) = (site.http.clone(), site.cluster.store().endpoint());
    let answer = async move |request: Request| {
        let (head, body) = request.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
        if let Some((status, xml)) = rule(&head, &body) {
            return (StatusCode::from_u16(status).unwrap(), xml).into_response();
        }
        let passed = http.request(head.method, format!("{store}{}", head.uri));
        let reply = passed.headers(head.headers).body(body).send().await.unwrap();
        (reply.status(), reply.headers().clone(), reply.bytes().await.unwrap()).into_response()
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    url
}

#[tokio::test]
async fn a_store_without_the_crc_is_named_and_works_with_sha256() {
    let site = Site::with(Options::new(BINARY, 0)).await;
    let url = store_but(&site, |head, _| {
        let has_crc = head.headers.contains_key("x-amz-checksum-crc64nvme");
        has_crc.then_some((501, "<Error><Code>NotImplemented</Code></Error>".into()))
    });
    let endpoint = ("AWS_ENDPOINT_URL", &*url.await);
    exits_naming(&node_with(&site, "crc", &[endpoint], ""), "AWS_CHECKSUM_ALGORITHM=sha256").await;
    let node = node_with(&site, "sha", &[endpoint, ("AWS_CHECKSUM_ALGORITHM", "sha256")], "");
    logs(&node, "serving").await;
}

#[tokio::test]
async fn the_signal_for_a_file_past_its_limit_does_not_end_a_node() {
    let site = Site::with(Options::new(BINARY, 0)).await;
    let node = node_with(&site, "limited", &[], "");
    logs(&node, "serving").await;
    let pid = rustix::process::Pid::from_raw(node.pid() as i32).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::XFSZ).unwrap();
    assert!(node.terminate(PATIENCE).await.unwrap().success());
}

#[tokio::test]
async fn content_md5_is_signed() {
    let site = Site::with(Options::new(BINARY, 0)).await;
    let url = store_but(&site, |head, _| {
        let is_signed = head.headers["authorization"].to_str().unwrap().contains("content-md5");
        (head.method == "PUT" && !is_signed).then_some((403, String::new()))
    });
    let settings = [("AWS_ENDPOINT_URL", &*url.await), ("AWS_CHECKSUM_ALGORITHM", "md5")];
    logs(&node_with(&site, "md5", &settings, ""), "serving").await;
}

/// A node plays the store, as it has a private authority. Its answer shows that TLS succeeded.
#[tokio::test]
async fn a_stores_private_authority_is_asked_for_and_then_trusted() {
    let site = Site::with(Options::new(BINARY, 1)).await;
    let (store, bundle) = (site.cluster.store(), site.cluster.dir().join("authority.pem"));
    let mut token = site.cluster.command();
    token.args(["token", "--ca", "--store", &store.url()]).envs(store.env("operator"));
    std::fs::write(&bundle, token.output().unwrap().stdout).unwrap();
    let url = site.cluster.node(0).url().replace("http:", "https:");
    let (endpoint, bundle) =
        (("AWS_ENDPOINT_URL", &*url), ("AWS_CA_BUNDLE", bundle.to_str().unwrap()));
    exits_naming(&node_with(&site, "wary", &[endpoint], ""), "AWS_CA_BUNDLE").await;
    exits_naming(&node_with(&site, "trusting", &[endpoint, bundle], ""), "it answered 4").await;
}

#[tokio::test]
async fn a_store_that_refuses_its_own_etag_is_named() {
    let site = Site::with(Options::new(BINARY, 0)).await;
    let url =
        store_but(&site, |head, _| head.headers.get("if-match").map(|_| (412, String::new())));
    let node = node_with(&site, "etag", &[("AWS_ENDPOINT_URL", &url.await)], "");
    exits_naming(&node, "refuses If-Match").await;
}

#[tokio::test]
async fn a_missing_permission_to_delete_is_reported_at_start() {
    let site = Site::with(Options::new(BINARY, 0)).await;
    let url = store_but(&site, |_, body| {
        let key = str::from_utf8(body).ok()?.split_once("<Key>")?.1.split_once('<')?.0;
        let error = format!("<Key>{key}</Key><Code>AccessDenied</Code><Message>No</Message>");
        Some((200, format!("<DeleteResult><Error>{error}</Error></DeleteResult>")))
    });
    let node_env = vec![("AWS_ENDPOINT_URL".into(), url.await)];
    let denied = Site::with(Options { node_env, ..Options::new(BINARY, 1) }).await;
    logs(denied.cluster.node(0).process(), "allow s3:DeleteObject").await;
    assert!(metric(&denied, "store_deletes_failed_total").await > 0);
    assert!(metric(&denied, "store_undeleted_objects").await > 0);
}

#[tokio::test]
async fn readiness_follows_the_store_and_metrics_tell_why_requests_were_repeated() {
    let site = Site::with(Options::new(BINARY, 1)).await;
    let ready = async |status| site.get(0, "/readyz").await.status == status;
    let repeats =
        async |cause| metric(&site, &format!("store_repeats_total{{cause=\"{cause}\"}}")).await;
    assert!(ready(200).await);
    for (fault, cause) in [(FaultKind::Hang, "late"), (FaultKind::Outage, "failed")] {
        site.cluster.control().set_faults(&[Fault::new(fault)]).await.unwrap();
        until("not ready", async || ready(503).await).await;
        assert_eq!(site.get(0, "/healthz").await.status, 200);
        assert!(repeats(cause).await > 0, "{cause}");
        site.cluster.control().heal().await.unwrap();
        until("ready", async || ready(200).await).await;
    }
    assert_eq!(repeats("throttled").await, 0);
    site.cluster.control().set_faults(&[Fault::new(FaultKind::SlowDown)]).await.unwrap();
    until("throttled", async || ready(200).await && repeats("throttled").await > 0).await;
}

/// Writes `cert.pem` and `key.pem`, and gives the certificate.
fn make_certificate(dir: &Path, days: u64) -> Vec<u8> {
    let recipe = format!(
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=own -days {days} \
         -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE \
         -out cert.pem -keyout key.pem"
    );
    let made = Command::new("openssl").args(recipe.split(' ')).current_dir(dir).output().unwrap();
    assert!(made.status.success(), "{made:?}");
    fs::read(dir.join("cert.pem")).unwrap()
}

/// Whether a client that trusts `authority` accepts the first node under this name.
async fn is_trusted(site: &Site, authority: &[u8], name: &str) -> bool {
    let address = site.cluster.node(0).advertised();
    let client = Client::builder().no_proxy().resolve(name, address);
    let client = client.tls_certs_only([Certificate::from_pem(authority).unwrap()]);
    let url = format!("https://{name}:{}/healthz", address.port());
    client.build().unwrap().get(url).send().await.is_ok()
}

async fn hang_up(site: &Site, logged: &str) {
    let process = site.cluster.node(0).process();
    kill_process(Pid::from_raw(process.pid() as i32).unwrap(), Signal::HUP).unwrap();
    logs(process, logged).await;
}

#[tokio::test]
async fn sighup_renews_the_certificate_and_a_bad_file_keeps_the_old_one() {
    let dir = tempfile::tempdir().unwrap();
    let [cert, key] = ["cert.pem", "key.pem"].map(|f| dir.path().join(f).display().to_string());
    let old = make_certificate(dir.path(), 1);
    let node_args = vec!["--tls-cert".into(), cert, "--tls-key".into(), key.clone()];
    let site = Site::with(Options { node_args, ..Options::new(BINARY, 1) }).await;
    let days_left = async || {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
        (metric(&site, "certificate_expiry_timestamp_seconds").await - now).div_ceil(86_400)
    };

    fs::write(key, "half a key").unwrap();
    hang_up(&site, "keeping the old certificate").await;
    assert_eq!((is_trusted(&site, &old, "127.0.0.1").await, days_left().await), (true, 1));

    let new = make_certificate(dir.path(), 90);
    hang_up(&site, "read the certificate again").await;
    assert_eq!((is_trusted(&site, &new, "127.0.0.1").await, days_left().await), (true, 90));
    assert!(!is_trusted(&site, &old, "127.0.0.1").await);
}

#[tokio::test]
async fn a_nodes_own_certificate_outlasts_sighup_and_can_have_a_balancers_name() {
    let node_args = vec!["--tls-name".into(), "a.test, https://Pages.test:443/".into()];
    let site = Site::with(Options { node_args, ..Options::new(BINARY, 1) }).await;
    hang_up(&site, "nothing to read").await;
    let mut command = site.cluster.command();
    command.args(["token", "--ca", "--store", &site.cluster.store().url()]);
    let authority = command.output().unwrap().stdout;
    for (name, is_its) in [("a.test", true), ("pages.test", true), ("other.test", false)] {
        assert_eq!(is_trusted(&site, &authority, name).await, is_its, "{name}");
    }
}
