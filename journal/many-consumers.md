# 6,000 consumers that start at once

A release build ran on loopback: two nodes that may carry lanes, eight that may not, each with `--memory 1GiB --threads 2`, and a stand-in store of 20-80 ms.
They held 14,000 volumes of one page, and 100 tills each committed up to five times a second for a minute. In the fifth second, 6,000 named consumers opened feeds over HTTP, from the heads.
Twenty followed all volumes by a prefix, and the others 100 each by name. Each saved all its cursors, and then what had moved, once a second. What was refused was sent again after a second.
The driver checked the order of each feed, and that every consumer saved every sale.

The machine had 32 cores and was shared. Each row is one run, and its times say more about the load than about the nodes.

| build | variant | load | sales that failed | longest sale | all had saved after | largest node |
|---|---|---|---|---|---|---|
| Before both fixes | From the first commits | 45-93 | 577 of 16,600 | 3.1 s | None in 145 s | 473 MiB |
| With [the first](bugs/saves-crowd-out-the-log.md) | | 93-108 | 0 | 5.2 s | 57 s | 668 MiB |
| The same | Two edge nodes of 3 GiB | 49-53 | 99 | 8.0 s | 42 s | 1,586 MiB |
| The same | From the first commits | 47-83 | 0 | 3.1 s | 5,980 in 200 s | 464 MiB |
| With [the second](bugs/starts-of-feeds-stop-sales.md) too | | 28-61 | 0 | 1.2 s | 11 s | 454 MiB |
| The same | Two edge nodes of 3 GiB | 61 | 0 | 0.7 s | 31 s | 1,281 MiB |
| The same | All edge nodes killed halfway | 81-128 | 0 | 0.5 s | 58 s | 456 MiB |
| The same | The same | 99-105 | 0 | 0.4 s | 20 s | 450 MiB |

No commit was missed or out of order in any run.

- **A backlog is slow on a busy machine.** From the first commits, the feeds need 880,000 reads of history. A node paces those to about 1,000 a second, and to 125 while its timers are late. The twenty consumers of all volumes were still catching up when that run ended.
- **A wrong first driver** put those twenty on two nodes. Their budget for feeds was then full, and it refused some consumers until others had left. That is the 57 s.
- **The 58 s** came with 13,000 saves refused as `overloaded`, and a median sale of 0.2 s. A node has two questions about heads under way for each shard, so it saves slowly when round trips are slow. We take that for the host, as the next run had no such refusal.
- **Listings.** An earlier record has one listing without an answer after a backlog. Here 154 beside the backlog were all answered, within 3.0 s. By reading, each wait on that path is under the node's 9 s.
- A node's first list of all 6,000 consumers took 7 to 8.4 s, and the next 2 to 3 s.
