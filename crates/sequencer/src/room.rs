//! How many earlier batches a slot may carry.
//!
//! Carrying buys time with the sequencer's bandwidth, which commits and their followers need
//! first. So the number halves at each sign of a queue on the link, and comes back slowly. There
//! are two signs: links delay their messages, or puts take much longer than they used to.

use std::time::Duration;

use fencepost_log::overlap::REACH;

/// A longer wait costs commits more than carrying saves them.
const WAIT_MAX: Duration = Duration::from_millis(15);
/// Each calm look adds this much of a batch.
const RISE_BATCHES: f64 = 0.1;
/// How many puts make one median.
const SAMPLES: usize = 32;
/// Puts are slow when their median is over this many times the usual one, plus a margin for stores
/// that answer at once.
const SLOW_FACTOR: f64 = 1.4;
const SLOW_MARGIN: Duration = Duration::from_millis(5);
/// The usual median moves by these shares of its distance from a new one. It rises slowly, so that
/// a growing queue is not taken for a slower store.
const USUAL_FALLS: f64 = 1.0 / 4.0;
const USUAL_RISES: f64 = 1.0 / 64.0;

pub(crate) struct Room {
    batches: f64,
    put_times: Vec<Duration>,
    usual_put: Option<Duration>,
    puts_are_slow: bool,
}

impl Default for Room {
    fn default() -> Self {
        let (put_times, usual_put) = (Vec::new(), None);
        Self { batches: REACH as f64, put_times, usual_put, puts_are_slow: false }
    }
}

impl Room {
    /// Never more than [`REACH`]: successors rely on that.
    pub fn batches(&self) -> usize {
        self.batches as usize
    }

    /// Notes how long most nodes wait for this one.
    pub fn look(&mut self, wait: Duration) {
        if wait > WAIT_MAX {
            self.batches /= 2.0;
        } else if !self.puts_are_slow {
            self.batches = (self.batches + RISE_BATCHES).min(REACH as f64);
        }
    }

    pub fn put_took(&mut self, took: Duration) {
        self.put_times.push(took);
        if self.put_times.len() < SAMPLES {
            return;
        }
        let median = *self.put_times.select_nth_unstable(SAMPLES / 2).1;
        self.put_times.clear();
        let usual = self.usual_put.unwrap_or(median);
        self.puts_are_slow = median > usual.mul_f64(SLOW_FACTOR) + SLOW_MARGIN;
        if self.puts_are_slow {
            self.batches /= 2.0;
        }
        let share = if median < usual { USUAL_FALLS } else { USUAL_RISES };
        self.usual_put = Some(usual.mul_f64(1.0 - share) + median.mul_f64(share));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALM: Duration = Duration::ZERO;

    /// Gives what a slot may carry after so many looks, with twelve puts between each two.
    fn after(room: &mut Room, looks: usize, wait: Duration, put_ms: u64) -> usize {
        for _ in 0..looks {
            (0..12).for_each(|_| room.put_took(Duration::from_millis(put_ms)));
            room.look(wait);
        }
        room.batches()
    }

    #[test]
    fn nothing_is_carried_while_nodes_wait() {
        let mut room = Room::default();
        assert_eq!(after(&mut room, 50, CALM, 50), 7);
        assert_eq!(after(&mut room, 3, 2 * WAIT_MAX, 50), 0);
        assert_eq!(after(&mut room, 50, 2 * WAIT_MAX, 50), 0);
        assert_eq!(after(&mut room, 15, CALM, 50), 1);
        assert_eq!(after(&mut room, 60, CALM, 50), 7);
    }

    #[test]
    fn slow_puts_stop_the_carrying_until_they_prove_to_be_the_stores_own_pace() {
        let mut room = Room::default();
        assert_eq!(after(&mut room, 50, CALM, 50), 7);
        assert_eq!(after(&mut room, 12, CALM, 100), 0);
        assert_eq!(after(&mut room, 40, CALM, 100), 0);
        assert_eq!(after(&mut room, 150, CALM, 100), 7);
    }
}
