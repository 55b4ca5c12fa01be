//! Gives a put `Content-MD5`, which the S3 library cannot send.
//!
//! The library has signed the request by then, and a store may refuse a header that the signature
//! leaves out. So the request is signed again.

use std::sync::Arc;

use base64::{Engine, engine::general_purpose::STANDARD};
use http_body_util::BodyExt;
use md5::{Digest, Md5};
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest};

/// Marks such a put, and has the keys to sign it with.
#[derive(Clone)]
pub(crate) struct ContentMd5(pub Arc<AwsCredential>);

impl ContentMd5 {
    pub async fn add_to(self, request: &mut HttpRequest) -> Result<(), HttpError> {
        let digest = Md5::digest(request.body().clone().collect().await?.to_bytes());
        let digest = STANDARD.encode(digest).try_into().expect("base64 fits a header");
        request.headers_mut().insert("content-md5", digest);
        let Some(signature) = request.headers_mut().remove("authorization") else { return Ok(()) };
        // Its last slashes are those of `DATE/REGION/SERVICE/aws4_request`.
        let mut scope = signature.to_str().unwrap_or_default().rsplit('/').skip(1);
        let [service, region] = [(); 2].map(|()| scope.next().unwrap_or_default());
        let signer = AwsAuthorizer::new(&self.0, service, region).with_sign_payload(false);
        signer.try_authorize(request, None).map_err(|e| HttpError::new(HttpErrorKind::Unknown, e))
    }
}
