//! A crowd asks for the commits that no segment has yet.

use std::{sync::Arc, time::Duration};

use fencepost_core::{Changes, Lsn, Proposal, Write, zero_page};
use fencepost_sequencer::{Locate, Question, flow::TICK};

use crate::rig::*;

const LARGE: Lsn = Lsn(2);

/// The commit at [`LARGE`] has a quarter of a MiB. The one link has the credit of a crowd's links.
fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.sequencer.set_least_window(Some(1 << 30));
    let changes =
        Changes::of((0..64).map(|page| Write::whole(page, zero_page())).collect()).unwrap();
    rig.commit(Proposal { changes, ..sale("large", Lsn(1), 0) });
    rig.store();
    rig
}

fn up_to(upto: Lsn) -> Locate {
    Locate { volume: shop(), after: Lsn::EMPTY, upto, pages: None, fresh: false }
}

fn crowd(rig: &mut Rig) -> [u64; 100] {
    [(); 100].map(|()| rig.ask(Question::Locate(up_to(LARGE))))
}

/// How many have been answered, and how many refused.
fn tally<const N: usize>(rig: &mut Rig, asked: [u64; N]) -> [usize; 2] {
    let answers = rig.answers(asked);
    ["Located", "overloaded"].map(|word| answers.iter().filter(|it| it.starts_with(word)).count())
}

#[test]
fn a_crowd_waits_for_a_compaction_and_small_answers_and_pulls_do_not() {
    let mut rig = rig();
    let asked = crowd(&mut rig);
    assert_eq!((tally(&mut rig, asked), rig.sequencer.is_compaction_awaited()), ([16, 0], true));
    let others = [Question::Locate(up_to(Lsn(1))), Question::Pull(up_to(LARGE))];
    let others = others.map(|question| rig.ask(question));
    assert_eq!(tally(&mut rig, others), [2, 0]);

    rig.sequencer.cut();
    rig.sequencer.compacted(shop().shard(), Arc::default(), &[(shop(), LARGE)]);
    assert!(!rig.sequencer.is_compaction_awaited());
    rig.wait(TICK);
    assert_eq!(tally(&mut rig, asked), [100, 0]);
}

#[test]
fn without_a_compaction_a_few_are_answered_and_the_rest_refused_in_time() {
    let mut rig = rig();
    let (asked, until) = (crowd(&mut rig), rig.now + Duration::from_secs(5));
    while rig.now < until {
        rig.wait(TICK);
    }
    assert_eq!(tally(&mut rig, asked), [47, 53]);
}

#[test]
fn writers_that_are_held_back_for_a_compaction_await_it_too() {
    let mut rig = Rig::new();
    let mebibyte =
        Changes::of((0..255).map(|page| Write::whole(page, zero_page())).collect()).unwrap();
    for lsn in 1..170 {
        rig.commit(Proposal { changes: mebibyte.clone(), ..sale(&format!("c{lsn}"), Lsn(lsn), 0) });
        rig.store();
        rig.wait(TICK);
        assert_eq!(rig.sequencer.is_compaction_awaited(), rig.sequencer.is_rationing());
    }
    assert!(rig.sequencer.is_compaction_awaited());
}
