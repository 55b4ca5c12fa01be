# `revert` passed over a direct change of a search index

- **Found by:** an independent test of the rewritten `revert`, by a model.
- **How it showed:** A script refilled an FTS5 table in another order, so that a search for tea gave oil, or set its rank. `revert` changed nothing, listed nothing, and exited with 0.
- **Cause:** The check compared texts without their rowids, since triggers may move them. It never read the settings.
- **Fix:** A text that the undo did not write must have its old rowid. The only excuse is a row that the commit wrote, with a trigger that can move a text: one that gives no rowid, or whose table has a hidden one. Settings are compared, and so are the rowids of an FTS4 table that stores no texts.
- **Test:** `test_a_direct_change_of_the_rowids_or_settings_of_an_index_is_refused` and `test_triggers_may_give_a_text_another_rowid`.
- **Cost:** With such a trigger, a commit that writes as many rows as it moves texts by hand still passes. Pages do not show who moved a text.
