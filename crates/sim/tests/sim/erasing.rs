//! Erasing leaves nothing behind, and sweeps delete nothing that is needed.

use std::{rc::Rc, sync::Arc};

use fencepost_bucket::{Mark, RollCall, Store, StoredMark};
use fencepost_consumers::{Consumers, begin_erasing, end_erasing, retention, set_prefix_retention};
use fencepost_core::{
    Attributes, Changes, Error, Lsn, Proposal, Receipt, Resize, Result, VolumeName, Write,
    zero_page,
};
use fencepost_log::{Holder, Remains, list_traffic, read_states};
use fencepost_service::{At, Follow, ForkRequest, Service};
use fencepost_sim::world::{Fate, Kind, ms, now, trace};
use fencepost_sim::{Clients, Cluster, Setup, address, sale, trial};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::stage::*;

/// Runs a story on nodes with default sizes, of which only the first has lanes.
fn story(story: impl AsyncFn(&Rc<Clients>, &Rc<Cluster>) + Copy + 'static) {
    for seed in 0..2 {
        let setup = Setup::nodes(2).configured(|node, config| {
            (config.sequences, config.tuning.retention_gap) = (node == 0, ms(5000));
        });
        trial(seed, setup, async move |clients| {
            clients.cluster.start_all().await;
            story(&clients, &clients.cluster).await;
            verify(&clients.cluster).await;
        });
    }
}

fn name(text: &str) -> VolumeName {
    text.parse().unwrap()
}

fn neighbour() -> VolumeName {
    let mut names = (0..).map(|number| name(&format!("shop{number}")));
    names.find(|it| it.shard() == shop().shard()).unwrap()
}

async fn commit(cluster: &Cluster, proposal: Proposal) -> Result<Lsn> {
    let node = cluster.node(1);
    node.wait(node.engine.commit(proposal)).await.unwrap()
}

async fn open(cluster: &Cluster, volume: &VolumeName) {
    for base in 0..5 {
        commit(cluster, sale(volume, Lsn(base))).await.unwrap();
    }
}

async fn read(cluster: &Cluster, volume: &VolumeName, lsn: u64) -> Result<()> {
    let node = cluster.node(1);
    node.wait(node.engine.read(volume, At::Lsn(Lsn(lsn)), &[0])).await.unwrap().map(drop)
}

async fn fork(cluster: &Cluster, base: u64, at: u64) -> Option<Result<Lsn>> {
    let (volume, id, at) = (name("copy"), "fork".parse().unwrap(), At::Lsn(Lsn(at)));
    let (base, parent, node) = (Lsn(base), shop(), cluster.node(1));
    let request = ForkRequest { volume, base, id, parent, at, checksum: None, author: None };
    node.wait(node.engine.fork(request)).await
}

/// As `fencepost erase` does. Gives what still holds old states after three minutes.
async fn erase(cluster: &Cluster, volumes: &[(&str, u64)]) -> Option<Holder> {
    let (store, deadline) = (cluster.operator(), now() + ms(180_000));
    let before = volumes.iter().map(|(volume, lsn)| (name(volume), Lsn(*lsn)));
    let wanted = before.clone().map(|(volume, lsn)| (volume, Some(lsn))).collect();
    let states = read_states(&store, &wanted).await.unwrap();
    begin_erasing(&store, &states).await.unwrap();
    let mut remains = Remains::new(&store, before.collect());
    loop {
        let holder = remains.holder().await.unwrap();
        if holder.is_none() || now() > deadline {
            end_erasing(&store, &states).await.unwrap();
            return holder;
        }
        sleep(ms(5000)).await;
    }
}

fn uploads(cluster: &Cluster) -> Vec<String> {
    cluster.store.keys(SEGMENTS).into_iter().filter(|key| key.contains("upload")).collect()
}

/// Uploads a commit of two parts, with a pause after the first.
async fn upload(clients: &Clients, pause_ms: u64) -> Proposal {
    let (large, node) = (whole_pages(clients, 0..2200), clients.cluster.node(1));
    let mut first = Vec::from_iter(large.changes.inline_shared());
    let last = first.split_off(2199);
    let last = stream::once(async move {
        sleep(ms(pause_ms)).await;
        Ok(last)
    });
    let (node, writes) = (node.within(ms(600_000)), stream::iter([Ok(first)]).chain(last));
    let changes = node.wait(node.engine.upload(&shop(), writes.boxed())).await.unwrap().unwrap();
    Proposal { changes, ..large }
}

