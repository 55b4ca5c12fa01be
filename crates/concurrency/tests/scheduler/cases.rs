//! Single cases, step by step.

use std::time::Duration;

use fencepost_concurrency::{
    Claims, Exposure, Item, Kind, Need, Question, Refusal, Scheduler, Verdict,
};
use fencepost_core::Lsn;

use crate::world::STOCK;

fn exclusive(row: u64) -> Need {
    let mut claims = Claims::default();
    claims.read(Item::Row(STOCK, row), 1, true);
    Need::Locks(claims)
}

#[test]
fn a_deadlock_fails_the_deferred_transaction_though_it_is_older() {
    let mut scheduler = Scheduler::default();
    let [deferred, immediate] = [Kind::Deferred, Kind::Immediate].map(|it| scheduler.begin(it));
    assert!(scheduler.ask(deferred, exclusive(1)) && scheduler.ask(immediate, exclusive(2)));
    assert!(!scheduler.ask(deferred, exclusive(2)) && scheduler.ask(immediate, exclusive(1)));
    assert_eq!((scheduler.poll(), scheduler.poll()), (Some((deferred, Verdict::Deadlock)), None));
}

#[test]
fn a_holder_passes_those_who_wait_for_it_and_nobody_fails() {
    let mut scheduler = Scheduler::default();
    let [holder, waiter] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
    let mut written = Claims::default();
    written.write(Item::Row(STOCK, 1), 1);
    assert!(scheduler.ask(holder, exclusive(1)) && !scheduler.ask(waiter, exclusive(1)));
    assert!(scheduler.ask(holder, Need::Locks(written)) && scheduler.poll().is_none());
    assert_eq!(scheduler.exposure(holder), Exposure::None);
}

#[test]
fn a_huge_read_takes_bounded_memory_and_still_keeps_writers_out() {
    let mut scheduler = Scheduler::default();
    let [reader, writer] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
    for statement in 0..20 {
        let mut claims = Claims::default();
        (0..5000).for_each(|row| claims.read(Item::Row(STOCK, statement * 5000 + row), 1, false));
        assert!(scheduler.ask(reader, Need::Locks(claims)));
    }
    assert!(scheduler.entries() < 5000);
    let mut written = Claims::default();
    written.write(Item::Row(STOCK, 99_999), 1);
    assert!(!scheduler.ask(writer, Need::Locks(written)));
}

#[test]
fn changes_are_forgotten_in_bounded_memory_and_an_old_snapshot_then_counts_as_outdated() {
    let mut scheduler = Scheduler::default();
    scheduler.begin(Kind::Deferred);
    for row in 1..50_000 {
        let (writer, mut claims) = (scheduler.begin(Kind::Batch), Claims::default());
        claims.write(Item::Row(STOCK, row), 1);
        assert!(scheduler.ask(writer, Need::Locks(claims)));
        scheduler.end(writer, Some(Lsn(row)));
    }
    let Need::Locks(first) = exclusive(1) else { unreachable!() };
    assert!(scheduler.entries() < 10_000);
    assert!(scheduler.is_outdated(&first, Lsn(0)) && !scheduler.is_outdated(&first, Lsn(49_000)));
}

#[test]
fn a_place_of_which_nobody_was_told_is_given_up_for_a_lock() {
    let mut scheduler = Scheduler::default();
    let [waiter, holder] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
    assert!(scheduler.ask(holder, exclusive(1)));
    scheduler.draw_time(waiter, 0, 5, Lsn(0));
    assert!(!scheduler.ask(waiter, exclusive(1)));
    scheduler.draw_time(holder, 0, 6, Lsn(0));
    assert!(scheduler.ask(holder, Need::Front) && scheduler.poll().is_none());
}

#[test]
fn two_ways_to_ask_one_thing_exclude_each_other_but_neither_excludes_itself() {
    let mut scheduler = Scheduler::default();
    let mut asks = |asks, writes| {
        let (asker, mut claims) = (scheduler.begin(Kind::Immediate), Claims::default());
        claims.ask(Question { asks, writes });
        scheduler.ask(asker, Need::Locks(claims))
    };
    let (paid, payments) = (0b01, 0b10);
    assert!(asks(paid, paid | payments) && asks(paid, paid | payments) && asks(payments, payments));
    assert!(!asks(payments, paid | payments));
}

#[test]
fn nobody_draws_ids_behind_one_that_is_too_large_to_replay() {
    let mut scheduler = Scheduler::default();
    let [large, sale] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
    scheduler.outgrow(large);
    assert_eq!(scheduler.draw_ids(sale, 0, STOCK, (1, Lsn(0))), Err(Refusal::NoBlock(STOCK)));
}

