//! `--dir` on a folder that lacks one of its files.

use std::fs;

use fencepost_cluster::StoreKind;

use crate::{client, create, read, start};

#[tokio::test]
async fn a_missing_file_is_named_wherever_it_belongs() {
    let (mut cluster, bucket) = start(StoreKind::Disk, 1).await;
    for key in ["first", "second"] {
        create(&bucket, key, &vec![7; 32 << 20]).await.unwrap();
    }
    create(&bucket, "third", b"sold").await.unwrap();
    let (folder, aside) = (cluster.dir().join("store"), cluster.dir().join("aside"));
    for name in ["0000000000.data", "0000000001.data", "0000000002.data"] {
        fs::rename(folder.join(name), &aside).unwrap();
        let why = cluster.restart_store().await.unwrap_err().to_string();
        assert!(why.contains(&format!("{name} is missing")), "{why}");
        fs::rename(&aside, folder.join(name)).unwrap();
    }

    // As after a crash while a file is begun.
    fs::write(folder.join("0000000003.data"), []).unwrap();
    for _ in 0..2 {
        cluster.restart_store().await.unwrap();
        assert_eq!(read(&client(&cluster, "reader"), "third").await.unwrap(), b"sold");
    }
}
