//! A bucket of each format opens whole, and one from a later release is refused.
//!
//! Never write the fixture of a released format again: if a test here fails, users' buckets would
//! not open.

use std::{fmt::Display, fs, path::PathBuf};

use fencepost::{At, Client, Detail, ErrorKind, Event, Follow, Lsn};
use fencepost_bucket::Condition;
use fencepost_bucket::envelope::{FORMAT_VERSION, checksum, version};
use fencepost_cluster::Disk;
use fencepost_log::Slot;
use futures::{TryStreamExt, future::join_all};
use serde_json::json;

use super::waiting::{PATIENCE, eventually};
use super::*;

const VERIFY: &str = "fencepost verify --store $STORE";
/// The oldest LSN of the volume `aged`, and the cursor of the consumer `audit` in it.
const OLDEST: Lsn = Lsn(7);

pub fn fixture(format: impl Display) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/format-{format}"))
}

/// A store that holds a fixture, and no node. `alter` sees each object on its way there.
pub async fn planted(format: impl Display, alter: impl Fn(&str, &mut [u8])) -> Shell {
    let shell = Shell::on(Options::new(BINARY, 0)).await;
    let (store, bucket) = (shell.store(), fixture(format).join("bucket"));
    let entries = walkdir::WalkDir::new(&bucket).into_iter().map(Result::unwrap);
    for file in entries.filter(|entry| entry.file_type().is_file()) {
        let key = file.path().strip_prefix(&bucket).unwrap().to_str().unwrap();
        let mut bytes = fs::read(file.path()).unwrap();
        alter(key, &mut bytes);
        store.create(key, bytes.into()).await.unwrap();
    }
    shell
}

pub async fn start_node(shell: &mut Shell) -> Client {
    let node = shell.cluster.spawn_node(&[]).unwrap();
    shell.cluster.wait_for(node).await.unwrap();
    Client::new(&shell.cluster.node(node).url()).unwrap()
}

/// Each volume's commits, as their writer recorded them.
pub fn histories(format: u16) -> Vec<Vec<Value>> {
    let lines = fs::read_to_string(fixture(format).join("commits.jsonl")).unwrap();
    let mut commits: Vec<Value> = lines.lines().map(|line| line.parse().unwrap()).collect();
    if format < 5 {
        commits.iter_mut().for_each(|commit| commit["author"] = Value::Null);
    }
    commits.chunk_by(|a, b| a["volume"] == b["volume"]).map(Vec::from).collect()
}

fn sum(bytes: &[u8]) -> String {
    format!("{:016x}", checksum(bytes))
}

/// The volume `wide` has written only a few pages, on both sides of 4 GiB.
fn first_page(volume: &str) -> u32 {
    if volume == "wide" { (1 << 20) - 4 } else { 0 }
}

async fn pages_at(client: &Client, volume: &str, lsn: Lsn) -> Vec<u8> {
    let snapshot = client.snapshot(volume, At::Lsn(lsn)).await.unwrap();
    let pages = match first_page(volume) {
        0 => snapshot.export().try_concat().await,
        first => snapshot.read_many(&Vec::from_iter(first..snapshot.page_count())).await,
    };
    pages.unwrap().concat()
}

