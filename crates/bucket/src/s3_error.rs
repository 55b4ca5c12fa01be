//! What a failed S3 request means.
//!
//! It goes by S3's status and error code. The library's own kinds merge cases that differ here,
//! such as a missing key and a missing bucket. Its messages quote whole replies, and S3's reply to
//! a bad signature repeats the request's session token.

use std::{collections::BTreeSet, error::Error};

use object_store::RetryError;
use serde::Deserialize;

use crate::BucketError;

const MESSAGE_CHARS_MAX: usize = 200;

pub(crate) enum Failure {
    Reply {
        status: u16,
        code: String,
        message: String,
    },
    /// No reply, or one that could not be used.
    Other(String),
}

impl From<object_store::Error> for Failure {
    fn from(error: object_store::Error) -> Self {
        let request = causes(&error).find_map(|cause| cause.downcast_ref::<RetryError>());
        let Some((request, status)) = request.and_then(|r| Some((r, r.status()?))) else {
            let (outer, inner) =
                (error.to_string(), causes(&error).last().map(ToString::to_string));
            // S3's answer to a wrong region. The library keeps neither its status nor its body.
            if outer.contains("redirect without LOCATION") {
                return Self::Reply { status: 301, code: String::new(), message: String::new() };
            }
            return Self::Other(match inner {
                Some(inner) if !outer.contains(&inner) => format!("{outer}: {inner}"),
                _ => outer,
            });
        };
        let element = |name| element(request.body().unwrap_or_default(), name);
        Self::Reply { status: status.as_u16(), code: element("Code"), message: element("Message") }
    }
}

fn causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn Error + 'static)> {
    std::iter::successors(Some(error as &dyn Error), |&error| error.source())
}

