# A very large feed spun on volumes whose commits were late

**Found by.** The simulator's seed 207, once two unrelated changes had moved its schedule. No release has the bug.

**How it showed.** "Tasks keep waking each other while no time passes." Samples of the stack had one feed waking volumes and letting them rest.

**Cause.** A volume of a crowded feed gives its place to those that wait, and queues again if it is not level. It did so also when it had nothing to send, because its replica had yet to get a commit that was known to exist.
To wake such a volume takes no wait. So two of them took each other's place without end. On a real node that would use a core until the commits came.

**Fix.** A volume that has sent nothing gives its place up only if it is level (`engine/src/feeds/cursors.rs`). So one that queues again has always moved.

**Test.** Seed 207 of `seeds::fifteen_hundred_seeds_break_no_promise`, on today's schedule.
