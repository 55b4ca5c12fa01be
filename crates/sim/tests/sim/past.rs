//! Reads of states that the head has left behind.

use fencepost_service::{At, Service};
use fencepost_sim::script;
use fencepost_sim::world::{Fate, Process, ms};
use tokio::time::sleep;

use crate::stage::*;

#[test]
fn a_read_far_behind_the_head_leaves_the_cache_alone() {
    script(three_nodes, async |clients| {
        let (_, others) = open_shop(&clients).await;
        let (till, reader) = (others[0], clients.cluster.node(others[1]));
        clients.read(&reader, &shop(), At::Head, &[]).await.unwrap().unwrap();
        let far = sell(&clients, till).await;
        sell_many(&clients, till, 1100).await;
        let near = sell(&clients, till).await;
        sell(&clients, till).await;
        sleep(ms(1000)).await;
        let cached_after = async |lsn| {
            clients.read(&reader, &shop(), At::Lsn(lsn), &[0]).await.unwrap().unwrap();
            reader.engine.status().page_cache_bytes
        };
        let before = reader.engine.status().page_cache_bytes;
        assert_eq!(cached_after(far).await, before);
        assert!(cached_after(near).await > before);
    });
}

#[test]
fn a_read_as_of_a_time_waits_for_a_commit_that_is_dated_before_it() {
    script(three_nodes, async |clients| {
        let (_, others) = open_shop(&clients).await;
        let reader = clients.cluster.node(others[1]);
        let _slow = Trap::new(&clients.cluster, puts_commits, |_, _| Some(Fate::Late(ms(150))));
        let read = async {
            sleep(ms(50)).await;
            let (volume, at) = (shop(), At::Time(Process::true_time()));
            reader.wait(reader.engine.head(&volume, at)).await.unwrap().unwrap().lsn
        };
        let (sold, read) = futures::join!(sell(&clients, others[0]), read);
        assert_eq!(read, sold);
    });
}
