//! How often a node asks again for what is not there yet: a sequencer, news of one, or a letter.

use std::time::Duration;

/// The longer it has asked in vain, the less it matters to be quick. So a pause is at least this
/// share of that time, up to a limit.
const WAIT_SHARE: u32 = 8;
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// So many can ask at full pace at once.
const ASKERS: f64 = 32.0;

/// How many times more slowly than a lone asker each of so many asks. Otherwise all together would
/// swamp those whom they ask.
pub fn crowd(askers: usize) -> f64 {
    (askers as f64 / ASKERS).max(1.0)
}

/// The pause before the next try. A lone asker starts with `gap`.
pub fn pause(gap: Duration, crowd: f64, waited: Duration) -> Duration {
    gap.mul_f64(crowd).max(PAUSE_MAX.min(waited / WAIT_SHARE))
}
