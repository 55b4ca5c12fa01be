//! Commits that a later slot carries.

use std::rc::Rc;

use fencepost_core::{Lsn, Proposal, Result};
use fencepost_service::At;
use fencepost_sim::world::{Fate, ms, spawn};
use fencepost_sim::{Clients, sale, script};
use tokio::time::sleep;

use crate::stage::*;

fn sale_on_the_head(clients: &Clients) -> Proposal {
    sale(&shop(), clients.acknowledged(&shop()))
}

/// Sends a first commit to a volume of its own, which conflicts with nothing.
async fn open_depot(clients: &Rc<Clients>, node: usize) -> Option<Result<Lsn>> {
    let (node, first) = (clients.cluster.node(node), sale(&"depot".parse().unwrap(), Lsn::EMPTY));
    clients.commit(&node.within(ms(1_000_000)), &first).await
}

#[test]
fn a_commit_whose_own_slot_never_lands_is_saved_by_the_next_and_survives() {
    script(three_nodes, async |clients| {
        let (cluster, (holder, _)) = (&clients.cluster, open_shop(&clients).await);
        let (first, proposal) = (Trap::watch(cluster, puts_commits), sale_on_the_head(&clients));
        let mut lost = None;
        let _lost = cluster.store.intercept(move |request| {
            let key = puts_commits(request).then(|| lost.get_or_insert(request.key.to_owned()))?;
            (key == request.key).then_some(Fate::Lost)
        });
        let node = cluster.node(holder);
        let later = async {
            sleep(ms(20)).await;
            open_depot(&clients, holder).await
        };
        let ((saved, took), _) = futures::join!(timed(clients.commit(&node, &proposal)), later);
        assert!(took < ms(110), "{took:?}");
        assert_eq!(cluster.store.read(&first.sprung().await), None);

        cluster.restart_cold().await;
        let head = clients.head(&cluster.node(0), &shop(), At::Head).await;
        assert_eq!(Ok(head.unwrap().unwrap().lsn), saved.unwrap());
    });
}

#[test]
fn a_deposed_sequencer_cannot_carry_a_commit_past_the_fence_however_late() {
    script(three_nodes, async |clients| {
        let (cluster, (old, others)) = (&clients.cluster, open_shop(&clients).await);
        // Its first slot is lost, so that it never learns of the fence there.
        let process = cluster.process(old);
        let trap = Trap::new(
            cluster,
            move |request| request.node == old && puts_commits(request),
            move |token, before| {
                if before == 1 {
                    process.pause();
                }
                Some(if before == 1 { Fate::Held(token.clone()) } else { Fate::Lost })
            },
        );
        let (sleeper, doomed) = (clients.clone(), sale_on_the_head(&clients));
        let node = cluster.node(old).within(ms(1_000_000));
        let answer = spawn(async move { sleeper.commit(&node, &doomed).await });
        let slot = trap.sprung().await;
        let sleeper = clients.clone();
        let carrier = spawn(async move { open_depot(&sleeper, old).await });

        let epoch = &slot[..=slot.rfind('/').unwrap()];
        sell(&clients, others[0]).await;
        let collected = || cluster.store.keys(epoch).first() == Some(&slot);
        sell_until(&clients, others[0], "only fences are left", collected).await;
        assert_ne!(trap.keys()[1], slot);
        trap.release().await;
        cluster.process(old).resume();

        assert!(matches!(answer.await, Some(Err(_))));
        carrier.await;
        sell(&clients, old).await;
    });
}
