//! Six of seven hubs are lost. One of the seven is neither the sequencer nor an heir.

use fencepost_sim::world::{Fate, ms, now};
use fencepost_sim::{Setup, trial};
use tokio::time::sleep;

#[test]
fn a_lane_that_loses_all_five_heirs_is_soon_taken() {
    let time_without_lane = |(seed, place): (u64, usize)| {
        let setup = Setup::nodes(20).configured(|node, config| config.sequences = node < 7);
        trial(seed, setup, async move |clients| {
            let cluster = &clients.cluster;
            cluster.start_all().await;
            sleep(ms(5000)).await;
            let left = (cluster.lanes_seen_by(0)[0].0 + place) % 7;
            let lost = Vec::from_iter((0..7).filter(|hub| *hub != left));
            cluster.cut(&lost, &Vec::from_iter(cluster.numbers()));
            cluster.store.intercept(move |it| lost.contains(&it.node).then_some(Fate::Lost));
            let began = now();
            while cluster.lanes_seen_by(left).iter().all(|(hub, _)| *hub != left) {
                assert!(now() - began < ms(8000), "the lane stays away");
                sleep(ms(20)).await;
            }
            now() - began
        })
    };
    let cases = (0..4).flat_map(|seed| (1..7).map(move |place| (seed, place)));
    let times = Vec::from_iter(cases.map(time_without_lane));
    assert!(times.iter().all(|time| *time < ms(3000)), "{times:?}");
}
