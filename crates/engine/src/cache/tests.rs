//! Holds a cache against a volume that keeps every page at every LSN.

use std::collections::BTreeMap;

use fencepost_core::{
    Bulk, Changes, CommitId, Lsn, PAGE_BYTES, Patch, Proposal, Resize, Stretch, Timestamp, Write,
    Writes, zero_page,
};
use proptest::{prelude::*, sample::Index as Pick, test_runner::RngSeed};

use super::images::IMAGE_BYTES;
use super::*;

const COUNT: u32 = 5;
const PAGES: [PageNo; 6] = [3, 0, 4, 1, 2, 0];

#[derive(Clone, Debug)]
enum Step {
    /// For each page written, whether it is written whole.
    Write(BTreeMap<PageNo, bool>),
    Upload(PageNo),
    Resize(u32),
    Admit(Pick, PageNo),
    Store(Pick, PageNo),
    /// A write to the disk that memory does not learn of.
    Scribble(PageNo),
    Adopt(bool),
    ForgetUndos(u64),
    Forget(Pick),
    Evict(bool),
    /// Lists one more page, and after the last writes the index.
    Checkpoint,
    Restart,
}

fn steps() -> impl Strategy<Value = Step> {
    let page = || 0..COUNT;
    prop_oneof![
        8 => prop::collection::btree_map(page(), prop::bool::weighted(0.2), 0..3).prop_map(Step::Write),
        1 => page().prop_map(Step::Upload),
        1 => (0..=COUNT).prop_map(Step::Resize),
        5 => (any::<Pick>(), page()).prop_map(|(at, page)| Step::Admit(at, page)),
        3 => (any::<Pick>(), page()).prop_map(|(at, page)| Step::Store(at, page)),
        1 => page().prop_map(Step::Scribble),
        1 => any::<bool>().prop_map(Step::Adopt),
        1 => (0..4u64).prop_map(Step::ForgetUndos),
        1 => any::<Pick>().prop_map(Step::Forget),
        2 => any::<bool>().prop_map(Step::Evict),
        8 => Just(Step::Checkpoint),
        1 => Just(Step::Restart),
    ]
}

struct Volume {
    budget: Arc<Budget>,
    cache: Cache,
    window: Stretch,
    commits: Vec<Arc<Commit>>,
    states: Vec<Vec<Page>>,
    ages: Ages,
    adopts: bool,
    disk: BTreeMap<PageNo, Page>,
    index: Option<bytes::Bytes>,
    /// The checkpoint that is under way, and its next page.
    checkpoint: Option<(Head, Listing, PageNo)>,
}

fn owner(store: u128) -> Owner {
    Owner::new(store, "shop".parse().unwrap())
}

impl Volume {
    fn new(room: usize) -> Self {
        let budget = Budget::new(room * IMAGE_BYTES);
        let (window, commits, disk, index, checkpoint) = Default::default();
        let cache = Cache::new(&budget, Listing::default());
        let states = vec![vec![zero_page(); COUNT as usize]];
        let ages = Ages::new(Budget::new(1 << 20), Lsn::EMPTY);
        Self { budget, cache, ages, window, commits, states, adopts: true, disk, index, checkpoint }
    }

    fn head(&self) -> Lsn {
        self.window.end().lsn
    }

    fn pick(&self, at: Pick) -> Lsn {
        let start = self.window.start().0 as usize;
        Lsn((start + at.index(self.states.len() - start)) as u64)
    }

    fn page(&self, at: Lsn, page: PageNo) -> Page {
        self.states[at.0 as usize][page as usize].clone()
    }

    fn in_memory(&mut self, at: Lsn, pages: &[PageNo]) -> Vec<Option<Page>> {
        self.cache.images.read(&self.window, at, pages, false)
    }

    fn on_disk(&self, at: Lsn, pages: &[PageNo]) -> Vec<Option<Page>> {
        let recipes = pages.iter().zip(self.cache.stored.recipes(&self.window, at, pages));
        recipes.map(|(page, recipe)| recipe?.apply(*page, self.disk[page].clone())).collect()
    }

