//! The rules of a commit, and bad commits.

use reqwest::Method;
use serde_json::{Value, json};

use crate::site::{Site, base64, pages, patch, send, whole};

on_both_stores!(
    without_reads_the_base_must_be_the_head,
    with_reads_only_pages_conflict,
    resizing_changes_the_pages_between_the_sizes,
    writes_change_bytes_and_grow_the_volume,
    an_id_applies_once_through_any_node,
    without_an_id_a_resend_is_told_of_its_like,
    a_base_from_before_a_deletion_conflicts,
    a_bad_commit_changes_nothing,
    a_commit_is_read_however_it_was_typed,
    a_body_has_up_to_64_mib,
);

async fn without_reads_the_base_must_be_the_head(site: Site) {
    site.fill("v", 0, 0, 1).await;
    site.fill("v", 1, 1, 2).await;
    let stale = site.commit(1, "v", json!({"base": 1, "writes": [whole(7, 9)]})).await;
    assert_eq!(stale.refused(409, "conflict")["head"], 2);
    site.commit(2, "v", json!({"base": 3})).await.refused(400, "invalid");
    site.commit(2, "new", json!({"base": 1})).await.refused(400, "invalid");
    assert_eq!(site.commit(2, "v", json!({"base": 2})).await.lsn(), 3);
    assert_eq!(site.get(1, "v/export").await.bytes(), pages(&[1, 2]));
}

async fn with_reads_only_pages_conflict(site: Site) {
    site.fill("v", 0, 3, 1).await;
    site.fill("v", 1, 0, 2).await;
    let on_one =
        |reads: &[u32], page| json!({"base": 1, "reads": reads, "writes": [whole(page, 9)]});
    assert_eq!(site.commit(1, "v", on_one(&[0], 1)).await.refused(409, "conflict")["head"], 2);
    site.commit(1, "v", on_one(&[], 0)).await.refused(409, "conflict");
    assert_eq!(site.commit(1, "v", on_one(&[3], 1)).await.lsn(), 3);
    assert_eq!(site.commit(2, "v", on_one(&[], 2)).await.lsn(), 4);
    assert_eq!(site.get(0, "v/export").await.bytes(), pages(&[2, 9, 9, 1]));
}

async fn resizing_changes_the_pages_between_the_sizes(site: Site) {
    site.fill("v", 0, 3, 7).await;
    assert_eq!(site.commit(1, "v", json!({"base": 1, "page_count": 2})).await.lsn(), 2);
    for stale in [
        json!({"base": 1, "reads": [3]}),
        json!({"base": 1, "reads": [], "writes": [whole(2, 1)]}),
        json!({"base": 1, "reads": [], "page_count": 9}),
    ] {
        site.commit(2, "v", stale).await.refused(409, "conflict");
    }
    assert_eq!(site.commit(0, "v", json!({"base": 2, "page_count": 5})).await.lsn(), 3);
    site.commit(2, "v", json!({"base": 2, "reads": [4]})).await.refused(409, "conflict");
    let blind = json!({"base": 2, "reads": [], "writes": [whole(4, 5)]});
    assert_eq!(site.commit(2, "v", blind).await.lsn(), 4);
    assert_eq!(site.get(1, "v/export").await.bytes(), pages(&[0, 0, 0, 0, 5]));
    assert_eq!(site.get(1, "v/pages/3?lsn=1").await.bytes(), pages(&[7]));
}

async fn writes_change_bytes_and_grow_the_volume(site: Site) {
    site.fill("v", 0, 0, 1).await;
    let writes = [patch(8_388_607, 4095, "z"), patch(0, 4, "cd"), patch(0, 2, "ab")];
    assert_eq!(site.commit(1, "v", json!({"base": 1, "writes": writes})).await.lsn(), 2);
    let mut expected = pages(&[1, 0, 0]);
    expected[2..6].copy_from_slice(b"abcd");
    expected[3 * 4096 - 1] = b'z';
    assert_eq!(site.get(2, "v/pages?page=0,70&page=8388607").await.bytes(), expected);
    assert_eq!(site.get(2, "v").await.json()["page_count"], 8_388_608);
}

async fn an_id_applies_once_through_any_node(site: Site) {
    let sale = json!({"id": "till/7 é", "base": 0, "reads": [], "writes": [whole(0, 1)]});
    for reply in
        futures::future::join_all([0, 1, 2].map(|node| site.commit(node, "v", &sale))).await
    {
        assert_eq!(reply.lsn(), 1);
    }
    site.fill("v", 1, 0, 2).await;
    assert_eq!(site.commit(2, "v", &sale).await.lsn(), 1);
    for (field, other) in [("note", json!("n")), ("writes", json!([whole(0, 3)]))] {
        let mut reused = sale.clone();
        reused[field] = other;
        site.commit(1, "v", reused).await.refused(400, "invalid");
    }
    assert_eq!(site.get(0, "v").await.json()["head"], 2);
}

async fn without_an_id_a_resend_is_told_of_its_like(site: Site) {
    site.fill("v", 0, 0, 10).await;
    site.fill("v", 1, 5, 1).await;
    let mut sale = json!({"base": 1, "reads": [0], "writes": [whole(0, 9)]});
    assert_eq!(site.commit(0, "v", &sale).await.lsn(), 3);
    site.fill("v", 3, 0, 20).await;
    // This is a resend, or another till's sale of the same item. Nothing tells the two apart.
    let refusal = site.commit(1, "v", &sale).await.refused(409, "conflict");
    assert_eq!((&refusal["identical"], &refusal["head"]), (&json!(3), &json!(4)));
    sale["id"] = "till-2".into();
    assert_eq!(site.commit(1, "v", &sale).await.refused(409, "conflict").get("identical"), None);
    let other = json!({"base": 1, "reads": [0], "writes": [whole(0, 8)]});
    assert_eq!(site.commit(1, "v", other).await.refused(409, "conflict").get("identical"), None);
}

