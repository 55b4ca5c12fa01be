//! What `erase` does about a bucket that nodes have yet to put in order.

use fencepost_core::{Lane, VolumeName};
use fencepost_log::{Manifest, Save};

use super::*;

#[tokio::test]
async fn it_waits_for_a_shard_that_is_in_doubt() {
    let shell = Shell::new().await;
    shell.ok("fencepost sql shop 'CREATE TABLE sales(id)'");
    shell.cluster.stop_nodes().await;
    let (store, shard) = (shell.store(), "shop".parse::<VolumeName>().unwrap().shard());
    let mut manifest = Manifest::load(&store, Lane::FIRST).await.unwrap();
    manifest.put_in_doubt(shard);
    assert!(matches!(manifest.save(&store).await, Ok(Save::Won)));
    let said = shell.ok("! fencepost erase shop --store $STORE --wait 2s 2>&1");
    let waiting = said.lines().next().unwrap();
    assert!(waiting.starts_with("Waiting: ") && waiting.contains("is in doubt"), "{said}");
}

#[tokio::test]
async fn it_says_how_to_resume_and_tells_of_an_address_that_is_not_listed() {
    let shell = Shell::new().await;
    shell.ok("fencepost sql shop 'CREATE TABLE sales(id)'");
    shell.cluster.stop_nodes().await;
    let said = shell.ok("! fencepost erase shop --store $STORE --wait 1ms --gone typo:1 2>&1");
    assert!(said.contains("\n  fencepost erase shop --lsn 1\n"), "{said}");
    assert!(said.contains("No node is listed as typo:1"), "{said}");
}
