//! The cache against a volume that keeps every page of every state.

use std::collections::BTreeMap;
use std::sync::Arc;

use fencepost_cache::{Held, PageCache, View};
use fencepost_core::limits::READ_PAGES_MAX;
use fencepost_core::{
    Bulk, Change, Changes, Commit, CommitId, Head, Lsn, PAGE_BYTES, Page, PageNo, Proposal, Resize,
    Timestamp, Update, VolumeName, Write, zero_page,
};
use proptest::{prelude::*, sample::Index, test_runner::RngSeed};

const PAGES: PageNo = 5;

#[derive(Clone, Debug)]
enum Edit {
    /// For each page written, whether it is written whole.
    Write(BTreeMap<PageNo, bool>),
    Upload(PageNo),
    Resize(u32),
    /// Too large for an update, so it and the commits after it come as page numbers.
    Large,
}

#[derive(Clone, Debug)]
enum Step {
    /// Another writer's commit, which is provisional at first.
    Commit(Edit),
    Store,
    /// A takeover loses the provisional commits.
    Takeover,
    /// The bucket is put back from a copy.
    Rewind(Index),
    Ask,
    /// The node answers a request, with the tip or with the head.
    Answer(Index, bool),
    /// A view was only a preview, and its request is answered again.
    Extend(Index),
    Fetch(Index, PageNo),
    /// A view's transaction is confirmed, or commits, if nothing has come between.
    Finish(Index, Option<Edit>),
    Close(Index),
    /// Another volume changes so much that the cache forgets when pages last changed.
    Flood,
}

fn edits() -> impl Strategy<Value = Edit> {
    let writes = prop::collection::btree_map(0..PAGES, prop::bool::weighted(0.1), 0..3);
    prop_oneof![
        24 => writes.prop_map(Edit::Write),
        2 => (0..PAGES).prop_map(Edit::Upload),
        2 => (0..=PAGES).prop_map(Edit::Resize),
        1 => Just(Edit::Large),
    ]
}

fn steps() -> impl Strategy<Value = Step> {
    let index = any::<Index>;
    prop_oneof![
        6 => edits().prop_map(Step::Commit),
        4 => Just(Step::Store),
        1 => Just(Step::Takeover),
        1 => index().prop_map(Step::Rewind),
        5 => Just(Step::Ask),
        5 => (index(), any::<bool>()).prop_map(|(index, tip)| Step::Answer(index, tip)),
        3 => index().prop_map(Step::Extend),
        8 => (index(), 0..PAGES).prop_map(|(index, page)| Step::Fetch(index, page)),
        3 => (index(), prop::option::of(edits())).prop_map(|(i, edit)| Step::Finish(i, edit)),
        1 => index().prop_map(Step::Close),
        1 => Just(Step::Flood),
    ]
}

#[derive(Clone)]
struct State {
    head: Head,
    pages: Vec<Page>,
    commit: Option<Arc<Commit>>,
}

struct World {
    volume: VolumeName,
    /// From LSN 0 to the tip.
    states: Vec<State>,
    durable: usize,
    filler: u8,
    cache: PageCache,
    asked: Vec<Held>,
    views: Vec<(View, Vec<Page>)>,
}

impl World {
    fn new() -> Self {
        let pages = vec![zero_page(); PAGES as usize];
        let mut world = Self {
            volume: "shop".parse().unwrap(),
            states: vec![State { head: Head::default(), pages, commit: None }],
            durable: 1,
            filler: 0,
            cache: PageCache::new(0),
            asked: Vec::new(),
            views: Vec::new(),
        };
        world.commit(Edit::Write((0..PAGES).map(|page| (page, true)).collect()));
        world
    }

    fn tip(&self) -> &State {
        self.states.last().unwrap()
    }

