# Chained turns (unfinished)

A node seats the next writer of a page only when the last has answered. So a contended page makes one sale for each round trip to its client, and cannot work off a backlog after a restart.
With chained turns, a client runs its waiting transactions back to back in one turn, each on top of the last. Each commit names its predecessor's id, and the node refuses a broken chain.

[The patch](patches/chained-turns.patch) applies to 970036e8, and has the feature behind the hidden option `--chain-turns`.
In the simulator it took such a page from 98 sales a second to 759. Its fault test and its test with the real client pass. One test of the edge fails, as its expected text lacks a `widen`.
It has not run at the peak, and nobody has checked it independently.
