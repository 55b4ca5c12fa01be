# SQL's commits on their way to the bucket passed the memory

- **Found by:** an independent test of a node's limits, by a model.
- **How it showed:** 600 shops each got 2.4 MB by one statement, faster than the bucket took them. A node of 1 GiB took up to 2,233 MiB.
- **Cause:** Once its SQL had run, a commit counted against no budget.
- **Fix:** It counts twice its size against the memory for SQL until it is answered. One that does not fit is refused before it is sent.
- **Test:** `test_commits_on_their_way_fill_the_memory_which_makes_no_report_of_a_short_read`.
- **Cost:** Such a crowd is now refused with `SQLITE_NOMEM` and told to try again, and while it fills the memory, so may other shops' requests.
