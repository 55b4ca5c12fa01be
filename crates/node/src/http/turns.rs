//! Turns, which last from the request that takes one to the commit that names it.

use std::{collections::HashMap, fmt, str::FromStr, sync::Arc, time::Duration};

use axum::{Extension, extract::State, response::IntoResponse};
use fencepost_core::{Base, Error, Lsn, PageNo, Proposal, Result, Tenure, Tip};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Answer, request::Params};
use crate::api::{self, Attempt, Caller, Ending};

const HOLD_MS: u64 = 250;
/// A longer hold is refused. Other writers' requests would run out of time behind it.
const HOLD_MS_MAX: u64 = 5000;

/// The attempts that this node has begun, by their tokens' nonces, until their holds are over.
#[derive(Clone, Default)]
pub struct Turns(Arc<Mutex<HashMap<u64, Attempt>>>);

/// What a writer is given for a turn. It has the whole base, so any node can settle its commit.
#[derive(Clone, Copy)]
pub struct Token {
    pub base: Base,
    nonce: u64,
}

pub async fn take(
    Extension(caller): Extension<Caller>,
    State(turns): State<Turns>,
    mut params: Params,
) -> Answer {
    let (volume, pages) = (params.volume()?, params.list::<PageNo>("page")?);
    let hold_ms = params.optional("hold_ms")?.unwrap_or(HOLD_MS);
    let shows_unsaved = params.flag("unsaved")?;
    params.finish()?;
    if !(1..=HOLD_MS_MAX).contains(&hold_ms) {
        return Err(Error::Invalid(format!("`hold_ms` is from 1 to {HOLD_MS_MAX}")).into());
    }
    let (began, hold) = (Instant::now(), Duration::from_millis(hold_ms));
    let attempt = caller.begin(volume, Some(hold), &pages).await?;
    let contents = api::since(began, caller.read_in(&attempt, &pages)).await?;
    if !shows_unsaved {
        // A writer that finds nothing to do just leaves, and would never hear of a loss.
        api::since(began, caller.await_saved(&attempt)).await?;
    }
    // No LSN is given: as a plain `base` it could come to mean another commit after a takeover.
    let headers = [
        ("fencepost-page-count", attempt.page_count().to_string()),
        ("fencepost-turn", turns.keep(attempt, hold).to_string()),
    ];
    Ok((headers, contents.concat()).into_response())
}

impl Turns {
    fn keep(&self, attempt: Attempt, hold: Duration) -> Token {
        let (token, turns) = (Token { base: attempt.base(), nonce: rand::random() }, self.clone());
        self.0.lock().insert(token.nonce, attempt);
        tokio::spawn(async move {
            sleep(hold).await;
            drop(turns.claim(token));
        });
        token
    }

    fn claim(&self, token: Token) -> Option<Attempt> {
        self.0.lock().remove(&token.nonce)
    }

    /// Commits in the turn. If that is over, or on another node, the conflict check alone decides.
    pub async fn commit(&self, caller: &Caller, token: Token, proposal: Proposal) -> Result<Lsn> {
        let Some(attempt) = self.claim(token) else { return caller.commit(proposal).await };
        match caller.commit_in(attempt, proposal, None).await? {
            Ending::Done(lsn) => Ok(lsn),
            Ending::Again(_) => unreachable!("without a retry, a conflict is an error"),
        }
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Tip { tenure: Tenure { moves, epoch }, turn, position } =
            self.base.tip.expect("a turn reads at the tip");
        let (lsn, nonce) = (self.base.lsn.0, self.nonce);
        write!(f, "{lsn:x}-{moves:x}-{epoch:x}-{turn:x}-{position:x}-{nonce:x}")?;
        self.base.checksum.map_or(Ok(()), |checksum| write!(f, ".{checksum}"))
    }
}

impl FromStr for Token {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const WRONG: &str = "give the header Fencepost-Turn as it came";
        let mut halves = text.trim().splitn(2, '.');
        let numbers = halves
            .next()
            .unwrap_or_default()
            .split('-')
            .map(|number| u64::from_str_radix(number, 16).ok());
        let numbers: Vec<_> = numbers.collect::<Option<_>>().ok_or(WRONG)?;
        let [lsn, moves, epoch, turn, position, nonce] = numbers[..] else { return Err(WRONG) };
        let narrow = |number| u32::try_from(number).map_err(|_| WRONG);
        let tenure = Tenure { moves: narrow(moves)?, epoch: narrow(epoch)? };
        let tip = Tip { tenure, turn, position: narrow(position)? };
        let checksum = halves.next().map(str::parse).transpose().map_err(|_| WRONG)?;
        Ok(Self { base: Base { lsn: Lsn(lsn), tip: Some(tip), checksum }, nonce })
    }
}
