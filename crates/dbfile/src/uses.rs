//! What an index does with a row's values, as far as builds of SQLite may differ on it.
//!
//! There is one rule for conversions between text and reals. A shared index converts only a value
//! that stands whole in the row, as a column or as a member of a JSON document. So a till can find
//! that value, and [ask its SQLite](crate::conversion) whether it converts it as the nodes do.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::expression::Kind;

/// Where a value comes from.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Column(Arc<str>),
    /// By the last key of its path, in lower case. An empty one stands for any place in a document.
    Member(Arc<str>),
    /// The same, with all that the member holds if it is an array or an object.
    Within(Arc<str>),
    /// A function has cut or joined it, so that no row shows it.
    Made,
}

/// What becomes of a value.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Use {
    /// Nothing, but a generated column brings its own uses.
    Take,
    /// A text is read as a number.
    Read,
    /// The same, but only if that is all of it, as for a column's affinity.
    Coerce,
    /// A text is read as a number, but only to tell whether that is 0.
    Test,
    /// A real is printed as a text.
    Print,
    /// A real goes into a sum or the like, which is printed.
    Compute,
    /// So does any number, with a constant that is a real.
    Scale,
    /// It is a JSON document.
    Parse,
    /// A member is taken from its document, which reads it if it is a number.
    Extract,
    /// By `substr`.
    Cut,
}

pub type Uses = BTreeSet<(Use, Source)>;

impl Use {
    /// Whether a column with that affinity can hold a value on which builds differ in this use.
    pub fn may_differ_in(self, column: Kind) -> bool {
        match (self, column) {
            (Self::Scale, _) => true,
            (Self::Take, _) | (_, Kind::Integer) | (Self::Print | Self::Compute, Kind::Text) => {
                false
            }
            // Its own affinity has made a number of any such text.
            (Self::Coerce, Kind::Number) => false,
            _ => true,
        }
    }
}

impl Source {
    /// The member at a [plain path](crate::expression::is_plain_path).
    pub fn member(path: &str) -> Self {
        Self::Member(last_key(path))
    }

    /// All that is at such a path, or below it.
    pub fn within(path: &str) -> Self {
        Self::Within(last_key(path))
    }
}

fn last_key(path: &str) -> Arc<str> {
    let key = path.trim_end_matches('"').rsplit(['.', '"', ']', '$']).next();
    key.unwrap_or_default().to_ascii_lowercase().into()
}
