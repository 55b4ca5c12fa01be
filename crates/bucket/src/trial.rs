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

use crate::{BucketError, Condition, Object, Store};

pub(crate) const PROBE_TEXT: &str = "A node has written this to try the store.\n";
/// A store that checks and then writes, with no lock, loses nearly every race of this size.
const RACERS: u8 = 8;
const RACE_BYTES: usize = 32 << 10;
const ROUND_TIME_MAX: Duration = Duration::from_secs(10);
/// R2 takes one write a second to a key, and throttles the others. They race again after this long.
const ROUND_GAP: Duration = Duration::from_millis(1100);
/// Such a store throttles all in the first round, lets one win the second, and refuses in the third.
const ROUNDS_MAX: usize = 4;
/// No slot, no part of a flush and no part of an upload is larger.
const LARGE_BYTES: usize = 10 << 20;
/// A limit is mostly applied to the request's header, so a thin link need not carry the whole body.
const LARGE_TIME_MAX: Duration = Duration::from_secs(2);
const NO_ANSWER: &str = "no answer";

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
    delete_later(store, keys[usize::from(checksums.is_ok())..].to_vec());
    races.and(checksums)
}

/// Fails only if the store refuses a put as large as those that sales depend on.
pub async fn probe_size(store: &Store) -> Result<()> {
    let key = format!("probes/{:016x}.large", store.host().random());
    let put = store.bucket().put(&key, vec![0; LARGE_BYTES].into(), Condition::Absent);
    if let Ok(Err(BucketError::Denied(why))) = timeout(LARGE_TIME_MAX, put).await {
        return Err(denied(&why));
    }
    delete_later(store, vec![key]);
    Ok(())
}

/// Fails only if the store refuses listings, as it does when puts and gets work one folder too deep.
pub async fn probe_listing(store: &Store) -> Result<()> {
    match timeout(LARGE_TIME_MAX, store.bucket().list("probes/none/")).await {
        Ok(Err(BucketError::Denied(why))) => Err(denied(&why)),
        _ => Ok(()),
    }
}

fn delete_later(store: &Store, keys: Vec<String>) {
    let store = store.clone();
    store.host().clone().detach(async move { drop(store.delete(&keys).await) });
}

/// Whether the bucket has versioning, or once had, and so keeps what is deleted.
pub async fn probe_versions(store: &Store) -> Result<bool> {
    // While versioning is suspended, some servers name no version for a put, but still mark a delete.
    let keys = [format!("probes/{:016x}", store.host().random())];
    store.create(&keys[0], PROBE_TEXT.into()).await?;
    store.delete(&keys).await?;
    store.get(&keys[0]).await?;
    Ok(store.bucket().has_shown_versions())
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

/// Only a refusal that blames the checksum is a pass. Any other failure shows nothing.
async fn try_checksum(store: &Store, key: &str) -> Result<()> {
    let mut cause = NO_ANSWER.to_owned();
    for _ in 0..ROUNDS_MAX {
        match timeout(ROUND_TIME_MAX, store.bucket().keeps_damaged(key, PROBE_TEXT.into())).await {
            Ok(Ok(false)) => return Ok(()),
            // Nothing else uses the key, so an earlier round was kept and its answer was lost.
            Ok(Ok(true) | Err(BucketError::Condition)) => {
                return Err(Error::Invalid(
                    "the object store kept a body that did not match its checksum, so it would \
                     acknowledge commits that were damaged on their way; it may check another \
                     kind, so try AWS_CHECKSUM_ALGORITHM=sha256, and failing that md5"
                        .into(),
                ));
            }
            Ok(Err(BucketError::Denied(why))) => return Err(denied(&why)),
            Ok(Err(failure)) => cause = failure.to_string(),
            Err(_) => break,
        }
        sleep(ROUND_GAP).await;
    }
    Err(undecided("checksums", &cause))
}

async fn run_races(store: &Store, key: &str) -> Result<()> {
    let read = async || store.get(key).await?.ok_or_else(|| unfit("lost an object just written"));
    let creator = race(store, key, Condition::Absent, 0).await?.winner()?;
    let first = read().await?;
    check_holder(&first, creator)?;
    let replacements = race(store, key, Condition::Is(first.version.clone()), RACERS).await?;
    let second = read().await?;
    if replacements.refused == RACERS && second.version == first.version {
        return Err(Error::Invalid(
            "the object store refuses If-Match with the ETag that it has just given, as Spaces and \
             some releases of Ceph's gateway do for an ETag in quotes; upgrade it, or use a store \
             such as S3 or MinIO"
                .into(),
        ));
    }
    check_holder(&second, replacements.winner()?)
}

/// A racer that was told of a failure may have been stored all the same.
fn check_holder(object: &Object, winner: u8) -> Result<()> {
    match object.bytes.first() == Some(&winner) {
        true => Ok(()),
        false => Err(unfit("holds other bytes than those of the conditional put that won")),
    }
}

/// What the racers were told.
#[derive(Default)]
struct Tally {
    /// The byte that fills each winner's body.
    winners: Vec<u8>,
    /// Told that their condition did not hold.
    refused: u8,
    last_failure: Option<BucketError>,
}

impl Tally {
    /// A racer that failed may never have raced, so most of the losers must have been refused.
    fn winner(&self) -> Result<u8> {
        match self.winners[..] {
            [winner] if self.refused >= RACERS / 2 => Ok(winner),
            [] | [_] => {
                let cause = self.last_failure.as_ref().map(BucketError::to_string);
                Err(undecided("conditional puts", cause.as_deref().unwrap_or(NO_ANSWER)))
            }
            _ => {
                let count = self.winners.len();
                Err(unfit(&format!("let {count} racing conditional puts all succeed")))
            }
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
        let mut was_throttled = false;
        for (filler, answer) in answers.unwrap_or_default() {
            was_throttled |= matches!(answer, Err(BucketError::Throttled(_)));
            match &answer {
                Ok(_) => tally.winners.push(filler),
                Err(BucketError::Condition) => tally.refused += 1,
                // These stored nothing, and say nothing of the condition.
                Err(BucketError::Contended | BucketError::Throttled(_)) => racers.push(filler),
                Err(BucketError::Failed(_) | BucketError::Partly { .. }) => {}
                Err(BucketError::Denied(why)) => return Err(denied(why)),
            }
            tally.last_failure = answer.err().or(tally.last_failure);
        }
        let is_open = matches!(tally.winner(), Err(Error::Unavailable(_)));
        if !is_open || racers.is_empty() || round == ROUNDS_MAX {
            break;
        }
        if was_throttled {
            sleep(ROUND_GAP).await;
        }
    }
    Ok(tally)
}

fn undecided(subject: &str, cause: &str) -> Error {
    Error::Unavailable(format!("a trial of {subject} was not decided: {cause}"))
}

fn denied(why: &str) -> Error {
    Error::Invalid(format!("the object store cannot be used: {why}"))
}

fn unfit(fault: &str) -> Error {
    Error::Invalid(format!(
        "the object store {fault}, so it would lose commits; use a store with atomic \
         If-None-Match and If-Match, such as S3 or MinIO"
    ))
}
