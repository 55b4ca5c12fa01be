//! Each test bends one thing in a correct run, and expects exactly the rule that it breaks.

use fencepost_core::*;

use crate::*;

fn event_of(commit: &Commit) -> Event<'_> {
    Event::of(commit, Vec::from_iter(commit.changes.inline_shared()).leak())
}

fn filled(byte: u8) -> Page {
    vec![byte; PAGE_BYTES].into()
}

fn pages(contents: &[(PageNo, u8)]) -> Pages {
    contents.iter().map(|&(page, byte)| (page, filled(byte))).collect()
}

fn proposal(id: &str, base: u64, reads: &[PageNo], writes: &[(PageNo, u8)]) -> Proposal {
    let writes = writes.iter().map(|&(page, byte)| Write::whole(page, filled(byte)));
    Proposal {
        volume: "v".parse().unwrap(),
        id: id.parse().unwrap(),
        base: Lsn(base).into(),
        reads: Some(reads.iter().copied().collect()),
        changes: Changes::of(writes.collect()).unwrap(),
        resize: Resize::Fit,
        attributes: fencepost_core::Attributes::with_note(format!("note {id}")),
    }
}

/// LSN 1 fills pages 0 and 1 with ones by time 10. LSN 2 fills page 0 with twos by time 30.
struct Run {
    record: Record,
    history: Vec<Commit>,
}

impl Run {
    fn new() -> Self {
        let mut run = Self { record: Record::default(), history: Vec::new() };
        run.save(0..10, &proposal("a", 0, &[], &[(0, 1), (1, 1)]));
        run.save(20..30, &proposal("b", 1, &[0], &[(0, 2)]));
        run
    }

    fn append(&mut self, proposal: &Proposal) -> Lsn {
        let before = self.history.last().map(|last| last.head).unwrap_or_default();
        self.history.push(proposal.clone().into_commit(&before, Timestamp(5)));
        before.lsn.next()
    }

    fn save(&mut self, span: Span, proposal: &Proposal) {
        let lsn = self.append(proposal);
        self.answer(span, proposal, Answer::Saved(lsn));
    }

    fn answer(&mut self, span: Span, proposal: &Proposal, answer: Answer) {
        self.record.commit(span, Attempt::of(proposal), answer);
    }

    fn follow(&mut self, detail: Detail, commits: &[Commit], complete: bool) {
        let mut subscription = Subscription::new(Lsn::EMPTY, detail);
        commits.iter().for_each(|commit| subscription.deliver(event_of(commit)));
        self.record.feed(subscription, complete);
    }
}

#[track_caller]
fn expect(rules: &[Rule], bend: impl FnOnce(&mut Run)) {
    let mut run = Run::new();
    bend(&mut run);
    let verdict = run.record.check(run.history.iter().map(event_of));
    assert_eq!(verdict.broken.keys().copied().collect::<Vec<_>>(), rules, "{verdict}");
}

fn third() -> Proposal {
    proposal("c", 2, &[], &[(1, 3), (2, 3)])
}

#[test]
fn a_lost_or_moved_commit_is_not_durable() {
    expect(&[], |_| ());
    expect(&[Rule::Durable], |run| drop(run.history.pop()));
    expect(&[Rule::Durable], |run| {
        run.append(&third());
        run.answer(40..50, &third(), Answer::Saved(Lsn(4)));
    });
}

#[test]
fn a_history_has_no_gap_and_follows_real_time() {
    expect(&[Rule::Linear], |run| drop(run.history.remove(0)));
    for (second, rules) in [(45..55, &[][..]), (25..35, &[Rule::Linear])] {
        expect(rules, |run| {
            run.save(40..50, &third());
            run.save(second, &proposal("d", 2, &[], &[]));
        });
    }
}

#[test]
fn a_retry_applies_once() {
    let empty = proposal("c", 2, &[], &[]);
    for (copies, rules) in [(1, &[][..]), (2, &[Rule::Once])] {
        expect(rules, |run| {
            (0..copies).for_each(|_| _ = run.append(&empty));
            run.answer(40..50, &empty, Answer::Unknown);
            run.answer(60..70, &empty, Answer::Saved(Lsn(3)));
        });
    }
    expect(&[Rule::Once], |run| {
        run.save(40..50, &empty);
        run.answer(60..70, &empty, Answer::Saved(Lsn(2)));
    });
}

