# One feed by prefix took a node past its memory

- **Found by:** a stress test, by a model.
- **How it showed:** A node of 1 GiB held 280,000 tiny volumes in 450 MiB, and reached 1,240 MiB when one client followed them all.
- **Cause:** A feed keeps a replica of each volume, which takes about 2.9 KiB. It was charged 230 bytes, and for a prefix only after it had started.
- **Fix:** `engine/src/feeds/held.rs` counts each followed volume once for the node, before its replica is made. Past the first 16,384, each takes 3 KiB of the cache, up to half of it. The listing stops at that limit too.
- **Options:** Charging each feed 3 KiB a volume is one line. But feeds share replicas, so 100 feeds of one chain of 14,000 would count as 4 GiB, and be refused.
- **Test:** `feeds_hold_no_more_volumes_than_their_node_has_memory_for` in `fencepost`'s `client` tests. The stress test's feed is now refused, with the node at 394 MiB.
- **Cost:** A node of 1 GiB now follows at most about 55,000 volumes. With an empty cache it had room for more. A quiet volume could do without a replica, which is not built.