    fn commit(&mut self, edit: Edit) -> Proposal {
        self.filler += 1;
        let (filler, State { head, mut pages, .. }) = (self.filler, self.tip().clone());
        let whole = |page| Write::whole(page, vec![filler; PAGE_BYTES].into());
        let patch = |page, offset| Write { page, offset, data: vec![filler; 3].into() };
        let (writes, resize) = match &edit {
            Edit::Write(written) => {
                let writes = written.iter().flat_map(|(&page, &is_whole)| match is_whole {
                    true => vec![whole(page)],
                    false => vec![patch(page, filler.into()), patch(page, 4000)],
                });
                (writes.collect(), Resize::Fit)
            }
            Edit::Upload(page) => (vec![patch(*page, 7)], Resize::Fit),
            Edit::Resize(size) => (Vec::new(), Resize::To(*size)),
            Edit::Large => (Vec::from_iter([1].into_iter().chain(9..209).map(whole)), Resize::Fit),
        };
        for write in writes.iter().filter(|write| write.page < PAGES) {
            let mut page = pages[write.page as usize].to_vec();
            write.apply(&mut page);
            pages[write.page as usize] = page.into();
        }
        let mut changes = Changes::of(writes).unwrap();
        if matches!(edit, Edit::Upload(_)) {
            let (pages, content, layout) = (changes.pages(), changes.content(), Page::new());
            let bulk = Bulk { tenure: Default::default(), nonce: 0, pages, content, layout };
            changes = Changes::Bulk(Box::new(bulk));
        }
        let proposal = Proposal {
            volume: self.volume.clone(),
            id: CommitId::from_random(0),
            base: head.lsn.into(),
            reads: None,
            changes,
            resize,
            attributes: Default::default(),
        };
        let commit = Arc::new(proposal.clone().into_commit(&head, Timestamp(0)));
        pages[commit.head.page_count.min(PAGES) as usize..].fill(zero_page());
        self.states.push(State { head: commit.head, pages, commit: Some(commit) });
        proposal
    }

    fn answer(&mut self, held: &Held, at_tip: bool) {
        let known = self.states[..=self.durable].get(held.have.state.lsn.0 as usize);
        let from = known.filter(|known| known.head.is_same(&held.have.state));
        let from = from.filter(|_| held.have.behind_max > 0);
        let from = from.unwrap_or(&self.states[self.durable]).head;
        let end = if at_tip { self.states.len() - 1 } else { self.durable };
        let view = self.cache.update(&self.volume, held, self.update(from, end));
        assert_eq!(view.head(), self.states[end].head);
        self.views.push((view, self.states[end].pages.clone()));
    }

    fn extend(&mut self, index: usize) {
        let sent = self.views[index].0.head();
        if self.states.get(sent.lsn.0 as usize).is_some_and(|state| state.head == sent) {
            let update = self.update(sent, self.states.len() - 1);
            let earlier = Some(self.views.remove(index).0);
            let view = self.cache.update_again(&self.volume, &Held::default(), earlier, update);
            self.views.push((view, self.tip().pages.clone()));
        }
    }

    /// What a node would send, by way of the wire.
    fn update(&self, from: Head, end: usize) -> Update {
        let after = &self.states[from.lsn.0 as usize + 1..=end];
        let commits: Vec<_> = after.iter().flat_map(|state| state.commit.clone()).collect();
        fencepost_proto::Update::pack(from, &commits, Lsn(self.durable as u64), READ_PAGES_MAX)
            .try_into()
            .unwrap()
    }

    fn finish(&mut self, index: usize, edit: Option<Edit>) {
        if self.views[index].0.head() == self.tip().head {
            let own = edit.map(|edit| self.commit(edit));
            self.durable = self.states.len() - 1;
            self.views[index].1 = self.tip().pages.clone();
            self.views[index].0.done(Lsn(self.durable as u64), own);
        }
    }

    fn run(&mut self, step: Step) {
        let views = self.views.len();
        match step {
            Step::Commit(edit) => drop(self.commit(edit)),
            Step::Store => self.durable = (self.states.len() - 1).min(self.durable + 1),
            Step::Takeover => self.states.truncate(self.durable + 1),
            Step::Rewind(to) => {
                self.durable = to.index(self.durable + 1);
                self.states.truncate(self.durable + 1);
            }
            Step::Ask => self.asked.push(self.cache.held(&self.volume, &[])),
            Step::Answer(index, at_tip) if !self.asked.is_empty() => {
                let held = self.asked.remove(index.index(self.asked.len()));
                self.answer(&held, at_tip);
            }
            Step::Fetch(index, page) if views > 0 => {
                let (view, pages) = &mut self.views[index.index(views)];
                view.keep(page, &pages[page as usize]);
                assert!(view.page(page).is_some(), "a page that was just fetched is cached");
            }
            Step::Extend(index) if views > 0 => self.extend(index.index(views)),
            Step::Finish(index, edit) if views > 0 => self.finish(index.index(views), edit),
            Step::Close(index) if views > 0 => drop(self.views.remove(index.index(views))),
            Step::Flood => self.flood(),
            _ => {}
        }
    }

