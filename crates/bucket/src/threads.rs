//! Pools of threads that outlast a limit on their number.

use std::{io, time::Duration};

use tokio::runtime::{Builder, Runtime};

/// Builds a runtime whose pool for blocking work always has a thread. When the system refuses
/// another, work then waits for one that exists. With none, Tokio would panic.
pub fn with_lasting_threads(builder: &mut Builder) -> io::Result<Runtime> {
    let runtime = builder.thread_keep_alive(Duration::MAX).build()?;
    runtime.spawn_blocking(|| {});
    Ok(runtime)
}
