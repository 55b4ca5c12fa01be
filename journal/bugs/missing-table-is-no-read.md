# A transaction was told "no such table", and then read that table (open in the extension)

- **Found by:** a check of a record under faults, by a model. It came once, on a fork in a cluster of 0.5 and 0.6, so the upgrade was suspected.
- **How it showed:** With the same load, but forks deleted and made thirty times as often, it came in 2 of 978 readers, on new nodes and with no fault, and on 0.5 alone too. Each had missed a table of a deleted fork, and got its rows in its next request. A writer could likewise commit after it had missed a table that was there by then.
- **Cause:** A transaction keeps its state from its first lock on. SQLite takes none to refuse a statement that it is preparing, or for a pragma on a table that it lacks.
- **Fix:** In an open transaction, both now count as a read. The same load then passed.
- **Test:** `test_a_transaction_that_has_missed_a_table_stays_at_that_state`.
- **A review of the fix** found that a syntax error counted too, so that a later write got `SQLITE_BUSY` for nothing. It no longer does: `test_a_syntax_error_is_no_read`.
- **Cost:** None.
- **Open:** A program's own SQLite does the same on a local file. It unlocks after such a look, and cannot then be kept at that state without failing writes that a file allows. Expected to fail: `test_a_table_stays_missing_for_a_whole_transaction`.

## The other lead of that run

It also seemed to show 18 false expiries. Those came from [a merge by 0.5 that made a sound object look damaged](replaced-object-is-served.md), which was fixed soon after.
An id then "cannot be looked for, as commits after its LSN are deleted or damaged", and the checker counts that answer as an expiry. With that fix taken out, two runs gave 13 and 17 of them. With it, seven runs gave none.
