# Many scans at once take the extension past its `page_cache` (open)

- **Found by:** A measurement of the shared cache, by a model.
- **How it showed:** 31 threads scanned ten shops of 84 MB with a budget of 512 MiB. The process peaked at 801 MiB, and at 909 in an earlier run.
- **Cause:** The cache itself keeps to its budget: afterwards the heap had 542 MiB, with SQLite's own 2 MB for each connection. During the scans it had 175 MiB more, where the budget leaves 64 for pages on their way. So the buffers in which they arrive take nearly three times what is counted. Python had 42 MiB at its start, and the rest was free in the allocator.
- **Fix:** None yet. The buffers belong to the HTTP/2 and gRPC libraries, which do not tell their size.
- **Test:** `test_many_scans_stay_within_the_budget` in `crates/sqlite/tests/test_sqlite_sharing.py`, which is expected to fail.
- **Attempts and wrong guesses:** A quarter of the budget was set aside, and a twelfth fetched ahead. The peak was still 686 MiB, and the scans took 31 s for 24, in single runs on a busy machine. With a budget of 64 MiB it fell only from 209 to 196. That was not kept.
- **Cost:** None.
