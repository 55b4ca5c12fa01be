//! Log, diff, reading as of a time, restore and delete.

use serde_json::{Value, json};

use crate::site::{Site, pages, patch, whole};

on_both_stores!(
    the_log_gives_the_times_to_read_as_of,
    a_diff_names_only_pages_whose_content_differs,
    a_restore_is_a_new_commit_that_applies_once,
    a_restore_or_a_deletion_with_the_checksum_of_another_history_is_a_conflict,
    a_deleted_volume_ends_its_feed_and_keeps_its_lsns,
);

fn runs(runs: &[(u32, u32)]) -> Value {
    runs.iter().map(|(start, end)| json!({"start": start, "end": end})).collect()
}

async fn the_log_gives_the_times_to_read_as_of(site: Site) {
    for lsn in 0..3 {
        site.fill("v", lsn.into(), lsn.into(), lsn + 1).await;
    }
    let log = site.get(1, "v/commits?after=1&limit=1").await.json();
    let [second] = &log["commits"].as_array().unwrap()[..] else { panic!("{log}") };
    assert_eq!((&second["lsn"], &second["runs"]), (&json!(2), &runs(&[(1, 2)])));
    assert_eq!(site.get(1, "v/commits?after=3").await.json(), json!({"commits": []}));
    let time = second["time"].as_str().unwrap();
    assert_eq!(site.get(2, &format!("v/export?time={time}")).await.bytes(), pages(&[1, 2]));
    let just_before =
        time.parse::<jiff::Timestamp>().unwrap() - jiff::SignedDuration::from_micros(1);
    let zoned = just_before.display_with_offset(jiff::tz::offset(1));
    assert_eq!(site.get(2, &format!("v?time={zoned}")).await.json()["head"], 1);
    assert_eq!(site.get(2, "v?time=2001-01-01T00:00:00Z").await.json()["head"], 0);
    assert_eq!(site.get(2, "v?time=2999-01-01T00:00:00Z").await.json()["head"], 3);
}

async fn a_diff_names_only_pages_whose_content_differs(site: Site) {
    for (base, mut body) in (0..).zip([
        json!({"writes": [whole(0, 1), whole(1, 1), whole(5, 1)], "page_count": 8}),
        json!({"writes": [whole(0, 2), patch(1, 7, "x")]}),
        json!({"writes": [whole(0, 1)], "page_count": 3}),
        json!({"page_count": 9}),
    ]) {
        body["base"] = json!(base);
        site.commit(0, "v", body).await.lsn();
    }
    let diff = async |query: &str| site.get(1, &format!("v/diff?{query}")).await.json();
    assert_eq!(diff("from=1&to=4").await["runs"], runs(&[(1, 2), (5, 6), (8, 9)]));
    assert_eq!(diff("from=3&to=1").await["runs"], runs(&[(1, 2), (3, 8)]));
    assert_eq!(diff("from=2&to=2").await["runs"], runs(&[]));
    assert_eq!(diff("from=0&to=1").await["to"], site.get(0, "v?lsn=1").await.json());
    site.get(1, "v/diff?from=1&to=5").await.refused(404, "no_such_lsn");
}

