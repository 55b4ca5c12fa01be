//! Holds the bytes of one message of each kind, in `protocol-N.txt` for each version that is spoken.
//!
//! The file of a released version is never edited, but for a field that is `Added` at a line's end.
//! A new variant goes last in its enum, and into the file of a new version.

use std::{fmt::Debug, fs, path::Path as FilePath, sync::Arc, time::Duration};

use fencepost_core::{
    Attributes, Base, Bulk, Changes, Checksum, Commit, CommitId, Error, Head, Lane, Lsn, PageSet,
    Proposal, Resize, Shard, Tenure, Timestamp, Tip, VolumeName, Write,
};
use fencepost_wire::encoding::{decode, encode};
use fencepost_wire::segments::{Doubt, Extent, Index, ObjectId, Role, Segment, ShardHistory, Trim};
use fencepost_wire::{Demand, Epoch, Gate, Load, Terms, Versions, peers::*, requests::*};
use serde::{Serialize, de::DeserializeOwned};

// Neighbouring fields differ in value, so that a swap changes the bytes.
const TENURE: Tenure = Tenure { moves: 2, epoch: 3 };
const BOOKMARK: Bookmark = Bookmark { tenure: TENURE, began: Timestamp(9), place: 4 };
const EPOCH: Epoch = Epoch { number: 3, nonce: 9 };
const VERSIONS: Versions = Versions { oldest: 5, newest: 6 };
const TIME: Duration = Duration::new(1, 2);
const SUM: Checksum = Checksum([0xcc; 16]);

fn shop() -> VolumeName {
    "shop".parse().unwrap()
}

fn shard() -> Shard {
    Shard::all().nth(11).unwrap()
}

fn head(lsn: u64) -> Head {
    Head { lsn: Lsn(lsn), page_count: 8, checksum: SUM, time: Timestamp(9), deleted: false }
}

fn pages() -> PageSet {
    PageSet::from_iter([1, 2, 7])
}

fn excerpt() -> Excerpt {
    Excerpt { pages: pages(), after: head(3) }
}

fn id() -> CommitId {
    CommitId::from_random(1)
}

fn writes() -> Changes {
    Changes::of(vec![Write { page: 7, offset: 9, data: "sold".into() }]).unwrap()
}

fn proposal(changes: Changes, resize: Resize) -> Arc<Proposal> {
    let tip = Some(Tip { tenure: TENURE, turn: 5, position: 6 });
    let base = Base { lsn: Lsn(4), tip, checksum: Some(SUM) };
    let (reads, attributes) = (Some(pages()), Attributes::with_note("till"));
    Arc::new(Proposal { volume: shop(), id: id(), base, reads, changes, resize, attributes })
}

fn commit() -> Arc<Commit> {
    let (attributes, changes) = (Attributes::with_note("till"), writes());
    Arc::new(Commit {
        head: head(5),
        page_count_before: 6,
        id: id(),
        digest: 7,
        attributes,
        changes,
    })
}

fn history() -> Arc<ShardHistory> {
    let object = ObjectId { shard: shard(), tenure: TENURE, nonce: 4, role: Role::Young };
    let extent = |offset| Extent { object, offset, len: 9 };
    let segment = Segment {
        level: 1,
        time: Timestamp(2),
        weight_bytes: 3,
        index: Index::Root(extent(4)),
        has_cuts: true,
        heads: extent(5),
        ledger: Some(extent(6)),
        trim: Some(Trim { before: Timestamp(7), held: false }),
    };
    let (quarantine, doubt) = (vec![extent(8)], Some(Doubt::Lost(object)));
    Arc::new(ShardHistory { segments: vec![segment], merges: Vec::new(), quarantine, doubt })
}

