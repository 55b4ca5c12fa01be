//! Lets a quick transaction run on the tip without a turn.
//!
//! A turn lasts a round trip, and on busy machines much longer. A page that a quarter of a hot
//! volume's transactions read would be held most of the time, and each slow holder would stall the
//! rest. A *peek* shows the tip and holds nothing. That leaves only a round trip in which to meet a
//! rival, and if one comes, the refusal brings the next peek. Turns remain for transactions that are
//! slow or keep losing, and for pages that all want.

use std::sync::Arc;

use fencepost_core::{Head, PageSet, Result};
use fencepost_sequencer::{Answer, Excerpt, Grant, Question};

use super::{Edge, view::View};
use crate::replicas::Replica;

/// A transaction that has lost after this many peeks takes a turn.
const PEEKS_MAX: u32 = 6;
/// The transactions of one node that may peek at a volume at once. More would beat each other,
/// whereas one turn runs them all.
const PEEKERS_MAX: usize = 4;

/// Counts a volume's peekers, by its clones.
#[derive(Clone, Default)]
pub struct Peekers(Arc<()>);

/// One transaction's peeks.
#[derive(Default)]
pub struct Peeks {
    count: u32,
    counted_as: Option<Peekers>,
}

impl Peeks {
    /// The state to peek from, if the transaction should peek at `pages` before its next attempt.
    pub fn next_from(&self, edge: &Edge, replica: &Replica, pages: &PageSet) -> Option<Head> {
        // On a detour a round trip is so long that a peek would lose again.
        edge.routes.link_now(replica.volume.shard()).filter(|link| link.hears_directly())?;
        let others = Arc::strong_count(&replica.peekers.0) - 1 - self.counted_as.iter().count();
        let may = self.count < PEEKS_MAX
            && others < PEEKERS_MAX
            && replica.waiting.lock().is_calm(pages)
            && !replica.source.lock().is_late();
        replica.head().filter(|_| may)
    }

    /// The view that a peek has brought.
    pub fn take(&mut self, grant: Grant, replica: &Replica, id: u64) -> View {
        tracing::debug!(volume = %replica.volume, "peeked");
        self.count += 1;
        self.counted_as.get_or_insert_with(|| replica.peekers.clone());
        View::in_turn(grant, id, replica)
    }

    /// The transaction takes turns from now on.
    pub fn stop(&mut self) {
        *self = Self { count: PEEKS_MAX, counted_as: None };
    }
}

impl Edge {
    /// `None` if the sequencer would have the node queue for a turn, or if the link ends: the next
    /// may be a detour.
    pub(super) async fn peek(
        &self,
        replica: &Replica,
        pages: PageSet,
        after: Head,
    ) -> Result<Option<Grant>> {
        let question = Question::Peek(replica.volume.clone(), Excerpt { pages, after });
        let Some(link) = self.routes.link_now(replica.volume.shard()) else { return Ok(None) };
        Ok(match link.ask(question).answer().await.transpose()? {
            Some(Answer::Turn(grant)) => Some(grant),
            _ => None,
        })
    }
}
