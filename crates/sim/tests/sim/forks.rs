//! A fork races retention for its parent's state, and gives it back once it has expired itself.

use fencepost_consumers::set_retention;
use fencepost_core::{Changes, Error, Lsn, Page, Proposal, Resize, Result, VolumeName};
use fencepost_service::{At, ForkRequest, Service};
use fencepost_sim::world::{Kind, Request, ms};
use fencepost_sim::{Cluster, Setup, compact_briskly, sale, script, trial};
use tokio::time::sleep;

use crate::stage::*;

fn one_node() -> Setup {
    Setup::nodes(1).configured(|_, config| {
        compact_briskly(config);
        config.tuning.retention_gap = ms(1000);
    })
}

fn copy() -> VolumeName {
    "copy".parse().unwrap()
}

async fn first_page(cluster: &Cluster, volume: &VolumeName, lsn: u64) -> Result<Vec<Page>> {
    let node = cluster.node(0);
    Ok(node.wait(node.engine.read(volume, At::Lsn(Lsn(lsn)), &[0])).await.unwrap()?.1)
}

/// Makes five commits, and gives the page as of the second. After it, only retention writes.
async fn open(cluster: &std::rc::Rc<Cluster>) -> Vec<Page> {
    cluster.start_all().await;
    let node = cluster.node(0);
    for base in 0..5 {
        node.wait(node.engine.commit(sale(&shop(), Lsn(base)))).await.unwrap().unwrap();
    }
    sleep(ms(30_000)).await;
    first_page(cluster, &shop(), 2).await.unwrap()
}

async fn fork(cluster: &Cluster) -> Result<Lsn> {
    let request = ForkRequest {
        volume: copy(),
        base: Lsn::EMPTY,
        id: "fork".parse().unwrap(),
        parent: shop(),
        at: At::Lsn(Lsn(2)),
        checksum: None,
        author: None,
    };
    let node = cluster.node(0);
    node.wait(node.engine.fork(request)).await.unwrap()
}

