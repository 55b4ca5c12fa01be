//! One object that is replaced by compare-and-swap, once a second unless saves have waited long.

use std::{convert::Infallible, time::Duration};

use bytes::Bytes;
use fencepost_bucket::{Condition, Race, Store, Version, envelope::Stored};
use fencepost_core::{Error, Result, Timestamp};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout};

use crate::room::{Room, Taken};
use crate::turn::Turn;

/// Some stores refuse faster changes to one key.
const WRITE_GAP: Duration = Duration::from_secs(1);
/// Well below a request's time, so that a write that starts is also waited for.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(4);

/// A value with what makes its bytes unique.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stamped<T> {
    pub value: T,
    /// By the writer's clock. It only paces writes.
    written: Timestamp,
    /// A version is a hash of the bytes, and a put recognises itself by them. So no two writes
    /// may be alike, or a late put could match a later state.
    nonce: u64,
}

impl<T: Stored> Stored for Stamped<T> {
    const KIND: [u8; 4] = T::KIND;
}

impl<T> Stamped<T> {
    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Stamped<U> {
        Stamped { value: change(self.value), written: self.written, nonce: self.nonce }
    }
}

/// What a cell can hold.
pub trait Value: Stored + Default + Clone + PartialEq {
    /// The memory that a write of it takes, if that can be much.
    fn writing_bytes(&self) -> usize {
        0
    }

    /// A value that an earlier format stored otherwise reads both forms here.
    fn open_stamped(key: &str, bytes: &[u8]) -> Result<Stamped<Self>> {
        Stamped::open(key, bytes)
    }

    /// A value that has gained a field since its format was released writes it here, after the stamp.
    fn seal_stamped(stamped: &Stamped<Self>) -> Bytes {
        stamped.seal()
    }
}

/// An object as it was last seen. A missing one holds the default value.
pub struct Cell<T> {
    store: Store,
    key: String,
    value: T,
    condition: Condition,
    seen_at: Instant,
    /// How long before that it was written.
    age: Duration,
    /// The room in which it is written.
    taken: Option<Taken>,
}

impl<T: Value> Cell<T> {
    pub async fn read(store: &Store, key: String) -> Result<Self> {
        let found = store.get(&key).await?;
        let mut cell = Self {
            store: store.clone(),
            key,
            value: T::default(),
            condition: Condition::Absent,
            seen_at: Instant::now(),
            age: Duration::MAX,
            taken: None,
        };
        if let Some(found) = found {
            cell.adopt(T::open_stamped(&cell.key, &found.bytes)?, found.version);
        }
        Ok(cell)
    }

    /// Stores `fresh` in the place of an object that was found damaged, unless another has done so.
    pub async fn mend(store: &Store, key: &str, fresh: T) -> Result<()> {
        let found = store.get(key).await?;
        if let Some(damaged) = found.filter(|found| T::open_stamped(key, &found.bytes).is_err()) {
            let host = store.host();
            let stamped = Stamped { value: fresh, written: host.now(), nonce: host.random() };
            let race =
                store.put(key, T::seal_stamped(&stamped), Condition::Is(damaged.version)).await?;
            if matches!(race, Race::Won(_)) {
                return Ok(());
            }
        }
        Err(Error::Unavailable(format!("{key} was damaged, and has just changed; try again")))
    }

    pub fn value(&self) -> &T {
        &self.value
    }

    pub fn into_value(self) -> T {
        self.value
    }

    /// Applies `change` to the stored value, again after each lost race.
    ///
    /// A write whose answer was lost looks like a lost race, so a second application must change
    /// nothing. `change` runs after any wait, so that it can take in all that has come by then.
    pub async fn update<R>(&mut self, change: impl FnMut(&mut T) -> R) -> Result<R> {
        let never = |_: &T, _| None::<Infallible>;
        let Ok(result) = self.update_in_turn(&mut Turn::default(), None, never, change).await?;
        Ok(result)
    }

    /// The same, for an object that several nodes write all the time. Each keeps one `turn` for it.
    ///
    /// It gives up as soon as `instead` has something for the stored value and its age.
    /// With a `room`, it writes only within that. After an error the cell is of no more use.
    pub async fn update_in_turn<R, I>(
        &mut self,
        turn: &mut Turn,
        room: Option<&Room>,
        instead: impl Fn(&T, Duration) -> Option<I>,
        mut change: impl FnMut(&mut T) -> R,
    ) -> Result<Result<R, I>> {
        loop {
            if let Some(other) = instead(&self.value, self.age) {
                return Ok(Err(other));
            }
            let hold = turn.hold(&self.condition, self.time_at_age(WRITE_GAP));
            let writable_at = turn.unless_overdue(self.time_at_age(WRITE_GAP + hold));
            if writable_at > Instant::now() {
                (self.value, self.taken) = (T::default(), None);
                sleep_until(writable_at).await;
                // Another node may have written meanwhile, which starts a new gap.
                let waited_for = self.condition.clone();
                *self = Self::read(&self.store, self.key.clone()).await?;
                if self.condition != waited_for {
                    continue;
                }
            }
            if let Some(room) = room.filter(|_| self.taken.is_none()) {
                self.taken = room.try_take(self.value.writing_bytes());
                if self.taken.is_none() {
                    self.read_within(room).await?;
                    continue;
                }
            }
            let mut value = self.value.clone();
            let result = change(&mut value);
            if value == self.value {
                return Ok(Ok(result));
            }
            let host = self.store.host().clone();
            let stamped = Stamped { value, written: host.now(), nonce: host.random() };
            match self
                .store
                .put(&self.key, T::seal_stamped(&stamped), self.condition.clone())
                .await?
            {
                Race::Won(version) => {
                    self.adopt(stamped, version);
                    turn.note_write(self.condition.clone());
                    return Ok(Ok(result));
                }
                Race::Lost(found) => {
                    self.adopt(T::open_stamped(&self.key, &found.bytes)?, found.version);
                }
            }
        }
    }

    /// Lets go of the value, waits for room, and reads it again.
    async fn read_within(&mut self, room: &Room) -> Result<()> {
        let bytes = std::mem::take(&mut self.value).writing_bytes();
        let why = "this node is saving too many consumers of many volumes; wait, then try again";
        let taken = timeout(ROOM_WAIT_MAX, room.take(bytes)).await;
        let taken = Some(taken.map_err(|_| Error::Overloaded(why.into()))?);
        *self = Self { taken, ..Self::read(&self.store, self.key.clone()).await? };
        Ok(())
    }

    fn time_at_age(&self, age: Duration) -> Instant {
        self.seen_at + age.saturating_sub(self.age)
    }

    fn adopt(&mut self, stamped: Stamped<T>, version: Version) {
        self.age =
            Duration::from_micros(self.store.host().now().0.saturating_sub(stamped.written.0));
        self.seen_at = Instant::now();
        self.value = stamped.value;
        self.condition = Condition::Is(version);
    }
}
