# A key's collation that changed, or was replaced, lost rows in the feed

**Found by** an independent test of the connectors, by a model.

**How it showed.** A table `WITHOUT ROWID` that was rebuilt with another of the application's collations left 3 of 100 rows in a copy. With the writer's own `NOCASE`, most updates gave no rows, and other commits were called malformed.

**Cause.** The decoder assumed that both trees of such a table were in one order, so a moved key was inserted and then deleted. It also took a collation's name for its definition, and so searched for written pages in the wrong order.

**Fix.** In an unknown order, deletes come first [once a key moves](resumed-commit-in-another-order.md). For `NOCASE` and `RTRIM`, a page that no search finds is looked up in the table's inner pages. A first pass checks the order of the changed keys, and treats it as unknown if it is another.

**Test.** `crates/rows/tests/rows/orders.rs`.

**Cost.** Such tables are walked twice for each commit. With a `NOCASE` or `RTRIM` key, a write to an index page that the decoder has not seen costs a walk of that table's inner pages. Not measured.
