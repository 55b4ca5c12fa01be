//! The keys that come from the bucket's secret, one for each purpose.

use aws_lc_rs::{digest::SHA256_OUTPUT_LEN, hmac};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use fencepost_bucket::Identity;
use fencepost_core::{Error, Result};
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};

use super::Grant;

/// Signs and checks tokens and peers' proofs. It has no `Debug`, so that it cannot reach a log.
#[derive(Clone)]
pub struct Keys {
    root: hmac::Key,
    peers: hmac::Key,
    seals: hmac::Key,
    tokens: DecodingKey,
    validation: Validation,
}

impl Keys {
    /// The keys of one store.
    pub fn new(identity: &Identity) -> Self {
        let root = hmac::Key::new(hmac::HMAC_SHA256, &identity.secret);
        let peers = hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&root, b"peers").as_ref());
        let seals = hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&root, b"seals").as_ref());
        let tokens = DecodingKey::from_secret(hmac::sign(&root, b"tokens").as_ref());
        let tokens = tokens.expect("32 bytes are enough for HS256");
        let mut validation = Validation::new(Algorithm::HS256);
        // `Grant` checks this, by the same rule as for streams that are open.
        validation.validate_exp = false;
        Self { root, peers, seals, tokens, validation }
    }

    pub(super) fn derive(&self, purpose: &str) -> hmac::Tag {
        hmac::sign(&self.root, purpose.as_bytes())
    }

    /// A token that every node of this store accepts.
    pub fn issue(&self, grant: &Grant) -> String {
        let key = EncodingKey::from_secret(self.derive("tokens").as_ref());
        let key = key.expect("32 bytes are enough for HS256");
        jsonwebtoken::encode(&Header::default(), grant, &key).expect("a grant is plain JSON")
    }

    pub(crate) fn check(&self, token: &str) -> Result<Grant> {
        let why = "the token is malformed or from another store; `fencepost token` issues one";
        let token = jsonwebtoken::decode::<Grant>(token, &self.tokens, &self.validation);
        let grant = token.map_err(|_| Error::Unauthenticated(why.into()))?.claims;
        grant.check_unexpired().map(|()| grant)
    }

    /// Signs what a client is to bring back unchanged, to any node of this store.
    pub(crate) fn seal(&self, mut content: Vec<u8>) -> Vec<u8> {
        content.extend(hmac::sign(&self.seals, &content).as_ref());
        content
    }

    pub(crate) fn unseal<'a>(&self, sealed: &'a [u8]) -> Option<&'a [u8]> {
        let (content, tag) = sealed.split_last_chunk::<SHA256_OUTPUT_LEN>()?;
        hmac::verify(&self.seals, content, tag).is_ok().then_some(content)
    }

    /// A proof names both ends, so whoever inherits a dead node's address can use it nowhere else.
    pub(crate) fn prove(&self, from: &str, to: &str) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(hmac::sign(&self.peers, ends(from, to).as_bytes()))
    }

    pub(crate) fn proves(&self, proof: &str, from: &str, to: &str) -> bool {
        let proof = BASE64_URL_SAFE_NO_PAD.decode(proof).unwrap_or_default();
        hmac::verify(&self.peers, ends(from, to).as_bytes(), &proof).is_ok()
    }
}

fn ends(from: &str, to: &str) -> String {
    format!("{from}\n{to}")
}
