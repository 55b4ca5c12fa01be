# `revert`'s statements deleted or changed later rows on the side

- **Found by:** independent tests of head office's tools and of ordinary use, by models.
- **How it showed:** With exit code 0 and no line about it: a cascade deleted sales whose barcode was a number; a trigger deleted later reviews in an FTS5 table; `ON UPDATE SET NULL` on a generated column emptied a later sale's reference; and the undo of `ab12` deleted a later `AB12`.
- **Cause:** The undo ran on a node, with foreign keys on, and predicted which rows its statements would touch. Nothing checked the prediction.
- **Fix:** Foreign keys are off, so none can act. The rows that the undo has changed are read from its pages and compared with the plan before anything is saved, in virtual tables too. [The design](../revert-proves-its-undo.md) has the rest.
- **Test:** In `test_revert_rows.py`, those from `test_a_later_row_in_another_case_stays` to `test_a_value_that_would_not_be_stored_as_it_was_fails_the_check`, and `test_revert_random.py`.
- **Cost:** The design's page has it.
