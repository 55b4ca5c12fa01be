//! A crowd that reaches its sequencer only through the bucket.

use std::collections::BTreeSet;

use fencepost_sim::world::{Fate, Kind, Request, ms};
use fencepost_sim::{Setup, script};
use tokio::time::sleep;

use crate::stage::*;

fn touches_the_inbox(kind: Kind, request: Request<'_>) -> bool {
    request.kind == kind && request.key.contains("/inbox/")
}

fn entries(trap: &Trap) -> usize {
    BTreeSet::from_iter(trap.keys()).len()
}

#[test]
fn a_node_that_waits_long_behind_other_rings_deposes_nobody() {
    script(
        || Setup::nodes(40),
        async |clients| {
            let cluster = &clients.cluster;
            let (sequencer, others) = open_shop(&clients).await;
            let (epoch, all) = (manifest(cluster).await.epoch, Vec::from_iter(cluster.numbers()));
            let rings = Trap::watch(cluster, |r| touches_the_inbox(Kind::Put, r));
            // Only the sequencer's reads are slow. A node that loses a race for an entry reads it
            // too, and if that were slow, the inbox would fill no faster than it is read.
            let reads = Trap::new(
                cluster,
                move |r| r.node == sequencer && touches_the_inbox(Kind::Get, r),
                |_, _| Some(Fate::Late(ms(200))),
            );
            cluster.cut(&all, &all);
            let mut longest = 0;
            for _ in 0..150 {
                sleep(ms(100)).await;
                longest = longest.max(entries(&rings).saturating_sub(entries(&reads)));
            }
            sell(&clients, others[0]).await;
            assert_eq!(manifest(cluster).await.epoch, epoch);
            // Four entries take a second to read, which is all the patience of a lone ring.
            assert!(longest >= 4, "the queue was only {longest} entries long");
        },
    );
}
