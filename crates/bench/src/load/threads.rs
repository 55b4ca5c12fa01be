//! Threads for the clients, each with a runtime of its own.
//!
//! A connection and all the calls on it stay on one thread. So no call wakes another thread, and
//! calls that are ready together share one message.

use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

#[derive(Clone)]
pub struct Threads(Vec<Handle>);

impl Threads {
    /// They end, with their tasks, when the guard is dropped. `count` must be at least 2.
    pub fn start(count: usize) -> std::io::Result<(Self, DropGuard)> {
        let stop = CancellationToken::new();
        let guard = stop.clone().drop_guard();
        let start = |_| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, stopped) = (runtime.handle().clone(), stop.clone().cancelled_owned());
            let thread = std::thread::Builder::new().name("clients".into());
            thread.spawn(move || runtime.block_on(stopped)).map(|_| handle)
        };
        Ok((Self((0..count).map(start).collect::<Result<_, _>>()?), guard))
    }

    /// Which thread has a node's writers.
    pub fn number(&self, node: usize) -> usize {
        node % self.all_of_writers().len()
    }

    pub fn all_of_writers(&self) -> &[Handle] {
        &self.0[..self.0.len().div_ceil(2)]
    }

    pub fn of_writers(&self, node: usize) -> &Handle {
        &self.0[self.number(node)]
    }

    /// Never a writers' thread, or subscribers that catch up would make sales late.
    pub fn of_subscribers(&self, node: usize) -> &Handle {
        &self.0[self.0.len() - 1 - node % (self.0.len() / 2)]
    }
}
