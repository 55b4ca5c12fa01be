//! A client's session with one node: the library's queue of starts, and the node's count of those
//! that it has reached.

use std::cell::{Cell, RefCell};
use std::{rc::Rc, time::Duration};

use fencepost_client::policy::{Chains, Deadline, Ending, Starts};
use fencepost_core::{Chainer, VolumeName};
use tokio::{sync::oneshot, time::Instant};

type Queued = (VolumeName, oneshot::Sender<(Start, InFlight)>);

#[derive(Default)]
pub struct Session {
    starts: RefCell<Starts<Queued>>,
    begun: Cell<u64>,
    pub chainer: Chainer,
    pub chains: Chains,
}

/// A start on its way to the node, which reaches it when this is dropped.
pub struct Start(Rc<Session>);

/// A call that counts in its volume's window, until this is dropped.
pub struct InFlight {
    session: Rc<Session>,
    volume: VolumeName,
    since: Instant,
    pub ending: fn(Duration) -> Ending,
    /// Whether it has brought a seat in a chained turn.
    pub is_chained: bool,
}

/// The same for an attempt that follows a conflict.
pub struct Rerun(Rc<Session>, VolumeName);

impl Session {
    /// Waits until a start may be sent. `None` if the queue is full.
    pub async fn queue(
        self: &Rc<Self>,
        volume: &VolumeName,
        deadline: Deadline,
    ) -> Option<(Start, InFlight)> {
        if !self.starts.borrow_mut().admits(volume, deadline, Instant::now()) {
            return None;
        }
        let ((send, sent), since) = (oneshot::channel(), deadline.began());
        let at_once =
            self.starts.borrow_mut().offer(volume, (volume.clone(), send), since, Instant::now());
        match at_once {
            Some(_) => Some((Start(self.clone()), self.in_flight(volume.clone()))),
            None => sent.await.ok(),
        }
    }

    /// Takes back a start whose wait was given up.
    pub fn withdraw(self: &Rc<Self>, volume: &VolumeName) {
        self.starts.borrow_mut().withdraw(volume, |(_, send)| send.is_closed());
        self.heard();
    }

    pub fn committing(self: &Rc<Self>, volume: &VolumeName) -> InFlight {
        self.starts.borrow_mut().committing(volume);
        let mut commit = self.in_flight(volume.clone());
        commit.ending = |_| Ending::Failed;
        commit
    }

    fn in_flight(self: &Rc<Self>, volume: VolumeName) -> InFlight {
        let (session, since) = (self.clone(), Instant::now());
        InFlight { session, volume, since, ending: Ending::Started, is_chained: false }
    }

    /// The client looks at its queue whenever the node has told it anything.
    pub fn heard(self: &Rc<Self>) {
        let now = Instant::now();
        self.starts.borrow_mut().reached(self.begun.get(), now);
        let poll = || self.starts.borrow_mut().poll(now, |(_, send)| send.is_closed());
        while let Some((volume, send)) = poll() {
            drop(send.send((Start(self.clone()), self.in_flight(volume))));
        }
    }
}

impl InFlight {
    /// Ends a commit that has brought another attempt, which keeps its place.
    pub fn lose(mut self) -> Rerun {
        self.ending = |_| Ending::Lost;
        Rerun(self.session.clone(), self.volume.clone())
    }
}

impl Drop for Rerun {
    fn drop(&mut self) {
        self.0.starts.borrow_mut().leave_window(&self.1);
        self.0.heard();
    }
}

impl Drop for InFlight {
    fn drop(&mut self) {
        let ending = (self.ending)(self.since.elapsed());
        self.session.starts.borrow_mut().ended_with(&self.volume, ending, self.is_chained);
        self.session.heard();
    }
}

impl Drop for Start {
    fn drop(&mut self) {
        self.0.begun.update(|count| count + 1);
        self.0.heard();
    }
}
