//! Errors as HTTP answers.

use axum::http::{HeaderValue, StatusCode, header};
use axum::{Json, response::IntoResponse, response::Response};
use fencepost_core::Error;
use serde_json::{Value, json};

/// What a handler returns.
pub type Answer<T = Response> = Result<T, Refusal>;

/// An error that can be sent. The answer keeps it among its extensions, so that it can be counted.
#[derive(Clone)]
pub struct Refusal(pub Error);

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

pub fn body(error: &Error) -> Value {
    let mut body = match error {
        Error::Conflict { head }
        | Error::NoSuchLsn { head, .. }
        | Error::NoSuchVolume { head, .. } => {
            json!({"head": head})
        }
        Error::Identical { head, lsn } => json!({"head": head, "identical": lsn}),
        Error::Diverged { volume, lsn } => json!({"volume": volume, "lsn": lsn}),
        Error::NoSuchPage { page_count, .. } => json!({"page_count": page_count}),
        Error::Expired { oldest } => json!({"oldest": oldest}),
        Error::ExpiredIn { volume, oldest } => json!({"volume": volume, "oldest": oldest}),
        Error::OutcomeUnknown { id } => json!({"id": id}),
        Error::Damaged { object, .. } => json!({"object": object}),
        _ => json!({}),
    };
    body["error"] = error.code().into();
    body["message"] = error.to_string().into();
    body
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = match self.0 {
            Error::Invalid(_) => StatusCode::BAD_REQUEST,
            Error::Unauthenticated(_) => StatusCode::UNAUTHORIZED,
            Error::Forbidden(_) => StatusCode::FORBIDDEN,
            Error::NoSuchVolume { .. } | Error::NoSuchPage { .. } | Error::NoSuchLsn { .. } => {
                StatusCode::NOT_FOUND
            }
            Error::NotADatabase(_) | Error::MalformedDatabase(_) => {
                StatusCode::UNPROCESSABLE_ENTITY
            }
            Error::Conflict { .. }
            | Error::Identical { .. }
            | Error::Diverged { .. }
            | Error::Unconfirmed(_) => StatusCode::CONFLICT,
            Error::Expired { .. } | Error::ExpiredIn { .. } => StatusCode::GONE,
            Error::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            Error::Overloaded(_) => StatusCode::TOO_MANY_REQUESTS,
            Error::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
            Error::OutcomeUnknown { .. } => StatusCode::GATEWAY_TIMEOUT,
            Error::Damaged { .. } => StatusCode::INTERNAL_SERVER_ERROR,
        };
        let mut response = (status, Json(body(&self.0))).into_response();
        let headers = response.headers_mut();
        if matches!(self.0, Error::Overloaded(_) | Error::Unavailable(_)) {
            headers.insert(header::RETRY_AFTER, 1.into());
        }
        if matches!(self.0, Error::Unauthenticated(_)) {
            // Basic makes a browser ask for the token, as a password.
            for scheme in ["Bearer realm=\"fencepost\"", "Basic realm=\"fencepost\""] {
                headers.append(header::WWW_AUTHENTICATE, HeaderValue::from_static(scheme));
            }
        }
        response.extensions_mut().insert(self);
        response
    }
}
