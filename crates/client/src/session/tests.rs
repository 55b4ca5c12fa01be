//! Backlogs of starts, at a node that takes a fixed time over each.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(10);

fn session() -> Session {
    let (outbox, waiting) = Default::default();
    let _router = AbortOnDropHandle::new(tokio::spawn(async {}));
    Session {
        url: "node".into(),
        outbox,
        takes_packed_writes: true,
        waiting,
        chains: Default::default(),
        _router,
    }
}

/// Runs `sales`, and answers each start when it has been at the node for `takes`.
async fn served<T>(session: &Session, takes: Duration, sales: impl Future<Output = T>) -> T {
    let (outbox, waiting) = (session.outbox.clone(), session.waiting.clone());
    let router = Router { outbox, waiting, fault: Fault::Shed };
    let _node = AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            sleep(TICK).await;
            let answer = |(number, caller): (&u64, &Caller)| {
                let kind = Some(answer::Kind::Head(Default::default()));
                (caller.in_flight.as_ref()?.1.elapsed() >= takes)
                    .then_some(proto::Answer { number: *number, kind })
            };
            let answers = router.waiting.lock().callers.iter().filter_map(answer).collect();
            let message = Answers { answers, begun: u64::MAX }.encode_to_vec();
            router.receive(message.into(), &mut Answers::default()).unwrap();
        }
    }));
    sales.await
}

/// A sale that is due after `due`, and is held back until `held`, as in an outage. Gives the
/// seconds for which it waited, as an error if it did not start.
async fn sale(session: &Session, due: Duration, held: Duration, stays: bool) -> Result<u64, u64> {
    sleep(due).await;
    let (shop, deadline) = ("shop".parse().unwrap(), Deadline::of_transaction(30 * SECOND));
    sleep(held.saturating_sub(due)).await;
    let reply = session.begin(&shop, Default::default(), deadline, || stays).await;
    let seconds = deadline.began().elapsed().as_secs();
    reply.map(|_| seconds).map_err(|_| seconds)
}

#[tokio::test(start_paused = true)]
async fn a_start_keeps_its_place_in_a_long_queue_unless_its_node_is_mute_or_has_been_left() {
    for (takes, stays, last) in [(2, true, Ok(20)), (2, false, Err(11)), (99, true, Err(11))] {
        let session = session();
        let sales = (0..240).map(|_| sale(&session, Duration::ZERO, Duration::ZERO, stays));
        let waits = served(&session, takes * SECOND, join_all(sales)).await;
        assert_eq!(waits.into_iter().max(), Some(last));
    }
}

/// The node starts 12 sales a second, and 10 are due. All that have time left after an outage can start.
#[tokio::test(start_paused = true)]
async fn no_sale_fails_after_an_outage_if_the_node_keeps_up() {
    let session = session();
    let sales = (0..600)
        .map(|number| sale(&session, number * SECOND / 10, 22 * SECOND + number * TICK, true));
    let waits = served(&session, 2 * SECOND, join_all(sales)).await;
    assert_eq!(waits.iter().filter(|wait| wait.is_err()).count(), 0);
}

/// Twice as many are due, so the oldest sale of the queue is soon at the end of its time.
#[tokio::test(start_paused = true)]
async fn a_backlog_at_its_deadline_wastes_none_of_the_nodes_work() {
    let session = session();
    let sales = (0..2400).map(|number| sale(&session, number * SECOND / 24, Duration::ZERO, true));
    let waits = served(&session, 2 * SECOND, join_all(sales)).await;
    let started = waits[1200..].iter().flatten().count();
    assert!(started >= 580, "{started} of the 600 that the node had time for");
}
