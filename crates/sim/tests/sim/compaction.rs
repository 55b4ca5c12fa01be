//! Ways in which compaction, collection and the store itself have gone wrong in such systems.

use fencepost_core::{Changes, Error, Lane, Lsn, Proposal, Write};
use fencepost_log::Manifest;
use fencepost_service::{At, Service};
use fencepost_sim::world::{Fate, Kind, dice, ms, spawn, trace};
use fencepost_sim::{Clients, Setup, compact_briskly, outcomes, sale, script};
use tokio::time::sleep;

use crate::stage::*;

/// Kills every node once all is compacted, and waits until they serve again with nothing cached.
async fn compact_and_restart(clients: &Clients) {
    sleep(ms(10_000)).await;
    clients.cluster.restart_cold().await;
    for node in clients.cluster.numbers() {
        clients.head(&clients.cluster.node(node), &shop(), At::Head).await.unwrap().unwrap();
    }
}

#[test]
fn a_read_whose_segment_is_merged_away_gets_the_same_bytes() {
    script(
        || brisk(2),
        async |clients| {
            let cluster = &clients.cluster;
            open_shop(&clients).await;
            compact_and_restart(&clients).await;
            let writer = sequencer(cluster).await;
            let (reader, node) = (clients.clone(), cluster.node(1 - writer));
            // A node may ask its peers before the bucket, so all of their reads are caught.
            let first = std::sync::OnceLock::new();
            let trap = Trap::hold(cluster, move |request| {
                touches_a_segment(Kind::Get, request)
                    && request.node == *first.get_or_init(|| request.node)
            });
            cluster.wires.cut(1 - writer, writer);
            let read =
                spawn(async move { reader.read(&node, &shop(), At::Lsn(Lsn(1)), &[0]).await });
            let segment = trap.sprung().await;

            sell_until(&clients, writer, "it is deleted", || {
                cluster.store.read(&segment).is_none()
            })
            .await;
            cluster.wires.mend(1 - writer, writer);
            trap.release().await;
            assert_eq!(read.await.unwrap().unwrap().0.lsn, Lsn(1));
        },
    );
}

#[test]
fn the_log_is_kept_for_as_long_as_no_segment_can_be_written() {
    script(
        || brisk(1),
        async |clients| {
            open_shop(&clients).await;
            let puts = Trap::new(
                &clients.cluster,
                |request| touches_a_segment(Kind::Put, request),
                |_, _| Some(Fate::Refused),
            );
            let last = sell(&clients, 0).await;
            puts.sprung().await;
            // Long enough for a flush to give up.
            sleep(ms(120_000)).await;
            clients.cluster.restart_cold().await;
            puts.disarm();
            let head = clients.head(&clients.cluster.node(0), &shop(), At::Head).await;
            assert_eq!(head.unwrap().unwrap().lsn, last);
        },
    );
}

#[test]
fn a_compactor_that_wakes_after_its_segment_was_collected_cannot_publish() {
    script(
        || brisk(2),
        async |clients| {
            let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
            let uploads = Trap::watch(cluster, |request| touches_a_segment(Kind::Put, request));
            let publish = Trap::freeze(cluster, old, |request| {
                request.kind == Kind::Put && request.key == Manifest::key(Lane::FIRST)
            });
            sell(&clients, others[0]).await;
            publish.sprung().await;
            let segment = uploads.sprung().await;
            assert!(cluster.store.read(&segment).is_some());

            let collected = || cluster.store.read(&segment).is_none();
            sell_until(&clients, others[0], "it is collected", collected).await;
            publish.release().await;
            cluster.process(old).resume();
            sleep(ms(5000)).await;

            assert_eq!(sequencer(cluster).await, others[0]);
            verify(cluster).await;
            cluster.restart_cold().await;
        },
    );
}

/// See `journal/bugs/woken-sequencer-logs-damage.md`.
#[test]
fn a_sequencer_that_wakes_inside_a_merge_logs_no_damage() {
    let uncached = || {
        Setup::nodes(2).configured(|_, config| {
            compact_briskly(config);
            config.cache_bytes = 0;
        })
    };
    let alarms = outcomes(uncached, async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
        let read = Trap::freeze(cluster, old, |request| touches_a_segment(Kind::Get, request));
        sell_until(&clients, others[0], "a merge begins", || !read.keys().is_empty()).await;
        let input = read.sprung().await;
        let is_gone = || cluster.store.read(&input).is_none();
        sell_until(&clients, others[0], "the successor deletes its input", is_gone).await;

        // The merge gets its answer before the old sequencer hears of the new one.
        let news = Trap::hold(cluster, move |request| {
            request.node == old && !touches_a_segment(Kind::Get, request)
        });
        read.release().await;
        cluster.process(old).resume();
        sleep(ms(1000)).await;
        news.release().await;
        sleep(ms(5000)).await;

        assert_eq!(sequencer(cluster).await, others[0]);
        verify(cluster).await;
        trace::counts().into_keys().find(|line| line.contains("is damaged"))
    });
    assert!(alarms.iter().all(Option::is_none), "a false alarm: {alarms:#?}");
}

