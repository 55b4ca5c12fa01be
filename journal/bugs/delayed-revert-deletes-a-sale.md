# A delayed `revert` deleted a later sale

- **Found by:** an independent test of connectors and head office's tools, by a model.
- **How it showed:** The undo's last request was 0.6 s late. Meanwhile a till deleted the wrong row, and another commit made an equal one with its id. The undo deleted that.
- **Cause:** A silent transaction loses its locks, and its replay compares only values.
- **Fix:** The undo is a commit of pages on one state, which is refused if anything came in between. The command then reads those commits, and starts again.
- **Test:** `test_an_undo_that_is_overtaken_on_its_way_starts_again`. The finder's script waits for the word `COMMIT` on the wire, which is no longer sent. The test waits for the undo's note instead.
- **Cost:** On a busy shop the undo is made twice.
