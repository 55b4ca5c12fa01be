# `serialize` gave pages of zeros

**Found by** an independent test of the clients, by a model.

**How it showed.** A copy made during an outage looked whole, and failed `quick_check`.

**Cause.** SQLite fills a page with zeros if its read fails, whatever the code.

**Fix.** Under `serialize`, a read keeps trying past `timeout`, and reads a lost turn's state by its LSN. An error that cannot pass is printed and fails the next transaction, and `fencepost.connect` raises it at once.

`serialize` first prepares `PRAGMA page_count`, which can fail. That pragma now waits until the transaction's state is durable, so a lost commit fails the call with any driver.

That left zeros for other drivers if a token or an LSN expired during the transaction, or a page was damaged. So the pragma now fetches every page if `sqlite3_serialize` is on the stack,
and the copy is made from those. Before 3.39 SQLite does not show an extension that function. We first took that for "not on the stack", and 13 of 14 pages were zeros after a token expired. Now it counts as there.
That guess also showed SQLite 3.38 the blank page that stands for an empty volume, and `PRAGMA "main".page_count` failed with "file is not a database". Only a sure `serialize` gets that page now.

**Cost.** `serialize` waits for as long as the outage lasts, and the volume's pages stay in memory until its transaction ends. `PRAGMA page_count` in a write transaction may wait for one put. Before 3.39, in any transaction, it fetches the volume.

**Test.** The three on `serialize` in `crates/sqlite/tests/test_sqlite_dropped_errors.py`, and the last in `crates/sqlite/tests/test_sqlite_lost_tips.py`.