fn report() -> Arc<Report> {
    let load = Load {
        commits_per_s: 1.0,
        shards: vec![(shard(), Demand { commits: 3.0, packets: 4.0, bytes: 5.0 })],
        is_full: true,
        late_trips_share: 0.25,
        volumes: 7,
        hottest: vec![(shop(), 8.0)],
        uncompacted_bytes: 9,
    };
    Arc::new(Report {
        versions: VERSIONS,
        epoch: EPOCH,
        counter: 4,
        sequencer: "a".into(),
        standby: Some("b".into()),
        deputies: vec!["c".into()],
        witnesses: vec!["d".into()],
        members: 5,
        members_digest: 6,
        serving: vec![shard()],
        claims: vec![Placement { shard: shard(), moves: 2, lane: Lane(1) }],
        load,
        is_rationing: false,
        damaged: Default::default(),
        fullest: Default::default(),
    })
}

fn openings() -> Vec<Opening> {
    let hello = Hello {
        versions: VERSIONS,
        lane: Lane(1),
        from: "a".into(),
        path: Path::Tunnel,
        zone: Default::default(),
    };
    vec![
        Opening::Link(hello),
        Opening::Commits(shop(), Lsn(4)),
        Opening::Tunnel("b".into(), "hi".into()),
    ]
}

fn calls() -> Vec<Call> {
    vec![
        Call::Testify(Lane(1)),
        Call::Open(Lane(1)),
        Call::Order(Lane(1), Order::HandOver("a".into())),
        Call::Receive(Lane(1)),
        Call::History("hi".into()),
        Call::Pages(shop(), Lsn(4), vec![1, 7]),
        Call::Ping,
        Call::IsBanned(id()),
        Call::Rows { volume: shop(), commits: vec![(Lsn(4), SUM)], may_decode: true },
    ]
}

fn orders() -> Vec<Order> {
    vec![
        Order::Give { moves: vec![(shard(), Lane(1))], homes: [(Lane(1), "a".into())].into() },
        Order::Expect { from: Lane(1), shards: vec![(shard(), 2, history())] },
        Order::Adopt { from: Lane(1), shard: shard(), moves: 2 },
        Order::HandOver("a".into()),
        Order::Spare(shard(), 4),
    ]
}

fn to_lane() -> Vec<ToLane> {
    let presence =
        Presence { sequences: true, lanes: 2, plans: false, isolated: true, late_percent: 3 };
    vec![
        ToLane::Request(Request::Prove),
        ToLane::Ping,
        ToLane::Presence(presence),
        ToLane::Members,
        ToLane::Order(Order::HandOver("a".into())),
        ToLane::Time(Time { elapsed: TIME, machine: Some(3), round: Some(4) }),
    ]
}

fn from_lane() -> Vec<FromLane> {
    let list = vec![Member { address: "a".into(), sequences: true }];
    vec![
        FromLane::Reply(Reply::Pong),
        FromLane::Report(report()),
        FromLane::Members(Members { digest: 6, list, zones: Default::default() }),
        FromLane::Made(Some(vec![shop()])),
        FromLane::Opened(vec![(Lane(1), "a".into())]),
        FromLane::Goodbye(Some("a".into())),
        FromLane::TellTime(4),
        FromLane::Trimmed(shard()),
    ]
}

fn requests() -> Vec<Request> {
    vec![
        Request::Ask(1, Question::Head(shop())),
        Request::Follow(shop(), Some(Lsn(4))),
        Request::Unfollow(shop()),
        Request::Complain(shop()),
        Request::Widen(shop(), 5, excerpt(), TIME),
        Request::Renew(shop(), 5),
        Request::Release(shop(), 5),
        Request::Prove,
        Request::Received(Receipt { bytes: 300, held: TIME }),
        Request::Offered(vec![(shop(), 2)]),
        Request::WantRows(shop()),
    ]
}

