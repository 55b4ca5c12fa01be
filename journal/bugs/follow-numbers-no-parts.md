# A reader of `follow` counted a large commit's first rows twice

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** `follow --json` was stopped inside a commit, and started again into the same file. Joined by `more`, 200,000 pence became up to 304,468.
- **Cause:** The command never printed the HTTP feed's `part`, so nothing showed where the commit began again.
- **Fix:** It prints `part`, also for `--exec`.
- **Test:** `test_all_parts_but_the_first_have_a_number`.
- **Cost:** None.