    fn store(&mut self, at: Lsn, page: PageNo, image: Page) -> u64 {
        let hash = hash(page, &image);
        self.disk.insert(page, image);
        self.cache.stored.record(&self.window, at, &[(page, hash)]);
        hash
    }

    fn commit(&mut self, pages: &[(PageNo, bool)], is_uploaded: bool, resize: Resize) {
        let (filler, mut state) = (self.states.len() as u8, self.states.last().unwrap().clone());
        let patch = |page, offset| Write { page, offset, data: vec![filler; 90].into() };
        let writes = pages.iter().flat_map(|&(page, is_whole)| match is_whole {
            true => vec![Write::whole(page, vec![filler; PAGE_BYTES].into())],
            false => vec![patch(page, 30 * u16::from(filler)), patch(page, 4000)],
        });
        let writes = Changes::of(writes.collect()).unwrap();
        let shift = |it: Patch<'_>| if it.offset == 4000 { u16::from(filler % 7) } else { 0 };
        let patches = writes.inline().map(|it| Patch { pushed: shift(it), ..it });
        let mut changes = Changes::Inline(Writes::pack(patches).unwrap());
        for write in changes.inline() {
            let mut page = state[write.page as usize].to_vec();
            write.apply(&mut page);
            state[write.page as usize] = page.into();
        }
        if is_uploaded {
            let (pages, content, layout) = (changes.pages(), changes.content(), Page::new());
            let bulk = Bulk { tenure: Default::default(), nonce: 0, pages, content, layout };
            changes = Changes::Bulk(Box::new(bulk));
        }
        let proposal = Proposal {
            volume: "shop".parse().unwrap(),
            id: CommitId::from_random(0),
            base: self.head().into(),
            reads: None,
            changes,
            resize,
            attributes: Default::default(),
        };
        let commit = Arc::new(proposal.into_commit(&self.window.end(), Timestamp(0)));
        state[commit.head.page_count as usize..].fill(zero_page());
        self.cache.advance(&commit, self.adopts);
        self.ages.advance(&commit);
        self.window.push(commit.clone());
        self.commits.push(commit);
        self.states.push(state);
    }

    fn checkpoint_a_page(&mut self) {
        let fresh = (self.window.end(), Listing::default(), 0);
        let (from, mut listing, page) = self.checkpoint.take().unwrap_or(fresh);
        self.cache.stored.list_into(page..page + 1, &mut listing);
        for (page, image) in self.cache.unstored(page..page + 1) {
            listing.add(page, self.store(self.head(), page, image));
        }
        match page + 1 {
            COUNT => {
                self.index =
                    Some(Index { from, until: self.window.end(), listing }.encode(&owner(1)))
            }
            next => self.checkpoint = Some((from, listing, next)),
        }
    }

    fn behind(&self) -> Option<Behind> {
        let index = Index::decode(self.index.as_ref()?, &owner(1)).expect("it is whole");
        Some(Behind::of_index(&self.budget, index))
    }