#[test]
fn erasing_takes_one_volumes_past_from_the_bucket_and_from_memory_and_nothing_else() {
    story(async |_, cluster| {
        let neighbour = neighbour();
        let (store, year) = (cluster.operator(), Some(ms(365 * 86_400_000)));
        let periods = set_prefix_retention(&store, "shop", Some(year)).await.unwrap();
        assert!(read(cluster, &shop(), 1).await.is_err(), "the node now follows it");
        futures::join!(open(cluster, &neighbour), async { open(cluster, &shop()).await });
        read(cluster, &shop(), 3).await.unwrap();
        sleep(ms(15_000)).await;
        let old = cluster.store.keys(SEGMENTS);

        assert_eq!(erase(cluster, &[("shop", 4)]).await, None);
        assert!(!old.is_empty() && old.iter().all(|key| cluster.store.read(key).is_none()));
        assert_eq!(retention(&store).await, Ok(periods));
        let (node, expired) = (cluster.node(1), Some(Error::Expired { oldest: Lsn(4) }));
        assert_eq!(
            node.wait(node.engine.commits(&shop(), Lsn(2), 1)).await.unwrap().err(),
            expired
        );
        assert_eq!(read(cluster, &shop(), 3).await.err(), expired);
        cluster.restart_cold().await;
        read(cluster, &shop(), 4).await.unwrap();
        read(cluster, &neighbour, 1).await.unwrap();
    });
}

#[test]
fn a_commit_that_is_sent_again_after_two_erasures_learns_its_outcome() {
    story(async |_, cluster| {
        let id = "0-sale".parse().unwrap();
        let attributes = Attributes::with_note("for Ann").and_transaction(&id);
        let noted = |base| Proposal { attributes: attributes.clone(), ..sale(&shop(), Lsn(base)) };
        let mut sales = Vec::from_iter((0..6).map(noted));
        let changes = Changes::of(vec![Write::whole(40, zero_page())]).unwrap();
        sales.push(Proposal { changes, ..blind(noted(1)) });
        for sale in &sales {
            commit(cluster, sale.clone()).await.unwrap();
        }
        for lsn in [3, 5] {
            assert_eq!(erase(cluster, &[("shop", lsn)]).await, None);
        }
        cluster.restart_cold().await;
        for (lsn, sale) in (1..).zip(sales) {
            assert_eq!(commit(cluster, sale).await, Ok(Lsn(lsn)));
        }
        assert_eq!(commit(cluster, blind(noted(1))).await, Err(Error::Conflict { head: Lsn(7) }));
        let node = cluster.node(1);
        let found = node.wait(node.engine.attributes(&shop(), Lsn(1), Lsn(2))).await.unwrap();
        let [(head, kept)] = &found.unwrap()[..] else { panic!("one commit was asked for") };
        assert_eq!((head.lsn, kept.note()), (Lsn(2), ""));
        let id = kept.transaction().and_then(Receipt::transaction);
        assert_eq!(id, Some((Lsn::EMPTY, Receipt::hash_of("0-sale"))));
    });
}

#[test]
fn erasing_does_not_pass_a_consumer() {
    story(async |_, cluster| {
        open(cluster, &shop()).await;
        Consumers::new(cluster.operator()).save("late", [(shop(), Lsn(2))].into()).await.unwrap();
        assert_eq!(erase(cluster, &[("shop", 5)]).await, Some(Holder::History(shop(), Lsn(2))));
    });
}

#[test]
fn a_fork_is_named_until_it_is_erased_too_and_then_its_state_goes_without_a_retention() {
    story(async |_, cluster| {
        open(cluster, &shop()).await;
        fork(cluster, 0, 2).await.unwrap().unwrap();
        let holder = erase(cluster, &[("shop", 5), ("copy", 1)]).await;
        assert!(matches!(holder, Some(Holder::Fork(pin)) if pin.child == name("copy")));
        cluster.restart_cold().await;
        read(cluster, &name("copy"), 1).await.unwrap();

        let (changes, resize) = (Changes::default(), Resize::Delete);
        commit(cluster, Proposal { changes, resize, ..sale(&name("copy"), Lsn(1)) }).await.unwrap();
        assert_eq!(erase(cluster, &[("copy", 2)]).await, None);
        sleep(ms(100_000)).await;
        let mut remains = Remains::new(&cluster.operator(), [(shop(), Lsn(5))].into());
        assert_eq!(remains.holder().await, Ok(None));
    });
}

