//! Who runs the client's connections.
//!
//! A thread of the extension usually does, so that a node's pings are answered while the application
//! is busy. But handing each message from one thread to another costs as much as sending it, and
//! within a turn every other writer waits for that. So while a thread of the application wants or
//! holds a turn, it runs the connections itself whenever it waits for an answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread::{self, Thread};
use std::time::Duration;

use tokio::runtime::{Builder, EnterGuard, Runtime};
use tokio::sync::Notify;

use crate::ffi::signals;

/// While the application computes inside a turn, the connections are still run this often.
const TICK: Duration = Duration::from_millis(20);
/// Rounds of a tick: enough to read a message, handle it and write the answer.
const TICK_ROUNDS: usize = 4;

pub struct Driver {
    shared: Arc<Shared>,
    background: Thread,
}

struct Shared {
    runtime: Runtime,
    /// How many [`Driving`] there are.
    driving: AtomicUsize,
    taken_over: Notify,
}

/// Keeps the background thread out of the way until it is dropped.
pub struct Driving(&'static Driver);

impl Driver {
    pub fn start() -> std::io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        let runtime = builder.on_thread_start(signals::block_all).enable_all().build()?;
        let shared = Arc::new(Shared { runtime, driving: 0.into(), taken_over: Notify::new() });
        let (own, thread) = (shared.clone(), thread::Builder::new().name("fencepost".into()));
        Ok(Self { shared, background: thread.spawn(move || own.run())?.thread().clone() })
    }

    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        signals::without_sigpipe(|| self.shared.runtime.block_on(future))
    }

    pub fn enter(&self) -> EnterGuard<'_> {
        self.shared.runtime.enter()
    }

    pub fn take_over(&'static self) -> Driving {
        if self.shared.driving.fetch_add(1, SeqCst) == 0 {
            self.shared.taken_over.notify_one();
        }
        Driving(self)
    }
}

impl Drop for Driving {
    fn drop(&mut self) {
        // Also while others drive, as the end of a turn may have left a message to send.
        self.0.shared.driving.fetch_sub(1, SeqCst);
        self.0.background.unpark();
    }
}

impl Shared {
    fn run(&self) {
        signals::block_all();
        loop {
            if self.driving.load(SeqCst) == 0 {
                self.runtime.block_on(self.taken_over.notified());
            } else {
                thread::park_timeout(TICK);
                self.runtime.block_on(async {
                    for _ in 0..TICK_ROUNDS {
                        tokio::task::yield_now().await;
                    }
                });
            }
        }
    }
}
