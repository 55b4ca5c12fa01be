//! What a seeded run does to its log buckets, beside the faults of its nodes.

use std::time::Duration;

use futures::future::{join, join3};

use crate::faults::{Saboteur, both_ways};
use crate::world::{Fate, Request, dice, trace};

/// What a run counts when it wipes a bucket.
pub const WIPED: &str = "fault: a log bucket is wiped";

/// The kinds of fault in log buckets.
#[derive(Clone, Copy, Debug)]
pub enum LogFault {
    Slow,
    /// One is down or frozen, or loses its answers.
    Away,
    /// The same for the main bucket alone.
    MainAway,
    Wipe,
    /// A sequencer is cut off from the other nodes. They share only one log bucket, which may be wiped.
    Split,
    /// An operator names other buckets, or goes back to the main one.
    Switch,
}

impl LogFault {
    pub const ALL: [Self; 6] =
        [Self::Slow, Self::Away, Self::MainAway, Self::Wipe, Self::Split, Self::Switch];
}

impl Saboteur {
    pub async fn inject_in_log(&self, fault: LogFault, victim: usize, lasting: Duration) {
        let mut buckets = [0, 1, 2];
        dice::shuffle(&mut buckets);
        let one = Some(buckets[0]);
        match fault {
            LogFault::Slow => {
                let late = move |it: Request<'_>| {
                    (it.log == one).then(|| Fate::Late(dice::time(20..1500)))
                };
                let _rule = self.cluster.store.intercept(late).drop_guard();
                self.wait(lasting).await;
            }
            LogFault::Away => self.spoil(move |request| request.log == one, lasting).await,
            LogFault::MainAway => self.spoil(|request| request.log.is_none(), lasting).await,
            LogFault::Wipe => self.wipe(buckets[0]),
            LogFault::Split => self.split(victim, buckets, lasting).await,
            LogFault::Switch => {
                let sets: [&[usize]; _] = [&[], &[0, 1, 2], &[0, 1, 2], &[0, 1, 3], &[3, 1, 2]];
                drop(self.cluster.set_log_buckets(dice::pick(&sets)).await);
            }
        }
    }

    /// Two wipes may lose commits, so a run has at most one.
    fn wipe(&self, bucket: usize) {
        if trace::counted(WIPED) == 0 {
            trace::count(WIPED);
            trace::tell(format_args!("WIPE log-{bucket}"));
            self.cluster.logs[bucket].wipe();
        }
    }

    /// The victim's fences land in the shared bucket and in one that it cannot see. It is paused
    /// meanwhile, so it meets none before the shared bucket may have forgotten them.
    async fn split(&self, victim: usize, [shared, own, others]: [usize; 3], lasting: Duration) {
        let is_cut =
            move |it: Request<'_>| it.log == Some(if it.node == victim { others } else { own });
        let _rule =
            self.cluster.store.intercept(move |it| is_cut(it).then_some(Fate::Lost)).drop_guard();
        let (process, lasting) =
            (self.cluster.process(victim), lasting.max(dice::time(2000..4000)));
        let pause = async {
            process.pause();
            self.wait(dice::time(500..2500)).await;
            if dice::chance(0.7) {
                self.wipe(shared);
            }
            process.resume();
        };
        let sell = async {
            if let Some(node) = self.cluster.serving(victim) {
                join(self.clients.write_nothing(&node), self.clients.write_nothing(&node)).await;
            }
        };
        let peers = Vec::from_iter(self.cluster.numbers().filter(|node| *node != victim));
        join3(self.cut(both_ways(&[victim], &peers), lasting), pause, sell).await;
    }
}
