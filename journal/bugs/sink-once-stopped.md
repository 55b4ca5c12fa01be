# `sink --once` exited with 0 when it was stopped half way

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** After SIGTERM the files had a tenth of the rows, and a script went on to its report.
- **Cause:** The signal counted as the feed's end, and only volumes in trouble made the run fail.
- **Fix:** The run fails while any head from its start is not reached.
- **Test:** `test_once_fails_if_it_is_stopped_early`.
- **Cost:** None.
