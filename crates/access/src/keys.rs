//! The keys that come from the bucket's secrets, one for each purpose.
//!
//! There are several secrets only during the overlap of a [rotation](crate::rotation).

use std::{ops::RangeInclusive, sync::Arc, time::SystemTime};

use aws_lc_rs::{digest::SHA256_OUTPUT_LEN, hmac};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use fencepost_bucket::Identity;
use fencepost_core::{Error, Result, Timestamp};
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use parking_lot::RwLock;

use crate::Grant;

/// Signs and checks tokens and peers' proofs. It has no `Debug`, so that it cannot reach a log.
#[derive(Clone)]
pub struct Keys(Arc<RwLock<Ring>>);

struct Ring {
    store_id: u128,
    /// The oldest comes first. The last never retires.
    secrets: Vec<Secret>,
    /// By when every node knows the last.
    known_at: Timestamp,
    validation: Validation,
}

/// The keys of one secret.
#[derive(Clone)]
pub(crate) struct Secret {
    /// How many secrets the store had before it.
    pub number: u32,
    retires_at: Timestamp,
    root: hmac::Key,
    peers: hmac::Key,
    seals: hmac::Key,
    tokens: DecodingKey,
}

impl Secret {
    fn new(number: u32, secret: &[u8], retires_at: Timestamp) -> Self {
        let root = hmac::Key::new(hmac::HMAC_SHA256, secret);
        let peers = hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&root, b"peers").as_ref());
        let seals = hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&root, b"seals").as_ref());
        let tokens = DecodingKey::from_secret(hmac::sign(&root, b"tokens").as_ref());
        let tokens = tokens.expect("32 bytes are enough for HS256");
        Self { number, retires_at, root, peers, seals, tokens }
    }

    pub fn derive(&self, purpose: &str) -> hmac::Tag {
        hmac::sign(&self.root, purpose.as_bytes())
    }
}

impl Ring {
    fn new(identity: &Identity) -> Self {
        let rotation = &identity.rotation;
        let former = rotation.former.iter().map(|it| (&it.secret, it.retires_at));
        let secrets = (rotation.count - rotation.former.len() as u32..)
            .zip(former.chain([(&identity.secret, Timestamp(u64::MAX))]))
            .map(|(number, (secret, retires_at))| Secret::new(number, secret, retires_at));
        let mut validation = Validation::new(Algorithm::HS256);
        // `Grant` checks this, by the same rule as for streams that are open.
        validation.validate_exp = false;
        let (store_id, known_at) = (identity.id, rotation.known_at);
        Self { store_id, secrets: secrets.collect(), known_at, validation }
    }

    fn newest(&self) -> &Secret {
        self.secrets.last().expect("a store has a secret")
    }

    /// Those that have not retired.
    fn live(&self) -> &[Secret] {
        let former = &self.secrets[..self.secrets.len() - 1];
        &self.secrets[former.partition_point(|it| it.retires_at <= now())..]
    }

    /// The newest that every node knows.
    fn common(&self) -> &Secret {
        match self.live() {
            [.., before, _] if now() < self.known_at => before,
            _ => self.newest(),
        }
    }
}

impl Keys {
    /// The keys of one store.
    pub fn new(identity: &Identity) -> Self {
        Self(Arc::new(Ring::new(identity).into()))
    }

    /// Takes in a rotation. An older identity that was put back brings no secret back.
    pub(crate) fn update(&self, identity: &Identity) {
        let (new, mut ring) = (Ring::new(identity), self.0.write());
        let progress = |ring: &Ring| (ring.newest().number, ring.live()[0].number);
        if new.store_id == ring.store_id && progress(&ring) <= progress(&new) {
            *ring = new;
        }
    }

    /// The number of the oldest secret that the identity still has, whatever the clock says.
    pub(crate) fn first_listed(&self) -> u32 {
        self.0.read().secrets[0].number
    }

    pub(crate) fn newest_number(&self) -> u32 {
        self.0.read().newest().number
    }

    /// Takes in a retirement that a peer has read.
    pub(crate) fn retire_before(&self, first: u32) {
        let mut ring = self.0.write();
        let first = first.min(ring.newest().number);
        ring.secrets.retain(|secret| secret.number >= first);
    }

    /// The secrets that have not retired, the oldest first.
    pub(crate) fn live(&self) -> Vec<Secret> {
        self.0.read().live().to_vec()
    }

    /// The numbers of the secrets that are in force.
    pub fn in_force(&self) -> RangeInclusive<u32> {
        let ring = self.0.read();
        ring.live()[0].number..=ring.newest().number
    }

    /// The number of the newest secret that every node knows.
    pub fn common(&self) -> u32 {
        self.0.read().common().number
    }

    /// A token of the newest secret.
    pub fn issue(&self, grant: &Grant) -> String {
        let key = EncodingKey::from_secret(self.0.read().newest().derive("tokens").as_ref());
        let key = key.expect("32 bytes are enough for HS256");
        jsonwebtoken::encode(&Header::default(), grant, &key).expect("a grant is plain JSON")
    }

    /// The grant of a token that one of these secrets has signed.
    pub fn check(&self, token: &str) -> Result<Grant> {
        let ring = self.0.read();
        let grant = ring.live().iter().rev().find_map(|secret| {
            let token = jsonwebtoken::decode::<Grant>(token, &secret.tokens, &ring.validation);
            Some(Grant { secret: secret.number, ..token.ok()?.claims })
        });
        let why = "the token is malformed, from another store or of a retired secret; \
                   `fencepost token` issues one";
        let grant = grant.ok_or_else(|| Error::Unauthenticated(why.into()))?;
        grant.check_unexpired().map(|()| grant)
    }

    /// Signs what a client is to bring back unchanged, to any node of this store.
    pub fn seal(&self, mut content: Vec<u8>) -> Vec<u8> {
        content.extend(hmac::sign(&self.0.read().common().seals, &content).as_ref());
        content
    }

    /// The content of what [`Keys::seal`] has signed, unless it was changed.
    pub fn unseal<'a>(&self, sealed: &'a [u8]) -> Option<&'a [u8]> {
        let (content, tag) = sealed.split_last_chunk::<SHA256_OUTPUT_LEN>()?;
        let has_sealed = |secret: &Secret| hmac::verify(&secret.seals, content, tag).is_ok();
        self.0.read().live().iter().any(has_sealed).then_some(content)
    }

    /// A proof names both ends, so whoever inherits a dead node's address can use it nowhere else.
    /// It has a part for each secret, as the other node may be a look at the bucket ahead or behind.
    pub fn prove(&self, from: &str, to: &str) -> String {
        let ends = ends(from, to);
        let part = |it: &Secret| BASE64_URL_SAFE_NO_PAD.encode(hmac::sign(&it.peers, &ends));
        Vec::from_iter(self.0.read().live().iter().map(part)).join(",")
    }

    /// Whether [`Keys::prove`] made the proof for these two ends.
    pub fn proves(&self, proof: &str, from: &str, to: &str) -> bool {
        let (ends, ring) = (ends(from, to), self.0.read());
        let mut parts = proof.split(',').flat_map(|part| BASE64_URL_SAFE_NO_PAD.decode(part));
        parts.any(|part| ring.live().iter().any(|it| hmac::verify(&it.peers, &ends, &part).is_ok()))
    }
}

fn ends(from: &str, to: &str) -> Vec<u8> {
    format!("{from}\n{to}").into_bytes()
}

fn now() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
}
