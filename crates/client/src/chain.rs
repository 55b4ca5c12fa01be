//! Runs the attempts of a [chained turn](fencepost_core::BuiltOn) one on top of another. No I/O.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fencepost_core::{
    BuiltOn, ChainRole, Changes, CommitId, Page, PageNo, Proposal, Resize, VolumeName,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// An attempt waits this long for those ahead of it, which may be slow, or be waiting for it. It then
/// runs on the chain as it is, and nothing is built on it.
const PATIENCE: Duration = Duration::from_millis(50);

/// A turn has up to 48 attempts. If they took longer than this each, the last would lose [`PATIENCE`].
const RUN_MAX: Duration = Duration::from_millis(1);
/// A run is one part in this many of its volume's mean.
const MEAN_RUNS: u32 = 8;
/// A volume that is forgotten only has one slow chain.
const SLOW_VOLUMES_MAX: usize = 4096;

/// The mean time of a closure's run, for the volumes that have lately had a slow one.
#[derive(Default)]
pub struct SlowRuns(Mutex<FxHashMap<VolumeName, Duration>>);

impl SlowRuns {
    pub fn note(&self, volume: &VolumeName, took: Duration) {
        let means = &mut *self.0.lock();
        let before = means.remove(volume).unwrap_or_default();
        let mean = before - before / MEAN_RUNS + took.min(PATIENCE) / MEAN_RUNS;
        if mean >= RUN_MAX / MEAN_RUNS {
            if means.len() >= SLOW_VOLUMES_MAX {
                means.clear();
            }
            means.insert(volume.clone(), mean);
        }
    }

    /// Whether the volume's closures are quick enough to run in a chain.
    pub fn allow_chain(&self, volume: &VolumeName) -> bool {
        self.0.lock().get(volume).is_none_or(|mean| *mean < RUN_MAX)
    }
}

/// A session's chains, by their turns.
#[derive(Default)]
pub struct Chains(Mutex<Vec<(u64, Weak<Chain>)>>);

struct Chain {
    /// The right to add the next commit. It comes with the attempt that opens the turn, so a chain
    /// that was dropped and made again stays empty.
    pen: Arc<Semaphore>,
    commits: Mutex<Vec<(CommitId, Changes)>>,
}

/// An attempt's part in a chain, which lasts as long as any of these.
pub struct ChainSeat {
    chain: Arc<Chain>,
    pen: Option<OwnedSemaphorePermit>,
    /// How many of the chain's commits it sees.
    seen: usize,
}

impl Chains {
    /// For an attempt that has just arrived.
    pub fn seat(&self, turn: u64, role: ChainRole) -> ChainSeat {
        let chains = &mut *self.0.lock();
        chains.retain(|(_, chain)| chain.strong_count() > 0);
        let known = chains.iter().filter(|(id, _)| *id == turn).find_map(|(_, it)| it.upgrade());
        let chain = known.unwrap_or_else(|| {
            let chain =
                Arc::new(Chain { pen: Semaphore::new(0).into(), commits: Mutex::default() });
            chains.push((turn, Arc::downgrade(&chain)));
            chain
        });
        chain.pen.add_permits((role == ChainRole::Opens).into());
        ChainSeat { chain, pen: None, seen: 0 }
    }
}

impl ChainSeat {
    /// Waits for the attempts ahead, and from then on sees their commits. Call it before any read.
    pub async fn wait(&mut self) {
        let pen = tokio::time::timeout(PATIENCE, self.chain.pen.clone().acquire_owned()).await;
        self.pen = pen.ok().and_then(Result::ok);
        self.seen = self.chain.commits.lock().len();
    }

    /// Puts the commits that it sees on a page of the turn's first state.
    pub fn show(&self, number: PageNo, page: &mut Page) {
        let commits = self.chain.commits.lock();
        let writes = commits[..self.seen].iter().flat_map(|(_, changes)| changes.inline());
        let mut image = None;
        for write in writes.filter(|write| write.page == number) {
            write.apply(image.get_or_insert_with(|| page.to_vec()));
        }
        image.into_iter().for_each(|image| *page = image.into());
    }