/// The reply to a bulk delete, which is a 200 even if it has errors for single keys.
#[derive(Debug, thiserror::Error)]
#[error("the delete of {key} failed: {message} (code: {code})")]
pub(crate) struct BulkError {
    /// These three are of its first error.
    key: String,
    code: String,
    message: String,
    /// The whole keys that it confirms. One that it leaves out may still be there.
    pub deleted: BTreeSet<String>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct DeleteResult {
    deleted: Vec<Deleted>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Deleted {
    key: String,
}

impl BulkError {
    /// `None` if the reply has no error.
    pub fn of(xml: &str) -> Option<Self> {
        let is_error = |tag: &&str| {
            let name = tag.split(|c: char| matches!(c, '>' | '/') || c.is_whitespace()).next();
            name.is_some_and(|name| name.rsplit(':').next() == Some("Error"))
        };
        xml.split('<').skip(1).find(is_error)?;
        let [key, code, message] = ["Key", "Code", "Message"]
            .map(|name| element(xml.split_once("<Error").map_or("", |(_, error)| error), name));
        let result: DeleteResult = quick_xml::de::from_str(xml).unwrap_or_default();
        let deleted = result.deleted.into_iter().map(|deleted| deleted.key).collect();
        Some(Self { key, code, message, deleted })
    }

    /// Finds it among the causes of the library's error.
    pub fn behind(error: &object_store::Error) -> Option<&Self> {
        causes(error).find_map(|cause| cause.downcast_ref())
    }

    pub fn classify(&self) -> BucketError {
        match self.code.as_str() {
            "AccessDenied" => BucketError::Denied(format!("{self}; allow s3:DeleteObject")),
            "SlowDown" => BucketError::Throttled(self.to_string()),
            _ => BucketError::Failed(self.to_string()),
        }
    }
}

pub(crate) fn element(xml: &str, name: &str) -> String {
    let text = xml.split_once(&format!("<{name}>")).map_or("", |(_, rest)| rest).chars();
    text.take_while(|c| *c != '<').filter(|c| !c.is_control()).take(MESSAGE_CHARS_MAX).collect()
}

impl Failure {
    /// A 404 from a proxy, or for the bucket, says nothing about the key.
    pub fn is_missing_key(&self) -> bool {
        matches!(self, Self::Reply { status: 404, code, .. } if code == "NoSuchKey")
    }

    pub fn is_past_the_end(&self) -> bool {
        matches!(self, Self::Reply { status: 416, .. })
    }

    /// S3 answers If-Match on a missing key with 404.
    pub fn is_unmet_condition(&self) -> bool {
        matches!(self, Self::Reply { status: 304 | 412, .. }) || self.is_missing_key()
    }

    /// Stores word this refusal in many ways. A status alone will not do: S3 answers 400 to a slow
    /// sender and to an expired token too.
    pub fn blames_checksum(&self) -> bool {
        let Self::Reply { status: 400..500, code, message } = self else { return false };
        let text = format!("{code} {message}").to_lowercase();
        ["checksum", "digest", "crc", "sha256", "md5"].iter().any(|word| text.contains(word))
    }

    /// `has_role` says that the request was signed with a role's credentials, not with keys.
    pub fn classify(self, has_role: bool) -> BucketError {
        let (status, code, message) = match self {
            Self::Reply { status, code, message } => (status, code, message),
            Self::Other(cause) if cause.contains("invalid peer certificate") => {
                let advice = if cause.contains("UnknownIssuer") {
                    "name the store's certificate authority in AWS_CA_BUNDLE"
                } else if cause.contains("CaUsedAsEndEntity") {
                    "the store's own certificate must have CA:FALSE, even if it is self-signed"
                } else {
                    "the store's certificate must be valid now, and for the host in AWS_ENDPOINT_URL"
                };
                return BucketError::Denied(format!("{cause}; {advice}"));
            }
            Self::Other(cause) => return BucketError::Failed(cause),
        };
        let answer = format!("it answered {status} {code} {message}").trim_end().to_owned();
        let advice = match (status, code.as_str()) {
            (_, "NoSuchBucket" | "InvalidBucketName") => "create the bucket, or correct --store",
            (_, "RequestTimeTooSkewed") => "set this machine's clock",
            (_, "AuthorizationHeaderMalformed") | (301 | 307, _) => "check AWS_REGION",
            (_, "ExpiredToken") if has_role => return BucketError::Failed(answer),
            (_, "ExpiredToken" | "InvalidToken") if !has_role => {
                "AWS_SESSION_TOKEN is wrong or has expired; use lasting keys, or none and \
                 --role-credentials"
            }
            (401 | 403, _) if has_role => {
                "check that this machine's role may get, put, delete and list objects"
            }
            (401 | 403, _) => {
                "check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and that they may get, put, \
                 delete and list objects"
            }
            (413, _) | (_, "EntityTooLarge") => BucketError::TOO_LARGE,
            // Callers take a key that is missing for that, so this answers a listing.
            (404, "NoSuchKey") => {
                "it took a listing for a read, so take the bucket's name out of AWS_ENDPOINT_URL"
            }
            (404 | 405, _) => "check that AWS_ENDPOINT_URL is an S3 server",
            (400, "InvalidArgument" | "InvalidRequest")
                if message.to_lowercase().contains("checksum") =>
            {
                "if the store lacks the checksum CRC-64/NVME, set AWS_CHECKSUM_ALGORITHM=sha256"
            }
            (501, _) => {
                "if the store lacks the checksum CRC-64/NVME, set AWS_CHECKSUM_ALGORITHM=sha256; if \
                 it lacks conditional puts, use one such as S3 or MinIO"
            }
            // A 503 without an S3 error code is from a proxy that cannot reach the store.
            (503, code) if !code.is_empty() => return BucketError::Throttled(answer),
            (429, _) => return BucketError::Throttled(answer),
            _ => return BucketError::Failed(answer),
        };
        BucketError::Denied(format!("{answer}; {advice}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_stores_own_refusal_counts_as_throttling() {
        let is_throttled = |(status, code): (u16, &str)| {
            let reply = Failure::Reply { status, code: code.into(), message: String::new() };
            matches!(reply.classify(false), BucketError::Throttled(_))
        };
        let replies = [(503, "SlowDown"), (429, ""), (503, ""), (500, "InternalError")];
        assert_eq!(replies.map(is_throttled), [true, true, false, false]);
    }

    #[test]
    fn only_an_answer_that_names_the_checksum_refuses_a_damaged_body() {
        for (status, code, blames_checksum) in [
            (400, "BadDigest", true),
            (400, "XAmzContentChecksumMismatch", true),
            (400, "XAmzContentSHA256Mismatch", true),
            (400, "RequestTimeout", false),
            (400, "ExpiredToken", false),
            (400, "", false),
            (403, "AccessDenied", false),
            (500, "ChecksumServiceDown", false),
        ] {
            let reply = Failure::Reply { status, code: code.into(), message: String::new() };
            assert_eq!(reply.blames_checksum(), blames_checksum, "{status} {code}");
        }
    }

    #[test]
    fn no_fault_of_a_certificate_is_waited_out() {
        for (fault, advice) in [
            ("UnknownIssuer", "AWS_CA_BUNDLE"),
            ("Other(OtherError(CaUsedAsEndEntity))", "CA:FALSE"),
            ("certificate not valid for name \"store\"", "AWS_ENDPOINT_URL"),
        ] {
            let error =
                Failure::Other(format!("invalid peer certificate: {fault}")).classify(false);
            assert!(
                matches!(&error, BucketError::Denied(why) if why.contains(advice)),
                "{error:?}"
            );
        }
    }

    #[test]
    fn a_refusal_names_the_setting_to_change() {
        for (status, code, message, has_role, advice) in [
            (403, "AccessDenied", "", false, "AWS_SECRET_ACCESS_KEY"),
            (403, "AccessDenied", "", true, "this machine's role"),
            (400, "ExpiredToken", "", false, "AWS_SESSION_TOKEN"),
            (
                400,
                "InvalidArgument",
                "No x-amz-checksum-crc64nvme",
                false,
                "AWS_CHECKSUM_ALGORITHM",
            ),
            (413, "", "", false, "size of a request's body"),
            (501, "NotImplemented", "", false, "AWS_CHECKSUM_ALGORITHM"),
        ] {
            let reply = Failure::Reply { status, code: code.into(), message: message.into() };
            let error = reply.classify(has_role);
            assert!(
                matches!(&error, BucketError::Denied(why) if why.contains(advice)),
                "{error:?}"
            );
        }
    }
}