async fn a_base_from_before_a_deletion_conflicts(site: Site) {
    site.fill("v", 0, 0, 1).await;
    site.delete(1, "v").await.lsn();
    let append = json!({"base": 1, "reads": [], "writes": [whole(4, 2)]});
    assert_eq!(site.commit(2, "v", &append).await.refused(409, "conflict")["head"], 2);
    site.get(0, "v").await.refused(404, "no_such_volume");
    site.fill("v", 2, 0, 3).await;
    assert_eq!(site.commit(2, "v", &append).await.refused(409, "conflict")["head"], 3);
    assert_eq!(site.get(0, "v/export").await.bytes(), pages(&[3]));
}

async fn a_bad_commit_changes_nothing(site: Site) {
    site.fill("v", 0, 0, 1).await;
    let with = |field: &str, value: Value| json!({"base": 1, field: value}).to_string();
    let write = |write: Value| with("writes", json!([write]));
    let malformed = ["", "{", "[1]", "null", "{}", "{\"base\":1}x", "{\"base\":1,\"base\":1}"];
    let invalid = [
        with("base", json!(-1)),
        with("base", json!("1")),
        with("base", json!(1.5)),
        with("base", json!(u64::MAX)),
        with("write", json!([whole(0, 2)])),
        with("reads", json!([-1])),
        with("id", json!("")),
        with("id", json!("x".repeat(65))),
        with("writes", json!([whole(0, 2), whole(0, 3)])),
        with("writes", json!([whole(0, 2), patch(0, 9, "a")])),
        with("writes", json!([patch(0, 1, "abc"), patch(0, 3, "d")])),
        write(json!({"page": 0})),
        write(json!({"page": 0, "data": "not base64!"})),
        write(json!({"page": 0, "data": base64("short")})),
        write(json!({"page": 0, "data": base64([0; 4097])})),
        write(patch(0, 4095, "ab")),
        write(patch(0, 65_536, "ab")),
        write(patch(0, 0, "")),
        json!({"base": 1, "page_count": 2, "writes": [whole(2, 1)]}).to_string(),
        json!({"base": 1, "delete": true, "writes": [whole(0, 1)]}).to_string(),
        format!("{{\"base\":1,\"reads\":{}", "[".repeat(100_000)),
    ];
    for body in malformed.map(String::from).into_iter().chain(invalid) {
        println!("{body:.100}");
        site.commit(1, "v", body).await.refused(400, "invalid");
    }
    for (body, limit) in [
        (with("note", json!("n".repeat(1025))), "1024"),
        (with("page_count", json!(8_388_609)), "8388608"),
        (write(whole(8_388_608, 1)), "8388608"),
        (write(json!({"page": 1u64 << 32, "data": base64([0; 4096])})), "8388608"),
    ] {
        let refusal = site.commit(1, "v", body).await.refused(413, "too_large");
        assert!(refusal["message"].as_str().unwrap().contains(limit), "{refusal}");
    }
    for name in ["-v", ".v", "a%20b", "a%2Fb", "%FF", "é", &"v".repeat(129)] {
        site.commit(1, name, json!({"base": 0})).await.refused(400, "invalid");
    }
    assert_eq!(site.get(2, "/v1/volumes").await.json()["volumes"].as_array().unwrap().len(), 1);
    assert_eq!(site.get(2, "v").await.json()["head"], 1);
    let fullest = json!({"base": 0, "id": "é".repeat(64), "note": "n".repeat(1024)});
    assert_eq!(site.commit(1, &"v".repeat(128), fullest).await.lsn(), 1);
}

async fn a_commit_is_read_however_it_was_typed(site: Site) {
    let body = "\u{feff}\r\n{\"base\": 0, \"id\": null,\r\n\"writes\": [{\"page\": 0, \"offset\": 0, \
                \"data\": \"aGVs\\r\\nbG8\"}]}\r\n";
    for (volume, kind) in [("a", "text/plain"), ("b", "application/grpc"), ("c", "image/png")] {
        let request = site.request(0, Method::POST, &format!("{volume}/commits/"));
        assert_eq!(send(request.header("content-type", kind).body(body)).await.lsn(), 1);
        assert!(
            site.get(1, &format!("{volume}/pages/0/?lsn=1")).await.bytes().starts_with(b"hello\0")
        );
    }
}

async fn a_body_has_up_to_64_mib(site: Site) {
    let bytes: Vec<_> = (0..3000).map(|page| (page % 251) as u8).collect();
    let writes: Vec<_> = (0..).zip(&bytes).map(|(page, byte)| whole(page, *byte)).collect();
    let mut body = json!({"base": 0, "writes": writes}).to_string();
    body.push_str(&" ".repeat((64 << 20) + 1 - body.len()));
    let refusal = site.commit(0, "v", &body).await.refused(413, "too_large");
    assert!(refusal["message"].as_str().unwrap().contains("64 MiB"));
    let chunked = reqwest::Body::wrap_stream(futures::stream::iter([anyhow::Ok(body.clone())]));
    send(site.request(0, Method::POST, "v/commits").body(chunked)).await.refused(413, "too_large");
    assert_eq!(site.commit(0, "v", &body[..64 << 20]).await.lsn(), 1);
    assert!(site.get(1, "v/export").await.bytes() == pages(&bytes));
}
