# Waiting commits that had scanned a table took a node past its memory

- **Found by:** an independent test of bounds, by a model.
- **How it showed:** 7,000 commits waited for a slow bucket, and each had read 16,000 consecutive pages. A node of 1 GiB reached 1,387 MiB.
- **Cause:** A set of pages joined them into one run, and was counted by its runs. Its list kept room for 16,000.
- **Fix:** The list shrinks when it is made. The same load peaks at 96 MiB.
- **Test:** `commits_that_have_read_many_consecutive_pages` in `fencepost`'s `heap` tests.
- **Cost:** One reallocation for a set that was made of over 64 entries.
