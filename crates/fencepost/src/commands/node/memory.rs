//! Divides a node's memory, and keeps the process within it.
//!
//! The allocator keeps freed memory for a minute, since getting it again is slow. That is harmless
//! while there is room, but after a burst it would come on top of full caches.

use std::{thread, time::Duration};

use anyhow::Context;
use bytesize::{ByteSize, GIB, MIB};
use fencepost_node::Budgets;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// A node's memory beside its cache, its window and its budgets: the program, lanes and merges.
const FIXED_BYTES: u64 = 512 * MIB;
/// Freed memory is given back this far below the limit, as more may be taken before the next look.
const MARGIN_BYTES: u64 = 192 * MIB;
const LOOK_GAP: Duration = Duration::from_millis(100);
/// It grows by less than this in that time, so a process with much room is looked at less often.
const GROWTH_BYTES_MAX: u64 = 512 * MIB;
const LOOK_GAPS_MAX: u64 = 20;
/// The allocator cannot use every gap between cached items, so this much of the cache is left to it.
const GAPS_SHARE: u64 = 8;
const GAPS_BYTES_MAX: u64 = 256 * MIB;
/// The least that the cache and the window each get by default, however small the machine.
const DEFAULT_BYTES_MIN: u64 = 32 * MIB;

#[derive(clap::Args)]
#[group(id = "memory_options")]
pub struct Options {
    /// All the memory that this node may take [default: the machine's, or its cgroup's limit].
    #[arg(long, env = "FENCEPOST_MEMORY", value_name = "SIZE")]
    memory: Option<ByteSize>,

    /// Memory for cached pages [default: a quarter of --memory, up to 4GiB].
    #[arg(long, env = "FENCEPOST_CACHE_SIZE", value_name = "SIZE")]
    cache_size: Option<ByteSize>,

    /// Memory for recent commits. Subscribers that are further behind read from the bucket
    /// [default: a sixteenth of --memory, up to 256MiB].
    #[arg(long, env = "FENCEPOST_FEED_WINDOW", value_name = "SIZE")]
    feed_window: Option<ByteSize>,
}

/// What each part of a node may take.
pub struct Plan {
    pub memory_bytes: u64,
    cache_bytes: u64,
    pub window_bytes: u64,
    pub budgets: Budgets,
}

impl Options {
    pub fn plan(&self) -> anyhow::Result<Plan> {
        let memory_bytes = self.memory.map_or_else(available_bytes, |size| Ok(size.as_u64()))?;
        let chosen = |size: Option<ByteSize>, default: u64| {
            size.map_or(default.max(DEFAULT_BYTES_MIN), |size| size.as_u64())
        };
        let window_bytes = chosen(self.feed_window, (memory_bytes / 16).min(256 * MIB));
        let rest = memory_bytes.saturating_sub(FIXED_BYTES).saturating_sub(window_bytes);
        let cache_room = rest.saturating_sub(Budgets::LEAST.total() as u64);
        let cache_bytes = chosen(self.cache_size, (memory_bytes / 4).min(4 * GIB).min(cache_room));
        let budgets = Budgets::within(rest.saturating_sub(cache_bytes) as usize);
        Ok(Plan { memory_bytes, cache_bytes, window_bytes, budgets })
    }
}

/// The machine's memory, or the lowest limit on this process's cgroup and those above it.
fn available_bytes() -> anyhow::Result<u64> {
    let unknown = "cannot tell how much memory this machine has; give --memory";
    let (mut system, pid) = (System::new()?, sysinfo::Pid::from_u32(std::process::id()));
    system.refresh_memory();
    let this = ProcessesToUpdate::Some(&[pid]);
    system.refresh_processes_specifics(this, false, ProcessRefreshKind::nothing());
    let group = system.process(pid).context(unknown)?.cgroup_limits();
    Ok(group.map_or(system.total_memory(), |group| group.total_memory))
}

