//! What happens to the source never spoils the backup.

use bytes::Bytes;

use super::*;

const MANIFEST: &str = "lanes/00/manifest";

pub fn flipped(bytes: &Bytes) -> Bytes {
    let mut flipped = bytes.to_vec();
    flipped[bytes.len() / 2] ^= 1;
    flipped.into()
}

async fn metric(address: &str, name: &str) -> Option<f64> {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let text =
        http.get(format!("http://{address}/metrics")).send().await.ok()?.text().await.ok()?;
    let name = format!("fencepost_backup_{name} ");
    text.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok())
}

#[tokio::test]
async fn a_source_that_is_emptied_or_replaced_shows_in_the_metrics_and_nothing_expires() {
    let (mut shell, spare) = (Shell::new().await, Spare::new().await);
    shell.sell(2);
    let free =
        std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let args = ["--follow", "--every", "200ms", "--keep", "1s", "--metrics", &free];
    let backup = spare.spawn_backup(&shell.cluster, &args);
    let lag = async || metric(&free, "lag_seconds").await.unwrap_or(f64::MAX);
    eventually("it keeps up", async || lag().await < 2.0).await;
    assert_eq!(metric(&free, "failing").await, Some(0.0));
    shell.cluster.kill_all();
    let saved = shell.volumes();

    shell.remove("").await;
    eventually("it says why", async || backup.log().contains("prefix is empty")).await;
    let kept = spare.keys("generations/").await;
    shell.cluster.restart_all(Disk::Empty).await.unwrap();
    shell.sell(3);
    eventually("it says why", async || backup.log().contains("of another cluster")).await;
    eventually("the lag grows", async || lag().await > 3.0).await;
    assert_eq!(metric(&free, "failing").await, Some(1.0));
    assert!(backup.terminate(PATIENCE).await.unwrap().success());
    assert_eq!(spare.keys("generations/").await, kept);
    assert_eq!(spare.recovered("").await, saved);
}

#[tokio::test]
async fn a_source_that_was_put_back_is_refused_also_once_it_is_longer_again() {
    let (mut shell, spare) = (Shell::new().await, Spare::new().await);
    shell.sell(1);
    shell.cluster.stop_nodes().await;
    let early = shell.objects().await;
    shell.cluster.restart_all(Disk::Empty).await.unwrap();
    shell.sell(2);
    shell.await_flush().await;
    shell.cluster.stop_nodes().await;
    let (saved, backup) = (shell.volumes(), format!("{} --keep 1s", spare.backup()));
    shell.succeeds(&backup);

    // Collection would soon take these slots, and then only a segment has the later commits.
    shell.remove("lanes/00/00000002-").await;
    shell.overwrite(&Objects::from([(MANIFEST.into(), early[MANIFEST].clone())])).await;
    shell.fails(&backup, "damaged");
    // A first backup has nothing to compare with, and must notice too.
    shell.fails(&format!("{}-new", spare.backup()), "damaged");

    shell.remove("").await;
    shell.overwrite(&early).await;
    // So only the commits can show it, and each run must find that out for itself.
    shell.remove("lineage").await;
    let is_refused = async |shell: &Shell| {
        let known = spare.keys("generations/").await.len();
        shell.fails(&backup, "lacks LSN 3 of shop");
        assert_eq!(spare.recovered("").await, saved);
        spare.bucket().delete(&spare.keys("generations/").await[known..]).await.unwrap();
    };
    is_refused(&shell).await;
    shell.cluster.restart_all(Disk::Empty).await.unwrap();
    shell.ok(&"printf other | fencepost write shop 0 - --offset 0\n".repeat(4));
    is_refused(&shell).await;
    shell.await_flush().await;
    is_refused(&shell).await;
    assert_eq!(spare.recovered("").await, saved);
}