    fn restart(&mut self) {
        self.cache = Cache::new(&self.budget, Listing::default());
        (self.window, self.checkpoint) = (Stretch::new(self.window.end()), None);
        if let Some(behind) = self.behind() {
            let missed = &self.commits[behind.at.lsn.0 as usize..];
            self.cache.absorb(behind.catch_up(missed).expect("it is of this history").cache);
        }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Write(pages) => {
                let before = self.head();
                let cached = Vec::from_iter((0..COUNT).filter(|page| self.cache.images.has(*page)));
                self.commit(&Vec::from_iter(pages), false, Resize::Fit);
                assert!(self.in_memory(before, &cached).iter().all(Option::is_some));
            }
            Step::Upload(page) => self.commit(&[(page, false)], true, Resize::Fit),
            Step::Resize(size) => self.commit(&[], false, Resize::To(size)),
            Step::Admit(at, page) => {
                let (at, head, has_room) = (self.pick(at), self.head(), self.budget.fill() < 0.3);
                let was_cached = self.cache.images.has(page);
                self.cache.images.admit(&self.window, at, vec![(page, self.page(at, page))]);
                if page >= self.window.state_at(at).unwrap().page_count {
                    assert_eq!(self.cache.images.has(page), was_cached);
                } else if has_room && !self.window.between(at, head).any(|c| sweeps(c, page)) {
                    assert!(self.in_memory(head, &[page])[0].is_some());
                    let only = [page].into_iter().collect();
                    let is_unchanged = !self.window.between(at, head).any(|c| c.alters(&only));
                    assert!(
                        was_cached || !is_unchanged || self.in_memory(at, &[page])[0].is_some()
                    );
                }
            }
            Step::Store(at, page) => {
                let at = self.pick(at);
                self.store(at, page, self.page(at, page));
                if !self.window.between(at, self.head()).any(|commit| sweeps(commit, page)) {
                    let is_readable = |lsn| self.on_disk(Lsn(lsn), &[page])[0].is_some();
                    assert!((at.0..=self.head().0).all(is_readable));
                }
            }
            Step::Scribble(page) => _ = self.disk.insert(page, vec![0xee; PAGE_BYTES].into()),
            Step::Adopt(adopts) => self.adopts = adopts,
            Step::ForgetUndos(kept) => self.cache.images.forget_undos(|_, count| count > kept),
            Step::Forget(at) => self.window.forget_through(self.pick(at)),
            Step::Evict(is_main) => {
                self.cache.images.evict(if is_main { Queue::Main } else { Queue::Probation }, 2);
            }
            Step::Checkpoint => self.checkpoint_a_page(),
            Step::Restart => self.restart(),
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 500,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_cached_page_is_right_at_every_lsn(
        steps in prop::collection::vec(steps(), 0..80),
        room in prop::sample::select(&[2, 100][..]),
    ) {
        let mut volume = Volume::new(room);
        for step in steps {
            volume.take(step);
            for at in (0..=volume.head().0).map(Lsn) {
                let mut found = volume.in_memory(at, &PAGES);
                if at >= volume.window.start() {
                    found.extend(volume.on_disk(at, &PAGES));
                }
                for (page, found) in PAGES.iter().cycle().zip(found) {
                    let is_right = found.is_none_or(|found| found == volume.page(at, *page));
                    prop_assert!(is_right, "page {page} at LSN {at}");
                    let earlier = volume.ages.unchanged_since(&[*page], at);
                    prop_assert!(volume.page(earlier, *page) == volume.page(at, *page));
                }
            }
            let images = (0..COUNT).filter(|page| volume.cache.images.has(*page)).count();
            prop_assert!(images <= room && volume.budget.used_bytes() >= images * IMAGE_BYTES);
        }
        let budget = volume.budget.clone();
        drop(volume);
        prop_assert_eq!((budget.used_bytes(), budget.patch_fill()), (0, 0.0));
    }
}

#[test]
fn a_page_stays_readable_at_the_lsns_before_its_last_changes() {
    let mut volume = Volume::new(100);
    for is_whole in [true, false, true, false] {
        volume.commit(&[(2, is_whole)], false, Resize::Fit);
    }
    volume.cache.images.forget_undos(|_, count| count > 2);
    assert_eq!(volume.in_memory(Lsn(1), &[2]), [None]);
    for at in (2..=4).map(Lsn) {
        assert_eq!(volume.in_memory(at, &[2]), [Some(volume.page(at, 2))]);
    }
}

#[test]
fn a_page_that_arrives_late_is_readable_from_the_lsn_at_which_it_was_fetched() {
    let mut volume = Volume::new(100);
    volume.commit(&[(2, false)], true, Resize::Fit);
    (0..3).for_each(|_| volume.commit(&[(2, false)], false, Resize::Fit));
    volume.cache.images.admit(&volume.window, Lsn(1), vec![(2, volume.page(Lsn(1), 2))]);
    for at in (1..=4).map(Lsn) {
        assert_eq!(volume.in_memory(at, &[2]), [Some(volume.page(at, 2))]);
    }
}

#[test]
fn a_page_past_the_end_is_not_kept() {
    let mut volume = Volume::new(100);
    volume.cache.images.admit(&volume.window, volume.head(), vec![(30_000_000, zero_page())]);
    assert!(!volume.cache.images.has(30_000_000));
}

#[test]
fn pages_that_were_used_again_outlast_those_that_were_not() {
    let mut volume = Volume::new(100);
    volume.commit(&Vec::from_iter((0..COUNT).map(|page| (page, true))), false, Resize::Fit);
    for pages in [&[1, 3, 4][..], &[1, 3], &[3]] {
        volume.cache.images.read(&volume.window, Lsn(1), pages, true);
    }
    let mut evict = |queue| Vec::from_iter(volume.cache.images.evict(queue, 5).iter().map(|e| e.0));
    assert_eq!(evict(Queue::Probation), [0, 2, 4]);
    assert_eq!(evict(Queue::Main), [1, 3]);
}

#[test]
fn an_index_serves_only_its_own_store_and_history() {
    let (mut volume, mut other) = (Volume::new(100), Volume::new(100));
    volume.commit(&[(1, true)], false, Resize::Fit);
    (0..COUNT).for_each(|_| volume.checkpoint_a_page());
    let mut index = volume.index.clone().unwrap().to_vec();
    assert!(Index::decode(&index, &owner(2)).is_none());
    index[30] ^= 1;
    assert!(Index::decode(&index, &owner(1)).is_none());

    other.commit(&[(1, false)], false, Resize::Fit);
    for volume in [&mut volume, &mut other] {
        volume.commit(&[(0, false)], false, Resize::Fit);
    }
    assert!(volume.behind().unwrap().catch_up(&volume.commits[1..]).is_some());
    assert!(volume.behind().unwrap().catch_up(&other.commits[1..]).is_none());
}

#[test]
fn a_node_that_has_read_only_the_header_keeps_no_new_page_of_a_commit_with_rows() {
    let keeps = |read: &[PageNo], has_rows: bool| {
        let before = Head { lsn: Lsn(1), page_count: COUNT, ..Head::default() };
        let mut cache = Cache::new(&Budget::new(usize::MAX), Listing::default());
        let read = read.iter().map(|page| (*page, zero_page())).collect();
        cache.images.admit(&Stretch::new(before), before.lsn, read);
        let mut sale = Proposal {
            volume: "shop".parse().unwrap(),
            id: CommitId::from_random(0),
            base: before.into(),
            reads: None,
            changes: Changes::of(vec![Write::whole(COUNT, zero_page())]).unwrap(),
            resize: Resize::Fit,
            attributes: Default::default(),
        };
        if has_rows {
            sale.attach_rows(&sale.clone().into_commit(&before, Timestamp(0)), b"rows");
        }
        cache.advance(&sale.into_commit(&before, Timestamp(0)), true);
        cache.images.has(COUNT)
    };
    assert_eq!([keeps(&[0], true), keeps(&[0, 1], true), keeps(&[0], false)], [false, true, true]);
}

#[test]
fn the_last_page_of_a_large_volume_takes_little_memory_on_disk_also_after_a_restart() {
    let (budget, pages) = (Budget::new(1 << 20), fencepost_core::limits::PAGES_MAX);
    let mut stored = Stored::new(budget.clone(), Listing::default());
    stored.record(&Stretch::new(Head::default()), Lsn::EMPTY, &[(pages - 1, 7)]);
    let mut listing = Listing::default();
    stored.list_into(0..pages, &mut listing);
    let restarted = Stored::new(budget.clone(), listing);
    assert!(restarted.has(pages - 1) && !restarted.has_room_for(pages - 2));
    assert!((1..PAGE_BYTES).contains(&budget.used_bytes()), "{}", budget.used_bytes());
}

#[test]
fn the_ages_of_all_volumes_keep_to_a_share_of_the_cache() {
    let (mut volume, budget) = (Volume::new(0), Budget::new(16 << 10));
    let mut all = Vec::from_iter((0..1000).map(|_| Ages::new(budget.clone(), Lsn::EMPTY)));
    for page in 0..COUNT {
        volume.commit(&[(page, false)], false, Resize::To(COUNT));
        all.iter_mut().for_each(|ages| ages.advance(volume.commits.last().unwrap()));
        assert!(budget.fill() < 0.15);
    }
    assert!(all.iter().all(|it| it.unchanged_since(&[COUNT - 1], volume.head()) == volume.head()));
    drop(all);
    assert_eq!((budget.used_bytes(), budget.age_fill()), (0, 0.0));
}
