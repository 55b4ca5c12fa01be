//! What one caller may do at this moment.

use std::sync::Arc;

use fencepost_core::{Author, Error, Proposal, Result, VolumeName};

use crate::{Grant, policy::Policy};

/// A grant that has passed the gate. A request can take any time to arrive, so each question also
/// checks that the grant still holds.
#[derive(Clone)]
pub struct Pass {
    pub(crate) grant: Arc<Grant>,
    pub(crate) policy: Arc<Policy>,
}

impl Pass {
    fn held(&self) -> Result<&Grant> {
        self.policy.check_use(&self.grant).map(|()| &*self.grant)
    }

    /// For leaving entries out of an answer, which a token's end must not shorten.
    pub fn covers(&self, volume: &VolumeName) -> bool {
        self.grant.may_read(volume).is_ok()
    }

    /// Whether a request about the volume is worth reading. [`Pass::may_read`] must follow.
    pub fn may_ask(&self, volume: &VolumeName) -> Result<()> {
        self.grant.may_read(volume)
    }

    /// Whether it may read the volume.
    pub fn may_read(&self, volume: &VolumeName) -> Result<()> {
        self.held()?.may_read(volume)
    }

    /// Whether it may commit to the volume.
    pub fn may_write(&self, volume: &VolumeName) -> Result<()> {
        self.held()?.may_write(volume)
    }

    /// Whether it may delete, empty, restore or import the volume.
    pub fn may_replace(&self, volume: &VolumeName) -> Result<()> {
        self.held()?.may_replace(volume)
    }

    /// Whether it may make this commit, which may replace its volume.
    pub fn may_commit(&self, proposal: &Proposal) -> Result<()> {
        self.held()?.may_commit(proposal)
    }

    /// Checks a client's proposal, and names its author.
    pub fn endorse(&self, proposal: &mut Proposal) -> Result<()> {
        self.may_commit(proposal)?;
        proposal.attributes.set_author(self.subject());
        Ok(())
    }

    /// Whom the token names as the author of its commits.
    pub fn subject(&self) -> Option<&Author> {
        self.grant.subject.as_ref()
    }

    /// Status and metrics are wanted most when the store is away.
    pub fn may_observe(&self) -> Result<()> {
        self.policy.check(&self.grant)?;
        self.grant.may_observe()
    }

    /// Like [`Pass::may_observe`], for the metrics alone.
    pub fn may_scrape(&self) -> Result<()> {
        self.policy.check(&self.grant)?;
        self.grant.may_scrape()
    }

    /// Whether it may change any consumer.
    pub fn may_steer_all(&self) -> Result<()> {
        self.held()?.may_steer_all()
    }

    /// Whether it may move this consumer's cursors.
    pub fn may_steer(&self, consumer: &str) -> Result<()> {
        self.held()?.may_steer(consumer)
    }

    /// The prefix of the names that both start with `asked` and may be covered.
    pub fn narrow<'a>(&'a self, asked: &'a str) -> Result<&'a str> {
        self.held()?.narrow(asked)
    }

    /// Like [`Pass::narrow`], where every name with the prefix must be covered.
    pub fn narrow_feed<'a>(&'a self, asked: &'a str) -> Result<&'a str> {
        self.held()?.narrow_feed(asked)
    }

    /// Resolves, with the reason, once the grant no longer holds.
    pub fn withdrawn(&self) -> impl Future<Output = Error> + use<> {
        self.policy.withdrawn(self.grant.clone())
    }
}
