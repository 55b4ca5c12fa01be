//! Checks that an answer to a listing is one whole page of it.
//!
//! Retention and backups act on what a listing lacks. The S3 library takes any XML without objects
//! for an empty last page, even an error that a store or a gateway has sent with status 200.

use serde::{Deserialize, de::IgnoredAny};

use crate::s3_error::element;

#[derive(Debug, thiserror::Error)]
#[error("the answer to a listing is no whole page of one{0}")]
pub(crate) struct BrokenListing(String);

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    is_truncated: bool,
    #[serde(default)]
    next_continuation_token: String,
    error: Option<IgnoredAny>,
}

impl BrokenListing {
    /// `None` if the page says that it is the last, or how to get the next.
    pub fn of(xml: &str) -> Option<Self> {
        let is_whole = quick_xml::de::from_str(xml).is_ok_and(|page: Page| {
            page.error.is_none() && !(page.is_truncated && page.next_continuation_token.is_empty())
        });
        (!is_whole).then(|| match element(xml, "Code") {
            code if code.is_empty() => Self(code),
            code => Self(format!(": {code} {}", element(xml, "Message"))),
        })
    }
}
