//! Opens a link to a sequencer whose address is known.

use std::{sync::Arc, time::Duration};

use fencepost_core::Lane;
use fencepost_wire::encoding::Added;
use tokio::time::timeout;

use super::Linker;
use crate::transport::{FromLane, Hello, Opening, Path, Pipe, Report, ToLane};
use crate::transport::{Versions, connect, encode};

/// A dial to a quick peer is given up after this long. TCP has then sent its first packet twice.
pub const DIAL_PATIENCE: Duration = Duration::from_secs(2);

/// A link on which the sequencer has spoken.
pub struct Opened {
    pub path: Path,
    pub pipe: Pipe<ToLane, FromLane>,
    pub report: Arc<Report>,
    /// What came with the report.
    pub batch: Vec<FromLane>,
}

pub enum DialError {
    /// The node answered that it does not run the lane.
    NotThere,
    Unreachable,
}

impl Linker {
    pub(super) fn hello(&self, lane: Lane, path: Path) -> Hello {
        let (from, zone) = (self.env.config.address.clone(), Added(self.env.config.zone.clone()));
        Hello { versions: Versions::SPOKEN, lane, from, path, zone }
    }

    pub(super) async fn dial(
        &self,
        lane: Lane,
        sequencer: &str,
        via: Option<&str>,
        patience: Duration,
    ) -> Result<Opened, DialError> {
        let open = async {
            let path = match via {
                None if sequencer == self.env.config.address => Path::Local,
                None => Path::Direct,
                Some(_) => Path::Tunnel,
            };
            let hello = self.hello(lane, path);
            let pipe = if path == Path::Local {
                let (near, far) = Pipe::pair();
                self.lanes.attach(hello, far).await;
                near
            } else {
                let mut opening = encode(&Opening::Link(hello));
                if path == Path::Tunnel {
                    opening = encode(&Opening::Tunnel(sequencer.into(), opening));
                }
                let connection =
                    connect(&*self.env.network, via.unwrap_or(sequencer), opening).await;
                Pipe::over(connection.ok_or(DialError::Unreachable)?)
            };
            greet(path, pipe).await
        };
        timeout(patience, open).await.unwrap_or(Err(DialError::Unreachable))
    }
}

/// Waits for the sequencer's first word.
pub async fn greet(path: Path, mut pipe: Pipe<ToLane, FromLane>) -> Result<Opened, DialError> {
    let mut batch = Vec::new();
    pipe.inbox.next(&mut batch).await;
    let mut batch = batch.into_iter();
    match batch.next() {
        Some(FromLane::Report(report)) if Versions::SPOKEN.agree(report.versions).is_ok() => {
            Ok(Opened { path, pipe, report, batch: batch.collect() })
        }
        Some(FromLane::Goodbye(_)) => Err(DialError::NotThere),
        _ => Err(DialError::Unreachable),
    }
}
