//! A turn has every commit that was acknowledged before its writer asked. The audit judges each one.

use fencepost_service::Service;
use fencepost_sim::world::{ms, spawn};
use fencepost_sim::{Clients, Setup, script};
use tokio::time::sleep;

use crate::stage::*;

/// Takes a turn, and abandons it.
async fn look(clients: std::rc::Rc<Clients>, node: usize) {
    clients.begin(&clients.cluster.node(node), &shop(), Some(ms(250)), &[]).await.unwrap();
}

#[test]
fn a_late_grant_shows_a_later_writer_no_old_state() {
    script(three_nodes, async |clients| {
        let (wires, (sequencer, others)) = (&clients.cluster.wires, open_shop(&clients).await);
        look(clients.clone(), others[0]).await;
        // These make the node patient enough to keep its link through the next.
        for hiccup in [200, 300] {
            wires.cut(sequencer, others[0]);
            sleep(ms(hiccup)).await;
            wires.mend(sequencer, others[0]);
            sleep(ms(300)).await;
        }
        wires.cut(sequencer, others[0]);
        let first = spawn(look(clients.clone(), others[0]));
        sleep(ms(10)).await;
        sell(&clients, sequencer).await;
        let later = spawn(look(clients.clone(), others[0]));
        sleep(ms(1)).await;
        wires.mend(sequencer, others[0]);
        tokio::join!(first, later);
    });
}

#[test]
fn a_deposed_sequencer_shows_its_own_writers_no_old_state() {
    script(three_nodes, async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
        look(clients.clone(), old).await;
        cluster.process(old).pause();
        sell(&clients, others[0]).await;
        cluster.process(old).resume();
        look(clients.clone(), old).await;
    });
}

#[test]
fn an_attempt_names_no_checksum_but_that_of_the_state_that_it_sees() {
    script(three_nodes, async |clients| {
        let (_, others) = open_shop(&clients).await;
        let (node, shop) = (clients.cluster.node(others[0]), shop());
        let holder = clients.begin(&node, &shop, Some(ms(1000)), &[]).await.unwrap();
        node.wait(holder.read(&[0])).await.unwrap().unwrap();
        // Both wait behind the holder, and so share the next turn.
        let sale = clients.transact(&node, &shop, (&[0], &[0]), (Some(ms(250)), None), ms(0));
        let next = async {
            sleep(ms(10)).await;
            clients.begin(&node, &shop, Some(ms(250)), &[]).await.unwrap().base()
        };
        let (_, base) = tokio::join!(sale, next);
        assert_eq!((base.lsn, base.tip.unwrap().position), (holder.base().lsn, 1));
        assert_eq!(base.checksum, None);
    });
}

#[test]
fn the_wait_for_a_head_uses_up_no_turn() {
    script(
        || Setup::nodes(1),
        async |clients| {
            open_shop(&clients).await;
            let node = clients.cluster.node(0);
            let _turn = clients.begin(&node, &shop(), Some(ms(200)), &[]).await.unwrap();
            let next = async { node.engine.begin_unchecked(&shop(), ms(1)).await.map(drop) };
            let (next, waited) = timed(node.wait(next)).await;
            assert!(next == Some(Ok(())) && waited >= ms(195), "{waited:?}");
        },
    );
}
