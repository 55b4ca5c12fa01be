//! Who may do what. Every key comes from the secret in the bucket, so nodes need no set-up.

mod gate;
mod grant;
mod keys;
mod marker;
mod news;
mod pass;
mod policy;
mod revoked;
mod rotation;
mod subjects;
#[cfg(test)]
mod tests;
mod tls;

pub use gate::Gate;
pub use grant::{Grant, Scope};
pub use keys::Keys;
pub use marker::{Tokens, guard};
pub use pass::Pass;
pub use revoked::{last_revocation, merge_revoked, revoke, revoke_subject};
pub use rotation::{IDENTITY_LOOK_GAP, await_known, retire, rotate};
pub use subjects::{is_subject_recorded, record_subject};
pub use tls::{Tls, authorities_pem};
