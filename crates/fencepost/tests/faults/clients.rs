//! The applications: writers, readers and subscribers, which record all that they see.

use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use fencepost_check::{Answer, Attempt, Detail, Event, Pages, Subscription};
use fencepost_client::{self as client, At, Client, Feed, Follow, Transaction};
use fencepost_core::{Changes, CommitId, Error, Lsn, PageNo, Proposal, Resize, Write};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::record::{Kind, Outcome, Recorder, Volume};

/// Transactions change pages below this, and HTTP commits the next two.
const STOCK_PAGES: PageNo = 6;
pub const PAGES: PageNo = STOCK_PAGES + 2;
const THINK_TIME: Duration = Duration::from_millis(10);
/// Longer than a node may take, so that a late answer is seen as late.
const POST_TIME_MAX: Duration = Duration::from_secs(20);

/// The clients at one node. Only subscribers and repeated commits go to other nodes.
#[derive(Clone)]
pub struct Site {
    node: usize,
    urls: Vec<String>,
    pub client: Client,
    http: reqwest::Client,
    recorder: Arc<Recorder>,
    stop: CancellationToken,
}

impl Site {
    pub fn new(
        node: usize,
        urls: &[String],
        recorder: Arc<Recorder>,
        stop: CancellationToken,
    ) -> Self {
        let http = reqwest::Client::builder().no_proxy().timeout(POST_TIME_MAX).build().unwrap();
        let client = Client::new(&urls[node]).unwrap();
        Self { node, urls: urls.into(), client, http, recorder, stop }
    }

    async fn goes_on(&self) -> bool {
        sleep(THINK_TIME).await;
        !self.stop.is_cancelled()
    }

    pub async fn transact(self, volume: Arc<Volume>, kind: Kind) {
        while self.goes_on().await {
            self.sell(&volume, kind).await;
        }
    }

    /// Counts a sale on page 0, and writes what follows from the count on one other page.
    async fn sell(&self, volume: &Volume, kind: Kind) {
        let pages = [0, rand::random_range(1..STOCK_PAGES)];
        let runs = Arc::new(Mutex::new(Vec::new()));
        let (recorder, noted) = (self.recorder.clone(), runs.clone());
        let run = async move |transaction: &mut Transaction| {
            let began = recorder.now();
            let seen = transaction.read_many(&pages).await?;
            let count = u64::from_le_bytes(seen[0][..8].try_into().unwrap()) + 1;
            let mut left = Pages::default();
            for (page, content) in pages.into_iter().zip(&seen) {
                let mut content = content.to_vec();
                let offset = if page == 0 { 0 } else { count as usize % 512 * 8 };
                content[offset..][..8].copy_from_slice(&count.to_le_bytes());
                left.add(page, &content);
                transaction.write(page, content)?;
            }
            let attempt = Attempt::leaving(transaction.id().as_str(), left);
            noted
                .lock()
                .push((began, attempt.having_read(pages.into_iter().zip(&*seen).collect())));
            Ok::<_, client::Error>(())
        };
        let began = self.recorder.now();
        let result = self.client.transact(&volume.name, run).await;
        let ended = self.recorder.now();
        let result = result.map(|committed| committed.lsn).map_err(client::Error::into_kind);
        let mut answer = Answer::of(&result);
        for (began, attempt) in runs.lock().drain(..).rev() {
            volume.record.lock().commit(began..ended, attempt, answer);
            answer = Answer::Again;
        }
        let outcome = match result {
            Ok(lsn) => acknowledge(volume, lsn),
            Err(error) => Outcome::Failed(error.to_string()),
        };
        self.recorder.note(self.node, kind, began..ended, outcome);
    }

    /// Commits over HTTP. An unknown outcome is settled through one node after another.
    pub async fn post(self, volume: Arc<Volume>) {
        while self.goes_on().await {
            let base = *volume.acknowledged.lock();
            let page = rand::random_range(STOCK_PAGES..PAGES);
            let write =
                Write { page, offset: 64, data: rand::random::<[u8; 32]>().to_vec().into() };
            let proposal = proposal(&volume, base, vec![write]);
            let (mut node, mut kind) = (self.node, Kind::Post);
            loop {
                match self.send(node, kind, &volume, &proposal).await {
                    Answer::Saved(lsn) => break self.recorder.posted.lock().push((proposal, lsn)),
                    Answer::Conflict(_) => break,
                    Answer::Refused if kind == Kind::Post => break,
                    _ if !self.goes_on().await => break,
                    _ => (node, kind) = ((node + 1) % self.urls.len(), Kind::Repost),
                }
            }
        }
    }