impl Plan {
    /// What may be cached.
    pub fn usable_cache_bytes(&self) -> u64 {
        self.cache_bytes - GAPS_BYTES_MAX.min(self.cache_bytes / GAPS_SHARE)
    }

    /// What the node takes with full caches and an ordinary load.
    fn usual_bytes(&self) -> u64 {
        self.cache_bytes.saturating_add(self.window_bytes).saturating_add(FIXED_BYTES)
    }

    /// The same with every budget full.
    fn most_bytes(&self) -> u64 {
        self.usual_bytes().saturating_add(self.budgets.total() as u64)
    }

    pub fn log(&self) {
        let (memory, most) = (ByteSize(self.memory_bytes), ByteSize(self.most_bytes()));
        let (cache, window) = (ByteSize(self.cache_bytes), ByteSize(self.window_bytes));
        let requests = ByteSize(self.budgets.total() as u64);
        tracing::info!("of {memory}, pages get {cache}, commits {window} and requests {requests}");
        if most > memory {
            tracing::warn!(
                "under load this node may need {most}; give it more memory, or lower --cache-size \
                 or --feed-window"
            );
        }
    }

    /// From now on, gives freed memory back whenever the process nears its usual size.
    pub fn keep(&self) -> anyhow::Result<()> {
        let (tight_bytes, limit_bytes) = (self.usual_bytes() - MARGIN_BYTES, self.memory_bytes);
        let (mut system, pid) = (System::new()?, sysinfo::Pid::from_u32(std::process::id()));
        let memory = ProcessRefreshKind::nothing().without_tasks().with_memory();
        let watch = move || {
            loop {
                system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, memory);
                let used_bytes = system.process(pid).map_or(0, |this| this.memory());
                fencepost_sql::set_spare_memory(spare_bytes(limit_bytes, used_bytes));
                if used_bytes > tight_bytes {
                    give_back();
                }
                // With many shops it stays above that size, and needs again what it has given back.
                let next_bytes = if used_bytes > tight_bytes { limit_bytes } else { tight_bytes };
                let gaps = next_bytes.saturating_sub(used_bytes) / GROWTH_BYTES_MAX;
                thread::sleep(LOOK_GAP * gaps.clamp(1, LOOK_GAPS_MAX) as u32);
            }
        };
        thread::Builder::new().name("memory".into()).spawn(watch)?;
        Ok(())
    }
}

fn spare_bytes(limit_bytes: u64, used_bytes: u64) -> i64 {
    i64::try_from(limit_bytes)
        .unwrap_or(i64::MAX)
        .saturating_sub_unsigned(used_bytes + MARGIN_BYTES)
}

#[allow(unsafe_code)]
fn give_back() {
    // SAFETY: any thread may call it at any time, and it touches only memory that is free.
    unsafe { libmimalloc_sys::mi_collect(true) };
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(memory_bytes: u64, cache_size: Option<ByteSize>) -> Plan {
        let memory = Some(ByteSize(memory_bytes));
        Options { memory, cache_size, feed_window: None }.plan().unwrap()
    }

    #[test]
    fn all_parts_together_fit_any_machine_of_a_gibibyte_or_more() {
        for memory_bytes in (GIB..64 * GIB).step_by(97 << 20) {
            assert!(plan(memory_bytes, None).most_bytes() <= memory_bytes, "{memory_bytes}");
        }
    }

    #[test]
    fn a_larger_cache_leaves_less_for_requests() {
        let (usual, large) = (plan(8 * GIB, None), plan(8 * GIB, Some(ByteSize::gib(6))));
        assert_eq!((usual.cache_bytes, usual.window_bytes), (2 * GIB, 256 * MIB));
        assert_eq!(large.cache_bytes, 6 * GIB);
        assert!(usual.budgets.total() as u64 > 5 * GIB && large.most_bytes() <= 8 * GIB);
        assert!(plan(16 * GIB, None).budgets.total() > Budgets::MOST.total());
    }
}
