//! Decides which segments to merge next.

use std::ops::Range;

use fencepost_core::Timestamp;
use fencepost_wire::segments::{Merge, Segment};

use super::Horizon;
use crate::{ShardHistory, Tuning};

/// Segments up to this level are young.
pub const YOUNG_LEVEL_MAX: u8 = 1;
/// With this many fanouts of segments a level merges, however young they are.
const BACKLOG_FANOUTS: usize = 4;

/// A merge to begin or to go on with.
pub struct Job<'a> {
    /// Positions in the history.
    pub inputs: Range<usize>,
    /// The output's.
    pub level: u8,
    pub begun: Option<&'a Merge>,
}

/// The job with the lowest level, so that a long merge never holds up the short ones.
pub fn next<'a>(
    shard: &'a ShardHistory,
    horizon: &Horizon,
    now: Timestamp,
    tuning: &Tuning,
) -> Option<Job<'a>> {
    let begun = shard.merges.iter().filter_map(|merge| {
        let inputs = shard.position(merge.inputs)?;
        Some(Job { inputs, level: merge.output.level, begun: Some(merge) })
    });
    let mut jobs: Vec<_> = begun.collect();
    let taken = jobs.iter().map(|job| job.inputs.start).min().unwrap_or(shard.segments.len());
    let trim = horizon.trim_count(&shard.segments[..taken], now, tuning);
    jobs.extend(trim.map(|count| Job { inputs: 0..count, level: Segment::TRIMMED, begun: None }));

    let trimming = jobs.iter().find(|job| job.level == Segment::TRIMMED && job.begun.is_some());
    let mut start = trimming.map_or(0, |job| job.inputs.end);
    let newest = shard.segments.last()?.time;
    for tier in shard.segments[start..].chunk_by(|a, b| a.level == b.level) {
        let level = tier[0].level.saturating_add(1);
        if let Some(count) = due_count(tier, newest, tuning)
            && jobs.iter().all(|job| job.level != level)
        {
            jobs.push(Job { inputs: start..start + count, level, begun: None });
        }
        start += tier.len();
    }
    jobs.into_iter().min_by_key(|job| job.level)
}

/// How many of a tier's oldest segments are due to become one.
fn due_count(tier: &[Segment], newest: Timestamp, tuning: &Tuning) -> Option<usize> {
    let backlog = BACKLOG_FANOUTS * tuning.fanout;
    let last = tier.get(tuning.fanout.max(2) - 1)?;
    if last.level != YOUNG_LEVEL_MAX {
        return Some(tier.len().min(backlog));
    }
    let aged = u128::from(newest.0.saturating_sub(last.time.0)) >= tuning.youth.as_micros();
    (aged || tier.len() >= backlog).then_some(tuning.fanout)
}
