# Clients remembered the parts of a commit after its volume's trouble

**Found by** independent tests of the connectors and of SQL, by a model.

**How it showed.** If the trouble passed, the commit came without the rows that the consumer had discarded as told. A Python worker that lost such a volume never took up another share.

**Cause.** Both clients kept their count of delivered rows, and dropped that many as repeats. Python also took the entry for a commit under way.

**Fix.** A report of trouble forgets the begun commit. A volume leaves the troubles with its next part, so that a later trouble is reported again.

**Test.** Two tests in `python/tests/test_feed_resumption.py`, and `a_commit_whose_parts_were_discarded_at_a_trouble_comes_whole` in `crates/client/src/cursors.rs`.

**Cost.** A commit that fails midway sends its first parts, and its report, again after each reconnection.
