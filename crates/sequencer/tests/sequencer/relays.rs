//! Who follows through a relay, and what such a node is sent in place of commits.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use fencepost_core::{Changes, Commit, Head, Lsn, PageNo, Proposal, Write};
use fencepost_sequencer::{
    Answer, Excerpt, Grant, LinkId, Question, Receipt, Reply, Request, TurnTerms,
};

use crate::rig::{LAPSE, Rig, sale, shop};

/// Of commits 20 ms apart, so many are sure to make a volume busy.
const RUSH: usize = 32;

/// The shop, and nodes that follow it. Node 1 sells, and does not follow.
struct Crowd {
    rig: Rig,
    /// The last durable LSN.
    head: u64,
}

impl Crowd {
    fn of(nodes: RangeInclusive<u64>) -> Self {
        let mut crowd = Self { rig: Rig::new(), head: 1 };
        nodes.for_each(|node| crowd.join(node, Some(format!("n{node}"))));
        crowd
    }

    /// Eleven followers after a rush, with their relay and one of the ten that it serves.
    fn relayed() -> (Self, u64, u64) {
        let mut crowd = Self::of(2..=12);
        let (follower, relay) = crowd.rush().pop_first().expect("there are relays");
        (crowd, relay, follower)
    }

    fn join(&mut self, node: u64, address: Option<String>) {
        self.rig.sequencer.link_opened(LinkId(node), address);
        self.request(node, Request::Follow(shop(), Some(Lsn(self.head))));
    }

    fn request(&mut self, node: u64, request: Request) {
        self.rig.sequencer.handle(LinkId(node), request);
    }

    /// Has a commit to these pages accepted. It is not durable yet.
    fn queue(&mut self, pages: &[PageNo]) {
        let write = |&page| Write { page, offset: 0, data: vec![self.head as u8].into() };
        let changes = Changes::of(pages.iter().map(write).collect()).unwrap();
        let id = format!("on-{}-to-{}", self.head, pages[0]);
        self.rig.commit(Proposal { changes, ..sale(&id, Lsn(self.head), pages[0]) });
    }

    fn sell(&mut self, pages: &[PageNo]) {
        self.queue(pages);
        self.rig.store();
        self.head += 1;
    }

    /// Sells quickly, and gives the nodes that were handed over, each with its relay.
    fn rush(&mut self) -> BTreeMap<u64, u64> {
        (0..RUSH).for_each(|_| self.sell(&[0]));
        self.relays()
    }

    fn relays(&mut self) -> BTreeMap<u64, u64> {
        let relay = |(node, reply)| match reply {
            Reply::Relay(_, address) => Some((node, address[1..].parse().unwrap())),
            _ => None,
        };
        self.replies().into_iter().filter_map(relay).collect()
    }

    fn replies(&mut self) -> Vec<(u64, Reply)> {
        self.rig.pass(Duration::from_millis(20));
        self.rig.sequencer.poll_replies().map(|(link, reply)| (link.0, reply)).collect()
    }

    /// The nodes to which the sequencer itself sends the next commit.
    fn direct(&mut self) -> Vec<u64> {
        self.sell(&[0]);
        let commits = self.replies().into_iter().filter(|(_, r)| matches!(r, Reply::Commit(..)));
        let mut nodes = Vec::from_iter(commits.map(|(node, _)| node));
        nodes.sort_unstable();
        nodes
    }

    fn ask(&mut self, node: u64, question: Question) -> Answer {
        self.request(node, Request::Ask(1, question));
        let answer = |(to, reply)| match reply {
            Reply::Answer(_, answer) if to == node => Some(answer.unwrap()),
            _ => None,
        };
        self.replies().into_iter().find_map(answer).expect("it is answered at once")
    }

    fn turn(&mut self, node: u64, page: PageNo, after: Option<Head>) -> Grant {
        let pages = || [page].into_iter().collect();
        let excerpt = after.map(|after| Excerpt { pages: pages(), after });
        let terms = TurnTerms { id: node, lapse: LAPSE, run: Default::default(), excerpt };
        let Answer::Turn(grant) = self.ask(node, Question::Turn(shop(), pages(), terms)) else {
            panic!("no turn was granted");
        };
        self.request(node, Request::Release(shop(), node));
        grant
    }

    fn durable(&mut self) -> Head {
        self.turn(1, 9, None).head
    }
}

/// Each commit's distance from `from`, and the pages that it brings.
fn pages_after(from: Head, commits: &[Arc<Commit>]) -> String {
    let commits = commits.iter().map(|commit| {
        let pages = Vec::from_iter(commit.changes.inline().pages());
        format!("+{} {pages:?}", commit.lsn().since(from.lsn))
    });
    Vec::from_iter(commits).join(", ")
}

