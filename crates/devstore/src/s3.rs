//! The S3 operations that Fencepost needs, over [`Objects`]. Every bucket exists.

use std::ops::Bound;

use base64::{Engine, engine::general_purpose::STANDARD};
use hyper::{StatusCode, header::AUTHORIZATION};
use s3s::checksum::ChecksumHasher;
use s3s::crypto::{Checksum, Md5};
use s3s::dto::{self, ETag, ETagCondition};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3Error, S3Request, S3Response, S3Result, s3_error};

use crate::access::OneSecret;
use crate::front::Origin;
use crate::objects::{Change, Condition, Object, Objects, Place, Refusal};
use crate::record::{BUCKET_NAME_BYTES_MAX, KEY_BYTES_MAX};
use crate::request::{BODY_BYTES_MAX, Reply, Request, refusal};

/// S3's limit for a page of a listing, and for a bulk delete.
const KEYS_MAX: usize = 1000;

pub struct Local {
    service: S3Service,
    objects: Objects,
    checks_signatures: bool,
}

struct AnyName;

impl s3s::validation::NameValidation for AnyName {
    fn validate_bucket_name(&self, name: &str) -> bool {
        (1..=BUCKET_NAME_BYTES_MAX).contains(&name.len())
    }
}

impl Local {
    pub fn new(objects: Objects, secret: Option<&str>) -> Self {
        let mut builder = S3ServiceBuilder::new(objects.clone());
        builder.set_validation(AnyName);
        if let Some(secret) = secret {
            builder.set_auth(OneSecret(secret.into()));
        }
        Self { service: builder.build(), objects, checks_signatures: secret.is_some() }
    }
}

#[async_trait::async_trait]
impl Origin for Local {
    async fn answer(&self, mut request: Request) -> Option<Reply> {
        if !self.checks_signatures {
            // Such a body is decoded along with its signature. Storing it as it is would corrupt it.
            if request.headers().contains_key("x-amz-decoded-content-length") {
                let why = "An aws-chunked body needs a store with --secret-key.";
                return Some(refusal(StatusCode::NOT_IMPLEMENTED, "NotImplemented", why));
            }
            request.headers_mut().remove(AUTHORIZATION);
        }
        self.service.call(request.map(Into::into)).await.ok()
    }

    fn holdings(&self) -> Option<(u64, u64)> {
        let index = self.objects.index.read();
        Some((index.objects.len() as u64, index.stored_bytes))
    }
}

impl From<Refusal> for S3Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Missing => s3_error!(NoSuchKey),
            Refusal::Mismatch => s3_error!(PreconditionFailed),
            Refusal::Disk(cause) => {
                s3_error!(InternalError, "The store's disk failed ({cause}). Restart the store.")
            }
        }
    }
}

fn full_key(bucket: &str, key: &str) -> S3Result<String> {
    if key.len() > KEY_BYTES_MAX {
        return Err(s3_error!(KeyTooLongError));
    }
    Ok(format!("{bucket}/{key}"))
}

fn find(objects: &Objects, bucket: &str, key: &str) -> S3Result<Object> {
    let key = full_key(bucket, key)?;
    Ok(objects.index.read().objects.get(&key).cloned().ok_or(Refusal::Missing)?)
}

/// Whether a body has the checksums that came with it.
fn is_intact(
    body: &[u8],
    crc64nvme: Option<String>,
    sha256: Option<String>,
    md5: Option<String>,
) -> bool {
    let mut hasher = ChecksumHasher {
        crc64nvme: crc64nvme.is_some().then(Default::default),
        sha256: sha256.is_some().then(Default::default),
        ..Default::default()
    };
    hasher.update(body);
    let found = hasher.finalize();
    (found.checksum_crc64nvme, found.checksum_sha256) == (crc64nvme, sha256)
        && md5.is_none_or(|md5| md5 == STANDARD.encode(Md5::checksum(body)))
}

fn etag(object: &Object) -> Option<ETag> {
    Some(ETag::Strong(object.etag()))
}

#[async_trait::async_trait]
impl s3s::S3 for Objects {
    async fn create_bucket(
        &self,
        _: S3Request<dto::CreateBucketInput>,
    ) -> S3Result<S3Response<dto::CreateBucketOutput>> {
        Ok(S3Response::new(Default::default()))
    }

    async fn head_bucket(
        &self,
        _: S3Request<dto::HeadBucketInput>,
    ) -> S3Result<S3Response<dto::HeadBucketOutput>> {
        Ok(S3Response::new(Default::default()))
    }

    async fn put_object(
        &self,
        S3Request { input, .. }: S3Request<dto::PutObjectInput>,
    ) -> S3Result<S3Response<dto::PutObjectOutput>> {
        let condition = match (input.if_none_match, input.if_match) {
            (None, None) => Condition::Always,
            (Some(ETagCondition::Any), None) => Condition::Absent,
            (None, Some(ETagCondition::Any)) => Condition::Present,
            (None, Some(ETagCondition::ETag(etag))) => Condition::Etag(etag.into_value()),
            _ => return Err(s3_error!(NotImplemented, "Use If-None-Match: * or If-Match.")),
        };
        let mut body = input.body.map(s3s::Body::from).unwrap_or_default();
        let bytes = body.store_all_limited(BODY_BYTES_MAX as usize).await;
        let bytes = bytes.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
        if !is_intact(&bytes, input.checksum_crc64nvme, input.checksum_sha256, input.content_md5) {
            return Err(s3_error!(BadDigest, "The body does not match its checksum."));
        }
        let object = Object::new(bytes);
        let output = dto::PutObjectOutput { e_tag: etag(&object), ..Default::default() };
        let key = full_key(&input.bucket, &input.key)?;
        self.apply(Change::Put { key, object, condition }).await?;
        Ok(S3Response::new(output))
    }

