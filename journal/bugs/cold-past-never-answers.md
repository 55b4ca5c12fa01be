# A query of a cold shop's past never answered

- **Found by:** a trial of the manual, by a model.
- **How it showed:** A sum over 170 MiB, two commits behind the head, failed 20 times in 100 s.
- **Cause:** A node warms only the head, and SQLite asks for one page at a time. Each waited for the bucket.
- **Fix:** After 32 pages of a past state, SQL fetches 512 at a time: at its first page in a chunk, and when it scans one.
- **Test:** `test_a_scan_of_a_cold_shops_past_reads_ahead`. The same command now answers after 17 s, in a debug build.
- **Not chosen:** To warm past states in the node. They would need a cache and a budget of their own.
- **Cost:** Such a connection holds 2 MiB more, which SQL's budget counts.
