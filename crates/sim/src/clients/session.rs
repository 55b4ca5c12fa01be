//! A client's session with one node: the library's queue of starts, and the node's count of those
//! that it has reached.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use fencepost_client::policy::{COMMITTING_FOR, Next, Starts};
use fencepost_core::VolumeName;
use tokio::{sync::oneshot, time::Instant};

/// As in the gRPC face: starts past this many that wait for their pages do not count as reached.
const FETCHING_MAX: u64 = 256;

#[derive(Default)]
pub struct Session {
    starts: RefCell<Starts<oneshot::Sender<Start>>>,
    begun: Cell<u64>,
    fetching: Cell<u64>,
    committed_at: Cell<Option<Instant>>,
}

/// A start on its way to the node, which reaches it when this is dropped.
pub struct Start(Rc<Session>);

/// A start that waits for its pages, until this is dropped.
pub struct Fetching<'a>(&'a Session);

impl Session {
    /// Waits until a start may be sent. `None` if the client sheds it.
    pub async fn queue(self: &Rc<Self>, volume: &VolumeName) -> Option<Start> {
        let (send, sent) = oneshot::channel();
        let at_once = self.starts.borrow_mut().offer(volume, send, Instant::now());
        match at_once {
            Some(_) => Some(Start(self.clone())),
            None => sent.await.ok(),
        }
    }

    pub fn fetching(&self) -> Fetching<'_> {
        self.fetching.update(|count| count + 1);
        Fetching(self)
    }

    /// The client looks at its queue whenever the node has told it anything.
    pub fn heard(self: &Rc<Self>) {
        let held_back = self.fetching.get().saturating_sub(FETCHING_MAX);
        let now = Instant::now();
        self.starts.borrow_mut().reached(self.begun.get() - held_back, now);
        let poll = || self.starts.borrow_mut().poll(now);
        while let Some(next) = poll() {
            if let Next::Send(send) = next {
                drop(send.send(Start(self.clone())));
            }
        }
    }

    pub fn note_commit(&self) {
        self.committed_at.set(Some(Instant::now()));
    }

    pub fn is_committing(&self) -> bool {
        self.committed_at.get().is_some_and(|at| at.elapsed() < COMMITTING_FOR)
    }
}

impl Drop for Start {
    fn drop(&mut self) {
        self.0.begun.update(|count| count + 1);
        self.0.heard();
    }
}

impl Drop for Fetching<'_> {
    fn drop(&mut self) {
        self.0.fetching.update(|count| count - 1);
    }
}
