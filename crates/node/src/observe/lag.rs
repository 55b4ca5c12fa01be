//! Compares cursors with fresh heads.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

use fencepost_consumers::{Backlog, Consumers, Standing};
use fencepost_core::{Error, Result, Share, Timestamp};
use fencepost_service::Service;
use futures::StreamExt;

use super::{Behind, Lag, subscribers::Subscribers};

const SUBSCRIBERS_SHOWN_MAX: usize = 10;
/// Each is a series in the metrics.
const CONSUMERS_SHOWN_MAX: usize = 100;

pub async fn of_subscribers(
    service: Arc<dyn Service>,
    subscribers: Subscribers,
    now: Timestamp,
) -> Result<Lag> {
    let (all, mut volumes) = (subscribers.all(), BTreeSet::new());
    all.iter().for_each(|each| volumes.extend(each.cursors.lock().keys().cloned()));
    let mut backlog = Backlog::new(&*service, volumes, now).await?;
    // The cursors are read after the heads, so that a subscriber that keeps up shows no lag.
    let all = all.iter().map(|it| (it.name.clone(), Arc::new(it.cursors.lock().clone().into())));
    let all = Vec::from_iter(all);
    backlog.date(&*service, &all).await;
    let mut measured =
        Vec::from_iter(all.iter().map(|(name, it)| behind(name, &it.unpack(), &backlog)));
    // For that reason, a cursor past a head means nothing here.
    measured.iter_mut().for_each(|each| each.diverged = false);
    measured.sort_by_key(|each| Reverse(each.commits));
    Ok(shorten(measured, SUBSCRIBERS_SHOWN_MAX))
}

pub async fn of_consumers(service: Arc<dyn Service>, consumers: Consumers) -> Result<Lag> {
    // Taken first, as the cursors may move while they are listed.
    let now = consumers.now();
    let (mut rolls, mut measured, mut damage) = (consumers.rolls(), Vec::new(), None);
    while let Some(roll) = rolls.next().await {
        if let Err(error @ Error::Damaged { .. }) = &roll {
            damage = Some(error.to_string());
            continue;
        }
        let roll = roll?;
        let (copy, backlog) =
            (consumers.unconfirmed().await?, Backlog::of(&*service, &roll, now).await?);
        for (name, packed) in roll {
            let standing = packed.unpack_in_turn(Share::ALL).await;
            let behind = behind(&name, &standing, &backlog);
            let diverged = behind.diverged || standing.is_unconfirmed(copy);
            measured.push(Behind { diverged, ..behind });
        }
    }
    // One that has stopped in a quiet volume is few commits behind.
    measured.sort_by_key(|each| Reverse((each.diverged, each.seconds, each.commits)));
    Ok(Lag { error: damage, ..shorten(measured, CONSUMERS_SHOWN_MAX) })
}

fn behind(name: &str, standing: &Standing, backlog: &Backlog) -> Behind {
    let cursors = backlog.cursors(standing);
    let lags = cursors.clone().map(|(volume, after)| (backlog.commits(volume, after), volume));
    let seconds = cursors.clone().map(|(volume, after)| backlog.seconds(volume, after));
    Behind {
        name: name.into(),
        volumes: cursors.clone().count(),
        commits: lags.clone().map(|(lag, _)| lag).sum(),
        seconds: seconds.max().unwrap_or(0),
        diverged: cursors.clone().any(|(volume, after)| after > backlog.head(volume)),
        worst_volume: lags.max().filter(|(lag, _)| *lag > 0).map(|(_, volume)| volume.clone()),
    }
}

fn shorten(mut furthest: Vec<Behind>, shown_max: usize) -> Lag {
    let count = furthest.len();
    furthest.truncate(shown_max);
    Lag { count, furthest, ..Lag::default() }
}
