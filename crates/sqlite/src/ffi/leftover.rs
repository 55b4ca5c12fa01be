//! The connections that may have a lock left over, as `database/leftover.rs` describes.

use std::sync::{Mutex, OnceLock};

use super::Connection;
use crate::process::lock;

/// It is set at the first such lock.
static CONNECTIONS: OnceLock<Mutex<Vec<usize>>> = OnceLock::new();

/// Keeps its connection among them.
pub struct Leftover(usize);

impl Connection {
    pub fn note_leftover_lock(&self) -> Leftover {
        self.chain_authorizer();
        lock(CONNECTIONS.get_or_init(Mutex::default)).push(self.id());
        Leftover(self.id())
    }

    /// One of the program's statements is being prepared. No volume may be borrowed.
    pub fn end_leftover_lock(&self) {
        let is_listed = CONNECTIONS.get().is_some_and(|all| lock(all).contains(&self.id()));
        if is_listed && self.is_idle() && !self.is_in_transaction() {
            forget(self.id());
            // Any read ends all locks. This one leaves the schema alone, which the parser is using.
            self.run_unasked(c"PRAGMA schema_version");
        }
    }
}

impl Drop for Leftover {
    fn drop(&mut self) {
        forget(self.0);
    }
}

fn forget(id: usize) {
    if let Some(mut all) = CONNECTIONS.get().map(lock)
        && let Some(at) = all.iter().position(|it| *it == id)
    {
        all.swap_remove(at);
    }
}