#[test]
fn erasing_a_former_fork_waits_for_the_state_that_was_kept_only_for_it() {
    // With the usual gaps, the parent's next regular sweep comes too late.
    let setup = Setup::nodes(2).configured(|node, config| {
        (config.sequences, config.tuning.retention_gap) = (node == 0, ms(60_000));
    });
    trial(0, setup, async |clients| {
        let cluster = &clients.cluster;
        cluster.start_all().await;
        open(cluster, &shop()).await;
        fork(cluster, 0, 2).await.unwrap().unwrap();
        assert!(matches!(erase(cluster, &[("shop", 5)]).await, Some(Holder::Fork(_))));
        let kept = cluster.store.keys(&format!("{SEGMENTS}{}/", shop().shard()));

        let (changes, resize) = (Changes::default(), Resize::Delete);
        commit(cluster, Proposal { changes, resize, ..sale(&name("copy"), Lsn(1)) }).await.unwrap();
        assert_eq!(erase(cluster, &[("copy", 2)]).await, None);
        assert_eq!(cluster.store.keys("pins/"), [""; 0]);
        let kept = Vec::from_iter(kept.iter().filter(|key| !key.contains("upload")));
        assert!(!kept.is_empty() && kept.iter().all(|key| cluster.store.read(key).is_none()));
        verify(cluster).await;
    });
}

#[test]
fn a_fork_that_is_sent_again_after_an_erasure_learns_its_outcome() {
    story(async |_, cluster| {
        open(cluster, &shop()).await;
        assert_eq!(fork(cluster, 0, 2).await, Some(Ok(Lsn(1))));
        commit(cluster, sale(&name("copy"), Lsn(1))).await.unwrap();
        assert_eq!(erase(cluster, &[("copy", 2)]).await, None);
        cluster.restart_cold().await;
        assert_eq!(fork(cluster, 0, 2).await, Some(Ok(Lsn(1))));
        assert!(matches!(fork(cluster, 0, 3).await, Some(Err(Error::Invalid(_)))));
    });
}

/// Erases the shop, and has an object land again after a search's first look. Gives the second's result.
async fn holder_after_landing_again(cluster: &Cluster, key: &str) -> Option<Holder> {
    let bytes = cluster.store.read(key).unwrap();
    assert_eq!(erase(cluster, &[("shop", 5)]).await, None);
    let mut remains = Remains::new(&cluster.operator(), [(shop(), Lsn(5))].into());
    assert_eq!(remains.holder().await, Ok(None));
    cluster.store.tamper(key, Some(bytes));
    remains.holder().await.unwrap()
}

#[test]
fn a_slot_that_lands_during_an_erasure_is_named() {
    story(async |_, cluster| {
        let slots = Trap::watch(cluster, puts_commits);
        open(cluster, &shop()).await;
        sleep(ms(500)).await;
        let key = slots.keys().pop().unwrap();
        assert_eq!(
            holder_after_landing_again(cluster, &key).await,
            Some(Holder::Object(key.clone()))
        );
    });
}

#[test]
fn a_segment_that_lands_during_an_erasure_is_named() {
    story(async |_, cluster| {
        open(cluster, &shop()).await;
        sleep(ms(40_000)).await;
        let key = cluster.store.keys(SEGMENTS).remove(0);
        let holder = holder_after_landing_again(cluster, &key).await;
        assert_eq!(holder, Some(Holder::Object(key)));
    });
}

#[test]
fn so_is_an_upload_but_not_a_neighbours() {
    story(async |_, cluster| {
        let upload = async |volume| {
            let writes = (0..300).map(|page| Write::whole(page, zero_page())).collect();
            let (node, writes) = (cluster.node(1), stream::iter([Ok(writes)]).boxed());
            node.wait(node.engine.upload(&volume, writes)).await.unwrap().unwrap();
        };
        open(cluster, &shop()).await;
        upload(shop()).await;
        let key = uploads(cluster).remove(0);
        let holder = holder_after_landing_again(cluster, &key).await;
        assert_eq!(holder, Some(Holder::Object(key.clone())));

        cluster.store.tamper(&key, None);
        let mut remains = Remains::new(&cluster.operator(), [(shop(), Lsn(5))].into());
        assert_eq!(remains.holder().await, Ok(None));
        upload(neighbour()).await;
        assert!(!uploads(cluster).is_empty());
        assert_eq!(remains.holder().await, Ok(None));
    });
}

