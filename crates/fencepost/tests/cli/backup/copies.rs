//! A backup holds one history, whatever copies of its cluster there are.

use super::*;

impl Shell {
    /// Stops the nodes, and puts a copy back so that neither they nor a backup can tell by a date.
    async fn put_back_unseen(&mut self, copy: &Objects) {
        self.cluster.stop_nodes().await;
        self.remove("").await;
        self.overwrite(copy).await;
        self.remove("lineage").await;
    }

    /// Gives a copy with one sale, and backs up a second.
    async fn copy_before_a_sale(&mut self, spare: &Spare) -> Objects {
        self.sell(1);
        self.cluster.stop_nodes().await;
        let copy = self.objects().await;
        self.cluster.restart_all(Disk::Empty).await.unwrap();
        self.sell(1);
        self.succeeds(&spare.backup());
        copy
    }
}

const OTHER_SALE: &str = "printf other | fencepost write shop 0 - --offset 0\n";

#[tokio::test]
async fn a_copy_with_every_commit_feeds_the_backup_only_once_it_takes_over() {
    let (live, mut drill) = (Shell::new().await, Spare::new().await);
    let (backup, take_over) = (drill.backup(), format!("{} --take-over", drill.backup()));
    live.sell(1);
    live.succeeds(&backup);
    drill.0.succeeds(RECOVER);
    start_node(&mut drill.0).await;
    assert_eq!(drill.0.cluster.store().url(), live.cluster.store().url());
    let saved = async || [drill.keys("generations/").await, drill.keys("shards/").await];
    let before = saved().await;
    for step in [OTHER_SALE, "fencepost consumers --confirm-all"] {
        drill.0.ok(step);
        drill.0.fails(&backup, "--take-over");
        drill.0.fails(&format!("{backup} --follow"), "--take-over");
    }
    assert_eq!(saved().await, before);
    live.succeeds(&backup);

    drill.0.fails(&format!("{take_over} --follow"), "once");
    drill.0.succeeds(&take_over);
    live.ok("printf 1 | fencepost write other 0 - --offset 0");
    live.fails(&backup, "--take-over");
    let before = drill.keys("generations/").await;
    live.fails(&take_over, "lacks LSN 2 of shop");
    assert_eq!(drill.keys("generations/").await, before);
    drill.0.succeeds(&backup);
}

#[tokio::test]
#[should_panic(expected = "the backup has taken the snapshot's sale")]
async fn nor_does_a_snapshot_that_has_the_name_and_the_dates_of_its_source() {
    let (live, mut drill) = (Shell::new().await, Spare::new().await);
    let backup = drill.backup();
    live.sell(1);
    live.cluster.stop_nodes().await;
    live.succeeds(&backup);
    drill.0.put_back_unseen(&live.objects().await).await;
    start_node(&mut drill.0).await;
    drill.0.ok(OTHER_SALE);
    let before = drill.keys("generations/").await;
    drill.0.ok(&format!("{backup} || true"));
    let after = drill.keys("generations/").await;
    drop((live, drill));
    assert_eq!(after, before, "the backup has taken the snapshot's sale");
}

#[tokio::test]
async fn a_take_over_brings_back_no_setting_that_a_recovery_has_undone() {
    let (live, drill) = (Shell::new().await, Spare::new().await);
    live.sell(1);
    live.succeeds(&drill.backup());
    let time = jiff::Timestamp::now();
    live.ok("fencepost retention --store $STORE 9d");
    live.succeeds(&drill.backup());
    drill.0.succeeds(&format!("{RECOVER} --time {time}"));
    drill.0.succeeds(&format!("{} --take-over", drill.backup()));
    drill.0.remove("").await;
    drill.0.succeeds(RECOVER);
    assert!(!drill.0.ok("fencepost retention --store $STORE").contains("9d"));
}

#[tokio::test]
async fn a_bucket_that_was_put_back_with_every_commit_is_refused_before_any_node_runs() {
    let (mut shell, spare) = (Shell::new().await, Spare::new().await);
    shell.sell(1);
    shell.ok("fencepost consumers");
    shell.cluster.stop_nodes().await;
    shell.succeeds(&spare.backup());
    shell.remove("witnesses/").await;
    shell.fails(&spare.backup(), "was put back");
    shell.succeeds(&format!("{} --take-over", spare.backup()));
    shell.cluster.restart_all(Disk::Empty).await.unwrap();
    shell.ok("fencepost consumers --confirm-all");
    shell.succeeds(&spare.backup());
}

#[tokio::test]
async fn no_fork_joins_a_parent_of_another_history() {
    let (mut shell, spare) = (Shell::new().await, Spare::new().await);
    let copy = shell.copy_before_a_sale(&spare).await;
    let saved = shell.volumes();
    shell.put_back_unseen(&copy).await;
    shell.cluster.restart_all(Disk::Empty).await.unwrap();
    shell.ok(&format!("{OTHER_SALE}fencepost fork shop copy"));
    shell.await_flush().await;
    shell.cluster.stop_nodes().await;

    // At first, damage hides that the parent differs.
    let folder =
        format!("shards/{}/", "shop".parse::<fencepost_core::VolumeName>().unwrap().shard());
    let mut sound = shell.objects().await;
    sound.retain(|key, _| key.starts_with(&folder));
    let damaged = sound.iter().map(|(key, bytes)| (key.clone(), damage::flipped(bytes)));
    for (objects, cause) in [(&damaged.collect(), "the fork copy waits"), (&sound, "lacks LSN 2")] {
        shell.overwrite(objects).await;
        shell.fails(&spare.backup(), cause);
        assert_eq!(spare.recovered("").await, saved);
    }
}

#[tokio::test]
async fn retention_does_not_hide_a_commit_that_was_found_to_be_lost() {
    let (mut shell, spare) = (Shell::new().await, Spare::new().await);
    let copy = shell.copy_before_a_sale(&spare).await;
    let saved = shell.volumes();
    shell.put_back_unseen(&copy).await;
    shell.cluster.restart_all(Disk::Empty).await.unwrap();
    shell.ok(&OTHER_SALE.repeat(2));
    shell.fails(&spare.backup(), "lacks LSN 2 of shop");
    shell.cluster.stop_nodes().await;
    shell.ok("fencepost retention --store $STORE 1s --short; sleep 3");
    // A node that starts looks at the setting at once.
    shell.cluster.restart_all(Disk::Empty).await.unwrap();
    let has_expired = async || {
        shell.ok(OTHER_SALE);
        !shell.run("fencepost export shop - --lsn 2").status.success()
    };
    eventually("the state has expired", has_expired).await;
    shell.cluster.stop_nodes().await;
    shell.fails(&spare.backup(), "lacks LSN 2 of shop");
    assert_eq!(spare.recovered("").await, saved);
}