    fn flood(&self) {
        let (from, other) = (Head::default(), self.cache.for_another_cluster());
        let head = Head { lsn: Lsn(1), ..from };
        let change = Change { head, writes: Vec::new(), dropped: (0..510).collect() };
        let update = Update { from, changes: vec![change], durable: head.lsn };
        other.update(&self.volume, &Held::default(), update);
    }

    fn begin(&mut self) {
        self.answer(&self.cache.held(&self.volume, &[]), true);
    }

    fn fetch_all(&mut self) {
        let (view, pages) = self.views.last_mut().unwrap();
        (0..).zip(pages).for_each(|(page, content)| view.keep(page, content));
    }

    fn lacking(&self) -> Vec<PageNo> {
        let (view, pages) = self.views.last().unwrap();
        (0..PAGES)
            .filter(|page| view.page(*page).as_ref() != Some(&pages[*page as usize]))
            .collect()
    }
}

fn patch(page: PageNo) -> Edit {
    Edit::Write([(page, false)].into())
}

#[test]
fn pages_stay_cached_through_commits_and_a_takeover() {
    let mut world = World::new();
    world.commit(patch(0));
    world.begin();
    world.fetch_all();
    world.finish(0, Some(patch(1)));
    for step in [Step::Commit(patch(0)), Step::Store, Step::Commit(patch(2))] {
        world.run(step);
    }
    world.begin();
    assert_eq!(world.lacking(), [0; 0]);
    world.run(Step::Takeover);
    world.commit(patch(2));
    world.begin();
    assert_eq!(world.lacking(), [0; 0]);
}

#[test]
fn pages_that_others_write_are_wanted_first() {
    let mut world = World::new();
    world.begin();
    assert_eq!(world.cache.wanted(&world.volume, 9, false), [0; 0]);
    world.run(Step::Commit(patch(3)));
    world.run(Step::Store);
    world.begin();
    assert_eq!(world.cache.wanted(&world.volume, 3, true), [0, 1, 3]);
    world.fetch_all();
    assert_eq!(world.cache.wanted(&world.volume, 3, true), [0; 0]);
}

#[test]
fn a_large_commit_drops_only_its_pages() {
    let mut world = World::new();
    world.begin();
    world.fetch_all();
    world.commit(Edit::Large);
    world.commit(patch(4));
    world.begin();
    assert_eq!(world.lacking(), [1, 4]);
}

#[test]
fn a_reader_that_the_copy_has_left_behind_shares_the_pages_that_have_not_changed() {
    let mut world = World::new();
    world.begin();
    world.run(Step::Commit(patch(3)));
    world.run(Step::Store);
    world.begin();
    world.views.swap(0, 1);
    world.fetch_all();
    assert_eq!(world.lacking(), [0; 0]);
    world.begin();
    assert_eq!(world.lacking(), [3]);
}

#[test]
fn a_late_answer_does_not_drop_the_pages_that_others_have_cached_since() {
    let mut world = World::new();
    let early = world.cache.held(&world.volume, &[]);
    world.begin();
    world.fetch_all();
    world.run(Step::Commit(patch(3)));
    world.run(Step::Store);
    world.answer(&early, false);
    world.begin();
    assert_eq!(world.lacking(), [0; 0]);
}

#[test]
fn another_cluster_shares_the_budget_and_no_pages() {
    let mut world = World::new();
    world.cache.resize(64 << 20);
    world.begin();
    world.fetch_all();
    let (other, head) = (world.cache.for_another_cluster(), world.tip().head);
    assert_eq!(other.view_at(&world.volume, head).page(0), None);
    let mut large = other.view_at(&world.volume, Head { page_count: 9000, ..head });
    (0..9000).for_each(|page| large.keep(page, &[]));
    let cached = || (0..9000).filter(|page| large.page(*page).is_some()).count();
    assert_eq!(cached(), 9000);
    world.cache.resize(0);
    assert!(cached() <= 512);
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 1500,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_view_shows_only_pages_of_its_state(steps in prop::collection::vec(steps(), 0..90)) {
        let mut world = World::new();
        for step in steps {
            world.run(step);
            for (view, pages) in &world.views {
                for (page, content) in (0..).zip(pages) {
                    let is_right = view.page(page).is_none_or(|cached| cached == *content);
                    prop_assert!(is_right, "page {page} at LSN {}", view.head().lsn);
                }
            }
        }
    }
}
