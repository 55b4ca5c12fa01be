//! A client that connects again by itself misses no commit, wherever its connection breaks.

use fencepost_node::{Budgets, Server};

use crate::Node;

async fn open(address: &str, path: &str, last_id: &str) -> reqwest::Response {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = client.get(format!("http://{address}/v1/volumes/{path}"));
    request
        .header("accept", "text/event-stream")
        .header("last-event-id", last_id)
        .send()
        .await
        .unwrap()
}

#[tokio::test]
async fn an_id_is_sent_only_after_the_data_of_its_commit() {
    let node = Node::start("");
    let (mut feed, mut text) = (open(&node.address, "v/feed", "0").await, String::new());
    while !text.contains("\nid: 20-") {
        text += str::from_utf8(&feed.chunk().await.unwrap().unwrap()).unwrap();
    }
    assert!(text.starts_with("id: 0\n\n"), "{text}");
    let mut received = 0;
    for line in text.lines().take_while(|line| !line.starts_with("id: 20-")) {
        if let Some(data) = line.strip_prefix("data: ") {
            let event: serde_json::Value = serde_json::from_str(data).unwrap();
            received = event["lsn"].as_u64().unwrap_or(received);
        } else if let Some(id) = line.strip_prefix("id: ") {
            assert_eq!(id.split('-').next().unwrap(), received.to_string());
        }
    }
    assert_eq!(received, 20);
}

#[tokio::test]
async fn an_error_that_will_pass_is_an_event_and_any_other_a_status() {
    let node = Node::start("");
    let starting = Server::bind(([127, 0, 0, 1], 0).into(), Budgets::MOST).unwrap();
    for (address, path, code) in [
        (node.address.clone(), "overloaded/feed", "overloaded"),
        (starting.address().to_string(), "v/feed/", "unavailable"),
    ] {
        let reply = open(&address, path, "41").await;
        assert_eq!(reply.status(), 200);
        assert_eq!(reply.headers()["content-type"], "text/event-stream");
        let text = reply.text().await.unwrap();
        let expected = format!("id: 41\n\nevent: error\ndata: {{\"error\":\"{code}\"");
        assert!(text.starts_with(&expected) && text.ends_with("}\n\n"), "{text}");
    }
    assert_eq!(open(&node.address, "expired/feed", "41").await.status(), 410);
    assert_eq!(open(&node.address, "overloaded/commits", "41").await.status(), 429);
}

#[tokio::test]
async fn a_worker_is_to_follow_again_if_others_have_handled_what_has_expired() {
    let node = Node::start("");
    let (client, at) = (reqwest::Client::builder().no_proxy().build().unwrap(), &node.address);
    let save = client.post(format!("http://{at}/v1/consumers/ahead"));
    assert_eq!(save.body(r#"{"cursors": {"outrun": 1}}"#).send().await.unwrap().status(), 200);
    for (query, code) in [
        ("volume=outrun&consumer=ahead&share=ffffffffffffffff", "unavailable"),
        ("volume=outrun&consumer=behind&share=ffffffffffffffff", "expired"),
        ("volume=outrun:0&consumer=ahead&share=ffffffffffffffff", "expired"),
        ("volume=outrun&consumer=ahead", "expired"),
    ] {
        let feed = client.get(format!("http://{at}/v1/feed?{query}")).send().await.unwrap();
        let text = feed.text().await.unwrap();
        assert!(text.contains(&format!("event: error\ndata: {{\"error\":\"{code}\"")), "{text}");
    }
}