fn questions() -> Vec<Question> {
    let upload =
        Bulk { tenure: TENURE, nonce: 4, pages: pages(), content: SUM, layout: "hi".into() };
    let locate =
        Locate { volume: shop(), after: Lsn(3), upto: Lsn(4), pages: Some(pages()), fresh: true };
    let (sale, peek) = (proposal(writes(), Resize::Fit), Some(head(4)));
    vec![
        Question::Commit { proposal: sale, only_copy: true, place: Some(2), peek },
        Question::Confirm(proposal(Changes::Bulk(upload.into()), Resize::To(9))),
        Question::Head(shop()),
        Question::HeadPast(shop(), Timestamp(9)),
        Question::Heads(shard(), vec![shop()]),
        Question::List {
            shard: shard(),
            prefix: "a".into(),
            after: "b".into(),
            limit: 2,
            deleted: true,
        },
        Question::Locate(locate.clone()),
        Question::Pull(locate),
        Question::Turn(
            shop(),
            pages(),
            TurnTerms { id: 5, lapse: TIME, run: 2 * TIME, excerpt: Some(excerpt()) },
        ),
        Question::Peek(shop(), excerpt()),
        Question::Queued(shop(), Lsn(3), head(4)),
        Question::Tenure(shard()),
        Question::Writers(shop()),
        Question::Homes { volume: shop(), seats: 4, only_in: Some(TENURE), late_percent: Some(5) },
        Question::Recall { volume: shop(), id: id(), tenure: TENURE, until: Lsn(4) },
        Question::Activity(shop()),
        Question::Reserve(shop(), 5),
        Question::Keep(shop(), 5),
        Question::ReservedTurn(shop(), TurnTerms { id: 5, lapse: TIME, run: TIME, excerpt: None }),
        Question::News { shard: shard(), prefix: "a".into(), after: Some(BOOKMARK) },
        Question::Lease(shop(), 5, Duration::ZERO),
    ]
}

fn answers() -> Vec<Answer> {
    let (queued, excerpt) = (vec![commit()], Some(excerpt()));
    let (history, commits) = (history(), queued.clone());
    vec![
        Answer::Saved(Lsn(4)),
        Answer::Stale,
        Answer::NotHere,
        Answer::Head(head(4)),
        Answer::Listed(vec![(shop(), head(4))]),
        Answer::Located(Located { history, compacted: Lsn(4), commits, through: Lsn(5) }),
        Answer::Turn(Grant {
            volume: shop(),
            tenure: TENURE,
            head: head(4),
            tip: head(5),
            queued,
            excerpt,
        }),
        Answer::Queued(vec![commit()]),
        Answer::Tenure(TENURE),
        Answer::Writers(vec!["a".into()]),
        Answer::Homes(vec!["a".into()], TENURE, head(4)),
        Answer::Recalled { tenure: TENURE, durable: Lsn(4), tip: Lsn(5) },
        Answer::Activity(fencepost_wire::Activity {
            homes: vec!["a".into()],
            writers: vec!["b".into()],
            turn_holders: vec!["c".into()],
            waiting: 4,
            waiting_nodes: fencepost_wire::encoding::Added(vec!["d".into()]),
        }),
        Answer::Reserved(fencepost_wire::requests::Reserved {
            durable: Lsn(4),
            tip: Lsn(5),
            is_wanted: true,
        }),
        Answer::News(BOOKMARK, Some(vec![(shop(), head(4))])),
        Answer::Lease(TIME),
    ]
}

fn replies() -> Vec<Reply> {
    let heavy = vec![(shop(), Gate { wait: TIME, speed: 0.5, share: 0.25 })];
    vec![
        Reply::Answer(1, Ok(Answer::Stale)),
        Reply::Following(shop(), head(4), Lsn(5)),
        Reply::Commit(shop(), commit()),
        Reply::Durable(shop()),
        Reply::Relay(shop(), "a".into()),
        Reply::Fresh(vec![(shop(), Lsn(4))]),
        Reply::Terms(Terms { heavy, light: Gate::OPEN }.into(), TIME),
        Reply::Pong,
        Reply::Diverged(shop()),
        Reply::Condemned(shop()),
        Reply::Stamped { question: 3, head: head(5), page_count_before: 6 },
        Reply::RowsWanted(shop()),
    ]
}

