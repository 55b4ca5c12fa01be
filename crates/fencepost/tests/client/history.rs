//! Snapshots, imports, and the past.

use fencepost::{Commit, ErrorKind};
use futures::TryStreamExt;

use super::*;

on_both_stores!(the_past_can_be_read_compared_and_restored, an_export_outlives_its_node);

async fn the_past_can_be_read_compared_and_restored(store: StoreKind) {
    let cluster = start(store, 2).await;
    let (writer, reader) = (client(&cluster, 0), client(&cluster, 1));
    let commit = |base| Commit::new("v", Lsn(base)).unwrap();
    writer.commit(commit(0).write(0, filled(1)).write(2, filled(1)).note("first")).await.unwrap();
    writer.commit(commit(1).write(0, filled(1)).write(2, filled(2))).await.unwrap();
    let stale = writer.commit(commit(1).write(5, filled(3))).await.unwrap_err();
    assert_eq!(stale.kind(), &ErrorKind::Conflict { head: Lsn(2) });

    let log = reader.log("v", Lsn(0), 10).await.unwrap();
    assert_eq!((log[0].head.lsn, &log[0].note[..]), (Lsn(1), "first"));
    let first = reader.snapshot("v", At::Time(log[0].head.time)).await.unwrap();
    assert_eq!(first.head(), &log[0].head);
    assert_eq!(first.read_many(&[2, 1]).await.unwrap(), [filled(1), filled(0)]);
    assert_eq!(first.read(3).await.unwrap_err().code(), "no_such_page");
    assert_eq!(reader.snapshot("v", At::Lsn(Lsn(3))).await.unwrap_err().code(), "no_such_lsn");
    assert_eq!(Vec::from_iter(reader.diff("v", Lsn(1), Lsn(2)).await.unwrap().pages.iter()), [2]);

    assert_eq!(reader.delete("v").await.unwrap(), Lsn(3));
    assert_eq!(writer.delete("v").await.unwrap_err().code(), "no_such_volume");
    assert_eq!(writer.list("").await.unwrap(), []);
    assert_eq!(writer.restore("v", Lsn(1)).await.unwrap(), Lsn(4));
    assert!(reader.diff("v", Lsn(1), Lsn(4)).await.unwrap().pages.is_empty());
}

async fn an_export_outlives_its_node(store: StoreKind) {
    let cluster = start(store, 2).await;
    let client = client(&cluster, 0);
    // More than the reads in flight hold, and with pages of zeros over the old content.
    let content: Vec<u8> = (0..14_000).flat_map(|page| filled((page % 7) as u8)).collect();
    bump(&client, "v", 1).await;
    assert_eq!(client.import("v", 14_000, &content[..]).await.unwrap(), Lsn(2));
    let mut export = client.snapshot("v", At::Head).await.unwrap().export();
    let mut pages = export.try_next().await.unwrap().unwrap();
    cluster.kill(0);
    bump(&client, "v", 1).await;
    pages.extend(export.try_concat().await.unwrap());
    assert!(pages.concat() == content);
}

#[tokio::test]
async fn an_import_from_a_short_reader_commits_nothing() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    let error = client.import("v", 1000, &vec![1; 999 * PAGE_BYTES][..]).await.unwrap_err();
    assert!(error.to_string().contains("ends too early"), "{error}");
    assert_eq!(bump(&client, "v", 1).await, Lsn(1));
    assert_eq!(client.head("v").await.unwrap().page_count, 1);
}

#[tokio::test]
async fn a_list_goes_on_past_one_answer() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    let names: Vec<_> = (0..1100).map(|n| format!("shop-{n:04}")).collect();
    futures::future::join_all(names.iter().map(|name| bump(&client, name, 1))).await;
    bump(&client, "warehouse", 1).await;
    let listed = client.list("shop").await.unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|(name, _)| name.to_string())), names);
}

#[tokio::test]
async fn an_import_with_an_index_of_the_nodes_needs_a_rebuild_by_their_sqlite() {
    let cluster = start(StoreKind::Memory, 1).await;
    let (client, file) = (client(&cluster, 0), tempfile::NamedTempFile::new().unwrap());
    let script = "CREATE TABLE t(a); CREATE INDEX rounded ON t(round(a, 2))";
    rusqlite::Connection::open(file.path()).unwrap().execute_batch(script).unwrap();
    let (content, before) =
        (std::fs::read(file.path()).unwrap(), client.latest("v").await.unwrap());
    let plain = client.import("v", 3, &content[..]).await;
    let by_another = client.import_checked("v", before, 3, || &content[..], 3_040_001).await;
    for error in [plain, by_another].map(Result::unwrap_err) {
        assert!(
            matches!(error.kind(), ErrorKind::Invalid(why) if why.contains("fencepost import"))
        );
    }
    assert_eq!(client.latest("v").await.unwrap(), before);
}
