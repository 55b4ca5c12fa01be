//! Threads for the clients, each with a runtime of its own.
//!
//! A connection and all the calls on it stay on one thread. So no call wakes another thread, and
//! calls that are ready together share one message.

use anyhow::{Context, Result};
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::rig::Rig;

#[derive(Clone)]
pub struct Threads(Vec<Handle>);

impl Threads {
    /// They end, with their tasks, when the guard is dropped.
    pub async fn start(rig: &Rig) -> Result<(Self, DropGuard)> {
        let (stop, count, mut handles) = (CancellationToken::new(), rig.threads(), Vec::new());
        let guard = stop.clone().drop_guard();
        for number in 0..count {
            let (name, cores) = match number < count.div_ceil(2) {
                true => ("tills", &rig.options.till_cores),
                false => ("subscribers", &rig.options.subscriber_cores),
            };
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, stopped) = (runtime.handle().clone(), stop.clone().cancelled_owned());
            let thread = std::thread::Builder::new().name(name.into());
            thread.spawn(move || runtime.block_on(stopped))?;
            if let Some(cores) = cores.clone() {
                let entered = handle.spawn(async move { cores.enter() }).await?;
                entered.with_context(|| format!("cannot keep the {name} on those cores"))?;
            }
            handles.push(handle);
        }
        Ok((Self(handles), guard))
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
