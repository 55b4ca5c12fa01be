//! A commit's rows, which travel beside it from the node that ran its SQL to those that follow it.
//!
//! An attachment only saves work. It is outside the checksum and the digest, is never stored, and may
//! be dropped anywhere. It lies behind the commit's writes, so whatever passes those on passes it on,
//! and whatever rebuilds them drops it. No client's request has a place for one.
//!
//! It starts with a hash of the rest and of the checksum after the commit, which covers both the state
//! before and the writes. So rows that were made for any other commit, or are damaged, are not used.

use std::borrow::Cow;

use xxhash_rust::xxh3::xxh3_128;

use crate::{Changes, Commit, Head, Proposal};

/// Rows are attached to this many commits after a writer has heard that they are wanted.
pub const WANTED_COMMITS: u64 = 1024;
/// A node asks again after this many commits. It needs no timer, so a quiet volume costs nothing.
pub const ASK_GAP_COMMITS: u64 = WANTED_COMMITS / 4;

type Hash = [u8; 16];

impl Proposal {
    /// Attaches the rows of `expected`, the commit that this is to become.
    ///
    /// They are left out if they outweigh it, so that each bound on commits bounds them too.
    pub fn attach_rows(&mut self, expected: &Commit, rows: &[u8]) {
        if let Changes::Inline(writes) = &mut self.changes
            && size_of::<Hash>() + rows.len() <= expected.weight_bytes()
        {
            *writes = writes.with_attachment(&[&hash(&expected.head, rows), rows].concat());
        }
    }
}

impl Commit {
    /// What was attached for this very commit.
    pub fn attached_rows(&self) -> Option<&[u8]> {
        let (found, rows) = self.attachment().split_first_chunk()?;
        (*found == hash(&self.head, rows)).then_some(rows)
    }

    /// Whether anything is attached, which may have been meant for another commit.
    pub fn has_attachment(&self) -> bool {
        !self.attachment().is_empty()
    }

    /// [`Commit::weight_bytes`] with the attachment. No verdict may depend on it.
    pub fn carried_bytes(&self) -> usize {
        self.weight_bytes() + self.attachment().len()
    }

    /// The commit as it is stored.
    pub fn without_attachment(&self) -> Cow<'_, Self> {
        match &self.changes {
            Changes::Inline(writes) if !writes.attachment().is_empty() => {
                let changes = Changes::Inline(writes.with_attachment(&[]));
                Cow::Owned(Self { changes, ..self.clone() })
            }
            _ => Cow::Borrowed(self),
        }
    }

    /// Puts a hash before bytes that were made for this commit, and travel apart from it. It also
    /// covers how the writes lie in their buffer, to which the bytes may refer.
    pub fn seal(&self, bytes: &[u8]) -> Vec<u8> {
        [&self.seal_of(bytes), bytes].concat()
    }

    /// The bytes, if they were [sealed](Self::seal) for this very commit.
    pub fn unseal<'a>(&self, sealed: &'a [u8]) -> Option<&'a [u8]> {
        let (found, bytes) = sealed.split_first_chunk()?;
        (*found == self.seal_of(bytes)).then_some(bytes)
    }

    fn seal_of(&self, bytes: &[u8]) -> Hash {
        let both = [self.write_buffer(), bytes].map(|it| xxh3_128(it).to_le_bytes());
        hash(&self.head, both.as_flattened())
    }

    /// The buffer of the writes that it carries.
    pub fn write_buffer(&self) -> &[u8] {
        if let Changes::Inline(writes) = &self.changes { writes.as_bytes() } else { &[] }
    }

    fn attachment(&self) -> &[u8] {
        if let Changes::Inline(writes) = &self.changes { writes.attachment() } else { &[] }
    }
}

fn hash(after: &Head, rows: &[u8]) -> Hash {
    xxh3_128([after.checksum.0, xxh3_128(rows).to_le_bytes()].as_flattened()).to_le_bytes()
}