#[test]
fn a_delete_that_is_delayed_past_a_restart_hits_nothing_newer() {
    script(
        || brisk(2),
        async |clients| {
            let cluster = &clients.cluster;
            let deletes = Trap::hold(cluster, |request| request.kind == Kind::Delete);
            open_shop(&clients).await;
            let is_doomed = |part| deletes.keys().iter().any(|keys| keys.contains(part));
            let both = || is_doomed(SEGMENTS) && is_doomed("lanes/");
            sell_until(&clients, 0, "slots and segments are doomed", both).await;
            let doomed = deletes.keys().join(" ");

            cluster.restart_cold().await;
            let newer = Trap::watch(cluster, |request| request.kind == Kind::Put);
            sell_many(&clients, 1, 60).await;
            deletes.release().await;

            let newer = newer.keys();
            assert!(doomed.split(' ').all(|key| !newer.iter().any(|put| put == key)));
            cluster.restart_cold().await;
            verify(cluster).await;
        },
    );
}

/// Two reads come soon after the patches. Sixteen find the peaks of the cost, which is a sawtooth.
const READS: [u64; 2] = [2, 16];

/// Patches one page, 1,000 random bytes at a time. Gives the most bytes that one of `reads` cold
/// reads fetches. They are spread evenly over the new LSNs.
async fn cost_of_a_patched_page(clients: &Clients, patches: u64, reads: u64) -> u64 {
    let (cluster, start) = (&clients.cluster, clients.acknowledged(&shop()).0);
    for _ in 0..patches {
        let data = (0..125).flat_map(|_| dice::any().to_le_bytes()).collect();
        let changes = Changes::of(vec![Write { page: 0, offset: 100, data }]).unwrap();
        let patch = Proposal { changes, ..sale(&shop(), clients.acknowledged(&shop())) };
        clients.commit(&cluster.node(0), &patch).await.unwrap().unwrap();
    }
    let mut most = 0;
    for lsn in (1..=reads).map(|read| start + (patches * read / reads).min(patches - 1)) {
        compact_and_restart(clients).await;
        let before = trace::counted("store: bytes read");
        clients.read(&cluster.node(0), &shop(), At::Lsn(Lsn(lsn)), &[0]).await.unwrap().unwrap();
        most = most.max(trace::counted("store: bytes read") - before);
    }
    most
}

#[test]
fn a_page_with_thousands_of_patches_is_read_through_a_bounded_chain() {
    /// The bound is a block for each segment, and there are logarithmically many. Small blocks let
    /// a short history show that: the chains that are read have up to 3.3 MB.
    const READ_BYTES_MAX: u64 = 192 << 10;
    for reads in READS {
        script(
            || brisk(1),
            async move |clients| {
                open_shop(&clients).await;
                for patches in [300, 3000] {
                    let cost = cost_of_a_patched_page(&clients, patches, reads).await;
                    assert!(
                        (1..READ_BYTES_MAX).contains(&cost),
                        "{cost} bytes after {patches} patches"
                    );
                }
            },
        );
    }
    let one_block = || {
        Setup::nodes(1).configured(|_, config| {
            compact_briskly(config);
            let history = &mut config.tuning.history;
            (history.block_bytes, history.step_bytes) = (1 << 24, 1 << 26);
        })
    };
    script(one_block, async |clients| {
        open_shop(&clients).await;
        assert!(
            cost_of_a_patched_page(&clients, 1500, 2).await > READ_BYTES_MAX,
            "the measure is blind"
        );
    });
}

#[test]
fn at_default_tuning_a_cold_read_stops_growing_with_the_chain() {
    /// A block of rows from each of some fifteen segments, and one of the log. The chains that are
    /// read have up to 3 and 12 MB.
    const READ_BYTES_MAX: u64 = 768 << 10;
    for reads in READS {
        script(
            || Setup::nodes(1),
            async move |clients| {
                open_shop(&clients).await;
                let short = cost_of_a_patched_page(&clients, 3000, reads).await;
                let long = cost_of_a_patched_page(&clients, 9000, reads).await;
                println!("{short} bytes, then {long}");
                assert!(
                    short > 0 && long.max(short) < READ_BYTES_MAX,
                    "{short} bytes, then {long}"
                );
                assert!(long <= 2 * short, "{short} bytes, then {long}");
            },
        );
    }
}

/// Reads the shop's whole history, every page included, without recording the answers.
async fn read_everything(clients: &Clients) -> Result<Lsn, Error> {
    let (node, volume, mut after) = (clients.cluster.node(0), shop(), Lsn::EMPTY);
    loop {
        let commits =
            node.call("commits", node.engine.commits(&volume, after, 1)).await.unwrap()?;
        let Some(commit) = commits.first() else { return Ok(after) };
        after = commit.lsn();
        node.call("read", node.engine.read(&volume, At::Lsn(after), &[0])).await.unwrap()?;
    }
}

