//! What several buckets together say of one batch.
//!
//! [`overlap`](crate::overlap) decides for each bucket by itself, and these functions combine its
//! results. [The crate's introduction](crate) has the reasons. With one bucket they all come down to
//! that bucket's word. The model check calls them too.

use crate::overlap::Standing;

/// How many of so many buckets make a majority. Any two majorities have a bucket in common.
pub fn majority(buckets: usize) -> usize {
    buckets / 2 + 1
}

/// What one bucket has shown of a batch. Only a bucket that still had its identity afterwards shows
/// anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Finding {
    /// It has not answered.
    #[default]
    Unknown,
    /// No slot held the batch when it was read, but one may come to.
    Lacking,
    /// No slot holds the batch, and none ever will.
    ShutOut,
    /// A slot holds the batch.
    Held,
}

impl Finding {
    /// `is_read` says that the bucket has answered for every slot that could hold the batch.
    pub fn of(standing: Standing, is_read: bool) -> Self {
        match standing {
            Standing::HeldBy(_) => Self::Held,
            Standing::ShutOut => Self::ShutOut,
            Standing::Open if is_read => Self::Lacking,
            Standing::Open => Self::Unknown,
        }
    }
}

/// What a walk does at a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The batch is part of the log.
    Keep,
    /// The walk ends before this batch.
    End,
    /// It takes more answers, or more fences, to tell.
    Undecided,
}

/// For a successor, whose claim makes its verdicts true.
///
/// It keeps a batch that any bucket holds, since a bucket that it has not heard may hold it too.
/// It ends the epoch only where the old sequencer can never have a majority.
pub fn for_successor(findings: &[Finding]) -> Verdict {
    if findings.contains(&Finding::Held) {
        Verdict::Keep
    } else if most(findings, |finding| finding == Finding::ShutOut) {
        Verdict::End
    } else {
        Verdict::Undecided
    }
}

/// For anybody else who reads an open epoch.
///
/// A reader keeps only what every successor would keep, or a backup could have a commit that never
/// happened. It stops only at a batch that cannot have been acknowledged when it began to read.
pub fn for_reader(findings: &[Finding], is_called_durable: bool) -> Verdict {
    if is_safe(findings, is_called_durable) {
        Verdict::Keep
    } else if most(findings, |finding| matches!(finding, Finding::Lacking | Finding::ShutOut)) {
        Verdict::End
    } else {
        Verdict::Undecided
    }
}

/// Whether a batch has been found, and is known to have reached a majority. A later slot says so if
/// it *calls the batch durable*. A successor copies each other batch that it keeps to the main bucket.
pub fn is_safe(findings: &[Finding], is_called_durable: bool) -> bool {
    most(findings, |finding| finding == Finding::Held)
        || (is_called_durable && findings.contains(&Finding::Held))
}

fn most(findings: &[Finding], counts: impl Fn(Finding) -> bool) -> bool {
    findings.iter().filter(|finding| counts(**finding)).count() >= majority(findings.len())
}
