# Collapses when CPU is short (not reproduced, but for HTTP)

- **Found by:** runs on separate machines: twice the peak on 400 nodes, and SQL on hubs of two cores. One stall at the peak was seen on one machine.
- **What we ran:** `bench --scenario overload`, with all nodes held to two cores and the generator on others. One run for each row, and no answer was wrong.

| clients | usual and surge, a second | saved in the surge | afterwards |
|---|---|---|---|
| Rust; 8 nodes | 6,000 and 36,000 | 11,000-15,000. All refusals were `overloaded`. | The usual p99 after 3 s. No takeover. |
| The same, with caches of 192 MiB | 6,000 and 24,000 | 6,300-9,500, and the same | The usual rate at once. The p99 was 4-5 s before, and 6-11 s after. |
| SQL over HTTP; 4 nodes | 400 and 12,800 | 1,900-2,300 | The backlog waited in the generator for its 11 s, and was nearly gone when the run ended. 5,792 sales got `SQLITE_BUSY`. |
| Pages over HTTP; 4 nodes | 700 and 2,500 | 1,700, falling to 300-800 once 6,000 sales were under way | 1,400-2,300 a second from 4 s after, while the backlog drained. |
| The same | 1,200 and 12,000; 1,950 and 19,500 | 100-500 | **No recovery** in the 6 and 15 s that were left. |

- **The last row is open, and its cause is not settled.** Each sale that is due opens connections of its own, and tries again every 0.1 s. In the run that we watched, the generator reached its limit of 20,000 open files,
  and the node that we asked had sent no `unavailable`. With at most 3,000 sales under way, the nodes saved 1,700-2,000 a second, and then 200-400 with CPU to spare.
  We take that for the contended volume's backlog holding all 3,000 places, but did not check.
  A node does not refuse HTTP requests for want of CPU. We did not add that: a refusal costs about what a page does, so it would not stop such clients.
- **Test:** `nodes_that_are_short_of_cpu_keep_selling_and_recover`, in the simulator, which passes on 15 seeds of 15 with no change to the engine. Nothing shows the last row but the benchmark.
- **Not run:** 400 nodes, and SQL with each hub on two cores of its own. We did not look for the stall at the peak.

## Other leads

- With one of three nodes killed every 2 s and caches of 2 MiB, all of 130 sales a second were saved for 50 s, by Rust clients and over HTTP. The p99.9 was under 3 s. The fall to 3 a second was not seen. These sales had no SQL.
- An idle connection takes 22 KiB once it has had a request, and 2 KiB before. With 8,000 of them a node answered in 4 ms.
- That a call between nodes ends after 3 s of silence is [meant](bug-dead-connection-to-home.md). We did not run a proxy that holds bytes back.
