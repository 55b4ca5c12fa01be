//! How long a transaction that writes may be silent before it gives way to other writers.
//!
//! A dead client looks like a slow one, and a closed connection proves nothing, as many clients and
//! proxies use one for each request. A slow client that gives way fails if others change what it has
//! read, and on a busy volume it would fail at every try. So each volume learns from the clients
//! that did come back.

use std::time::Duration;

use fencepost_core::VolumeName;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::limits::{SILENCE_MAX_LEAST, SILENCE_TIME_KEPT};

/// For the volumes with slow clients: twice their longest silence, and when that is forgotten.
#[derive(Default)]
pub struct Patience(FxHashMap<VolumeName, (Duration, Instant)>);

impl Patience {
    pub fn of(&self, volume: &VolumeName, now: Instant) -> Duration {
        let learnt = self.0.get(volume).filter(|(_, until)| now < *until);
        learnt.map_or(SILENCE_MAX_LEAST, |(patience, _)| *patience)
    }

    /// A transaction of the volume has gone on after this `silence`.
    pub fn learn(&mut self, volume: &VolumeName, silence: Duration, now: Instant) {
        let (known, wanted) = (self.of(volume, now), 2 * silence);
        // A much shorter silence must not keep a long patience alive.
        if wanted > SILENCE_MAX_LEAST && wanted > known * 3 / 4 {
            if self.0.len() == self.0.capacity() {
                self.0.retain(|_, (_, until)| now < *until);
            }
            self.0.insert(volume.clone(), (wanted.max(known), now + SILENCE_TIME_KEPT));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_waits_for_clients_as_slow_as_those_it_has_had_lately() {
        let [shop, other] = ["shop", "other"].map(|name| name.parse::<VolumeName>().unwrap());
        let (mut patience, start, second) =
            (Patience::default(), Instant::now(), Duration::from_secs(1));
        patience.learn(&other, second / 100, start);
        patience.learn(&shop, second, start);
        assert_eq!(patience.of(&other, start), SILENCE_MAX_LEAST);
        patience.learn(&shop, second * 9 / 10, start + 30 * second);
        patience.learn(&shop, second / 2, start + 80 * second);
        assert_eq!(patience.of(&shop, start + 85 * second), 2 * second);
        assert_eq!(patience.of(&shop, start + 90 * second), SILENCE_MAX_LEAST);
    }
}
