//! What a request says in its path, query and body. Whatever is not understood is refused.

use std::{fmt::Display, str::FromStr};

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, Query, RawPathParams};
use axum::http::request::Parts;
use fencepost_core::limits::REQUEST_BYTES_MAX;
use fencepost_core::{Error, Result, VolumeName};
use fencepost_service::At;
use futures::StreamExt;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::error::Refusal;
use crate::api::{self, Caller, DEADLINE};
use crate::bounds::{Hold, Intake, SMALL_BYTES_MAX, check_json};

/// How much of a user's text an error repeats.
const QUOTE_CHARS_MAX: usize = 200;

/// The named values of the path and the query, each taken once.
pub struct Params {
    path: Vec<(String, String)>,
    query: Vec<(String, String)>,
    known: Vec<&'static str>,
}

impl<S: Send + Sync> FromRequestParts<S> for Params {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        let path = RawPathParams::from_request_parts(parts, state).await;
        let path = path.map_err(|error| Error::Invalid(error.body_text()))?;
        let path = path.iter().map(|(name, value)| (name.into(), value.into())).collect();
        let query =
            Query::try_from_uri(&parts.uri).map_err(|error| Error::Invalid(error.body_text()))?;
        Ok(Self { path, query: query.0, known: Vec::new() })
    }
}

impl Params {
    /// Those of a request that names only its volume.
    pub fn of_volume(name: &str) -> Self {
        Self { path: vec![("volume".into(), name.into())], query: Vec::new(), known: Vec::new() }
    }

    pub fn path<T: FromStr<Err: Display>>(&self, name: &str) -> Result<T> {
        parse(name, self.in_path(name).expect("the route names it"))
    }

    pub fn in_path(&self, name: &str) -> Option<&str> {
        self.path.iter().find(|(key, _)| key == name).map(|(_, text)| text.as_str())
    }

    pub fn volume(&self) -> Result<VolumeName> {
        self.path("volume")
    }

    /// Every value of a parameter that may be repeated, or hold a list with commas.
    pub fn list<T: FromStr<Err: Display>>(&mut self, name: &'static str) -> Result<Vec<T>> {
        self.take(name)
            .iter()
            .flat_map(|text| text.split(','))
            .map(|text| parse(name, text.trim()))
            .collect()
    }

    pub fn optional<T: FromStr<Err: Display>>(&mut self, name: &'static str) -> Result<Option<T>> {
        match &self.take(name)[..] {
            [] => Ok(None),
            [text] => parse(name, text).map(Some),
            _ => Err(Error::Invalid(format!("give `{name}` once"))),
        }
    }

    pub fn required<T: FromStr<Err: Display>>(&mut self, name: &'static str) -> Result<T> {
        self.optional(name)?.ok_or_else(|| Error::Invalid(format!("this request needs `{name}`")))
    }

    /// Like [`Params::optional`], for a parameter whose empty value means its default.
    pub fn or_default<T: FromStr<Err: Display> + Default>(
        &mut self,
        name: &'static str,
    ) -> Result<T> {
        self.query.retain(|(key, value)| key != name || !value.is_empty());
        Ok(self.optional(name)?.unwrap_or_default())
    }

    pub fn flag(&mut self, name: &'static str) -> Result<bool> {
        match self.optional::<String>(name)?.map(|text| text.to_ascii_lowercase()).as_deref() {
            Some("true" | "1" | "") => Ok(true),
            Some("false" | "0") | None => Ok(false),
            Some(_) => Err(Error::Invalid(format!("`{name}` is true or false"))),
        }
    }

    pub fn at(&mut self) -> Result<At> {
        // The plus sign of a time zone reads as a space unless it was escaped.
        for (_, time) in
            self.query.iter_mut().filter(|(key, time)| key == "time" && time.contains('T'))
        {
            *time = time.trim().replace(' ', "+");
        }
        api::at(self.optional("lsn")?, self.optional("time")?)
    }

    /// Refuses what was not taken: a misspelt `lsn` must not quietly read the head.
    pub fn finish(self) -> Result<()> {
        let Some((name, _)) = self.query.first() else { return Ok(()) };
        let known = if self.known.is_empty() { "none".into() } else { self.known.join(", ") };
        Err(Error::Invalid(format!(
            "there is no parameter {:?}; this request takes {known}",
            clip(name)
        )))
    }

    fn take(&mut self, name: &'static str) -> Vec<String> {
        self.known.push(name);
        self.query.extract_if(.., |(key, _)| key == name).map(|(_, value)| value).collect()
    }
}

pub fn parse<T: FromStr<Err: Display>>(name: &str, text: &str) -> Result<T> {
    text.parse()
        .map_err(|why| Error::Invalid(format!("`{name}` cannot be {:?}: {why}", clip(text))))
}

pub fn clip(text: &str) -> String {
    text.chars().take(QUOTE_CHARS_MAX).collect()
}

/// Reads a body as JSON with at most `values_max` values, whatever its content type. A large one
/// counts as a transfer until the hold is dropped.
pub async fn json<T: DeserializeOwned + Send + 'static>(
    caller: &Caller,
    body: Body,
    values_max: usize,
) -> Result<(T, Option<Hold>)> {
    let advice = "stream a larger commit over gRPC";
    let (bytes, hold) = bytes(caller, body, REQUEST_BYTES_MAX, advice).await?;
    if bytes.len() <= SMALL_BYTES_MAX {
        return Ok((decode(&bytes)?, None));
    }
    let decode = move || {
        hold.try_set(bytes.len() + check_json(&bytes, values_max)?)?;
        Ok((decode(&bytes)?, Some(hold)))
    };
    // Off the threads that serve requests.
    let decoded = tokio::task::spawn_blocking(decode).await;
    decoded.map_err(|cause| Error::Unavailable(cause.to_string()))?
}

/// Reads a body, which counts against the node's memory until the hold is dropped.
pub async fn bytes(
    caller: &Caller,
    body: Body,
    bytes_max: usize,
    advice: &str,
) -> Result<(Vec<u8>, Hold)> {
    let too_large = || {
        Error::TooLarge(format!(
            "a body is at most {} MiB ({bytes_max} bytes); {advice}",
            bytes_max >> 20
        ))
    };
    if body.size_hint().lower() > bytes_max as u64 {
        return Err(too_large());
    }
    let total = body.size_hint().exact().map_or(bytes_max, |bytes| bytes as usize);
    let (mut intake, mut chunks) = (Intake::new(caller.client()), body.into_data_stream());
    let cut_short = |why: &dyn Display| Error::Invalid(format!("the body did not arrive: {why}"));
    while let Some(chunk) = timeout(DEADLINE, chunks.next()).await.map_err(|why| cut_short(&why))? {
        let chunk = chunk.map_err(|why| cut_short(&why))?;
        if intake.bytes().len() + chunk.len() > bytes_max {
            return Err(too_large());
        }
        intake.push(&chunk, total)?;
    }
    Ok(intake.finish())
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    // Windows editors start a file with a byte order mark, which JSON lets a reader ignore.
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).trim_ascii_start();
    // Serde would also fill a struct from an array.
    let Some(text) = str::from_utf8(text).ok().filter(|text| text.starts_with('{')) else {
        return Err(Error::Invalid("the body must be one JSON object, in UTF-8".into()));
    };
    serde_json::from_str(text).map_err(|why| {
        Error::Invalid(format!("the JSON body is wrong: {}", clip(&why.to_string())))
    })
}
