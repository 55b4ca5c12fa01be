//! Page sets and the conflict rule, against models too plain to be wrong.

use std::{collections::BTreeSet, ops::Range};

use fencepost_core::{
    Changes, CommitId, Head, Lsn, PAGE_BYTES, PageNo, PageSet, Proposal, Resize, Timestamp, Write,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

fn runs() -> impl Strategy<Value = Vec<Range<PageNo>>> {
    prop::collection::vec((0..40u32, 0..40u32).prop_map(|(start, end)| start..end), 0..5)
}

fn pages() -> impl Strategy<Value = BTreeSet<PageNo>> {
    prop::collection::btree_set(0..10u32, 0..3)
}

fn resizes() -> impl Strategy<Value = Resize> {
    prop_oneof![4 => Just(Resize::Fit), 2 => (0..10u32).prop_map(Resize::To), 1 => Just(Resize::Delete)]
}

fn proposal(reads: Option<&BTreeSet<PageNo>>, writes: Vec<Write>, resize: Resize) -> Proposal {
    Proposal {
        volume: "shop".parse().unwrap(),
        id: CommitId::from_random(1),
        base: Lsn(1).into(),
        reads: reads.map(|reads| reads.iter().copied().collect()),
        changes: Changes::of(writes).unwrap(),
        resize,
        attributes: Default::default(),
    }
}

fn patches(pages: &BTreeSet<PageNo>) -> Vec<Write> {
    pages.iter().map(|&page| Write { page, offset: 0, data: vec![1].into() }).collect()
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 4000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_page_set_is_a_set(one in runs(), other in runs(), start in 0..42u32, end in 0..42u32) {
        let model = |runs: &[Range<PageNo>]| runs.iter().cloned().flatten().collect::<BTreeSet<_>>();
        let (plain, plain_other) = (model(&one), model(&other));
        let (set, other) = (PageSet::from(one), PageSet::from(other));
        prop_assert!(set.iter().eq(plain.iter().copied()));
        prop_assert_eq!(&set, &plain.iter().copied().collect(), "each set has one form");
        prop_assert_eq!((set.len(), set.is_empty()), (plain.len(), plain.is_empty()));
        prop_assert_eq!(set.end(), plain.last().map_or(0, |last| last + 1));
        prop_assert_eq!(set.contains(start), plain.contains(&start));
        prop_assert_eq!(set.meets(start..end), (start..end).any(|page| plain.contains(&page)));
        prop_assert_eq!(set.overlaps(&other), !plain.is_disjoint(&plain_other));
        prop_assert!(set.union(&other).iter().eq(plain.union(&plain_other).copied()));
    }

    #[test]
    fn a_commit_conflicts_exactly_as_the_manual_says(
        (reads, writes, resize) in (prop::option::weighted(0.9, pages()), pages(), resizes()),
        (size_before, mut rival_writes, rival_resize) in (0..10u32, pages(), resizes()),
    ) {
        let size_after = match rival_resize {
            Resize::Fit => rival_writes.last().map_or(0, |last| last + 1).max(size_before),
            Resize::To(size) => size,
            Resize::Delete => 0,
        };
        rival_writes.retain(|page| *page < size_after);
        let before = Head { lsn: Lsn(1), page_count: size_before, ..Head::default() };
        let rival = proposal(None, patches(&rival_writes), rival_resize);
        let rival = rival.into_commit(&before, Timestamp(1));
        prop_assert!(rival.follows(&before) && rival.head.page_count == size_after);

        let changed = |page| rival_writes.contains(page) || (size_after..size_before).contains(page);
        let grown_over = |page| (size_before..size_after).contains(page);
        let expected = match &reads {
            Some(reads) if resize == Resize::Fit && rival_resize != Resize::Delete => {
                reads.union(&writes).any(changed) || reads.iter().any(grown_over)
            }
            _ => true,
        };
        let ours = proposal(reads.as_ref(), patches(&writes), resize);
        prop_assert_eq!(ours.conflicts_with(&ours.footprint(), &rival), expected);
    }

    #[test]
    fn writes_pass_only_if_each_byte_is_in_its_page_and_written_once(
        spans in prop::collection::vec((0..2u32, 4080..4100u16, 0..6usize), 0..4),
    ) {
        let write = |&(page, offset, size)| Write { page, offset, data: vec![7; size].into() };
        let writes: Vec<_> = spans.iter().map(write).collect();
        let mut written = BTreeSet::new();
        let expected = writes.iter().all(|write| {
            let is_fresh = |byte| byte < PAGE_BYTES && written.insert((write.page, byte));
            !write.data.is_empty() && write.span().all(is_fresh)
        });
        prop_assert_eq!(Changes::of(writes).is_ok(), expected);
    }

    #[test]
    fn a_digest_tells_different_requests_apart(
        one in (prop::option::of(pages()), pages(), resizes()),
        other in (prop::option::of(pages()), pages(), resizes()),
    ) {
        // Each field of `other` in turn, so that a field that the digest left out would show.
        let digest = |reads: &Option<_>, writes, resize| {
            proposal(reads.as_ref(), patches(writes), resize).digest()
        };
        let original = digest(&one.0, &one.1, one.2);
        prop_assert_eq!(digest(&other.0, &one.1, one.2) == original, other.0 == one.0);
        prop_assert_eq!(digest(&one.0, &other.1, one.2) == original, other.1 == one.1);
        prop_assert_eq!(digest(&one.0, &one.1, other.2) == original, other.2 == one.2);
    }
}
