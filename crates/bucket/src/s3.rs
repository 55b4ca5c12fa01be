//! Requests to one S3-compatible server.

use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_core::{Error, Result, Timestamp};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::{
    GetOptions, GetResult, ObjectStore, ObjectStoreExt, PutMode, PutOptions, UpdateVersion,
};
use object_store::{aws::AmazonS3, path::Path};
use tokio::time::sleep;
use url::Url;

use crate::transfers::{Progress, STEP_BYTES, TransferId, Transfers};
use crate::{Bucket, BucketError, Condition, Listed, Object, Pace, S3Options, Version};
use crate::{
    content_md5::ContentMd5,
    pacing::{Damage, FoundMarker},
    s3_error::{BulkError, Failure},
};

/// A later page of a listing is asked for again this often, each time after a longer pause.
const PAGE_REPEATS_MAX: u32 = 8;
const PAGE_BACKOFF: Duration = Duration::from_millis(50);
const VERSIONING_ADVICE: &str = "the bucket has versioning, and some of its keys are replaced every \
    second; some servers refuse puts to a key that has 10,000 versions, so turn versioning off, or \
    make sure that a lifecycle rule limits their number with NewerNoncurrentVersions";

pub(crate) fn split_url(url: &str) -> Result<(&str, String)> {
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

/// One prefix of a bucket.
pub struct S3Bucket {
    client: AmazonS3,
    address: String,
    /// Empty, or ends in a slash.
    prefix: String,
    has_role: bool,
    sends_md5: bool,
    transfers: Transfers,
    warning_of_versions: Once,
    has_shown_versions: Arc<AtomicBool>,
}

impl S3Bucket {
    /// Checks the options. It sends no request.
    pub fn new(options: &S3Options) -> Result<Self> {
        match &options.endpoints()?[..] {
            [_, _, ..] => Err(Error::Invalid("this bucket takes one endpoint, not a list".into())),
            one => Self::at(options, one.first()),
        }
    }

    pub(crate) fn at(options: &S3Options, endpoint: Option<&Url>) -> Result<Self> {
        let (bucket, prefix) = split_url(&options.url)?;
        Ok(Self {
            client: options.client(bucket, endpoint)?,
            address: match endpoint {
                Some(url) => {
                    format!("{} at {}", options.place()?, url.as_str().trim_end_matches('/'))
                }
                None => options.place()?,
            },
            prefix,
            has_role: options.keys.is_none(),
            sends_md5: options.sends_md5(),
            transfers: Transfers::default(),
            warning_of_versions: Once::new(),
            has_shown_versions: Arc::default(),
        })
    }

    fn classify(&self, failure: impl Into<Failure>) -> BucketError {
        failure.into().classify(self.has_role)
    }

    /// `Path::from` would escape characters such as `~`, and so use another prefix than was given.
    fn path(&self, key: &str) -> Result<Path, BucketError> {
        Path::parse(format!("{}{key}", self.prefix))
            .map_err(|error| BucketError::Denied(error.to_string()))
    }

    async fn body(&self, key: &str, found: GetResult) -> object_store::Result<Bytes> {
        let Range { start, end } = found.range;
        if end - start <= STEP_BYTES as u64 {
            return found.bytes().await;
        }
        let transfer = self.transfers.begin(TransferId::of(key, start));
        let mut body = Vec::with_capacity((end - start) as usize);
        let mut pieces = found.into_stream();
        while let Some(piece) = pieces.try_next().await? {
            body.extend_from_slice(&piece);
            transfer.reach(body.len());
        }
        Ok(body.into())
    }

    async fn put_options(&self, mode: PutMode) -> Result<PutOptions, BucketError> {
        let mut options = PutOptions::from(mode);
        if self.sends_md5 {
            let keys = self.client.credentials().get_credential().await;
            options.extensions.insert(ContentMd5(keys.map_err(|e| self.classify(e))?));
        }
        Ok(options)
    }

    fn classify_put(&self, failure: Failure) -> BucketError {
        match failure {
            failure if failure.is_unmet_condition() => BucketError::Condition,
            Failure::Reply { status: 409, .. } => BucketError::Contended,
            failure => self.classify(failure),
        }
    }
}

#[async_trait]
impl Bucket for S3Bucket {
    fn address(&self) -> String {
        self.address.clone()
    }

    fn has_shown_versions(&self) -> bool {
        self.has_shown_versions.load(Relaxed)
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError> {
        let path = self.path(key)?;
        // HTTP cannot ask for no bytes.
        let wants_nothing = range.as_ref().is_some_and(Range::is_empty);
        let range = if wants_nothing { Some(0..1) } else { range };
        let mut options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        if key.starts_with("probes/") {
            options.extensions.insert(FoundMarker(self.has_shown_versions.clone()));
        }
        let found = self.client.get_opts(&path, options).await.map_err(Failure::from);
        let (meta, bytes) = match found {
            Ok(found) if wants_nothing => (found.meta, Bytes::new()),
            Ok(found) => {
                (found.meta.clone(), self.body(key, found).await.map_err(|e| self.classify(e))?)
            }
            Err(failure) if failure.is_missing_key() => return Ok(None),
            Err(failure) if failure.is_past_the_end() => {
                (self.client.head(&path).await.map_err(|e| self.classify(e))?, Bytes::new())
            }
            Err(failure) => return Err(self.classify(failure)),
        };
        let modified = Timestamp(meta.last_modified.timestamp_micros().try_into().unwrap_or(0));
        Ok(Some(Object { bytes, version: version(meta.e_tag)?, modified }))
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
        pace: Pace,
    ) -> Result<Version, BucketError> {
        let mode = match condition {
            Condition::Absent => PutMode::Create,
            Condition::Is(tag) => {
                PutMode::Update(UpdateVersion { e_tag: Some(tag), version: None })
            }
        };
        let mut options = self.put_options(mode).await?;
        if !pace.delay(bytes.len()).is_zero() {
            options.extensions.insert(pace);
        }
        // A lane has its own deadlines, and goes to another node if its link is too slow.
        if bytes.len() > STEP_BYTES && !key.starts_with("lanes/") {
            options.extensions.insert(pace);
            options.extensions.insert(Arc::new(self.transfers.begin(TransferId::of(key, 0))));
        }
        let put = self.client.put_opts(&self.path(key)?, bytes.into(), options).await;
        let put = put.map_err(|error| self.classify_put(error.into()))?;
        if put.version.is_some() {
            self.has_shown_versions.store(true, Relaxed);
        }
        // A bucket whose versioning is suspended gives every object the version `null`.
        if put.version.is_some_and(|version| version != "null") {
            self.warning_of_versions.call_once(|| tracing::warn!("{VERSIONING_ADVICE}"));
        }
        version(put.e_tag)
    }

    async fn keeps_damaged(&self, key: &str, bytes: Bytes) -> Result<bool, BucketError> {
        let mut options = self.put_options(PutMode::Create).await?;
        options.extensions.insert(Damage);
        let put = self.client.put_opts(&self.path(key)?, bytes.into(), options).await;
        match put.map_err(Failure::from) {
            Ok(_) => Ok(true),
            Err(failure) if failure.blames_checksum() => Ok(false),
            Err(failure) => Err(self.classify_put(failure)),
        }
    }

    fn progress(&self, transfer: TransferId) -> Option<Progress> {
        self.transfers.progress(transfer)
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        let path = self.path(folder)?;
        let prefix = (!path.as_ref().is_empty()).then(|| format!("{path}/"));
        let (mut listed, mut page_token, mut failures) = (Vec::new(), None, 0);
        loop {
            let options =
                PaginatedListOptions { page_token: page_token.clone(), ..Default::default() };
            let page = self.client.list_paginated(prefix.as_deref(), options).await;
            let page = match page.map_err(|e| self.classify(e)) {
                // The caller can only start again, and a long listing would then never end.
                Err(BucketError::Throttled(_) | BucketError::Failed(_))
                    if page_token.is_some() && failures < PAGE_REPEATS_MAX =>
                {
                    failures += 1;
                    sleep(PAGE_BACKOFF * failures).await;
                    continue;
                }
                page => page?,
            };
            listed.extend(page.result.objects.into_iter().filter_map(|meta| {
                let key = meta.location.as_ref().strip_prefix(&self.prefix);
                // Some tools mark a folder with an object, and the library drops its final slash.
                let key = key.filter(|key| key.starts_with(folder))?.into();
                Some(Listed { key, size_bytes: meta.size, version: meta.e_tag })
            }));
            (page_token, failures) = (page.page_token.filter(|token| !token.is_empty()), 0);
            if page_token.is_none() {
                return Ok(listed);
            }
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        let paths = keys.iter().map(|key| self.path(key)).collect::<Result<Vec<_>, _>>()?;
        let deleted = self.client.delete_stream(stream::iter(paths).map(Ok).boxed());
        let Err(error) = deleted.try_for_each(|_| async { Ok(()) }).await else { return Ok(()) };
        let Some(reply) = BulkError::behind(&error) else { return Err(self.classify(error)) };
        let is_left = |key: &&String| !reply.deleted.contains(&format!("{}{key}", self.prefix));
        let (left, cause) =
            (Vec::from_iter(keys.iter().filter(is_left).cloned()), reply.classify());
        Err(if left.is_empty() { cause } else { BucketError::Partly { left, cause: cause.into() } })
    }
}
