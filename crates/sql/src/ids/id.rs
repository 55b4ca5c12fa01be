//! The form of an id: `BASE-NONCE`.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use fencepost_core::{CommitId, Lsn, Receipt};

/// A UUID fits with or without its hyphens. A counter does not, and nor does the rest of a bare UUID
/// that happens to begin with digits.
pub const NONCE_CHARS_LEAST: usize = 32;

/// What a client has passed to `fencepost_id`.
#[derive(Clone, PartialEq, Eq)]
pub struct Id {
    pub text: CommitId,
    pub key: Key,
}

/// Stands for an id, and sorts by its base. Only ids with one base can share a key, and two of
/// those do so once in 10¹⁹ times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub base: Lsn,
    hash: u64,
}

impl Id {
    pub fn parse(text: &str) -> Option<Self> {
        Some(Self { key: Key::of(text)?, text: text.parse().ok()? })
    }

    /// Whether it looks like a padded counter, which two tills would share. A random nonce does so
    /// once in 10¹⁸ times.
    pub fn is_padded(text: &str) -> bool {
        String::from_iter(text.split('-').skip(1)).contains("0000000000000000")
    }

    pub fn spell(base: Lsn, nonce: u128) -> String {
        format!("{base}-{nonce:032x}")
    }
}

impl Key {
    pub const MAX: Self = Self { base: Lsn(u64::MAX), hash: u64::MAX };

    /// `None` for text of another form, such as the ids that releases before 0.5 stored.
    pub fn of(text: &str) -> Option<Self> {
        let (base, _) = text.split_once('-').filter(|(base, nonce)| {
            base.bytes().all(|it| it.is_ascii_digit()) && nonce.chars().count() >= NONCE_CHARS_LEAST
        })?;
        Some(Self::new((Lsn(base.parse().ok()?), Receipt::hash_of(text))))
    }

    /// The same for what a commit or its receipt has.
    pub fn of_stored(text: &str) -> Option<Self> {
        Self::of(text).or_else(|| Receipt::transaction(text).map(Self::new))
    }

    fn new((base, hash): (Lsn, u128)) -> Self {
        // Random, so that no client can search for ids that share a key.
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        Self { base, hash: HASHER.hash_one(hash).min(u64::MAX - 1) }
    }

    pub fn first(base: Lsn) -> Self {
        Self { base, hash: 0 }
    }

    pub fn next(self) -> Self {
        Self { hash: self.hash + 1, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_has_a_base_and_a_long_nonce() {
        let base = |text: &str| Id::parse(text).map(|id| id.key.base.0);
        let uuid = "12345678-9abc-4def-8123-456789abcdef";
        assert_eq!(base(&format!("0-{uuid}")), Some(0));
        assert_eq!(base(&format!("{}-{uuid}", u64::MAX)), Some(u64::MAX));
        assert_eq!(base(&Id::spell(Lsn(17), 1)), Some(17));
        for bare in ["", "1", "7-1", "till-4/17", uuid, &format!("7-{}", u64::MAX)] {
            assert_eq!(base(bare), None, "{bare}");
        }
        for start in ["", "+7", "-7", " 7", "7.0", "undefined", "18446744073709551616"] {
            assert_eq!(base(&format!("{start}-{uuid}")), None, "{start}");
        }
        assert_eq!(base(&format!("7-{uuid}{uuid}")), None);
    }
}
