//! What becomes of a proposal, and when that may be said.

use fencepost_core::{Base, Bulk, Changes, Checksum, CommitId, Head, Lsn, Proposal, Resize};
use fencepost_core::{Tenure, Timestamp, Tip, Write};
use fencepost_sequencer::{LEASE, Question};

use crate::rig::*;

#[test]
fn a_copy_gets_the_first_lsn_once_that_is_durable_and_a_reused_id_is_invalid() {
    let mut rig = Rig::new();
    let sent = [0, 0, 1].map(|page| rig.commit(sale("a", Lsn(1), page)));
    assert_eq!(rig.answers(sent), ["waits"; 3]);
    rig.store();
    assert_eq!(rig.answers(sent), ["saved 2", "saved 2", "invalid"]);

    rig.commit(sale("b", Lsn(2), 0));
    rig.store();
    let late = rig.commit(sale("a", Lsn(1), 0));
    assert_eq!(rig.answers([late]), ["saved 2"]);
}

#[test]
fn a_saved_commit_that_is_sent_again_on_a_later_base_does_not_apply_again() {
    let mut rig = Rig::new();
    let first = [sale("a", Lsn(1), 0), sale("b", Lsn(1), 1)].map(|sale| rig.commit(sale));
    rig.store();
    let changed = rig.commit(sale("b", Lsn(2), 1));
    assert_eq!(rig.answers([first[1], changed]), ["saved 3", "invalid"]);
}

#[test]
fn only_an_only_copy_is_refused_for_a_commit_that_is_not_durable() {
    let mut rig = Rig::new();
    rig.commit(sale("a", Lsn(1), 0));
    let rivals = [rig.attempt(sale("b", Lsn(1), 0), None), rig.commit(sale("c", Lsn(1), 0))];
    assert_eq!(rig.answers(rivals), ["Stale", "waits"]);
    rig.store();
    assert_eq!(rig.answers(rivals), ["Stale", "conflict"]);
}

#[test]
fn a_base_that_this_sequencer_never_showed_is_refused() {
    let mut rig = Rig::new();
    rig.commit(sale("a", Lsn(1), 0));
    let tip = Tip { tenure: Tenure { epoch: 1, ..TENURE }, turn: 7, position: 0 };
    let bases = [Lsn(2).into(), Base { tip: Some(tip), ..Lsn(2).into() }, in_turn(3, 7, 0)];
    let sent = bases.map(|base| rig.commit(sale("b", base, 1)));
    rig.store();
    assert_eq!(rig.answers(sent), ["invalid", "conflict", "conflict"]);
}

#[test]
fn what_a_successor_may_have_saved_is_not_refused_under_the_lease() {
    let mut rig = Rig::new();
    let later = Tenure { epoch: TENURE.epoch + 1, ..TENURE };
    let on_its_tip =
        Base { tip: Some(Tip { tenure: later, turn: 7, position: 0 }), ..Lsn(1).into() };
    let on_its_head = Base { checksum: Some(Checksum([1; 16])), ..Lsn(2).into() };
    let proposals = [
        sale("a", on_its_tip, 0),
        sale("b", on_its_head, 0),
        sale("c", Lsn(2), 0),
        Proposal { changes: upload(later, &[0]), ..sale("d", Lsn(1), 0) },
    ];
    rig.wait(LEASE / 2);
    let earlier_probe = rig.sequencer.poll_probe().unwrap();
    let sent = proposals.map(|proposal| rig.commit(proposal));
    rig.sequencer.probe_found_nothing(earlier_probe);
    assert_eq!(rig.answers(sent), ["waits"; 4]);

    rig.wait(LEASE / 2);
    let probe = rig.sequencer.poll_probe().unwrap();
    rig.sequencer.probe_found_nothing(probe);
    assert_eq!(rig.answers(sent), ["conflict", "conflict", "invalid", "Stale"]);
}

/// An upload of no pages. `[0]` is the layout of one without parts.
fn upload(tenure: Tenure, layout: &'static [u8]) -> Changes {
    let (pages, content) = Default::default();
    Changes::Bulk(Box::new(Bulk { tenure, nonce: 1, pages, content, layout: layout.into() }))
}

#[test]
fn a_base_with_another_checksum_conflicts() {
    let mut rig = Rig::new();
    let opened = sale("opening", Lsn::EMPTY, 9).into_commit(&Head::default(), Timestamp(1)).head;
    let lost = Head { checksum: Checksum([1; 16]), ..opened };
    let sent = [rig.commit(sale("a", lost, 0)), rig.commit(sale("b", opened, 0))];
    rig.store();
    assert_eq!(rig.answers(sent), ["conflict", "saved 2"]);
}

#[test]
fn a_base_from_before_a_deletion_conflicts_whatever_its_pages() {
    let mut rig = Rig::new();
    let changes = Changes::default();
    rig.commit(Proposal { changes, resize: Resize::Delete, ..sale("closing", Lsn(1), 0) });
    let sent = [rig.commit(sale("a", Lsn(1), 50))];
    rig.store();
    let reopening = rig.commit(sale("b", Lsn(2), 0));
    let into_successor = rig.commit(sale("c", Lsn(1), 50));
    rig.store();
    assert_eq!(
        rig.answers([sent[0], reopening, into_successor]),
        ["conflict", "saved 3", "conflict"]
    );
}

