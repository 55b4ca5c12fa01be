//! Feeds as server-sent events.

use reqwest::Method;
use serde_json::{Value, json};

use crate::events::Events;
use crate::site::{Site, base64, pages, patch, send, whole};

on_both_stores!(
    each_commit_is_one_event_at_the_detail_asked_for,
    a_large_commit_is_one_event,
    a_heartbeat_moves_no_cursor,
    a_subscriber_from_now_that_received_nothing_skips_nothing,
    one_feed_follows_many_volumes_and_a_prefix,
    a_named_consumer_resumes_on_any_node,
    a_consumer_may_hold_a_cursor_on_a_volume_that_is_still_to_come,
);

async fn each_commit_is_one_event_at_the_detail_asked_for(site: Site) {
    site.fill("v", 0, 1, 7).await;
    let mut numbers = site.follow(1, "v/feed?after=0").await;
    let note = "a\r\n\nevent: commit\ndata: \"é\"";
    let writes = [patch(1, 0, "a"), patch(1, 9, "b"), whole(3, 5)];
    site.commit(0, "v", json!({"base": 1, "id": "a\nb", "note": note, "writes": writes}))
        .await
        .lsn();
    site.commit(2, "v", json!({"base": 2, "page_count": 1})).await.lsn();

    let events = numbers.commits(1..=3).await;
    let expected = json!({
        "volume": "v", "lsn": 2, "id": "a\nb", "note": note, "time": events[1]["time"], "page_count": 4,
        "checksum": site.get(0, "v?lsn=2").await.json()["checksum"], "pages": [{"page": 1}, {"page": 3}],
    });
    assert_eq!(events[1], expected);
    assert_eq!((&events[2]["pages"], &events[2]["page_count"]), (&json!([]), &json!(1)));
    let time = |event: &Value| event["time"].as_str().unwrap().parse::<jiff::Timestamp>().unwrap();
    assert!(events.iter().map(time).is_sorted());

    let changes = site.follow(2, "v/feed?after=1&changes=true").await.commits(2..=3).await;
    assert_eq!(changes[0]["pages"], json!([writes[0], writes[1], patch(3, 0, [5; 4096])]));
    let images = site.follow(2, "v/feed?after=1&pages=True").await.commits(2..=3).await;
    let mut page = pages(&[7]);
    (page[0], page[9]) = (b'a', b'b');
    assert_eq!(images[0]["pages"], json!([{"page": 1, "data": base64(page)}, whole(3, 5)]));
    assert_eq!(images[1]["pages"], json!([]));
}

async fn a_large_commit_is_one_event(site: Site) {
    site.fill("v", 0, 1, 7).await;
    let mut writes: Vec<_> = (0..700).map(|page| whole(2 * page, page as u8)).collect();
    writes.insert(1, patch(1, 0, [8; 4095]));
    site.commit(0, "v", json!({"base": 1, "writes": writes})).await.lsn();
    site.fill("v", 2, 1, 9).await;
    let entries = async |query: &str| {
        let mut feed = site.follow(1, &format!("v/feed?after=1&{query}")).await;
        feed.commits(2..=3).await[0]["pages"].as_array().unwrap().clone()
    };
    let numbers: Vec<_> = writes.iter().map(|write| json!({"page": write["page"]})).collect();
    assert_eq!(entries("").await, numbers);
    let data = |entries: &[Value]| entries.iter().map(|e| e["data"].clone()).collect::<Vec<_>>();
    assert!(data(&entries("changes=1").await) == data(&writes));
    writes[1] = json!({"page": 1, "data": base64([&[8; 4095][..], &[7]].concat())});
    assert!(entries("pages=true").await == writes);
}

async fn a_heartbeat_moves_no_cursor(site: Site) {
    site.fill("v", 0, 0, 1).await;
    let mut feed = site.follow(1, "v/feed?after=0").await;
    feed.commits(1..=1).await;
    while !feed.comments.contains(&"heartbeat".into()) {
        assert_eq!(feed.block().await, Some(Default::default()));
    }
    site.fill("v", 1, 0, 2).await;
    let resume = site.request(2, Method::GET, "v/feed?after=0");
    Events::open(resume.header("last-event-id", feed.last_id.unwrap())).await.commits(2..=2).await;
}

