//! Writers that take turns.

use futures::future::join_all;
use serde_json::{Value, json};

use crate::site::{Reply, Site, pages, patch, whole};

on_both_stores!(
    writers_of_one_page_take_turns_and_lose_no_update,
    a_commit_from_a_turn_applies_once_through_any_node,
    a_turn_that_has_lapsed_holds_nobody_up_and_hides_no_conflict,
    a_bad_turn_changes_nothing,
);

fn token(turn: &Reply) -> &str {
    turn.bytes();
    turn.headers["fencepost-turn"].to_str().unwrap()
}

/// Adds one to the first byte that a turn on page 0 read.
fn increment(turn: &Reply, id: &str) -> Value {
    let writes = [patch(0, 0, [turn.bytes()[0] + 1])];
    json!({"id": id, "turn": token(turn), "reads": [0], "writes": writes})
}

async fn writers_of_one_page_take_turns_and_lose_no_update(site: Site) {
    const WRITERS: usize = 60;
    site.fill("v", 0, 0, 0).await;
    let site = &site;
    let write = async |writer: usize| {
        for conflicts in 0.. {
            let turn = site.post(writer % 3, "v/turns?page=0&hold_ms=5000", "").await;
            let body = increment(&turn, &format!("{writer}-{conflicts}"));
            match site.settle(writer % 3, "v", &body).await {
                reply if reply.status == 409 => {}
                reply => return (reply.lsn(), conflicts),
            }
        }
        unreachable!()
    };
    let (mut lsns, conflicts): (Vec<_>, Vec<usize>) =
        join_all((0..WRITERS).map(write)).await.into_iter().unzip();
    lsns.sort_unstable();
    assert_eq!(lsns, Vec::from_iter(2..WRITERS as u64 + 2));
    assert_eq!(usize::from(site.get(1, "v/pages/0").await.bytes()[0]), WRITERS);
    // Without turns, each commit would beat nearly all who are left.
    assert!(conflicts.iter().sum::<usize>() < WRITERS, "{conflicts:?}");
}

async fn a_commit_from_a_turn_applies_once_through_any_node(site: Site) {
    for (lsn, node) in [(1, 0), (2, 1)] {
        let turn = site.post(0, "v/turns?page=0,7", "").await;
        assert_eq!(turn.headers["fencepost-page-count"], (lsn - 1).to_string());
        assert_eq!(turn.bytes()[4096..], pages(&[0]));
        let body = increment(&turn, &format!("sale-{lsn}"));
        for node in [node, 0, 2] {
            assert_eq!(site.commit(node, "v", &body).await.lsn(), lsn);
        }
    }
    assert_eq!(site.get(2, "v/pages/0").await.bytes()[0], 2);
}

async fn a_turn_that_has_lapsed_holds_nobody_up_and_hides_no_conflict(site: Site) {
    site.fill("v", 0, 0, 1).await;
    let turn = site.post(1, "v/turns?page=0", "").await;
    site.fill("v", 1, 0, 7).await;
    let late = site.commit(1, "v", increment(&turn, "late")).await;
    assert_eq!(late.refused(409, "conflict")["head"], 2);
    assert_eq!(site.get(1, "v/pages/0").await.bytes(), pages(&[7]));
}

async fn a_bad_turn_changes_nothing(site: Site) {
    site.fill("v", 0, 0, 1).await;
    for query in ["hold_ms=0", "hold_ms=5001", "page=x", "lsn=1"] {
        site.post(0, &format!("v/turns?{query}"), "").await.refused(400, "invalid");
    }
    let turn = site.post(0, "v/turns", "").await;
    let writes = [whole(0, 9)];
    for body in [
        json!({"turn": token(&turn), "base": 1, "writes": writes}),
        json!({"turn": "1-0-1", "writes": writes}),
        json!({"turn": "1-0-100000000-0-0-0", "writes": writes}),
        json!({"writes": writes}),
    ] {
        site.commit(0, "v", body).await.refused(400, "invalid");
    }
    assert_eq!(site.get(0, "v/export").await.bytes(), pages(&[1]));
}
