//! Compares cursors with fresh heads.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

use fencepost_consumers::{Backlog, Consumers, Cursors, Roll};
use fencepost_core::{Result, Timestamp};
use fencepost_service::Service;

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
    let backlog = Backlog::new(&*service, volumes, now).await?;
    // The cursors are read after the heads, so that a subscriber that keeps up shows no lag.
    let all = all.iter().map(|each| (each.name.clone(), Arc::new(each.cursors.lock().clone())));
    let mut measured = measure(&*service, backlog, all.collect()).await;
    // For that reason, a cursor past a head means nothing here.
    measured.iter_mut().for_each(|each| each.diverged = false);
    measured.sort_by_key(|each| Reverse(each.commits));
    Ok(shorten(measured, SUBSCRIBERS_SHOWN_MAX))
}

pub async fn of_consumers(service: Arc<dyn Service>, consumers: Consumers) -> Result<Lag> {
    // Taken first, as the cursors may move while they are listed.
    let now = consumers.now();
    let all = consumers.list().await?;
    let volumes = all.iter().flat_map(|(_, cursors)| cursors.keys().cloned()).collect();
    let backlog = Backlog::new(&*service, volumes, now).await?;
    let mut measured = measure(&*service, backlog, all).await;
    // One that has stopped in a quiet volume is few commits behind.
    measured.sort_by_key(|each| Reverse((each.diverged, each.seconds, each.commits)));
    Ok(shorten(measured, CONSUMERS_SHOWN_MAX))
}

async fn measure(service: &dyn Service, mut backlog: Backlog, all: Roll) -> Vec<Behind> {
    let cursors = Vec::from_iter(all.iter().map(|(_, cursors)| &**cursors));
    backlog.date(service, &cursors).await;
    all.iter().map(|(name, cursors)| behind(name, cursors, &backlog)).collect()
}

fn behind(name: &str, cursors: &Cursors, backlog: &Backlog) -> Behind {
    let lags = cursors.iter().map(|(volume, &after)| (backlog.commits(volume, after), volume));
    let seconds = cursors.iter().map(|(volume, &after)| backlog.seconds(volume, after));
    Behind {
        name: name.into(),
        volumes: cursors.len(),
        commits: lags.clone().map(|(lag, _)| lag).sum(),
        seconds: seconds.max().unwrap_or(0),
        diverged: cursors.iter().any(|(volume, &after)| after > backlog.head(volume)),
        worst_volume: lags.max().filter(|(lag, _)| *lag > 0).map(|(_, volume)| volume.clone()),
    }
}

fn shorten(mut furthest: Vec<Behind>, shown_max: usize) -> Lag {
    let count = furthest.len();
    furthest.truncate(shown_max);
    Lag { count, furthest, error: None }
}
