//! What `recover` refuses, and what stays true across it.

use fencepost_bucket::Condition;

use super::{damage::flipped, *};

const NODE: &str = "fencepost node --store $STORE --listen 127.0.0.1:0 --cache-dir c";

async fn replace(store: &Store, key: &str, bytes: Option<bytes::Bytes>) {
    store.delete(&[key.into()]).await.unwrap();
    if let Some(bytes) = bytes {
        store.put(key, bytes, Condition::Absent).await.unwrap();
    }
}

#[tokio::test]
async fn a_damaged_backup_and_a_prefix_in_use_are_refused_with_nothing_changed() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    shell.ok("head -c 2M /dev/urandom > a; fencepost import large a");
    shell.sell(1);
    shell.succeeds(&spare.backup());
    let (bucket, volumes) = (spare.bucket(), shell.volumes());
    spare.0.succeeds(RECOVER);
    let mut copies = spare.0.objects().await;
    copies.retain(|key, _| key.starts_with("shards/"));
    spare.0.remove("").await;
    for key in [spare.keys("shards/").await, spare.keys("generations/").await].concat() {
        let sound = bucket.get(&key).await.unwrap().unwrap().bytes;
        let first_frame = u32::from_le_bytes(sound[3..7].try_into().unwrap()) as usize;
        let cut = sound.slice(..first_frame.min(sound.len() - 1));
        for damaged in [Some(flipped(&sound)), Some(cut), None] {
            let is_none_left = damaged.is_none() && key.starts_with("generations/");
            let cause = if is_none_left { "no backup".into() } else { format!("{key} is damaged") };
            let may_show_late = damaged.is_some() && key.starts_with("shards/");
            replace(&bucket, &key, damaged).await;
            spare.0.fails(&format!("{RECOVER} --dry-run"), &cause);
            assert_eq!(spare.0.objects().await, Objects::new());
            spare.0.fails(RECOVER, &cause);
            replace(&bucket, &key, Some(sound.clone())).await;

            // Damage that shows only in copying leaves the marker, and sound copies for the next try.
            let mut left = spare.0.objects().await;
            if may_show_late && left.remove("shards/recovering").is_some() {
                left.retain(|key, bytes| copies.get(key) != Some(bytes));
                spare.0.fails(NODE, "identity");
                assert_eq!(spare.recovered("").await, volumes);
            }
            assert!(left.is_empty(), "{:?}", left.keys());
        }
    }
    spare.0.succeeds(&format!("fencepost recover --from {BACKUP_URL} --dry-run"));
    spare.0.fails(&format!("fencepost recover --from {BACKUP_URL}"), "--store");
    spare.0.overwrite(&Objects::from([("notes".into(), "mine".into())])).await;
    spare.0.fails(RECOVER, "in use, as it has \"notes\"");
    assert_eq!(spare.0.objects().await.len(), 1);
    spare.0.remove("notes").await;
    spare.0.succeeds(RECOVER);
    let recovered = spare.0.objects().await;
    spare.0.fails(RECOVER, "in use");
    assert!(spare.0.objects().await == recovered);
}

#[tokio::test]
async fn a_recovery_that_was_killed_keeps_nodes_out_and_can_be_run_again() {
    let (shell, mut spare) = (Shell::new().await, Spare::new().await);
    shell.ok("head -c 2M /dev/urandom > a; fencepost import large a");
    shell.succeeds(&spare.backup());
    for path in [".upload0", "lanes/00/manifest", "identity"] {
        cut_short(&spare, path).await;
        spare.0.fails(NODE, "identity");
        spare
            .0
            .fails(&format!("{RECOVER} --time 2999-01-01T00:00:00Z"), "to another time has begun");
    }
    spare.0.succeeds(RECOVER);
    assert_eq!(spare.0.volumes(), shell.volumes());
    start_node(&mut spare.0).await;
    spare.0.sell(1);
}

#[tokio::test]
async fn an_earlier_time_gives_earlier_commits_but_no_revoked_token_back() {
    let (shell, mut spare) = (Shell::new().await, Spare::new().await);
    shell.sell(2);
    shell.succeeds(&spare.backup());
    let (early, time) = (shell.volumes(), jiff::Timestamp::now());
    shell.sell(1);

    let issue =
        |hours| shell.ok(&format!("fencepost token --store $STORE --all --expires {hours}h"));
    let [good, stolen] = [1, 2].map(|hours| issue(hours).trim().to_owned());
    let unrevoked = Objects::from([("revoked".into(), shell.objects().await["revoked"].clone())]);
    shell.ok(&format!("fencepost token --store $STORE --revoke {stolen}"));
    shell.succeeds(&spare.backup());
    shell.overwrite(&unrevoked).await;
    shell.succeeds(&spare.backup());

    spare.0.fails(&format!("{RECOVER} --time 2001-01-01T00:00:00Z"), "does not go back that far");
    assert_eq!(spare.recovered("").await, shell.volumes());
    spare.0.succeeds(&format!("{RECOVER} --time {time}"));
    assert_eq!(spare.0.volumes(), early);
    start_node(&mut spare.0).await;
    spare.0.fails("fencepost head shop", "token");
    spare.0.fails(&format!("fencepost head shop --token {stolen}"), "revoked");
    spare.0.ok(&format!("fencepost head shop --token {good}"));
}

