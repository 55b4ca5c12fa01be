# Workers that appended to one file joined their lines

**Found by** an independent test of the clients, by a model.

**How it showed.** With three of `follow --worker --json >> FILE`, about 3% of the lines of over 64 KiB held two objects.

**Cause.** A line that was longer than the buffer went out in one write, and its newline in the next.

**Fix.** They are one write.

**Test.** `test_a_long_line_is_one_write_so_that_workers_can_share_a_file` in `python/tests/test_workers.py`.

**Cost.** None is known.
