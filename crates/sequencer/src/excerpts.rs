//! The changes to a few pages between two states, for a node that lacks the commits between.
//!
//! A busy page may have hundreds of changes in that time, most of them written over again. So each
//! byte is sent once, and an excerpt is about as large as its pages however far behind its node is.

use std::{ops::Range, sync::Arc};

use fencepost_core::{Attributes, Changes, Commit, PAGE_BYTES, PageSet, Patch, Write, Writes};

/// Of so many merged commits one is still named, so that a node which has got that far meanwhile need
/// not read an older state.
const NAMED_ONE_IN: usize = 16;

/// Commits that lead `pages` to where these do, from the state before them or from any that they
/// name. Their checksums no longer fit their writes.
pub(crate) fn cut<'a>(
    commits: impl Iterator<Item = &'a Arc<Commit>>,
    pages: &PageSet,
) -> Vec<Arc<Commit>> {
    let commits = Vec::from_iter(commits.filter(|commit| commit.alters(pages)));
    let mut excerpt = Vec::new();
    for run in commits.chunk_by(|a, b| only_overwrites(a) && only_overwrites(b)) {
        let (last, earlier) = run.split_last().expect("a run is not empty");
        if last.changes.uncarried().is_some() {
            excerpt.push(Arc::clone(last));
            continue;
        }
        let named = earlier.iter().skip(NAMED_ONE_IN - 1).step_by(NAMED_ONE_IN);
        excerpt.extend(named.map(|commit| with_writes(commit, Writes::default())));
        let patches = run.iter().flat_map(|commit| commit.changes.inline());
        let patches = patches.filter(|patch| pages.contains(patch.page));
        let writes = match earlier {
            [] => Writes::pack(patches),
            _ => Writes::pack(merged(patches.collect()).iter().map(Write::borrowed)),
        };
        excerpt.push(with_writes(last, writes.expect("they are in order, and do not overlap")));
    }
    excerpt
}

/// Whether it does the same to a page that has had it already.
fn only_overwrites(commit: &Commit) -> bool {
    let changes = &commit.changes;
    changes.uncarried().is_none() && commit.cut().is_empty() && !changes.inline().has_shifts()
}

/// The last value of each byte that these patches write.
fn merged(mut patches: Vec<Patch>) -> Vec<Write> {
    patches.sort_by_key(|patch| patch.page);
    let (mut writes, mut image) = (Vec::new(), [0; PAGE_BYTES]);
    for of_page in patches.chunk_by_mut(|a, b| a.page == b.page) {
        of_page.iter().for_each(|patch| patch.apply(&mut image));
        of_page.sort_unstable_by_key(|patch| patch.offset);
        let mut spans = of_page.iter().map(|patch| patch.span()).peekable();
        while let Some(Range { start, mut end }) = spans.next() {
            while let Some(next) = spans.next_if(|next| next.start <= end) {
                end = end.max(next.end);
            }
            let data = image[start..end].to_vec().into();
            writes.push(Write { page: of_page[0].page, offset: start as u16, data });
        }
    }
    writes
}

fn with_writes(commit: &Commit, writes: Writes) -> Arc<Commit> {
    let (id, attributes) = (commit.id.clone(), Attributes::default());
    Arc::new(Commit { id, attributes, changes: Changes::Inline(writes), ..*commit })
}

#[cfg(test)]
mod tests {
    use fencepost_core::{CommitId, Head, Proposal, Resize, Timestamp};
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

    use super::*;

    type Images = [[u8; PAGE_BYTES]; 3];

    fn apply(mut images: Images, commit: &Arc<Commit>) -> Images {
        commit.cut().for_each(|page| images[page as usize].fill(0));
        commit.changes.inline().for_each(|patch| patch.apply(&mut images[patch.page as usize]));
        images
    }

    /// Each writes one page. One in 40 is a shift, and one in 40 cuts off the pages after its own.
    fn history(steps: Vec<(u32, u16, Vec<u8>, u8)>) -> Vec<Arc<Commit>> {
        let commit = |head: &mut Head, (page, offset, bytes, kind): (_, _, Vec<u8>, _)| {
            let patch = Patch { page, offset, bytes: &bytes, pushed: 9 * u16::from(kind == 0) };
            let proposal = Proposal {
                volume: "shop".parse().unwrap(),
                id: CommitId::from_random(0),
                base: head.lsn.into(),
                reads: None,
                changes: Changes::Inline(Writes::pack([patch].into_iter()).unwrap()),
                resize: if kind == 1 { Resize::To(page + 1) } else { Resize::Fit },
                attributes: Attributes::default(),
            };
            let commit = proposal.into_commit(head, Timestamp(0));
            *head = commit.head;
            Some(Arc::new(commit))
        };
        steps.into_iter().scan(Head::default(), commit).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: RngSeed::Fixed(1),
            failure_persistence: None,
            ..ProptestConfig::default()
        })]

        #[test]
        fn it_leads_its_pages_to_the_tip_from_every_state_on_the_way(
            steps in vec((0..3u32, 0..60u16, vec(any::<u8>(), 1..12), 0..40u8), 0..80),
        ) {
            let commits = history(steps);
            let excerpt = cut(commits.iter(), &[1, 2].into_iter().collect());
            let tip = commits.iter().fold([[0; PAGE_BYTES]; 3], apply);
            let mut had = [[0; PAGE_BYTES]; 3];
            for next in &commits {
                let later = excerpt.iter().filter(|commit| commit.lsn() >= next.lsn());
                prop_assert!(later.fold(had, apply)[1..] == tip[1..]);
                had = apply(had, next);
            }
        }
    }
}