#[test]
fn a_search_that_begins_after_a_forks_pin_has_gone_still_waits_for_its_first_state() {
    story(async |_, cluster| {
        open(cluster, &shop()).await;
        fork(cluster, 0, 2).await.unwrap().unwrap();
        assert!(matches!(erase(cluster, &[("shop", 5)]).await, Some(Holder::Fork(_))));
        let folder = format!("{SEGMENTS}{}/", shop().shard());
        let hold = |kind| {
            let folder = folder.clone();
            Trap::hold(cluster, move |it| it.kind == kind && it.key.starts_with(&folder))
        };
        let (pass, deletes) = (hold(Kind::Put), hold(Kind::Delete));
        let (changes, resize) = (Changes::default(), Resize::Delete);
        commit(cluster, Proposal { changes, resize, ..sale(&name("copy"), Lsn(1)) }).await.unwrap();
        let pinned = Some(Holder::Pinned(shop(), Lsn(2)));
        assert_eq!(erase(cluster, &[("copy", 2)]).await, pinned);
        assert_eq!(cluster.store.keys("pins/"), [""; 0]);

        let search = || Remains::new(&cluster.operator(), [(name("copy"), Lsn(2))].into());
        assert_eq!(search().holder().await, Ok(pinned));
        pass.release().await;
        sleep(ms(150_000)).await;
        let holder = search().holder().await;
        assert!(
            matches!(&holder, Ok(Some(Holder::Object(key))) if key.starts_with(&folder)),
            "{holder:?}"
        );
        deletes.release().await;
        assert_eq!(erase(cluster, &[("copy", 2)]).await, None);
    });
}

#[test]
#[should_panic = "fencepost-dry-run.shop is to stay: false"]
fn the_fork_of_a_killed_dry_run_goes_in_the_end_and_no_other() {
    let setup = Setup::nodes(2).configured(|node, config| {
        (config.sequences, config.tuning.retention_gap) = (node == 0, ms(100));
    });
    trial(0, setup, async |clients| {
        let cluster = &clients.cluster;
        cluster.start_all().await;
        open(cluster, &shop()).await;
        let node = cluster.node(1);
        let forks = ["fencepost-dry-run.shop", "fencepost-dry-run.mine", "copy"].map(name);
        for volume in forks.clone() {
            let (base, id, parent, at) = (Lsn::EMPTY, "fork".parse().unwrap(), shop(), At::Head);
            let request =
                ForkRequest { volume, base, id, parent, at, checksum: None, author: None };
            node.wait(node.engine.fork(request)).await.unwrap().unwrap();
        }
        for left in [[true, true, true], [false, true, true]] {
            sleep(ms(100_000)).await;
            for (fork, is_left) in forks.iter().zip(left) {
                assert_eq!(
                    node.wait(node.engine.head(fork, At::Head)).await.unwrap().is_ok(),
                    is_left,
                    "{fork} is to stay: {is_left}"
                );
            }
        }
    });
}

#[test]
fn a_failed_forks_pin_goes_only_once_its_commit_can_never_be_saved() {
    story(async |_, cluster| {
        open(cluster, &shop()).await;
        let node = cluster.node(1);
        let state = node.wait(node.engine.head(&shop(), At::Lsn(Lsn(2)))).await.unwrap().unwrap();
        let check = Trap::hold(cluster, |it| it.node == 1 && it.key.starts_with("expiry/"));
        assert!(!matches!(fork(cluster, 0, 2).await, Some(Ok(_))));
        check.release().await;
        assert_eq!(cluster.store.keys("pins/").len(), 1);
        assert_eq!(erase(cluster, &[("shop", 5)]).await, None);
        assert!(cluster.store.keys("pins/").is_empty());

        // What a node of any release sends if it was paused between its pin and its commit.
        let (changes, resize) = (Changes::Fork(Box::new((shop(), state).into())), Resize::To(1));
        let late = Proposal { changes, resize, ..sale(&name("copy"), Lsn::EMPTY) };
        assert_eq!(commit(cluster, late).await, Err(Error::Conflict { head: Lsn(1) }));
        assert_eq!(fork(cluster, 1, 5).await, Some(Ok(Lsn(2))));
    });
}

#[test]
fn an_upload_whose_node_falls_silent_is_deleted_and_its_commit_refused() {
    story(async |clients, cluster| {
        let late = upload(clients, 0).await;
        assert_eq!(uploads(cluster).len(), 2);
        sleep(ms(100_000)).await;
        assert_eq!(uploads(cluster), [""; 0]);
        assert!(matches!(commit(cluster, late).await, Err(Error::Unavailable(_))));
    });
}

