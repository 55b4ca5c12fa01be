//! A lane does not hold sales back for a delay that they do not cause.

use std::time::Duration;

use fencepost_sim::world::{Capacity, Way, ms};

use crate::chain::*;

/// The only hub's link is full for a second, so its lane starts to ration. From that moment on, all that
/// the `late` nodes send has a random delay with this median.
fn all_is_saved_after_a_full_link(late: std::ops::Range<usize>, median: Duration) {
    Shape { sequencers: 1, has_relays: false, ..SMALL }.run(async move |chain| {
        let interfaces = &chain.cluster.interfaces;
        chain.pass(2).await;
        let usual = chain.pass(2).await;
        let bytes_per_s = chain.busiest(&usual, Way::Out).0 / 2.0;
        let capacity = Capacity { bytes_per_s, packets_per_s: 1e9, buffer: ms(250) };
        interfaces.limit(0, Way::Out, Some(capacity));
        late.clone().for_each(|node| interfaces.jitter(node, median));
        chain.pass(1).await;
        interfaces.limit(0, Way::Out, None);
        chain.pass(8).await;
        let after = chain.pass(6).await;
        late.for_each(|node| interfaces.jitter(node, Duration::ZERO));
        chain.close().await;

        let sales = chain.all(&after);
        assert_eq!(sales.saved(), sales.0.len());
    });
}

#[test]
fn late_edges_do_not_keep_a_lane_rationing() {
    all_is_saved_after_a_full_link(1..SMALL.nodes, ms(25));
}

#[test]
fn nor_does_a_late_hub() {
    all_is_saved_after_a_full_link(0..1, ms(20));
}