    /// What it has seen.
    pub fn built_on(&self) -> BuiltOn {
        let last = self.chain.commits.lock()[..self.seen].last().map(|(id, _)| id.clone());
        BuiltOn { count: self.seen as u32, last, extends: false }
    }

    /// The same for its commit, which joins the chain if it only changes pages that the volume has.
    pub fn commit(&self, proposal: &Proposal, page_count: u32) -> BuiltOn {
        let Proposal { id, changes, resize, .. } = proposal;
        let keeps_size = *resize == Resize::Fit && changes.end() <= page_count;
        let is_plain = changes.uncarried().is_none() && !changes.inline().has_shifts();
        let extends = self.pen.is_some() && keeps_size && is_plain;
        if extends {
            self.chain.commits.lock().push((id.clone(), changes.clone()));
        }
        BuiltOn { extends, ..self.built_on() }
    }

    /// Lets the next attempt run. Call it once this one's end is on its way, so that they arrive in order.
    pub fn pass_on(&mut self) {
        self.pen = None;
    }
}

#[cfg(test)]
mod tests {
    use fencepost_core::{Lsn, Write, zero_page};

    use super::*;

    /// Adds one to the first byte of a page, in a volume of one page.
    fn sell(seat: &mut ChainSeat, number: PageNo) -> (u8, BuiltOn) {
        let mut page = zero_page();
        seat.show(number, &mut page);
        let write = Write { page: number, offset: 0, data: vec![page[0] + 1].into() };
        let proposal = Proposal {
            volume: "shop".parse().unwrap(),
            id: CommitId::from_random(page[0].into()),
            base: Lsn(1).into(),
            reads: None,
            changes: Changes::of(vec![write]).unwrap(),
            resize: Resize::Fit,
            attributes: Default::default(),
        };
        let built_on = seat.commit(&proposal, 1);
        seat.pass_on();
        (page[0], built_on)
    }

    #[tokio::test(start_paused = true)]
    async fn each_attempt_sees_those_before_it_but_not_one_that_grows_the_volume() {
        let chains = Chains::default();
        let roles = [ChainRole::Joins, ChainRole::Opens, ChainRole::Joins, ChainRole::Joins];
        let mut sold = Vec::new();
        for (seat, page) in roles.map(|role| chains.seat(7, role)).iter_mut().zip([0, 1, 0, 0]) {
            seat.wait().await;
            let (stock, BuiltOn { count, extends, .. }) = sell(seat, page);
            sold.push((stock, count, extends));
        }
        assert_eq!(sold, [(0, 0, true), (0, 1, false), (1, 1, true), (2, 2, true)]);
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_built_on_an_attempt_that_has_passed_a_slow_one() {
        let chains = Chains::default();
        let [mut slow, mut next] =
            [ChainRole::Opens, ChainRole::Joins].map(|it| chains.seat(7, it));
        slow.wait().await;
        next.wait().await;
        assert_eq!([&mut next, &mut slow].map(|seat| sell(seat, 0).1.extends), [false, true]);
    }

    #[test]
    fn slow_closures_keep_their_own_volume_out_of_chains_until_it_has_had_quick_ones() {
        let (runs, [shop, other]) = (SlowRuns::default(), ["a", "b"].map(|it| it.parse().unwrap()));
        let allows_after = |count, micros| {
            (0..count).for_each(|_| runs.note(&shop, Duration::from_micros(micros)));
            runs.allow_chain(&shop)
        };
        assert!(allows_after(100, 50) && allows_after(1, 5_000));
        assert!(!allows_after(1, 5_000) && runs.allow_chain(&other));
        assert!(!allows_after(1, 60_000_000) && allows_after(40, 50));
        assert!(runs.0.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_turn_never_gets_a_second_chain() {
        let chains = Chains::default();
        for role in [ChainRole::Opens, ChainRole::Joins] {
            let mut seat = chains.seat(7, role);
            seat.wait().await;
            assert_eq!(sell(&mut seat, 0).1.extends, role == ChainRole::Opens);
        }
    }
}
