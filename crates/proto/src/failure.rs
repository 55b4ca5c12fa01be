//! Errors on the wire.

use fencepost_core::{Error, Lsn};
use prost::Message;
use tonic::{Code, Status, metadata::MetadataValue};

use crate::Failure;

/// The trailer that holds a [`Failure`]. gRPC reserves its own for `google.rpc.Status`.
pub const FAILURE_TRAILER: &str = "fencepost-failure-bin";
/// Clients drop trailers over 8 KiB, and a message is sent twice, encoded.
const TEXT_BYTES_MAX: usize = 1024;

/// The status with which a node fails a call.
pub fn status_of(error: Error) -> Status {
    let code = match error {
        Error::Invalid(_) | Error::TooLarge(_) => Code::InvalidArgument,
        Error::Unauthenticated(_) => Code::Unauthenticated,
        Error::Forbidden(_) => Code::PermissionDenied,
        Error::NoSuchVolume { .. } | Error::NoSuchPage { .. } | Error::NoSuchLsn { .. } => {
            Code::NotFound
        }
        Error::Conflict { .. } | Error::Identical { .. } => Code::Aborted,
        Error::Diverged { .. }
        | Error::Unconfirmed(_)
        | Error::NotADatabase(_)
        | Error::MalformedDatabase(_) => Code::FailedPrecondition,
        Error::Expired { .. } | Error::ExpiredIn { .. } => Code::OutOfRange,
        Error::Overloaded(_) => Code::ResourceExhausted,
        Error::Unavailable(_) => Code::Unavailable,
        Error::OutcomeUnknown { .. } => Code::DeadlineExceeded,
        Error::Damaged { .. } => Code::DataLoss,
    };
    let mut failure = Failure::from(error);
    for text in [&mut failure.message, &mut failure.reason] {
        text.truncate(text.floor_char_boundary(TEXT_BYTES_MAX));
    }
    let trailer = MetadataValue::from_bytes(&failure.encode_to_vec());
    let mut status = Status::new(code, failure.message);
    status.metadata_mut().insert_bin(FAILURE_TRAILER, trailer);
    status
}

/// The error that a node sent. `None` if the status came from the network, in which case a
/// commit's outcome is unknown.
pub fn error_of(status: &Status) -> Option<Error> {
    let trailer = status.metadata().get_bin(FAILURE_TRAILER)?.to_bytes().ok()?;
    Some(Failure::decode(trailer).ok()?.into())
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let plain =
            Self { code: error.code().into(), message: error.to_string(), ..Self::default() };
        match error {
            Error::NoSuchVolume { volume, head } => {
                Self { volume: volume.to_string(), head: head.0, ..plain }
            }
            Error::NoSuchPage { page, page_count } => Self { page, page_count, ..plain },
            Error::NoSuchLsn { lsn, head } => Self { lsn: lsn.0, head: head.0, ..plain },
            Error::Conflict { head } => Self { head: head.0, ..plain },
            Error::Identical { head, lsn } => Self { head: head.0, identical: lsn.0, ..plain },
            Error::Diverged { volume, lsn } => {
                Self { volume: volume.to_string(), lsn: lsn.0, ..plain }
            }
            Error::Expired { oldest } => Self { oldest: oldest.0, ..plain },
            Error::ExpiredIn { volume, oldest } => {
                Self { volume: volume.to_string(), oldest: oldest.0, ..plain }
            }
            Error::OutcomeUnknown { id } => Self { id: id.to_string(), ..plain },
            Error::Damaged { object, reason } => Self { object, reason, ..plain },
            _ => plain,
        }
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        let Failure { code, message, page, page_count, object, reason, .. } = failure;
        let head = Lsn(failure.head);
        match (code.as_str(), failure.volume.parse(), failure.id.parse()) {
            ("too_large", ..) => Self::TooLarge(message),
            ("unauthenticated", ..) => Self::Unauthenticated(message),
            ("forbidden", ..) => Self::Forbidden(message),
            ("no_such_volume", Ok(volume), _) => Self::NoSuchVolume { volume, head },
            ("no_such_page", ..) => Self::NoSuchPage { page, page_count },
            ("no_such_lsn", ..) => Self::NoSuchLsn { lsn: Lsn(failure.lsn), head },
            ("conflict", ..) if failure.identical == 0 => Self::Conflict { head },
            ("conflict", ..) => Self::Identical { head, lsn: Lsn(failure.identical) },
            ("diverged", Ok(volume), _) => Self::Diverged { volume, lsn: Lsn(failure.lsn) },
            ("diverged", ..) => Self::Unconfirmed(message),
            ("expired", Ok(volume), _) => Self::ExpiredIn { volume, oldest: Lsn(failure.oldest) },
            ("expired", ..) => Self::Expired { oldest: Lsn(failure.oldest) },
            ("overloaded", ..) => Self::Overloaded(message),
            ("unavailable", ..) => Self::Unavailable(message),
            ("outcome_unknown", _, Ok(id)) => Self::OutcomeUnknown { id },
            ("damaged", ..) => Self::Damaged { object, reason },
            ("not_a_database", ..) => Self::NotADatabase(message),
            ("malformed_database", ..) => Self::MalformedDatabase(message),
            _ => Self::Invalid(message),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_error_survives_a_status() {
        let text = || "why".to_owned();
        let errors = [
            Error::Invalid(text()),
            Error::TooLarge(text()),
            Error::Unauthenticated(text()),
            Error::Forbidden(text()),
            Error::NoSuchVolume { volume: "v".parse().unwrap(), head: Lsn(3) },
            Error::NoSuchPage { page: 9, page_count: 4 },
            Error::NoSuchLsn { lsn: Lsn(8), head: Lsn(3) },
            Error::Conflict { head: Lsn(3) },
            Error::Identical { head: Lsn(3), lsn: Lsn(2) },
            Error::Diverged { volume: "v".parse().unwrap(), lsn: Lsn(3) },
            Error::Expired { oldest: Lsn(2) },
            Error::ExpiredIn { volume: "v".parse().unwrap(), oldest: Lsn(2) },
            Error::Overloaded(text()),
            Error::Unavailable(text()),
            Error::OutcomeUnknown { id: "till-7".parse().unwrap() },
            Error::damaged("key", "why"),
            Error::NotADatabase(text()),
            Error::MalformedDatabase(text()),
            Error::Unconfirmed(text()),
        ];
        for error in errors {
            assert_eq!(error_of(&status_of(error.clone())), Some(error));
        }
    }

    #[test]
    fn a_long_message_fits_in_the_trailers() {
        let response = status_of(Error::damaged("key", "é".repeat(9000))).into_http::<()>();
        let fields = response.headers().iter();
        let bytes: usize = fields.map(|(name, value)| name.as_str().len() + value.len() + 32).sum();
        assert!((1024..8192).contains(&bytes), "{bytes}");
    }

    #[test]
    fn a_broken_connection_is_not_a_refusal() {
        assert_eq!(error_of(&Status::unavailable("connection reset")), None);
    }
}
