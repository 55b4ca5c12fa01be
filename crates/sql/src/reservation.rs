//! Keeps other writers out while a volume has concurrent transactions, and lets them in between.
//!
//! [`Admission`] has the rules. A task here holds the reservation at the sequencer, and asks often
//! whether another writer waits for it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fencepost_concurrency::{Admission, Errand, Kind, TransactionNo};
use fencepost_core::{Error, Lsn};
use fencepost_service::Homes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::lease::Lease;
use crate::meters::METERS;
use crate::runner::Seats;
use crate::source::Remote;

/// How often the sequencer is asked. Another writer waits half of this before anything is done for it.
const KEEP_GAP: Duration = Duration::from_millis(20);
/// The same while transactions wait for the commits under a new reservation to be saved.
const SETTLE_GAP: Duration = Duration::from_millis(4);
/// A reservation of which nothing has been heard for this long has probably lapsed.
const UNHEARD_MAX: Duration = Duration::from_millis(500);

/// One volume's.
pub struct Reservation {
    /// For the turns inside it.
    pub seats: Seats,
    remote: Remote,
    runtime: Handle,
    granted: Notify,
    /// The admission's times count from this.
    origin: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    admission: Admission,
    /// The id of the reservation that is held or awaited, and its task.
    keeper: Option<(u64, AbortOnDropHandle<Option<()>>)>,
    /// That of the reservation that is held.
    lease: Lease,
    /// The transactions that have run since their last answer, each with the id of the reservation under
    /// which its last statement did.
    ran_under: FxHashMap<TransactionNo, u64>,
    /// Every other writer's commit is at or before this, which is saved.
    floor: Lsn,
    /// When the sequencer last said that it is held.
    heard_at: Option<Instant>,
    /// Why the last request for it failed.
    refusal: Option<Error>,
}

impl State {
    fn id(&self) -> Option<u64> {
        self.keeper.as_ref().map(|keeper| keeper.0)
    }
}

impl Reservation {
    /// Must be called on the runtime.
    pub fn new(remote: Remote) -> Arc<Self> {
        let (seats, runtime, origin) = (Seats::new(), Handle::current(), Instant::now());
        let (granted, state) = Default::default();
        Arc::new(Self { seats, remote, runtime, granted, origin, state })
    }

    /// The oldest snapshot on which it may run, if it is admitted.
    pub fn enter(self: &Arc<Self>, transaction: TransactionNo, kind: Kind) -> Option<Lsn> {
        self.with(|it| {
            if it.heard_at.is_some_and(|at| at.elapsed() > UNHEARD_MAX) {
                it.admission.note_lost();
            }
            let is_admitted = it.admission.enter(transaction, kind);
            it.ran_under.extend(it.id().filter(|_| is_admitted).map(|id| (transaction, id)));
            is_admitted.then_some(it.floor)
        })
    }

    /// Whether no other writer can have got in since a transaction last [entered](Self::enter), or
    /// it has not entered since the last call. If one can, the transaction must enter again.
    pub async fn is_held_for(self: &Arc<Self>, transaction: TransactionNo) -> Result<bool, Error> {
        let (id, lease) = {
            let state = &mut *self.state.lock();
            match state.ran_under.remove(&transaction) {
                None => return Ok(true),
                id if id != state.id() => return Ok(false),
                Some(id) => (id, state.lease),
            }
        };
        let lease = lease.renewed(&self.remote, id).await?;
        Ok(self.with(|it| {
            match lease {
                _ if it.id() != Some(id) => return false,
                Some(lease) => it.lease = lease,
                None => it.admission.note_lost(),
            }
            lease.is_some()
        }))
    }

    /// It fails as a request for a turn would.
    pub async fn await_admission(
        self: &Arc<Self>,
        transaction: TransactionNo,
        kind: Kind,
    ) -> Result<(), Error> {
        loop {
            let granted = self.granted.notified();
            if self.enter(transaction, kind).is_some() {
                return Ok(());
            }
            granted.await;
            self.state.lock().refusal.clone().map_or(Ok(()), Err)?;
        }
    }

    pub fn note_silent(self: &Arc<Self>, transaction: TransactionNo, until: Instant) {
        self.with(|it| it.admission.note_silent(transaction, until - self.origin));
    }

    pub fn note_sent(self: &Arc<Self>, transaction: TransactionNo) {
        self.with(|it| it.admission.note_sent(transaction));
    }

    pub fn leave(self: &Arc<Self>, transaction: TransactionNo) {
        self.with(|it| {
            it.ran_under.remove(&transaction);
            it.admission.leave(transaction);
        });
    }

    pub fn is_waiting(&self, transaction: TransactionNo) -> bool {
        self.state.lock().admission.is_waiting(transaction)
    }

    pub fn takes_batches(&self) -> bool {
        self.state.lock().admission.takes_batches()
    }

    /// Afterwards it runs the admission's errands.
    fn with<T>(self: &Arc<Self>, work: impl FnOnce(&mut State) -> T) -> T {
        let state = &mut *self.state.lock();
        let result = work(state);
        while let Some(errand) = state.admission.poll() {
            (state.heard_at, state.refusal, state.lease) = Default::default();
            state.keeper = (errand == Errand::Reserve).then(|| {
                let id = rand::random();
                let keep = keep(Arc::downgrade(self), self.remote.clone(), id);
                (id, AbortOnDropHandle::new(self.runtime.spawn(keep)))
            });
        }
        result
    }

    /// Takes news of one reservation, unless that is given up. `note` says whether waiters must hear it.
    fn note(self: &Arc<Self>, id: u64, note: impl FnOnce(&mut State) -> bool) {
        if self.with(|it| it.id() == Some(id) && note(it)) {
            self.granted.notify_waiters();
        }
    }
}

/// Releases a reservation when it is dropped.
struct Held<'a>(&'a dyn Homes, &'a Remote, u64);

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.0.release(&self.1.volume, self.2);
    }
}

/// Holds one reservation until it is dropped or lost.
async fn keep(reservation: Weak<Reservation>, remote: Remote, id: u64) -> Option<()> {
    let (volume, homes) = (&remote.volume, remote.service.homes());
    let homes = homes.expect("only a node with homes has concurrent transactions");
    let _held = Held(homes, &remote, id);
    METERS.reservations.inc();
    let mut reserved = loop {
        match homes.reserve(volume, id).await {
            Ok(reserved) => break reserved,
            Err(error) => reservation.upgrade()?.note(id, |it| {
                it.refusal = Some(error);
                true
            }),
        }
        sleep(KEEP_GAP).await;
    };
    let floor = reserved.tip;
    loop {
        let (this, is_settled) = (reservation.upgrade()?, reserved.durable >= floor);
        this.note(id, |it| {
            (it.floor, it.heard_at, it.refusal) = (floor, Some(Instant::now()), None);
            let is_granted = is_settled && it.admission.note_granted();
            it.admission.tick(this.origin.elapsed(), reserved.is_wanted);
            is_granted
        });
        drop(this);
        sleep(if is_settled { KEEP_GAP } else { SETTLE_GAP }).await;
        let Some(kept) = homes.keep(volume, id).await else { break };
        reserved = kept;
    }
    reservation.upgrade()?.note(id, |it| {
        it.admission.note_lost();
        false
    });
    None
}
