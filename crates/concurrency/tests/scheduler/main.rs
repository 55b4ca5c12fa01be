//! Workloads for the [model](world) of a volume.

mod cases;
mod world;

use rand::{RngExt, rngs::SmallRng};
use world::{PATIENCE_MS, PUT_MS, Step, Tally, World};

fn sale(dice: &mut SmallRng) -> Vec<Step> {
    let rows: Vec<u64> = (0..dice.random_range(1..=6)).map(|_| dice.random_range(0..50)).collect();
    let mut steps = vec![Step::Insert { table: 2, rows: 1 }, Step::Time];
    steps.push(Step::Insert { table: 3, rows: rows.len() });
    steps.extend(rows.iter().map(|row| Step::Write { row: *row }));
    steps
}

fn anything(dice: &mut SmallRng) -> Vec<Step> {
    let step = |dice: &mut SmallRng| match dice.random_range(0..1000) {
        0..250 => Step::Read { row: dice.random_range(0..20), is_exclusive: dice.random() },
        250..450 => Step::Write { row: dice.random_range(0..20) },
        450..800 => Step::Insert { table: dice.random_range(2..5), rows: dice.random_range(1..3) },
        800..803 => Step::Insert { table: dice.random_range(2..7), rows: 30 },
        803..805 => Step::Stall,
        805..830 => Step::RollBack,
        830..850 => Step::Gate(dice.random_range(0..2)),
        850..860 => Step::Elsewhere,
        860..900 => Step::Sell { amount: dice.random_range(1..60) },
        900..905 => Step::Deliver,
        905..935 => Step::Stamp,
        935..940 => Step::Migrate,
        _ => Step::Time,
    };
    (0..dice.random_range(1..8)).map(|_| step(dice)).collect()
}

#[test]
fn any_mix_keeps_every_rule_through_stalls_and_lost_tips() {
    let tallies: Vec<_> = (0..40).map(|seed| World::run(seed, anything, true, 4000)).collect();
    let sum = |of: fn(&Tally) -> usize| tallies.iter().map(of).sum::<usize>();
    let counts = [
        sum(|it| it.commits),
        sum(|it| it.deadlocks),
        sum(|it| it.evicted),
        sum(|it| it.overtaken),
        sum(|it| it.sent_again),
    ];
    assert!(counts.iter().all(|count| *count > 50), "some case is hardly tested: {counts:?}");
    // A few stalled clients may come one after another.
    let longest = tallies.iter().map(|it| it.longest_wait_ms).max().unwrap();
    assert!(longest < 5 * PATIENCE_MS, "one waited for {longest} ms");
}

#[test]
fn sales_run_side_by_side_and_none_fails_though_tips_are_lost() {
    for seed in 0..10 {
        let tally = World::run(seed, sale, true, 6000);
        assert_eq!(
            tally.deadlocks + tally.without_room + tally.evicted + tally.overtaken,
            0,
            "{tally:?}"
        );
        assert!(tally.sent_again > 20 && tally.commits > 1100, "{tally:?}");
        assert!(tally.open_with_ids_max >= 10 && tally.gaps == 0, "{tally:?}");
    }
}

#[test]
fn stamps_keep_their_order_and_fail_no_sale_though_tips_are_lost() {
    let script = |dice: &mut SmallRng| if dice.random() { vec![Step::Stamp] } else { sale(dice) };
    for seed in 0..10 {
        let tally = World::run(seed, script, true, 6000);
        assert!(tally.overtaken == 0 && tally.sent_again > 20, "{tally:?}");
    }
}

#[test]
fn rollbacks_and_rare_large_sales_leave_few_gaps_and_seldom_fail() {
    let script = |dice: &mut SmallRng| {
        let mut steps = sale(dice);
        steps.extend(dice.random_ratio(1, 400).then_some(Step::Insert { table: 3, rows: 100 }));
        steps.extend(dice.random_ratio(1, 2).then_some(Step::RollBack));
        steps
    };
    let tallies: Vec<_> = (0..10).map(|seed| World::run(seed, script, false, 40_000)).collect();
    assert!(tallies.iter().any(|it| it.without_room > 0));
    assert!(tallies.iter().all(|it| it.without_room <= 1 && it.commits > 1000), "{tallies:?}");
}

#[test]
fn readers_that_never_pause_do_not_starve_a_writer() {
    let script = |dice: &mut SmallRng| match dice.random_ratio(1, 100) {
        true => vec![Step::Write { row: 0 }],
        false => vec![Step::Read { row: 0, is_exclusive: false }, Step::Write { row: 1 }],
    };
    let tally = World::run(0, script, false, 5000);
    assert!(tally.deadlocks == 0 && tally.longest_wait_ms < 10 * PUT_MS, "{tally:?}");
}

