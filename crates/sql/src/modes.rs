//! The stored setting that says which volumes' transactions may be [concurrent](crate::concurrent).
//!
//! A node reads it only while writers queue there, so an idle cluster pays nothing. One whose last
//! read is too old may have missed a change, so it keeps all transactions serial. Whoever changes the
//! setting waits for that long.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fencepost_bucket::envelope::{Stored, require_format, written_format};
use fencepost_bucket::{Condition, Race, Store};
use fencepost_core::{Error, Result, VolumeName};
use futures::future::OptionFuture;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

/// The mode of a volume that the setting does not name.
pub const DEFAULT: Mode = Mode::Concurrent;

const KEY: &str = "transactions";
/// Nodes of earlier formats know of no reservations.
const FORMAT: u16 = 6;
/// How long a node goes by what it has read. After a change, no node uses the old setting for longer.
pub const LEASE: Duration = Duration::from_secs(8);
const READ_GAP: Duration = Duration::from_secs(2);
/// A transaction waits this long for a read that it needs, and is then serial.
const READ_WAIT_MAX: Duration = Duration::from_millis(500);
/// The volumes and prefixes that the setting may name. Busy nodes read all of it every few seconds.
const RULES_MAX: usize = 1000;

/// How a volume's interactive transactions run while its writers queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// One at a time.
    Serial,
    /// Side by side.
    Concurrent,
}

/// The volumes that one rule of the setting is for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scope {
    /// Those whose names start with this, which may be empty.
    Prefix(String),
    /// Just this one.
    Volume(VolumeName),
}

/// The stored setting.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Modes(pub BTreeMap<Scope, Mode>);

impl Stored for Modes {
    const KIND: [u8; 4] = *b"FPTM";
}

impl Modes {
    /// A volume's own rule decides, and otherwise that of its longest prefix.
    pub fn of(&self, volume: &VolumeName) -> Mode {
        // Of two rules that cover a volume, the narrower sorts later.
        let covers = |(scope, _): &(&Scope, &Mode)| match scope {
            Scope::Prefix(prefix) => volume.as_str().starts_with(prefix),
            Scope::Volume(name) => name == volume,
        };
        self.0.iter().rfind(covers).map_or(DEFAULT, |(_, mode)| *mode)
    }

    /// Whether the cluster's format allows concurrent transactions at all.
    pub fn apply() -> bool {
        written_format() >= FORMAT
    }

    /// The cluster's.
    pub async fn load(store: &Store) -> Result<Self> {
        let object = store.get_unhurried(KEY).await?;
        object.map_or(Ok(Self::default()), |object| Self::open(KEY, &object.bytes))
    }

    /// Sets one rule, or takes it away. Nodes follow within [`LEASE`]. An old format takes only
    /// `Serial`, so that a shop can be kept so before its upgrade is finished.
    pub async fn set(store: &Store, scope: Scope, mode: Option<Mode>) -> Result<Self> {
        if mode == Some(Mode::Concurrent) {
            require_format(FORMAT, "running transactions side by side")?;
        }
        let (mut modes, mut condition) = (Self::default(), Condition::Absent);
        loop {
            modes.0.remove(&scope);
            modes.0.extend(mode.map(|mode| (scope.clone(), mode)));
            if modes.0.len() > RULES_MAX {
                let why = format!("at most {RULES_MAX} volumes and prefixes can have a setting");
                return Err(Error::Invalid(why));
            }
            let Race::Lost(found) = store.replace(KEY, &modes, condition).await? else {
                return Ok(modes);
            };
            (modes, condition) = (Self::open(KEY, &found.bytes)?, Condition::Is(found.version));
        }
    }
}

/// What a node knows of the setting.
pub struct Follower {
    store: Store,
    /// With when its read began.
    known: RwLock<Option<(Modes, Instant)>>,
    /// It is held through a read, and has when the last began.
    reading: Arc<Mutex<Option<Instant>>>,
}

static FOLLOWER: OnceLock<Follower> = OnceLock::new();

/// Has this process go by the setting in `store`. Without that, all its transactions are serial.
pub fn follow(store: Store) {
    FOLLOWER.get_or_init(|| Follower { store, known: RwLock::default(), reading: Arc::default() });
}

/// Whether a transaction that begins now may be concurrent.
pub(crate) async fn allow_concurrent(volume: &VolumeName) -> bool {
    let Some(follower) = FOLLOWER.get().filter(|_| Modes::apply()) else { return false };
    follower.read_if_due();
    let read = follower.mode(volume).is_none().then(|| follower.reading.lock());
    drop(OptionFuture::from(read.map(|read| Box::pin(timeout(READ_WAIT_MAX, read)))).await);
    follower.mode(volume) == Some(Mode::Concurrent)
}

impl Follower {
    fn mode(&self, volume: &VolumeName) -> Option<Mode> {
        let known = self.known.read();
        known.as_ref().filter(|(_, at)| at.elapsed() < LEASE).map(|(modes, _)| modes.of(volume))
    }

    fn read_if_due(&'static self) {
        let is_due = |last: &Option<Instant>| last.is_none_or(|at| at.elapsed() >= READ_GAP);
        let reading = self.reading.clone().try_lock_owned().ok();
        let Some(mut last) = reading.filter(|last| is_due(last)) else { return };
        let began = *last.insert(Instant::now());
        fencepost_bucket::spawn_off_loop(async move {
            match Modes::load(&self.store).await {
                Ok(modes) => *self.known.write() = Some((modes, began)),
                Err(error) if error.is_transient() => {}
                Err(error) => tracing::warn!("{error}; all SQL transactions are serial"),
            }
            drop(last);
        });
    }
}

#[cfg(test)]
mod tests {
    use fencepost_bucket::{MemoryBucket, SystemHost};

    use super::*;

    #[test]
    fn a_volumes_own_rule_comes_before_that_of_its_longest_prefix() {
        let name = |name: &str| name.parse::<VolumeName>().unwrap();
        let modes = Modes(BTreeMap::from([
            (Scope::Prefix("shop".into()), Mode::Concurrent),
            (Scope::Prefix("shop-7".into()), Mode::Serial),
            (Scope::Volume(name("shop-70")), Mode::Concurrent),
        ]));
        assert_eq!(
            ["shop-1", "shop-7", "shop-70", "shop-700", "depot"].map(|it| modes.of(&name(it))),
            [Mode::Concurrent, Mode::Serial, Mode::Concurrent, Mode::Serial, DEFAULT]
        );
    }

    #[tokio::test]
    async fn a_late_put_cannot_undo_a_rule_that_was_set_back() {
        let store = Store::new(Arc::new(MemoryBucket::default()), SystemHost::shared());
        let set =
            async |mode| Modes::set(&store, Scope::Prefix("bank".into()), mode).await.unwrap();
        set(Some(Mode::Serial)).await;
        let before = store.get(KEY).await.unwrap().unwrap().version;
        set(None).await;
        let mistake = store.get(KEY).await.unwrap().unwrap().bytes;
        set(Some(Mode::Serial)).await;
        store.put(KEY, mistake, Condition::Is(before)).await.unwrap();
        assert_eq!(Modes::load(&store).await.unwrap().of(&"bank".parse().unwrap()), Mode::Serial);
    }
}
