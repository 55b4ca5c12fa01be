//! Copies of a bucket, and buckets that are put together from objects of different times.

use std::collections::BTreeMap;

use bytes::Bytes;
use fencepost_bucket::Condition;
use fencepost_cluster::Disk;

use super::{waiting::eventually, *};

const VERIFY: &str = "fencepost verify --store $STORE";
const MANIFEST: &str = "lanes/00/manifest";

pub type Objects = BTreeMap<String, Bytes>;

impl Shell {
    pub async fn objects(&self) -> Objects {
        let (store, mut objects) = (self.store(), Objects::new());
        for listed in store.list("").await.unwrap() {
            let found = store.get(&listed.key).await.unwrap();
            objects.extend(found.map(|object| (listed.key, object.bytes)));
        }
        objects
    }

    /// Writes as a copying tool does, which deletes nothing.
    pub async fn overwrite(&self, objects: &Objects) {
        let store = self.store();
        for (key, bytes) in objects {
            let found = store.get(key).await.unwrap();
            let condition = found.map_or(Condition::Absent, |found| Condition::Is(found.version));
            store.put(key, bytes.clone(), condition).await.unwrap();
        }
    }

    pub async fn remove(&self, prefix: &str) {
        let keys = self.objects().await.into_keys().filter(|key| key.starts_with(prefix));
        self.store().delete(&Vec::from_iter(keys)).await.unwrap();
    }

    pub fn sell(&self, times: usize) {
        self.ok(&"printf sold | fencepost write shop 0 - --offset 0\n".repeat(times));
    }

    pub fn head(&self) -> u64 {
        self.json("fencepost head shop")[0]["head"].as_u64().unwrap()
    }

    async fn restart(&mut self) {
        self.cluster.restart_all(Disk::Empty).await.unwrap();
    }

    /// `verify` and a node both name `cause`, and the node leaves the lanes and shards as they are.
    async fn is_refused(&mut self, cause: &str) {
        let data = |objects: Objects| {
            // A node may first ring the sequencer that the manifest names.
            let is_slot = |key: &String| key.starts_with("lanes/") && key.split('/').count() <= 4;
            let is_data = |key: &String| is_slot(key) || key.starts_with("shards/");
            Objects::from_iter(objects.into_iter().filter(|(key, _)| is_data(key)))
        };
        let before = data(self.objects().await);
        assert!(self.fails(VERIFY, cause).contains("do not put back an older manifest alone"));
        self.restart().await;
        self.fails("fencepost head shop", cause);
        self.cluster.stop_nodes().await;
        assert!(data(self.objects().await) == before, "the node has changed the bucket");
    }
}

#[tokio::test]
async fn a_node_on_a_copy_stays_apart_from_the_original() {
    let original = Shell::new().await;
    original.sell(1);
    let mut copy = Shell::at(Cluster::start_store(Options::new(BINARY, 0)).await.unwrap());
    copy.overwrite(&original.objects().await).await;
    original.sell(2);
    copy.cluster.spawn_node(&[]).unwrap();
    copy.cluster.wait_for_all().await.unwrap();

    assert_eq!(copy.head(), 1);
    copy.sell(1);
    assert_eq!([original.head(), copy.head()], [3, 2]);
    assert!(copy.cluster.node(0).process().log().contains("different copies of one store"));
    original.cluster.stop_nodes().await;
    assert!(original.objects().await.keys().all(|key| !key.starts_with("nodes/")));
}

#[tokio::test]
async fn an_older_manifest_is_refused_until_the_last_one_is_back() {
    let mut shell = Shell::new().await;
    shell.sell(1);
    shell.cluster.stop_nodes().await;
    let manifest = |all: Objects| Objects::from([(MANIFEST.into(), all[MANIFEST].clone())]);
    let backup = manifest(shell.objects().await);
    shell.restart().await;
    shell.sell(2);
    shell.cluster.stop_nodes().await;
    let last = manifest(shell.objects().await);

    // As once the slots have been collected.
    shell.remove("lanes/00/00000002").await;
    shell.overwrite(&backup).await;
    shell.is_refused("it has LSN 3 of shop, but the manifests lead only to LSN 1").await;
    shell.overwrite(&last).await;
    shell.ok(VERIFY);
    shell.restart().await;
    assert_eq!(shell.head(), 3);
}