#[test]
fn the_gate_keeps_transfers_in_any_order_from_deadlocking() {
    fn transfer(dice: &mut SmallRng) -> Vec<Step> {
        let rows = [dice.random_range(0..6), dice.random_range(0..6)];
        let reads = rows.map(|row| Step::Read { row, is_exclusive: true });
        reads.into_iter().chain(rows.map(|row| Step::Write { row })).collect()
    }
    assert!(World::run(0, transfer, false, 3000).deadlocks > 0);
    let gated = |dice: &mut SmallRng| [vec![Step::Gate(0)], transfer(dice)].concat();
    assert_eq!(World::run(0, gated, false, 3000).deadlocks, 0);
}

fn sum(script: fn(&mut SmallRng) -> Vec<Step>, of: fn(&Tally) -> usize) -> usize {
    (0..10).map(|seed| of(&World::run(seed, script, false, 5000))).sum()
}

/// One in 50 is far larger than any block could be.
fn uneven_size(dice: &mut SmallRng) -> usize {
    if dice.random_ratio(1, 50) { dice.random_range(20..300) } else { 1 }
}

#[test]
fn baskets_of_any_size_never_fail_if_their_lines_come_in_one_statement() {
    let script = |dice: &mut SmallRng| {
        let lines = Step::Insert { table: 3, rows: uneven_size(dice) };
        vec![
            Step::Insert { table: 2, rows: 1 },
            lines,
            Step::Write { row: 0 },
            Step::Write { row: 1 },
        ]
    };
    for seed in 0..10 {
        let tally = World::run(seed, script, false, 5000);
        assert!(tally.without_room == 0 && tally.gaps == 0 && tally.commits > 1300, "{tally:?}");
    }
}

#[test]
fn lines_that_come_one_by_one_get_blocks_and_uneven_ones_fail_only_at_first() {
    fn one_by_one(lines: usize) -> Vec<Step> {
        [vec![Step::Insert { table: 2, rows: 1 }], vec![Step::Insert { table: 3, rows: 1 }; lines]]
            .concat()
    }
    for seed in 0..10 {
        let even = World::run(seed, |dice| one_by_one(dice.random_range(1..=10)), false, 5000);
        assert!(even.without_room == 0 && even.commits > 900, "{even:?}");
        let uneven = |ms| World::run(seed, |dice| one_by_one(uneven_size(dice)), false, ms);
        let (at_first, in_all) = (uneven(5000), uneven(30_000));
        assert!(
            at_first.without_room == in_all.without_room && in_all.commits > 2000,
            "{in_all:?}"
        );
        assert!(in_all.without_room <= 2, "{in_all:?}");
    }
}

#[test]
fn a_rare_program_that_adds_many_rows_never_fails_among_sales() {
    let script = |dice: &mut SmallRng| match dice.random_ratio(1, 300) {
        true => [vec![Step::Gate(1)], vec![Step::Insert { table: 3, rows: 9 }; 9]].concat(),
        false => sale(dice),
    };
    assert_eq!(sum(script, |it| it.without_room), 0);
}

#[test]
fn the_last_items_are_promised_to_one_till_only() {
    let script = |dice: &mut SmallRng| match dice.random_ratio(1, 60) {
        true => vec![Step::Deliver],
        false => vec![Step::Sell { amount: dice.random_range(1..4) }, Step::Write { row: 0 }],
    };
    assert!(sum(script, |it| it.sold_out.min(it.commits)) > 1000);
    assert_eq!(sum(script, |it| it.deadlocks), 0);
}

fn basket(rows: impl Iterator<Item = u64>) -> Vec<Step> {
    let steps = rows.flat_map(|row| [Step::Read { row, is_exclusive: true }, Step::Write { row }]);
    [Step::Gate(0)].into_iter().chain(steps).chain([Step::Insert { table: 2, rows: 1 }]).collect()
}

#[test]
fn baskets_that_are_sorted_or_seldom_meet_soon_cease_to_wait_at_the_gate() {
    let sorted = |dice: &mut SmallRng| basket((0..9).filter(|_| dice.random_ratio(1, 3)));
    let scattered = |dice: &mut SmallRng| basket((0..3).map(|_| dice.random_range(0..20_000)));
    for (seed, script) in (0..10).zip([sorted, scattered].into_iter().cycle()) {
        let tally = World::run(seed, script, false, 10_000);
        assert!(
            tally.deadlocks == 0 && tally.waits_at_gate < 100 && tally.commits > 400,
            "{tally:?}"
        );
    }
}

#[test]
fn unsorted_baskets_deadlock_less_than_once_in_1000_however_often_they_meet() {
    fn unsorted<const ROWS: u64>(dice: &mut SmallRng) -> Vec<Step> {
        basket((0..3).map(|_| dice.random_range(0..ROWS)))
    }
    for script in [unsorted::<9>, unsorted::<40>, unsorted::<150>, unsorted::<600>] {
        let tally = World::run(0, script, false, 40_000);
        assert!(1000 * tally.deadlocks < tally.commits, "{tally:?}");
    }
}

