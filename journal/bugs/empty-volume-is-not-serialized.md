# An empty volume could not be serialized

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** `serialize` failed, or gave nothing, where a local file gives one blank page.

**Cause.** Since an earlier fix, a blank first page is not committed. SQLite serializes no database without a page, and newer versions commit one for the purpose.

**Fix.** `fencepost.connect` gives a blank database.

For other drivers, the extension shows a blank page under a lock that only `sqlite3_serialize` uses. That takes SQLite 3.39, and a call outside a transaction. Nothing is committed: that would let a read bring a deleted volume back.

**Cost.** None but for that case.

**Test.** `test_an_empty_volume_can_be_serialized` in `python/tests/test_connect_paths.py`, and `test_the_blank_page_of_a_copy_is_never_seen_again`.

**In 0.7** the blank page for other drivers [is gone](../extension-rules.md#serialize-without-the-stack), and they fail or get no bytes. `test_a_copy_of_an_empty_volume_fails_and_leaves_no_page` shows that.
