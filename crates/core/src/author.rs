//! Who made a commit.

use std::{str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// Every commit of the author carries the name.
const BYTES_MAX: usize = 64;

/// A token's subject.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Author(Arc<str>);

impl Author {
    /// The name.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Author {
    type Err = Error;

    /// Lowers the letters, so that a revocation cannot miss its tokens by their case.
    fn from_str(text: &str) -> Result<Self> {
        let name = text.trim().to_lowercase();
        if !(1..=BYTES_MAX).contains(&name.len()) || name.contains(char::is_control) {
            let why = format!("a subject has 1 to {BYTES_MAX} bytes, and no control character");
            return Err(Error::Invalid(why));
        }
        Ok(Self(name.into()))
    }
}
