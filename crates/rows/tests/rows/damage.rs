//! Pages that are no database's, or a damaged one's, give an error and never a panic or a loop.

use fencepost_core::{Error, PAGE_BYTES};
use fencepost_rows::{Reader, Tables};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::rig::{Rig, Volume};

fn database() -> Vec<u8> {
    let mut rig = Rig::new("");
    rig.commit(
        "CREATE TABLE a(x); CREATE TABLE b(k PRIMARY KEY, x) WITHOUT ROWID; CREATE INDEX i ON a(x);
         WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 60)
         INSERT INTO a SELECT printf('%*d', iif(n % 9, 200, 9000), n) FROM r;
         INSERT INTO b SELECT x, rowid FROM a; DELETE FROM a WHERE rowid BETWEEN 9 AND 19",
    );
    rig.bytes()
}

fn first_error(files: &[&[u8]]) -> Option<Error> {
    let (mut volume, mut reader) = (Volume::new(), Reader::new(Tables::default()));
    let errors = files.iter().filter_map(|file| {
        let commit = volume.commit(file, false);
        volume.parts(&mut reader, &commit).err()
    });
    errors.collect::<Vec<_>>().into_iter().next()
}

#[test]
fn what_is_no_database_is_called_so() {
    let mut small_pages = Rig::new("PRAGMA page_size = 1024");
    small_pages.commit("CREATE TABLE a(x); CREATE TABLE b(x); CREATE TABLE c(x)");
    for (file, why) in
        [(vec![7; PAGE_BYTES], "not an SQLite database"), (small_pages.bytes(), "page_size=4096")]
    {
        assert!(
            matches!(first_error(&[&file]), Some(Error::NotADatabase(text)) if text.contains(why))
        );
    }
}

#[test]
fn a_tree_that_points_to_itself_is_malformed() {
    let (good, mut bad) = (database(), database());
    let root = &mut bad[PAGE_BYTES..];
    assert_eq!(root[0], 0x05);
    root[8..12].copy_from_slice(&2u32.to_be_bytes());
    assert!(matches!(first_error(&[&good, &bad]), Some(Error::MalformedDatabase(_))));
}

#[test]
fn random_damage_is_read_or_refused() {
    let (good, mut rng) = (database(), StdRng::seed_from_u64(1));
    let mut refused = 0;
    for _ in 0..600 {
        let mut bad = good.clone();
        for _ in 0..rng.random_range(1..4) {
            let within = if rng.random() { 16 } else { PAGE_BYTES };
            let page = rng.random_range(0..good.len() / PAGE_BYTES);
            bad[page * PAGE_BYTES + rng.random_range(0..within)] =
                rng.random::<u8>() >> rng.random_range(0..4);
        }
        match first_error(&[&good, &bad, &good]) {
            None => {}
            Some(Error::MalformedDatabase(_) | Error::NotADatabase(_)) => refused += 1,
            Some(other) => panic!("{other}"),
        }
    }
    assert!(refused > 50, "{refused}");
}