#[test]
fn only_a_volume_that_is_both_busy_and_widely_followed_gets_relays() {
    assert!(Crowd::of(2..=11).rush().is_empty(), "ten followers are few");

    let mut crowd = Crowd::of(2..=34);
    for _ in 0..RUSH {
        crowd.sell(&[0]);
        assert!(crowd.relays().is_empty(), "25 commits a second are few");
    }
    let relays = crowd.rush();
    let direct = crowd.direct();
    let served = direct.iter().map(|relay| relays.values().filter(|r| *r == relay).count());
    assert_eq!(Vec::from_iter(served), [10, 10, 10]);
}

#[test]
fn a_node_that_runs_lanes_relays_last_and_one_on_a_detour_stays_direct() {
    let mut crowd = Crowd::of(2..=12);
    (2..=11).for_each(|node| crowd.rig.sequencer.set_has_lanes(LinkId(node), true));
    crowd.join(13, None);
    assert_eq!(crowd.rush(), (2..=11).map(|node| (node, 12)).collect());
    assert_eq!(crowd.direct(), [12, 13]);
}

#[test]
fn a_node_that_complains_is_sent_what_it_missed_and_never_back_to_that_relay() {
    let (mut crowd, relay, follower) = Crowd::relayed();
    let had = crowd.durable();
    crowd.sell(&[1]);
    crowd.sell(&[2]);
    crowd.request(follower, Request::Complain(shop()));
    crowd.request(follower, Request::Follow(shop(), Some(had.lsn)));
    let mut sent = crowd.replies();
    sent.retain(|(node, _)| *node == follower);
    let [(_, Reply::Following(_, from, head)), (_, Reply::Commit(_, a)), (_, Reply::Commit(_, b))] =
        &sent[..]
    else {
        panic!("it got {sent:?}")
    };
    assert_eq!((*from, *head), (had, b.lsn()));
    assert_eq!(pages_after(had, &[a.clone(), b.clone()]), "+1 [1], +2 [2]");

    assert!(crowd.rush().is_empty());
    assert_eq!(crowd.direct(), [relay.min(follower), relay.max(follower)]);
}

#[test]
fn a_proof_names_the_head_for_as_long_as_the_commits_take_another_way() {
    let (mut crowd, relay, follower) = Crowd::relayed();
    let prove = |crowd: &mut Crowd, node| {
        crowd.request(node, Request::Prove);
        crowd.sell(&[0]);
        let heads = |(_, reply)| if let Reply::Fresh(heads) = reply { Some(heads) } else { None };
        crowd.replies().into_iter().find_map(heads).expect("a stored slot is proof")
    };
    assert_eq!(prove(&mut crowd, relay), []);
    let acknowledged = Lsn(crowd.head);
    assert!(matches!(prove(&mut crowd, follower)[..], [(_, head)] if head >= acknowledged));
    crowd.request(follower, Request::Follow(shop(), Some(acknowledged)));
    crowd.replies();
    assert_eq!(prove(&mut crowd, follower), []);
}

#[test]
fn an_excerpt_has_every_change_to_its_pages_since_the_nodes_state_and_no_other() {
    let (mut crowd, relay, follower) = Crowd::relayed();
    let had = crowd.durable();
    crowd.sell(&[1, 2]);
    crowd.sell(&[2]);
    crowd.queue(&[1, 3]);
    crowd.queue(&[4]);

    let grant = crowd.turn(follower, 1, Some(had));
    assert_eq!(pages_after(had, &grant.queued), "+3 [1]", "it writes over the first change");
    assert_eq!(pages_after(had, &crowd.turn(follower, 2, Some(had)).queued), "+2 [2]");
    assert_eq!((grant.excerpt.unwrap().after, grant.tip.lsn.since(had.lsn)), (had, 4));

    let of_another_history = Head { checksum: grant.tip.checksum, ..had };
    let grant = crowd.turn(follower, 1, Some(of_another_history));
    assert_eq!(pages_after(had, &grant.queued), "+3 [1]");
    assert_eq!(grant.excerpt.unwrap().after, grant.head);

    let grant = crowd.turn(relay, 1, Some(had));
    assert_eq!(pages_after(had, &grant.queued), "+3 [1, 3], +4 [4]", "it follows directly");
    assert!(grant.excerpt.is_none());
}

