//! Heads, pages, exports and listings.

use reqwest::Method;
use serde_json::{Value, json};

use crate::site::{Site, pages, send, whole};

on_both_stores!(
    an_acknowledged_commit_is_read_at_once_on_every_node,
    what_is_not_there_is_named,
    a_listing_comes_in_pages,
    a_bad_request_gets_a_json_error,
);

async fn an_acknowledged_commit_is_read_at_once_on_every_node(site: Site) {
    let mut states = Vec::new();
    for lsn in 1..=12u8 {
        let node = usize::from(lsn);
        let body = json!({"base": lsn - 1, "writes": [whole(1, lsn)]});
        assert_eq!(site.commit(node % 3, "v", &body).await.lsn(), u64::from(lsn));
        let page = site.get((node + 1) % 3, "v/pages/1").await;
        assert_eq!(page.bytes(), pages(&[lsn]));
        assert_eq!(page.headers["fencepost-lsn"], lsn.to_string());
        let state = site.get((node + 2) % 3, "v").await.json();
        let checksum = &state["checksum"];
        assert_eq!(state, json!({"name": "v", "head": lsn, "page_count": 2, "checksum": checksum}));
        assert!(states.iter().all(|earlier: &Value| earlier["checksum"] != *checksum));
        site.commit(0, "twin", &body).await.lsn();
        assert_eq!(site.get(1, "twin").await.json()["checksum"], *checksum);
        states.push(state);
    }
    for (lsn, state) in (1..).zip(states) {
        assert_eq!(site.get(0, &format!("v?lsn={lsn}")).await.json(), state);
        let export = site.get(2, &format!("v/export?lsn={lsn}")).await;
        assert_eq!(export.bytes(), pages(&[0, lsn]));
        assert_eq!(export.headers["fencepost-lsn"], lsn.to_string());
    }
    assert_eq!(site.get(1, "v?lsn=0").await.json()["page_count"], 0);
    assert_eq!(site.get(1, "v/export?lsn=0").await.bytes(), b"");
}

async fn what_is_not_there_is_named(site: Site) {
    site.fill("v", 0, 1, 1).await;
    for route in
        ["", "/pages/0", "/export", "/commits", "/feed", "/feed?after=0", "/diff?from=0&to=1"]
    {
        let refusal = site.get(1, &format!("V{route}")).await.refused(404, "no_such_volume");
        assert_eq!(refusal["head"], 0);
    }
    for route in ["?lsn=2", "/pages/0?lsn=2", "/export?lsn=2", "/commits?after=2", "/feed?after=2"]
    {
        assert_eq!(site.get(2, &format!("v{route}")).await.refused(404, "no_such_lsn")["head"], 1);
    }
    for route in ["2", "0?lsn=0", "8388608", "99999999999"] {
        site.get(1, &format!("v/pages/{route}")).await.refused(404, "no_such_page");
    }
}

async fn a_listing_comes_in_pages(site: Site) {
    assert_eq!(site.get(0, "/v1/volumes").await.json(), json!({"volumes": []}));
    for name in ["s-2", "t", "s-10", "S-1", "s-1", "s-3"] {
        site.fill(name, 0, 0, 1).await;
    }
    site.fill("s-2", 1, 0, 2).await;
    let list = async |query: &str| {
        let listing = site.get(1, &format!("/v1/volumes?{query}")).await.json();
        let volumes = listing["volumes"].as_array().unwrap().iter();
        let names = volumes.map(|v| format!("{}@{}", v["name"].as_str().unwrap(), v["head"]));
        (names.collect::<Vec<_>>().join(" "), listing.get("next").cloned())
    };
    let all = "S-1@1 s-1@1 s-10@1 s-2@2 s-3@1 t@1";
    assert_eq!(list("prefix=&after=&limit=").await, (all.into(), None));
    assert_eq!(list("prefix=s-&limit=2").await, ("s-1@1 s-10@1".into(), Some(json!("s-10"))));
    assert_eq!(list("prefix=s-&limit=2&after=s-10").await, ("s-2@2 s-3@1".into(), None));
    assert_eq!(list("prefix=u&limit=99999999").await, (String::new(), None));
}

async fn a_bad_request_gets_a_json_error(site: Site) {
    site.fill("v", 0, 0, 1).await;
    for path in [
        "v?lsn=",
        "v?lsn=-1",
        "v?lsn=99999999999999999999",
        "v?lns=1",
        "v?lsn=1&lsn=0",
        "v?lsn=1&time=2027-01-05T09:30:00Z",
        "v?time=yesterday",
        "v?lsn=%FF%0A",
        "v/pages/x",
        "v/pages/-1",
        "v/pages",
        "v/diff?from=1",
        "v/feed?after=x",
        "v/feed?after=0&pages=maybe",
        "v/feed?after=0&pages=true&changes=true",
        "/v1/feed",
        "/v1/feed?volume=v:0&volume=v:1",
        "/v1/volumes?limit=x",
        "/v1/consumers/a%20b",
    ] {
        println!("{path}");
        site.get(1, path).await.refused(400, "invalid");
    }
    site.get(1, &format!("v/pages?page=0{}", ",0".repeat(512))).await.refused(413, "too_large");
    site.get(1, "/v2/volumes").await.refused(404, "invalid");
    send(site.request(1, Method::PUT, "v/commits")).await.refused(405, "invalid");
    let resume = site.request(1, Method::GET, "v/feed?after=0").header("last-event-id", "x");
    send(resume).await.refused(400, "invalid");
    assert_eq!(site.get(1, "/healthz").await.status, 200);
}