async fn assert_damage_is_named(clients: &Clients, key: &str) {
    let (cluster, sound) = (&clients.cluster, clients.cluster.store.read(key));
    for removed in [true, false] {
        cluster.numbers().for_each(|node| cluster.kill(node));
        if removed {
            drop(cluster.store.tamper(key, None))
        } else {
            cluster.store.rot(key)
        }
        let names_it =
            |error: &Error| matches!(error, Error::Damaged { object, .. } if object == key);
        let verdict = fencepost_log::verify(&cluster.operator()).await;
        assert!(verdict.as_ref().is_err_and(names_it), "verify: {verdict:?}");

        cluster.restart_cold().await;
        // A flipped bit may lie in a part that no read needs.
        let read = read_everything(clients).await;
        let whole = !removed && read == Ok(clients.acknowledged(&shop()));
        assert!(whole || read.as_ref().is_err_and(names_it), "{key}: {read:?}");
        cluster.store.tamper(key, sound.clone());
    }
    cluster.restart_cold().await;
}

#[test]
fn a_segment_that_is_missing_or_corrupt_is_an_error_that_names_it() {
    script(
        || Setup::nodes(1),
        async |clients| {
            clients.cluster.start_all().await;
            sell_many(&clients, 0, 80).await;
            sleep(ms(120_000)).await;
            assert_damage_is_named(&clients, &dice::pick(&clients.cluster.store.keys(SEGMENTS)))
                .await;
        },
    );
}

#[test]
fn a_slot_that_is_missing_or_corrupt_is_an_error_that_names_it() {
    script(
        || Setup::nodes(1),
        async |clients| {
            open_shop(&clients).await;
            let flushes =
                Trap::hold(&clients.cluster, |request| touches_a_segment(Kind::Put, request));
            let slots = Trap::watch(&clients.cluster, puts_commits);
            sell_many(&clients, 0, 6).await;
            clients.cluster.kill(0);
            flushes.release().await;
            assert_damage_is_named(&clients, &slots.keys()[2]).await;
        },
    );
}

#[test]
fn a_node_backs_off_from_503_at_start_up_and_goes_on() {
    script(
        || Setup::nodes(1),
        async |clients| {
            let cluster = &clients.cluster;
            open_shop(&clients).await;
            cluster.restart_cold().await;
            let storm =
                Trap::new(cluster, |request| request.kind == Kind::Get, |_, _| Some(Fate::Refused));
            sleep(ms(20_000)).await;
            let mut keys = storm.keys();
            keys.sort();
            let most = keys.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap();
            assert!(most < 20 * 20, "one key was read {most} times in 20 s");

            storm.release().await;
            sell(&clients, 0).await;
        },
    );
}

#[test]
fn a_node_refuses_a_store_that_lets_racing_creates_both_succeed() {
    script(
        || Setup::nodes(1),
        async |clients| {
            clients.cluster.store.lose_atomicity();
            let refusal = clients.cluster.start(0).await;
            assert!(
                matches!(&refusal, Err(Error::Invalid(why)) if why.contains("racing")),
                "{refusal:?}"
            );
            assert!(clients.cluster.store.keys("lanes/").is_empty());
        },
    );
}

#[test]
fn a_sweep_whose_segment_is_merged_away_is_made_again() {
    script(
        || {
            Setup::nodes(1).configured(|_, config| {
                compact_briskly(config);
                config.cache_bytes = 0;
            })
        },
        async |clients| {
            let cluster = &clients.cluster;
            open_shop(&clients).await;
            sleep(ms(10_000)).await;
            let folder = format!("{SEGMENTS}{}/", shop().shard());
            let segment = cluster.store.keys(&folder).remove(0);
            let (stem, role) = segment.rsplit_once('.').unwrap();
            let leftover = format!("{}{:016x}.{role}", &stem[..stem.len() - 16], 1);
            let copy = cluster.store.read(&segment);
            // A sweep reads a segment only if it has uploads.
            let node = cluster.node(0);
            clients.commit(&node, &whole_pages(&clients, 0..256)).await.unwrap().unwrap();
            sleep(ms(10_000)).await;
            cluster.store.tamper(&leftover, copy);

            // The first listing is the takeover's.
            let own = folder.clone();
            let listing = Trap::new(
                cluster,
                move |request| request.key == own,
                |token, earlier| (earlier > 0).then(|| Fate::Held(token.clone())),
            );
            cluster.restart_cold().await;
            sell_until(&clients, 0, "the sweep begins", || listing.keys().len() > 1).await;
            let mut seen = cluster.store.keys(&folder);
            seen.retain(|key| *key != leftover && key.ends_with(role));
            let is_gone = |key: &String| cluster.store.read(key).is_none();
            sell_until(&clients, 0, "its segments are deleted", || seen.iter().all(is_gone)).await;
            let is_swept = || cluster.store.read(&leftover).is_none();
            assert!(!is_swept());
            listing.release().await;
            sell_until(&clients, 0, "the leftover is deleted", is_swept).await;
        },
    );
}
