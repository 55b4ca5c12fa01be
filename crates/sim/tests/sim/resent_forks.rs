//! A fork's id is sent again, with the same request or with another.

use fencepost_core::{Changes, Checksum, Error, Fork, Lsn, Proposal, Resize, Result, Timestamp};
use fencepost_service::{At, ForkRequest, Service};
use fencepost_sim::world::{Process, ms};
use fencepost_sim::{Clients, sale, script};
use tokio::time::sleep;

use crate::stage::*;

fn request(to: &str, at: At) -> ForkRequest {
    let (volume, id) = (to.parse().unwrap(), "f1".parse().unwrap());
    ForkRequest { volume, base: Lsn::EMPTY, id, parent: shop(), at, checksum: None, author: None }
}

async fn fork(clients: &Clients, node: usize, request: ForkRequest) -> Result<Lsn> {
    let node = clients.cluster.node(node);
    node.wait(node.engine.fork(request)).await.unwrap()
}

#[test]
fn two_sendings_of_a_fork_of_the_head_get_one_lsn_although_the_parent_sells_between() {
    script(three_nodes, async |clients| {
        open_shop(&clients).await;
        let pins = Trap::hold(&clients.cluster, |request| request.key.starts_with("pins/"));
        let send = |node| fork(&clients, node, request("copy", At::Head));
        let again = async {
            pins.sprung().await;
            sell(&clients, 2).await;
            let release = async {
                sleep(ms(200)).await;
                pins.release().await;
            };
            tokio::join!(send(1), release).0
        };
        assert_eq!(tokio::join!(send(0), again), (Ok(Lsn(1)), Ok(Lsn(1))));
    });
}

#[test]
fn an_id_that_is_sent_again_with_another_state_is_invalid() {
    script(three_nodes, async |clients| {
        open_shop(&clients).await;
        let early = Process::true_time();
        sleep(ms(10)).await;
        let (late, future) = (sell(&clients, 0).await, Timestamp(early.0 + 3_600_000_000));
        let firsts = [("head", At::Head), ("lsn", At::Lsn(late)), ("time", At::Time(future))];
        for (name, at) in firsts {
            assert_eq!(fork(&clients, 0, request(name, at)).await, Ok(Lsn(1)));
        }
        sell(&clients, 0).await;
        for (name, first) in firsts {
            assert_eq!(fork(&clients, 1, request(name, first)).await, Ok(Lsn(1)));
            let others = [At::Head, At::Lsn(Lsn(1)), At::Time(early), At::Time(future)];
            let others = others.into_iter().filter(|at| *at != first).map(|at| request(name, at));
            let checksum = Some(Checksum([7; 16]));
            for other in others.chain([ForkRequest { checksum, ..request(name, first) }]) {
                let answer = fork(&clients, 1, other.clone()).await;
                assert!(matches!(answer, Err(Error::Invalid(_))), "{other:?}: {answer:?}");
            }
        }
    });
}

#[test]
fn a_used_name_is_a_conflict_on_any_base() {
    script(three_nodes, async |clients| {
        open_shop(&clients).await;
        let head = sell(&clients, 0).await;
        for base in [Lsn::EMPTY, head] {
            let onto_itself = ForkRequest { base, ..request("shop", At::Head) };
            assert_eq!(fork(&clients, 0, onto_itself).await, Err(Error::Conflict { head }));
        }
    });
}

#[test]
#[should_panic(expected = "a fork of another state is called saved")]
fn so_is_one_of_a_fork_that_release_0_5_made_with_a_later_time() {
    script(three_nodes, async |clients| {
        open_shop(&clients).await;
        let head = clients.head(&clients.cluster.node(0), &shop(), At::Head).await;
        let (head, node) = (head.unwrap().unwrap(), clients.cluster.node(0));
        let ForkRequest { volume, id, .. } = request("copy", At::Head);
        // It did not record how the state was named.
        let changes = Changes::Fork(Fork::from((shop(), head)).into());
        let resize = Resize::To(head.page_count);
        let old = Proposal { id, changes, resize, ..sale(&volume, Lsn::EMPTY) };
        node.wait(node.engine.commit(old)).await.unwrap().unwrap();
        sell(&clients, 0).await;
        let answer = fork(&clients, 0, request("copy", At::Time(Process::true_time()))).await;
        assert!(answer.is_err(), "a fork of another state is called saved");
    });
}
