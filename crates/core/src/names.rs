//! Names that users choose, checked once where they enter.

use std::{borrow::Borrow, fmt, marker::PhantomData, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize};
use smol_str::SmolStr;

use crate::limits::{ID_CHARS_MAX, NAME_CHARS_MAX};
use crate::{Error, Result, Shard};

const RANDOM_ID_CHARS: usize = 22;

macro_rules! checked_text {
    ($(#[$doc:meta])* $name:ident, $check:ident) => {
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
        pub struct $name(SmolStr);

        impl $name {
            /// The text itself.
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl FromStr for $name {
            type Err = Error;

            fn from_str(text: &str) -> Result<Self> {
                $check(text).map(|()| Self(text.into()))
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                from.deserialize_str(Parsing(PhantomData))
            }
        }

        impl Borrow<str> for $name {
            fn borrow(&self) -> &str {
                &self.0
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.0)
            }
        }
    };
}

/// Parses text where it lies, without a copy in between.
struct Parsing<T>(PhantomData<T>);

impl<T: FromStr<Err = Error>> serde::de::Visitor<'_> for Parsing<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string")
    }

    fn visit_str<E: serde::de::Error>(self, text: &str) -> Result<T, E> {
        text.parse().map_err(E::custom)
    }
}

checked_text!(
    /// A volume's name. Case matters.
    VolumeName,
    check_name
);
checked_text!(
    /// What makes a commit that is sent again apply once.
    CommitId,
    check_id
);

impl VolumeName {
    /// All that the name starts with, from the empty text to itself.
    pub fn prefixes(&self) -> impl Iterator<Item = &str> {
        (0..=self.0.len()).map(|end| &self.0[..end])
    }

    /// The shard that holds this volume.
    pub fn shard(&self) -> Shard {
        Shard::of_hash(xxhash_rust::xxh3::xxh3_64(self.0.as_bytes()))
    }
}

impl CommitId {
    /// An id of 22 URL-safe characters that spells out 128 random bits.
    pub fn from_random(bits: u128) -> Self {
        const DIGITS: &[u8] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
        let digit = |place: u32| char::from(DIGITS[(bits >> (6 * place)) as usize % DIGITS.len()]);
        Self((0..RANDOM_ID_CHARS as u32).rev().map(digit).collect())
    }

    /// The id that a node gives to a commit that came without one: `~` and a random id.
    pub fn stand_in(bits: u128) -> Self {
        Self(smol_str::format_smolstr!("~{}", Self::from_random(bits)))
    }

    /// Whether a node chose this id, so that an earlier sending of the commit had another.
    pub fn is_stand_in(&self) -> bool {
        self.0.strip_prefix('~').is_some_and(|random| random.len() == RANDOM_ID_CHARS)
    }
}

/// Refuses a prefix that no name can start with, since it would match nothing for ever.
///
/// # Errors
/// [`Error::Invalid`].
pub fn check_prefix(text: &str) -> Result<()> {
    if text.is_empty() {
        return Ok(());
    }
    check_name(text).map_err(|why| {
        Error::Invalid(format!("a prefix is the start of a name, with no wildcard: {why}"))
    })
}

/// Refuses a list of tables that has only empty names, as an unset variable leaves it. A feed would
/// take that for all tables.
///
/// # Errors
/// [`Error::Invalid`].
pub fn check_tables(names: &[String]) -> Result<()> {
    match !names.is_empty() && names.iter().all(|name| name.trim().is_empty()) {
        true => {
            Err(Error::Invalid("the list of tables names no table; leave it out for all".into()))
        }
        false => Ok(()),
    }
}

fn check_name(text: &str) -> Result<()> {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let starts_well = text.starts_with(|first: char| first.is_ascii_alphanumeric());
    if starts_well && text.len() <= NAME_CHARS_MAX && text.bytes().all(allowed) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "a name is 1 to {NAME_CHARS_MAX} characters of A-Z a-z 0-9 . _ - and starts with a letter \
         or digit; got {:?}",
        text.chars().take(NAME_CHARS_MAX + 1).collect::<String>()
    )))
}

fn check_id(text: &str) -> Result<()> {
    if (1..=ID_CHARS_MAX).contains(&text.chars().count()) {
        return Ok(());
    }
    Err(Error::Invalid(format!("a commit's id is 1 to {ID_CHARS_MAX} characters")))
}
