//! What a slot carries, and what its being stored makes durable.

use std::time::Duration;

use fencepost_core::{Changes, Lsn, PAGE_BYTES, Proposal, Timestamp, Write};
use fencepost_sequencer::{CommitWaits, Put, Question};

use crate::rig::*;

const LATE_AFTER: Duration = Duration::from_millis(100);

fn sell(rig: &mut Rig, page: u32) -> u64 {
    rig.commit(sale(&page.to_string(), Lsn(1), page))
}

/// Starts the next put, and gives how many earlier batches it carries.
fn carried(rig: &mut Rig) -> usize {
    rig.wait(Duration::from_millis(20));
    rig.sequencer.poll_put().expect("commits are waiting").batches.len() - 1
}

#[test]
fn a_commits_wait_is_counted_once_as_that_for_its_slot_and_that_for_the_store() {
    let (mut rig, ms) = (Rig::new(), Duration::from_millis);
    rig.sequencer.take_waits();
    for page in 0..2 {
        sell(&mut rig, page);
        rig.wait(ms(20));
    }
    let slot = rig.sequencer.poll_put().expect("commits are waiting").slot;
    rig.wait(ms(50));
    rig.sequencer.slot_stored(slot);
    let waits = CommitWaits { commits: 2, for_slot: ms(40 + 20), for_store: ms(2 * 50) };
    assert_eq!([(); 2].map(|()| rig.sequencer.take_waits()), [waits, CommitWaits::default()]);
}

#[test]
fn a_commit_is_saved_by_the_first_slot_that_holds_it() {
    let mut rig = Rig::new();
    let [(a, first), (b, second), (c, _)] = [0, 1, 2].map(|n| (sell(&mut rig, n), rig.put()));
    rig.sequencer.slot_stored(second);
    assert_eq!(rig.answers([a, b, c]), ["saved 2", "saved 3", "waits"]);
    rig.sequencer.slot_stored(first);
    assert_eq!(rig.answers([c]), ["waits"]);
}

fn sell_a_lot(rig: &mut Rig) -> u64 {
    let pages = (10..110).map(|page| Write::whole(page, vec![7; PAGE_BYTES].into()));
    rig.commit(Proposal {
        changes: Changes::of(pages.collect()).unwrap(),
        ..sale("large", Lsn(1), 9)
    })
}

#[test]
fn a_slot_that_carries_nothing_waits_for_those_before_it() {
    let mut rig = Rig::new();
    let [(a, first), (b, second)] =
        [(sell_a_lot(&mut rig), rig.put()), (sell(&mut rig, 0), rig.put())];
    rig.sequencer.slot_stored(second);
    let head = rig.ask(Question::Head(shop()));
    assert_eq!(rig.answers([a, b, head]), ["waits", "waits", "head 1"]);
    rig.sequencer.slot_stored(first);
    assert_eq!(rig.answers([a, b]), ["saved 2", "saved 3"]);
}

#[test]
fn a_queue_spaces_slots_out_and_they_still_carry() {
    let mut rig = Rig::new();
    (0..100).for_each(|_| rig.sequencer.put_took(Duration::from_millis(560)));
    sell(&mut rig, 0);
    rig.put();
    sell(&mut rig, 1);
    rig.wait(Duration::from_millis(70));
    assert!(rig.sequencer.poll_put().is_none());
    assert_eq!(carried(&mut rig), 1);
}

#[test]
fn one_tick_with_a_queue_in_the_links_stops_the_carrying_until_the_next() {
    let mut rig = Rig::new();
    let mut pages = 0..;
    let carries = [0, 20, 50, 0].map(|delay_ms| {
        rig.tick_with_delay(delay_ms);
        sell(&mut rig, pages.next().unwrap());
        let first = rig.put();
        sell(&mut rig, pages.next().unwrap());
        let count = carried(&mut rig);
        [first, first + 1].into_iter().for_each(|slot| rig.sequencer.slot_stored(slot));
        count
    });
    assert_eq!(carries, [1, 1, 0, 1]);
}

/// The puts that start within two seconds, if none is answered.
fn unanswered_puts(rig: &mut Rig) -> Vec<Put> {
    let step = |_| {
        rig.wait(Duration::from_millis(10));
        rig.sequencer.poll_probe();
        rig.sequencer.poll_put()
    };
    (0..200).filter_map(step).collect()
}

#[test]
fn a_late_batch_is_carried_by_every_slot_in_reach_although_no_commit_follows() {
    let mut rig = Rig::new();
    let (asked, slot) = (sell(&mut rig, 0), rig.put());
    assert!(unanswered_puts(&mut rig).is_empty(), "nothing counts as late yet");
    rig.sequencer.set_late_after(Some(LATE_AFTER));
    let puts = unanswered_puts(&mut rig);
    assert_eq!(Vec::from_iter(puts.iter().map(|put| put.batches.len())), [2, 3, 4, 5, 6, 7, 8]);
    rig.sequencer.slot_stored(slot + 7);
    assert_eq!(rig.answers([asked]), ["saved 2"]);
}

#[test]
fn an_idle_lane_moves_past_a_key_that_its_probes_cannot_read() {
    let mut rig = Rig::new();
    rig.sequencer.set_late_after(Some(LATE_AFTER));
    let puts = unanswered_puts(&mut rig);
    let head = rig.ask(Question::Head(shop()));
    assert_eq!(rig.answers([head]), ["waits"]);
    rig.sequencer.slot_stored(puts[1].slot);
    assert_eq!(rig.sequencer.slots_durable(), puts[1].slot + 1);
}