fn latch(row: u64) -> Need {
    let mut claims = Claims::default();
    claims.read(Item::Latch(STOCK, row), 1, true);
    Need::Locks(claims)
}

#[test]
fn a_latch_gives_way_in_a_deadlock_unless_it_is_firm() {
    for (is_firm, verdict) in [(false, Verdict::Granted), (true, Verdict::Deadlock)] {
        let mut scheduler = Scheduler::default();
        let [ahead, behind] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
        for it in [ahead, behind] {
            scheduler.draw_time(it, 0, 5, Lsn(0));
            scheduler.set_silent(it, Some(Duration::MAX));
        }
        assert!(scheduler.ask(behind, latch(1)) && !scheduler.ask(ahead, latch(1)));
        is_firm.then(|| scheduler.make_firm(behind));
        assert_eq!(scheduler.ask(behind, Need::Front), is_firm);
        assert_eq!(scheduler.poll(), Some((ahead, verdict)));
    }
}

#[test]
fn one_whose_latch_has_given_way_goes_on_only_once_it_has_that_back() {
    let mut scheduler = Scheduler::default();
    let [older, younger] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
    assert!(scheduler.ask(older, latch(1)) && scheduler.ask(younger, latch(2)));
    assert!(!scheduler.ask(older, latch(2)) && !scheduler.ask(younger, latch(1)));
    assert_eq!((scheduler.poll(), scheduler.poll()), (Some((older, Verdict::Granted)), None));
    scheduler.note_committing(older);
    let third = scheduler.begin(Kind::Immediate);
    assert_eq!(scheduler.poll(), Some((younger, Verdict::Granted)));
    assert!(scheduler.ask(third, latch(2)));
    assert!(!scheduler.ask(younger, latch(1)), "its statement runs again, and asks for both");
}

#[test]
fn a_deadlock_fails_one_that_waits_for_a_row_and_not_one_that_may_have_acted_on_it() {
    let mut scheduler = Scheduler::default();
    let [reader, actor] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
    let (mut read, mut written) = (Claims::default(), Claims::default());
    read.read(Item::Row(STOCK, 1), 1, false);
    written.write(Item::Row(STOCK, 1), 1);
    assert!(scheduler.ask(reader, Need::Locks(read)) && scheduler.ask(actor, latch(1)));
    assert!(!scheduler.ask(reader, latch(1)));
    scheduler.make_firm(actor);
    assert!(scheduler.ask(actor, Need::Locks(written)));
    assert_eq!(scheduler.poll(), Some((reader, Verdict::Deadlock)));
}

#[test]
fn one_that_has_lent_its_latch_fails_before_the_one_that_has_acted_under_it() {
    let mut scheduler = Scheduler::default();
    let [lender, actor] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
    for it in [actor, lender] {
        scheduler.draw_time(it, 0, 5, Lsn(0));
        scheduler.set_silent(it, Some(Duration::MAX));
    }
    let (mut read, mut written) = (Claims::default(), Claims::default());
    read.read(Item::Row(STOCK, 1), 1, false);
    written.write(Item::Row(STOCK, 1), 1);
    assert!(scheduler.ask(lender, Need::Locks(read)) && scheduler.ask(lender, latch(1)));
    assert!(!scheduler.ask(lender, Need::Front) && scheduler.ask(actor, latch(1)));
    scheduler.make_firm(actor);
    assert!(scheduler.ask(actor, Need::Locks(written)));
    assert_eq!(scheduler.poll(), Some((lender, Verdict::Deadlock)));
}

#[test]
fn a_firm_latch_outranks_one_that_only_keeps_a_reader_waiting() {
    let mut scheduler = Scheduler::default();
    let [reader, actor] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
    assert!(scheduler.ask(reader, exclusive(2)) && scheduler.ask(actor, latch(1)));
    scheduler.make_firm(actor);
    assert!(!scheduler.ask(reader, latch(1)) && scheduler.ask(actor, exclusive(2)));
    assert_eq!(scheduler.poll(), Some((reader, Verdict::Deadlock)));
}

#[test]
fn a_migration_waits_for_all_but_those_who_wait_for_it() {
    let mut scheduler = Scheduler::default();
    let [migration, sale, rival, late] = [(); 4].map(|()| scheduler.begin(Kind::Immediate));
    assert!(scheduler.ask(migration, exclusive(1)) && scheduler.ask(sale, exclusive(2)));
    assert!(scheduler.ask(rival, exclusive(3)) && !scheduler.ask(rival, exclusive(1)));
    assert!(!scheduler.ask(migration, Need::volume()) && !scheduler.ask(late, exclusive(4)));
    scheduler.end(sale, None);
    assert_eq!((scheduler.poll(), scheduler.poll()), (Some((migration, Verdict::Granted)), None));
}
