//! What a node settles with the bucket before it serves.

use fencepost_core::{Error, Result, Timestamp};
use fencepost_wire::encoding::Added;
use serde::{Deserialize, Serialize};

use crate::envelope::{Decoder, Encoder, Envelope, Stored, accept_version};
use crate::format::{FORMAT_VERSION, WRITTEN_MIN, raise_written_format};
use crate::{Condition, Race, Store};

const KEY: &str = "identity";

/// Made by the first node to use a prefix. Only the operator's commands change it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Tells this store from any other, and from an earlier one under the same name.
    pub id: u128,
    /// The key from which peers' proofs and tokens are derived.
    pub secret: [u8; 32],
    /// How the secret came to replace others.
    pub rotation: Rotation,
}

/// What is left of a store's earlier secrets.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rotation {
    /// How often the secret has been replaced.
    pub count: u32,
    /// By when every node knows the present one.
    pub known_at: Timestamp,
    /// The last ones before it, the oldest first.
    pub former: Vec<FormerSecret>,
}

/// A secret that nodes accept for an overlap.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerSecret {
    /// See [`Identity::secret`].
    pub secret: [u8; 32],
    /// When the overlap ends.
    pub retires_at: Timestamp,
}

impl Stored for Identity {
    const KIND: [u8; 4] = *b"FPID";

    fn encode(&self, to: &mut Encoder) {
        match to.format {
            ..=5 => to.put(&(self.id, self.secret, Added(&self.rotation))),
            _ => to.put(self),
        }
    }

    fn decode(from: Decoder<'_>) -> Result<Self> {
        match from.format {
            ..=5 => from.take().map(|(id, secret, Added(rotation))| Self { id, secret, rotation }),
            _ => from.take(),
        }
    }
}

impl Identity {
    /// The key of its object.
    pub const KEY: &str = KEY;

    /// Reads the identity, if a node has set the prefix up.
    pub async fn load(store: &Store) -> Result<Option<Self>> {
        store.get(KEY).await?.map(|object| Self::open(KEY, &object.bytes)).transpose()
    }

    /// Has the store's nodes write this release's format. Earlier releases refuse it from then on.
    pub async fn raise_format(store: &Store) -> Result<()> {
        raise_written_format(FORMAT_VERSION);
        Self::change(store, |_| ()).await.map(drop)
    }

    /// Refuses a store whose nodes may be of a release before 0.5, which could not read what this
    /// process writes.
    pub async fn refuse_old_store(store: &Store) -> Result<()> {
        match is_of_older_release(store).await? {
            true => Err(Error::Invalid(
                "nothing was changed, as this cluster's nodes may be of release 0.4 or earlier, and \
                 could not read what this command writes; use the `fencepost` of their release, or \
                 upgrade them first"
                    .into(),
            )),
            false => Ok(()),
        }
    }

    /// Like [`Identity::load`], but it is damage if a prefix with data has none. A new one would
    /// end every token, and part the nodes that run from those that start.
    pub async fn find(store: &Store) -> Result<Option<Self>> {
        if let Some(identity) = Self::load(store).await? {
            return Ok(Some(identity));
        }
        let Some(data) = any_data(store).await? else { return Ok(None) };
        // Another node may have set the prefix up meanwhile.
        let missing = || Error::damaged(KEY, format!("it is missing, though there is {data}"));
        Self::load(store).await?.ok_or_else(missing).map(Some)
    }

    /// Reads the identity, or sets the prefix up. Many nodes may do so at once.
    ///
    /// An identity in a format that this release cannot write is stored anew, so that the commands
    /// of its release refuse the store from now on.
    pub async fn establish(store: &Store) -> Result<Self> {
        if let Some(identity) = Self::find(store).await? {
            return match is_of_older_release(store).await? {
                true => Self::change(store, |_| ()).await,
                false => Ok(identity),
            };
        }
        let random = || store.host().random();
        let fresh = Self {
            id: u128::from(random()) << 64 | u128::from(random()),
            secret: std::array::from_fn(|_| random() as u8),
            rotation: Rotation::default(),
        };
        let fresh = fresh.seal_as(FORMAT_VERSION);
        match store.create(KEY, fresh.clone()).await? {
            Race::Won(_) => Self::open(KEY, &fresh),
            Race::Lost(first) => Self::open(KEY, &first.bytes),
        }
    }

    /// Edits the stored identity, and gives the result. After a lost race, `edit` runs again.
    pub async fn change(store: &Store, edit: impl Fn(&mut Self)) -> Result<Self> {
        loop {
            let found = store.get(KEY).await?.ok_or(Error::damaged(KEY, "it is missing"))?;
            let (mut identity, version) = (Self::open(KEY, &found.bytes)?, found.version);
            edit(&mut identity);
            if let Race::Won(_) = store.replace(KEY, &identity, Condition::Is(version)).await? {
                return Ok(identity);
            }
        }
    }
}

/// The key of any object of a lane or a shard.
pub async fn any_data(store: &Store) -> Result<Option<String>> {
    let (lanes, shards) =
        futures::try_join!(store.list_soon("lanes/"), store.list_soon("shards/"))?;
    // An empty object is some tool's marker of a folder.
    Ok(lanes.into_iter().chain(shards).find(|object| object.size_bytes > 0).map(|it| it.key))
}

/// Whether the identity is in a format older than any that this release writes.
async fn is_of_older_release(store: &Store) -> Result<bool> {
    let Some(object) = store.get(KEY).await? else { return Ok(false) };
    Ok(Envelope::of(KEY, &object.bytes)?.version < WRITTEN_MIN)
}

/// Sees that no later release has written the identity, or the object at `key`.
///
/// [`Error::Invalid`] means that one has. Damage is left for whoever needs the object.
pub async fn check_format(store: &Store, key: &str) -> Result<()> {
    let check = async |key| {
        let Some(object) = store.get(key).await? else { return Ok(()) };
        let Ok(envelope) = Envelope::of(key, &object.bytes) else { return Ok(()) };
        accept_version(key, envelope.version).map_err(|newer| Error::Invalid(newer.to_string()))
    };
    futures::try_join!(check(KEY), check(key)).map(drop)
}
