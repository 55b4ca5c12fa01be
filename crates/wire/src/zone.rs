//! Which nodes may fail together.

use std::{fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};

/// That of a DNS label, and of a label's value in Kubernetes.
const NAME_BYTES_MAX: usize = 63;

/// The zone that a node names, if it names any. It affects speed and cost alone.
///
/// A node without one is neither near to another nor apart from it, so no preference applies to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Zone(Option<Arc<str>>);

impl Zone {
    /// In lower case.
    pub fn name(&self) -> Option<&str> {
        self.0.as_deref()
    }

    /// Whether both are named, and the same.
    pub fn is_shared_with(&self, other: &Self) -> bool {
        self.0.is_some() && self == other
    }

    /// Whether both are named, and differ.
    pub fn is_apart_from(&self, other: &Self) -> bool {
        self.0.is_some() && other.0.is_some() && self != other
    }
}

/// An empty text names no zone, as when a template has no value for it.
impl FromStr for Zone {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let name = text.trim().to_ascii_lowercase();
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_./:".contains(&byte);
        if name.len() > NAME_BYTES_MAX || !name.bytes().all(is_allowed) {
            return Err(format!(
                "a zone's name has up to {NAME_BYTES_MAX} letters, digits and any of - _ . / :, \
                 such as eu-west-1a"
            ));
        }
        Ok(Self((!name.is_empty()).then(|| name.into())))
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name().unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn zone(text: &str) -> Zone {
        text.parse().unwrap()
    }

    #[test]
    fn a_name_is_read_as_people_type_it() {
        assert_eq!(zone(" EU-West-1a\n").name(), Some("eu-west-1a"));
        assert_eq!(zone(""), Zone::default());
        for bad in ["a,b", "$(ZONE)", "zone a", &"z".repeat(64)] {
            assert!(bad.parse::<Zone>().is_err(), "{bad}");
        }
    }

    #[test]
    fn a_node_without_a_zone_is_neither_near_nor_apart() {
        let pairs = [("a", "a"), ("a", "b"), ("a", ""), ("", "")].map(|(a, b)| (zone(a), zone(b)));
        let relations = pairs.map(|(a, b)| (a.is_shared_with(&b), a.is_apart_from(&b)));
        assert_eq!(relations, [(true, false), (false, true), (false, false), (false, false)]);
    }
}