#[tokio::test]
async fn those_who_saw_more_than_the_backup_are_told_and_the_backup_goes_on() {
    let (shell, mut spare) = (Shell::new().await, Spare::new().await);
    shell.sell(2);
    shell.ok("fencepost follow shop --consumer audit --limit 2 --save-printed");
    shell.succeeds(&spare.backup());
    shell.sell(1);
    shell.ok("fencepost follow shop --consumer audit --limit 1 --save-printed");
    let lost = shell.json("fencepost head shop")[0]["checksum"].take();

    spare.0.succeeds(RECOVER);
    start_node(&mut spare.0).await;
    spare.0.ok(&"printf other | fencepost write shop 0 - --offset 0\n".repeat(2));
    let cursor = format!("3-{}", lost.as_str().unwrap());
    spare.0.fails(&format!("fencepost follow shop --after {cursor} --limit 1"), "put back");
    let next = "fencepost follow shop --consumer audit --limit 1 --save-printed";
    spare.0.fails(next, "--confirm");
    spare.0.ok("fencepost consumers audit --confirm");
    assert_eq!(spare.0.json(next)[0]["lsn"], 3);

    spare.0.succeeds(&format!("{} --take-over", spare.backup()));
    spare.0.cluster.stop_nodes().await;
    let volumes = spare.0.volumes();
    spare.0.remove("").await;
    assert_eq!(spare.recovered("").await, volumes);
}

#[tokio::test]
async fn a_generation_that_expires_under_a_recovery_is_not_called_damaged() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    shell.sell(1);
    let (cluster, control) = (&spare.0.cluster, spare.0.cluster.control());
    let targets = ["--dry-run".to_owned(), format!("--store={}", cluster.store().url())];
    for (run, target) in targets.iter().enumerate() {
        shell.succeeds(&spare.backup());
        let stuck = Fault::new(FaultKind::Hang).client("late").path(".young");
        control.set_faults(&[stuck]).await.unwrap();
        let faulted = control.stats().await.unwrap().faulted;
        let mut command = cluster.command();
        command.envs(cluster.store().env("late")).args(["recover", "--from", BACKUP_URL, target]);
        let late = Process::spawn(command, &cluster.dir().join(format!("{run}.log"))).unwrap();
        // It has chosen its generation, and waits for that one's only segment.
        eventually("it reads", async || control.stats().await.unwrap().faulted > faulted).await;
        // This is what a sweep does.
        for folder in ["generations/", "shards/"] {
            spare.bucket().delete(&spare.keys(folder).await).await.unwrap();
        }
        control.heal().await.unwrap();
        assert!(!late.wait(PATIENCE).await.unwrap().success());
        assert!(late.log().contains("generation 1 has expired"), "{}", late.log());
        assert!(spare.0.objects().await.keys().all(|key| key == "shards/recovering"));
    }
    shell.sell(1);
    shell.succeeds(&spare.backup());
    assert_eq!(spare.recovered("").await, shell.volumes());
}

#[tokio::test]
async fn a_backup_deletes_no_cluster_that_lies_under_its_own_folders() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    shell.sell(1);
    shell.succeeds(&spare.backup());
    for folder in ["shards/eu", "shards/63"] {
        let store = format!("--store {BACKUP_URL}/{folder}");
        spare.0.succeeds(&format!("fencepost recover --from {BACKUP_URL} {store}"));
        shell.succeeds(&spare.backup());
        assert_eq!(
            spare.0.succeeds(&format!("fencepost verify {store}"))["volumes"],
            shell.volumes()
        );
    }
}

/// Returns once a recovery cannot store the object with `path` in its key.
async fn stuck_recovery(spare: &Spare, path: &str) -> Process {
    let (cluster, control) = (&spare.0.cluster, spare.0.cluster.control());
    let faulted = control.stats().await.unwrap().faulted;
    control.set_faults(&[Fault::new(FaultKind::Conflict).path(path)]).await.unwrap();
    let mut command = cluster.command();
    command.args(["recover", "--from", BACKUP_URL, "--store", &cluster.store().url()]);
    let stuck = Process::spawn(command, &cluster.dir().join("recover.log")).unwrap();
    eventually("it is stuck", async || control.stats().await.unwrap().faulted > faulted).await;
    stuck
}

async fn cut_short(spare: &Spare, path: &str) {
    stuck_recovery(spare, path).await.kill();
    spare.0.cluster.control().heal().await.unwrap();
}