async fn assert_history(client: &Client, history: &[Value]) {
    let volume = history[0]["volume"].as_str().unwrap();
    // Of the oldest LSN after retention, the state is kept and the commit is not.
    let (after, commits) = match volume {
        "aged" => {
            assert_eq!(sum(&pages_at(client, volume, OLDEST).await), history[0]["pages"]);
            let gone = client.snapshot(volume, At::Lsn(OLDEST.previous())).await.err().unwrap();
            assert_eq!(*gone.kind(), ErrorKind::Expired { oldest: OLDEST });
            (OLDEST, &history[1..])
        }
        _ => (Lsn::EMPTY, history),
    };
    let follow = Follow::new().volume(volume, Some(after)).detail(Detail::Changes);
    let mut feed = client.follow(follow).await.unwrap();
    for expected in commits {
        let mut writes = Vec::new();
        let Event { head, id, note, author, .. } = loop {
            let part = feed.next().await.unwrap().unwrap();
            writes.extend(part.writes.iter().map(|w| json!([w.page, w.offset, sum(&w.data)])));
            if !part.more {
                break part;
            }
        };
        let found = json!({
            "volume": volume,
            "lsn": head.lsn,
            "id": id,
            "note": note,
            "author": author,
            "time": head.time.0,
            "checksum": head.checksum.to_string(),
            "deleted": head.deleted,
            "page_count": head.page_count,
            "writes": writes,
            "pages": sum(&pages_at(client, volume, head.lsn).await),
        });
        assert_eq!(found, *expected);
    }
}

pub async fn assert_histories(client: &Client, histories: &[Vec<Value>]) {
    let all = join_all(histories.iter().map(|history| assert_history(client, history)));
    tokio::time::timeout(2 * PATIENCE, all).await.expect("a feed stops short");
}

#[tokio::test]
async fn a_bucket_of_format_1_opens_whole_and_takes_commits() {
    opens_whole_and_takes_commits(1).await;
}

#[tokio::test]
async fn a_bucket_of_format_2_opens_whole_and_takes_commits() {
    opens_whole_and_takes_commits(2).await;
}

#[tokio::test]
async fn a_bucket_of_format_3_opens_whole_and_takes_commits() {
    opens_whole_and_takes_commits(3).await;
}

#[tokio::test]
async fn a_bucket_of_format_4_opens_whole_and_takes_commits() {
    opens_whole_and_takes_commits(4).await;
}

#[tokio::test]
async fn a_bucket_of_format_5_opens_whole_and_takes_commits() {
    opens_whole_and_takes_commits(5).await;
}

#[tokio::test]
async fn a_bucket_of_format_6_opens_whole_and_takes_commits() {
    opens_whole_and_takes_commits(6).await;
}

/// Retention now copies such an upload's pages in, so only earlier formats have one.
#[tokio::test]
async fn verify_finds_an_expired_commits_upload_that_ends_early_at_a_frame() {
    let (shell, key) = (planted(4, |_, _| {}).await, "shards/26/0-1-37abcab73f835c5c.upload0");
    let store = shell.store();
    let whole = store.get(key).await.unwrap().unwrap();
    let first_frame = u32::from_le_bytes(whole.bytes[3..7].try_into().unwrap()) as usize;
    store.put(key, whole.bytes.slice(..first_frame), Condition::Is(whole.version)).await.unwrap();
    let report = shell.ok(&format!("! {VERIFY} 2>&1"));
    assert!(report.contains(&format!("{key} is damaged: it is cut short")), "{report}");
}

/// The binary of 0.2 wrote this bucket, and printed these events. It has sales, an import, a restore
/// and an import with a note of its own, once in a segment and once in slots.
#[tokio::test]
async fn the_rows_of_format_2_keep_their_origins_beside_new_commits() {
    let mut shell = planted("2-rows", |_, _| {}).await;
    shell.ok(VERIFY);
    start_node(&mut shell).await;
    let printed = fs::read_to_string(fixture("2-rows").join("events.jsonl")).unwrap();
    let old: Vec<Value> = printed.lines().map(|line| line.parse().unwrap()).collect();
    shell.ok("fencepost export shop file && fencepost import shop file");
    shell.ok("fencepost restore shop --lsn 3");
    shell.ok("printf 0 > byte && fencepost write shop 0 byte --offset 71 --note import");
    shell.ok("fencepost sql shop 'ALTER TABLE sales ADD price'");
    shell.cluster.restart_all(Disk::Empty).await.unwrap();
    let events = shell.json("fencepost follow shop --rows --after 0 --limit 18");
    assert_eq!(events[..14], old);
    let origins = Vec::from_iter(events[14..].iter().map(|event| event["origin"].as_str()));
    assert_eq!(origins, [Some("import"), Some("restore"), None, Some("migration")]);
}

