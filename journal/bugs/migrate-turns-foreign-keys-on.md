# `migrate` turned foreign keys on where SQLite does not

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A script had `PRAGMA foreign_keys = OFF`, and `= ON` inside its transaction. SQLite ignores the latter. `migrate` obeyed it, so a later `DELETE` cascaded.
- **Cause:** `migrate` takes these pragmas out of a script, and did not look at where they stood.
- **Fix:** Inside a transaction, `ON` counts only if keys were on at its start.
- **Test:** a case of `test_a_sound_script_runs_once`.
- **Cost:** None.
