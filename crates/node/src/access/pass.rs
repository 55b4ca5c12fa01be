//! What one caller may do at this moment.

use std::sync::Arc;

use fencepost_core::{Error, Result, VolumeName};

use super::{Grant, policy::Policy};

/// A grant that has passed the gate. A request can take any time to arrive, so each question also
/// checks that the grant still holds.
pub struct Pass {
    pub(super) grant: Arc<Grant>,
    pub(super) policy: Arc<Policy>,
}

impl Pass {
    fn held(&self) -> Result<&Grant> {
        self.policy.check(&self.grant).map(|()| &*self.grant)
    }

    /// For leaving entries out of an answer, which a token's end must not shorten.
    pub(crate) fn covers(&self, volume: &VolumeName) -> bool {
        self.grant.may_read(volume).is_ok()
    }

    pub(crate) fn may_read(&self, volume: &VolumeName) -> Result<()> {
        self.held()?.may_read(volume)
    }

    pub(crate) fn may_write(&self, volume: &VolumeName) -> Result<()> {
        self.policy.check_change(&self.grant)?;
        self.grant.may_write(volume)
    }

    pub(crate) fn may_observe(&self) -> Result<()> {
        self.held()?.may_observe()
    }

    pub(crate) fn may_steer(&self, consumer: &str) -> Result<()> {
        self.policy.check_change(&self.grant)?;
        self.grant.may_steer(consumer)
    }

    pub(crate) fn narrow<'a>(&'a self, asked: &'a str) -> Result<&'a str> {
        self.held()?.narrow(asked)
    }

    pub(crate) fn narrow_feed<'a>(&'a self, asked: &'a str) -> Result<&'a str> {
        self.held()?.narrow_feed(asked)
    }

    /// Resolves, with the reason, once the grant no longer holds.
    pub(crate) fn withdrawn(&self) -> impl Future<Output = Error> + use<> {
        self.policy.withdrawn(self.grant.clone())
    }
}
