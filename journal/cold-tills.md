# New tills on a cold shop

## The problem

`fencepost bench --scenario stores --stores 1 --warmup 0` starts 40 tills with empty caches on 8 cold nodes. A scratch build printed each turn's length and misses.
One run had three phases:

| phase | what the turns showed |
|---|---|
| The first sale | 39 misses one after another, on a cold node: 1.7 s, while 39 tills sat idle. |
| Each other till's first sale | About 50 misses and 15-25 ms, so 0.8 s in all. |
| The second sales | Only 10-25 misses, but of 3-5 ms each where the first had taken 0.25. The tills had begun to [fetch ahead](client-cache.md#when-to-fetch-ahead), and each miss waited behind the till's own batches of 1 MiB. This took 3 s. |

I had expected the nodes' warming to be most of it. The client's own prefetch cost more.

## Two changes

- **Tops while waiting.** A till that has waited 25 ms for a turn fetches the top levels of all trees, a level at a time. A writer that never waits pays nothing.
  Fetching them before the first turn was not built: every short-lived connection would pay for it. A waiter now also accepts 256 commits in its update, as its cache fills after it has asked.
- **Prefetch gives way.** The task pauses while its own process has missed a page in the last 10 ms, for at most 50 ms a batch.

Release builds without link-time optimisation, seed 7, 8 s, three interleaved runs of each. The shared machine of 32 cores had a load of 32-46, so the times are rough.
The nodes were those from before rehearsals changed their warming. All four variants have the larger update for waiters.

| | misses in turns | their time, s | the worst second's p99, s | first second from which p99 stays under 200 ms |
|---|---|---|---|---|
| Neither | 2,839; 2,775; 2,851 | 4.3; 4.8; 3.7 | 5.8; 6.0; 4.4 | none in 8 |
| Giving way alone | 3,064; 3,066; 3,028 | 2.5; 3.4; 2.7 | 3.2; 4.2; 3.3 | none in 8 |
| Tops alone | 786; 850; 862 | 2.5; 1.5; 2.4 | 5.0; 1.9; 3.4 | none; 8; none |
| Both | 838; 844; 902 | 2.7; 1.2; 0.9 | 4.2; 1.6; 1.2 | none; 7; 6 |

With the nodes' new warming there were only two runs of each, at a load of 100-140. They show fewer misses (1,775 and 971 with both, 2,590 and 2,689 with neither),
and no gain in time: all four were 5-9 s behind at the tenth second. A shop of 2 GiB was not run.

## Left

- The aim was a p99 under 200 ms from the fourth second on. It was not reached on that machine. 40 tills that each wait for a commit sell about 450 a second,
  so each second of standstill takes two more to make up.
- About 20 misses a till remain, before its prefetch has the index by item. A split of a full leaf reads both neighbours, which could come with the leaf.
- Each of 40 processes still fetches that index for itself, 2.6 GB in all by the index's estimated size.
