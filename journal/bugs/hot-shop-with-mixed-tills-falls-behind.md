# A hot shop with tills of both kinds fell behind

**Found by** a model that compared 0.5 with 0.4.

**How it showed.** At 300 sales a second with real baskets, half through the extension and half over HTTP, the p99 was 12 s in place of 121 ms. All tills had opted in to unsaved commits.

**Cause.** A node stores an insert into an index as a [shift](../shifts.md), and a client's cache drops each page that has one. So the extension fetched about six pages in each sale, one by one, in its turn.
In 10 s the nodes counted 7,250 reads, against 167 on 0.4.

**Wrong guesses.** The spare seats, which can idle for 30 ms: without them the rate was the same. Voids, refunds and look-ups made no difference either.

**Fix.** Once another writer has had a busy volume, the node's next 1,024 commits there have no shifts. That also serves the extension of 0.5, which teaching the cache to apply shifts would not.

40 tills sold as fast as they could on four nodes, with a bucket of 20-80 ms. The three builds ran side by side, three times for 6 s, on a machine with twice as much work as cores:

| build | sales a second | reads of pages in all |
|---|---|---|
| 0.4 | 175, 131, 155 | 2,927 |
| before the fix | 129, 87, 97 | 10,838 |
| after it | 167, 108, 159 | 3,266 |

At a quieter time 0.4 made 432-436, and the build before the fix 254-290.

**At a fixed rate.** `benches/hot_shop.py` has 80 such tills. On an idle machine of 32 cores, with three runs of 20 s each, both 0.4 and 2bb415ba held 300 a second.
The p99 was 164, 154 and 157 ms on 0.4, and 180, 176 and 179 with the fix.

Release 0.5 also held 300 in this benchmark, in one run on a busy machine, so the finder's shop was heavier than ours. Offered 600 for 5 s there, it made 374 with a p99 of 5 s, where 0.4 had 257 ms and the fix 210.
Without the opt-in, the shop made 27 a second.

**Cost.** Such a shop's sales are as large as they were without shifts, which in that entry's load was 10.5 KB in place of 6.5.

**Test.** `test_a_sale_over_http_costs_the_extension_no_cached_page` in `crates/sql/tests/test_sql_mixed_tills.py`.
