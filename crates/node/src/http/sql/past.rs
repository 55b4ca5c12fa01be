//! The past state that a URL names.

use fencepost_core::{Error, Lsn, Result, VolumeName};
use fencepost_service::At;

use crate::{api::Caller, http::request};

/// `when` is an LSN or a time.
pub async fn lsn_of(caller: &Caller, volume: &VolumeName, when: &str) -> Result<Lsn> {
    match when.parse() {
        Ok(lsn) => Ok(Lsn(lsn)),
        Err(_) => Ok(caller.head(volume, At::Time(request::parse("at", when)?)).await?.lsn),
    }
}

pub fn read_only() -> Error {
    Error::Forbidden(fencepost_sql::PAST_ONLY_READS.into())
}