#[test]
fn a_commit_without_an_id_is_told_of_its_like_and_never_that_it_was_saved() {
    let mut rig = Rig::new();
    let unnamed = |bits, page| Proposal { id: CommitId::stand_in(bits), ..sale("-", Lsn(1), page) };
    rig.commit(sale("elsewhere", Lsn(1), 5));
    let sent = [
        unnamed(1, 0),
        unnamed(2, 0),
        Proposal { attributes: fencepost_core::Attributes::with_note("other"), ..unnamed(3, 0) },
        sale("named", Lsn(1), 0),
    ];
    let sent = sent.map(|proposal| rig.commit(proposal));
    assert_eq!(rig.answers(sent), ["waits"; 4]);
    rig.store();
    assert_eq!(rig.answers(sent), ["saved 3", "identical to 3", "conflict", "conflict"]);
}

#[test]
fn a_peer_cannot_have_writes_stored_that_do_not_fit_their_commit() {
    let mut rig = Rig::new();
    let write = |page, offset, size| Write { page, offset, data: vec![1; size].into() };
    let with = |changes, resize| Proposal { changes, resize, ..sale("a", Lsn(1), 0) };
    let proposals = [
        with(Changes::of(vec![write(3, 0, 1)]).unwrap(), Resize::To(3)),
        with(Changes::of(vec![write(0, 0, 1)]).unwrap(), Resize::Delete),
        with(upload(TENURE, &[9]), Resize::Fit),
    ];
    let sent = proposals.map(|proposal| rig.commit(proposal));
    assert_eq!(rig.answers(sent), ["invalid"; 3]);
    assert_eq!(rig.sequencer.slots_needed(), rig.sequencer.slots_durable());
}

#[test]
fn after_the_lease_a_head_waits_for_a_new_proof() {
    let mut rig = Rig::new();
    rig.wait(LEASE);
    let early_probe = rig.sequencer.poll_probe().unwrap();
    rig.wait(LEASE);
    let head = rig.ask(Question::Head(shop()));
    rig.sequencer.probe_found_nothing(early_probe);
    assert_eq!(rig.answers([head]), ["waits"]);
    let probe = rig.sequencer.poll_probe().unwrap();
    rig.sequencer.probe_found_nothing(probe);
    assert_eq!(rig.answers([head]), ["head 1"]);
}

#[test]
fn a_closed_shard_saves_what_it_accepted_and_sends_the_rest_elsewhere() {
    let mut rig = Rig::new();
    let accepted = rig.commit(sale("a", Lsn(1), 0));
    rig.turn(7, &[1]);
    let parked = rig.commit(sale("b", Lsn(1), 1));
    rig.sequencer.close(shop().shard());
    let late = rig.commit(sale("c", Lsn(1), 2));
    rig.store();
    assert_eq!(rig.answers([accepted, parked, late]), ["saved 2", "NotHere", "NotHere"]);
}

#[test]
fn attached_rows_count_towards_the_memory_that_awaits_compaction() {
    let held = |rows: Option<&[u8]>| {
        let (mut rig, mut sale) = (Rig::new(), sale("a", Lsn(1), 0));
        let commit = sale.clone().into_commit(&Head::default(), Timestamp(0));
        rows.inspect(|rows| sale.attach_rows(&commit, rows));
        rig.commit(sale);
        rig.store();
        rig.sequencer.uncompacted_bytes()
    };
    assert!(held(Some(&[7; 100])) >= held(None) + 100);
}

#[test]
fn a_burst_on_one_base_gets_only_so_much_of_each_tick() {
    let mut rig = Rig::new();
    let send = |rig: &mut Rig, page: u32, base| {
        let blind =
            Proposal { reads: Some(Default::default()), ..sale(&page.to_string(), base, page) };
        rig.commit(blind)
    };
    let burst = Vec::from_iter((0..3000).map(|page| send(&mut rig, page, Lsn(1))));
    rig.store();
    assert_eq!(rig.answers([burst[500], burst[2999]]), ["saved 502", "overloaded"]);
    let resent = send(&mut rig, 2999, Lsn(1));
    rig.store();
    assert!(rig.answers([resent])[0].starts_with("saved"));
}

#[test]
fn a_volume_takes_thousands_of_commits_in_a_tick_and_still_finds_conflicts_and_copies() {
    let mut rig = Rig::new();
    rig.commit(sale("growth", Lsn(1), 5000));
    rig.store();
    let mut send = |id: &str, page| rig.commit(sale(id, Lsn(2), page));
    let burst = Vec::from_iter((0..4000).map(|page| send(&page.to_string(), page)));
    let late = [burst[3999], send("rival", 17), send("17", 17), send("17", 4001)];
    rig.store();
    assert_eq!(rig.answers(late), ["saved 4002", "conflict", "saved 20", "invalid"]);
}
