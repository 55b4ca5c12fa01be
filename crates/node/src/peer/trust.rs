//! Keeps a connection from outlasting the secret that opened it.
//!
//! Each end keeps the other's last proof, and checks it again once a secret has retired. To close
//! every link at that moment would cost open transactions their turns. So an end of a link sends a
//! new proof as soon as it has a new secret, and only the links of those who lack it end.

use std::{io, sync::Arc};

use parking_lot::Mutex;

use fencepost_access::Keys;

/// What one end of a connection knows of the other's secrets.
#[derive(Clone)]
pub struct Trust {
    keys: Keys,
    /// The addresses of the end that dialled, and of the end that answered.
    ends: Arc<(String, String)>,
    /// This end's role and the other's. A proof on a link names its sender's, so that it is of no
    /// use to send it back, or to dial with it.
    roles: [&'static str; 2],
    last: Arc<Mutex<Proof>>,
}

struct Proof {
    text: String,
    signer: String,
    /// The oldest secret that was in force when the other end was last accepted.
    accepted_under: u32,
}

impl Trust {
    /// For the end that dials. The other end shows at most a certificate, of any secret in force.
    pub fn dialling(keys: &Keys, from: &str, to: &str) -> Self {
        Self::new(keys, (from, to), ["dials", "answers"], "")
    }

    /// For the end that is dialled, if the request's proof holds.
    pub fn answering(keys: &Keys, from: &str, to: &str, proof: &str) -> Option<Self> {
        let trust = Self::new(keys, (from, to), ["answers", "dials"], proof);
        keys.proves(proof, from, to).then_some(trust)
    }

    fn new(keys: &Keys, (from, to): (&str, &str), roles: [&'static str; 2], proof: &str) -> Self {
        let accepted_under = *keys.in_force().start();
        let last = Proof { text: proof.into(), signer: from.into(), accepted_under };
        let ends = Arc::new((from.into(), to.into()));
        Self { keys: keys.clone(), ends, roles, last: Arc::new(last.into()) }
    }

    /// Fails once every secret that the other end has proved has retired.
    pub fn check(&self) -> io::Result<()> {
        let (mut last, oldest) = (self.last.lock(), *self.keys.in_force().start());
        if last.accepted_under != oldest {
            if !self.keys.proves(&last.text, &last.signer, &self.ends.1) {
                return Err(io::Error::other("the peer has proved only a retired secret"));
            }
            last.accepted_under = oldest;
        }
        Ok(())
    }

    /// Takes in a proof that has come over the link.
    pub fn renew(&self, proof: &[u8]) {
        let mut last = self.last.lock();
        last.text = String::from_utf8_lossy(proof).into();
        last.signer = self.signer(self.roles[1]);
    }

    /// Gives this end's proof whenever the other end lacks that of its newest secret.
    pub fn renewals(&self) -> impl FnMut() -> Option<String> + use<> {
        // A store's first secret outlasts no other, so it needs no second proof.
        let (this, mut proved) = (self.clone(), 0);
        move || {
            let newest = *this.keys.in_force().end();
            let is_due = std::mem::replace(&mut proved, newest) < newest;
            is_due.then(|| this.keys.prove(&this.signer(this.roles[0]), &this.ends.1))
        }
    }

    /// No address has a line break, since it travels in a header.
    fn signer(&self, role: &str) -> String {
        format!("{role}\n{}", self.ends.0)
    }
}
