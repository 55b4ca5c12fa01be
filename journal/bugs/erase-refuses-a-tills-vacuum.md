# `erase` refused a large shop after the manual's `VACUUM`

- **Found by:** an independent test of the reworked `erase`, by a model.
- **How it showed:** A shop of 330,000 rows, or one of 40 indexed tables, was refused with the `--lsn` of a till's `VACUUM`.
- **Cause:** Each page was compared with the page of the same number after a `VACUUM` by the nodes' SQLite. That is [patched to split pages alone](../split-pages-alone.md), which changes tables' interior pages and a long schema's, and so the numbers of later pages. The test's 70 large rows needed no such split.
- **Fix:** The pages with rows are compared as a set, whatever their numbers. A long schema's pages and tables' interior pages are left out, and the dividers are [checked by themselves](erase-keeps-a-divider-or-a-delete-mark.md).
- **Not taken:** Turning the patch off in a `VACUUM`. Nodes of 0.7 would still have the other layout.
- **Test:** `test_a_tills_vacuum_of_a_deep_table_or_a_long_schema_can_be_named`.
- **Cost:** This sign of a till's `VACUUM` is a little weaker. It still counts only beside the sign in the commit, unless that commit has been dropped.
