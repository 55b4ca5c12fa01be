//! One parser for each kind of value that several options take.

use std::{str::FromStr, time::Duration};

use anyhow::{Context, Result, ensure};

const MONTHS: &str = "that may mean months, which are written `mo`, or minutes, which are `min`";

/// One item of a list with commas.
pub fn item<T: FromStr>(text: &str) -> Result<T, T::Err> {
    text.trim().parse()
}

/// The start of volumes' names. An empty one stands for all.
pub fn prefix(text: &str) -> fencepost_core::Result<String> {
    fencepost_core::check_prefix(text).map(|()| text.into())
}

/// A time with its units. A lone `m` is minutes.
pub fn duration(text: &str) -> Result<Duration> {
    parse_time(text, |units| units == ["m"])
}

/// A time that often lasts for months, and at whose end something is lost for good.
pub fn period(text: &str) -> Result<Duration> {
    parse_time(text, |_| false)
}

/// Other tools write months as `M` or `m`, alone or after years.
fn parse_time(text: &str, means_minutes: fn(&[&str]) -> bool) -> Result<Duration> {
    let advice = "give a positive time with its unit, such as 90s, 12h or 30d";
    let span: jiff::Span = text.trim().to_lowercase().parse().context(advice)?;
    ensure!(span.is_positive(), advice);
    let units = text.split(|c: char| !c.is_alphabetic()).filter(|unit| !unit.is_empty());
    let units = Vec::from_iter(units);
    let after_years = units.iter().find(|unit| !unit.starts_with(['y', 'Y']));
    let may_mean_months = after_years.is_some_and(|unit| unit.eq_ignore_ascii_case("m"));
    ensure!(!may_mean_months || means_minutes(&units), MONTHS);
    let now = jiff::Timestamp::now().to_zoned(jiff::tz::TimeZone::UTC);
    Ok(span.to_duration(&now)?.unsigned_abs())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn minutes_that_cannot_be_months_are_taken() {
        for text in ["90min", "90 Minutes", "1h30m", "1H 30M", "PT90M", "01:30:00"] {
            assert_eq!(period(text).unwrap(), Duration::from_mins(90), "{text}");
        }
        assert_eq!(duration("90m").unwrap(), Duration::from_mins(90));
        assert!(period("P1M").unwrap() >= Duration::from_hours(28 * 24));
    }
}
