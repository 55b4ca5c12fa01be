//! Requests to one S3-compatible server.

use std::ops::Range;

use bytes::Bytes;
use fencepost_core::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::{
    ClientConfigKey, GetOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion,
    path::Path,
};
use url::Url;

use crate::dns::CachingConnector;
use crate::s3_error::{Failure, classify};
use crate::{BucketError, Condition, Listed, Object, S3Bucket, Version};

/// Where a bucket is, and how to sign in.
#[derive(Clone, Default)]
pub struct S3Options {
    /// `s3://BUCKET/PREFIX`.
    pub url: String,
    /// The server. Without it, Amazon's. Several, with commas between them, share the keys by hash.
    pub endpoint: Option<String>,
    /// The region to sign for.
    pub region: Option<String>,
    /// The access key's id and its secret.
    pub keys: Option<(String, String)>,
    /// Whether, without keys, to ask the cloud's metadata service for a role's credentials.
    pub role_credentials: bool,
}

impl S3Options {
    /// Takes all but the URL from the usual `AWS_` variables.
    pub fn from_env(url: &str, role_credentials: bool) -> Self {
        let var =
            |name| Some(std::env::var(name).ok()?.trim().to_owned()).filter(|v| !v.is_empty());
        Self {
            url: url.into(),
            endpoint: var("AWS_ENDPOINT_URL_S3").or_else(|| var("AWS_ENDPOINT_URL")),
            region: var("AWS_REGION"),
            keys: var("AWS_ACCESS_KEY_ID").zip(var("AWS_SECRET_ACCESS_KEY")),
            role_credentials,
        }
    }
}

impl S3Bucket {
    /// Checks the options. It sends no request.
    pub fn new(options: &S3Options) -> Result<Self> {
        let servers = match &options.endpoint {
            None => vec![Server::new(options, None)?],
            Some(list) => {
                let server = |endpoint| Server::new(options, Some(parse_endpoint(endpoint)?));
                list.split(',').map(server).collect::<Result<_>>()?
            }
        };
        Ok(Self { servers })
    }
}

fn parse_endpoint(text: &str) -> Result<Url> {
    let plain =
        |url: &Url| matches!(url.scheme(), "http" | "https") && !url.authority().contains('@');
    // The text is not shown, as it may hold a password.
    Url::parse(text).ok().filter(plain).ok_or_else(|| {
        Error::Invalid(
            "AWS_ENDPOINT_URL must be http://HOST:PORT or https://HOST, with no user name".into(),
        )
    })
}

fn split_url(url: &str) -> Result<(&str, String)> {
    let invalid = || Error::Invalid(format!("a store is named s3://BUCKET/PREFIX; got {url:?}"));
    let (scheme, rest) = url.trim().split_once("://").ok_or_else(invalid)?;
    let mut parts = rest.split('/').filter(|part| !part.is_empty());
    let plain = |name: &&str| {
        name.starts_with(|c: char| c.is_ascii_alphanumeric())
            && name.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c))
    };
    let bucket = parts.next().filter(plain).filter(|_| scheme.eq_ignore_ascii_case("s3"));
    let prefix: String = parts.map(|part| format!("{part}/")).collect();
    Path::parse(&prefix).map_err(|_| invalid())?;
    Ok((bucket.ok_or_else(invalid)?, prefix))
}

fn version(tag: Option<String>) -> Result<Version, BucketError> {
    tag.ok_or_else(|| BucketError::Denied("the store's answer has no ETag".into()))
}

/// The methods of [`crate::Bucket`], at one endpoint.
pub(crate) struct Server {
    client: AmazonS3,
    /// Empty, or ends in a slash.
    prefix: String,
}

impl Server {
    fn new(options: &S3Options, endpoint: Option<Url>) -> Result<Self> {
        let (bucket, prefix) = split_url(&options.url)?;
        let mut builder = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            // The library would repeat a conditional put unseen. `Store` owns that policy.
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_allow_http(true)
            .with_http_connector(CachingConnector)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "60s")
            // Give idle connections up before a server or a router drops them unannounced.
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::PoolIdleTimeout), "15s")
            // The store refuses a body that was damaged on the way. The signature covers this
            // header, so the far slower SHA-256 of the body is not needed.
            .with_checksum_algorithm(Checksum::CRC64NVME)
            .with_unsigned_payload(true);
        if let Some(endpoint) = endpoint {
            let endpoint = endpoint.as_str().trim_end_matches('/');
            builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
        }
        if let Some(region) = &options.region {
            builder = builder.with_region(region);
        }
        match &options.keys {
            Some((id, secret)) => {
                builder = builder.with_access_key_id(id).with_secret_access_key(secret)
            }
            None if options.role_credentials => {}
            None => {
                return Err(Error::Invalid(
                    "no keys for the object store: set AWS_ACCESS_KEY_ID and \
                     AWS_SECRET_ACCESS_KEY, or pass --role-credentials to use this machine's role"
                        .into(),
                ));
            }
        }
        let client = builder.build().map_err(|error| Error::Invalid(error.to_string()))?;
        Ok(Self { client, prefix })
    }

    /// `Path::from` would escape characters such as `~`, and so use another prefix than was given.
    fn path(&self, key: &str) -> Result<Path, BucketError> {
        Path::parse(format!("{}{key}", self.prefix))
            .map_err(|error| BucketError::Denied(error.to_string()))
    }

    pub async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError> {
        let path = self.path(key)?;
        // HTTP cannot ask for no bytes.
        let wants_nothing = range.as_ref().is_some_and(Range::is_empty);
        let range = if wants_nothing { Some(0..1) } else { range };
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let (tag, bytes) = match self.client.get_opts(&path, options).await.map_err(Failure::from) {
            Ok(found) if wants_nothing => (found.meta.e_tag, Bytes::new()),
            Ok(found) => (found.meta.e_tag.clone(), found.bytes().await.map_err(classify)?),
            Err(failure) if failure.is_missing_key() => return Ok(None),
            Err(failure) if failure.is_past_the_end() => {
                (self.client.head(&path).await.map_err(classify)?.e_tag, Bytes::new())
            }
            Err(failure) => return Err(failure.into()),
        };
        Ok(Some(Object { bytes, version: version(tag)? }))
    }

    pub async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
    ) -> Result<Version, BucketError> {
        let mode = match condition {
            Condition::Absent => PutMode::Create,
            Condition::Is(tag) => {
                PutMode::Update(UpdateVersion { e_tag: Some(tag), version: None })
            }
        };
        let put = self.client.put_opts(&self.path(key)?, bytes.into(), mode.into()).await;
        match put.map_err(Failure::from) {
            Ok(stored) => version(stored.e_tag),
            Err(failure) if failure.is_unmet_condition() => Err(BucketError::Condition),
            Err(failure) => Err(failure.into()),
        }
    }

    pub async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        let entries = self.client.list(Some(&self.path(folder)?));
        let entries = entries.try_filter_map(|meta| async move {
            let key = meta.location.as_ref().strip_prefix(&self.prefix);
            Ok(key.map(|key| Listed {
                key: key.into(),
                size_bytes: meta.size,
                version: meta.e_tag,
            }))
        });
        entries.try_collect().await.map_err(classify)
    }

    pub async fn delete(&self, keys: Vec<&String>) -> Result<(), BucketError> {
        let paths = keys.iter().map(|key| self.path(key)).collect::<Result<Vec<_>, _>>()?;
        let deleted = self.client.delete_stream(stream::iter(paths).map(Ok).boxed());
        deleted.try_for_each(|_| async { Ok(()) }).await.map_err(classify)
    }
}