/// Commits so many whole pages, each by itself.
fn sell_pages(rig: &mut Rig, pages: impl Iterator<Item = u32>) -> u64 {
    let commit = |page| {
        let changes = Changes::of(vec![Write::whole(page, vec![7; PAGE_BYTES].into())]).unwrap();
        rig.commit(Proposal { changes, ..sale(&format!("{page}"), Lsn(1), page) })
    };
    pages.map(commit).fold(0, u64::max)
}

#[test]
fn the_last_slots_in_reach_of_a_batch_that_does_not_fit_wait_until_it_is_late() {
    let mut rig = Rig::new();
    rig.sequencer.set_late_after(Some(LATE_AFTER));
    let (asked, _) = (sell_pages(&mut rig, 10..310), rig.put());
    let carries = [0, 1, 2, 3, 4].map(|page| (sell(&mut rig, page), carried(&mut rig)).1);
    assert_eq!(carries, [0, 1, 2, 3, 4]);
    sell(&mut rig, 5);
    rig.wait(LATE_AFTER);
    assert!(rig.sequencer.poll_put().is_none());
    let puts = unanswered_puts(&mut rig);
    assert_eq!(Vec::from_iter(puts.iter().map(|put| put.batches.len())), [7, 8]);
    rig.sequencer.slot_stored(puts[0].slot);
    assert_eq!(rig.answers([asked]), ["saved 301"]);
}

#[test]
fn a_slot_out_of_reach_of_a_gap_saves_nothing_and_proves_nothing() {
    let mut rig = Rig::new();
    let proven_at = rig.sequencer.proven_at();
    let sent: [_; 9] = std::array::from_fn(|page| (sell(&mut rig, page as u32), rig.put()));
    rig.sequencer.slot_stored(sent[8].1);
    assert_eq!(rig.answers(sent.map(|(asked, _)| asked)), ["waits"; 9]);
    assert_eq!(rig.sequencer.proven_at(), proven_at);
    rig.sequencer.slot_stored(sent[0].1);
    assert_eq!(rig.answers([sent[8].0]), ["saved 10"]);
}

#[test]
fn a_large_commit_is_sent_once() {
    let mut rig = Rig::new();
    sell_a_lot(&mut rig);
    rig.put();
    let carries = [0, 1, 2].map(|page| {
        sell(&mut rig, page);
        carried(&mut rig)
    });
    assert_eq!(carries, [0, 1, 2]);
}

#[test]
fn heavy_commits_are_carried_only_by_the_next_slot_and_the_last_in_reach_and_no_slot_waits_for_them()
 {
    let mut rig = Rig::new();
    rig.sequencer.set_late_after(Some(LATE_AFTER * 10));
    let mut pages = 10..;
    let carries = [120, 14, 14, 14, 14, 14, 14, 14].map(|commits| {
        sell_pages(&mut rig, pages.by_ref().take(commits));
        carried(&mut rig)
    });
    assert_eq!(carries, [0, 0, 1, 1, 1, 1, 6, 7]);
}

/// See docs/known-issues.md.
#[test]
#[should_panic = "three keys stop the lane"]
fn a_heavy_batch_gets_past_three_frozen_slots() {
    let mut rig = Rig::new();
    rig.sequencer.set_late_after(Some(LATE_AFTER));
    let (heavy, _frozen) = (sell_a_lot(&mut rig), rig.put());
    for later in 1..=8 {
        sell(&mut rig, later);
        rig.wait(Duration::from_millis(20));
        let put = rig.sequencer.poll_put().expect("commits are waiting");
        if ![6, 7].contains(&later) {
            rig.sequencer.slot_stored(put.slot);
        }
    }
    assert_eq!(rig.answers([heavy]), ["saved 2"], "three keys stop the lane");
}

#[test]
fn heavy_commits_are_carried_at_once_for_a_while_after_a_put_has_hung() {
    let (mut rig, mut pages) = (Rig::new(), 10..);
    sell(&mut rig, 0);
    rig.put();
    let carries = [5, 30, 100].map(|slots| {
        for page in pages.by_ref().take(slots) {
            sell(&mut rig, page);
            rig.store();
        }
        sell_pages(&mut rig, pages.by_ref().take(28));
        let first = rig.put();
        sell_pages(&mut rig, pages.by_ref().take(14));
        let count = carried(&mut rig);
        [first, first + 1].into_iter().for_each(|slot| rig.sequencer.slot_stored(slot));
        count
    });
    assert_eq!(carries, [0, 1, 0]);
}

#[test]
fn puts_follow_each_other_closely_only_while_a_hot_volume_fills_the_lane() {
    let gap_ms = |measured_over_ms| {
        let mut rig = Rig::new();
        rig.sequencer.measure(Duration::from_millis(measured_over_ms));
        rig.sequencer.set_time(Duration::from_secs(1), Timestamp(1));
        sell(&mut rig, 0);
        rig.sequencer.poll_put().unwrap();
        sell(&mut rig, 1);
        rig.answers([]);
        rig.sequencer.due_at().unwrap().subsec_millis()
    };
    // The rig's one commit so far counts as 100 a second, and as 500.
    assert_eq!([10, 2].map(gap_ms), [13, 3]);
}
