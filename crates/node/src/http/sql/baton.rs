//! Batons as clients see them. They are signed, since one may name a node that this one then dials.
//!
//! A refusal changes a stream's [state](StreamState), and a node that is still starting has no key
//! to sign that. So it puts signs around the signed text, which Base64 does not have. They need no
//! key, as a client could only do itself harm with them. Nothing but [`mark`] and [`state_of`] knows them.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use fencepost_access::Keys;
use fencepost_core::{Error, Result};
use fencepost_outcome::stream::{Aim, Event, Intent, StreamState};
use fencepost_sql::{Baton, Failure};

const SIGNS: [char; 3] = ['~', '?', '!'];

/// Adds to a signed text what it lacks of the stream's state.
fn mark(signed: &str, state: StreamState) -> String {
    let (before, after) = match state {
        StreamState::Refused => ("~", ""),
        StreamState::GivenUp => ("~", "!"),
        StreamState::Spent { is_in_doubt: false, is_given_up: false } => ("~", ""),
        StreamState::Spent { is_in_doubt: false, is_given_up: true } => ("~~", ""),
        StreamState::Spent { is_in_doubt: true, is_given_up: false } => ("?", ""),
        StreamState::Spent { is_in_doubt: true, is_given_up: true } => ("?~", ""),
        _ => ("", ""),
    };
    format!("{before}{signed}{after}")
}

/// The state of a stream whose baton is `text`, in which `signed` is the signed part.
fn state_of(text: &str, signed: Baton) -> StreamState {
    let Some(rest) = text.strip_prefix(['~', '?']) else { return signed.state() };
    match signed {
        Baton::Free(_) if text.ends_with('!') => StreamState::GivenUp,
        Baton::Free(_) => StreamState::Refused,
        Baton::Held { .. } => StreamState::Spent {
            is_in_doubt: text.starts_with('?'),
            is_given_up: rest.starts_with('~'),
        },
    }
}

/// `holder` is the address of the node that holds the stream, if one does.
pub fn seal(keys: &Keys, mut baton: Baton, holder: Option<&str>) -> String {
    let (last, total) = *baton.changes();
    let content =
        postcard::to_stdvec(&(baton, holder, total as i64, last)).expect("a baton is plain data");
    BASE64_URL_SAFE_NO_PAD.encode(keys.seal(content))
}

/// The stream, and the node that holds it. A refusal of its first request may leave no signed text.
pub fn open(keys: &Keys, text: &str) -> Result<(Baton, Option<String>)> {
    let decode = |content| {
        let ((mut baton, holder), rest): ((Baton, _), _) =
            postcard::take_from_bytes(content).ok()?;
        let (total, rest) = postcard::take_from_bytes::<i64>(rest).unwrap_or_default();
        *baton.changes() = (postcard::from_bytes(rest).unwrap_or_default(), total as u64);
        Some((baton, holder))
    };
    let sealed = BASE64_URL_SAFE_NO_PAD.decode(signed_part(text)).unwrap_or_default();
    let opened = if text == mark("", StreamState::Refused) {
        Some(Default::default())
    } else {
        keys.unseal(&sealed).and_then(decode)
    };
    let (baton, holder) = opened.ok_or_else(|| {
        Error::Invalid("the baton is not from this store; start a new stream without one".into())
    })?;
    Ok((baton.with_state(state_of(text, baton)), holder))
}

/// The baton with which a request runs, and from which its refusal goes on.
pub fn on_arrival(keys: &Keys, sent: String, intent: Intent) -> String {
    let Some(state) = unchecked(&sent).map(|signed| state_of(&sent, signed)) else { return sent };
    let next = state.step(Event::Arrived(intent));
    match (next != state).then(|| open(keys, &sent)) {
        Some(Ok((baton, _))) => {
            // The mark alone says that it has failed, so that the last release lets it begin anew.
            let free = baton.with_state(next).with_state(StreamState::Idle);
            mark(&seal(keys, free, None), next)
        }
        _ => sent,
    }
}

/// The baton with which a client goes on after a refusal, if it can, and what it is told.
/// An empty one stands for that of a new stream.
pub fn after_refusal(
    sent: &str,
    mut failure: Failure,
    aim: Aim,
    keys: Option<&Keys>,
) -> (Option<String>, Failure) {
    let is_new = signed_part(sent).is_empty();
    let signed = match unchecked(sent) {
        None if is_new => Baton::default(),
        Some(held @ Baton::Held { .. }) if held.state().is_held_open() => held,
        Some(free @ Baton::Free(_)) if keys.is_none_or(|keys| open(keys, sent).is_ok()) => free,
        // Its stored SQL is gone, or it is of another store. It would fail its stream for ever.
        _ => return (None, failure),
    };
    let (state, is_unknown) =
        (state_of(sent, signed), matches!(failure.error, Error::OutcomeUnknown { .. }));
    if let Some(id) = signed.commit_id().filter(|_| state.is_in_doubt())
        && !is_unknown
        && !failure.is_expired()
    {
        failure = Failure::unknown(id);
    }
    let next = mark(signed_part(sent), state.step(Event::Refused { aim, is_unknown }));
    (Some(next).filter(|next| !next.is_empty()), failure)
}

/// Whether it seems to be of a stream that some node holds. Its signature is not checked.
pub fn seems_held(text: &str) -> bool {
    unchecked(text).is_some_and(|signed| {
        let is_given_up =
            matches!(state_of(text, signed), StreamState::Spent { is_given_up: true, .. });
        matches!(signed, Baton::Held { .. }) && !is_given_up
    })
}

fn unchecked(text: &str) -> Option<Baton> {
    let sealed = BASE64_URL_SAFE_NO_PAD.decode(signed_part(text)).ok()?;
    Some(postcard::take_from_bytes(&sealed).ok()?.0)
}

fn signed_part(text: &str) -> &str {
    text.trim_matches(SIGNS)
}