async fn opens_whole_and_takes_commits(format: u16) {
    let (mut shell, histories) = (planted(format, |_, _| {}).await, histories(format));
    let report = shell.json(VERIFY).remove(0);
    assert!(report["lanes"].as_u64() > Some(1) && report["slots"].as_u64() > Some(1), "{report}");
    let volumes = report["volumes"].as_array().unwrap();
    let count = match format {
        ..5 => 5,
        5 => 7,
        _ => 18,
    };
    assert_eq!((volumes.len(), histories.len()), (count, count));
    for last in histories.iter().filter_map(|history| history.last()) {
        let found = volumes.iter().find(|volume| volume["name"] == last["volume"]).unwrap();
        assert_eq!((&found["head"], &found["checksum"]), (&last["lsn"], &last["checksum"]));
    }
    let retention = shell.ok("fencepost retention --store $STORE");
    assert!(retention.contains("kept for 365000d"));
    assert_eq!(retention.contains("fork-"), format >= 5, "{retention}");

    let client = start_node(&mut shell).await;
    assert_histories(&client, &histories).await;
    assert_eq!(client.consumer("audit").await.unwrap().unwrap().positions[0].after, OLDEST);
    if format >= 5 {
        // By its witness, nodes know that this bucket is a copy.
        let refusal = client.follow(Follow::new().consumer("audit")).await.err().unwrap();
        assert!(matches!(refusal.kind(), ErrorKind::Unconfirmed { .. }), "{refusal}");
        shell.ok("fencepost consumers --confirm-all");
    }
    let resumed = client.follow(Follow::new().consumer("audit")).await.unwrap();
    assert!(resumed.cursors().any(|(volume, after)| (volume.as_str(), after) == ("aged", OLDEST)));
    if format >= 6 {
        // These cursors are in a spill, but for the one that has moved since.
        let positions = client.consumer("chain").await.unwrap().unwrap().positions;
        let cursors = Vec::from_iter(positions.iter().map(|it| it.after.0));
        assert_eq!(cursors, [2, 1, 1, 1, 1, 1, 1, 1, 1, 1]);
    }

    let mut written = Vec::new();
    for last in histories.iter().filter_map(|history| history.last()) {
        let (volume, base) = (last["volume"].as_str().unwrap(), last["lsn"].as_u64().unwrap());
        let mut pages = pages_at(&client, volume, Lsn(base)).await;
        pages.resize(pages.len().max(fencepost::PAGE_BYTES), 0);
        pages[..3].copy_from_slice(b"new");
        let commit = fencepost::Commit::new(volume, Lsn(base)).unwrap();
        let commit = commit.patch(first_page(volume), 0, "new");
        assert_eq!(client.commit(commit).await.unwrap(), Lsn(base + 1));
        written.push((volume, Lsn(base + 1), pages));
    }
    // Once the inherited slots are gone, old and new commits lie in segments together.
    let (store, inherited) = (shell.store(), fixture(format).join("bucket"));
    let is_old =
        |key: &str| fs::read(inherited.join(key)).is_ok_and(|b| Slot::holds_commits(key, &b));
    eventually("the inherited slots are compacted", async || {
        !store.list("lanes/").await.unwrap().iter().any(|listed| is_old(&listed.key))
    })
    .await;
    shell.cluster.restart_all(Disk::Empty).await.unwrap();
    assert_histories(&client, &histories).await;
    for (volume, lsn, pages) in written {
        assert!(pages_at(&client, volume, lsn).await == pages, "{volume}");
    }
    shell.cluster.stop_nodes().await;
    shell.ok(VERIFY);
}

