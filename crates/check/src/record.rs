//! One volume's calls and answers, packed to some tens of bytes each.

use std::ops::Range;

use fencepost_core::{Error, Head, Lsn, Result};
use serde::{Deserialize, Serialize};

use crate::{Answer, Attempt, Audit, Event, Pages, Subscription, Verdict};

/// From before a call was sent until after its answer came.
pub type Span = Range<u64>;

/// What a call that commits nothing claimed.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Claim {
    Head { at: Option<Lsn>, head: Head },
    Pages { at: Option<Lsn>, lsn: Lsn, pages: Pages },
    Confirmed { lsn: Lsn, seen: Pages },
    Fresh(Lsn),
    Turn { durable: Head, provisional: Vec<Head> },
    Failed { at: Option<Lsn>, error: Error },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    Commit(Span, Attempt, Answer),
    Unseen(Span, Option<Lsn>),
    Claim(Span, Claim),
    Feed { subscription: Subscription, complete: bool },
}

/// All that clients sent to one volume and got back. Entries may be added in any order.
///
/// In each call, `at` is the LSN that was asked for, and `None` asks for a fresh head.
#[derive(Clone, Debug, Default)]
pub struct Record {
    packed: Vec<u8>,
}

impl Record {
    /// One sending of a commit. Record every one, a dropped call as [`Answer::Unknown`].
    pub fn commit(&mut self, span: Span, attempt: Attempt, answer: Answer) {
        self.push(&Entry::Commit(span, attempt, answer));
    }

    /// A commit whose id and pages the caller cannot see, as one that SQLite makes. It was saved at
    /// `lsn`, or else its outcome is unknown.
    pub fn unseen(&mut self, span: Span, lsn: Option<Lsn>) {
        self.push(&Entry::Unseen(span, lsn));
    }

    /// A transaction that wrote nothing, and whose reads were confirmed at `lsn`.
    pub fn confirmed(&mut self, span: Span, seen: Pages, lsn: Lsn) {
        self.push(&Entry::Claim(span, Claim::Confirmed { lsn, seen }));
    }

    /// A request for the volume's size and checksum, or its line in a listing. The head's time and
    /// `deleted` are not compared, as not every interface gives them.
    pub fn head(&mut self, span: Span, at: Option<Lsn>, answer: Result<Head>) {
        let claim = match answer {
            Ok(head) => Claim::Head { at, head },
            Err(error) => Claim::Failed { at, error },
        };
        self.push(&Entry::Claim(span, claim));
    }

    /// A read of pages, answered with the snapshot's LSN.
    pub fn read(&mut self, span: Span, at: Option<Lsn>, answer: Result<(Lsn, Pages)>) {
        let claim = match answer {
            Ok((lsn, pages)) => Claim::Pages { at, lsn, pages },
            Err(error) => Claim::Failed { at, error },
        };
        self.push(&Entry::Claim(span, claim));
    }

    /// Any other LSN that is promised to be a fresh head, such as where a feed "from now" starts.
    pub fn fresh(&mut self, span: Span, lsn: Lsn) {
        self.push(&Entry::Claim(span, Claim::Fresh(lsn)));
    }

    /// The start of a turn, with the states that it was shown. It need not have ended in a commit.
    pub fn turn(&mut self, span: Span, durable: Head, provisional: Vec<Head>) {
        self.push(&Entry::Claim(span, Claim::Turn { durable, provisional }));
    }

    /// A subscriber that has stopped. If `complete`, it must have every acknowledged commit.
    pub fn feed(&mut self, subscription: Subscription, complete: bool) {
        self.push(&Entry::Feed { subscription, complete });
    }

    /// Starts to check the record against a history that is passed in commit by commit.
    pub fn audit(&self) -> Audit {
        let mut rest = &self.packed[..];
        Audit::new(std::iter::from_fn(|| {
            (!rest.is_empty()).then(|| {
                let entry;
                (entry, rest) = postcard::take_from_bytes(rest).expect("`push` packed it");
                entry
            })
        }))
    }

    /// Checks the record against the volume's whole history, read after the last call ended.
    pub fn check<'a>(&self, history: impl IntoIterator<Item = Event<'a>>) -> Verdict {
        let mut audit = self.audit();
        history.into_iter().for_each(|event| audit.replay(event));
        audit.finish()
    }

    fn push(&mut self, entry: &Entry) {
        postcard::to_io(entry, &mut self.packed).expect("writing to memory cannot fail");
    }
}
