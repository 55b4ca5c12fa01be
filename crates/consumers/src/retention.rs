//! How long history is kept, and so what compaction may drop.

use std::collections::{BTreeMap, BTreeSet};

use fencepost_bucket::Store;
use fencepost_bucket::envelope::{Decoder, Encoder};
use fencepost_core::{Error, Head, Lsn, Result, Share, Timestamp, VolumeName};
use fencepost_history::{Horizon, Period, Periods};
use fencepost_wire::encoding::Added;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};

use crate::{
    Consumers, Cursors,
    cell::{Cell, Stamped, Value},
    expiry::cancel_passes,
};

const KEY: &str = "retention";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Retention(Period, BTreeMap<String, Period>, Erased);

/// For each volume, the state before which its history is to go.
pub type Erased = BTreeMap<VolumeName, Head>;

impl Value for Retention {
    const KIND: [u8; 4] = *b"FPRE";

    fn encode(stamped: &Stamped<Self>, to: &mut Encoder) {
        let Stamped { value: Self(usual, by_prefix, erased), stamp } = stamped;
        match to.format {
            ..=5 => to.put(&(usual, by_prefix, stamp, Added(erased))),
            _ => to.put(stamped),
        }
    }

    fn decode(from: Decoder<'_>) -> Result<Stamped<Self>> {
        match from.format {
            ..=4 => from.take().map(|(usual, stamp)| Stamped {
                value: Self(usual, BTreeMap::new(), Erased::new()),
                stamp,
            }),
            5 => from.take().map(|(usual, by_prefix, stamp, Added(erased))| Stamped {
                value: Self(usual, by_prefix, erased),
                stamp,
            }),
            _ => from.take(),
        }
    }
}

/// How long history is kept.
pub async fn retention(store: &Store) -> Result<Periods> {
    let Retention(usual, by_prefix, erased) = Cell::read(store, KEY.into()).await?.into_value();
    Ok(Periods { usual, by_prefix, erased })
}

/// Sets the usual period, and stops every pass that has not been decided yet. Gives all periods.
///
/// Only `None` mends a damaged setting, since that may have kept some prefix for longer.
pub async fn set_retention(store: &Store, keep: Period) -> Result<Periods> {
    match Cell::<Retention>::read(store, KEY.into()).await {
        Err(Error::Damaged { .. }) if keep.is_none() => {
            Cell::mend(store, KEY, Retention::default()).await?
        }
        cell => cell?.update(|retention| retention.0 = keep).await?,
    }
    cancel_passes(store).await?;
    retention(store).await
}

/// The same for the volumes with a prefix. With `None`, the prefix no longer has a period of its own.
pub async fn set_prefix_retention(
    store: &Store,
    prefix: &str,
    keep: Option<Period>,
) -> Result<Periods> {
    let set = |Retention(_, by_prefix, _): &mut Retention| match keep {
        Some(keep) => _ = by_prefix.insert(prefix.into(), keep),
        None => _ = by_prefix.remove(prefix),
    };
    Cell::read(store, KEY.into()).await?.update(set).await?;
    cancel_passes(store).await?;
    retention(store).await
}

/// Has the nodes drop the history before these states, as far as named consumers have handled it.
pub async fn begin_erasing(store: &Store, states: &Erased) -> Result<()> {
    let raise = |Retention(.., erased): &mut Retention| {
        for (volume, state) in states {
            if erased
                .get(volume)
                .is_none_or(|known| (known.time, known.lsn) < (state.time, state.lsn))
            {
                erased.insert(volume.clone(), *state);
            }
        }
    };
    Cell::read(store, KEY.into()).await?.update(raise).await
}

/// Takes that back, so that the nodes need not look for it any more.
pub async fn end_erasing(store: &Store, states: &Erased) -> Result<()> {
    let remove = |Retention(.., erased): &mut Retention| {
        erased.retain(|volume, state| states.get(volume) != Some(state));
    };
    Cell::read(store, KEY.into()).await?.update(remove).await
}

/// What may expire now: commits older than the retention that every named consumer has handled.
///
/// If any consumer cannot be read this fails, and the caller must let nothing expire.
pub async fn horizon(consumers: &Consumers) -> Result<Horizon> {
    horizon_in(consumers, Share::ALL).await
}

/// The same, but it is right only for the volumes of these shards.
pub(crate) async fn horizon_in(consumers: &Consumers, shards: Share) -> Result<Horizon> {
    let store = consumers.store();
    let (periods, now) = (retention(store).await?, store.host().now());
    let Some(keep) = periods.shortest() else { return Ok(Horizon::default()) };
    let mut horizon = Horizon { keep, periods, now, ..Horizon::default() };
    let keep_us = u64::try_from(keep.as_micros()).unwrap_or(u64::MAX);
    horizon.before = Some(Timestamp(now.0.saturating_sub(keep_us)));
    (horizon.keep_after, horizon.keep_whole) = held_by(consumers, shards).await?;
    Ok(horizon)
}

/// The lowest position in each volume that has a cursor, and the prefixes that consumers follow.
async fn held_by(consumers: &Consumers, shards: Share) -> Result<(Cursors, BTreeSet<String>)> {
    let mut followers = BTreeMap::<String, usize>::new();
    // With each lowest cursor, how many of the volume's followers have a cursor in it.
    let mut volumes = BTreeMap::<VolumeName, (Lsn, usize)>::new();
    let mut rolls = consumers.rolls();
    while let Some(roll) = rolls.try_next().await? {
        for (_, packed) in roll {
            let standing = packed.unpack_in_turn(shards).await;
            for (volume, &cursor) in &standing.cursors {
                let (lowest, saved) = volumes.entry(volume.clone()).or_insert((cursor, 0));
                *lowest = cursor.min(*lowest);
                *saved += usize::from(standing.has_prefix_of(volume));
            }
            // None of one consumer's prefixes starts with another, so it counts once for a volume.
            standing.prefixes.into_iter().for_each(|it| *followers.entry(it).or_default() += 1);
        }
    }
    let positions = volumes.into_iter().map(|(volume, (lowest, saved))| {
        let all: usize = volume.prefixes().filter_map(|prefix| followers.get(prefix)).sum();
        (volume, if saved < all { Lsn::EMPTY } else { lowest })
    });
    Ok((positions.collect(), followers.into_keys().collect()))
}
