//! A reader of server-sent events, by the rules of the HTML standard.

use reqwest::{RequestBuilder, Response};
use serde_json::Value;

use crate::site::PATIENCE;

pub struct Events {
    response: Response,
    buffer: Vec<u8>,
    /// What a browser would send as `Last-Event-ID`.
    pub last_id: Option<String>,
    pub comments: Vec<String>,
}

impl Events {
    pub async fn open(request: RequestBuilder) -> Self {
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), 200, "{:?}", response.text().await);
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        Self { response, buffer: Vec::new(), last_id: None, comments: Vec::new() }
    }

    async fn line(&mut self) -> Option<String> {
        let mut searched = 0;
        loop {
            if let Some(at) = self.buffer[searched..].iter().position(|b| b"\r\n".contains(b)) {
                let line: Vec<_> = self.buffer.drain(..=searched + at).collect();
                return Some(String::from_utf8(line[..line.len() - 1].into()).unwrap());
            }
            searched = self.buffer.len();
            self.buffer.extend(self.response.chunk().await.unwrap()?);
        }
    }

    /// The lines up to an empty one, as an event's type and data. Both are empty for a comment.
    pub async fn block(&mut self) -> Option<(String, String)> {
        let (mut kind, mut data, mut id) = (String::new(), String::new(), None);
        loop {
            let line = self.line().await?;
            if line.is_empty() {
                self.last_id = id.or(self.last_id.take());
                return Some((kind, data));
            }
            match line.split_once(": ").unwrap() {
                ("", comment) => self.comments.push(comment.into()),
                ("event", value) => kind = value.into(),
                ("id", value) => id = Some(value.into()),
                ("data", value) => data.push_str(value),
                (field, _) => panic!("an unknown field: {field}"),
            }
        }
    }

    pub async fn next(&mut self) -> Option<(String, String)> {
        let next = async {
            loop {
                let block = self.block().await?;
                if !block.1.is_empty() {
                    return Some(block);
                }
            }
        };
        tokio::time::timeout(PATIENCE, next).await.expect("no event came")
    }

    /// The next event, which must be of this type.
    pub async fn expect(&mut self, kind: &str) -> Value {
        let (found, data) = self.next().await.expect("the feed ended");
        assert_eq!(found, kind, "{data:.300}");
        serde_json::from_str(&data).unwrap()
    }

    /// The next events, which must be the commits with these LSNs.
    pub async fn commits(&mut self, lsns: impl IntoIterator<Item = u64>) -> Vec<Value> {
        let mut commits = Vec::new();
        for lsn in lsns {
            let commit = self.expect("commit").await;
            let id = format!("{lsn}-{}", commit["checksum"].as_str().unwrap());
            assert_eq!((&commit["lsn"], &self.last_id), (&lsn.into(), &Some(id)));
            commits.push(commit);
        }
        commits
    }
}
