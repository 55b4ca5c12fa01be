//! Where a volume's SQL runs. That affects only its speed.

use std::{sync::Arc, time::Instant};

use async_trait::async_trait;
use fencepost_core::{Commit, CommitId, Lsn, Result, VolumeName};
use fencepost_outcome::{Inquiry, Permit};

use crate::Reserved;

/// Another node that runs a volume's SQL.
#[derive(Clone, Debug)]
pub struct Home {
    /// The address that it advertises.
    pub address: String,
    /// For one request that is passed to it now.
    pub permit: Permit,
    /// Whether this node is next in line for a busy volume, and should be ready.
    pub has_standby_here: bool,
}

/// One node's knowledge of volumes' homes.
#[async_trait]
pub trait Homes: Send + Sync {
    /// Where a request of this node's own client should run. `None` means here.
    async fn find(&self, volume: &VolumeName) -> Option<Home>;

    /// Notes a request that the node at `from` has passed to this one. With `false` it should be
    /// declined, so that its sender learns of a new home.
    async fn host(&self, volume: &VolumeName, from: &str, permit: Permit) -> bool;

    /// Notes a durable LSN that an answer has shown.
    fn note_lsn(&self, volume: &VolumeName, lsn: Lsn);

    /// Notes that a home has declined a request, as its permit was too old.
    fn note_declined(&self, volume: &VolumeName, permit: Permit);

    /// Notes that a home gave no answer. It is passed over until it answers a ping, and has the store.
    fn note_failed(&self, volume: &VolumeName, address: &str);

    /// Notes that a home lacks the memory for a request. It is passed over for some seconds.
    fn note_no_room(&self, volume: &VolumeName, address: &str);

    /// Whether this node has found that it reaches neither the store nor most other nodes.
    fn is_cut_off(&self) -> bool;

    /// Ends when the node's failure detector suspects a peer that owes an answer, and has done so for
    /// `grace`. That may have begun before the call.
    async fn suspect(&self, address: &str, grace: std::time::Duration);

    /// The same, or that peer has lost the store while this node has it.
    async fn give_up(&self, address: &str);

    /// Notes that such a peer has answered.
    fn note_heard(&self, address: &str);

    /// Who is at work on a volume, as its sequencer sees it.
    async fn activity(&self, volume: &VolumeName) -> Result<crate::Activity>;

    /// Waits until all other writers of the volume are kept waiting, but for those of
    /// [`begin_reserved`](crate::Service::begin_reserved) on this node. The wait has no limit. The id must be new.
    async fn reserve(&self, volume: &VolumeName, id: u64) -> Result<Reserved>;

    /// Renews a reservation, which lapses within a second otherwise. With `None` it is lost.
    async fn keep(&self, volume: &VolumeName, id: u64) -> Option<Reserved>;

    /// Until when a turn or a reservation of this node is sure to keep other writers out, unless it is
    /// released. That may be past, but the lock was held after the start of this call: by its lease or,
    /// on a far node, by that lease's grace. With `None` it is lost.
    /// A sequencer that speaks no protocol with leases is taken to hold it still.
    async fn lease(&self, volume: &VolumeName, id: u64) -> Result<Option<Instant>>;

    /// Ends a reservation, or the wait for one.
    fn release(&self, volume: &VolumeName, id: u64);

    /// A permit from the volume's sequencer, whichever node is the home.
    async fn permit(&self, volume: &VolumeName) -> Result<Permit>;

    /// Carries out an inquiry, and gives the id's commit. With `None` there never will be one.
    async fn inquire(
        &self,
        volume: &VolumeName,
        id: &CommitId,
        inquiry: Inquiry,
    ) -> Result<Option<Arc<Commit>>>;

    /// The last permit that this node has had. It may be of any age.
    fn last_permit(&self, volume: &VolumeName) -> Permit;

    /// Whether an inquiry has banned the id before this call.
    async fn is_banned(&self, id: &CommitId) -> Result<bool>;
}
