//! Who may do what. Every key comes from the one secret in the bucket, so nodes need no set-up.

mod gate;
mod grant;
mod keys;
mod marker;
mod tls;

pub use gate::Gate;
pub use grant::{Grant, Scope};
pub use keys::Keys;
pub use marker::{guard, is_guarded};
pub use tls::{Authority, Tls};
