//! Questions about many volumes cost what they return, and only a few are under way.

use std::{collections::BTreeSet, rc::Rc};

use fencepost_core::{Error, Lsn, Share, VolumeName};
use fencepost_service::{Follow, Service};

use fencepost_sim::{Clients, sale, script, world::Way, world::ms};
use futures::future::{join, join_all, try_join_all};

use crate::stage::*;

const SHOPS: usize = 3000;

fn name(number: usize) -> VolumeName {
    format!("shop-{number:04}").parse().unwrap()
}

/// Makes the volumes, and gives a node that runs no lane.
async fn open_chain(clients: &Rc<Clients>, names: &[VolumeName]) -> usize {
    let edge = open_shop(clients).await.1[0];
    let node = clients.cluster.node(edge);
    for some in names.chunks(200) {
        let commits = some.iter().map(|name| node.engine.commit(sale(name, Lsn::EMPTY)));
        try_join_all(commits).await.unwrap();
    }
    edge
}

#[test]
fn a_sequencer_sends_little_more_than_was_asked_for() {
    script(three_nodes, async |clients| {
        let edge = open_chain(&clients, &Vec::from_iter((0..SHOPS).map(name))).await;
        let engine = clients.cluster.node(edge).engine;
        let received = || clients.cluster.interfaces.carried(edge, Way::In).bytes;
        let mut before = received();
        let mut cost = || received() - std::mem::replace(&mut before, received());
        assert_eq!(engine.list("shop-", "", usize::MAX).await.unwrap().len(), SHOPS);
        let of_all = cost();

        assert_eq!(engine.list("shop-", "", 100).await.unwrap().len(), 100);
        assert!(cost() < of_all / 3);
        let spread = BTreeSet::from_iter((0..SHOPS + 30).step_by(30).map(name));
        let heads = engine.heads(spread).await.unwrap();
        assert_eq!((heads[&name(30)].lsn, heads[&name(SHOPS)].lsn), (Lsn(1), Lsn::EMPTY));
        assert!(cost() < of_all / 3);
        let prefix = Some("shop-".into());
        let _feed =
            engine.follow(Follow { prefix, share: Some(Share(1)), ..Follow::default() }).await;
        assert!(cost() < of_all / 3);
    });
}

#[test]
fn a_listing_misses_no_volume_of_a_crowded_shard() {
    script(three_nodes, async |clients| {
        let is_kept =
            |number: &usize| name(*number).shard().index() < 2 || number.is_multiple_of(50);
        let names = Vec::from_iter((0..SHOPS).filter(is_kept).map(name));
        let engine = clients.cluster.node(open_chain(&clients, &names).await).engine;
        for limit in [1, 9, 10, 60, names.len() - 1, names.len(), 1000] {
            let listed = engine.list("shop-", "", limit).await.unwrap();
            assert!(listed.iter().map(|(name, _)| name).eq(names.iter().take(limit)), "{limit}");
        }
    });
}

#[test]
fn a_flood_of_listings_is_refused_and_sales_go_on() {
    script(three_nodes, async |clients| {
        let edge = open_chain(&clients, &Vec::from_iter((0..100).map(name))).await;
        let (cluster, engine) = (&clients.cluster, clients.cluster.node(edge).engine);
        cluster.interfaces.jitter(edge, ms(20));
        let flood = join_all((0..600).map(|_| engine.list("shop-", "", 10)));
        let (listings, (_, took)) = join(flood, timed(sell(&clients, edge))).await;
        assert!(took < ms(500), "{took:?}");
        let (done, refused): (Vec<_>, Vec<_>) = listings.into_iter().partition(Result::is_ok);
        assert!(done.len() > 20 && !refused.is_empty(), "{} were answered", done.len());
        assert!(refused.iter().all(|refusal| matches!(refusal, Err(Error::Overloaded(_)))));
    });
}

#[test]
fn a_crowd_of_feeds_that_start_from_now_holds_up_no_sale() {
    script(three_nodes, async |clients| {
        let names = Vec::from_iter((0..200).map(name));
        let edge = open_chain(&clients, &names).await;
        let (cluster, engine) = (&clients.cluster, clients.cluster.node(edge).engine);
        let cursors = Vec::from_iter(names.into_iter().map(|name| (name, None)));
        let from_now = || engine.follow(Follow { cursors: cursors.clone(), ..Follow::default() });
        let _follows_them = from_now().await.unwrap();
        let sent = || cluster.interfaces.carried(edge, Way::Out).bytes;
        let before = sent();
        let sale = async {
            sell(&clients, edge).await;
            sent() - before
        };
        cluster.interfaces.jitter(edge, ms(20));
        let (feeds, ahead_of_sale) = join(try_join_all((0..100).map(|_| from_now())), sale).await;
        feeds.map(drop).unwrap();
        let in_all = sent() - before;
        assert!(ahead_of_sale < in_all / 2, "{ahead_of_sale} of {in_all} bytes");
    });
}
