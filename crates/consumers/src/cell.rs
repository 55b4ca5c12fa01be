//! One object that is replaced by compare-and-swap, once a second unless saves have waited long.

use std::{convert::Infallible, time::Duration};

use fencepost_bucket::envelope::{Decoder, Encoder, Stored};
use fencepost_bucket::{Condition, Object, Race, Store, Version};
use fencepost_core::{Error, Result, Timestamp};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep_until, timeout};

use crate::room::{Room, Taken};
use crate::{spills::missing_spill, turn::Turn};

/// Some stores refuse faster changes to one key.
const WRITE_GAP: Duration = Duration::from_secs(1);
/// Well below a request's time, so that a write that starts is also waited for.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(4);

/// A value with what makes its bytes unique.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stamped<T> {
    pub value: T,
    pub stamp: Stamp,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stamp {
    /// By the writer's clock. It only paces writes.
    written: Timestamp,
    /// A version is a hash of the bytes, and a put recognises itself by them. So no two writes
    /// may be alike, or a late put could match a later state.
    nonce: u64,
}

impl<T: Value> Stored for Stamped<T> {
    const KIND: [u8; 4] = T::KIND;
    const EARLIER_KINDS: &[[u8; 4]] = T::EARLIER_KINDS;

    fn encode(&self, to: &mut Encoder) {
        T::encode(self, to);
    }

    fn decode(from: Decoder<'_>) -> Result<Self> {
        T::decode(from)
    }
}

impl<T> Stamped<T> {
    fn now(value: T, store: &Store) -> Self {
        Self { value, stamp: Stamp { written: store.host().now(), nonce: store.host().random() } }
    }

    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Stamped<U> {
        Stamped { value: change(self.value), stamp: self.stamp }
    }
}

/// What a cell can hold.
pub trait Value: Serialize + DeserializeOwned + Default + Clone + PartialEq {
    /// See [`Stored::KIND`].
    const KIND: [u8; 4];
    /// See [`Stored::EARLIER_KINDS`].
    const EARLIER_KINDS: &[[u8; 4]] = &[];

    /// The memory that a write of it takes, if that can be much.
    fn writing_bytes(&self) -> usize {
        0
    }

    /// See [`Stored::encode`].
    fn encode(stamped: &Stamped<Self>, to: &mut Encoder) {
        to.put(stamped);
    }

    /// See [`Stored::decode`].
    fn decode(from: Decoder<'_>) -> Result<Stamped<Self>> {
        from.take()
    }
}

/// Keeps a part of a value in other objects, which the value names. They are never changed.
pub trait Annex<T> {
    /// Fills the value in from them. Gives the key of one that is not there, if any.
    async fn load(&self, _: &Store, _key: &str, _: &mut T) -> Result<Option<String>> {
        Ok(None)
    }

    /// Moves a part of the value to new ones, if it is about to be written and has too much.
    async fn store(&self, _: &Store, _key: &str, _: &mut T) -> Result<()> {
        Ok(())
    }

    /// Learns that a value has been written in the place of another.
    fn replaced(&self, _: &Store, _key: &str, _old: &T, _new: &T) {}
}

/// For a value that has none, or a change that needs nothing of them.
impl<T> Annex<T> for () {}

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
        Self::of(store, key, found)
    }

    /// From what a read of `key` has just found.
    pub fn of(store: &Store, key: String, found: Option<Object>) -> Result<Self> {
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
            cell.adopt(Stamped::<T>::open(&cell.key, &found.bytes)?, found.version);
        }
        Ok(cell)
    }

    /// Stores `fresh` in the place of an object that was found damaged, unless another has done so.
    pub async fn mend(store: &Store, key: &str, fresh: T) -> Result<()> {
        let found = store.get(key).await?;
        if let Some(damaged) = found.filter(|found| Stamped::<T>::open(key, &found.bytes).is_err())
        {
            let stamped = Stamped::now(fresh, store);
            let race = store.put(key, stamped.seal(), Condition::Is(damaged.version)).await?;
            if matches!(race, Race::Won(_)) {
                return Ok(());
            }
        }
        Err(Error::Unavailable(format!("{key} was damaged, and has just changed; try again")))
    }

    /// Fills the value in from its annex. It is read again if that has changed since, which this tells.
    pub async fn fill(&mut self, annex: &impl Annex<T>) -> Result<bool> {
        let mut missed = Vec::new();
        while let Some(key) = annex.load(&self.store, &self.key, &mut self.value).await? {
            if missed.contains(&key) {
                return Err(missing_spill(&key));
            }
            missed.push(key);
            *self = Self::read(&self.store, self.key.clone()).await?;
        }
        Ok(!missed.is_empty())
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
        let Ok(result) =
            self.update_in_turn(&mut Turn::default(), None, &(), never, change).await?;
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
        annex: &impl Annex<T>,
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
            if self.fill(annex).await? {
                continue;
            }
            let mut value = self.value.clone();
            let result = change(&mut value);
            if value == self.value {
                return Ok(Ok(result));
            }
            annex.store(&self.store, &self.key, &mut value).await?;
            let stamped = Stamped::now(value, &self.store);
            match self.store.put(&self.key, stamped.seal(), self.condition.clone()).await? {
                Race::Won(version) => {
                    annex.replaced(&self.store, &self.key, &self.value, &stamped.value);
                    self.adopt(stamped, version);
                    turn.note_write(self.condition.clone());
                    return Ok(Ok(result));
                }
                Race::Lost(found) => {
                    self.adopt(Stamped::<T>::open(&self.key, &found.bytes)?, found.version);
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
        self.age = Duration::from_micros(
            self.store.host().now().0.saturating_sub(stamped.stamp.written.0),
        );
        self.seen_at = Instant::now();
        self.value = stamped.value;
        self.condition = Condition::Is(version);
    }
}
