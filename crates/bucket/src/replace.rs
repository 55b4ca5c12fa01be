//! Replacing a small object that can return to an earlier value.

use fencepost_core::Result;

use crate::envelope::{Stored, seal_with, written_format};
use crate::{Condition, Race, Store};

impl Store {
    /// Stores a value if `condition` holds, in bytes that no other put has.
    ///
    /// An object's version is a hash of its bytes. If a setting that is changed back got its old
    /// bytes again, a put that was delayed on its way would meet its condition a second time, and
    /// undo the correction. So a nonce follows the value's fields, where readers of every release
    /// ignore it.
    pub async fn replace<T: Stored>(
        &self,
        key: &str,
        value: &T,
        condition: Condition,
    ) -> Result<Race> {
        let nonce = self.host().random().to_le_bytes();
        let format = T::VERSION.unwrap_or_else(written_format);
        self.put(key, seal_with(value, format, &nonce), condition).await
    }
}
