//! The gRPC contract, through its generated client.

use std::time::Duration;

use fencepost_cluster::Options;
use fencepost_core::{Error, Lsn};
use fencepost_proto::fencepost_client::FencepostClient;
use fencepost_proto::{
    self as proto, answer::Kind as Answer, call::Kind as Call, error_of, finish,
};
use futures::{channel::mpsc, stream};
use tonic::{Code, Streaming, transport::Channel};

use crate::site::{BINARY, Site, pages};

on_both_stores!(
    a_streamed_commit_is_exported_and_followed_in_parts,
    a_bad_stream_commits_nothing,
    a_transaction_runs_again_after_a_conflict,
    a_bad_call_fails_alone,
    a_turn_ends_with_its_session,
    the_slowest_writer_finishes,
);

async fn client(site: &Site, node: usize) -> FencepostClient<Channel> {
    FencepostClient::connect(site.cluster.node(node).url()).await.unwrap()
}

fn whole(page: u32) -> proto::Write {
    proto::Write { page, offset: None, data: pages(&[page as u8]).into() }
}

fn commit(base: u64) -> proto::CommitRequest {
    proto::CommitRequest { volume: "v".into(), base, ..Default::default() }
}

fn part(first: bool, pages: impl IntoIterator<Item = u32>, end: bool) -> proto::CommitPart {
    let writes = pages.into_iter().map(whole).collect();
    proto::CommitPart { commit: first.then(|| commit(0)), writes, end }
}

pub fn begin(volume: &str, turn_ms: u32) -> Call {
    Call::Begin(proto::Begin {
        volume: volume.into(),
        pages: vec![0],
        turn_ms,
        ..Default::default()
    })
}

pub struct Session {
    calls: mpsc::UnboundedSender<proto::Calls>,
    pub answers: Streaming<proto::Answers>,
    number: u64,
    /// How long each attempt takes.
    pause: Duration,
}

impl Session {
    pub async fn open(mut client: FencepostClient<Channel>, token: &str) -> Self {
        let (calls, queued) = mpsc::unbounded();
        let answers = client.session(crate::access::bearing(token, queued)).await.unwrap();
        Self { calls, answers: answers.into_inner(), number: 0, pause: Duration::ZERO }
    }

    fn send(&mut self, kind: Option<Call>) {
        self.number += 1;
        let calls = vec![proto::Call { number: self.number, kind }];
        self.calls.unbounded_send(proto::Calls { calls }).unwrap();
    }

    pub async fn call(&mut self, kind: impl Into<Option<Call>>) -> Result<Answer, Error> {
        self.send(kind.into());
        let answer = self.answers.message().await.unwrap().unwrap().answers.remove(0);
        assert_eq!(answer.number, self.number);
        match answer.kind.unwrap() {
            Answer::Failure(failure) => Err(failure.into()),
            other => Ok(other),
        }
    }

    /// Finishes the attempt that the last call opened.
    pub async fn finish(&mut self, commit: proto::CommitRequest) -> Result<Answer, Error> {
        let (attempt, kind) = (self.number, Some(finish::Kind::Commit(commit)));
        self.call(Call::Finish(proto::Finish {
            built_on: None,
            retry_have: None,
            attempt,
            kind,
            retry_ms: 5000,
            retry_pages: vec![0],
        }))
        .await
    }

    /// Adds one to the first byte of page 0, and tells how many attempts that took.
    async fn increment(&mut self, mut answer: Answer) -> usize {
        let mut attempts = 0;
        while let Answer::Attempt(attempt) = answer {
            let data = vec![attempt.pages[0][0].wrapping_add(1)].into();
            let writes = vec![proto::Write { page: 0, offset: Some(0), data }];
            let reads = Some(proto::Reads { pages: (0..64).collect(), runs: Vec::new() });
            let sale =
                proto::CommitRequest { tip: attempt.tip, reads, writes, ..commit(attempt.base) };
            tokio::time::sleep(self.pause).await;
            answer = self.finish(sale).await.unwrap();
            attempts += 1;
            assert!(attempts < 1000, "the transaction starves");
        }
        attempts
    }
}

async fn a_streamed_commit_is_exported_and_followed_in_parts(site: Site) {
    let parts = (0..10).map(|n| part(n == 0, n * 300..(n + 1) * 300, n == 9));
    let saved = client(&site, 0).await.commit_stream(stream::iter(parts)).await.unwrap();
    assert_eq!(saved.into_inner().lsn, 1);
    let (mut reader, expected) = (client(&site, 1).await, Vec::from_iter((0..3000).map(whole)));

    let request = proto::HeadRequest { volume: "v".into(), ..Default::default() };
    let mut export = reader.export(request).await.unwrap().into_inner();
    let mut first = export.message().await.unwrap().unwrap();
    assert_eq!(first.state.unwrap().page_count, 3000);
    while let Some(next) = export.message().await.unwrap() {
        first.pages.extend(next.pages);
    }
    assert!(first.pages.iter().eq(expected.iter().map(|write| &write.data)));

    for detail in [proto::Detail::Changes, proto::Detail::Pages] {
        let cursors =
            vec![proto::Cursor { volume: "v".into(), after: Some(0), ..Default::default() }];
        let request = proto::FollowRequest {
            cursors: cursors.clone(),
            detail: detail.into(),
            ..Default::default()
        };
        let mut feed = reader.follow(request).await.unwrap().into_inner();
        assert_eq!(feed.message().await.unwrap().unwrap().started, cursors);
        let mut events: Vec<proto::Event> = Vec::new();
        while events.last().is_none_or(|event| event.more) {
            events.extend(feed.message().await.unwrap().unwrap().events);
        }
        assert!(events.iter().all(|event| event.head().unwrap().lsn == Lsn(1)));
        assert!(events.iter().flat_map(|event| &event.writes).eq(&expected));
    }
}

