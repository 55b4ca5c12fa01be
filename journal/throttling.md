# A throttled store is not a dead one

S3 answers 503 to all clients alike while it repartitions a prefix. Release 0.1 took one second without a stored slot for a
broken path, so each such burst cost a takeover, and the takeover sent 400 reads to a store that had just asked for fewer.

The figures from real processes are single runs on 3 nodes, on a machine with a load near 80. The new build was unoptimised.

## When a sequencer gives way

A sequencer should leave only if another node would do better.

| option | verdict |
|---|---|
| Wait longer, always | Every real cut-off pays for it. |
| Any error is an answer | A closed port and a proxy's 503 come at once too, and they do mean a broken path. |
| Any successful request is an answer | A node whose puts alone are lost keeps polling its inbox, and would keep its lane. |
| Ask the peers whether they reach the store | It would also cover a store that hangs for everyone, but needs a new message and a vote. Not built. |
| The store's own 503, or most puts answered | Chosen. |

The store's own 503 has an S3 error code in its body, and a proxy's has none. "Most puts" covers one slot that is stuck while
those after it land. It is a majority so that a path that loses nine requests in ten still counts as broken, and the count
starts 200 ms into the stall, so that answers from before a cut prove nothing. Either excuse stretches 1 s to 5 s and no further:
a node that alone is throttled must still leave. The usual request time now comes from gets too, as a quiet lane hardly puts.

| | 0.1 | now |
|---|---|---|
| 503 on a third of requests for 40 s, 60 writers: takeovers; p99 | 1; 3.19 s | 0; 0.49 s |
| The same on a store of 150-400 ms with a tail | 0; 3.08 s | 0; 1.39 s |
| 503 on everything for 2 s, 100 writers: takeovers; longest commit; most connections of one node | 1; 3.2 s; 400 | 0; 2.8 s; 52 |
| Everything hangs for 4 s: the same | 1; 4.7 s; 406 | 1; 4.8 s; 116 |

With only the excuses switched off, both of the simulator's scripts of a burst end in a takeover. A store that hangs for
everyone still costs one, since a single node cannot tell that from a cut.

## One budget for retries

Each request backed off by itself from 10 ms, so 64 slots in flight made 64 quick series of retries. Now a success earns one prompt
retry, 32 are saved up, and a throttled request that finds none waits 0.5-1 s. We did not take AWS's advice of 2 s for every 503:
slots are acknowledged in order, so one 503 would stop its lane for that long. One retry for each success covers a store that
refuses up to half of all requests. Time spent backing off no longer enters the estimate of when a request is late.

This does not make scattered 503s cheap. At one in ten, the p99 at `--scale 0.01` was 237 ms with no takeover, as a commit
still waited for the retries of every slot before its own.

## 128 connections

Over HTTP/1.1 each request in flight is a connection. One queue for all would put a slot behind a cold node's reads, and strict
priorities would starve deletes. So there are four nested caps, each served in order (`connections.rs`).

The trap is a store that hangs: all 128 permits are then held by requests that will never end, and the repeat that would notice the
store's return cannot go out. So a call keeps one permit to its end, and after a second without a spare one it drops its own request
and sends it again. If that was its only copy, the next gets twice as long, or a merely slow store would never finish anything.

The price: range reads in flight fell from 384 to 96, so at 50 ms a cold node makes at most about 1,900 a second. We did not measure a cold start.

For DNS, `object_store` has a hook, and the system's resolver with a cache of 5 s is 40 lines. A resolver library would know each
record's lifetime, but would bypass the system's own configuration.

## Reading letters ahead

Letters through the bucket leave every 60 ms and were read one at a time, so any slower get fell behind without limit. Polling
several letters all the time would multiply the cost of an idle link. The reader now widens by one for each letter that it finds at the
first try, up to 7, and halves when it has to wait.

| simulator, 40 writers on a cut-off node, store of 50-180 ms | median commit |
|---|---|
| No read-ahead | 2.1 s (one seed) |
| Each letter ahead asked for once | 0.9-1.2 s (two seeds) |
| Asked for again until it is there | 0.45-0.53 s (eight seeds) |

The first attempt was a wrong guess. Letters that were asked for too early were then read one at a time again.

## A bug that fell out

The change of timing failed a script about 64 nodes that share their reads: 31 reads of the bucket, against a limit of 20. Nodes
refreshed their list of members only in clusters of up to 32, but dealt shards out among that list in clusters of up to 64. So each node had
a different list, and a different reader. The script had passed by the luck of its seeds.
