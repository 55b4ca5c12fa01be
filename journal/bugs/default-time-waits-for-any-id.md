# An insert with a default time waited for a pause in any table

- **Found by:** an independent test of the new locks, by a model, before their release.
- **How it showed:** A till paused for 3 s after it was told an id. An insert into another table, with `DEFAULT CURRENT_TIMESTAMP`, waited for all of that.
- **Cause:** A time of which no client is told is taken at the commit. But a transaction that had a place, for its own id, took it as if it had been told. It then had to follow all places ahead.
- **Fix:** It takes that time as one without a place does: none later than any open transaction has been told.
- **Test:** `one_that_pauses_after_it_was_told_an_id_holds_up_only_later_inserts_into_that_table`, and `stamps_of_programs_that_pass_each_other_keep_their_order_though_tips_are_lost` for the order.
- **What stays:** A time on which a result could depend is pinned, and its commit follows all places ahead. If it passed one that later drew a time, and the tip were then lost, one of the two would have to fail.
- **Also:** The same test found that one script with `PRAGMA foreign_keys` and `BEGIN` makes a serial transaction. [That was known](pragma-before-begin-conflicts.md), and the manual now says so.
