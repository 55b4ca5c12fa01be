//! Who may do what. Every key comes from the one secret in the bucket, so nodes need no set-up.

mod gate;
mod grant;
mod keys;
mod marker;
mod pass;
mod policy;
mod revoked;
mod tls;

pub use gate::Gate;
pub use grant::{Grant, Scope};
pub use keys::Keys;
pub use marker::{Tokens, guard};
pub(crate) use pass::Pass;
pub use revoked::{merge_revoked, revoke};
pub use tls::{Authority, Tls};
