//! Tries the store before a node trusts it with commits.
//!
//! The trial runs from one node against one endpoint, for a moment. So it catches a store that
//! ignores conditions or checksums, or checks conditions without a lock. It cannot catch one that is
//! inconsistent only between regions or gateways. A smaller probe goes on while a lane runs.

use std::time::Duration;

use bytes::Bytes;
use fencepost_core::{Error, Result};
use futures::future::{join, join_all};
use tokio::time::{sleep, timeout};

use crate::{BucketError, Condition, Store};

pub(crate) const PROBE_TEXT: &str = "A node has written this to try the store.\n";
/// A store that checks and then writes, with no lock, loses nearly every race of this size.
const RACERS: u8 = 8;
const RACE_BYTES: usize = 32 << 10;
const ROUND_TIME_MAX: Duration = Duration::from_secs(10);
/// R2 takes one write a second to a key, and throttles the others. They race again after this long.
const ROUND_GAP: Duration = Duration::from_millis(1100);
/// Such a store throttles all in the first round, lets one win the second, and refuses in the third.
const ROUNDS_MAX: usize = 4;

/// Races creates for one key, then replacements of one version, and demands one winner each time.
/// It also sends a body that does not match its checksum, and demands a refusal.
/// It then deletes its keys in the background, so a store that refuses deletes is reported at once.
///
/// [`Error::Invalid`] means that the store is unfit, or refuses this node's settings. Any other
/// error is worth a retry.
pub async fn prove_conditions(store: &Store) -> Result<()> {
    let key = format!("probes/{:016x}", store.host().random());
    let keys = [format!("{key}.damaged"), key];
    let (checksums, races) = join(try_checksum(store, &keys[0]), run_races(store, &keys[1])).await;
    // A body that was refused has left nothing to delete.
    let stored = keys[usize::from(checksums.is_ok())..].to_vec();
    let store = store.clone();
    store.host().clone().detach(async move { drop(store.delete(&stored).await) });
    races.and(checksums)
}

/// Fails only if the store takes puts whose conditions do not hold. `key` stays, for the next call.
pub async fn probe_conditions(store: &Store, key: &str) -> Result<()> {
    for condition in [Condition::Absent, Condition::Is(format!("\"{:032x}\"", 0))] {
        let put = || store.bucket().put(key, PROBE_TEXT.into(), condition.clone());
        // The first may have found the key missing. After it, the key exists.
        if put().await.is_ok() && put().await.is_ok() {
            return Err(Error::Unavailable(
                "the object store now takes puts whose If-None-Match or If-Match does not hold, so \
                 it could lose commits; look for failed drives or servers, or a new proxy"
                    .into(),
            ));
        }
    }
    Ok(())
}

/// Stores refuse a wrong checksum in many ways, so any failure but throttling is a pass.
async fn try_checksum(store: &Store, key: &str) -> Result<()> {
    for _ in 0..ROUNDS_MAX {
        match timeout(ROUND_TIME_MAX, store.bucket().put_damaged(key, PROBE_TEXT.into())).await {
            Ok(Ok(_)) => {
                return Err(Error::Invalid(
                    "the object store kept a body that did not match its checksum, so it would \
                     acknowledge commits that were damaged on their way; if it lacks CRC-64/NVME, \
                     set AWS_CHECKSUM_ALGORITHM=sha256"
                        .into(),
                ));
            }
            Ok(Err(BucketError::Throttled(_))) => sleep(ROUND_GAP).await,
            Ok(Err(_)) => return Ok(()),
            Err(_) => break,
        }
    }
    Err(Error::Unavailable("a trial of checksums was not decided".into()))
}

async fn run_races(store: &Store, key: &str) -> Result<()> {
    let version = async || {
        let object = store.get(key).await?.ok_or_else(|| unfit("lost an object just written"))?;
        Ok::<_, Error>(object.version)
    };
    race(store, key, Condition::Absent, 0).await?.verdict()?;
    let first = version().await?;
    let replacements = race(store, key, Condition::Is(first.clone()), RACERS).await?;
    if replacements.refused == RACERS && version().await? == first {
        return Err(Error::Invalid(
            "the object store refuses If-Match with the ETag that it has just given, as Spaces and \
             some releases of Ceph's gateway do for an ETag in quotes; upgrade it, or use a store \
             such as S3 or MinIO"
                .into(),
        ));
    }
    replacements.verdict()
}

/// What the racers were told.
#[derive(Default)]
struct Tally {
    won: u8,
    /// Told that their condition did not hold.
    refused: u8,
    /// Told that another put of the key was under way.
    contended: u8,
    last_failure: Option<BucketError>,
}

impl Tally {
    fn verdict(&self) -> Result<()> {
        match self.won {
            1 if self.refused + self.contended > 0 => Ok(()),
            0 | 1 => {
                let cause =
                    self.last_failure.as_ref().map_or("no answer".into(), |e| e.to_string());
                Err(Error::Unavailable(format!(
                    "a trial of conditional puts was not decided: {cause}"
                )))
            }
            winners => Err(unfit(&format!("let {winners} racing conditional puts all succeed"))),
        }
    }
}

async fn race(store: &Store, key: &str, condition: Condition, first_filler: u8) -> Result<Tally> {
    let put = async |filler| {
        let body = Bytes::from(vec![filler; RACE_BYTES]);
        (filler, store.bucket().put(key, body, condition.clone()).await)
    };
    let mut tally = Tally::default();
    let mut racers = Vec::from_iter(first_filler..first_filler + RACERS);
    for round in 1..=ROUNDS_MAX {
        let answers = timeout(ROUND_TIME_MAX, join_all(racers.drain(..).map(put))).await;
        for (filler, answer) in answers.unwrap_or_default() {
            match &answer {
                Ok(_) => tally.won += 1,
                Err(BucketError::Condition) => tally.refused += 1,
                Err(BucketError::Contended) => tally.contended += 1,
                Err(BucketError::Throttled(_)) => racers.push(filler),
                Err(BucketError::Failed(_)) => {}
                Err(BucketError::Denied(why)) => {
                    return Err(Error::Invalid(format!("the object store cannot be used: {why}")));
                }
            }
            tally.last_failure = answer.err().or(tally.last_failure);
        }
        let is_open = matches!(tally.verdict(), Err(Error::Unavailable(_)));
        if !is_open || racers.is_empty() || round == ROUNDS_MAX {
            break;
        }
        sleep(ROUND_GAP).await;
    }
    Ok(tally)
}

fn unfit(fault: &str) -> Error {
    Error::Invalid(format!(
        "the object store {fault}, so it would lose commits; use a store with atomic \
         If-None-Match and If-Match, such as S3 or MinIO"
    ))
}
