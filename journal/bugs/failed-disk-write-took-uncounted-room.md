# A failed write took room on disk that was not counted

- **Found by:** `a_small_or_full_disk_stays_within_its_size_and_costs_only_time`, seed 5, once loads had changed the order of writes. The cache took 410,108 bytes of 409,600.
- **Cause:** A write that fails may have written some of its pages. The node gave all of its reserved room back, and later writes used that room again.
- **Fix:** A failed write counts in full, until the volume's next write says what its files take.
- **Cost:** After a failure the cache may stay a little smaller than it could be.