#[test]
fn an_id_may_be_used_again_on_a_later_base() {
    expect(&[], |run| {
        run.answer(40..50, &proposal("c", 1, &[0], &[(1, 3)]), Answer::Conflict(Lsn(2)));
        let again = proposal("c", 2, &[0], &[(1, 3)]);
        run.append(&again);
        run.answer(60..70, &again, Answer::Unknown);
    });
}

#[test]
fn a_commit_that_was_turned_down_never_appears() {
    use Answer::{Again, Refused, Unknown};
    for (answers, rules) in [
        (&[Refused][..], &[Rule::Refused][..]),
        (&[Unknown, Again], &[Rule::Refused]),
        (&[Unknown, Refused], &[]),
    ] {
        expect(rules, |run| {
            run.append(&third());
            answers.iter().for_each(|answer| run.answer(40..50, &third(), *answer));
        });
    }
}

#[test]
fn an_unknown_commit_is_whole_or_absent() {
    expect(&[], |run| run.answer(40..50, &third(), Answer::Unknown));
    let half = proposal("c", 2, &[], &[(2, 3)]);
    let resized = Proposal { resize: Resize::To(9), ..third() };
    for applied in [half, resized, proposal("stranger", 2, &[], &[])] {
        expect(&[Rule::Whole], |run| {
            run.answer(40..50, &third(), Answer::Unknown);
            run.append(&applied);
        });
    }
}

#[test]
fn a_library_transaction_is_judged_by_its_pages() {
    for (seen, left, rules) in [
        (2, &[(1, 3), (2, 3)][..], &[][..]),
        (1, &[(1, 3), (2, 3)], &[Rule::Serializable]),
        (2, &[(1, 3), (2, 4)], &[Rule::Whole]),
        (2, &[(1, 3)], &[Rule::Whole]),
    ] {
        expect(rules, |run| {
            let attempt = Attempt::leaving("c", pages(left)).having_read(pages(&[(0, seen)]));
            let lsn = run.append(&third());
            run.record.commit(40..50, attempt, Answer::Saved(lsn));
        });
    }
}

#[test]
fn the_conflict_rule_binds_both_ways() {
    let strict = Proposal { reads: None, ..proposal("x", 1, &[], &[]) };
    let cut = Proposal { resize: Resize::To(1), ..proposal("c", 2, &[], &[]) };
    let delete = Proposal { resize: Resize::Delete, ..cut.clone() };
    for (between, proposed, conflicts) in [
        (third(), proposal("x", 1, &[0], &[]), true),
        (third(), proposal("x", 1, &[], &[(0, 9)]), true),
        (third(), proposal("x", 2, &[0], &[(7, 9)]), false),
        (third(), strict, true),
        (cut, proposal("x", 2, &[], &[(1, 9)]), true),
        (delete.clone(), proposal("x", 2, &[0], &[]), true),
        (delete.clone(), proposal("x", 2, &[], &[(1, 9)]), true),
        (delete.clone(), proposal("x", 2, &[2], &[(5, 9)]), true),
        (delete.clone(), proposal("x", 3, &[2], &[(5, 9)]), false),
        (delete.clone(), Proposal { reads: None, ..proposal("x", 2, &[], &[]) }, true),
        (delete, proposal("x", 2, &[], &[]), true),
        (proposal("c", 2, &[], &[(5, 3)]), proposal("x", 2, &[4], &[]), true),
        (proposal("c", 2, &[], &[(5, 3)]), proposal("x", 2, &[], &[(4, 9)]), false),
    ] {
        expect(if conflicts { &[Rule::Serializable] } else { &[] }, |run| {
            run.save(40..50, &between);
            run.save(60..70, &proposed);
        });
        expect(if conflicts { &[] } else { &[Rule::Justified] }, |run| {
            run.save(40..50, &between);
            run.answer(60..70, &proposed, Answer::Conflict(Lsn(3)));
        });
    }
}

