//! Tells this node from another that advertises the same address, as a cloned machine does.
//!
//! A node takes a lane at once if the manifest names its own address, since that is how its earlier
//! life left the lane. Two nodes with one address would so depose each other without end. But an
//! earlier life begins no epoch while this one runs. A node that finds such an epoch treats its
//! sequencer like any other that it cannot reach, and links to it through the bucket.

use std::{collections::BTreeMap, time::Duration};

use fencepost_core::Lane;
use fencepost_log::Epoch;
use parking_lot::Mutex;

/// A link that keeps breaking must not fill the log.
const WARNING_GAP: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Twins {
    /// For each lane, the number of the last epoch that may be this node's, in any of its lives.
    own_epochs: Mutex<BTreeMap<Lane, u32>>,
    /// For each lane, the last epoch of this node that another node has fenced.
    fenced: Mutex<BTreeMap<Lane, Epoch>>,
    warned_at: Mutex<Option<Duration>>,
}

impl Twins {
    /// Whether this node, in this life or an earlier one, may have begun `epoch`. That holds for the
    /// first epoch of a lane that it is asked about.
    pub fn may_be_own(&self, lane: Lane, epoch: Epoch) -> bool {
        epoch.number <= *self.own_epochs.lock().entry(lane).or_insert(epoch.number)
    }

    /// Notes that this node begins the epoch with this number, or tries to.
    pub fn begins(&self, lane: Lane, number: u32) {
        let mut own_epochs = self.own_epochs.lock();
        let last = own_epochs.entry(lane).or_default();
        *last = number.max(*last);
    }

    pub fn note_fenced(&self, lane: Lane, epoch: Epoch) {
        self.fenced.lock().insert(lane, epoch);
    }

    /// Whether another node has fenced this epoch of ours. The manifest still names it until that
    /// node's claim lands, but it is not an earlier life's to be taken back at once.
    pub fn was_fenced(&self, lane: Lane, epoch: Epoch) -> bool {
        self.fenced.lock().get(&lane) == Some(&epoch)
    }

    /// For each end of a link whose other end has this node's address.
    pub fn warn(&self, address: &str, uptime: Duration) {
        let mut warned_at = self.warned_at.lock();
        if warned_at.is_none_or(|at| uptime > at + WARNING_GAP) {
            *warned_at = Some(uptime);
            tracing::error!(
                "another node also advertises {address}, so the two reach each other only through \
                 the bucket; give each node its own --advertise"
            );
        }
    }
}