    async fn get_object(
        &self,
        S3Request { input, .. }: S3Request<dto::GetObjectInput>,
    ) -> S3Result<S3Response<dto::GetObjectOutput>> {
        let object = find(self, &input.bucket, &input.key)?;
        let part = input.range.map(|range| range.check(object.size)).transpose()?;
        let range = part.clone().unwrap_or(0..object.size);
        let mut output = dto::GetObjectOutput {
            content_length: Some((range.end - range.start) as i64),
            content_range: part.map(|p| format!("bytes {}-{}/{}", p.start, p.end - 1, object.size)),
            e_tag: etag(&object),
            last_modified: Some(object.modified.into()),
            ..Default::default()
        };
        let bytes = match object.place {
            Place::Memory(_) => object.read(range),
            Place::Disk { .. } => {
                let read = tokio::task::spawn_blocking(move || object.read(range));
                read.await.map_err(S3Error::internal_error)?
            }
        };
        output.body = Some(s3s::Body::from(bytes.map_err(S3Error::internal_error)?).into());
        Ok(S3Response::new(output))
    }

    async fn head_object(
        &self,
        S3Request { input, .. }: S3Request<dto::HeadObjectInput>,
    ) -> S3Result<S3Response<dto::HeadObjectOutput>> {
        let object = find(self, &input.bucket, &input.key)?;
        Ok(S3Response::new(dto::HeadObjectOutput {
            content_length: Some(object.size as i64),
            e_tag: etag(&object),
            last_modified: Some(object.modified.into()),
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        S3Request { input, .. }: S3Request<dto::DeleteObjectInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectOutput>> {
        self.apply(Change::Delete(vec![full_key(&input.bucket, &input.key)?])).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn delete_objects(
        &self,
        S3Request { input, .. }: S3Request<dto::DeleteObjectsInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectsOutput>> {
        let dto::Delete { objects, quiet } = input.delete;
        if objects.len() > KEYS_MAX {
            return Err(s3_error!(MalformedXML, "A bulk delete takes {KEYS_MAX} keys at most."));
        }
        let keys = objects.iter().map(|object| full_key(&input.bucket, &object.key));
        self.apply(Change::Delete(keys.collect::<S3Result<_>>()?)).await?;
        let deleted = objects
            .into_iter()
            .map(|object| dto::DeletedObject { key: Some(object.key), ..Default::default() });
        let deleted = (quiet != Some(true)).then(|| deleted.collect());
        Ok(S3Response::new(dto::DeleteObjectsOutput { deleted, ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        S3Request { input, .. }: S3Request<dto::ListObjectsV2Input>,
    ) -> S3Result<S3Response<dto::ListObjectsV2Output>> {
        Ok(S3Response::new(list_page(self, input)))
    }
}

/// The continuation token is the last key that the page before covered.
fn list_page(objects: &Objects, input: dto::ListObjectsV2Input) -> dto::ListObjectsV2Output {
    let limit = input.max_keys.map_or(KEYS_MAX, |max| KEYS_MAX.min(max.max(0) as usize));
    let root = format!("{}/", input.bucket);
    let prefix = input.prefix.as_deref().unwrap_or_default();
    let delimiter = input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty());
    let start = match input.continuation_token.as_deref().or(input.start_after.as_deref()) {
        Some(after) if after >= prefix => Bound::Excluded(format!("{root}{after}")),
        _ => Bound::Included(format!("{root}{prefix}")),
    };
    let index = objects.index.read();
    let entries = index.objects.range((start, Bound::Unbounded)).map_while(|(key, object)| {
        Some((key.strip_prefix(&root).filter(|key| key.starts_with(prefix))?, object))
    });
    let (mut contents, mut folders) = (Vec::new(), Vec::new());
    let (mut last, mut truncated) = (None, false);
    for (key, object) in entries {
        let folder = delimiter.and_then(|delimiter| {
            Some(&key[..prefix.len() + key[prefix.len()..].find(delimiter)? + delimiter.len()])
        });
        match folder {
            Some(folder) if folders.last() == Some(&folder) => {}
            _ if contents.len() + folders.len() == limit => {
                truncated = limit > 0;
                break;
            }
            Some(folder) => folders.push(folder),
            None => contents.push(dto::Object {
                key: Some(key.into()),
                size: Some(object.size as i64),
                e_tag: etag(object),
                last_modified: Some(object.modified.into()),
                ..Default::default()
            }),
        }
        last = Some(key);
    }
    let folder = |folder: &&str| dto::CommonPrefix { prefix: Some((*folder).into()) };
    dto::ListObjectsV2Output {
        key_count: Some((contents.len() + folders.len()) as i32),
        max_keys: Some(limit as i32),
        is_truncated: Some(truncated),
        next_continuation_token: last.filter(|_| truncated).map(Into::into),
        contents: Some(contents),
        common_prefixes: Some(folders.iter().map(folder).collect()),
        name: Some(input.bucket),
        prefix: input.prefix,
        delimiter: input.delimiter,
        ..Default::default()
    }
}