#[test]
fn a_conflicts_head_is_fresh_and_durable() {
    let loser = proposal("x", 0, &[0], &[]);
    expect(&[], |run| run.answer(25..50, &loser, Answer::Conflict(Lsn(1))));
    expect(&[Rule::Fresh], |run| run.answer(40..50, &loser, Answer::Conflict(Lsn(1))));
    expect(&[Rule::Durable], |run| run.answer(40..50, &loser, Answer::Conflict(Lsn(3))));
    expect(&[Rule::Durable], |run| run.answer(12..15, &loser, Answer::Conflict(Lsn(2))));
}

#[test]
fn confirmed_reads_are_durable_and_were_current() {
    expect(&[], |run| run.record.confirmed(40..50, pages(&[(1, 1), (8, 0)]), Lsn(1)));
    expect(&[Rule::Fresh], |run| run.record.confirmed(40..50, pages(&[(0, 1)]), Lsn(1)));
    expect(&[Rule::Serializable], |run| run.record.confirmed(40..50, pages(&[(0, 7)]), Lsn(2)));
    expect(&[Rule::Durable], |run| run.record.confirmed(40..50, pages(&[(0, 7)]), Lsn(3)));
}

#[test]
fn reads_equal_the_replay() {
    for (at, lsn, read, rules) in [
        (Some(1), 1, (0, 1), &[][..]),
        (None, 2, (0, 2), &[]),
        (None, 1, (0, 1), &[Rule::Fresh]),
        (Some(1), 1, (0, 2), &[Rule::Snapshot]),
        (Some(1), 2, (0, 2), &[Rule::Snapshot]),
        (Some(1), 1, (2, 0), &[Rule::Snapshot]),
    ] {
        expect(rules, |run| run.record.read(40..50, at.map(Lsn), Ok((Lsn(lsn), pages(&[read])))));
    }
}

#[test]
fn a_page_that_is_cut_off_and_grown_again_is_zeros() {
    for (byte, rules) in [(0, &[][..]), (1, &[Rule::Snapshot])] {
        expect(rules, |run| {
            run.save(40..50, &Proposal { resize: Resize::To(1), ..proposal("c", 2, &[], &[]) });
            run.save(60..70, &Proposal { resize: Resize::To(2), ..proposal("d", 3, &[], &[]) });
            run.record.read(80..90, None, Ok((Lsn(4), pages(&[(1, byte)]))));
        });
    }
}

#[test]
fn heads_and_checksums_equal_the_replay() {
    let head = Run::new().history[1].head;
    let other = Head { checksum: Checksum([7; 16]), ..head };
    expect(&[], |run| run.record.head(40..50, None, Ok(head)));
    expect(&[Rule::Snapshot], |run| run.record.head(40..50, None, Ok(other)));
    expect(&[Rule::Snapshot], |run| run.history[1].head = other);
    expect(&[Rule::Snapshot], |run| run.history[1].head.time = Timestamp(4));
    expect(&[Rule::Fresh], |run| run.record.fresh(40..50, Lsn(1)));
}

#[test]
fn a_404_is_fresh() {
    let volume = Error::NoSuchVolume { volume: "v".parse().unwrap(), head: Lsn(0) };
    let page = Error::NoSuchPage { page: 1, page_count: 0 };
    let lsn = Error::NoSuchLsn { lsn: Lsn(2), head: Lsn(1) };
    for (error, in_time) in [(volume, 5), (page.clone(), 5), (lsn, 25)] {
        expect(&[], |run| run.record.head(in_time..50, None, Err(error.clone())));
        expect(&[Rule::Fresh], |run| run.record.head(40..50, None, Err(error)));
    }
    expect(&[Rule::Snapshot], |run| run.record.read(40..50, Some(Lsn(1)), Err(page)));
    expect(&[Rule::Durable], |run| run.record.head(40..50, None, Err(Error::damaged("k", "gone"))));
    expect(&[], |run| run.record.head(40..50, None, Err(Error::Unavailable("down".into()))));
}

