//! Hard cases. Each line is a step that the machine asks for, and what comes of it.

use fencepost_core::{CommitId, Lsn, Tenure};
use fencepost_outcome::Verdict::{NotSaved, Saved};
use fencepost_outcome::{Forwarding, Inquiry, Permit, Recalls, StreamState, stream};

const OLD: Permit = Permit { tenure: Tenure { moves: 0, epoch: 1 }, after: Lsn(10) };
const NEW: Permit = Permit { tenure: Tenure { moves: 0, epoch: 2 }, after: Lsn(11) };

macro_rules! story {
    ($machine:expr; $($step:expr => $event:expr,)* ; $end:expr) => {{
        let mut machine = $machine;
        $(
            assert_eq!(machine.step(), $step);
            machine.handle($event);
        )*
        assert_eq!(machine.step(), Step::End($end));
    }};
}

mod forwarding {
    use fencepost_outcome::forwarding::{End, Event, Held, PASSES_MAX, Step};

    use super::*;

    const IN_TIME: Event = Event::Renamed { has_time: true };
    const OPEN: Held = Held { is_open: true, only_rolls_back: false, is_spent: false };

    fn pass(permit: Permit) -> Step {
        Step::Pass { permit, may_commit: true }
    }

    #[test]
    fn a_sale_outlives_one_home_that_dies_before_its_commit_and_one_that_dies_after() {
        story! { Forwarding::to_home(true, false);
            Step::FindHome => Event::Permit(Some(OLD)),
            pass(OLD) => Event::Silent,
            Step::Recall(OLD) => Event::Inquired(Some(NotSaved)),
            Step::Retry => IN_TIME,
            Step::FindHome => Event::Permit(Some(NEW)),
            pass(NEW) => Event::Silent,
            Step::Recall(NEW) => Event::Inquired(Some(Saved(Lsn(12)))),
            ; End::Replay(Lsn(12))
        };
    }

    #[test]
    fn a_query_needs_no_recall_until_it_turns_out_to_write() {
        story! { Forwarding::to_home(true, true);
            Step::FindHome => Event::Permit(Some(OLD)),
            Step::Pass { permit: OLD, may_commit: false } => Event::Silent,
            Step::Retry => IN_TIME,
            Step::FindHome => Event::Permit(Some(OLD)),
            Step::Pass { permit: OLD, may_commit: false } => Event::Declined,
            Step::Retry => IN_TIME,
            Step::FindHome => Event::Permit(Some(OLD)),
            pass(OLD) => Event::Silent,
            Step::Recall(OLD) => Event::Inquired(None),
            ; End::Unknown
        };
    }

    #[test]
    fn a_sale_that_no_home_takes_runs_here_if_there_is_time() {
        for (has_time, end) in [(true, End::RunHere), (false, End::Refuse)] {
            let mut sale = Forwarding::to_home(true, false);
            let failed_pass = [Event::Permit(Some(OLD)), Event::NotRun, IN_TIME];
            (1..PASSES_MAX).flat_map(|_| failed_pass).for_each(|event| sale.handle(event));
            story! { sale;
                Step::FindHome => Event::Permit(Some(OLD)),
                pass(OLD) => Event::Declined,
                Step::Retry => Event::Renamed { has_time },
                ; end
            };
        }
    }

    #[test]
    fn a_commit_that_a_silent_holder_may_have_is_unknown() {
        story! { Forwarding::to_holder(true, OPEN);
            Step::Resume(None) => Event::Silent,
            ; End::Unknown
        };
    }

    #[test]
    fn a_stream_with_only_stored_sql_is_resumed_under_a_permit() {
        story! { Forwarding::to_holder(true, Held::default());
            Step::AskPermit => Event::Permit(Some(NEW)),
            Step::Resume(Some(NEW)) => Event::Silent,
            ; End::RunHere
        };
    }

    #[test]
    fn a_lost_statement_spends_the_baton_and_no_rollback_succeeds_until_it_is_cancelled() {
        story! { Forwarding::to_holder(false, OPEN);
            Step::Resume(None) => Event::NotRun,
            Step::Cancel => Event::Cancelled(false),
            ; End::RunHere
        };
        let refused = stream::Event::Refused { aim: stream::Aim::Other, is_unknown: false };
        assert!(StreamState::Open.step(refused).is_spent());
        let rollback = Held { only_rolls_back: true, is_spent: true, ..OPEN };
        for (is_cancelled, end) in [(false, End::Refuse), (true, End::RunHere)] {
            story! { Forwarding::to_holder(false, rollback);
                Step::Resume(None) => Event::Silent,
                Step::Cancel => Event::Cancelled(is_cancelled),
                ; end
            };
        }
    }
}

mod inquiry {
    use fencepost_outcome::inquiry::{Event, Step};

    use super::*;

    fn recalled(by: Permit, durable: u64, tip: u64) -> Event {
        Event::Recalled { tenure: by.tenure, durable: Lsn(durable), tip: Lsn(tip) }
    }

    fn search(after: u64, upto: u64) -> Step {
        Step::Search { after: Lsn(after), upto: Lsn(upto) }
    }

    #[test]
    fn a_commit_that_beat_its_recall_is_found_once_it_is_durable() {
        story! { Inquiry::recall(OLD);
            Step::Recall(OLD) => recalled(OLD, 11, 12),
            search(10, 11) => Event::Absent(Lsn(11)),
            Step::Pause => Event::Done,
            Step::Recall(OLD) => recalled(OLD, 15, 20),
            search(11, 12) => Event::Found(Lsn(12)),
            ; Saved(Lsn(12))
        };
    }

    #[test]
    fn a_takeover_ends_the_wait_for_commits_that_it_has_lost() {
        story! { Inquiry::recall(OLD);
            Step::Recall(OLD) => recalled(OLD, 10, 14),
            Step::Pause => Event::Done,
            Step::Recall(OLD) => recalled(NEW, 11, 30),
            search(10, 11) => Event::Absent(Lsn(11)),
            ; NotSaved
        };
    }

    #[test]
    fn a_sequencer_from_before_the_permit_settles_nothing() {
        story! { Inquiry::recall(NEW);
            Step::Recall(NEW) => recalled(OLD, 10, 10),
            Step::Pause => Event::Done,
            Step::Recall(NEW) => recalled(NEW, 11, 11),
            ; NotSaved
        };
    }

    #[test]
    fn a_commit_that_a_takeover_let_in_before_the_ban_is_found() {
        story! { Inquiry::cancel(Lsn(8));
            Step::AskPermit => Event::Permit(OLD),
            Step::Recall(OLD) => recalled(OLD, 10, 10),
            Step::Ban => Event::Done,
            Step::ProveHead => Event::Done,
            Step::AskPermit => Event::Permit(NEW),
            Step::Recall(NEW) => recalled(NEW, 11, 11),
            search(8, 11) => Event::Absent(Lsn(10)),
            search(10, 11) => Event::Found(Lsn(11)),
            ; Saved(Lsn(11))
        };
    }
}

#[test]
fn a_late_recall_with_an_old_permit_does_not_shorten_a_newer_one() {
    let ([id, other], mut recalls) = ([1, 2].map(CommitId::from_random), Recalls::default());
    recalls.add(id.clone(), Lsn(200), Lsn(50));
    recalls.add(id.clone(), Lsn(100), Lsn(60));
    recalls.add(other.clone(), Lsn(900), Lsn(199));
    assert!(recalls.refuses(&id));
    recalls.add(other, Lsn(900), Lsn(200));
    assert!(!recalls.refuses(&id));
}