    pub async fn send(
        &self,
        node: usize,
        kind: Kind,
        volume: &Volume,
        proposal: &Proposal,
    ) -> Answer {
        let writes = proposal.changes.inline().map(|write| {
            let data = BASE64_STANDARD.encode(write.plain().data);
            json!({"page": write.page, "offset": write.offset, "data": data})
        });
        let (id, base) = (proposal.id.as_str(), proposal.base.lsn.0);
        let body = json!({"id": id, "base": base, "reads": [], "writes": Value::from_iter(writes)});
        let url = format!("{}/v1/volumes/{}/commits", self.urls[node], volume.name);
        let began = self.recorder.now();
        let reply = async {
            let reply = self.http.post(url).json(&body).send().await?;
            Ok::<_, reqwest::Error>((reply.status().as_u16(), reply.json::<Value>().await?))
        };
        let lsn = |number: &Value| Lsn(number.as_u64().unwrap());
        let (answer, outcome) = match reply.await {
            Ok((200, body)) => {
                (Answer::Saved(lsn(&body["lsn"])), acknowledge(volume, lsn(&body["lsn"])))
            }
            Ok((409, body)) => (Answer::Conflict(lsn(&body["head"])), Outcome::Conflict),
            Ok((429 | 503, body)) => (Answer::Refused, Outcome::Failed(body.to_string())),
            Ok((504, body)) => (Answer::Unknown, Outcome::Failed(body.to_string())),
            Ok((status, body)) => {
                panic!("node {node} answered a sound commit with {status} {body}")
            }
            Err(error) => (Answer::Unknown, Outcome::Failed(format!("{error:?}"))),
        };
        let span = began..self.recorder.now();
        volume.record.lock().commit(span.clone(), Attempt::of(proposal), answer);
        self.recorder.note(node, kind, span, outcome);
        answer
    }

    /// Reads at the head, at an LSN that was just acknowledged, and anywhere in history.
    pub async fn read(self, volumes: Vec<Arc<Volume>>) {
        while self.goes_on().await {
            let volume = &volumes[rand::random_range(0..volumes.len())];
            let latest = *volume.acknowledged.lock();
            let choices = [None, Some(latest), Some(Lsn(rand::random_range(1..=latest.0)))];
            self.read_at(volume, choices[rand::random_range(0..choices.len())]).await;
        }
    }

    pub async fn read_at(&self, volume: &Volume, lsn: Option<Lsn>) {
        let pages = Vec::from_iter(0..PAGES);
        let began = self.recorder.now();
        let read = self.client.read(&volume.name, lsn.map_or(At::Head, At::Lsn), &pages).await;
        let span = began..self.recorder.now();
        let read = read.map_err(client::Error::into_kind);
        let outcome = match &read {
            Ok(_) => Outcome::Done,
            Err(error @ Error::Damaged { .. }) => panic!("node {}: {error}", self.node),
            Err(error) => Outcome::Failed(error.to_string()),
        };
        let seen =
            read.map(|(head, contents)| (head.lsn, pages.into_iter().zip(contents).collect()));
        volume.record.lock().read(span.clone(), lsn, seen);
        self.recorder.note(self.node, Kind::Read, span, outcome);
    }

    /// Opens a feed. The result follows it until `writers_ended`, and then until it has all that
    /// was acknowledged.
    pub async fn subscribe(
        &self,
        volumes: Vec<Arc<Volume>>,
        writers_ended: CancellationToken,
    ) -> impl Future<Output = ()> + use<> {
        let (asked, detail) = match self.node % 2 {
            0 => (client::Detail::Changes, Detail::Changes),
            _ => (client::Detail::Pages, Detail::Pages),
        };
        let mut urls = self.urls.clone();
        urls.rotate_left(self.node);
        let follow = volumes.iter().fold(Follow::new(), |f, v| f.volume(&v.name, Some(Lsn::EMPTY)));
        let client = Client::new(&urls.join(",")).unwrap();
        let feed = client.follow(follow.detail(asked)).await.unwrap();
        follow_to_the_end(feed, detail, volumes, writers_ended)
    }
}

async fn follow_to_the_end(
    mut feed: Feed,
    detail: Detail,
    volumes: Vec<Arc<Volume>>,
    writers_ended: CancellationToken,
) {
    let mut seen: Vec<_> = volumes.iter().map(|_| Subscription::new(Lsn::EMPTY, detail)).collect();
    loop {
        let ended = writers_ended.is_cancelled();
        let has_all = |(v, s): (&Arc<Volume>, &Subscription)| s.cursor() >= *v.acknowledged.lock();
        if ended && volumes.iter().zip(&seen).all(has_all) {
            break;
        }
        let next = tokio::select! {
            next = feed.next() => next,
            () = writers_ended.cancelled(), if !ended => continue,
        };
        match next {
            Ok(event) => {
                let event = event.expect("a feed has no end");
                let index = volumes.iter().position(|v| v.name == event.volume.as_str());
                seen[index.unwrap()].deliver(checked(&event));
            }
            Err(error) => assert!(error.kind().is_transient(), "the feed ended: {error}"),
        }
    }
    for (volume, subscription) in volumes.iter().zip(seen) {
        volume.record.lock().feed(subscription, true);
    }
}

pub fn proposal(volume: &Volume, base: Lsn, writes: Vec<Write>) -> Proposal {
    Proposal {
        volume: volume.name.parse().unwrap(),
        id: CommitId::from_random(rand::random()),
        base: base.into(),
        reads: Some(Default::default()),
        changes: Changes::of(writes).unwrap(),
        resize: Resize::Fit,
        attributes: Default::default(),
    }
}

pub fn checked(event: &client::Event) -> Event<'_> {
    Event { head: event.head, id: &event.id, note: &event.note, writes: &event.writes }
}

fn acknowledge(volume: &Volume, lsn: Lsn) -> Outcome {
    let mut acknowledged = volume.acknowledged.lock();
    *acknowledged = lsn.max(*acknowledged);
    Outcome::Done
}
