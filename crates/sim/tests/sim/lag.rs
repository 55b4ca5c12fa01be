//! The consumers' lag in seconds, when more cursors are behind than a node looks up.

use std::sync::Arc;

use fencepost_consumers::{Backlog, Cursors};
use fencepost_core::{Lsn, VolumeName};
use fencepost_service::Service;
use fencepost_sim::world::{Process, ms};
use fencepost_sim::{Setup, sale, trial};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::stage::*;

/// The lag of a cursor that has been stuck for a minute, while `erp` is newly behind in 1,024 shops.
fn seconds_of_a_stuck_cursor(owner: &'static str) -> u64 {
    trial(0, Setup::nodes(1), async move |clients| {
        clients.cluster.start_all().await;
        let node = clients.cluster.node(0);
        let sell = async |volume: &VolumeName, bases| {
            for base in bases {
                node.wait(node.engine.commit(sale(volume, Lsn(base)))).await.unwrap().unwrap();
            }
        };
        let others = (0..1024).map(|number| format!("other-{number}").parse().unwrap());
        let others: Vec<VolumeName> = others.collect();
        sell(&shop(), 0..1).await;
        sleep(ms(60_000)).await;
        sell(&shop(), 1..2).await;
        stream::iter(&others).for_each_concurrent(128, |it| sell(it, 0..3)).await;

        let mut roll = [("erp", others), ("audit", Vec::new())];
        roll.iter_mut().filter(|it| it.0 == owner).for_each(|it| it.1.push(shop()));
        let roll = Vec::from(roll.map(|(name, volumes)| {
            let cursors = Cursors::from_iter(volumes.into_iter().map(|it| (it, Lsn::EMPTY)));
            (name.to_owned(), Arc::new(cursors.into()))
        }));
        let backlog = node.wait(Backlog::of(&*node.engine, &roll, Process::true_time())).await;
        backlog.unwrap().unwrap().seconds(&shop(), Lsn::EMPTY)
    })
}

#[test]
fn one_consumers_wide_backlog_hides_no_other_that_is_stuck() {
    assert!(seconds_of_a_stuck_cursor("audit") >= 60);
}

#[test]
#[should_panic(expected = "the lag is too low")]
fn nor_a_stuck_cursor_of_its_own() {
    assert!(seconds_of_a_stuck_cursor("erp") >= 60, "the lag is too low");
}
