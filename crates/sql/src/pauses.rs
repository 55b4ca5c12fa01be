//! Notices that the whole process has stood still, so that no request is blamed for that time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const TICK: Duration = Duration::from_millis(100);
/// A longer gap between two ticks is a pause.
const GAP_MAX: Duration = Duration::from_secs(1);

pub struct Pauses(Arc<Mutex<Seen>>);

struct Seen {
    tick: Instant,
    pause_end: Option<Instant>,
}

impl Pauses {
    /// It ticks on a thread of its own, as a runtime that is only busy is late too.
    pub fn start(on_tick: fn()) -> Self {
        let seen = Arc::new(Mutex::new(Seen { tick: Instant::now(), pause_end: None }));
        let weak = Arc::downgrade(&seen);
        std::thread::spawn(move || {
            while weak.upgrade().map(|seen| seen.lock().tick()).is_some() {
                on_tick();
                std::thread::sleep(TICK);
            }
        });
        Self(seen)
    }

    /// Whether a pause has ended within the last `span`.
    pub fn any_within(&self, span: Duration) -> bool {
        self.0.lock().tick().is_some_and(|end| end.elapsed() < span)
    }
}

impl Seen {
    /// Gives the end of the last pause.
    fn tick(&mut self) -> Option<Instant> {
        let now = Instant::now();
        if now - std::mem::replace(&mut self.tick, now) > GAP_MAX {
            self.pause_end = Some(now);
        }
        self.pause_end
    }
}