#[test]
fn a_slow_upload_outlasts_many_sweeps() {
    story(async |clients, cluster| {
        let large = upload(clients, 200_000).await;
        assert_eq!(clients.commit(&cluster.node(1), &large).await, Some(Ok(Lsn(1))));
    });
}

#[test]
fn an_upload_that_only_the_log_names_outlasts_many_sweeps() {
    story(async |clients, cluster| {
        // No sweep comes before a lane's first flush.
        sleep(ms(10_000)).await;
        let flushes = Trap::hold(cluster, |it| it.kind == Kind::Put && it.key.ends_with("young"));
        clients.commit(&cluster.node(1), &upload(clients, 0).await).await.unwrap().unwrap();
        sleep(ms(200_000)).await;
        flushes.release().await;
        sleep(ms(120_000)).await;
        assert_eq!(uploads(cluster).len(), 2);
        assert_eq!(cluster.store.keys(SEGMENTS).len(), 3, "the flushes that landed late are gone");
    });
}

#[test]
fn what_a_slow_merge_has_written_outlasts_many_sweeps() {
    let setup = Setup::nodes(2).configured(|node, config| {
        (config.sequences, config.tuning.retention_gap) = (node == 0, ms(100));
    });
    trial(0, setup, async |clients| {
        let cluster = &clients.cluster;
        cluster.start_all().await;
        open(cluster, &shop()).await;
        let slow = ["expiry/", "retention", "consumers/", "pins/"];
        let _delays = Trap::new(
            cluster,
            move |it| it.node == 0 && slow.iter().any(|key| it.key.starts_with(key)),
            |_, _| Some(Fate::Late(ms(5600))),
        );
        assert_eq!(erase(cluster, &[("shop", 4)]).await, None);
        verify(cluster).await;
    });
}

#[test]
fn late_slots_and_unread_letters_go_and_fences_stay() {
    story(async |_, cluster| {
        let slots = Trap::watch(cluster, puts_commits);
        let mut late = Vec::new();
        for volume in ["of-an-old-epoch", "of-this-one"] {
            cluster.restart_cold().await;
            open(cluster, &name(volume)).await;
            sleep(ms(500)).await;
            let key = slots.keys().pop().unwrap();
            late.push((cluster.store.read(&key).unwrap(), key));
        }
        sleep(ms(40_000)).await;
        let (kept, (bytes, key)) = (cluster.store.keys("lanes/"), late[1].clone());
        late.push((bytes, format!("{}/mail/01/up/00", key.rsplit_once('/').unwrap().0)));
        for (bytes, key) in late {
            assert!(!kept.contains(&key));
            cluster.store.tamper(&key, Some(bytes));
        }
        sleep(ms(70_000)).await;
        assert_eq!(cluster.store.keys("lanes/"), kept);
    });
}

#[test]
fn an_object_that_cannot_be_deleted_is_named() {
    story(async |_, cluster| {
        open(cluster, &shop()).await;
        sleep(ms(40_000)).await;
        let old = cluster.store.keys(SEGMENTS).remove(0);
        let _deletes =
            Trap::hold(cluster, |it| it.kind == Kind::Delete && it.key.starts_with(SEGMENTS));
        assert_eq!(erase(cluster, &[("shop", 5)]).await, Some(Holder::Object(old)));
    });
}

/// Has each node keep a mark, as the binary does.
async fn enrol(cluster: &Cluster) {
    for number in cluster.numbers() {
        let (node, id) = (cluster.node(number), number as u128);
        let store = Store::new(cluster.store.bucket(&node.process), Arc::new(node.process.clone()));
        let mark = Mark::new(&address(number));
        mark.enter(&store, id).await.unwrap();
        store.host().clone().detach(async move {
            mark.keep(&store, id, |volumes| node.engine.clone().forget_erased(volumes)).await;
        });
    }
}

/// Gives the nodes that are still silent after a minute. It returns as soon as none is.
async fn silent_nodes(call: &mut RollCall) -> Vec<String> {
    let deadline = now() + ms(60_000);
    loop {
        let silent = call.silent().await.unwrap();
        if silent.is_empty() || now() > deadline {
            return silent.into_iter().map(|mark| mark.node.address).collect();
        }
        sleep(ms(10)).await;
    }
}

/// What node 1 says when it is asked for the shop's state at `lsn`, its log from there, and a feed.
async fn refusals(cluster: &Cluster, lsn: u64) -> [Option<Error>; 3] {
    let (node, cursors) = (cluster.node(1), vec![(shop(), Some(Lsn(lsn).into()))]);
    let feed = async {
        let mut feed = node.engine.follow(Follow { cursors, ..Follow::default() }).await?;
        feed.next().await.unwrap()
    };
    [
        read(cluster, &shop(), lsn).await.err(),
        node.wait(node.engine.commits(&shop(), Lsn(lsn), 1)).await.unwrap().err(),
        node.wait(feed).await.unwrap().err(),
    ]
}

