# An empty volume could not be serialized

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** `serialize` failed, or gave nothing, where a local file gives one blank page.

**Cause.** Since a fix of this round, a blank first page is not committed. SQLite serializes no database without a page, and newer versions commit one for the purpose.

**Fix.** `fencepost.connect` gives a blank database.

**Still open** for other drivers. Committing that page would let a read bring a deleted volume back, which is the worse bug.

**Cost.** None but for that case.

**Test.** `test_an_empty_volume_can_be_serialized` in `python/tests/test_connect_paths.py`; its plain case is expected to fail.
