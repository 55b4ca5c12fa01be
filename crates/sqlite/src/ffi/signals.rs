//! Keeps the extension's sockets and threads from disturbing the application's signals.

use std::ptr::null_mut;

/// Leaves all signals to the application's threads.
pub fn block_all() {
    unsafe {
        let mut all = std::mem::zeroed();
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_BLOCK, &all, null_mut());
    }
}

/// Runs `work` on a thread of the application, so that a write to a dead node does not end the
/// process with SIGPIPE.
pub fn without_sigpipe<T>(work: impl FnOnce() -> T) -> T {
    unsafe {
        let (mut pipe, mut before, mut pending) = std::mem::zeroed();
        libc::sigemptyset(&mut pipe);
        libc::sigaddset(&mut pipe, libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, &pipe, &mut before);
        let result = work();
        if libc::sigismember(&before, libc::SIGPIPE) == 0 {
            libc::sigpending(&mut pending);
            if libc::sigismember(&pending, libc::SIGPIPE) == 1 {
                libc::sigwait(&pipe, &mut 0);
            }
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &pipe, null_mut());
        }
        result
    }
}
