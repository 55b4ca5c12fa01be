//! Proposals whose bases are only in segments. A list of commits stands in for those.

use std::{sync::Arc, time::Duration};

use fencepost_core::limits::{INDEXED_PAGES_MAX, SCAN_BYTES_MAX};
use fencepost_core::{
    Base, Changes, Checksum, Commit, Head, Lsn, PAGE_BYTES, PageNo, Proposal, Resize, Timestamp,
    Write, zero_page,
};
use fencepost_sequencer::{LinkId, ScanStep, Wanted};
use proptest::{prelude::*, test_runner::RngSeed};

use crate::rig::*;

/// Commits that nothing else touches write from this page on.
const PADDING: PageNo = 1;
const PADDING_PAGES: PageNo = 8;
/// The first page after them.
const FREE: PageNo = PADDING + PADDING_PAGES;

#[derive(Clone, Default)]
struct Archive(Vec<Arc<Commit>>);

impl Archive {
    /// LSN 1 opens the shop, and enough commits follow that all later ones are far from it.
    fn padded() -> Self {
        let mut archive = Self::default();
        archive.push(sale("opening", Lsn::EMPTY, 0));
        archive.pad(SCAN_BYTES_MAX / PAGE_BYTES / PADDING_PAGES as usize);
        archive
    }

    fn pad(&mut self, count: usize) {
        let writes = (PADDING..FREE).map(|page| Write::whole(page, zero_page()));
        let changes = Changes::of(writes.collect()).unwrap();
        let padding = Proposal { changes, ..sale("padding", Lsn::EMPTY, 0) };
        (0..count).for_each(|_| _ = self.push(padding.clone()));
    }

    fn head(&self) -> Head {
        self.0.last().map(|last| last.head).unwrap_or_default()
    }

    fn push(&mut self, proposal: Proposal) -> Lsn {
        self.0.push(Arc::new(proposal.into_commit(&self.head(), Timestamp(1))));
        self.head().lsn
    }

    /// Carries out a step, as the engine does if `skips`. Gives the number of commits read.
    fn serve(&self, step: &mut ScanStep, skips: bool) -> usize {
        let mut limit = 64;
        if let Some(Wanted { after, pages, cuts_below }) = step.wanted().filter(|_| skips) {
            let is_wanted = |commit: &&Arc<Commit>| {
                let is_cut = !commit.cut().is_empty() && commit.head.page_count < cuts_below;
                is_cut || commit.changes.overlaps(&pages)
            };
            step.skip_to(self.0[after.lsn.0 as usize..].iter().find(is_wanted).map(|c| c.lsn()));
            limit = 1;
        }
        let commits = &self.0[step.after().0 as usize..];
        step.extend(&commits[..limit.min(commits.len())]);
        limit.min(commits.len())
    }

    /// A new sequencer's answer, and the number of commits that it had read for it.
    fn settle(&self, proposal: Proposal, skips: bool) -> (String, usize) {
        let mut rig = Rig::compacted_at(self.head());
        let (sent, mut read) = (rig.commit(proposal), 0);
        while let Some(mut step) = rig.sequencer.poll_scan() {
            read += self.serve(&mut step, skips);
            rig.sequencer.scan_done(step, Ok(()));
        }
        rig.commit(sale("proof", self.head(), 1000));
        rig.store();
        let [answer] = rig.answers([sent]);
        (answer, read)
    }
}

fn old(reads: impl IntoIterator<Item = PageNo>, writes: &[PageNo]) -> Proposal {
    let writes = writes.iter().map(|&page| Write { page, offset: 0, data: vec![1].into() });
    let (reads, changes) =
        (Some(reads.into_iter().collect()), Changes::of(writes.collect()).unwrap());
    Proposal { reads, changes, ..sale("old", Lsn(1), 0) }
}

#[test]
fn a_longer_history_costs_no_more_reads() {
    let large = || old(FREE..=FREE + INDEXED_PAGES_MAX as u32, &[0]);
    let costs = [1000, 4000].map(|length| {
        let mut archive = Archive::padded();
        archive.pad(length);
        let next = format!("saved {}", archive.head().lsn.next());
        let fresh = [old([], &[0]), old([PADDING], &[0]), old([0], &[]), large()];
        let fresh = fresh.map(|proposal| archive.settle(proposal, true));
        let answers = fresh.each_ref().map(|(answer, _)| answer.as_str());
        assert_eq!(answers, [&next, "conflict", "conflict", "conflict"]);

        // Release 0.1 accepted a large footprint however old its base.
        let resent = [old([], &[0]), large()].map(|proposal| {
            let mut archive = archive.clone();
            archive.push(proposal.clone());
            archive.push(sale("overwrites it", Lsn::EMPTY, 0));
            archive.pad(length);
            archive.settle(proposal, true)
        });
        assert!(resent.iter().all(|(answer, _)| *answer == next), "{resent:?}");
        Vec::from_iter(fresh.into_iter().chain(resent).map(|(_, read)| read))
    });
    assert_eq!(costs[0], costs[1]);
}