/// Node 1 follows the shop up to LSN 8. While `lose` keeps it away, the shop sells and is erased.
async fn erase_without_node_1(cluster: &Cluster, lose: impl Fn(), sales: u64) -> RollCall {
    enrol(cluster).await;
    open(cluster, &shop()).await;
    read(cluster, &shop(), 5).await.unwrap();
    for base in 5..8 {
        commit(cluster, sale(&shop(), Lsn(base))).await.unwrap();
    }
    read(cluster, &shop(), 7).await.unwrap();
    lose();
    for base in 8..8 + sales {
        let (hub, sale) = (cluster.node(0), sale(&shop(), Lsn(base)));
        hub.wait(hub.engine.commit(sale)).await.unwrap().unwrap();
    }
    assert_eq!(erase(cluster, &[("shop", 8 + sales)]).await, None);
    let mut call = RollCall::begin(&cluster.operator(), [&shop()]).await.unwrap();
    assert_eq!(silent_nodes(&mut call).await, [address(1)]);
    call
}

fn holds_an_erasure_up_until_it_has_forgotten(lose: fn(&Cluster), regain: fn(&Cluster)) {
    for sales in [0, 2] {
        story(async move |_, cluster| {
            let mut call = erase_without_node_1(cluster, || lose(cluster), sales).await;
            regain(cluster);
            assert_eq!(silent_nodes(&mut call).await, [""; 0]);
            let oldest = Lsn(8 + sales);
            // A sequencer could yet send it what it has missed.
            for second in 0..25 {
                for lsn in 6..oldest.0 {
                    let expired = [(); 3].map(|()| Some(Error::Expired { oldest }));
                    assert_eq!(refusals(cluster, lsn).await, expired, "LSN {lsn} at {second} s");
                }
                sleep(ms(1000)).await;
            }
            read(cluster, &shop(), oldest.0).await.unwrap();
        });
    }
}

#[test]
fn a_node_that_slept_through_an_erasure_serves_nothing_that_it_dropped() {
    holds_an_erasure_up_until_it_has_forgotten(
        |cluster| cluster.process(1).pause(),
        |cluster| cluster.process(1).resume(),
    );
}

#[test]
fn nor_does_one_whose_clock_stood_still() {
    holds_an_erasure_up_until_it_has_forgotten(
        |cluster| cluster.process(1).pause_with_its_clock(),
        |cluster| cluster.process(1).resume(),
    );
}

#[test]
fn a_node_that_was_wrongly_named_as_gone_gets_no_erased_commit_and_is_listed_again() {
    story(async |_, cluster| {
        let store = cluster.operator();
        enrol(cluster).await;
        let hub = cluster.node(0);
        let sell = async |base| hub.wait(hub.engine.commit(sale(&shop(), Lsn(base)))).await;
        sell(0).await.unwrap().unwrap();
        cluster.node(1).wait(cluster.node(1).engine.read(&shop(), At::Head, &[0])).await;
        sleep(ms(10_000)).await;
        cluster.process(1).pause();
        sleep(ms(25_000)).await;
        for base in 1..4 {
            sell(base).await.unwrap().unwrap();
        }
        assert_eq!(erase(cluster, &[("shop", 4)]).await, None);
        let mut call = RollCall::begin(&store, [&shop()]).await.unwrap();
        assert_eq!(silent_nodes(&mut call).await, [address(1)]);
        call.silent().await.unwrap()[0].strike(&store).await.unwrap();
        assert_eq!(silent_nodes(&mut call).await, [""; 0]);
        assert_eq!(StoredMark::list(&store).await.unwrap().len(), 1);

        cluster.process(1).resume();
        for _ in 0..250 {
            let expired = [(); 3].map(|()| Some(Error::Expired { oldest: Lsn(4) }));
            assert_eq!(refusals(cluster, 2).await, expired);
            sleep(ms(100)).await;
        }
        assert_eq!(StoredMark::list(&store).await.unwrap().len(), 2);
    });
}

