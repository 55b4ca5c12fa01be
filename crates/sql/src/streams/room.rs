//! How many streams a node holds, and how much memory those may take.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fencepost_core::Error;

use super::{Held, Stream, Streams};
use crate::limits::{STREAMS_MAX, node_bytes_max};
use crate::session::Session;
use crate::sqlite::{memory::Charge, out_of_memory};
use crate::{Failure, Request};

/// What a held stream takes.
#[derive(Default)]
pub struct Share {
    may_write: bool,
    /// Its memory, unless it writes and so ends soon.
    idle_bytes: usize,
    /// The node's sum, to which that has been added.
    total: Option<Arc<AtomicUsize>>,
    texts: Charge,
}

impl Drop for Share {
    fn drop(&mut self) {
        self.total.as_ref().inspect(|total| _ = total.fetch_sub(self.idle_bytes, Relaxed));
    }
}

impl Streams {
    /// Refuses a request that would leave one stream too many. It comes before that commits.
    ///
    /// A volume's streams must leave as many places free as they take, and as much of the memory for
    /// idle streams. Those of tokens that only read count apart, so that they shut out no writer.
    pub fn check_room(
        &self,
        request: &Request,
        stream: &Stream,
        mut open: Option<&mut Session>,
    ) -> Result<Share, Failure> {
        let may_write = request.may_write.is_ok();
        let mut share = Share { may_write, idle_bytes: 0, total: None, texts: Charge::default() };
        if stream.is_closed || (stream.texts.is_empty() && open.is_none()) {
            return Ok(share);
        }
        if open.as_mut().is_none_or(|session| session.expires_at().is_none()) {
            share.idle_bytes = stream.text_bytes + open.map_or(0, |session| session.bytes);
            share.total = Some(self.idle_bytes.clone());
            self.idle_bytes.fetch_add(share.idle_bytes, Relaxed);
        }
        let all = self.held.lock();
        let is_own =
            |held: &&Held| held.share.may_write == may_write && held.volume == request.volume;
        let fits = |size: fn(&Held) -> usize, more: usize, limit: usize| {
            let sum = |held: &mut dyn Iterator<Item = &Held>| held.map(size).sum::<usize>();
            let readers = sum(&mut all.values().filter(|held| !held.share.may_write));
            let (own, total) = (sum(&mut all.values().filter(is_own)), sum(&mut all.values()));
            more == 0 || (own + total + more <= limit && (may_write || readers < limit / 2))
        };
        // While all take under half, every volume has room, and nothing need be added up.
        if 2 * (all.len() + 1) > STREAMS_MAX && !fits(|_| 1, 1, STREAMS_MAX) {
            let message = "this node has too many open transactions; try again later";
            return Err(Error::Overloaded(message.into()).into());
        }
        let limit = node_bytes_max();
        if 2 * self.idle_bytes.load(Relaxed) > limit
            && !fits(|held| held.share.idle_bytes, share.idle_bytes, limit)
        {
            return Err(Failure::node_full());
        }
        if share.texts.add(stream.text_bytes) { Ok(share) } else { Err(out_of_memory()) }
    }
}