async fn a_restore_is_a_new_commit_that_applies_once(site: Site) {
    let bytes: Vec<_> = (0..900).map(|page| (page % 7) as u8).collect();
    let writes: Vec<_> = (0..).zip(&bytes).map(|(page, byte)| whole(page, *byte)).collect();
    site.commit(0, "v", json!({"base": 0, "writes": writes})).await.lsn();
    site.commit(0, "v", json!({"base": 1, "writes": [whole(2, 99)], "page_count": 10})).await.lsn();
    let restore = async |node, id: &str, base: u64, lsn: u64| {
        site.post(node, "v/restore", json!({"id": id, "base": base, "lsn": lsn})).await
    };
    assert_eq!(restore(1, "undo", 1, 1).await.refused(409, "conflict")["head"], 2);
    restore(1, "undo", 3, 1).await.refused(404, "no_such_lsn");
    restore(1, "undo", 2, 3).await.refused(404, "no_such_lsn");
    assert_eq!(restore(1, "undo", 2, 1).await.lsn(), 3);
    assert_eq!(restore(2, "undo", 2, 1).await.lsn(), 3);
    let without_id = site.post(2, "v/restore", json!({"base": 2, "lsn": 1})).await;
    assert_eq!(without_id.refused(409, "conflict")["identical"], 3);
    restore(2, "undo", 2, 0).await.refused(400, "invalid");
    assert!(site.get(0, "v/export").await.bytes() == pages(&bytes));
    let log = site.get(0, "v/commits?after=2").await.json();
    // Every seventh page is zeros, which growing gives it anyway.
    let regrown = (15..900).step_by(7).map(|start| (start, 900.min(start + 6)));
    let written: Vec<_> = [(2, 3), (10, 14)].into_iter().chain(regrown).collect();
    assert_eq!(log["commits"][0]["runs"], runs(&written));
    let late = async |page| {
        site.commit(0, "v", json!({"base": 2, "reads": [], "writes": [whole(page, 9)]})).await
    };
    late(15).await.refused(409, "conflict");
    assert_eq!(late(14).await.lsn(), 4);
    assert_eq!(site.get(0, "v?lsn=2").await.json()["page_count"], 10);
}

async fn a_restore_or_a_deletion_with_the_checksum_of_another_history_is_a_conflict(site: Site) {
    site.fill("v", 0, 0, 1).await;
    site.fill("v", 1, 0, 2).await;
    let checksum = async |lsn: u64| {
        site.get(0, &format!("v?lsn={lsn}")).await.json()["checksum"].as_str().unwrap().to_owned()
    };
    let (first, second) = (checksum(1).await, checksum(2).await);
    let restore = async |target: &str, base: &str, undo_later: bool| {
        let body = json!({
            "lsn": 1, "checksum": target, "base": 2, "base_checksum": base,
            "id": "undo", "undo_later": undo_later
        });
        site.post(1, "v/restore", body).await
    };
    for undo_later in [false, true] {
        restore(&first, &first, undo_later).await.refused(409, "conflict");
        restore(&second, &second, undo_later).await.refused(409, "conflict");
    }
    site.delete(1, &format!("v?base=2&base_checksum={first}")).await.refused(409, "conflict");
    site.delete(1, &format!("v?base_checksum={second}")).await.refused(400, "invalid");
    assert_eq!(site.delete(1, &format!("v?base=2&base_checksum={second}")).await.lsn(), 3);
    assert_eq!(restore(&first, &second, true).await.lsn(), 4);
}

async fn a_deleted_volume_ends_its_feed_and_keeps_its_lsns(site: Site) {
    site.delete(0, "v").await.refused(404, "no_such_volume");
    site.fill("v", 0, 1, 7).await;
    let mut feed = site.follow(1, "v/feed?after=1").await;
    site.delete(2, "v?base=0").await.refused(409, "conflict");
    assert_eq!(site.delete(2, "v").await.lsn(), 2);
    assert_eq!(feed.commits(2..=2).await[0]["deleted"], true);
    let end = feed.expect("error").await;
    assert_eq!((&end["error"], &end["head"]), (&json!("no_such_volume"), &json!(2)));
    assert_eq!(feed.next().await, None);

    assert_eq!(site.get(0, "v").await.refused(404, "no_such_volume")["head"], 2);
    assert_eq!(site.get(0, "/v1/volumes").await.json(), json!({"volumes": []}));
    assert_eq!(site.get(0, "v/pages/1?lsn=1").await.bytes(), pages(&[7]));
    site.fill("v", 2, 2, 8).await;
    assert_eq!(site.get(1, "v/export").await.bytes(), pages(&[0, 0, 8]));

    let deletion = json!({"id": "gone", "base": 3, "delete": true});
    assert_eq!(site.commit(1, "v", &deletion).await.lsn(), 4);
    assert_eq!(site.post(2, "v/restore", json!({"base": 4, "lsn": 1})).await.lsn(), 5);
    assert_eq!(site.commit(0, "v", &deletion).await.lsn(), 4);
    assert_eq!(site.get(1, "v/export").await.bytes(), pages(&[0, 7]));
    site.follow(2, "v/feed?after=0").await.commits(1..=5).await;
}
