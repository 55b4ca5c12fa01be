//! A quick transaction runs on the tip without a turn, for as long as that is likely to work.

use std::rc::Rc;

use fencepost_core::{Lsn, PageNo};
use fencepost_service::Service;
use fencepost_sim::world::{ms, now, spawn, trace};
use fencepost_sim::{Clients, script};
use tokio::time::sleep;

use crate::stage::*;

const READ: [PageNo; 8] = [1, 2, 3, 4, 5, 6, 7, 8];

/// Sends a commit to one page, and leaves it time to reach the sequencer. The result waits for it.
async fn rival(
    clients: &Rc<Clients>,
    node: usize,
    page: PageNo,
) -> impl Future<Output = Lsn> + use<> {
    let (proposal, clients) = (blind(whole_pages(clients, page..page + 1)), clients.clone());
    let node = clients.cluster.node(node);
    let saved = spawn(async move { clients.commit(&node, &proposal).await.unwrap().unwrap() });
    sleep(ms(5)).await;
    saved
}

#[test]
fn a_transaction_that_loses_after_six_peeks_gets_a_turn() {
    script(three_nodes, async |clients| {
        let (sequencer, others) = open_shop(&clients).await;
        let (node, shop) = (clients.cluster.node(others[0]), shop());
        let mut attempt = node.wait(node.engine.begin(&shop, None, &[])).await.unwrap().unwrap();
        let (mut rivals, mut peeks) = (Vec::new(), Vec::new());
        for page in 1..=7 {
            rivals.push(rival(&clients, sequencer, page).await);
            attempt = node.wait(lose(attempt, &READ)).await.unwrap();
            peeks.push(trace::counted("peeked"));
        }
        assert_eq!(peeks, [1, 2, 3, 4, 5, 6, 6]);

        let (last, before) = (rival(&clients, sequencer, 8).await, attempt.base().lsn);
        sleep(ms(300)).await;
        assert_eq!(clients.acknowledged(&shop), before, "the turn holds the last rival back");
        drop(attempt);
        assert_eq!(last.await, before.next());
    });
}

#[test]
fn a_transaction_does_not_peek_at_pages_that_a_long_turn_holds_but_queues_behind_it() {
    script(three_nodes, async |clients| {
        let (_, others) = open_shop(&clients).await;
        let [node, other] = [others[0], others[1]].map(|node| clients.cluster.node(node));
        let (shop, began) = (shop(), now());
        let turn = other.engine.begin(&shop, Some(ms(400)), &[]);
        let _turn = other.wait(turn).await.unwrap().unwrap();

        let attempt = node.wait(node.engine.begin(&shop, None, &[])).await.unwrap().unwrap();
        node.wait(lose(attempt, &READ)).await.unwrap();
        assert_eq!(trace::counted("peeked"), 0);
        assert!(now() - began >= ms(400));
    });
}
