# Cold shops stalled a warm shop's sales

- **Found by:** a review of the design, by a model, and then shown by an independent test.
- **How it showed:** Twelve shops were cold on a node, and the bucket took 3 s. A warm shop's sales waited as long. Near its `--memory`, 24 cold shops did the same with one batch each.
- **Cause:** SQLite waits for a page on the thread that runs it. Such a run kept one of its kind's 64 places, and one of the 16 threads that a pool has while memory is short.
- **Fix:** At its first wait, a run trades its place for a *berth*, and its pool may replace its thread. Without a berth it starts again, after waiting for one without a thread. A snapshot is now taken before the node's place. Of the writers that find a shop of up to 16 MiB cold, only the first makes a prefetch run. See [the options](../cold-runs.md).
- **Test:** `test_a_warm_shop_does_not_wait_behind_cold_ones`, and `work_does_not_wait_for_threads_that_have_stepped_aside_though_memory_is_short`.
- **Cost:** While memory is short, a node may have 56 more threads that wait.