#[tokio::test]
async fn segments_without_lanes_are_not_taken_for_a_new_cluster() {
    let mut shell = Shell::new().await;
    shell.sell(1);
    shell.cluster.stop_nodes().await;
    shell.remove("lanes/").await;
    shell.is_refused("lanes/00/manifest is damaged: it is missing, though there is shards/").await;
    shell.remove("shards/").await;
    shell.fails(VERIFY, "no node has taken a lane");
}

#[tokio::test]
async fn a_shard_that_two_lanes_hold_is_refused() {
    let mut shell = Shell::on(Options::new(BINARY, 2)).await;
    shell.sell(1);
    shell.cluster.stop_nodes().await;
    let copy = shell.objects().await;
    shell.restart().await;
    shell.ok("fencepost lanes --store $STORE --min-lanes 2");
    eventually("a second lane has shards", async || {
        let lanes = shell.json("fencepost status").remove(0)["lanes"].take();
        lanes[1]["shards"].as_u64() > Some(0)
    })
    .await;
    shell.cluster.stop_nodes().await;
    shell.ok(VERIFY);

    shell.remove("lanes/00/").await;
    shell.overwrite(&copy).await;
    shell.is_refused("lanes/01/manifest has a later claim").await;
    shell.fails(VERIFY, "each lane that the copy lacks is left over: delete its folder");
    shell.remove("lanes/01/").await;
    shell.ok(VERIFY);
    shell.remove("").await;
    shell.overwrite(&copy).await;
    shell.ok(VERIFY);
}

#[tokio::test]
async fn a_missing_identity_is_not_replaced() {
    let mut shell = Shell::new().await;
    shell.sell(1);
    shell.cluster.stop_nodes().await;
    shell.remove("identity").await;
    shell.fails(VERIFY, "identity is damaged: it is missing");
    let why = shell.cluster.restart_all(Disk::Old).await.unwrap_err().to_string();
    assert!(why.contains("it is missing, though there is lanes/"), "{why}");
    assert!(!shell.objects().await.contains_key("identity"));
}

#[tokio::test]
async fn a_stopped_cluster_has_no_commits_only_in_slots() {
    let mut shell = Shell::new().await;
    shell.sell(3);
    shell.cluster.stop_nodes().await;
    shell.remove("lanes/00/00000001").await;
    shell.restart().await;
    assert_eq!(shell.head(), 3);
}

