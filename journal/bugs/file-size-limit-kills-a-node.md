# A limit on the size of files killed a node

- **Found by:** an independent test of 0.5, by a model.
- **How it showed:** Under `ulimit -f` of 100 MiB, a node died of SIGXFSZ within 3 s of a read of the last page of a shop of 200 MiB.
- **Cause:** The disk cache writes each page at its own offset, and the signal was not caught.
- **Fix:** Opening the cache catches it, so the write fails as on a full disk.
- **Test:** `the_signal_for_a_file_past_its_limit_does_not_end_a_node`.
- **Cost:** None.