#[tokio::test]
async fn no_command_writes_what_the_nodes_of_an_old_release_cannot_read() {
    let shell = planted(4, |_, _| {}).await;
    let before = shell.store().list("").await.unwrap();
    for command in [
        "token --all",
        "token --revoke-subject ann",
        "token --rotate --overlap 30d",
        "token --retire",
        "retention 90d",
        "lanes --min-lanes 2",
        "upgrade --finish",
    ] {
        shell.fails(&format!("fencepost {command} --store $STORE"), "release 0.4 or earlier");
    }
    assert_eq!(shell.store().list("").await.unwrap(), before);
}

/// The commands of old releases look only at the identity's version.
#[tokio::test]
async fn a_bucket_that_new_nodes_have_taken_over_is_closed_to_old_commands() {
    let mut shell = planted(4, |_, _| {}).await;
    let store = shell.store();
    let stored = async || version("identity", &store.get("identity").await.unwrap().unwrap().bytes);
    assert_eq!(stored().await, Ok(4));
    start_node(&mut shell).await;
    assert_eq!(stored().await, Ok(5));
    assert!(shell.ok("fencepost upgrade --finish --store $STORE").contains("side by side"));
    assert_eq!(stored().await, Ok(FORMAT_VERSION));
}

/// Raises the version of a small object, or of each frame of a segment, and mends the checksums.
fn make_newer(key: &str, mut bytes: &mut [u8]) {
    while !bytes.is_empty() {
        let (version_at, len) = match key.starts_with("shards/") {
            true => (1, u32::from_le_bytes(bytes[3..7].try_into().unwrap()) as usize),
            false => (4, bytes.len()),
        };
        let (whole, rest) = bytes.split_at_mut(len);
        let (covered, sum) = whole.split_last_chunk_mut().unwrap();
        covered[version_at..][..2].copy_from_slice(&(FORMAT_VERSION + 1).to_le_bytes());
        (*sum, bytes) = (checksum(covered).to_le_bytes(), rest);
    }
}

/// The fixture with the chosen objects in a later format, and the message that `verify` gives.
async fn with_newer(chosen: impl Fn(&str, &[u8]) -> bool) -> (Shell, String) {
    let alter = |key: &str, bytes: &mut [u8]| {
        if chosen(key, bytes) {
            make_newer(key, bytes);
        }
    };
    let (shell, version) = (planted(4, alter).await, FORMAT_VERSION + 1);
    let cause = format!(
        "has format version {version}, and this release reads up to {FORMAT_VERSION}; upgrade"
    );
    shell.fails(VERIFY, &cause);
    (shell, cause)
}

#[tokio::test]
async fn a_node_and_verify_refuse_a_bucket_of_a_newer_format() {
    for key in ["identity", "lanes/00/manifest"] {
        let (mut shell, cause) = with_newer(|each, _| each == key).await;
        let node = shell.cluster.spawn_node(&[]).unwrap();
        let process = shell.cluster.node(node).process();
        assert!(!process.wait(PATIENCE).await.unwrap().success());
        assert!(process.log().contains(&format!("{key} {cause}")), "{}", process.log());
    }
}

#[tokio::test]
async fn a_node_tells_its_clients_of_a_lane_that_a_newer_release_has_taken() {
    let is_chosen = |key: &str, _: &[u8]| key.ends_with("manifest") && key != "lanes/00/manifest";
    let (mut shell, cause) = with_newer(is_chosen).await;
    start_node(&mut shell).await;
    shell.fails("fencepost volumes --timeout 10", &cause);
}

#[tokio::test]
async fn a_newer_segment_or_slot_is_logged_and_not_read() {
    let is_segment = |key: &str, _: &[u8]| key.starts_with("shards/");
    for chosen in [is_segment, Slot::holds_commits] {
        let (mut shell, cause) = with_newer(chosen).await;
        start_node(&mut shell).await;
        let process = shell.cluster.node(0).process();
        eventually("the log names the cause", async || process.log().contains(&cause)).await;
        shell.fails("fencepost read shop-1 0 --lsn 1 --timeout 1", "");
    }
}
