//! Makes a volume from a state of another.

use fencepost_proto::{self as proto, ForkRequest};

use crate::{Client, Cursor, ErrorKind, Lsn, Result, commit::random_id};

impl Client {
    /// Makes `volume` from a state of `parent` without copying its pages, and returns its LSN.
    ///
    /// The name must be new or deleted. Otherwise that is [`ErrorKind::Conflict`].
    pub async fn fork(&self, parent: &str, state: impl Into<Cursor>, volume: &str) -> Result<Lsn> {
        let (state, base) = (state.into(), self.latest(volume).await?);
        if base.exists() {
            return Err(ErrorKind::Conflict { head: base.lsn }.into());
        }
        let (id, name) = (random_id(), volume.parse()?);
        let request = &ForkRequest {
            volume: volume.into(),
            parent: parent.into(),
            lsn: Some(state.lsn.0),
            time_us: None,
            checksum: proto::checksum_bytes(state.checksum),
            id: id.to_string(),
            base: base.lsn.0,
        };
        let forked = self.until_known(self.nodes.tries_on(&name), false, |this| async move {
            // A node that cannot be reached at all leaves no doubt.
            this.node.session(this.by).await?;
            let fork = async |mut rpc: crate::node::Rpc| rpc.fork(request.clone()).await;
            Ok(Lsn(this.node.job(fork).await?.lsn))
        });
        forked.await.map_err(|failure| failure.into_error(id, None))
    }
}
