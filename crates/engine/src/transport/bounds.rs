//! The limits on what a peer sends.
//!
//! A peer knows the store's secret, so these guard against a faulty one. A length is checked before
//! decoding, which bounds every string and list at once. Fields that would do harm within that
//! length are checked right after. No sound node passes a limit, as its faces refuse such requests.

use std::time::Duration;

use fencepost_core::limits::NAME_PART_BYTES_MAX;
use fencepost_sequencer::{LISTED_MAX, Question, Request};
use fencepost_service::FRAME_BYTES_MAX;
use serde::de::DeserializeOwned;

use super::{Call, FromLane, Hello, Opening, ToLane, decode};

/// No node asks for a turn that outlasts its silence by nearly this much.
const LAPSE_MAX: Duration = Duration::from_secs(600);

/// A message that a peer sends unasked.
pub trait Bounded: DeserializeOwned {
    /// Its greatest encoded length.
    const BYTES_MAX: usize;

    fn is_within_limits(&self) -> bool {
        true
    }
}

/// One message from bytes, if it is well formed and within its limits.
pub fn take<T: Bounded>(bytes: &[u8]) -> Option<T> {
    (bytes.len() <= T::BYTES_MAX).then(|| decode(bytes))?.filter(T::is_within_limits)
}

impl Bounded for Hello {
    /// An address, and in a tunnel's opening another.
    const BYTES_MAX: usize = 4 << 10;
}

impl Bounded for Opening {
    const BYTES_MAX: usize = Hello::BYTES_MAX;
}

impl Bounded for Call {
    /// Some hundred page numbers, or keys of objects.
    const BYTES_MAX: usize = 256 << 10;
}

impl Bounded for ToLane {
    /// A proposal that reads every second page of a full volume, and writes the others.
    const BYTES_MAX: usize = 64 << 20;

    fn is_within_limits(&self) -> bool {
        match self {
            Self::Request(Request::Ask(_, Question::List { prefix, after, .. })) => {
                prefix.len().max(after.len()) <= NAME_PART_BYTES_MAX
            }
            Self::Request(Request::Ask(_, Question::News { prefix, .. })) => {
                prefix.len() <= NAME_PART_BYTES_MAX
            }
            Self::Request(Request::Ask(_, Question::Heads(shard, volumes))) => {
                volumes.len() <= LISTED_MAX && volumes.iter().all(|name| name.shard() == *shard)
            }
            Self::Request(Request::Ask(
                _,
                Question::Turn(.., terms) | Question::ReservedTurn(_, terms),
            )) => terms.lapse <= LAPSE_MAX,
            _ => true,
        }
    }
}

impl Bounded for FromLane {
    /// A grant has all of a volume's queued commits, which may take 96 MiB.
    const BYTES_MAX: usize = FRAME_BYTES_MAX - (1 << 20);
}

#[cfg(test)]
mod tests {
    use fencepost_core::{Lsn, PageSet, VolumeName, limits::PAGES_MAX};

    use super::*;
    use crate::transport::encode;

    fn passes(question: Question) -> bool {
        take::<ToLane>(&encode(&ToLane::Request(Request::Ask(1, question)))).is_some()
    }

    #[test]
    fn what_a_sound_node_asks_passes_and_no_more() {
        let shop: VolumeName = "shop".parse().unwrap();
        let turn = |end: u32, lapse| {
            let terms = fencepost_sequencer::TurnTerms {
                id: 1,
                lapse,
                run: Default::default(),
                excerpt: None,
            };
            Question::Turn(shop.clone(), PageSet::from_iter((0..end).step_by(2)), terms)
        };
        assert!(passes(turn(PAGES_MAX, LAPSE_MAX)));
        assert!(!passes(turn(8 * PAGES_MAX, LAPSE_MAX)));
        assert!(!passes(turn(1, Duration::MAX)));
        let list = |bytes| {
            let (prefix, after) = (String::new(), "a".repeat(bytes));
            Question::List { shard: shop.shard(), prefix, after, limit: 1, deleted: false }
        };
        assert!(passes(list(NAME_PART_BYTES_MAX)) && !passes(list(NAME_PART_BYTES_MAX + 1)));
        let pages = |count| encode(&Call::Pages(shop.clone(), Lsn(1), vec![PAGES_MAX; count]));
        assert!(take::<Call>(&pages(512)).is_some() && take::<Call>(&pages(1 << 20)).is_none());
    }
}
