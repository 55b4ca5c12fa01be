//! How long a request is made to take.

use std::time::{Duration, SystemTime};
use std::{fmt, str::FromStr};

use rand_distr::{Distribution, StandardNormal};
use serde::{Deserialize, Serialize};

const LATENCY_MS_MAX: u32 = 60_000;
const TAIL_SHARE: f64 = 0.01;
const TAIL: Latency = Latency::even(200, 800);

const S3_MEDIAN: Duration = Duration::from_millis(100);
/// The standard deviation of the time's logarithm that puts the p99 at 195 ms.
const S3_SIGMA: f64 = 0.287;
const S3_BYTES_PER_S: f64 = (90 << 20) as f64;

/// A slow spell starts this often, lasts this long, and adds this much to each request that starts
/// in it. Spells go by the time of day, so that all processes of a store have them together.
const SPELL_GAP: Duration = Duration::from_secs(5);
const SPELL_LENGTH: Duration = Duration::from_millis(250);
const SPELL_EXTRA: Duration = Duration::from_millis(200);

/// The usual time of a request. The default is no time at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Latency {
    /// Like Amazon S3's, and written `s3`: log-normal with a median of 100 ms and a p99 of 195 ms,
    /// plus the time that the request's bytes need at 90 MiB/s.
    S3,
    /// Drawn evenly from a range, and written `20-80`.
    #[serde(untagged)]
    Even {
        /// The shortest.
        min_ms: u32,
        /// The longest.
        max_ms: u32,
    },
}

impl Default for Latency {
    fn default() -> Self {
        Self::even(0, 0)
    }
}

impl Latency {
    /// What the benchmark assumes of an object store.
    pub const TYPICAL: Self = Self::even(20, 80);

    /// Drawn evenly from `min_ms` to `max_ms`.
    pub const fn even(min_ms: u32, max_ms: u32) -> Self {
        Self::Even { min_ms, max_ms }
    }

    fn draw(self) -> Duration {
        match self {
            Self::S3 => {
                let deviations: f64 = StandardNormal.sample(&mut rand::rng());
                S3_MEDIAN.mul_f64((S3_SIGMA * deviations).exp())
            }
            Self::Even { min_ms, max_ms } => {
                let spread = Duration::from_millis(max_ms.saturating_sub(min_ms).into());
                Duration::from_millis(min_ms.into()) + spread.mul_f64(rand::random())
            }
        }
    }

    /// What a body of this size adds to a request's time.
    pub(crate) fn transfer_time(self, body_bytes: u64) -> Duration {
        match self {
            Self::S3 => Duration::from_secs_f64(body_bytes as f64 / S3_BYTES_PER_S),
            Self::Even { .. } => Duration::ZERO,
        }
    }
}

impl FromStr for Latency {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let lower = text.trim().to_ascii_lowercase();
        if lower == "s3" {
            return Ok(Self::S3);
        }
        let (min, max) = lower.split_once('-').unwrap_or((&lower, &lower));
        let ms = |part: &str| part.trim().trim_end_matches("ms").trim().parse().ok();
        match (ms(min), ms(max)) {
            (Some(min_ms), Some(max_ms)) if min_ms <= max_ms && max_ms <= LATENCY_MS_MAX => {
                Ok(Self::even(min_ms, max_ms))
            }
            _ => Err(format!(
                "a latency is MIN-MAX in milliseconds, up to {LATENCY_MS_MAX}, such as 20-80, \
                 or s3; got {text:?}"
            )),
        }
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::S3 => f.write_str("s3"),
            Self::Even { min_ms, max_ms } => write!(f, "{min_ms}-{max_ms}"),
        }
    }
}

/// The time that each request takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    /// Drawn afresh for each request.
    pub latency: Latency,
    /// Whether 1% of requests take 200-800 ms more.
    #[serde(default)]
    pub tail: bool,
    /// Whether, for 250 ms in every 5 s, all requests take 200 ms more.
    #[serde(default)]
    pub spells: bool,
}

impl From<Latency> for Delay {
    fn from(latency: Latency) -> Self {
        Self { latency, ..Self::default() }
    }
}

impl Delay {
    /// The time of a request that starts at `now`, without that of its bytes.
    pub(crate) fn draw(self, now: SystemTime) -> Duration {
        let clock = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let mut time = self.latency.draw();
        if self.tail && rand::random_bool(TAIL_SHARE) {
            time += TAIL.draw();
        }
        if self.spells && clock.as_millis() % SPELL_GAP.as_millis() < SPELL_LENGTH.as_millis() {
            time += SPELL_EXTRA;
        }
        time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn s3_has_its_median_its_p99_and_its_speed() {
        let latency: Latency = " S3".parse().unwrap();
        let mut times: Vec<_> = (0..200_000).map(|_| latency.draw().as_millis()).collect();
        times.sort_unstable();
        // Each bound is more than ten standard errors away.
        assert!((97..103).contains(&times[100_000]), "{}", times[100_000]);
        assert!((188..202).contains(&times[198_000]), "{}", times[198_000]);
        assert_eq!(latency.transfer_time(9 << 20).as_millis(), 100);
    }

    #[test]
    fn a_spell_slows_every_request_that_starts_in_it() {
        let delay = Delay { spells: true, ..Latency::even(10, 10).into() };
        let at = |ms| delay.draw(SystemTime::UNIX_EPOCH + Duration::from_millis(ms)).as_millis();
        assert_eq!([4999, 5000, 5249, 5250].map(at), [10, 210, 210, 10]);
    }

    #[test]
    fn the_control_api_takes_both_kinds() {
        let read = |json| serde_json::from_str::<Delay>(json).unwrap().latency;
        assert_eq!(read(r#"{"latency": "s3"}"#), Latency::S3);
        assert_eq!(read(r#"{"latency": {"min_ms": 20, "max_ms": 80}}"#), Latency::TYPICAL);
    }
}