/// Forks while the first put of a pass that `fits` is held back.
async fn fork_during_a_pass(
    cluster: &std::rc::Rc<Cluster>,
    fits: fn(Request<'_>) -> bool,
) -> Result<Lsn> {
    let puts = Trap::hold(cluster, move |request| request.kind == Kind::Put && fits(request));
    set_retention(&cluster.operator(), Some(ms(100))).await.unwrap();
    puts.sprung().await;
    let forked = fork(cluster).await;
    puts.release().await;
    settle(cluster).await;
    forked
}

async fn settle(cluster: &std::rc::Rc<Cluster>) {
    sleep(ms(90_000)).await;
    cluster.restart_cold().await;
    verify(cluster).await;
}

#[test]
fn a_fork_in_the_last_step_of_a_pass_keeps_its_state_and_no_other_until_it_has_expired() {
    script(one_node, async |clients| {
        let (cluster, page) = (&clients.cluster, open(&clients.cluster).await);
        let is_segment = |put: Request<'_>| put.key.starts_with(SEGMENTS);
        assert_eq!(fork_during_a_pass(cluster, is_segment).await, Ok(Lsn(1)));
        assert_eq!(first_page(cluster, &copy(), 1).await, Ok(page));
        assert_eq!(first_page(cluster, &shop(), 2).await, Err(Error::Expired { oldest: Lsn(5) }));

        let [pin] = &cluster.store.keys("pins/")[..] else { panic!("a fork has one pin") };
        let text = cluster.store.read(pin);
        cluster.store.tamper(pin, None);
        cluster.kill(0);
        let damage = fencepost_log::verify(&cluster.operator()).await.unwrap_err();
        assert!(matches!(damage, Error::Damaged { object, .. } if object == *pin));
        cluster.store.tamper(pin, text);
        cluster.start_all().await;

        let (node, changes, resize) = (cluster.node(0), Changes::default(), Resize::Delete);
        let deletion = Proposal { changes, resize, ..sale(&copy(), Lsn(1)) };
        node.wait(node.engine.commit(deletion)).await.unwrap().unwrap();
        settle(cluster).await;
        assert!(cluster.store.keys("pins/").is_empty());
    });
}

#[test]
fn a_fork_while_a_pass_is_published_is_refused() {
    script(one_node, async |clients| {
        open(&clients.cluster).await;
        let forked = fork_during_a_pass(&clients.cluster, |put| put.key.ends_with("manifest"));
        assert_eq!(forked.await, Err(Error::Expired { oldest: Lsn(5) }));
    });
}

#[test]
fn a_fork_whose_pin_was_deleted_is_damaged_and_never_wrong() {
    script(one_node, async |clients| {
        let cluster = &clients.cluster;
        open(cluster).await;
        fork(cluster).await.unwrap();
        cluster.store.tamper(&cluster.store.keys("pins/")[0], None);
        set_retention(&cluster.operator(), Some(ms(100))).await.unwrap();
        sleep(ms(90_000)).await;
        cluster.restart_cold().await;
        assert!(matches!(first_page(cluster, &copy(), 1).await, Err(Error::Damaged { .. })));
        cluster.kill(0);
        let damage = fencepost_log::verify(&cluster.operator()).await.unwrap_err();
        assert!(damage.to_string().contains("shop lacks the state at LSN 2"), "{damage}");
    });
}

/// Thirty generations, none of them in the shop's shard.
async fn line_of_forks(cluster: &Cluster) -> Vec<VolumeName> {
    let names = (0..).map(|number| format!("copy-{number}").parse::<VolumeName>().unwrap());
    let line = Vec::from_iter(names.filter(|it| it.shard() != shop().shard()).take(30));
    let (node, mut parent) = (cluster.node(0), shop());
    for volume in line.clone() {
        let parent = std::mem::replace(&mut parent, volume.clone());
        let (base, id, at) = (Lsn::EMPTY, "fork".parse().unwrap(), At::Head);
        let request = ForkRequest { volume, base, id, parent, at, checksum: None, author: None };
        node.wait(node.engine.fork(request)).await.unwrap().unwrap();
    }
    sleep(ms(30_000)).await;
    line
}

#[test]
fn reading_a_line_of_forks_in_order_does_not_walk_it_again_for_each() {
    let setup = Setup::nodes(1).configured(|_, config| config.cache_bytes = 0);
    trial(0, setup, async |clients| {
        let cluster = &clients.cluster;
        open(cluster).await;
        let (page, line) = (first_page(cluster, &shop(), 5).await, line_of_forks(cluster).await);
        cluster.restart_cold().await;
        let mut times = Vec::new();
        for volume in line {
            let (read, took) = timed(first_page(cluster, &volume, 1)).await;
            assert!(read.is_ok() && read == page, "{volume}: {:?}", read.err());
            times.push(took);
        }
        assert!(times[29] < 2 * times[1], "{times:?}");
    });
}

#[test]
fn damage_thirty_generations_away_is_called_damage() {
    trial(0, Setup::nodes(1), async |clients| {
        let cluster = &clients.cluster;
        open(cluster).await;
        let root = cluster.store.keys(SEGMENTS);
        let parent = line_of_forks(cluster).await.pop().unwrap();
        root.iter().for_each(|key| _ = cluster.store.tamper(key, None));
        cluster.restart_cold().await;
        let read = first_page(cluster, &parent, 1).await.map(drop);
        assert!(
            matches!(&read, Err(Error::Damaged { object, .. }) if root.contains(object)),
            "{read:?}"
        );
    });
}

#[test]
fn a_fork_that_failed_leaves_no_pin() {
    script(one_node, async |clients| {
        let cluster = &clients.cluster;
        open(cluster).await;
        let pins = Trap::hold(cluster, |it| it.kind == Kind::Put && it.key.starts_with("pins/"));
        tokio::select! {
            biased;
            _ = pins.sprung() => cluster.kill(0),
            forked = fork(cluster) => panic!("{forked:?}"),
        }
        pins.release().await;
        cluster.restart_cold().await;
        set_retention(&cluster.operator(), Some(ms(100))).await.unwrap();
        settle(cluster).await;
        assert!(cluster.store.keys("pins/").is_empty());
    });
}
