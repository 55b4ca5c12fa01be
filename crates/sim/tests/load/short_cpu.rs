//! Nodes are offered more than their processors can do, by clients that hold nothing back.

use fencepost_sim::world::ms;

use crate::chain::*;

const FEW: Shape =
    Shape { nodes: 4, hot: Shops { nodes: 4, ..SMALL.hot }, sale_bytes: 400, ..SMALL };

/// The usual trade takes half of the busiest processor, and six times that comes for 10 s.
#[test]
fn nodes_that_are_short_of_cpu_keep_selling_and_recover() {
    FEW.run(async |chain| {
        chain.cluster.numbers().for_each(|node| chain.cluster.process(node).processor.limit(1.0));
        chain.pass(4).await;
        let measured = chain.pass(4).await;
        let cores = 2.0 * chain.busiest_processor(&measured);
        chain.cluster.numbers().for_each(|node| chain.cluster.process(node).processor.limit(cores));
        let usual = chain.pass(4).await;
        chain.trade.factor.set(6.0);
        let surge = chain.pass(10).await;
        chain.trade.factor.set(1.0);
        let recovery = chain.pass(10).await;
        let after = chain.pass(4).await;
        chain.close().await;

        let kept = chain.goodput(&surge) / chain.goodput(&usual);
        let takeovers = chain.counted("took the lane", &(surge.start..recovery.end));
        println!("kept {kept:.2}; {takeovers} takeovers");
        assert!(kept >= 1.0, "the surge left {kept:.2} of the usual trade");
        assert_eq!(takeovers, 0);
        assert!(chain.all(&after).percentile(1.0) < ms(1500), "the backlog is still there");
    });
}