#[test]
fn two_erasures_at_once_are_both_confirmed_after_one_that_cannot_be() {
    story(async |_, cluster| {
        enrol(cluster).await;
        open(cluster, &shop()).await;
        open(cluster, &name("other")).await;
        // Nobody can carry this one out, and its command has ended.
        let mut hopeless = RollCall::begin(&cluster.operator(), [&name("absent")]).await.unwrap();
        assert_eq!(hopeless.silent().await.unwrap().len(), 2);
        let confirm = async |volume| {
            silent_nodes(&mut RollCall::begin(&cluster.operator(), [&volume]).await.unwrap()).await
        };
        assert_eq!(futures::join!(confirm(shop()), confirm(name("other"))), (vec![], vec![]));
    });
}

#[test]
fn endless_large_commits_do_not_keep_an_erasure_from_its_end() {
    story(async |_, cluster| {
        open(cluster, &shop()).await;
        let import = async {
            for base in 5.. {
                let writes = (0..260).map(|page| Write::whole(page, zero_page())).collect();
                let changes = Changes::of(writes).unwrap();
                commit(cluster, Proposal { changes, ..sale(&shop(), Lsn(base)) }).await.unwrap();
                sleep(ms(1000)).await;
            }
        };
        tokio::select! {
            biased;
            holder = erase(cluster, &[("shop", 5)]) => assert_eq!(holder, None),
            () = import => {}
        }
    });
}

#[test]
fn a_parent_that_has_come_to_rest_is_swept_soon_when_its_former_fork_is_erased() {
    let setup = Setup::nodes(2).configured(|node, config| config.sequences = node == 0);
    trial(0, setup, async |clients| {
        let cluster = &clients.cluster;
        cluster.start_all().await;
        open(cluster, &shop()).await;
        fork(cluster, 0, 2).await.unwrap().unwrap();
        assert!(matches!(erase(cluster, &[("shop", 5)]).await, Some(Holder::Fork(_))));
        // The sweeps of that erasure end, and the next regular one is still far off.
        sleep(ms(150_000)).await;
        let (changes, resize) = (Changes::default(), Resize::Delete);
        commit(cluster, Proposal { changes, resize, ..sale(&name("copy"), Lsn(1)) }).await.unwrap();
        assert_eq!(erase(cluster, &[("copy", 2)]).await, None);
    });
}

/// Drops a lane, and has the bucket hang for it for so long while it waits to retire.
fn erases_beside_a_dropped_lane(hang_ms: u64, departure: &'static str) {
    let setup = Setup::nodes(2).configured(|_, config| {
        (config.tuning.shrink_delay, config.tuning.retention_gap) = (ms(1000), ms(20_000));
    });
    trial(0, setup, async move |clients| {
        let cluster = &clients.cluster;
        cluster.start_all().await;
        open(cluster, &shop()).await;
        for lanes in [2, 1] {
            set_min_lanes(cluster, lanes).await;
            while cluster.lanes_known_to(0) != usize::from(lanes) {
                sleep(ms(100)).await;
            }
        }
        sleep(ms(2000)).await;
        // Its probes are late, so it starts slots, each with copies of those before.
        let hang = Trap::hold(cluster, |request| request.key.starts_with("lanes/01/"));
        sleep(ms(hang_ms)).await;
        hang.release().await;
        sleep(ms(20_000)).await;
        assert_eq!(trace::counted(&format!("left the lane: {departure}")), 1);
        let is_left = async || {
            let traffic = list_traffic(&cluster.operator()).await.unwrap();
            traffic.iter().any(|key| key.starts_with("lanes/01/"))
        };
        assert!(is_left().await, "the lane has left no slot that erasing waits for");

        assert_eq!(erase(cluster, &[("shop", 5)]).await, None);
        assert!(!is_left().await);
        set_min_lanes(cluster, 2).await;
        sleep(ms(20_000)).await;
        assert_eq!(cluster.lanes_known_to(0), 2);
        verify(cluster).await;
    });
}

#[test]
fn the_last_slots_of_a_lane_that_has_retired_hold_up_no_erasure() {
    erases_beside_a_dropped_lane(850, "it is not needed here");
}

#[test]
fn nor_do_those_of_a_dropped_lane_that_left_before_it_could_retire() {
    let why = "the object store does not answer; check this node's path to it";
    erases_beside_a_dropped_lane(8000, why);
}

