//! Reservations, as a node holds them for SQL transactions that run side by side.

use std::cell::Cell;

use fencepost_core::{Proposal, VolumeName};
use fencepost_service::Service;
use futures::future::{join_all, join3};
use tokio::time::{Instant, sleep};

use super::Clients;
use super::writes::{any_write, proposal, some_pages};
use crate::Node;
use crate::world::{dice, ms, trace};

impl Clients {
    /// Holds a volume while some commits take turns inside, and checks that no other writer's gets in.
    /// It sometimes renews too late, or never lets go.
    pub async fn reserve(&self, node: &Node, volume: &VolumeName) {
        // A node holds one reservation of a volume at a time.
        let (key, id) = ((node.number(), volume.clone()), dice::any());
        if !self.reserving.borrow_mut().insert(key.clone()) {
            return;
        }
        let homes = node.engine.homes().expect("an engine has them");
        let waiter = node.clone().within(dice::time(100..8000));
        if let Some(Ok(first)) = waiter.wait(homes.reserve(volume, id)).await {
            let (own, left) = (Cell::new(0), Cell::new(dice::within(1..5)));
            let commit = async |_| {
                sleep(dice::time(0..100)).await;
                self.commit_inside(node, volume, &own).await;
                left.set(left.get() - 1);
            };
            let keep = async {
                while left.get() > 0 {
                    sleep(if dice::chance(0.02) { dice::time(400..900) } else { ms(20) }).await;
                    let Some(kept) = node.wait(homes.keep(volume, id)).await.flatten() else {
                        return trace::count("reservation: lost");
                    };
                    trace::count(if kept.is_wanted {
                        "reservation: wanted"
                    } else {
                        "reservation: kept"
                    });
                    if kept.tip.0 > first.tip.0 + own.get() {
                        trace::violation(format_args!(
                            "a commit got into a reservation of {volume}"
                        ));
                    }
                }
            };
            let lease = async {
                while left.get() > 0 && self.take_lease(node, volume, id).await {
                    sleep(ms(50)).await;
                }
            };
            join3(keep, lease, join_all((0..left.get()).map(commit))).await;
        }
        self.leases.borrow_mut().retain(|_, lease| lease.0 != id);
        if dice::chance(0.95) {
            node.wait(async { homes.release(volume, id) }).await;
        }
        self.reserving.borrow_mut().remove(&key);
    }

    /// Checks that no two reservations have a lease at once, and says whether this one is still held.
    async fn take_lease(&self, node: &Node, volume: &VolumeName, id: u64) -> bool {
        let homes = node.engine.homes().expect("an engine has them");
        let Some(Ok(Some(until))) = node.wait(homes.lease(volume, id)).await else { return false };
        let (until, now) = (Instant::from(until), Instant::now());
        if now < until {
            trace::count("reservation: leased");
            let last = self.leases.borrow_mut().insert(volume.clone(), (id, until));
            if last.is_some_and(|(other, until)| other != id && now < until) {
                trace::violation(format_args!("two reservations of {volume} have a lease"));
            }
        }
        true
    }

    /// `sent` counts it just before it is sent.
    async fn commit_inside(
        &self,
        node: &Node,
        volume: &VolumeName,
        sent: &Cell<u64>,
    ) -> Option<()> {
        let begin = node.engine.begin_reserved(volume, dice::time(50..500));
        let attempt = self.ask(node, ("begin inside", volume), begin).await?.ok()?;
        let writes = some_pages().into_iter().map(any_write).collect();
        let proposal = Proposal { reads: None, ..proposal(volume, attempt.base(), writes) };
        sent.set(sent.get() + 1);
        self.propose(node, attempt, proposal, Default::default(), None).await.map(drop)
    }
}
