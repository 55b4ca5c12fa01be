# `PRAGMA foreign_keys` before `BEGIN` made most sales conflict

- **Found by:** an independent test with outside programs, by a model.
- **How it showed:** About 78% of a busy shop's sales failed with `SQLITE_BUSY` if their first request had `PRAGMA foreign_keys=ON` before its `BEGIN`.
- **Cause:** Only a transaction whose `BEGIN` came first had a transcript, since an earlier statement may leave things that a rollback clears. So these could be neither replayed nor run side by side.
- **Fix:** That pragma does not count as a statement before the `BEGIN`. Its stream keeps the setting, so a replay has it.
- **Test:** `test_a_transaction_is_replayed_though_its_request_first_sets_foreign_keys`.
- **Cost:** None. A script that has both in one text still runs as a serial transaction.
