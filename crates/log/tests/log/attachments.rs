//! Attached rows cross links, and reach no slot and no other commit.

use fencepost_core::limits::{FORMAT_PAGES_MAX, PAGE_BYTES, PAGES_MAX};
use fencepost_core::{Changes, Commit, CommitId, Head, Patch, Proposal, Timestamp, Write, Writes};
use fencepost_log::{Batch, PackedBatch};
use fencepost_wire::encoding::{decode, encode};

const ROWS: &[u8] = b"three pears";

fn sale(data: &'static str) -> Proposal {
    Proposal {
        volume: "shop".parse().unwrap(),
        id: CommitId::from_random(1),
        base: Default::default(),
        reads: None,
        changes: Changes::of(vec![Write { page: 3, offset: 9, data: data.into() }]).unwrap(),
        resize: Default::default(),
        attributes: Default::default(),
    }
}

fn first(proposal: Proposal) -> Commit {
    proposal.into_commit(&Head::default(), Timestamp(1))
}

/// With rows that were made for the first commit of "sold".
fn with_rows(mut proposal: Proposal, rows: &[u8]) -> Proposal {
    proposal.attach_rows(&first(sale("sold")), rows);
    proposal
}

#[test]
fn rows_cross_a_link_and_change_neither_the_commit_nor_its_slot() {
    let (bare, sent) = (first(sale("sold")), first(with_rows(sale("sold"), ROWS)));
    let received: Commit = decode(&encode(&sent)).unwrap();
    assert_eq!((bare.attached_rows(), received.attached_rows()), (None, Some(ROWS)));
    assert_eq!((&received, received.weight_bytes()), (&bare, bare.weight_bytes()));
    let stored =
        |it: Commit| PackedBatch::of(&Batch::new(vec![("shop".parse().unwrap(), it.into())]));
    assert_eq!(stored(received), stored(bare));
}

#[test]
fn rows_of_another_commit_or_damaged_or_too_heavy_are_not_given() {
    let on_another_base =
        with_rows(sale("sold"), ROWS).into_commit(&first(sale("x")).head, Timestamp(2));
    let mut damaged = encode(&first(with_rows(sale("sold"), ROWS))).to_vec();
    *damaged.last_mut().unwrap() ^= 1;
    let others = [with_rows(sale("sole"), ROWS), with_rows(sale("sold"), &[7; 1000])].map(first);
    for commit in others.into_iter().chain([on_another_base, decode(&damaged).unwrap()]) {
        assert_eq!(commit.attached_rows(), None);
    }
}

#[test]
fn packed_writes_as_clients_send_and_get_them_have_no_place_for_rows() {
    let Changes::Inline(writes) = with_rows(sale("sold"), ROWS).changes else { unreachable!() };
    assert!(writes.as_bytes().ends_with(b"sold"));
    assert!(Writes::from_bytes(writes.as_bytes()).is_ok());
    assert!(Writes::from_bytes(&[writes.as_bytes(), ROWS].concat()).is_err());
}

#[test]
fn writes_with_rows_cross_a_link_whole_in_fewer_bytes_or_are_refused() {
    [PAGES_MAX - 1, FORMAT_PAGES_MAX - 1].into_iter().for_each(cross_a_link);
}

fn cross_a_link(last_page: u32) {
    let patch = |page, offset, bytes, pushed| Patch { page, offset, bytes, pushed };
    let small = (0..40).map(|at| patch(7 + at / 8, at as u16 % 8 * 90, b"ab", at as u16 % 3 * 20));
    let patches = small.chain([patch(99, 0, &[1; PAGE_BYTES], 0), patch(last_page, 9, b"z", 4)]);
    let changes = Changes::Inline(Writes::pack(patches).unwrap());
    let mut proposal = Proposal { changes, ..sale("sold") };
    let bare = first(proposal.clone());
    proposal.attach_rows(&bare, ROWS);
    let sent = encode(&first(proposal));
    let received: Commit = decode(&sent).unwrap();
    assert_eq!((&received, received.attached_rows()), (&bare, Some(ROWS)));
    assert!(sent.len() < encode(&bare).len());

    for at in sent.len() - encode(&received.changes).len()..sent.len() - 16 - ROWS.len() {
        let mut damaged = sent.to_vec();
        damaged[at] ^= 1 << (at % 7);
        let follows = decode::<Commit>(&damaged).is_some_and(|it| it.follows(&Head::default()));
        assert!(!follows && decode::<Commit>(&sent[..at]).is_none(), "at {at}");
    }
}