#[tokio::test]
async fn a_streamed_commit_keeps_only_its_writes() {
    let site = Site::with(Options::new(BINARY, 1)).await;
    let parts = (0..2000).map(|page| proto::CommitPart {
        commit: Some(proto::CommitRequest {
            writes: (0..page.min(1) * 50).map(whole).collect(),
            ..commit(0)
        }),
        writes: vec![proto::Write { page, offset: Some(0), data: vec![1].into() }],
        end: page == 1999,
    });
    client(&site, 0).await.commit_stream(stream::iter(parts)).await.unwrap();
    let status = format!("/proc/{}/status", site.cluster.node(0).process().pid());
    let status = std::fs::read_to_string(status).unwrap();
    let peak_kib = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
    assert!(peak_kib.parse::<u64>().unwrap() < 250 << 10, "{peak_kib} KiB for 400 MB of messages");
}

#[tokio::test]
async fn a_log_checks_its_cursor_at_the_head_too() {
    let site = Site::with(Options::new(BINARY, 1)).await;
    site.fill("v", 0, 0, 1).await;
    let checksum = vec![7; 16].into();
    let request = proto::LogRequest { volume: "v".into(), after: 1, limit: 1, checksum };
    let status = client(&site, 0).await.log(request).await.unwrap_err();
    assert!(matches!(error_of(&status), Some(Error::Diverged { .. })), "{status}");
}

async fn a_bad_stream_commits_nothing(site: Site) {
    let mut writer = client(&site, 0).await;
    for parts in [
        vec![],
        vec![part(false, [0], true)],
        vec![part(true, 0..600, false)],
        vec![part(true, [5], false), part(false, [4], true)],
        vec![part(true, 0..600, false), part(false, [599], true)],
    ] {
        let status = writer.commit_stream(stream::iter(parts)).await.unwrap_err();
        assert_eq!(status.code(), Code::InvalidArgument, "{status}");
        assert!(matches!(error_of(&status), Some(Error::Invalid(_))));
    }
    site.get(1, "v").await.refused(404, "no_such_volume");
}

async fn a_transaction_runs_again_after_a_conflict(site: Site) {
    site.fill("v", 0, 0, 10).await;
    let mut session = Session::open(client(&site, 1).await, "").await;
    let attempt = session.call(begin("v", 0)).await.unwrap();
    site.fill("v", 1, 0, 20).await;
    assert_eq!(session.increment(attempt).await, 2);
    assert_eq!(site.get(2, "v/pages/0?lsn=3").await.bytes()[..2], [21, 20]);
    let status = client(&site, 2).await.commit(commit(1)).await.unwrap_err();
    assert_eq!(
        (status.code(), error_of(&status)),
        (Code::Aborted, Some(Error::Conflict { head: Lsn(3) }))
    );
}

async fn a_bad_call_fails_alone(site: Site) {
    let mut session = Session::open(client(&site, 1).await, "").await;
    let read =
        |attempt, count| Call::AttemptRead(proto::AttemptRead { attempt, pages: vec![0; count] });
    session.call(begin("v", 0)).await.unwrap();
    assert_eq!(session.call(read(1, 513)).await.unwrap_err().code(), "too_large");
    session.call(read(1, 512)).await.unwrap();
    session.send(Some(Call::Abandon(1)));
    for call in [None, Some(read(1, 1)), Some(read(99, 1)), Some(begin("no good", 0))] {
        assert_eq!(session.call(call).await.unwrap_err().code(), "invalid");
    }
    session.call(begin("other", 0)).await.unwrap();
    assert_eq!(session.finish(commit(0)).await.unwrap_err().code(), "invalid");
    assert_eq!(
        session.call(Call::Commit(commit(0))).await,
        Ok(Answer::Commit(proto::CommitReply { lsn: 1 }))
    );
    session.calls.close_channel();
    assert_eq!(session.answers.message().await.unwrap(), None);
}

async fn a_turn_ends_with_its_session(site: Site) {
    site.fill("v", 0, 0, 1).await;
    for node in 0..3 {
        // Each would outlast the next one's deadline, if its turn were not given up.
        let mut session = Session::open(client(&site, node).await, "").await;
        session.call(begin("v", 30_000)).await.unwrap();
    }
    site.fill("v", 1, 0, 2).await;
}

/// One writer takes 50 ms over each attempt, while six others change its page without a pause.
async fn the_slowest_writer_finishes(site: Site) {
    site.fill("v", 0, 0, 0).await;
    let done = std::cell::Cell::new(false);
    let quick = futures::future::join_all((0..6).map(async |writer| {
        let (mut session, mut sales) =
            (Session::open(client(&site, writer % 3).await, "").await, 0u64);
        while !done.get() {
            let attempt = session.call(begin("v", 0)).await.unwrap();
            session.increment(attempt).await;
            sales += 1;
        }
        sales
    }));
    let slow = async {
        let mut session = Session::open(client(&site, 1).await, "").await;
        session.pause = Duration::from_millis(50);
        let attempt = session.call(begin("v", 0)).await.unwrap();
        let attempts = session.increment(attempt).await;
        done.set(true);
        attempts
    };
    let (sales, attempts) = tokio::join!(quick, slow);
    assert!(attempts <= 4, "{attempts} attempts");
    let sales = sales.into_iter().sum::<u64>() + 1;
    assert_eq!(site.get(0, "v").await.json()["head"], sales + 1);
    assert_eq!(site.get(0, "v/pages/0").await.bytes()[0], sales as u8);
}
