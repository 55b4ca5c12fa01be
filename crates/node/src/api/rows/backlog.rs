//! Threads for decoding that has no end in sight: of feeds that are behind, and of large commits.
//!
//! On the node's own threads, every step of a sale would queue behind that work.

use fencepost_core::Result;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

use crate::api::streams::detached_on;

/// It has half as many threads as the node.
pub struct Backlog(Option<Runtime>);

impl Default for Backlog {
    fn default() -> Self {
        let threads = Handle::current().metrics().num_workers().div_ceil(2);
        let runtime = fencepost_bucket::with_lasting_threads(
            Builder::new_multi_thread()
                .worker_threads(threads)
                .max_blocking_threads(threads + 1)
                .thread_stack_size(fencepost_sqlite_build::STACK_BYTES)
                .thread_name("row-backlog")
                .enable_time(),
        );
        Self(Some(runtime.expect("a runtime without I/O needs nothing but threads")))
    }
}

impl Backlog {
    /// Like [`detached`](crate::api::detached). The work must leave its I/O to the node's threads.
    pub fn run<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        detached_on(self.threads(), work)
    }

    /// Runs work that keeps its thread to its end, and needs the stack of one that runs SQL.
    pub async fn run_sqlite(&self, work: impl FnOnce() + Send + 'static) {
        // It fails only if the node is stopping, which the work's own result shows.
        _ = AbortOnDropHandle::new(self.threads().spawn_blocking(work)).await;
    }

    pub fn threads(&self) -> &Handle {
        self.0.as_ref().expect("it is taken only when dropped").handle()
    }
}

impl Drop for Backlog {
    /// A runtime's own drop waits for its threads, which a task may not do.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn work_that_keeps_its_thread_holds_up_none_of_the_node() {
        let (backlog, (sold, sale)) = (Backlog::default(), std::sync::mpsc::channel());
        let patience = std::time::Duration::from_secs(30);
        let work = backlog.run(async move { Ok(sale.recv_timeout(patience)) });
        tokio::spawn(async move { sold.send(()) });
        assert_eq!(work.await, Ok(Ok(())));
    }
}
