//! Lanes follow a load that has risen, and are then left alone, also on a slow store.

use std::time::Duration;

use fencepost_sim::world::{Fate, Weather, dice, ms};

use crate::chain::*;

/// It needs eight lanes.
const GROWING: Shape = Shape {
    nodes: 8,
    sequencers: 8,
    lane_aim: 150.0,
    hot: Shops { count: 4, sales_per_s: 10.0, nodes: 4 },
    ordinary: Shops { count: 400, sales_per_s: 2.7, nodes: 2 },
    sale_bytes: 400,
    ..SMALL
};

const PUT_P99: Duration = ms(195);

/// Requests take a time that is log-normal, with a median of 100 ms and a p99 of [`PUT_P99`].
fn slow_like_s3(chain: &Chain) {
    chain.cluster.store.set_weather(Weather { latency_ms: 0..1, ..Weather::default() });
    chain.cluster.store.intercept(|_| {
        let deviations = (0..12).map(|_| dice::within(0.0..1.0)).sum::<f64>() - 6.0;
        Some(Fate::Late(Duration::from_secs_f64(0.1 * (0.287 * deviations).exp())))
    });
}

#[test]
fn lanes_settle_on_a_store_like_s3() {
    GROWING.run(async |chain| {
        slow_like_s3(chain);
        let growing = chain.pass(10).await;
        // Long enough for the planner to take back a lane too many.
        let settled = chain.pass(16).await;
        let lanes = chain.cluster.lanes_seen_by(0).len();
        chain.close().await;

        let transfers = |span| chain.counted("gave shards to other lanes", span);
        assert!(lanes >= 7 && transfers(&growing) > 0, "{lanes} lanes");
        assert_eq!(transfers(&settled), 0);
        let (longest, p99) =
            (chain.all(&growing).percentile(1.0), chain.all(&settled).percentile(0.99));
        println!("the longest sale while lanes split: {longest:?}; the p99 after: {p99:?}");
        assert!(longest < ms(1500), "{longest:?}");
        assert!(p99 < PUT_P99.mul_f64(0.8), "{p99:?}");
    });
}
