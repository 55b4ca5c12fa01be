# `serialize` gave pages of zeros

**Found by** an independent test of the clients, by a model.

**How it showed.** A copy made during an outage looked whole, and failed `quick_check`.

**Cause.** SQLite fills a page with zeros if its read fails, whatever the code.

**Fix.** Under `serialize`, a read keeps trying past `timeout`, and reads a lost turn's state by its LSN. An error that cannot pass is printed and fails the next transaction, and `fencepost.connect` raises it at once.

`serialize` first prepares `PRAGMA page_count`, which can fail. That pragma now waits until the transaction's state is durable, so a lost commit fails the call with any driver.

**Still open.** Other drivers get the zeros if a token or an LSN expires during the transaction, or a page is damaged. Only fetching the whole volume for each `PRAGMA page_count` would find that in time, as the pragma does not say who asks. That case is expected to fail.

**Cost.** `serialize` waits for as long as the outage lasts. `PRAGMA page_count` in a write transaction may wait for one put.

**Test.** `test_serialize_outlasts_an_outage` in `crates/sqlite/tests/test_sqlite_dropped_errors.py`, and the last in `crates/sqlite/tests/test_sqlite_lost_tips.py`.
