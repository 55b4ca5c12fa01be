# Collapses when CPU is short (fixed for HTTP; the others were not reproduced)

- **Found by:** runs on separate machines: twice the peak on 400 nodes, and SQL on hubs of two cores. One stall at the peak was seen on one machine.
- **What we ran:** `bench --scenario overload`, with all nodes held to two cores and the generator on others. One run for each row, and no answer was wrong.

| clients | usual and surge, a second | saved in the surge | afterwards |
|---|---|---|---|
| Rust; 8 nodes | 6,000 and 36,000 | 11,000-15,000. All refusals were `overloaded`. | The usual p99 after 3 s. No takeover. |
| The same, with caches of 192 MiB | 6,000 and 24,000 | 6,300-9,500, and the same | The usual rate at once. The p99 was 4-5 s before, and 6-11 s after. |
| SQL over HTTP; 4 nodes | 400 and 12,800 | 1,900-2,300 | The backlog waited in the generator for its 11 s, and was nearly gone when the run ended. 5,792 sales got `SQLITE_BUSY`. |
| Pages over HTTP; 4 nodes | 700 and 2,500 | 1,700, falling to 300-800 once 6,000 sales were under way | 1,400-2,300 a second from 4 s after, while the backlog drained. |
| The same | 1,200 and 12,000; 1,950 and 19,500 | 100-500 | **No recovery** in the 6 and 15 s that were left. |

- **The last row was the generator's own collapse.** Each sale that was due opened connections of its own, and tried again every 0.1 s for 30 s, until the generator had no files or CPU left.
  While it saved under 10 sales a second, a separate client sent 44 commits to the same nodes. All were saved, the slowest in 275 ms.
  Now at most 256 sales are under way through a node, and 128 on a volume. One that finds no place in 2 s fails as `not_sent`.
  The same surge of 3,400 a second then saved 1,566 a second in place of 2, and the usual p99 was back 3 s after it.
- **Test:** `a_surge_over_http_does_not_use_up_the_generators_files`, which failed without the bound. `nodes_that_are_short_of_cpu_keep_selling_and_recover`, in the simulator, passes on 15 seeds of 15 with no change to the engine.
- **Not run:** 400 nodes, and SQL with each hub on two cores of its own. The stall at the peak has [its own entry](stall-at-the-peak.md).

## A crowd of HTTP clients

The nodes had a collapse too, which that generator could not reach.

- **Found by:** a model, with 8,000 clients in four processes, for 15 s. Each read a page, committed, took a turn after a conflict, and tried again 0.1 s after a refusal. A third of them shared one volume.
- **How it showed:** Only when four nodes had well under one core in all. Most commits then ended as `outcome_unknown`. With 1.6 cores a release build saved about 2,400 a second, and answered all within 8.2 s.
- **Cause:** Every connection is a task. Each step of a commit waited for all that were ready, so commits ran out of time with their work half done.
- **Fix:** For each of its threads, a node starts eight reads of a head or requests for a turn in one round of its tasks (`node/src/http/starts.rs`). The others wait at no cost, and get `overloaded` after 5 s. Commits and reads at an LSN pass.

| a debug build on 0.4 cores; one run each | saved | `outcome_unknown` |
|---|---|---|
| before | 1,565 | 5,740 |
| after | 5,912 | 0 |

- **Test:** `a_commit_does_not_wait_for_a_crowd_that_has_yet_to_start`. Without the fix, all 300 reads went before the commit.
- **Cost:** Each such request takes a permit, wakes a task and sets a timer. See [the costs](../cost-of-fixes.md#other-paths).
- **What is left:** In that run clients waited up to 11.3 s for an answer. A node's 9 s begin only when it has read the request. SQL, and clients that only commit, are not held back in this way.

## Other leads

- With one of three nodes killed every 2 s and caches of 2 MiB, all of 130 sales a second were saved for 50 s, by Rust clients and over HTTP. The p99.9 was under 3 s. The fall to 3 a second was not seen. These sales had no SQL.
- An idle connection takes 22 KiB once it has had a request, and 2 KiB before. With 8,000 of them a node answered in 4 ms.
- That a call between nodes ends after 3 s of silence is [meant](dead-connection-to-home.md). We did not run a proxy that holds bytes back.
