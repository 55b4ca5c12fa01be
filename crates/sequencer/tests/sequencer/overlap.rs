//! What a slot carries, and what its being stored makes durable.

use std::time::Duration;

use fencepost_core::{Changes, Lsn, PAGE_BYTES, Proposal, Timestamp, Write};
use fencepost_sequencer::Question;

use crate::rig::*;

fn sell(rig: &mut Rig, page: u32) -> u64 {
    rig.commit(sale(&page.to_string(), Lsn(1), page))
}

/// Starts the next put, and gives how many earlier batches it carries.
fn carried(rig: &mut Rig) -> usize {
    rig.wait(Duration::from_millis(20));
    rig.sequencer.poll_put().expect("commits are waiting").batches.len() - 1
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

#[test]
fn under_strain_a_slot_carries_nothing_and_waits_for_those_before_it() {
    let mut rig = Rig::new();
    [0, 50, 50, 50, 50].into_iter().for_each(|delay_ms| rig.tick_with_delay(delay_ms));
    let renewal = rig.sequencer.poll_probe().unwrap();
    rig.sequencer.probe_found_nothing(renewal);
    let [(a, first), (b, second)] = [0, 1].map(|page| (sell(&mut rig, page), rig.put()));
    rig.sequencer.slot_stored(second);
    let head = rig.ask(Question::Head(shop()));
    assert_eq!(rig.answers([a, b, head]), ["waits", "waits", "head 1"]);
    rig.sequencer.slot_stored(first);
    assert_eq!(rig.answers([a, b]), ["saved 2", "saved 3"]);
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
    let pages = (10..110).map(|page| Write::whole(page, vec![7; PAGE_BYTES].into()));
    rig.commit(Proposal { changes: Changes::Inline(pages.collect()), ..sale("large", Lsn(1), 9) });
    rig.put();
    let carries = [0, 1, 2].map(|page| {
        sell(&mut rig, page);
        carried(&mut rig)
    });
    assert_eq!(carries, [0, 1, 2]);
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
        rig.sequencer.due_at().unwrap().subsec_millis()
    };
    // The rig's one commit so far counts as 100 a second, and as 500.
    assert_eq!([10, 2].map(gap_ms), [14, 3]);
}
