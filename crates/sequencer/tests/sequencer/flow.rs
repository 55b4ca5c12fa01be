//! Links' credit, backlogs and terms.

use std::time::Duration;

use fencepost_core::{Changes, Head, Lsn, PAGE_BYTES, Proposal, VolumeName, Write};
use fencepost_sequencer::{Answer, Excerpt, Locate, Question, Reply, Request};

use crate::rig::{Rig, TENURE, sale, shop};

/// Saves a commit of 40 KiB on top of `base`.
fn save_ten_pages(rig: &mut Rig, base: u64) {
    let pages = (0..10).map(|page| Write::whole(page, vec![base as u8; PAGE_BYTES].into()));
    let changes = Changes::of(pages.collect()).unwrap();
    rig.commit(Proposal { changes, ..sale(&format!("on-{base}"), Lsn(base), 0) });
    rig.store();
}

/// What a follower is sent now: LSNs, and words for the rest. Answers are left out.
fn news(rig: &mut Rig) -> String {
    let word = |(_, reply)| match reply {
        Reply::Commit(_, commit) => Some(commit.lsn().to_string()),
        Reply::Following(_, from, _) => Some(format!("from-{}", from.lsn)),
        Reply::Diverged(_) => Some("diverged".into()),
        Reply::Terms(..) => Some("terms".into()),
        Reply::Fresh(heads) if heads.is_empty() => Some("fresh".into()),
        Reply::Fresh(heads) => Some(format!("fresh-at-{}", heads[0].1)),
        _ => None,
    };
    rig.sequencer.poll_replies().filter_map(word).collect::<Vec<_>>().join(" ")
}

/// A node that follows the shop and has sent no receipt, when the shop is at LSN 9.
fn stalled_follower() -> Rig {
    let mut rig = Rig::new();
    rig.request(Request::Follow(shop(), Some(Lsn(1))));
    let sent =
        Vec::from_iter((1..9).map(|base| (save_ten_pages(&mut rig, base), news(&mut rig)).1));
    assert_eq!(sent.join(" ").trim(), "from-1 2 3");
    rig
}

/// A lane that has just begun to ration.
fn rationing() -> Rig {
    let mut rig = Rig::new();
    [0, 200].into_iter().for_each(|delay_ms| rig.tick_with_delay(delay_ms));
    let pages = (0..500).map(|page| Write::whole(page, vec![0; PAGE_BYTES].into()));
    rig.commit(Proposal {
        changes: Changes::of(pages.collect()).unwrap(),
        ..sale("heavy", Lsn(1), 0)
    });
    rig.tick_with_delay(200);
    assert!(rig.sequencer.is_rationing());
    rig
}

#[test]
fn a_slow_follower_is_sent_every_commit_in_order_as_its_receipts_make_room() {
    let mut rig = stalled_follower();
    rig.request(Request::Prove);
    rig.pass(Duration::from_millis(1));
    assert_eq!(
        news(&mut rig),
        "fresh-at-9",
        "a bare proof would vouch for commits that were not sent"
    );
    let mut rounds = Vec::new();
    while rounds.last() != Some(&String::new()) {
        rig.receive_all();
        rounds.push(news(&mut rig));
    }
    assert_eq!(rounds, ["4 5 6", "7 8 9", ""]);
    save_ten_pages(&mut rig, 9);
    assert_eq!(news(&mut rig), "10");
}

#[test]
fn a_follower_whose_commits_have_left_memory_starts_afresh() {
    let mut rig = stalled_follower();
    rig.sequencer.cut();
    rig.sequencer.compacted(shop().shard(), Default::default(), &[(shop(), Lsn(9))]);
    rig.sequencer.cut();
    rig.receive_all();
    assert_eq!(news(&mut rig), "from-9");
}

#[test]
fn the_backlog_of_a_node_that_follows_again_waits_for_credit_too() {
    let mut rig = stalled_follower();
    rig.request(Request::Follow(shop(), Some(Lsn(3))));
    assert_eq!(news(&mut rig), "from-3");
    rig.receive_all();
    assert_eq!(news(&mut rig), "4 5 6");
}

#[test]
fn a_quiet_volumes_read_passes_those_of_a_busy_one_which_are_refused_in_the_end() {
    let mut rig = stalled_follower();
    let mut names = (0..).map(|number| format!("quiet-{number}").parse::<VolumeName>().unwrap());
    let quiet = names.find(|name| name.shard() == shop().shard()).unwrap();
    rig.commit(Proposal { volume: quiet.clone(), ..sale("first", Lsn::EMPTY, 0) });
    rig.store();
    let asked = [(shop(), 9), (shop(), 9), (shop(), 9), (quiet, 1)].map(|(volume, upto)| {
        let (after, upto) = (Lsn::EMPTY, Lsn(upto));
        rig.ask(Question::Pull(Locate { volume, after, upto, pages: None, fresh: false }))
    });
    let words = |rig: &mut Rig| rig.answers(asked).map(|answer| answer[..5].to_owned()).join(" ");
    assert_eq!(words(&mut rig), "waits waits waits waits");
    rig.receive_all();
    assert_eq!(words(&mut rig), "Locat waits waits waits");
    rig.receive_all();
    assert_eq!(words(&mut rig), "Locat Locat waits Locat");
    rig.wait(Duration::from_secs(9));
    assert_eq!(words(&mut rig), "Locat Locat overl Locat");
}

