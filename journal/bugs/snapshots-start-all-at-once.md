# A consumer's snapshots all start at once

**Found by** an independent test of the connectors of 0.7, by a model.

**How it showed.** A consumer started with `--snapshot` on 14,000 small shops, on a node with a cache of 32 MiB. Of 1,500 sales, 230 to 330 failed after 8.5 s. The node had CPU to spare.

**Cause.** A feed started up to 100,000 snapshots together. Their reads are misses like a sale's, so a sale's own waited behind thousands.

**Fix.** A feed has 256 snapshots under way at most, and each first takes a turn at [the pace of late feeds](../late-feeds-pace.md), by its shop's size.

**Test.** `a_feed_reads_for_only_some_of_its_snapshots_at_once` in `crates/node/tests/faces/heartbeats.rs`.

**Cost.** On a full node snapshots take longer. In the case above no sale failed, in one run of a debug build, but their p99 was still 1.9 s.
So small a cache lets few fetches run at once, and a snapshot's reads still have a sale's priority there.
