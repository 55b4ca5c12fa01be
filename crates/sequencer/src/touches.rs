//! Finds the few commits that can matter to a proposal, among many recent ones.
//!
//! On a busy volume each base is behind by all the commits that are on their way to the bucket. Looking
//! at them all would cost the square of the volume's rate.

use std::{collections::BTreeSet, ops::Bound::Excluded};

use fencepost_core::{Changes, Commit, CommitId, Head, Lsn, PageNo, Proposal, Stretch};

use crate::scan::scanned_bytes;

/// A commit that writes more pages is always looked at, and a proposal on more looks at all commits.
const PAGES_MAX: usize = 64;

/// Why a commit may matter.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    Page(PageNo),
    Id(CommitId),
    /// Only a proposal that came without an id asks for this.
    Digest(u64),
    /// It changes the volume's size, or many pages.
    Wide,
}

/// An index of the commits after `start`, up to `end`.
pub(crate) struct Touches {
    start: Lsn,
    end: Head,
    entries: BTreeSet<(Key, Lsn)>,
    /// What those commits count as in a scan.
    pub bytes: usize,
}

impl Touches {
    /// An index of no commits.
    pub fn at(tip: Head) -> Self {
        Self { start: tip.lsn, end: tip, entries: BTreeSet::new(), bytes: 0 }
    }

    /// Whether an index is of any use to the proposal.
    pub fn serve(proposal: &Proposal) -> bool {
        !proposal.is_strict() && proposal.footprint().len() <= PAGES_MAX
    }

    /// Takes in all the commits of `recent` after `after`, and says how many were new to it.
    pub fn cover(&mut self, recent: &Stretch, after: Lsn) -> u64 {
        if recent.state_at(self.end.lsn) != Some(self.end) {
            *self = Self::at(recent.end());
        }
        let (start, end) = (self.start.min(after), recent.end());
        let older = (start < self.start).then(|| recent.between(start, self.start));
        let news = older.into_iter().flatten().chain(recent.between(self.end.lsn, end.lsn));
        let added = news.map(|commit| self.add(commit)).count();
        (self.start, self.end) = (start, end);
        added as u64
    }

    fn add(&mut self, commit: &Commit) {
        let keeps_size = commit.page_count_before == commit.head.page_count && !commit.head.deleted;
        let is_plain = keeps_size && matches!(commit.changes, Changes::Inline(_));
        let pages = is_plain.then(|| commit.changes.pages()).filter(|it| it.len() <= PAGES_MAX);
        let lsn = commit.lsn();
        match pages {
            Some(pages) => self.entries.extend(pages.iter().map(|page| (Key::Page(page), lsn))),
            None => self.entries.extend([(Key::Wide, lsn)]),
        }
        self.entries.extend([(Key::Id(commit.id.clone()), lsn), (Key::Digest(commit.digest), lsn)]);
        self.bytes += scanned_bytes(commit);
    }

    /// Commits after `after`, in order. Among them are the first that rules the proposal out, the first
    /// with its id, and the first with its content.
    pub fn suspects(&self, proposal: &Proposal, after: Lsn) -> BTreeSet<Lsn> {
        let with = |key: Key| {
            let range = (Excluded((key.clone(), after)), Excluded((key, Lsn(u64::MAX))));
            self.entries.range(range).map(|(_, lsn)| *lsn)
        };
        // The commits that it was built on are no rivals.
        let built_on = proposal.base.tip.map_or(0, |tip| tip.position as usize);
        let (footprint, mut suspects) =
            (proposal.footprint(), BTreeSet::from_iter(with(Key::Wide)));
        suspects.extend(footprint.iter().flat_map(|page| with(Key::Page(page)).take(built_on + 1)));
        suspects.extend(with(Key::Id(proposal.id.clone())).next());
        if proposal.id.is_stand_in() {
            suspects.extend(with(Key::Digest(proposal.digest())).next());
        }
        suspects
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use fencepost_core::{Base, Resize, Tenure, Timestamp, Tip, Write};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::scan::Scan;

    /// Few ids and contents, so that they recur. Some write past the end, cut or delete.
    fn proposals() -> impl Strategy<Value = Proposal> {
        let resize = prop_oneof![
            40 => Just(Resize::Fit),
            2 => (20..40_u32).prop_map(Resize::To),
            1 => Just(Resize::Delete),
        ];
        let (page, reads) = (0..40_u32, prop::collection::vec(0..44_u32, 0..3));
        (page, reads, resize, 0..60_u32).prop_map(|(page, reads, resize, id)| {
            let write = Write { page, offset: 0, data: vec![1].into() };
            let writes = Vec::from_iter((resize == Resize::Fit).then_some(write));
            Proposal {
                volume: "shop".parse().unwrap(),
                id: format!("sale-{id}").parse().unwrap(),
                base: Lsn::EMPTY.into(),
                reads: Some(reads.into_iter().collect()),
                changes: Changes::of(writes).unwrap(),
                resize,
                attributes: Default::default(),
            }
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 500, rng_seed: RngSeed::Fixed(0), ..Default::default() })]

        #[test]
        fn a_scan_of_the_suspects_finds_what_a_scan_of_all_does(
            steps in prop::collection::vec((proposals(), 0..40_u64, 0..4_u32, any::<bool>()), 1..60),
        ) {
            let (mut recent, mut touches) = (Stretch::default(), Touches::at(Head::default()));
            for (mut proposal, behind, position, lacks_id) in steps {
                let tip = recent.end();
                let after = Lsn(tip.lsn.0.saturating_sub(behind));
                let seen = Vec::from_iter((1..=position).map(|place| Lsn(after.0 + u64::from(place))));
                let turn = Tip { tenure: Tenure::default(), turn: 1, position };
                proposal.base = Base { tip: Some(turn), ..after.into() };
                if lacks_id {
                    proposal.id = CommitId::stand_in(tip.lsn.0.into());
                }
                // Every other one has been saved before.
                for _ in 0..=behind % 2 {
                    if Touches::serve(&proposal) {
                        let (mut all, mut few) = (Scan::new(&proposal), Scan::new(&proposal));
                        all.extend(&proposal, recent.between(after, recent.end().lsn), &seen);
                        touches.cover(&recent, after);
                        few.look_at(&proposal, &recent, touches.suspects(&proposal, after), &seen);
                        let found = |scan: Scan| (scan.conflict, scan.twin, scan.identical);
                        prop_assert_eq!(found(few), found(all));
                    }
                    recent.push(Arc::new(proposal.clone().into_commit(&recent.end(), Timestamp(1))));
                    if lacks_id {
                        proposal.id = CommitId::stand_in(recent.end().lsn.0.into());
                    }
                }
            }
        }
    }
}
