//! What a node does before it serves.

use std::time::Duration;

use fencepost_cluster::{Fault, FaultKind};

use crate::site::{BINARY, PATIENCE, Site};

async fn first_node_under(fault: FaultKind) -> Site {
    let mut site = Site::with(fencepost_cluster::Options::new(BINARY, 0)).await;
    site.cluster.control().set_faults(&[Fault::new(fault)]).await.unwrap();
    site.cluster.spawn_node(&[]).unwrap();
    site
}

#[tokio::test]
async fn the_store_answers_503_at_start_up() {
    let site = first_node_under(FaultKind::SlowDown).await;
    let process = site.cluster.node(0).process();
    while !process.log().contains("waiting for the store") {
        assert_eq!(process.exit_status(), None, "{}", process.log());
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let waiting = site.get(0, "/healthz").await;
    waiting.refused(503, "unavailable");
    assert_eq!(waiting.headers["retry-after"], "1");
    let sql = site.get(0, "/v1/volumes/v/sql/v3").await;
    assert_eq!(sql.refused(503, "unavailable")["code"], "UNAVAILABLE");
    site.cluster.control().heal().await.unwrap();
    site.cluster.wait_for(0).await.unwrap();
    site.fill("v", 0, 0, 1).await;
}

#[tokio::test]
async fn the_store_lets_two_racing_creates_both_succeed() {
    let site = first_node_under(FaultKind::IgnoreConditions).await;
    let process = site.cluster.node(0).process();
    assert!(!process.wait(PATIENCE).await.unwrap().success());
    assert!(process.log().contains("racing conditional puts"), "{}", process.log());
}

#[tokio::test]
async fn a_bad_option_is_named() {
    let mut site = Site::with(fencepost_cluster::Options::new(BINARY, 0)).await;
    for (args, cause) in [
        (&["--advertise", "localhost"][..], "a host and a port"),
        (&["--cache-size", "lots"], "--cache-size"),
        (&["--threads", "0"], "--threads"),
        (&["--tls-cert", "no.pem"], "--tls-key"),
        (&["--tls-cert", "no.pem", "--tls-key", "no.key"], "no.pem"),
    ] {
        let node = site.cluster.spawn_node(args).unwrap();
        let process = site.cluster.node(node).process();
        assert!(!process.wait(PATIENCE).await.unwrap().success());
        assert!(process.log().contains(cause), "{}", process.log());
    }
}
