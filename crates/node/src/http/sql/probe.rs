//! `GET /v1/probe?node=NAME`: whether the node that has a client's connection is frozen.
//!
//! Behind a load balancer a client cannot ask that node itself, as a new connection goes to any. So
//! each answer of SQL names its node. The name is signed, since another node then dials it.

use std::{sync::Arc, time::Duration};

use axum::{Json, extract::State, http::HeaderValue};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use bytes::Bytes;
use fencepost_core::Error;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::Sql;
use crate::http::{Answer, request::Params};
use crate::peer::COSTS_ROUTE;

pub const NODE_HEADER: &str = "fencepost-node";
/// No baton starts with this.
const PREFIX: &[u8] = b"node ";
const SILENCE_MAX: Duration = Duration::from_millis(1500);

pub async fn answer(State(sql): State<Arc<Sql>>, mut params: Params) -> Answer<Json<Value>> {
    let name = params.required::<String>("node")?;
    params.finish()?;
    let sealed = BASE64_URL_SAFE_NO_PAD.decode(name).unwrap_or_default();
    let address = sql.keys.unseal(&sealed).and_then(|it| it.strip_prefix(PREFIX));
    let address = address.and_then(|it| str::from_utf8(it).ok()).ok_or_else(|| {
        Error::Invalid("node must be the Fencepost-Node of an answer from this store".into())
    })?;
    // A node answers an empty question at once. One that is stopping refuses it, but is not frozen.
    let question = sql.network.post(COSTS_ROUTE, address, Bytes::new(), 2 * SILENCE_MAX);
    let is_silent = address != sql.address && timeout(SILENCE_MAX, question).await.is_err();
    Ok(Json(json!({ "is_silent": is_silent })))
}

/// This node's name as it was last signed, with the number of that secret.
#[derive(Default)]
pub struct SignedName(Mutex<Option<(u32, HeaderValue)>>);

impl Sql {
    pub(super) fn signed_name(&self) -> HeaderValue {
        let (secret, mut last) = (self.keys.common(), self.name.0.lock());
        last.take_if(|(number, _)| *number != secret);
        let sign = || {
            let sealed = self.keys.seal([PREFIX, self.address.as_bytes()].concat());
            BASE64_URL_SAFE_NO_PAD.encode(sealed).try_into().expect("Base64 is fit for a header")
        };
        last.get_or_insert_with(|| (secret, sign())).1.clone()
    }
}