#[test]
fn slots_that_only_repeat_a_compacted_commit_go_from_an_idle_lane() {
    let setup = Setup::nodes(2).configured(|node, config| {
        (config.sequences, config.tuning.retention_gap) = (node == 0, ms(5000));
        // The flush must come before the lane gives up on its puts.
        (config.tuning.flush_gap, config.tuning.flush_gap_per_shard) = (ms(200), ms(0));
    });
    trial(0, setup, async |clients| {
        let cluster = &clients.cluster;
        cluster.start_all().await;
        open(cluster, &shop()).await;
        sleep(ms(10_000)).await;
        // A put is late, so the next slots carry its commit too. They land after the flush began.
        let flushes = Trap::watch(cluster, |it| touches_a_segment(Kind::Put, it));
        let slots = Trap::new(cluster, puts_commits, |token, before| {
            Some(if before == 0 { Fate::Late(ms(500)) } else { Fate::Held(token.clone()) })
        });
        commit(cluster, sale(&shop(), Lsn(5))).await.unwrap();
        flushes.sprung().await;
        slots.release().await;
        let last = slots.keys().into_iter().max().unwrap();
        assert!(last != slots.keys()[0] && cluster.store.read(&last).is_some());
        assert_eq!(erase(cluster, &[("shop", 6)]).await, None);
        assert_eq!(cluster.store.read(&last), None);
    });
}

fn erases_twice_by_clocks_that_are_off_by(hours: [i64; 2]) {
    story(async move |_, cluster| {
        let neighbour = neighbour();
        open(cluster, &neighbour).await;
        let writes = (0..200).map(|page| Write::whole(page, zero_page())).collect();
        let changes = Changes::of(writes).unwrap();
        commit(cluster, Proposal { changes, ..sale(&shop(), Lsn(0)) }).await.unwrap();
        let day = Some(ms(86_400_000));
        fencepost_consumers::set_retention(&cluster.operator(), day).await.unwrap();
        for (base, hours) in (1..).zip(hours) {
            commit(cluster, sale(&shop(), Lsn(base))).await.unwrap();
            cluster.process(0).skew_clock(hours * 3_600_000_000);
            assert_eq!(erase(cluster, &[("shop", base + 1)]).await, None);
            cluster.process(0).skew_clock(0);
        }
        cluster.restart_cold().await;
        read(cluster, &neighbour, 1).await.unwrap();
    });
}

#[test]
fn a_clock_that_was_ahead_in_one_erasure_holds_up_no_later_one() {
    erases_twice_by_clocks_that_are_off_by([48, 0]);
}

#[test]
fn nor_does_one_that_is_behind() {
    erases_twice_by_clocks_that_are_off_by([0, -1]);
}

#[test]
fn a_leftover_in_another_trimmed_shard_does_not_hold_an_erasure_up_until_its_regular_sweep() {
    let setup = Setup::nodes(2).configured(|node, config| config.sequences = node == 0);
    trial(0, setup, async |clients| {
        let (cluster, other) = (&clients.cluster, name("other"));
        assert_ne!(other.shard(), shop().shard());
        cluster.start_all().await;
        open(cluster, &other).await;
        open(cluster, &shop()).await;
        let folder = format!("{SEGMENTS}{}/", other.shard());
        assert_eq!(erase(cluster, &[("other", 3)]).await, None);
        let key = &cluster.store.keys(&folder).into_iter().find(|it| it.ends_with("old")).unwrap();
        let bytes = cluster.store.read(key);
        assert_eq!(erase(cluster, &[("other", 5)]).await, None);
        // The sweeps of those erasures end, and a repeat of an old put lands.
        sleep(ms(150_000)).await;
        cluster.store.tamper(key, bytes);
        assert_eq!(erase(cluster, &[("shop", 5)]).await, None);
        assert_eq!(cluster.store.read(key), None);
    });
}

#[test]
fn a_successor_strikes_only_the_silent_marks_of_its_exclusive_address() {
    story(async |_, cluster| {
        let store = cluster.operator();
        let enter = async |address: &str, id| Mark::new(address).enter(&store, id).await.unwrap();
        let [dead, running, own] = [1, 2, 3].map(|random| Mark::exclusive_id("pod-0", random));
        for id in [dead, running, own, 4] {
            enter("pod-0", id).await;
        }
        enter("pod-1", Mark::exclusive_id("pod-1", 1)).await;
        let twin = store.clone();
        store.host().detach(async move {
            Mark::new("pod-0").keep(&twin, running, |_| async { Ok(()) }).await;
        });
        assert_eq!(Mark::new("pod-0").strike_predecessors(&store, own).await, Ok(1));
        let left = StoredMark::list(&store).await.unwrap();
        assert_eq!(left.len(), 4);
        let struck = store.get(&Mark::key(dead)).await.unwrap().unwrap();
        assert!(!struck.bytes.starts_with(b"{"));
    });
}