#[test]
fn a_checksum_is_checked_when_its_state_has_left_memory() {
    let archive = Archive::padded();
    let opened = archive.0[0].head;
    let answers = [opened, Head { checksum: Checksum([1; 16]), ..opened }]
        .map(|state| archive.settle(Proposal { base: Base::from(state), ..old([], &[0]) }, true).0);
    assert_eq!(answers, [format!("saved {}", archive.head().lsn.next()), "conflict".into()]);
}

#[test]
fn copies_share_one_scan_which_stops_when_they_have_gone() {
    let archive = Archive::padded();
    let step = |rig: &mut Rig, meanwhile: &dyn Fn(&mut Rig)| {
        let mut step = rig.sequencer.poll_scan()?;
        assert!(rig.sequencer.poll_scan().is_none(), "one step at a time");
        let after = step.after();
        archive.serve(&mut step, true);
        meanwhile(rig);
        rig.sequencer.scan_done(step, Ok(()));
        Some(after.0)
    };
    let mut rig = Rig::compacted_at(archive.head());
    let first = [(); 3].map(|()| rig.commit(old([], &[0])));
    let resend_late = |rig: &mut Rig| {
        rig.wait(Duration::from_secs(11));
        rig.commit(old([], &[0]));
    };
    assert_eq!(step(&mut rig, &resend_late), Some(1));
    assert_eq!(rig.answers(first), ["unavailable"; 3]);
    assert_eq!(step(&mut rig, &|rig| rig.sequencer.link_closed(LinkId(1))), Some(65));
    assert_eq!(step(&mut rig, &|_| ()), None);

    rig.commit(old([], &[0]));
    assert_eq!(step(&mut rig, &|rig| rig.wait(Duration::from_secs(11))), Some(1));
    assert_eq!(step(&mut rig, &|_| ()), None);
}

fn pages() -> impl Strategy<Value = Vec<PageNo>> {
    let pages = prop::collection::btree_set(FREE..FREE + 12, 0..3);
    pages.prop_map(Vec::from_iter)
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 1000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn skipping_changes_no_verdict_and_hides_no_conflict(
        (reads, writes) in (pages(), pages()),
        far in prop::collection::vec((0..12u32, FREE..FREE + 14), 0..6),
    ) {
        thread_local!(static PADDED: Archive = Archive::padded());
        let (mut archive, proposal) = (PADDED.with(Archive::clone), old(reads, &writes));
        let near = archive.0.len();
        for (kind, page) in far {
            let bare = |resize| Proposal { resize, ..old([], &[]) };
            let next = match kind {
                0 => bare(Resize::Delete),
                1 => bare(Resize::To(0)),
                2..5 => bare(Resize::To(page)),
                5..8 => old([], &[page]),
                _ => old([], &[0]),
            };
            archive.push(Proposal { id: "far".parse().unwrap(), ..next });
        }
        let (answer, _) = archive.settle(proposal.clone(), true);
        prop_assert_eq!(&answer, &archive.settle(proposal.clone(), false).0);

        let far = &archive.0[near..];
        if far.iter().any(|far| proposal.conflicts_with(&proposal.footprint(), far)) {
            prop_assert_eq!(answer, "conflict");
        } else if !writes.is_empty() && far.iter().all(|far| far.cut().is_empty()) {
            prop_assert!(answer.starts_with("saved"), "{}", answer);
        }
    }
}

/// A successor may have come while the step was under way, and have collected its segment.
#[test]
fn a_failed_step_is_told_only_after_a_proof_that_is_later_than_it() {
    let archive = Archive::padded();
    let mut rig = Rig::compacted_at(archive.head());
    let (sent, step) = (rig.commit(old([], &[0])), rig.sequencer.poll_scan().unwrap());
    rig.commit(sale("earlier proof", archive.head(), 1000));
    rig.store();
    let missing = fencepost_core::Error::damaged("a segment", "it is missing");
    rig.sequencer.scan_done(step, Err(missing));
    assert_ne!(rig.answers([sent]), ["damaged"]);
    rig.commit(sale("later proof", archive.head(), 1001));
    rig.store();
    assert_eq!(rig.answers([sent]), ["damaged"]);
}
