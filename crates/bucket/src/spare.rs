//! Gives work only the processor time that nothing else wants.
//!
//! *Idle threads* run under Linux's `SCHED_IDLE`, so any other thread takes their core at once. On a
//! full machine one may then stand still for seconds, at any instruction. So it must never hold
//! anything that a sale needs, and that includes the locks with which Tokio wakes a task. Each has a
//! *minder* of ordinary priority, which takes its jobs from the queue and delivers their results. Only
//! that minder ever waits for it.
//!
//! Work that needs locks cannot run there, and takes [turns](crate::turns) instead.
//!
//! The *reserve* is one more ordinary thread. It does the jobs that are overdue, and rests for most
//! of its time, so work goes on slowly however full the machine is.

#![allow(clippy::disallowed_methods, reason = "this is where the real world comes in")]

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use std::{io, panic, sync::Arc, thread};

use parking_lot::Mutex;

/// The reserve does a job that no idle thread has begun within this time.
const START_PATIENCE: Duration = Duration::from_millis(10);
/// It waits this much longer for one that has begun.
const END_PATIENCE: Duration = Duration::from_millis(20);
/// It works for one part in this many of its time.
const RESERVE_SHARE: u32 = 4;
/// It never rests for longer, so that one slow job holds up no other.
const REST_MAX: Duration = Duration::from_millis(30);

/// Work that takes no lock and wakes nobody. It may run twice, and gives the step that hands its
/// result on, which may do both.
pub type SpareWork = Box<dyn Fn() -> Box<dyn FnOnce() + Send> + Send + Sync>;

struct Job {
    work: SpareWork,
    queued_at: Instant,
    has_begun: AtomicBool,
    is_done: AtomicBool,
}

/// The threads. They end when this is dropped.
pub(crate) struct Spare {
    to_minders: Sender<Arc<Job>>,
    to_reserve: Sender<Arc<Job>>,
}

impl Spare {
    /// With so many idle threads.
    pub fn start(count: u32) -> io::Result<Self> {
        let named = |name: &str| thread::Builder::new().name(name.into());
        let ((to_minders, queue), (to_reserve, copies)) = (channel(), channel());
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..count {
            let (queue, (to_idle, jobs), (to_minder, results)) =
                (queue.clone(), channel(), channel());
            named("idle").spawn(move || work_when_idle(&jobs, &to_minder))?;
            named("idle-minder").spawn(move || mind(&queue, &to_idle, &results))?;
        }
        named("idle-reserve").spawn(move || do_overdue_jobs(&copies))?;
        Ok(Self { to_minders, to_reserve })
    }

    pub fn run(&self, work: SpareWork) {
        let (has_begun, is_done) = Default::default();
        let job = Arc::new(Job { work, queued_at: Instant::now(), has_begun, is_done });
        // Only the end of the process stops those threads.
        let _ = (self.to_minders.send(job.clone()), self.to_reserve.send(job));
    }
}

type Delivery = Option<Box<dyn FnOnce() + Send>>;

impl Job {
    /// As in Tokio, a panic ends only the job.
    fn run(&self) -> Delivery {
        self.has_begun.store(true, Relaxed);
        let work = || panic::catch_unwind(panic::AssertUnwindSafe(&self.work)).ok();
        if self.is_done.load(Relaxed) { None } else { work() }
    }

    /// Hands the result on, unless another thread has.
    fn deliver(&self, delivery: Delivery) {
        if !self.is_done.swap(true, Relaxed)
            && let Some(deliver) = delivery
        {
            deliver();
        }
    }
}

/// It sends each job back, as the last owner of a job may wake its caller.
fn work_when_idle(jobs: &Receiver<Arc<Job>>, minder: &Sender<(Delivery, Arc<Job>)>) {
    enter_idle_class();
    jobs.iter().for_each(|job| drop(minder.send((job.run(), job))));
}

fn mind(
    queue: &Mutex<Receiver<Arc<Job>>>,
    idle: &Sender<Arc<Job>>,
    results: &Receiver<(Delivery, Arc<Job>)>,
) {
    let next = || queue.lock().iter().find(|job| !job.is_done.load(Relaxed));
    while let Some(job) = next()
        && idle.send(job).is_ok()
        && let Ok((delivery, job)) = results.recv()
    {
        job.deliver(delivery);
    }
}

fn do_overdue_jobs(jobs: &Receiver<Arc<Job>>) {
    for job in jobs {
        let is_open = || !job.is_done.load(Relaxed);
        if is_open() {
            thread::sleep(START_PATIENCE.saturating_sub(job.queued_at.elapsed()));
        }
        if is_open() && job.has_begun.load(Relaxed) {
            thread::sleep(END_PATIENCE);
        }
        let began = Instant::now();
        if is_open() {
            job.deliver(job.run());
            thread::sleep(REST_MAX.min(began.elapsed() * (RESERVE_SHARE - 1)));
        }
    }
}

/// Where the system refuses, or has no such class, only the number of threads limits the work.
#[allow(unsafe_code)]
pub(crate) fn enter_idle_class() {
    #[cfg(target_os = "linux")]
    // SAFETY: all zeros are a valid parameter, which the call only reads. The id 0 names this thread.
    let _ = unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) };
}

#[cfg(test)]
mod tests {
    use super::*;

    fn thread_name() -> String {
        thread::current().name().unwrap_or_default().into()
    }

    /// Gives what `work` found, and the thread that delivered it.
    fn run<T: Send + 'static>(
        spare: &Spare,
        work: impl Fn() -> T + Send + Sync + 'static,
    ) -> Receiver<(T, String)> {
        let (done, results) = channel();
        let work = move || {
            let (found, done) = (work(), done.clone());
            Box::new(move || drop(done.send((found, thread_name())))) as Box<_>
        };
        spare.run(Box::new(work));
        results
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn work_runs_in_the_idle_class_and_an_ordinary_thread_delivers_it() {
        let policy = || {
            let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            stat.split(' ').nth(40).unwrap().parse::<i32>().unwrap()
        };
        // The reserve gets no jobs, or on a full machine it would do this one.
        let (spare, (to_reserve, _unread)) = (Spare::start(1).unwrap(), channel());
        let spare = Spare { to_reserve, ..spare };
        let found = run(&spare, policy).recv().unwrap();
        assert_eq!(found, (libc::SCHED_IDLE, "idle-minder".into()));
    }

    #[test]
    fn jobs_are_done_once_although_the_idle_thread_stands_still_inside_one() {
        let (spare, gate) = (Spare::start(1).unwrap(), Arc::new(Mutex::new(())));
        let closed = gate.lock();
        let results = [1, 2, 3].map(|number| {
            let gate = gate.clone();
            run(&spare, move || {
                if thread_name() == "idle" {
                    drop(gate.lock());
                }
                number
            })
        });
        for (number, results) in (1..).zip(&results) {
            assert_eq!(results.recv(), Ok((number, "idle-reserve".into())));
        }
        drop(closed);
        assert_eq!(results.iter().flatten().count(), 0);
    }
}