async fn a_subscriber_from_now_that_received_nothing_skips_nothing(site: Site) {
    site.fill("v", 0, 0, 1).await;
    let mut feed = site.follow(1, "v/feed").await;
    assert_eq!(feed.expect("started").await, json!({"cursors": {"v": 1}}));
    site.fill("v", 1, 0, 2).await;
    site.fill("v", 2, 0, 3).await;
    let id = feed.last_id.unwrap();
    assert_eq!(
        id,
        format!("1-{}", site.get(0, "v?lsn=1").await.json()["checksum"].as_str().unwrap())
    );
    let resume = site.request(2, Method::GET, "v/feed").header("last-event-id", &id);
    let mut feed = Events::open(resume).await;
    feed.expect("started").await;
    assert_eq!(feed.last_id, Some(id));
    feed.commits(2..=3).await;
}

async fn one_feed_follows_many_volumes_and_a_prefix(site: Site) {
    for volume in ["a", "b", "s-1", "other"] {
        site.fill(volume, 0, 0, 1).await;
    }
    let path = "/v1/feed?volume=a:0,b&prefix=s-&from_head=true";
    let mut feed = site.follow(1, path).await;
    assert_eq!(feed.expect("started").await["cursors"], json!({"a": 0, "b": 1, "s-1": 1}));
    for (volume, base) in [("other", 1), ("b", 1), ("s-1", 1), ("s-2", 0)] {
        site.fill(volume, base, 0, 2).await;
    }
    let mut ids = Vec::new();
    for _ in 0..4 {
        let checksum = format!("-{}", feed.expect("commit").await["checksum"].as_str().unwrap());
        ids.extend(feed.last_id.as_ref().unwrap().strip_suffix(&checksum).map(str::to_owned));
    }
    ids.sort();
    assert_eq!(ids, ["a:1", "b:2", "s-1:2", "s-2:1"]);
    let resume = site.request(2, Method::GET, path).header("last-event-id", "a:1");
    send(resume).await.refused(400, "invalid");
}

async fn a_named_consumer_resumes_on_any_node(site: Site) {
    for (volume, base) in [("s-1", 0), ("s-1", 1), ("s-2", 0)] {
        site.fill(volume, base, 0, 1).await;
    }
    let save = async |lsn| site.post(0, "/v1/consumers/c", json!({"cursors": {"s-1": lsn}})).await;
    save(3).await.refused(404, "no_such_lsn");
    save(1).await.json();
    let expected = |told: &serde_json::Value| {
        let seconds = told["positions"][0]["lag_seconds"].as_u64().unwrap();
        json!({"name": "c", "positions": [{"volume": "s-1", "after": 1, "head": 2, "lag_seconds": seconds}]})
    };
    let one = site.get(1, "/v1/consumers/c").await.json();
    assert_eq!(one, expected(&one));
    let all = site.get(2, "/v1/consumers").await.json();
    assert_eq!(all, json!({"consumers": [expected(&all["consumers"][0])]}));
    for (query, cursors) in [("", json!({"s-1": 1})), ("&prefix=s-", json!({"s-1": 1, "s-2": 0}))] {
        let mut feed = site.follow(2, &format!("/v1/feed?consumer=c{query}")).await;
        assert_eq!(feed.expect("started").await["cursors"], cursors);
    }
    assert_eq!(site.delete(1, "/v1/consumers/c").await.json()["removed"], true);
    assert_eq!(site.get(0, "/v1/consumers").await.json(), json!({"consumers": []}));
}

async fn a_consumer_may_hold_a_cursor_on_a_volume_that_is_still_to_come(site: Site) {
    site.post(0, "/v1/consumers/c", json!({"cursors": {"s-1": 0}})).await.json();
    let mut feed = site.follow(1, "/v1/feed?consumer=c&prefix=s-").await;
    feed.expect("started").await;
    site.fill("s-1", 0, 0, 1).await;
    assert_eq!(feed.expect("commit").await["lsn"], 1);
}