#[test]
fn the_rest_of_an_excerpt_is_sent_only_for_the_very_tip_that_was_granted() {
    let (mut crowd, _, follower) = Crowd::relayed();
    let had = crowd.durable();
    crowd.queue(&[1, 2]);
    let tip = crowd.turn(follower, 1, Some(had)).tip;
    crowd.queue(&[3]);

    let answer = crowd.ask(follower, Question::Queued(shop(), had.lsn, tip));
    assert!(matches!(&answer, Answer::Queued(all) if pages_after(had, all) == "+1 [1, 2]"));
    let lost_tip = Head { checksum: had.checksum, ..tip };
    let answer = crowd.ask(follower, Question::Queued(shop(), had.lsn, lost_tip));
    assert!(matches!(answer, Answer::Stale), "{answer:?}");
}

#[test]
fn a_node_whose_turns_need_whole_commits_stays_direct_until_it_stops_taking_them() {
    let (mut crowd, _, follower) = Crowd::relayed();
    crowd.request(follower, Request::Follow(shop(), None));
    crowd.turn(follower, 1, None);
    assert!(crowd.rush().is_empty());
    crowd.rig.wait(Duration::from_secs(10));
    assert!(crowd.rush().contains_key(&follower));
}

#[test]
fn cold_nodes_are_sent_to_different_writers_and_to_none_that_has_fallen_silent() {
    let mut crowd = Crowd::of(2..=7);
    for node in 2..=7 {
        let proposal = sale(&format!("by-{node}"), Lsn(1), node as PageNo).into();
        let commit = Question::Commit { proposal, only_copy: true, place: None, peek: None };
        crowd.request(node, Request::Ask(1, commit));
    }
    crowd.rig.wait(Duration::from_secs(3));
    crowd.replies();
    for node in 2..=6 {
        crowd.request(node, Request::Received(Receipt { bytes: 0, held: Duration::ZERO }));
    }
    let named = [(); 4].map(|()| match crowd.ask(1, Question::Writers(shop())) {
        Answer::Writers(writers) => writers.join(" "),
        other => panic!("{other:?}"),
    });
    assert_eq!(named, ["n2 n3 n4", "n3 n4 n5", "n4 n5 n6", "n5 n6 n2"]);
}

#[test]
fn a_writer_that_runs_a_lane_is_the_last_to_be_asked_for_copies() {
    let mut crowd = Crowd::of(2..=4);
    crowd.rig.sequencer.set_has_lanes(LinkId(2), true);
    for node in 2..=4 {
        let proposal = sale(&format!("by-{node}"), Lsn(1), node as PageNo).into();
        let commit = Question::Commit { proposal, only_copy: true, place: None, peek: None };
        crowd.request(node, Request::Ask(1, commit));
    }
    crowd.replies();
    let named = crowd.ask(1, Question::Writers(shop()));
    assert!(matches!(&named, Answer::Writers(it) if it == &["n3", "n4", "n2"]), "{named:?}");
}

#[test]
fn a_crowd_that_is_behind_gets_relays_before_the_next_commit() {
    let mut crowd = Crowd::of(2..=2);
    crowd.rush();
    for node in 3..=34 {
        crowd.rig.sequencer.link_opened(LinkId(node), Some(format!("n{node}")));
        crowd.request(node, Request::Follow(shop(), Some(Lsn(1))));
    }
    assert_eq!(crowd.relays().len(), 30);
}

#[test]
fn a_full_link_carries_a_contended_volumes_commits_once() {
    let mut crowd = Crowd::of(2..=45);
    crowd.rush();
    assert_eq!(crowd.direct().len(), 4);
    for id in 2..=20 {
        let terms = TurnTerms { id, lapse: 100 * LAPSE, run: Duration::ZERO, excerpt: None };
        crowd.rig.ask(Question::Turn(shop(), [99].into_iter().collect(), terms));
    }
    [0, 200, 200].into_iter().for_each(|delay_ms| crowd.rig.tick_with_delay(delay_ms));
    (0..RUSH as PageNo).for_each(|page| crowd.queue(&[page]));
    crowd.rig.store();
    crowd.head += RUSH as u64;
    for _ in 0..30 {
        crowd.rig.tick_with_delay(0);
        crowd.replies();
    }
    assert_eq!(crowd.direct().len(), 1);
}

#[test]
fn a_follower_has_its_relay_in_its_own_zone() {
    let mut crowd = Crowd::of(2..=31);
    for node in 2..=31 {
        crowd.rig.sequencer.set_zone(LinkId(node), (node % 3).to_string().parse().unwrap());
    }
    let relays = crowd.rush();
    assert!(relays.iter().all(|(follower, relay)| follower % 3 == relay % 3), "{relays:?}");
    assert_eq!(crowd.direct().len(), 3);
}