#[tokio::test]
async fn a_damaged_object_holds_back_only_its_own_shard() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    shell.sell(1);
    shell.ok("head -c 2M /dev/urandom > a; printf 1 | fencepost write large 0 - --offset 0");
    shell.await_flush().await;
    shell.succeeds(&spare.backup());
    let (old, known) = (shell.volumes(), shell.objects().await);
    shell.ok("fencepost import large a");
    shell.await_flush().await;
    let of_large = shell.objects().await.into_iter().filter(|(key, _)| !known.contains_key(key));
    let of_large = Vec::from_iter(of_large.filter(|(key, _)| key.starts_with("shards/")));
    shell.sell(1);
    shell.cluster.stop_nodes().await;
    let new = shell.volumes();
    assert_eq!(of_large.len(), 2, "a segment and an upload");

    for (key, sound) in of_large {
        let first_frame = u32::from_le_bytes(sound[3..7].try_into().unwrap()) as usize;
        for damaged in [Some(flipped(&sound)), Some(sound.slice(..first_frame)), None] {
            shell.remove(&key).await;
            shell.overwrite(&Objects::from_iter(damaged.map(|it| (key.clone(), it)))).await;
            spare.bucket().delete(std::slice::from_ref(&key)).await.unwrap();
            shell.fails(&format!("{} --keep 1s", spare.backup()), &format!("{key} is damaged"));
            assert_eq!(spare.recovered("").await, serde_json::json!([old[0], new[1]]));
        }
        shell.overwrite(&Objects::from([(key, sound)])).await;
    }
    assert!(spare.keys("generations/").await[0].ends_with("01"), "nothing has expired");
    shell.succeeds(&spare.backup());
    assert_eq!(spare.recovered("").await, new);
}

#[tokio::test]
async fn a_setting_that_is_damaged_or_deleted_keeps_its_copy() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    shell.sell(1);
    shell.ok("fencepost retention --store $STORE 9d; fencepost follow shop --consumer c --limit 1 --save-printed");
    shell.cluster.stop_nodes().await;
    shell.overwrite(&Objects::from([("bans/sale".into(), "Banned.\n".into())])).await;
    shell.succeeds(&spare.backup());
    let sound = shell.objects().await;
    shell.remove("consumers/").await;
    shell.overwrite(&Objects::from([("retention".into(), flipped(&sound["retention"]))])).await;
    shell.fails(&spare.backup(), "retention is damaged");
    spare.0.succeeds(RECOVER);
    let recovered = spare.0.objects().await;
    for key in ["retention", "consumers/c", "bans/sale"] {
        assert_eq!(recovered[key], sound[key], "{key}");
    }
}

#[tokio::test]
async fn a_damaged_lane_keeps_no_revocation_out_of_the_backup() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    shell.sell(1);
    shell.cluster.stop_nodes().await;
    shell.succeeds(&spare.backup());
    let (saved, manifest) = (shell.volumes(), flipped(&shell.objects().await[MANIFEST]));
    shell.overwrite(&Objects::from([(MANIFEST.into(), manifest)])).await;
    let revoke = "fencepost token --store $STORE --revoke $(fencepost token --store $STORE --all)";
    shell.fails(revoke, "a commit that was sent earlier may still be saved");
    shell.fails(&spare.backup(), &format!("{MANIFEST} is damaged"));
    spare.0.succeeds(RECOVER);
    assert_eq!(spare.0.volumes(), saved);
    assert_eq!(spare.0.objects().await["revoked"], shell.objects().await["revoked"]);
}

#[tokio::test]
async fn a_backup_that_has_lost_objects_is_made_whole_by_the_next() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    shell.ok("head -c 2M /dev/urandom > a; fencepost import large a");
    shell.succeeds(&spare.backup());
    shell.await_flush().await;
    for (folder, left) in [("shards/", None), ("generations/", Some("not what it was"))] {
        let keys = spare.keys(folder).await;
        spare.bucket().delete(&keys).await.unwrap();
        if let Some(text) = left {
            spare.bucket().create(&keys[keys.len() - 1], text.into()).await.unwrap();
        }
        spare.0.fails(RECOVER, "damaged");
        shell.ok(&format!("{} 2> warnings", spare.backup()));
        assert_eq!(spare.recovered("").await, shell.volumes());
    }
}
