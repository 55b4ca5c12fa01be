# Large busy volumes grew a node without end

- **Found by:** an independent test of a node's limits, by a model.
- **How it showed:** With 110 volumes of 2 GiB, a cache of 64 MiB held 866.
- **Cause:** The table of when each page last changed was bounded only for each volume, and eviction cannot free it.
- **Fix:** The tables share a sixteenth of the cache. Past that, a large one starts again at its next commit, and past twice that any does.
- **Test:** `the_ages_of_all_volumes_keep_to_a_share_of_the_cache`.
- **Cost:** A miss on a volume whose table has started again reads more segments.
