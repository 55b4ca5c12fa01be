# SQLite's page cache used up a small node's requests

**Found by** an independent test of SQL, by a model.

**How it showed.** On a node of 1 GiB a plain scan got `SQLITE_NOMEM`, and a report failed or not by what the last client had read.

**Cause.** The cache was 32 MiB whatever the request's limit, and a request's account starts with all that its pooled connection has.

**Fix.** The cache is at most a quarter of the limit. A request that runs out of memory on a connection which came with over 1 MiB runs again on a new one.

**Test.** `test_cached_pages_take_nothing_from_a_small_nodes_requests`.

**Cost.** Smaller caches where a request may have under 128 MiB, and a greedy request may run twice. Not measured.
