//! Keeps a transaction from answering out of a state that has been erased since it began.
//!
//! Its connection has the pages that it has read, and never asks the node for those again.

use crate::session::Session;
use crate::{Failure, Request};

/// Call it both before and after the statements, which may move the connection to a later state.
pub fn refuse(session: &mut Session, request: &Request) -> Result<(), Failure> {
    let disk = session.connection.disk();
    match disk.source.as_ref().filter(|_| !request.intent.only_rolls_back) {
        Some(source) => Ok(disk.remote.service.refuse_erased(&request.volume, source.head.lsn)?),
        None => Ok(()),
    }
}