#[tokio::test]
async fn a_consumer_that_is_past_the_head_does_not_look_up_to_date() {
    let mut shell = Shell::new().await;
    shell.sell(1);
    shell.cluster.stop_nodes().await;
    let copy = shell.objects().await;
    shell.restart().await;
    shell.sell(1);
    shell.ok("fencepost follow shop --consumer audit --limit 2 --exec cat");
    shell.cluster.stop_nodes().await;
    shell.remove("lanes/").await;
    shell.remove("shards/").await;
    shell.overwrite(&copy).await;
    shell.restart().await;
    shell.ok("fencepost consumers --confirm-all");
    shell.ok("fencepost consumers | grep diverged && fencepost consumers audit | grep diverged");
    let shown = shell.json("fencepost consumers").remove(0);
    assert_eq!(shown["consumers"][0]["positions"][0]["diverged"], true);
    shell.ok("fencepost status | grep 'audit.*diverged'");
    let metrics = format!("curl -sf --noproxy '*' {}/metrics", shell.cluster.node(0).url());
    shell
        .ok(&format!(r#"{metrics} | grep -x 'fencepost_consumer_diverged{{consumer="audit"}} 1'"#));
}

/// Its own cursors go back too, so no object's bytes show that anything was lost.
async fn a_consumer_that_is_put_back_with_the_log_is_told(store: StoreKind) {
    let mut shell = Shell::on(Options { store, ..Options::new(BINARY, 1) }).await;
    let next = |name| format!("fencepost follow shop --consumer {name} --limit 1 --exec cat");
    shell.sell(1);
    shell.ok(&next("audit"));
    shell.cluster.stop_nodes().await;
    let copy = shell.objects().await;
    shell.restart().await;
    shell.sell(1);
    assert!(shell.ok(&next("audit")).contains(r#""lsn":2"#), "a restart alone must stop nobody");
    shell.ok(&next("made-later"));
    shell.cluster.stop_nodes().await;

    shell.remove("").await;
    shell.overwrite(&copy).await;
    shell.restart().await;
    shell.ok("printf other | fencepost write shop 0 - --offset 0");
    for name in ["audit", "made-later"] {
        shell.fails(&format!("{} --json", next(name)), r#""error":"diverged""#);
    }
    let client = fencepost::Client::new(&shell.cluster.node(0).url()).unwrap();
    let saved = client.save_cursors("audit", [("shop".parse().unwrap(), fencepost::Lsn(2))]).await;
    assert_eq!(saved.unwrap_err().code(), "diverged");
    shell.fails("fencepost skip shop 2 --consumer audit", "consumers audit --confirm");
    shell.ok("fencepost consumers | grep diverged && fencepost status | grep 'audit.*diverged'");

    shell.ok("fencepost consumers audit --confirm");
    assert!(shell.ok(&next("audit")).contains(r#""lsn":2"#));
    shell.fails(&next("made-later"), "--confirm-all");
    shell.ok("fencepost consumers --confirm-all");
    shell.ok(&next("made-later"));
    assert!(!shell.ok("fencepost consumers").contains("diverged"));
}

#[tokio::test]
async fn a_consumer_that_is_put_back_is_told_on_the_stand_in() {
    a_consumer_that_is_put_back_with_the_log_is_told(StoreKind::Memory).await;
}

#[tokio::test]
async fn a_consumer_that_is_put_back_is_told_on_minio() {
    a_consumer_that_is_put_back_with_the_log_is_told(StoreKind::Minio).await;
}

#[tokio::test]
async fn transfers_are_not_adopted_again_when_their_receivers_folder_is_lost() {
    let mut shell = Shell::on(Options::new(BINARY, 2)).await;
    shell.ok("fencepost lanes --store $STORE --min-lanes 2");
    eventually("a second lane has shards", async || {
        let lanes = shell.json("fencepost status").remove(0)["lanes"].take();
        lanes[1]["shards"].as_u64() > Some(0)
    })
    .await;
    let moved = shell.json("fencepost status").remove(0)["lanes"][1]["shard_numbers"].take();
    let moved: Vec<fencepost_core::Shard> = serde_json::from_value(moved).unwrap();
    let mut names =
        (0..).map(|n| format!("shop-{n}").parse::<fencepost_core::VolumeName>().unwrap());
    let name = names.find(|name| moved.contains(&name.shard())).unwrap();
    // The first lane has no commits, so it never compacts and keeps what it gave.
    shell.ok(&format!("printf sold | fencepost write {name} 0 - --offset 0"));
    shell.cluster.stop_nodes().await;

    shell.remove("lanes/01/").await;
    shell.fails(VERIFY, "is damaged");
    shell.restart().await;
    shell.fails(&format!("fencepost head {name}"), "is damaged");
}

#[tokio::test]
async fn a_damaged_shard_keeps_no_other_shop_from_its_migration() {
    let mut shell = Shell::new().await;
    shell.ok("for n in 1 2; do fencepost sql shop-$n 'CREATE TABLE t(x)'; done");
    shell.cluster.stop_nodes().await;
    let shard = "shop-1".parse::<fencepost_core::VolumeName>().unwrap().shard();
    shell.remove(&format!("shards/{shard}/")).await;
    shell.restart().await;

    shell.ok("echo 'CREATE TABLE added(x);' > 001.sql");
    shell.fails("fencepost migrate 001.sql --prefix shop- > report", "is damaged");
    shell.ok("fencepost sql shop-2 'SELECT * FROM added'");
    shell.fails("fencepost migrate 001.sql --prefix shop-1 > report", "is damaged");
    shell.fails("fencepost volumes", "is damaged");
}
