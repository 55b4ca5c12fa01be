//! The tables that a sink takes. No I/O.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Selection {
    /// But for SQLite's own, which a feed gives only by name.
    All,
    /// In small letters.
    Only(BTreeSet<String>),
}

impl Selection {
    /// As a feed reads `--table`: without any name, all of them.
    pub fn named(tables: &[String]) -> Self {
        let names = tables.iter().filter(|name| !name.is_empty());
        let names = BTreeSet::from_iter(names.map(|name| name.to_ascii_lowercase()));
        if names.is_empty() { Self::All } else { Self::Only(names) }
    }

    pub fn has(&self, table: &str) -> bool {
        match self {
            Self::All => !table.to_ascii_lowercase().starts_with("sqlite_"),
            Self::Only(names) => names.iter().any(|name| name.eq_ignore_ascii_case(table)),
        }
    }

    pub fn covers(&self, other: &Self) -> bool {
        self.shared_with(other) == *other
    }

    pub fn shared_with(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::All, Self::All) => Self::All,
            (Self::Only(names), rest) | (rest, Self::Only(names)) => {
                Self::Only(names.iter().filter(|it| rest.has(it)).cloned().collect())
            }
        }
    }
}
