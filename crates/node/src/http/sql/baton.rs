//! Batons as clients see them. They are signed, since one may name a node that this one then dials.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use fencepost_core::{Error, Result};
use fencepost_sql::Baton;

use crate::access::Keys;

/// Starts a spent baton. Base64 has no such sign.
const SPENT: char = '~';

/// `holder` is the address of the node that holds the stream, if one does.
pub fn seal(keys: &Keys, mut baton: Baton, holder: Option<&str>) -> String {
    let total_changes = *baton.total_changes();
    let content =
        postcard::to_stdvec(&(baton, holder, total_changes)).expect("a baton is plain data");
    BASE64_URL_SAFE_NO_PAD.encode(keys.seal(content))
}

/// A baton that can only roll the transaction back, if one is open. That takes nothing from anyone
/// but the client, so it needs no key.
pub fn spend(text: &str) -> Option<String> {
    let (baton, _) = postcard::take_from_bytes(&BASE64_URL_SAFE_NO_PAD.decode(text).ok()?).ok()?;
    matches!(baton, Baton::Held { is_open: true, .. }).then(|| format!("{SPENT}{text}"))
}

pub fn is_spent(text: &str) -> bool {
    text.starts_with(SPENT)
}

/// A spent baton gives the one that it was made from, which is fit only to end the transaction.
pub fn open(keys: &Keys, text: &str) -> Result<(Baton, Option<String>)> {
    let text = text.strip_prefix(SPENT).unwrap_or(text);
    let sealed = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
    let decode = |content| {
        let ((mut baton, holder), rest): ((Baton, _), _) =
            postcard::take_from_bytes(content).ok()?;
        *baton.total_changes() = postcard::from_bytes(rest).unwrap_or_default();
        Some((baton, holder))
    };
    keys.unseal(&sealed).and_then(decode).ok_or_else(|| {
        Error::Invalid("the baton is not from this store; start a new stream without one".into())
    })
}
