//! Single cases, step by step.

use std::time::Duration;

use fencepost_concurrency::{
    Claims, Item, Kind, Need, Question, Refusal, Scheduler, Standing, Tip, TransactionNo, Used,
    Verdict,
};
use fencepost_core::{Head, Lsn};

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

fn told(item: Item) -> Claims {
    let mut claims = Claims::default();
    claims.read(item, 1, false);
    claims
}

#[test]
fn two_ways_to_ask_exclude_each_other_only_about_one_key_or_after_a_scan() {
    for (about, waits) in [(Item::Key(3, 7), true), (Item::Key(3, 8), false), (Item::Tree(3), true)]
    {
        let mut scheduler = Scheduler::default();
        let granted = [(0b01, Item::Row(STOCK, 7)), (0b10, about)].map(|(asks, item)| {
            let asker = scheduler.begin(Kind::Immediate);
            scheduler.ask(asker, locks(|it| it.ask(Question { asks, writes: 0b11 }, &told(item))))
        });
        assert_eq!(granted, [true, !waits], "{about:?}");
    }
}

#[test]
fn two_ways_to_ask_one_thing_exclude_each_other_but_neither_excludes_itself() {
    let mut scheduler = Scheduler::default();
    let mut asks = |asks, writes| {
        let (asker, mut claims) = (scheduler.begin(Kind::Immediate), Claims::default());
        claims.ask(Question { asks, writes }, &told(Item::Row(STOCK, 7)));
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

fn locks(add: impl FnOnce(&mut Claims)) -> Need {
    let mut claims = Claims::default();
    add(&mut claims);
    Need::Locks(claims)
}

fn hold(row: u64) -> Need {
    locks(|it| it.hold(Item::Row(STOCK, row)))
}

fn heed(row: u64) -> Need {
    locks(|it| it.heed(Item::Row(STOCK, row)))
}

/// Two that have been told their places.
fn in_order(scheduler: &mut Scheduler) -> [TransactionNo; 2] {
    [(); 2].map(|()| {
        let it = scheduler.begin(Kind::Immediate);
        scheduler.draw_time(it, 0, 5, Lsn(0));
        scheduler.note_silent(it, Duration::MAX);
        it
    })
}

#[test]
fn claims_on_one_row_clash_alike_however_many_other_rows_come_with_them() {
    type Add = fn(&mut Claims, Item);
    let (read, write): (Add, Add) = (|it, row| it.read(row, 1, false), |it, row| it.write(row, 1));
    let pairs: [(Add, Add, bool); 6] = [
        (read, write, true),
        (Claims::hold, Claims::hold, true),
        (Claims::hold, Claims::heed, true),
        (read, read, false),
        (write, write, false),
        (Claims::heed, Claims::heed, false),
    ];
    let sizes = [(1, 1), (1, 3000), (3000, 1), (3000, 3000)];
    for (at, (one, other, do_clash)) in pairs.into_iter().enumerate() {
        for (ones, others) in sizes {
            // The row that they share comes last.
            let of = |add: Add, rows: u64, from: u64| {
                let rows = (from + 1..from + rows).chain([0]);
                locks(|it| rows.for_each(|row| add(it, Item::Row(STOCK, row))))
            };
            let needs = [of(one, ones, 10_000), of(other, others, 20_000)];
            for first in [0, 1] {
                let mut scheduler = Scheduler::default();
                let [holder, asker] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
                assert!(scheduler.ask(holder, needs[first].clone()));
                let is_granted = scheduler.ask(asker, needs[1 - first].clone());
                assert_eq!(is_granted, !do_clash, "pair {at}, with {ones} and {others} rows");
            }
        }
    }
}

#[test]
fn a_commit_that_has_not_locked_its_single_rows_outdates_them_all() {
    for need in [locks(|it| it.write_all(STOCK)), Need::volume()] {
        let mut scheduler = Scheduler::default();
        let [_, writer] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
        assert!(scheduler.ask(writer, need));
        scheduler.end(writer, Some(Lsn(2)));
        let Need::Locks(read) = exclusive(7) else { unreachable!() };
        assert!(scheduler.is_outdated(&read, Lsn(1)) && !scheduler.is_outdated(&read, Lsn(2)));
    }
}

#[test]
fn a_hold_ends_when_its_client_asks_to_commit_unless_it_has_changed_the_row() {
    for has_changed in [false, true] {
        let mut scheduler = Scheduler::default();
        let [holder, waiter] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
        assert!(scheduler.ask(holder, hold(1)) && !scheduler.ask(waiter, hold(1)));
        assert!(scheduler.ask(holder, heed(if has_changed { 1 } else { 2 })));
        scheduler.note_committing(holder);
        assert_eq!(scheduler.poll(), (!has_changed).then_some((waiter, Verdict::Granted)));
    }
}

#[test]
fn a_hold_gives_way_in_a_deadlock_only_once_its_client_has_asked_to_commit() {
    for (is_committing, verdict) in [(true, Verdict::Granted), (false, Verdict::Deadlock)] {
        let mut scheduler = Scheduler::default();
        let [ahead, behind] = in_order(&mut scheduler);
        assert!(scheduler.ask(behind, hold(1)) && scheduler.ask(behind, heed(1)));
        assert!(!scheduler.ask(ahead, hold(1)));
        is_committing.then(|| scheduler.note_committing(behind));
        assert_eq!(scheduler.ask(behind, Need::Front), !is_committing);
        assert_eq!(scheduler.poll(), Some((ahead, verdict)));
    }
}

#[test]
fn one_that_only_heeds_a_row_gives_way_in_a_deadlock_and_commits_after_the_holder() {
    let mut scheduler = Scheduler::default();
    let [holder, writer] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
    assert!(scheduler.ask(holder, hold(1)) && scheduler.ask(writer, heed(2)));
    assert!(!scheduler.ask(writer, heed(1)) && scheduler.ask(holder, hold(2)));
    scheduler.note_committing(holder);
    assert_eq!((scheduler.poll(), scheduler.poll()), (Some((writer, Verdict::Granted)), None));
}

#[test]
fn of_two_that_hold_rows_in_opposite_orders_the_one_that_has_changed_nothing_fails() {
    let mut scheduler = Scheduler::default();
    let [reader, actor] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
    assert!(scheduler.ask(reader, hold(2)) && scheduler.ask(actor, hold(1)));
    assert!(scheduler.ask(actor, heed(1)));
    assert!(!scheduler.ask(reader, hold(1)) && scheduler.ask(actor, hold(2)));
    assert_eq!(scheduler.poll(), Some((reader, Verdict::Deadlock)));
}

#[test]
fn a_migration_passes_nobody_who_holds_a_row() {
    let mut scheduler = Scheduler::default();
    let [migration, sale] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
    assert!(scheduler.ask(migration, hold(1)) && scheduler.ask(sale, hold(2)));
    assert!(!scheduler.ask(sale, hold(1)) && scheduler.ask(migration, Need::volume()));
    assert_eq!(scheduler.poll(), Some((sale, Verdict::Deadlock)));
}

#[test]
fn those_who_wait_for_a_row_get_it_in_their_order() {
    let mut scheduler = Scheduler::default();
    let all = [(); 4].map(|()| scheduler.begin(Kind::Immediate));
    let granted = all.iter().zip([heed(1), hold(1), heed(1), hold(1)]);
    let granted = Vec::from_iter(granted.map(|(it, need)| scheduler.ask(*it, need)));
    assert_eq!(granted, [true, false, false, false]);
    for pair in all.windows(2) {
        scheduler.end(pair[0], None);
        assert_eq!((scheduler.poll(), scheduler.poll()), (Some((pair[1], Verdict::Granted)), None));
    }
}

#[test]
fn one_that_must_ask_again_keeps_its_place_in_the_line() {
    let mut scheduler = Scheduler::default();
    let [holder, older, younger] = [(); 3].map(|()| scheduler.begin(Kind::Immediate));
    assert!(scheduler.ask(holder, hold(1)) && !scheduler.ask(younger, hold(1)));
    assert!(!scheduler.ask(older, hold(1)));
    scheduler.end(holder, None);
    assert_eq!((scheduler.poll(), scheduler.poll()), (Some((older, Verdict::Granted)), None));
}

#[test]
fn one_whose_time_is_over_loses_what_others_wait_for_though_it_is_never_silent() {
    for needs_row in [false, true] {
        let mut scheduler = Scheduler::default();
        let [job, sale] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
        assert!(scheduler.ask(job, Need::Gate(0)) && scheduler.ask(job, hold(1)));
        assert!(!scheduler.ask(sale, if needs_row { hold(1) } else { Need::Gate(0) }));
        scheduler.note_silent(job, Duration::from_secs(5));
        assert!(scheduler.resume(job, Duration::from_secs(4)) && scheduler.poll().is_none());
        scheduler.note_silent(job, Duration::from_secs(5));
        assert_eq!(scheduler.resume(job, Duration::from_secs(5)), !needs_row);
        assert_eq!(scheduler.poll(), Some((sale, Verdict::Granted)));
    }
}

#[test]
fn a_commit_waits_in_the_order_rather_than_take_an_old_time() {
    for (clock, time) in [(5005, 5), (5006, 5006)] {
        let mut scheduler = Scheduler::default();
        let [dead, stamper] = [(); 2].map(|()| scheduler.begin(Kind::Immediate));
        scheduler.draw_time(dead, 0, 5, Lsn(0));
        assert_eq!(scheduler.stamp(stamper, 0, clock, Lsn(0)), time);
        assert_eq!(scheduler.ask(stamper, Need::Front), time < clock);
    }
}

#[test]
fn one_that_is_ahead_takes_no_old_time_from_one_behind_it() {
    let mut scheduler = Scheduler::default();
    let [ahead, behind] = in_order(&mut scheduler);
    assert_eq!([5005, 5006].map(|clock| scheduler.draw_time(ahead, 0, clock, Lsn(0))), [5, 5006]);
    let tip = Tip { tenure: None, state: Default::default() };
    let standings = [ahead, behind].map(|it| scheduler.standing_on(it, tip));
    assert_eq!(standings, [Standing::Next, Standing::Overtaken]);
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

/// Takes its rows in two requests, and commits.
fn transfer(scheduler: &mut Scheduler, it: TransactionNo, rows: [u64; 2]) {
    for row in rows {
        assert!(scheduler.ask(it, hold(row)));
        scheduler.note_silent(it, Duration::MAX);
    }
    scheduler.end(it, None);
}

fn at_gate(scheduler: &mut Scheduler, kind: Kind, first: u64) -> (TransactionNo, bool) {
    let it = scheduler.begin(kind);
    (it, scheduler.ask(it, Need::Gate(first)))
}

#[test]
fn a_line_at_the_gate_goes_in_by_growing_crowds_unless_its_program_would_deadlock() {
    for (kind, is_risky, rounds_expected) in
        [(Kind::Deferred, false, 6), (Kind::Immediate, false, 21), (Kind::Immediate, true, 200)]
    {
        let mut scheduler = Scheduler::default();
        let line = [(); 200].map(|()| at_gate(&mut scheduler, kind, 0));
        let (mut inside, mut rounds) = (vec![line[0].0], 0);
        while !inside.is_empty() {
            let rows = if is_risky && rounds % 2 == 1 { [2, 1] } else { [1, 2] };
            inside.into_iter().for_each(|it| transfer(&mut scheduler, it, rows));
            inside = std::iter::from_fn(|| Some(scheduler.poll()?.0)).collect();
            rounds += 1;
        }
        assert_eq!((rounds, scheduler.entries()), (rounds_expected, 0), "{kind:?}");
    }
}

#[test]
fn a_hold_out_of_the_order_is_a_risk_though_nobody_else_is_there() {
    let cases = [(hold(3), false), (hold(1), true), (heed(2), false), (heed(1), true)];
    for (at, (next, is_risk)) in cases.into_iter().enumerate() {
        let mut scheduler = Scheduler::default();
        for _ in 0..20 {
            let (usual, _) = at_gate(&mut scheduler, Kind::Immediate, 0);
            transfer(&mut scheduler, usual, [1, 2]);
            let (sale, _) = at_gate(&mut scheduler, Kind::Immediate, 0);
            assert!(scheduler.ask(sale, hold(2)));
            scheduler.note_silent(sale, Duration::MAX);
            assert!(scheduler.ask(sale, next.clone()));
            scheduler.end(sale, None);
        }
        let are_inside = [(); 2].map(|()| at_gate(&mut scheduler, Kind::Immediate, 0).1);
        assert_eq!(are_inside, [true, !is_risk], "case {at}");
    }
}

#[test]
fn one_that_has_stalled_keeps_out_only_those_with_whom_it_is_known_to_deadlock() {
    let mut scheduler = Scheduler::default();
    for rows in [[1, 2], [2, 1]] {
        let (it, _) = at_gate(&mut scheduler, Kind::Immediate, 0);
        transfer(&mut scheduler, it, rows);
    }
    let [paused, sale, rival] = [0, 1, 0].map(|it| at_gate(&mut scheduler, Kind::Immediate, it));
    assert_eq!([paused.1, sale.1, rival.1], [true, false, false]);
    assert_eq!([0, 500].map(|ms| scheduler.evict_silent(Duration::from_millis(ms))), [0, 0]);
    assert_eq!(scheduler.poll(), Some((sale.0, Verdict::Granted)));
    scheduler.end(sale.0, None);
    assert_eq!(scheduler.poll(), None);
}

#[test]
fn each_of_a_crowd_on_one_row_waits_only_for_its_holder_and_for_the_one_before() {
    let mut scheduler = Scheduler::default();
    let dead = scheduler.begin(Kind::Immediate);
    scheduler.note_silent(dead, Duration::ZERO);
    // Work that grew with the square of the crowd would not end.
    let crowd = Vec::from_iter((0..20_000).map(|_| scheduler.begin(Kind::Immediate)));
    assert_eq!(crowd.iter().filter(|it| scheduler.ask(**it, hold(1))).count(), 1);
    assert_eq!(scheduler.blockers(crowd[99]), [crowd[98], crowd[0]]);
    assert_eq!(scheduler.evict_silent(Duration::from_secs(1)), 0);
    for pair in crowd.windows(2) {
        scheduler.end(pair[0], None);
        assert_eq!((scheduler.poll(), scheduler.poll()), (Some((pair[1], Verdict::Granted)), None));
    }
}

#[test]
fn one_clients_transactions_on_the_same_rows_keep_nobody_at_the_gate_once_others_have_overlapped() {
    let mut scheduler = Scheduler::default();
    let mut open =
        std::collections::VecDeque::from([(); 20].map(|()| scheduler.begin(Kind::Immediate)));
    for round in 0..200 {
        let (it, client) = (open.pop_front().unwrap(), round % 20);
        assert!(scheduler.ask(it, Need::Gate(0)));
        let rows = if round / 20 % 2 == 0 { [client, client + 20] } else { [client + 20, client] };
        transfer(&mut scheduler, it, rows);
        open.push_back(scheduler.begin(Kind::Immediate));
    }
    assert!(open.into_iter().all(|it| scheduler.ask(it, Need::Gate(0))));
}

/// Inserts a row as a program of that table, and is told its id.
fn insert(scheduler: &mut Scheduler, table: u32) -> TransactionNo {
    let it = scheduler.begin(Kind::Deferred);
    let id = scheduler.draw_ids(it, table.into(), table, (1, Lsn(0))).unwrap();
    scheduler.note_ids(it, table, Used { rows: 1, last: Some(id) }, false).unwrap();
    scheduler.note_silent(it, Duration::ZERO);
    it
}

fn tip(lsn: u64) -> Tip {
    Tip { tenure: None, state: Head { lsn: Lsn(lsn), ..Head::default() } }
}

#[test]
fn one_that_pauses_after_it_was_told_an_id_holds_up_only_later_inserts_into_that_table() {
    let mut scheduler = Scheduler::default();
    for lsn in 1..=64 {
        let it = insert(&mut scheduler, 2);
        scheduler.note_sent(it, tip(0));
        scheduler.end(it, Some(Lsn(lsn)));
    }
    let [paused, same, other] = [2, 2, 3].map(|table| insert(&mut scheduler, table));
    assert!(scheduler.ask(other, Need::Front) && !scheduler.ask(same, Need::Front));
    assert_eq!(scheduler.standing_on(other, tip(0)), Standing::Next);
    // Nor does a time of which it is not told make it wait, such as that of a column's default.
    scheduler.stamp(other, 3, 5, Lsn(0));
    assert_eq!(scheduler.standing_on(other, tip(0)), Standing::Next);
    assert_eq!(scheduler.blockers(same), [paused]);
}

#[test]
fn a_writer_passes_a_reader_whose_commit_is_sent_but_follows_it_if_that_is_lost() {
    let mut scheduler = Scheduler::default();
    let [reader, writer] = [(); 2].map(|()| scheduler.begin(Kind::Deferred));
    assert!(scheduler.ask(reader, exclusive(1)));
    assert!(!scheduler.ask(writer, locks(|it| it.write(Item::Row(STOCK, 1), 1))));
    scheduler.note_sent(reader, tip(1));
    assert_eq!(scheduler.poll(), Some((writer, Verdict::Granted)));
    assert_eq!(scheduler.standing_on(writer, tip(0)), Standing::Behind);
}

#[test]
fn one_that_gives_up_its_place_to_pass_a_sent_reader_must_draw_again() {
    let mut scheduler = Scheduler::default();
    let [reader, writer] = [(); 2].map(|()| scheduler.begin(Kind::Deferred));
    assert!(scheduler.ask(reader, exclusive(1)));
    scheduler.draw_time(writer, 0, 5, Lsn(0));
    scheduler.note_sent(reader, tip(1));
    assert!(!scheduler.ask(writer, locks(|it| it.write(Item::Row(STOCK, 1), 1))));
    assert_eq!(scheduler.poll(), Some((writer, Verdict::Granted)));
    assert!(!scheduler.has_place(writer));
}

#[test]
fn a_near_client_passes_a_distant_one_but_no_reader_whose_sent_commit_it_must_follow() {
    for (row, standing) in [(1, Standing::Behind), (2, Standing::Next)] {
        let mut scheduler = Scheduler::default();
        for lsn in 1..=16 {
            let it = insert(&mut scheduler, 2);
            scheduler.note_sent(it, tip(0));
            scheduler.end(it, Some(Lsn(lsn)));
        }
        let [distant, reader, near] = [(); 3].map(|()| scheduler.begin(Kind::Deferred));
        scheduler.note_round_trip(distant, Duration::from_millis(50));
        scheduler.note_round_trip(near, Duration::from_millis(1));
        scheduler.draw_time(distant, 9, 5, Lsn(0));
        assert!(scheduler.ask(reader, exclusive(1)));
        scheduler.note_sent(reader, tip(1));
        assert!(scheduler.ask(near, locks(|it| it.write(Item::Row(STOCK, row), 1))));
        _ = scheduler.draw_ids(near, 2, 2, (1, Lsn(0)));
        scheduler.note_lost(reader);
        assert_eq!(scheduler.standing_on(near, tip(0)), standing);
    }
}

#[test]
fn a_query_of_many_rows_keeps_others_at_the_gate_only_under_begin_immediate() {
    for (kind, is_let_in) in [(Kind::Deferred, true), (Kind::Immediate, false)] {
        let mut scheduler = Scheduler::default();
        for event in (0..40).map(|it| it * 1000) {
            let (it, _) = at_gate(&mut scheduler, kind, 0);
            assert!(scheduler.ask(it, exclusive(event)));
            scheduler.note_silent(it, Duration::MAX);
            let seats =
                |it: &mut Claims| (1..500).for_each(|n| it.read(Item::Row(3, event + n), 1, true));
            assert!(scheduler.ask(it, locks(seats)));
            scheduler.end(it, None);
        }
        assert_eq!([(); 2].map(|()| at_gate(&mut scheduler, kind, 0).1), [true, is_let_in]);
    }
}
