//! What the connections of one process share. A forked child makes its own.

use std::{
    sync::{Mutex, MutexGuard, PoisonError},
    thread::{self, ThreadId},
};

use fencepost_client::{Lsn, VolumeName};
use libsqlite3_sys as sys;

use crate::driver::Driver;
use crate::fault::{Fault, Result};
use crate::options::Options;
use crate::sharing::Sharing;

pub struct Process {
    id: u32,
    pub driver: Driver,
    pub sharing: Sharing,
    writers: Mutex<Vec<Writer>>,
}

#[derive(Clone, PartialEq)]
struct Writer {
    connection: usize,
    thread: ThreadId,
    volume: VolumeName,
    nodes: String,
    /// The LSN that its turn began from, if that was not durable yet.
    tip: Option<Lsn>,
}

impl Process {
    pub fn current() -> Result<&'static Self> {
        static CURRENT: Mutex<Option<&'static Process>> = Mutex::new(None);
        let mut current = lock(&CURRENT);
        if let Some(process) = current.filter(|process| process.is_current()) {
            return Ok(process);
        }
        let (sharing, writers) = Default::default();
        let process = Self { id: std::process::id(), driver: Driver::start()?, sharing, writers };
        Ok(*current.insert(Box::leak(Box::new(process))))
    }

    pub fn is_current(&self) -> bool {
        self.id == std::process::id()
    }

    /// This thread's write transactions on volumes of that name.
    fn thread_writers(&self, volume: &VolumeName) -> Vec<Writer> {
        let thread = thread::current().id();
        let is_own = |writer: &&Writer| writer.thread == thread && writer.volume == *volume;
        lock(&self.writers).iter().filter(is_own).cloned().collect()
    }

    /// Whether this thread writes to that name through other nodes, which may be another cluster.
    pub fn thread_may_write(&self, options: &Options) -> bool {
        self.thread_writers(&options.volume).iter().any(|writer| writer.nodes != options.nodes)
    }

    pub fn thread_tip(&self, volume: &VolumeName) -> Option<Lsn> {
        self.thread_writers(volume).iter().find_map(|writer| writer.tip)
    }

    /// Fails if a write transaction could not be atomic, or would wait for its own thread.
    pub fn may_claim(&self, connection: usize, options: &Options) -> Result<()> {
        if lock(&self.writers).iter().any(|writer| writer.connection == connection) {
            return Err(two_databases());
        }
        if self.thread_writers(&options.volume).iter().any(|writer| writer.nodes == options.nodes) {
            return Err(waits_for_itself());
        }
        Ok(())
    }

    /// Records a write transaction.
    pub fn claim(
        &'static self,
        connection: usize,
        options: &Options,
        tip: Option<Lsn>,
    ) -> Result<Bound<Claim>> {
        self.may_claim(connection, options)?;
        let (volume, nodes) = (options.volume.clone(), options.nodes.clone());
        let writer = Writer { connection, thread: thread::current().id(), volume, nodes, tip };
        lock(&self.writers).push(writer.clone());
        Ok(self.bind(Claim { process: self, writer }))
    }

    pub fn bind<T>(&'static self, value: T) -> Bound<T> {
        Bound { process: self, value: Some(value) }
    }
}

pub fn two_databases() -> Fault {
    Fault::refused(
        "a transaction that writes to a volume cannot lock another database for writing; attach \
         the others with mode=ro, or write to each in a transaction of its own",
    )
}

pub fn waits_for_itself() -> Fault {
    Fault::new(sys::SQLITE_BUSY, "another connection of this thread is writing to the volume")
}

pub struct Claim {
    process: &'static Process,
    writer: Writer,
}

impl Drop for Claim {
    fn drop(&mut self) {
        lock(&self.process.writers).retain(|writer| *writer != self.writer);
    }
}

/// A value that a forked child may neither use nor drop: its sockets are the parent's, and its
/// locks may be held by a thread that the child does not have.
pub struct Bound<T> {
    pub process: &'static Process,
    value: Option<T>,
}

impl<T> Bound<T> {
    pub fn get(&mut self) -> Result<&mut T> {
        self.value.as_mut().filter(|_| self.process.is_current()).ok_or_else(forked)
    }

    pub fn into_inner(mut self) -> Result<T> {
        self.value.take_if(|_| self.process.is_current()).ok_or_else(forked)
    }
}

impl<T> Drop for Bound<T> {
    fn drop(&mut self) {
        if !self.process.is_current() {
            std::mem::forget(self.value.take());
        }
    }
}

fn forked() -> Fault {
    let message = "this transaction began before a fork, and only the parent can go on with it";
    Fault::new(sys::SQLITE_IOERR, message)
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