#[test]
fn a_feed_is_the_history_in_order() {
    let [one, two] = &Run::new().history[..] else { panic!("a run starts with two commits") };
    let wrong_page = Changes::of(vec![Write::whole(1, filled(2))]).unwrap();
    for detail in [Detail::Numbers, Detail::Changes, Detail::Pages] {
        for (commits, rules) in [
            (vec![one.clone(), two.clone()], &[][..]),
            (vec![two.clone()], &[Rule::Feed]),
            (vec![one.clone()], &[Rule::Feed]),
            (vec![one.clone(), one.clone(), two.clone()], &[Rule::Feed]),
            (
                vec![
                    one.clone(),
                    Commit {
                        attributes: fencepost_core::Attributes::with_note("other"),
                        ..two.clone()
                    },
                ],
                &[Rule::Feed],
            ),
            (
                vec![one.clone(), Commit { changes: wrong_page.clone(), ..two.clone() }],
                &[Rule::Feed],
            ),
        ] {
            expect(rules, |run| run.follow(detail, &commits, true));
        }
    }
    let wrong_bytes = Changes::of(vec![Write::whole(0, filled(9))]).unwrap();
    let commits = [one.clone(), Commit { changes: wrong_bytes, ..two.clone() }];
    expect(&[Rule::Feed], |run| run.follow(Detail::Changes, &commits, true));
    expect(&[Rule::Feed], |run| run.follow(Detail::Pages, &commits, true));
    expect(&[], |run| run.follow(Detail::Changes, &commits[..1], false));
}

#[test]
fn a_feed_shows_only_what_stays() {
    expect(&[Rule::Durable], |run| {
        run.answer(40..50, &third(), Answer::Unknown);
        run.append(&third());
        run.follow(Detail::Changes, &run.history.clone(), true);
        run.history.pop();
    });
}

#[test]
fn commits_that_are_known_only_by_their_lsns() {
    let broken = |answers: &[Option<u64>]| {
        let mut run = Run::new();
        run.append(&proposal("c", 2, &[], &[(1, 3)]));
        answers.iter().for_each(|lsn| run.record.unseen(40..50, lsn.map(Lsn)));
        let verdict = run.record.check(run.history.iter().map(event_of));
        verdict.broken.into_keys().collect::<Vec<_>>()
    };
    assert_eq!(broken(&[Some(3)]), []);
    assert_eq!(broken(&[None, None]), []);
    assert_eq!(broken(&[]), [Rule::Whole]);
    assert_eq!(broken(&[Some(3), Some(3)]), [Rule::Linear]);
    assert_eq!(broken(&[Some(3), Some(4)]), [Rule::Durable]);
}

#[test]
fn a_shift_is_checked_whether_it_comes_as_such_or_as_plain_bytes() {
    let old = Page::from_iter((0..PAGE_BYTES).map(|at| (at % 251) as u8));
    let new = Page::from([&old[..8], &[0xAA, 0xBB], &old[8..100], &old[102..]].concat());
    let plain = vec![Write { page: 0, offset: 8, data: new.slice(8..102) }];
    let shifted = Changes::Inline(Writes::shifted(&plain, |_| Some(old.clone())).unwrap());
    assert!(shifted.inline().has_shifts());
    let broken = |delivered: Vec<Write>, read: &Page| {
        let (mut run, whole) = (Run::new(), Changes::of(vec![Write::whole(0, old.clone())]));
        run.append(&Proposal { changes: whole.unwrap(), ..third() });
        run.append(&Proposal { changes: shifted.clone(), ..proposal("d", 3, &[], &[]) });
        run.record.unseen(40..50, Some(Lsn(3)));
        run.record.unseen(60..70, Some(Lsn(4)));
        run.record.read(80..90, Some(Lsn(4)), Ok((Lsn(4), Pages::from_iter([(0, read)]))));
        let last = Event::of(&run.history[3], &delivered);
        let verdict = run.record.check(run.history[..3].iter().map(event_of).chain([last]));
        Vec::from_iter(verdict.broken.into_keys())
    };
    let (listed, mut twice) = (listed_writes(&shifted), new.to_vec());
    assert_eq!([broken(plain.clone(), &new), broken(listed.clone(), &new)], [[], []]);

    shifted.inline().for_each(|shift| shift.apply(&mut twice));
    let twice = Page::from(twice);
    let from_another_page = vec![Write { data: twice.slice(8..102), ..plain[0] }];
    let shorter = vec![Write { data: vec![90, 0].into(), ..listed[0] }, listed[1].clone()];
    for (delivered, read) in [(listed, &twice), (from_another_page, &twice), (shorter, &new)] {
        assert_eq!(broken(delivered, read), [Rule::Snapshot]);
    }
}
