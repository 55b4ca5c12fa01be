# Short readers that may not write kept a replica behind for good

- **Found by:** an independent review of what the code assumes of other software, by a model.
- **How it showed:** Once the log had passed 1 GiB, no new price came, though no transaction took over 20 ms.
- **Cause:** Such readers cannot set a read mark, and take the newest that there is. The paused command set none, so they held an old one without a break.
- **Fix:** The command reads before each checkpoint, which sets a mark at the log's end.
- **Test:** `test_short_readers_that_may_not_write_let_a_long_log_be_emptied`.
- **Cost:** One small read for each write; not measured.
