//! Pages that no tree uses still hold what they once did, which must mislead nobody.

use std::task::{Context, Poll, Waker};

use fencepost_core::PAGE_BYTES;
use fencepost_rows::{Reader, Tables};
use futures::Stream;

use crate::rig::{Rig, Volume};

/// A row with two overflow pages, before and after a change at its end.
fn long_rows() -> [Vec<u8>; 2] {
    let mut rig = Rig::new("");
    rig.commit("CREATE TABLE t(x); INSERT INTO t VALUES (zeroblob(12000))");
    let before = rig.bytes();
    rig.db.blob_open("main", "t", "x", 1, false).unwrap().write_at(b"!", 11_000).unwrap();
    [before, rig.bytes()]
}

fn rows_between(files: [Vec<u8>; 2]) -> usize {
    let mut volume = Volume::new();
    let [_, commit] = files.map(|file| volume.commit(&file, false));
    volume.parts(&mut Reader::new(Tables::default()), &commit).unwrap()[0].rows.len()
}

#[test]
fn old_pages_past_the_end_of_the_database_hide_no_update() {
    let [before, after] = long_rows();
    let tail = before[PAGE_BYTES..2 * PAGE_BYTES].to_vec();
    assert_eq!(rows_between([before, after].map(|file| [file, tail.clone()].concat())), 1);
}

#[test]
fn old_pages_that_the_free_list_has_lost_hide_no_update() {
    let [before, after] = long_rows();
    let tail = before[PAGE_BYTES..2 * PAGE_BYTES].to_vec();
    let leaking = |file: Vec<u8>| {
        let mut file = [file, tail.clone()].concat();
        let count = (file.len() / PAGE_BYTES) as u32;
        file[28..32].copy_from_slice(&count.to_be_bytes());
        file
    };
    assert_eq!(rows_between([before, after].map(leaking)), 1);
}

/// A commit to free pages that look like leaves whose first key, of 16 MB, runs in a circle.
#[test]
fn a_commit_to_many_free_pages_does_bounded_work_and_lets_go_of_its_thread() {
    let mut rig = Rig::new("");
    let tables = (0..60).map(|n| format!("CREATE TABLE t{n}(k PRIMARY KEY) WITHOUT ROWID;"));
    rig.commit(&String::from_iter(tables));
    let circle = rig.bytes().len() / PAGE_BYTES;
    let pointer = (circle as u32 + 1).to_be_bytes();
    let mut leaf = vec![0; PAGE_BYTES];
    leaf[..10].copy_from_slice(&[10, 0, 0, 0, 1, 0, 16, 0, 0, 16]);
    // A record of 489 + 4,092 * 4,000 bytes, of which 489 are here.
    leaf[16..25].copy_from_slice(&[0x87, 0xE7, 0x86, 0x69, 5, 0x8F, 0xFF, 0xFF, 0x7E]);
    leaf[20 + 489..][..4].copy_from_slice(&pointer);
    let file = |last: u8| {
        let leaves = [&leaf[..PAGE_BYTES - 1], &[last]].concat().repeat(50);
        [&rig.bytes(), &pointer[..], &[0; PAGE_BYTES - 4], &leaves].concat()
    };
    let mut volume = Volume::new();
    let [_, commit] = [0, 1].map(|last| volume.commit(&file(last), false));
    let mut reader = Reader::new(Tables::default());
    let mut rows = std::pin::pin!(reader.rows(&volume, &commit));
    let mut cx = Context::from_waker(Waker::noop());
    let pauses = (0..).take_while(|_| matches!(rows.as_mut().poll_next(&mut cx), Poll::Pending));
    let pauses = pauses.take(1000).count();
    assert!((1..100).contains(&pauses), "{pauses}");
}