#[tokio::test]
async fn a_recovery_that_is_run_again_takes_no_older_generation_and_no_other_backups() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    // So each generation has a segment of its own.
    shell
        .cluster
        .control()
        .set_faults(&[Fault::new(FaultKind::Outage).path(".young")])
        .await
        .unwrap();
    let back_up_twice = || {
        shell.sell(1);
        shell.succeeds(&spare.backup());
        shell.succeeds(&format!("{}-far", spare.backup()));
    };
    let from_far = format!("fencepost recover --from {BACKUP_URL}-far --store $STORE");
    shell.ok("head -c 2M /dev/urandom > a; fencepost import large a");
    back_up_twice();
    cut_short(&spare, ".upload0").await;
    back_up_twice();
    spare.0.fails(&from_far, "from another backup");
    assert_eq!(spare.0.succeeds(RECOVER)["generation"], 2);
    assert_eq!(spare.0.volumes(), shell.volumes());
    assert_eq!(spare.0.store().list("shards/").await.unwrap().len(), 3);

    spare.0.remove("").await;
    cut_short(&spare, "identity").await;
    back_up_twice();
    spare.0.fails(&from_far, "from another backup");
    assert_eq!(spare.0.succeeds(RECOVER)["generation"], 3);
    assert_eq!(spare.0.volumes(), shell.volumes());

    spare.0.remove("").await;
    cut_short(&spare, "identity").await;
    shell.cluster.control().heal().await.unwrap();
    shell.await_flush().await;
    assert_eq!(shell.succeeds(&spare.backup())["generation"], 4);
    assert_eq!(spare.0.succeeds(RECOVER)["generation"], 4);
    assert_eq!(spare.0.volumes(), shell.volumes());
}

#[tokio::test]
async fn a_time_undoes_settings_that_changed_while_no_shop_sold() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    let mut times = Vec::new();
    for (sales, days) in [(1, 9), (1, 8), (0, 7), (0, 6)] {
        shell.sell(sales);
        shell.ok(&format!("fencepost retention --store $STORE {days}d"));
        times.push(jiff::Timestamp::now());
        shell.succeeds(&spare.backup());
        times.push(jiff::Timestamp::now());
    }
    let chosen =
        |time| spare.0.succeeds(&format!("{RECOVER} --dry-run --time {time}"))["generation"].take();
    assert_eq!(Vec::from_iter(times.iter().map(chosen)), [1, 1, 2, 2, 2, 3, 3, 4]);

    let keys = spare.keys("generations/").await;
    replace(&spare.bucket(), &keys[2], Some("rubbish".into())).await;
    let said = spare.0.ok(&format!("{RECOVER} --time {} 2>&1", times[5]));
    assert_eq!(said.matches("is damaged").count(), 1, "{said}");
    assert!(spare.0.ok("fencepost retention --store $STORE").contains("8d"));
}

#[tokio::test]
async fn a_recovery_that_meets_damage_sends_no_delete_that_could_hit_the_next() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    shell.sell(1);
    shell.succeeds(&spare.backup());
    let (early, time) = (shell.volumes(), jiff::Timestamp::now());
    shell.ok("head -c 2M /dev/urandom > a; fencepost import large a");
    shell.succeeds(&spare.backup());
    let key = spare.keys("shards/").await.into_iter().find(|key| key.contains("upload")).unwrap();
    replace(&spare.bucket(), &key, Some("rubbish".into())).await;

    spare.0.fails(RECOVER, "is damaged");
    let left = spare.0.objects().await;
    assert!(left.contains_key("shards/recovering"));
    spare.0.fails(RECOVER, "is damaged");
    let later = spare.0.objects().await;
    assert!(left.keys().all(|key| later.contains_key(key)));
    // It may or may not have come to the later segment, which would be taken for lost commits.
    let segment =
        spare.keys(&key[.."shards/00/".len()]).await.into_iter().find(|it| *it != key).unwrap();
    let sealed = spare.bucket().get(&segment).await.unwrap().unwrap().bytes;
    spare.0.overwrite(&Objects::from([(segment, sealed.slice(..sealed.len() - 8))])).await;
    spare.0.succeeds(&format!("{RECOVER} --time {time}"));
    assert_eq!(spare.0.volumes(), early);
}

#[tokio::test]
async fn a_recovery_that_has_read_all_of_its_generation_outlives_it() {
    let (shell, spare) = (Shell::new().await, Spare::new().await);
    shell.sell(1);
    shell.succeeds(&spare.backup());
    let late = stuck_recovery(&spare, ".young").await;
    spare.bucket().delete(&spare.keys("").await).await.unwrap();
    spare.0.cluster.control().heal().await.unwrap();
    assert!(late.wait(PATIENCE).await.unwrap().success(), "{}", late.log());
    assert_eq!(spare.0.volumes(), shell.volumes());
}