#[test]
fn a_program_that_inserts_first_is_kept_from_one_that_inserts_last() {
    let script = |dice: &mut SmallRng| {
        let (first, row) = (dice.random_range(0..2), dice.random_range(0..20));
        let (gate, write) = (Step::Gate(first), Step::Write { row });
        let insert = Step::Insert { table: 2, rows: 1 };
        match first {
            0 => vec![gate, insert, write],
            _ => vec![gate, Step::Read { row, is_exclusive: true }, write, insert],
        }
    };
    for seed in 0..10 {
        let tally = World::run(seed, script, false, 20_000);
        assert!(tally.deadlocks <= 1 && tally.commits > 2000, "{tally:?}");
        assert!(tally.longest_wait_ms < 20 * PUT_MS, "{tally:?}");
    }
}

#[test]
fn stamps_of_programs_that_pass_each_other_keep_their_order_though_tips_are_lost() {
    let script = |dice: &mut SmallRng| {
        let program = dice.random_range(2..5);
        let rest = [Step::Time, Step::Stamp, Step::Write { row: 0 }][dice.random_range(0..3)];
        vec![Step::Gate(program.into()), Step::Insert { table: program, rows: 1 }, rest]
    };
    for seed in 0..10 {
        let tally = World::run(seed, script, true, 10_000);
        assert!(tally.overtaken == 0 && tally.sent_again > 20, "{tally:?}");
    }
}

#[test]
fn programs_that_insert_into_other_tables_pass_each_other_and_none_fails_though_tips_are_lost() {
    let script = |dice: &mut SmallRng| {
        let (program, row) = (dice.random_range(2..5), dice.random_range(0..8));
        let own = Step::Insert { table: program, rows: 1 };
        let rest = match program {
            2 => [Step::Read { row, is_exclusive: false }, own, Step::Insert { table: 3, rows: 1 }],
            3 => [Step::Write { row }, Step::Write { row: 9 }, own],
            _ => [Step::Read { row, is_exclusive: true }, own, Step::Stamp],
        };
        [&[Step::Gate(program.into())], &rest[..]].concat()
    };
    for seed in 0..10 {
        let tally = World::run(seed, script, true, 10_000);
        assert!(tally.without_room + tally.overtaken == 0 && tally.sent_again > 20, "{tally:?}");
    }
}

#[test]
fn times_keep_their_order_where_a_request_draws_one_and_then_waits_for_a_reader() {
    let script = |dice: &mut SmallRng| match dice.random_range(0..3) {
        0 => vec![Step::TimedWrite { row: dice.random_range(0..4) }, Step::Write { row: 9 }],
        1 => vec![Step::Read { row: dice.random_range(0..4), is_exclusive: false }],
        _ => vec![Step::Time],
    };
    assert!(sum(script, |it| it.commits) > 10_000);
}

/// One in ten is distant. Its program first comes to one of `ROWS`, and then inserts into one or two tables.
fn near_or_far<const ROWS: u64>(dice: &mut SmallRng) -> Vec<Step> {
    let (program, row) = (dice.random_range(0..4), dice.random_range(0..ROWS));
    let (read, write) = (Step::Read { row, is_exclusive: false }, Step::Write { row });
    let distance = if dice.random_ratio(1, 10) { dice.random_range(10..60) } else { 0 };
    let [head, lines] =
        [(2, 1), (3, dice.random_range(1..4))].map(|(table, rows)| Step::Insert { table, rows });
    let rest = match program {
        0 => [read, head, lines],
        1 => [write, head, Step::Time],
        2 => [write, lines, Step::Stamp],
        _ => [read, Step::Insert { table: 4, rows: 1 }, Step::Write { row: ROWS }],
    };
    [&[Step::Plain(program), Step::Distant(distance)], &rest[..]].concat()
}

#[test]
fn near_clients_pass_distant_ones_and_none_fails_though_tips_are_lost() {
    for seed in 0..10 {
        let tally = World::run(seed, near_or_far::<200>, true, 20_000);
        assert_eq!(tally.deadlocks + tally.without_room + tally.overtaken, 0, "{tally:?}");
        assert!(tally.commits > 4200 && tally.sent_again > 20, "{tally:?}");
    }
}

#[test]
fn any_mix_of_near_and_distant_clients_keeps_every_rule() {
    let script = |dice: &mut SmallRng| {
        let mut steps = near_or_far::<8>(dice);
        if dice.random_ratio(1, 8) {
            let at = dice.random_range(2..=steps.len());
            steps.splice(at..at, anything(dice).into_iter().take(2));
        }
        steps
    };
    let passed: usize = (0..90).map(|seed| World::run(seed, script, true, 10_000).passed).sum();
    assert!(passed > 5000, "hardly any passed another: {passed}");
}

#[test]
fn near_clients_starve_no_distant_one_that_waits_for_its_ids() {
    let script = |dice: &mut SmallRng| {
        let distance = if dice.random_ratio(1, 20) { 30 } else { 0 };
        let lines = if distance == 0 && dice.random_ratio(1, 10) { 20 } else { 2 };
        let start = vec![Step::Plain(0), Step::Distant(distance), Step::Write { row: 0 }];
        [start, vec![Step::Insert { table: 2, rows: 1 }; lines]].concat()
    };
    let tally = World::run(0, script, false, 20_000);
    assert!(tally.longest_wait_ms < 3 * PATIENCE_MS, "{tally:?}");
}