fn errors() -> Vec<Error> {
    let (why, lsn, head) = (|| String::from("why"), Lsn(3), Lsn(4));
    vec![
        Error::Invalid(why()),
        Error::TooLarge(why()),
        Error::Unauthenticated(why()),
        Error::Forbidden(why()),
        Error::NoSuchVolume { volume: shop(), head },
        Error::NoSuchPage { page: 9, page_count: 8 },
        Error::NoSuchLsn { lsn, head },
        Error::Conflict { head },
        Error::Identical { head, lsn },
        Error::Diverged { volume: shop(), lsn },
        Error::Expired { oldest: lsn },
        Error::ExpiredIn { volume: shop(), oldest: lsn },
        Error::Overloaded(why()),
        Error::Unavailable(why()),
        Error::OutcomeUnknown { id: id() },
        Error::Damaged { object: "key".into(), reason: why() },
        Error::NotADatabase(why()),
        Error::MalformedDatabase(why()),
        Error::Unconfirmed(why()),
    ]
}

/// A line for each sample. There must be one of each variant, in order, and each must read back.
fn lines<T: Serialize + DeserializeOwned + Debug>(kind: &str, samples: &[T]) -> Vec<String> {
    // A variant that exists would decode, or run out of bytes.
    let next = postcard::from_bytes::<T>(&[samples.len() as u8]).err();
    assert_eq!(next, Some(postcard::Error::SerdeDeCustom), "a variant of {kind} has no sample");
    let line = |(tag, sample): (usize, &T)| {
        let (bytes, text) = (encode(sample), format!("{sample:?}"));
        assert_eq!(usize::from(bytes[0]), tag, "{text}");
        assert_eq!(format!("{:?}", decode::<T>(&bytes).unwrap()), text);
        let variant = text.split(['(', ' ']).next().unwrap();
        format!("{kind}::{variant} {}", hex(&bytes))
    };
    samples.iter().enumerate().map(line).collect()
}

fn hex(bytes: &[u8]) -> String {
    Vec::from_iter(bytes.iter().map(|byte| format!("{byte:02x}"))).concat()
}

/// The other forms of changes are in the questions.
fn attached() -> String {
    let mut sale = Arc::unwrap_or_clone(proposal(writes(), Resize::Fit));
    sale.attach_rows(&commit(), b"rows");
    format!("Changes::Attached {}", hex(&encode(&sale.changes)))
}

fn fork() -> String {
    let fork = Changes::Fork(Box::new((shop(), head(4)).into()));
    format!("Changes::Fork {}", hex(&encode(&fork)))
}

#[test]
fn each_kind_of_message_keeps_its_bytes() {
    let testimonies = [Testimony::Hears(EPOCH, "a".into()), Testimony::Taking, Testimony::Deaf];
    let written = [
        lines("Opening", &openings()),
        lines("Path", &[Path::Local, Path::Direct, Path::Tunnel, Path::Inbox]),
        lines("Call", &calls()),
        lines("Testimony", &testimonies),
        lines("Order", &orders()),
        lines("ToLane", &to_lane()),
        lines("FromLane", &from_lane()),
        lines("Request", &requests()),
        lines("Question", &questions()),
        lines("Resize", &[Resize::Fit, Resize::To(9), Resize::Delete]),
        vec![attached(), fork()],
        lines("Answer", &answers()),
        lines("Reply", &replies()),
        lines("Error", &errors()),
    ]
    .concat();
    let Versions { oldest, newest } = Versions::SPOKEN;
    for version in oldest..=newest {
        let name = format!("tests/protocol-{version}.txt");
        let held =
            fs::read_to_string(FilePath::new(env!("CARGO_MANIFEST_DIR")).join(&name)).unwrap();
        let lost =
            Vec::from_iter(held.lines().filter(|line| !written.iter().any(|ours| ours == line)));
        assert!(lost.is_empty(), "these messages of {name} have changed:\n{}", lost.join("\n"));
        if version == newest {
            let mut new = written.clone();
            new.retain(|ours| !held.lines().any(|line| line == ours));
            assert!(new.is_empty(), "these messages are not in {name}:\n{}", new.join("\n"));
        }
    }
}
