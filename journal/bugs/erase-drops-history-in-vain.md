# `erase` dropped history although a fork was sure to keep the row

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** `erase copy shop`, with the fork not cut loose, dropped both histories, and then said to run it again later. So did `erase shop` with a fork that was seconds old.
- **Cause:** The first check read only segments, and trusted any fork that was named.
- **Fix:** It reads the log too, and looks whether the parent still shows in the state that the fork is to keep.
- **Test:** `test_erase_drops_nothing_while_a_fork_would_keep_the_row`.
- **Cost:** One more read of the logs.
