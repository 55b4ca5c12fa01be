//! Which statements have taken each volume's time lately, without their values.
//!
//! Like a profiler, it takes samples: a statement is noted with a chance in proportion to its time.
//! So a sale pays next to nothing, and no slow statement is missed.

use std::{sync::LazyLock, time::Duration};

use fencepost_core::VolumeName;
use fencepost_dbfile::words::{Class, pieces};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::overview::Slow;

/// A statement that takes this long is always noted.
const SAMPLE_MS: f64 = 1.0;
/// A report covers the running period, and the one before.
const PERIOD: Duration = Duration::from_secs(60);
/// Past this, a volume's cheapest statement gives way.
const STATEMENTS_MAX: usize = 16;
/// In one period, of all volumes. That is about 6 MiB, and the last half is for slow statements.
const ENTRIES_MAX: usize = 16_384;
const TEXT_BYTES_MAX: usize = 300;

static PROFILE: LazyLock<Mutex<Profile>> = LazyLock::new(|| {
    Profile { began: Instant::now(), periods: Default::default(), entries: 0 }.into()
});

/// What all runs of a statement have taken, with their waits for pages.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cost {
    /// Its start, with `?` for each value.
    pub sql: String,
    /// An estimate, unless all were slow.
    pub runs: f64,
    /// Likewise.
    pub total_ms: f64,
    /// The longest run that was noted.
    pub longest_ms: f64,
}

struct Profile {
    /// The running one first.
    periods: [FxHashMap<VolumeName, Vec<Cost>>; 2],
    began: Instant,
    entries: usize,
}

impl Profile {
    fn now(&mut self) -> &mut Self {
        if self.began.elapsed() >= PERIOD {
            let last = std::mem::take(&mut self.periods[0]);
            self.periods[1] =
                if self.began.elapsed() < 2 * PERIOD { last } else { Default::default() };
            (self.began, self.entries) = (Instant::now(), 0);
        }
        self
    }
}

pub(crate) fn note(volume: &VolumeName, sql: impl FnOnce() -> String, time: Duration) {
    let ms = time.as_secs_f64() * 1e3;
    // A report must not take the lock. Its first run has been noted.
    if crate::reports::is_here() || ms <= SAMPLE_MS * rand::random::<f64>() {
        return;
    }
    let total_ms = ms.max(SAMPLE_MS);
    let cost = Cost { sql: sql(), runs: total_ms / ms, total_ms, longest_ms: ms };
    let mut profile = PROFILE.lock();
    let Profile { periods: [running, _], entries, .. } = profile.now();
    let has_room = *entries < if ms < SAMPLE_MS { ENTRIES_MAX / 2 } else { ENTRIES_MAX };
    let is_known =
        || running.get(volume).is_some_and(|all| all.iter().any(|it| it.sql == cost.sql));
    if has_room || is_known() {
        let costs = running.entry(volume.clone()).or_default();
        *entries -= costs.len();
        add(costs, cost);
        *entries += costs.len();
    }
}

/// Adds to a short list that has the costliest first.
pub fn add(costs: &mut Vec<Cost>, cost: Cost) {
    if let Some(same) = costs.iter_mut().find(|it| it.sql == cost.sql) {
        (same.runs, same.total_ms) = (same.runs + cost.runs, same.total_ms + cost.total_ms);
        same.longest_ms = same.longest_ms.max(cost.longest_ms);
    } else {
        costs.truncate(STATEMENTS_MAX - 1);
        costs.push(cost);
    }
    costs.sort_by(|a, b| b.total_ms.total_cmp(&a.total_ms));
}

/// What this node has run on a volume in the last minute or two.
pub fn of(volume: &VolumeName) -> Vec<Cost> {
    let (mut profile, mut costs) = (PROFILE.lock(), Vec::new());
    let periods = profile.now().periods.iter().filter_map(|period| period.get(volume));
    periods.flatten().for_each(|cost| add(&mut costs, cost.clone()));
    costs
}

/// The longest run on each volume in that time. A volume may come twice.
pub(crate) fn longest() -> Vec<Slow> {
    let mut profile = PROFILE.lock();
    let longest = |(volume, costs): (&VolumeName, &Vec<Cost>)| {
        let cost = costs.iter().max_by(|a, b| a.longest_ms.total_cmp(&b.longest_ms))?;
        Some(Slow { volume: volume.clone(), longest_ms: cost.longest_ms, sql: cost.sql.clone() })
    };
    profile.now().periods.iter().flatten().filter_map(longest).collect()
}

/// SQLite takes a word in double quotes for a text if it names no column. So one stays only where it
/// must be a name.
pub(crate) fn without_values(sql: &str) -> String {
    let mut words = pieces(sql).filter(|piece| piece.class != Class::Blank).peekable();
    let (mut text, mut last) = (String::new(), &sql[..0]);
    while let Some(piece) = words.next() {
        let word = piece.text;
        let touches = last.as_bytes().as_ptr_range().end == word.as_ptr();
        let next = words.peek().map_or("", |next| next.text);
        let precedes_name = |it: &&str| last.eq_ignore_ascii_case(it);
        let is_value = match word.as_bytes() {
            [b'"', ..] => {
                next != "."
                    && ![".", "FROM", "JOIN", "INTO", "UPDATE", "SET"].iter().any(precedes_name)
                    || text.to_ascii_uppercase().ends_with("DISTINCT FROM")
            }
            _ => piece.class == Class::Literal || word.starts_with('?'),
        };
        text.push_str(if touches || text.is_empty() { "" } else { " " });
        match (is_value, text.trim_end().strip_suffix("?,")) {
            (true, _) if text.ends_with('?') => {}
            // A list counts as one value, so that its length makes no other statement.
            (true, Some(before)) => text.truncate(before.len() + 1),
            (true, None) => text.push('?'),
            (false, _) if text.len() + word.len() > TEXT_BYTES_MAX => return text + "...",
            (false, _) => text.push_str(word),
        }
        last = word;
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_value_and_no_comment_is_kept() {
        for (sql, kept) in [
            (" SELECT 'it''s', x'00', 1.50, ?1 /* ann */ FROM t2 -- ann", "SELECT ? FROM t2"),
            (
                "update \"t\" set \"a\"=\"ann\"\n where \"t\".\"b\" in (1,2)",
                "update \"t\" set \"a\"=? where \"t\".\"b\" in (?)",
            ),
            ("SELECT a IS DISTINCT FROM \"ann\", x", "SELECT a IS DISTINCT FROM ?, x"),
        ] {
            assert_eq!(without_values(sql), kept);
        }
        assert!(without_values(&"(1), ".repeat(9999)).len() < TEXT_BYTES_MAX + 9);
    }
}
