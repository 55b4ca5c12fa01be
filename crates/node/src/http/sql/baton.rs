//! Batons as clients see them. They are signed, since one may name a node that this one then dials.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use fencepost_access::Keys;
use fencepost_core::{Error, Result};
use fencepost_outcome::BatonState;
use fencepost_sql::{Baton, Failure, hrana::StreamRequest, start_with_begin};

use super::refusal::Refused;

/// Starts a *spent* baton, which can only roll its transaction back. That takes nothing from anyone
/// but the client, so it needs no key. Base64 has no such sign. Alone, it stands for a new stream's.
const SPENT: char = '~';
/// Starts a spent baton whose transaction may have been saved.
const IN_DOUBT: char = '?';
/// Follows either, if a ROLLBACK was refused. The client has given that transaction up, and may try
/// no second time, so a BEGIN starts the next one. Release 0.5 passes over this sign.
const GIVEN_UP: char = SPENT;
/// Ends the free baton that such a BEGIN gets. Release 0.5 refuses this sign, as it must: it would
/// let a spent baton of that kind commit.
const RENEWED: char = '!';

/// What a refused request was meant to do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Aim {
    /// To leave a new transaction open, with work in it.
    Begin,
    /// Only to give its transaction up.
    RollBack,
    Other,
}

/// `holder` is the address of the node that holds the stream, if one does.
pub fn seal(keys: &Keys, mut baton: Baton, holder: Option<&str>) -> String {
    let (last, total) = *baton.changes();
    let content =
        postcard::to_stdvec(&(baton, holder, total as i64, last)).expect("a baton is plain data");
    BASE64_URL_SAFE_NO_PAD.encode(keys.seal(content))
}

/// The baton with which a client goes on after a refusal, if it can, and what it is told.
pub fn after_refusal(
    sent: String,
    refused: Refused,
    aim: Aim,
    keys: Option<&Keys>,
) -> (Option<String>, Failure) {
    let is_ended = matches!(refused, Refused::Ended(_));
    let (Refused::Ended(mut failure) | Refused::Unended(mut failure)) = refused;
    let begins = aim == Aim::Begin;
    let stays_given_up = is_given_up(&sent) && !begins;
    let sent = String::from(sent.trim_end_matches(RENEWED));
    let bare = sent.trim_start_matches([SPENT, IN_DOUBT]);
    let id = match unchecked(bare) {
        Some(Baton::Held { number, is_open: true, .. }) => number.commit_id(),
        Some(Baton::Free(_)) if keys.is_none_or(|keys| open(keys, &sent).is_ok()) => {
            // Its driver may still believe in the old transaction, and so leave out a BEGIN.
            if stays_given_up {
                return (Some(format!("{SPENT}{bare}{RENEWED}")), failure);
            }
            return (Some(if begins { format!("{SPENT}{bare}") } else { sent }), failure);
        }
        None if bare.is_empty() && (begins || is_spent(&sent)) => {
            return (Some(SPENT.into()), failure);
        }
        // Its stored SQL is gone, or it is of another store. It would fail its stream for ever.
        _ => return (None, failure),
    };
    let is_unknown = matches!(failure.error, Error::OutcomeUnknown { .. });
    let state = state_of(&sent);
    // Drivers roll back after a failed COMMIT, and may raise that error in its place.
    if state == BatonState::InDoubt && !is_unknown && !failure.is_expired() {
        failure = Failure::unknown(id);
    }
    let gives_up = stays_given_up || aim == Aim::RollBack;
    let mut next = String::from_iter(match state.after_refusal(is_unknown, is_ended) {
        BatonState::Live if !gives_up => None,
        BatonState::Live | BatonState::Spent => Some(SPENT),
        BatonState::InDoubt => Some(IN_DOUBT),
    });
    next.extend(gives_up.then_some(GIVEN_UP));
    next.push_str(bare);
    (Some(next), failure)
}

/// The baton with which these requests run. It is the one that was `sent`, unless that is given up
/// and they begin another transaction. A new one keeps that mark, in case they are refused.
pub fn renewed_for(requests: &[StreamRequest], sent: String, keys: &Keys) -> String {
    match (is_given_up(&sent) && start_with_begin(requests)).then(|| open(keys, &sent)) {
        Some(Ok((Baton::Held { settings, .. } | Baton::Free(settings), _))) => {
            format!("{}{RENEWED}", seal(keys, Baton::Free(settings), None))
        }
        _ => sent,
    }
}

/// Whether it seems to be of a stream that some node holds. Its signature is not checked.
pub fn seems_held(text: &str) -> bool {
    matches!(unchecked(text), Some(Baton::Held { .. })) && !is_given_up(text)
}

fn unchecked(text: &str) -> Option<Baton> {
    let sealed = BASE64_URL_SAFE_NO_PAD.decode(unmarked(text)).ok()?;
    Some(postcard::take_from_bytes(&sealed).ok()?.0)
}

fn unmarked(text: &str) -> &str {
    text.trim_matches([SPENT, IN_DOUBT, RENEWED])
}

fn is_given_up(text: &str) -> bool {
    text.chars().nth(1) == Some(GIVEN_UP) || text.ends_with(RENEWED)
}

fn state_of(text: &str) -> BatonState {
    match text.chars().next() {
        Some(SPENT) => BatonState::Spent,
        Some(IN_DOUBT) => BatonState::InDoubt,
        _ => BatonState::Live,
    }
}

pub fn is_spent(text: &str) -> bool {
    state_of(text) != BatonState::Live
}

/// A spent baton gives the one that it was made from, which is fit only to end the transaction.
pub fn open(keys: &Keys, text: &str) -> Result<(Baton, Option<String>)> {
    if text.chars().eq([SPENT]) {
        return Ok(Default::default());
    }
    let sealed = BASE64_URL_SAFE_NO_PAD.decode(unmarked(text)).unwrap_or_default();
    let decode = |content| {
        let ((mut baton, holder), rest): ((Baton, _), _) =
            postcard::take_from_bytes(content).ok()?;
        let (total, rest) = postcard::take_from_bytes::<i64>(rest).unwrap_or_default();
        *baton.changes() = (postcard::from_bytes(rest).unwrap_or_default(), total as u64);
        Some((baton, holder))
    };
    keys.unseal(&sealed).and_then(decode).ok_or_else(|| {
        Error::Invalid("the baton is not from this store; start a new stream without one".into())
    })
}