#[test]
fn a_node_that_is_far_behind_gets_an_excerpt_at_once_and_whole_commits_once_it_has_caught_up() {
    let mut rig = stalled_follower();
    let wanted = Excerpt { pages: [0].into_iter().collect(), after: Head::default() };
    rig.ask(Question::Peek(shop(), wanted));
    let replies = Vec::from_iter(rig.sequencer.poll_replies().map(|(_, reply)| reply));
    assert!(matches!(replies[..], [Reply::Answer(_, Ok(Answer::Turn(_)))]));
    assert!(replies[0].size_bytes() < 2 * PAGE_BYTES);

    let turn = rig.turn(1, &[0]);
    assert_eq!(rig.answers([turn]), ["Stale"]);
    rig.receive_all();
    assert_eq!(news(&mut rig), "4 5 6");
    rig.receive_all();
    let turn = rig.turn(2, &[0]);
    assert_eq!(rig.answers([turn]), ["turn"]);
}

#[test]
fn a_node_that_falls_behind_while_it_waits_for_a_turn_gets_its_head_with_the_grant() {
    let mut rig = Rig::new();
    rig.request(Request::Follow(shop(), Some(Lsn(1))));
    let turns = [rig.turn(1, &[20]), rig.turn(2, &[20])];
    for base in 1..6 {
        save_ten_pages(&mut rig, base);
        assert_eq!(rig.answers(turns), ["turn", "waits"]);
    }
    rig.request(Request::Release(shop(), 1));
    assert_eq!(news(&mut rig), "4 5 6");
}

#[test]
fn only_a_lasting_delay_under_a_heavy_load_is_a_reason_to_ration() {
    let mut rig = Rig::new();
    [0, 900, 0, 900].into_iter().for_each(|delay_ms| rig.tick_with_delay(delay_ms));
    assert!(!rig.sequencer.is_congested());
    rig.tick_with_delay(900);
    assert!(rig.sequencer.is_congested() && !rig.sequencer.is_rationing());
    let mut rig = rationing();
    (0..5).for_each(|_| rig.tick_with_delay(0));
    assert!(!rig.sequencer.is_rationing());
}

#[test]
fn a_link_that_has_become_longer_is_not_taken_for_a_full_one_for_ever() {
    let mut rig = rationing();
    (0..80).for_each(|_| rig.tick_with_delay(200));
    assert!(!rig.sequencer.is_congested());
}

#[test]
fn a_sequencer_that_comes_late_sends_as_much_as_one_that_is_on_time() {
    let sent = |step_ms: u64| {
        let mut rig = rationing();
        for _ in 0..3 {
            rig.request(Request::Offered(vec![(shop(), 1000)]));
            rig.tick_with_delay(200);
        }
        rig.pass(Duration::from_millis(200));
        rig.receive_all();
        (0..1000).for_each(|_| _ = rig.ask(Question::Tenure(shop().shard())));
        let step = |_| {
            rig.pass(Duration::from_millis(step_ms));
            rig.sequencer.poll_replies().count()
        };
        (0..100 / step_ms).map(step).sum::<usize>()
    };
    let (on_time, late) = (sent(1), sent(50));
    assert!(on_time < 1000 && late >= on_time, "{on_time} and {late}");
}

#[test]
fn starts_and_terms_make_no_packets_of_their_own() {
    let mut rig = rationing();
    for _ in 0..3 {
        rig.request(Request::Offered(vec![(shop(), 1000)]));
        rig.wait(Duration::from_millis(100));
        assert_eq!(rig.sequencer.poll_replies().count(), 0);
    }
    for expected in ["terms", ""] {
        rig.ask(Question::Tenure(shop().shard()));
        rig.pass(Duration::from_millis(100));
        assert_eq!(news(&mut rig), expected);
    }
}

#[test]
fn a_sequencer_that_may_not_speak_yet_lets_its_timer_sleep_and_then_answers_on_time() {
    let mut rig = Rig::new();
    let speaks_at = rig.now + Duration::from_millis(300);
    rig.sequencer.keep_silent_until(speaks_at);
    let asked = [Question::Writers(shop()), Question::Tenure(shop().shard())];
    let asked = asked.map(|question| rig.ask(question));
    // The driver's timer: it does all that is due, and sleeps until more is.
    while rig.now < speaks_at {
        assert_eq!(rig.answers(asked), ["waits", "waits"]);
        rig.sequencer.poll_probe();
        let due_at = rig.sequencer.due_at().expect("replies are waiting");
        assert!(rig.now < due_at, "the timer would spin");
        rig.pass(due_at - rig.now);
    }
    assert_eq!(rig.now, speaks_at);
    assert_eq!(rig.answers(asked), ["Writers([])".into(), format!("Tenure({TENURE:?})")]);
}

#[test]
fn a_node_that_is_ahead_is_told_so_only_with_a_proof_and_before_any_later_one() {
    let mut rig = Rig::new();
    rig.wait(Duration::from_secs(1));
    rig.request(Request::Follow(shop(), Some(Lsn(2))));
    rig.request(Request::Prove);
    assert_eq!(news(&mut rig), "", "a successor may have made LSN 2");

    let probe = rig.sequencer.poll_probe().unwrap();
    rig.sequencer.probe_found_nothing(probe);
    assert_eq!(news(&mut rig), "diverged fresh");
}
